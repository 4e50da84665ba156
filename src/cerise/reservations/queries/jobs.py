"""Turns a call for shifts, events or totals into a background job, or refuses it.

A read that deleted data would match is refused, so that no result is silently incomplete.
"""

import dataclasses
from collections.abc import Callable, Sequence
from datetime import UTC, datetime
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import (
    INTERVAL_MS,
    INTERVAL_SECONDS,
    SINK_COUNTER_BASE,
    TIMESTAMP_COUNTER_BITS,
    Flag,
    Status,
)
from cerise.protocol.records import SHIFT_DTYPE, Records, view_bytes
from cerise.reservations.queries.events import read_events
from cerise.reservations.queries.protection import find_last_protected_event
from cerise.reservations.queries.redaction import redact_jobs, round_cursor
from cerise.reservations.queries.scheduler import Job
from cerise.reservations.queries.settlement import read_totals_page
from cerise.reservations.queries.sink_settlement import create_settlement_job
from cerise.reservations.records import (
    ATTESTATION_STATUS,
    KEY_DTYPE,
    convert_to_public,
    encode_terms,
)
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.validation import check_range
from cerise.reservations.store.kernels.zones import Zone
from cerise.reservations.store.sealed_file import MIN_KEY, Key
from cerise.reservations.store.totals import has_missed_termination
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.overlaps import encode_overlaps
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, REFUSED_MASK, Selection
from cerise.reservations.table.source_times import encode_release_times, move_times_to_timestamps
from cerise.reservations.transitions.attestation import convert_records_to_revocations

Query = control.ScanShifts | control.ReadEvents | control.ReadTotals

# In a step of a sink's export. Each step has totals for most sites, however few rows it reads.
_SETTLED_ROW_COUNT = 2**17


class ScanStep(control.ScanShifts, frozen=True, kw_only=True):
    """One step of a page, with at most `limit` rows. It is never sent."""

    limit: int


def create_job(machine: StateMachine, call: Query, max_cursor: int = MAX_INTEGER) -> Job:
    """Return a function that computes the result as of now, or raise InputError.

    The event feed ends at the timestamp `max_cursor`, and is unavailable if that is 0.
    """
    selection = create_selection(machine, call.filter)
    if isinstance(call, control.SettleSinks):
        caller_index = call.filter.caller_index or 0
        if all(sink.owner_index != caller_index for sink in machine.lines.settings.sinks.values()):
            selection = selection._replace(operator_index=caller_index)
        read_page = _create_scan_job(machine, call, selection._replace(status_mask=~REFUSED_MASK))
        return create_settlement_job(machine, call, read_page)
    if isinstance(call, control.ScanShifts):
        return _redact_sink_page(_create_scan_job(machine, call, selection), call.filter)
    check_range("cursor", call.cursor, 0, MAX_INTEGER)
    if isinstance(call, control.ReadEvents):
        events_job = _create_events_job(machine, call, selection, max_cursor)
        return _redact_sink_page(events_job, call.filter)
    first_interval = machine.store.file_set.first_total_interval
    if max(selection.start_interval, 0) < first_interval:
        raise InputError(
            "shifts of this period were deleted before settlement totals were kept; there is data "
            f"from {_format_time(first_interval * INTERVAL_SECONDS)}, so start there or later"
        )
    if selection.site_key != ANY or selection.after_timestamp != ANY:
        raise InputError("totals are by operator and interval; use an operator or control token")
    remaining = selection._replace(start_interval=max(selection.start_interval, call.cursor or ANY))
    view = machine.store.create_totals_view(remaining)
    return partial(read_totals_page, view, selection.start_interval, _get_sink_reader(call.filter))


def _get_sink_reader(shift_filter: control.ShiftFilter) -> int | None:
    """Return the calling operator's index if `shift_filter` selects a sink."""
    return shift_filter.caller_index if (shift_filter.direction or 0) >= SINK_COUNTER_BASE else None


def _redact_sink_page(read_page: Callable[[], Any], shift_filter: control.ShiftFilter) -> Job:
    if (caller_index := _get_sink_reader(shift_filter)) is None:
        return read_page
    return lambda: redact_jobs(read_page(), caller_index)


def select_undecided_shifts(machine: StateMachine, shift_filter: control.ShiftFilter) -> Records:
    """Return the shifts of `shift_filter` whose outcome this region awaits from their source."""
    selection = create_selection(machine, shift_filter)
    selection = selection._replace(status_mask=1 << Status.PENDING, after_timestamp=ANY)
    rows = select_rows(machine.store.live_rows, selection)
    return rows.compress(rows["source"] != machine.region)


def create_holder_check(
    machine: StateMachine, call: control.ScanShifts, source: int, time_ms: float
) -> Callable[[bytes], bool]:
    """Return a background check for a shift of `source` that holds capacity after `time_ms`.

    It covers the IDs from `call.cursor` to its argument, the page's `next_cursor`. It ignores
    `after_timestamp`, which the termination of any such shift would match.
    """
    selection = create_selection(machine, call.filter)
    selection = selection._replace(
        source=source,
        min_id_time_ms=_get_cursor_time_ms(call.cursor) if call.cursor else 0,
        start_interval=max(selection.start_interval, int(max(time_ms, 0)) // INTERVAL_MS),
        status_mask=~(REFUSED_MASK | 1 << Status.PENDING),
        include_released=False,
        after_timestamp=ANY,
    )
    view = machine.store.create_view(selection)

    def has_holder(next_cursor: bytes) -> bool:
        end_ms = _get_cursor_time_ms(next_cursor) + 1 if next_cursor else MAX_INTEGER
        page_view = dataclasses.replace(view, selection=selection._replace(max_id_time_ms=end_ms))
        return any(map(len, page_view.iterate_pages()))

    return has_holder


def create_missed_event_check(machine: StateMachine, selection: Selection) -> Callable[[], bool]:
    """Return a background check for an event that this region has only in imported totals."""
    # An outage delays this region's floor, but not the source's.
    floor_interval = machine.get_register("retention_floor_interval")
    floor_interval += machine.get_register("deletion_lag_ms") // INTERVAL_MS
    selection = machine.select_counter(selection.direction)._replace(
        operator_index=selection.operator_index,
        start_interval=max(selection.start_interval, 0),
        end_interval=min(selection.end_interval, floor_interval),
    )
    if selection.start_interval >= selection.end_interval:
        return lambda: False
    view = machine.store.create_totals_view(selection)
    return lambda: any(has_missed_termination(totals) for totals, _ in view.iterate_ranges())


def _get_cursor_time_ms(cursor: bytes) -> int:
    return int(control.SCAN_CURSOR.unpack(cursor)[0] >> 16)


def create_selection(machine: StateMachine, shift_filter: control.ShiftFilter) -> Selection:
    conditions = {}
    for name in ("operator_index", "site_key", "direction", "start_interval", "end_interval"):
        value = getattr(shift_filter, name)
        check_range(name, value, 0, 2**32)
        if value is not None:
            conditions[name] = value
    check_range("after_timestamp", shift_filter.after_timestamp, 0, MAX_INTEGER)
    return machine.select_counter(conditions.pop("direction", ANY))._replace(
        source=machine.region if shift_filter.direction is None else ANY,
        status_mask=ANY if shift_filter.include_refused else ~REFUSED_MASK,
        after_timestamp=shift_filter.after_timestamp or ANY,
        **conditions,
    )


def _format_time(seconds: int) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%SZ}"


def _format_time_after(timestamp: int) -> str:
    return _format_time((timestamp >> TIMESTAMP_COUNTER_BITS) // 1000 + 1)


def _create_scan_job(
    machine: StateMachine, call: control.ScanShifts, selection: Selection
) -> Callable[[], control.ShiftPage]:
    if len(call.cursor) not in (0, control.SCAN_CURSOR.size):
        raise InputError(
            f"cursor has {len(call.cursor)} bytes; pass the next_cursor of the last page"
        )
    start_key: Key = control.SCAN_CURSOR.unpack(call.cursor) if call.cursor else MIN_KEY
    selection = selection._replace(min_id_time_ms=start_key[0] >> 16)
    max_count = _SETTLED_ROW_COUNT if isinstance(call, control.SettleSinks) else 0
    if isinstance(call, control.ListShifts | ScanStep):
        check_range("limit", call.limit, 0, MAX_INTEGER)
        max_count = min(call.limit, control.MAX_PAGE_ROW_COUNT + 1)
    if isinstance(call, control.ListShifts):
        start_interval = max(selection.start_interval, machine.get_register("current_interval"))
        selection = selection._replace(include_released=False, start_interval=start_interval)
    if zone := machine.store.find_deleted_zone(selection._replace(status_mask=~REFUSED_MASK)):
        raise InputError(
            "shifts of this period were deleted after retention_seconds; there is data from "
            f"{_format_time(zone.end_interval * INTERVAL_SECONDS)}, so start there or later. "
            "Before that, --summary of release 0.2.0 or later has totals for 5-minute bounds"
        )
    if zone := machine.store.find_deleted_zone(selection):
        raise InputError(
            "refusals for this period were deleted after refusal_retention_seconds; there is data "
            f"from {_format_time_after(zone.max_timestamp)}, so pass at least that time as --since"
        )
    read_page = machine.store.create_page_reader(selection, start_key, max_count)
    directions = machine.list_members(selection.direction) or [selection.direction]
    attested_flag = machine.get_attested_flag(selection.direction)
    return partial(_read_shift_page, read_page, call.cursor, directions, attested_flag)


def _read_shift_page(
    read_page: Callable[[], tuple[Records, Key | None]],
    start_cursor: bytes,
    directions: Sequence[int],
    attested_flag: Flag,
) -> control.ShiftPage:
    rows, next_key = read_page()
    move_times_to_timestamps(rows)
    is_record = rows["status"] == ATTESTATION_STATUS
    records, rows = rows.compress(is_record), rows.compress(~is_record) if is_record.any() else rows
    cursor = b"" if next_key is None else control.SCAN_CURSOR.pack(*next_key)
    shifts = bytes(view_bytes(convert_to_public(rows, SHIFT_DTYPE)))
    return control.ShiftPage(
        shifts,
        round_cursor(start_cursor, rows, cursor),
        next_key is not None,
        encode_terms(rows),
        encode_release_times(rows),
        b""
        if ANY in directions
        else _encode_attestation_times(rows, records, directions, attested_flag),
        encode_overlaps(rows),
    )


def _encode_attestation_times(
    rows: Records, records: Records, directions: Sequence[int], attested_flag: Flag
) -> bytes:
    is_attested = rows["flags"] & attested_flag.value != 0
    if len(records) == 0 and not is_attested.any():
        return b""
    _, attested_directions = convert_records_to_revocations(records)
    records = records.compress(np.isin(attested_directions, directions))
    key_fields = list(KEY_DTYPE.names or ())
    timestamp_by_key = dict(
        zip(records[key_fields].tolist(), records["ended_timestamp"].tolist(), strict=True)
    )
    # The record may not have arrived yet, and `ListShifts` selects no records.
    timestamps = rows["ended_timestamp"] * is_attested
    for index in np.flatnonzero(rows["status"] == Status.REVOKED):
        timestamps[index] = timestamp_by_key.get(rows[key_fields][index].item(), timestamps[index])
    return bytes((timestamps >> TIMESTAMP_COUNTER_BITS).tobytes())


def _create_events_job(
    machine: StateMachine, call: control.ReadEvents, selection: Selection, max_cursor: int
) -> Job:
    check_range("limit", call.limit, 1, MAX_INTEGER)
    if max_cursor == 0:
        raise UnavailableError(
            "no other region has confirmed that this leader's group is current; repeat the call "
            "once one is reachable"
        )
    timestamp = min(machine.get_register("timestamp"), max_cursor)
    selection = selection._replace(
        after_timestamp=timestamp if call.cursor is None else call.cursor
    )
    mark = call.deletion_mark or control.DeletionMark()
    if selection.after_timestamp >= max(mark.shift_timestamp, mark.refusal_timestamp):
        mark = control.DeletionMark()
    returns_mark = True
    if zone := machine.store.find_deleted_zone(selection):
        own_mark = _compute_deletion_mark(machine, selection)
        if call.cursor == 0:
            mark = own_mark
        elif any(own_bound > bound for own_bound, bound in zip(own_mark, mark, strict=True)):
            raise InputError(
                "events after this cursor were deleted after their retention; there is data from "
                f"{_format_time_after(zone.max_timestamp)}, so pass that or a later time as since"
            )
        if call.deletion_mark is None:
            returns_mark = False
            selection = selection._replace(after_timestamp=zone.max_timestamp)
    import_timestamp = machine.get_register("forgotten_total_timestamp")
    may_lack_events = selection.direction != ANY and selection.after_timestamp < import_timestamp
    if may_lack_events and call.cursor == 0 and machine.get_register("deletion_lag_ms") == 0:
        mark = _add_forgotten_shifts(machine, mark, import_timestamp)
    may_lack_events &= mark.shift_timestamp < import_timestamp
    lacks_event = create_missed_event_check(machine, selection) if may_lack_events else None
    selection = _exclude_deleted_shifts(machine, selection, mark)
    timestamp = min(find_last_protected_event(machine, selection), max_cursor)
    old_timestamp = machine.store.file_set.max_unfiltered_timestamp
    is_wide = selection.operator_index == ANY and machine.store.has_many_live_rows
    if is_wide and selection.after_timestamp < old_timestamp:
        selection = selection._replace(last_timestamp=old_timestamp)
    limit = min(call.limit, control.MAX_PAGE_ROW_COUNT)
    view = machine.store.create_view(selection)

    def read_page() -> control.EventPage:
        if lacks_event is not None and lacks_event():
            raise InputError(
                "the line's region has missed an event after this cursor, whose shift is past "
                f"retention_seconds; there is data from {_format_time_after(import_timestamp)}, so "
                "pass that or a later time as since, or read from the start"
            )
        page = read_events(view, timestamp, limit, mark.shift_timestamp)
        return replace(page, deletion_mark=mark if returns_mark else None)

    return read_page


def _add_forgotten_shifts(
    machine: StateMachine, mark: control.DeletionMark, timestamp: int
) -> control.DeletionMark:
    """Extend `mark` over the shifts past retention that have no event after `timestamp`."""
    retained = machine.select_retained()
    bounds = timestamp, retained.refusal_floor_ms - 1, retained.retention_floor_interval - 1
    return control.DeletionMark(*map(max, mark, control.DeletionMark(*bounds)))


def _find_all_deletions(machine: StateMachine, selection: Selection, mask: int) -> Zone | None:
    """Return the deleted zone of `selection` and the statuses in `mask`, whatever the cursor."""
    return machine.store.find_deleted_zone(
        selection._replace(after_timestamp=ANY, status_mask=selection.status_mask & mask)
    )


def _exclude_deleted_shifts(
    machine: StateMachine, selection: Selection, mark: control.DeletionMark
) -> Selection:
    """Return the selection with which `read_events` omits the shifts within `mark`.

    A file can outlast the one with the last copy of a shift, and a replica can have shifts that
    the reader's first replica had deleted.
    """
    retained = machine.select_retained()
    return selection._replace(
        refusal_floor_ms=min(retained.refusal_floor_ms, mark.shift_id_time_ms + 1),
        retention_floor_interval=min(
            retained.retention_floor_interval, mark.shift_end_interval + 1
        ),
    )


def _compute_deletion_mark(machine: StateMachine, selection: Selection) -> control.DeletionMark:
    """Return the bounds of the shifts and refusals of `selection` that this replica has deleted."""
    shifts = _find_all_deletions(machine, selection, ~REFUSED_MASK) or Zone()
    refusals = _find_all_deletions(machine, selection, REFUSED_MASK) or Zone()
    return control.DeletionMark(
        shifts.max_timestamp,
        shifts.max_id_time_ms,
        shifts.end_interval,
        refusals.max_timestamp,
        refusals.max_id_time_ms,
    )
