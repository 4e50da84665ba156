"""Creates, checks, loads and stores the hints that `capacity/hints.py` describes."""

from collections.abc import Iterable, Mapping

import numpy as np
from numpy.typing import NDArray

from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.native.buffers import copy_to_array
from cerise.protocol.codes import MAX_POWER_KW
from cerise.protocol.hints import OMITTED_SITE_KEY, RUN_DTYPE, SITE_RANGE_DTYPE
from cerise.protocol.records import view_bytes
from cerise.protocol.site_peaks import PEAK_RANGE_COUNT, encode_peaks
from cerise.reservations.capacity import received_hints
from cerise.reservations.capacity.hints import MAX_RUN_COUNT, encode_runs
from cerise.reservations.capacity.row_peaks import measure_row_peaks
from cerise.reservations.capacity.site_hints import MAX_SITE_RANGE_COUNT, encode_site_ranges
from cerise.reservations.capacity.site_usage import count_rows_by_direction, count_site_rows
from cerise.reservations.table.layout import RING_LENGTH, CapacityLedger, Hints, State

_FIRST_RUN_LENGTH_FORMAT = 4
# In rows of an operator or site: what a group of hints may cost, and a hint's cost without them.
_MAX_GROUP_COST = 320
_HINT_COST = 10
# Reading this many rows of site usage takes about a millisecond.
_PEAK_SLICE_COUNT = 2048
# What a region sends while it votes no to every shift.
CLOSED_HINT = np.zeros(1, RUN_DTYPE).tobytes()
_NO_PEAKS = np.empty(0, np.int32)


class SitePeaks:
    """The maximum of each row of site usage, if there are too many rows to read for each hint."""

    def __init__(self) -> None:
        self.peaks_kw = _NO_PEAKS
        self._next_index = 0

    def refresh_slice(self, ledger: CapacityLedger) -> None:
        """Read the rows whose turn it is. A new row has the peak 0 until then."""
        count = count_site_rows(ledger)
        if count <= _PEAK_SLICE_COUNT:
            self.peaks_kw = _NO_PEAKS
            return
        self.peaks_kw = np.pad(self.peaks_kw[:count], (0, max(count - len(self.peaks_kw), 0)))
        start = self._next_index if self._next_index < count else 0
        self._next_index = end = min(start + _PEAK_SLICE_COUNT, count)
        self.peaks_kw[start:end] = ledger.site_kw[start:end].max(axis=1)


def create_hints(direction_count: int) -> Hints:
    """Return hints that limit nothing."""
    return Hints(
        np.full((direction_count, RING_LENGTH), MAX_POWER_KW, np.int32),
        np.zeros((direction_count, MAX_OPERATOR_COUNT), np.bool_),
        np.empty((direction_count, MAX_OPERATOR_COUNT, RING_LENGTH), np.int32),
        # `subtract_site_hold` splits ranges.
        np.empty((direction_count, 2 * MAX_SITE_RANGE_COUNT), SITE_RANGE_DTYPE),
        np.zeros(direction_count, np.int64),
    )


def encode_hints(
    state: State,
    directions: Iterable[int],
    operator_count: int,
    site_peaks_kw: NDArray[np.int32] = _NO_PEAKS,
) -> dict[int, bytes]:
    """Return the hint of each of the owned `directions`. See SitePeaks for `site_peaks_kw`."""
    runs = np.empty(MAX_RUN_COUNT, RUN_DTYPE)
    hints = {}
    for direction in directions:
        hints[direction] = runs[: encode_runs(state, direction, operator_count, runs)].tobytes()
        if ranges := _encode_site_part(state, direction, site_peaks_kw):
            hints[direction] += received_hints.SEPARATOR + ranges
    return hints


def _encode_site_part(state: State, direction: int, recent_kw: NDArray[np.int32]) -> bytes:
    """Return the site ranges, with the table of `protocol/site_peaks.py` if some are omitted."""
    if (row_count := count_site_rows(state.ledger)) == 0:
        return b""
    peaks_kw, site_keys = np.zeros(row_count, np.int32), np.empty(row_count, np.int64)
    measure_row_peaks(state, direction, recent_kw, peaks_kw, site_keys)
    has_table = applies_version_7_rules(state.registers[0]["entry_version"])
    ranges = np.empty(MAX_SITE_RANGE_COUNT - has_table * PEAK_RANGE_COUNT, SITE_RANGE_DTYPE)
    ranges = ranges[: encode_site_ranges(state, direction, ranges, peaks_kw)]
    if len(ranges) == 0 or (omission := ranges[-1])["site_key"] != OMITTED_SITE_KEY:
        return ranges.tobytes()
    if omission["allowed_kw"] == MAX_POWER_KW:
        omission["allowed_kw"] = peaks_kw.max()
    rows = np.flatnonzero(peaks_kw)
    table = encode_peaks(site_keys[rows], peaks_kw[rows], int(omission["allowed_kw"]))
    return b"".join(part.tobytes() for part in (ranges[:-1], table, ranges[-1:]))


def group_counters(
    ledger: CapacityLedger, counters: Iterable[int], operator_count: int
) -> list[list[int]]:
    """Split the owned `counters` into groups whose hints take about a millisecond to encode.

    Interfaces come first, so whoever has the hints of a region's lines has theirs too.
    """
    site_counts = count_rows_by_direction(ledger)
    groups: list[list[int]] = []
    group_cost = _MAX_GROUP_COST
    for counter in sorted(counters, reverse=True):
        cost = _HINT_COST + operator_count + site_counts[counter]
        group_cost += cost
        if group_cost > _MAX_GROUP_COST:
            groups.append([])
            group_cost = cost
        groups[-1].append(counter)
    return groups


def is_valid_hint(hint: bytes, format_version: int = MIN_CLUSTER_VERSION) -> bool:
    return received_hints.is_valid_hint(copy_to_array(hint), format_version)


def load_hints(hints: Hints, encoded: Mapping[int, bytes], format_version: int) -> None:
    for direction, hint in encoded.items():
        if format_version >= _FIRST_RUN_LENGTH_FORMAT:
            received_hints.load_hint(hints, direction, copy_to_array(hint), format_version)
        elif direction < len(hints.free_kw):
            hints.free_kw[direction] = np.frombuffer(hint, "<i4")


def load_site_ranges(hints: Hints, direction: int, ranges: bytes) -> None:
    view_bytes(hints.site_ranges[direction])[: len(ranges)] = ranges
    hints.site_range_counts[direction] = len(ranges) // SITE_RANGE_DTYPE.itemsize


def dump_site_ranges(hints: Hints) -> dict[int, bytes]:
    """Return the site ranges of each direction that has any."""
    return {
        direction: hints.site_ranges[direction, :count].tobytes()
        for direction, count in enumerate(hints.site_range_counts.tolist())
        if count > 0
    }


def dump_allowances(hints: Hints) -> bytes:
    """Return `has_allowance`, followed by the rows of `allowed_kw` that it selects."""
    return hints.has_allowance.tobytes() + hints.allowed_kw[hints.has_allowance].tobytes()


def load_allowances(hints: Hints, dump: bytes) -> None:
    """Reverse `dump_allowances`. A snapshot before version 4 has an empty `dump`."""
    if dump:
        flag_count = hints.has_allowance.size
        view_bytes(hints.has_allowance.reshape(-1))[:] = dump[:flag_count]
        rows = np.frombuffer(dump[flag_count:], "<i4").reshape(-1, RING_LENGTH)
        hints.allowed_kw[hints.has_allowance] = rows
