"""Of a utility's export, exactly the site's consumption is stored."""

import zipfile
import zoneinfo
from pathlib import Path

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.registers import is_cumulative
from cerise.learning.history.store import HistoryStore
from tests.history.support import format_nem12_day, parse_time, read_text, write_text

START = parse_time("2025-06-16T10:00Z")
LOAD = [7.5, 4.25, 6.0]


def format_rows(header: str, *row_formats: str) -> str:
    rows = [
        row_format.format(
            time=f"2025-06-16 {hour}:00", hour=hour, end=hour + 1, load=load, half=load / 2
        )
        for hour, load in enumerate(LOAD, 10)
        for row_format in row_formats
    ]
    return "\n".join([header, *rows])


def import_path(path: Path, **options) -> dict[str, tuple[int, list[float]]]:
    store = HistoryStore(path.parent / "store")
    import_files(store, [path], ReadOptions(**{"timezone": "UTC", "unit": "kWh"} | options))
    stored = (store.read_series(summary.name) for summary in store.list_series())
    return {series.name: (series.first_start, series.values.tolist()) for series in stored}


@pytest.mark.parametrize(
    "lines",
    [
        ("time,Import (kWh),Export (kWh),Energy Produced (kWh)", "{time},{load},1,2"),
        ("Zeit;Netzbezug [kWh];Einspeisung [kWh];Zählerstand [kWh]", "{time};{load};1;9{hour}"),
        ("time,EAN,Duration,Consumption,Cost", "{time},990000000000000017,60,{load},2.5"),
        ("time,Usage,Units,Cost,Outside", "{time},{load},kWh,($1.39),{hour}"),
        ("time,Usage,Unit", "{time},{load},kWh."),
        ("time,Usage,Cost,Share", "{time},{load},$1.39,{hour}%"),
        ("time,Usage (kWh),Max Demand (kW),Net (kWh),Reading (kWh)", "{time},{load},9,1,9{hour}"),
        ("time,depot [kWh],Outdoor temperature", "{time},{load},21"),
        ("time,Peak (kWh),Off-peak (kWh)", "{time},{half},{half}"),
        ("time,Day (kWh),Night (kWh),Total (kWh)", "{time},{half},{half},{load}"),
        ("time,Meter,Flow,Volume", "{time},M1,Export,1", "{time},M1,Import,{load}"),
        ("time,Register,Volume", "{time},Import Day,{half}", "{time},Import Night,{half}"),
        ("time,OBIS,Wert", "{time},1-1:1.29.0,{load}", "{time},1-1:2.29.0,1"),
        ("time,series,value", "{time},consumption,{load}", "{time},generation,1"),
        ("Customer,Depot\nFrom,6/16/2025 00:00\nUntil,6/17/2025 00:00\nTime,kWh", "{time},{load}"),
        (
            "Name,A,\nFirst,06/16/2025,\nLast,06/16/2025,\n,,\nStart,Usage,Units",
            "{time},{load},kwh",
        ),
        ("Time period,Usage", "{time}:00 to 2025-06-16 {end}:00:00,{load}"),
        ("Date,From - to,Usage", "2025-06-16,{hour}:00-{end}:00,{load}"),
    ],
    ids=lambda lines: lines[0],
)
def test_only_the_consumption_is_stored(tmp_path: Path, lines: tuple[str, ...]) -> None:
    assert list(import_path(write_text(tmp_path, format_rows(*lines))).values()) == [(START, LOAD)]


@pytest.mark.parametrize("name_column", [None, "Register"])
def test_alternating_tariff_registers_are_one_meter(tmp_path: Path, name_column) -> None:
    text = format_rows(
        "time,Meter,Register,Volume", "{time},M1,Import Day,{load}", "{time},M1,Export Day,1"
    ).replace("Day", "Night", 2)

    assert import_path(write_text(tmp_path, text), name_column=name_column) == {"M1": (START, LOAD)}


@pytest.mark.parametrize(
    ("header", "name"),
    [
        ("time,Kulutus,Hinta,Duration", "Kulutus"),
        ("time,Import (kWh),Tuotanto (kWh),Cost", "Import"),
        ("time,Usage,Consumption,Cost", "Usage"),
    ],
)
def test_unclear_columns_need_a_choice(tmp_path: Path, header: str, name: str) -> None:
    path = write_text(tmp_path, format_rows(header, "{time},{load},2,60"))
    with pytest.raises(InputError, match="--series"):
        import_path(path)

    assert import_path(path, series_names=(name,)) == {name: (START, LOAD)}


def test_total_of_site_columns_is_not_a_site(tmp_path: Path) -> None:
    text = format_rows("time,depot,mill,Total", "{time},{half},{half},{load}")

    assert list(import_path(write_text(tmp_path, text))) == ["depot", "mill"]


def test_registers_are_told_from_loads() -> None:
    load = np.random.default_rng(0).uniform(2, 9, 30)
    register = 41_200 + load.cumsum()
    registers = [
        register[:6],
        load.cumsum()[:24],
        np.insert(register, 10, register[9] - 0.01),
        np.insert(register, 10, [0, np.nan]),
        np.repeat(register[:4], 8),
        np.append(register, load.cumsum()),
    ]
    loads = [load, 41_200 + load, np.sort(load[:8]), np.full(48, 5.0), 100.0 + np.arange(96) % 24]

    assert all(map(is_cumulative, registers)) and not any(map(is_cumulative, loads))


def test_entsoe_exports_give_one_price_and_no_site(tmp_path: Path) -> None:
    store = HistoryStore(tmp_path)
    old, new, other, totals = (
        write_text(tmp_path, format_rows(*lines), f"{index}.csv")
        for index, lines in enumerate(
            [
                ("MTU (UTC),Day-ahead Price [EUR/MWh],BZN|AT", "{time},{load}"),
                (
                    "MTU (UTC),Area,Sequence,Day-ahead Price (EUR/MWh)",
                    "{time},BZN|AT,Without Sequence,{load}",
                ),
                ("MTU (UTC),Day-ahead Price [EUR/MWh],BZN|FR", "{time},{load}"),
                ("Time (CET/CEST),Actual Total Load [MW] - BZN|AT", "{time},{load}"),
            ]
        )
    )
    import_files(store, [old, new], region="north")
    for path, message in ((other, "can have one price"), (totals, "no series is a site load")):
        with pytest.raises(InputError, match=message):
            import_files(store, [path], region="north")

    assert [summary.name for summary in store.list_series()] == ["BZN|AT"]


def test_archive_members_without_readings_are_reported(tmp_path: Path) -> None:
    text = format_rows("start_utc,Usage (kWh)", "{time},{load}")
    others = {"view.html": "<p>", "bill.pdf": b"\xff", "readme.txt": "Your\ndata", "a.xml": "<a/>"}
    with zipfile.ZipFile(tmp_path / "export.zip", "w") as archive:
        for name, content in (others | {"usage.csv": text}).items():
            archive.writestr(name, content)

    report = import_files(HistoryStore(tmp_path), [tmp_path / "export.zip"])

    assert (report.series[0].added_count, report.skipped_names) == (3, list(map(repr, others)))
    with zipfile.ZipFile(tmp_path / "export.zip", "a") as archive:
        archive.writestr("headerless.csv", text.partition("\n")[2])
    with pytest.raises(InputError, match=r"headerless\.csv.*no header"):
        import_path(tmp_path / "export.zip")


def test_row_per_day_layout_is_named(tmp_path: Path) -> None:
    header = "Day" + "".join(f";{hour:02}:00-{hour + 1:02}:00" for hour in range(24))
    with pytest.raises(InputError, match="one row per day and one column per time"):
        read_text(tmp_path, f"{header}\n2025-06-16{';5' * 24}\n2025-06-17{';6' * 24}")


def test_nem12_without_header_and_trailer(tmp_path: Path) -> None:
    text = "200,NMI0000001,E1,1,E1,N1,M1,kWh,30,\n" + format_nem12_day("20250101", 2)

    assert [series.values.sum() for series in read_text(tmp_path, text)] == [96]


@pytest.mark.parametrize(("repeated_hour", "gap_index"), [("first", 2), ("second", 1)])
def test_autumn_hour_listed_once(tmp_path: Path, repeated_hour: str, gap_index: int) -> None:
    text = "\n".join(["time,a", *(f"2024-11-03 0{hour}:00,5" for hour in range(4))])

    (series,) = read_text(tmp_path, text, timezone="America/New_York", repeated_hour=repeated_hour)

    assert np.flatnonzero(np.isnan(series.values)).tolist() == [gap_index]


@pytest.mark.parametrize("timezone", ["CET", "europe/berlin"])
def test_time_zones_need_no_files_of_the_host(tmp_path: Path, timezone: str, request) -> None:
    request.addfinalizer(zoneinfo.reset_tzpath)
    zoneinfo.reset_tzpath([])
    text = "time,a\n2040-07-15 12:00,1\n2040-07-15 13:00,1"

    assert read_text(tmp_path, text, timezone=timezone)[0].first_start == parse_time(
        "2040-07-15T10:00Z"
    )
