"""The first stage of a request: the leader merges it, queues it for an entry, or rejects it."""

from typing import Any

from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.native.stages import MALFORMED, OK
from cerise.protocol.codes import Kind, Reason
from cerise.protocol.records import REQUEST_DTYPE
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME
from cerise.reservations.leader.stages.frames import finish_frame, send_response
from cerise.reservations.leader.stages.repeats import merge_copies, track_request
from cerise.reservations.leader.stages.request_queue import (
    is_queue_full,
    is_queue_late,
    queue_request,
)
from cerise.reservations.leader.stages.responses import create_rejection, may_be_lost
from cerise.reservations.leader.stages.state import LeaderState
from cerise.reservations.table.memory import Record

_REQUEST_SIZE = REQUEST_DTYPE.itemsize


@compile_subroutine
def _find_rejection_reason(
    leader: LeaderState, request: Record, is_late: bool, is_full: bool
) -> Any:
    """Return the Reason for which `request` cannot be queued, or 0."""
    registers = leader.registers
    if registers.rejection_reason != Reason.NONE:
        return registers.rejection_reason
    if may_be_lost(leader, request) or (registers.is_rolled_back and request.replaced_id_high != 0):
        return Reason.REBUILDING.value
    if request.kind == Kind.CANCEL or request.kind == Kind.ACKNOWLEDGE_REVOCATION:
        # These free capacity, so they are rejected last. But they free none until it is protected.
        is_excess = leader.machine.queue.header[0].release_count >= registers.max_release_count
    else:
        is_excess = is_late
    # A lookup stores no shift, and a site needs it to resolve an `unknown` answer.
    lacks_storage = not registers.has_storage and request.kind != Kind.LOOKUP
    return Reason.OVERLOADED.value if is_excess or is_full or lacks_storage else Reason.NONE.value


@compile_loop_kernel
def admit_requests(
    leader: LeaderState, payload: Any, gateway_index: int, _kind: int, now_ns: int
) -> int:
    """The frame stage of FrameKind.REQUESTS."""
    count, now = len(payload) // _REQUEST_SIZE, now_ns / 1e9
    if count * _REQUEST_SIZE != len(payload) or not 0 < count <= MAX_REQUESTS_PER_FRAME:
        return MALFORMED
    requests, registers = view_records(payload, 0, count, REQUEST_DTYPE), leader.registers
    is_late, is_full = is_queue_late(leader, now), is_queue_full(leader)
    # A copy adds no load, so overload does not reject it.
    can_merge = registers.rejection_reason == Reason.NONE and not registers.is_rolled_back
    if can_merge:
        merge_copies(leader, requests, gateway_index, now)
    for index, request in enumerate(requests):
        if can_merge and leader.repeats.is_merged[index]:
            continue
        reason = _find_rejection_reason(leader, request, is_late, is_full)
        if reason == Reason.NONE:
            queue_request(leader, request, gateway_index, now)
            track_request(leader, request, gateway_index)
            leader.raft.status.is_proposal_requested = True
        else:
            response = create_rejection(leader, request, reason)
            response.gateway_index = gateway_index
            send_response(leader, response)
    finish_frame(leader)
    return OK


@compile_loop_kernel
def is_overloaded(leader: LeaderState, now: float) -> Any:
    """Return whether reservations are rejected, because the log or the storage is behind."""
    return is_queue_late(leader, now) or is_queue_full(leader) or not leader.registers.has_storage
