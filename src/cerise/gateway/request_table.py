"""The unanswered requests of a gateway, in flat arrays.

Requests get consecutive sequence numbers. The low 32 bits are the tag that the leader echoes, and
the lowest bits are the slot in a ring, so a batch is one slice and an answer needs no search.
"""

import functools
import secrets

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import Reason, Status
from cerise.protocol.records import (
    ANSWER_DTYPE,
    OPERATION_DTYPE,
    Records,
    create_answers,
    view_prefixes,
)
from cerise.protocol.wire import REQUEST_RECORD

Slots = NDArray[np.int64]

CAPACITY = 1 << 18
_SLOT_MASK = CAPACITY - 1
_TAG_MASK = (1 << 32) - 1
_FREE = -1
_REQUEST_BYTES = np.dtype((np.void, REQUEST_RECORD.size))
# Where each 32-bit word of a request goes in its answer. Only the tag moves.
_ANSWER_WORD_INDEXES = (0, 1, 2, 3, 8, 5, 6, 7)
_ANSWER_WORD_COUNT = ANSWER_DTYPE.itemsize // 4


def create_rejections(requests: bytes, site_key: int, region_index: int, reason: Reason) -> bytes:
    """Return the REJECTED answers to REQUEST_RECORDs that were never stored.

    It avoids NumPy's cost per call, because shedding one request must be cheaper than serving it.
    """
    answers = bytearray(
        _get_rejection_template(site_key, region_index, reason)
        * (len(requests) // REQUEST_RECORD.size)
    )
    answer_words, request_words = memoryview(answers).cast("I"), memoryview(requests).cast("I")
    for request_index, answer_index in enumerate(_ANSWER_WORD_INDEXES):
        answer_words[answer_index::_ANSWER_WORD_COUNT] = request_words[
            request_index :: len(_ANSWER_WORD_INDEXES)
        ]
    return bytes(answers)


@functools.lru_cache(maxsize=16_384)
def _get_rejection_template(site_key: int, region_index: int, reason: Reason) -> bytes:
    answer = create_answers(np.zeros(1, OPERATION_DTYPE), region_index, Status.REJECTED, reason)
    answer["site_key"] = site_key
    return answer.tobytes()


class RequestTable:
    """Holds the sequence numbers from `start_sequence` to `end_sequence`, some already released."""

    def __init__(self) -> None:
        # A random start keeps answers to this gateway's previous process from matching.
        self.start_sequence = self.end_sequence = secrets.randbits(32)
        self.operations = np.zeros(CAPACITY, OPERATION_DTYPE)
        # The low 32 bits of a sender ID are its site key.
        self.sender_ids = np.zeros(CAPACITY, np.int64)
        self.client_tags = np.zeros(CAPACITY, np.uint32)
        self.arrival_times = np.zeros(CAPACITY, np.float64)
        self._live_tags = np.full(CAPACITY, _FREE, np.int64)
        # These two apply only while their tag is the slot's live tag, so reuse needs no reset.
        self._resent_tags = np.full(CAPACITY, _FREE, np.int64)
        self._cancelling_answers = np.zeros(CAPACITY, ANSWER_DTYPE)
        self._answer_indexes = np.zeros(CAPACITY, np.int32)
        self._requests = view_prefixes(self.operations, _REQUEST_BYTES)
        self._site_keys = self.operations["site_key"]
        self._tags = self.operations["tag"]
        self._low_ids = self.operations["id_low"]

    def append_requests(
        self, requests: bytes, sender_ids: list[int] | Slots, now: float
    ) -> Records:
        """Store REQUEST_RECORDs and return them as operations.

        At least twice their number of slots must be unused, since a batch never wraps.
        """
        count = len(sender_ids)
        start = self.end_sequence & _SLOT_MASK
        if start + count > CAPACITY:
            self.end_sequence += CAPACITY - start
            start = 0
        slots = slice(start, start + count)
        first_tag = self.end_sequence & _TAG_MASK
        self.end_sequence += count
        self._requests[slots] = np.frombuffer(requests, _REQUEST_BYTES)
        self.sender_ids[slots] = sender_ids
        # The client's tag occupies the bytes of the site key, so a client cannot name a site.
        self.client_tags[slots] = self._site_keys[slots]
        self._site_keys[slots] = self.sender_ids[slots]
        self._tags[slots] = self._live_tags[slots] = np.arange(first_tag, first_tag + count)
        self.arrival_times[slots] = now
        return self.operations[slots]

    def match_answers(self, answers: Records) -> tuple[Records, Slots]:
        """Return the answers that belong to unanswered requests, and those requests' slots."""
        tags = answers["tag"].astype(np.int64)
        slots = tags & _SLOT_MASK
        matches = (self._live_tags[slots] == tags) & (self._low_ids[slots] == answers["id_low"])
        if np.count_nonzero(matches) == len(slots):
            return answers, slots
        return answers.compress(matches), slots[matches]

    def drop_duplicates(self, answers: Records, slots: Slots) -> tuple[Records, Slots]:
        """Keep one answer for each slot."""
        indexes = np.arange(len(slots))
        self._answer_indexes[slots] = indexes
        is_kept = self._answer_indexes[slots] == indexes
        if np.count_nonzero(is_kept) == len(slots):
            return answers, slots
        return answers.compress(is_kept), slots[is_kept]

    def release_slots(self, slots: Slots) -> None:
        """Record that the requests in `slots` are answered."""
        self._live_tags[slots] = _FREE

    def find_live_slots(self, start_sequence: int, end_sequence: int) -> Slots:
        """Return the slots of the unanswered requests in a range of sequence numbers."""
        return self.find_slots_by_tag(np.arange(start_sequence, end_sequence) & _TAG_MASK)

    def find_slots_by_tag(self, tags: Slots) -> Slots:
        """Return the slots of the unanswered requests among `tags`."""
        slots = tags & _SLOT_MASK
        return slots[self._live_tags[slots] == tags]  # type: ignore[no-any-return]

    def get_tags(self, slots: Slots) -> Slots:
        """Return the tags of the unanswered requests in `slots`."""
        return self._live_tags[slots]

    def mark_resent(self, slots: Slots) -> None:
        """Record that more than one copy of these requests is sent."""
        self._resent_tags[slots] = self._live_tags[slots]

    def is_resent(self, slots: Slots) -> NDArray[np.bool_]:
        """Return for each slot whether `mark_resent` was called for its request."""
        return self._resent_tags[slots] == self._live_tags[slots]  # type: ignore[no-any-return]

    def store_cancelling(self, answers: Records, slots: Slots) -> None:
        """Keep CANCELLING answers, in case no final answer arrives in time."""
        self._cancelling_answers.put(slots, answers)

    def find_cancelling(self, slots: Slots) -> tuple[Records, NDArray[np.bool_]]:
        """Return each slot's stored answer, and whether that belongs to its unanswered request."""
        stored = self._cancelling_answers.take(slots)
        is_current = stored["tag"] == self._live_tags[slots]
        return stored, is_current & (stored["status"] == Status.CANCELLING)
