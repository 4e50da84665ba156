"""Buffers, frames, references and stages behave alike in kernels and in Python."""

import errno
import gc
import os
import subprocess
import sys
import time
import zlib
from typing import Any, NamedTuple

import numba
import numpy as np
import pytest

from cerise.jit import compile_loop_kernel
from cerise.native.buffers import (
    compute_crc32,
    copy_bytes,
    copy_to_array,
    load_acquire,
    store_release,
    view_address,
    view_bytes,
    view_record,
    view_records,
)
from cerise.native.clocks import read_monotonic_ns
from cerise.native.frames import (
    append_frame,
    commit_frame,
    create_frame_queue,
    reserve_frame,
    take_frames,
)
from cerise.native.libc import INT, declare_function, get_errno
from cerise.native.reference import create_reference, update_reference
from cerise.native.stages import (
    NEEDS_PYTHON,
    NO_DATA,
    Stage,
    StageTable,
    call_stage,
    is_stage_bound,
)

PAIR_DTYPE = np.dtype([("key", "<u2"), ("value", "<i8")])
WORD_DTYPE = np.dtype(np.uint32)
close_descriptor = declare_function("close", INT(INT))


class Counter(NamedTuple):
    pairs: Any


class Caller(NamedTuple):
    stages: Any
    counter: Counter


@pytest.fixture(params=["compiled", "uncompiled"])
def prepare(request):
    return numba.njit(_nrt=False) if request.param == "compiled" else lambda function: function


def test_views_read_and_write_unaligned_records(prepare):
    @prepare
    def add_values(data, offset, count):
        view_record(data, offset, PAIR_DTYPE).key = 7
        pairs = view_records(data, offset, count, PAIR_DTYPE)
        return pairs[0].value + pairs[count - 1].value + len(view_bytes(pairs))

    data = copy_to_array(b"x" + np.array([(1, 100), (2, -1)], PAIR_DTYPE).tobytes())

    assert add_values(data, 1, 2) == 100 - 1 + 20
    assert data[:3].tobytes() == b"x\x07\x00"


@pytest.mark.parametrize(("offset", "count"), [(1, 2), (-4, 1), (9, 0), (0, -1), (0, 2**62)])
def test_view_beyond_its_buffer_raises(prepare, offset, count):
    count_words = prepare(lambda data, at, size: len(view_records(data, at, size, WORD_DTYPE)))
    assert count_words(np.zeros(8, np.uint8), 8, 0) == 0

    with pytest.raises(IndexError):
        count_words(np.zeros(8, np.uint8), offset, count)


def test_copy_may_overlap_but_not_overflow(prepare):
    shift_bytes = prepare(lambda data, offset: copy_bytes(data, offset, data[:4]))
    data = copy_to_array(b"abcdef")

    assert shift_bytes(data, 2) == 6
    with pytest.raises(IndexError):
        shift_bytes(data, 3)
    assert data.tobytes() == b"ababcd"


def test_checksum_equals_that_of_zlib(prepare):
    @prepare
    def compute_in_parts(data):
        checksum = compute_crc32(view_address(0, 0), compute_crc32(data[:5], 0))
        return compute_crc32(view_address(data.ctypes.data + 5, len(data) - 5), checksum)

    data = os.urandom(1000)
    assert compute_in_parts(copy_to_array(data)) == zlib.crc32(data)


def test_atomic_access_uses_the_element_type(prepare):
    @prepare
    def increment_word(words):
        store_release(words, 1, load_acquire(words, 2) + 1)

    words = np.array([1, 2, 2**32 - 2], np.uint32)
    increment_word(words)
    assert words.tolist() == [1, 2**32 - 1, 2**32 - 2]


def test_clock_is_the_monotonic_one(prepare):
    read_time = prepare(lambda: read_monotonic_ns())
    assert time.monotonic_ns() <= read_time() <= time.monotonic_ns()


@pytest.mark.skipif(numba.config.DISABLE_JIT, reason="only kernels call C functions")
def test_kernel_reads_the_error_number():
    close_invalid = numba.njit(lambda: (close_descriptor(-1), get_errno()))
    assert close_invalid() == (-1, errno.EBADF)


def test_full_queue_keeps_its_frames_in_order(prepare):
    @prepare
    def send_frames(queue, data):
        reserve_frame(queue, 16)[:] = 9
        payload = reserve_frame(queue, 16)
        payload[:3] = 1
        commit_frame(queue, 1, 200, 3)
        count = 1
        while append_frame(queue, 0, count, data):
            count += 1
        return len(reserve_frame(queue, len(data)))

    queue = create_frame_queue(2, size=64)

    assert send_frames(queue, copy_to_array(b"0123456789")) < 10
    assert queue.destinations["backlog_size"].tolist() == [20, 3]
    assert take_frames(queue) == [(1, 200, b"\1\1\1"), (0, 1, b"0123456789"), (0, 2, b"0123456789")]
    assert queue.destinations["backlog_size"].tolist() == [0, 0]
    assert take_frames(queue) == []


@pytest.mark.parametrize(("destination", "size"), [(2, 0), (-1, 0), (0, 65), (0, -1)])
def test_invalid_frame_is_not_committed(prepare, destination, size):
    queue = create_frame_queue(2, size=64)
    commit = prepare(lambda frames, target, length: commit_frame(frames, target, 1, length))

    with pytest.raises(IndexError):
        commit(queue, destination, size)
    assert take_frames(queue) == []


@compile_loop_kernel
def add_product(counter, data, first, second):
    if first < 0:
        raise ValueError("first is negative")
    counter.pairs[0].value += len(data) + first * second
    return counter.pairs[0].value


@compile_loop_kernel
def call_twice(caller, data, first):
    if is_stage_bound(caller.stages, 1):
        call_stage(caller.stages, 1, data[1:], first, 10, 99)
    return call_stage(caller.stages, 1, data[:0], 1, 1) + int(caller.counter.pairs[0].key)


def create_caller():
    counter = create_reference(Counter(np.zeros(1, PAIR_DTYPE)))
    caller = create_reference(Caller(StageTable(2), counter))
    caller.stages.bind(1, Stage(add_product, counter))
    return caller


def test_stage_gets_its_state_and_arguments():
    assert Stage(call_twice, create_caller())(np.zeros(4, np.uint8), 5) == 3 + 50 + 1


def test_unbound_stage_needs_python():
    caller = create_caller()
    caller.stages.bind(1, None)
    assert call_twice(caller, NO_DATA, 5) == NEEDS_PYTHON
    assert call_stage(caller.stages, 0, NO_DATA) == NEEDS_PYTHON


def test_exception_passes_through_nested_stages():
    outer = create_reference(Caller(StageTable(2), create_caller().counter))
    outer.stages.bind(1, Stage(call_twice, create_caller()))
    with pytest.raises(ValueError, match="first is negative"):
        call_twice(outer, NO_DATA, -1)


def test_stages_and_enclosing_references_follow_an_update():
    caller = create_caller()
    update_reference(caller.counter, Counter(np.array([(2000, 100)], PAIR_DTYPE)))
    gc.collect()
    assert call_twice(caller, NO_DATA, 0) == 2101
    assert caller.counter.pairs["value"].tolist() == [101]


@pytest.mark.skipif(numba.config.DISABLE_JIT, reason="uncompiled kernels take any array")
@pytest.mark.parametrize(
    "pairs",
    [
        np.zeros(4, [("value", "<i8"), ("key", "<u2")]),
        np.zeros((2, 2), PAIR_DTYPE),
        np.zeros(4, PAIR_DTYPE)[::2],
    ],
)
def test_update_with_another_type_of_array_is_refused(pairs):
    counter = create_caller().counter
    with pytest.raises(TypeError, match="other types"):
        update_reference(counter, Counter(pairs))
    assert add_product(counter, NO_DATA, 2, 3) == 6


@pytest.mark.skipif(numba.config.DISABLE_JIT, reason="this is the uncompiled run")
def test_these_tests_pass_without_compilation(tmp_path):
    command = [sys.executable, "-m", "pytest", "-q", "--basetemp", tmp_path, __file__]
    subprocess.run(command, env=os.environ | {"NUMBA_DISABLE_JIT": "1"}, check=True)
