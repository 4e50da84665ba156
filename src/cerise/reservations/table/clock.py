"""Derives the time registers from log time.

A step of log time is an outage or a wrong clock, and a replica cannot tell which. So whatever ends
a booking by time alone, a deletion or the expiry of a revocation, counts only the time that has
passed between entries on the monotonic clock.
"""

from typing import Any

from cerise.config.version_rules import (
    applies_version_7_rules,
    bounds_time_error,
    defers_deletion_after_steps,
)
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, TIMESTAMP_COUNTER_BITS
from cerise.protocol.records import Records
from cerise.raft.core.clock import AGREEMENT_MS, MAX_TIME_ERROR_MS
from cerise.reservations.table.memory import Record

# Every shift that was booked before a step has ended after this much monotonic time.
_STEP_LAG_MS = (HORIZON_INTERVAL_COUNT + 2) * INTERVAL_MS
_VERSION_3_MAX_GAP_MS = 60_000
_VERSION_3_MAX_LAG_SECONDS = 86_400


@compile_loop_kernel
def advance_log_time(register_array: Records, settings_array: Records, time_ms: int) -> None:
    registers, settings = register_array[0], settings_array[0]
    admission_window_seconds = settings.admission_window_seconds
    refusal_retention_seconds = settings.refusal_retention_seconds
    retention_seconds = settings.retention_seconds
    gap_ms = time_ms - registers.log_time_ms
    # A running region commits twice a second, and a running clock makes no shorter step.
    is_step, lag_duration_ms = gap_ms > AGREEMENT_MS, _STEP_LAG_MS
    if not bounds_time_error(registers.entry_version):
        is_step = (
            defers_deletion_after_steps(registers.entry_version) and gap_ms > _VERSION_3_MAX_GAP_MS
        )
        lag_duration_ms = 1000 * min(retention_seconds, _VERSION_3_MAX_LAG_SECONDS)
    if is_step and registers.log_time_ms > 0:
        registers.deletion_lag_ms += gap_ms
        registers.deletion_lag_end_ms = time_ms + lag_duration_ms
    elif time_ms >= registers.deletion_lag_end_ms:
        registers.deletion_lag_ms = 0
    deletion_time_ms = time_ms - registers.deletion_lag_ms
    registers.log_time_ms = time_ms
    registers.current_interval = time_ms // INTERVAL_MS
    registers.first_shared_interval = (time_ms + settings.share_delay_ms) // INTERVAL_MS + 1
    registers.timestamp = max(registers.timestamp, time_ms << TIMESTAMP_COUNTER_BITS)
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
    if registers.rebuilding_mask == 0:
        # A backup's age counts as a step, but no report has corrected what a peer has forgotten.
        floor_ms = registers.reported_refusal_floor_ms + 0
        floor_interval = registers.reported_retention_floor_interval + 0
        # From version 7, the peers may also have forgotten it under a shorter retention.
        if not applies_version_7_rules(registers.entry_version):
            floor_ms, floor_interval = limit_floors(settings, time_ms, floor_ms, floor_interval)
        registers.refusal_floor_ms = max(registers.refusal_floor_ms, floor_ms)
        registers.retention_floor_interval = max(registers.retention_floor_interval, floor_interval)


@compile_subroutine
def limit_floors(
    settings: Record, time_ms: Any, floor_ms: Any, floor_interval: Any
) -> tuple[Any, Any]:
    """Lower a refusal floor and a retention floor to what `settings` give at `time_ms`."""
    return (
        min(floor_ms, time_ms - 1000 * settings.refusal_retention_seconds),
        min(floor_interval, (time_ms - 1000 * settings.retention_seconds) // INTERVAL_MS),
    )


@compile_loop_kernel
def compute_first_unfinished_interval(register_array: Records) -> int:
    """Return the first interval that may not have ended in true time."""
    registers = register_array[0]
    time_ms = registers.log_time_ms
    if bounds_time_error(registers.entry_version):
        time_ms -= registers.deletion_lag_ms + MAX_TIME_ERROR_MS
    return int(time_ms // INTERVAL_MS)
