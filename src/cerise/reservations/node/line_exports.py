"""Serves the export of a line only if its region has what the shifts' sources had committed."""

import math
from collections.abc import Callable
from functools import partial

import msgspec

from cerise.errors import InputError, UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.jobs import (
    Query,
    create_holder_check,
    create_job,
    create_missed_event_check,
    create_selection,
    select_undecided_shifts,
)
from cerise.reservations.queries.scheduler import Job, Reply
from cerise.reservations.state.state_machine import StateMachine

_TICKS_PER_OUTCOME_SCAN = 5
_MAX_TICK_COUNT = 100
_OUTDATED_MESSAGE = (
    "the line's region awaits the outcome of shifts that may have been accepted or ended; "
    "repeat the export once their source regions are reachable"
)
_MISSED_TERMINATION_MESSAGE = (
    "the line's region missed the termination, release or acceptance of a shift of this period, "
    "which is past retention_seconds; use --summary, or start later"
)


def serve_line_export(
    machine: StateMachine,
    leader: RegionLeader,
    call: Query,
    add_query: Callable[[Callable[[], Job]], None],
    reply: Reply,
) -> None:
    """Call `add_query` once the undecided shifts and the reachable peers' messages are applied."""

    def list_keys() -> set[tuple[int, ...]]:
        rows = select_undecided_shifts(machine, call.filter)
        return set(rows[["id_high", "id_low", "site_key", "source"]].tolist())

    def check_progress(tick_count: int, is_leading: bool) -> None:
        has_timed_out = tick_count > _MAX_TICK_COUNT
        if not is_leading or (has_timed_out and awaited_keys):
            reply(UnavailableError(_OUTDATED_MESSAGE))
            return
        if awaited_keys and tick_count % _TICKS_PER_OUTCOME_SCAN == 0:
            awaited_keys.intersection_update(list_keys())
        complete_ms_by_source = leader.find_lagging_peers(start_seconds)
        may_catch_up = not has_timed_out and any(
            map(leader.peers.is_reachable, complete_ms_by_source)
        )
        if awaited_keys or may_catch_up:
            leader.call_at_next_tick(partial(check_progress, tick_count + 1))
        else:
            add_query(partial(_create_checked_job, machine, call, complete_ms_by_source))

    if not call.cursor:
        leader.record_export_start()
    start_seconds = leader.export_start_seconds
    awaited_keys = set() if call.cursor else list_keys()
    check_progress(1, is_leading=True)


def _get_period_end_ms(call: Query) -> float:
    """Return the time from which a termination changes nothing that the caller uses."""
    shift_filter = call.filter
    if shift_filter.end_interval is None or shift_filter.after_timestamp:
        return math.inf
    # A row shows the termination of its shift, even if that follows the period.
    has_rows = isinstance(call, control.ScanShifts)
    end_ms = math.inf if has_rows else shift_filter.end_interval * INTERVAL_MS
    return shift_filter.end_time_ms or end_ms


def _create_termination_check(machine: StateMachine, call: Query) -> Callable[[], bool]:
    """Return a background check for a termination that this region has only in imported totals."""
    if not isinstance(call, control.ScanShifts) or call.cursor:
        return lambda: False
    return create_missed_event_check(machine, create_selection(machine, call.filter))


def _create_checked_job(
    machine: StateMachine, call: Query, complete_ms_by_source: dict[int, float]
) -> Job:
    """Like `create_job`, but the job fails if a lagging source may have changed the period."""
    read_page, end_ms = create_job(machine, call), _get_period_end_ms(call)
    sources = [source for source, time_ms in complete_ms_by_source.items() if time_ms < end_ms]
    holder_checks = [
        create_holder_check(machine, call, source, complete_ms_by_source[source])
        for source in sources
        if isinstance(call, control.ScanShifts)
    ]
    lacks_termination = _create_termination_check(machine, call)

    def read_checked_page() -> msgspec.Struct:
        if lacks_termination():
            raise InputError(_MISSED_TERMINATION_MESSAGE)
        page = read_page()
        if isinstance(page, control.TotalsPage):
            is_outdated = any(total.source in sources for total in page.totals)
        else:
            assert isinstance(page, control.ShiftPage)
            is_outdated = any(has_holder(page.next_cursor) for has_holder in holder_checks)
        if is_outdated:
            raise UnavailableError(_OUTDATED_MESSAGE)
        return page

    return read_checked_page
