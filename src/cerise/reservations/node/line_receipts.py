"""Reports a committed line change as `applied` only once the loss of its region cannot undo it."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from cerise.config.version_rules import applies_version_7_rules
from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.scheduler import Reply
from cerise.reservations.state.limit_rows import is_cap
from cerise.reservations.state.refused_limits import find_refusal_tombstone
from cerise.reservations.state.state_machine import StateMachine

LEADER_CHANGED = "the leader changed; repeat the call with the same change_id"
RECORD_DROPPED = "the change has just left the audit trail; repeat the call"
_UNSTORED_REFUSAL = (
    "the change does not fit and has changed nothing, but too few other regions store its refusal; "
    "repeat it, or see the cause with preview, or lower a limit with on_excess=curtail or cap"
)
# How long a line change awaits reachable peers. It is below a client's default `attempt_seconds`,
# after which the client may close the link with all its calls.
MAX_PEER_WAIT_TICK_COUNT = 45

# Returns the peers that have the change, and whether they are enough.
_ReceiptCheck = Callable[[], tuple[set[int], bool]]


def _create_receipt_check(machine: StateMachine, change: control.LineChange) -> _ReceiptCheck:
    record, replication = machine.lines.records.get(change.change_id), machine.line_replication
    # A refusal has no record, and a later change of the same entry can have displaced one.
    version = machine.lines.settings.version if record is None else record.version
    return lambda: (
        {peer for peer, receipt in replication.receipts.items() if receipt >= version},
        replication.is_stored(version),
    )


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
    A refusal is final, so it is an UnavailableError if too few peers have it.
    """

    def check_progress(tick_count: int, is_leading: bool) -> None:
        receivers, has_quorum = check_receipts()
        is_complete = not any(
            map(leader.peers.is_reachable, set(leader.peers.channel_peers) - receivers)
        )
        if not is_leading:
            reply(UnavailableError(LEADER_CHANGED))
        elif not is_complete and tick_count != MAX_PEER_WAIT_TICK_COUNT:
            leader.call_at_next_tick(partial(check_progress, tick_count + 1))
        elif result.status == "refused":
            reply(result if has_quorum else UnavailableError(_UNSTORED_REFUSAL))
        else:
            status = result.status if has_quorum else "pending"
            reply(replace(result, status=status, stored=has_quorum if is_cap(change) else None))

    is_sent = result.status == "applied" or is_cap(change)
    if result.status == "refused":
        # One from before cluster version 7 has no tombstone, until the leader has committed one.
        is_sent = bool(find_refusal_tombstone(machine.lines.settings.trail.tombstones, change))
        if not is_sent and applies_version_7_rules(machine.entry_version):
            reply(UnavailableError(_UNSTORED_REFUSAL))
            return
    if not is_sent:
        reply(result)
        return
    check_receipts = _create_receipt_check(machine, change)
    check_progress(waited_tick_count, is_leading=True)
