"""Turns the signal of a finished read into a proposal, without Python."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from cerise.jit import compile_loop_kernel
from cerise.native.libc import ADDRESS, INT, declare_function
from cerise.native.reference import create_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import OK, Stage
from cerise.raft.shared import SharedArrays

_read_event = declare_function("eventfd_read", INT(INT, ADDRESS))


class Wakeup(NamedTuple):
    raft: SharedArrays
    # Receives the eventfd's counter.
    counter: NDArray[np.int64]


@compile_loop_kernel
def _handle_event(wakeup: Wakeup, _data: NDArray[np.uint8], descriptor: int) -> int:
    _read_event(descriptor, wakeup.counter.ctypes.data)
    wakeup.raft.status.is_proposal_requested = True
    return OK


def create_wakeup_stage(raft: SharedArrays) -> Stage:
    """Return the engine's stage for the descriptor of a RowReader."""
    wakeup = Wakeup(view_for_kernels(raft), np.zeros(1, np.int64))
    return Stage(_handle_event, create_reference(wakeup))
