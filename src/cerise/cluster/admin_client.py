"""Reading the admin port of a node."""

import contextlib
import http.client
from typing import Any

import msgspec

from cerise.config.alliance import LOOPBACK_HOST, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.runtime.lock import get_lock_holder, read_listen_address

_TIMEOUT_SECONDS = 1.0


def fetch_admin_page(directory: NodeDirectory, path: str) -> bytes | None:
    """Return the body of `path` on the node's admin port, or None without a 200 response."""
    settings = directory.load_settings()
    address = read_listen_address(directory) or load_alliance(directory.path).get_node(
        settings.name
    )
    return fetch_page(
        LOOPBACK_HOST if settings.admin_host == "0.0.0.0" else settings.admin_host,
        address.admin_port,
        path,
    )


def fetch_page(host: str, port: int, path: str) -> bytes | None:
    """Return the body of `path` at `host` and `port`, or None without a 200 response."""
    connection = http.client.HTTPConnection(host, port, timeout=_TIMEOUT_SECONDS)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read() if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def fetch_node_status(directory: NodeDirectory) -> dict[str, Any]:
    """Return the node's /status, which is empty if it is stopped, paused or still loading."""
    if get_lock_holder(directory) is None:
        return {}
    with contextlib.suppress(msgspec.DecodeError):
        body = fetch_admin_page(directory, "/status")
        status = msgspec.json.decode(body or b"{}", type=dict[str, Any])
        # Another cluster's node may have taken the port.
        if status.get("cluster_id") == directory.load_settings().cluster_id:
            return status
    return {}
