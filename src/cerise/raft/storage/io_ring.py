"""Linux's io_uring, for writes that are submitted one at a time and complete in any order."""

import ctypes
import errno
import mmap
import os
from typing import Any, NamedTuple

import numpy as np

from cerise.jit import compile_subroutine
from cerise.native.buffers import load_acquire, store_release
from cerise.native.libc import LIBC, SIZE, declare_function
from cerise.native.registers import Registers, define_registers

# From <linux/io_uring.h>. The numbers and layouts are the same on x86-64 and AArch64.
_SYSCALL_SETUP = 425
_SYSCALL_ENTER = 426
_SETUP_CQSIZE = 1 << 3
_OPERATION_WRITE = 23
_OFFSET_SQES = 0x10000000
# SINGLE_MMAP, and RW_CUR_POS, which came with _OPERATION_WRITE in Linux 5.6.
_REQUIRED_FEATURES = 1 << 0 | 1 << 3
# The fields of io_uring_params that are used.
_PARAMETERS_DTYPE = np.dtype(
    {
        "names": ["cq_entries", "flags", "features", "sq_tail", "cq_head", "cq_tail", "cqes"],
        "formats": ["u4"] * 7,
        "offsets": [4, 8, 20, 44, 80, 84, 100],
        "itemsize": 120,
    }
)
# io_uring_sqe.
_SUBMISSION_DTYPE = np.dtype(
    {
        "names": ["opcode", "descriptor", "offset", "address", "size", "tag"],
        "formats": ["u1", "i4", "i8", "i8", "u4", "i8"],
        "offsets": [0, 4, 8, 16, 24, 32],
        "itemsize": 64,
    }
)
# io_uring_cqe.
_COMPLETION_DTYPE = np.dtype([("tag", "i8"), ("result", "i4"), ("flags", "u4")])
MAX_REQUEST_COUNT = 64

_call_system = declare_function("syscall", SIZE(*[SIZE] * 7))


@define_registers
class RingRegisters(Registers):
    # -1 if there is no ring.
    descriptor: int
    # Indexes of the ring's counters in `IoRing.words`.
    submission_tail: int
    completion_head: int
    completion_tail: int


class IoRing(NamedTuple):
    registers: RingRegisters
    words: Any
    # A queue of one entry, since the kernel consumes each one before the next is written.
    submissions: Any
    completions: Any


def create_absent_ring() -> IoRing:
    """Return a ring that refuses every write."""
    arrays = (np.zeros(1, dtype) for dtype in (np.uint32, _SUBMISSION_DTYPE, _COMPLETION_DTYPE))
    return IoRing(RingRegisters(descriptor=-1), *arrays)


def create_ring() -> IoRing:
    """Raise OSError where io_uring is missing or forbidden. The caller closes the descriptor."""
    parameters = np.zeros(1, _PARAMETERS_DTYPE)
    parameters["flags"], parameters["cq_entries"] = _SETUP_CQSIZE, MAX_REQUEST_COUNT
    descriptor = LIBC.syscall(*map(ctypes.c_long, (_SYSCALL_SETUP, 1, parameters.ctypes.data)))
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    _, _, features, *counter_offsets, completions_offset = parameters[0].item()
    try:
        if features & _REQUIRED_FEATURES != _REQUIRED_FEATURES:
            raise OSError(errno.ENOSYS, "io_uring writes need Linux 5.6")
        memory = mmap.mmap(descriptor, mmap.PAGESIZE)
        submissions = mmap.mmap(descriptor, _SUBMISSION_DTYPE.itemsize, offset=_OFFSET_SQES)
    except OSError:
        os.close(descriptor)
        raise
    return IoRing(
        RingRegisters(descriptor, *(offset // 4 for offset in counter_offsets)),
        np.frombuffer(memory, np.uint32),
        np.frombuffer(submissions, _SUBMISSION_DTYPE),
        np.frombuffer(memory, _COMPLETION_DTYPE, MAX_REQUEST_COUNT, completions_offset),
    )


@compile_subroutine
def submit_to_ring(ring: IoRing, request: Any, tag: int) -> bool:
    """Start the write that `request` describes. Return False if the kernel has not taken it."""
    registers, submission = ring.registers, ring.submissions[0]
    if registers.descriptor < 0:
        return False
    submission.opcode, submission.tag = _OPERATION_WRITE, tag
    submission.descriptor, submission.offset = request.descriptor, request.offset
    submission.address, submission.size = request.address, request.size
    tail = ring.words[registers.submission_tail]
    store_release(ring.words, registers.submission_tail, tail + 1)
    if _call_system(_SYSCALL_ENTER, registers.descriptor, 1, 0, 0, 0, 0) == 1:
        return True
    store_release(ring.words, registers.submission_tail, tail)
    return False


@compile_subroutine
def take_ring_completion(ring: IoRing) -> tuple[int, int]:
    """Return the tag of a finished write or -1, and its byte count or negated error number."""
    registers = ring.registers
    head = ring.words[registers.completion_head]
    if head == load_acquire(ring.words, registers.completion_tail):
        return -1, 0
    completion = ring.completions[head % MAX_REQUEST_COUNT]
    tag, result = completion.tag, completion.result + 0
    store_release(ring.words, registers.completion_head, head + 1)
    return tag, result
