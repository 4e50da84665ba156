"""Asks nodes for the newest cluster version that they speak, by a TLS handshake alone."""

import asyncio
import ssl
from typing import Literal

import msgspec

from cerise.config.alliance import Alliance, Node
from cerise.config.cluster_version import (
    FIRST_CLUSTER_VERSION,
    MAX_CLUSTER_VERSION,
    MIN_CLUSTER_VERSION,
)
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.identity.tls import (
    create_site_context,
    format_protocols,
    get_peer_identity,
    get_server_name,
)
from cerise.transport.addresses import connect_socket

_TIMEOUT_SECONDS = 5.0
# An operator runs at a low priority, and may get no CPU time for seconds.
_ACTIVATION_TIMEOUT_SECONDS = 30.0
# A probe also recognizes the nodes of later releases.
_PROBED_VERSIONS = range(FIRST_CLUSTER_VERSION, MAX_CLUSTER_VERSION + 32)


class NodeVersion(msgspec.Struct, frozen=True):
    """A node is `behind` if another node speaks a later version, or the alliance uses one."""

    # None if the node did not answer, and 0 for a release before 0.3.0.
    max_version: int | None
    state: Literal["current", "behind", "unknown"]


async def fetch_node_versions(
    alliance: Alliance, timeout_seconds: float = _TIMEOUT_SECONDS
) -> dict[str, NodeVersion]:
    """Return the version of each node that has joined, by name. It needs no credential."""
    tls_context = create_site_context(alliance)
    tls_context.set_alpn_protocols(format_protocols(_PROBED_VERSIONS))
    nodes = [node for node in alliance.nodes if node.key_fingerprint]
    versions = await asyncio.gather(
        *(_fetch_max_version(node, tls_context, timeout_seconds) for node in nodes)
    )
    newest = max([alliance.active_version, *filter(None, versions)])
    return {
        node.name: NodeVersion(
            version, "unknown" if version is None else "behind" if version < newest else "current"
        )
        for node, version in zip(nodes, versions, strict=True)
    }


def select_next_version(alliance: Alliance, *, is_offline: bool) -> int:
    """Return the version that an activation gives `alliance`, after asking its nodes.

    It skips no version that nodes can run, since the activation of the newest needs them running.
    """
    if alliance.active_version < MIN_CLUSTER_VERSION:
        check_nodes_speak(alliance, MIN_CLUSTER_VERSION, may_be_stopped=is_offline)
        return MIN_CLUSTER_VERSION
    if is_offline or alliance.active_version == MAX_CLUSTER_VERSION:
        return alliance.active_version
    check_nodes_speak(alliance, MAX_CLUSTER_VERSION)
    return MAX_CLUSTER_VERSION


def check_nodes_speak(alliance: Alliance, version: int, *, may_be_stopped: bool = False) -> None:
    """Raise InputError if a node is too old for `version`, or UnavailableError if one is silent."""
    too_old_names, silent_names = [], []
    timeout_seconds = _TIMEOUT_SECONDS if may_be_stopped else _ACTIVATION_TIMEOUT_SECONDS
    for name, each in asyncio.run(fetch_node_versions(alliance, timeout_seconds)).items():
        if each.max_version is None and not may_be_stopped:
            silent_names.append(name)
        elif each.max_version is not None and each.max_version < version:
            too_old_names.append(name)
    # This release's nodes start only once the minimum is active.
    needs_stop = version == MIN_CLUSTER_VERSION
    causes = []
    if too_old_names:
        remedy = "stop them and pass --offline" if needs_stop else "upgrade them"
        causes.append(f"too old, so {remedy}: {', '.join(too_old_names)}")
    if silent_names:
        remedy = "pass --offline if they are stopped" if needs_stop else "start or replace them"
        causes.append(f"no answer on the manifest port, so {remedy}: {', '.join(silent_names)}")
    if causes:
        error_type = InputError if too_old_names else UnavailableError
        raise error_type(f"cannot activate cluster version {version}; {'; '.join(causes)}")


async def _fetch_max_version(
    node: Node, tls_context: ssl.SSLContext, timeout_seconds: float
) -> int | None:
    try:
        async with asyncio.timeout(timeout_seconds):
            tcp_socket = await connect_socket(node.host, node.manifest_port)
        # uvloop can log a traceback for a cancelled handshake, but not for its own timeout.
        _, writer = await asyncio.open_connection(
            sock=tcp_socket,
            ssl=tls_context,
            server_hostname=get_server_name(node),
            ssl_handshake_timeout=timeout_seconds,
        )
    except OSError:
        return None
    try:
        ssl_object = writer.get_extra_info("ssl_object")
        # A replaced machine must not answer for its replacement.
        get_peer_identity(ssl_object)
        # The node selects the newest version that both ends offer.
        protocol = ssl_object.selected_alpn_protocol()
        return 0 if protocol is None else int(protocol.rpartition("/")[2])
    except AuthorizationError:
        return None
    finally:
        writer.transport.abort()
