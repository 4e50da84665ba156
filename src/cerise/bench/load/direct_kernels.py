"""The work for each direct message, compiled. `direct_requests` has the rules and the state."""

import math
import termios
from typing import Any

import numpy as np
from numba import int64, types

from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    HEADER_WORD_COUNT,
    RECEIPT_HEADER,
    RESPONSE_WORD_COUNT,
    RESPONSES_HEADER,
    STATUS_OFFSET,
    TAG_WORD,
)
from cerise.gateway.kernels.outputs import get_byte
from cerise.protocol.outcomes import DECISIONS
from cerise.transport.batch.kernels import declare_function
from cerise.transport.batch.segments import NO_DESCRIPTOR, NO_OWNER, Outcome

# Below every session's `attempt_seconds`, after which a request is overdue despite receipts.
_MAX_AGE_SECONDS = 0.5
# Far more than a process sends in _MAX_AGE_SECONDS.
RING_SIZE = 1 << 20
_RING_MASK = RING_SIZE - 1
_IS_DECISION = np.isin(np.arange(256), list(DECISIONS))
# For a socket, the request for its number of unacknowledged bytes.
_SIOCOUTQ = termios.TIOCOUTQ
_control_device = declare_function("ioctl", types.intc(types.intc, types.intp, types.intp))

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
    ]
)
QUEUED_DTYPE = np.dtype(
    [("due_time", "<f8"), *((name, "<i8") for name in ("site_index", "tag", "count", "size"))]
)
_SENT_DTYPE = np.dtype(
    [("send_time", "<f8"), *((name, "<i8") for name in ("site_index", "tag", "count", "previous"))]
)
STATE_DTYPE = np.dtype(
    [
        # Messages are numbered in the order of the schedule. These are the oldest that may be
        # open, the oldest that has had no check, and the next.
        ("oldest_index", "<i8"),
        ("unchecked_index", "<i8"),
        ("next_index", "<i8"),
        ("unacknowledged_size", "<i4", (2,)),
        # By index, modulo RING_SIZE. The check time is infinite once no request is open.
        ("check_times", "<f8", (RING_SIZE,)),
        ("messages", _SENT_DTYPE, (RING_SIZE,)),
        ("expired_indexes", "<i8", (RING_SIZE,)),
    ]
)


@compile_checked_kernel
def start_messages(
    states: Any,
    sites: Any,
    open_flags: Any,
    queue: Any,
    segments: Any,
    lags_seconds: Any,
    position: int,
    now: float,
) -> tuple[int, int]:
    """Open the due messages from `position`, up to the first whose site has no direct socket.

    That one is included. Return the end, and the end of the direct ones.
    """
    state = states[0]
    while position < len(queue) and queue[position].due_time <= now:
        queued, index = queue[position], state.next_index
        site, message = sites[queued.site_index], state.messages[index & _RING_MASK]
        lags_seconds[position] = now - queued.due_time
        state.next_index += 1
        message.send_time, message.site_index = now, queued.site_index
        message.tag, message.count, message.previous = queued.tag, 0, site.last_index
        state.check_times[index & _RING_MASK] = 0.0
        if site.descriptor == NO_DESCRIPTOR:
            return position + 1, position
        message.count, site.last_index = queued.count, index
        site.message_count += 1
        for tag in range(queued.tag, queued.tag + queued.count):
            open_flags[tag] = True
        segments[position].descriptor = site.descriptor
        position += 1
    return position, position


@compile_checked_subroutine
def _has_only_decisions(read: Any, open_flags: Any, is_direct: bool) -> bool:
    """Return whether `read` is whole frames of decisions on open requests, or direct receipts."""
    position = 0
    while position + HEADER_WORD_COUNT <= len(read):
        size, header = int64(read[position]), read[position + 1]
        start = position + HEADER_WORD_COUNT
        position = start + size // 4
        if header == RECEIPT_HEADER and not size and is_direct:
            continue
        if header != RESPONSES_HEADER or size % (4 * RESPONSE_WORD_COUNT) or position > len(read):
            return False
        for index in range(start, position, RESPONSE_WORD_COUNT):
            tag, status = read[index + TAG_WORD], get_byte(read, 4 * index + STATUS_OFFSET)
            if not (_IS_DECISION[status] and tag < len(open_flags) and open_flags[tag]):
                return False
    return position == len(read)


@compile_checked_kernel
def take_decisions(
    sites: Any, open_flags: Any, segments: Any, words: Any, count: int, output: Any, now: float
) -> tuple[int, int]:
    """Close the requests of each read that holds only their decisions, and copy those to `output`.

    A segment's owner is a site index. Move the other segments to the front, and return their
    number and that of the words in `output`.
    """
    other_count = word_count = 0
    for segment_index in range(count):
        segment = segments[segment_index]
        read = words[segment.offset // 4 : (segment.offset + segment.size) // 4]
        if (
            segment.outcome != Outcome.RECEIVED.value
            or segment.owner == NO_OWNER
            or not 0 < segment.size == 4 * len(read)
            or not _has_only_decisions(
                read, open_flags, sites[segment.owner].descriptor == segment.descriptor
            )
        ):
            segments[other_count] = segment
            other_count += 1
            continue
        sites[segment.owner].receive_time, position = now, 0
        while position < len(read):
            start = position + HEADER_WORD_COUNT
            position = start + int64(read[position]) // 4
            for index in range(start, position, RESPONSE_WORD_COUNT):
                open_flags[read[index + TAG_WORD]] = False
            for index in range(start, position):
                output[word_count + index - start] = read[index]
            word_count += position - start
    return other_count, word_count


@compile_checked_subroutine
def _may_be_unacknowledged(state: Any, descriptor: int) -> Any:
    address = state.unacknowledged_size.ctypes.data
    return _control_device(descriptor, _SIOCOUTQ, address) != 0 or state.unacknowledged_size[0] != 0


@compile_checked_kernel
def check_messages(
    states: Any,
    sites: Any,
    open_flags: Any,
    first_check_seconds: float,
    silence_seconds: float,
    now: float,
) -> tuple[int, int, float]:
    """List the open messages that are silent or overdue, or that TCP may not have acknowledged.

    Only the former get an infinite check time. Return the length of `expired_indexes`,
    `oldest_index` and the time of the next check.
    """
    state, count, next_time = states[0], 0, math.inf
    while state.unchecked_index < state.next_index:
        send_time = state.messages[state.unchecked_index & _RING_MASK].send_time
        if send_time + first_check_seconds > now:
            next_time = send_time + first_check_seconds
            break
        state.unchecked_index += 1
    for index in range(state.oldest_index, state.unchecked_index):
        slot = index & _RING_MASK
        if state.check_times[slot] <= now:
            message, is_open = state.messages[slot], False
            for tag in range(message.tag, message.tag + message.count):
                is_open |= open_flags[tag]
            site = sites[message.site_index]
            start_time = max(site.receive_time, message.send_time)
            check_time = min(start_time + silence_seconds, message.send_time + _MAX_AGE_SECONDS)
            state.check_times[slot] = check_time if is_open and check_time > now else math.inf
            if is_open and (
                check_time <= now
                or (
                    start_time == message.send_time
                    and _may_be_unacknowledged(state, site.descriptor)
                )
            ):
                state.expired_indexes[count] = index
                count += 1
        next_time = min(next_time, state.check_times[slot])
        if index == state.oldest_index and state.check_times[slot] == math.inf and not count:
            state.oldest_index += 1
    return count, state.oldest_index, next_time
