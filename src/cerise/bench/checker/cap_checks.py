"""Checks caps and schedules. `line_checks.py` checks a cap like any limit once it is in force."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.attestation_checks import compute_release_times
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.line_checks import mark_affected_rows, mark_overlapping_rows
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import LineUpdate, Rows, select_rows
from cerise.protocol.codes import Reason, Status


def _iterate_limits(history: ShiftHistory) -> Iterator[tuple[LineUpdate, float]]:
    """Yield each limit with the time at which the next one for its intervals was sent."""
    end_times: dict[tuple[int, int], float] = {}
    for update in reversed(history.observations.line_updates):
        if update.kind == "limit":
            yield update, end_times.get((update.direction, update.start), np.inf)
            end_times[update.direction, update.start] = update.sent_time


def _sum_until(times: Rows, powers_kw: Rows, end_times: Rows) -> Rows:
    """Return for each of `end_times` the sum of the `powers_kw` whose time is not later."""
    order = np.argsort(times)
    sums_kw = np.append(0, np.cumsum(powers_kw[order], dtype=np.int64))
    return np.asarray(sums_kw[np.searchsorted(times[order], end_times, "right")])


def check_cap_admissions(history: ShiftHistory) -> Iterator[Violation]:
    """While a cap is stored, even a pending one, the whole load fits when a new shift starts."""
    is_replacement = np.zeros(len(history.grants), bool)
    is_replacement[history.replacements] = True
    rows_by_range: dict[tuple[int, int], tuple[Rows, Rows]] = {}
    for update, end_time in _iterate_limits(history):
        if update.stored_time is None:
            continue
        if (key := (update.direction, update.start)) not in rows_by_range:
            rows = select_rows(history.grants, mark_overlapping_rows(history.grants, update))
            rows = history.select_charges(rows, update.direction)
            rows_by_range[key] = rows, compute_release_times(history, rows, update.direction)
        rows, release_times = rows_by_range[key]
        numbers, accept_times = rows["number"], history.accept_time[rows["number"]]
        is_bound = (history.reserve_time[numbers] > update.stored_time) & (accept_times < end_time)
        is_bound &= ~is_replacement[numbers]
        is_excessive = np.zeros(len(rows), bool)
        for interval in range(update.start, update.start + update.interval_count):
            has_interval = rows["start"] <= interval
            has_interval &= interval < rows["start"] + rows["interval_count"]
            if not (is_checked := is_bound & has_interval).any():
                continue
            powers_kw = rows["power_kw"] * (has_interval & (accept_times < release_times))
            loads_kw = _sum_until(accept_times, powers_kw, accept_times[is_checked])
            loads_kw -= _sum_until(release_times, powers_kw, accept_times[is_checked])
            is_excessive[is_checked] |= loads_kw > update.value
        yield from report_shifts("cap_ignored", numbers[is_excessive])


def check_cap_revocations(history: ShiftHistory) -> Iterator[Violation]:
    """A shift under a cap is curtailed only for another limit that was not yet in force."""
    limits, stored = list(_iterate_limits(history)), history.stored
    # A lossy recovery can also lose the increase that admitted a shift.
    if history.lossy_recoveries or not any(update.is_cap for update, _ in limits):
        return
    is_curtailed = (stored["status"] == Status.REVOKED) & (stored["reason"] == Reason.CURTAILED)
    rows = select_rows(stored, is_curtailed)
    revoked_times = history.get_response_times(Status.REVOKED)[rows["number"]]
    reserve_times = history.reserve_time[rows["number"]]
    is_capped, is_explained = np.zeros((2, len(rows)), bool)
    for update, end_time in limits:
        is_affected = mark_affected_rows(history, rows, update)
        is_affected &= update.sent_time < revoked_times
        if update.is_cap:
            is_capped |= is_affected
        elif update.status != "refused":
            is_explained |= is_affected & (reserve_times < (update.in_force_time or end_time))
    yield from report_shifts("revoked_under_cap", rows["number"][is_capped & ~is_explained])


def check_schedules(history: ShiftHistory) -> Iterator[Violation]:
    """No read showed only a part of a schedule."""
    for update in history.observations.line_updates:
        if update.was_incomplete:
            yield Violation("schedule_incomplete", 1, repr(update))
