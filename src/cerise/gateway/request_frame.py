"""The frames of requests that a gateway has admitted, and their senders.

Requests get consecutive tags, which the leader echoes. A lone request is handled as bytes, because
one NumPy call costs as much as its whole path. Batches are handled as arrays of 32-bit words.
"""

import functools
import math
import struct
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import SITE_INDEX_BITS, Reason, Status
from cerise.protocol.overload import KIND_OFFSET, PAUSE_FIELD, PAUSE_OFFSET, copy_answer
from cerise.protocol.records import REQUEST_DTYPE, create_answers
from cerise.protocol.wire import ANSWER_RECORD, ANSWER_TAG_WORD, REQUEST_RECORD, REQUEST_TAG_WORD

FORWARDED_SIZE = REQUEST_DTYPE.itemsize
ID_SIZE = 16
# The start of a forwarded request: ID, site key, the plain fields and the gateway's tag. The
# replica sets the two bytes after those, and the options of a flexible request follow.
_FORWARDED_PREFIX = struct.Struct("<16sI12sI2x")
_FORWARDED_RECORD = struct.Struct(
    f"{_FORWARDED_PREFIX.format}{FORWARDED_SIZE - _FORWARDED_PREFIX.size}s"
)
_OPTIONS_OFFSET = _FORWARDED_PREFIX.size
_FIELDS_OFFSET = 4 * REQUEST_TAG_WORD + 4
_PLAIN_SIZE = REQUEST_RECORD.size
_ANSWER_TAG_OFFSET = 4 * ANSWER_TAG_WORD
_ANSWER_WORD_COUNT = ANSWER_RECORD.size // 4


class Sender:
    """A connection, or one HTTP request, whose requests act as `site_key`."""

    __slots__ = (
        "open_count",
        "operator_index",
        "pause_end_time",
        "pause_priority",
        "pause_start_time",
        "quiet_start_time",
        "receive_answers",
        "send_receipt",
        "site_key",
        "suspend_reading",
    )

    def __init__(self, site_key: int, receive_answers: Callable[[bytes], None]) -> None:
        self.site_key = site_key
        self.operator_index = site_key >> SITE_INDEX_BITS
        self.receive_answers = receive_answers
        self.send_receipt: Callable[[], None] | None = None
        # Stops reading from the connection for this many seconds.
        self.suspend_reading: Callable[[float], None] | None = None
        self.pause_start_time = self.pause_end_time = -math.inf
        # The highest `admission.Priority` that the pause covers.
        self.pause_priority = 0
        self.open_count = 0
        # When the sender last got an answer or a receipt, or had no unanswered request.
        self.quiet_start_time = 0.0


class RequestFrame(msgspec.Struct, eq=False, gc=False):
    """Requests as the client sent them, whose tags at the leader start at `first_tag`."""

    sender: Sender
    records: bytes
    record_size: int
    first_tag: int
    open_count: int
    arrival_time: float
    # The number of leaders that the frame was sent to.
    send_count: int = 0

    @property
    def tags(self) -> range:
        return range(self.first_tag, self.first_tag + len(self.records) // self.record_size)

    def get_record(self, tag: int) -> bytes:
        start = (tag - self.first_tag) * self.record_size
        return self.records[start : start + self.record_size]

    def get_kind(self, tag: int) -> int:
        return self.get_record(tag)[KIND_OFFSET]

    def encode_request(self, tag: int) -> bytes:
        """Return one request for the leader."""
        frame = RequestFrame(self.sender, self.get_record(tag), self.record_size, tag, 1, 0.0)
        return frame.encode_requests()

    def encode_requests(self) -> bytes:
        """Return the requests for the leader. The site key replaces the client's tag."""
        if len(self.records) == self.record_size:
            record = self.records
            return _FORWARDED_RECORD.pack(
                record,
                self.sender.site_key,
                record[_FIELDS_OFFSET:],
                self.first_tag,
                record[_OPTIONS_OFFSET:],
            )
        words = self._view_words()
        forwarded = np.zeros((len(words), FORWARDED_SIZE // 4), np.uint32)
        forwarded[:, : words.shape[1]] = words
        forwarded[:, REQUEST_TAG_WORD] = self.sender.site_key
        forwarded[:, ANSWER_TAG_WORD] = np.arange(self.first_tag, self.first_tag + len(words))
        forwarded.view(np.uint8)[:, _ANSWER_TAG_OFFSET + 4 : _OPTIONS_OFFSET] = 0
        return forwarded.tobytes()

    def restore_tag(self, tag: int, answer: bytes) -> bytes | None:
        """Return `answer` with the client's tag, or None if it is for another ID."""
        record = self.get_record(tag)
        if record[:ID_SIZE] != answer[:ID_SIZE]:
            return None
        client_tag = record[ID_SIZE:_FIELDS_OFFSET]
        return answer[:_ANSWER_TAG_OFFSET] + client_tag + answer[_ANSWER_TAG_OFFSET + 4 :]

    def restore_tags(self, answers: bytes) -> bytes | None:
        """Return `answers` with the client's tags, or None if any is for another ID."""
        words = np.frombuffer(bytearray(answers), np.uint32).reshape(-1, _ANSWER_WORD_COUNT)
        requests = self._view_words().take(words[:, ANSWER_TAG_WORD] - self.first_tag, axis=0)
        if requests[:, :REQUEST_TAG_WORD].tobytes() != words[:, :REQUEST_TAG_WORD].tobytes():
            return None
        words[:, ANSWER_TAG_WORD] = requests[:, REQUEST_TAG_WORD]
        return words.tobytes()

    def _view_words(self) -> NDArray[np.uint32]:
        return np.frombuffer(self.records, np.uint32).reshape(-1, self.record_size // 4)


def create_local_answers(
    records: bytes,
    site_key: int,
    region_index: int,
    reason: Reason,
    status: Status = Status.REJECTED,
    record_size: int = _PLAIN_SIZE,
    pause_seconds: float = 0.0,
) -> bytes:
    """Return the gateway's own answers to a client's `records`.

    It avoids NumPy's cost per call, because shedding one request must be cheaper than serving it.
    """
    template = bytearray(_get_answer_template(site_key, region_index, status, reason))
    PAUSE_FIELD.pack_into(template, PAUSE_OFFSET, math.ceil(1000 * pause_seconds))
    return copy_answer(bytes(template), records, record_size)


@functools.lru_cache(maxsize=65_536)
def _get_answer_template(site_key: int, region_index: int, status: Status, reason: Reason) -> bytes:
    answer = create_answers(np.zeros(1, REQUEST_DTYPE), region_index, status, reason)
    answer["site_key"] = site_key
    return answer.tobytes()
