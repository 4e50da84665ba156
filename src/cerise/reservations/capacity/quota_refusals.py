"""Remembers the starts of a flexible request that the quota or capacity of a remote line excludes.

Hints omit some allowances, and never refuse a request. So a `quota` or `capacity` vote reports the
excluded starts around the refused one, and the source avoids them when the site repeats the
request. An acceptance or a final refusal ends the retries and forgets the votes.

A site may abandon its retries, so a vote can outlive its cause. A final refusal therefore relies
only on votes that are recent, or that the line's hint confirms.

A vote is about a *subject*: a remote counter in its low byte, and above that the weight on an
interface or the number of a sink. A `vote_mask` has the bit `1 << reason` for each reason
whose votes apply.
"""

from typing import Any

import numpy as np

from cerise.config.topology import LAST_INTERFACE_COUNTER, MAX_OPERATOR_COUNT
from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import SINK_COUNTER, TIMESTAMP_COUNTER_BITS, Reason
from cerise.reservations.capacity.availability import (
    Account,
    CheckResult,
    find_account,
    measure_free_capacity,
)
from cerise.reservations.capacity.counters import (
    apply_weight,
    find_limiting_charge,
    get_interface_weight,
)
from cerise.reservations.capacity.ledger import clip_to_ring
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, fill_slice, find_maximum, mix_word
from cerise.reservations.table.shifts import (
    count_hops,
    get_limiting_counter,
    get_operator_index,
    get_sink,
)
from cerise.reservations.table.source_times import convert_to_offset

REASONS = (Reason.CAPACITY.value, Reason.QUOTA.value)
NO_VOTES = 0
CAPACITY_VOTES = 1 << Reason.CAPACITY.value
ALL_VOTES = CAPACITY_VOTES | 1 << Reason.QUOTA.value
_LIFETIME_MS = 60_000
# By this age, a later hint has arrived.
_RECENT_MS = 250
# A vote has the number of earlier starts above these bits, and that of later starts in them.
_COUNT_BITS = 16
_VERSION_6_BUCKET_COUNT = 512
# From cluster version 7, these bits of a key are the operator's index.
_OPERATOR_MASK = np.uint64(MAX_OPERATOR_COUNT - 1)


@compile_cold_subroutine
def encode_excluded_starts(
    state: State, prepare: Record, options: Record, replaced_index: int, result: CheckResult
) -> Any:
    """Return the `granted_kw` of a vote on `prepare` whose reason is QUOTA or CAPACITY."""
    charge, reason = find_limiting_charge(state, prepare, result.limiting_interval), result.reason
    account = find_account(state, charge.counter, prepare, replaced_index)
    start, duration = np.int64(prepare.start_interval), np.int64(prepare.interval_count)
    first, end = clip_to_ring(
        state, options.earliest_start_interval, np.int64(options.latest_start_interval) + duration
    )
    required_kw = apply_weight(options.min_power_kw, charge.weight)
    earlier = (start + duration - 2, first - 1, -1)
    earlier_count = _count_excluded_starts(account, earlier, duration, required_kw, reason)
    later_count = _count_excluded_starts(
        account, (start + 1, end, 1), duration, required_kw, reason
    )
    return earlier_count << _COUNT_BITS | later_count


@compile_subroutine
def _count_excluded_starts(
    account: Account, intervals: tuple[Any, Any, Any], duration: Any, required_kw: Any, reason: int
) -> Any:
    """Count the windows in `range(*intervals)` before the first that `reason` does not exclude."""
    read_count = allowed_count = 0
    for interval in range(intervals[0], intervals[1], intervals[2]):
        _, unbooked_kw, allowed_kw = measure_free_capacity(account, interval)
        is_allowed = (allowed_kw if reason == Reason.QUOTA else unbooked_kw) >= required_kw
        allowed_count = allowed_count + 1 if is_allowed else 0
        if allowed_count == duration:
            break
        read_count += 1
    return max(read_count + 1 - duration, 0)


@compile_subroutine
def count_subjects(state: State, shift: Record, route: Any) -> Any:
    return len(state.routing.weights) + count_hops(route) - (get_sink(shift.route) == 0)


@compile_subroutine
def get_subject(state: State, shift: Record, route: Any, index: int) -> Any:
    """Return one subject of the votes on `shift` if it takes `route`, or -1."""
    weights = state.routing.weights
    if index < len(weights):
        counter, weight = (
            LAST_INTERFACE_COUNTER - index,
            get_interface_weight(weights, index, route),
        )
        is_remote = weight != 0 and state.ledger.owned_indexes[counter] < 0
        return weight << 8 | counter if is_remote else -1
    hop = index + 1 - len(weights)
    return route[hop] + 0 if hop < count_hops(route) else get_sink(shift.route) << 8 | SINK_COUNTER


@compile_subroutine
def _get_limiting_subject(state: State, shift: Record) -> Any:
    counter = get_limiting_counter(shift)
    for index in range(count_subjects(state, shift, shift.route)):
        subject = get_subject(state, shift, shift.route, index)
        if counter != 0 and subject & 0xFF == counter:
            return subject
    return shift.limiting_direction + 0


@compile_subroutine
def _find_bucket(state: State, shift: Record, subject: Any, reason: Any) -> tuple[Any, Any]:
    """Return the key of everything but the start that decides the vote, and the key's bucket."""
    key = mix_word(mix_word(shift.site_key, shift.min_power_kw), shift.replaced_id_low)
    key = mix_word(mix_word(key, shift.interval_count), subject)
    is_version_7 = applies_version_7_rules(state.registers[0].entry_version)
    buckets = state.routing.quota_refusals
    bucket_count = len(buckets) if is_version_7 else _VERSION_6_BUCKET_COUNT
    # The two reasons never share a bucket, where the votes on one request would evict each other.
    bucket = buckets[(np.int64(key >> np.uint64(32)) + reason) % bucket_count]
    key = mix_word(key, reason)
    if is_version_7:
        key = key & ~_OPERATOR_MASK | np.uint64(get_operator_index(shift))
    return key, bucket


@compile_subroutine
def _choose_victim(state: State, bucket: Any, key: Any) -> Any:
    """Return the index of an expired vote, or of the oldest of the operator that has the most.

    The new vote with `key` counts too. So one operator's refusals never evict another's only vote.
    """
    is_fair = applies_version_7_rules(state.registers[0].entry_version)
    victim_index, victim_count = 0, -1
    for index, refusal in enumerate(bucket):
        count: Any = np.int64(is_fair and (refusal.key ^ key) & _OPERATOR_MASK == 0)
        for other in bucket:
            count += is_fair and (refusal.key ^ other.key) & _OPERATOR_MASK == 0
        if is_fair and _get_age_ms(state, refusal) >= _LIFETIME_MS:
            return index
        is_older = refusal.timestamp < bucket[victim_index].timestamp
        if count > victim_count or (count == victim_count and is_older):
            victim_index, victim_count = index, count
    return victim_index


@compile_subroutine
def _get_age_ms(state: State, refusal: Record) -> Any:
    return state.registers[0].log_time_ms - (refusal.timestamp >> TIMESTAMP_COUNTER_BITS)


@compile_subroutine
def _is_current(state: State, refusal: Record, key: Any) -> Any:
    return refusal.key == key and _get_age_ms(state, refusal) < _LIFETIME_MS


@compile_subroutine
def _is_applicable(state: State, refusal: Record, key: Any, shift: Record) -> Any:
    """Return whether `refusal` excludes one of the starts that `shift` permits."""
    return (
        _is_current(state, refusal, key)
        and refusal.start_interval <= shift.latest_start_interval
        and refusal.end_interval > shift.earliest_start_interval
    )


@compile_cold_subroutine
def record_refusal(state: State, shift: Record, reason: int, excluded_starts: Any) -> bool:
    """Remember the vote of a PENDING shift's limiting line, in place of one in its bucket.

    Return False if the source already knew of just these starts when it chose one of them.
    """
    key, bucket = _find_bucket(state, shift, _get_limiting_subject(state, shift), reason)
    start = np.int64(shift.start_interval) - (excluded_starts >> _COUNT_BITS)
    end = np.int64(shift.start_interval) + (excluded_starts & (1 << _COUNT_BITS) - 1) + 1
    earliest, latest = np.int64(shift.earliest_start_interval), shift.latest_start_interval
    newest, range_count = bucket[0], 0
    for refusal in bucket:
        if _is_applicable(state, refusal, key, shift):
            known = max(refusal.start_interval, earliest), min(refusal.end_interval, latest + 1)
            if known[0] == start and known[1] == end:
                offset = convert_to_offset(shift, refusal.timestamp)
                is_new = bool(offset >= shift.acceptance_offset_ms)
                if not is_new:
                    refusal.timestamp = state.registers[0].timestamp
                return is_new
            if known[0] <= shift.start_interval < known[1]:
                # The allowance or the capacity has changed since this vote.
                refusal.timestamp = 0
            elif range_count == 0 or refusal.timestamp > newest.timestamp:
                newest = refusal
            range_count += refusal.timestamp != 0
    target = bucket[_choose_victim(state, bucket, key)]
    if range_count > 1 and _is_applicable(state, target, key, shift):
        # Retries would never end if they evicted their own votes. They proceed in the order of the
        # starts, so another line has excluded those between the last vote and this one.
        target = newest
        start, end = min(start, target.start_interval), max(end, target.end_interval)
    target.key, target.timestamp = key, state.registers[0].timestamp
    target.start_interval, target.end_interval = start, end
    return True


@compile_subroutine
def forget_route_refusals(state: State, shift: Record, route: Any) -> None:
    for index in range(count_subjects(state, shift, route)):
        subject = get_subject(state, shift, route, index)
        if subject < 0:
            continue
        for reason in REASONS:
            key, bucket = _find_bucket(state, shift, subject, reason)
            for refusal in bucket:
                if _is_applicable(state, refusal, key, shift):
                    refusal.timestamp = 0


@compile_subroutine
def forget_outdated_line_refusals(
    state: State, shift: Record, subject: Any, reason: Any, start_kw: Any
) -> bool:
    """Forget each older vote with a start that fits the hinted `start_kw`. Return if any had."""
    key, bucket = _find_bucket(state, shift, subject, reason)
    first, has_forgotten = np.int64(shift.earliest_start_interval), False
    for refusal in bucket:
        if _is_applicable(state, refusal, key, shift) and _get_age_ms(state, refusal) >= _RECENT_MS:
            start, end = refusal.start_interval - first, refusal.end_interval - first
            if find_maximum(start_kw[max(start, 0) : end]) >= shift.min_power_kw:
                refusal.timestamp, has_forgotten = 0, True
    return has_forgotten


@compile_subroutine
def has_line_refusal(state: State, shift: Record, subject: Any, reason: Any) -> bool:
    key, bucket = _find_bucket(state, shift, subject, reason)
    has_refusal = False
    for refusal in bucket:
        has_refusal |= _is_applicable(state, refusal, key, shift)
    return has_refusal


@compile_subroutine
def clear_refused_starts(
    state: State, shift: Record, route: Any, vote_mask: int, start_kw: Any
) -> None:
    """Zero the elements of `start_kw`, indexed from the earliest start, that `route` refused."""
    first = np.int64(shift.earliest_start_interval)
    for index in range(count_subjects(state, shift, route)):
        subject = get_subject(state, shift, route, index)
        for reason in REASONS:
            if subject < 0 or not vote_mask >> reason & 1:
                continue
            key, bucket = _find_bucket(state, shift, subject, reason)
            for refusal in bucket:
                if _is_current(state, refusal, key):
                    start, end = refusal.start_interval - first, refusal.end_interval - first
                    fill_slice(start_kw[max(start, 0) : max(end, 0)], 0)


@compile_subroutine
def has_unrefused_start(state: State, shift: Record, route: Any, vote_mask: int) -> Any:
    start_count = np.int64(shift.latest_start_interval) + 1 - shift.earliest_start_interval
    start_kw = state.routing.search.route_kw[:start_count]
    fill_slice(start_kw, 1)
    clear_refused_starts(state, shift, route, vote_mask, start_kw)
    return find_maximum(start_kw) > 0
