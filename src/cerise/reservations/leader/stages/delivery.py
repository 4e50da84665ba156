"""The third stage of a request: the leader sends the results of an applied entry."""

from cerise.jit import compile_loop_kernel
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.holds import add_holds
from cerise.reservations.leader.stages.request_queue import finish_proposal
from cerise.reservations.leader.stages.responses import (
    release_responses,
    release_revocations,
    send_protected_responses,
    send_recorded_results,
)
from cerise.reservations.leader.stages.state import LeaderState

# If no entry follows one with operations, an empty one records its commit after this time.
_COMMIT_RECORD_SECONDS = 0.01


@compile_loop_kernel
def deliver_outputs(
    leader: LeaderState,
    log_index: int,
    commit_index: int,
    request_count: int,
    has_operations: bool,
    now: float,
) -> None:
    """Answer the gateways, and start the timeouts, of the entry that has just been applied.

    `commit_index` is the one that the entry records.
    """
    registers, outputs = leader.registers, leader.machine.outputs
    counts = outputs.counts[0]
    registers.delivered_count += 1
    registers.recorded_index = commit_index
    if has_operations:
        registers.commit_record_deadline_seconds = now + _COMMIT_RECORD_SECONDS
        if registers.needs_commit_records:
            registers.required_index = log_index
    send_recorded_results(leader)
    send_protected_responses(leader)
    for gateway_index, response_count in enumerate(outputs.response_counts):
        responses = outputs.responses[gateway_index, :response_count]
        release_responses(leader, responses, registers.delivered_count, now)
        release_revocations(leader, gateway_index, outputs.revocations[: counts.revocation_count])
        outputs.response_counts[gateway_index] = 0
    finish_frame(leader)
    if request_count > 0:
        arrival_seconds = finish_proposal(leader, request_count, now)
        add_holds(leader, outputs.new_holds[: counts.hold_count], arrival_seconds)
    counts.revocation_count = counts.hold_count = 0
    if registers.awaited_index > registers.proposed_index:
        leader.raft.status.is_proposal_requested = True
