"""Serves the listing of a region's line directions, on the leader."""

from collections.abc import Generator
from itertools import islice, takewhile
from operator import attrgetter

from msgspec.structs import replace

from cerise.config.units import format_time
from cerise.errors import InputError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.records import Records
from cerise.protocol.shifts import MAX_INTERVAL
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.loop_tasks import LoopTask
from cerise.reservations.queries.scheduler import Reply
from cerise.reservations.state.audit_trail import VersionedRecord, get_interval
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
    def read_report() -> LoopTask:
        report = yield from report_lines(machine, leader.curtailed_sites, call)
        has_time = leader.status.clock_state not in UNUSABLE_CLOCK_STATES
        return replace(
            report,
            current_time_ms=leader.status.get_time_ms() if has_time else None,
            heard_region_indexes=_list_heard_regions(machine),
        )

    # Sites' listings then delay neither a control room's, nor a reading of the time.
    tenant = call.include_sites, call.include_directions
    leader.listings.add_task(tenant, call, read_report(), reply)


def _list_heard_regions(machine: StateMachine) -> list[int] | None:
    recovery, streams = machine.recovery, machine.streams
    if recovery.restoring_mask or recovery.cold_region_count or streams.halted_regions:
        return None
    # A peer's recovery resets its stream.
    return [x for x, epoch in enumerate(streams.epochs) if epoch or streams.get_positions(x)[2]]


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
) -> Generator[bool, None, control.LineReport]:
    """A LoopTask. Each direction is reported as of one moment during it, or a later one."""
    yield from sites.await_scan(call.include_sites)
    start = check_window(machine, call.start_interval, call.interval_count)
    log_time_ms, directions = machine.get_register("log_time_ms"), []
    for direction in list(machine.lines.initial_limits_kw) if call.include_directions else ():
        # The interval may have advanced meanwhile.
        check_window(machine, start, call.interval_count)
        window = start, start + call.interval_count
        report = _report_direction(machine, sites, direction, *window)
        changes = yield from _select_changes(machine, sites, direction, window)
        directions.append(replace(report, changes=changes))
        yield False
    return control.LineReport(log_time_ms, start, directions)


def _report_direction(
    machine: StateMachine, sites: CurtailedSites, direction: int, start: int, end: int
) -> control.DirectionReport:
    lines, cells = machine.lines, read_any_cells(machine, direction, start, end)
    acknowledgements, attestations = (
        [control.ChangeRecord(each.change, each.timestamp) for each in _list_newest(records)]
        for records in (
            lines.settings.trail.get_listing("acknowledgements", direction),
            lines.settings.trail.get_listing("attestations", direction),
        )
    )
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
        changes=[],
        unacknowledged_site_keys=sites.list_site_keys(direction),
        unconfirmed=lines.is_unconfirmed(direction),
        recovery_epoch=lines.get_recovery_epoch(),
        acknowledgements=acknowledgements,
        attestations=attestations,
        capped_intervals=lines.list_capped_intervals(direction),
    )


def _list_newest(records: dict[str, VersionedRecord]) -> list[VersionedRecord]:
    return list(islice(reversed(records.values()), _REPORTED_CHANGE_COUNT))[::-1]


def _list_unstored_ids(machine: StateMachine, records: dict[str, VersionedRecord]) -> set[str]:
    def is_unstored(record: VersionedRecord) -> bool:
        return not machine.line_replication.is_stored(record.version)

    lines = machine.lines
    if not lines.is_replicated:
        return set()
    # They are the newest, unless a recovery has restored records from a clock that was ahead.
    has_begun = get_interval(lines.settings.trail.max_version_timestamp) <= lines.current_interval
    select_records = takewhile if has_begun else filter
    return {x.change.change_id for x in select_records(is_unstored, reversed(records.values()))}


def _select_changes(
    machine: StateMachine, sites: CurtailedSites, direction: int, window: tuple[int, int]
) -> Generator[bool, None, list[control.ChangeRecord]]:
    """Return the newest records, the pending ones, and those that decide a part of `window`."""
    lines = machine.lines
    records = lines.settings.trail.get_listing("changes", direction)
    pending_steps = lines.list_overbooked_steps(direction)
    pending_steps += [step for step, _ in sites.list_unmet_curtailments(direction)]
    pending_ids = {step.change_id for step in pending_steps} | _list_unstored_ids(machine, records)
    listed_ids = pending_ids | {
        step.change_id
        for subject in (LIMIT_SUBJECT, CLOSURE_SUBJECT)
        for step in lines.settings.list_steps(direction, subject, *window)
    }
    listed_ids.update(islice(reversed(records), _REPORTED_CHANGE_COUNT))
    changes = [
        _describe_step(direction, step, step.change_id)
        for step in pending_steps
        if step.change_id is not None and step.change_id not in lines.records
    ]
    listed_records = [records[each] for each in listed_ids if each and each in records]
    for record in sorted(listed_records, key=attrgetter("version", "change.change_id")):
        is_pending = record.change.change_id in pending_ids
        if pending_steps and not is_pending:
            # An overwritten limit has no step.
            is_pending = lines.has_excess(record)
            yield False
        changes.append(control.ChangeRecord(record.change, record.timestamp, is_pending))
    return changes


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
