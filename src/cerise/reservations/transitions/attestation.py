"""A line's owner attests that the load of an unacknowledged revocation has stopped.

The source commits it, and only that owner's line is freed. The shift stays unacknowledged, so its
site still gets the revocation.

A shift's row has no room for a timestamp of each line, so every region of the route also stores an
attestation record: an immutable row with ATTESTATION_STATUS, whose `ended_timestamp` is the event.
Its key is the shift's, with the hop in place of the UUID version, so no request can name it.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import (
    attests_curtailing_shifts,
    protects_outcomes,
    records_release_times,
)
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import Kind, Status
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import find_owned_direction
from cerise.reservations.capacity.ledger import set_status, take_timestamp
from cerise.reservations.records import ATTESTATION_STATUS
from cerise.reservations.table.index import allocate_row, insert_row, load_row
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    CURTAILING_FLAG,
    count_hops,
    find_hop,
    get_attested_mask,
    is_unacknowledged,
    view_as_revoked,
)
from cerise.reservations.table.source_times import unpack_window
from cerise.reservations.transitions.effects import (
    send_message,
    send_revocation_update,
    send_to_participants,
    view_as_outcome,
)
from cerise.reservations.transitions.holds import get_restoring_mask
from cerise.reservations.transitions.merging import copy_route_and_options
from cerise.reservations.transitions.protection import add_revocation, await_participant_receipts
from cerise.reservations.transitions.releases import finish_hold, get_attested_flag

_VERSION_SHIFT = 12
_VERSION_MASK = 0xF
_SHIFT_VERSION_FIELD = 7


@compile_cold_subroutine
def apply_attestation_command(state: State, source: int, key: Record) -> None:
    """Attest for this region's line, or ask the shift's source to."""
    row_index = load_row(state, key, source)
    if row_index < 0:
        return
    shift = state.table.rows[row_index]
    version = state.registers[0].entry_version
    # The source gets the request to revoke such a shift before the attestation.
    is_curtailed = shift.flags & CURTAILING_FLAG and attests_curtailing_shifts(version)
    if source == state.registers[0].region:
        _attest_line(state, shift, np.int64(0))
    elif (is_unacknowledged(shift) or is_curtailed) and find_owned_direction(
        state.ledger, shift
    ) >= 0:
        send_message(state, source, shift, Kind.REQUEST_ATTESTATION.value, shift.reason + 0)


@compile_cold_subroutine
def apply_attestation_message(state: State, peer: int, message: Record) -> None:
    """Apply a REQUEST_ATTESTATION, ATTESTATION or REPORT_ATTESTATION."""
    if not records_release_times(state.registers[0].entry_version):
        return
    registers = state.registers[0]
    source = peer if message.kind == Kind.ATTESTATION else registers.region
    row_index = load_row(state, message, source)
    if message.kind == Kind.REQUEST_ATTESTATION:
        if row_index >= 0:
            shift = state.table.rows[row_index]
            # A region attests only for the line that leaves it.
            hop = find_hop(state.routing.importers, shift.route, peer) + 1
            if 0 < hop < count_hops(shift.route):
                _attest_line(state, shift, hop)
    elif row_index < 0 and (source == peer or get_restoring_mask(state) >> peer & 1):
        record = insert_row(state.table, message, source)
        copy_route_and_options(state, record, peer, message)
        record.start_interval, end_interval = unpack_window(view_as_outcome(message))
        record.interval_count = end_interval - record.start_interval
        record.reason = message.reason
        record.termination_offset_ms = view_as_outcome(message).termination_offset_ms
        _publish_record(state, record)


@compile_cold_subroutine
def _attest_line(state: State, shift: Record, hop: Any) -> None:
    """Free `route[hop]` of one of this region's own shifts, if that is unacknowledged."""
    if not is_unacknowledged(shift):
        return
    known_mask = get_attested_mask(shift)
    attested_mask = known_mask | 1 << hop
    view_as_revoked(shift).attested_mask = attested_mask
    flags = shift.flags | get_attested_flag(state, shift, attested_mask)
    set_status(state, shift, Status.REVOKED.value, flags)
    outcome_index = -1
    if attested_mask == (1 << count_hops(shift.route)) - 1:
        if attested_mask != known_mask and protects_outcomes(state.registers[0].entry_version):
            # Exports show the release time, which the rerun after a recovery would change.
            outcome_index = add_revocation(state, shift)
        finish_hold(state, shift)
    send_revocation_update(state, shift, Kind.RESTORE.value)
    if outcome_index >= 0:
        await_participant_receipts(state, state.queue.outcomes[outcome_index])
    if attested_mask != known_mask:
        _create_record(state, shift, hop)


@compile_subroutine
def _create_record(state: State, shift: Record, hop: int) -> None:
    version = (_SHIFT_VERSION_FIELD + 1 + hop) & _VERSION_MASK
    id_high = shift.id_high ^ np.uint64((version ^ _SHIFT_VERSION_FIELD) << _VERSION_SHIFT)
    key = Key(id_high, shift.id_low, shift.site_key)
    row_index = allocate_row(state.table, key, np.int64(shift.source))
    state.table.rows[row_index] = shift
    record = state.table.rows[row_index]
    record.id_high = id_high
    record.decided_timestamp = record.paired_id_high = record.paired_id_low = 0
    record.acceptance_offset_ms = record.termination_offset_ms = 0
    record.flags = record.free_kw = record.awaited_mask = record.missing_vote_mask = 0
    _publish_record(state, record)


@compile_subroutine
def _publish_record(state: State, record: Record) -> None:
    record.status = ATTESTATION_STATUS
    record.ended_timestamp = take_timestamp(state)
    if record.source == state.registers[0].region:
        send_to_participants(state, record, Kind.ATTESTATION.value)


def convert_records_to_revocations(rows: Records) -> Any:
    """Turn the attestation records among copied `rows` into REVOKED rows of their shifts.

    Return their indexes and the attested line directions.
    """
    indexes = np.flatnonzero(rows["status"] == ATTESTATION_STATUS)
    versions = rows["id_high"][indexes] >> _VERSION_SHIFT & _VERSION_MASK
    rows["id_high"][indexes] ^= (versions ^ _SHIFT_VERSION_FIELD) << _VERSION_SHIFT
    rows["status"][indexes] = Status.REVOKED
    hops = versions.astype(np.int64) - _SHIFT_VERSION_FIELD - 1 & _VERSION_MASK
    return indexes, rows["route"][indexes, hops]
