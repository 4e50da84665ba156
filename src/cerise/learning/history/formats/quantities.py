"""The closed vocabulary of headers and register names, and the roles that it implies.

A label is *generic* if it has only words of this vocabulary, such as `Energy Import`. Generic
labels describe quantities of one meter. Any other label is free text, and may name a site.
"""

import functools
import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import NamedTuple

from cerise.learning.history.formats.numbers import CURRENCY_SIGNS
from cerise.learning.history.mappings import Column, Role
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.units import (
    classify_unit,
    is_energy_unit,
    is_volume_unit,
    parse_unit,
    replace_currency,
    split_header,
    split_unit,
)

ELECTRICITY = re.compile(r"(?i)electric|strom")
# Money, a percentage, or an identifier.
_ATTRIBUTE_CELL = re.compile(rf"[{CURRENCY_SIGNS}%]|^\d{{12,}}$")
IDENTIFIER_WORD = re.compile(r"ean|mpan|mprn|nmi|pod|cups|id|account|serial|number|nbr|nr")
_WORD_PATTERNS = {
    "consumption": r"consum\w*|usage|used?|import\w*|load|demand|delivered|offtake|purchased"
    r"|(strom|energie|netz)?(verbrauch|bezug)|verbruik|afname|levering|consommation|soutirage",
    "other_quantity": r"export\w*|generat\w+|produc(ed|tion|tie)|solar|pv|feed(in)?|inject\w+"
    r"|received|returned|surplus|sold|\w*(einspeis|eingespeis|erzeug)\w*|teruglevering|forecast|prognose"
    r"|reactive|apparent|blind\w+|gas|cumulative|(zähler|meter)stand|self|eigenverbrauch"
    r"|(pien)?tuotanto|produksjon|produzione|producción|produção|produkcja|výroba|termelés|tootmine"
    r"|opwek\w*|immissione|excedentes?|(strom|energie|solar|pv)produktion|photovoltai[ck]s?"
    r"|(erd)?gas(verbrauch|bezug|menge)?|rück(liefer|speis)\w+|überschuss\w*",
    "money": r"costs?|prices?|charges?|eur|usd|gbp|aud|kosten|preis|prijs|prix|pris|lb?mp|rrp",
    "attribute": r"amount|bill|tax|vat|betrag"
    rf"|{IDENTIFIER_WORD.pattern}|code|duration|dauer|length|minutes?"
    r"|seconds|hour|month|year|weekday|temp|temperature?|humidity|voltage|volts|current|amps"
    r"|frequency|factor|multiplier|quality|status|flag|version|co2e?|carbon|emissions?",
    "tariff": r"day|night|(off|on)?peak|shoulder|controlled|[hn]t|tag|nacht|dag|dal|normaal"
    r"|(hoch|nieder|einheits)tarif|(dal|normaal|piek)tarief",
    "total": r"total|net|sum|summe|(ins)?gesamt",
    "neutral": r"energy|energie|power|leistung|electric(ity)?|active|real|grid|meter|register"
    r"|reading|read|value|wert|interval|period|natural|actual"
    r"|average|avg|mean|mittelwert|from|to|in|of|off|on",
    "volume": r"volume|quantity|menge",
    "extreme": r"max|maximum|min|minimum|maximalwert|minimalwert",
    "estimate": r"estimated",
    "rate": r"rate|tariff?|tarief",
}
_WORD = re.compile("|".join(f"(?P<{name}>{words})" for name, words in _WORD_PATTERNS.items()))
# Phrases and codes in a label, with words of the same meaning.
_PHRASES = {
    re.compile(pattern, re.IGNORECASE): words
    for pattern, words in {
        r"(?<![\w.])(1-\d:)?1\.(8|29)\.0(?![\w.])": "import total",
        r"(?<![\w.])(1-\d:)?1\.(8|29)\.\d(?![\w.])": "import peak",
        r"(?<![\w.])(1-\d:)?[2-8]\.(8|29)\.\d(?![\w.])": "export",
        r"(?<![\w.])1-\d:[2-8]\.\d+\.\d+": "export",
        r"(?<![a-z])((delivered|supplied)[ _])?(in)?to[ _]?(the[ _])?grid(?![a-z])": "export",
        r"gesamt(?=verbrauch|bezug|summe)|grand[ _]total": "total",
        r"(?<![a-z])(mid|semi|partial|super|critical)[-_ ]?(off[-_ ]?)?peak": "peak",
        r"(?<![a-z])week(day|end)(?=[ _](usage|consumption|import|energy))": "peak",
        r"\bA\+(?!\w)": "import",
        r"\b(A-|R[-+])(?!\s*\w)": "export",
        r"(?<![a-z])(low|high|normal|standard|laag|hoog)[ _](tariff?|tarief|rate)": "peak",
        # The number in `Electricity 2 (night)` is a tariff's, unlike in `Meter 2 (night)`.
        r"electricity[ _]?\d(?=\D*(peak|day|night))": "electricity",
        r"(?<![a-z])(tariff?|tarief|rate)[ _]?\d(?!\d)": "peak",
        r"(import|consumption|usage|verbruik|bezug)[ _]T[1-4](?!\d)": "import peak",
    }.items()
}
_NEM12_SUFFIXES = {r"E\d": "import peak", r"[BKQ]\d": "export"}


class Label(NamedTuple):
    """The classes of `_WORD_PATTERNS` that a label's words have."""

    classes: frozenset[str]
    # The words that have no class.
    name: str

    @property
    def is_generic(self) -> bool:
        return not self.name

    @property
    def is_register(self) -> bool:
        return self.is_generic and bool(self.classes & {"consumption", "other_quantity", "tariff"})


class _Rank(NamedTuple):
    """The reasons for a generic column to be the load, in order of weight."""

    is_mean: bool = False
    is_energy: bool = False
    is_consumption: bool = False
    is_whole: bool = False
    is_measured: bool = False
    is_plain: bool = False


def _separate_words(text: str) -> str:
    return re.sub(r"(?<=[a-z])((?<!\bk)(?=[A-Z])|-(?=[a-zA-Z]))", " ", text)


def split_words(header: str) -> list[str]:
    """Return the lower-case words of `header`, which may be in snake case or camel case."""
    return re.findall(r"[^\W_]+", _separate_words(header).lower())


@functools.lru_cache(maxsize=4096)
def parse_label(text: str) -> Label:
    text = _separate_words(text)
    for pattern, words in _PHRASES.items():
        text = pattern.sub(f" {words} ", text)
    matches = {word: _WORD.fullmatch(word) for word in split_words(text) if not parse_unit(word)}
    return Label(
        frozenset(str(match.lastgroup) for match in matches.values() if match),
        " ".join(word for word, match in matches.items() if not match),
    )


def parse_register(text: str) -> Label:
    """Return the label of a cell that names a register in words or by its code."""
    meanings = (words for code, words in _NEM12_SUFFIXES.items() if re.fullmatch(code, text))
    return parse_label(next(meanings, text))


def classify_columns(
    samples: Sequence[tuple[str, Sequence[str]]],
    default_unit: str,
    has_name_column: bool,
    known_names: Collection[str],
) -> tuple[list[Column], list[bool]]:
    """Propose a meaning for each (header, first cells), and say whether it has another one."""
    columns = [Column("ignored", *split_header(header)) for header, _ in samples]
    units = {column.unit for column in columns}
    for column, (header, cells) in zip(columns, samples, strict=True):
        name, unit = split_unit(header)
        # `Fisher-Price [kWh]` has the form of a price per kWh, but its neighbour's unit.
        is_site = header.endswith(("]", ")")) and unit in units and parse_label(name).name
        if is_site and header not in known_names:
            column.series, column.unit = name, unit
        column.role = _choose_role(column, cells, default_unit, len(columns) == 1)
    _ignore_gas(columns)
    if not default_unit:
        _ignore_attributes(columns)
    labels = [str(column.series) for column in columns]
    doubts = _settle_roles(columns, default_unit, has_name_column)
    for index in _replace_idle_loads(columns, [cells for _, cells in samples]):
        doubts[index] = True
    # A site's register that is a series of its own is not added to the others.
    pairs = [
        (x, label) for x, label in zip(columns, labels, strict=True) if parse_label(label).name
    ]
    unsummed_names = {column.series for column, label in pairs if label in known_names}
    for column, label in pairs:
        column.series = label if column.series in unsummed_names else column.series
    return columns, doubts


def _settle_roles(
    columns: Sequence[Column], default_unit: str, has_name_column: bool
) -> list[bool]:
    """Choose among the possible loads, and return which columns need a decision."""
    roles = [column.role for column in columns]
    has_free_text = any(_get_label(each).name for each in columns if each.role != "ignored")
    value_count = sum(classify_unit(each.unit) is not SeriesKind.OTHER for each in columns)
    has_volume = _select_prices(columns)
    is_ambiguous = _select_loads([each for each in columns if each.role == "load"], has_name_column)
    is_ambiguous |= roles.count("price") > 1 or (has_free_text and value_count > 1)
    doubts = []
    for column, role in zip(columns, roles, strict=True):
        label = _get_label(column)
        may_be_site = has_free_text and (label.name or "total" not in label.classes)
        is_candidate = role != "ignored" and (column.role != "ignored" or bool(may_be_site))
        is_open = (is_ambiguous and is_candidate) or (has_volume and "volume" in label.classes)
        doubts.append(_check_label(column, default_unit) or is_open)
    return doubts


def _replace_idle_loads(columns: Sequence[Column], samples: Sequence[Sequence[str]]) -> list[int]:
    """If all loads are zero beside an unexplained consumption, propose that one and return it."""
    has_readings = [any(re.search("[1-9]", cell) for cell in cells) for cells in samples]
    loads = [index for index, column in enumerate(columns) if column.role == "load"]
    if not loads or any(has_readings[index] for index in loads):
        return []
    for index, column in enumerate(columns):
        label = _get_label(column)
        is_unexplained = label.name and label.classes - {"neutral", "tariff"} == {"consumption"}
        if is_unexplained and has_readings[index] and column.unit == columns[loads[0]].unit:
            if len(loads) > 1 and len({columns[each].series for each in loads}) == 1:
                column.series = columns[loads[0]].series
            column.role = "load"
            return [index]
    return []


def _get_label(column: Column) -> Label:
    return parse_label(column.series or "")


def _choose_role(column: Column, cells: Sequence[str], default_unit: str, is_alone: bool) -> Role:
    """Return what the column's unit and cells, and its label if that is generic, allow it to be."""
    label, kind = _get_label(column), classify_unit(column.unit)
    classes = label.classes if label.is_generic else frozenset()
    is_money = "money" in classes
    if kind is SeriesKind.UNKNOWN and classify_unit(default_unit) is SeriesKind.PRICE:
        is_other = classes & {"attribute", "consumption", "other_quantity"}
        return "ignored" if is_other and not (is_alone or is_money) else "price"
    if kind is SeriesKind.PRICE or (is_alone and is_money and not column.unit + default_unit):
        return "price"
    is_other = classes & {"other_quantity", *(() if column.unit else ("attribute", "money"))}
    has_attributes = cells and all(map(_ATTRIBUTE_CELL.search, cells))
    return "ignored" if kind is SeriesKind.OTHER or is_other or has_attributes else "load"


def _ignore_gas(columns: Sequence[Column]) -> None:
    """A gas meter reports each interval as a `Volume` and as `Energy`, and names no commodity."""
    plain = [
        column
        for column in columns
        if (label := _get_label(column)).is_generic
        and not ("other_quantity" in label.classes or ELECTRICITY.search(column.series or ""))
    ]
    if any(is_volume_unit(column.unit) for column in plain):
        for column in plain:
            column.role = "ignored" if column.role == "load" else column.role


def _ignore_attributes(columns: Sequence[Column]) -> None:
    """Beside a load with a generic label and a unit, free text without a unit is no load."""
    loads = [each for each in columns if each.role == "load"]
    best, _, _ = _rank_columns([x for x in loads if x.unit and _get_label(x).is_generic])
    for column in loads if best.is_mean and best.is_plain else ():
        column.role = "load" if column.unit or _get_label(column).is_generic else "ignored"


def _select_prices(columns: Sequence[Column]) -> bool:
    """Ignore attributes such as `node_id`. Return whether a column may be the traded volume."""
    prices = [each for each in columns if each.role == "price"]
    attributes = [each for each in prices if _is_attribute(each)]
    volumes = [x for x in columns if x.role == "load" and _get_label(x).classes == {"volume"}]
    for column in attributes + volumes if len(attributes) < len(prices) else ():
        column.role = "ignored"
    return bool(prices and volumes)


def _is_attribute(column: Column) -> bool:
    classes = _get_label(column).classes
    return not column.unit and "attribute" in classes and "money" not in classes


def _check_label(column: Column, default_unit: str) -> bool:
    """Return whether a label contradicts its role or `default_unit`. Adopt its currency if so."""
    text, takes_default = column.series or "", bool(default_unit) and not column.unit
    classes = parse_label(text).classes
    if column.role == "price" and takes_default:
        unit = replace_currency(default_unit, split_words(text) + re.findall("[€£]", text))
        column.unit = "" if unit == default_unit else unit
        return bool(column.unit)
    is_money = takes_default and "money" in classes
    return column.role == "load" and (is_money or "other_quantity" in classes)


def _select_loads(columns: Sequence[Column], has_name_column: bool) -> bool:
    """Ignore all but the likeliest loads. Return whether that took a ranking."""
    best, loads, is_sum = _rank_columns([each for each in columns if _get_label(each).is_generic])
    meters = [("consumption", loads)] if is_sum else [(str(x.series), [x]) for x in loads[:1]]
    sites = _list_sites(columns)
    if sites and (not best.is_mean or (len(sites) > 1 and not best.is_plain)):
        meters = sites[:1] if has_name_column else sites
    for column in columns:
        column.role = "ignored"
    for series, terms in meters:
        for column in terms:
            column.role, column.series = "load", series
    return sum(len(terms) for _, terms in meters) < len(columns)


def _rank_columns(columns: Sequence[Column]) -> tuple[_Rank, list[Column], bool]:
    """Return the best rank among one meter's `columns`, those of it, and whether they add up."""
    tariff_count = sum("tariff" in _get_label(column).classes for column in columns)

    def rank_column(column: Column) -> _Rank:
        classes = _get_label(column).classes
        is_whole = "tariff" not in classes
        return _Rank(
            # Without an off-peak register, a peak is a maximum.
            "extreme" not in classes and classes != {"rate"} and (is_whole or tariff_count > 1),
            is_energy_unit(column.unit),
            "consumption" in classes,
            is_whole,
            "estimate" not in classes or not is_whole,
            "total" not in classes,
        )

    best = max(map(rank_column, columns), default=_Rank())
    loads = [column for column in columns if rank_column(column) == best]
    return best, loads, len(loads) > 1 and not best.is_whole and len({x.unit for x in loads}) == 1


def _list_sites(columns: Sequence[Column]) -> list[tuple[str, list[Column]]]:
    """Return the series and columns of each site, whose labels have the same free text.

    A column is none if, unlike its neighbours, it lacks a unit or names generation or an attribute.
    """
    has_unit = any(column.unit for column in columns)
    candidates = [
        column
        for column in columns
        if not ("other_quantity" in _get_label(column).classes or _is_attribute(column))
    ]
    columns_by_name: dict[str, list[Column]] = defaultdict(list)
    for column in candidates or columns:
        if (name := _get_label(column).name) and bool(column.unit) == has_unit:
            columns_by_name[name].append(column)
    sites = []
    for name, group in columns_by_name.items():
        _, loads, is_sum = _rank_columns(group)
        if is_sum:
            words = re.findall(r"[^\W_]+", str(loads[0].series))
            sites.append((" ".join(x for x in words if x.lower() in name.split()) or name, loads))
        else:
            unit_by_label = {each.series: each.unit for each in loads[::-1]}
            sites += [(str(x.series), [x]) for x in loads if x.unit == unit_by_label[x.series]]
    return sites
