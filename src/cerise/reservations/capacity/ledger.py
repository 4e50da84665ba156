"""Books capacity. Only `set_booking` changes a shift's usage, so nothing is released twice.

A shift and its replacement are paired shifts while both hold capacity. Their site runs only one of
them, so together they count for the larger of the two in each interval of a counter that both use.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.topology import FULL_WEIGHT, LAST_INTERFACE_COUNTER
from cerise.config.version_rules import maintains_pairs, tracks_site_shares
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import Status
from cerise.reservations.capacity.counters import (
    Charge,
    apply_weight,
    count_further_charges,
    find_owned_direction,
    get_charge,
    get_further_charge,
    get_operator_kw,
    get_weight,
    holds_any_counter,
    holds_charge,
    is_charged,
    may_use_further_counters,
)
from cerise.reservations.capacity.site_usage import allocate_site_row, find_site_row
from cerise.reservations.table.index import load_row
from cerise.reservations.table.layout import (
    PAST_INTERVAL_COUNT,
    RING_LENGTH,
    RING_MASK,
    CapacityLedger,
    Key,
    State,
)
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import (
    ATTESTED_FLAG,
    CURTAILING_FLAG,
    count_hops,
    get_attested_mask,
    get_end_interval,
    get_operator_index,
    is_holding,
    is_open,
    is_paired,
)


class Usage(NamedTuple):
    """For each way in which the ledger counts a shift, its power or 0."""

    reserved_kw: Any
    decided_kw: Any
    accepted_kw: Any
    # Not selected for revocation.
    retained_kw: Any
    site_kw: Any


class _Booking(NamedTuple):
    """The fields of a row that `set_booking` changes."""

    status: Any
    flags: Any
    power_kw: Any


@compile_subroutine
def clip_to_ring(state: State, start_interval: Any, end_interval: Any) -> tuple[Any, Any]:
    """Return the part of a range of intervals that the ring covers."""
    first_interval = state.registers[0].current_interval - PAST_INTERVAL_COUNT
    return (
        max(np.int64(start_interval), first_interval),
        min(end_interval, first_interval + RING_LENGTH),
    )


@compile_subroutine
def take_timestamp(state: State) -> Any:
    state.registers[0].timestamp += 1
    return state.registers[0].timestamp


@compile_subroutine
def set_paired_shift(state: State, shift: Record, id_high: Any, id_low: Any) -> None:
    """Name the shift's paired shift, or none with 0. One of the two must hold no capacity."""
    registers = state.registers[0]
    registers.open_count -= is_open(shift)
    shift.paired_id_high = id_high
    shift.paired_id_low = id_low
    shift.revision += 1
    registers.open_count += is_open(shift)


@compile_cold_subroutine
def _record_status_change(state: State, shift: Record) -> None:
    outputs, is_own = state.outputs, shift.source == state.registers[0].region
    is_reported = shift.status != Status.PENDING and shift.status != Status.REFUSED
    if is_own and is_reported and len(outputs.responses) > 0:
        index = outputs.status_change_counts[0]
        outputs.status_change_counts[0] += 1
        if index < len(outputs.status_changes):
            change = outputs.status_changes[index]
            change.id_low, change.site_key = shift.id_low, shift.site_key
            change.status = shift.status


@compile_subroutine
def set_status(state: State, shift: Record, status: int, flags: int) -> None:
    set_booking(state, shift, np.int64(status), np.int64(flags), np.int64(shift.power_kw))


@compile_subroutine
def set_booking(state: State, shift: Record, status: Any, flags: Any, power_kw: Any) -> None:
    """Change the shift's status, flags and power, and with them its capacity and timestamps."""
    registers = state.registers[0]
    old_usage = _measure_usage(state, shift)
    registers.open_count -= is_open(shift)
    old_status, old_booking = shift.status, _Booking(shift.status, shift.flags, shift.power_kw)
    shift.status = status
    shift.flags = flags
    shift.power_kw = power_kw
    shift.revision += 1
    registers.open_count += is_open(shift)

    if status != old_status and status != Status.PENDING and shift.ended_timestamp == 0:
        if status == Status.ACCEPTED or status == Status.REFUSED:
            shift.decided_timestamp = take_timestamp(state)
        else:
            shift.ended_timestamp = take_timestamp(state)
    if state.outputs.status_change_counts[0] >= 0 and status != old_status:
        _record_status_change(state, shift)

    if may_use_further_counters(state, shift):
        _update_further_usage(state, shift, old_booking)
    direction = find_owned_direction(state.ledger, shift)
    if direction < 0 or _measure_usage(state, shift) == old_usage:
        if is_paired(shift) and maintains_pairs(registers.entry_version):
            _unpair_if_released(state, shift)
        return
    if old_status == 0 and registers.site_share_percent < UNLIMITED_PERCENT:
        shift.counts_for_site = _is_under_site_share(state, shift)
    if is_paired(shift) or _counts_for_site(state, shift):
        _update_shared_usage(state, shift, direction, old_usage)
    else:
        start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
        change = _subtract_usage(_measure_usage(state, shift), old_usage, Usage(0, 0, 0, 0, 0))
        _add_usage(state.ledger, shift, direction, start, end, change)


@compile_subroutine
def _is_under_site_share(state: State, shift: Record) -> Any:
    registers = state.registers[0]
    has_site_share = registers.site_share_percent < UNLIMITED_PERCENT
    return has_site_share and get_end_interval(shift) > registers.first_shared_interval


@compile_subroutine
def holds_owned_line(shift: Record) -> Any:
    return is_holding(shift) and not shift.flags & ATTESTED_FLAG


@compile_subroutine
def _counts_for_site(state: State, shift: Record) -> Any:
    # `recount_site_usage` counts shifts without changing their rows.
    if tracks_site_shares(state.registers[0].entry_version):
        return _is_under_site_share(state, shift)
    return shift.counts_for_site != 0


@compile_subroutine
def _measure_usage(state: State, shift: Record) -> Usage:
    power_kw = np.int64(shift.power_kw) if holds_owned_line(shift) else 0
    return _create_usage(shift, power_kw, power_kw if _counts_for_site(state, shift) else 0)


@compile_subroutine
def measure_charged_usage(shift: Any, charge: Charge) -> Usage:
    """Return the usage of a row or a _Booking on a further counter."""
    power_kw = apply_weight(shift.power_kw, charge.weight) if holds_charge(shift, charge) else 0
    return _create_usage(shift, power_kw, 0)


@compile_subroutine
def _create_usage(shift: Any, power_kw: Any, site_kw: Any) -> Usage:
    return Usage(
        power_kw,
        0 if shift.status == Status.PENDING else power_kw,
        power_kw if shift.status == Status.ACCEPTED else 0,
        0 if shift.flags & CURTAILING_FLAG else power_kw,
        np.int64(site_kw),
    )


@compile_subroutine
def _subtract_usage(new: Usage, old: Usage, paired_shift: Usage) -> Usage:
    """Return how much the larger of a shift's usage and its paired shift's has changed."""
    return Usage(
        max(new[0], paired_shift[0]) - max(old[0], paired_shift[0]),
        max(new[1], paired_shift[1]) - max(old[1], paired_shift[1]),
        max(new[2], paired_shift[2]) - max(old[2], paired_shift[2]),
        max(new[3], paired_shift[3]) - max(old[3], paired_shift[3]),
        max(new[4], paired_shift[4]) - max(old[4], paired_shift[4]),
    )


@compile_subroutine
def _add_usage(
    ledger: CapacityLedger, shift: Record, counter: int, start: int, end: int, change: Usage
) -> None:
    owned_index = ledger.owned_indexes[counter]
    cells = ledger.cells[owned_index]
    operator_kw = get_operator_kw(ledger, owned_index, get_operator_index(shift))
    curtailing_kw = change.reserved_kw - change.retained_kw
    revoked_kw = change.decided_kw - change.accepted_kw
    for interval in range(start, end):
        cell = cells[interval & RING_MASK]
        cell.booked_kw += change.decided_kw
        cell.held_kw += change.reserved_kw - change.decided_kw
        operator_kw[interval & RING_MASK] += change.reserved_kw
        if curtailing_kw | revoked_kw:
            cell.curtailing_kw += curtailing_kw
            cell.revoked_kw += revoked_kw


@compile_subroutine
def _split_at_overlap(start: Any, end: Any, overlap_start: Any, overlap_end: Any) -> Any:
    """Return the bounds of the intervals before, within and after an overlap that may be empty."""
    first = min(max(np.int64(overlap_start), start), end)
    return start + 0, first, min(max(np.int64(overlap_end), first), end), end + 0


@compile_subroutine
def load_paired_index(state: State, shift: Record) -> Any:
    key = Key(shift.paired_id_high, shift.paired_id_low, shift.site_key)
    return load_row(state, key, np.int64(shift.source))


@compile_subroutine
def load_paired_shift(state: State, shift: Record) -> Record:
    return state.table.rows[load_paired_index(state, shift)]


@compile_cold_subroutine
def measure_freed_capacity(state: State, shift: Record, outcome: Record) -> None:
    """Record in the queued `outcome` what the release of `shift` will free."""
    if find_owned_direction(state.ledger, shift) < 0 or not holds_owned_line(shift):
        return
    outcome.held_kw = shift.power_kw
    if is_paired(shift):
        other = load_paired_shift(state, shift)
        if holds_owned_line(other):
            outcome.paired_kw, outcome.paired_direction = other.power_kw, other.route[0]
            outcome.overlap_start_interval = other.start_interval
            outcome.overlap_end_interval = get_end_interval(other)


@compile_cold_subroutine
def add_unprotected_usage(state: State, outcome: Record, sign: Any) -> None:
    """Hold the capacity of `outcome`, or free it with a `sign` of -1. No curtailment counts it."""
    for index in range(-1, count_further_charges(state) if outcome.held_kw != 0 else -1):
        charge = get_charge(state, outcome, index)
        if is_charged(state, charge):
            add_outcome_usage(state, outcome, charge, sign)


@compile_subroutine
def add_outcome_usage(state: State, outcome: Record, charge: Charge, sign: Any) -> None:
    """The source has a shift only on its first line, and on the interfaces of that line."""
    weights, index = state.routing.weights, LAST_INTERFACE_COUNTER - charge.counter
    paired_weight = FULL_WEIGHT * (charge.counter == outcome.paired_direction)
    if index < len(weights):
        paired_weight = weights[index, outcome.paired_direction]
    held_kw = apply_weight(outcome.held_kw, charge.weight)
    overlap_kw = max(held_kw - apply_weight(outcome.paired_kw, paired_weight), 0)
    start, end = clip_to_ring(state, outcome.start_interval, get_end_interval(outcome))
    bounds = _split_at_overlap(
        start, end, outcome.overlap_start_interval, outcome.overlap_end_interval
    )
    for part in range(3):
        change = Usage(sign * (overlap_kw if part == 1 else held_kw), 0, 0, 0, 0)
        _add_usage(state.ledger, outcome, charge.counter, bounds[part], bounds[part + 1], change)


@compile_cold_subroutine
def _unpair_if_released(state: State, shift: Record) -> None:
    """End the pair of `shift` once that holds no counter which this region answers for."""
    registers = state.registers[0]
    # The source must admit no further replacement while another region may still have the pair.
    holds_other_line = (
        maintains_pairs(registers.entry_version)
        and shift.source == registers.region
        and is_holding(shift)
        and get_attested_mask(shift) != (1 << count_hops(shift.route)) - 1
    )
    if not (holds_any_counter(state, shift) or holds_other_line):
        set_paired_shift(state, load_paired_shift(state, shift), np.uint64(0), np.uint64(0))
        set_paired_shift(state, shift, np.uint64(0), np.uint64(0))


@compile_cold_subroutine
def _update_shared_usage(state: State, shift: Record, direction: int, old_usage: Usage) -> None:
    """Book the change of a shift that is paired, or that counts toward its site's share."""
    usage = _measure_usage(state, shift)
    change = overlap_change = _subtract_usage(usage, old_usage, Usage(0, 0, 0, 0, 0))
    overlap_start = overlap_end = 0
    if is_paired(shift):
        paired_shift = load_paired_shift(state, shift)
        if find_owned_direction(state.ledger, paired_shift) == direction:
            overlap_change = _subtract_usage(usage, old_usage, _measure_usage(state, paired_shift))
            overlap_start, overlap_end = (
                paired_shift.start_interval + 0,
                get_end_interval(paired_shift),
            )
        _unpair_if_released(state, shift)
    site_row = find_site_row(state.ledger, shift, direction)
    # Until the earlier shifts are counted, the release of one makes its site's usage negative.
    is_uncounted = usage.site_kw < old_usage.site_kw and state.registers[0].site_recount_number != 0
    if site_row < 0 and (usage.site_kw > old_usage.site_kw or is_uncounted):
        site_row = allocate_site_row(state.ledger, shift, direction)
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    bounds = _split_at_overlap(start, end, overlap_start, overlap_end)
    for part in range(3):
        step = overlap_change if part == 1 else change
        _add_usage(state.ledger, shift, direction, bounds[part], bounds[part + 1], step)
        if site_row >= 0:
            for interval in range(bounds[part], bounds[part + 1]):
                state.ledger.site_kw[site_row, interval & RING_MASK] += step.site_kw


@compile_cold_subroutine
def _update_further_usage(state: State, shift: Record, old_booking: _Booking) -> None:
    for index in range(count_further_charges(state)):
        charge = get_further_charge(state, shift, index)
        if is_charged(state, charge):
            old_usage = measure_charged_usage(old_booking, charge)
            if measure_charged_usage(shift, charge) != old_usage:
                other = load_paired_shift(state, shift) if is_paired(shift) else shift
                update_charged_usage(state, shift, charge, old_usage, other, is_paired(shift))


@compile_subroutine
def update_charged_usage(
    state: State, shift: Record, charge: Charge, old_usage: Usage, other: Record, has_pair: Any
) -> None:
    """Book a shift's change on a further counter, which has `other` as its pair if `has_pair`."""
    usage = measure_charged_usage(shift, charge)
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    change = _subtract_usage(usage, old_usage, Usage(0, 0, 0, 0, 0))
    _add_usage(state.ledger, shift, charge.counter, start, end, change)
    if has_pair:
        weight = get_weight(state, other, charge.counter)
        other_usage = measure_charged_usage(other, Charge(charge.counter, weight, charge[2]))
        a, b = _subtract_usage(usage, old_usage, other_usage), change
        correction = Usage(a[0] - b[0], a[1] - b[1], a[2] - b[2], a[3] - b[3], 0)
        start, end = max(start, other.start_interval + 0), min(end, get_end_interval(other))
        _add_usage(state.ledger, shift, charge.counter, start, end, correction)
