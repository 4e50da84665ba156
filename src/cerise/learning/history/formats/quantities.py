"""Decides from the words of headers and register names which readings are a site's load.

A label is *generic* if it has only words of this vocabulary, such as `Energy Import`. Generic
labels describe quantities of one meter, and any other label may be the name of a site.
"""

import functools
import re
from collections.abc import Sequence
from typing import NamedTuple

from cerise.learning.history.series import SeriesKind
from cerise.learning.history.units import is_energy_unit, parse_unit

# A table with more unexplained columns than this has one column for each site.
_MAX_ATTRIBUTE_COUNT = 8
_WORD_PATTERNS = {
    "consumption": r"consum\w*|usage|used?|import\w*|load|demand|delivered|offtake|purchased"
    r"|(strom|energie|netz)?(verbrauch|bezug)|verbruik|afname|levering|consommation|soutirage",
    "other_quantity": r"export\w*|generat\w+|produc(ed|tion|tie)|solar|pv|feed(in)?|inject\w+"
    r"|received|returned|surplus|sold|\w*(einspeisung|erzeugung)|teruglevering|forecast|prognose"
    r"|reactive|apparent|blind\w+|gas|cumulative|(zähler|meter)stand|self|eigenverbrauch",
    "attribute": r"costs?|price|amount|charges?|bill|tax|vat|eur|usd|gbp|aud|kosten|preis|betrag"
    r"|ean|mpan|mprn|nmi|pod|cups|id|account|serial|number|code|duration|dauer|length|minutes?"
    r"|seconds|hour|month|year|weekday|temp|temperature?|humidity|voltage|volts|current|amps"
    r"|frequency|factor|multiplier|quality|status|flag|version|co2e?|carbon|emissions?",
    "tariff": r"day|night|(off|on)?peak|shoulder|controlled|[hn]t|tag|nacht|dag|dal|normaal",
    "total": r"total|net|sum|summe|gesamt",
    "neutral": r"energy|energie|power|leistung|electric(ity)?|active|real|grid|meter|register"
    r"|reading|read|value|wert|volume|quantity|menge|interval|period|rate|tariff|natural|actual"
    r"|average|avg|mean|max|maximum|min|minimum|estimated|from|to|in|of|off|on",
}
_WORD = re.compile("|".join(f"(?P<{name}>{words})" for name, words in _WORD_PATTERNS.items()))
# OBIS codes and NEM12 suffixes.
_REGISTER_CODES = {
    r"(1-\d:)?1\.(8|29)\.0": "import total",
    r"(1-\d:)?1\.(8|29)\.\d|E\d": "import peak",
    r"(1-\d:)?[2-8]\.(8|29)\.\d|[BKQ]\d": "export",
}


class Label(NamedTuple):
    """The classes of `_WORD_PATTERNS` that a label's words have, and whether every word has one."""

    classes: frozenset[str]
    is_generic: bool

    @property
    def is_register(self) -> bool:
        return self.is_generic and bool(self.classes & {"consumption", "other_quantity", "tariff"})


def split_words(header: str) -> list[str]:
    """Return the lower-case words of `header`, which may be in snake case or camel case."""
    return re.findall(r"[^\W_]+", re.sub(r"(?<=[a-z])(?<!\bk)(?=[A-Z])", " ", header).lower())


@functools.lru_cache(maxsize=4096)
def parse_label(text: str) -> Label:
    matches = [_WORD.fullmatch(word) for word in split_words(text) if not parse_unit(word)]
    return Label(frozenset(str(match.lastgroup) for match in matches if match), all(matches))


def parse_register(text: str) -> Label:
    """Return the label of a cell that names a register in words or by its code."""
    meanings = (words for code, words in _REGISTER_CODES.items() if re.fullmatch(code, text))
    return parse_label(next(meanings, text))


def classify_columns(
    columns: Sequence[tuple[str, str]], has_site_column: bool
) -> tuple[list[SeriesKind], list[int]]:
    """Classify the columns, as (label, unit), whose unit is that of a load or is not stated.

    Return their kinds, and the indexes of the columns that are tariff registers of one meter.
    """
    kinds = [SeriesKind.OTHER] * len(columns)
    labels = [parse_label(text) for text, _ in columns]
    generic, named = [], []
    for index, label in enumerate(labels):
        if "other_quantity" in label.classes:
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
        return is_energy_unit(unit), "consumption" in classes, is_whole, "total" not in classes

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
    for index in named:
        classes, unit = labels[index].classes, columns[index][1]
        if unit:
            is_known = not best or "consumption" in classes
            kinds[index] = SeriesKind.LOAD if is_known else SeriesKind.UNKNOWN
        elif not best and not (has_stated_load and "attribute" in classes):
            kinds[index] = SeriesKind.UNKNOWN if may_be_attributes else SeriesKind.LOAD
    return kinds, best if is_sum else []
