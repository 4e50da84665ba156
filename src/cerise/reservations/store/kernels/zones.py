"""Zone maps: the ranges and sets of values in a page, group or file, which let a query skip it."""

from typing import Any, NamedTuple

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.jit import compile_kernel, compile_subroutine
from cerise.protocol.codes import SITE_INDEX_BITS
from cerise.protocol.records import Records
from cerise.reservations.table.memory import Record
from cerise.reservations.table.scanning import ANY, MAX_INTEGER, Selection, merge_direction_masks
from cerise.reservations.table.shifts import (
    count_hops,
    get_end_interval,
    get_id_time_ms,
    get_last_timestamp,
)


class Zone(NamedTuple):
    """Four minima, four maxima and four masks, with the bit `value % 64` of each value."""

    min_id_time_ms: int = MAX_INTEGER
    min_decided_timestamp: int = MAX_INTEGER
    min_ended_timestamp: int = MAX_INTEGER
    start_interval: int = MAX_INTEGER
    max_id_time_ms: int = 0
    max_decided_timestamp: int = 0
    max_ended_timestamp: int = 0
    end_interval: int = 0
    operator_mask: int = 0
    source_mask: int = 0
    direction_mask: int = 0
    status_mask: int = 0

    @property
    def max_timestamp(self) -> int:
        return max(self.max_decided_timestamp, self.max_ended_timestamp)


ZONE_FIELDS = [(name, "<i8") for name in Zone._fields]
ZONE_DTYPE = np.dtype(ZONE_FIELDS)


def merge_zones(records: Records) -> Zone:
    """Return the zone that covers those of contiguous `records`, which begin with ZONE_FIELDS."""
    words = records.view(np.int64).reshape(-1, records.itemsize // 8)
    return Zone(
        *words[:, :4].min(axis=0, initial=MAX_INTEGER).tolist(),
        *words[:, 4:8].max(axis=0, initial=0).tolist(),
        *np.bitwise_or.reduce(words[:, 8:12]).tolist(),
    )


def create_empty_zones(count: int) -> Records:
    return np.tile(np.array(Zone()), count).view(ZONE_DTYPE)


@compile_subroutine
def add_route(zone: Record, operator_index: Any, source: Any, route: Any) -> None:
    zone.operator_mask |= 1 << (np.int64(operator_index) & (MAX_OPERATOR_COUNT - 1))
    zone.source_mask |= 1 << np.int64(source)
    for hop in range(count_hops(route)):
        zone.direction_mask |= 1 << (np.int64(route[hop]) & 63)


@compile_subroutine
def add_row(zone: Record, row: Record) -> None:
    zone.min_id_time_ms = min(zone.min_id_time_ms, get_id_time_ms(row))
    zone.max_id_time_ms = max(zone.max_id_time_ms, get_id_time_ms(row))
    if row.decided_timestamp != 0:
        zone.min_decided_timestamp = min(
            zone.min_decided_timestamp, np.int64(row.decided_timestamp)
        )
        zone.max_decided_timestamp = max(
            zone.max_decided_timestamp, np.int64(row.decided_timestamp)
        )
    if row.ended_timestamp != 0:
        zone.min_ended_timestamp = min(zone.min_ended_timestamp, np.int64(row.ended_timestamp))
        zone.max_ended_timestamp = max(zone.max_ended_timestamp, get_last_timestamp(row))
    zone.start_interval = min(zone.start_interval, np.int64(row.start_interval))
    zone.end_interval = max(zone.end_interval, get_end_interval(row))
    zone.status_mask |= 1 << np.int64(row.status)
    add_route(zone, row.site_key >> SITE_INDEX_BITS, row.source, row.route)


@compile_subroutine
def _has_bit(mask: Any, value: Any) -> Any:
    return value == ANY or mask >> (value & 63) & 1 == 1


@compile_subroutine
def _has_direction(mask: Any, selection: Selection) -> Any:
    selected_mask = merge_direction_masks(selection)
    return mask & selected_mask != 0 if selected_mask else _has_bit(mask, selection.direction)


@compile_subroutine
def _has_timestamp(selection: Selection, min_timestamp: Any, max_timestamp: Any) -> Any:
    return max_timestamp > selection.after_timestamp and min_timestamp <= selection.last_timestamp


@compile_subroutine
def may_match(zone: Record, selection: Selection) -> Any:
    """Return False if no row in the zone can be selected."""
    return (
        zone.max_id_time_ms >= selection.min_id_time_ms
        and zone.min_id_time_ms < selection.max_id_time_ms
        and zone.end_interval > selection.start_interval
        and zone.start_interval < selection.end_interval
        and zone.status_mask & selection.status_mask != 0
        and _has_bit(zone.operator_mask, selection.operator_index)
        and _has_bit(zone.operator_mask, selection.site_key >> SITE_INDEX_BITS)
        and _has_bit(zone.source_mask, selection.source)
        and _has_direction(zone.direction_mask, selection)
        and (
            selection.after_timestamp == ANY
            or _has_timestamp(selection, zone.min_decided_timestamp, zone.max_decided_timestamp)
            or _has_timestamp(selection, zone.min_ended_timestamp, zone.max_ended_timestamp)
        )
    )


@compile_kernel
def find_matching_zones(records: Records, selection: Selection) -> Any:
    """Return the indexes of the `records` whose zones may hold a selected row."""
    indexes, count = np.empty(len(records), np.int64), 0
    for index in range(len(records)):
        indexes[count] = index
        count += may_match(records[index], selection)
    return indexes[:count]
