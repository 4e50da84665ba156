"""Answers `accepted` when a shift's last yes vote is appended, one commit before it is applied.

The hold and every prepare are then committed. This leader checks that no earlier entry ends the
shift, and no later leader can refuse it (`kernels/inheritance.py`, journal/early-answers.md).
"""

import struct
from collections import deque
from collections.abc import Callable

from cerise.protocol.codes import Kind
from cerise.protocol.records import REQUEST_DTYPE, Records, view_records
from cerise.reservations.kernels.early_responses import (
    CHUNK_HEADER_DTYPE,
    block_shifts,
    response_on_votes,
)
from cerise.reservations.records import KEY_DTYPE, MESSAGE_DTYPE
from cerise.reservations.state.batch import Batch, Chunk
from cerise.reservations.state.deferral import MESSAGE_SIZE, get_last_kind
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.streams import Streams

# 768 KiB. With 100 shifts in unapplied entries, about one in 300 loses its early answer.
TALLY_COUNT = 2**14
_pack_header = struct.Struct("<3q2Q").pack
_NO_HEADERS = view_records(b"", CHUNK_HEADER_DTYPE)
_NO_MESSAGES = view_records(b"", MESSAGE_DTYPE)
_NO_REQUESTS = view_records(b"", REQUEST_DTYPE)
# The messages that can change a PENDING shift in its source region.
_DECIDING_KINDS = frozenset((Kind.VOTE, Kind.REVOKE, Kind.REPORT, Kind.REPORT_RELEASE))


def _continues_stream(streams: Streams, chunk: Chunk) -> bool:
    """Return False if the epochs or positions of `chunk` may reset or halt its stream."""
    _, next_sequence, received_sequence = streams.get_positions(chunk.sender)
    if chunk.messages:
        # The unapplied entries hold every message before this one.
        received_sequence = chunk.first_sequence
    return (
        chunk.epochs == streams.get_epochs(chunk.sender)
        and chunk.received_sequence <= next_sequence
        and chunk.trimmed_sequence <= received_sequence
    )


class EarlyResponses:
    """Follows the entries of one term, numbered from 1, from their proposal until they apply."""

    def __init__(self, machine: StateMachine) -> None:
        self._machine = machine
        machine.reset_tallies(TALLY_COUNT)
        self._proposed_number = self._applied_number = 0
        # The last entry that had early answers.
        self._answering_number = 0
        # There are none until this entry is applied: the last that may reset or halt a stream.
        # The first may start a rebuild, and until it commits, a successor may run release 0.2.0.
        self._suspending_number = 1
        self._blocked_keys: list[bytes | memoryview] = []
        self._hash_by_peer: dict[int, int] = {}
        # (entry number, callback) of the reads that wait for an entry.
        self._reads: deque[tuple[int, Callable[[bool], None]]] = deque()

    @property
    def has_proposed(self) -> bool:
        return self._proposed_number > 0

    def has_inherited_holds(self) -> bool:
        """Return whether an earlier leader may have answered for a shift that is not accepted."""
        if self._applied_number == 0 and len(self._machine.select_pending_shifts()) > 0:
            return True
        return self._machine.get_register("inherited_count") > 0

    def block_unit(self, unit: bytes) -> None:
        """Note that the next entry defers or resumes `unit`, outside the order of its stream."""
        if get_last_kind(unit) in _DECIDING_KINDS:
            self._blocked_keys.append(unit[-MESSAGE_SIZE:][: KEY_DTYPE.itemsize])

    def add_batch(self, batch: Batch) -> bool:
        """Take the next entry of the log. Return whether `machine.outputs` has answers to send."""
        machine = self._machine
        number = self._proposed_number = self._proposed_number + 1
        if batch.directives or self._blocked_keys:
            self._block_shifts(batch)
        headers, messages, requests = _NO_HEADERS, _NO_MESSAGES, _NO_REQUESTS
        if batch.chunks:
            headers, messages = self._join_chunks(batch)
            machine.reserve_outputs(len(messages))
        if batch.requests:
            requests = view_records(batch.requests, REQUEST_DTYPE)
        applied_number = self._applied_number
        may_response = self._suspending_number <= applied_number
        response_count = response_on_votes(
            machine.arrays, number, applied_number, may_response, headers, messages, requests
        )
        if response_count < 0:
            self._suspending_number = number
        if response_count != 0:
            self._answering_number = number
        return response_count != 0

    def finish_batch(self) -> None:
        """Note that the oldest unapplied entry has been applied, and serve the reads behind it."""
        self._applied_number += 1
        while self._reads and self._reads[0][0] <= self._applied_number:
            self._reads.popleft()[1](True)

    def wait_until_applied(self, callback: Callable[[bool], None]) -> None:
        """Call back with True once the rows show every early answer so far, or else with False."""
        if self._answering_number <= self._applied_number:
            callback(True)
        else:
            self._reads.append((self._answering_number, callback))

    def close(self) -> None:
        self._machine.reset_tallies(1)
        while self._reads:
            self._reads.popleft()[1](False)

    def _block_shifts(self, batch: Batch) -> None:
        parts, self._blocked_keys = self._blocked_keys, []
        parts += [each.keys for each in batch.directives if each.kind != Kind.RESEND_TOTALS]
        keys = view_records(b"".join(parts), KEY_DTYPE)
        block_shifts(self._machine.arrays, self._proposed_number, keys)

    def _join_chunks(self, batch: Batch) -> tuple[Records, Records]:
        """Return the headers and the messages of the chunks that belong to a running stream."""
        streams, hashes = self._machine.streams, self._hash_by_peer
        headers, parts = [], []
        for chunk in batch.chunks:
            peer = chunk.sender
            if peer in streams.halted_regions and chunk.epochs == streams.get_epochs(peer):
                continue
            if not _continues_stream(streams, chunk):
                self._suspending_number = self._proposed_number
            if chunk.messages:
                sequences = chunk.first_sequence, chunk.end_sequence
                headers.append(
                    _pack_header(peer, *sequences, hashes.get(peer, 0), chunk.running_hash)
                )
                parts.append(chunk.messages)
                hashes[peer] = chunk.running_hash
        return (
            view_records(b"".join(headers), CHUNK_HEADER_DTYPE),
            view_records(b"".join(parts), MESSAGE_DTYPE),
        )
