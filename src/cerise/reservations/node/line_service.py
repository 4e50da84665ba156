"""Serves the calls that change line directions, on the leader."""

from collections.abc import Iterator
from functools import partial

import msgspec
from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import (
    Flag,
    Reason,
)
from cerise.protocol.records import Records
from cerise.reservations.leader.curtailment import create_current_open_view
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.line_receipts import (
    LEADER_CHANGED,
    RECORD_DROPPED,
    reply_after_receipts,
)
from cerise.reservations.node.partial_intervals import RangeChange, round_range
from cerise.reservations.node.stopped_loads import acknowledge_for_site, attest_for_site
from cerise.reservations.node.victim_counts import VictimCount
from cerise.reservations.queries.curtailed_sites import UNREADABLE_REVOCATIONS
from cerise.reservations.queries.scheduler import Reply, Result
from cerise.reservations.state.audit_trail import is_withdrawal
from cerise.reservations.state.limit_rows import identify_change, is_cap, is_refusable
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.validation import check_change, check_texts
from cerise.reservations.store.sealed_file import MIN_KEY, Key

# No caller's ID equals it, because it is not printable.
_PREVIEW_CHANGE_ID = "\n"


def check_not_invalid(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange
) -> None:
    """Raise unless `change` is small enough for the log, and no copy of it was invalid."""
    check_texts(change)
    # A withdrawal is always invalid, and its repetition must await receipts too.
    if machine.lines.find_refusal(change) == INVALID_EXCESS and not is_withdrawal(change):
        raise InputError(
            f"change_id={change.change_id!r} names a change that was invalid; use a new ID"
        )
    unapplied = leader.commands.list_unapplied_invalid_changes()
    if identify_change(change) in map(identify_change, unapplied):
        raise UnavailableError("an earlier change is being committed; repeat the call")


def prepare_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange
) -> control.LineChange:
    """Return `change` as it may enter the log, or raise InputError or UnavailableError."""
    is_partial = isinstance(change, RangeChange) and (
        change.start_offset_ms > 0 or change.has_partial_end
    )
    depends_on_direction = (
        is_partial
        or isinstance(change, control.OfferSink)
        or (isinstance(change, control.SetSchedule) and bool(change.list_revisions()))
    )
    for other in () if change.preview else leader.commands.list_unapplied_changes():
        # `other` may yet be refused, take the ID, alter the rounding or terms, or be newer.
        is_copy = other.change_id == change.change_id and (other != change or is_refusable(change))
        if is_copy or (depends_on_direction and other.direction == change.direction):
            raise UnavailableError("an earlier change is being committed; repeat the call")
    depends_on_load = control.LimitSetting | control.OfferSink | control.ConfirmLimits
    if change.direction in machine.lines.uncounted_counters and isinstance(change, depends_on_load):
        raise UnavailableError(
            "the region is still counting the stored shifts of this new interface or sink; "
            "repeat the call, or change the limits of its lines"
        )
    if change.preview:
        # Otherwise it would describe the recorded change that has the same ID.
        change = replace(change, change_id=_PREVIEW_CHANGE_ID)
    if isinstance(change, RangeChange):
        change = round_range(change, machine.lines, leader.status.get_time_ms())
    check_change(change, machine.lines)
    return change


def serve_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange, reply: Reply
) -> None:
    """Preview or commit a change from `prepare_change`."""
    if not change.preview:
        reply = partial(reply_after_commit_record, leader, reply)
    if isinstance(change, control.AcknowledgeSite):
        acknowledge_for_site(machine, leader, change, reply)
    elif isinstance(change, control.AttestStopped):
        attest_for_site(machine, leader, change, reply)
    elif excess := machine.lines.find_refusal(change):
        current = machine.lines.evaluate_change(change, machine.get_register("timestamp"))
        refusal = replace(current, status="refused", excess=current.excess or (excess,))
        reply_after_receipts(machine, leader, change, reply, refusal)
    elif not change.preview:
        _commit_change(machine, leader, change, reply)
    else:
        _preview_change(machine, leader, change, reply)


def reply_after_commit_record(leader: RegionLeader, reply: Reply, result: Result) -> None:
    leader.commit_records.call_after_record(
        lambda is_recorded: reply(result if is_recorded else UnavailableError(LEADER_CHANGED))
    )


def _commit_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange, reply: Reply
) -> None:
    def count_victims(result: control.ChangeResult | None) -> None:
        if result is not None and result.status == "applied":
            _report_fitting_change(machine, leader, change, reply)
            return
        if result is None:
            reply(UnavailableError(LEADER_CHANGED))
            return
        if result == control.ChangeResult("pending"):
            reply(UnavailableError(RECORD_DROPPED))
            return
        if is_cap(change) or result.status == "refused":
            reply_after_receipts(machine, leader, change, reply, result)
            return
        if (reply_to_all := leader.queries.share_result(change.change_id, reply)) is None:
            return
        # The scans read the shifts as of this entry, before the leader revokes more for it.
        excess_kw = machine.lines.compute_excess_kw(change.direction)
        pages = _iterate_revoked_shifts(machine, change.direction) if is_repetition else None
        count = VictimCount(machine, change, excess_kw, result, leader.get_monotonic_seconds, pages)
        count.run_queries(leader.queries, reply_to_all)

    is_repetition = change.change_id in machine.lines.records
    leader.commands.submit_change(change, count_victims)


def _report_fitting_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange, reply: Reply
) -> None:
    """Reply to a committed change that no cell of the ledger exceeds."""

    def finish_scan(is_read: bool) -> None:
        curtailments = leader.curtailed_sites.list_unmet_curtailments(change.direction)
        excess = tuple(each for step, each in curtailments if step.change_id == change.change_id)
        if is_read:
            result = control.ChangeResult("pending" if excess else "applied", excess)
            reply_after_receipts(machine, leader, change, reply, result)
        else:
            reply(UnavailableError(UNREADABLE_REVOCATIONS))

    leader.curtailed_sites.call_after_scan(finish_scan, include_sites=False)


def _iterate_revoked_shifts(
    machine: StateMachine, direction: int
) -> Iterator[tuple[Records, Key | None]]:
    """Return the pages of the curtailed shifts that hold `direction` now, and each next key."""
    selection = machine.select_counter(direction)._replace(include_settled=False)
    tested_flags = (Flag.CURTAILING | machine.get_attested_flag(direction)).value

    def select_curtailed(rows: Records) -> Records:
        is_curtailed = rows["flags"] & tested_flags == Flag.CURTAILING.value
        return rows.compress(is_curtailed & (rows["reason"] != Reason.REPLACED))

    ranges = create_current_open_view(machine, selection).iterate_ranges(MIN_KEY)
    return ((select_curtailed(rows), next_key) for rows, next_key in ranges)


def _preview_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange, reply: Reply
) -> None:
    # Repetitions join a running preview, unless a setting has changed since its start.
    key = (
        _PREVIEW_CHANGE_ID + msgspec.json.encode([machine.lines.settings.version, change]).decode()
    )
    if (reply_to_all := leader.queries.share_result(key, reply)) is None:
        return
    timestamp = machine.get_register("timestamp")
    result = machine.lines.evaluate_change(change, timestamp)
    excess_kw = machine.lines.compute_excess_kw(
        change.direction, control.ChangeRecord(change, timestamp)
    )
    count = VictimCount(machine, change, excess_kw, result, leader.get_monotonic_seconds)
    count.run_queries(leader.queries, reply_to_all)
