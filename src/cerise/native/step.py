"""The record that the engine and its step stage exchange, as that stage's `data`."""

import numpy as np

# The argument of the flush stage. After FLUSH_ASYNCHRONOUSLY, the step must pass AWAIT_FLUSH before
# it returns, and may meanwhile use the engine only through its frame queue.
FLUSH_SYNCHRONOUSLY, FLUSH_ASYNCHRONOUSLY, AWAIT_FLUSH = range(3)

STEP_DTYPE = np.dtype(
    [
        # The engine writes these before each step: monotonic seconds, the wall time, and the
        # seconds that the machine has spent in suspension.
        ("now", "<f8"),
        ("wall_time_ms", "<i8"),
        ("suspended_seconds", "<f8"),
        # The step writes these: when it must run again, in monotonic seconds, and whether the input
        # group's frames wait until the step reads them.
        ("deadline", "<f8"),
        ("is_input_paused", "?"),
    ],
    align=True,
)
