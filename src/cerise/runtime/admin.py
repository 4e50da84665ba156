"""The admin port: /metrics, /livez, /readyz and /status over plain HTTP, read-only."""

import asyncio
import os

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from cerise import __version__
from cerise.config.alliance import Role
from cerise.config.cluster_version import MAX_CLUSTER_VERSION, MIN_CLUSTER_VERSION
from cerise.config.layout import REPLACED_LOG_PREFIX
from cerise.config.recovery_command import complete_commands
from cerise.errors import UnavailableError
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import Request, Response, Route
from cerise.transport.http.plain import start_plain_server
from cerise.transport.http.server import HttpApplication


def encode_status(context: NodeContext) -> bytes:
    """Return the JSON document of /status."""
    status = {
        "leader": False,
        **context.get_role_status(),
        "name": context.node.name,
        "cluster_id": context.alliance.cluster_id,
        "version": __version__,
        "cluster_versions": list(range(MIN_CLUSTER_VERSION, MAX_CLUSTER_VERSION + 1)),
        "active_version": context.alliance.active_version,
        "pid": os.getpid(),
        "ready": context.is_ready(),
        "manifest_revision": context.alliance.revision,
        "is_certificate_expired": context.is_certificate_expired,
        "has_free_disk": context.has_free_disk,
    }
    if names := context.tls.list_incompatible_peers(context.alliance):
        status["incompatible_peers"] = names
    if action := _join_actions(context, status.get("action")):
        status["action"] = action
    return msgspec.json.encode(status, enc_hook=str)


def describe_action(context: NodeContext) -> str:
    """Return the `action` of /status, or "" if the node needs no administrator."""
    return _join_actions(context, context.get_role_status().get("action"))


def _join_actions(context: NodeContext, role_action: object) -> str:
    actions = [str(role_action or "")]
    if names := context.tls.list_incompatible_peers(context.alliance):
        actions.append(
            f"refusing {', '.join(names)}, which do not speak cluster version "
            f"{context.alliance.active_version}; upgrade them to release {__version__}"
        )
    if not context.has_free_disk:
        node = context.node
        is_recovered = node.role is Role.REPLICA and context.alliance.list_recoveries(
            node.region_index
        )
        actions.append(
            "the disk of the data directory is out of inodes or below "
            f"min_free_disk_mib={context.settings.min_free_disk_mib}; free space on it"
            + f", and move any data/{REPLACED_LOG_PREFIX}* to another disk"
            * bool(is_recovered)
        )
    if context.has_outdated_address:
        actions.append("the manifest gives this node another address; restart it")
    if context.is_certificate_expired:
        action = (
            "the certificate has expired by this machine's clock; if that is right, run "
            "`cerise member renew`, and then `cerise member install NODE --manifest alliance.json` "
            "on this machine, with the authority's new manifest"
        )
        actions.append(complete_commands(action, context.directory))
    return "; also, ".join(filter(None, reversed(actions)))


async def start_admin_server(context: NodeContext) -> asyncio.Server:
    """Listen on `admin_host` and the node's `admin_port`."""

    def create_text_response(text: str, status: int = 200) -> Response:
        return Response(f"{text}\n".encode(), status, "text/plain")

    def get_liveness(_request: Request[None]) -> Response:
        return create_text_response("live")

    def get_readiness(_request: Request[None]) -> Response:
        is_ready = context.is_ready()
        return create_text_response("ready" if is_ready else "not ready", 200 if is_ready else 503)

    def get_metrics(_request: Request[None]) -> Response:
        return Response(generate_latest(context.registry), 200, CONTENT_TYPE_LATEST)

    def get_status(_request: Request[None]) -> Response:
        return Response(encode_status(context))

    handlers = {
        "/livez": get_liveness,
        "/readyz": get_readiness,
        "/metrics": get_metrics,
        "/status": get_status,
    }
    application = HttpApplication[None](
        [Route("GET", path, handle, is_public=True) for path, handle in handlers.items()],
        authenticate=lambda _token: None,
        keeps_alive=False,
    )
    host, port = context.settings.admin_host, context.node.admin_port
    try:
        return await start_plain_server(application, host, port)
    except OSError as error:
        raise UnavailableError(
            f"cannot listen on admin port {host}:{port} ({error.strerror}); "
            "stop the process that uses it"
        ) from None
