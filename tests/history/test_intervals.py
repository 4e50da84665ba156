"""Each reading gets the interval that its table states, and no guessed one."""

import itertools
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from cerise.errors import InputError
from tests.history.support import describe_series, parse_time, read_text

ZONE = "Europe/Berlin"


def format_rows(header, row_format, first_start, minutes, end_shift_seconds=0):
    edges = (parse_time(first_start) + 60 * np.cumsum([0, *minutes])).tolist()
    rows = [
        row_format.format(
            start=datetime.fromtimestamp(start, ZoneInfo(ZONE)),
            end=datetime.fromtimestamp(end + end_shift_seconds, ZoneInfo(ZONE)),
            minutes=(end - start) // 60,
        )
        for start, end in itertools.pairwise(edges)
    ]
    return "\n".join([f"{header};a [kWh]", *(f"{row};5" for row in rows)])


@pytest.mark.parametrize("day", ["2025-07-14", "2025-03-30", "2025-10-26"])
@pytest.mark.parametrize("minutes", [[15] * 16 + [60] * 2, [60] * 3 + [15] * 2])
@pytest.mark.parametrize(
    ("header", "row_format", "end_shift_seconds"),
    [
        ("From;To", "{start:%F %R};{end:%F %R}", 0),
        ("Start;End", "{start:%FT%T%z};{end:%FT%T%z}", -1),
        ("Date;Start time;End time", "{start:%F;%R};{end:%R}", -60),
        ("Date;Time", "{start:%F;%R}-{end:%R}", 0),
        ("Time;Resolution", "{start:%F %R};PT{minutes}M", 0),
    ],
)
def test_stated_intervals_are_used(tmp_path, header, row_format, end_shift_seconds, minutes, day):
    text = format_rows(header, row_format, f"{day}T00:00Z", minutes, end_shift_seconds)
    series_list = read_text(tmp_path, text, timezone=ZONE)
    assert series_list[0].first_start == parse_time(f"{day}T00:00Z")
    assert [each.interval_seconds // 60 for each in series_list for _ in each.values] == minutes


def test_row_of_two_hours_is_refused(tmp_path):
    text = format_rows("From;To", "{start:%F %R};{end:%F %R}", "2025-07-14T00:00Z", [60, 60, 120])
    with pytest.raises(InputError, match="does not divide one hour"):
        read_text(tmp_path, text, timezone=ZONE)


def test_alternating_empty_cells_are_gaps(tmp_path):
    start = parse_time("2025-07-14T00:00Z")
    values = [5] * 20 + [None, 5] * 20
    rows = [f"{start + 900 * index};{value or ''}" for index, value in enumerate(values)]
    (series,) = read_text(tmp_path, "\n".join(["timestamp;a [kWh]", *rows]))
    assert describe_series(series)[3:] == (15, values)
    with pytest.raises(InputError, match="--interval-minutes"):
        lines = ["timestamp;a [kWh];b [kWh]", *(f"{row};1" for row in rows)]
        read_text(tmp_path, "\n".join(lines), accept_mapping=True)


def test_repeated_hour_follows_the_order_of_its_own_day(tmp_path):
    rows = [f"2025-10-26 {hour}:00,{index}" for index, hour in enumerate([1, 2, 2, 3])]
    later_rows = [f"2025-10-27 {hour}:00,9" for hour in range(23, 0, -1)]
    (series,) = read_text(tmp_path, "\n".join(["time,a", *later_rows, *rows]), timezone=ZONE)
    assert series.values[:4].tolist() == [0, 1, 2, 3]
