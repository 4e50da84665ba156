"""Times are read as their header and cells state them, or refused."""

import pytest

from cerise.errors import InputError
from cerise.learning.history.series import SeriesKind
from tests.history.support import parse_time, read_text

START = parse_time("2025-07-14T10:00Z")
TIMES = ("10:00", "10:15", "10:30")
RANGES = ("10:00-10:15", "10:15-10:30", "10:30-10:45")


def read_times(directory, header, times=TIMES, date="2025-07-14", **options):
    text = "\n".join([f"{header};a [kW]", *(f"{date} {time};5" for time in times)])
    (series,) = read_text(directory, text, **options)
    return series


@pytest.mark.parametrize(
    ("header", "offset_seconds"),
    [
        ("Time from smart meter (interval end)", -900),
        ("Zeitstempel von Messstelle (Ende der Viertelstunde)", -900),
        ("Endzeit", -900),
        ("Intervallende", -900),
        ("ENDTIME", -900),
        ("To (UTC)", -900),
        ("valid_to_utc", -900),
        ("Messung bis", -900),
        ("Time (rounded to 15 min)", 0),
        ("Intervallbeginn - Ende", 0),
        ("Zeit von-bis", 0),
        ("Kalenderzeit", 0),
        ("Trend time", 0),
    ],
)
def test_header_names_the_start_or_end(tmp_path, header, offset_seconds):
    assert read_times(tmp_path, header, timezone="UTC").first_start == START + offset_seconds


@pytest.mark.parametrize(
    "header", ["Messende", "Time to nearest minute", "Time (CET to UTC)", "Start (period end)"]
)
def test_ambiguous_header_needs_the_option(tmp_path, header):
    with pytest.raises(InputError, match="--timestamps"):
        read_times(tmp_path, header, timezone="UTC")
    assert read_times(tmp_path, header, timezone="UTC", timestamps="start").first_start == START


@pytest.mark.parametrize("header", ["Interval ending", "Zeitraum ab/bis", "Start time - End time"])
def test_range_starts_with_its_first_time(tmp_path, header):
    assert read_times(tmp_path, header, RANGES, timezone="UTC").first_start == START


@pytest.mark.parametrize(
    "header",
    ["time_gmt_bst", "Time (BST or GMT)", "Time (UTC+0, in July UTC+1)", "Time (GMT with DST)"],
)
def test_header_with_summer_time_needs_the_option(tmp_path, header):
    with pytest.raises(InputError, match="--timezone"):
        read_times(tmp_path, header)
    assert read_times(tmp_path, header, timezone="Europe/London").first_start == START - 3600


@pytest.mark.parametrize("header", ["Time (GMT)", "Time (UTC, heure d'été)", "Time UTC/15min"])
def test_timezone_option_must_agree_with_the_header(tmp_path, header):
    with pytest.raises(InputError, match="omit --timezone"):
        read_times(tmp_path, header, timezone="Europe/London")
    assert read_times(tmp_path, header).first_start == START


@pytest.mark.parametrize("times", [RANGES[:1], ("10:00-11:00", "11:00-12:00")])
def test_few_ranges_are_no_offsets(tmp_path, times):
    series = read_times(tmp_path, "time", times, timezone="UTC", interval_minutes=15)
    assert series.first_start == START


def test_empty_row_for_the_day_keeps_the_ranges(tmp_path):
    rows = [f"2025-07-14;{text};5" for text in RANGES]
    text = "\n".join(["date;time;a [kW]", *rows, "2025-07-14;00:00-24:00;"])
    assert read_text(tmp_path, text, timezone="UTC")[0].first_start == START


def test_range_that_may_be_an_offset_is_refused(tmp_path):
    with pytest.raises(InputError, match="a time or a UTC offset"):
        read_times(tmp_path, "time", ["10:00-11:00"], timezone="UTC", interval_minutes=60)
    offsets = ["04:00-05:00", "05:00-05:00"]
    assert read_times(tmp_path, "time", offsets).first_start == START - 3600


@pytest.mark.parametrize("date", ["25/3/14", "25-Mar-14", "25 Mar 14", "25/03/14"])
def test_date_that_may_start_with_the_year_is_refused(tmp_path, date):
    with pytest.raises(InputError, match="--date-order"):
        read_times(tmp_path, "start_utc", date=date)


def read_prices(directory, columns, **options):
    rows = [f"2025-07-14,{time},5,6" for time in TIMES]
    return read_text(directory, "\n".join([f"Date,Time,{columns}", *rows]), **options)


@pytest.mark.parametrize(
    "columns",
    [
        "Total consumption [MWh],Total price [€/MWh]",
        "Total[MWh],Price [€/MWh]",
        "Norwich depot [MWh],Price [€/MWh]",
        "load [kW],Germany contract price [€/MWh]",
    ],
)
def test_private_table_is_not_smard(tmp_path, columns):
    load, price = read_prices(tmp_path, columns, timezone="UTC", accept_mapping=True)
    assert (load.kind, price.first_start, price.is_public) == (SeriesKind.LOAD, START, False)


def test_country_column_does_not_override_the_timezone_option(tmp_path):
    with pytest.raises(InputError, match="omit --timezone"):
        read_prices(tmp_path, "load [kW],France [€/MWh]", timezone="UTC")
