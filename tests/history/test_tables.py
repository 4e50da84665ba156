"""Tidy CSV and Parquet, as people and spreadsheets write them."""

import gzip
import zipfile
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from cerise.errors import InputError
from cerise.learning.history.formats import csv_table, source
from cerise.learning.history.readers import ReadOptions, read_file
from tests.history.support import describe_series, parse_time, read_text, write_text

START = parse_time("2025-03-14T12:00Z")
CLEAN = "start_utc,a [kW]\n2025-03-14 12:00,1234.5\n2025-03-14 13:00,\n2025-03-14 14:00,-2\n"
EXPECTED = [("a", "kW", START, 60, [1234.5, None, -2.0])]


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", ";").replace("1234.5", "1.234,5"),
        CLEAN.replace("1234.5", '"1,234.5"').replace(",-2", ", \u22122 "),
        CLEAN.replace("1234.5", "1\u202f234.5").replace("13:00,", "13:00,N/A"),
        "Meter report\nExported,2025-04-01\n\n" + CLEAN.replace("\n", "\n,\n  \n"),
        CLEAN.replace("a [kW]", "a\n,kW"),
        CLEAN.replace("a [kW]", "a_kw"),
        CLEAN.replace("[kW]", "\uff08kW\uff09"),
        CLEAN.replace("\n", ",\n"),
        CLEAN + CLEAN,
        CLEAN.replace("2025-03-14", "14.03.25"),
        CLEAN.replace("2025-03-14", "3/14/2025"),
        CLEAN.replace("2025-03-14", "14-Mar-2025"),
        CLEAN.replace("2025-03-14 ", "2025-03-14,").replace("start_utc", "Date,Time (UTC)"),
        "t,a (kW)\n2025-03-14T15:00+01:00,-2\n2025-03-14T14:00+01,\n2025-03-14T07:00-0500,1234.5",
        "end_utc;a [KW]\n2025-03-14 1:00 PM;1234,5\n2025-03-14 2:00 PM;-\n2025-03-14 3:00 PM;-2\n",
        f"timestamp,a [kW]\n{START},1234.5\n{START + 3600},NaN\n{START + 7200}000,-2\n",
    ],
)
def test_spellings_give_the_same_series(tmp_path: Path, text: str) -> None:
    assert list(map(describe_series, read_text(tmp_path, text))) == EXPECTED


def test_compressed_files_give_the_same_series(tmp_path: Path) -> None:
    (tmp_path / "a.gz").write_bytes(gzip.compress(CLEAN.encode()))
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        archive.writestr("a.csv", CLEAN)
        archive.writestr("__MACOSX/._a.csv", b"\xff")
    for name in ("a.gz", "a.zip"):
        assert list(map(describe_series, read_file(tmp_path / name))) == EXPECTED


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        (CLEAN.replace("start_utc", "time"), {}, "no UTC offset.*--timezone"),
        (CLEAN.replace("start_utc", "time"), {"timezone": "Mars"}, "'Mars' is unknown"),
        (CLEAN.replace("2025-03-14", "03/04/2025"), {}, "ambiguous.*--date-order"),
        (CLEAN.replace(",", ";").replace("1234.5", "1.234"), {}, "'9.999' are ambiguous"),
        (CLEAN.replace("1234.5", "12.5 kW"), {}, "line 2, column 'a \\[kW\\]'.*'99.9 kW'"),
        (CLEAN.replace(",", ";").replace("-2", "2,5"), {}, "line 4.*decimal mark"),
        (CLEAN + "\n \n2025-02-30 00:00,1\n", {}, "line 7: '2025-02-30 00:00' is not a valid"),
        (CLEAN + ",1\n", {}, "line 5 has a value but no time"),
        (CLEAN + "2025-03-14 15:00,1,5\n", {}, "line 5 has 3 cells, expected 2"),
        (CLEAN + "2025-03-14 14:00,3\n", {}, "two different values at 2025-03-14T14:00:00Z"),
        (CLEAN + "2025-03-14 15:07,3\n", {}, "irregular: 2025-03-14T15:07:00Z"),
        (CLEAN + "1925-03-14 15:00,3\n", {}, "outside the years"),
        (CLEAN.replace("-2", "inf"), {}, "infinite"),
        ("date,a\n2025-03-14,1\n2025-03-15,2\n", {}, "too coarse"),
        ("start_utc,a\n2025-03-14 00:00,1\n2025-03-14 02:00,2\n", {}, "too coarse.*2 hours"),
        ("start_utc,a\n2025-03-14 00:00,1\n", {}, "--interval-minutes"),
        (
            "start_utc,a,a\n2025-03-14 00:00,1,2\n",
            {"accept_mapping": True},
            "2 columns are named 'a'",
        ),
        (CLEAN.replace("a [", "\x1b[2J ["), {}, "printable"),
        ("step,hour,a\n0,24,1.5\n1,1,2.5\n", {}, "column of times"),
        (CLEAN.replace("2025-03-14 12:00", "noon"), {}, "found no header"),
        ("", {}, "empty"),
        (CLEAN, {"series_names": ("b",)}, "no series with values is named 'b'"),
        (CLEAN, {"unit": "joule"}, "unit='joule' is unknown"),
    ],
)
def test_unclear_file_gets_a_message_naming_the_cause(
    tmp_path: Path, text: str, options: dict[str, Any], message: str
) -> None:
    with pytest.raises(InputError, match=message):
        read_text(tmp_path, text, **options)


def test_options_resolve_what_the_file_leaves_open(tmp_path: Path) -> None:
    (series,) = read_text(
        tmp_path,
        "time;a\n03/04/2025 10:30;1.234\n",
        timezone="+10:00",
        timestamps="end",
        date_order="mdy",
        decimal="comma",
        interval_minutes=30,
        unit="kwh",
    )
    assert describe_series(series) == ("a", "kWh", parse_time("2025-03-04T00:00Z"), 30, [1234.0])


@pytest.mark.parametrize("direction", [1, -1])
def test_repeated_hour_follows_the_row_order(tmp_path: Path, direction: int) -> None:
    times = ["01:00", "01:30", "02:00", "02:30", "02:00", "02:30", "03:00", "03:30"]
    rows = [f"2024-10-27 {time},{index}" for index, time in enumerate(times)][::direction]
    (series,) = read_text(tmp_path, "\n".join(["time,a", *rows]), timezone="Europe/Berlin")
    assert series.first_start == parse_time("2024-10-26T23:00Z")
    assert series.values.tolist() == list(range(8))


@pytest.mark.parametrize(("date", "message"), [("10-27", "ambiguous"), ("03-31", "does not exist")])
def test_24_rows_on_a_clock_change_are_refused(tmp_path: Path, date: str, message: str) -> None:
    rows = [f"2024-{date} {hour}:00,{hour}" for hour in range(24)]
    with pytest.raises(InputError, match=f"2024-{date} 2:00.* {message}"):
        read_text(tmp_path, "\n".join(["time,a", *rows]), timezone="Europe/Berlin")


@pytest.mark.parametrize("hours", [(0, 1, 1, 2), (0, 1, 2)])
@pytest.mark.parametrize("names", ["ab", "abc"])
def test_unknown_name_column_is_named_at_the_repeated_hour(tmp_path: Path, hours, names) -> None:
    rows = [
        f"2024-11-03 0{hour}:00,{name},{index}{ord(name)}"
        for index, hour in enumerate(hours)
        for name in names
    ]
    text = "\n".join(["Date,SettlementPoint,Price", *rows])
    options = {"timezone": "America/Chicago", "unit": "USD/MWh", "repeated_hour": "first"}

    with pytest.raises(InputError, match="--name-column"):
        read_text(tmp_path, text, **options)
    series_list = read_text(tmp_path, text, name_column="SettlementPoint", **options)
    assert [series.name for series in series_list] == list(names)


@pytest.mark.parametrize("header", ["start_utc", "end_utc"])
def test_change_of_resolution_gives_two_series(tmp_path: Path, header: str) -> None:
    minutes = np.cumsum([0] + [60] * 24 + [15] * 96)
    stamps = minutes[1:] if header == "end_utc" else minutes[:-1]
    rows = [f"{START + 60 * minute},1" for minute in stamps]
    hourly, fine = read_text(tmp_path, "\n".join([f"{header},a [kWh]", *rows]))
    assert describe_series(hourly) == ("a", "kWh", START, 60, [1.0] * 24)
    assert describe_series(fine) == ("a", "kWh", START + 86_400, 15, [1.0] * 96)


@pytest.mark.parametrize("file_format", ["csv", "parquet"])
def test_interleaved_sites_survive_batching(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file_format: str
) -> None:
    monkeypatch.setattr(csv_table, "BATCH_CELL_COUNT", 1000)
    monkeypatch.setattr(csv_table, "MAX_LINE_BYTES", 4096)
    values = np.random.default_rng(0).uniform(0, 9, (300, 20)).round(2)
    order = np.random.default_rng(1).permutation(values.size)
    site_indices, interval_indices = np.divmod(order, 20)
    first_time = datetime.fromtimestamp(START, UTC)
    table = pa.table(
        {
            "Meter ID": pa.array([f"{index:04}" for index in site_indices]).dictionary_encode(),
            "region": [("north", "south")[index % 2] for index in site_indices],
            "time": [first_time + timedelta(minutes=15 * int(i)) for i in interval_indices],
            "value": values.ravel()[order],
            "unit": ["kWh"] * len(order),
            "quality": ["actual"] * len(order),
        }
    )
    write_table = pa.csv.write_csv if file_format == "csv" else pa.parquet.write_table
    write_table(table, tmp_path / "long")
    actual = sorted(read_file(tmp_path / "long"), key=lambda series: series.name)
    assert list(map(describe_series, actual)) == [
        (f"{index:04}", "kWh", START, 15, row) for index, row in enumerate(values.tolist())
    ]
    assert [series.region for series in actual] == ["north", "south"] * 150


def test_damaged_and_oversized_files_are_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    long_text = CLEAN + "2025-03-14 14:00,-2\n" * 200_000
    cases = {
        "not UTF-8": CLEAN.encode("utf-16"),
        "UTF-8 text": long_text.encode() + b"2025-03-14 15:00,\xff\n",
        "compressed data is damaged": gzip.compress(long_text.encode())[:-20],
        "Parquet file is damaged": b"PAR1" + bytes(100),
        "line is longer": gzip.compress(b"a" * 3_000_000),
        "quote is not closed": (CLEAN * 40 + '2025-03-14 15:00,"1\n' + long_text * 2).encode(),
    }
    for message, content in cases.items():
        (tmp_path / "file").write_bytes(content)
        with pytest.raises(InputError, match=message):
            read_file(tmp_path / "file")
    monkeypatch.setattr(source.Source.open_stream, "__defaults__", (2**20,))
    (tmp_path / "file").write_bytes(gzip.compress(long_text.encode()))
    with pytest.raises(InputError, match="larger than 1 MiB"):
        read_file(tmp_path / "file")


def test_file_of_almost_only_gaps_is_refused(tmp_path: Path) -> None:
    cells = ",1" * 50
    header = "start_utc" + "".join(f",s{index}" for index in range(50))
    path = write_text(tmp_path, f"{header}\n2000-01-01 00:00{cells}\n2018-01-01 00:00{cells}\n")
    with pytest.raises(InputError, match="missing intervals per reading"):
        read_file(path, ReadOptions(interval_minutes=1, accept_mapping=True))
