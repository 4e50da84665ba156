"""The second stage of a request: the leader composes the next log entry."""

from cerise.jit import compile_loop_kernel
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.queues import count_items
from cerise.reservations.leader.stages.request_queue import record_proposal, take_requests
from cerise.reservations.leader.stages.searches import limit_searches
from cerise.reservations.leader.stages.state import MAX_RECORD_COUNT, LeaderState


@compile_loop_kernel
def select_requests(leader: LeaderState, now: float) -> tuple[int, float]:
    """Fill `entry_requests`. Return their count, and the arrival time of the oldest new one."""
    requests = leader.queues.entry_requests
    count, arrival_seconds = take_requests(leader, requests[:MAX_RECORD_COUNT], now)
    count = limit_searches(leader, requests, count, now)
    finish_frame(leader)
    if count_items(leader.queues.requests) > 0:
        leader.raft.status.is_proposal_requested = True
    return count, arrival_seconds


@compile_loop_kernel
def record_entry(
    leader: LeaderState, commit_index: int, request_count: int, arrival_seconds: float, now: float
) -> None:
    """Note that an entry, which records `commit_index`, enters the log."""
    leader.registers.proposed_count += 1
    leader.registers.proposed_index = commit_index
    if request_count > 0:
        record_proposal(leader, request_count, arrival_seconds, now)
