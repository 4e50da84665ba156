"""Adds stored shifts to a new interface or sink (`state/recounting.py`)."""

from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.records import Records
from cerise.reservations.capacity.counters import (
    Charge,
    count_further_charges,
    get_further_charge,
)
from cerise.reservations.capacity.ledger import Usage, add_outcome_usage, update_charged_usage
from cerise.reservations.table.layout import State
from cerise.reservations.table.memory import Record


@compile_subroutine
def _find_charge(state: State, shift: Record, counter: int) -> Charge:
    for index in range(count_further_charges(state)):
        charge = get_further_charge(state, shift, index)
        if charge.counter == counter:
            return charge
    return Charge(counter, 0, 0)


@compile_kernel
def add_counter_usage(state: State, counter: int, shifts: Records, are_pairs: bool) -> None:
    """Count `shifts` on `counter`. With `are_pairs`, paired shifts are adjacent."""
    for index, shift in enumerate(shifts):
        charge, is_second = _find_charge(state, shift, counter), are_pairs and index % 2 == 1
        other = shifts[index - is_second]
        if charge.weight != 0:
            update_charged_usage(state, shift, charge, Usage(0, 0, 0, 0, 0), other, is_second)


@compile_kernel
def add_counter_outcomes(state: State, counter: int, outcomes: Records) -> None:
    """Hold on `counter` what the unprotected `outcomes` will free."""
    for outcome in outcomes:
        charge = _find_charge(state, outcome, counter)
        if charge.weight != 0:
            add_outcome_usage(state, outcome, charge, 1)
