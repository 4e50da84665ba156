"""Derives the time registers from log time."""

from cerise.jit import compile_loop_kernel
from cerise.protocol.codes import INTERVAL_MS, STAMP_COUNTER_BITS
from cerise.protocol.records import Records


@compile_loop_kernel
def advance_log_time(
    register_array: Records,
    time_ms: int,
    admission_window_seconds: int,
    refusal_retention_seconds: int,
    retention_seconds: int,
) -> None:
    registers = register_array[0]
    registers.log_time_ms = time_ms
    registers.current_interval = time_ms // INTERVAL_MS
    registers.stamp = max(registers.stamp, time_ms << STAMP_COUNTER_BITS)
    registers.admission_ceiling_ms = time_ms + 1000 * admission_window_seconds
    registers.admission_floor_ms = max(
        registers.admission_floor_ms, time_ms - 1000 * admission_window_seconds
    )
    registers.refusal_floor_ms = max(
        registers.refusal_floor_ms, time_ms - 1000 * refusal_retention_seconds
    )
    registers.retention_floor_interval = max(
        registers.retention_floor_interval, (time_ms - 1000 * retention_seconds) // INTERVAL_MS
    )
