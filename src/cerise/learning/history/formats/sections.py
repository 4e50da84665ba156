"""Reads title rows, whose period may change while their meter and quantity may not."""

import re
from collections.abc import Iterable, Sequence

_WEEKDAY = (
    r"(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?"
    r"|(mon|diens|donners|frei|sams|sonn)tag|mittwoch|mo|di|mi|do|fr|sa|so"
)
_MONTH = (
    r"jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?"
    r"|oct(ober)?|nov(ember)?|dec(ember)?"
    r"|januar|jänner|februar|märz?|mai|ju[nl]i|okt(ober)?|dez(ember)?"
)
_PERIOD_WORD = (
    r"page|seite|week|woche|kw|quarter|quartal|month|monat|year|jahr|days?|tage?|date|datum"
)
# After these, a number may be a day or a year. After any other word it may be a part of a name.
_DATE_PREFIX = (
    rf"^|[,;:(]|\b({_WEEKDAY}|from|to|until|for|on|of|vo[mn]|bis|am|für|period|zeitraum"
    r"|generated|created|exported|erstellt)\b\W?|\s[-\u2013]"
)
_DAY, _MONTH_NUMBER, _YEAR = r"([0-2]?\d|3[01])", r"(0?[1-9]|1[0-2])", r"(19|20)\d\d"
_ORDINAL = r"(st|nd|rd|th|\.)"
_FIRST_DAY = rf"({_DAY}\.? ?([-\u2013]|to|bis) ?)?"
_YEAR_SUFFIX = rf"(\W{{1,3}}{_YEAR}\b)?"
_NAMED_MONTH = rf"[ -]?(of )?({_MONTH})\b(-\d\d\b)?{_YEAR_SUFFIX}"
_TIME = r"\d\d?:\d\d(:\d\d(\.\d+)?)?(z| ?[-+]\d\d:?\d\d)?"
_NUMBER = r"\d{1,12}([.,']\d{1,9}){0,4}"
_TOTAL_WORD = (
    r"total|sum|summe|gesamt\w*|max\w*|min(im\w+)?|average|mittel\w*|peak|anzahl|count|rows|zeilen"
    r"|values|werte|records|[kmg]?wh|[kmg]w"
)
# The number after such a label names the meter, even if it looks like a date.
_IDENTIFIER = (
    r"(\b(meter|site|nmi|mpan|ean|customer|account|zähler|register|channel|id|no|nr)|number|nummer)"
    r"(\W{1,3}(id|no|nr|number|nummer))?\W{1,3}[\w./-]+"
)
# Only what is recognized as a date, time, period or total. Every other number is kept.
_VARIABLE_PARTS = (
    rf"(?<!\d){_YEAR}[-./]{_MONTH_NUMBER}([-./]{_DAY}([t_]\d\d(:?\d\d){{0,2}}(\.\d+)?z?)?)?(?!\d)",
    rf"(?<!\d){_YEAR}(0[1-9]|1[0-2])[0-3]\d([t_-]\d{{4}}(\d\d)?z?)?(?!\d)",
    rf"(?<!\d){_DAY}[-./]{_DAY}[-./]({_YEAR}|\d\d)(?!\d)",
    rf"(?<!\d){_MONTH_NUMBER}[-./]{_YEAR}(?!\d)",
    rf"(?<![\d.]){_DAY}\.{_MONTH_NUMBER}\.(?!\d)",
    rf"(?<!\d){_TIME}(?!\d)",
    rf"\b{_FIRST_DAY}{_DAY}({_ORDINAL}|(?=-)){_NAMED_MONTH}",
    rf"({_DATE_PREFIX}) ?({_FIRST_DAY}{_DAY}{_NAMED_MONTH}|{_YEAR}\b(?![-./]?\d))",
    rf"\b({_MONTH})\b(\.? {_DAY}{_ORDINAL}?(-{_DAY})?\b(?![:.]\d))?{_YEAR_SUFFIX}",
    rf"\b(q[1-4]|[kc]?w\d\d?)\b{_YEAR_SUFFIX}",
    rf"\b({_PERIOD_WORD})\W{{1,3}}\d{{1,4}}(( of | von |/)\d{{1,4}})?\b(?![-./:,]\d){_YEAR_SUFFIX}",
    rf"\b({_WEEKDAY}|[ap]m|ces?t|mes?z)\b",
    rf"\b({_TOTAL_WORD})\b[^\d:;=]{{0,20}}[:;=] ?-?{_NUMBER}(?![\d:/-])",
    rf"\b{_NUMBER}(?= ?([kmg]?wh|days|tage|rows|values|werte)\b)",
    rf"\b\d{{1,12}}[.,]{_NUMBER}(?= ?([kmg]?w\b|%|€|eur\b))|[:;=] ?-?\d{{1,12}}[.,]\d+(?=;|$)",
)
_VARIABLE_PART = re.compile("|".join([f"(?P<identifier>{_IDENTIFIER})", *_VARIABLE_PARTS]))
# It stands for each variable part. A title's own `#` is a number sign.
_MASK = "\0"
# In `Generated on 2 June`, the word states no quantity.
_CREATION_WORD = re.compile(
    r"(?i)\b(generated|exported|export(?=\W?dat(e|um)))\W*(on|at|by|\d|dat)"
)


def mask_title(cells: Iterable[str]) -> str:
    """Return the text of a row with a placeholder for each date, time, period and total."""
    text = " ".join("; ".join(filter(None, map(str.strip, cells))).lower().split())
    return _VARIABLE_PART.sub(lambda match: match["identifier"] or _MASK, text)


def is_period_title(cells: Sequence[str]) -> bool:
    """Return whether a row only names a day or another period, as `Monday, 2 June` does."""
    text = " ".join(cells).lower()
    if not re.search(r"[^\W\d]{2}|^\d+([-./])\d+\1\d+ *$", text) or re.search(r"\d:\d\d", text):
        return False
    return not re.search(r"\w", re.sub(rf"\b({_PERIOD_WORD})\b", "", mask_title(cells)))


def list_title_values(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the value of each title such as `Unit: kWh`, and the last cell of any other."""
    return [re.split("[:=]", [*filter(None, row)][-1])[-1] for row in titles]


def list_title_phrases(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the text of each of `titles`, without the words that say when it was created."""
    return [_CREATION_WORD.sub("", " ".join(row)) for row in titles]


def list_title_words(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the sorted words of the rows `titles` that do not depend on the period."""
    words = set()
    for row in titles:
        # A number belongs to the word before it, since a set of words has no order.
        text = re.sub(rf"(?<=\w)[^\w{_MASK}]{{1,4}}(?=\d)", "_", mask_title(row))
        words |= {*re.findall(r"\w+(?:[-+](?![^\s;]))?", text)}
    return sorted(words)
