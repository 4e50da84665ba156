"""Which revoked shifts an acknowledgement or attestation covers: those revoked before it.

A repetition, or a rerun after a recovery, must not speak for a later revocation.
"""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Flag, Reason
from cerise.protocol.control import AttestStopped
from cerise.protocol.records import Records
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.leader.curtailment import create_current_open_view
from cerise.reservations.records import join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.view import StoreView
from cerise.reservations.table.scanning import Selection
from cerise.reservations.table.source_times import mark_curtailed_shifts, move_times_to_timestamps

# The times of two regions can be wrong in opposite directions.
_MAX_OFFSET_MS = 2 * MAX_TIME_ERROR_MS


def select_open_shifts(machine: StateMachine, direction: int) -> Selection:
    lines = machine.lines
    start_interval = min(lines.current_interval, lines.first_unfinished_interval)
    selection = machine.select_counter(direction)
    return selection._replace(start_interval=start_interval, include_settled=False)


def _get_termination_times_ms(rows: Records) -> NDArray[np.int64]:
    return np.asarray(rows["ended_timestamp"] >> TIMESTAMP_COUNTER_BITS, np.int64)


def order_revocations(
    rows: Records, region: int, timestamp: Any
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which revoked `rows` ended before the `region`'s `timestamp`, and which may have.

    `timestamp` is one for all rows, or an array with one for each.
    """
    time_ms, copies = timestamp >> TIMESTAMP_COUNTER_BITS, rows.copy()
    is_earlier = _get_termination_times_ms(rows) <= time_ms
    is_earlier |= mark_curtailed_shifts(rows, timestamp)
    # The row of a delayed message or of a rebuild has a later timestamp than its termination.
    move_times_to_timestamps(copies)
    age_ms = time_ms - _get_termination_times_ms(copies)
    is_own, is_curtailed = rows["source"] == region, rows["reason"] == Reason.CURTAILED
    is_earlier |= is_curtailed & (age_ms >= np.where(is_own, 0, _MAX_OFFSET_MS))
    # A replacement is dated to its hold, and another region's recovery can accept it much later.
    is_earlier |= is_own & (rows["reason"] == Reason.REPLACED) & (age_ms >= _MAX_OFFSET_MS)
    return is_earlier, ~is_earlier & (age_ms >= np.where(is_own, 0, -_MAX_OFFSET_MS))


def create_attestation_scans(machine: StateMachine) -> list[Callable[[], Records]]:
    """Return background jobs that find the shifts which a recorded attestation has yet to free.

    A recovery can restore an attestation, but not its effect on a shift whose route was cut off.
    """
    # By direction, the timestamp of the latest attestation for each (operator, site or None).
    attestations: dict[int, dict[tuple[int, int | None], int]] = {}
    for record in machine.lines.records.values():
        if isinstance(change := record.change, AttestStopped):
            subject = change.operator_index, change.site_index
            attestations.setdefault(change.direction, {})[subject] = record.timestamp
    region, tested_flags = machine.region, (Flag.UNACKNOWLEDGED | Flag.ATTESTED).value

    def find_timestamp(direction: int, site_key: int) -> int:
        operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
        by_subject = attestations[direction]
        return max(by_subject.get((operator_index, each), 0) for each in (site_index, None))

    def find_attested_shifts(direction: int, view: StoreView) -> Records:
        parts = []
        for page in view.iterate_pages():
            rows = page.compress(page["flags"] & tested_flags == Flag.UNACKNOWLEDGED.value)
            site_keys, indexes = np.unique(rows["site_key"], return_inverse=True)
            timestamps = [find_timestamp(direction, key) for key in site_keys.tolist()]
            is_covered, _ = order_revocations(rows, region, np.array(timestamps, int)[indexes])
            parts.append(rows.compress(is_covered))
        return join_rows(parts)

    return [
        partial(
            find_attested_shifts,
            direction,
            create_current_open_view(machine, select_open_shifts(machine, direction)),
        )
        for direction in attestations
    ]
