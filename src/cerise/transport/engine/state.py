"""Allocates the engine's state."""

import ctypes
from typing import Any

import numpy as np

from cerise.native.buffers import create_sparse_array
from cerise.native.frames import create_frame_queue
from cerise.native.reference import create_reference
from cerise.native.registers import view_for_kernels
from cerise.native.stages import StageTable
from cerise.native.step import STEP_DTYPE
from cerise.transport.engine import layout
from cerise.transport.engine.layout import MAX_ENDPOINT_COUNT, ByteBuffer, EngineState
from cerise.transport.system import EVENT_DTYPE


def create_state(destination_count: int) -> tuple[EngineState, EngineState]:
    """Return a state without endpoints or connected destinations, and its reference."""
    frames = create_frame_queue(destination_count)
    frames.destinations["is_connected"] = False
    sources = create_sparse_array(MAX_ENDPOINT_COUNT * layout.KIND_COUNT, np.int16)
    state = EngineState(
        control=layout.Control(),
        steps=np.zeros(1, STEP_DTYPE),
        stages=StageTable(layout.FIRST_DESCRIPTOR_STAGE + MAX_ENDPOINT_COUNT),
        poller_descriptors=np.zeros(layout.POLLER_COUNT, np.int64),
        events=np.zeros((layout.POLLER_COUNT + 1, layout.MAX_EVENT_COUNT), EVENT_DTYPE),
        timer_setting=np.zeros(4, np.int64),
        received_ciphertext=np.zeros(layout.RECEIVE_SIZE, np.uint8),
        endpoints=_create_endpoint_array(layout.Endpoint),
        tasks=_create_endpoint_array(ctypes.c_uint8),
        received_buffers=_create_endpoint_array(ByteBuffer),
        plaintext_buffers=_create_endpoint_array(ByteBuffer),
        ciphertext_buffers=_create_endpoint_array(ByteBuffer),
        sources=sources.reshape(MAX_ENDPOINT_COUNT, layout.KIND_COUNT),
        frames=frames,
        routes=np.full(destination_count, layout.NO_ENDPOINT, np.int64),
        is_diverted=np.zeros(destination_count, np.bool_),
        diverted_frames=ByteBuffer(),
        sender=layout.Sender(),
        semaphores=np.zeros((2, 8), np.int64),
        statistics=layout.Statistics(),
        duration_counts=np.zeros(layout.DURATION_BUCKET_COUNT, np.int64),
    )
    return state, create_reference(view_for_kernels(state))


def _create_endpoint_array(item_type: Any) -> Any:
    return (item_type * MAX_ENDPOINT_COUNT)()
