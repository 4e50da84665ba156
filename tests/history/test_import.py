"""The store, and imports into it through the library and the command line."""

import shutil
import sqlite3
import stat
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest

from cerise.errors import InputError, StorageError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import CHUNK_SECONDS, AppendResult, HistoryStore
from tests.history.support import (
    describe_series,
    format_nem12,
    format_nem12_day,
    parse_time,
    write_text,
)
from tests.support.clusters import create_cluster, run_cerise, run_cerise_json

# One hour before a chunk boundary.
START = 720 * CHUNK_SECONDS - 3600
ACCEPT = ReadOptions(accept_mapping=True)


def create_load(values: list[float], offset_seconds: int = 0, minutes: int = 60) -> Series:
    return Series(
        "a", SeriesKind.LOAD, "kW", START + offset_seconds, 60 * minutes, np.array(values)
    )


def format_table(header: str, *rows: str) -> str:
    lines = [f"{START + 900 * index},{row}" for index, row in enumerate(rows)]
    return "\n".join([f"timestamp,{header}", *lines])


@pytest.fixture
def store(tmp_path: Path) -> HistoryStore:
    return HistoryStore(tmp_path / "history")


def test_append_adds_fills_gaps_and_is_idempotent(store: HistoryStore) -> None:
    store.append_series([create_load([1, np.nan, 3])])
    update = create_load([2, np.nan, 4], 3600)
    assert store.append_series([update]) == [AppendResult("a", 2, 0, 0)]
    assert store.append_series([update]) == [AppendResult("a", 0, 2, 0)]
    padded = store.read_series("a", start=START - 3600, end=START + 5 * 3600)
    assert describe_series(padded) == ("a", "kW", START - 3600, 60, [None, 1, 2, 3, 4, None])
    assert stat.S_IMODE(store.path.stat().st_mode) == 0o600


def test_different_value_needs_replace(store: HistoryStore) -> None:
    store.append_series([create_load([1, 2])])
    with pytest.raises(InputError, match=r"different value at .*--replace"):
        store.append_series([create_load([1, 5, 6])])
    assert store.read_series("a").values.tolist() == [1, 2]
    results = store.append_series([create_load([1, 5, 6])], replace_values=True)
    assert results == [AppendResult("a", 1, 1, 1)]
    assert store.read_series("a").values.tolist() == [1, 5, 6]


def test_series_may_change_resolution_and_start_on_a_half_hour(store: HistoryStore) -> None:
    store.append_series([create_load([1, 2]), create_load([4, 6], 7200, 15)])
    store.append_series([create_load([7], 9000)])
    assert store.read_series("a").values.tolist() == [1] * 4 + [2] * 4 + [4, 6] + [7] * 4
    hourly = store.read_series("a", interval_seconds=3600)
    assert describe_series(hourly)[4] == [1, 2, 6, None]


def test_reader_never_sees_part_of_an_append(store: HistoryStore) -> None:
    store.append_series([create_load([1])])

    def generate_series() -> Iterator[Series]:
        yield create_load([2], 3600)
        assert store.read_series("a").values.tolist() == [1]
        yield create_load([3], 7200)

    store.append_series(generate_series())
    assert store.read_series("a").values.tolist() == [1, 2, 3]


def test_removal_erases_the_values_from_the_file(store: HistoryStore) -> None:
    store.append_series([create_load([1234.5678])])
    with pytest.raises(InputError, match="no stored series is named 'b'"):
        store.remove_series(["a", "b"])
    assert np.float64(1234.5678).tobytes() in store.path.read_bytes()
    store.remove_series(["a"])
    assert store.list_series() == []
    assert np.float64(1234.5678).tobytes() not in store.path.read_bytes()


def test_newer_or_damaged_store_is_refused(store: HistoryStore) -> None:
    store.append_series([create_load([1])])
    with closing(sqlite3.connect(store.path)) as connection:
        connection.execute("PRAGMA user_version = 99")
    with pytest.raises(StorageError, match="format version 99"):
        store.list_series()
    store.path.write_bytes(b"x" * 20_000)
    with pytest.raises(StorageError, match="not a database"):
        store.list_series()


def test_import_converts_to_kw_and_price_per_mwh(store: HistoryStore, tmp_path: Path) -> None:
    text = format_table("a [Wh],b [MW],c [ct/kWh],d [kvarh]", "500,2,30,1", "250,3,-1,1")
    report = import_files(store, [write_text(tmp_path, text)], ACCEPT, region="north")
    assert report.skipped_names == ["d"]
    assert [describe_series(store.read_series(name)) for name in "abc"] == [
        ("a", "kW", START, 15, [2, 1]),
        ("b", "kW", START, 15, [2000, 3000]),
        ("c", "EUR/MWh", START, 15, [300, -10]),
    ]
    assert [each.region for each in store.list_series(SeriesKind.PRICE)] == ["north"]


def test_price_is_public_only_if_all_of_its_values_are(store: HistoryStore, tmp_path: Path) -> None:
    path = write_text(tmp_path, format_table("price [EUR/MWh]", "30", "40"))
    import_files(store, [path], name="market", public_prices=True)
    import_files(store, [path], name="tariff")

    import_files(store, [path], name="tariff", public_prices=True)
    import_files(store, [path], name="mixed", public_prices=True)
    import_files(store, [path], name="mixed")

    actual = {summary.name: summary.is_public for summary in store.list_series()}
    assert actual == {"market": True, "mixed": False, "tariff": False}


def test_command_reports_the_prices_that_training_leaves_out(tmp_path: Path) -> None:
    shutil.copy(create_cluster(tmp_path / "cluster").path / "alliance.json", tmp_path)
    (tmp_path / "site.toml").touch()
    path = write_text(tmp_path, format_table("price [EUR/MWh]", "30", "40"))
    arguments = ("data", "import", path, "--directory", tmp_path, "--name")

    reports = [
        run_cerise_json(*arguments, "tariff"),
        run_cerise_json(*arguments, "market", "--public-prices"),
    ]

    assert [report["confidential_price_names"] for report in reports] == [["tariff"], []]


def test_consumption_channels_of_a_meter_point_are_one_site(
    store: HistoryStore, tmp_path: Path
) -> None:
    text = format_nem12(
        "200,NMI0000001,E1B1,1,E1,N1,M1,kWh,30,",
        format_nem12_day("20250101", 1),
        "200,NMI0000001,E1B1,2,B1,N1,M1,kWh,30,",
        format_nem12_day("20250101", 9),
        "200,NMI0000001,E1E2B1,3,E2,N1,M1,Wh,15,",
        format_nem12_day("20250102", 250, 96),
        "200,NMI0000001,E1E2B1,1,E1,N1,M1,kWh,15,",
        format_nem12_day("20250102", 1, 96),
    )
    import_files(store, [write_text(tmp_path, text)])
    (summary,) = store.list_series()
    start = parse_time("2025-01-01T00:00+10:00")
    expected = ("NMI0000001", "kW", start, 15, [2] * 96 + [5] * 96)
    assert describe_series(store.read_series(summary.name)) == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (format_table("c,d", "1,1", "2,2"), "'c' has no unit; pass --unit"),
        (format_table("b [kWh]", *map(str, range(30))), "cumulative"),
        (format_table("a [EUR/MWh]", "1", "2"), "stored as a load"),
        (format_table("b [EUR/MWh],c [EUR/MWh]", "1,1", "2,2"), "can have one price"),
        (format_table("b [kvar]", "1", "2"), "no series is a site load or a price"),
        (format_table("b [kW]", "1", "2", "x1"), "line 4"),
    ],
)
def test_one_bad_file_imports_nothing(
    store: HistoryStore, tmp_path: Path, text: str, message: str
) -> None:
    good_path = write_text(tmp_path, format_table("a [kW]", "1", "2"), "good.csv")
    with pytest.raises(InputError, match=message):
        import_files(store, [good_path, write_text(tmp_path, text)], ACCEPT, region="north")
    assert store.list_series() == []


def test_commands_inspect_import_and_list(tmp_path: Path) -> None:
    path = write_text(tmp_path, format_table("value", "1.5", "", "2"))
    (inspected,) = run_cerise_json("data", "inspect", path, "--unit", "kWh")["series"]
    assert inspected == {
        "name": "value",
        "kind": "load",
        "unit": "kWh",
        "interval_minutes": 15,
        "value_count": 2,
        "missing_count": 1,
        "first_start": "2025-03-12T23:00:00Z",
        "last_start": "2025-03-12T23:30:00Z",
        "sum": 3.5,
    }
    cluster_directory = tmp_path / "cluster"
    run_cerise("init", cluster_directory)
    node_directory = min(cluster_directory.glob("nodes/operator-*"))
    operator_name = node_directory.name.removeprefix("operator-")
    arguments = ("data", "import", path, "--cluster", cluster_directory, "--unit", "kWh")
    assert operator_name in run_cerise(*arguments, exit_code=2).stderr
    run_cerise(*arguments, "--operator", operator_name, "--name", "depot", "--region", "north")
    (listed,) = run_cerise_json("data", "list", "--directory", node_directory)["series"]
    assert (listed["name"], listed["unit"], listed["region"]) == ("depot", "kW", "north")
