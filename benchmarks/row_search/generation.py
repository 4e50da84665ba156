"""Writes the sealed files of the busiest region after some hours of default traffic.

A shift is a function of its number, so no table of them is needed. The last hour goes through real
seals and merges. Earlier hours are written directly, as the files that merges would have left.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

import numpy as np

from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, TIMESTAMP_COUNTER_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.records import ROW_DTYPE, TOTAL_MESSAGE_DTYPE, join_rows
from cerise.reservations.store import compaction
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.file_set import FileSet
from cerise.reservations.store.maintenance import Maintenance
from cerise.reservations.store.retention import StoreTimes
from cerise.reservations.store.row_files import encode_rows
from cerise.reservations.store.sealed_file import FileWriter, SealedFile
from cerise.reservations.store.sealing import seal_table
from cerise.reservations.store.shift_store import FrozenTable
from cerise.reservations.store.table_pool import create_table
from cerise.reservations.store.totals import TableRecords

# The new shifts a second of the busiest region, at 25,000 requests a second in the alliance.
FULL_RATE = 13_000
START_MS = 6_000_000 * INTERVAL_MS
HOUR_MS = 3_600_000
HORIZON_MS = 48 * HOUR_MS
_SNAPSHOT_MS = 5000
# Of every 5 shifts, the first two are cancelled, at any age within the horizon.
_PERIOD, _CANCELLED_COUNT = 5, 2
# Those and the third end over 3 hours after their ID. The others start within this many intervals.
_SHORT_LEAD_COUNT = 12
_BLOCK_ROW_COUNT = 65_536


@dataclass(frozen=True)
class History:
    """With a `rate` below FULL_RATE, files have fewer rows in proportion, and are as many."""

    duration_ms: int
    rate: int

    def count_shifts(self, elapsed_ms: int) -> int:
        return elapsed_ms * self.rate // 1000

    def create_rows(self, numbers: Records) -> Records:
        """Return the shifts as accepted. They are in key order if `numbers` ascend."""
        rows, numbers = np.zeros(len(numbers), ROW_DTYPE), numbers.astype(np.uint64)
        times_ms = START_MS + numbers * 1000 // self.rate
        digests = (numbers + 1) * np.uint64(0x9E3779B97F4A7C15)
        digests = (digests ^ digests >> 29) * np.uint64(0xBF58476D1CE4E5B9)
        rows["id_high"] = times_ms << 16 | 0x7000 | (numbers * 1000 % self.rate // 1000 & 0xFFF)
        rows["id_low"] = digests | 2**63
        rows["site_key"] = (digests >> 8) % 14 << SITE_INDEX_BITS | (digests >> 16) % 643
        rows["power_kw"], rows["interval_count"] = 1 + (digests >> 24) % 40, 1 + digests % 12
        is_long = numbers % _PERIOD <= _CANCELLED_COUNT
        leads = np.where(is_long, 40 + (digests >> 32) % 500, (digests >> 32) % _SHORT_LEAD_COUNT)
        rows["start_interval"] = times_ms // INTERVAL_MS + 6 + leads
        rows["route"], rows["status"], rows["gateway_index"] = 255, Status.ACCEPTED, 255
        rows["route"][:, 0] = 0
        rows["decided_timestamp"] = (times_ms << TIMESTAMP_COUNTER_BITS) + numbers % 1000 + 1
        return rows

    def draw_cancelled_numbers(self, start_ms: int, end_ms: int) -> Records:
        """Return the shifts that are cancelled in that time. Some repeat those of other times."""
        first, end = (self.count_shifts(max(x, 0)) for x in (start_ms - HORIZON_MS, start_ms))
        count = self.count_shifts(end_ms - start_ms) * _CANCELLED_COUNT // _PERIOD * (end > first)
        generator = np.random.default_rng(start_ms)
        periods = generator.integers(first // _PERIOD, max(end // _PERIOD, 1), count)
        return np.unique(periods * _PERIOD + generator.integers(0, _CANCELLED_COUNT, count))

    def create_cancelled_rows(self, numbers: Records, start_ms: int, end_ms: int) -> Records:
        rows = self.create_rows(numbers)
        times_ms = START_MS + start_ms + rows["id_low"] % (end_ms - start_ms)
        rows["status"] = Status.CANCELLED
        rows["ended_timestamp"] = (times_ms << TIMESTAMP_COUNTER_BITS) + 2000
        return rows

    def draw_standing_numbers(self, count: int) -> Records:
        """Return shifts within the horizon that were never cancelled."""
        first = self.count_shifts(max(self.duration_ms - HORIZON_MS, 0)) // _PERIOD
        end = self.count_shifts(self.duration_ms) // _PERIOD
        return np.random.default_rng(0).integers(first, end, count) * _PERIOD + _CANCELLED_COUNT

    def get_times(self, elapsed_ms: int) -> StoreTimes:
        time_ms = START_MS + elapsed_ms
        floor_interval = time_ms // INTERVAL_MS - 7 * 288
        timestamp = time_ms << TIMESTAMP_COUNTER_BITS
        return StoreTimes(timestamp, time_ms, time_ms - 60_000, time_ms - HOUR_MS, floor_interval)

    def scale_merge_limits(self) -> None:
        for category in ("accepted", "overlay"):
            file_count, _ = compaction.MERGE_LIMITS[category]
            compaction.MERGE_LIMITS[category] = file_count, 2**23 * self.rate // FULL_RATE


def _split_numbers(numbers: Records) -> Iterator[Records]:
    return (numbers[x : x + _BLOCK_ROW_COUNT] for x in range(0, len(numbers), _BLOCK_ROW_COUNT))


def _write_period(
    history: History, storage: DirectoryStorage, start_ms: int, end_ms: int
) -> list[SealedFile]:
    numbers = np.arange(history.count_shifts(start_ms), history.count_shifts(end_ms))
    is_long, timestamp = numbers % _PERIOD <= _CANCELLED_COUNT, history.get_times(end_ms).timestamp
    writer = FileWriter(storage)
    for part in (numbers[is_long], numbers[~is_long]):
        blocks = map(history.create_rows, _split_numbers(part))
        writer.write_file("accepted", encode_rows(blocks, 0, "accepted"), timestamp)
    blocks = (
        history.create_cancelled_rows(part, start_ms, end_ms)
        for part in _split_numbers(history.draw_cancelled_numbers(start_ms, end_ms))
    )
    writer.write_file("overlay", encode_rows(blocks, 0, "overlay"), timestamp)
    return writer.files


def write_history(history: History, directory: Path, thread_count: int) -> FileSet:
    history.scale_merge_limits()
    storage, recent_ms = (
        DirectoryStorage(directory, directory / "index"),
        max(history.duration_ms - HOUR_MS, 0),
    )
    # Each kind of file then has 6 to 9 million rows at the full rate.
    bounds_ms = [*range(0, recent_ms, HOUR_MS // 3), recent_ms]
    with ThreadPoolExecutor(thread_count) as executor:
        parts = executor.map(lambda x: _write_period(history, storage, *x), pairwise(bounds_ms))
        file_set = FileSet([file for part in parts for file in part])
    maintenance, changes = Maintenance(storage, 0), []
    no_rows, no_messages = np.empty(0, ROW_DTYPE), np.empty(0, TOTAL_MESSAGE_DTYPE)
    for start_ms, end_ms in pairwise(range(recent_ms, history.duration_ms + 1, _SNAPSHOT_MS)):
        numbers = np.arange(history.count_shifts(start_ms), history.count_shifts(end_ms))
        cancelled = history.draw_cancelled_numbers(start_ms, end_ms)
        rows = join_rows(
            [
                history.create_rows(numbers),
                history.create_cancelled_rows(cancelled, start_ms, end_ms),
            ]
        )
        after_timestamp, times = history.get_times(start_ms).timestamp, history.get_times(end_ms)
        records = TableRecords(after_timestamp, rows, no_rows, no_messages, no_rows)
        previous, table = file_set, FrozenTable(records, create_table(1), 0, True)
        file_set = seal_table(storage, previous, changes, table, 0, times)
        for file in set(previous.files).difference(file_set.files):
            storage.delete_file(file.name)
        changes = maintenance.run_once(file_set, times) if end_ms < history.duration_ms else []
    return file_set
