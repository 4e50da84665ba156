"""The conventions of CSV exports from AEMO, SMARD and the ENTSO-E Transparency Platform."""

import re
from dataclasses import replace

from cerise.learning.history.formats.layout import Layout, ValueColumn
from cerise.learning.history.formats.quantities import split_words
from cerise.learning.history.formats.time_headers import Marker
from cerise.learning.history.units import split_header

# The National Electricity Market keeps UTC+10 all year.
NEM_OFFSET_HOURS = 10

_SMARD_RESOLUTION = re.compile(
    r".*\] *(originalauflösung|berechnete auflösung|(original|calculated) resolution).*",
    re.IGNORECASE,
)
_SMARD_ZONES = (
    r"deutschland/luxemburg|germany/luxembourg|de/at/lu|(dänemark|denmark) [12]|∅ .+ de/lu|belgien"
    r"|belgium|frankreich|france|niederlande|netherlands|österreich|austria|polen|poland|schweiz"
    r"|switzerland|(schweden|sweden) 4|(norwegen|norway) 2|tschechien|czech republic|ungarn|hungary"
    r"|italien \(nord\)|northern italy|slowenien|slovenia"
)
# Older exports have no resolution after the unit.
_SMARD_HEADER = re.compile(
    rf"{_SMARD_RESOLUTION.pattern}|({_SMARD_ZONES}) ?\[(€|euro)/mwh\]"
    r"|(gesamt \(netzlast\)|total \(grid load\)) ?\[mwh\]"
    r"|(gesamt|total)\[mwh\]",
    re.IGNORECASE,
)
_SMARD_FIRST_HEADERS = {
    "datum": "comma",
    "datum von": "comma",
    "date": "point",
    "start date": "point",
}
_ENTSOE_AREA = re.compile(r"\b(BZN|CTY|CTA|MBA|SCA)\|", re.IGNORECASE)
_ENTSOE_ZONE = re.compile(r"\bBZN\|[a-z\d]+(?:-(?!day)[a-z]+)*(?:\(SEM\))?", re.IGNORECASE)
_ENTSOE_KEY_NAMES = ("area", "area code", "contract type", "sequence")
_ENTSOE_TIMEZONES = {"utc": "UTC", "cet": "CET", "eet": "EET", "wet": "WET"}


def apply_publisher_conventions(layout: Layout) -> Layout:
    """Return `layout` with the time zone, units and names of the publisher that wrote the file."""
    names = [" ".join(split_words(header)) for header in layout.headers]
    time_name = names[layout.time_indices[0]]
    if time_name.replace(" ", "") == "settlementdate" and "rrp" in names:
        return _apply_aemo(layout, names)
    if time_name in _SMARD_FIRST_HEADERS and _has_smard_columns(layout):
        return _apply_smard(layout, _SMARD_FIRST_HEADERS[time_name])
    if {"resolution code", "area code", "currency"} <= set(names):
        return _apply_entsoe(layout, names, layout.timezone or "UTC")
    first_word, zone_word, *_ = (*time_name.split(), "", "")
    if (first_word == "mtu" and zone_word in _ENTSOE_TIMEZONES) or any(
        _ENTSOE_AREA.search(header) or header.lower().startswith("actual total load [mw] - ")
        for header in layout.headers
    ):
        return _apply_entsoe(layout, names, _ENTSOE_TIMEZONES.get(zone_word, layout.timezone))
    return layout


def _has_smard_columns(layout: Layout) -> bool:
    """Return whether a header is SMARD's. SMARD states no zone, and no price beside a total."""
    has_price = any("/" in column.unit for column in layout.value_columns)
    return layout.timezone is None and any(
        _SMARD_HEADER.fullmatch(layout.headers[column.index])
        and (
            "/" in column.unit
            or not has_price
            or _SMARD_RESOLUTION.fullmatch(layout.headers[column.index])
        )
        for column in layout.value_columns
    )


def _apply_aemo(layout: Layout, names: list[str]) -> Layout:
    columns = [ValueColumn(names.index("rrp"), "RRP", "AUD/MWh", is_public=True)]
    columns += [
        ValueColumn(index, "TOTALDEMAND", "MW", is_excluded=True)
        for index, name in enumerate(names)
        if name.replace(" ", "") == "totaldemand"
    ]
    return replace(
        layout,
        value_columns=tuple(columns),
        is_label_in_name=True,
        marker=Marker.END,
        is_timezone_certain=True,
        timezone=f"+{NEM_OFFSET_HOURS}:00",
    )


def _apply_smard(layout: Layout, default_decimal: str) -> Layout:
    # "∅" marks an average over zones. Columns in MWh are national totals, not sites.
    columns = tuple(
        replace(
            column,
            is_excluded=column.label.startswith("∅") or "/" not in column.unit,
            is_public=bool(_SMARD_HEADER.fullmatch(layout.headers[column.index])),
        )
        for column in layout.value_columns
    )
    return replace(
        layout,
        value_columns=columns,
        timezone="Europe/Berlin",
        # A private table may also name a column after a country.
        is_timezone_certain=any(map(_SMARD_RESOLUTION.fullmatch, layout.headers)),
        default_decimal=default_decimal,
    )


def _apply_entsoe(layout: Layout, names: list[str], timezone: str | None) -> Layout:
    # An export names the bidding zone in an empty column's header, in the price's, or in every row.
    bare_indices = [i for i, header in enumerate(layout.headers) if _ENTSOE_ZONE.fullmatch(header)]
    file_zone = layout.headers[bare_indices[0]] if bare_indices else ""
    described = [
        _describe_entsoe_column(column.index, layout.headers[column.index], file_zone)
        for column in layout.value_columns
        if "intraday" not in names[column.index]
    ]
    columns = [column for column in described if column.unit or column.is_public]
    if any(column.is_public and column.index not in bare_indices for column in columns):
        columns = [column for column in columns if column.index not in bare_indices]
    key_names = [name for name in _ENTSOE_KEY_NAMES if name in names]
    return replace(
        layout,
        value_columns=tuple(columns),
        name_indices=tuple(map(names.index, key_names)),
        is_label_in_name={"area", "area code"}.isdisjoint(names) or len(columns) > 1,
        unit_index=names.index("currency") if "currency" in names else None,
        unit_suffix="/MWh",
        timezone=timezone,
        is_timezone_certain=True,
        date_order="dmy",
        # These mark the main auction, which the older export does not label.
        omitted_names=("without sequence", "sequence 1", "sequence sequence 1", "1", "day-ahead"),
    )


def _describe_entsoe_column(index: int, header: str, file_zone: str) -> ValueColumn:
    zone = _ENTSOE_ZONE.search(header)
    label, unit = split_header(_ENTSOE_ZONE.sub("", header).strip(" -:/_"))
    is_excluded = bool(unit) and "/" not in unit
    quantity = " ".join(split_words(label.replace(unit, "")))
    is_price = not is_excluded and bool(re.fullmatch(r"(day ahead.*|prices?)?", quantity))
    if is_price:
        label = zone[0] if zone else file_zone or label
    elif zone:
        label = f"{zone[0]} {label}"
    unit = "" if unit.lower() == "currency/mwh" else unit
    return ValueColumn(index, label, unit, is_excluded=is_excluded, is_public=is_price)
