"""The limits, closures, quotas and confirmations of one region's lines, with their audit trail.

The owner and its peers store the same type. Updates can be merged in any order and any number of
times, so a recovery needs only the union of what the surviving regions have.
"""

from collections import defaultdict
from typing import Annotated

import msgspec

from cerise.protocol.codes import MAX_SINK_NUMBER, SINK_COUNTER_BASE
from cerise.protocol.control import ConfirmLimits, SetClosed, SetLimit, SetQuota
from cerise.protocol.sink_names import NAME_PATTERN
from cerise.reservations.state.audit_trail import (
    AuditTrail,
    VersionedRecord,
    get_interval,
    get_range,
)
from cerise.reservations.state.limit_rows import LimitRow
from cerise.reservations.state.step_function import (
    NO_VERSION,
    UNBOUNDED_INTERVAL,
    Count,
    Step,
    StepFunction,
    Version,
)
from cerise.reservations.state.tombstones import TombstoneTable
from cerise.reservations.table.layout import NO_QUOTA_KW

# What a step function of a direction describes. A quota's subject is the operator's index.
LIMIT_SUBJECT = -1
# The value is 1 while the direction is closed.
CLOSURE_SUBJECT = -2
# The value is the recovery epoch that the owner has confirmed.
CONFIRMATION_SUBJECT = -3
# A sink's price (`sink_offers.py`).
PRICE_SUBJECT = -4
# The version is that of the latest limit that the load has exceeded although it fitted the one
# before. So no earlier limit is pending in the interval. The value is unused.
EXCESS_SUBJECT = -5

_SinkCounter = Annotated[
    int, msgspec.Meta(gt=SINK_COUNTER_BASE, le=SINK_COUNTER_BASE + MAX_SINK_NUMBER)
]


class SinkTerms(msgspec.Struct, frozen=True, array_like=True):
    """What an OfferSink has set for all intervals. Only the last two fields change."""

    name: Annotated[str, msgspec.Meta(pattern=f"^{NAME_PATTERN}$")]
    owner_index: int
    # Empty if every operator may book the sink.
    operator_indexes: tuple[int, ...]
    contract: str
    # That of the latest offer, which applies to new intervals of an offer without a price.
    last_price: int = 0
    version: Version = NO_VERSION

    def is_open_to(self, operator_index: int) -> bool:
        indexes = self.operator_indexes
        return not indexes or operator_index in indexes or operator_index == self.owner_index


class LineUpdate(msgspec.Struct, frozen=True, array_like=True):
    """One change, or all of an owner's settings."""

    # The owner's latest version.
    version: Version
    # (direction, subject, steps)
    functions: list[tuple[int, int, list[Step]]] = []
    records: list[VersionedRecord] = []
    unconfirmed_epoch: Count = 0
    # See `AuditTrail.dropped_digests`.
    dropped_digests: dict[int, bytes] = {}
    # The limits of the only record, if it is a cap or a schedule. As steps they would take four
    # times the bytes.
    limit_rows: list[LimitRow] = []
    sinks: dict[_SinkCounter, SinkTerms] = {}
    # Cluster version 6 has no such field, so streams omit it while it is empty.
    tombstones: list[TombstoneTable] = []


def convert_to_update(record: VersionedRecord) -> LineUpdate:
    change, (start, end) = record.change, get_range(record)
    if isinstance(change, SetLimit):
        subject, value = LIMIT_SUBJECT, change.limit_kw
    elif isinstance(change, SetClosed):
        subject, value = CLOSURE_SUBJECT, int(change.closed)
    elif isinstance(change, SetQuota):
        start, subject = 0, change.operator_index
        value = NO_QUOTA_KW if change.quota_kw is None else change.quota_kw
    elif isinstance(change, ConfirmLimits):
        start, subject, value = 0, CONFIRMATION_SUBJECT, change.recovery_epoch
    else:
        return LineUpdate(record.version, [], [record])
    step = Step(start, end, value, record.version, change.change_id)
    return LineUpdate(record.version, [(change.direction, subject, [step])], [record])


class LineSettings:
    """An interval without a step has the initial limit, and no closure or quota."""

    def __init__(self) -> None:
        self.version = NO_VERSION
        # The latest recovery that may have lost a change or a shift. Each direction awaits a
        # confirmation of this epoch or a later one.
        self.unconfirmed_epoch = 0
        self.trail = AuditTrail()
        # By counter.
        self.sinks: dict[int, SinkTerms] = {}
        self._functions: dict[tuple[int, int], StepFunction] = defaultdict(StepFunction)

    def list_steps(
        self, direction: int, subject: int, start: int = 0, end: int = UNBOUNDED_INTERVAL
    ) -> list[Step]:
        """Return the whole steps that have an interval from `start` to `end`."""
        function = self._functions.get((direction, subject))
        return function.list_steps(start, end) if function else []

    def count_steps(self, direction: int, subject: int) -> int:
        function = self._functions.get((direction, subject))
        return len(function.steps) if function else 0

    def get_value(self, direction: int, subject: int, interval: int, default: int) -> int:
        steps = self.list_steps(direction, subject, interval, interval + 1)
        return steps[0].value if steps else default

    def is_confirmed(self, direction: int, epoch: int) -> bool:
        """Return whether `direction` has a confirmation of `epoch`. Epoch 0 needs none."""
        return epoch == 0 or self.get_value(direction, CONFIRMATION_SUBJECT, 0, 0) >= epoch

    def take_version(self, epoch: int, timestamp: int) -> Version:
        """Return the version of the owner's next change."""
        self.version = max((epoch, timestamp), (self.version[0], self.version[1] + 1))
        return self.version

    def merge_update(self, update: LineUpdate) -> None:
        self.version = max(self.version, update.version)
        self.unconfirmed_epoch = max(self.unconfirmed_epoch, update.unconfirmed_epoch)
        for direction, subject, steps in update.functions:
            self._functions[direction, subject].write_steps(steps)
            self.version = max([self.version, *(step.version for step in steps)])
        for record in update.records[:1] if update.limit_rows else ():
            version, change_id = update.version, record.change.change_id
            self._functions[record.change.direction, LIMIT_SUBJECT].write_steps(
                [
                    Step(start, end, limit_kw, version, change_id, tolerated_kw)
                    for start, end, limit_kw, tolerated_kw in update.limit_rows
                ]
            )
        for counter, terms in update.sinks.items():
            if terms.version >= self.sinks.get(counter, terms).version:
                self.sinks[counter] = terms
        self.trail.add_records(update.records)
        self.trail.add_dropped_digests(update.dropped_digests)
        self.trail.tombstones.merge_tables(update.tombstones)

    def create_update(self) -> LineUpdate:
        """Return a copy of all settings."""
        return self._create_update(self.trail)

    def create_trimmed_update(self, max_record_count: int, entry_version: int) -> LineUpdate:
        """Return a copy of all settings, with at most `max_record_count` records in each group."""
        trail = self.trail
        if trail.exceeds_count(max_record_count, entry_version):
            trail = AuditTrail()
            trail.add_records(self.trail.records.values())
            trail.add_dropped_digests(self.trail.dropped_digests)
            trail.tombstones.merge_tables(self.trail.tombstones.list_tables())
            trail.trim_groups(max_record_count, self._list_effective_ids, entry_version)
        return self._create_update(trail)

    def _create_update(self, trail: AuditTrail) -> LineUpdate:
        functions = [
            (*key, function.steps.copy())
            for key, function in sorted(self._functions.items())
            if function.steps
        ]
        records, digests = list(trail.records.values()), dict(sorted(trail.dropped_digests.items()))
        return LineUpdate(
            self.version,
            functions,
            records,
            self.unconfirmed_epoch,
            digests,
            sinks=dict(sorted(self.sinks.items())),
            tombstones=trail.tombstones.list_tables(),
        )

    def trim_trail(self, max_record_count: int, entry_version: int) -> None:
        """Keep at most `max_record_count` records in each group."""
        self.trail.trim_groups(max_record_count, self._list_effective_ids, entry_version)

    def _list_effective_ids(self, direction: int) -> set[str | None]:
        """Return the IDs of the changes that decide an interval from the latest change on."""
        start = get_interval(self.version[1])
        return {
            change_id
            for key, function in self._functions.items()
            if key[0] == direction
            for change_id in function.find_change_ids(start)
        }

    def drop_history(self, floor_interval: int, entry_version: int) -> None:
        """Forget the steps and records that decide no interval from `floor_interval` on."""
        for function in self._functions.values():
            function.drop_steps(floor_interval)
        self.trail.drop_ineffective_records(floor_interval, entry_version)
