"""Checks that limits, closures and quotas held at every moment, and that the totals add up."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from cerise.bench.checker.attestation_checks import compute_release_times
from cerise.bench.checker.history import ShiftHistory, is_any, overlaps_recovery
from cerise.bench.checker.line_loads import (
    EVENT_DTYPE,
    apply_events,
    create_events,
    create_free_table,
    create_table,
)
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import (
    ROUTE_PADDING,
    LineReading,
    LineUpdate,
    Observations,
    Rows,
    concatenate_rows,
    select_rows,
)
from cerise.config.topology import FULL_WEIGHT
from cerise.protocol.codes import NO_DIRECTION, SITE_INDEX_BITS, Reason, Status

_UNLIMITED_KW = 2**60


def _get_setting(update: LineUpdate) -> tuple[str, int, int, int]:
    """Return what `update` changes. The changes of one setting do not overlap in time."""
    return update.kind, update.direction, update.start, update.operator_index


def _get_initial_value(observations: Observations, update: LineUpdate) -> int:
    lines = observations.initial_lines
    if update.kind == "limit":
        return lines.limit_kw[update.direction][update.start - lines.first_interval]
    return 0 if update.kind == "closure" else -1


def _create_limit_events(observations: Observations) -> Rows:
    """Return the steps of the highest limit that may be in force.

    A higher limit may apply as soon as it is sent, and a lower one must once it is confirmed.
    """
    events = []
    bounds_kw: dict[object, int] = {}
    for update in (each for each in observations.line_updates if each.kind == "limit"):
        setting = _get_setting(update)
        bounds_kw.setdefault(setting, _get_initial_value(observations, update))
        window = update.start, update.interval_count, [update.direction, *[ROUTE_PADDING] * 9]
        steps = [(update.sent_time, max(bounds_kw[setting], update.value))]
        if update.in_force_time is not None:
            steps.append((update.in_force_time, update.value))
        for time, bound_kw in steps:
            events.append((time, bounds_kw[setting] - bound_kw, *window))
            bounds_kw[setting] = bound_kw
    return np.array(events, EVENT_DTYPE)


def _iterate_loads(history: ShiftHistory, is_counted: Rows) -> Iterator[tuple[Rows, Rows]]:
    """Yield grants with their release times. One that may be attested has a row for each line.

    Each has a further row for each interface and sink that it uses.
    """
    is_split = is_counted & (history.final_status == Status.REVOKED)
    is_split &= bool(history.observations.attestations)
    is_whole = is_counted & ~is_split
    yield select_rows(history.grants, is_whole), history.release_time[is_whole]
    grants = select_rows(history.grants, is_split)
    for direction in range(len(history.counters)):
        if direction == history.list_further_counters().start:
            grants = select_rows(history.grants, is_counted)
        rows = history.select_charges(grants, direction)
        release_times = compute_release_times(history, rows, direction)
        yield _replace_routes(rows, direction), release_times


def _replace_routes(rows: Rows, direction: int) -> Rows:
    rows["route"] = [direction, *[ROUTE_PADDING] * 9]
    return rows


def _find_overloads(
    check: str, history: ShiftHistory, is_counted: Rows | bool, limit_kw: Rows, *changes: Rows
) -> Iterator[Violation]:
    releases, acceptances = [], []
    is_counted = is_counted & (history.accept_time < history.release_time)
    for rows, release_times in _iterate_loads(history, is_counted):
        accept_times = history.accept_time[rows["number"]]
        has_run = accept_times < release_times
        is_released = has_run & np.isfinite(release_times)
        releases += [create_events(select_rows(rows, is_released), release_times[is_released], -1)]
        acceptances += [create_events(select_rows(rows, has_run), accept_times[has_run])]
    # At equal times, a release comes first.
    events = concatenate_rows([*releases, *changes, *acceptances], EVENT_DTYPE)
    if (excess_kw := apply_events(history.observations, limit_kw, events)).any():
        time, _, start, _, route = events[excess_kw.argmax()].item()
        yield Violation(
            check,
            int(np.count_nonzero(excess_kw)),
            f"route {route[route != ROUTE_PADDING].tolist()}, from interval {start}: by "
            f"{excess_kw.max()} kW at {time - history.observations.start:.3f} s",
        )


def check_limits(history: ShiftHistory) -> Iterator[Violation]:
    """The load that sites were entitled to run never exceeded a limit."""
    observations = history.observations
    limit_kw = create_table(observations, observations.initial_lines, "limit_kw")
    changes = _create_limit_events(observations)
    yield from _find_overloads("limit_exceeded", history, True, limit_kw, changes)


def check_closures_and_quotas(history: ShiftHistory) -> Iterator[Violation]:
    """They bind each shift that is requested and accepted while they are certainly in force.

    A replacement may keep the power of the shift that it replaces.
    """
    observations, grants = history.observations, history.grants
    is_accepted = np.isfinite(history.accept_time)
    # A site may hear of an accepted shift only once it has ended.
    powers_kw, stored = grants["power_kw"].copy(), history.stored
    was_accepted = stored["reason"] == Reason.REPLACED
    if history.record.stored is not None:
        was_accepted |= (stored["decided_timestamp"] != 0) & (stored["status"] != Status.REFUSED)
    is_unheard = was_accepted & np.isinf(history.accept_time[stored["number"]])
    powers_kw[stored["number"][is_unheard]] = stored["power_kw"][is_unheard]
    # It cannot pass its power on once its site knows that it is cancelled.
    is_durable = ~history.may_be_lost | (history.responses["status"] == Status.CANCELLED)
    is_durable |= history.final_status[history.responses["number"]] == Status.CANCELLED
    cancelled_times = history.get_response_times(
        Status.CANCELLING, Status.CANCELLED, is_included=is_durable
    )
    has_ended = cancelled_times[history.replaced] < history.reserve_time[history.replacements]
    new_kw, old_kw = (powers_kw[x].astype(float) for x in (history.replacements, history.replaced))
    end_times: dict[object, float] = {}
    for update in reversed(observations.line_updates):
        end_time = end_times.get(_get_setting(update), np.inf)
        end_times[_get_setting(update)] = update.sent_time
        is_restriction = update.kind != "limit" and update.value > -(update.kind == "quota")
        if not is_restriction or update.in_force_time is None:
            continue
        is_bound = is_accepted & (history.reserve_time > update.in_force_time)
        is_bound &= history.accept_time < end_time
        weights = history.counters[update.direction].weight_by_direction.values()
        is_bound[history.replacements] &= has_ended | (
            np.ceil(new_kw * min(weights) / FULL_WEIGHT)
            > np.ceil(old_kw * max(weights) / FULL_WEIGHT)
        )
        rows = select_rows(grants, is_bound)
        is_affected = history.compute_charges(rows, update.direction) > 0
        if update.kind == "closure":
            numbers = rows["number"][is_affected & mark_overlapping_rows(rows, update)]
            yield from report_shifts("closure_ignored", numbers)
        else:
            is_affected &= rows["site_key"] >> SITE_INDEX_BITS == update.operator_index
            is_bound[rows["number"]] = is_affected
            quota_kw = np.full_like(create_free_table(observations), _UNLIMITED_KW)
            is_line = history.counters[update.direction].kind == "line"
            lines = slice(observations.topology.direction_count)
            quota_kw[lines if is_line else update.direction] = update.value
            yield from _find_overloads("quota_exceeded", history, is_bound, quota_kw)


def mark_overlapping_rows(rows: Rows, update: LineUpdate) -> Rows:
    is_early = rows["start"] + rows["interval_count"] <= update.start
    return np.asarray(~is_early & (rows["start"] < update.start + update.interval_count))


def mark_affected_rows(history: ShiftHistory, rows: Rows, update: LineUpdate) -> Rows:
    is_charged = history.compute_charges(rows, update.direction) > 0
    return np.asarray(is_charged & mark_overlapping_rows(rows, update))


def check_line_totals(history: ShiftHistory) -> Iterator[Violation]:
    """Each counter has booked exactly the accepted shifts, and holds nothing."""
    observations = history.observations
    if (state := observations.final_lines) is None:
        return
    limit_kw, difference_kw, held_kw = (
        create_table(observations, state, field) for field in ("limit_kw", "booked_kw", "held_kw")
    )
    excess_kw = (difference_kw - limit_kw).clip(min=0)
    accepted = select_rows(history.stored, history.stored["status"] == Status.ACCEPTED)
    apply_events(observations, difference_kw, create_events(accepted))
    for index in history.list_further_counters():
        rows = _replace_routes(history.select_charges(accepted, index), index)
        apply_events(observations, difference_kw, create_events(rows))
    offset = state.first_interval - observations.initial_lines.first_interval
    # An interval that has begun stays on record even if its shift is cancelled.
    has_begun = offset > 0 or state.first_interval < observations.first_interval
    columns = slice(offset + has_begun, offset + len(state.limit_kw[0]))
    for check, table in (
        ("line_total", difference_kw[:, columns]),
        ("hold_left", held_kw[:, columns]),
        ("limit_exceeded", excess_kw[:, columns]),
    ):
        if len(cells := np.argwhere(table)):
            detail = f"direction and interval {cells[:3].tolist()}: {table[table != 0][:3]} kW"
            yield Violation(check, len(cells), detail)


def check_line_readings(history: ShiftHistory) -> Iterator[Violation]:
    """A line reserves at least the load that sites may run on it throughout the read.

    Unlike `check_limits`, this finds an early release even if no other shift takes the capacity.
    """
    readings_by_range: dict[tuple[int, int, int], list[LineReading]] = {}
    for reading in history.observations.line_readings:
        key = reading.direction, reading.start, reading.start + len(reading.reserved_kw)
        readings_by_range.setdefault(key, []).append(reading)
    for (direction, start, end), readings in readings_by_range.items():
        grants = history.grants
        is_in_range = (grants["start"] < end) & (grants["start"] + grants["interval_count"] > start)
        grants = select_rows(grants, is_in_range)
        grants = history.select_charges(grants, direction)
        accept_times = history.accept_time[grants["number"]]
        release_times = compute_release_times(history, grants, direction)
        firsts = grants["start"].astype(np.int64) - start
        bounds = np.clip([firsts, firsts + grants["interval_count"]], 0, end - start)
        for reading in readings:
            is_running = accept_times < reading.sent_time
            is_running &= release_times > reading.response_time
            increases_kw, decreases_kw = (
                np.bincount(each[is_running], grants["power_kw"][is_running], end - start + 1)
                for each in bounds
            )
            load_kw = np.cumsum(increases_kw - decreases_kw)[:-1].astype(np.int64)
            if (load_kw > reading.reserved_kw).any():
                yield Violation("released_early", 1, f"{reading}, expected {load_kw.tolist()}")


def check_line_updates(history: ShiftHistory) -> Iterator[Violation]:
    """Reads after a change show the new value, or the previous one if it was refused.

    A recovery may lose a change that was still `pending` when its region was destroyed.
    """
    observations = history.observations
    values_by_setting: dict[object, set[int]] = {}
    for update in observations.line_updates:
        setting = _get_setting(update)
        values = values_by_setting.get(setting, {_get_initial_value(observations, update)})
        region = history.counters[update.direction].region
        is_unstored = update.in_force_time is None and update.stored_time is None
        may_be_lost = (
            update.status == "pending"
            and is_unstored
            and any(
                fault.regions[0] == region and history.may_be_unstored(fault, update.sent_time)
                for fault in history.recoveries
            )
        )
        if update.status != "refused":
            values = {update.value} | (values if may_be_lost else set())
        values_by_setting[setting] = values
        if not {update.observed_value, *update.recovered_values} <= {None, *values}:
            yield Violation("limit_change_lost", 1, repr(update))


def _find_scarce_intervals(history: ShiftHistory) -> Rows:
    """Return where a line was restricted, or all requests of the run together could fill one."""
    observations, shifts = history.observations, history.shifts
    first = observations.initial_lines.first_interval
    free_kw = create_free_table(observations).min(axis=0)
    for update in observations.line_updates:
        window = free_kw[update.start - first :][: update.interval_count]
        if update.value >= 0:
            window[:] = window.clip(max=update.value if update.kind == "quota" else -1)
    starts = shifts["start"].astype(np.int64) - first
    steps_kw = [
        np.bincount(bounds.clip(0, len(free_kw)), shifts["power_kw"], len(free_kw) + 1)[:-1]
        for bounds in (starts, starts + shifts["max_delay"] + shifts["interval_count"])
    ]
    max_weight = max(max(each.weight_by_direction.values(), default=0) for each in history.counters)
    is_scarce = np.cumsum(steps_kw[0] - steps_kw[1]) * (max_weight / FULL_WEIGHT) > free_kw
    return np.asarray(is_scarce | (observations.final_lines is None))


def mark_free_windows(history: ShiftHistory, starts: Rows, counts: Rows | int) -> Rows:
    """Return which windows have no interval in which a counter could have been full."""
    scarce_counts = np.append(0, np.cumsum(_find_scarce_intervals(history)))
    columns = starts.astype(np.int64) - history.observations.initial_lines.first_interval
    ends = scarce_counts.take(columns + counts, mode="clip")
    return np.asarray(scarce_counts.take(columns, mode="clip") == ends)


def check_refusals(history: ShiftHistory) -> Iterator[Violation]:
    """A shift is refused, reduced, delayed or curtailed only where a line could have been full."""
    observations, responses = history.observations, history.responses
    has_free_capacity = partial(mark_free_windows, history)
    rows = select_rows(
        responses,
        is_any(responses["reason"], Reason.CAPACITY, Reason.CONTENDED, Reason.LINE_CLOSED),
    )
    shifts = select_rows(history.shifts, rows["number"])
    offsets = rows["limiting_interval"].astype(np.int64) - shifts["start"]
    is_wrong = (offsets < 0) | (offsets >= shifts["interval_count"] + shifts["max_delay"])
    needed_kw = np.where(shifts["min_power_kw"], shifts["min_power_kw"], shifts["power_kw"])
    is_wrong |= (rows["reason"] == Reason.CAPACITY) & (rows["free_kw"] >= needed_kw)
    is_wrong |= has_free_capacity(rows["limiting_interval"], 1)
    for fault in history.recoveries:
        # A restored refusal names no line, so any of its intervals may have been the full one.
        is_restored = (rows["source"] == fault.regions[0]) & (shifts["time"] < fault.end)
        is_restored &= (rows["limiting_direction"] == NO_DIRECTION) & (rows["time"] > fault.start)
        has_free_window = has_free_capacity(
            shifts["start"], shifts["interval_count"] + shifts["max_delay"]
        )
        is_wrong &= ~is_restored | has_free_window
    # A region that rebuilds refuses as `line_closed` the shifts of others that use its counters.
    for fault in history.recoveries:
        is_counted = np.zeros(len(rows), bool)
        for index, counter in enumerate(history.counters):
            if counter.region == fault.regions[0]:
                is_counted |= history.compute_charges(rows, index) > 0
        is_wrong &= ~(
            (rows["reason"] == Reason.LINE_CLOSED)
            & is_counted
            & (rows["source"] != fault.regions[0])
            & overlaps_recovery(fault, history.reserve_time[rows["number"]], rows["time"])
        )
    yield from report_shifts("unfounded_refusal", rows["number"][is_wrong])

    shifts, grants = history.shifts, history.grants
    is_changed = (grants["power_kw"] != shifts["power_kw"]) | (grants["start"] != shifts["start"])
    shifts = select_rows(shifts, is_changed & np.isfinite(history.accept_time))
    is_wrong = has_free_capacity(shifts["start"], shifts["interval_count"])
    yield from report_shifts("unfounded_choice", shifts["number"][is_wrong])

    stored = history.stored
    rows = select_rows(stored, stored["status"] == Status.REVOKED)
    recovered = select_rows(rows, rows["reason"] == Reason.REGION_RECOVERED)
    rows = select_rows(rows, ~is_any(rows["reason"], Reason.REPLACED, Reason.REGION_RECOVERED))
    limit_updates = {each.start: each for each in observations.line_updates if each.kind == "limit"}
    for update in limit_updates.values():
        rows = select_rows(rows, ~mark_overlapping_rows(rows, update))
    numbers = recovered["number"][~_is_revoked_by_recovery(history, recovered)]
    yield from report_shifts("unfounded_revocation", np.append(rows["number"], numbers))


def _is_revoked_by_recovery(history: ShiftHistory, rows: Rows) -> Rows:
    """Return which of `rows` may have lost their decision or revocation in a forced recovery."""
    numbers = rows["number"]
    is_undecided = np.zeros(len(rows), bool)
    for fault in history.lossy_recoveries:
        is_undecided |= history.is_on_route(rows, fault.regions[0]) & overlaps_recovery(
            fault, history.reserve_time[numbers], history.accept_time[numbers]
        )
    is_undecided &= ~history.is_accepted_by_peer[numbers]
    # The acknowledgement of a lost revocation restores it without its reason.
    has_other_reason = history.responses["reason"] != Reason.REGION_RECOVERED
    revoked_times = history.get_response_times(Status.REVOKED, is_included=has_other_reason)
    if history.lossy_recoveries:
        np.minimum.at(revoked_times, history.replaced, history.accept_time[history.replacements])
    is_restored = np.isfinite(revoked_times) & history.find_recovered_shifts(
        revoked_times, history.recoveries
    )
    return np.asarray(is_undecided | is_restored[numbers])
