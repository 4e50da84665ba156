"""Reads ENTSO-E's documents of estimated net transfer capacity (type A61)."""

import re
from collections.abc import Iterator
from datetime import datetime, time, timedelta, tzinfo
from xml.etree.ElementTree import Element

from cerise.client.limit_files.rows import MAX_ROW_COUNT, FileOptions, FileRow, round_limit
from cerise.config.topology import FULL_WEIGHT, Topology
from cerise.errors import InputError, UnknownNameError
from cerise.learning.history.formats.entsoe import (
    FIXED_BLOCKS,
    check_document_status,
    get_curve_type,
    get_time,
    is_withdrawal,
)
from cerise.learning.history.formats.source import Source
from cerise.learning.history.formats.timezones import load_timezone
from cerise.learning.history.formats.xml_elements import (
    get_integer,
    get_number,
    get_text,
    read_elements,
)
from cerise.protocol.changes import MAX_DOCUMENT_LENGTH, MAX_REVISION, add_sender
from cerise.protocol.lines import select_directions

# The platform's areas count their days in one of these.
_MARKET_TIMEZONES = ("Europe/Brussels", "Europe/Helsinki", "Europe/Lisbon", "UTC")
_SECONDS_BY_UNIT = {"M": 60, "H": 3600}
# The (months, days) of each unit.
_CALENDAR_STEP_BY_UNIT = {"D": (0, 1), "W": (0, 7), "M": (1, 0), "Y": (12, 0)}
_SENDER_TAG = "sender_MarketParticipant.mRID"
_IDENTITY_TAGS = ("mRID", "revisionNumber", "type", _SENDER_TAG)
_LINE_PATH = "connectingLine_RegisteredResource.mRID"


def read_entsoe_limits(
    source: Source, topology: Topology, options: FileOptions
) -> Iterator[FileRow]:
    header, series_count = Element("document"), 0
    elements = read_elements(source)
    root_tag = next(elements).tag
    for element in elements:
        check_document_status(element)
        if element.tag in _IDENTITY_TAGS:
            header.append(element)
        elif element.tag == "Reason" and series_count == 0:
            raise InputError(f"ENTSO-E returned no data: {get_text(element, 'text', '')[:200]!r}")
        elif element.tag == "TimeSeries":
            series_count += 1
            identity = _read_identity(header)
            location = f"TimeSeries {series_count}"
            try:
                direction = _find_direction(element, topology, options.line)
                points = list(_read_points(element, options.timezone))
            except InputError as error:
                raise type(error)(f"{location}: {error}") from None
            border = _describe_border(element)
            for position, start, end, limit_mw in points:
                point = f"{location}, position {position}"
                limit_kw = round_limit(1000 * limit_mw, point)
                yield FileRow(direction, start, end, limit_kw, point, *identity, border)
    if series_count == 0 and root_tag != "Publication_MarketDocument":
        raise InputError(
            f"XML root {root_tag[:60]!r} is not supported; request a Publication_MarketDocument "
            "with documentType=A61 from ENTSO-E, or write the limits as CSV"
        )
    if series_count == 0:
        raise InputError("the document has no TimeSeries; request documentType=A61 from ENTSO-E")


def find_withdrawal(source: Source) -> tuple[str, int] | None:
    """Return the ID and revision of the document, if it is cancelled or withdrawn."""
    header, is_withdrawn = Element("document"), False
    for element in read_elements(source):
        is_withdrawn |= is_withdrawal(element)
        if element.tag in _IDENTITY_TAGS:
            header.append(element)
    return _read_identity(header) if is_withdrawn else None


def _read_identity(header: Element) -> tuple[str, int]:
    """Return the document's ID, which is unique only with its sender, and its revision."""
    if (document_type := get_text(header, "type")) != "A61":
        raise InputError(
            f"ENTSO-E document type {document_type[:20]!r} is not supported; request "
            "documentType=A61, the estimated net transfer capacity"
        )
    document, revision = get_text(header, "mRID", ""), get_integer(header, "revisionNumber", "1")
    if len(document) > MAX_DOCUMENT_LENGTH or not 0 <= revision <= MAX_REVISION:
        raise InputError("the document's mRID or revisionNumber is too long; correct it")
    return add_sender(document, get_text(header, _SENDER_TAG, "")), revision


def _describe_border(series: Element) -> str:
    areas = " to ".join(get_text(series, f"{side}_Domain.mRID").upper() for side in ("out", "in"))
    line = get_text(series, _LINE_PATH, "")
    return f"{areas} on {line[:60]}" if line else areas


def _find_region(series: Element, path: str, topology: Topology) -> int:
    code = get_text(series, path).upper()
    for index, region in enumerate(topology.regions):
        if code in region.area_codes:
            return index
    raise UnknownNameError(
        f"{path}={code[:32]!r} belongs to no region; add it to the area_codes of its [[region]]"
    )


def _find_direction(series: Element, topology: Topology, line: str | None) -> int:
    """Power flows out of `out_Domain`, as it does out of a shift's source."""
    ends = tuple(_find_region(series, f"{side}_Domain.mRID", topology) for side in ("out", "in"))
    directions = {
        direction
        for direction, each in enumerate(topology.list_directions())
        if (each.source, each.destination) == ends
    }
    interfaces = zip(topology.list_interface_counters(), topology.interfaces, strict=True)
    # A border's capacity is one limit on all of its lines.
    totals = {
        counter
        for counter, each in interfaces
        if set(each.directions) == directions and set(each.weights) == {FULL_WEIGHT}
    }
    connecting_line = get_text(series, _LINE_PATH, "")[:60]
    if connecting_line:
        totals.clear()
    candidates = totals if len(directions) > 1 and totals else directions
    if line is not None:
        candidates = (directions | totals).intersection(select_directions(topology, line, None))
    border = " and ".join(topology.regions[index].name for index in ends)
    if not candidates:
        raise InputError(
            f"{'no line joins' if line is None else f'line {line} does not join'} {border}; "
            "remove the series, or correct the area_codes"
        )
    if len(candidates) > 1:
        names = ", ".join(topology.get_direction(each).line_name for each in sorted(candidates))
        if connecting_line:
            raise InputError(
                f"the series is only for the line {connecting_line!r}; pass --line with the one of "
                f"{names} that it is"
            )
        raise InputError(
            f"{names} all join {border}; add an [[interface]] for each direction of the border, "
            "or pass --line with the one that the capacity applies to"
        )
    return next(iter(candidates))


def _read_points(series: Element, timezone: str | None) -> Iterator[tuple[int, int, int, float]]:
    """Yield (position, start, end, MW). In curve type A03, a point lasts until the next."""
    units = [each.text or "" for each in series if each.tag.endswith("_Unit.name")]
    if [unit.strip() for unit in units] != ["MAW"]:
        raise InputError("the quantities' unit is missing or not MAW; give them in megawatts")
    is_fixed = get_curve_type(series) == FIXED_BLOCKS
    periods = series.findall("Period")
    if not periods:
        raise InputError("it has no Period; remove it")
    for period in periods:
        boundaries = _list_boundaries(period, timezone)
        limits_mw: dict[int, float] = {}
        for point in period.iterfind("Point"):
            position = get_integer(point, "position")
            if not 1 <= position < len(boundaries) or position in limits_mw:
                raise InputError(
                    f"position {position} is repeated or outside its period; correct it"
                )
            limits_mw[position] = get_number(point, "quantity")
        for position in range(1, len(boundaries) if is_fixed else 2):
            if position not in limits_mw:
                raise InputError(f"position {position} is missing; add its Point")
        positions = sorted(limits_mw)
        for position, following in zip(positions, [*positions[1:], len(boundaries)], strict=True):
            yield position, boundaries[position - 1], boundaries[following - 1], limits_mw[position]


def _list_boundaries(period: Element, timezone: str | None) -> list[int] | range:
    """Return the Unix time at which each position starts, and the period's end."""
    start, end = (get_time(period, f"timeInterval/{name}") for name in ("start", "end"))
    resolution = get_text(period, "resolution")
    match = re.fullmatch(r"P(?:T([1-9]\d{0,3})([MH])|([1-9]\d?)([DWMY]))", resolution)
    if match is None:
        raise InputError(f"resolution {resolution[:20]!r} is unknown; use one such as PT15M or P1D")
    if not 0 < end - start <= 300 * MAX_ROW_COUNT:
        raise InputError("a period is empty, or longer than 9 years; correct its timeInterval")
    if match[1] is not None:
        step_seconds = int(match[1]) * _SECONDS_BY_UNIT[match[2]]
        if (end - start) % step_seconds:
            raise InputError(f"a period is no multiple of {resolution}; correct its timeInterval")
        return range(start, end + 1, step_seconds)
    months, days = (int(match[3]) * each for each in _CALENDAR_STEP_BY_UNIT[match[4]])
    zones = map(load_timezone, [timezone] if timezone else _MARKET_TIMEZONES)
    candidates = {_list_midnights(start, end, months, days, zone) for zone in zones} - {()}
    if len(candidates) != 1:
        raise InputError(
            f"the period does not show the time zone of resolution {resolution}; pass a "
            "--timezone in which it starts and ends at midnight"
        )
    return list(candidates.pop())


def _list_midnights(start: int, end: int, months: int, days: int, zone: tzinfo) -> tuple[int, ...]:
    """Return the boundaries of a period of local days or months, or none if it is no such one."""
    moment, boundaries = datetime.fromtimestamp(start, zone), [start]
    if moment.time() != time() or (months and moment.day != 1):
        return ()
    while boundaries[-1] < end:
        year, month_index = divmod(12 * moment.year + moment.month - 1 + months, 12)
        moment = moment.replace(year=year, month=month_index + 1) + timedelta(days)
        boundaries.append(int(moment.timestamp()))
    return tuple(boundaries) if boundaries[-1] == end else ()
