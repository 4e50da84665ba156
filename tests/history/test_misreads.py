"""Inputs that must be stored correctly or refused, and must not damage stored values."""

import sqlite3
from datetime import UTC, datetime

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.store import HistoryStore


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


@pytest.mark.parametrize("qualities", ["AAN", "NAA"])
def test_null_day_of_one_channel_is_a_gap(store, qualities):
    assert import_lines(store, create_nem12(E1=qualities, E2="AAA")).values.tolist() == [4] * 96


def test_null_channel_replaces_nothing(store):
    import_lines(store, create_nem12(E1="A", E2="A"))
    series = import_lines(store, create_nem12(E1="N", E2="A"), replace_values=True)
    assert series.values.tolist() == [4] * 48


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

    def append_after_other_import(*arguments, **options):
        import_lines(other, lines, name="b", region="north")
        return other.append_series(*arguments, **options)

    monkeypatch.setattr(store, "append_series", append_after_other_import)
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
    store.rename_meter("a", "b", lambda _: None)
    store.remove_series(["b"])
    assert store.path.read_bytes().count(np.float64(12.34).tobytes()) == 0
