"""Serves the export of a line only if its region has what the shifts' sources had committed."""

from collections.abc import Callable
from functools import partial

import numpy as np

from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS, Flag, Status
from cerise.protocol.records import SHIFT_DTYPE
from cerise.reservations.leader.leader import RegionLeader
from cerise.reservations.queries.jobs import Query, select_undecided_shifts
from cerise.reservations.queries.scheduler import Reply, Result
from cerise.reservations.state.state_machine import StateMachine

_TICKS_PER_OUTCOME_SCAN = 5
_MAX_TICK_COUNT = 100
_OUTDATED_MESSAGE = (
    "the line's region awaits the outcome of shifts that may have been accepted or ended; "
    "repeat the export once their source regions are reachable"
)


def serve_line_export(
    machine: StateMachine,
    leader: RegionLeader,
    call: Query,
    add_query: Callable[[Reply], None],
    reply: Reply,
) -> None:
    """Call `add_query` once the undecided shifts and the reachable peers' messages are applied."""

    def list_keys() -> set[tuple[int, ...]]:
        rows = select_undecided_shifts(machine, call.filter)
        return set(rows[["id_high", "id_low", "site_key", "source"]].tolist())

    def check_result(complete_ms_by_source: dict[int, float], result: Result) -> None:
        is_outdated = any(
            _has_later_booking(result, call.filter, source, complete_ms)
            for source, complete_ms in complete_ms_by_source.items()
        )
        reply(UnavailableError(_OUTDATED_MESSAGE) if is_outdated else result)

    def check_progress(tick_count: int, is_leading: bool) -> None:
        has_timed_out = tick_count > _MAX_TICK_COUNT
        if not is_leading or (has_timed_out and awaited_keys):
            reply(UnavailableError(_OUTDATED_MESSAGE))
            return
        if awaited_keys and tick_count % _TICKS_PER_OUTCOME_SCAN == 0:
            awaited_keys.intersection_update(list_keys())
        complete_ms_by_source = leader.find_lagging_peers(start_seconds)
        may_catch_up = not has_timed_out and any(map(leader.is_reachable, complete_ms_by_source))
        if awaited_keys or may_catch_up:
            leader.call_at_next_tick(partial(check_progress, tick_count + 1))
        else:
            add_query(partial(check_result, complete_ms_by_source))

    if not call.cursor:
        leader.record_export_start()
    start_seconds = leader.export_start_seconds
    awaited_keys = set() if call.cursor else list_keys()
    check_progress(1, is_leading=True)


def _has_later_booking(
    result: Result, shift_filter: control.ShiftFilter, source: int, time_ms: float
) -> bool:
    """Return whether an ending or a release by `source` after `time_ms` can change `result`."""
    if isinstance(result, control.TotalsPage):
        end_interval = shift_filter.end_interval
        is_later = end_interval is None or end_interval * INTERVAL_MS > time_ms
        return is_later and any(total.source == source for total in result.totals)
    if not isinstance(result, control.ShiftPage):
        return False
    rows = np.frombuffer(result.rows, SHIFT_DTYPE)
    is_holding = (rows["status"] == Status.ACCEPTED) | (
        rows["flags"] & Flag.UNACKNOWLEDGED.value != 0
    )
    end_ms = (rows["start_interval"].astype(np.int64) + rows["interval_count"]) * INTERVAL_MS
    return bool((is_holding & (rows["source"] == source) & (end_ms > time_ms)).any())
