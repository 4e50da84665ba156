"""Finds out whether a node runs, by a TLS handshake that only its certificate completes."""

import asyncio
import time
from typing import Literal

from cerise.cluster.versions import NodeVersion, fetch_node_versions
from cerise.config.alliance import Alliance, Node, Role
from cerise.identity.tls import create_site_context, get_server_name
from cerise.transport.addresses import connect_socket

# `unreachable` is also what a firewall between the dashboard and a running node looks like.
# A probe finds the first three. The others are faults of a node that completes the handshake.
NodeState = Literal[
    "up",
    "down",
    "unreachable",
    "not answering",
    "low on disk",
    "refusing your token",
    "cut off from its replicas",
    "cut off from its leader",
    "cut off from a follower",
    "without a lease",
]

_TIMEOUT_SECONDS = 1.0
_REFRESH_SECONDS = 3.0
_VERSION_REFRESH_SECONDS = 10.0


class NodeProber:
    """Probes each node at most every few seconds, however many people look."""

    def __init__(self, alliance: Alliance) -> None:
        self._tls_context = create_site_context(alliance)
        self._results: dict[Node, tuple[float, NodeState]] = {}
        self._versions: dict[str, NodeVersion] = {}
        self._next_version_time = 0.0

    async def get_state(self, node: Node) -> NodeState:
        if node not in self._results or time.monotonic() > self._results[node][0]:
            state = await self._probe_node(node)
            self._results[node] = time.monotonic() + _REFRESH_SECONDS, state
        return self._results[node][1]

    async def get_versions(self, alliance: Alliance) -> dict[str, NodeVersion]:
        """Return the cluster version of each node that has joined, by name."""
        if time.monotonic() > self._next_version_time:
            self._next_version_time = time.monotonic() + _VERSION_REFRESH_SECONDS
            self._versions = await fetch_node_versions(alliance, _TIMEOUT_SECONDS)
        return self._versions

    async def _probe_node(self, node: Node) -> NodeState:
        port = node.http_port if node.role in (Role.GATEWAY, Role.OPERATOR) else node.port
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                tcp_socket = await connect_socket(node.host, port)
        except OSError as error:
            return "down" if isinstance(error, ConnectionRefusedError) else "unreachable"
        try:
            _, writer = await asyncio.open_connection(
                sock=tcp_socket,
                ssl=self._tls_context,
                server_hostname=get_server_name(node),
                ssl_handshake_timeout=_TIMEOUT_SECONDS,
            )
        except OSError:
            return "down"
        writer.transport.abort()
        return "up"
