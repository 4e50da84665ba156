"""Checks caps and schedules. `line_checks.py` checks a cap like any limit once it is in force."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.attestation_checks import compute_release_times
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.line_checks import mark_affected_rows, mark_overlapping_rows
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import LineUpdate, Observations, Rows, select_rows
from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Reason, Status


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


def get_version_7_time(observations: Observations) -> float:
    """Return the time from which every region applies the rules of cluster version 7."""
    if not applies_version_7_rules(observations.active_version):
        return np.inf
    return float(observations.details.get("activation_time", -np.inf))


def _iterate_curtailments(history: ShiftHistory) -> Iterator[tuple[LineUpdate, float, float]]:
    """Yield each limit that may have revoked shifts, with two times.

    It revokes no shift that is requested after the first, and none at all after the second.
    """
    lines = history.observations.initial_lines
    limits_by_setting: dict[tuple[int, int], list[tuple[LineUpdate, float]]] = {}
    for update, end_time in reversed(list(_iterate_limits(history))):
        limits_by_setting.setdefault((update.direction, update.start), []).append(
            (update, end_time)
        )
    for (direction, start), limits in limits_by_setting.items():
        # No load exceeds the last limit that was in force, or a higher one that was sent since.
        max_load_kw, bound_time = lines.limit_kw[direction][start - lines.first_interval], -np.inf
        for index, (update, end_time) in enumerate(limits):
            # A later cap continues a curtailment, until the load fits a limit.
            times = (x.in_force_time for x, _ in limits[index:] if x.in_force_time is not None)
            fitting_time = next(times, np.inf)
            may_be_exceeded = update.value < max_load_kw or any(
                fault.regions[0] == history.counters[direction].region
                and (bound_time < fault.end and fault.start < fitting_time)
                for fault in history.lossy_recoveries
            )
            if may_be_exceeded and not update.is_cap and update.status != "refused":
                yield update, update.in_force_time or end_time, fitting_time
            max_load_kw = max(max_load_kw, update.value)
            if update.in_force_time is not None:
                max_load_kw, bound_time = update.value, update.in_force_time


def _mark_later_endings(history: ShiftHistory, rows: Rows, region: int, time: float) -> Rows:
    """Return which `rows` the source `region` has ended after `time`, by the order of its log."""
    stored = history.stored
    is_later = (stored["source"] == region) & (stored["status"] == Status.ACCEPTED)
    is_later &= history.reserve_time[stored["number"]] > time
    if history.record.stored is None or not is_later.any():
        return np.zeros(len(rows), bool)
    # An exported timestamp is exact only to the millisecond.
    later_ms = stored["decided_timestamp"][is_later].min() >> TIMESTAMP_COUNTER_BITS
    is_ended_later = rows["ended_timestamp"] >> TIMESTAMP_COUNTER_BITS > later_ms
    return np.asarray(is_ended_later & (rows["source"] == region))


def check_cap_revocations(history: ShiftHistory) -> Iterator[Violation]:
    """A shift under a cap is curtailed only for a lower limit, and only until the load fits."""
    caps, stored = [each for each, _ in _iterate_limits(history) if each.is_cap], history.stored
    if not caps:
        return
    is_curtailed = (stored["status"] == Status.REVOKED) & (stored["reason"] == Reason.CURTAILED)
    rows = select_rows(stored, is_curtailed)
    revoked_times = history.get_response_times(Status.REVOKED)[rows["number"]]
    reserve_times = history.reserve_time[rows["number"]]
    is_capped, is_explained = np.zeros((2, len(rows)), bool)
    for update in caps:
        is_capped |= mark_affected_rows(history, rows, update) & (update.sent_time < revoked_times)
    for fault in history.lossy_recoveries:
        # It can lose the cap, or the increase that admitted a shift.
        is_exposed = (reserve_times < fault.end) & (fault.start < revoked_times)
        is_explained |= is_exposed & history.is_on_route(rows, fault.regions[0])
    # Before version 7, a shift that was already selected could be revoked under a cap.
    has_log_order = reserve_times > get_version_7_time(history.observations)
    for fault in history.recoveries:
        # A recovered log can repeat a revocation, and its time can go back.
        has_log_order &= (rows["source"] != fault.regions[0]) | (reserve_times > fault.end)
    for update, request_end_time, fitting_time in _iterate_curtailments(history):
        is_affected = mark_affected_rows(history, rows, update)
        is_affected &= (update.sent_time < revoked_times) & (reserve_times < request_end_time)
        region = history.counters[update.direction].region
        is_late = has_log_order & _mark_later_endings(history, rows, region, fitting_time)
        is_explained |= is_affected & ~is_late
    yield from report_shifts("revoked_under_cap", rows["number"][is_capped & ~is_explained])


def check_schedules(history: ShiftHistory) -> Iterator[Violation]:
    """No read showed only a part of a schedule."""
    for update in history.observations.line_updates:
        if update.was_incomplete:
            yield Violation("schedule_incomplete", 1, repr(update))
