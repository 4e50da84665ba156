"""Checks that a replacement ends the replaced shift exactly if, and when, it is accepted."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.history import ENDED_STATUSES, ShiftHistory, is_any
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import Rows, select_rows
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind, Reason, Status


def _find_last_accepted_query_times(history: ShiftHistory) -> Rows:
    """Return by shift number when the last request was due whose answer is `accepted`."""
    rows = select_rows(history.responses, history.responses["status"] == Status.ACCEPTED)
    times = np.full(history.size, -np.inf)
    request_times = history.record.requests["time"].take(rows["request"], mode="clip")
    np.maximum.at(times, rows["number"], request_times)
    return times


def check_replacements(history: ShiftHistory) -> Iterator[Violation]:
    stored, new, old = history.stored, history.replacements, history.replaced
    is_accepted = np.isfinite(history.accept_time[new])
    is_accepted |= history.final_status[new] == Status.ACCEPTED
    yield from report_shifts("replaced_twice", np.flatnonzero(np.bincount(old[is_accepted]) > 1))
    is_kept = is_accepted & (history.final_status[old] == Status.ACCEPTED)
    # The run may have ended before a starved load generator had read everything.
    is_cut_short = history.record.stored is None and any(
        each.unresolved_count for each in history.observations.generators
    )
    if is_cut_short:
        is_kept &= _find_last_accepted_query_times(history)[old] > history.accept_time[new]
    yield from report_shifts("replaced_shift_kept", old[is_kept])

    is_replaced = np.zeros(history.size, bool)
    is_replaced[stored["number"]] = stored["reason"] == Reason.REPLACED
    # A replacement may have ended before its site heard of the acceptance.
    may_be_accepted = is_accepted | is_any(history.final_status[new], *ENDED_STATUSES)
    if is_cut_short:
        requests, is_open = history.record.requests, np.zeros(history.size, bool)
        is_unanswered = (history.result_indexes < 0) & (requests["kind"] == Kind.RESERVE)
        is_open[requests["number"][is_unanswered & (requests["copy_count"] > 0)]] = True
        may_be_accepted |= is_open[new] & (history.final_status[new] == 0)
    is_lost = is_replaced.copy()
    is_lost[old[may_be_accepted]] = False
    yield from report_shifts("replaced_by_nothing", np.flatnonzero(is_lost))

    if history.record.stored is not None:
        decided_ms, ended_ms = np.zeros((2, history.size), np.uint64)
        decided_ms[stored["number"]] = stored["decided_timestamp"] >> TIMESTAMP_COUNTER_BITS
        ended_ms[stored["number"]] = stored["ended_timestamp"] >> TIMESTAMP_COUNTER_BITS
        is_wrong = is_accepted & is_replaced[old] & (ended_ms[old] != decided_ms[new])
        # Such a replacement is not settled at all.
        is_wrong &= ~history.find_lost_acceptances()[new]
        yield from report_shifts("replacement_settlement", old[is_wrong])
