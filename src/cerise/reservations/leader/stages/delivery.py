"""The third stage of a request: the leader sends the results of an applied entry."""

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.stages import OK
from cerise.reservations.entry.layout import get_entry_header
from cerise.reservations.host import TICK_SECONDS
from cerise.reservations.leader.stages.frames import finish_frame
from cerise.reservations.leader.stages.holds import add_holds
from cerise.reservations.leader.stages.proposal import Sources
from cerise.reservations.leader.stages.request_queue import finish_proposal
from cerise.reservations.leader.stages.responses import (
    release_responses,
    release_revocations,
    send_protected_responses,
    send_recorded_results,
)
from cerise.reservations.leader.stages.slow_requests import record_slow_request
from cerise.reservations.leader.stages.state import LeaderState, SlowCause
from cerise.reservations.peers.sending import send_new_messages
from cerise.reservations.table.packing import Bytes


@compile_subroutine
def _finish_requests(leader: LeaderState, request_count: int, now: float) -> None:
    """Start the timeouts of the entry's holds. If the entry is late, record one of its requests."""
    outputs = leader.machine.outputs
    arrival_seconds, closing_seconds = finish_proposal(leader, request_count, now)
    holds = outputs.new_holds[: outputs.counts[0].hold_count]
    add_holds(leader, holds, arrival_seconds, closing_seconds, now)
    if now - arrival_seconds > leader.registers.deadline_seconds:
        seconds = closing_seconds - arrival_seconds, now - closing_seconds, 0.0
        for gateway_index, response_count in enumerate(outputs.response_counts):
            if response_count > 0:
                # Requests are applied last, so earlier responses may be those of other entries.
                response = outputs.responses[gateway_index, response_count - 1]
                record_slow_request(leader, response, SlowCause.LOG.value, seconds, 0)
                return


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
        registers.commit_record_deadline_seconds = now + TICK_SECONDS
        if registers.needs_commit_records:
            registers.required_index = log_index
    if request_count > 0:
        _finish_requests(leader, request_count, now)
    send_recorded_results(leader)
    send_protected_responses(leader)
    for gateway_index, response_count in enumerate(outputs.response_counts):
        responses = outputs.responses[gateway_index, :response_count]
        release_responses(leader, responses, registers.delivered_count, now)
        release_revocations(leader, gateway_index, outputs.revocations[: counts.revocation_count])
        outputs.response_counts[gateway_index] = 0
    finish_frame(leader)
    counts.revocation_count = counts.hold_count = 0
    if registers.awaited_index > registers.proposed_index:
        leader.raft.status.is_proposal_requested = True


@compile_loop_kernel
def deliver_entry(sources: Sources, entry: Bytes, log_index: int) -> int:
    """Raft's `deliver` stage. An entry that the `apply` stage took has nothing for Python."""
    leader, header = sources.leader, get_entry_header(entry)
    now, has_operations = leader.raft.status.now, header.record_count + header.row_count > 0
    request_count = header.request_count + 0
    deliver_outputs(leader, log_index, header.commit_index, request_count, has_operations, now)
    send_new_messages(sources.peers, now)
    return OK
