"""Sends a release to a region off its route, for the case that no participant receives it.

The witness stores an ordinary row, which it reports in the source's rebuild. No listing or export
selects that row, since none of its lines touches the witness, and the totals exclude it.

After a recovery, participants get refusals in the same message, because an ABORT only ends a hold.
So they do at once for an ID from a clock that is ahead.
"""

from typing import Any

import numpy as np

from cerise.config.version_rules import applies_version_7_rules, protects_outcomes
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, NO_REGION, Kind, Status
from cerise.reservations.capacity.ledger import set_status
from cerise.reservations.records import FIRST_WITNESS_CODE, NO_WITNESS_CODE
from cerise.reservations.table.index import find_live_row, insert_row, load_row
from cerise.reservations.table.layout import UNSENT_SEQUENCE, Key, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    count_hops,
    get_id_time_ms,
    is_holding,
    view_as_witnessed,
)
from cerise.reservations.transitions.effects import send_shift
from cerise.reservations.transitions.holds import get_restoring_mask
from cerise.reservations.transitions.merging import (
    copy_refusal_cause,
    insert_lost_shift,
    merge_outcome,
    read_outcome,
)
from cerise.reservations.transitions.protection import (
    WITNESS_INDEX,
    add_outcome,
    await_participant_receipts,
    confirm_outcome,
    find_outcome,
    get_route_mask,
)

# Half of the margin between a lease and the admission floor (`recovery/leases.py`).
MAX_UNPROTECTED_LEAD_MS = 100


@compile_cold_subroutine
def finish_release(state: State, shift: Record, outcome_index: Any, needs_witness: Any) -> None:
    """Await the receivers of the release that `shift` has just sent to its participants.

    Without `needs_witness`, it goes to a witness only if its first hop does not respond.
    """
    if outcome_index < 0:
        return
    outcome = state.queue.outcomes[outcome_index]
    await_participant_receipts(state, outcome)
    view_as_witnessed(shift).witness_code = NO_WITNESS_CODE
    is_first_hop_responsive = False
    for peer in state.queue.responsive_peers:
        is_first_hop_responsive |= peer == state.routing.importers[shift.route[0]]
    if needs_witness or not is_first_hop_responsive:
        _send_to_new_witness(state, shift, outcome)


@compile_subroutine
def _set_witness(shift: Record, witness: Any) -> None:
    view_as_witnessed(shift).witness_code = FIRST_WITNESS_CODE + witness
    shift.revision += 1


@compile_cold_subroutine
def _send_to_new_witness(state: State, shift: Record, outcome: Record) -> None:
    route_mask = get_route_mask(state, shift)
    for peer in state.queue.responsive_peers:
        if peer != NO_REGION and route_mask >> peer & 1 == 0:
            _set_witness(shift, peer)
            resend_to_witness(state, np.int64(peer), shift)
            outcome.witness = peer
            outcome.sequences[WITNESS_INDEX] = state.outboxes.streams[peer].next_sequence
            return


@compile_cold_subroutine
def replace_witness(state: State, key: Record) -> None:
    """Send an unprotected release, whose receivers do not respond, to another witness."""
    outcome_index = find_outcome(state.queue, key)
    if outcome_index < 0:
        return
    row_index = load_row(state, key, state.registers[0].region)
    if row_index < 0 or is_holding(state.table.rows[row_index]):
        # The shift is past retention, or a rebuild has undone the release.
        confirm_outcome(state, Key(key.id_high, key.id_low, key.site_key))
    else:
        shift, outcome = state.table.rows[row_index], state.queue.outcomes[outcome_index]
        _send_to_omitted_participants(state, shift, outcome)
        _send_to_new_witness(state, shift, outcome)


@compile_subroutine
def _send_to_omitted_participants(state: State, shift: Record, outcome: Record) -> None:
    """Send a refusal to the regions that `_send_refusal` has omitted, if they respond again."""
    for hop in range(count_hops(outcome.route)):
        participant = state.routing.importers[outcome.route[hop]] + 0
        for peer in state.queue.responsive_peers:
            if peer == participant and outcome.sequences[hop] == UNSENT_SEQUENCE:
                send_shift(state, participant, shift, Kind.WITNESS.value)
                outcome.sequences[hop] = state.outboxes.streams[participant].next_sequence


@compile_cold_subroutine
def resend_to_witness(state: State, peer: Any, shift: Record) -> None:
    """Send the release of `shift` if `peer` is its witness."""
    if view_as_witnessed(shift).witness_code == FIRST_WITNESS_CODE + peer and not is_holding(shift):
        send_shift(state, peer, shift, Kind.WITNESS.value)


@compile_cold_subroutine
def apply_witness_message(state: State, source: int, message: Record) -> None:
    """Store a release of `source`. One without a termination is a refusal."""
    row_index, outcome = load_row(state, message, source), read_outcome(state, source, message)
    if is_tombstone(state, message):
        if row_index < 0:
            insert_tombstone(state, message, source)
        return
    if row_index < 0:
        row_index = insert_lost_shift(state, source, message, source)
        state.table.rows[row_index].is_excluded_from_totals = 1
    shift = state.table.rows[row_index]
    if outcome.termination_offset_ms != 0:
        merge_outcome(state, shift, outcome)
    elif shift.status == Status.PENDING:
        shift.reason = outcome.reason
        copy_refusal_cause(state, shift, source)
        set_status(state, shift, Status.REFUSED.value, 0)
    _set_witness(shift, state.registers[0].region)


@compile_subroutine
def insert_tombstone(state: State, key: Record, source: Any) -> Record:
    """Insert the row of a cancellation whose request has not arrived. It has no route."""
    shift = insert_row(state.table, key, source)
    shift.power_kw = shift.start_interval = shift.interval_count = 0
    shift.destination = source
    set_status(state, shift, Status.CANCELLED.value, 0)
    return shift


@compile_cold_subroutine
def protect_tombstone(state: State, shift: Record) -> None:
    """Send the new tombstone to a witness. Its loss would admit a late copy of the request."""
    if protects_outcomes(state.registers[0].entry_version):
        outcome_index = add_outcome(state, shift, np.int64(Status.CANCELLING.value), np.int64(1))
        finish_release(state, shift, outcome_index, np.int64(1))


@compile_subroutine
def has_future_id(state: State, shift: Record) -> Any:
    """Return whether the shift's ID may exceed a recovery's admission floor, from version 7 on."""
    registers = state.registers[0]
    is_ahead = get_id_time_ms(shift) > registers.log_time_ms + MAX_UNPROTECTED_LEAD_MS
    return is_ahead and applies_version_7_rules(registers.entry_version)


@compile_subroutine
def protect_future_refusal(state: State, shift: Record) -> None:
    """Protect the new refusal like a release, if no admission floor would exclude its ID."""
    if has_future_id(state, shift):
        _send_refusal(state, shift)


@compile_cold_subroutine
def _send_refusal(state: State, shift: Record) -> None:
    """Omit unreachable participants if there is another receiver, or their backlog would grow."""
    outcome_index = add_outcome(state, shift, np.int64(Status.REFUSED.value), np.int64(1))
    route_mask, has_witness = get_route_mask(state, shift), False
    for peer in state.queue.responsive_peers:
        has_witness |= peer != NO_REGION and route_mask >> peer & 1 == 0
    receiver_mask = route_mask & ~state.registers[0].unreachable_mask
    if receiver_mask == 0 and not has_witness:
        receiver_mask = route_mask
    for hop in range(count_hops(shift.route)):
        participant = state.routing.importers[shift.route[hop]] + 0
        if receiver_mask >> participant & 1:
            send_shift(state, participant, shift, Kind.WITNESS.value)
        else:
            state.queue.outcomes[outcome_index].sequences[hop] = UNSENT_SEQUENCE
    finish_release(state, shift, outcome_index, np.int64(receiver_mask == 0))


@compile_subroutine
def is_tombstone(state: State, message: Record) -> Any:
    version = state.registers[0].entry_version
    # A flexible request can be refused before it has a route.
    is_refusal = message.power_kw != 0 and applies_version_7_rules(version)
    return message.route[0] == NO_DIRECTION and not is_refusal and protects_outcomes(version)


@compile_cold_subroutine
def restore_tombstone(state: State, peer: int, report: Record) -> None:
    region = state.registers[0].region
    if get_restoring_mask(state) >> peer & 1 and load_row(state, report, region) < 0:
        _set_witness(insert_tombstone(state, report, region), peer)


@compile_cold_subroutine
def is_from_witness(state: State, peer: int, report: Record) -> Any:
    is_on_route = get_route_mask(state, report) >> peer & 1 != 0
    return protects_outcomes(state.registers[0].entry_version) and not is_on_route


@compile_cold_subroutine
def restore_witness(state: State, peer: int, report: Record) -> None:
    """Record in the source's row that `peer`, whose `report` was just applied, is its witness."""
    row_index = find_live_row(state.table, report, state.registers[0].region)
    if row_index >= 0 and is_from_witness(state, peer, report):
        shift = state.table.rows[row_index]
        if shift.status != 0 and not is_holding(shift):
            _set_witness(shift, peer)
