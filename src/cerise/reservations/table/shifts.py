"""Predicates on, and accessors of, one shift record."""

from typing import Any

import numpy as np

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.jit import compile_subroutine
from cerise.protocol.codes import NO_DIRECTION, SITE_INDEX_BITS, Flag, Status
from cerise.reservations.records import (
    ATTESTATION_STATUS,
    LIMITING_INTERVAL_BITS,
    MAX_SINK_HOP_COUNT,
    NO_WITNESS_CODE,
    REVOKED_ROW_DTYPE,
    WITNESSED_ROW_DTYPE,
)
from cerise.reservations.table.memory import Record, create_record_cast

# Numba cannot combine IntFlag members with integers.
REPEAT_FLAG = int(Flag.REPEAT)
UNACKNOWLEDGED_FLAG = int(Flag.UNACKNOWLEDGED)
CURTAILING_FLAG = int(Flag.CURTAILING)
HINTED_START_FLAG = int(Flag.HINTED_START)
ATTESTED_FLAG = int(Flag.ATTESTED)
IMPORT_ATTESTED_FLAG = int(Flag.IMPORT_ATTESTED)
REVOKING_FLAGS = UNACKNOWLEDGED_FLAG | CURTAILING_FLAG
# In a PENDING shift's `awaited_mask`, after the bits of its participants.
CONFIRMATION_BIT = 1 << MAX_ROUTE_LENGTH

view_as_revoked = create_record_cast(REVOKED_ROW_DTYPE)
view_as_witnessed = create_record_cast(WITNESSED_ROW_DTYPE)


@compile_subroutine
def get_id_time_ms(shift: Record) -> Any:
    return np.int64(shift.id_high >> np.uint64(16))


@compile_subroutine
def get_end_interval(shift: Record) -> Any:
    return np.int64(shift.start_interval) + np.int64(shift.interval_count)


@compile_subroutine
def count_hops(route: Any) -> int:
    hop_count = 0
    while hop_count < MAX_ROUTE_LENGTH and route[hop_count] != NO_DIRECTION:
        hop_count += 1
    return hop_count


@compile_subroutine
def find_hop(importers: Any, route: Any, region: int) -> int:
    """Return the index of the line on `route` that ends in `region`, or -1."""
    for hop in range(count_hops(route)):
        if importers[route[hop]] == region:
            return hop
    return -1


@compile_subroutine
def get_operator_index(shift: Record) -> Any:
    return (np.int64(shift.site_key) >> SITE_INDEX_BITS) & (MAX_OPERATOR_COUNT - 1)


@compile_subroutine
def has_direction(route: Any, direction: int) -> bool:
    for hop in range(count_hops(route)):  # noqa: SIM110
        if route[hop] == direction:
            return True
    return False


@compile_subroutine
def uses_direction(shift: Record, direction: int) -> bool:
    return has_direction(shift.route, direction)


@compile_subroutine
def get_sink(route: Any) -> Any:
    """Return the number of the sink at the end of `route`, or 0."""
    if route[MAX_SINK_HOP_COUNT] != NO_DIRECTION:
        return 0
    return 0xFFFF ^ (route[MAX_ROUTE_LENGTH - 2] | np.int64(route[MAX_ROUTE_LENGTH - 1]) << 8)


@compile_subroutine
def set_sink(route: Any, sink: Any) -> None:
    """End a route of at most MAX_SINK_HOP_COUNT lines in the sink numbered `sink`. 0 is none."""
    route[MAX_ROUTE_LENGTH - 2], route[MAX_ROUTE_LENGTH - 1] = ~sink & 0xFF, ~sink >> 8 & 0xFF


@compile_subroutine
def get_limiting_counter(record: Record) -> Any:
    """Return the interface or SINK_COUNTER that `limiting_interval` names, or 0 for a line."""
    return np.int64(record.limiting_interval) >> LIMITING_INTERVAL_BITS


@compile_subroutine
def set_limiting_line(shift: Record, direction: int, interval: int, free_kw: int) -> None:
    shift.limiting_direction = direction
    shift.limiting_interval = interval
    shift.free_kw = free_kw


@compile_subroutine
def is_flexible(shift: Record) -> Any:
    return shift.requested_power_kw != 0


@compile_subroutine
def is_replacement(shift: Record) -> Any:
    return shift.replaced_id_high != 0 or shift.replaced_id_low != 0


@compile_subroutine
def is_paired(shift: Record) -> Any:
    return shift.paired_id_high != 0


@compile_subroutine
def is_unacknowledged(shift: Record) -> Any:
    return shift.flags & UNACKNOWLEDGED_FLAG != 0


@compile_subroutine
def is_holding(shift: Record) -> Any:
    """Return whether the shift's site may run it. It then holds every unattested line."""
    return (
        shift.status == Status.PENDING
        or shift.status == Status.ACCEPTED
        or is_unacknowledged(shift)
    )


@compile_subroutine
def get_attested_mask(shift: Record) -> Any:
    return np.int64(view_as_revoked(shift).attested_mask) if is_unacknowledged(shift) else 0


@compile_subroutine
def has_release_offset(shift: Record) -> Any:
    return shift.status == Status.REVOKED and view_as_revoked(shift).release_offset_ms != 0


@compile_subroutine
def get_released_timestamp(shift: Record) -> Any:
    return 0 if is_paired(shift) else np.int64(view_as_revoked(shift).released_timestamp)


@compile_subroutine
def get_last_timestamp(shift: Record) -> Any:
    return max(
        np.int64(max(shift.decided_timestamp, shift.ended_timestamp)), get_released_timestamp(shift)
    )


@compile_subroutine
def is_in_doubt(shift: Record) -> Any:
    """Return whether the source's PENDING shift awaits no vote, but the end of a rebuild."""
    return shift.status == Status.PENDING and shift.awaited_mask == 0


@compile_subroutine
def awaits_confirmation(shift: Record) -> Any:
    """Return whether the source's PENDING shift is decided only at the end of a cold start."""
    return shift.status == Status.PENDING and shift.awaited_mask & CONFIRMATION_BIT != 0


@compile_subroutine
def is_inherited(shift: Record) -> Any:
    """Return whether an earlier leader may have answered `accepted`, and votes are missing."""
    return shift.missing_vote_mask != 0


@compile_subroutine
def apply_grant(shift: Record, power_kw: Any, granted_kw: Any) -> Any:
    """Return what a yes vote for `granted_kw` leaves of the shift's `power_kw`."""
    is_reduced = is_flexible(shift) and shift.min_power_kw <= granted_kw < power_kw
    return np.int64(granted_kw if is_reduced else power_kw)


@compile_subroutine
def has_waiter(shift: Record) -> Any:
    """Return whether the shift's status is no final answer."""
    return shift.status == Status.PENDING or shift.status == Status.CANCELLING


@compile_subroutine
def is_open(shift: Record) -> Any:
    """Return whether the shift awaits a message or a timer."""
    return has_waiter(shift) or shift.flags != 0 or is_paired(shift) or is_inherited(shift)


@compile_subroutine
def was_accepted(shift: Record) -> Any:
    return shift.decided_timestamp != 0 and shift.status != Status.REFUSED


@compile_subroutine
def is_retained_release(shift: Record) -> Any:
    """Return whether a recovery may need this release to refute the holds of cut-off regions."""
    return view_as_witnessed(shift).witness_code >= NO_WITNESS_CODE


@compile_subroutine
def is_forgotten(shift: Record, refusal_floor_ms: int, retention_floor_interval: int) -> Any:
    """Return whether the shift is past retention, whether or not its row has been deleted yet."""
    if is_open(shift) or get_id_time_ms(shift) >= refusal_floor_ms:
        return False
    is_retained = was_accepted(shift) or shift.status == ATTESTATION_STATUS
    is_retained |= is_retained_release(shift)
    return not is_retained or get_end_interval(shift) < retention_floor_interval


@compile_subroutine
def is_below_floors(shift: Record, refusal_floor_ms: int, retention_floor_interval: int) -> Any:
    """Return whether a region with these floors may have forgotten any outcome of the shift."""
    return (
        get_id_time_ms(shift) < refusal_floor_ms
        and get_end_interval(shift) < retention_floor_interval
    )
