"""The buffer in which a batch of reads or writes passes between the transport and its user."""

from collections.abc import Callable
from enum import IntEnum
from typing import Any

import numpy as np

NO_OWNER = -1
NO_DESCRIPTOR = -1
# Takes the segments, their data as 32-bit words, their number, and the time. It moves the segments
# that it does not consume to the front, and returns how many they are.
SegmentConsumer = Callable[[Any, Any, int, float], int]


class Outcome(IntEnum):
    """What a kernel did with a segment."""

    # Nothing. Python must read or write this stream.
    UNTOUCHED = 0
    # The socket has taken the whole segment.
    COMPLETE = 1
    # The segment holds the plaintext of one read.
    RECEIVED = 2
    # As RECEIVED, and then the stream ended or failed.
    ENDED = 3
    # The segment is encrypted, but the socket did not take all of it.
    PARTIALLY_SENT = 4


SEGMENT_DTYPE = np.dtype(
    [
        ("descriptor", "<i4"),
        # The number by which the user knows the stream, or NO_OWNER.
        ("owner", "<i4"),
        # The bytes in the batch's data. The offset is a multiple of 8.
        ("offset", "<i8"),
        ("size", "<i8"),
        ("event_mask", "<u4"),
        ("outcome", "<u4"),
    ]
)
