"""Limits how many of a site's requests wait for rows, how many are read, and how fast."""

from typing import Any

import numpy as np

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind
from cerise.reservations.leader.cold.layout import (
    LOOKUPS,
    MAX_WAITING_COUNT,
    QUEUE_KIND_COUNT,
    RELEASES,
    RESERVATIONS,
    Cold,
    WaitingRequests,
)
from cerise.reservations.table.memory import Record, copy_prefix, mix_word

_MAX_WAITING_COUNT_PER_SITE = 2048
# The queues that are not empty share this equally, and leave one share for a newcomer.
_MAX_READING_COUNT = 512
# A token bucket for each queue. A release also costs every region of its route a read and an entry.
_BURST_COUNT = 2048
_READS_PER_SECOND = 12_800
_RELEASES_PER_SECOND = 3200


@compile_subroutine
def get_queue_kind(request: Record) -> Any:
    if request.kind == Kind.CANCEL or request.kind == Kind.ACKNOWLEDGE_REVOCATION:
        return RELEASES
    return LOOKUPS if request.kind == Kind.LOOKUP else RESERVATIONS


@compile_subroutine
def _locate_queue(cold: Cold, request: Record) -> tuple[Any, Any]:
    """Return the key of the request's queue, which is never 0, and its bucket."""
    key = np.int64(request.site_key) * QUEUE_KIND_COUNT + get_queue_kind(request) + 1
    digest = np.int64(mix_word(cold.reads.header[0].hash_seed, key))
    return key, digest & (len(cold.requests.queue_keys) - 1)


@compile_subroutine
def find_queue(cold: Cold, request: Record) -> Any:
    """Return the index of the request's queue, or -1."""
    (key, bucket_index), keys = _locate_queue(cold, request), cold.requests.queue_keys
    for way in range(keys.shape[1]):
        if keys[bucket_index, way] == key:
            return bucket_index * keys.shape[1] + way
    return -1


@compile_subroutine
def _allocate_queue(cold: Cold, request: Record) -> Any:
    """Give the request's site a queue that is empty and has all its tokens. Return -1 for none."""
    (key, bucket_index), keys = _locate_queue(cold, request), cold.requests.queue_keys
    for way in range(keys.shape[1]):
        queue = cold.requests.queues[bucket_index * keys.shape[1] + way]
        is_unused = queue.waiting_count == 0 and queue.refill_seconds <= cold.header[0].now
        if keys[bucket_index, way] == 0 or is_unused:
            keys[bucket_index, way], queue.refill_seconds = key, -np.inf
            return bucket_index * keys.shape[1] + way
    return -1


@compile_subroutine
def add_request(cold: Cold, request: Record) -> Any:
    """Append `request` to `waiting`. Return False if it would exceed a limit, or expire there."""
    requests, now, kind = cold.requests, cold.header[0].now, get_queue_kind(request)
    header, queue_index = requests.header[0], find_queue(cold, request)
    if queue_index < 0:
        queue_index = _allocate_queue(cold, request)
    if queue_index < 0 or header.waiting_counts[kind] == MAX_WAITING_COUNT:
        return False
    queue, expiry_seconds = requests.queues[queue_index], now + cold.header[0].max_wait_seconds
    token_seconds = 1 / (_RELEASES_PER_SECOND if kind == RELEASES else _READS_PER_SECOND)
    refill_seconds = max(queue.refill_seconds, now) + token_seconds
    start_seconds = refill_seconds - _BURST_COUNT * token_seconds
    # A token is wasted on a request that expires before the next scan.
    is_late = start_seconds > (now + expiry_seconds) / 2
    if is_late or queue.waiting_count == _MAX_WAITING_COUNT_PER_SITE:
        return False
    waiting = requests.waiting[header.waiting_count]
    copy_prefix(waiting.request, request)
    waiting.start_seconds, waiting.expiry_seconds = start_seconds, expiry_seconds
    waiting.queue_index, waiting.queue_kind = queue_index, kind
    waiting.is_reading = waiting.has_started = waiting.needs_entry = 0
    header.waiting_count += 1
    header.waiting_counts[kind] += 1
    header.queue_count += queue.waiting_count == 0
    queue.waiting_count += 1
    queue.refill_seconds = refill_seconds
    queue.gateway_mask |= 1 << np.int64(request.gateway_index)
    return True


@compile_subroutine
def may_start_read(cold: Cold, waiting: Record) -> Any:
    requests = cold.requests
    header, counts = requests.header[0], requests.header[0].reading_counts
    site_count = requests.queues[waiting.queue_index].reading_count
    unreleased_count = header.unreleased_count + counts[RELEASES]
    return (
        waiting.start_seconds <= cold.header[0].now
        and counts[LOOKUPS] + counts[RESERVATIONS] + counts[RELEASES] < _MAX_READING_COUNT
        and site_count * (header.queue_count + 1) < _MAX_READING_COUNT
        and (waiting.queue_kind != RELEASES or unreleased_count < len(requests.unreleased_rows))
    )


@compile_subroutine
def set_reading(requests: WaitingRequests, waiting: Record, is_reading: Any) -> None:
    change = np.int64(is_reading) - np.int64(waiting.is_reading)
    waiting.is_reading = is_reading
    requests.header[0].reading_counts[waiting.queue_kind] += change
    requests.queues[waiting.queue_index].reading_count += change


@compile_subroutine
def count_removal(requests: WaitingRequests, waiting: Record) -> None:
    """Take a request that is not being read out of its queue. The caller compacts `waiting`."""
    header, queue = requests.header[0], requests.queues[waiting.queue_index]
    header.waiting_counts[waiting.queue_kind] -= 1
    queue.waiting_count -= 1
    if queue.waiting_count == 0:
        header.queue_count -= 1
        queue.gateway_mask = 0
