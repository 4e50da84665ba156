"""Decides when a response may leave: now, once its outcome is protected, or after a commit record.

Every response of a leader passes through here, except a rejection at admission.
"""

from typing import Any

from cerise.jit import compile_cold_subroutine, compile_loop_kernel, compile_subroutine
from cerise.native.buffers import view_records
from cerise.protocol.codes import Reason, Status
from cerise.protocol.records import RESPONSE_DTYPE, Records
from cerise.reservations.leader.stages.frames import finish_frame, send_response, send_revocation
from cerise.reservations.leader.stages.queues import (
    count_free_items,
    pop_items,
    push_item,
    truncate_items,
    view_items,
)
from cerise.reservations.leader.stages.repeats import NO_ENTRY, share_responses
from cerise.reservations.leader.stages.state import LeaderState
from cerise.reservations.table.index import initialize_shift
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record, copy_prefix
from cerise.reservations.table.shifts import get_id_time_ms, is_unacknowledged
from cerise.reservations.transitions.protection import find_unprotected_release, is_outcome_of

_RESPONSE_SIZE = RESPONSE_DTYPE.itemsize
_SENT_TIMESTAMP = -1


@compile_cold_subroutine
def _find_shown_release(machine: State, response: Record) -> Any:
    """Return the index of the unprotected release that `response` shows, or -1."""
    is_released = Status.REFUSED <= response.status <= Status.REVOKED
    is_released &= not is_unacknowledged(response)
    return find_unprotected_release(machine, response) if is_released else -1


@compile_loop_kernel
def shows_unprotected_release(machine: State, response: Record) -> Any:
    return _find_shown_release(machine, response) >= 0


@compile_subroutine
def _is_protected(machine: State, withheld: Record) -> Any:
    queue, header = machine.queue, machine.queue.header[0]
    if withheld.outcome_timestamp > header.swept_timestamp:
        return False
    # A compaction moves the outcomes.
    is_queued = header.first_index <= withheld.outcome_index < header.end_index
    if not (is_queued and is_outcome_of(queue.outcomes[withheld.outcome_index], withheld)):
        withheld.outcome_index = _find_shown_release(machine, withheld)
    return withheld.outcome_index < 0


@compile_subroutine
def may_be_lost(leader: LeaderState, key: Record) -> Any:
    """Return whether the entries that a rollback lost may have decided the shift."""
    registers = leader.registers
    return registers.is_rolled_back and get_id_time_ms(key) <= registers.lost_id_ceiling_ms


@compile_subroutine
def _awaits_commit_record(leader: LeaderState, response: Record) -> Any:
    """A termination must not overtake the acceptance before it.

    A refusal starts no load, and may have little of its deadline left.
    """
    registers, status = leader.registers, response.status
    return registers.required_index > registers.recorded_index and (
        status == Status.ACCEPTED
        or status == Status.CANCELLING
        or status == Status.CANCELLED
        or status == Status.REVOKED
    )


@compile_subroutine
def _delay_record(
    leader: LeaderState, record: Record, gateway_index: int, is_revocation: bool
) -> None:
    registers = leader.registers
    if count_free_items(leader.queues.delayed) == 0:
        registers.incomplete_gateway_mask |= int(is_revocation) << gateway_index
        return
    delayed = push_item(leader.queues.delayed)
    copy_prefix(delayed, record)
    delayed.required_index = registers.awaited_index = registers.required_index
    delayed.gateway_index, delayed.is_revocation = gateway_index, is_revocation


@compile_cold_subroutine
def _dispatch_responses(
    leader: LeaderState, responses: Records, entry_number: int, now: float
) -> None:
    withheld, is_logged = leader.queues.withheld, entry_number != NO_ENTRY
    for response in responses:
        outcome_index = _find_shown_release(leader.machine, response)
        if outcome_index >= 0:
            if count_free_items(withheld) > 0:
                item, outcome = push_item(withheld), leader.machine.queue.outcomes[outcome_index]
                copy_prefix(item, response)
                item.outcome_index = outcome_index
                item.outcome_timestamp = outcome.previous_timestamp
                item.expiry_seconds = now + leader.registers.max_answer_seconds
        elif is_logged and may_be_lost(leader, response):
            continue
        elif is_logged and _awaits_commit_record(leader, response):
            _delay_record(leader, response, response.gateway_index + 0, False)
        else:
            send_response(leader, response)


@compile_cold_subroutine
def release_responses(
    leader: LeaderState, responses: Records, entry_number: int, now: float
) -> None:
    """Send or queue `responses`, and those for their requests' copies."""
    copied = leader.repeats.responses
    share_responses(leader, responses, entry_number, now)
    _dispatch_responses(leader, responses, entry_number, now)
    _dispatch_responses(leader, view_items(copied), entry_number, now)
    truncate_items(copied, 0)


@compile_subroutine
def release_revocations(leader: LeaderState, gateway_index: int, revocations: Records) -> None:
    for revocation in revocations:
        if leader.registers.required_index > leader.registers.recorded_index:
            _delay_record(leader, revocation, gateway_index, True)
        else:
            send_revocation(leader, gateway_index, revocation)


@compile_subroutine
def send_recorded_results(leader: LeaderState) -> None:
    """Send the delayed responses and revocations whose commit an applied entry has recorded."""
    count = 0
    for delayed in view_items(leader.queues.delayed):
        if delayed.required_index > leader.registers.recorded_index:
            break
        count += 1
        if delayed.is_revocation:
            send_revocation(leader, delayed.gateway_index + 0, delayed)
        else:
            send_response(leader, delayed)
    pop_items(leader.queues.delayed, count)


@compile_subroutine
def send_protected_responses(leader: LeaderState) -> None:
    """Send the withheld responses whose outcomes the last entry has protected."""
    header = leader.machine.queue.header[0]
    if header.sweep_count == leader.registers.sweep_count:
        return
    leader.registers.sweep_count = header.sweep_count
    responses, end_index = view_items(leader.queues.withheld), 0
    for index, response in enumerate(responses):
        if _is_protected(leader.machine, response):
            send_response(leader, response)
            response.outcome_timestamp, end_index = _SENT_TIMESTAMP, index + 1
    # The earlier responses are usually protected first, so few of the others move.
    first_index = end_index
    for index in range(end_index - 1, -1, -1):
        if responses[index].outcome_timestamp != _SENT_TIMESTAMP:
            first_index -= 1
            copy_prefix(responses[first_index], responses[index])
    pop_items(leader.queues.withheld, first_index)


@compile_subroutine
def drop_expired_responses(leader: LeaderState, now: float) -> None:
    responses, count = view_items(leader.queues.withheld), 0
    while count < len(responses) and responses[count].expiry_seconds < now:
        count += 1
    pop_items(leader.queues.withheld, count)


@compile_subroutine
def create_rejection(leader: LeaderState, request: Record, reason: int) -> Record:
    """Return the answer to a request that enters no entry. The next call overwrites it."""
    response = leader.queues.rejection[0]
    initialize_shift(response, request, leader.machine.registers[0].region)
    response.kind, response.tag = request.kind, request.tag
    response.gateway_index = request.gateway_index
    response.status, response.reason = Status.REJECTED.value, reason
    return response


@compile_subroutine
def reject_queued_request(leader: LeaderState, request: Record, now: float) -> None:
    """Answer an admitted request with Reason.OVERLOADED."""
    create_rejection(leader, request, Reason.OVERLOADED.value)
    release_responses(leader, leader.queues.rejection, NO_ENTRY, now)


@compile_loop_kernel
def send_unlogged_responses(leader: LeaderState, data: Any, now: float) -> None:
    """Send the RESPONSE_DTYPE records in `data`, which answer requests without an entry."""
    count = len(data) // _RESPONSE_SIZE
    release_responses(leader, view_records(data, 0, count, RESPONSE_DTYPE), NO_ENTRY, now)
    finish_frame(leader)
