"""Reads title rows, whose period may change while their meter and quantity may not."""

import re
from collections.abc import Iterable, Sequence

_CALENDAR_WORD = (
    r"(mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?"
    r"|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?"
    r"|oct(ober)?|nov(ember)?|dec(ember)?|(mon|diens|donners|frei|sams|sonn)tag|mittwoch"
    r"|mo|di|mi|do|fr|sa|so|januar|jänner|februar|märz?|mai|ju[nl]i|okt(ober)?|dez(ember)?"
)
_VARIABLE_PART = re.compile(
    r"(?<!\d)(19|20)\d\d-?\d\d-?\d\d([t_-][\d:]+z?)?(?!\d)|\b\d+[.,]\d+\b|\b\d+(?= ?[km]?wh\b)"
    r"|(?P<identifier>\b(meter|site|nmi|mpan|ean|customer|account|zähler|register|channel)"
    r"(\W+(id|no|number))?\W+\w+|\b\d{5,})"
    rf"|\b\d+(st|nd|rd|th)?\b|\b({_CALENDAR_WORD}|q[1-4]|[kc]?w\d\d?|[ap]m|ces?t|mes?z)\b"
)
_PERIOD_WORD = r"page|seite|week|woche|kw|quarter|quartal|month|monat|days?|tage?|date|datum"
# The number in `Hall 2`, as opposed to those in `week 2`, `from 2 May` and `rows: 96`.
_NAME_NUMBER = re.compile(
    rf"\b(?!({_PERIOD_WORD}|{_CALENDAR_WORD}|of|von)\b)([^\W\d]+) (\d{{1,3}})(?= *$|, | - |\))"
)


def mask_title(cells: Iterable[str]) -> str:
    """Return the text of a row with `#` for each number and each name of a month or weekday."""
    text = " ".join(" ".join(cells).lower().split())
    return _VARIABLE_PART.sub(lambda match: match["identifier"] or "#", text)


def is_period_title(cells: Sequence[str]) -> bool:
    """Return whether a row only names a day or another period, as `Monday, 2 June` does."""
    text = " ".join(cells).lower()
    if not re.search(r"[^\W\d]{2}|^\d+([-./])\d+\1\d+ *$", text) or re.search(r"\d:\d\d", text):
        return False
    return not re.search(r"\w", re.sub(rf"\b({_PERIOD_WORD})\b", "", mask_title(cells)))


def list_title_values(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the value of each title such as `Unit: kWh`, and the last cell of any other."""
    return [re.split("[:=]", [*filter(None, row)][-1])[-1] for row in titles]


def list_title_words(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the sorted words of the rows `titles` that do not depend on the period."""
    words = set()
    for row in titles:
        cells = [_NAME_NUMBER.sub(lambda x: x[0].replace(" ", "_"), cell.lower()) for cell in row]
        words |= {*re.findall(r"\w+(?:[-+](?!\S))?", mask_title(cells))}
        # An OBIS code states the direction.
        words |= {*re.findall(r"(?<![\d.])\d\.\d\d?\.\d(?![\d.])", " ".join(row))}
    return sorted(words)
