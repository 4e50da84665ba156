"""The queue of the region's own outcomes that no other region is known to have applied.

The votes determine an acceptance and a no vote, so a recovery derives those. Any other outcome is
*protected* once one of its receivers has applied it. Until then the queue has a record of it, from
which the leader withholds responses. The record of a release also holds the capacity that the shift
has freed, since a recovery would book the shift again.

The queue is separate from the rows, which therefore need not be in memory when a peer acknowledges.
Revocations cannot wait for room in it. While their receivers lag, those of one site and route
therefore share a *merged* record, whose `id_high` is 0.
"""

from typing import Any

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import NO_REGION, SITE_INDEX_BITS, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.ledger import add_unprotected_usage, measure_freed_capacity
from cerise.reservations.table.index import hash_key, view_as_booking, view_as_key
from cerise.reservations.table.layout import (
    UNSENT_SEQUENCE,
    VOID_SEQUENCE,
    Key,
    OutcomeQueue,
    State,
)
from cerise.reservations.table.memory import (
    Record,
    clear_record,
    copy_prefix,
    mix_word,
    prefetch,
    prefetch_address,
)
from cerise.reservations.table.scanning import ANY, Selection, is_route_selected
from cerise.reservations.table.shifts import (
    count_hops,
    get_end_interval,
    is_replacement,
)

# The index of the witness in `sequences`, after those of the route's regions.
WITNESS_INDEX = MAX_ROUTE_LENGTH
_PREFETCH_DISTANCE = 6
# A receiver lags if it has not applied more than this many messages.
MAX_UNAPPLIED_MESSAGE_COUNT = 2**14


@compile_subroutine
def _get_bucket_index(queue: OutcomeQueue, key: Record) -> Any:
    return np.int64(hash_key(queue.header[0].hash_seed, key)) & (len(queue.buckets) - 1)


@compile_subroutine
def prefetch_outcome(queue: OutcomeQueue, records: Records, index: int, kind: int) -> None:
    """Call at each of `records` in a loop that finds the outcomes of those of `kind`."""
    key = records[min(index + 2 * _PREFETCH_DISTANCE, len(records) - 1)]
    if key.kind == kind:
        prefetch_address(np.int64(queue.buckets[_get_bucket_index(queue, key) :].ctypes.data))
    key = records[min(index + _PREFETCH_DISTANCE, len(records) - 1)]
    if key.kind == kind:
        prefetch(queue.outcomes[max(queue.buckets[_get_bucket_index(queue, key)], 0)])


@compile_subroutine
def is_outcome_of(outcome: Record, key: Record) -> Any:
    """Return whether `outcome` is unprotected, and has the key."""
    is_equal = outcome.id_high == key.id_high and outcome.id_low == key.id_low
    return is_equal and outcome.site_key == key.site_key and outcome.status != 0


@compile_subroutine
def find_outcome(queue: OutcomeQueue, key: Record) -> Any:
    """Return the index of the shift's unprotected outcome, or -1."""
    index = np.int64(queue.buckets[_get_bucket_index(queue, key)])
    while index >= queue.header[0].first_index:
        if is_outcome_of(queue.outcomes[index], key):
            return index
        index = np.int64(queue.links[index])
    return -1


@compile_subroutine
def find_unprotected_release(state: State, key: Record) -> Any:
    """Like `find_outcome`, for a release."""
    if state.queue.header[0].release_count == 0:
        return -1
    index = find_outcome(state.queue, key)
    return index if index >= 0 and state.queue.outcomes[index].is_release != 0 else -1


@compile_subroutine
def has_unprotected_release(state: State, key: Record) -> Any:
    return find_unprotected_release(state, key) >= 0


@compile_subroutine
def _link_outcome(queue: OutcomeQueue, index: Any) -> None:
    bucket_index = _get_bucket_index(queue, queue.outcomes[index])
    queue.links[index], queue.buckets[bucket_index] = queue.buckets[bucket_index], index


@compile_cold_subroutine
def _fill_next_outcome(state: State, shift: Record, status: Any, is_release: Any) -> Any:
    """Describe `shift` in the record at `end_index`, and return that index."""
    queue, header = state.queue, state.queue.header[0]
    if header.end_index == len(queue.outcomes):
        raise OverflowError("the queue of unprotected outcomes is full")
    outcome = queue.outcomes[header.end_index]
    clear_record(outcome)
    copy_prefix(outcome, view_as_booking(shift))
    for hop in range(MAX_ROUTE_LENGTH):
        outcome.route[hop] = shift.route[hop]
    outcome.kind, outcome.status, outcome.witness = 0, status, NO_REGION
    outcome.is_release, outcome.is_replacement = is_release, is_replacement(shift)
    outcome.previous_timestamp = state.registers[0].timestamp
    return header.end_index + 0


@compile_cold_subroutine
def add_outcome(state: State, shift: Record, status: Any, is_release: Any) -> Any:
    """Queue an outcome of the holding `shift`, before its row changes. Return the record's index.

    Call `await_participant_receipts` after sending the outcome.
    """
    queue, header = state.queue, state.queue.header[0]
    index = _fill_next_outcome(state, shift, status, is_release)
    outcome, earlier_index = queue.outcomes[index], find_outcome(queue, shift)
    if earlier_index >= 0 and not queue.outcomes[earlier_index].is_release:
        # The message of a release repeats the revocation.
        outcome.previous_timestamp = queue.outcomes[earlier_index].previous_timestamp
        queue.outcomes[earlier_index].status = 0
    if is_release:
        header.release_count += 1
        measure_freed_capacity(state, shift, outcome)
        add_unprotected_usage(state, outcome, 1)
    header.end_index += 1
    _link_outcome(queue, index)
    return index


@compile_cold_subroutine
def add_revocation(state: State, shift: Record) -> Any:
    """Like `add_outcome`, but extend the merged record if every receiver of `shift` lags."""
    queue, status = state.queue, np.int64(Status.REVOKED.value)
    is_merged = applies_version_7_rules(state.registers[0].entry_version)
    for hop in range(count_hops(shift.route)):
        peer = state.routing.importers[shift.route[hop]]
        unapplied_count = state.outboxes.streams[peer].next_sequence - queue.applied_sequences[peer]
        is_merged &= unapplied_count > MAX_UNAPPLIED_MESSAGE_COUNT
    if not is_merged:
        return add_outcome(state, shift, status, np.int64(0))
    index = _fill_next_outcome(state, shift, status, np.int64(0))
    outcome = queue.outcomes[index]
    outcome.id_high = outcome.id_low = 0
    for hop in range(MAX_ROUTE_LENGTH):
        outcome.id_low = mix_word(outcome.id_low, outcome.route[hop])
    merged_index = find_outcome(queue, outcome)
    if merged_index < 0:
        queue.header[0].end_index += 1
        _link_outcome(queue, index)
        return index
    merged = queue.outcomes[merged_index]
    end_interval = max(get_end_interval(merged), get_end_interval(outcome))
    merged.start_interval = min(merged.start_interval, outcome.start_interval)
    merged.interval_count = end_interval - np.int64(merged.start_interval)
    merged.power_kw = max(merged.power_kw, outcome.power_kw)
    merged.is_replacement |= outcome.is_replacement
    return merged_index


@compile_cold_subroutine
def await_participant_receipts(state: State, outcome: Record) -> None:
    for hop in range(count_hops(outcome.route)):
        participant = state.routing.importers[outcome.route[hop]]
        next_sequence = state.outboxes.streams[participant].next_sequence
        # A merged record keeps a VOID_SEQUENCE, since its earlier revocations await the resend.
        outcome.sequences[hop] = max(outcome.sequences[hop], next_sequence)


@compile_cold_subroutine
def confirm_outcome(state: State, key: Key) -> None:
    """Protect the outcome without a stream position, which a deferred message can hold back."""
    index = find_outcome(state.queue, key)
    if index >= 0:
        state.queue.outcomes[index].is_confirmed = 1
        state.queue.header[0].is_sweep_due = 1


@compile_subroutine
def _is_applied(state: State, outcome: Record) -> Any:
    """Return whether a receiver has applied `outcome`. Replace its void sequences, if possible."""
    registers, applied_sequences = state.registers[0], state.queue.applied_sequences
    is_applied = outcome.is_confirmed != 0
    for hop in range(count_hops(outcome.route)):
        peer = state.routing.importers[outcome.route[hop]]
        # RESEND_FINISHED follows the resent rows, and the ABORT for each hold that `peer` reported.
        is_resending = (registers.resending_mask | registers.unfinished_mask) >> peer & 1
        if outcome.sequences[hop] == VOID_SEQUENCE and not is_resending:
            outcome.sequences[hop] = state.outboxes.streams[peer].next_sequence
        is_applied |= outcome.sequences[hop] <= applied_sequences[peer]
    if outcome.witness != NO_REGION:
        is_applied |= outcome.sequences[WITNESS_INDEX] <= applied_sequences[outcome.witness]
    return is_applied


@compile_loop_kernel
def remove_protected_outcomes(state: State) -> None:
    """Remove the outcomes that a receiver has applied, and free their capacity.

    The release of a paired shift holds only its excess over the other one. That is too little once
    the other one is free, so the site's later releases wait for it.
    """
    queue, header = state.queue, state.queue.header[0]
    header.is_sweep_due = 0
    header.sweep_count += 1
    for index in range(header.first_index, header.end_index):
        outcome = queue.outcomes[index]
        if outcome.status != 0:
            digest = mix_word(0, outcome.site_key)
            site_index = np.int64(digest >> np.uint64(32)) & (len(queue.blocking_sweeps) - 1)
            is_blocked = queue.blocking_sweeps[site_index] == header.sweep_count
            if _is_applied(state, outcome) and not is_blocked:
                add_unprotected_usage(state, outcome, -1)
                header.release_count -= outcome.is_release
                header.swept_timestamp = max(header.swept_timestamp, outcome.previous_timestamp)
                outcome.status = 0
            elif outcome.overlap_end_interval != 0:
                queue.blocking_sweeps[site_index] = header.sweep_count
        if outcome.status == 0 and index == header.first_index:
            header.first_index += 1


@compile_loop_kernel
def void_sequences(state: State, peer: int) -> None:
    """Forget the positions in the stream to `peer`, which has been reset."""
    queue, header = state.queue, state.queue.header[0]
    queue.applied_sequences[peer] = 0
    for outcome in queue.outcomes[header.first_index : header.end_index]:
        for hop in range(count_hops(outcome.route)):
            if state.routing.importers[outcome.route[hop]] == peer:
                outcome.sequences[hop] = VOID_SEQUENCE
        if outcome.witness == peer:
            outcome.witness = NO_REGION


@compile_loop_kernel
def index_outcomes(queue: OutcomeQueue) -> None:
    """Fill the empty hash index of `queue`."""
    for index in range(queue.header[0].end_index):
        _link_outcome(queue, index)


@compile_subroutine
def _is_selected(outcome: Record, selection: Selection) -> Any:
    is_of_site = (selection.site_key == ANY or outcome.site_key == selection.site_key) and (
        selection.operator_index == ANY
        or outcome.site_key >> SITE_INDEX_BITS == selection.operator_index
    )
    is_in_range = (
        get_end_interval(outcome) > selection.start_interval
        and outcome.start_interval < selection.end_interval
        and is_route_selected(outcome.route, selection)
    )
    return (
        outcome.status != 0
        # A tombstone is no event, and is not settled.
        and outcome.power_kw != 0
        and selection.status_mask >> np.int64(outcome.status) & 1 == 1
        and selection.after_timestamp <= outcome.previous_timestamp < selection.last_timestamp
        and is_of_site
        # A recovery that accepts a replacement ends its replaced shift, which may have any window
        # and route.
        and (is_in_range or outcome.is_replacement != 0)
    )


@compile_loop_kernel
def find_first_outcome(state: State, selection: Selection, includes_revocations: bool) -> Any:
    """Return the `previous_timestamp` of the first outcome that matches `selection`, or -1."""
    header = state.queue.header[0]
    for outcome in state.queue.outcomes[header.first_index : header.end_index]:
        if (outcome.is_release or includes_revocations) and _is_selected(outcome, selection):
            return outcome.previous_timestamp
    return -1


@compile_subroutine
def get_route_mask(state: State, shift: Record) -> Any:
    """Return a bit for each participant of a row or queued outcome."""
    mask: Any = 0
    for hop in range(count_hops(shift.route)):
        mask |= 1 << np.int64(state.routing.importers[shift.route[hop]])
    return mask


@compile_loop_kernel
def find_stalled_releases(state: State, responsive_mask: int, keys: Records) -> int:
    """Fill `keys` with releases that only a new receiver can protect now. Return their count."""
    header, count = state.queue.header[0], 0
    for outcome in state.queue.outcomes[header.first_index : header.end_index]:
        if outcome.status != 0 and outcome.is_release and not outcome.is_confirmed:
            receiver_mask = 0 if outcome.witness == NO_REGION else 1 << np.int64(outcome.witness)
            candidate_mask = ~get_route_mask(state, outcome)
            for hop in range(count_hops(outcome.route)):
                bit = 1 << np.int64(state.routing.importers[outcome.route[hop]])
                receiver_mask |= bit * (outcome.sequences[hop] < UNSENT_SEQUENCE)
                candidate_mask |= bit * (outcome.sequences[hop] == UNSENT_SEQUENCE)
            has_candidate = responsive_mask & candidate_mask != 0
            if has_candidate and receiver_mask & responsive_mask == 0:
                copy_prefix(keys[count], view_as_key(outcome))
                count += 1
                if count == len(keys):
                    break
    return count
