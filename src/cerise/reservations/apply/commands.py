"""Applies what the region's own leader has decided to put in the log, from its timers and scans.

The leader only nominates shifts. Whether a command changes anything depends on replicated state.
"""

from cerise.config.version_rules import attests_curtailing_shifts
from cerise.jit import compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.native.stages import OK
from cerise.protocol.codes import Kind, Reason
from cerise.reservations.capacity.availability import CheckResult, find_excess_interval
from cerise.reservations.capacity.ledger import set_status
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.decisions import decide_confirmed_hold
from cerise.reservations.recovery.markers import finish_resend
from cerise.reservations.recovery.rebuilding import (
    request_booking,
    resend_as_participant,
    resend_as_source,
)
from cerise.reservations.recovery.time_leads import send_lead
from cerise.reservations.table.clock import compute_first_unfinished_interval
from cerise.reservations.table.index import load_row
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.packing import Bytes
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    awaits_confirmation,
    get_end_interval,
    is_holding,
    view_as_revoked,
)
from cerise.reservations.table.source_times import convert_to_offset
from cerise.reservations.transitions.attestation import apply_attestation_command
from cerise.reservations.transitions.effects import send_reply
from cerise.reservations.transitions.outcomes import (
    complete_revocation,
    curtail_shift,
    is_refusable,
    refuse_hold,
)
from cerise.reservations.transitions.states import Event, has_transition
from cerise.reservations.transitions.witnesses import replace_witness

_KEY_SIZE = KEY_DTYPE.itemsize


@compile_loop_kernel
def apply_commands(state: State, data: Bytes, kind: int, region: int) -> int:
    """The stage that applies `kind` to each key. `region` is the source, or a resend's peer."""
    for key in view_records(data, 0, len(data) // _KEY_SIZE, KEY_DTYPE):
        if kind == Kind.TIME_OUT:
            _time_out(state, key)
        elif kind == Kind.ACKNOWLEDGE_REVOCATION:
            _acknowledge(state, key)
        elif kind == Kind.CURTAIL:
            _curtail(state, region, key)
        elif kind == Kind.ATTEST:
            apply_attestation_command(state, region, key)
        elif kind == Kind.RESEND_AS_SOURCE:
            resend_as_source(state, region, key)
        elif kind == Kind.RESEND_AS_PARTICIPANT:
            resend_as_participant(state, region, key)
        elif kind == Kind.REQUEST_BOOKING:
            request_booking(state, key)
        elif kind == Kind.REPLACE_WITNESS:
            replace_witness(state, key)
        elif kind == Kind.DECIDE_HOLD:
            decide_confirmed_hold(state, key)
        elif kind == Kind.FINISH_RESEND:
            finish_resend(state, region)
        elif kind == Kind.SEND_LEAD:
            send_lead(state, key)
    return OK


@compile_subroutine
def _time_out(state: State, key: Record) -> None:
    registers = state.registers[0]
    row_index = load_row(state, key, registers.region)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    unfinished_interval = compute_first_unfinished_interval(state.registers)
    if is_refusable(shift) and not awaits_confirmation(shift):
        refuse_hold(state, shift, Reason.TIMEOUT.value)
    elif (
        has_transition(shift, Event.ACKNOWLEDGE) and get_end_interval(shift) <= unfinished_interval
    ):
        complete_revocation(state, shift)


@compile_subroutine
def _acknowledge(state: State, key: Record) -> None:
    row_index = load_row(state, key, state.registers[0].region)
    if row_index >= 0 and has_transition(state.table.rows[row_index], Event.ACKNOWLEDGE):
        complete_revocation(state, state.table.rows[row_index])


@compile_subroutine
def _curtail(state: State, source: int, key: Record) -> None:
    """Have the source revoke the shift if it still uses an over-booked interval."""
    row_index = load_row(state, key, source)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    if not is_holding(shift) or shift.flags & CURTAILING_FLAG:
        return
    interval = find_excess_interval(state, shift)
    if interval < 0:
        return
    if source == state.registers[0].region:
        curtail_shift(state, shift, shift.route[0] + 0, interval)
    else:
        set_status(state, shift, shift.status, CURTAILING_FLAG)
        if attests_curtailing_shifts(state.registers[0].entry_version):
            offset = convert_to_offset(shift, state.registers[0].timestamp)
            view_as_revoked(shift).curtailment_offset_ms = offset
        check_result = CheckResult(Reason.CURTAILED.value, interval, 0, 0)
        send_reply(state, source, shift, Kind.REVOKE.value, check_result)
