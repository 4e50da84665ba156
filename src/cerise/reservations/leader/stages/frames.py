"""Collects consecutive records for one gateway into one frame.

A kernel must call `finish_frame` before it returns, or lets anything else use the frame queue.
"""

from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.native.buffers import view_record
from cerise.native.frames import commit_frame, has_room, reserve_frame
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import MAX_REQUESTS_PER_FRAME, FrameKind
from cerise.reservations.destinations import get_gateway_destination
from cerise.reservations.leader.stages.state import LeaderState
from cerise.reservations.table.memory import Record, copy_prefix

_RECORD_SIZE = RESPONSE_DTYPE.itemsize


@compile_cold_subroutine
def finish_frame(leader: LeaderState) -> None:
    registers = leader.registers
    if registers.frame_record_count > 0:
        destination = get_gateway_destination(registers.frame_gateway_index)
        size = registers.frame_record_count * _RECORD_SIZE
        commit_frame(leader.frames, destination, registers.frame_kind, size)
        registers.frame_record_count = 0


@compile_subroutine
def _send_record(leader: LeaderState, gateway_index: int, kind: int, record: Record) -> bool:
    """Return False if the frame queue is full."""
    registers = leader.registers
    if (
        registers.frame_gateway_index != gateway_index
        or registers.frame_kind != kind
        or registers.frame_record_count == MAX_REQUESTS_PER_FRAME
    ):
        finish_frame(leader)
        registers.frame_gateway_index, registers.frame_kind = gateway_index, kind
    offset = registers.frame_record_count * _RECORD_SIZE
    if not has_room(leader.frames, offset + _RECORD_SIZE):
        return False
    payload = reserve_frame(leader.frames, offset + _RECORD_SIZE)
    copy_prefix(view_record(payload, offset, RESPONSE_DTYPE), record)
    registers.frame_record_count += 1
    return True


@compile_subroutine
def send_response(leader: LeaderState, response: Record) -> None:
    """If the frame queue is full, the gateway answers `unknown` and the site repeats."""
    _send_record(leader, response.gateway_index + 0, FrameKind.ANSWERS.value, response)


@compile_subroutine
def send_revocation(leader: LeaderState, gateway_index: int, revocation: Record) -> None:
    if not _send_record(leader, gateway_index, FrameKind.REVOCATIONS.value, revocation):
        leader.registers.incomplete_gateway_mask |= 1 << gateway_index
