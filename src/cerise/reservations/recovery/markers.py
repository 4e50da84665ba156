"""The stream messages that name no shift. Two of them end the resend after a forced recovery.

REPORTS_FINISHED follows the records that the sender had. RESEND_FINISHED also follows those that it
has restored since, and its replies to the receiver's records. Only the second waits for other
regions, and only for their first, so regions that rebuild at once cannot block each other.

From cluster version 6, REPORTS_FINISHED has Reason.REBUILDING if the sender had lost records when
the stream restarted. A receiver that had lost none then awaits the sender's RESEND_FINISHED before
it sends its own. So an exact rebuild ends only once every peer has applied its results.
"""

import numpy as np

from cerise.config.topology import MAX_REGION_COUNT
from cerise.config.version_rules import applies_version_7_rules, reports_before_finishing
from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.protocol.codes import Kind, Reason
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.table.clock import limit_floors
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record
from cerise.reservations.transitions.effects import finish_message, start_message
from cerise.reservations.transitions.holds import get_restoring_mask


@compile_cold_subroutine
def _send_marker(state: State, peer: int, kind: int, region_count: int) -> None:
    message = start_message(state, peer)
    clear_record(message)
    message.kind = kind
    message.destination = region_count
    if kind == Kind.LINE_CHANGED:
        # Otherwise a change after a rollback would restore the running hash of a lost one.
        message.id_high = state.registers[0].log_time_ms
    elif kind == Kind.REPORTS_FINISHED:
        message.id_high = state.registers[0].refusal_floor_ms
        message.id_low = state.registers[0].retention_floor_interval
        if state.registers[0].incomplete_mask >> peer & 1:
            message.reason = Reason.REBUILDING.value
    finish_message(state, peer, message)


@compile_subroutine
def finish_resend(state: State, peer: int) -> None:
    """Tell `peer` that this region has resent its records, and how many regions it knows."""
    registers = state.registers[0]
    registers.resending_mask &= ~(1 << peer)
    if not reports_before_finishing(registers.entry_version):
        _send_marker(state, peer, Kind.RESEND_FINISHED.value, 0)
    else:
        _send_marker(state, peer, Kind.REPORTS_FINISHED.value, len(state.outboxes.streams))
        registers.unfinished_mask |= 1 << peer


@compile_loop_kernel
def send_final_markers(state: State) -> None:
    """Send each RESEND_FINISHED that is due. Shifts in doubt must be decided by then."""
    registers = state.registers[0]
    if registers.unreported_mask & get_restoring_mask(state) == 0:
        for peer in range(len(state.outboxes.streams)):
            if (registers.unfinished_mask & ~registers.unreported_mask) >> peer & 1:
                _send_marker(state, peer, Kind.RESEND_FINISHED.value, 0)
                registers.unfinished_mask &= ~(1 << peer)


@compile_loop_kernel
def send_change_markers(state: State) -> None:
    """Record a line change in every stream, so that the peers detect a rollback that loses it."""
    for peer in range(len(state.outboxes.streams)):
        if peer != state.registers[0].region:
            _send_marker(state, peer, Kind.LINE_CHANGED.value, 0)


@compile_cold_subroutine
def apply_marker(state: State, peer: int, marker: Record) -> None:
    registers = state.registers[0]
    if get_restoring_mask(state) >> peer & 1:
        # Only REPORTS_FINISHED has the peer's floors. In the other marker these fields are 0.
        time_ms, interval = registers.log_time_ms + 0, registers.current_interval + 0
        floor_ms, floor_interval = np.int64(marker.id_high), np.int64(marker.id_low)
        is_ahead = floor_ms > time_ms + 2 * MAX_TIME_ERROR_MS or floor_interval > interval
        if is_ahead and applies_version_7_rules(registers.entry_version):
            # No retention explains such a floor, and a wrong clock must not delete shifts here.
            settings = state.routing.settings[0]
            floor_ms, floor_interval = limit_floors(settings, time_ms, floor_ms, floor_interval)
        registers.reported_refusal_floor_ms = max(
            registers.reported_refusal_floor_ms, min(floor_ms, time_ms)
        )
        registers.reported_retention_floor_interval = max(
            registers.reported_retention_floor_interval, min(floor_interval, interval)
        )
    is_incomplete = marker.reason == Reason.REBUILDING
    if is_incomplete and registers.rebuilding_mask != 0:
        registers.is_rebuild_exact = 0
    # A peer that finished its resend in version 4 sends only RESEND_FINISHED.
    if not is_incomplete or (registers.incomplete_mask | get_restoring_mask(state)) >> peer & 1:
        registers.unreported_mask &= ~(1 << peer)
    if marker.kind == Kind.RESEND_FINISHED:
        registers.rebuilding_mask &= ~(1 << peer)
        registers.added_mask &= ~(1 << peer)
    elif registers.rebuilding_mask >> peer & 1:
        # The rebuild also needs the regions that were added after the surviving manifest.
        region_count = min(marker.destination + 0, MAX_REGION_COUNT)
        for region in range(len(state.outboxes.streams), region_count):
            registers.rebuilding_mask |= 1 << region
            registers.unreported_mask |= 1 << region
