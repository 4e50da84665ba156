"""Timestamps in tables: their spellings, the order of day and month, and clock changes."""

import functools
import re
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import date

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.formats.source import UnusableDocumentError
from cerise.learning.history.formats.timezones import convert_to_utc
from cerise.learning.history.series import Timestamps, Values

_MONTH_NUMBERS = {
    name: number
    for names in (
        "jan feb mar apr may jun jul aug sep oct nov dec",
        "jän feb mär apr mai jun jul aug sep okt nov dez",
    )
    for number, name in enumerate(names.split(), 1)
}
_ZONE_OFFSETS = {
    name: hours * 3600
    for hours, names in (
        (0, "Z UTC GMT WET"),
        (1, "CET MEZ WEST BST"),
        (2, "CEST MESZ EET"),
        (3, "EEST"),
        (10, "AEST"),
        (11, "AEDT"),
    )
    for name in names.split()
}
_MONTH = r"[^\W\d_]{3,9}\.?"
_DATE = (
    r"\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[-/.]\d\d?[-/.]\d\d(?:\d\d)?|(?:19|20)\d{6}"
    r"|\d\d?\. ?\d\d?\. ?\d{4}\.?|\d{4}\. ?\d\d?\. ?\d\d?\.?"
    rf"|{_MONTH} \d\d?,? \d{{4}}|\d\d?\.?[- ]{_MONTH}[- ]\d\d(?:\d\d)?"
)
_TIME = r"\d\d?[:.]\d\d(?:[:.]\d\d(?:[.,]0+)?)?(?: ?[AP]M)?|(?<=T)\d{4}(?:\d\d)?"
_ZONE = rf"(?:UTC|GMT)?[-+]\d\d?(?:[:.]?\d\d)?|{'|'.join(_ZONE_OFFSETS)}"
# An interval may be written as "start - end" or "start to end".
_SUFFIX = rf" ?\(?({_ZONE})?\)?(?:(?: (?:-|to|bis|until) | ?[\u2013~] ?|/(?=\d{{4}}-))(.*))?"
TIMESTAMP_PATTERN = re.compile(rf"({_DATE})(?:(?:T|,? )({_TIME}))?{_SUFFIX}", re.IGNORECASE)
# Without a date, `10.15` is a number.
TIME_OF_DAY_PATTERN = re.compile(rf"(?=\d\d?:)(?:{_TIME}){_SUFFIX}", re.IGNORECASE)
HOUR_RANGE_PATTERN = re.compile(r"([01]?\d|2[0-3]) ?[-\u2013] ?([01]?\d|2[0-4])")
# A data frame writes 7 as `7.0` if its column has a gap.
INTERVAL_NUMBER_PATTERN = re.compile(r"(\d{1,3})(?:[.,]0)?")
MIDNIGHT_PATTERN = re.compile(r"[T ](0?0:00(:00(\.0+)?)?|12:00(:00)? ?AM)$", re.IGNORECASE)
UNIX_TIME_PATTERN = re.compile(r"\d{9,10}|\d{10}000")
_CLOCK_RANGE = re.compile(r"(.*[ T](\d\d?)[:.](\d\d)) ?-((\d\d?)[:.](\d\d))")
# The offsets west of Greenwich that zones have had, without the sign.
_WESTERN_OFFSET = re.compile(r"(0?\d|1[0-2])[:.]?00|0?[2349][:.]?30|0?\d|1[0-2]")
_END_OF_DAY = re.compile(r"[ T]24[:.]?00")
_UNIX_EPOCH_ORDINAL = date(1970, 1, 1).toordinal()


@dataclass(frozen=True)
class ParsedTimestamps:
    """The distinct timestamps of a table, as the earliest and latest Unix time each can mean.

    `earliest < latest` for a local time that a clock change repeats, and `earliest > latest`
    for one that it skips.
    """

    texts: Sequence[str]
    earliest: Timestamps
    latest: Timestamps
    timezone: str | None

    def resolve_rows(
        self, name: str, indices: Timestamps, values: Values, repeated_hour: str | None
    ) -> Timestamps:
        """Return the Unix times of one series' rows, given their `indices` in file order."""
        result = self.earliest[indices]
        rows_by_time: dict[int, list[int]] = {}
        for row in np.flatnonzero(result != self.latest[indices]).tolist():
            rows_by_time.setdefault(int(result[row]), []).append(row)
        pairs = []
        for earliest, rows in rows_by_time.items():
            index = indices[rows[0]]
            if np.isnan(values[rows]).all():
                continue
            if earliest > self.latest[index]:
                raise InputError(
                    f"time {self.texts[index]!r} does not exist in {self.timezone}, because the "
                    "clocks went forward; if the file ignores daylight saving time, pass a fixed "
                    "offset such as --timezone +01:00"
                )
            if len(rows) == 1 and repeated_hour is not None:
                result[rows] = earliest if repeated_hour == "first" else self.latest[index]
                continue
            if len(rows) > 2:
                raise InputError(
                    f"series {name!r} has {len(rows)} rows for time {self.texts[index]!r}; pass "
                    "--name-column if a column distinguishes them, or remove the repeated rows"
                )
            if len(rows) == 1:
                raise InputError(
                    f"time {self.texts[index]!r} is ambiguous: it occurs twice in {self.timezone}, "
                    f"but series {name!r} has one row for it; add the UTC offset to "
                    "that row, or pass --repeated-hour first if the file lists that hour once"
                )
            pairs.append(rows)
        if pairs:
            ordered = np.array(sorted(pairs, key=lambda rows: result[rows[0]]))
            boundaries = np.flatnonzero(np.diff(result[ordered[:, 0]]) > 86_400) + 1
            for day_pairs in np.split(ordered, boundaries):
                self._resolve_pairs(name, day_pairs, indices, values, result)
        return result

    def _resolve_pairs(
        self, name: str, pairs: Timestamps, indices: Timestamps, values: Values, result: Timestamps
    ) -> None:
        """Move one row of each pair to the second hour, as the order of the rows around shows."""
        first, last = result[pairs[0, 0]], result[pairs[-1, 0]]
        is_near = (first - 3600 <= result) & (result <= last + 6 * 3600) & ~np.isnan(values)
        is_near[pairs] = True
        for direction, later_rows in ((1, pairs[:, 1]), (-1, pairs[:, 0])):
            times = result.copy()
            times[later_rows] = self.latest[indices[later_rows]]
            if (direction * np.diff(times[is_near]) >= 0).all():
                break
        else:
            if not np.array_equal(values[pairs[:, 0]], values[pairs[:, 1]], equal_nan=True):
                raise InputError(
                    f"time {self.texts[indices[pairs[0, 0]]]!r} is ambiguous: it occurs twice in "
                    f"{self.timezone}, and the rows of series {name!r} are not in time order; add "
                    "the UTC offset to those rows, export them in time order, or pass "
                    "--name-column if a column distinguishes them"
                )
        result[:] = times


def join_date_and_time(date_text: str, time_text: str) -> str:
    """Return the timestamp of a date cell and a time cell. `9-10` is a range of hours."""
    if match := HOUR_RANGE_PATTERN.fullmatch(time_text):
        # A clock change makes a range such as `01 - 03` or `02 - 02` one hour long.
        is_one_hour = (int(match[2]) - int(match[1])) % 24 <= 2
        time_text = f"{match[1]}:00 - {match[2]}:00" if is_one_hour else time_text
    return f"{MIDNIGHT_PATTERN.sub('', date_text) if time_text else date_text} {time_text}".strip()


def find_range_end(text: str) -> str:
    """Return the second time of a range such as `2025-01-31 10:00 - 10:15`, or an empty string."""
    match = TIMESTAMP_PATTERN.fullmatch(text)
    return (match and match[4]) or ""


def parse_clock(text: str) -> tuple[int, int | None] | None:
    """Return the seconds since midnight and the UTC offset of a time, with or without a date."""
    if UNIX_TIME_PATTERN.fullmatch(text):
        return int(text[:10]) % 86_400, 0
    match = TIMESTAMP_PATTERN.fullmatch(text) or TIMESTAMP_PATTERN.fullmatch(f"1970-01-01 {text}")
    if match is None:
        return None
    seconds, utc_seconds = (_parse_time_of_day(match[2], zone) for zone in (None, match[3]))
    if seconds is None or utc_seconds is None:
        return None
    return seconds, seconds - utc_seconds if match[3] else None


def has_end_of_day(texts: Sequence[str]) -> bool:
    """Return whether a time is `24:00`, at which an interval can end but not start."""
    matches = (TIMESTAMP_PATTERN.fullmatch(text) for text in texts if _END_OF_DAY.search(text))
    return any(match and (match[2] or "").startswith("24") for match in matches)


def parse_timestamps(
    texts: list[str], line_numbers: Sequence[int], *, timezone: str | None, date_order: str | None
) -> ParsedTimestamps:
    """Parse `texts`. `timezone` applies to those without a UTC offset."""
    texts = _separate_ranges(texts)
    parts = list(map(_split_timestamp, texts, line_numbers))
    dates = {date_text for date_text, _, _ in parts}
    if not date_order:
        date_order = _infer_date_order(dates)
        _check_year_position(dates, date_order)
    midnights = {date_text: _parse_date(date_text, date_order) for date_text in dates}
    seconds = np.empty(len(texts), np.int64)
    for index, (date_text, day_seconds, _) in enumerate(parts):
        midnight = midnights[date_text]
        if midnight is None or day_seconds is None:
            raise describe_invalid_time(texts[index], line_numbers[index])
        seconds[index] = midnight + day_seconds
    earliest, latest = seconds, seconds.copy()
    local_indices = np.flatnonzero([is_local for _, _, is_local in parts])
    if len(local_indices):
        if timezone is None:
            _require_time_of_day(seconds)
            raise InputError(
                f"time {texts[local_indices[0]]!r} has no UTC offset, so its time zone is "
                "ambiguous; pass --timezone (for example Europe/Berlin, UTC or +10:00)"
            )
        earliest[local_indices], latest[local_indices] = convert_to_utc(
            seconds[local_indices], timezone
        )
    return ParsedTimestamps(texts, earliest, latest, timezone)


def _require_time_of_day(seconds: Timestamps) -> None:
    if len(seconds) > 1 and not (seconds % 86_400).any():
        raise UnusableDocumentError(
            "the file is too coarse: it has at most one row per day; export it at a resolution "
            "of one hour or finer"
        )


def _separate_ranges(texts: list[str]) -> list[str]:
    """Write `10:00-10:15` as `10:00 - 10:15`, unless the table has UTC offsets in that form."""
    matches = {text: match for text in texts if (match := _CLOCK_RANGE.fullmatch(text))}
    ends = {match[4] for match in matches.values()}
    durations = {
        (60 * (int(match[5]) - int(match[2])) + int(match[6]) - int(match[3])) % 1440
        for match in matches.values()
    }
    # Ranges have few durations and many ends. With offsets it is the reverse.
    if all(map(_WESTERN_OFFSET.fullmatch, ends)) and len(ends) <= len(durations):
        text = next(iter(matches), "")
        may_be_ranges = len(ends) == len(durations) and any(0 < each <= 60 for each in durations)
        if may_be_ranges and not re.search(r"\dT\d", text):
            raise InputError(
                f"time {text!r} is ambiguous: it may end with a time or a UTC offset; write a "
                "range as 10:00 - 11:00, or an offset as 10:00:00-11:00"
            )
        return texts
    if len(ends) < len(durations) and len(durations) > 4:
        # A mistyped offset among valid ones is reported as an invalid time.
        return texts
    return [
        f"{matches[text][1]} - {matches[text][4]}" if text in matches else text for text in texts
    ]


def describe_invalid_time(text: str, line_number: int) -> InputError:
    """Return the error for a `text` that is no timestamp."""
    return InputError(
        f"line {line_number}: {text[:60]!r} is not a valid time; "
        "write it as 2025-01-31T14:00:00Z or 2025-01-31 14:00"
    )


def _split_timestamp(text: str, line_number: int) -> tuple[str, int | None, bool]:
    """Return the date, the seconds from its midnight less the offset, and whether it is local."""
    match = TIMESTAMP_PATTERN.fullmatch(text)
    if match is not None:
        return match[1], _parse_time_of_day(match[2], match[3]), match[3] is None
    if UNIX_TIME_PATTERN.fullmatch(text):
        return "1970-01-01", int(text[:10]), False
    raise describe_invalid_time(text, line_number)


@functools.lru_cache(maxsize=8192)
def _parse_time_of_day(time_text: str | None, zone_text: str | None) -> int | None:
    time_text, zone_text = (time_text or "0:00").upper(), (zone_text or "Z").upper()
    hour, minute, second = map(int, [*re.findall(r"\d\d?", time_text), "0"][:3])
    if time_text.endswith("M"):
        if not 1 <= hour <= 12:
            return None
        hour = hour % 12 + 12 * time_text.endswith("PM")
    if minute > 59 or second > 59 or (hour, minute, second) > (24, 0, 0):
        return None
    offset_seconds = _ZONE_OFFSETS.get(zone_text)
    if offset_seconds is None:
        if "-" in zone_text and not _WESTERN_OFFSET.fullmatch(zone_text.partition("-")[2]):
            return None
        offset_hours, offset_minutes = map(int, [*re.findall(r"\d\d?", zone_text), "0"][:2])
        offset_seconds = (offset_hours * 60 + offset_minutes) * (-60 if "-" in zone_text else 60)
    return hour * 3600 + minute * 60 + second - offset_seconds


def _infer_date_order(dates: set[str]) -> str:
    """Return the order of day and month that the dates with a slash or hyphen prove."""
    matches = [re.fullmatch(r"(\d\d?)[-/](\d\d?)[-/]\d+", text) for text in sorted(dates)]
    fields = [(int(match[1]), int(match[2]), match[0]) for match in matches if match]
    if any(first > 12 for first, _, _ in fields):
        return "dmy"
    if any(second > 12 for _, second, _ in fields):
        return "mdy"
    for first, second, text in fields:
        if first != second:
            raise InputError(
                f"date {text!r} is ambiguous: the day or the month may come first; "
                "pass --date-order dmy or --date-order mdy"
            )
    return "dmy"


def compute_date_span(dates: Iterable[str], date_order: str) -> float:
    """Return the seconds from the first to the last of `dates`, or infinity if one is invalid."""
    parsed = [_parse_date(text, date_order) for text in dates]
    midnights = [midnight for midnight in parsed if midnight is not None]
    return max(midnights) - min(midnights) if len(midnights) == len(parsed) else float("inf")


def _check_year_position(dates: set[str], date_order: str) -> None:
    """Raise InputError if dates with a two-digit year may start with it."""
    texts = sorted(text for text in dates if re.fullmatch(r"\d\d\D.*\D\d\d", text))
    spans = []
    for century in ("20", ""):
        parsed = (_parse_date(century + text, date_order) for text in texts)
        midnights = [midnight for midnight in parsed if midnight is not None]
        if not texts or len(midnights) < len(texts):
            return
        spans.append(max(midnights) - min(midnights))
    if spans[0] < spans[1] or (spans[0] == spans[1] and texts[0][2] != "."):
        raise InputError(
            f"date {texts[0]!r} is ambiguous: the year may come first or last; write it with "
            f"four digits, or pass --date-order {date_order} if it comes last"
        )


def _parse_date(text: str, date_order: str) -> int | None:
    """Return the Unix time of midnight UTC on the date `text`, or None if there is no such day."""
    fields = re.findall(r"\d+|[^\W\d]+", text)
    if len(fields) == 1:
        year, month, day = text[:4], text[4:6], text[6:]
    elif fields[0].isdigit() and len(fields[0]) == 4:
        year, month, day = fields
    elif fields[1].isdigit() and (date_order == "mdy" or not fields[0].isdigit()):
        month, day, year = fields
    else:
        day, month, year = fields
    try:
        month_number = int(month) if month.isdigit() else _MONTH_NUMBERS[month[:3].lower()]
        calendar_date = date(int(year) + 2000 * (len(year) == 2), month_number, int(day))
    except (KeyError, ValueError):
        return None
    return (calendar_date.toordinal() - _UNIX_EPOCH_ORDINAL) * 86_400
