"""The history of a run: one row for each request, with the answer that its client saw.

A history is split into partitions, one for each load generator. A partition is sorted by send time
and holds every request of its shifts. Times are microseconds since the run started, and interval 0
is the first that starts after the run does.
"""

import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from enum import IntEnum, IntFlag
from pathlib import Path
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.protocol.codes import (
    INTERVAL_SECONDS,
    SITE_INDEX_BITS,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.records import Records

MICROSECONDS_PER_SECOND = 1_000_000
INTERVAL_US = INTERVAL_SECONDS * MICROSECONDS_PER_SECOND
NO_ANSWER = 0
NEVER_US = np.iinfo(np.int64).max
_CHUNK_ROW_COUNT = 1 << 20


class Action(IntEnum):
    """Why a request was sent. RETRY repeats a reservation; LOOKUP follows the measured run."""

    RESERVE = 0
    CANCEL = 1
    RETRY = 2
    LOOKUP = 3


class AnswerError(IntFlag):
    """Defects of the answers to one request."""

    MISMATCHED = 1
    DUPLICATE = 2


KIND_BY_ACTION = np.array([Kind.RESERVE, Kind.CANCEL, Kind.RESERVE, Kind.LOOKUP], np.uint8)

REQUEST_DTYPE = np.dtype(
    [
        ("send_us", "<i8"),
        ("answer_us", "<i8"),
        # The UUIDv7, with a timestamp relative to the start of the run.
        ("id_high", "<u8"),
        ("id_low", "<u8"),
        ("request_index", "<i8"),
        # The partition's row of the RESERVE that defines this request's shift.
        ("shift_row", "<u4"),
        ("site_key", "<u4"),
        ("power_kw", "<u4"),
        ("start_interval", "<i4"),
        ("limiting_interval", "<i4"),
        ("free_kw", "<u4"),
        ("interval_count", "<u2"),
        ("source", "u1"),
        ("destination", "u1"),
        ("action", "u1"),
        ("status", "u1"),
        ("reason", "u1"),
        ("limiting_direction", "u1"),
        ("errors", "u1"),
        ("route", "u1", (MAX_ROUTE_LENGTH,)),
    ],
    align=True,
)


@dataclass(frozen=True)
class RunStart:
    """Converts a history's relative values to those on the wire."""

    unix_us: int

    @property
    def first_interval(self) -> int:
        return self.unix_us // INTERVAL_US + 1

    @property
    def id_high_offset(self) -> np.uint64:
        return np.uint64(self.unix_us // 1000 << 16)


def take_rows(rows: Records, indexes: NDArray[np.integer]) -> Records:
    """Return `rows[indexes]`. `np.take` copies whole rows, several times faster than indexing."""
    return np.take(rows, indexes)


def assign_shift_ids(partition: Records) -> None:
    """Give each shift a random UUIDv7 that is dated at the send time of its RESERVE."""
    generator = np.random.default_rng()
    shift_rows = partition["shift_row"]
    random_bits = generator.integers(0, 2**62, len(partition), dtype=np.uint64)
    partition["id_low"] = (random_bits | np.uint64(2 << 62))[shift_rows]
    suffixes = generator.integers(7 << 12, 8 << 12, len(partition))
    partition["id_high"] = (partition["send_us"] // 1000 << 16 | suffixes)[shift_rows]


def compute_connection_keys(rows: Records) -> NDArray[np.int64]:
    """Return `site_key << 8 | source`: a site has one connection for each source region."""
    keys: NDArray[np.int64] = rows["site_key"].astype(np.int64) << 8 | rows["source"]
    return keys


def compute_site_keys(site_indexes: NDArray[np.int64], operator_count: int) -> NDArray[np.int64]:
    """Return the keys of generated sites, which are spread evenly over the operators."""
    # A prime block size decorrelates the operator from the site's region and load generator.
    return (site_indexes // 7 % operator_count) << SITE_INDEX_BITS | site_indexes


def has_final_answer(rows: Records) -> NDArray[np.bool_]:
    """Return which requests were answered with the state of a decided shift."""
    is_final = np.zeros(256, np.bool_)
    is_final[[Status.ACCEPTED, Status.REFUSED, Status.CANCELLED, Status.REVOKED]] = True
    result: NDArray[np.bool_] = is_final[rows["status"]]
    return result


def is_not_found(rows: Records) -> NDArray[np.bool_]:
    """Return which answers state that the source region has no such shift."""
    result: NDArray[np.bool_] = (rows["reason"] == Reason.NOT_FOUND) | (
        rows["status"] == Status.FORGOTTEN
    )
    return result


def record_answers(
    partition: Records, answers: Records, answer_times_us: NDArray[np.int64], start: RunStart
) -> None:
    """Store ANSWER_DTYPE `answers`, whose tags are rows of `partition`, and flag wrong ones."""
    for offset in range(0, len(answers), _CHUNK_ROW_COUNT):
        chunk = answers[offset : offset + _CHUNK_ROW_COUNT]
        tags = np.minimum(chunk["tag"], len(partition) - 1).astype(np.int64)
        rows = take_rows(partition, tags)
        is_mismatched = (
            (chunk["tag"] != tags)
            | (chunk["id_high"] != rows["id_high"] + start.id_high_offset)
            | (chunk["id_low"] != rows["id_low"])
        )
        is_mismatched |= (chunk["status"] == Status.ACCEPTED) & (
            (chunk["start_interval"] != rows["start_interval"] + start.first_interval)
            | np.logical_or.reduce(
                [
                    chunk[field] != rows[field]
                    for field in ("site_key", "power_kw", "interval_count", "destination")
                ]
            )
        )
        first_tag = tags.min()
        is_duplicate = (rows["status"] != NO_ANSWER) | (
            np.bincount(tags - first_tag)[tags - first_tag] > 1
        )
        rows["answer_us"] = answer_times_us[offset : offset + _CHUNK_ROW_COUNT]
        rows["limiting_interval"] = (
            chunk["limiting_interval"].astype(np.int64) - start.first_interval
        )
        for field in ("status", "reason", "limiting_direction", "free_kw", "route"):
            rows[field] = chunk[field]
        np.put(partition, tags, rows)
        partition["errors"][tags[is_mismatched]] |= np.uint8(AnswerError.MISMATCHED)
        partition["errors"][tags[is_duplicate]] |= np.uint8(AnswerError.DUPLICATE)


def save_partition(path: Path, partition: Records) -> None:
    """Write the rows and sync them, so that no write-back competes with the replicas' logs."""
    with path.open("wb") as file:
        partition.tofile(file)
        os.fsync(file.fileno())


def map_rows(path: Path, dtype: np.dtype[np.generic], mode: Literal["r", "r+"] = "r") -> Records:
    """Map a file of fixed-width rows, which may be empty."""
    return np.asarray(np.memmap(path, dtype, mode)) if path.stat().st_size else np.zeros(0, dtype)


def iterate_in_time_order(
    time_columns: Sequence[NDArray[np.int64]],
) -> Iterator[tuple[list[slice], NDArray[np.intp]]]:
    """Merge sorted `time_columns` in bounded memory.

    Yields one slice of each column, and the permutation that sorts their concatenation.
    """
    step = max(1, _CHUNK_ROW_COUNT // len(time_columns))
    starts = [0] * len(time_columns)
    while any(start < len(column) for start, column in zip(starts, time_columns, strict=True)):
        windows = [
            column[start : start + step] for start, column in zip(starts, time_columns, strict=True)
        ]
        end_us = min((window[-1] for window in windows if len(window) == step), default=NEVER_US)
        windows = [window[: np.searchsorted(window, end_us, "right")] for window in windows]
        slices = [
            slice(start, start + len(window)) for start, window in zip(starts, windows, strict=True)
        ]
        yield slices, np.argsort(np.concatenate(windows), kind="stable")
        starts = [each.stop for each in slices]
