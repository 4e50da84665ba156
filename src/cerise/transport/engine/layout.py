"""The engine's state, which its kernels and Python share. The two never run at the same time."""

from typing import Any, NamedTuple

import numpy as np

from cerise.native.frames import FrameQueue
from cerise.native.registers import Registers, define_registers

MAX_ENDPOINT_COUNT = 4096
MAX_EVENT_COUNT = 256
KIND_COUNT = 256
RECEIVE_SIZE = 256 << 10
NO_ENDPOINT = NO_DESTINATION = -1
# The iterations of up to 2**n microseconds, for each n, and then all longer ones.
DURATION_BUCKET_COUNT = 22

# The main poller contains the other two. The input poller has the endpoints that may be paused,
# and the output poller those whose socket is full.
MAIN_POLLER, INPUT_POLLER, OUTPUT_POLLER = range(3)
POLLER_COUNT = 3
# The data of the main poller's events that are no endpoint's.
INPUT_EVENT, OUTPUT_EVENT, TIMER_EVENT, PYTHON_EVENT = range(-4, 0)

# A frame stage has the index of its kind, which is never 0.
STEP_STAGE = 0
FIRST_DESCRIPTOR_STAGE = KIND_COUNT

# The bits of `tasks`. The endpoint has received data that no stage has seen;
DISPATCH = 1
# a stage was BUSY for its next frame;
RETRY = 2
# its next frame, or its plain descriptor, needs Python;
DELIVER = 4
# it has failed, and Python must close it;
CLOSE = 8
# it has sent everything, which Python awaits;
NOTIFY = 16
# it has output, and its socket may have room;
SEND = 32
# the sender thread has decrypted input of the paused input group.
PREFETCHED = 64
PYTHON_TASKS = DELIVER | CLOSE | NOTIFY

# Why an endpoint has failed. A positive value is an `errno`.
END_OF_STREAM, TLS_FAILURE, INVALID_HEADER, MALFORMED_FRAME, OUTPUT_OVERFLOW, TIMEOUT = range(-6, 0)

# `transport.frames.HEADER`.
FRAME_HEADER_DTYPE = np.dtype(
    [("size", "<u4"), ("version", "u1"), ("kind", "u1"), ("reserved", "<u2")]
)


@define_registers
class ByteBuffer(Registers):
    """A queue of bytes in memory from `realloc`. Its content lies between `start` and `end`."""

    address: int
    capacity: int
    start: int
    end: int


@define_registers
class Endpoint(Registers):
    """A TLS connection, or a plain descriptor."""

    descriptor: int
    poller: int
    # The `SSL *` of a connection, with memory BIOs, or 0.
    session: int
    # The plain descriptor only wakes the step.
    is_wakeup: bool
    destination: int
    max_payload_size: int
    max_buffered_size: int
    failure: int
    # The kind of the frame at which it failed.
    failed_kind: int
    # It is in the output poller.
    is_blocked: bool
    is_drain_awaited: bool
    # `liveness.Activity`.
    has_received: bool
    has_sent: bool
    idle_seconds: float
    idle_timeout_seconds: float


@define_registers
class Control(Registers):
    # One more than the highest index in use.
    endpoint_count: int
    timer_descriptor: int
    # When the timer expires, or 0 once it has.
    timer_ns: int
    # The wall clock minus CLOCK_BOOTTIME.
    wall_offset_ns: int
    # When the main poller or the last step returned.
    now_ns: int
    # When the next round of liveness checks begins, and the endpoint with which it continues.
    check_time_ns: int
    check_index: int
    is_input_paused: bool
    # The next run must poll before its first step.
    is_poll_due: bool
    # The last pass has left its output to the next one.
    is_output_deferred: bool
    # The results of a run: the step returned NEEDS_PYTHON, and a descriptor of asyncio is ready.
    is_step_unfinished: bool
    is_python_ready: bool
    # The result of `take_task`, whose payload is valid until the next call of a kernel.
    task: int
    frame_kind: int
    payload_address: int
    payload_size: int


@define_registers
class Sender(Registers):
    """See `sender_thread.py`."""

    is_running: bool
    # The step has passed FLUSH_ASYNCHRONOUSLY, and is expected to flush every time from now on.
    is_requested: bool
    is_busy: bool
    # When it has read the input group, or 0 once the engine has dispatched that input.
    read_time_ns: int
    send_count: int


@define_registers
class Statistics(Registers):
    """An iteration lasts from one poll to the next, and includes any Python in between."""

    idle_ns: int
    busy_ns: int
    wake_time_ns: int
    # The longest iteration of the window that ends at `window_end_ns`, and of the one before.
    window_end_ns: int
    longest_ns: int
    previous_longest_ns: int


class EngineState(NamedTuple):
    control: Control
    # One STEP_DTYPE.
    steps: Any
    stages: Any
    poller_descriptors: Any
    # By poller.
    events: Any
    # struct itimerspec.
    timer_setting: Any
    received_ciphertext: Any

    # By endpoint.
    endpoints: Any
    tasks: Any
    received_buffers: Any
    plaintext_buffers: Any
    ciphertext_buffers: Any
    # By endpoint and kind: one more than the `source` for the frame stage, or 0 if Python gets it.
    sources: Any

    frames: FrameQueue
    # By destination: its endpoint, and whether its frames go to `diverted_frames` instead.
    routes: Any
    is_diverted: Any
    diverted_frames: ByteBuffer

    sender: Sender
    # Two `sem_t`, each in a cache line of its own.
    semaphores: Any

    statistics: Statistics
    duration_counts: Any
