"""Forced recovery of a Raft group from one node's disk."""

import asyncio
import contextlib

from cerise.cluster.roles import RAFT_ROLES, get_group_key
from cerise.config.alliance import Node, Role
from cerise.config.layout import NodeDirectory
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.raft.force_recovery import force_recover
from cerise.raft.inspection import StorageReport
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import install_update, pull_update
from cerise.runtime.lock import check_data_owner, lock_node_directory


def recover_group(
    directory: NodeDirectory, *, is_confirmed: bool
) -> tuple[StorageReport, list[str]]:
    """Return what the stopped node holds and its peers' names, after a recovery if `is_confirmed`.

    A confirmed recovery is refused while a peer runs, because the old group could still commit.
    """
    context = NodeContext(directory)
    node = context.node
    if node.role not in RAFT_ROLES:
        raise InputError(f"{node.name} has no Raft log; pass a replica or an aggregator")
    peers = [peer for peer in context.alliance.list_nodes(*get_group_key(node)) if peer != node]
    with lock_node_directory(directory):
        check_data_owner(directory)
        if is_confirmed:
            asyncio.run(_check_peers_are_stopped(context, peers))
            asyncio.run(_install_latest_manifest(context))
        report = force_recover(directory.raft_directory, is_dry_run=not is_confirmed)
    return report, [peer.name for peer in peers]


async def _install_latest_manifest(context: NodeContext) -> None:
    """Update a backup's manifest. A region rebuilds only from the regions that it knows of."""

    async def pull_from_replica(replica: Node) -> None:
        # A replica that was replaced after the backup has a key that this manifest does not list.
        with contextlib.suppress(UnavailableError, AuthorizationError):
            update = await pull_update(context.alliance, replica, context.tls.peer_client)
            install_update(context.directory.path, update)

    await asyncio.gather(*map(pull_from_replica, context.alliance.list_nodes(Role.REPLICA)))


async def _check_peers_are_stopped(context: NodeContext, peers: list[Node]) -> None:
    for peer in peers:
        try:
            await pull_update(context.alliance, peer, context.tls.peer_client)
        except UnavailableError:
            continue
        raise InputError(f"{peer.name} is running; stop every member of the group first")
