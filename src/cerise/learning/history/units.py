"""Units in files, and their conversion to the store's units: kW, and currency per MWh."""

import re
import unicodedata
from collections.abc import Iterable
from dataclasses import replace

from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind

# A load profile as a fraction of an unstated rated power.
PER_UNIT = "pu"

_KILO_FACTORS = {"W": 1e-3, "kW": 1.0, "MW": 1e3, "GW": 1e6}
_SPELLINGS = {
    unit.lower(): unit
    for prefix in ("", "k", "M", "G")
    for unit in (prefix + base for base in ("W", "Wh", "var", "varh", "VA", "VAh"))
} | {PER_UNIT: PER_UNIT}
_CURRENCY_CODES = "EUR AUD USD GBP CHF DKK NOK SEK PLN CZK HUF RON BGN UAH CAD NZD JPY"
# Spelling -> currency and the factor to that currency. "$" and "c" do not identify one.
_CURRENCIES = {code.lower(): (code, 1.0) for code in _CURRENCY_CODES.split()} | {
    "€": ("EUR", 1.0),
    "euro": ("EUR", 1.0),
    "£": ("GBP", 1.0),
    "ct": ("EUR", 0.01),
    "$": ("$", 1.0),
    "c": ("$", 0.01),
}
_PRICE_UNIT = re.compile(r"(.+?)(?:\s*/\s*|[_ ]per[_ ]|_)([km]wh)", re.IGNORECASE)
_VOLUME_UNIT = re.compile(r"[NSns]?m[3³]|M³|ft[3³]|(?i:[cm]cf)")
_BRACKETED_UNIT = re.compile(r"(.*?)\s*[\[(]([^\[\]()]*)[\])][^\[\]()]*")
# Labels and units of an amount for each unit of energy or power, such as `price_per_mwh`.
_RATIO = re.compile(
    r"(?i)(\w[_ ]per|(?<![^\W_])(prices?|\w*preis|prijs|prix|pris|costs?|kosten|lb?mp|rrp)"
    r"([_ ](in|cents?|ct|[oöø]re|pence|euro?|pro|je)){0,3})"
    r"[\W_]+[kmg]?wh?$|^(rate|tariff?)[\W_]+[kmg]?wh$"
)


def parse_unit(text: str) -> str | None:
    """Return the standard spelling of the unit `text`, or None if it is not a known unit."""
    text = unicodedata.normalize("NFKC", text).strip().lower().removesuffix(".")
    match = _PRICE_UNIT.fullmatch(text)
    if match is None or match[1] not in _CURRENCIES:
        return _SPELLINGS.get(text)
    currency, factor = _CURRENCIES[match[1]]
    return f"{currency if factor == 1 else match[1]}/{_SPELLINGS[match[2]]}"


def normalize_unit(text: str | None) -> str | None:
    """Like `parse_unit` for the option `unit`, but raise InputError if it is unknown."""
    if text is not None and parse_unit(text) is None:
        raise InputError(
            f"unit={text!r} is unknown; use W, kW, MW, Wh, kWh, MWh, pu, or a price unit "
            "such as EUR/MWh or ct/kWh"
        )
    return text and parse_unit(text)


def replace_currency(unit: str, words: Iterable[str]) -> str:
    """Return the price `unit`, in the currency that a header's `words` name if that is another."""
    spelling, energy_unit = unit.split("/")
    own = _CURRENCIES[spelling.lower()][0]
    named = [_CURRENCIES[word][0] for word in words if word in _CURRENCIES.keys() - {"c", "ct"}]
    is_same = not named or own in named or (own == "$" and named[0].endswith("D"))
    return unit if is_same else f"{named[0]}/{energy_unit}"


def split_header(header: str) -> tuple[str, str]:
    """Return the label and the unit of a column header such as `Site 7 [kWh]` or `load_kw`.

    The unit is empty if there is none. Unknown text in square brackets is kept as the unit.
    """
    label, unit = split_unit(header)
    is_denominator = classify_unit(unit) is SeriesKind.LOAD and _RATIO.search(f"{label} {unit}")
    return (header, "") if is_denominator else (label, unit)


def split_unit(header: str) -> tuple[str, str]:
    """Like `split_header`, but also return a unit that may be the denominator of a price."""
    if match := _BRACKETED_UNIT.fullmatch(header.replace("\uff08", "(").replace("\uff09", ")")):
        unit = parse_unit(re.sub(r"(?i)^ *in ", "", match[2])) or (
            match[2] if "[" in header or is_volume_unit(match[2]) else ""
        )
        if unit:
            return match[1] or header, unit
    for separator in re.finditer(r"^|[_ ]", header):
        unit = parse_unit(header[separator.end() :]) or ""
        # A single letter is more often part of a name, as in `plant_w`.
        if len(unit) > 1:
            return header[: separator.start()].removesuffix(" in") or header, unit
    return header, ""


def classify_unit(unit: str) -> SeriesKind:
    """Return the kind of series that `unit`, in its standard spelling, measures."""
    if not unit:
        return SeriesKind.UNKNOWN
    if unit == PER_UNIT or unit.removesuffix("h") in _KILO_FACTORS:
        return SeriesKind.LOAD
    return SeriesKind.PRICE if "/" in unit and parse_unit(unit) else SeriesKind.OTHER


def is_energy_unit(unit: str) -> bool:
    """Return whether `unit` is an energy per interval, as opposed to a rate."""
    return unit.endswith("h") and unit[:-1] in _KILO_FACTORS


def is_volume_unit(unit: str) -> bool:
    """Return whether `unit` is a volume, in which a gas meter counts."""
    return bool(_VOLUME_UNIT.fullmatch(unit))


def convert_to_rate(series: Series) -> Series:
    """Return a load as mean power in kW, and a price per MWh."""
    if series.unit == PER_UNIT and series.kind is SeriesKind.LOAD:
        return series
    if series.kind is SeriesKind.LOAD:
        unit, factor = "kW", _KILO_FACTORS[series.unit.removesuffix("h")]
        if is_energy_unit(series.unit):
            factor *= 3600 / series.interval_seconds
    elif series.kind is SeriesKind.PRICE:
        spelling, energy_unit = series.unit.split("/")
        currency, factor = _CURRENCIES[spelling.lower()]
        unit, factor = f"{currency}/MWh", factor * (1000 if energy_unit == "kWh" else 1)
    elif series.unit:
        raise InputError(
            f"the file does not show whether series {series.name!r} is a site's load or a price; "
            "name each series to import with --series (`cerise data inspect` lists them)"
        )
    else:
        raise InputError(
            f"series {series.name!r} has no unit; pass --unit (for example kW, kWh or EUR/MWh), "
            "or state its unit with --mapping FILE"
        )
    return replace(series, unit=unit, values=series.values * factor)
