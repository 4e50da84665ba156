"""Reports a committed line change as `applied` only once the loss of its region cannot undo it."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from cerise.config.version_rules import stores_line_changes_at_peers
from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.scheduler import Reply
from cerise.reservations.state.limit_rows import is_cap
from cerise.reservations.state.state_machine import StateMachine

LEADER_CHANGED = "the leader changed; repeat the call with the same change_id"
# How long a line change awaits reachable peers. It is below a client's default `attempt_seconds`,
# after which the client may close the link with all its calls.
MAX_PEER_WAIT_TICK_COUNT = 45

# Returns the peers that have the change, and whether they are enough.
_ReceiptCheck = Callable[[], tuple[set[int], bool]]


def _create_receipt_check(machine: StateMachine, change: control.LineChange) -> _ReceiptCheck:
    record, replication = machine.lines.records.get(change.change_id), machine.line_replication
    # A later change of the same entry can have displaced the record.
    version = machine.lines.settings.version if record is None else record.version
    return lambda: (
        {peer for peer, receipt in replication.receipts.items() if receipt >= version},
        replication.is_stored(version),
    )


def _create_marker_check(machine: StateMachine, leader: RegionLeader) -> _ReceiptCheck:
    """In cluster version 5, one peer with a change's marker can reveal a rollback that loses it."""
    peers = leader.peers
    markers = {peer: machine.streams.get_positions(peer)[1] for peer in peers.channel_peers}

    def check_markers() -> tuple[set[int], bool]:
        receivers = {peer for peer, end in markers.items() if peers.is_acknowledged(peer, end)}
        return receivers, bool(receivers)

    return check_markers


def reply_after_receipts(
    machine: StateMachine,
    leader: RegionLeader,
    change: control.LineChange,
    reply: Reply,
    result: control.ChangeResult,
    waited_tick_count: int = 0,
) -> None:
    """Reply once the reachable peers have an applied change, or `pending` if too few peers do.

    A cap can be `pending` for hours, so it awaits them in any case, and reports `stored`.
    """

    def check_progress(tick_count: int, is_leading: bool) -> None:
        receivers, has_quorum = check_receipts()
        is_complete = not any(
            map(leader.peers.is_reachable, set(leader.peers.channel_peers) - receivers)
        )
        if not is_leading:
            reply(UnavailableError(LEADER_CHANGED))
        elif is_complete or tick_count == MAX_PEER_WAIT_TICK_COUNT:
            status = result.status if has_quorum else "pending"
            reply(replace(result, status=status, stored=has_quorum if is_cap(change) else None))
        else:
            leader.call_at_next_tick(partial(check_progress, tick_count + 1))

    is_stored = stores_line_changes_at_peers(machine.log_version)
    may_restrict = isinstance(change, control.SetLimit | control.SetClosed | control.SetQuota)
    if not (result.status == "applied" or is_cap(change)) or not (is_stored or may_restrict):
        reply(result)
        return
    check_receipts = (
        _create_receipt_check(machine, change)
        if is_stored
        else _create_marker_check(machine, leader)
    )
    check_progress(waited_tick_count, is_leading=True)
