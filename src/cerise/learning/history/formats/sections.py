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
    rf"\b({_WEEKDAY}|from|to|until|for|on|of|vo[mn]|bis|am|für|period|zeitraum|date|datum|beginn"
    r"|start|ende?|generated|created|exported|downloaded|printed|updated|erstellt)\b\W? ?"
)
_DAY, _MONTH_NUMBER, _YEAR = r"([0-2]?\d|3[01])", r"(0?[1-9]|1[0-2])", r"(19|20)\d\d"
_ORDINAL = r"(st|nd|rd|th|\.)"
_FIRST_DAY = rf"({_DAY}\.? ?([-\u2013]|to|bis) ?)?"
_YEAR_SUFFIX = rf"(\W{{1,3}}{_YEAR}\b)?"
_NAMED_MONTH = rf"[ -]?(of )?({_MONTH})\b(-\d\d\b)?{_YEAR_SUFFIX}"
_TIME = r"\d\d?:\d\d(:\d\d(\.\d+)?)?(z| ?[-+]\d\d:?\d\d)?"
_COMPACT_DATE = rf"{_YEAR}(0[1-9]|1[0-2])[0-3]\d"
_FULL_DATE = rf"({_YEAR}[-./]{_MONTH_NUMBER}[-./]{_DAY}|{_DAY}[-./]{_DAY}[-./]{_YEAR})(?![\d/-])"
_DECIMAL = r"(\d{1,3}([.,']\d{3}){1,4}|\d{1,12})[.,]\d{1,9}(?![.,]?\d)"
_NUMBER = rf"({_DECIMAL}|\d{{1,12}})"
# In `120 W Main St`, the letter is no unit.
_UNIT = r"([kmg]?wh\b|[kmg]w\b|w\b(?!\.? (?!(at|on|am|um)\b)\w)|%|€|eur\b)"
_TOTAL_WORD = (
    r"total|sum|summe|gesamt(verbrauch|energie|summe)?|(max|min)(imum)?|average|mittelwert|peak"
    r"|anzahl|count|rows|zeilen|records"
)
_QUANTITY_WORD = (
    r"consumption|usage|energy|power|demand|import|export|costs?|readings?|values"
    r"|\w{0,12}(verbrauch|bezug|leistung)|energie|arbeit|einspeisung|kosten|zählerstand|werte"
)
_QUANTITY_LABEL = rf"({_TOTAL_WORD}|{_QUANTITY_WORD})\b"
_UNIT_SUFFIX = rf"( in)?[ \[(]{{1,2}}{_UNIT}[\])]?"
_METER_WORD = r"(meter|site|nmi|mpan|ean|customer|account|zähler|register|channel)"
_ROW_WORD = r"(records|rows|lines|values|readings|intervals|zeilen|\w{0,8}werte|datensätze)"
# The number after such a label names the meter, even if it looks like a date. The exception is a
# `_FULL_DATE` after a phrase that ends in a `_METER_WORD`, as in `Report by site - 2026-06-01`.
_IDENTIFIER = (
    rf"((^|(?<=; )){_METER_WORD}|\b{_METER_WORD}(?!( [-\u2013]|[,;]) {_FULL_DATE})"
    rf"|\b(id|no|nr)|number|nummer)(?! of {_ROW_WORD}\b)"
    r"(\W{1,3}(id|no|nr|number|nummer))?\W{1,3}[\w./-]+"
    # Without a unit or a `_TOTAL_WORD`, `Verbrauch;1.01` may name a room.
    rf"|(^|(?<=; ))(?![^;]*\b({_TOTAL_WORD})\b)[^;]{{0,40}}\b({_QUANTITY_WORD}); "
    rf"(?!{_MONTH_NUMBER}\.{_YEAR}\b|{_YEAR}\.(0[1-9]|1[0-2])\b)\d+[.,]\d+"
    # Text may follow a unit, unless that is `W`, which also starts names.
    rf"(?=$|; (?!(?!w ){_UNIT}([; ]|$)))"
)
# Only what certainly is a date, time, period or total. Every other number is kept.
_VARIABLE_PARTS = (
    rf"(?<!\d){_YEAR}[-./_]{_MONTH_NUMBER}[-./_]{_DAY}([t_]\d\d(:?\d\d){{0,2}}(\.\d+)?z?)?(?!\d)",
    rf"(?<!\d){_YEAR}[-./_](0[1-9]|1[0-2])(?!\d)",
    rf"(?<!\d){_COMPACT_DATE}([t_-]\d{{4}}(\d\d)?z?|[-_ ]{{1,3}}{_COMPACT_DATE})(?!\d)",
    rf"(?<!\d){_DAY}[-./]{_DAY}[-./]({_YEAR}|\d\d)(?!\d)",
    rf"(?<!\d){_MONTH_NUMBER}[-./]{_YEAR}(?!\d)",
    rf"(?<![\d.]){_DAY}\.{_MONTH_NUMBER}\.(?!\d)",
    rf"(?<!\d){_TIME}(?!\d)|\b\d\d?\.\d\d(?= uhr\b)|(?<=\butc|\bgmt) ?[-+]\d\d?(:?\d\d)?\b",
    rf"\b{_FIRST_DAY}{_DAY}({_ORDINAL}|(?=-)){_NAMED_MONTH}",
    rf"({_DATE_PREFIX}|(^|[,;:(]|\s[-\u2013]) ?){_FIRST_DAY}{_DAY}{_NAMED_MONTH}",
    rf"{_DATE_PREFIX}({_YEAR}|{_COMPACT_DATE})\b(?![-./]?\d)",
    rf"\b({_MONTH})\b(\.? {_DAY}{_ORDINAL}?( ?[-\u2013] ?{_DAY})?\b(?![:.]\d))?{_YEAR_SUFFIX}",
    rf"\b[kc]w\d\d?\b{_YEAR_SUFFIX}",
    rf"\b(q[1-4]|w\d\d?)[ /-]{_YEAR}\b|\b{_YEAR}[ /-](q[1-4]|w\d\d?)\b",
    rf"\b({_PERIOD_WORD})\W{{1,3}}({_YEAR}|\d{{1,3}})(( of | von |/)\d{{1,4}})?\b(?![-./:,]\d)"
    + _YEAR_SUFFIX,
    rf"\b({_WEEKDAY}|[ap]m|ces?t|mes?z)\b",
    # No other word stands between a label and its amount, since that word may label an ID.
    # A decimal without a unit needs a separator, or a `_TOTAL_WORD` that starts the cell.
    rf"(?P<amount_label>\b{_QUANTITY_LABEL}({_UNIT_SUFFIX})? ?([:;=] ?|(?=-?{_NUMBER} ?{_UNIT}))"
    rf"|(^|(?<=; ))({_TOTAL_WORD}) )-?({_DECIMAL}(?![:/-])|{_NUMBER}(?= ?{_UNIT}))",
    # A longer label must name a quantity and no meter. Its amount needs a unit, or else a decimal
    # comma and a label that starts with a `_TOTAL_WORD`.
    rf"(?P<total_label>(^|(?<=; ))(?=[^;:=\d]{{0,40}}\b{_QUANTITY_LABEL})"
    rf"(?![^;:=\d]{{0,40}}{_METER_WORD}\b)(?P<total_word>({_TOTAL_WORD}) )?[^;:=\d]{{1,40}}[:;=] ?)"
    rf"-?({_NUMBER}(?= ?{_UNIT})|(?(total_word)[\d.]{{1,15}},\d{{1,9}}(?=;|$)|(?!)))",
    rf"(?P<count_label>\b((number|no\.?) of|anzahl( der)?|total) {_ROW_WORD} ?[:;=] ?)\d{{1,9}}\b",
    # An integer without a unit is a total only if it is short, and its label is a whole cell.
    rf"(?P<integer_label>(^|[,;] )(({_TOTAL_WORD})( {_QUANTITY_LABEL})?({_UNIT_SUFFIX})?"
    rf"|({_QUANTITY_WORD}){_UNIT_SUFFIX}) ?[:;=] ?)-?\d{{1,4}}(?=;|, |$)",
    r"(^|[,;(] ?)\d{1,4}(?= ?(days|tage|rows|values|werte)\b)",
    rf"\b{_DECIMAL}(?= ?{_UNIT})|[€£$] ?{_NUMBER}",
)
_VARIABLE_PART = re.compile("|".join([f"(?P<identifier>{_IDENTIFIER})", *_VARIABLE_PARTS]))
# It stands for each variable part. A title's own `#` is a number sign.
_MASK = "\0"
# In `Generated on 2 June`, the word states no quantity.
_CREATION_WORD = re.compile(
    r"(?i)\b(generated|exported|export(?=\W?dat(e|um)))\W*(on|at|by|\d|dat)"
)
_POWER = re.compile(r"[\d \[(][kmg]?w\b")
_STATISTIC = re.compile(
    rf"\b({_TOTAL_WORD}|highest|lowest|mean|median|avg|pm(ax|in))\b|(^|; |billing |max_?)demand\b"
    r"|höchst|niedrigst|spitze|mittl|m(ax|in)im(al|um)|durchschnitt|ø|grundlast|base load"
)
_KNOWN_WORD = re.compile(
    rf"{_DATE_PREFIX}|{_PERIOD_WORD}|{_QUANTITY_LABEL}|{_MONTH}|{_WEEKDAY}|{_ROW_WORD}"
    r"|at|in|and|und|through|report|data|daten|load|lastgang|\w*datum|stand|periode"
)
# These also start addresses, as in `12 March Road` and `for 2010 Main St`.
_ADDRESS_START = re.compile(rf"{_DATE_PREFIX}{_YEAR}|\W*\d\d? ({_MONTH})")
# These also start a name after a label, as in `Contact: Jan Meyer`.
_FIRST_NAME = re.compile(r"jan|mai|may|june?|april|august")
# These also follow labels, as in `Asset tag: 101`, `Rack 1.2.10` and `State: SA`.
_LABELLED_VALUE = re.compile(r"tag\W+\d+|(\d[-.]\d\d?|\d\d[-.]\d)[-.]\d\d|mo|di|mi|do|fr|sa|so")
_MAX_LABEL_LENGTH = 50


def _may_name_meter(match: re.Match[str]) -> bool:
    """Return whether the text around a variable part leaves open that it tells meters apart."""
    start, end = match.span()
    part, after = match[0], match.string[end : end + _MAX_LABEL_LENGTH]
    before = match.string[max(0, start - _MAX_LABEL_LENGTH) : start]
    # A power may be a rating, unless its label says that it is a statistic.
    if part[-1].isdigit() and _POWER.search(part + re.sub(r"^(;? ?\w+\b).*|.*", r"\1", after)):
        return not _STATISTIC.search(before + part)
    # So is a part of a longer code, such as `2024-01-123`, `10.1.1.20` or `00:11:22:33`.
    if (separator := re.search(r"\d([-.:_])\d+$", part)) and not re.search(_FULL_DATE, part):
        mark = re.escape(separator[1])
        is_continued = re.match(rf"{mark}\d", after) or re.search(rf"\d{mark}$", before)
        if is_continued and not re.match(rf"-{_YEAR}\b", after):
            return True
    neighbour = None
    if _ADDRESS_START.fullmatch(part):
        neighbour = re.match(r" ([^\W\d]+)", after)
    elif _FIRST_NAME.fullmatch(part) and re.match(r" [^\W\d]", after):
        neighbour = re.search(r"([^\W\d]+)[:;] $", before)
    elif re.match(rf"{_YEAR}_", part):
        # `Meter_2024_01` is an ID, and `export_2024_01` a file of that month.
        neighbour = re.search(r"([^\W\d_]+)[\W_]+$", before)
    elif _LABELLED_VALUE.fullmatch(part) and re.match(r"$|;", after):
        neighbour = re.search(r"([^\W\d]+):? $", before)
    return neighbour is not None and not _KNOWN_WORD.fullmatch(neighbour[1])


def _mask_match(match: re.Match[str]) -> str:
    if match["identifier"] or _may_name_meter(match):
        return match[0]
    labels = match.group("amount_label", "total_label", "count_label", "integer_label")
    return "".join(filter(None, labels)) + _MASK


def mask_title(cells: Iterable[str]) -> str:
    """Return the text of a row with a placeholder for each date, time, period and total."""
    text = " ".join("; ".join(filter(None, map(str.strip, cells))).lower().split())
    return _VARIABLE_PART.sub(_mask_match, text)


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


def describes_file(word: str) -> bool:
    """Return whether `word`, in lower case, labels the file itself, its period or a total."""
    return bool(re.fullmatch(rf"{_DATE_PREFIX}|{_PERIOD_WORD}|{_TOTAL_WORD}|at|uhr|report", word))


def list_title_words(titles: Iterable[Sequence[str]]) -> list[str]:
    """Return the sorted words of the rows `titles` that do not depend on the period."""
    words = set()
    for row in titles:
        # A number belongs to the word before it, since a set of words has no order.
        text = re.sub(rf"(?<=\w)[^\w{_MASK}]{{1,4}}(?=\d)", "_", mask_title(row))
        words |= {*re.findall(r"\w+(?:[-+](?![^\s;]))?", text)}
    return sorted(words)
