"""The difference between the counted and the booked usage of a new counter or site share.

Every later entry changes both alike, so a difference from any moment of the count stays valid. A
difference that was computed after some others were applied is what remains of them. Corrections
are committed in the order of their keys.
"""

import bisect
import zlib
from collections.abc import Iterator
from typing import TYPE_CHECKING, NamedTuple

import msgspec
import numpy as np
import structlog
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.protocol.codes import SINK_COUNTER_BASE, Flag
from cerise.reservations.capacity.site_recount import add_site_rows
from cerise.reservations.capacity.site_usage import list_site_rows
from cerise.reservations.table.layout import PAST_INTERVAL_COUNT, RING_LENGTH, RING_MASK

if TYPE_CHECKING:
    from cerise.reservations.state.state_machine import StateMachine

# In place of a counter.
SITE_SHARE = -1
# Likewise, for the pairs of a rebuild. Two peers may report their shifts in the wrong order.
RESTORED_PAIRS = -2
# One correction has all of these, since a curtailment reads their difference.
_CELL_FIELD_NAMES = ("booked_kw", "held_kw", "curtailing_kw", "revoked_kw")
_ROWS_PER_CORRECTION = 16

_logger = structlog.get_logger(__name__)


class Subject(NamedTuple):
    """A counter and 0, SITE_SHARE and `site_recount_number`, or RESTORED_PAIRS and an epoch."""

    counter: int
    number: int


class UsageRows(NamedTuple):
    """A key names a site and direction, or is an index into the cells' fields and the operators."""

    keys: NDArray[np.int64]
    values_kw: NDArray[np.integer]  # [key index, ring position]


class _Correction(msgspec.Struct, frozen=True, array_like=True):
    subject: Subject
    # That of the ring whose positions the values have.
    current_interval: int
    keys: list[int]
    compressed_kw: bytes
    is_last: bool


def list_subjects(machine: "StateMachine") -> list[Subject]:
    """Return what awaits a correction."""
    subjects = [Subject(counter, 0) for counter in sorted(machine.lines.uncounted_counters)]
    if number := machine.get_register("site_recount_number"):
        subjects.append(Subject(SITE_SHARE, number))
    epoch = machine.streams.get_own_epoch()
    if (
        machine.get_register("paired_epoch") < epoch
        and applies_version_7_rules(machine.entry_version)
        and not machine.recovery.restoring_mask
        # No other counter has shifts that leave by different lines.
        and Flag.ATTESTED in machine.lines.ledger.interfaces["attested_flag"]
    ):
        subjects.append(Subject(RESTORED_PAIRS, epoch))
    return subjects


def list_counter_rows(machine: "StateMachine", counter: int) -> list[NDArray[np.int64]]:
    """Return views of the ledger. Sinks have no shares or quotas, and so no operators' rows."""
    ledger = machine.lines.ledger
    index = ledger.owned_indexes[counter]
    operator_count = MAX_OPERATOR_COUNT if counter < SINK_COUNTER_BASE else 0
    rows = [ledger.cells[name][index] for name in _CELL_FIELD_NAMES]
    return rows + [ledger.operator_kw[index, each] for each in range(operator_count)]


def copy_usage(machine: "StateMachine", counter: int) -> UsageRows:
    if counter == SITE_SHARE:
        return UsageRows(*list_site_rows(machine.lines.ledger))
    if counter == RESTORED_PAIRS:
        return UsageRows(np.empty(0, np.int64), np.empty((0, RING_LENGTH), np.int64))
    rows = list_counter_rows(machine, counter)
    return UsageRows(np.arange(len(rows)), np.stack(rows))


def encode_corrections(
    subject: Subject, current_interval: int, booked: UsageRows, counted: UsageRows
) -> Iterator[bytes]:
    """Yield the corrections that turn `booked` into `counted`. Both have sorted keys."""
    all_keys = np.union1d(booked.keys, counted.keys)
    for start in range(0, max(len(all_keys), 1), _ROWS_PER_CORRECTION):
        keys = all_keys[start : start + _ROWS_PER_CORRECTION]
        values_kw = np.zeros((len(keys), RING_LENGTH), "<i8")
        for sign, usage in ((1, counted), (-1, booked)):
            _, indexes, usage_indexes = np.intersect1d(keys, usage.keys, True, True)
            values_kw[indexes] += sign * usage.values_kw[usage_indexes]
        is_changed, is_last = values_kw.any(axis=1), start + len(keys) == len(all_keys)
        if is_changed.any() or is_last:
            data = zlib.compress(values_kw[is_changed].tobytes(), 1)
            correction = subject, current_interval, keys[is_changed].tolist(), data, is_last
            yield msgspec.msgpack.encode(_Correction(*correction))


def _decode_values(correction: _Correction) -> NDArray[np.int64]:
    values_kw = np.frombuffer(bytearray(zlib.decompress(correction.compressed_kw)), "<i8")
    return values_kw.reshape(-1, RING_LENGTH)


def trim_correction(data: memoryview, corrected_key: int) -> memoryview | None:
    """Return a correction without its keys up to `corrected_key`, or None if it has no effect."""
    correction = msgspec.msgpack.decode(data, type=_Correction)
    start = bisect.bisect_right(correction.keys, corrected_key)
    if start == 0:
        return data
    if start == len(correction.keys) and not correction.is_last:
        return None
    compressed_kw = zlib.compress(_decode_values(correction)[start:].tobytes(), 1)
    correction = replace(correction, keys=correction.keys[start:], compressed_kw=compressed_kw)
    return memoryview(msgspec.msgpack.encode(correction))


def apply_correction(machine: "StateMachine", data: memoryview, operation_count: int) -> None:
    """Add one result of `encode_corrections`, leaving site rows for `operation_count`."""
    correction, lines = msgspec.msgpack.decode(data, type=_Correction), machine.lines
    if correction.subject not in list_subjects(machine):
        return
    if correction.is_last:
        _logger.info("recount_finished", counter=correction.subject.counter)
    if correction.keys:
        machine.usage_counts.corrected_keys[correction.subject] = correction.keys[-1]
    values_kw = _decode_values(correction)
    recycled_count = min(lines.current_interval - correction.current_interval, RING_LENGTH)
    first_interval = correction.current_interval - PAST_INTERVAL_COUNT
    values_kw[:, first_interval + np.arange(recycled_count) & RING_MASK] = 0
    counter = correction.subject.counter
    if counter == RESTORED_PAIRS:
        machine.registers["paired_epoch"] = correction.subject.number
        return
    if counter == SITE_SHARE:
        if lines.reserve_site_rows(len(correction.keys) + operation_count):
            machine.refresh_arrays()
        add_site_rows(machine.arrays, np.array(correction.keys, np.int64), values_kw)
        if correction.is_last:
            machine.registers["site_recount_number"] = 0
        return
    rows = list_counter_rows(machine, counter)
    for key, row_kw in zip(correction.keys, values_kw, strict=True):
        rows[key] += row_kw
    if correction.is_last:
        lines.set_uncounted(counter, False)
