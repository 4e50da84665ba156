"""Sends a partition on its schedule, whether or not earlier requests have been answered."""

import time
from collections.abc import Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from cerise.bench.shifts.connections import ConnectionPool, SiteConnection
from cerise.bench.shifts.histogram import BIN_COUNT, compute_bins
from cerise.bench.shifts.history import (
    KIND_BY_ACTION,
    MICROSECONDS_PER_SECOND,
    RunStart,
    compute_connection_keys,
    map_rows,
    record_answers,
)
from cerise.protocol.records import ANSWER_DTYPE, Records
from cerise.protocol.wire import SiteFrame, encode_frame

# The layout of `wire.REQUEST_RECORD`.
_WIRE_DTYPE = np.dtype(
    [
        *[("id_high", "<u8"), ("id_low", "<u8"), ("tag", "<u4"), ("power_kw", "<u4")],
        *[("start_interval", "<u4"), ("interval_count", "<u2"), ("kind", "u1")],
        ("destination", "u1"),
    ]
)
# Frames are encoded in blocks that take about 0.1 ms, so that encoding delays no send by more.
_MAX_BLOCK_MESSAGE_COUNT = 128
_MAX_BLOCK_ROW_COUNT = 2048
# A sender that is behind its schedule still reads answers this often.
_POLL_INTERVAL_SECONDS = 0.0005
# Each write hands the GIL to the spool thread and back, so writes are large and rare.
_SPOOL_WRITE_SIZE = 4 << 20


def find_message_starts(rows: Records, batch_size: int) -> NDArray[np.int64]:
    """Return the first row of each message, and `len(rows)`.

    A message is up to `batch_size` consecutive rows with the same connection and send time.
    """
    positions = np.arange(len(rows) + 1)
    if batch_size == 1:
        return positions
    is_start = np.ones(len(positions), np.bool_)
    is_start[1:-1] = (np.diff(rows["send_us"]) != 0) | (np.diff(compute_connection_keys(rows)) != 0)
    is_start |= (positions - np.maximum.accumulate(positions * is_start)) % batch_size == 0
    return positions[is_start]


def _write_chunks(file: BinaryIO, chunks: Sequence[bytes]) -> None:
    file.write(b"".join(chunks))
    file.flush()


class Sender:
    """Sends requests, and stores answers in `spool_path` until `collect_answers`."""

    def __init__(
        self,
        pool: ConnectionPool,
        connection_by_key: Mapping[int, SiteConnection],
        start: RunStart,
        spool_path: Path,
    ) -> None:
        self.lag_histogram = np.zeros(BIN_COUNT, np.int64)
        self._pool = pool
        self._connection_by_key = connection_by_key
        self._start = start
        self._start_time = time.monotonic() + start.unix_us / MICROSECONDS_PER_SECOND - time.time()
        self._unanswered_count = 0
        self._spool_paths = (spool_path, spool_path.with_suffix(".times"))
        self._spool_files = [path.open("wb") for path in self._spool_paths]
        # A write can wait for the file system's journal, which the replicas keep busy.
        self._spool_writer = ThreadPoolExecutor(1)
        self._spool_writes: list[Future[None]] = []
        self._unwritten_chunks: list[tuple[bytes, bytes]] = []
        self._unwritten_size = 0

    def get_elapsed_us(self) -> int:
        return int((time.monotonic() - self._start_time) * MICROSECONDS_PER_SECOND)

    def send_rows(self, rows: Records, message_starts: NDArray[np.int64], first_tag: int) -> None:
        """Send each message at its `send_us`. Tags count up from `first_tag`."""
        send_frame, poll_connections = self._pool.send_frame, self._pool.poll_connections
        get_time = time.monotonic
        message_count = len(message_starts) - 1
        block_size = _MAX_BLOCK_ROW_COUNT * message_count // max(1, len(rows))
        block_size = max(1, min(block_size, _MAX_BLOCK_MESSAGE_COUNT))
        poll_time = 0.0
        for first_message in range(0, message_count, block_size):
            starts = message_starts[first_message : first_message + block_size + 1]
            block = rows[starts[0] : starts[-1]]
            frames = self._encode_frames(block, starts - starts[0], first_tag + starts[0])
            heads = np.take(rows, starts[:-1])
            due_times = self._start_time + heads["send_us"] / MICROSECONDS_PER_SECOND
            keys = compute_connection_keys(heads).tolist()
            connections = map(self._connection_by_key.__getitem__, keys)
            sent_times = []
            for due_time, connection, frame in zip(
                due_times.tolist(), connections, frames, strict=True
            ):
                now = get_time()
                while now < due_time or now > poll_time:
                    poll_connections(due_time - now)
                    now = get_time()
                    poll_time = now + _POLL_INTERVAL_SECONDS
                send_frame(connection, frame)
                sent_times.append(now)
            lags_us = (np.array(sent_times) - due_times) * MICROSECONDS_PER_SECOND
            np.add.at(self.lag_histogram, compute_bins(lags_us), 1)
            self._unanswered_count += len(block)
            self._spool_answers()

    def wait_for_answers(self, timeout_seconds: float) -> None:
        """Read until every request is answered, or until `timeout_seconds` pass with no answer."""
        deadline = time.monotonic() + timeout_seconds
        while self._unanswered_count > 0 and time.monotonic() < deadline:
            self._pool.poll_connections(0.01)
            if self._spool_answers():
                deadline = time.monotonic() + timeout_seconds

    def collect_answers(self, rows: Records, first_tag: int) -> None:
        """Record in `rows` the answers received since the last call."""
        self._start_spool_write()
        while self._spool_writes:
            self._spool_writes.pop().result()
        answers = map_rows(self._spool_paths[0], ANSWER_DTYPE)
        answer_times_us = map_rows(self._spool_paths[1], np.dtype(np.int64))
        if first_tag:
            # Answers to earlier passes came too late to count, and those shifts are looked up.
            is_current = answers["tag"] >= first_tag
            answers, answer_times_us = answers[is_current], answer_times_us[is_current]
            answers["tag"] -= first_tag
        record_answers(rows, answers, answer_times_us, self._start)
        for file in self._spool_files:
            file.seek(0)
            file.truncate()
        self._unanswered_count = 0

    def close(self) -> None:
        """Delete the spool files."""
        self._spool_writer.shutdown()
        for file, path in zip(self._spool_files, self._spool_paths, strict=True):
            file.close()
            path.unlink()

    def _encode_frames(
        self, rows: Records, starts: NDArray[np.int64], first_tag: int
    ) -> list[bytes]:
        records = np.empty(len(rows), _WIRE_DTYPE)
        for field in ("id_low", "power_kw", "interval_count", "destination"):
            records[field] = rows[field]
        records["id_high"] = rows["id_high"] + self._start.id_high_offset
        records["start_interval"] = rows["start_interval"] + self._start.first_interval
        records["kind"] = KIND_BY_ACTION[rows["action"]]
        records["tag"] = np.arange(first_tag, first_tag + len(rows))
        data = records.tobytes()
        offsets = (starts * _WIRE_DTYPE.itemsize).tolist()
        kind = SiteFrame.REQUESTS
        return [encode_frame(kind, data[start:end]) for start, end in pairwise(offsets)]

    def _spool_answers(self) -> bool:
        """Move the pool's answers to the spool. Return whether there were any."""
        payloads, times = self._pool.answer_payloads, self._pool.answer_times
        if not payloads:
            return False
        counts = np.fromiter(map(len, payloads), np.int64) // ANSWER_DTYPE.itemsize
        times_us = ((np.array(times) - self._start_time) * MICROSECONDS_PER_SECOND).astype(np.int64)
        answers = b"".join(payloads)
        payloads.clear()
        times.clear()
        self._unanswered_count -= len(answers) // ANSWER_DTYPE.itemsize
        self._unwritten_chunks.append((answers, times_us.repeat(counts).tobytes()))
        self._unwritten_size += len(answers)
        if self._unwritten_size >= _SPOOL_WRITE_SIZE:
            self._start_spool_write()
        return True

    def _start_spool_write(self) -> None:
        columns = zip(*self._unwritten_chunks, strict=True)
        for file, chunks in zip(self._spool_files, columns, strict=False):
            self._spool_writes.append(self._spool_writer.submit(_write_chunks, file, chunks))
        self._unwritten_chunks, self._unwritten_size = [], 0
