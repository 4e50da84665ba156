"""The record that the engine and its step stage exchange, as that stage's `data`."""

import numpy as np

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
