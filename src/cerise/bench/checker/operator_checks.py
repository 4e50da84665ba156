"""Checks that the event feed and the settlement totals agree with what the sites saw."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.history import ENDED_STATUSES, ShiftHistory, is_any
from cerise.bench.checker.line_checks import mark_free_windows
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.counters import get_sink_price
from cerise.bench.load.record import Rows, select_rows
from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Status

_KW_INTERVALS_PER_MWH = 12_000


def check_events(history: ShiftHistory) -> Iterator[Violation]:
    """The feed has each acceptance and each ending once, and again if a recovery restored it."""
    has_lost_acceptance = history.find_lost_acceptances()
    # Restoring the release of a revoked shift also repeats its ending.
    endings = select_rows(history.responses, is_any(history.responses["status"], *ENDED_STATUSES))
    last_end_times = history.end_time.copy()
    np.maximum.at(last_end_times, endings["number"], endings["time"])
    for operator_index, events in history.observations.events_by_operator.items():
        numbers, is_acceptance = np.array(events, np.int64).reshape(-1, 2).T
        is_own = history.shifts["site_key"] >> SITE_INDEX_BITS == operator_index
        was_accepted = is_own & np.isfinite(history.accept_time)
        is_booked = history.final_status == Status.ACCEPTED
        is_refused = history.final_status == Status.REFUSED
        # A request whose earlier cancellation was lost is decided again.
        last_indexes = np.full((2, history.size), -1)
        last_indexes[is_acceptance, numbers] = np.arange(len(numbers))
        is_decided_again = history.has_lost_cancellation & (last_indexes[0] < last_indexes[1])
        is_decided_again &= history.accept_time > history.cancel_time
        for kind, times, is_required, is_forbidden in (
            (1, history.accept_time, was_accepted & ~has_lost_acceptance, is_refused),
            (0, last_end_times, was_accepted & ~is_booked, is_booked & ~is_decided_again),
        ):
            counts = np.bincount(numbers[is_acceptance == kind], minlength=history.size)
            is_wrong = np.where(counts, is_forbidden | ~is_own, is_required)
            may_repeat = history.find_recovered_shifts(times, history.lossy_recoveries)
            is_wrong |= (counts > 1 + history.count_rebuilds()) & ~may_repeat
            yield from report_shifts("event_feed", np.flatnonzero(is_wrong))


def _select_settled_rows(history: ShiftHistory) -> Rows:
    """Return the shifts that stand, each with the count of its intervals that are settled."""
    rows = select_rows(history.stored, history.stored["status"] == Status.ACCEPTED)
    starts = rows["start"].clip(min=history.observations.first_settled_interval)
    rows["interval_count"] = (rows["start"] + rows["interval_count"] - starts).clip(min=0)
    return select_rows(rows, rows["interval_count"] > 0)


def check_settlement(history: ShiftHistory) -> Iterator[Violation]:
    """No interval of the totals has begun, so exactly the shifts that stand are settled in them."""
    observations = history.observations
    rows = _select_settled_rows(history)
    energies_mwh = rows["power_kw"] / _KW_INTERVALS_PER_MWH * rows["interval_count"]
    for kind, totals_mwh, keys in (
        ("operator", observations.settled_mwh, rows["site_key"][:, None] >> SITE_INDEX_BITS),
        ("direction", observations.settled_mwh_by_direction, rows["route"]),
    ):
        for index, actual_mwh in enumerate(totals_mwh):
            expected_mwh = energies_mwh[(keys == index).any(axis=1)].sum()
            if abs(actual_mwh - expected_mwh) > max(1e-6, 1e-12 * expected_mwh):
                detail = f"{kind} {index}: {actual_mwh} MWh, expected {expected_mwh}"
                yield Violation("settlement_total", 1, detail)


def check_sink_settlement(history: ShiftHistory) -> Iterator[Violation]:
    """A site's operator and the sink's owner, and nobody else, export the same correct rows."""
    if not (history.observations.sink_name and history.observations.settled_mwh):
        return
    accepted = _select_settled_rows(history)
    readings = defaultdict[tuple[int, int, int], list[tuple[float, float]]](list)
    for each in history.observations.sink_settlements:
        readings[each.region, each.site_key, each.reader_index] += [(each.energy_mwh, each.amount)]
    details, expected_keys = [], set()
    for index in history.list_further_counters():
        if (sink := history.counters[index]).kind != "sink":
            continue
        rows = history.select_charges(accepted, index)
        site_keys, indexes = np.unique(rows["site_key"], return_inverse=True)
        energies_mwh = rows["power_kw"] / _KW_INTERVALS_PER_MWH * rows["interval_count"]
        for key, energy_mwh in zip(
            site_keys.tolist(), np.bincount(indexes, energies_mwh), strict=True
        ):
            keys = [(sink.region, key, x) for x in (sink.owner_index, key >> SITE_INDEX_BITS)]
            expected_keys.update(keys)
            sold, bought = (readings.get(each, []) for each in keys)
            expected = energy_mwh, energy_mwh * get_sink_price(sink.region)
            if sold != bought or not np.allclose(np.sum(sold, axis=0), expected, 1e-12, 2e-6):
                details.append(f"{keys[0][:2]}: {sold} and {bought}, expected {expected}")
    details += [f"{key}: {readings[key]}, expected none" for key in readings.keys() - expected_keys]
    if details:
        yield Violation("sink_settlement", len(details), f"region and site {details[0]}")


def check_recovered_shifts(history: ShiftHistory) -> Iterator[Violation]:
    """What a region exported before its loss keeps its terms and times, which settlement uses.

    Each shift that the recovery lists as accepted by it has an acceptance too.
    """
    if history.record.stored is None or history.lossy_recoveries:
        return
    rows_by_number = history.index_rows(history.stored)
    before = history.exported
    # A no vote stores nothing, so no peer need have an undecided shift that its destination counts.
    is_lost = np.zeros(len(before), bool)
    for index in history.list_further_counters():
        is_counted = history.compute_charges(before, index) > 0
        is_lost |= is_counted & (before["destination"] == history.counters[index].region)
    is_lost &= ~mark_free_windows(history, before["start"], before["interval_count"])
    before = select_rows(before, ~is_lost | (before["status"] != Status.PENDING))
    after = select_rows(rows_by_number, before["number"])
    is_changed = (before["route"] != after["route"]).any(axis=1)
    for field in ("site_key", "start", "interval_count"):
        is_changed |= before[field] != after[field]
    # Until its acceptance, a shift with a minimum power has the least grant that a region knows.
    is_undecided = before["decided_timestamp"] == 0
    shifts = select_rows(history.shifts, before["number"])
    is_partial = is_undecided & (shifts["min_power_kw"] > 0) & (before["power_kw"] > 0)
    is_partial &= (
        after["power_kw"].clip(shifts["min_power_kw"], shifts["power_kw"]) == after["power_kw"]
    )
    is_changed |= (before["power_kw"] != after["power_kw"]) & ~is_partial
    is_changed |= is_undecided & (before["ended_timestamp"] > 0) & (after["decided_timestamp"] > 0)
    is_changed |= (before["power_kw"] == 0) & (after["status"] != Status.CANCELLED)
    for field in ("decided_timestamp", "ended_timestamp"):
        # A cancellation that found no shift settles nothing, so its time may change.
        times_ms = (before[field] >> TIMESTAMP_COUNTER_BITS) * (before["power_kw"] > 0)
        is_changed |= (times_ms != 0) & (times_ms != after[field] >> TIMESTAMP_COUNTER_BITS)
    yield from report_shifts("export_changed", before["number"][is_changed])
    numbers = np.array(history.observations.recovery_accepted_numbers, np.int64)
    listed = select_rows(rows_by_number, numbers)
    is_accepted = (listed["decided_timestamp"] != 0) & (listed["status"] != Status.REFUSED)
    yield from report_shifts("unfounded_listing", numbers[~is_accepted])
