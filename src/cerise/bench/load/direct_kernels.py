"""The work for each direct message, compiled. `direct_requests` has the rules.

`rows` are the logged requests by tag, `row_words` the same as 32-bit words, and `tags` their
TAG_DTYPE records.
"""

import math
import random
import termios
from typing import Any

import numpy as np
from numba import int64, types

from cerise.bench.load.direct_layout import (
    CLOSED,
    FLEXIBLE_WORD_COUNT,
    MAX_START_COUNT,
    MAX_START_REQUEST_COUNT,
    RING_MASK,
    RING_SIZE,
)
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.throttle import MAX_WAIT_SECONDS
from cerise.gateway.kernels.admission import IS_URGENT
from cerise.gateway.kernels.checked import compile_checked_kernel, compile_checked_subroutine
from cerise.gateway.kernels.layout import (
    FLEXIBLE_REQUESTS_HEADER,
    HEADER_WORD_COUNT,
    REASON_OFFSET,
    RECEIPT_HEADER,
    REQUESTS_HEADER,
    RESPONSE_WORD_COUNT,
    RESPONSES_HEADER,
    SITE_KEY_WORD,
    STATUS_OFFSET,
    TAG_WORD,
)
from cerise.gateway.kernels.outputs import get_byte
from cerise.native.libc import declare_function
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.outcomes import DECISIONS, TRANSIENT_REASONS
from cerise.protocol.wire import PROTOCOL_VERSION, REQUEST_RECORD, SiteFrame
from cerise.transport.batch.segments import NO_DESCRIPTOR, NO_OWNER, Outcome

# Below every session's `attempt_seconds`, after which a request is overdue despite receipts.
_MAX_AGE_SECONDS = 0.5
# The backoff of a careless site, as in the clients of 0.1.0 and 0.2.0.
_MIN_BACKOFF_SECONDS, _BACKOFF_FACTOR, _MAX_BACKOFF_SECONDS = 0.01, 4.0, 0.5
_PLAIN_WORD_COUNT = REQUEST_RECORD.size // 4
# A row has its lag in this word, which is reserved on the wire. The options follow it.
_LAG_WORD = _PLAIN_WORD_COUNT
_REVOCATIONS_HEADER = PROTOCOL_VERSION << 16 | SiteFrame.REVOCATIONS
_IS_DECISION = np.isin(np.arange(256), list(DECISIONS))
# By reason, whether a session would repeat the only copy of a request after that rejection.
_IS_TRANSIENT = np.isin(np.arange(256), list(TRANSIENT_REASONS))
# For a socket, the request for its number of unacknowledged bytes.
_SIOCOUTQ = termios.TIOCOUTQ
_control_device = declare_function("ioctl", types.intc(types.intc, types.intp, types.intp))


@compile_checked_subroutine
def _defer_message(state: Any, due_time: float, site_index: int, tag: int, count: int) -> None:
    heap, index = state.deferred, state.deferred_count
    state.deferred_count += 1
    while index and heap[(index - 1) // 2].due_time > due_time:
        heap[index], index = heap[(index - 1) // 2], (index - 1) // 2
    message = heap[index]
    message.due_time, message.site_index = due_time, site_index
    message.tag, message.count = tag, count


@compile_checked_kernel
def defer_message(states: Any, due_time: float, site_index: int, tag: int, count: int) -> None:
    _defer_message(states[0], due_time, site_index, tag, count)


@compile_checked_subroutine
def _remove_first_deferred(state: Any) -> None:
    state.deferred_count -= 1
    heap, count, index = state.deferred, state.deferred_count, 0
    while 2 * index + 1 < count:
        child = 2 * index + 1
        child += child + 1 < count and heap[child + 1].due_time < heap[child].due_time
        if heap[child].due_time >= heap[count].due_time:
            break
        heap[index], index = heap[child], child
    heap[index] = heap[count]


@compile_checked_subroutine
def _has_options(row: Any) -> bool:
    bits = 0
    for index in range(_LAG_WORD + 1, FLEXIBLE_WORD_COUNT):
        bits |= row[index]
    return bits != 0


@compile_checked_subroutine
def _append_record(state: Any, row: Any, word_count: int) -> None:
    for index in range(word_count):
        state.output_words[state.output_word_count + index] = row[index] * (index != _LAG_WORD)
    state.output_word_count += word_count


@compile_checked_subroutine
def _send_message(
    state: Any, site: Any, rows: Any, row_words: Any, tags: Any, queued: Any, now: float
) -> None:
    """Open the requests, and reserve room for their frame in the site's segment."""
    message = state.messages[state.next_index & RING_MASK]
    message.send_time, message.site_index = now, queued.site_index
    message.tag, message.count, message.previous = queued.tag, queued.count, site.last_index
    state.check_times[state.next_index & RING_MASK] = 0.0
    site.last_index = state.next_index
    site.message_count += 1
    state.next_index += 1

    is_flexible = False
    for tag in range(queued.tag, queued.tag + queued.count):
        tags[tag].send_time = now
        rows[tag].copy_count += 1
        is_flexible |= _has_options(row_words[tag])
    message.is_flexible = is_flexible
    if site.segment_index < 0:
        site.segment_index, segment = state.segment_count, state.segments[state.segment_count]
        segment.descriptor, segment.outcome, segment.size = site.descriptor, Outcome.UNTOUCHED, 0
        segment.owner = queued.site_index
        state.segment_count += 1
    word_count = FLEXIBLE_WORD_COUNT if is_flexible else _PLAIN_WORD_COUNT
    state.segments[site.segment_index].size += 4 * (HEADER_WORD_COUNT + word_count * queued.count)


@compile_checked_subroutine
def _encode_frames(state: Any, sites: Any, row_words: Any, first_index: int) -> None:
    """Fill the segments with the frames of the messages from `first_index` on.

    The frames of one site share a write, so a generator that is behind its schedule costs less for
    each, and catches up. As in the client, only a frame with an option has the larger records.
    """
    offset = 0
    for segment in state.segments[: state.segment_count]:
        segment.offset, segment.size, offset = offset, 0, offset + segment.size
    for index in range(first_index, state.next_index):
        message = state.messages[index & RING_MASK]
        segment = state.segments[sites[message.site_index].segment_index]
        start = (segment.offset + segment.size) // 4
        word_count = FLEXIBLE_WORD_COUNT if message.is_flexible else _PLAIN_WORD_COUNT
        header = FLEXIBLE_REQUESTS_HEADER if message.is_flexible else REQUESTS_HEADER
        state.output_words[start] = 4 * word_count * message.count
        state.output_words[start + 1], state.output_word_count = header, start + HEADER_WORD_COUNT
        for tag in range(message.tag, message.tag + message.count):
            _append_record(state, row_words[tag], word_count)
        segment.size += 4 * (state.output_word_count - start)
    for segment in state.segments[: state.segment_count]:
        sites[segment.owner].segment_index = -1


@compile_checked_subroutine
def _reject_message(state: Any, site: Any, row_words: Any, queued: Any) -> None:
    """Add the results of `Throttle.create_rejections`."""
    for tag in range(queued.tag, queued.tag + queued.count):
        for index in range(RESPONSE_WORD_COUNT):
            is_echoed = index < TAG_WORD and index != SITE_KEY_WORD
            word = row_words[tag, index] if is_echoed else site.rejection[index]
            state.result_words[state.result_word_count + index] = word
        state.result_words[state.result_word_count + TAG_WORD] = tag
        state.result_word_count += RESPONSE_WORD_COUNT


@compile_checked_subroutine
def _start_message(
    state: Any, site: Any, rows: Any, row_words: Any, tags: Any, queued: Any, now: float
) -> float:
    """Send, reject or pass on the message. Return the end of its pause if it waits, or else 0."""
    urgent_count = lookup_count = 0
    for tag in range(queued.tag, queued.tag + queued.count):
        urgent_count += IS_URGENT[rows[tag].kind]
        lookup_count += rows[tag].kind == Kind.LOOKUP.value
    end_time = site.lookup_pause_end_time if lookup_count == queued.count else site.pause_end_time
    is_paused = now < end_time and urgent_count < queued.count
    if site.descriptor == NO_DESCRIPTOR or (is_paused and urgent_count):
        state.others[state.other_count] = queued
        state.other_count += 1
    elif not is_paused:
        _send_message(state, site, rows, row_words, tags, queued, now)
    elif end_time - now > MAX_WAIT_SECONDS:
        _reject_message(state, site, row_words, queued)
    else:
        return float(end_time)
    return 0.0


@compile_checked_kernel
def start_messages(
    states: Any, sites: Any, rows: Any, row_words: Any, tags: Any, queue: Any, now: float
) -> tuple[int, int, int, int]:
    """Start due messages, the deferred ones and those of `queue`, in the order of their times.

    Return the position in `queue`, and the numbers of segments, result words and other messages.
    """
    state, request_count, first_index = states[0], 0, states[0].next_index
    state.segment_count = state.other_count = state.result_word_count = 0
    # After a long stall, the overdue messages may exceed the ring.
    for _ in range(min(MAX_START_COUNT, state.oldest_index + RING_SIZE - state.next_index)):
        due_time = queue[state.position].due_time if state.position < len(queue) else math.inf
        is_deferred = state.deferred_count > 0 and state.deferred[0].due_time < due_time
        if not is_deferred and due_time > now:
            break
        queued = state.deferred[0] if is_deferred else queue[state.position]
        if queued.due_time > now or request_count >= MAX_START_REQUEST_COUNT:
            break
        site_index, tag, count = queued.site_index, queued.tag, queued.count
        request_count += count
        end_time = _start_message(state, sites[site_index], rows, row_words, tags, queued, now)
        if is_deferred:
            _remove_first_deferred(state)
        else:
            state.position += 1
            for index in range(tag, tag + count):
                rows[index].lag_seconds = now - due_time
        if end_time:
            _defer_message(state, end_time, site_index, tag, count)
    _encode_frames(state, sites, row_words, first_index)
    return state.position, state.segment_count, state.result_word_count, state.other_count


@compile_checked_subroutine
def _is_overloaded(words: Any, start: int) -> Any:
    return get_byte(words, 4 * start + REASON_OFFSET) == Reason.OVERLOADED.value


@compile_checked_subroutine
def _is_final(words: Any, start: int) -> Any:
    """Return whether the answer at `start` ends a request that has no other copy."""
    status = get_byte(words, 4 * start + STATUS_OFFSET)
    is_transient = _IS_TRANSIENT[get_byte(words, 4 * start + REASON_OFFSET)]
    return _IS_DECISION[status] or (status == Status.REJECTED.value and not is_transient)


@compile_checked_subroutine
def _is_direct_read(read: Any, tags: Any, site: Any, is_direct: bool) -> bool:
    """Return whether `read` is whole frames of direct receipts, or of answers to open requests.

    The answers must be final, or `overloaded` for a careless site. One frame may be REVOCATIONS.
    """
    position, has_revocations = 0, False
    while position + HEADER_WORD_COUNT <= len(read):
        size, header = int64(read[position]), read[position + 1]
        start = position + HEADER_WORD_COUNT
        position = start + size // 4
        if header == RECEIPT_HEADER and not size and is_direct:
            continue
        if size % (4 * RESPONSE_WORD_COUNT) or position > len(read):
            return False
        if header == _REVOCATIONS_HEADER and not has_revocations:
            has_revocations = True
            continue
        if header != RESPONSES_HEADER:
            return False
        for index in range(start, position, RESPONSE_WORD_COUNT):
            tag = read[index + TAG_WORD]
            if not (_is_final(read, index) or (site.is_careless and _is_overloaded(read, index))):
                return False
            if tag >= len(tags) or tags[tag].send_time == CLOSED:
                return False
    return position == len(read)


@compile_checked_subroutine
def _take_frame(state: Any, site_index: int, rows: Any, tags: Any, frame: Any, now: float) -> None:
    """Close the requests that `frame` answers, and defer the repeats of the `overloaded` ones.

    Those are repeated together, after the shortest of their backoffs.
    """
    failure_count = math.inf
    for start in range(0, len(frame), RESPONSE_WORD_COUNT):
        if _is_overloaded(frame, start):
            failure_count = min(failure_count, tags[frame[start + TAG_WORD]].failure_count)
    due_time = math.inf
    if failure_count < math.inf:
        seconds = min(_MIN_BACKOFF_SECONDS * _BACKOFF_FACTOR**failure_count, _MAX_BACKOFF_SECONDS)
        due_time = now + seconds * random.uniform(0.5, 1.0)
    first_tag = count = 0
    for start in range(0, len(frame), RESPONSE_WORD_COUNT):
        tag = int64(frame[start + TAG_WORD])
        tags[tag].send_time = CLOSED
        is_repeated = _is_overloaded(frame, start) and (
            due_time < rows[tag].time + DEFAULT_TIMEOUT_SECONDS
            or rows[tag].kind == Kind.ACKNOWLEDGE_REVOCATION.value
        )
        if not is_repeated:
            for index in range(RESPONSE_WORD_COUNT):
                state.result_words[state.result_word_count + index] = frame[start + index]
            state.result_word_count += RESPONSE_WORD_COUNT
            continue
        for index in range(RESPONSE_WORD_COUNT):
            state.failure_words[state.failure_word_count + index] = frame[start + index]
        state.failure_word_count += RESPONSE_WORD_COUNT
        tags[tag].failure_count += 1
        if count and (tag != first_tag + count or count == MAX_START_REQUEST_COUNT):
            _defer_message(state, due_time, site_index, first_tag, count)
            count = 0
        first_tag, count = first_tag if count else tag, count + 1
    if count:
        _defer_message(state, due_time, site_index, first_tag, count)


@compile_checked_kernel
def repeat_rejected(
    states: Any, site_index: int, rows: Any, tags: Any, responses: Any, now: float
) -> int:
    """Take the results of a careless site's session. Return the number of final result words."""
    state = states[0]
    state.result_word_count = state.failure_word_count = 0
    _take_frame(state, site_index, rows, tags, responses, now)
    return int(state.result_word_count)


@compile_checked_kernel
def take_responses(
    states: Any, sites: Any, rows: Any, tags: Any, segments: Any, words: Any, count: int, now: float
) -> tuple[int, int, int, int]:
    """Consume each read that needs no session, and move the other segments to the front.

    A segment's owner is a site index. Return the numbers of other segments, result words,
    failure words and `revocations`.
    """
    state, other_count = states[0], 0
    state.result_word_count = state.failure_word_count = state.revocation_count = 0
    for segment_index in range(count):
        segment = segments[segment_index]
        owner = int64(segment.owner)
        read = words[segment.offset // 4 : (segment.offset + segment.size) // 4]
        if (
            segment.outcome != Outcome.RECEIVED.value
            or owner == NO_OWNER
            or not 0 < segment.size == 4 * len(read)
            or not _is_direct_read(
                read, tags, sites[owner], sites[owner].descriptor == segment.descriptor
            )
        ):
            segments[other_count] = segment
            other_count += 1
            continue
        position = 0
        while position < len(read):
            header, start = read[position + 1], position + HEADER_WORD_COUNT
            position = start + int64(read[position]) // 4
            if header == _REVOCATIONS_HEADER:
                payload = state.revocations[state.revocation_count]
                payload.descriptor, payload.offset = segment.descriptor, segment.offset // 4 + start
                payload.size = position - start
                state.revocation_count += 1
            else:
                sites[owner].receive_time = now
                _take_frame(state, owner, rows, tags, read[start:position], now)
    return other_count, state.result_word_count, state.failure_word_count, state.revocation_count


@compile_checked_kernel
def encode_requests(states: Any, row_words: Any, tag_list: Any) -> tuple[bool, int]:
    """Put the records in `output_words`. Return whether they are flexible, and the word count."""
    state, is_flexible = states[0], False
    for tag in tag_list:
        is_flexible |= _has_options(row_words[tag])
    state.output_word_count = 0
    word_count = FLEXIBLE_WORD_COUNT if is_flexible else _PLAIN_WORD_COUNT
    for tag in tag_list:
        _append_record(state, row_words[tag], word_count)
    return is_flexible, state.output_word_count


@compile_checked_subroutine
def _is_open(message: Any, tags: Any) -> bool:
    is_open = False
    for tag in range(message.tag, message.tag + message.count):
        is_open |= tags[tag].send_time == message.send_time
    return is_open


@compile_checked_kernel
def list_site_messages(states: Any, sites: Any, tags: Any, site_index: int) -> int:
    """Put the site's open messages in `listed_indexes`, newest first, and return their number."""
    state, count, index = states[0], 0, sites[site_index].last_index
    sites[site_index].last_index = -1
    while index >= state.oldest_index:
        message = state.messages[index & RING_MASK]
        state.listed_indexes[count] = index
        count += _is_open(message, tags)
        index = message.previous
    return count


@compile_checked_subroutine
def _may_be_unacknowledged(state: Any, descriptor: int) -> Any:
    address = state.unacknowledged_size.ctypes.data
    return _control_device(descriptor, _SIOCOUTQ, address) != 0 or state.unacknowledged_size[0] != 0


@compile_checked_kernel
def check_messages(
    states: Any,
    sites: Any,
    tags: Any,
    first_check_seconds: float,
    silence_seconds: float,
    now: float,
) -> tuple[int, float]:
    """List the open messages that are silent or overdue, or that TCP may not have acknowledged.

    Only the former get an infinite check time. Return the length of `listed_indexes` and the time
    of the next check.
    """
    state, count, next_time = states[0], 0, math.inf
    while state.unchecked_index < state.next_index:
        send_time = state.messages[state.unchecked_index & RING_MASK].send_time
        if send_time + first_check_seconds > now:
            next_time = send_time + first_check_seconds
            break
        state.unchecked_index += 1
    for index in range(state.oldest_index, state.unchecked_index):
        slot = index & RING_MASK
        if state.check_times[slot] <= now:
            message = state.messages[slot]
            site, is_open = sites[message.site_index], _is_open(message, tags)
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
                state.listed_indexes[count] = index
                count += 1
        next_time = min(next_time, state.check_times[slot])
        if index == state.oldest_index and state.check_times[slot] == math.inf and not count:
            state.oldest_index += 1
    return count, next_time
