"""The limits, closures and quotas of the counters that a region owns."""

import math
from collections.abc import Callable, Container, Iterable, Sequence

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.changes import remove_sender
from cerise.protocol.codes import INTERVAL_MS, SINK_COUNTER_BASE, TIMESTAMP_COUNTER_BITS, Flag
from cerise.protocol.control import (
    AcknowledgeSite,
    AttestStopped,
    ChangeRecord,
    ChangeResult,
    ConfirmLimits,
    Excess,
    LimitSetting,
    LineChange,
    OfferSink,
    SetLimit,
    SetSchedule,
)
from cerise.protocol.records import Records
from cerise.reservations.capacity.site_usage import (
    count_site_rows,
    extend_site_rows,
    free_empty_site_rows,
)
from cerise.reservations.state.audit_trail import (
    VersionedRecord,
    create_document_tombstones,
    create_withdrawal_tombstones,
    get_range,
    is_withdrawal,
)
from cerise.reservations.state.batch import Configuration
from cerise.reservations.state.ledger_arrays import create_ledger, resize_ledger
from cerise.reservations.state.limit_rows import (
    NO_LIMIT_KW,
    LimitRow,
    expand_rows,
    get_any_load_kw,
    is_refusable,
    keep_curtailments,
    list_limit_rows,
    summarize_change,
)
from cerise.reservations.state.line_settings import (
    CLOSURE_SUBJECT,
    CONFIRMATION_SUBJECT,
    EXCESS_SUBJECT,
    LIMIT_SUBJECT,
    PRICE_SUBJECT,
    LineSettings,
    LineUpdate,
    SinkTerms,
    convert_to_update,
)
from cerise.reservations.state.refused_limits import (
    INVALID_EXCESS,
    RefusedLimits,
    create_refusal_tombstone,
    find_refusal_tombstone,
    repeats_record,
)
from cerise.reservations.state.repetitions import merge_report
from cerise.reservations.state.sink_offers import add_offer, find_fixed_prices
from cerise.reservations.state.step_function import NO_VERSION, UNBOUNDED_INTERVAL, Step, Version
from cerise.reservations.state.tombstones import encode_tombstones
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.layout import (
    CELL_DTYPE,
    CLOSED_BIT,
    NO_QUOTA_KW,
    OWNED_INTERFACE_DTYPE,
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
    RING_MASK,
    UNCONFIRMED_BIT,
)

FUTURE_INTERVAL_COUNT = RING_LENGTH - PAST_INTERVAL_COUNT
# For each group of the audit trail.
MAX_CHANGE_COUNT = 10_000
# From cluster version 7, each new interval looks for empty ones among this many rows of site usage.
_SITE_SLICE_COUNT = 2048


class OwnedLines:
    """The ledger, whose limits, closures and quotas are derived from `settings`.

    A recovery that may have lost a change or a shift leaves every direction unconfirmed. It then
    takes no new shifts until its owner commits a ConfirmLimits.
    """

    def __init__(
        self, region: int, get_recovery_epoch: Callable[[], int], register_array: Records
    ) -> None:
        self._region = region
        self.get_recovery_epoch = get_recovery_epoch
        self._register_array = register_array
        self.current_interval = 0
        # By line direction or interface, in the order of the ledger's arrays.
        self.initial_limits_kw: dict[int, int] = {}
        # Those of `settings.sinks` that have a row in the ledger, in their order there.
        self._sink_counters: dict[int, None] = {}
        self.inactive_operator_indexes: tuple[int, ...] = ()
        # Those whose earlier shifts the leader has yet to count (`recounting.py`).
        self.uncounted_counters: set[int] = set()
        self.settings = LineSettings()
        # False until `settings` are first sent to the peers, in cluster version 6. Until then the
        # audit trail has every effective change, and any recovery may have lost some.
        self.is_replicated = False
        # The updates of the entry that is being applied.
        self.unsent_updates: list[LineUpdate] = []
        self.refused_limits = RefusedLimits()
        self.ledger = create_ledger()
        # The `entry_version` of the last `derive_ledger`.
        self._derived_version = 0

    @property
    def entry_version(self) -> int:
        return int(self._register_array["entry_version"].item())

    @property
    def first_unfinished_interval(self) -> int:
        """From here to `current_interval`, intervals may have passed only by a wrong clock."""
        return compute_first_unfinished_interval(self._register_array)

    @property
    def records(self) -> dict[str, VersionedRecord]:
        return self.settings.trail.records

    def is_line(self, counter: int) -> bool:
        return (
            counter in self.initial_limits_kw and counter not in self.ledger.interfaces["counter"]
        )

    def _get_tolerance(self, counter: int) -> int:
        """Return the `tolerated_kw` of an initial limit. A new interface revokes no shift."""
        is_interface = counter <= SINK_COUNTER_BASE and not self.is_line(counter)
        return get_any_load_kw(self.entry_version) if is_interface else 0

    def has_counter(self, counter: int) -> bool:
        return counter in self.initial_limits_kw or counter in self._sink_counters

    def is_bookable(self, sink: SinkTerms, operator_index: int) -> bool:
        """Nobody can withdraw the offers of an inactive owner, so they end with its membership."""
        is_owner_active = sink.owner_index not in self.inactive_operator_indexes
        return is_owner_active and sink.is_open_to(operator_index)

    def list_counters(self) -> list[int]:
        """Return the line directions, interfaces and sinks, in the order of the ledger's arrays."""
        return [*self.initial_limits_kw, *self._sink_counters]

    def add_directions(self, configuration: Configuration) -> None:
        """Take on the new directions and interfaces of `configuration`. Existing limits stay."""
        changed_owners = {*self.inactive_operator_indexes} ^ {
            *configuration.inactive_operator_indexes
        }
        self.inactive_operator_indexes = configuration.inactive_operator_indexes
        known_count = len(self.initial_limits_kw)
        for direction, (source, _, limit_kw) in enumerate(configuration.directions):
            if source == self._region:
                self.initial_limits_kw.setdefault(direction, limit_kw)
        interfaces = []
        for counter, interface in configuration.list_interfaces(self._region).items():
            self.initial_limits_kw.setdefault(counter, interface.limit_kw)
            is_import = configuration.is_import(interface)
            interfaces.append((counter, Flag.IMPORT_ATTESTED if is_import else Flag.ATTESTED))
        ledger = self.ledger._replace(interfaces=np.array(interfaces, OWNED_INTERFACE_DTYPE))
        self.ledger = resize_ledger(ledger, self.list_counters())
        version = self.entry_version
        if self._derived_version != version or not applies_version_7_rules(version):
            self.derive_ledger()
            return
        sinks = self.settings.sinks
        for counter in list(self.initial_limits_kw)[known_count:]:
            self._derive_direction(counter)
        for counter in self._sink_counters:
            if sinks[counter].owner_index in changed_owners:
                self._derive_direction(counter)

    def add_sinks(self, counters: Iterable[int]) -> list[int]:
        """Give the new ones of these `settings.sinks` an empty row, and return them."""
        new_counters = [counter for counter in counters if counter not in self._sink_counters]
        if new_counters:
            self._sink_counters |= dict.fromkeys(new_counters)
            self.ledger = resize_ledger(self.ledger, self.list_counters())
        for counter in new_counters:
            self._derive_direction(counter)
        return new_counters

    def set_uncounted(self, counter: int, is_uncounted: bool) -> None:
        self.uncounted_counters.discard(counter)
        if is_uncounted:
            self.uncounted_counters.add(counter)
        self._derive_cells([counter])

    def _lacks_earlier_shifts(self, counter: int) -> bool:
        """An uncounted export interface has an upper bound of them instead."""
        if counter not in self.uncounted_counters:
            return False
        return (counter, Flag.ATTESTED) not in self.ledger.interfaces.tolist()

    def reserve_site_rows(self, row_count: int) -> bool:
        """Make room for `row_count` more rows of site usage. Return whether `ledger` is new."""
        used_count = count_site_rows(self.ledger)
        if used_count + row_count <= len(self.ledger.site_entries):
            return False
        self.ledger = extend_site_rows(self.ledger, 2 * (used_count + row_count))
        return True

    def advance_interval(self, current_interval: int, floor_interval: int) -> None:
        """Recycle the oldest ring positions, and forget the settings before `floor_interval`."""
        step_count = min(current_interval - self.current_interval, RING_LENGTH)
        recycled = (self.current_interval - PAST_INTERVAL_COUNT + np.arange(step_count)) & RING_MASK
        self.ledger.cells[:, recycled] = 0
        self.ledger.operator_kw[:, :, recycled] = 0
        self._recycle_site_rows(recycled, current_interval)
        self.current_interval = current_interval
        self.settings.drop_history(floor_interval, self.entry_version)
        self.refused_limits.drop_ended(floor_interval)
        if not self.is_replicated and len(self.records) > MAX_CHANGE_COUNT // 2:
            self.settings.trail.drop_ineffective_records(
                current_interval - PAST_INTERVAL_COUNT, self.entry_version
            )
        start = current_interval + FUTURE_INTERVAL_COUNT - step_count
        self._derive_cells(self.list_counters(), start)

    def _recycle_site_rows(self, positions: NDArray[np.int64], current_interval: int) -> None:
        start, end = 0, count_site_rows(self.ledger)
        self.ledger.site_kw[:end, positions] = 0
        if end > 0 and applies_version_7_rules(self.entry_version):
            start = current_interval % math.ceil(end / _SITE_SLICE_COUNT) * _SITE_SLICE_COUNT
            end = start + _SITE_SLICE_COUNT
        free_empty_site_rows(self.ledger, start, end)

    def read_cells(self, direction: int, start_interval: int, end_interval: int) -> Records:
        """Return a copy of the direction's cells in a range that the ring covers."""
        if direction > SINK_COUNTER_BASE and direction not in self._sink_counters:
            return np.zeros(max(end_interval - start_interval, 0), CELL_DTYPE)
        positions = np.arange(start_interval, end_interval) & RING_MASK
        cells: Records = self.ledger.cells[self.ledger.owned_indexes[direction]].take(positions)
        if direction in self.uncounted_counters:
            # The releases of earlier shifts may outweigh the later bookings.
            np.maximum(cells.view(np.int64), 0, out=cells.view(np.int64))
        return cells

    def create_cells(self, direction: int, start_interval: int, end_interval: int) -> Records:
        """Return cells without load for any retained or future range of the owned `direction`."""
        cells = np.zeros(end_interval - start_interval, CELL_DTYPE)
        columns = self._compute_columns([direction], start_interval, end_interval)
        cells["limit_kw"], cells["closed"], _ = columns[:, 0]
        return cells

    def _compute_columns(
        self, directions: Sequence[int], start: int, end: int
    ) -> NDArray[np.int64]:
        """Return `limit_kw`, `closed` and `tolerated_kw`, each by direction and interval."""
        columns = np.empty((3, len(directions), end - start), np.int64)
        limits_kw, closed, tolerated_kw = columns
        limits_kw.T[:] = [self.initial_limits_kw.get(each, 0) for each in directions]
        closed.T[:] = bits = [
            UNCONFIRMED_BIT * self.is_unconfirmed(each)
            | CLOSED_BIT * self._lacks_earlier_shifts(each)
            for each in directions
        ]
        tolerated_kw.T[:] = list(map(self._get_tolerance, directions))
        for row, direction in enumerate(directions):
            for step in self.settings.list_steps(direction, LIMIT_SUBJECT, start, end):
                index = row, slice(max(step.start - start, 0), step.end - start)
                limits_kw[index], tolerated_kw[index] = step.value, step.tolerated_kw
            for step in self.settings.list_steps(direction, CLOSURE_SUBJECT, start, end):
                index = row, slice(max(step.start - start, 0), step.end - start)
                closed[index] = bits[row] | CLOSED_BIT * (step.value != 0)
        return columns

    def find_limit_kw(self, direction: int, interval: int) -> int:
        """Return the limit in `interval`, even beyond the ring, or 0 if another region owns it."""
        initial_kw = self.initial_limits_kw.get(direction, 0)
        return self.settings.get_value(direction, LIMIT_SUBJECT, interval, initial_kw)

    def is_relaxed(self, direction: int, subject: int, step: Step) -> bool:
        """Return whether `step` would raise a limit or quota, or reopen the direction."""
        steps = self.settings.list_steps(direction, subject, step.start, step.end)
        values = [each.value for each in steps]
        if subject == CLOSURE_SUBJECT:
            return step.value == 0 and any(values)
        covered_count = sum(min(x.end, step.end) - max(x.start, step.start) for x in steps)
        if subject == LIMIT_SUBJECT and covered_count < step.end - step.start:
            values.append(self.initial_limits_kw.get(direction, 0))
        return any(step.value > value for value in values)

    def is_unconfirmed(self, direction: int) -> bool:
        """Return whether the owned `direction` awaits a ConfirmLimits."""
        settings = self.settings
        epoch = settings.unconfirmed_epoch if self.is_replicated else self.get_recovery_epoch()
        return not settings.is_confirmed(direction, epoch)

    def compute_utilization(self, direction: int) -> float:
        """Return the next hour's highest ratio of reserved power to a limit of at least 1 kW."""
        start = self.current_interval
        cells = self.read_cells(direction, start, start + 3_600_000 // INTERVAL_MS)
        return float(np.max((cells["booked_kw"] + cells["held_kw"]) / cells["limit_kw"].clip(1)))

    def list_exceeded_directions(self) -> list[int]:
        """Return the directions with a cell that needs further revocations."""
        count, indexes = len(self.initial_limits_kw), self.ledger.owned_indexes
        cells = self.ledger.cells[:count]
        retained_kw = cells["booked_kw"] + cells["held_kw"] - cells["curtailing_kw"]
        thresholds_kw = np.maximum(cells["limit_kw"], self.ledger.tolerated_kw[:count])
        is_exceeded = (retained_kw > thresholds_kw).any(axis=1)
        is_exceeded[[indexes[x] for x in self.uncounted_counters if x < SINK_COUNTER_BASE]] = False
        return [each for each in self.initial_limits_kw if is_exceeded[indexes[each]]]

    def compute_excess_kw(
        self, direction: int, previewed: ChangeRecord | None = None
    ) -> NDArray[np.int64]:
        """Return what has yet to be selected for revocation, from the current interval on."""
        cells, thresholds_kw = self._read_thresholds(direction)
        if previewed is not None and isinstance(previewed.change, LimitSetting):
            rows = self._create_limit_rows(previewed.change, previewed.timestamp)
            previewed_kw = expand_rows(rows, self.current_interval, len(cells)).max(axis=0)
            thresholds_kw = np.where(previewed_kw < NO_LIMIT_KW, previewed_kw, thresholds_kw)
        reserved_kw: NDArray[np.int64] = cells["booked_kw"] + cells["held_kw"]
        return reserved_kw - cells["curtailing_kw"] - thresholds_kw  # type: ignore[no-any-return]

    def _read_thresholds(self, direction: int) -> tuple[Records, NDArray[np.int64]]:
        """Return the cells from the current one on, and the load above which each curtails."""
        start, end = self.current_interval, self.current_interval + FUTURE_INTERVAL_COUNT
        cells = self.read_cells(direction, start, end)
        return cells, self._compute_thresholds(direction, start, cells["limit_kw"])

    def _compute_thresholds(
        self, direction: int, start: int, limits_kw: NDArray[np.int64]
    ) -> NDArray[np.int64]:
        """Return the load above which each interval from `start` on curtails."""
        if not self.has_counter(direction):
            return limits_kw
        tolerated_kw = self.ledger.tolerated_kw[self.ledger.owned_indexes[direction]]
        positions = start + np.arange(len(limits_kw)) & RING_MASK
        return np.asarray(np.maximum(limits_kw, tolerated_kw.take(positions)))

    def list_capped_intervals(self, direction: int) -> list[int]:
        """Return the coming intervals whose load exceeds the limit, and is tolerated."""
        cells, thresholds_kw = self._read_thresholds(direction)
        reserved_kw = cells["booked_kw"] + cells["held_kw"]
        is_capped = (cells["limit_kw"] < reserved_kw) & (reserved_kw <= thresholds_kw)
        intervals: list[int] = (self.current_interval + np.flatnonzero(is_capped)).tolist()
        return intervals

    def _create_limit_rows(self, change: LimitSetting, timestamp: int) -> list[LimitRow]:
        if not change.cap:
            return list_limit_rows(change, timestamp)
        rows = list_limit_rows(change, timestamp, get_any_load_kw(self.entry_version))
        cells, thresholds_kw = self._read_thresholds(change.direction)
        offsets = np.flatnonzero(cells["booked_kw"] + cells["held_kw"] > thresholds_kw)
        intervals = (self.current_interval + offsets).tolist()
        return keep_curtailments(rows, intervals, thresholds_kw[offsets].tolist())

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
        """Return the intervals that keep `record` pending, or would if it is not recorded yet.

        A limit is pending until the load has fitted it, or a later limit of the same interval.
        """
        change = record.change
        if not isinstance(change, LimitSetting | ConfirmLimits):
            return ()
        start, reserved_kw, limit_kw = self._read_loads(change.direction, *get_range(record))
        version = record.version if isinstance(record, VersionedRecord) else None
        if isinstance(change, ConfirmLimits):
            loads = start, reserved_kw, limit_kw
            is_over = self._mark_confirmed_excess(change.direction, version, *loads)
        else:
            rows = list_limit_rows(change, record.timestamp)
            is_over = reserved_kw > expand_rows(rows, start, len(limit_kw))[0]
            if version is not None:
                is_over &= reserved_kw > limit_kw
                self._clear_later_steps(is_over, change.direction, EXCESS_SUBJECT, start, version)
        offsets = np.flatnonzero(is_over).tolist()
        return tuple(Excess(start + offset, int(reserved_kw[offset])) for offset in offsets)

    def has_excess(self, record: VersionedRecord) -> bool:
        """Return whether `find_excess` keeps a repetition of the change of `record` pending."""
        change, excess = record.change, self.find_excess(record)
        if not (isinstance(change, SetLimit) and change.schedule):
            return bool(excess)
        # A summary has the lowest limit and no gaps. The steps of EXCESS_SUBJECT exclude the
        # intervals whose own limit the load has fitted, and an earlier limit shows a gap.
        return applies_version_7_rules(self.entry_version) and any(
            step.version >= record.version
            for each in excess
            for step in self.settings.list_steps(
                change.direction, LIMIT_SUBJECT, each.interval, each.interval + 1
            )
        )

    def _mark_confirmed_excess(
        self,
        direction: int,
        version: Version | None,
        start: int,
        reserved_kw: Records,
        limit_kw: Records,
    ) -> NDArray[np.bool_]:
        """Return which intervals are curtailed for a limit from before a confirmation."""
        is_over: NDArray[np.bool_] = reserved_kw > self._compute_thresholds(
            direction, start, limit_kw
        )
        if version is not None:
            self._clear_later_steps(is_over, direction, LIMIT_SUBJECT, start, version)
        return is_over

    def _clear_later_steps(
        self, mask: NDArray[np.bool_], direction: int, subject: int, start: int, version: Version
    ) -> None:
        """In `mask`, which begins at `start`, clear the intervals of the steps after `version`."""
        for step in self.settings.list_steps(direction, subject, start, start + len(mask)):
            if step.version > version:
                mask[max(step.start - start, 0) : step.end - start] = False

    def list_overbooked_steps(self, direction: int) -> list[Step]:
        """Return the steps that set an overbooked interval's limit, or have confirmed it since."""
        first, reserved_kw, limit_kw = self._read_loads(direction, 0, UNBOUNDED_INTERVAL)
        is_over, end = reserved_kw > limit_kw, first + len(limit_kw)
        if not is_over.any():
            return []
        steps = []
        for step in self.settings.list_steps(direction, LIMIT_SUBJECT, first, end):
            if is_over[max(step.start - first, 0) : step.end - first].any():
                steps.append(step)
        for step in self.settings.list_steps(direction, CONFIRMATION_SUBJECT):
            loads = first, reserved_kw, limit_kw
            if self._mark_confirmed_excess(direction, step.version, *loads).any():
                steps.append(step)
        return steps

    def list_recycled_curtailments(self, direction: int) -> list[Step]:
        """Return the curtailments of intervals that may not have ended but have no cell.

        A step of log time by more than PAST_INTERVAL_COUNT intervals recycles those cells.
        """
        start, end = self.first_unfinished_interval, self.current_interval - PAST_INTERVAL_COUNT
        steps = []
        for step in self.settings.list_steps(direction, LIMIT_SUBJECT, start, end):
            record = None if step.change_id is None else self.records.get(step.change_id)
            # A record that has left the audit trail may have been that of a curtailment.
            if getattr(record and record.change, "curtail", step.change_id is not None):
                steps.append(replace(step, start=max(step.start, start), end=min(step.end, end)))
        return steps

    def evaluate_change(self, change: LineChange, timestamp: int) -> ChangeResult:
        """Return the result that `change` would have, or has now if it was already applied."""
        record = self.records.get(change.change_id)
        if record is not None and isinstance(change, SetSchedule):
            # The record has only its summary.
            record = replace(record, change=change)
        if record is None and isinstance(change, OfferSink):
            start, end = get_range(ChangeRecord(change, timestamp))
            loads = self._read_loads(change.direction, start, end)[:2]
            if excess := find_fixed_prices(self.settings, change, timestamp, loads):
                return ChangeResult("refused", excess, changes_price=True)
        excess = self.find_excess(record or ChangeRecord(change, timestamp))
        if not excess:
            return ChangeResult("applied")
        is_refused = record is None and is_refusable(change)
        return ChangeResult("refused" if is_refused else "pending", excess)

    def apply_change(self, change: LineChange, timestamp: int) -> ChangeResult:
        is_checked = applies_version_7_rules(self.entry_version)
        if is_checked and self.is_dropped(change):
            # The record was removed after the leader's check, which refuses the next repetition.
            return ChangeResult("pending")
        result = self.evaluate_change(change, timestamp)
        if result.status == "refused":
            self.add_refusal(change, result.excess[0], timestamp)
        elif change.change_id not in self.records:
            update = self._record_change(change, timestamp, result.excess)
            if self.has_counter(change.direction):
                self._derive_update(change.direction, update)
            if self.is_replicated:
                self.settings.trim_trail(MAX_CHANGE_COUNT, self.entry_version)
                self.unsent_updates.append(update)
        return result

    def is_dropped(self, change: LineChange) -> bool:
        """Return whether a change with this ID was applied, and has no record any more."""
        return change.change_id not in self.records and self.settings.trail.is_dropped(change)

    def add_refusal(self, change: LineChange, excess: Excess, timestamp: int) -> None:
        """Record that `change` was refused or, with INVALID_EXCESS, invalid."""
        if not applies_version_7_rules(self.entry_version):
            self.refused_limits.add_refusal(change, excess)
            return
        if excess != INVALID_EXCESS or is_withdrawal(change):
            # The reply awaits receipts of this version.
            self.settings.take_version(self.get_recovery_epoch(), timestamp)
        tombstones = [create_refusal_tombstone(change, excess, timestamp)]
        if change.direction in self.initial_limits_kw:
            tombstones += create_withdrawal_tombstones(change, timestamp)
        tables = encode_tombstones(tombstones)
        self.settings.trail.tombstones.merge_tables(tables)
        if self.is_replicated:
            self.unsent_updates.append(LineUpdate(self.settings.version, tombstones=tables))

    def convert_old_refusal(self, change: LineChange, excess: Excess, timestamp: int) -> None:
        """Replace one of the leader's `refused_limits`, which this replica may lack."""
        self.refused_limits.remove_refusal(change, excess)
        if not repeats_record(change, excess, self.records.get(change.change_id)):
            self.add_refusal(change, excess, timestamp)

    def find_refusal(self, change: LineChange) -> Excess | None:
        """Return the `excess` of `add_refusal`, or None if `change` was not refused or invalid."""
        excess = find_refusal_tombstone(self.settings.trail.tombstones, change)
        return excess or self.refused_limits.get_excess(change, self.records.get(change.change_id))

    def _derive_update(self, direction: int, update: LineUpdate) -> None:
        if rows := update.limit_rows:
            self._derive_cells([direction], rows[0][0], rows[-1][1])
        for _, subject, steps in update.functions:
            if subject in (LIMIT_SUBJECT, CLOSURE_SUBJECT):
                self._derive_cells([direction], steps[0].start, steps[0].end)
            elif subject not in (PRICE_SUBJECT, EXCESS_SUBJECT):
                self._derive_direction(direction)

    def _record_change(
        self, change: LineChange, timestamp: int, excess: tuple[Excess, ...] = ()
    ) -> LineUpdate:
        version = self.settings.take_version(self.get_recovery_epoch(), timestamp)
        record = VersionedRecord(summarize_change(change), timestamp, version=version)
        if isinstance(change, LimitSetting) and (change.cap or isinstance(change, SetSchedule)):
            rows = self._create_limit_rows(change, timestamp)
            update = LineUpdate(version, records=[record], limit_rows=rows)
        else:
            update = convert_to_update(record)
        if isinstance(change, SetSchedule) and applies_version_7_rules(self.entry_version):
            revisions = [(remove_sender(key), revision) for key, revision in change.documents]
            tombstones = create_document_tombstones(record, revisions)
            update = replace(update, tombstones=encode_tombstones(tombstones))
        if isinstance(change, OfferSink):
            update = add_offer(self.settings, update, change, timestamp)
        if (
            isinstance(change, LimitSetting)
            and applies_version_7_rules(self.entry_version)
            and (steps := self._create_excess_steps(change.direction, excess, version))
        ):
            function = change.direction, EXCESS_SUBJECT, steps
            update = replace(update, functions=[*update.functions, function])
        self.settings.merge_update(update)
        return update

    def _create_excess_steps(
        self, direction: int, excess: tuple[Excess, ...], version: Version
    ) -> list[Step]:
        """Return the ranges of a new limit's `excess` in which the load fits the present limit."""
        if not excess:
            return []
        first = excess[0].interval
        limits_kw = self.read_cells(direction, first, excess[-1].interval + 1)["limit_kw"].tolist()
        steps: list[Step] = []
        for each in excess:
            if each.reserved_kw <= limits_kw[each.interval - first]:
                is_adjacent = steps and steps[-1].end == each.interval
                start = steps.pop().start if is_adjacent else each.interval
                steps.append(Step(start, each.interval + 1, 0, version))
        return steps

    def load_records(self, records: Iterable[ChangeRecord]) -> None:
        """Replace `settings` by the replay of an audit trail of cluster version 5."""
        self._reset_settings()
        for record in records:
            self._record_change(record.change, record.timestamp)

    def _reset_settings(self) -> None:
        """Keep only the tombstones, which no replay of the records would restore."""
        tombstones, self.settings = self.settings.trail.tombstones, LineSettings()
        self.settings.trail.tombstones = tombstones

    def list_records(self) -> list[ChangeRecord]:
        """Return the audit trail in the format of cluster version 5."""
        return [ChangeRecord(record.change, record.timestamp) for record in self.records.values()]

    def complete_settings(self) -> None:
        """Make `settings` independent of the manifest, before they are sent to a peer."""
        if not self.is_replicated:
            # The versions would otherwise depend on the snapshot from which the replica started.
            self.load_records(self.list_records())
            self.settings.unconfirmed_epoch = self.get_recovery_epoch()
            self.is_replicated = True
        self.record_initial_limits(self.initial_limits_kw)

    def record_initial_limits(self, counters: Container[int]) -> LineUpdate:
        """Add the initial limits of `counters` to `settings`, and return that update."""
        # With the lowest version, it fills only intervals that have no limit yet.
        step = Step(self.current_interval, UNBOUNDED_INTERVAL, 0, NO_VERSION)
        functions = [
            (each, LIMIT_SUBJECT, [replace(step, value=kw, tolerated_kw=self._get_tolerance(each))])
            for each, kw in self.initial_limits_kw.items()
            if each in counters
        ]
        self.settings.merge_update(update := LineUpdate(self.settings.version, functions))
        return update

    def restore_settings(self, report: LineUpdate) -> None:
        """Add a peer's copy of `settings`, without evaluating its changes again."""
        if not self.is_replicated:
            # The copy includes the effect of every earlier change.
            unconfirmed_epoch = self.settings.unconfirmed_epoch
            self._reset_settings()
            self.settings.unconfirmed_epoch, self.is_replicated = unconfirmed_epoch, True
        if applies_version_7_rules(self.entry_version):
            self.settings = merge_report(self.settings, report)
        else:
            self.settings.merge_update(report)
        # The lost log's clock may have been ahead. A declaration must cover no later revocation,
        # also among the rows that another peer has already restored.
        first_report_ms, log_time_ms = self._register_array[
            ["first_report_ms", "log_time_ms"]
        ].item()
        timestamp = (first_report_ms or log_time_ms) - 1 << TIMESTAMP_COUNTER_BITS
        for record in list(self.records.values()):
            is_declaration = isinstance(record.change, AcknowledgeSite | AttestStopped)
            if is_declaration and record.timestamp > timestamp:
                self._record_change(record.change, timestamp)
        self.settings.trim_trail(MAX_CHANGE_COUNT, self.entry_version)
        self.derive_ledger()

    def unconfirm_directions(self) -> None:
        """Record that the current recovery may have lost a change or a shift."""
        epoch = self.get_recovery_epoch()
        if self.settings.unconfirmed_epoch < epoch:
            self.settings.unconfirmed_epoch = epoch
            self.unsent_updates.append(LineUpdate(self.settings.version, unconfirmed_epoch=epoch))
            self.derive_ledger()

    def record_confirmations(self, counters: list[int]) -> None:
        """Confirm new `counters`, with the lowest version like their initial limits."""
        step = Step(0, UNBOUNDED_INTERVAL, self.settings.unconfirmed_epoch, NO_VERSION)
        functions = [(counter, CONFIRMATION_SUBJECT, [step]) for counter in counters]
        self.settings.merge_update(update := LineUpdate(self.settings.version, functions))
        self.unsent_updates.append(update)
        self._derive_cells(counters)

    def derive_ledger(self) -> None:
        """Write the limits, closures, confirmations and quotas of `settings` into the ledger."""
        self._derived_version = self.entry_version
        for direction in self.list_counters():
            self._derive_direction(direction)

    def _derive_direction(self, direction: int) -> None:
        self._derive_cells([direction])
        sink = self.settings.sinks.get(direction)
        self.ledger.quota_kw[self.ledger.owned_indexes[direction]] = [
            NO_QUOTA_KW * self.is_bookable(sink, operator_index)
            if sink
            else self.settings.get_value(direction, operator_index, 0, NO_QUOTA_KW)
            for operator_index in range(MAX_OPERATOR_COUNT)
        ]

    def _derive_cells(
        self,
        directions: Sequence[int],
        start: int = -PAST_INTERVAL_COUNT,
        end: int = UNBOUNDED_INTERVAL,
    ) -> None:
        start = max(start, self.current_interval - PAST_INTERVAL_COUNT)
        end = max(start, min(end, self.current_interval + FUTURE_INTERVAL_COUNT))
        ledger, positions = self.ledger, np.arange(start, end) & RING_MASK
        index = ledger.owned_indexes[list(directions)][:, None], positions
        limits_kw, closed, tolerated_kw = self._compute_columns(directions, start, end)
        ledger.cells["limit_kw"][index], ledger.cells["closed"][index] = limits_kw, closed
        ledger.tolerated_kw[index] = tolerated_kw
