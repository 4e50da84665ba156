"""The state of the direct requests, as kernels see it."""

import numpy as np

from cerise.gateway.kernels.layout import HEADER_WORD_COUNT, RESPONSE_WORD_COUNT
from cerise.protocol.wire import FLEXIBLE_REQUEST_RECORD, MAX_RECORDS_PER_FRAME
from cerise.transport.batch.kernels import MAX_READ_COUNT, READ_STRIDE
from cerise.transport.batch.segments import SEGMENT_DTYPE

# Far more messages than a process has open or deferred.
RING_SIZE = 1 << 20
RING_MASK = RING_SIZE - 1
# One call starts at most this many messages, and stops once they have this many requests.
MAX_START_COUNT = 2048
MAX_START_REQUEST_COUNT = MAX_RECORDS_PER_FRAME
FLEXIBLE_WORD_COUNT = FLEXIBLE_REQUEST_RECORD.size // 4
_MAX_OUTPUT_WORD_COUNT = (
    MAX_START_COUNT * HEADER_WORD_COUNT
    + (MAX_START_REQUEST_COUNT + MAX_RECORDS_PER_FRAME) * FLEXIBLE_WORD_COUNT
)
_MAX_RESPONSE_WORD_COUNT = MAX_READ_COUNT * READ_STRIDE // 4

SITE_DTYPE = np.dtype(
    [
        # When its connection last had a frame that the session did not see.
        ("receive_time", "<f8"),
        # The socket of `SiteSession.get_direct_link`, or NO_DESCRIPTOR.
        ("descriptor", "<i8"),
        # The messages that its session has not counted for its retry budget.
        ("message_count", "<i8"),
        # The index of its last direct message, or -1.
        ("last_index", "<i8"),
        # Its segment in the call in progress, or else -1.
        ("segment_index", "<i8"),
        # Whether it repeats a rejected request with no pause and no budget.
        ("is_careless", "<i8"),
        # Copies of the attributes of its session's Throttle.
        ("pause_end_time", "<f8"),
        ("lookup_pause_end_time", "<f8"),
        ("rejection", "<u4", (RESPONSE_WORD_COUNT,)),
    ]
)
_MESSAGE_FIELDS = [(name, "<i8") for name in ("site_index", "tag", "count")]
# A message has the requests with `count` tags from `tag` on.
QUEUED_DTYPE = np.dtype([("due_time", "<f8"), *_MESSAGE_FIELDS])
_SENT_DTYPE = np.dtype(
    [("send_time", "<f8"), *_MESSAGE_FIELDS, ("previous", "<i8"), ("is_flexible", "<i8")]
)
# A request is open while its `send_time` is not CLOSED.
CLOSED = 0.0
TAG_DTYPE = np.dtype([("send_time", "<f8"), ("failure_count", "<i8")])
STATE_DTYPE = np.dtype(
    [
        # Direct messages are numbered as they are sent. These are the oldest that may be open,
        # the oldest that has had no check, and the next.
        ("oldest_index", "<i8"),
        ("unchecked_index", "<i8"),
        ("next_index", "<i8"),
        ("unacknowledged_size", "<i4", (2,)),
        # The next message of the queue.
        ("position", "<i8"),
        ("deferred_count", "<i8"),
        # The results of the call in progress.
        ("segment_count", "<i8"),
        ("output_word_count", "<i8"),
        ("other_count", "<i8"),
        ("result_word_count", "<i8"),
        ("failure_word_count", "<i8"),
        ("revocation_count", "<i8"),
        ("segments", SEGMENT_DTYPE, (MAX_START_COUNT,)),
        # The payloads of REVOCATIONS frames, as parts of the reads. These count in words.
        ("revocations", SEGMENT_DTYPE, (MAX_READ_COUNT,)),
        ("others", QUEUED_DTYPE, (MAX_START_COUNT,)),
        ("output_words", "<u4", (_MAX_OUTPUT_WORD_COUNT,)),
        # Answers that end their request, and rejections that a repeat follows.
        ("result_words", "<u4", (_MAX_RESPONSE_WORD_COUNT,)),
        ("failure_words", "<u4", (_MAX_RESPONSE_WORD_COUNT,)),
        # By index, modulo RING_SIZE. The check time is infinite once no request is open.
        ("check_times", "<f8", (RING_SIZE,)),
        ("messages", _SENT_DTYPE, (RING_SIZE,)),
        ("listed_indexes", "<i8", (RING_SIZE,)),
        # A binary heap by `due_time`: messages that wait for the end of a pause or a backoff.
        ("deferred", QUEUED_DTYPE, (RING_SIZE,)),
    ]
)
