"""Books capacity. Only `set_booking` changes a shift's usage, so nothing is released twice.

A shift and its replacement are paired shifts while both hold capacity. Their site runs only one of
them, so together they count for the larger of the two in each interval of a line that both use.
"""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.sharing import UNLIMITED_PERCENT
from cerise.config.version_rules import maintains_pairs, tracks_site_shares
from cerise.jit import compile_cold_subroutine, compile_subroutine
from cerise.protocol.codes import Status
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


@compile_subroutine
def find_owned_direction(ledger: CapacityLedger, shift: Record) -> Any:
    """Return the direction on the shift's route that this region owns, or -1."""
    for hop in range(count_hops(shift.route)):
        if ledger.owned_indexes[shift.route[hop]] >= 0:
            return np.int64(shift.route[hop])
    return -1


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


@compile_subroutine
def set_status(state: State, shift: Record, status: int, flags: int) -> None:
    set_booking(state, shift, np.int64(status), np.int64(flags), np.int64(shift.power_kw))


@compile_subroutine
def set_booking(state: State, shift: Record, status: Any, flags: Any, power_kw: Any) -> None:
    """Change the shift's status, flags and power, and with them its capacity and timestamps."""
    registers = state.registers[0]
    old_usage = _measure_usage(state, shift)
    registers.open_count -= is_open(shift)
    old_status = shift.status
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
    return Usage(
        power_kw,
        0 if shift.status == Status.PENDING else power_kw,
        power_kw if shift.status == Status.ACCEPTED else 0,
        0 if shift.flags & CURTAILING_FLAG else power_kw,
        power_kw if _counts_for_site(state, shift) else 0,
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
    ledger: CapacityLedger, shift: Record, direction: int, start: int, end: int, change: Usage
) -> None:
    owned_index = ledger.owned_indexes[direction]
    cells = ledger.cells[owned_index]
    operator_kw = ledger.operator_kw[owned_index, get_operator_index(shift)]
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
def load_paired_index(state: State, shift: Record) -> Any:
    key = Key(shift.paired_id_high, shift.paired_id_low, shift.site_key)
    return load_row(state, key, np.int64(shift.source))


@compile_subroutine
def load_paired_shift(state: State, shift: Record) -> Record:
    return state.table.rows[load_paired_index(state, shift)]


@compile_cold_subroutine
def measure_freed_capacity(state: State, shift: Record, outcome: Record) -> None:
    """Record in the queued `outcome` what the release of `shift` will free."""
    direction = find_owned_direction(state.ledger, shift)
    if direction < 0 or not holds_owned_line(shift):
        return
    outcome.held_kw = shift.power_kw
    if is_paired(shift):
        other = load_paired_shift(state, shift)
        if find_owned_direction(state.ledger, other) == direction and holds_owned_line(other):
            outcome.overlap_kw = max(np.int64(shift.power_kw) - np.int64(other.power_kw), 0)
            outcome.overlap_start_interval = other.start_interval
            outcome.overlap_end_interval = get_end_interval(other)


@compile_cold_subroutine
def add_unprotected_usage(state: State, outcome: Record, sign: Any) -> None:
    """Hold the capacity of `outcome`, or free it with a `sign` of -1. No curtailment counts it."""
    if outcome.held_kw == 0:
        return
    direction = find_owned_direction(state.ledger, outcome)
    start, end = clip_to_ring(state, outcome.start_interval, get_end_interval(outcome))
    for interval in range(start, end):
        is_overlap = outcome.overlap_start_interval <= interval < outcome.overlap_end_interval
        power_kw = sign * np.int64(outcome.overlap_kw if is_overlap else outcome.held_kw)
        change = Usage(power_kw, 0, 0, 0, 0)
        _add_usage(state.ledger, outcome, direction, interval, interval + 1, change)


@compile_cold_subroutine
def _unpair_if_released(state: State, shift: Record) -> None:
    """End the pair of `shift` once that holds no line which this region answers for."""
    registers = state.registers[0]
    # The source must admit no further replacement while another region may still have the pair.
    holds_other_line = (
        maintains_pairs(registers.entry_version)
        and shift.source == registers.region
        and is_holding(shift)
        and get_attested_mask(shift) != (1 << count_hops(shift.route)) - 1
    )
    if not (holds_owned_line(shift) or holds_other_line):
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
    if site_row < 0 and usage.site_kw > old_usage.site_kw:
        site_row = allocate_site_row(state.ledger, shift, direction)
    start, end = clip_to_ring(state, shift.start_interval, get_end_interval(shift))
    for interval in range(start, end):
        step = overlap_change if overlap_start <= interval < overlap_end else change
        _add_usage(state.ledger, shift, direction, interval, interval + 1, step)
        if site_row >= 0:
            state.ledger.site_kw[site_row, interval & RING_MASK] += step.site_kw
