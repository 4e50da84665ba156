"""The end of a replica's move: its retirement, and the handover of its slot to its successor.

Each step is a manifest revision, so the command can be interrupted and repeated. Two rules keep
it safe (journal/learners.md):

1. The old process has left the group for good before the successor gets the slot.
2. The successor has every entry that the old process acknowledged.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Sequence

import msgspec
from msgspec.structs import replace

from cerise.cluster.membership import hand_over_slot, remove_move, revise_manifest
from cerise.cluster.publishing import publish_directory
from cerise.config.alliance import Alliance, Move, Node, Role, load_alliance, read_manifest
from cerise.config.layout import ClusterDirectory
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.identity.authority import Authority
from cerise.identity.tls import create_admin_context
from cerise.reservations.node.move_service import MOVE_STATUS_METHOD, MoveStatus
from cerise.runtime.gossip import Update, call_node, publish_update

_POLL_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 1.0
# The region lacks one replica meanwhile. The successor normally needs a heartbeat and a write.
_FINAL_ENTRIES_TIMEOUT_SECONDS = 1.0
_FINAL_ENTRIES_POLL_SECONDS = 0.01


def cancel_move(directory: ClusterDirectory, name: str) -> Alliance:
    """Remove the successor of the replica `name`, which serves again if it was retired."""

    def remove_successor(_authority: Authority, alliance: Alliance) -> Alliance:
        move = alliance.find_move(name)
        return alliance if move is None else remove_move(alliance, move)

    access = _RegionAccess(directory, name)
    alliance = revise_manifest(directory, remove_successor)
    access.publish_manifest(access.processes)
    return alliance


def finish_move(
    directory: ClusterDirectory,
    name: str,
    timeout_seconds: float,
    report_progress: Callable[[str], None],
) -> Alliance:
    """Return once the replica `name` has no move, and is ready."""
    deadline, reported_cause = time.monotonic() + timeout_seconds, ""
    while cause := _advance_move(_RegionAccess(directory, name)):
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"the move of {name} is not finished, and waits for {cause}; repeat the command"
            )
        if cause != reported_cause:
            report_progress(f"Waiting for {cause}.")
            reported_cause = cause
    return load_alliance(directory.path)


class _RegionAccess:
    """Reaches the processes that the replica's region has at construction."""

    def __init__(self, directory: ClusterDirectory, name: str) -> None:
        self.directory = directory
        self.alliance = alliance = load_alliance(directory.path)
        self.replica = alliance.get_node(name)
        if self.replica.role is not Role.REPLICA:
            raise InputError(f"only a replica moves, and {name} has role={self.replica.role}")
        self.replicas = alliance.list_nodes(Role.REPLICA, self.replica.region_index)
        self.processes = [*alliance.list_learners(self.replica.region_index), *self.replicas]
        self._tls_context = create_admin_context(alliance, directory.path)

    def fetch_statuses(self, nodes: Sequence[Node]) -> dict[Node, MoveStatus]:
        """Return the status of each of `nodes` that answers."""
        statuses = {}

        async def fetch_status(node: Node) -> None:
            reply = await call_node(self.alliance, node, self._tls_context, MOVE_STATUS_METHOD)
            statuses[node] = msgspec.msgpack.decode(reply, type=MoveStatus)

        _call_nodes(nodes, fetch_status)
        return statuses

    def publish_manifest(self, nodes: Sequence[Node]) -> None:
        update = Update(read_manifest(self.directory.path), (), time.time())
        _call_nodes(
            nodes, lambda node: publish_update(self.alliance, node, self._tls_context, update)
        )

    def revise_move(self, revise: Callable[[Authority, Alliance], Alliance]) -> None:
        """Sign the next step, unless another command has changed the manifest meanwhile."""

        def revise_if_current(authority: Authority, alliance: Alliance) -> Alliance:
            is_current = alliance.revision == self.alliance.revision
            return revise(authority, alliance) if is_current else alliance

        revise_manifest(self.directory, revise_if_current)

    def set_retired(self, move: Move, is_retired: bool) -> None:
        moves = tuple(
            replace(move, is_retired=is_retired) if other == move else other
            for other in self.alliance.moves
        )
        self.revise_move(lambda _authority, alliance: replace(alliance, moves=moves))
        self.publish_manifest([self.replica])


def _call_nodes(nodes: Sequence[Node], call: Callable[[Node], Awaitable[None]]) -> None:
    async def call_node_once(node: Node) -> None:
        with contextlib.suppress(CeriseError, TimeoutError):
            await asyncio.wait_for(call(node), _CALL_TIMEOUT_SECONDS)

    async def call_all() -> None:
        await asyncio.gather(*map(call_node_once, nodes))

    asyncio.run(call_all())


def _advance_move(access: _RegionAccess) -> str | None:
    """Take the next step. Return what the move waits for, or None once it is finished."""
    move, name = access.alliance.find_move(access.replica.name), access.replica.name
    if move is not None and move.is_retired:
        return _finish_handover(access, move)
    statuses = access.fetch_statuses(access.processes)
    revision = access.alliance.revision
    access.publish_manifest([node for node, each in statuses.items() if each.revision < revision])
    ready_nodes = {node for node, status in statuses.items() if status.is_ready}
    if move is None and access.replica in ready_nodes:
        return None
    time.sleep(_POLL_SECONDS)
    if move is None:
        return f"{name} to become ready"
    if unready_names := [node.name for node in access.replicas if node not in ready_nodes]:
        return f"{', '.join(unready_names)} to become ready"
    if statuses[access.replica].is_leader:
        return f"{name} to hand over its leadership"
    successor = access.alliance.get_successor(move)
    if (status := access.fetch_statuses([successor]).get(successor)) is None:
        return f"the successor to start on {successor.host}"
    if status.applied_index < max(statuses[node].applied_index for node in access.replicas):
        return "the successor to catch up"
    access.set_retired(move, is_retired=True)
    # A timeout must not leave the replica retired.
    access = _RegionAccess(access.directory, name)
    move = access.alliance.find_move(name)
    return _finish_handover(access, move) if move and move.is_retired else "another command"


def _finish_handover(access: _RegionAccess, move: Move) -> str:
    """Hand over the slot of a retired replica, or else have that replica serve again."""
    replica, successor = access.replica, access.alliance.get_successor(move)
    deadline = time.monotonic() + _FINAL_ENTRIES_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        statuses = access.fetch_statuses([replica, successor])
        old, new = (statuses.get(node, MoveStatus(0)) for node in (replica, successor))
        # An earlier retirement shows nothing, because the revision that ended it may yet arrive.
        is_retired = old.is_retired and old.revision == access.alliance.revision
        if is_retired and old.position and new.position and new.position >= old.position:
            access.revise_move(lambda authority, current: hand_over_slot(authority, current, move))
            access.publish_manifest(access.processes)
            publish_directory(access.directory.path)
            return f"{replica.name} to become ready"
        time.sleep(_FINAL_ENTRIES_POLL_SECONDS)
    access.set_retired(move, is_retired=False)
    return f"{replica.name} to become ready"
