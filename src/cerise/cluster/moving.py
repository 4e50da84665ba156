"""The end of a replica's move: its retirement, and the handover of its slot to its successor.

Each step is a manifest revision, so the command can be interrupted and repeated. Two rules keep
it safe (journal/learners.md):

1. The old process has left the group for good before the successor gets the slot.
2. The successor has every entry that the old process acknowledged.

The successor then continues the old process's incarnation (`raft/core/succession.py`).
"""

import time
from collections.abc import Callable

from msgspec.structs import replace

from cerise.cluster.membership import hand_over_slot, remove_move, revise_manifest
from cerise.cluster.publishing import publish_directory
from cerise.cluster.region_access import RegionAccess, describe_unready_nodes, repeat_step
from cerise.config.alliance import Alliance, Move, Role, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.errors import InputError
from cerise.identity.authority import Authority
from cerise.reservations.node.membership_service import MembershipStatus, Succession

# The region lacks one replica meanwhile. The successor normally needs a heartbeat and a write.
_FINAL_ENTRIES_TIMEOUT_SECONDS = 1.0
_FINAL_ENTRIES_POLL_SECONDS = 0.01


def cancel_move(directory: ClusterDirectory, name: str) -> Alliance:
    """Remove the successor of the replica `name`, which serves again if it was retired."""

    def remove_successor(_authority: Authority, alliance: Alliance) -> Alliance:
        move = alliance.find_move(name)
        return alliance if move is None else remove_move(alliance, move)

    access = _access_region(directory, name)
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
    repeat_step(
        lambda: _advance_move(_access_region(directory, name), name),
        f"the move of {name}",
        timeout_seconds,
        report_progress,
    )
    return load_alliance(directory.path)


def set_retired(access: RegionAccess, move: Move, is_retired: bool) -> None:
    moves = tuple(
        replace(move, is_retired=is_retired) if other == move else other
        for other in access.alliance.moves
    )
    access.revise_manifest(lambda _authority, alliance: replace(alliance, moves=moves))
    replica = access.alliance.get_node(move.replica_name)
    if is_retired:
        # Otherwise the leader would fence the replica.
        access.publish_manifest([node for node in access.replicas if node != replica])
    access.publish_manifest([replica])


def _access_region(directory: ClusterDirectory, name: str) -> RegionAccess:
    node = load_alliance(directory.path).get_node(name)
    if node.role is not Role.REPLICA:
        raise InputError(f"only a replica moves, and {name} has role={node.role}")
    return RegionAccess(directory, node.region_index)


def _advance_move(access: RegionAccess, name: str) -> str | None:
    """Take the next step. Return what the move waits for, or None once it is finished."""
    replica, move = access.alliance.get_node(name), access.alliance.find_move(name)
    if move is not None and move.is_retired:
        return _finish_handover(access, move)
    statuses = access.update_processes()
    if move is None:
        return describe_unready_nodes([replica], statuses)
    if cause := describe_unready_nodes(access.replicas, statuses):
        return cause
    if statuses[replica].is_leader:
        return f"{name} to hand over its leadership"
    if cause := access.describe_lag([access.alliance.get_successor(move)], statuses):
        return cause
    set_retired(access, move, is_retired=True)
    # A timeout must not leave the replica retired.
    access = _access_region(access.directory, name)
    move = access.alliance.find_move(name)
    return _finish_handover(access, move) if move and move.is_retired else "another command"


def _finish_handover(access: RegionAccess, move: Move) -> str:
    """Hand over the slot of a retired replica, or else have that replica serve again."""
    replica, successor = (
        access.alliance.get_node(move.replica_name),
        access.alliance.get_successor(move),
    )
    deadline = time.monotonic() + _FINAL_ENTRIES_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        statuses = access.fetch_statuses([replica, successor])
        old, new = (statuses.get(node, MembershipStatus(0)) for node in (replica, successor))
        # An earlier retirement shows nothing, because the revision that ended it may yet arrive.
        is_retired = old.is_retired and old.revision == access.alliance.revision
        if is_retired and old.position and new.position and new.position >= old.position:
            access.send_succession(
                successor, Succession(old.revision, old.position, old.incarnation)
            )
            access.revise_manifest(
                lambda authority, current: hand_over_slot(authority, current, move)
            )
            access.publish_manifest(access.processes)
            publish_directory(access.directory.path)
            return f"{replica.name} to become ready"
        time.sleep(_FINAL_ENTRIES_POLL_SECONDS)
    set_retired(access, move, is_retired=False)
    return f"{replica.name} to become ready"
