"""Reads price documents (type A44) from the ENTSO-E Transparency Platform."""

import re
from collections.abc import Iterable, Iterator
from dataclasses import replace
from datetime import datetime
from xml.etree.ElementTree import Element

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.formats.buffer import ReadingBuffer, SeriesKey
from cerise.learning.history.formats.grid import build_buffered_series
from cerise.learning.history.formats.xml_elements import get_integer, get_number, get_text
from cerise.learning.history.options import MAX_SERIES_LENGTH, ReadOptions
from cerise.learning.history.series import Series, Timestamps, Values
from cerise.learning.history.units import classify_unit, parse_unit
from cerise.learning.history.zones import ZONE_NAMES

_DAY_AHEAD_CONTRACT = "A01"
FIXED_BLOCKS, _VARIABLE_BLOCKS = "A01", "A03"
# Intermediate, final, active and estimated.
_VALID_STATUSES = ("A01", "A02", "A05", "X01")
_INVALID_STATUS_NAMES = {"A09": "cancelled", "A13": "withdrawn"}


def read_entsoe(elements: Iterable[Element], options: ReadOptions) -> Iterator[Series]:
    """Yield one series per bidding zone, auction and resolution."""
    interval_count = 0
    with ReadingBuffer() as buffer:
        for element in elements:
            check_document_status(element)
            if element.tag == "type" and (document_type := get_text(element, ".")) != "A44":
                raise InputError(
                    f"ENTSO-E document type {document_type!r} is not supported; "
                    "request documentType=A44 (prices)"
                )
            if element.tag == "Reason" and not buffer.get_keys():
                raise InputError(f"ENTSO-E returned no data: {get_text(element, 'text', '')!r}")
            for period in element.iterfind("Period"):
                key = _build_key(element, period)
                curve_type = get_curve_type(element)
                starts, values = _read_period(
                    period, key.interval_seconds, curve_type, MAX_SERIES_LENGTH - interval_count
                )
                interval_count += len(starts)
                buffer.add_readings(key, starts, values)
        for series in _separate_overlaps(list(build_buffered_series(buffer))):
            if series.name in (options.series_names or [series.name]):
                yield series


def is_withdrawal(element: Element) -> bool:
    """Return whether `element`, a child of the root, cancels or withdraws the document."""
    return element.tag == "docStatus" and get_text(element, "value") in _INVALID_STATUS_NAMES


def check_document_status(element: Element) -> None:
    """Raise InputError if `element`, a child of the root, says that the values do not apply."""
    if element.tag == "docStatus" and (code := get_text(element, "value")) not in _VALID_STATUSES:
        name = _INVALID_STATUS_NAMES.get(code, "unknown")
        raise InputError(
            f"the document has docStatus={code[:8]} ({name}), so its values are not read, and "
            "those of an earlier revision stay; use the document that replaces it"
        )


def _build_key(time_series: Element, period: Element) -> SeriesKey:
    zone_code = get_text(time_series, "in_Domain.mRID")
    name = ZONE_NAMES.get(zone_code, zone_code)
    contract = get_text(time_series, "contract_MarketAgreement.type", _DAY_AHEAD_CONTRACT)
    if contract != _DAY_AHEAD_CONTRACT:
        name += f" contract {contract}"
    # Some zones publish a second auction for the same hours.
    sequence_path = "classificationSequence_AttributeInstanceComponent.position"
    if (sequence := get_integer(time_series, sequence_path, "1")) != 1:
        name += f" sequence {sequence}"
    currency = get_text(time_series, "currency_Unit.name")
    unit_text = f"{currency}/{get_text(time_series, 'price_Measure_Unit.name')}"
    unit = parse_unit(unit_text) or unit_text
    resolution = get_text(period, "resolution")
    match = re.fullmatch(r"PT([1-9]\d{0,3})([MH])", resolution)
    if match is None:
        raise InputError(f"resolution {resolution!r} is too coarse; request PT60M or finer")
    interval_seconds = int(match[1]) * (60 if match[2] == "M" else 3600)
    return SeriesKey(name, classify_unit(unit), unit, interval_seconds, is_public=True)


def _read_period(
    period: Element, interval_seconds: int, curve_type: str, max_length: int
) -> tuple[Timestamps, Values]:
    start, end = (get_time(period, f"timeInterval/{name}") for name in ("start", "end"))
    if (end - start) // interval_seconds > max_length:
        raise InputError(f"the document covers more than {MAX_SERIES_LENGTH} intervals; split it")
    starts = np.arange(start, end, interval_seconds)
    values = np.full(len(starts), np.nan)
    for point in period.iterfind("Point"):
        position = get_integer(point, "position")
        if not 1 <= position <= len(values) or not np.isnan(values[position - 1]):
            raise InputError(f"position {position} is repeated or outside its period")
        values[position - 1] = get_number(point, "price.amount")
    if curve_type == _VARIABLE_BLOCKS:
        # An omitted position repeats the one before, up to the end of the period.
        values = values[np.maximum.accumulate(np.arange(len(values)) * ~np.isnan(values))]
    return starts, values


def get_curve_type(time_series: Element) -> str:
    curve_type = get_text(time_series, "curveType", FIXED_BLOCKS)
    if curve_type not in (FIXED_BLOCKS, _VARIABLE_BLOCKS):
        raise InputError(f"curve type {curve_type!r} is not supported; expected A01 or A03")
    return curve_type


def get_time(period: Element, path: str) -> int:
    text = get_text(period, path)
    try:
        moment = datetime.fromisoformat(text)
    except ValueError:
        moment = None
    # `fromisoformat` takes a fraction of an hour or minute, as in `14.30`, for one of a second.
    if moment is None or moment.tzinfo is None or re.search(r"(?<!:\d\d:\d\d)[.,]", text):
        raise InputError(f"{path}={text[:40]!r} is not a time such as 2025-01-31T23:00Z")
    return int(moment.timestamp())


def _separate_overlaps(series_list: list[Series]) -> Iterator[Series]:
    """Rename a finer series that overlaps a coarser one: it is another, unlabelled auction."""
    for series in series_list:
        is_overlapping = any(
            other.name == series.name
            and other.interval_seconds > series.interval_seconds
            and other.first_start < series.end
            and series.first_start < other.end
            for other in series_list
        )
        suffix = f" PT{series.interval_seconds // 60}M" if is_overlapping else ""
        yield replace(series, name=series.name + suffix)
