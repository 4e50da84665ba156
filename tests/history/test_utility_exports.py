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
        ("time,Usage,Unit", "{time},{load},kWh."),
        ("time,Usage,Cost,Share", "{time},{load},$1.39,{hour}%"),
        ("time,Peak (kWh),Off-peak (kWh)", "{time},{half},{half}"),
        ("time,Electricity 1 (Low Tariff),Electricity 2 (High Tariff)", "{time},{half},{half}"),
        ("time,Rate 1,Rate 2,Export Rate 1", "{time},{half},{half},1"),
        ("time,Import T1 kWh,Import T2 kWh", "{time},{half},{half}"),
        ("time,1.8.1,1.8.2,2.8.1", "{time},{half},{half},1"),
        ("time,Energy A+,Energy A-,Status A+", "{time},{load},1,1.2.{hour}"),
        ("time,Electricity (kWh),Volume (m³)", "{time},{load},1"),
        ("time,Usage,Water (m3)", "{time},{load},1"),
        ("time,Meter,Volume,Unit", "{time},E,{load},kWh", "{time},G,1,m3", "{time},G,11,kWh"),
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


@pytest.mark.parametrize(
    "lines",
    [
        ("time,Usage,Units,Cost,Outside", "{time},{load},kWh,($1.39),{hour}"),
        ("time,Usage (kWh),Max Demand (kW),Net (kWh),Reading (kWh)", "{time},{load},9,1,9{hour}"),
        ("time,depot [kWh],Outdoor temperature", "{time},{load},21"),
        ("time,Day (kWh),Night (kWh),Total (kWh)", "{time},{half},{half},{load}"),
    ],
    ids=lambda lines: lines[0],
)
def test_only_the_consumption_is_proposed(tmp_path: Path, lines: tuple[str, ...]) -> None:
    path = write_text(tmp_path, format_rows(*lines))
    with pytest.raises(InputError, match="--accept-mapping"):
        import_path(path)

    assert list(import_path(path, accept_mapping=True).values()) == [(START, LOAD)]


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
        ("time,Import (kWh),Gamyba (kWh),Cost", "Import"),
        ("time,Usage,Consumption,Cost", "Usage"),
        ("time,Mill (day),Mill (night),Duration [min]", "Mill (day)"),
    ],
)
def test_unclear_columns_need_a_choice(tmp_path: Path, header: str, name: str) -> None:
    path = write_text(tmp_path, format_rows(header, "{time},{load},2,60"))
    with pytest.raises(InputError, match="--mapping"):
        import_path(path)

    assert import_path(path, series_names=(name,)) == {name: (START, LOAD)}


def test_total_of_site_columns_is_not_a_site(tmp_path: Path) -> None:
    text = format_rows("time,depot,mill,Total", "{time},{half},{half},{load}")

    assert list(import_path(write_text(tmp_path, text), accept_mapping=True)) == ["depot", "mill"]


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


@pytest.mark.parametrize("series_names", [(), ("Import",)])
def test_idle_register_beside_a_rising_one_is_refused(tmp_path: Path, series_names) -> None:
    text = format_rows("time,Import,Export", "{time},5230.5,70{hour}")
    with pytest.raises(InputError, match=r"'Import' never falls.*cumulative"):
        import_path(write_text(tmp_path, text), series_names=series_names)


def test_constant_load_beside_its_own_register_is_stored(tmp_path: Path) -> None:
    text = format_rows("time,Usage,Reading", "{time},1,70{hour}")

    assert import_path(write_text(tmp_path, text), accept_mapping=True) == {
        "Usage": (START, [1, 1, 1])
    }


def test_missing_tariff_reading_is_a_gap(tmp_path: Path) -> None:
    text = format_rows("time,Day,Night", "{time},{load},0").replace("4.25", "n/a")

    (_, values) = import_path(write_text(tmp_path, text))["consumption"]

    np.testing.assert_array_equal(values, [7.5, np.nan, 6.0])


def test_gas_in_two_columns_is_no_load(tmp_path: Path) -> None:
    text = format_rows("time,Volume (m³),Energy (kWh)", "{time},{half},{load}")
    with pytest.raises(InputError, match="no series is a site load"):
        import_path(write_text(tmp_path, text))


@pytest.mark.parametrize(
    ("header", "expected_names"),
    [
        ("time,hub,node_id,version", ["hub"]),
        ("time,Spot price,Demand,Temperature", ["Spot price"]),
        ("time,hub [EUR/MWh],Load [MW],node_id", ["Load", "hub"]),
        ("time,A1,A2,A3", ["A1", "A2", "A3"]),
    ],
)
def test_price_unit_applies_only_to_prices(tmp_path: Path, header: str, expected_names) -> None:
    path = write_text(tmp_path, format_rows(header, "{time},{load},4711,1"))

    assert sorted(import_path(path, unit="EUR/MWh", accept_mapping=True)) == expected_names


def test_unclear_price_columns_need_a_choice(tmp_path: Path) -> None:
    path = write_text(tmp_path, format_rows("time,lmp,pnode", "{time},{load},4711"))
    with pytest.raises(InputError, match="--mapping"):
        import_path(path, unit="USD/MWh")

    assert import_path(path, unit="USD/MWh", series_names=("lmp",)) == {"lmp": (START, LOAD)}


@pytest.mark.parametrize(
    "lines",
    [
        ("time,depot,mill", "{time},{load},1.2.3"),
        ("time,site,value", "{time},depot,{load}", "{time},mill,1.2.3"),
    ],
)
def test_errors_outside_the_selected_series_are_ignored(tmp_path: Path, lines) -> None:
    path = write_text(tmp_path, format_rows(*lines))

    assert import_path(path, series_names=("depot",)) == {"depot": (START, LOAD)}


ENTSOE_XML = (
    "<Publication_MarketDocument><type>A44</type><TimeSeries>"
    "<in_Domain.mRID>10Y1001A1001A82H</in_Domain.mRID><currency_Unit.name>EUR</currency_Unit.name>"
    "<price_Measure_Unit.name>MWH</price_Measure_Unit.name><Period><timeInterval>"
    "<start>2025-06-16T09:00Z</start><end>2025-06-16T10:00Z</end></timeInterval>"
    "<resolution>PT60M</resolution><Point><position>1</position><price.amount>9</price.amount>"
    "</Point></Period></TimeSeries></Publication_MarketDocument>"
)


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(
    "lines",
    [
        ("MTU (UTC),Day-ahead Price [EUR/MWh],Currency,BZN|DE-LU", "{time},{load},EUR"),
        ("MTU (UTC),Price,Currency,BZN|DE-LU", "{time},{load},EUR"),
        ("MTU (UTC),BZN|DE-LU Day-ahead Price [EUR/MWh]", "{time},{load}"),
        ("MTU (UTC),BZN|DE-LU / Day-ahead Price (EUR/MWh)", "{time},{load}"),
        ("MTU (UTC),BZN|DE-LU [EUR/MWh]", "{time},{load}"),
        ("BZN|DE-LU,MTU (UTC),Day-ahead Price [EUR/MWh]", ",{time},{load}"),
        ("MTU (UTC),Day-ahead Price [EUR/MWh] - BZN|DE-LU", "{time},{load}"),
        ("MTU (UTC),Area,Sequence,Day-ahead Price (EUR/MWh)", "{time},BZN|DE-LU,Sequence 1,{load}"),
        (
            "DateTime(UTC)\tResolutionCode\tAreaCode\tContractType\tSequence\t"
            "Price[Currency/MWh]\tCurrency\tUpdateTime(UTC)",
            "{time}\tPT60M\t10Y1001A1001A82H\tDay-ahead\t1\t{load}\tEUR\t2025-06-15 12:01",
        ),
    ],
    ids=lambda lines: lines[0],
)
def test_entsoe_styles_of_one_zone_give_one_series(tmp_path: Path, lines, direction: int) -> None:
    store = HistoryStore(tmp_path)
    paths = [write_text(tmp_path, format_rows(*lines)), write_text(tmp_path, ENTSOE_XML, "a.xml")]

    for path in paths[::direction]:
        import_files(store, [path], region="north")

    (summary,) = store.list_series()
    assert (summary.unit, summary.is_public) == ("EUR/MWh", True)
    assert store.read_series(summary.name).values.tolist() == [9, *LOAD]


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
