"""Decides from the words of headers and register names which readings are a site's load.

A label is *generic* if it has only words of this vocabulary, such as `Energy Import`. Generic
labels describe quantities of one meter, and any other label may be the name of a site.
"""

import functools
import re
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from cerise.learning.history.series import SeriesKind
from cerise.learning.history.units import is_energy_unit, parse_unit

# A table with more unexplained columns than this has one column for each site.
_MAX_ATTRIBUTE_COUNT = 8
_MONEY_WORDS = r"costs?|prices?|charges?|eur|usd|gbp|aud|kosten|preis|prijs|prix|pris|lb?mp|rrp"
_WORD_PATTERNS = {
    "consumption": r"consum\w*|usage|used?|import\w*|load|demand|delivered|offtake|purchased"
    r"|(strom|energie|netz)?(verbrauch|bezug)|verbruik|afname|levering|consommation|soutirage",
    "other_quantity": r"export\w*|generat\w+|produc(ed|tion|tie)|solar|pv|feed(in)?|inject\w+"
    r"|received|returned|surplus|sold|\w*(einspeisung|erzeugung)|teruglevering|forecast|prognose"
    r"|reactive|apparent|blind\w+|gas|cumulative|(zähler|meter)stand|self|eigenverbrauch"
    r"|(pien)?tuotanto|produksjon|produzione|producción|produção|produkcja|výroba|termelés|tootmine"
    r"|opwek\w*|immissione|excedentes?|(strom|energie|solar|pv)produktion|photovoltai[ck]s?"
    r"|(erd)?gas(verbrauch|bezug|menge)?",
    "attribute": rf"{_MONEY_WORDS}|amount|bill|tax|vat|betrag|nbr|nr"
    r"|ean|mpan|mprn|nmi|pod|cups|id|account|serial|number|code|duration|dauer|length|minutes?"
    r"|seconds|hour|month|year|weekday|temp|temperature?|humidity|voltage|volts|current|amps"
    r"|frequency|factor|multiplier|quality|status|flag|version|co2e?|carbon|emissions?",
    "tariff": r"day|night|(off|on)?peak|shoulder|controlled|[hn]t|tag|nacht|dag|dal|normaal"
    r"|(hoch|nieder)tarif|(dal|normaal|piek)tarief",
    "total": r"total|net|sum|summe|(ins)?gesamt",
    "neutral": r"energy|energie|power|leistung|electric(ity)?|active|real|grid|meter|register"
    r"|reading|read|value|wert|volume|quantity|menge|interval|period|rate|tariff?|tarief|natural|actual"
    r"|average|avg|mean|max|maximum|min|minimum|estimated|from|to|in|of|off|on",
}
# After a number, `min` is a duration.
_EXTREME = re.compile(r"\b(max|maximum|(?<!\d )min|minimum|maximalwert|minimalwert)\b")
_MEAN = re.compile(r"\b(average|avg|mean|mittelwert)\b")
_POWER = re.compile(r"\b(power|leistung)\b")
_NON_PRICE_CLASSES = {"attribute", "consumption", "other_quantity"}
_WORD = re.compile("|".join(f"(?P<{name}>{words})" for name, words in _WORD_PATTERNS.items()))
# Phrases and codes in a label, with words of the same meaning.
_PHRASES = {
    re.compile(pattern, re.IGNORECASE): words
    for pattern, words in {
        r"(?<![\w.])(1-\d:)?1\.(8|29)\.0(?![\w.])": "import total",
        r"(?<![\w.])(1-\d:)?1\.(8|29)\.\d(?![\w.])": "import peak",
        r"(?<![\w.])(1-\d:)?[2-8]\.(8|29)\.\d(?![\w.])": "export",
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


def split_words(header: str) -> list[str]:
    """Return the lower-case words of `header`, which may be in snake case or camel case."""
    return re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?<!\bk)(?=[A-Z])", " ", header).lower())


@functools.lru_cache(maxsize=4096)
def parse_label(text: str) -> Label:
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


def classify_prices(columns: Sequence[tuple[str, str]]) -> list[SeriesKind]:
    """Classify the columns, as (label, unit), given that those without a unit get a price unit."""
    kinds = [SeriesKind.PRICE if unit or len(columns) == 1 else None for _, unit in columns]
    names_money = {
        index: any(re.fullmatch(_MONEY_WORDS, word) for word in split_words(columns[index][0]))
        for index, kind in enumerate(kinds)
        if kind is None
    }
    for index, is_money in names_money.items():
        if not is_money and parse_label(columns[index][0]).classes & _NON_PRICE_CLASSES:
            kinds[index] = SeriesKind.OTHER
    # Either one column remains, or the table has one column of the same sort for each zone.
    is_uniform = SeriesKind.OTHER not in kinds and len(set(names_money.values())) == 1
    is_known = kinds.count(None) == 1 or is_uniform
    return [kind or (SeriesKind.PRICE if is_known else SeriesKind.UNKNOWN) for kind in kinds]


def _find_extremes(columns: Sequence[tuple[str, str]]) -> set[int]:
    """Return the indexes of the maxima and minima of a load that another column clearly has."""
    tariff_count = sum("tariff" in parse_label(text).classes for text, _ in columns)
    has_units = any(unit for _, unit in columns)
    extreme_names, peak_names, load_names, has_consumption = {}, {}, set(), False
    for index, (text, unit) in enumerate(columns):
        label, words = parse_label(text), " ".join(split_words(text))
        name = _MEAN.sub("", _EXTREME.sub("", label.name)).strip()
        is_consumption = "consumption" in label.classes
        if _EXTREME.search(words):
            extreme_names[index] = name
        elif "peak" in words.split() and tariff_count == 1 and not is_energy_unit(unit):
            peak_names[index] = name
        elif has_units and not unit:
            continue
        elif label.classes.isdisjoint({"attribute", "other_quantity"}) and (
            is_consumption or _POWER.search(words) or (unit and _MEAN.search(words))
        ):
            load_names.add(name)
            has_consumption |= is_consumption
    indices = {i for i, name in (extreme_names | peak_names).items() if name in load_names}
    return indices | {i for i, name in extreme_names.items() if has_consumption and not name}


def classify_columns(
    columns: Sequence[tuple[str, str]], has_site_column: bool
) -> tuple[list[SeriesKind], list[int]]:
    """Classify the columns, as (label, unit), whose unit is that of a load or is not stated.

    Return their kinds, and the indexes of the columns that are tariff registers of one meter.
    """
    kinds = [SeriesKind.OTHER] * len(columns)
    labels = [parse_label(text) for text, _ in columns]
    extreme_indices = _find_extremes(columns)
    generic, named = [], []
    for index, label in enumerate(labels):
        if "other_quantity" in label.classes or index in extreme_indices:
            continue
        if not label.is_generic:
            named.append(index)
        elif "attribute" not in label.classes or columns[index][1]:
            generic.append(index)
        elif len(columns) == 1:
            kinds[index] = SeriesKind.UNKNOWN

    def rank_column(index: int) -> tuple[bool, ...]:
        classes, unit = labels[index].classes, columns[index][1]
        is_whole = "tariff" not in classes
        is_measured = "estimated" not in split_words(columns[index][0]) or not is_whole
        is_consumption = "consumption" in classes
        return is_energy_unit(unit), is_consumption, is_whole, is_measured, "total" not in classes

    best_rank = max(map(rank_column, generic), default=())
    best = [index for index in generic if rank_column(index) == best_rank]
    if len(named) > 1 and len(best) == 1 and labels[best[0]].classes & {"total", "tariff"}:
        # The sum of the sites' columns, or the day of the month.
        best = []
    is_sum = all("tariff" in labels[index].classes for index in best)
    is_sum = is_sum and len(best) > 1 and len({columns[index][1] for index in best}) == 1
    for index in best:
        kinds[index] = SeriesKind.LOAD if is_sum or len(best) == 1 else SeriesKind.UNKNOWN
    may_be_attributes = 1 < len(named) <= _MAX_ATTRIBUTE_COUNT and (
        has_site_column or any("attribute" in label.classes for label in labels)
    )
    has_stated_load = any(columns[index][1] for index in named)
    tariff_counts = Counter(labels[i].name for i in named if "tariff" in labels[i].classes)
    has_tariff = any("tariff" in labels[index].classes for index in best)
    for index in named:
        classes, unit = labels[index].classes, columns[index][1]
        if labels[index].name == "produktion" and "consumption" not in classes and not best:
            # The word means generation, or a factory's production hall.
            kinds[index] = SeriesKind.UNKNOWN
        elif tariff_counts[labels[index].name] > 1:
            # As separate sites, the registers of one meter would spend several privacy budgets.
            kinds[index] = SeriesKind.UNKNOWN
        elif unit:
            is_known = not best or ("consumption" in classes and not has_tariff)
            kinds[index] = SeriesKind.LOAD if is_known else SeriesKind.UNKNOWN
        elif not best and not (has_stated_load and "attribute" in classes):
            kinds[index] = SeriesKind.UNKNOWN if may_be_attributes else SeriesKind.LOAD
    return kinds, best if is_sum else []
