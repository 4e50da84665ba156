"""The engine splits mutated streams as the naive parser does, and stays within its buffers."""

import os
import random
import subprocess
import sys
from typing import Any, NamedTuple

import numba
import numpy as np
import pytest

from cerise.jit import compile_loop_kernel
from cerise.native.buffers import view_address
from cerise.native.frames import append_frame, take_frames
from cerise.native.reference import create_reference
from cerise.native.stages import NEEDS_PYTHON, OK, Stage
from cerise.transport.engine import layout
from cerise.transport.engine.byte_buffers import append_bytes, free_buffer
from cerise.transport.engine.receiving import split_frames, take_frame
from cerise.transport.engine.state import create_state
from cerise.transport.frames import KEEPALIVE_KIND
from tests.transport.test_frames import (
    MAX_PAYLOAD_BYTES,
    create_frames,
    encode_frames,
    parse_naively,
)


class Recorder(NamedTuple):
    frames: Any


@compile_loop_kernel
def record_frame(recorder, payload, _source, kind):
    if len(payload) % 3 == 1:
        return NEEDS_PYTHON
    append_frame(recorder.frames, 0, kind, payload)
    return OK


@numba.njit(_nrt=False)
def split_chunk(state, chunk):
    """Queue the frames that `chunk` completes, also those for Python. Return the last task."""
    append_bytes(state.received_buffers[0], chunk)
    while True:
        task = split_frames(state, 0)
        if task != layout.DELIVER:
            return task
        take_frame(state, 0)
        control = state.control
        payload = view_address(control.payload_address, control.payload_size)
        append_frame(state.frames, 0, control.frame_kind, payload)


@numba.njit(_nrt=False)
def reset_endpoint(state):
    free_buffer(state.received_buffers[0])
    state.tasks[0] = 0


@pytest.mark.skipif(not numba.config.BOUNDSCHECK, reason="the next test runs it with bounds checks")
def test_mutated_streams_match_the_naive_parser():
    state, reference = create_state(1)
    state.endpoints[0].max_payload_size = MAX_PAYLOAD_BYTES
    stage = Stage(record_frame, create_reference(Recorder(state.frames)))
    for kind in range(1, KEEPALIVE_KIND, 2):
        state.stages.bind(kind, stage)
    state.sources[0, 1:200] = 1
    generator, invalid_count = random.Random(0), 0
    for _ in range(int(os.environ.get("FUZZ_STREAM_COUNT", "3000"))):
        max_size = generator.choice([12, 12, MAX_PAYLOAD_BYTES])
        frames = create_frames(generator) * generator.choice([1, 5])
        data = bytearray(encode_frames([(kind, payload[:max_size]) for kind, payload in frames]))
        for _ in range(generator.randrange(4)):
            data[generator.randrange(len(data))] = generator.randrange(256)
        del data[generator.randrange(len(data)) :]
        offset = task = 0
        while offset < len(data) and task != layout.CLOSE:
            size = generator.choice([0, 1, 3, 8, 100, 20_000])
            task = split_chunk(reference, np.frombuffer(data[offset : offset + size], np.uint8))
            offset += size
        reset_endpoint(reference)

        expected, is_invalid = parse_naively(bytes(data))
        actual = [(kind, payload) for _, kind, payload in take_frames(state.frames)]
        assert actual == [frame for frame in expected if frame[0] != KEEPALIVE_KIND]
        assert (task == layout.CLOSE) == is_invalid
        invalid_count += is_invalid
    assert invalid_count > 100


@pytest.mark.skipif(bool(numba.config.BOUNDSCHECK), reason="this is the run with bounds checks")
def test_fuzz_test_passes_with_bounds_checks(tmp_path):
    command = [sys.executable, "-m", "pytest", "-q", "--basetemp", tmp_path, __file__]
    output = subprocess.check_output(command, env=os.environ | {"NUMBA_BOUNDSCHECK": "1"})
    assert b"1 passed" in output
