"""Derives the time registers from log time."""

from cerise.jit import compile_loop_kernel
from cerise.protocol.codes import INTERVAL_MS, STAMP_COUNTER_BITS
from cerise.protocol.records import Records

# A running region commits far more often, so a longer gap is an outage or a wrong clock.
_MAX_ENTRY_GAP_MS = 60_000
_MAX_DELETION_WAIT_SECONDS = 86_400


@compile_loop_kernel
def advance_log_time(
    register_array: Records,
    time_ms: int,
    admission_window_seconds: int,
    refusal_retention_seconds: int,
    retention_seconds: int,
) -> None:
    registers = register_array[0]
    gap_ms = time_ms - registers.log_time_ms
    # Entries of version 2 must have the effect that they had before an upgrade.
    if gap_ms > _MAX_ENTRY_GAP_MS and registers.log_time_ms > 0 and registers.entry_version > 2:
        registers.deletion_lag_ms += gap_ms
        wait_seconds = min(retention_seconds, _MAX_DELETION_WAIT_SECONDS)
        registers.deletion_lag_end_ms = time_ms + 1000 * wait_seconds
    elif time_ms >= registers.deletion_lag_end_ms:
        registers.deletion_lag_ms = 0
    deletion_time_ms = time_ms - registers.deletion_lag_ms
    registers.log_time_ms = time_ms
    registers.current_interval = time_ms // INTERVAL_MS
    registers.stamp = max(registers.stamp, time_ms << STAMP_COUNTER_BITS)
    registers.admission_ceiling_ms = time_ms + 1000 * admission_window_seconds
    registers.admission_floor_ms = max(
        registers.admission_floor_ms, time_ms - 1000 * admission_window_seconds
    )
    registers.refusal_floor_ms = max(
        registers.refusal_floor_ms, deletion_time_ms - 1000 * refusal_retention_seconds
    )
    registers.retention_floor_interval = max(
        registers.retention_floor_interval,
        (deletion_time_ms - 1000 * retention_seconds) // INTERVAL_MS,
    )
