"""Inputs that must be stored correctly or refused, and must not damage stored values."""

import contextlib
import sqlite3
import time
from datetime import UTC, datetime

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.store import HistoryStore
from cerise.site.readings import Reading, store_readings


@pytest.fixture
def store(tmp_path):
    return HistoryStore(tmp_path / "history")


def import_lines(store, lines, options=None, name="a", **arguments):
    path = store.path.parent.with_name(f"{name}.csv")
    path.write_text("\n".join(lines), encoding="utf-8")
    import_files(store, [path], options, name=name, **arguments)
    return store.read_series(name)


def create_nem12(**qualities_by_channel):
    lines = []
    for channel, qualities in qualities_by_channel.items():
        lines.append(f"200,NMI0000001,E1E2,1,{channel},N1,M1,kWh,30,")
        lines += [f"300,2025010{day},{'1,' * 48}{flag}" for day, flag in enumerate(qualities, 1)]
    return lines


def create_table(header, cells="5"):
    return [header, *(f"2025-07-14 0{hour}:00,{cells}" for hour in range(3))]


START = datetime(2025, 7, 14, tzinfo=UTC).timestamp()
RECENT_START = int(time.time()) // 3600 * 3600 - 3 * 3600


def import_values(store, lines, **options):
    """Return the stored values, or None if the file is refused."""
    try:
        return import_lines(store, lines, ReadOptions(**options)).values.tolist()
    except InputError:
        return None


def post_reading(store, offset_seconds, power_kw, duration_seconds, replace_values=False):
    """Store one reading and return the meter's values without gaps."""
    start = datetime.fromtimestamp(RECENT_START + offset_seconds, UTC)
    store_readings(store, "a", [Reading(start, power_kw, None, duration_seconds)], replace_values)
    values = store.read_series("a").values
    return values[~np.isnan(values)].tolist()


@pytest.mark.parametrize("qualities", ["AAN", "NAA"])
def test_null_day_of_one_channel_is_a_gap(store, qualities):
    assert import_lines(store, create_nem12(E1=qualities, E2="AAA")).values.tolist() == [4] * 96


def test_null_channel_replaces_nothing(store):
    import_lines(store, create_nem12(E1="A", E2="A"))
    with pytest.raises(InputError, match=r"NMI0000001 E1.*--series"):
        import_lines(store, create_nem12(E1="N", E2="A"), replace_values=True)
    assert store.read_series("a").values.tolist() == [4] * 48


def test_empty_last_cell_of_a_register_replaces_nothing(store):
    lines = create_table("start_utc,import peak [kWh],import controlled [kWh]", "5,1")
    import_lines(store, lines)
    lines[-1] = lines[-1].replace(",5,", ",,")
    assert import_lines(store, lines, replace_values=True).values.tolist() == [6] * 3


def test_correction_without_a_configured_channel_is_refused(store):
    import_lines(store, create_nem12(E1="A", E2="A"))
    with pytest.raises(InputError, match="NMI0000001 E1"):
        import_lines(store, create_nem12(E2="A"), replace_values=True)
    assert store.read_series("a").values.tolist() == [4] * 48


def test_price_keeps_its_region(store):
    lines = create_table("start_utc,price [EUR/MWh]")
    import_lines(store, lines, region="north")
    with pytest.raises(InputError, match="--name"):
        import_lines(store, lines, region="south")
    assert store.read_series("a").region == "north"


@pytest.mark.parametrize("header", ["Start - End (UTC)", "Time (converted to UTC)"])
def test_start_header_is_not_read_as_end(store, header):
    assert import_lines(store, create_table(f"{header},a [kW]")).first_start == START


@pytest.mark.parametrize("month", ["25-03-", "25/03/", "25.03."])
def test_leading_two_digit_year_is_refused(store, month):
    with pytest.raises(InputError, match="--date-order"):
        import_lines(
            store,
            ["start_utc,a [kW]", f"{month}14 23:00,5", f"{month}15 00:00,4", f"{month}15 01:00,4"],
        )


def test_total_price_is_private(store):
    lines = create_table("date,Total price [€/MWh]")
    assert import_lines(store, lines, ReadOptions(timezone="UTC")).first_start == START
    assert not store.list_series()[0].is_public


@pytest.mark.parametrize("zone", ["GMT/BST", "UTC+0/+1"])
def test_header_with_summer_time_uses_timezone_option(store, zone):
    lines = create_table(f"Time ({zone}),a [kW]")
    assert (
        import_lines(store, lines, ReadOptions(timezone="Europe/London")).first_start
        == START - 3600
    )


def test_clock_range_may_span_a_clock_change(store):
    ranges = ("01:30-01:45", "01:45-03:00", "03:00-03:15")
    lines = ["date,time,a [kW]", *(f"2025-03-30,{text},5" for text in ranges)]
    series = import_lines(store, lines, ReadOptions(timezone="Europe/Berlin"))
    assert (series.interval_seconds, series.values.tolist()) == (900, [5] * 3)


def test_price_stored_before_the_write_lock_is_seen(store, monkeypatch):
    lines = create_table("start_utc,price [EUR/MWh]")
    other = HistoryStore(store.path.parent)

    def edit_after_other_import():
        import_lines(other, lines, name="b", region="north")
        return other.edit_history()

    monkeypatch.setattr(store, "edit_history", edit_after_other_import)
    with pytest.raises(InputError, match="one price"):
        import_lines(store, lines, region="north")


def test_removal_erases_renamed_readings(store, monkeypatch):
    connect = sqlite3.connect

    def connect_without_secure_delete(*arguments, **options):
        connection = connect(*arguments, **options)
        connection.execute("PRAGMA secure_delete = OFF")
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_without_secure_delete)
    lines = ["timestamp,a [kW]", *(f"{int(START) + 900 * index},12.34" for index in range(20_000))]
    for name in "ab":
        import_lines(store, lines, name=name, allow_duplicates=True)
    store.rename_meter("a", "b", {})
    store.remove_series(["b"])
    assert store.path.read_bytes().count(np.float64(12.34).tobytes()) == 0


def test_stated_interval_is_used(store):
    edges = [int(START) + 900 * index for index in (*range(17), 20, 24)]
    lines = [f"{edges[index]},{edges[index + 1]},5" for index in range(18)]
    assert import_lines(store, ["start_utc,end_utc,a [kWh]", *lines]).values[-1] == 5


def test_resolution_code_is_used(store):
    lines = ["DateTime(UTC),ResolutionCode,AreaCode,Price[Currency/MWh],Currency"]
    lines += [f"2025-09-30 {hour:02}:00,PT60M,10YNL----------L,5,EUR" for hour in range(23)]
    lines += [
        f"2025-09-30 23:{minute:02},PT15M,10YNL----------L,5,EUR" for minute in (0, 15, 30, 45)
    ]
    assert import_values(store, lines) == [5] * 96


def test_row_order_does_not_swap_the_repeated_hour(store):
    lines = [
        "time,a [kW]",
        *(
            f"2025-10-26 0{hour}:00,{value}"
            for hour, value in ((0, 1), (3, 5), (2, 4), (1, 2), (2, 3), (4, 6))
        ),
    ]
    assert import_values(store, lines, timezone="Europe/Berlin") in (None, [1, 2, 3, 4, 5, 6])


def test_daily_register_is_not_interval_energy(store):
    lines = [
        "timestamp,a [kWh]",
        *(f"{int(START) + 3600 * hour},{hour % 24 + 1}" for hour in range(168)),
    ]
    assert import_values(store, lines) in (None, [1] * 168)


def test_hour_25_may_be_the_repeated_hour(store):
    lines = [
        "date,hour,a [kW]",
        *(f"2025-11-02,{hour},{index}" for index, hour in enumerate([1, 2, 25, *range(3, 25)])),
    ]
    assert import_values(store, lines, timezone="America/Los_Angeles") in (None, list(range(25)))


def test_unknown_production_header_is_not_a_site(store, tmp_path):
    path = tmp_path / "meter.csv"
    path.write_text("\n".join(create_table("start_utc,Vartojimas,Gamyba", "5,1")))
    with pytest.raises(InputError, match="--accept-mapping"):
        import_files(store, [path], ReadOptions(unit="kWh"))
    assert store.list_series() == []


def test_correction_with_a_shorter_channel_keeps_the_sum(store):
    import_lines(store, create_nem12(E1="AA", E2="AA"))
    with contextlib.suppress(InputError):
        import_lines(store, create_nem12(E1="A", E2="AA"), replace_values=True)
    assert store.read_series("a").values.tolist() == [4] * 96


def test_mostly_empty_register_replaces_nothing(store):
    header = "start_utc,import peak [kWh],import controlled [kWh]"
    import_lines(store, create_table(header, "5,1"))
    with contextlib.suppress(InputError):
        import_lines(store, create_table(header, ",1"), replace_values=True)
    assert store.read_series("a").values.tolist() == [6] * 3


def test_posted_reading_keeps_an_imported_correction(store):
    post_reading(store, 0, 9000, 600)
    import_lines(
        store,
        ["timestamp,a [kW]", f"{RECENT_START},90", f"{RECENT_START + 300},80"],
        replace_values=True,
    )
    assert post_reading(store, 600, 70, 300) == [90, 80, 70]


def test_period_resumes_after_a_sample(store):
    post_reading(store, -300, 800, 300)
    post_reading(store, 60, 800, None)
    assert post_reading(store, 0, 800, 3600) == [800] * 13


def test_removed_readings_do_not_return(store):
    post_reading(store, 0, 9000, 300)
    store.remove_series(["a"])
    assert post_reading(store, 300, 70, 300) == [70]


def test_shorter_replacement_leaves_a_gap(store):
    post_reading(store, 0, 9000, 3600)
    assert post_reading(store, 0, 90, 900, replace_values=True) == [90] * 3


def test_known_production_header_is_left_out(store):
    lines = create_table("start_utc,Kulutus,Tuotanto", "5,1")
    assert import_values(store, lines, unit="kWh", accept_mapping=True) == [5] * 3


@pytest.mark.parametrize("missing_hours", [(60, 61), range(44, 56), range(30, 100)])
def test_daily_register_with_a_gap_is_refused(store, missing_hours):
    hours = [hour for hour in range(240) if hour not in missing_hours]
    lines = [f"{int(START) + 3600 * hour},{hour % 24 + 1}" for hour in hours]
    with pytest.raises(InputError, match="cumulative"):
        import_lines(store, ["timestamp,a [kWh]", *lines])


@pytest.mark.parametrize("direction", [1, -1])
def test_rows_sorted_by_local_time_are_refused(store, direction):
    times = ["01:30", "02:00", "02:00", "02:30", "02:30", "03:00"][::direction]
    lines = [f"2025-10-26 {text},{index}" for index, text in enumerate(times)]
    with pytest.raises(InputError, match="not in time order"):
        import_lines(store, ["time,a [kW]", *lines], ReadOptions(timezone="Europe/Berlin"))


@pytest.mark.parametrize(
    ("day_count", "wrong_values"),
    [(3, {36: 0}), (3, {36: 11.9}), (30, {36: 0, 37: 0, 38: 0, 250: 99, 400: 2})],
)
def test_daily_register_with_wrong_readings_is_refused(store, day_count, wrong_values):
    lines = [
        f"{int(START) + 3600 * hour},{wrong_values.get(hour, hour % 24 + 1)}"
        for hour in range(24 * day_count)
    ]
    with pytest.raises(InputError, match="cumulative"):
        import_lines(store, ["timestamp,a [kWh]", *lines])


def test_lifetime_register_with_a_low_reading_is_refused(store):
    values = [123_456 + 50 * hour - 100_000 * (hour == 84) for hour in range(168)]
    lines = [f"{int(START) + 3600 * hour},{value}" for hour, value in enumerate(values)]
    with pytest.raises(InputError, match="cumulative"):
        import_lines(store, ["timestamp,a [kWh]", *lines])
