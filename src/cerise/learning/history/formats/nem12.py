"""Reads NEM12, the interval meter data format of Australia's National Electricity Market."""

import csv
import functools
import re
from collections.abc import Iterable, Iterator
from dataclasses import replace
from datetime import datetime, timedelta, timezone

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.formats.buffer import ReadingBuffer, SeriesKey
from cerise.learning.history.formats.grid import build_series
from cerise.learning.history.formats.publishers import NEM_OFFSET_HOURS
from cerise.learning.history.options import MAX_SERIES_LENGTH, ReadOptions
from cerise.learning.history.privacy_ids import find_metering_point_id
from cerise.learning.history.series import Series, SeriesKind, Timestamps, Values
from cerise.learning.history.units import classify_unit, parse_unit

_MARKET_TIMEZONE = timezone(timedelta(hours=NEM_OFFSET_HOURS))
_NULL_QUALITY = "N"  # The values are placeholders for data that does not exist.
_QUALITY_FLAGS = ("A", "E", "F", "N", "S", "V")


def read_nem12(lines: Iterable[str], separator: str, options: ReadOptions) -> Iterator[Series]:
    """Yield one series per meter point (NMI) and channel. `E` channels are loads."""
    with ReadingBuffer(options.series_names) as buffer:
        for key, starts, values in _read_days(lines, separator):
            buffer.add_readings(key, starts, values)
        # Channels that the configuration omits count even if they are null throughout.
        null_channels: dict[str, set[str]] = {}
        for key in buffer.get_keys():
            if key.kind is SeriesKind.LOAD and np.isnan(buffer.read_readings(key)[1]).all():
                null_channels.setdefault(_get_meter_point(key), set()).add(key.channel)
        other_names = {key.name for key in buffer.get_keys() if key.kind is SeriesKind.OTHER}
        for key in sorted(buffer.get_keys()):
            meter_point = _get_meter_point(key)
            required_channels = tuple(
                channel
                for channel in {*key.required_channels, *null_channels.get(meter_point, ())}
                if f"{meter_point} {channel}" not in other_names
            )
            nmi = find_metering_point_id(f"NMI:{meter_point}")
            starts, values = buffer.read_readings(key)
            channel_key = key._replace(required_channels=required_channels)
            for series in build_series(channel_key, starts, values):
                series = replace(series, privacy_id=nmi or "")
                yield _prepend_null_readings(series, int(starts.min()))


def _prepend_null_readings(series: Series, first_start: int) -> Series:
    """Extend a load back to its first record, which shows that the channel existed then."""
    if series.kind is not SeriesKind.LOAD:
        return series
    count = (series.first_start - first_start) // series.interval_seconds
    if count + len(series.values) > MAX_SERIES_LENGTH:
        raise InputError(
            f"the records of {series.name!r} span more than {MAX_SERIES_LENGTH} intervals"
        )
    values = np.pad(series.values, (count, 0), constant_values=np.nan)
    return replace(series, first_start=first_start, values=values)


def _get_meter_point(key: SeriesKey) -> str:
    return key.name.removesuffix(f" {key.channel}")


def _read_days(
    lines: Iterable[str], separator: str
) -> Iterator[tuple[SeriesKey, Timestamps, Values]]:
    key = None
    day: tuple[SeriesKey, Timestamps, Values] | None = None
    record_type, has_header = "", False
    reader = csv.reader(lines, delimiter=separator, skipinitialspace=True)
    for row in reader:
        if not any(row):
            continue
        record_type = row[0].strip()
        has_header |= record_type == "100"
        # A day is complete only after the 400 records that qualify it.
        if day is not None and record_type != "400":
            yield day
            day = None
        try:
            if record_type == "200":
                key = _parse_channel(row)
            elif record_type == "300" and key is not None:
                day = (key, *_parse_day(row, key.interval_seconds))
            elif record_type == "400" and day is not None:
                first_number, last_number = int(row[1]), int(row[2])
                if not 1 <= first_number <= last_number <= len(day[2]):
                    raise ValueError
                if row[3].upper().startswith(_NULL_QUALITY):
                    day[2][first_number - 1 : last_number] = np.nan
            elif record_type in ("250", "550"):
                raise InputError(
                    "the file is too coarse: it is NEM13, which holds accumulated readings; "
                    "request interval data (NEM12)"
                )
            elif record_type not in ("100", "500", "900"):
                raise ValueError
        except InputError as error:
            raise InputError(f"line {reader.line_num}: {error}") from None
        except (ValueError, IndexError):
            raise InputError(
                f"line {reader.line_num} is not a valid NEM12 record, or is out of order"
            ) from None
    # Retailers' portals omit both the 100 and the 900 record.
    if has_header and record_type != "900":
        raise InputError("the file does not end with a 900 record, so it may be truncated")
    if day is not None:
        yield day


def _parse_channel(row: list[str]) -> SeriesKey:
    _, meter_point, configuration, _, suffix, _, _, unit_text, length_text = map(str.strip, row[:9])
    interval_minutes = int(length_text)
    if interval_minutes <= 0 or 1440 % interval_minutes:
        raise InputError(f"interval length {interval_minutes} does not divide a day")
    channel, unit = suffix.upper(), parse_unit(unit_text) or unit_text
    kind = classify_unit(unit) if channel.startswith("E") else SeriesKind.OTHER
    suffixes = re.findall(r"[A-Z][A-Z\d]", configuration.upper()) if kind is SeriesKind.LOAD else []
    return SeriesKey(
        f"{meter_point} {channel}",
        kind,
        unit,
        60 * interval_minutes,
        channel=channel,
        required_channels=tuple(sorted({each for each in suffixes if each.startswith("E")})),
    )


def _parse_day(row: list[str], interval_seconds: int) -> tuple[Timestamps, Values]:
    value_count = 86_400 // interval_seconds
    quality = "".join(row[value_count + 2 : value_count + 3]).upper()
    if not quality.startswith(_QUALITY_FLAGS):
        raise InputError(
            f"expected {value_count} values of {interval_seconds // 60} minutes and a quality flag"
        )
    values = np.array([cell or "nan" for cell in row[2 : value_count + 2]], np.float64)
    if quality.startswith(_NULL_QUALITY):
        values[:] = np.nan
    return _list_interval_starts(row[1].strip(), interval_seconds), values


@functools.lru_cache(maxsize=4096)
def _list_interval_starts(date_text: str, interval_seconds: int) -> Timestamps:
    if len(date_text) != 8:
        raise InputError(f"date {date_text[:20]!r} is not in the form YYYYMMDD")
    midnight = datetime.strptime(date_text, "%Y%m%d")
    first_start = int(midnight.replace(tzinfo=_MARKET_TIMEZONE).timestamp())
    return np.arange(first_start, first_start + 86_400, interval_seconds)
