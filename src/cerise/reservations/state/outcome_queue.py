"""Owns the arrays of `transitions/protection.py`, which are replicated state."""

import os

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.topology import MAX_REGION_COUNT
from cerise.native.buffers import create_sparse_array
from cerise.protocol.codes import NO_REGION
from cerise.protocol.records import Records, view_bytes
from cerise.reservations.entry.layout import MAX_ENTRY_RECORD_COUNT, OPERATIONS_PER_RECORD
from cerise.reservations.table.layout import OUTCOME_DTYPE, QUEUE_HEADER_DTYPE, OutcomeQueue
from cerise.reservations.transitions.protection import index_outcomes

MIN_QUEUE_CAPACITY = 2 * OPERATIONS_PER_RECORD * MAX_ENTRY_RECORD_COUNT
# Sites whose hashes collide only wait for each other's releases.
_SITE_HASH_COUNT = 2**14


def _encode_sites_and_routes(records: Records) -> NDArray[np.bytes_]:
    keys = np.empty(len(records), [(name, OUTCOME_DTYPE[name]) for name in ("site_key", "route")])
    keys["site_key"], keys["route"] = records["site_key"], records["route"]
    return keys.view(f"S{keys.itemsize}")


def mark_unprotected_rows(rows: Records, outcomes: Records) -> NDArray[np.bool_]:
    """Return which of the region's own revoked `rows` one of `outcomes` may stand for."""
    is_marked = np.isin(rows["id_low"], outcomes["id_low"])
    merged = outcomes.compress(outcomes["id_high"] == 0)
    if len(merged) > 0:
        merged = merged.take(np.argsort(_encode_sites_and_routes(merged)))
        merged_keys, keys = _encode_sites_and_routes(merged), _encode_sites_and_routes(rows)
        indexes = np.searchsorted(merged_keys, keys).clip(max=len(merged) - 1)
        is_later = rows["ended_timestamp"].astype(np.int64) > merged["previous_timestamp"][indexes]
        is_marked |= (merged_keys[indexes] == keys) & is_later
    return is_marked


class QueueImage(msgspec.Struct, frozen=True, array_like=True):
    """The queue in a snapshot."""

    outcomes: bytes = b""
    applied_sequences: tuple[int, ...] = (0,) * MAX_REGION_COUNT


class UnprotectedOutcomes:
    """`queue` is replaced when it is full."""

    def __init__(self, image: QueueImage | None = None) -> None:
        image = image or QueueImage()
        self._applied_sequences = np.array(image.applied_sequences, np.int64)
        self._responsive_peers = np.full(MAX_REGION_COUNT, NO_REGION, np.uint8)
        self._blocking_sweeps = np.zeros(_SITE_HASH_COUNT, np.int64)
        self._header = np.zeros(1, QUEUE_HEADER_DTYPE)
        # Access by index is several times faster than by name.
        self._header_values = self._header.view(np.int64).data
        # A secret seed keeps a site from choosing IDs that share a bucket.
        self._header["hash_seed"] = int.from_bytes(os.urandom(8)) >> 1
        self._allocate_queue(np.frombuffer(image.outcomes, OUTCOME_DTYPE), 0)

    @property
    def is_empty(self) -> bool:
        return self._header_values[0] == self._header_values[1]

    @property
    def release_count(self) -> int:
        return self._header_values[2]

    @property
    def sweep_count(self) -> int:
        return self._header_values[4]

    def list_outcomes(self) -> Records:
        outcomes = self.queue.outcomes[self._header_values[0] : self._header_values[1]]
        return outcomes.compress(outcomes["status"] != 0)

    def grow_queue(self, outcome_count: int) -> None:
        """Replace `queue` by one with room for `outcome_count` more outcomes."""
        self._allocate_queue(self.list_outcomes(), outcome_count)

    def get_applied_sequence(self, peer: int) -> int:
        sequence: int = self._applied_sequences.item(peer)
        return sequence

    def create_image(self) -> QueueImage:
        outcomes = bytes(view_bytes(self.list_outcomes()))
        return QueueImage(outcomes, tuple(self._applied_sequences.tolist()))

    def _allocate_queue(self, outcomes: Records, spare_count: int) -> None:
        required_count = max(2 * (len(outcomes) + spare_count), MIN_QUEUE_CAPACITY)
        capacity = 1 << (required_count - 1).bit_length()
        self._header["first_index"], self._header["end_index"] = 0, len(outcomes)
        self._header["release_count"] = np.count_nonzero(outcomes["is_release"])
        self.queue = OutcomeQueue(
            self._header,
            create_sparse_array(capacity, OUTCOME_DTYPE),
            np.full(capacity, -1, np.int32),
            np.empty(capacity, np.int32),
            self._blocking_sweeps,
            self._applied_sequences,
            self._responsive_peers,
        )
        view_bytes(self.queue.outcomes[: len(outcomes)])[:] = view_bytes(outcomes)
        index_outcomes(self.queue)
