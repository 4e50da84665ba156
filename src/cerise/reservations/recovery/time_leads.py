"""Keeps a region's times from going back in its recovery, from cluster version 7.

Correct clocks can differ by more than a recovery takes. Event cursors and the admission floor
(`leases.py`) need the new group to continue after the old group's time. So:

- A region tells each peer its *lead*: its own time minus the peer's. It is 0 until a message says
  otherwise, and the leader sends another whenever the latest is wrong by LEAD_TOLERANCE_MS.
- A restarted stream begins with its sender's bound on the receiver's time: its own, plus that lead.
- A rebuilding region raises its timestamp to that bound before it restores a row of that stream.
"""

import numpy as np

from cerise.config.version_rules import applies_version_7_rules
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Kind
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, clear_record
from cerise.reservations.transitions.effects import finish_message, start_message

# A quarter of the margin between a lease and the admission floor.
LEAD_TOLERANCE_MS = 50
# A lead is limited to this in each direction, and so stays constant while a clock is far off.
MAX_LEAD_MS = 2 * MAX_TIME_ERROR_MS
# In `sent_leads_ms`, after either end may have lost the latest one.
_UNKNOWN_LEAD_MS = 2 * MAX_LEAD_MS


@compile_cold_subroutine
def send_lead(state: State, key: Record) -> None:
    """Apply a SEND_LEAD. Its `site_key` is the peer, and its `id_low` the lead plus MAX_LEAD_MS."""
    peer = key.site_key + 0
    state.registers[0].sent_leads_ms[peer] = np.int64(key.id_low) - MAX_LEAD_MS
    message = start_message(state, peer)
    clear_record(message)
    message.kind, message.id_low = Kind.TIME_LEAD.value, key.id_low
    finish_message(state, peer, message)


@compile_subroutine
def apply_lead(state: State, peer: int, message: Record) -> None:
    state.registers[0].received_leads_ms[peer] = np.int64(message.id_low) - MAX_LEAD_MS


@compile_cold_subroutine
def attach_time_bound(state: State, peer: int, request: Record) -> None:
    """Put the bound on the time of `peer` into the RESEND_REQUEST that restarts its stream."""
    registers = state.registers[0]
    if applies_version_7_rules(registers.entry_version):
        time_ms = registers.log_time_ms + registers.received_leads_ms[peer]
        request.start_interval, request.power_kw = time_ms >> 32, time_ms & 0xFFFFFFFF
        registers.sent_leads_ms[peer] = _UNKNOWN_LEAD_MS


@compile_cold_subroutine
def adopt_time_bound(state: State, peer: int, request: Record) -> None:
    """Ignore a bound that only a wrong clock explains, since the region admits nothing below it."""
    registers = state.registers[0]
    time_ms = np.int64(request.start_interval) << 32 | np.int64(request.power_kw)
    if time_ms == 0 or registers.rebuilding_mask >> peer & 1 == 0:
        return
    if time_ms <= registers.log_time_ms + MAX_TIME_ERROR_MS:
        registers.timestamp = max(registers.timestamp, time_ms << TIMESTAMP_COUNTER_BITS)
    if registers.first_report_ms == 0:
        registers.first_report_ms = registers.timestamp >> TIMESTAMP_COUNTER_BITS
