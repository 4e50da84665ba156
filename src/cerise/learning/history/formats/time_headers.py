"""What the headers of time columns say about the zone, and about the end of the interval."""

import enum
import re
from collections.abc import Sequence
from datetime import datetime, timedelta

from cerise.errors import InputError
from cerise.learning.history.formats.quantities import split_words
from cerise.learning.history.formats.timezones import load_timezone

_TIME_NOUN = (
    r"time|stamp|timestamp|datetime|date|day|hour|interval|period|ts|dt|mtu|zeit|uhrzeit|zeitpunkt"
    r"|zeitraum|zeitstempel|datum|tag|stunden?|viertelstunden?|intervall|perioden?"
)
_ZONE_WORD = r"utc|gmt|[cew]es?t|mes?z|bst|ae[sd]t|local|lokal|ortszeit"
_NEUTRAL_WORD = re.compile(
    rf"({_TIME_NOUN}|{_ZONE_WORD})+|in|of|iso|unix|epoch|yyyy|mm|dd|hh|ss|\d+"
)
_AFFIX = rf"(?:{_TIME_NOUN}|{_ZONE_WORD})*"
_END_WORD = re.compile(rf"{_AFFIX}(end(e|s|ed|ing)?|settlementdate){_AFFIX}|he")
_START_WORD = re.compile(r"\w*(start|begin|anfang)\w*")
# These are also prepositions, as in `from smart meter` and `to 15 min`.
_END_PREPOSITIONS, _START_PREPOSITIONS = {"to", "until", "bis"}, {"from", "von", "ab"}
_POSSIBLE_END_WORD = re.compile(r"end\w+|(?!week|wochen|trend)\w+end(e|ing)?")
_CONVERSION = re.compile(r"(?<=[a-z]ed)[ _]to[ _](?=\w)", re.IGNORECASE)
# The zone starts or ends a word, as in `HourUTC` and unlike in `Dutch`.
_HEADER_TIMEZONE = re.compile(
    r"(?:(?:utc|(?<!m)gmt)(?![a-z])|(?<![a-z])(?:utc|gmt)) ?(?:([-+])(\d\d?):?(\d\d)?)?"
)
_SUMMER_WORD = re.compile(r"[bdi]st|[cew]est|mesz|(a[ce]|[ecmp])dt|s[ou]mmer\w*|daylight\w*")
_SECOND_OFFSET = re.compile(r"\d ?(/|,|or|oder) ?[-+]?\d(?![\da-z]| ?min| h)|(utc|gmt) ?/ ?[-+]\d")
# Hours ahead of UTC. Abbreviations that several regions use, such as EST and CST, are omitted.
_STANDARD_OFFSETS = {"cet": 1, "mez": 1, "eet": 2, "aest": 10, "awst": 8}
_SUMMER_OFFSETS = {"cest": 2, "mesz": 2, "eest": 3, "aedt": 11, "edt": -4, "pdt": -7}


class Marker(enum.Enum):
    """The end of its interval that a time marks, according to its header."""

    NONE = enum.auto()
    START = enum.auto()
    END = enum.auto()
    AMBIGUOUS = enum.auto()


def find_marker(headers: Sequence[str]) -> Marker:
    """Return the marker of a timestamp column, or of a time column or else its date column."""
    markers = map(_find_header_marker, reversed(headers))
    return next((marker for marker in markers if marker is not Marker.NONE), Marker.NONE)


def _find_header_marker(header: str) -> Marker:
    words = split_words(_CONVERSION.sub(" ", header))
    markers = {index: _classify_word(words, index) for index in range(len(words))}
    starts, ends = (
        [i for i in markers if markers[i] is each] for each in (Marker.START, Marker.END)
    )
    if starts and ends:
        # Only the name of a range, such as `Start - End` or `from/to`, may have both.
        is_range = (
            starts[0] < ends[0]
            and starts[0] + 1 in ends
            and not re.search(r"(?i)[(\[] ?end", header)
        )
        return Marker.START if is_range else Marker.AMBIGUOUS
    if starts or ends:
        return Marker.START if starts else Marker.END
    return Marker.AMBIGUOUS if Marker.AMBIGUOUS in markers.values() else Marker.NONE


def _classify_word(words: Sequence[str], index: int) -> Marker:
    word = words[index]
    if _END_WORD.fullmatch(word):
        return Marker.END
    if _START_WORD.fullmatch(word):
        return Marker.START
    has_object = not all(
        _NEUTRAL_WORD.fullmatch(each) or each in _END_PREPOSITIONS for each in words[index + 1 :]
    )
    if word in _START_PREPOSITIONS:
        has_object = has_object and not _END_WORD.fullmatch(words[index + 1])
        return Marker.NONE if has_object else Marker.START
    if word in _END_PREPOSITIONS:
        is_conversion = index > 0 and re.fullmatch(_ZONE_WORD, words[index - 1])
        return Marker.AMBIGUOUS if has_object or is_conversion else Marker.END
    return Marker.AMBIGUOUS if _POSSIBLE_END_WORD.fullmatch(word) else Marker.NONE


def find_header_timezone(headers: Sequence[str]) -> str | None:
    """Return `UTC` or the offset from it, if `headers` state exactly one and no summer time."""
    text = re.sub(r"(?<=[a-z])(?=[A-Z])", " ", " ".join(headers)).lower()
    zones = {
        f"{sign}{int(hours):02}:{minutes or '00'}" if sign and int(hours + minutes) else "UTC"
        for sign, hours, minutes in _HEADER_TIMEZONE.findall(text)
    }
    has_summer_time = any(map(_SUMMER_WORD.fullmatch, split_words(text)))
    if len(zones) != 1 or has_summer_time or _SECOND_OFFSET.search(text):
        return None
    return zones.pop()


def check_abbreviated_timezone(headers: Sequence[str], timezone: str | None) -> None:
    """Raise InputError if `headers` name zones such as `CET`, and `timezone` is none of them."""
    words = split_words(" ".join(headers))
    if timezone is None or _HEADER_TIMEZONE.search(" ".join(words)):
        return
    zone = load_timezone(timezone)
    offsets = sorted(zone.utcoffset(datetime(2025, month, 1)) or timedelta() for month in (1, 7))
    is_match_by_word = {
        word: timedelta(hours=hours_by_word[word]) == offset
        for hours_by_word, offset in zip((_STANDARD_OFFSETS, _SUMMER_OFFSETS), offsets, strict=True)
        for word in words
        if word in hours_by_word
    }
    if is_match_by_word and not any(is_match_by_word.values()):
        raise InputError(
            f"the headers indicate the time zone {'/'.join(is_match_by_word).upper()}, but "
            f"--timezone is {timezone}; correct the option, or rename the time column to `time` "
            "if the headers are wrong"
        )


def is_plain_utc(headers: Sequence[str], timezone: str | None) -> bool:
    """Return whether `headers` state UTC with no word that could qualify it, as in `start_utc`.

    If `timezone` has the offset 0 in winter, `GMT` may also mean its local time.
    """
    is_gmt_local = timezone and not load_timezone(timezone).utcoffset(datetime(2025, 1, 1))
    words = split_words(" ".join(headers))
    return (
        find_header_timezone(headers) == "UTC"
        and not (is_gmt_local and any("gmt" in word for word in words))
        and not any(re.fullmatch(rf"(?!utc|gmt)({_ZONE_WORD})", word) for word in words)
        and all(
            _NEUTRAL_WORD.fullmatch(word)
            or _classify_word(words, index) in (Marker.START, Marker.END)
            for index, word in enumerate(words)
        )
    )
