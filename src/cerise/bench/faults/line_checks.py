"""Checks that no line was overloaded at any moment, and that its totals add up afterwards."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.faults.record import (
    CONTENDED_INTERVAL_COUNT,
    WINDOW_INTERVAL_COUNT,
    Observations,
    Rows,
    select_rows,
)
from cerise.bench.faults.shift_checks import ShiftHistory
from cerise.bench.faults.violations import Violation, report_shifts
from cerise.protocol.codes import Reason, Status


def _sum_power(shifts: Rows, first_interval: int) -> Rows:
    """Return the kW of `shifts` in each interval of the window."""
    starts = shifts["start"].astype(np.int64) - first_interval
    deltas = [
        np.bincount(
            bounds.clip(0, WINDOW_INTERVAL_COUNT), shifts["power_kw"], WINDOW_INTERVAL_COUNT + 1
        )
        for bounds in (starts, starts + shifts["interval_count"])
    ]
    return np.cumsum(deltas[0] - deltas[1])[:-1].astype(np.int64)


def _list_limit_bounds(
    observations: Observations, direction: int, offset: int
) -> list[tuple[float, int]]:
    """Return the steps of the highest limit that may be in force, as (time, kW).

    A higher limit may apply as soon as it is sent, and a lower one must once it is confirmed.
    """
    steps = [(-np.inf, observations.initial_lines[direction].limit_kw[offset])]
    for update in observations.limit_updates:
        if update.direction == direction and offset < CONTENDED_INTERVAL_COUNT:
            steps.append((update.sent_time, max(steps[-1][1], update.limit_kw)))
            if update.in_force_time is not None:
                steps.append((update.in_force_time, update.limit_kw))
    return steps


def check_limits(history: ShiftHistory) -> Iterator[Violation]:
    """The load that sites were entitled to run never exceeded a limit.

    A site may run a shift from the moment it gets the acceptance until it sends a cancellation or
    acknowledges a revocation.
    """
    observations = history.record.observations
    release_time = np.minimum(history.cancel_time, history.acknowledge_time)
    numbers = np.flatnonzero(history.accept_time < release_time)
    routes = history.routes[numbers]
    for direction in range(len(observations.initial_lines)):
        shifts = select_rows(history.shifts, numbers[np.flatnonzero(routes == direction) // 10])
        for offset, total_kw in enumerate(_sum_power(shifts, observations.first_interval)):
            bound_times, bounds_kw = zip(
                *_list_limit_bounds(observations, direction, offset), strict=True
            )
            if total_kw <= min(bounds_kw):
                continue
            interval = observations.first_interval + offset
            active = select_rows(
                shifts,
                (shifts["start"] <= interval)
                & (interval < shifts["start"] + shifts["interval_count"]),
            )
            power_kw = active["power_kw"].astype(np.int64)
            times = np.concatenate(
                [release_time[active["number"]], bound_times, history.accept_time[active["number"]]]
            )
            deltas = np.concatenate([-power_kw, -np.diff(bounds_kw, prepend=0), power_kw])
            order = np.argsort(times, kind="stable")
            excess_kw = np.cumsum(deltas[order])
            if excess_kw.max() > 0:
                seconds = times[order[excess_kw.argmax()]] - observations.start
                yield Violation(
                    "limit_exceeded",
                    1,
                    f"direction {direction}, interval {interval}: by {excess_kw.max()} kW at "
                    f"{seconds:.3f} s",
                )


def check_line_totals(history: ShiftHistory) -> Iterator[Violation]:
    """Each line has booked exactly the accepted shifts, and holds nothing."""
    observations = history.record.observations
    accepted = select_rows(history.stored, history.stored["status"] == Status.ACCEPTED)
    routes = np.ascontiguousarray(accepted["route"])
    for direction, line in enumerate(observations.final_lines):
        shifts = select_rows(accepted, np.flatnonzero(routes == direction) // 10)
        difference_kw = line.booked_kw - _sum_power(shifts, observations.first_interval)
        for check, values_kw in (
            ("line_total", difference_kw),
            ("hold_left", np.array(line.held_kw)),
            ("limit_exceeded", np.subtract(line.booked_kw, line.limit_kw).clip(min=0)),
        ):
            if values_kw.any():
                detail = f"direction {direction}: {values_kw[values_kw != 0][:5].tolist()} kW"
                yield Violation(check, int(np.count_nonzero(values_kw)), detail)


def check_limit_updates(history: ShiftHistory) -> Iterator[Violation]:
    """A read after a change shows the new limit, or the previous one if it was refused."""
    observations = history.record.observations
    limits_kw = [line.limit_kw[0] for line in observations.initial_lines]
    for update in observations.limit_updates:
        if update.status != "refused":
            limits_kw[update.direction] = update.limit_kw
        if update.observed_limit_kw not in (None, limits_kw[update.direction]):
            yield Violation("limit_change_lost", 1, repr(update))


def check_refusals(history: ShiftHistory) -> Iterator[Violation]:
    """A shift is refused for capacity, or revoked, only where a line could have been full."""
    observations, answers = history.record.observations, history.answers
    first = observations.first_interval
    rows = select_rows(
        answers,
        (answers["status"] == Status.REFUSED)
        & np.isin(answers["reason"], (Reason.CAPACITY, Reason.CONTENDED)),
    )
    offsets = rows["limiting_interval"].astype(np.int64) - rows["start"]
    is_wrong = (offsets < 0) | (offsets >= rows["interval_count"])
    is_wrong |= (rows["reason"] == Reason.CAPACITY) & (rows["free_kw"] >= rows["power_kw"])
    # Not even every request of the run together fills a line in these intervals.
    demand_kw = _sum_power(select_rows(history.shifts, np.isfinite(history.reserve_time)), first)
    lowest_limit_kw = np.min([line.limit_kw for line in observations.initial_lines], axis=0)
    has_room = demand_kw <= lowest_limit_kw
    has_room[:CONTENDED_INTERVAL_COUNT] = False
    is_wrong |= has_room.take(rows["limiting_interval"].astype(np.int64) - first, mode="clip")
    yield from report_shifts("unfounded_refusal", rows["number"][is_wrong])
    is_wrong = (history.final_status == Status.REVOKED) & (
        history.shifts["start"] >= first + CONTENDED_INTERVAL_COUNT
    )
    yield from report_shifts("unfounded_revocation", np.flatnonzero(is_wrong))
