"""The clock for timeouts that must also end while the machine is suspended."""

import time


def get_boot_seconds() -> float:
    """Return a clock that cannot be set and, unlike `time.monotonic`, counts suspended time."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)
