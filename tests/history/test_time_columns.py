"""The columns and spellings in which a table states its times."""

from pathlib import Path

import pytest

from cerise.errors import InputError
from cerise.learning.history.formats import csv_table
from tests.history.support import describe_series, parse_time, read_text, write_text
from tests.support.clusters import run_cerise_json

START = parse_time("2025-02-20T08:00Z")
EXPECTED = [("depot", "kWh", START, 60, [3.5, 1.25, 2.0])]


def format_table(time_header: str, time_format: str) -> str:
    """Return three hours from 09:00 in Europe/Berlin."""
    rows = [
        f"{time_format.format(hour=hour, end=hour + 1, utc=hour - 1)};{value}"
        for hour, value in enumerate(EXPECTED[0][4], 9)
    ]
    return "\n".join([f"{time_header};depot [kWh]", *rows])


def read_hours(directory: Path, date: str, numbers, header: str = "Hour", **options):
    rows = [f"{date};{number};{index}" for index, number in enumerate(numbers)]
    text = "\n".join([f"Date;{header};depot [kWh]", *rows])
    (series,) = read_text(directory, text, **{"timezone": "Europe/Berlin"} | options)
    return series


@pytest.mark.parametrize(
    ("time_header", "time_format"),
    [
        ("TimeLocal;TimeUTC", "2025-02-20 {hour}:00;2025-02-20 {utc}:00"),
        ("STARTUTC", "2025-02-20 {utc}:00"),
        ("gmttime", "2025-02-20 {utc}:00"),
        ("Dutch time", "2025-02-20 {hour}:00"),
        ("Day;Last updated;Start", "2025-02-20;2025-02-21 {hour}:00;{hour}:00"),
        ("UpdateTime(UTC);Time", "2025-02-21 {hour}:00;2025-02-20 {hour}:00"),
        ("Abruf;Tag;Beginn", "2025-02-23 06:00;2025-02-20;{hour}:00"),
        ("Van;Tot", "2025-02-20 {hour}:00;2025-02-20 {end}:00"),
        ("Date;Time", "2025-02-20 00:00:00;{hour}:00"),
        ("Date;Hours", "20.02.2025;{hour:02}\xa0-\xa0{end}"),
        ("Date;Hour ending", "20.02.2025;{end}"),
        ("Date;From;To", "20.02.2025;{hour}.00;{end}.00"),
        ("Time", "20.2.2025 {hour}.00.00"),
        ("Time", "20.2.2025 {hour}.00-{end}.00"),
        ("Time", "20. 2. 2025 {hour}:00"),
        ("Time", "20.02.2025. {hour}:00"),
        ("Time", "2025. 02. 20. {hour}:00"),
    ],
)
def test_time_layouts_give_the_same_series(tmp_path: Path, time_header, time_format) -> None:
    series_list = read_text(
        tmp_path, format_table(time_header, time_format), timezone="Europe/Berlin"
    )

    assert list(map(describe_series, series_list)) == EXPECTED


def test_columns_with_different_dates_need_the_option(tmp_path: Path) -> None:
    text = format_table("Luettu;Alku", "2025-02-22 {hour}:00;2025-02-20 {hour}:00")
    with pytest.raises(InputError, match=r"'Luettu' and 'Alku'.*--time-column"):
        read_text(tmp_path, text, timezone="Europe/Berlin")
    with pytest.raises(InputError, match="time_column='Loppu' is not a column"):
        read_text(tmp_path, text, time_columns=("Loppu",))

    options = ["--timezone", "Europe/Berlin", "--time-column", "alku"]
    result = run_cerise_json("data", "inspect", write_text(tmp_path, text), *options)

    assert [series["first_start"] for series in result["series"]] == ["2025-02-20T08:00:00Z"]


@pytest.mark.parametrize(
    ("date", "numbers", "first_start"),
    [
        ("2025-02-20", range(1, 25), "2025-02-19T23:00Z"),
        ("2025-02-20", range(24), "2025-02-19T23:00Z"),
        ("2025-02-20", [f"{hour}.0" for hour in range(1, 25)], "2025-02-19T23:00Z"),
        ("2025-02-20", [f"{hour}:00" for hour in range(1, 25)], "2025-02-19T23:00Z"),
        ("2025-03-30", range(1, 24), "2025-03-29T23:00Z"),
        ("2025-03-30", [0, 1, *range(3, 24)], "2025-03-29T23:00Z"),
        ("2025-10-26", range(1, 26), "2025-10-25T22:00Z"),
        ("2025-10-26", [0, 1, 2, *range(2, 24)], "2025-10-25T22:00Z"),
    ],
)
def test_numbered_hours_fill_their_day(tmp_path: Path, date, numbers, first_start) -> None:
    series = read_hours(tmp_path, date, numbers)

    assert describe_series(series)[2:] == (parse_time(first_start), 60, list(range(len(numbers))))


@pytest.mark.parametrize(
    ("date", "numbers", "message"),
    [
        ("2025-03-30", range(1, 25), "has 23 intervals"),
        ("2025-10-26", range(1, 25), "has 25 intervals"),
        ("2025-02-20", range(1, 49), "--interval-minutes"),
        ("2025-02-20", range(9, 12), "ambiguous.*--timestamps end"),
        ("2025-02-20", ["x", 2, 3], "line 2"),
    ],
)
def test_unclear_hour_numbers_are_refused(tmp_path: Path, date, numbers, message) -> None:
    with pytest.raises(InputError, match=message):
        read_hours(tmp_path, date, numbers)


def test_options_resolve_interval_numbers(tmp_path: Path) -> None:
    from_one = read_hours(tmp_path, "2025-02-20", range(10, 13), timestamps="end")
    from_zero = read_hours(tmp_path, "2025-02-20", range(9, 12), timestamps="start")
    options = {"time_columns": ("Slot", "Date"), "interval_minutes": 30}
    half_hours = read_hours(tmp_path, "2025-10-26", range(1, 51), "Slot", **options)

    assert from_one.first_start == from_zero.first_start == START
    assert describe_series(half_hours)[2:] == (parse_time("2025-10-25T22:00Z"), 30, [*range(50)])


def format_sections(titles: tuple[str, str], second_header: str = "start_utc,depot [kWh]") -> str:
    return (
        f"{titles[0]}\nstart_utc,depot [kWh]\n2025-02-20 08:00,3.5\n\n"
        f"{titles[1]}\n{second_header}\n2025-02-20 09:00,1.25\n2025-02-20 10:00,2\n"
    )


@pytest.mark.parametrize(
    "titles",
    [
        ("Page 1", "Page 2"),
        ("Meter 17 on 2025-01-31,", "Meter 17 on 2025-02-01,"),
        ('"Friday, January 31"', '"Saturday, February 1"'),
    ],
)
def test_sections_of_one_meter_are_one_series(tmp_path: Path, titles) -> None:
    assert list(map(describe_series, read_text(tmp_path, format_sections(titles)))) == EXPECTED


def test_header_search_masks_no_row_of_a_table_without_titles(tmp_path: Path, monkeypatch) -> None:
    masked_rows = []
    monkeypatch.setattr(csv_table, "mask_title", masked_rows.append)
    series = read_text(tmp_path, format_table("start_utc", "2025-02-20 {utc:02}:00"))
    assert list(map(describe_series, series)) == EXPECTED
    assert masked_rows == []


@pytest.mark.parametrize(
    "text",
    [
        format_sections(("Meter 17", "Meter 18")),
        format_sections(("Import", "Export")),
        format_sections(("Page 1", "Page 2"), "start_utc,depot [Wh]"),
    ],
)
def test_sections_of_other_readings_are_refused(tmp_path: Path, text: str) -> None:
    with pytest.raises(InputError, match="split the file there"):
        read_text(tmp_path, text.replace("3.5\n", "3.5\n2025-02-20 07:00,1\n"))
