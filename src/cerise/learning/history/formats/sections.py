"""Recognizes the title of a later section, which repeats a line above the first header."""

import re
from collections.abc import Iterable

# Sections may differ in their period, but not in their meter or quantity.
_VARIABLE_PART = re.compile(
    r"(?P<identifier>\b(meter|site|nmi|mpan|ean|customer|account|zähler|register|channel)"
    r"(\W+(id|no|number))?\W+\w+|\b(?!20\d{6}\b)\d{5,})"
    r"|\b\d+(st|nd|rd|th)?\b|\b((mon|tues?|wed(nes)?|thu(rs)?|fri|sat(ur)?|sun)(day)?"
    r"|jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(tember)?"
    r"|oct(ober)?|nov(ember)?|dec(ember)?)\b"
)


def mask_title(cells: Iterable[str]) -> str:
    """Return the text of a row with `#` for each number and each name of a month or weekday."""
    text = " ".join(" ".join(cells).lower().split())
    return _VARIABLE_PART.sub(lambda match: match["identifier"] or "#", text)
