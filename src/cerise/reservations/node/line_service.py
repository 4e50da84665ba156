"""Serves the calls that change line directions, on the leader."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import (
    Flag,
    Reason,
)
from cerise.protocol.records import Records
from cerise.reservations.leader.curtailment import (
    create_current_open_view,
    create_victim_scan,
    mark_overlapping_shifts,
)
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.line_receipts import (
    LEADER_CHANGED,
    RECORD_DROPPED,
    reply_after_receipts,
)
from cerise.reservations.node.partial_intervals import RangeChange, round_range
from cerise.reservations.node.stopped_loads import (
    acknowledge_for_site,
    attest_for_site,
    describe_shifts,
)
from cerise.reservations.queries.curtailed_sites import UNREADABLE_REVOCATIONS
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.records import VICTIM_DTYPE
from cerise.reservations.state.limit_rows import identify_change, is_cap, is_refusable
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.validation import check_change, check_texts

# No caller's ID equals it, because it is not printable.
_PREVIEW_CHANGE_ID = "\n"


def check_not_invalid(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange
) -> None:
    """Raise unless `change` is small enough for the log, and no copy of it was invalid."""
    check_texts(change)
    if machine.lines.find_refusal(change) == INVALID_EXCESS:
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
        caller = Caller((None, change.direction))
        leader.queries.add_query(caller, lambda: _create_preview(machine, change), reply)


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
        list_victims = _create_victim_listing(machine, change.direction, excess_kw, result)
        selection = machine.select_counter(change.direction)._replace(include_settled=False)
        attested_flag = machine.get_attested_flag(change.direction)
        view = create_current_open_view(machine, selection) if is_repetition else None

        def count_shifts() -> control.ChangeResult:
            shift_count = len(list_victims())
            for rows in view.iterate_pages() if view else ():
                flags = rows["flags"] & (Flag.CURTAILING | attested_flag).value
                is_curtailed = (flags == Flag.CURTAILING.value) & (
                    rows["reason"] != Reason.REPLACED
                )
                shift_count += len(_select_in_excess(rows.compress(is_curtailed), result))
            return replace(result, shift_count=shift_count)

        caller = Caller((None, change.direction))
        leader.queries.add_query(caller, lambda: count_shifts, reply_to_all)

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


def _select_in_excess(shifts: Records, result: control.ChangeResult) -> Records:
    """Return the `shifts` that use an interval in which the change of `result` is exceeded."""
    intervals = [each.interval for each in result.excess]
    return shifts.compress(mark_overlapping_shifts(shifts, intervals))


def _create_victim_listing(
    machine: StateMachine,
    direction: int,
    excess_kw: NDArray[np.int64],
    result: control.ChangeResult,
) -> Callable[[], Records]:
    """Return a job that finds what the change of `result` has yet to revoke."""
    scan = create_victim_scan(machine, direction, excess_kw) if result.excess else None
    return lambda: _select_in_excess(scan() if scan else np.empty(0, VICTIM_DTYPE), result)


def _create_preview(machine: StateMachine, change: control.LineChange) -> Job:
    timestamp = machine.get_register("timestamp")
    result = machine.lines.evaluate_change(change, timestamp)
    excess_kw = machine.lines.compute_excess_kw(
        change.direction, control.ChangeRecord(change, timestamp)
    )
    list_victims = _create_victim_listing(machine, change.direction, excess_kw, result)

    def describe_victims() -> control.ChangeResult:
        victims = list_victims()
        return replace(result, shift_count=len(victims), victims=describe_shifts(victims))

    return describe_victims
