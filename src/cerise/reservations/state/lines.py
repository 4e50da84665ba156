"""The limits, closures and quotas of the line directions that a region owns."""

from collections.abc import Callable
from itertools import takewhile

import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_MS,
    NO_DIRECTION,
    TIMESTAMP_COUNTER_BITS,
)
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    ChangeRecord,
    ChangeResult,
    ConfirmLimits,
    Excess,
    LineChange,
    SetClosed,
    SetLimit,
    SetQuota,
)
from cerise.protocol.records import Records
from cerise.reservations.kernels.layout import (
    CELL_DTYPE,
    CLOSED_BIT,
    NO_QUOTA_KW,
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
    RING_MASK,
    UNCONFIRMED_BIT,
    CapacityLedger,
)
from cerise.reservations.kernels.site_usage import (
    count_site_rows,
    dump_site_rows,
    free_empty_site_rows,
    load_site_rows,
)
from cerise.reservations.state.batch import Configuration
from cerise.reservations.state.refused_limits import RefusedLimits

FUTURE_INTERVAL_COUNT = RING_LENGTH - PAST_INTERVAL_COUNT
MAX_CHANGE_COUNT = 10_000
_UNBOUNDED_INTERVAL = 2**62


def _get_range(record: ChangeRecord) -> tuple[int, int]:
    """Return the intervals that a change covers. It never covers those that passed before it."""
    change = record.change
    first_interval = (record.timestamp >> TIMESTAMP_COUNTER_BITS) // INTERVAL_MS
    if isinstance(change, AcknowledgeSite | AttestStopped):
        return first_interval, first_interval + 1 + HORIZON_INTERVAL_COUNT
    if isinstance(change, SetQuota | ConfirmLimits):
        return first_interval, _UNBOUNDED_INTERVAL
    return max(
        change.start_interval or 0, first_interval
    ), change.end_interval or _UNBOUNDED_INTERVAL


def _get_subject(change: LineChange) -> object:
    """Return a value that is equal for two changes if the later one can override the earlier."""
    return type(change), change.direction, isinstance(change, SetQuota) and change.operator_index


class OwnedLines:
    """The ledger with its audit trail. Limits are the initial ones with every change replayed.

    A forced recovery may lose changes, and even whole directions. From then on, a direction takes
    new shifts only if its audit trail has a ConfirmLimits for the region's current epoch.
    """

    def __init__(self, region: int, get_recovery_epoch: Callable[[], int]) -> None:
        self._region = region
        self.get_recovery_epoch = get_recovery_epoch
        self.current_interval = 0
        # From here to `current_interval`, intervals may have passed only by a wrong clock.
        self.first_unfinished_interval = 0
        # By direction, in the order of the ledger's arrays.
        self.initial_limits_kw: dict[int, int] = {}
        self.records: dict[str, ChangeRecord] = {}
        self.refused_limits = RefusedLimits()
        self.ledger = self._create_ledger()

    def _create_ledger(self) -> CapacityLedger:
        count = len(self.initial_limits_kw)
        owned_indexes = np.full(NO_DIRECTION + 1, -1, np.int64)
        owned_indexes[list(self.initial_limits_kw)] = range(count)
        return CapacityLedger(
            owned_indexes,
            np.zeros((count, RING_LENGTH), CELL_DTYPE),
            np.zeros((count, MAX_OPERATOR_COUNT, RING_LENGTH), np.int64),
            np.zeros((count, MAX_OPERATOR_COUNT), np.int64),
            np.zeros(0, np.int64),
            np.zeros((0, RING_LENGTH), np.int32),
        )

    def add_directions(self, configuration: Configuration) -> None:
        """Take on the new directions of `configuration`. It does not alter existing limits."""
        for direction, (source, _, limit_kw) in enumerate(configuration.directions):
            if source == self._region:
                self.initial_limits_kw.setdefault(direction, limit_kw)
        previous = self.ledger
        self.ledger = load_site_rows(self._create_ledger(), dump_site_rows(previous))
        self.ledger.cells[: len(previous.cells)] = previous.cells
        self.ledger.operator_kw[: len(previous.cells)] = previous.operator_kw
        self.replay_changes()

    def reserve_site_rows(self, row_count: int) -> bool:
        """Make room for `row_count` more rows of site usage. Return whether `ledger` is new."""
        used_count = count_site_rows(self.ledger)
        if used_count + row_count <= len(self.ledger.site_entries):
            return False
        dump = dump_site_rows(self.ledger)
        self.ledger = load_site_rows(self.ledger, dump, used_count + 2 * row_count)
        return True

    def advance_interval(self, current_interval: int, retention_floor_interval: int) -> None:
        """Recycle the ring positions of the oldest intervals."""
        step_count = min(current_interval - self.current_interval, RING_LENGTH)
        recycled = (self.current_interval - PAST_INTERVAL_COUNT + np.arange(step_count)) & RING_MASK
        unconfirmed_bits = self.ledger.cells["closed"][:, :1] & UNCONFIRMED_BIT
        self.ledger.cells[:, recycled] = 0
        self.ledger.cells["closed"][:, recycled] = unconfirmed_bits
        for owned_index, limit_kw in enumerate(self.initial_limits_kw.values()):
            self.ledger.cells["limit_kw"][owned_index, recycled] = limit_kw
        self.ledger.operator_kw[:, :, recycled] = 0
        self.ledger.site_kw[: count_site_rows(self.ledger), recycled] = 0
        free_empty_site_rows(self.ledger)
        self.current_interval = current_interval
        oldest_interval = current_interval - PAST_INTERVAL_COUNT
        self._drop_ineffective_records(min(retention_floor_interval, oldest_interval))
        if len(self.records) > MAX_CHANGE_COUNT // 2:
            # A full audit trail would keep the control room from lowering a limit.
            self._drop_ineffective_records(oldest_interval)
        end_interval = current_interval + FUTURE_INTERVAL_COUNT
        first_new_interval = end_interval - step_count
        for record in self.records.values():
            change = record.change
            if (
                isinstance(change, (SetLimit, SetClosed))
                and (change.end_interval or end_interval) > first_new_interval
                and (change.start_interval or 0) < end_interval
            ):
                self._write_change(record, first_new_interval)

    def read_cells(self, direction: int, start_interval: int, end_interval: int) -> Records:
        """Return a copy of the direction's cells in a range that the ring covers."""
        positions = np.arange(start_interval, end_interval) & RING_MASK
        cells: Records = self.ledger.cells[self.ledger.owned_indexes[direction]].take(positions)
        return cells

    def find_limit_kw(self, direction: int, interval: int) -> int:
        """Return the limit in `interval`, even beyond the ring, or 0 if another region owns it."""
        for record in reversed(self.records.values()):
            if isinstance(record.change, SetLimit) and record.change.direction == direction:
                start, end = _get_range(record)
                if start <= interval < end:
                    return record.change.limit_kw
        return self.initial_limits_kw.get(direction, 0)

    def is_unconfirmed(self, direction: int) -> bool:
        """Return whether the owned `direction` awaits a ConfirmLimits."""
        cell = self.ledger.cells[self.ledger.owned_indexes[direction], 0]
        return bool(cell["closed"] & UNCONFIRMED_BIT)

    def compute_utilization(self, direction: int) -> float:
        """Return the next hour's highest ratio of reserved power to a limit of at least 1 kW."""
        start = self.current_interval
        cells = self.read_cells(direction, start, start + 3_600_000 // INTERVAL_MS)
        return float(np.max((cells["booked_kw"] + cells["held_kw"]) / cells["limit_kw"].clip(1)))

    def compute_excess_kw(
        self, direction: int, previewed: ChangeRecord | None = None
    ) -> NDArray[np.int64]:
        """Return what has yet to be selected for revocation, from the current interval on."""
        first = self.current_interval
        cells = self.read_cells(direction, first, first + FUTURE_INTERVAL_COUNT)
        if previewed is not None and isinstance(previewed.change, SetLimit):
            start, end = (max(interval - first, 0) for interval in _get_range(previewed))
            cells["limit_kw"][start:end] = previewed.change.limit_kw
        reserved_kw: NDArray[np.int64] = cells["booked_kw"] + cells["held_kw"]
        return reserved_kw - cells["curtailing_kw"] - cells["limit_kw"]  # type: ignore[no-any-return]

    def _read_loads(self, direction: int, start: int, end: int) -> tuple[int, Records, Records]:
        """Return the range's first unfinished interval, and the reserved kW and limits from it."""
        start = max(
            start, self.first_unfinished_interval, self.current_interval - PAST_INTERVAL_COUNT
        )
        end = min(end, self.current_interval + FUTURE_INTERVAL_COUNT)
        cells = self.read_cells(direction, start, end)
        # A past interval keeps a change pending only while it has unacknowledged revocations.
        is_relevant = (np.arange(start, end) >= self.current_interval) | (
            cells["curtailing_kw"] > 0
        )
        return start, is_relevant * (cells["booked_kw"] + cells["held_kw"]), cells["limit_kw"]

    def find_excess(self, record: ChangeRecord) -> tuple[Excess, ...]:
        """Return the coming intervals in which reservations exceed the limits of `record`."""
        change = record.change
        if not isinstance(change, SetLimit | ConfirmLimits):
            return ()
        start, reserved_kw, limit_kw = self._read_loads(change.direction, *_get_range(record))
        is_over = reserved_kw > (change.limit_kw if isinstance(change, SetLimit) else limit_kw)
        if change.change_id in self.records:
            # A later change may have raised the limit again.
            is_over &= reserved_kw > limit_kw
        offsets = np.flatnonzero(is_over).tolist()
        return tuple(Excess(start + offset, int(reserved_kw[offset])) for offset in offsets)

    def list_pending_change_ids(self, direction: int) -> set[str]:
        """Return the IDs of the changes that set or confirm an overbooked interval's limit."""
        first, reserved_kw, limit_kw = self._read_loads(direction, 0, _UNBOUNDED_INTERVAL)
        is_over = reserved_kw > limit_kw
        change_ids = set()
        for record in reversed(self.records.values()) if is_over.any() else ():
            change = record.change
            if isinstance(change, SetLimit | ConfirmLimits) and change.direction == direction:
                start, end = (max(interval - first, 0) for interval in _get_range(record))
                if is_over[start:end].any():
                    change_ids.add(change.change_id)
                if isinstance(change, SetLimit):
                    is_over[start:end] = False
        return change_ids

    def list_recycled_curtailment_ids(self, direction: int) -> set[str]:
        """Return the IDs of the curtailments of intervals that may not have ended but have no cell.

        A step of log time by more than PAST_INTERVAL_COUNT intervals recycles those cells.
        """
        end_interval = self.current_interval - PAST_INTERVAL_COUNT
        change_ids = set()
        for record in (
            self.records.values() if self.first_unfinished_interval < end_interval else ()
        ):
            change = record.change
            if isinstance(change, SetLimit) and change.curtail and change.direction == direction:
                start, end = _get_range(record)
                if max(start, self.first_unfinished_interval) < min(end, end_interval):
                    change_ids.add(change.change_id)
        return change_ids

    def evaluate_change(self, change: LineChange, timestamp: int) -> ChangeResult:
        """Return the result that `change` would have, or has now if it was already applied."""
        record = self.records.get(change.change_id)
        excess = self.find_excess(record or ChangeRecord(change, timestamp))
        if not excess:
            return ChangeResult("applied")
        is_refused = record is None and isinstance(change, SetLimit) and not change.curtail
        return ChangeResult("refused" if is_refused else "pending", excess)

    def apply_change(self, change: LineChange, timestamp: int) -> ChangeResult:
        result = self.evaluate_change(change, timestamp)
        if result.status == "refused":
            self.refused_limits.add_refusal(change, result.excess[0])
        elif change.change_id not in self.records:
            self.records[change.change_id] = record = ChangeRecord(change, timestamp)
            self._write_change(record)
        return result

    def replay_changes(self) -> None:
        """Derive the ledger's limits, closures, confirmations and quotas from the audit trail."""
        for owned_index, limit_kw in enumerate(self.initial_limits_kw.values()):
            self.ledger.cells["limit_kw"][owned_index] = limit_kw
        self.ledger.cells["closed"] = UNCONFIRMED_BIT if self.get_recovery_epoch() > 0 else 0
        self.ledger.quota_kw[:] = NO_QUOTA_KW
        for record in self.records.values():
            self._write_change(record)

    def _write_change(self, record: ChangeRecord, first_interval: int = 0) -> None:
        change = record.change
        if isinstance(change, AcknowledgeSite | AttestStopped):
            return
        owned_index = self.ledger.owned_indexes[change.direction]
        if isinstance(change, SetQuota):
            quota_kw = NO_QUOTA_KW if change.quota_kw is None else change.quota_kw
            self.ledger.quota_kw[owned_index, change.operator_index] = quota_kw
            return
        closed_bits = self.ledger.cells["closed"][owned_index]
        if isinstance(change, ConfirmLimits):
            if change.recovery_epoch == self.get_recovery_epoch():
                closed_bits &= ~UNCONFIRMED_BIT
            return
        start, end = _get_range(record)
        start = max(start, first_interval, self.current_interval - PAST_INTERVAL_COUNT)
        end = min(end, self.current_interval + FUTURE_INTERVAL_COUNT)
        positions = np.arange(start, end) & RING_MASK
        if isinstance(change, SetLimit):
            self.ledger.cells["limit_kw"][owned_index, positions] = change.limit_kw
        elif change.closed:
            closed_bits[positions] |= CLOSED_BIT
        else:
            closed_bits[positions] &= ~CLOSED_BIT

    def _drop_ineffective_records(self, floor_interval: int) -> None:
        """Forget the changes that decide no interval from `floor_interval` on."""
        overridden: set[object] = set()
        # The others were made later, and so start later.
        end_timestamp = (floor_interval + 1) * INTERVAL_MS << TIMESTAMP_COUNTER_BITS
        old_records = takewhile(lambda each: each.timestamp < end_timestamp, self.records.values())
        for record in reversed(list(old_records)):
            start, end = _get_range(record)
            subject = _get_subject(record.change)
            if end <= floor_interval or (subject in overridden and start <= floor_interval):
                del self.records[record.change.change_id]
            elif start <= floor_interval and end == _UNBOUNDED_INTERVAL:
                overridden.add(subject)
