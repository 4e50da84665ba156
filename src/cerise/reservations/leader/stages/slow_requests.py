"""Records where slow requests have waited, for `leader/slow_request_log.py`."""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.reservations.leader.stages.queues import count_free_items, push_item, view_items
from cerise.reservations.leader.stages.state import LeaderState, SlowCause
from cerise.reservations.table.memory import Record
from cerise.reservations.transitions.protection import get_route_mask


@compile_subroutine
def record_slow_request(
    leader: LeaderState, key: Record, cause: Any, seconds: Any, awaited_mask: Any
) -> None:
    """`seconds` are the times in the queue, in the commit, and since then."""
    if count_free_items(leader.queues.slow_requests) == 0:
        leader.registers.omitted_slow_count += 1
        return
    record = push_item(leader.queues.slow_requests)
    record.id_high, record.id_low, record.cause = key.id_high, key.id_low, cause
    record.queue_seconds, record.commit_seconds, record.wait_seconds = seconds
    record.awaited_mask, record.tick_gap_seconds = awaited_mask, leader.registers.tick_gap_seconds


@compile_subroutine
def record_slow_hold(leader: LeaderState, hold: Record, cause: Any, now: float) -> None:
    """Record a hold that awaits votes, at most once for each cause."""
    if hold.recorded_cause < cause:
        hold.recorded_cause = cause
        queue_seconds, commit_seconds = float(hold.queue_seconds), float(hold.commit_seconds)
        wait_seconds = now - hold.arrival_seconds - queue_seconds - commit_seconds
        seconds = queue_seconds, commit_seconds, wait_seconds
        record_slow_request(leader, hold, cause, seconds, hold.awaited_mask)


@compile_subroutine
def record_slow_responses(leader: LeaderState, previous_seconds: float, now: float) -> None:
    """Record the responses whose wait for protection has passed the deadline since then."""
    registers = leader.registers
    for response in view_items(leader.queues.withheld):
        start_seconds = response.expiry_seconds - registers.max_answer_seconds
        if start_seconds + registers.deadline_seconds > now:
            break
        if start_seconds + registers.deadline_seconds > previous_seconds:
            seconds, mask = (
                (0.0, 0.0, now - start_seconds),
                get_route_mask(leader.machine, response),
            )
            record_slow_request(leader, response, SlowCause.PROTECTION.value, seconds, mask)
