"""Reads Green Button (NAESB ESPI) Atom feeds."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple
from xml.etree.ElementTree import Element

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.formats.buffer import ReadingBuffer, SeriesKey
from cerise.learning.history.formats.grid import build_series
from cerise.learning.history.formats.xml_elements import get_integer, get_number, get_text
from cerise.learning.history.options import MAX_SERIES_COUNT, ReadOptions
from cerise.learning.history.series import Series, SeriesKind

_UNITS = {38: "W", 61: "VA", 63: "var", 71: "VAh", 72: "Wh", 73: "varh", 169: "therm"}
_FLOW_SUFFIXES = {4: " net", 19: " export"}
_EXPORT_FLOW = 19
_ELECTRICITY_COMMODITIES = (0, 1, 2)  # Unstated, secondary metered and primary metered.
_REGISTER_ACCUMULATIONS = (1, 2, 3, 9)  # Bulk, continuous cumulative, cumulative and summation.


class _Description(NamedTuple):
    """What a collection of interval blocks holds. A usage point's load has the lowest `rank`."""

    key: SeriesKey
    multiplier: float
    usage_point_name: str
    rank: tuple[bool, bool]


@dataclass(frozen=True)
class _Entry:
    """A UsagePoint, MeterReading or ReadingType with its Atom links."""

    resource: Element
    title: str
    self_link: str
    up_link: str
    related_links: frozenset[str]


def read_green_button(elements: Iterable[Element], options: ReadOptions) -> Iterator[Series]:
    """Yield one series per meter reading, named after its usage point."""
    entries: dict[str, list[_Entry]] = {"UsagePoint": [], "MeterReading": [], "ReadingType": []}
    # The description of a block may follow it, so blocks are buffered under their parent's link.
    block_links: dict[str, int] = {}
    with ReadingBuffer() as buffer:
        for element in elements:
            for resource in element.iterfind("content/*"):
                entry = _build_entry(element, resource)
                if resource.tag == "IntervalBlock":
                    block_index = block_links.setdefault(entry.up_link, len(block_links))
                    _add_block(buffer, str(block_index), resource)
                elif resource.tag in entries:
                    entries[resource.tag].append(entry)
                    if len(entries[resource.tag]) > MAX_SERIES_COUNT:
                        raise InputError(f"the feed has more than {MAX_SERIES_COUNT} meters")
        descriptions = _describe_blocks(block_links, entries)
        blocks = {key: descriptions[int(key.name)] for key in buffer.get_keys()}
        best_ranks: dict[str, tuple[bool, bool]] = {}
        for key, _, name, rank in blocks.values():
            if key.kind is SeriesKind.LOAD:
                best_ranks[name] = min(rank, best_ranks.get(name, rank))
        for block_key, (key, multiplier, name, rank) in blocks.items():
            if not options.series_names and rank > best_ranks.get(name, rank):
                key = key._replace(kind=SeriesKind.OTHER)
            if key.name in (options.series_names or [key.name]):
                starts, values = buffer.read_readings(block_key)
                key = key._replace(
                    interval_seconds=block_key.interval_seconds or key.interval_seconds
                )
                yield from build_series(key, starts, values * multiplier)


def _build_entry(element: Element, resource: Element) -> _Entry:
    links: dict[str, list[str]] = {"self": [], "up": [], "related": []}
    for link in element.iterfind("link"):
        links.get(link.get("rel", ""), []).append(link.get("href", "").rstrip("/"))
    self_link = "".join(links["self"][:1])
    up_link = "".join(links["up"][:1]) or self_link.rpartition("/")[0]
    title = get_text(element, "title", "")
    return _Entry(resource, title, self_link, up_link, frozenset(links["related"]))


def _add_block(buffer: ReadingBuffer, name: str, block: Element) -> None:
    readings_by_duration: dict[int, list[tuple[int, float]]] = {}
    for reading in block.iterfind("IntervalReading"):
        time_period = reading.find("timePeriod")
        if time_period is None:
            raise InputError("an IntervalReading has no timePeriod, so its time is ambiguous")
        readings_by_duration.setdefault(get_integer(time_period, "duration", "0"), []).append(
            (get_integer(time_period, "start"), get_number(reading, "value", "nan"))
        )
    for duration, readings in readings_by_duration.items():
        starts, values = zip(*readings, strict=True)
        key = SeriesKey(name, SeriesKind.UNKNOWN, "", duration)
        buffer.add_readings(key, np.array(starts, np.int64), np.array(values))


def _describe_blocks(
    block_links: Iterable[str], entries: dict[str, list[_Entry]]
) -> list[_Description]:
    """Return the description of each collection of interval blocks."""
    parents = {
        link: entry
        for entry in entries["UsagePoint"] + entries["MeterReading"]
        for link in (*entry.related_links, entry.self_link)
    }
    reading_types = {entry.self_link: entry for entry in entries["ReadingType"]}
    title_counts = Counter(entry.title for entry in entries["UsagePoint"])

    def find_parent(link: str, tag: str) -> _Entry | None:
        parent = parents.get(link) or parents.get(link.rpartition("/")[0])
        if parent is not None and parent.resource.tag == tag:
            return parent
        return entries[tag][0] if len(entries[tag]) == 1 else None

    descriptions = []
    for block_link in block_links:
        meter_reading = find_parent(block_link, "MeterReading")
        related_links = meter_reading.related_links if meter_reading else frozenset()
        candidates = [reading_types[link] for link in related_links if link in reading_types]
        candidates = candidates or entries["ReadingType"]
        if len(candidates) != 1:
            raise InputError(
                f"the unit of the interval blocks under {block_link[-80:]!r} is ambiguous: "
                f"{len(candidates)} ReadingType entries could describe them"
            )
        usage_point = find_parent(meter_reading.up_link if meter_reading else "", "UsagePoint")
        name = usage_point.title if usage_point else ""
        if not name or title_counts[name] > 1:
            link = usage_point.self_link if usage_point else block_link
            name = f"{name or 'UsagePoint'} {link.rpartition('/')[2]}".strip()
        descriptions.append(_describe_reading_type(name, candidates[0].resource))
    return descriptions


def _describe_reading_type(usage_point_name: str, reading_type: Element) -> _Description:
    unit_code = get_integer(reading_type, "uom")
    unit = _UNITS.get(unit_code, f"uom {unit_code}")
    flow = get_integer(reading_type, "flowDirection", "1")
    is_register = get_integer(reading_type, "accumulationBehaviour", "4") in _REGISTER_ACCUMULATIONS
    is_load = (
        unit in ("W", "Wh")
        and flow != _EXPORT_FLOW
        and not is_register
        and get_integer(reading_type, "commodity", "0") in _ELECTRICITY_COMMODITIES
    )
    name = usage_point_name + _FLOW_SUFFIXES.get(flow, "")
    name += " register" * is_register + f" {unit}" * (unit != "Wh")
    exponent = get_integer(reading_type, "powerOfTenMultiplier", "0")
    if abs(exponent) > 12:
        raise InputError(f"powerOfTenMultiplier={exponent} is outside -12 to 12")
    interval_seconds = get_integer(reading_type, "intervalLength", "0")
    kind = SeriesKind.LOAD if is_load else SeriesKind.OTHER
    key = SeriesKey(name, kind, unit, interval_seconds)
    return _Description(
        key, 10.0**exponent, usage_point_name, (unit != "Wh", flow in _FLOW_SUFFIXES)
    )
