"""The compiled entry points. `raft` is a reference to `RaftArrays`."""

from typing import Any

import numba

from cerise.jit import compile_kernel, compile_loop_kernel, register_functions
from cerise.native.buffers import view_record
from cerise.native.stages import NEEDS_PYTHON, OK, Stage
from cerise.native.step import STEP_DTYPE
from cerise.raft import shared
from cerise.raft.core import records, ring
from cerise.raft.core.registers import RaftArrays
from cerise.raft.core.wire import APPEND_KIND, RESPONSE_KIND
from cerise.raft.kernels import (
    applying,
    commitment,
    following,
    headers,
    proposing,
    responses,
    sending,
    step,
    writing,
)

for _module in (shared, records, ring, headers, commitment, following, responses, sending):
    register_functions(_module)
for _module in (proposing, writing, applying, step):
    register_functions(_module)


@compile_loop_kernel
def handle_frame(raft: RaftArrays, data: Any, slot: int, kind: int, now_ns: int) -> int:
    """The frame stage, for a frame from the authenticated member `slot`.

    Python gets every frame that is unusual or malformed, and the first one after a stall.
    """
    raft.member.now = max(raft.member.now, now_ns / 1e9)
    if step.has_stalled(raft):
        return NEEDS_PYTHON
    raft.step.needs_control |= raft.step.is_unsettled
    if kind == APPEND_KIND and following.receive_append(raft, data, slot):
        return OK
    if kind == RESPONSE_KIND and responses.receive_response(raft, data, slot):
        return OK
    return NEEDS_PYTHON


@compile_kernel
def continue_step(raft: RaftArrays, previous_phase: int) -> int:
    """Compiles `step.run_phases`. Under load it takes milliseconds, so it releases the GIL."""
    return step.run_phases(raft, previous_phase)


@compile_loop_kernel
def send_appends(raft: RaftArrays) -> None:
    """Compiles `sending.send_appends`. A saturated leader calls it after most steps."""
    sending.send_appends(raft)


@compile_loop_kernel
def run_step(raft: RaftArrays, data: Any) -> int:
    """The engine's step stage, whose `data` is a STEP_DTYPE record.

    After NEEDS_PYTHON, `RaftLoop.finish_step` must be called before any other input.
    """
    exchange, member = view_record(data, 0, STEP_DTYPE), raft.member
    member.now = max(member.now, exchange["now"])
    member.wall_time_ms = exchange["wall_time_ms"]
    if step.has_stalled(raft) or step.was_suspended(raft, exchange["suspended_seconds"]):
        raft.step.phase = step.CLOCK
    else:
        raft.step.phase = step.run_phases(raft, numba.int64(step.CLOCK))
    exchange["deadline"] = member.deadline
    exchange["is_input_paused"] = member.is_input_paused
    return OK if raft.step.phase == step.END else NEEDS_PYTHON


def create_stages(reference: RaftArrays) -> tuple[Stage, Stage]:
    """Return the frame stage and the step stage. This compiles or loads every kernel."""
    if not numba.config.DISABLE_JIT:
        continue_step.compile((numba.typeof(reference), numba.int64))  # type: ignore[attr-defined]
        send_appends.compile((numba.typeof(reference),))  # type: ignore[attr-defined]
    return Stage(handle_frame, reference), Stage(run_step, reference)
