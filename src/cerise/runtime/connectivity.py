"""Tells a Raft application which nodes have working connections to its listener."""

import asyncio
from collections.abc import Callable

from cerise.identity.tls import get_node_identity
from cerise.runtime.context import NodeContext
from cerise.transport import Listener
from cerise.transport.connection import Limits
from cerise.transport.liveness import KEEPALIVE_INTERVAL_SECONDS


async def report_connections(
    context: NodeContext, listener: Listener, handle_names: Callable[[set[str]], None]
) -> None:
    """Pass the names of the connected nodes to `handle_names` periodically, until cancelled."""
    # A listener keeps a silent connection long after the connecting end has closed it.
    max_idle_seconds = Limits().idle_timeout_seconds
    while True:
        alliance = context.alliance
        peers = {each.peer for each in listener.connections if each.idle_seconds < max_idle_seconds}
        handle_names(
            {node.name for node in alliance.nodes if get_node_identity(alliance, node) in peers}
        )
        await asyncio.sleep(KEEPALIVE_INTERVAL_SECONDS)
