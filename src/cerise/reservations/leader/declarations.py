"""Which revoked shifts an acknowledgement or attestation covers: those revoked before it.

A repetition, or a rerun after a recovery, must not speak for a later revocation.
"""

from collections.abc import Callable
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Flag, Reason
from cerise.protocol.control import AttestStopped
from cerise.protocol.records import Records
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.records import join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY
from cerise.reservations.table.scanning import Selection
from cerise.reservations.table.source_times import mark_curtailed_shifts, move_times_to_timestamps

# The times of two regions can be wrong in opposite directions.
_MAX_OFFSET_MS = 2 * MAX_TIME_ERROR_MS
# A step of a search for a declaration's shifts reads this many pages.
STEP_PAGE_COUNT = 4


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
    # Another source's time proves no order, since either region's may have been off by any amount.
    is_earlier |= is_own & is_curtailed & (age_ms >= 0)
    # A replacement is dated to its hold, and another region's recovery can accept it much later.
    is_earlier |= is_own & (rows["reason"] == Reason.REPLACED) & (age_ms >= _MAX_OFFSET_MS)
    return is_earlier, ~is_earlier & (age_ms >= np.where(is_own, 0, -_MAX_OFFSET_MS))


class AttestationRerun:
    """Finds the shifts which a recorded attestation has yet to free, in steps of a few pages.

    A recovery can restore an attestation, but not its effect on a shift whose route was cut off.
    """

    def __init__(self, machine: StateMachine) -> None:
        self._machine = machine
        self.epoch = machine.streams.get_own_epoch()
        trail = machine.lines.settings.trail
        self._directions = [
            each
            for each in machine.lines.list_counters()
            if trail.get_listing("attestations", each)
        ]
        self._next_key = MIN_KEY

    @property
    def is_finished(self) -> bool:
        return not self._directions

    def create_step(self) -> Callable[[], Records]:
        """Return a background job that finds the next shifts. If it raises, the next repeats it."""
        machine, direction = self._machine, self._directions[0]
        records = list(machine.lines.settings.trail.get_listing("attestations", direction).values())
        view = machine.store.create_open_view(select_open_shifts(machine, direction))

        def find_attested_shifts() -> Records:
            # The timestamp of the latest attestation for each (operator, site or None).
            timestamps = {
                (each.change.operator_index, each.change.site_index): each.timestamp
                for each in records
                if isinstance(each.change, AttestStopped)
            }
            parts, next_key = [], None
            for page, next_key in islice(view.iterate_ranges(self._next_key), STEP_PAGE_COUNT):  # noqa: B007
                parts.append(_select_attested_shifts(page, machine.region, timestamps))
            self._next_key = next_key or MIN_KEY
            if next_key is None:
                del self._directions[0]
            return join_rows(parts)

        return find_attested_shifts


def _select_attested_shifts(
    page: Records, region: int, timestamps: dict[tuple[int, int | None], int]
) -> Records:
    def find_timestamp(site_key: int) -> int:
        operator_index, site_index = divmod(site_key, 1 << SITE_INDEX_BITS)
        return max(timestamps.get((operator_index, each), 0) for each in (site_index, None))

    tested_flags = (Flag.UNACKNOWLEDGED | Flag.ATTESTED).value
    rows = page.compress(page["flags"] & tested_flags == Flag.UNACKNOWLEDGED.value)
    site_keys, indexes = np.unique(rows["site_key"], return_inverse=True)
    site_timestamps = np.array(list(map(find_timestamp, site_keys.tolist())), int)
    return rows.compress(order_revocations(rows, region, site_timestamps[indexes])[0])
