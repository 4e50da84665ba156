"""Checks that the event feed and the settlement totals agree with what the sites saw."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.history import ENDED_STATUSES, ShiftHistory, is_any
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import select_rows
from cerise.protocol.codes import SITE_INDEX_BITS, Status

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
            is_wrong |= (counts > 1) & ~history.find_recovered_shifts(times)
            yield from report_shifts("event_feed", np.flatnonzero(is_wrong))


def check_settlement(history: ShiftHistory) -> Iterator[Violation]:
    """No interval of a run has begun, so exactly the shifts that stand are settled, in full."""
    rows = select_rows(history.stored, history.stored["status"] == Status.ACCEPTED)
    energies_mwh = rows["power_kw"] / _KW_INTERVALS_PER_MWH * rows["interval_count"]
    for index, actual_mwh in enumerate(history.observations.settled_mwh):
        expected_mwh = energies_mwh[rows["site_key"] >> SITE_INDEX_BITS == index].sum()
        if abs(actual_mwh - expected_mwh) > 1e-6:
            detail = f"operator {index}: {actual_mwh} MWh, expected {expected_mwh}"
            yield Violation("settlement_total", 1, detail)
