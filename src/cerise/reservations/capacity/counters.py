"""Which counters a shift uses, and with what weight.

Beside the line by which it leaves the region, these are its *further counters*: the region's
interfaces that have one of its lines and, in its destination, its sink. They are booked, checked
and curtailed in the same steps as that line. A counter's cells hold weighted power.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import FULL_WEIGHT, LAST_INTERFACE_COUNTER
from cerise.jit import compile_subroutine, compile_view_subroutine
from cerise.protocol.codes import MAX_POWER_KW, NO_DIRECTION, SINK_COUNTER, SINK_COUNTER_BASE
from cerise.reservations.records import LIMITING_INTERVAL_BITS
from cerise.reservations.table.layout import CapacityLedger, State
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    ATTESTED_FLAG,
    IMPORT_ATTESTED_FLAG,
    count_hops,
    get_limiting_counter,
    get_sink,
    has_direction,
    is_holding,
)


class Charge(NamedTuple):
    """How a shift uses a counter: not at all if `weight` is 0, or once it has `attested_flag`."""

    counter: Any
    weight: Any
    attested_flag: Any


@compile_subroutine
def apply_weight(power_kw: Any, weight: Any) -> Any:
    """Return what a shift of `power_kw` takes of a counter."""
    return (np.int64(power_kw) * weight + FULL_WEIGHT - 1) // FULL_WEIGHT


@compile_subroutine
def remove_weight(weighted_kw: Any, weight: Any) -> Any:
    """Return the most power that a shift can have if it may take `weighted_kw` of a counter."""
    if weight == FULL_WEIGHT:
        return np.int64(weighted_kw)
    # NO_QUOTA_KW would overflow.
    bounded_kw: Any = min(np.int64(weighted_kw), 2**52)
    return min(bounded_kw * FULL_WEIGHT // weight, MAX_POWER_KW)


@compile_subroutine
def find_owned_direction(ledger: CapacityLedger, shift: Record) -> Any:
    """Return the direction on the shift's route that this region owns, or -1."""
    for hop in range(count_hops(shift.route)):
        if ledger.owned_indexes[shift.route[hop]] >= 0:
            return np.int64(shift.route[hop])
    return -1


@compile_subroutine
def is_owned(ledger: CapacityLedger, counter: Any) -> Any:
    return counter < len(ledger.owned_indexes) and ledger.owned_indexes[counter] >= 0


@compile_subroutine
def is_line(state: State, counter: Any) -> Any:
    return counter <= LAST_INTERFACE_COUNTER - len(state.routing.weights)


@compile_view_subroutine
def get_operator_kw(ledger: CapacityLedger, owned_index: Any, operator_index: Any) -> Any:
    return ledger.operator_kw[min(owned_index, len(ledger.operator_kw) - 1), operator_index]


@compile_subroutine
def get_interface_weight(weights: Any, index: Any, route: Any) -> Any:
    """Return the weight of `route` on the topology's interface `index`, or 0."""
    weight = 0
    for hop in range(count_hops(route)):
        weight = max(weight, weights[index, route[hop]])
    return np.int64(weight)


@compile_subroutine
def _find_sink_counter(state: State, shift: Record) -> Any:
    """Return the counter of the shift's sink if that is in this region, or else -1."""
    sink = get_sink(shift.route)
    is_here = sink != 0 and shift.destination == state.registers[0].region
    return SINK_COUNTER_BASE + sink if is_here else -1


@compile_subroutine
def get_weight(state: State, shift: Record, counter: Any) -> Any:
    """Return the weight of `shift` on any line or interface, or on a sink of this region."""
    if is_line(state, counter):
        return FULL_WEIGHT * has_direction(shift.route, counter)
    if counter >= SINK_COUNTER_BASE:
        return FULL_WEIGHT * (_find_sink_counter(state, shift) == counter)
    index = LAST_INTERFACE_COUNTER - counter
    return get_interface_weight(state.routing.weights, index, shift.route)


@compile_subroutine
def may_use_further_counters(state: State, shift: Record) -> Any:
    """It is all that a shift costs in a region without interfaces, unless it names a sink."""
    return len(state.ledger.interfaces) != 0 or _find_sink_counter(state, shift) >= 0


@compile_subroutine
def count_further_charges(state: State) -> int:
    return len(state.ledger.interfaces) + 1


@compile_subroutine
def get_further_charge(state: State, shift: Record, index: int) -> Charge:
    """Return the charge on each owned interface, and last on the sink, which may not exist."""
    if index < len(state.ledger.interfaces):
        counter = state.ledger.interfaces[index].counter
        interface_index = LAST_INTERFACE_COUNTER - counter
        weight = get_interface_weight(state.routing.weights, interface_index, shift.route)
        return Charge(counter, weight, state.ledger.interfaces[index].attested_flag)
    counter = _find_sink_counter(state, shift)
    return Charge(counter, FULL_WEIGHT * (counter >= 0), IMPORT_ATTESTED_FLAG + 0)


@compile_subroutine
def get_charge(state: State, shift: Record, index: int) -> Charge:
    """Like `get_further_charge`, with the owned line at index -1."""
    if index >= 0:
        return get_further_charge(state, shift, index)
    direction = find_owned_direction(state.ledger, shift)
    return Charge(direction, FULL_WEIGHT * (direction >= 0), ATTESTED_FLAG + 0)


@compile_subroutine
def is_charged(state: State, charge: Charge) -> Any:
    """Return whether the counter of `charge` exists, and counts its shift."""
    return charge.weight != 0 and is_owned(state.ledger, charge.counter)


@compile_subroutine
def holds_charge(shift: Any, charge: Charge) -> Any:
    return charge.weight != 0 and is_holding(shift) and not shift.flags & charge.attested_flag


@compile_subroutine
def find_further_counter(state: State, shift: Record) -> Any:
    """Return the first of the shift's further counters, or -1."""
    if may_use_further_counters(state, shift):
        for index in range(count_further_charges(state)):
            charge = get_further_charge(state, shift, index)
            if charge.weight != 0:
                return charge.counter
    return -1


@compile_subroutine
def holds_any_counter(state: State, shift: Record) -> Any:
    for index in range(-1, count_further_charges(state)):
        if holds_charge(shift, get_charge(state, shift, index)):
            return True
    return False


@compile_subroutine
def holds_counter_of(state: State, shift: Record, other: Record) -> Any:
    """Return whether `shift` holds one of this region's counters that `other` uses."""
    for index in range(-1, count_further_charges(state)):
        charge = get_charge(state, shift, index)
        if holds_charge(shift, charge) and get_weight(state, other, charge.counter) != 0:
            return True
    return False


@compile_subroutine
def encode_limit(state: State, counter: Any, interval: Any) -> Any:
    """Return the `limiting_interval` that also names `counter`, unless that is a line."""
    named_counter = 0 if is_line(state, counter) else min(counter, SINK_COUNTER)
    return interval | named_counter << LIMITING_INTERVAL_BITS


@compile_subroutine
def find_limiting_charge(state: State, shift: Record, limiting_interval: Any) -> Charge:
    """Return the charge of `shift` on the counter that this region's `limiting_interval` names."""
    for index in range(count_further_charges(state)):
        charge = get_further_charge(state, shift, index)
        if min(charge.counter, SINK_COUNTER) == limiting_interval >> LIMITING_INTERVAL_BITS:
            return charge
    return get_charge(state, shift, -1)


@compile_subroutine
def find_limiting_direction(state: State, shift: Record, hop: int, reply: Record) -> Any:
    """Return the line that the reply of the region at the end of `route[hop]` is about."""
    leaving = shift.route[hop + 1] if hop + 1 < MAX_ROUTE_LENGTH else NO_DIRECTION
    counter, weights = get_limiting_counter(reply), state.routing.weights
    index = LAST_INTERFACE_COUNTER - counter
    is_import = 0 <= index < len(weights) and weights[index, shift.route[hop]] != 0
    is_entering = counter != 0 and (leaving == NO_DIRECTION or is_import)
    return np.int64(shift.route[hop] if is_entering else leaving)
