"""Serves the calls that read and change line directions, on the leader."""

from collections.abc import Callable
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    Flag,
    Reason,
)
from cerise.protocol.records import Records
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.reservations.kernels.layout import CLOSED_BIT, NO_QUOTA_KW, PAST_INTERVAL_COUNT
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.leader.curtailment import (
    create_current_open_view,
    create_victim_scan,
    mark_overlapping_shifts,
)
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.node.partial_intervals import RangeChange, round_range
from cerise.reservations.node.stopped_loads import (
    LEADER_CHANGED,
    MAX_PEER_WAIT_TICK_COUNT,
    acknowledge_for_site,
    attest_for_site,
)
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.scheduler import Caller, Job, Reply, Result
from cerise.reservations.records import VICTIM_DTYPE
from cerise.reservations.state.lines import FUTURE_INTERVAL_COUNT
from cerise.reservations.state.refused_limits import INVALID_EXCESS
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.validation import check_change, check_range, check_texts

_REPORTED_CHANGE_COUNT = 100
_LISTED_VICTIM_COUNT = 10_000
# No caller's ID equals it, because it is not printable.
_PREVIEW_CHANGE_ID = "\n"


def check_not_invalid(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange
) -> None:
    """Raise unless `change` is small enough for the log, and no copy of it was invalid."""
    check_texts(change)
    if machine.lines.refused_limits.get_excess(change) == INVALID_EXCESS:
        raise InputError(
            f"change_id={change.change_id!r} names a change that was invalid; use a new ID"
        )
    if change in leader.list_unapplied_invalid_changes():
        raise UnavailableError("an earlier change is being committed; repeat the call")


def prepare_change(
    machine: StateMachine, leader: RegionLeader, change: control.LineChange
) -> control.LineChange:
    """Return `change` as it may enter the log, or raise InputError or UnavailableError."""
    is_partial = isinstance(change, RangeChange) and (
        change.start_offset_ms > 0 or change.has_partial_end
    )
    for other in () if change.preview else leader.list_unapplied_changes():
        # `other` may yet be refused, take the ID, or alter the limit that decides the rounding.
        is_copy = other.change_id == change.change_id and (
            other != change or (isinstance(change, control.SetLimit) and not change.curtail)
        )
        if is_copy or (is_partial and other.direction == change.direction):
            raise UnavailableError("an earlier change is being committed; repeat the call")
    if change.preview:
        # Otherwise it would describe the recorded change that has the same ID.
        change = replace(change, change_id=_PREVIEW_CHANGE_ID)
    if isinstance(change, RangeChange):
        change = round_range(change, machine.lines, leader.get_time_ms())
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
    elif excess := machine.lines.refused_limits.get_excess(change):
        current = machine.lines.evaluate_change(change, machine.get_register("timestamp"))
        reply(control.ChangeResult("refused", current.excess or (excess,)))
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
        if result is not None and result.status == "applied" and _needs_receipt(change):
            _reply_after_receipt(machine, leader, result, reply)
            return
        if result is None or result.status != "pending":
            reply(result or UnavailableError(LEADER_CHANGED))
            return
        # The scans read the shifts as of this entry, before the leader revokes more for it.
        excess_kw = machine.lines.compute_excess_kw(change.direction)
        list_victims = _create_victim_listing(machine, change.direction, excess_kw, result)
        selection = Selection(direction=change.direction, include_settled=False)
        view = create_current_open_view(machine, selection)

        def count_shifts() -> control.ChangeResult:
            shift_count = len(list_victims())
            for rows in view.iterate_pages() if is_repetition else ():
                flags = rows["flags"] & (Flag.CURTAILING | Flag.ATTESTED).value
                is_curtailed = (flags == Flag.CURTAILING.value) & (
                    rows["reason"] != Reason.REPLACED
                )
                shift_count += len(_select_in_excess(rows.compress(is_curtailed), result))
            return replace(result, shift_count=shift_count)

        leader.queries.add_query(Caller((None, change.direction)), lambda: count_shifts, reply)

    is_repetition = change.change_id in machine.lines.records
    leader.submit_change(change, count_victims)


def _needs_receipt(change: control.LineChange) -> bool:
    """Return whether the undetected loss of `change` could overbook a line."""
    return isinstance(change, RangeChange | control.SetQuota)


def _reply_after_receipt(
    machine: StateMachine, leader: RegionLeader, result: control.ChangeResult, reply: Reply
) -> None:
    """Reply once the reachable peers have the markers of a change, or `pending` if no peer has.

    Only a peer that has its marker can reveal a rollback of all disks that loses the change.
    """

    def check_receipts(tick_count: int, is_leading: bool) -> None:
        receivers = {peer for peer, (each, end) in markers.items() if each.is_acknowledged(end)}
        is_complete = not any(map(leader.is_reachable, markers.keys() - receivers))
        if not is_leading:
            reply(UnavailableError(LEADER_CHANGED))
        elif is_complete or tick_count == MAX_PEER_WAIT_TICK_COUNT:
            reply(result if receivers else control.ChangeResult("pending"))
        else:
            leader.call_at_next_tick(partial(check_receipts, tick_count + 1))

    markers = {
        peer: (channel, machine.streams.get_positions(peer)[1])
        for peer, channel in leader.channels.items()
    }
    check_receipts(0, is_leading=True)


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
        listed = victims[list(control.Victim.__struct_fields__)][:_LISTED_VICTIM_COUNT].tolist()
        return replace(
            result,
            shift_count=len(victims),
            victims=tuple(control.Victim(*each) for each in listed),
        )

    return describe_victims


def serve_line_report(
    machine: StateMachine, leader: RegionLeader, call: control.ListLines, reply: Reply
) -> None:
    def finish_scan(is_read: bool) -> None:
        result: Result = UnavailableError("a file of revocations is unreadable; repeat the call")
        try:
            if is_read:
                report = report_lines(machine, leader.curtailed_sites, call)
                has_time = leader.clock_state not in UNUSABLE_CLOCK_STATES
                result = replace(report, current_time_ms=leader.get_time_ms() if has_time else None)
        except InputError as error:
            result = error
        reply(result)

    leader.curtailed_sites.call_after_scan(finish_scan, call.include_sites)


def report_lines(
    machine: StateMachine, sites: CurtailedSites, call: control.ListLines
) -> control.LineReport:
    current = machine.lines.current_interval
    start = current if call.start_interval is None else call.start_interval
    last = current + FUTURE_INTERVAL_COUNT
    check_range(
        "start_interval", start, current - PAST_INTERVAL_COUNT, current + HORIZON_INTERVAL_COUNT
    )
    check_range("interval_count", call.interval_count, 1, last - start)
    directions = [
        _report_direction(machine, sites, direction, start, start + call.interval_count)
        for direction in machine.lines.initial_limits_kw
        if call.include_directions
    ]
    return control.LineReport(machine.get_register("log_time_ms"), start, directions)


def _report_direction(
    machine: StateMachine, sites: CurtailedSites, direction: int, start: int, end: int
) -> control.DirectionReport:
    lines = machine.lines
    cells = lines.read_cells(direction, start, end)
    owned_index = lines.ledger.owned_indexes[direction]
    records: list[control.ChangeRecord] = []
    acknowledgements: list[control.ChangeRecord] = []
    attestations: list[control.ChangeRecord] = []
    lists_by_type = {control.AcknowledgeSite: acknowledgements, control.AttestStopped: attestations}
    for record in lines.records.values():
        if record.change.direction == direction:
            lists_by_type.get(type(record.change), records).append(record)
    pending_change_ids = lines.list_pending_change_ids(direction)
    if site_keys := sites.list_site_keys(direction):
        pending_change_ids |= lines.list_recycled_curtailment_ids(direction)
    quotas = enumerate(lines.ledger.quota_kw[owned_index].tolist())
    return control.DirectionReport(
        direction=direction,
        limit_kw=cells["limit_kw"].tolist(),
        booked_kw=(cells["booked_kw"] - cells["revoked_kw"]).tolist(),
        held_kw=(cells["held_kw"] + cells["revoked_kw"]).tolist(),
        closed=(cells["closed"] & CLOSED_BIT != 0).tolist(),
        quota_kw_by_operator={
            operator: quota for operator, quota in quotas if quota != NO_QUOTA_KW
        },
        changes=[
            replace(record, pending=record.change.change_id in pending_change_ids)
            for index, record in enumerate(records, -len(records))
            if index >= -_REPORTED_CHANGE_COUNT or record.change.change_id in pending_change_ids
        ],
        unacknowledged_site_keys=site_keys,
        unconfirmed=lines.is_unconfirmed(direction),
        recovery_epoch=lines.get_recovery_epoch(),
        acknowledgements=acknowledgements[-_REPORTED_CHANGE_COUNT:],
        attestations=attestations[-_REPORTED_CHANGE_COUNT:],
    )
