"""Which shifts an attestation may free, and checks of the attestation events in the feed."""

from collections.abc import Iterator

import numpy as np

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.violations import Violation, report_shifts
from cerise.bench.load.record import Rows, select_rows
from cerise.protocol.codes import SITE_INDEX_BITS, Reason, Status


def compute_release_times(history: ShiftHistory, grants: Rows, direction: int) -> Rows:
    """Return the earliest time at which `direction` may be free of each of `grants`.

    A site does not see when its shift is revoked. So an attestation is taken to cover every shift
    of its operator that was requested before the response, and was revoked in the end. It also
    frees the interfaces of its line, and the sink at the line's end.
    """
    numbers = grants["number"]
    release_times = history.release_time[numbers]
    revoked_indexes = np.flatnonzero(history.final_status[numbers] == Status.REVOKED)
    operator_indexes = grants["site_key"][revoked_indexes] >> SITE_INDEX_BITS
    reserve_times = history.reserve_time[numbers[revoked_indexes]]
    for each in history.observations.attestations:
        if each.direction in history.counters[direction].weight_by_direction:
            is_covered = operator_indexes == each.operator_index
            is_covered &= (grants["route"][revoked_indexes] == each.direction).any(axis=1)
            is_covered &= reserve_times < (each.response_time or np.inf)
            indexes = revoked_indexes[is_covered]
            release_times[indexes] = release_times[indexes].clip(max=each.sent_time)
    return np.asarray(release_times)


def check_attestation_events(history: ShiftHistory) -> Iterator[Violation]:
    """The feed has an attestation only of a revoked shift, and of each one that a call covered."""
    observations = history.observations
    is_reported = np.zeros(history.size, bool)
    is_reported[observations.attested_numbers] = True
    stored = select_rows(history.stored, history.stored["status"] == Status.REVOKED)
    numbers, operator_indexes = stored["number"], stored["site_key"] >> SITE_INDEX_BITS
    revoked_times = history.get_response_times(Status.REVOKED)[numbers]
    is_permitted, is_required = np.zeros((2, history.size), bool)
    for each in observations.attestations:
        if each.operator_index not in observations.events_by_operator:
            continue
        is_own = operator_indexes == each.operator_index
        is_permitted[numbers[is_own & (stored["route"] == each.direction).any(axis=1)]] = True
        if each.status == "applied" or each.uncovered_count:
            # Only the source certainly knows of a revocation before the site does. The client
            # library acknowledges a replaced shift before its site can record that.
            is_held = (stored["route"][:, 0] == each.direction) & (revoked_times < each.sent_time)
            is_held &= history.release_time[numbers] > each.response_time
            is_required[numbers[is_own & is_held & (stored["reason"] != Reason.REPLACED)]] = True
    yield from report_shifts("unfounded_attestation", np.flatnonzero(is_reported & ~is_permitted))
    yield from report_shifts("attestation_lost", np.flatnonzero(is_required & ~is_reported))
