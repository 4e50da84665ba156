"""Tracks requests from their arrival until their entry is applied, and detects overload."""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Kind
from cerise.protocol.records import Records
from cerise.reservations.leader.stages.queues import (
    count_free_items,
    count_items,
    pop_items,
    push_item,
    view_items,
)
from cerise.reservations.leader.stages.state import MAX_UNAPPLIED_COUNT, LeaderState
from cerise.reservations.statistics import BATCH_STAGE, COMMIT_STAGE, record_latency
from cerise.reservations.table.memory import Record, copy_prefix

# A caller may have left the shift's first interval in a cancellation, which as a time is in 1970.
_MIN_CALLER_TIME_SECONDS = 10**9
# Every admitted request must find room for its hold, also one from a queue behind this one.
_MIN_FREE_HOLD_COUNT = 4 * MAX_UNAPPLIED_COUNT
_COMMIT_RISE_SHARE = 0.125


@compile_subroutine
def queue_request(leader: LeaderState, request: Record, gateway_index: int, now: float) -> Record:
    """Append a copy of `request`, and return it."""
    queued, clock = push_item(leader.queues.requests), leader.raft.clock
    copy_prefix(queued, request)
    queued.gateway_index, queued.arrival_seconds = gateway_index, now
    has_no_time = queued.kind == Kind.CANCEL and queued.start_interval < _MIN_CALLER_TIME_SECONDS
    # If most wall clocks are ahead of log time, they stand in for the caller's.
    if has_no_time and clock.disagreement_offset_ms > clock.offset_ms:
        queued.start_interval = int(now + clock.disagreement_offset_ms / 1000)
    return queued


@compile_subroutine
def is_queue_full(leader: LeaderState) -> Any:
    count = count_items(leader.queues.requests) + leader.registers.proposed_request_count
    return (
        count > MAX_UNAPPLIED_COUNT or count_free_items(leader.queues.holds) < _MIN_FREE_HOLD_COUNT
    )


@compile_subroutine
def is_queue_late(leader: LeaderState, now: float) -> Any:
    """Return whether the oldest unapplied request has waited over `max_wait_seconds`."""
    queues, arrival_seconds = leader.queues, now
    if count_items(queues.proposals) > 0:
        arrival_seconds = view_items(queues.proposals)[0].arrival_seconds
    elif count_items(queues.requests) > 0:
        arrival_seconds = view_items(queues.requests)[0].arrival_seconds
    return now - arrival_seconds > leader.registers.max_wait_seconds


@compile_subroutine
def take_requests(leader: LeaderState, output: Records, now: float) -> tuple[int, float]:
    """Move the oldest requests to `output`. Return their count and the first one's arrival."""
    queued = view_items(leader.queues.requests)
    count = min(len(queued), len(output))
    arrival_seconds = queued[0].arrival_seconds if count > 0 else now
    for index in range(count):
        copy_prefix(output[index], queued[index])
    pop_items(leader.queues.requests, count)
    return count, arrival_seconds


@compile_subroutine
def record_proposal(
    leader: LeaderState, request_count: int, arrival_seconds: float, now: float
) -> None:
    """Note that an entry with `request_count` requests, at least one, enters the log."""
    proposal = push_item(leader.queues.proposals)
    # A step reads its time before its input.
    proposal.arrival_seconds, proposal.closing_seconds = arrival_seconds, max(now, arrival_seconds)
    leader.registers.proposed_request_count += request_count


@compile_subroutine
def _estimate_commit_time(leader: LeaderState, seconds: float) -> None:
    """The estimate rises slowly, so that one stall does not pass for a slow disk."""
    registers = leader.registers
    if 0 < registers.commit_seconds < seconds:
        seconds = registers.commit_seconds + _COMMIT_RISE_SHARE * (
            seconds - registers.commit_seconds
        )
    registers.commit_seconds = seconds


@compile_subroutine
def finish_proposal(leader: LeaderState, request_count: int, now: float) -> Any:
    """Note that the oldest entry with requests is applied. Return its arrival and closing times."""
    if count_items(leader.queues.proposals) == 0:
        raise IndexError("an applied entry has requests that this leader has not proposed")
    proposal = view_items(leader.queues.proposals)[0]
    arrival_seconds, closing_seconds = proposal.arrival_seconds, proposal.closing_seconds
    pop_items(leader.queues.proposals, 1)
    leader.registers.proposed_request_count -= request_count
    _estimate_commit_time(leader, now - closing_seconds)
    record_latency(leader.statistics, BATCH_STAGE, closing_seconds - arrival_seconds)
    record_latency(leader.statistics, COMMIT_STAGE, now - closing_seconds)
    return arrival_seconds, closing_seconds
