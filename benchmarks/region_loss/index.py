"""Lookups in a record that several checks share."""

import math
from collections import defaultdict
from collections.abc import Iterator

from benchmarks.region_loss.record import (
    Change,
    Direction,
    Exchange,
    Record,
    Row,
    ShiftHistory,
    get_interval,
)
from cerise.client import Shift

Violations = Iterator[tuple[str, object]]
BOOKED_STATUSES = ("accepted", "cancelling", "cancelled", "revoked")


def list_directions(shift: Shift | Row) -> list[Direction]:
    region, directions = shift.source, []
    for line in shift.route.split() if isinstance(shift, Row) else shift.route:
        directions.append((line, region))
        (region,) = set(line.split("-")) - {region}
    return directions


def list_intervals(shift: Shift | Row) -> range:
    return range(get_interval(shift.start), get_interval(shift.end))


def get_grant(shift: Shift | Row) -> tuple:
    return shift.power_kw, shift.start, shift.end, shift.destination, list_directions(shift)


def get_acceptance(history: ShiftHistory) -> Exchange | None:
    return next((each for each in history.exchanges if each.shift.status == "accepted"), None)


class RecordIndex:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.final_exports = [each for each in record.exports if each.sent > record.drained]
        self.is_complete = any(each.summary for each in self.final_exports)
        self.rows = {row.id: row for x in self.final_exports if x.operator for row in x.rows}
        self.changes: dict[Direction, list[Change]] = defaultdict(list)
        for change in record.changes:
            self.changes[change.direction].append(change)
        self._overlaps = [loss for loss in record.losses if loss.is_overlapping]

    def is_from_replaced_group(self, exchange: Exchange) -> bool:
        return exchange.received > self.record.replaced_machines.get(exchange.machine, math.inf)

    def is_lost_later(self, region: str, time: float) -> bool:
        """Whether `time` lies between the first fault of a loss of `region` and its recovery."""
        return self.has_loss(region, time, time)

    def has_loss(self, region: str, start: float, end: float) -> bool:
        """Whether `region` was being lost or recovered at some time from `start` to `end`."""
        return any(
            x.region == region and start < x.end and x.start < end for x in self.record.losses
        )

    def is_in_overlap(self, start: float, end: float) -> bool:
        """Whether two regions were being lost at once at some time from `start` to `end`."""
        return any(start < loss.end and loss.start < end for loss in self._overlaps)

    def is_exempt(self, history: ShiftHistory) -> bool:
        """Whether the shift was unfinished while its source and another region were lost."""
        times = [each.received for each in history.exchanges if each.sent < self.record.drained]
        first = min((each.sent for each in history.exchanges), default=math.inf)
        return any(
            loss.region == history.request.source and first < loss.end and loss.start < max(times)
            for loss in self._overlaps
            if times
        )
