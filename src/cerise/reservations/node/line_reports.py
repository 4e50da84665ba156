"""Serves the listing of a region's line directions, on the leader."""

from collections import defaultdict

from msgspec.structs import replace

from cerise.config.units import format_time
from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.records import Records
from cerise.protocol.shifts import MAX_INTERVAL
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.curtailed_sites import UNREADABLE_REVOCATIONS, CurtailedSites
from cerise.reservations.queries.scheduler import Reply, Result
from cerise.reservations.state.audit_trail import VersionedRecord
from cerise.reservations.state.line_settings import CLOSURE_SUBJECT, LIMIT_SUBJECT
from cerise.reservations.state.lines import FUTURE_INTERVAL_COUNT
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import UNBOUNDED_INTERVAL, Step
from cerise.reservations.state.validation import check_range
from cerise.reservations.table.layout import (
    CLOSED_BIT,
    NO_QUOTA_KW,
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
)

_REPORTED_CHANGE_COUNT = 100


def serve_line_report(
    machine: StateMachine, leader: RegionLeader, call: control.ListLines, reply: Reply
) -> None:
    def finish_scan(is_read: bool) -> None:
        result: Result = UnavailableError(UNREADABLE_REVOCATIONS)
        try:
            if is_read:
                report = report_lines(machine, leader.curtailed_sites, call)
                has_time = leader.status.clock_state not in UNUSABLE_CLOCK_STATES
                result = replace(
                    report, current_time_ms=leader.status.get_time_ms() if has_time else None
                )
        except InputError as error:
            result = error
        reply(result)

    leader.curtailed_sites.call_after_scan(finish_scan, call.include_sites)


def check_window(machine: StateMachine, start_interval: int | None, interval_count: int) -> int:
    """Return the first interval of a listing, or raise InputError."""
    current = machine.lines.current_interval
    start = current if start_interval is None else start_interval
    if start < current - PAST_INTERVAL_COUNT:
        earliest_time = format_time((current - PAST_INTERVAL_COUNT) * INTERVAL_SECONDS)
        raise InputError(
            f"a line's load is kept only since {earliest_time}; choose a later start, or use "
            "`cerise shift export --line`"
        )
    if not 1 <= interval_count <= RING_LENGTH:
        raise InputError(
            f"interval_count={interval_count} is out of range; list 1 to {RING_LENGTH} "
            f"5-minute intervals, which is at most {RING_LENGTH * INTERVAL_SECONDS // 3600} hours"
        )
    check_range("start_interval", start, 0, MAX_INTERVAL - interval_count)
    return start


def read_any_cells(machine: StateMachine, counter: int, start: int, end: int) -> Records:
    """Return the cells of a range from `check_window`. No shift is booked beyond the ring."""
    lines = machine.lines
    cells = lines.create_cells(counter, start, end)
    ring_end = max(start, min(end, lines.current_interval + FUTURE_INTERVAL_COUNT))
    cells[: ring_end - start] = lines.read_cells(counter, start, ring_end)
    return cells


def report_lines(
    machine: StateMachine, sites: CurtailedSites, call: control.ListLines
) -> control.LineReport:
    start = check_window(machine, call.start_interval, call.interval_count)
    records: dict[int, list[VersionedRecord]] = defaultdict(list)
    for record in machine.lines.records.values() if call.include_directions else ():
        records[record.change.direction].append(record)
    window = start, start + call.interval_count
    directions = [
        _report_direction(machine, sites, direction, records[direction], *window)
        for direction in machine.lines.initial_limits_kw
        if call.include_directions
    ]
    return control.LineReport(machine.get_register("log_time_ms"), start, directions)


def _report_direction(
    machine: StateMachine,
    sites: CurtailedSites,
    direction: int,
    trail: list[VersionedRecord],
    start: int,
    end: int,
) -> control.DirectionReport:
    lines, cells = machine.lines, read_any_cells(machine, direction, start, end)
    records: list[VersionedRecord] = []
    acknowledgements: list[VersionedRecord] = []
    attestations: list[VersionedRecord] = []
    lists_by_type = {control.AcknowledgeSite: acknowledgements, control.AttestStopped: attestations}
    for record in trail:
        lists_by_type.get(type(record.change), records).append(record)
    quotas = enumerate(lines.ledger.quota_kw[lines.ledger.owned_indexes[direction]].tolist())
    return control.DirectionReport(
        direction=direction,
        limit_kw=cells["limit_kw"].tolist(),
        booked_kw=(cells["booked_kw"] - cells["revoked_kw"]).tolist(),
        held_kw=(cells["held_kw"] + cells["revoked_kw"]).tolist(),
        closed=(cells["closed"] & CLOSED_BIT != 0).tolist(),
        quota_kw_by_operator={
            operator: quota for operator, quota in quotas if quota != NO_QUOTA_KW
        },
        changes=_select_changes(machine, sites, direction, records, (start, end)),
        unacknowledged_site_keys=sites.list_site_keys(direction),
        unconfirmed=lines.is_unconfirmed(direction),
        recovery_epoch=lines.get_recovery_epoch(),
        acknowledgements=_list_newest(acknowledgements),
        attestations=_list_newest(attestations),
        capped_intervals=lines.list_capped_intervals(direction),
    )


def _list_newest(records: list[VersionedRecord]) -> list[control.ChangeRecord]:
    newest = records[-_REPORTED_CHANGE_COUNT:]
    return [control.ChangeRecord(record.change, record.timestamp) for record in newest]


def _select_changes(
    machine: StateMachine,
    sites: CurtailedSites,
    direction: int,
    records: list[VersionedRecord],
    window: tuple[int, int],
) -> list[control.ChangeRecord]:
    """Return the newest `records`, the pending ones, and those that decide a part of `window`."""
    lines = machine.lines
    pending_steps = lines.list_overbooked_steps(direction)
    pending_steps += [step for step, _ in sites.list_unmet_curtailments(direction)]
    pending_ids = {step.change_id for step in pending_steps}
    if lines.is_replicated:
        is_stored = machine.line_replication.is_stored
        pending_ids |= {each.change.change_id for each in records if not is_stored(each.version)}
    listed_ids = pending_ids | {
        step.change_id
        for subject in (LIMIT_SUBJECT, CLOSURE_SUBJECT)
        for step in lines.settings.list_steps(direction, subject, *window)
    }
    recordless_changes = [
        _describe_step(direction, step, step.change_id)
        for step in pending_steps
        if step.change_id is not None and step.change_id not in lines.records
    ]

    def is_pending(record: VersionedRecord) -> bool:
        # An overwritten limit has no step.
        is_known = record.change.change_id in pending_ids
        return is_known or (bool(pending_steps) and lines.has_excess(record))

    return recordless_changes + [
        control.ChangeRecord(each.change, each.timestamp, is_pending(each))
        for index, each in enumerate(records, -len(records))
        if index >= -_REPORTED_CHANGE_COUNT or each.change.change_id in listed_ids
    ]


def _describe_step(direction: int, step: Step, change_id: str) -> control.ChangeRecord:
    """Stand in for the record of a pending limit that has left the audit trail."""
    change = control.SetLimit(
        change_id=change_id,
        direction=direction,
        actor="",
        reason="",
        limit_kw=step.value,
        start_interval=step.start,
        end_interval=None if step.end == UNBOUNDED_INTERVAL else step.end,
        curtail=step.tolerated_kw == 0,
        cap=step.tolerated_kw > 0,
    )
    return control.ChangeRecord(change, step.version[1], pending=True)
