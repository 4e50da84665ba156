"""The feed of decisions, cancellations, revocations and attestations, and its cursor."""

import re
import struct
from collections.abc import Mapping
from datetime import datetime
from typing import NamedTuple

import msgspec

from cerise.config.topology import MAX_REGION_COUNT, Topology
from cerise.config.units import parse_time_seconds
from cerise.errors import InputError
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS
from cerise.protocol.control import DeletionMark, EventPage, ReadEvents, ShiftFilter
from cerise.protocol.lines import (
    get_direction_names,
    get_timestamp_time,
    select_directions,
    split_site_key,
)
from cerise.protocol.shifts import Shift, ShiftCodec, get_unix_seconds
from cerise.protocol.sink_names import compute_counter
from cerise.protocol.terms import ShiftTerms, decode_terms
from cerise.protocol.times import AwareTime
from cerise.protocol.wire import RESPONSE_RECORD, ShiftResponse

_CURSOR_PREFIX = "v1"
_NUMBER_PATTERN = "([0-7][0-9a-f]{15}|[0-9a-f]{1,15})"
_MARK_PATTERN = f"(-{_NUMBER_PATTERN}){{{len(DeletionMark._fields)}}}"
_CURSOR_PATTERN = (
    rf"{_CURSOR_PREFIX}(\.{_NUMBER_PATTERN}({_MARK_PATTERN})?){{1,{MAX_REGION_COUNT}}}"
)
_MAX_TIMESTAMP = 2**63 - 1
# The layout of `records.SHIFT_DTYPE`: an answer, `decided_timestamp` and `ended_timestamp`.
_SHIFT_RECORD = struct.Struct(RESPONSE_RECORD.format + "QQ")


class ShiftEvent(msgspec.Struct, frozen=True, gc=False):
    """A transition, at the log time of its source. Reading from `cursor` continues after it."""

    time: AwareTime
    cursor: str
    operator: str
    site_index: int
    shift: Shift
    terms: ShiftTerms | None = None
    # In an attestation, the line that its owner has freed of the revoked shift.
    attested_line: str | None = None


class EventBatch(msgspec.Struct, frozen=True):
    """Events in the order of each region's log. `cursor` does not skip an unavailable region."""

    events: list[ShiftEvent]
    cursor: str
    has_more: bool
    unavailable_regions: dict[str, str] = {}


class FeedPosition(NamedTuple):
    """A reader's position in one region's feed."""

    timestamp: int = 0
    deletion_mark: DeletionMark = DeletionMark()

    def create_call(self, shift_filter: ShiftFilter, limit: int) -> ReadEvents:
        return ReadEvents(
            filter=shift_filter,
            cursor=self.timestamp,
            limit=limit,
            deletion_mark=self.deletion_mark,
        )


def format_cursor(positions: list[FeedPosition]) -> str:
    """Return the cursor that holds one position for each region."""
    parts = (
        "-".join(f"{number:x}" for number in (timestamp, *(mark if any(mark) else ())))
        for timestamp, mark in positions
    )
    return ".".join([_CURSOR_PREFIX, *parts])


def get_start_positions(
    region_count: int, cursor: str | None, since: str | datetime | None
) -> list[FeedPosition]:
    """Return each region's position at `cursor` or at the time `since`, by default the oldest."""
    if since is not None:
        if cursor is not None:
            raise InputError("since and cursor exclude each other; pass one of them")
        seconds = (
            parse_time_seconds(since)
            if isinstance(since, str)
            else get_unix_seconds("since", since)
        )
        timestamp = (round(seconds * 1e6) // 1000 << TIMESTAMP_COUNTER_BITS) - 1
        return [FeedPosition(min(max(timestamp, 0), _MAX_TIMESTAMP))] * region_count
    if cursor is not None and re.fullmatch(_CURSOR_PATTERN, cursor) is None:
        raise InputError(
            f"cursor={cursor[:64]!r} is not a {_CURSOR_PREFIX} cursor; pass the cursor of an event"
        )
    parts = [] if cursor is None else cursor.split(".")[1:]
    numbers = ([int(text, 16) for text in part.split("-")] for part in parts)
    positions = [FeedPosition(timestamp, DeletionMark(*bounds)) for timestamp, *bounds in numbers]
    return positions + [FeedPosition()] * (region_count - len(positions))


def select_counter(
    topology: Topology, region: str | None, line: str | None, sink: str | None
) -> tuple[int | None, str | None]:
    """Return the counter whose events are selected, if any, and the only region to read."""
    if sink is not None:
        if line is not None or region is None:
            raise InputError(
                f"sink={sink[:64]!r} needs its region (--region), and excludes line (--line)"
            )
        return compute_counter(sink), region
    if line is None:
        return None, region
    direction, *others = select_directions(topology, line, region)
    if others:
        raise InputError(f"line={line!r} has two directions; also pass the source region (--from)")
    return direction, get_direction_names(topology, direction)[1]


def _get_event_time(page: EventPage, row_index: int, timestamp: int) -> datetime:
    time_ms = int.from_bytes(page.times_ms[8 * row_index : 8 * row_index + 8], "little")
    return get_timestamp_time(time_ms << TIMESTAMP_COUNTER_BITS or timestamp)


def merge_pages(
    codec: ShiftCodec,
    start_positions: list[FeedPosition],
    pages: Mapping[int, EventPage],
    limit: int,
) -> EventBatch:
    """Return the `limit` oldest events of `pages`, which are by region index."""
    rows = sorted(
        (max(fields[-2:]), region_index, row_index, fields)
        for region_index, page in pages.items()
        for row_index, fields in enumerate(
            _SHIFT_RECORD.iter_unpack(page.rows[: limit * _SHIFT_RECORD.size])
        )
    )
    positions = list(start_positions)

    def advance_position(region_index: int, timestamp: int) -> None:
        timestamp = max(timestamp, positions[region_index].timestamp)
        deletion_mark = pages[region_index].deletion_mark or DeletionMark()
        positions[region_index] = FeedPosition(timestamp, deletion_mark)

    for region_index, page in pages.items():
        if page.deletion_mark is not None:
            # A timestamp of 0 would skip the events that are deleted before the next call.
            advance_position(region_index, 1)
    unread_counts = {index: len(page.rows) // _SHIFT_RECORD.size for index, page in pages.items()}
    events = []
    for timestamp, region_index, row_index, fields in rows[:limit]:
        advance_position(region_index, timestamp)
        unread_counts[region_index] -= 1
        response = ShiftResponse(*fields[:-2])
        operator, site_index = split_site_key(codec.topology, response.site_key)
        shift = codec.decode_response(response)
        time = _get_event_time(pages[region_index], row_index, timestamp)
        terms = decode_terms(codec.topology, pages[region_index].terms, row_index)
        direction = pages[region_index].attested_directions.get(row_index)
        line = None if direction is None else codec.get_line_name(direction)
        events.append(
            ShiftEvent(time, format_cursor(positions), operator, site_index, shift, terms, line)
        )
    for region_index, page in pages.items():
        if not unread_counts[region_index]:
            advance_position(region_index, page.next_cursor)
    has_more = any(unread_counts.values()) or any(page.has_more for page in pages.values())
    return EventBatch(events, format_cursor(positions), has_more)
