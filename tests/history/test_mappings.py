"""An ambiguous table stores nothing until its columns are mapped, and then needs no option."""

import json
import os
import pty
import shutil
import subprocess
import sys

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest

from cerise.cli.data_mapping import format_mapping
from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.mappings import (
    Column,
    ColumnMapping,
    MappingRequiredError,
    load_mapping,
)
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import HistoryStore
from tests.history.support import parse_time, read_text, write_text
from tests.learning.operators import MALO, MPAN
from tests.support.clusters import create_cluster, run_cerise, run_cerise_json

HALLS = "start_utc,Hall A [kW],Hall B [kW]"


def format_table(header, cells, day=14):
    return "\n".join([header, *(f"2025-07-{day} 0{hour}:00,{cells}" for hour in range(3))])


class Importer:
    """Imports each table for a new day, and returns the values that the store has for that day."""

    def __init__(self, directory):
        self.directory, self.store, self.day = directory, HistoryStore(directory / "history"), 13

    def import_table(self, header, cells, mapping=None, register=False, name=None, **options):
        self.day += 1
        path = write_text(self.directory, format_table(header, cells, self.day))
        mapping = mapping and load_mapping(write_text(self.directory, mapping, "mapping.toml"))
        options = ReadOptions(mapping=mapping, **options)
        report = import_files(self.store, [path], options, register=register, name=name)
        return {each.name: self.store.read_series(each.name).values[-1] for each in report.series}

    def expect_proposal(self, header, cells, **options):
        before = self.store.list_series()
        with pytest.raises(MappingRequiredError, match="--accept-mapping") as caught:
            self.import_table(header, cells, **options)
        assert self.store.list_series() == before
        return caught.value

    def add_loads(self, *names):
        start = parse_time("2025-01-01T00:00Z")
        self.store.append_series(
            Series(name, SeriesKind.LOAD, "kW", start, 3600, np.ones(1)) for name in names
        )


@pytest.fixture
def importer(tmp_path):
    return Importer(tmp_path)


@pytest.mark.parametrize(
    "headers",
    [
        "a [kW],b [kW]",
        "a [kW],Export [kW]",
        "a [kW],Cost",
        "load [kW],spot [EUR/MWh]",
        "Usage [kWh],Demand [kW]",
        "Price [EUR/MWh],Volume [MWh]",
        "Price [EUR/MWh],Rate [EUR/MWh]",
        "PV roof [kW],Comment",
        "Spot price,Comment",
    ],
)
def test_ambiguous_table_needs_a_mapping(importer, headers):
    cells = "1,text" if "Comment" in headers else "1,2"
    importer.expect_proposal(f"start_utc,{headers}", cells, unit="kW")


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ("Import [kW],Export [kW]", {"Import": 1}),
        ("Day [kW],Night [kW]", {"consumption": 3}),
        ("load [kW],price [EUR/MWh]", {"load": 1, "price": 2}),
        ("load [kW],Outside [°C]", {"load": 1}),
        ("Consumption (kWh),Estimated Cost Inc. Tax (p)", {"Consumption": 1}),
        ("Power (kW),Voltage (V)", {"Power": 1}),
    ],
)
def test_plain_table_needs_none(importer, headers, expected):
    assert importer.import_table(f"start_utc,{headers}", "1,2") == expected


def test_registration_accepts_no_unread_proposal(importer):
    importer.expect_proposal("start_utc,Vartojimas [kW],Gamyba [kW]", "5,1", register=True)

    assert importer.store.list_privacy_ids() == {}


@pytest.mark.parametrize(
    ("headers", "expected"),
    [
        ("Mill (day),Mill (night),Depot,Yard", {"Mill": 3, "Depot": 4, "Yard": 8}),
        ("Hall 1 HT,Hall 1 NT,Hall 2 HT,Hall 2 NT", {"Hall 1": 3, "Hall 2": 12}),
        ("Mill day,Mill night,Mill total,Depot", {"Mill total": 4, "Depot": 8}),
        ("Hall A,Hall B,PV roof,Total", {"Hall A": 1, "Hall B": 2}),
        ("Mill import,Mill export,Yard import,Yard export", {"Mill import": 1, "Yard import": 4}),
        ("Mill avg,Mill max,Yard min,Yard avg", {"Mill avg": 1, "Yard avg": 8}),
    ],
)
def test_proposal_has_one_load_for_each_site(importer, headers, expected):
    table, options = (f"start_utc,{headers}", "1,2,4,8"), {"unit": "kW", "register": True}
    importer.expect_proposal(*table, **options)

    assert importer.import_table(*table, **options, accept_mapping=True) == expected
    assert importer.store.list_privacy_ids().keys() == expected.keys()
    assert importer.import_table(*table) == expected


def test_traded_volume_is_not_proposed_as_a_load(importer):
    header = "start_utc,Price [EUR/MWh],Volume [MWh]"

    assert importer.import_table(header, "1,2", accept_mapping=True) == {"Price": 1}


def test_registers_that_are_stored_series_stay_separate(importer):
    importer.add_loads("Mill day", "Mill night")

    actual = importer.import_table("start_utc,Mill day [kW],Mill night [kW]", "1,2")

    assert actual == {"Mill day": 1, "Mill night": 2}


@pytest.mark.parametrize("register", [False, True])
def test_accepted_mapping_keeps_the_options(importer, register):
    options = {"unit": "MW", "timezone": "+02:00", "timestamps": "end"}
    importer.import_table("time,a,b", "1,2", **options, accept_mapping=True, register=register)

    assert importer.import_table("time,b,a", "3,4") == {"b": 3000, "a": 4000}
    assert importer.store.read_series("a").end == parse_time("2025-07-15T02:00+02:00")
    assert importer.import_table("time,a,b", "5,6", unit="kW") == {"a": 5, "b": 6}
    assert importer.store.list_unconfirmed_names() == (set() if register else {"a", "b"})


def test_options_of_a_plain_table_are_saved_only_on_request(importer):
    importer.import_table("time,load_kw", "1", timezone="UTC", register=True)
    with pytest.raises(InputError, match="--timezone"):
        importer.import_table("time,load_kw", "1")

    importer.import_table("time,load_kw", "1", timezone="UTC", accept_mapping=True)
    assert importer.import_table("time,load_kw", "2") == {"load": 2}


@pytest.mark.parametrize(("quarter_count", "hour_count"), [(0, 3), (0, 20), (16, 16)])
def test_saved_interval_does_not_outlast_the_resolution(importer, quarter_count, hour_count):
    def import_rows(day, minutes, **options):
        rows = (f"2025-07-{day} {each // 60:02}:{each % 60:02},6" for each in minutes)
        path = write_text(importer.directory, "\n".join(["start_utc,energy_kwh", *rows]))
        import_files(importer.store, [path], ReadOptions(**options))
        return importer.store.read_series("energy").values[-1]

    import_rows(14, [0], interval_minutes=15, accept_mapping=True)
    assert import_rows(15, [0]) == import_rows(16, [0, 15, 60]) == 24
    minutes = [*range(0, 15 * quarter_count, 15), *range(240, 240 + 60 * hour_count, 60)]

    with pytest.raises(InputError, match=r"60 minutes apart.*interval_minutes=15"):
        import_rows(17, minutes)

    assert import_rows(18, [0, 60], interval_minutes=60, accept_mapping=True) == 6
    assert import_rows(19, [0]) == 6


def test_failed_import_saves_no_mapping(importer):
    with pytest.raises(InputError, match="not a number"):
        importer.import_table(HALLS, "1,1.2.3", accept_mapping=True)

    importer.expect_proposal(HALLS, "1,2")


RENAMING = """[columns]
"Hall A [kW]" = { role = "load", series = "Depot" }
"Hall B [kW]" = { role = "ignored" }
"""


@pytest.mark.parametrize("new_header", ["Hall C [kW]", "Solar [kW]", "Total [kW]"])
def test_only_a_new_column_needs_a_decision(importer, new_header):
    assert importer.import_table(HALLS, "1,2", RENAMING) == {"Depot": 1}
    assert importer.import_table("start_utc,Hall A [kW],Comment", "3,text") == {"Depot": 3}

    error = importer.expect_proposal(f"{HALLS},{new_header}", "1,2,3")

    assert f"1 column(s) hold ({new_header!r})" in str(error)
    decision = f'columns."{new_header}" = {{ role = "load", series = "Mill" }}'
    for mapping in (decision, None):
        actual = importer.import_table(f"{HALLS},{new_header}", "1,2,3", mapping)
        assert actual == {"Depot": 1, "Mill": 3}


@pytest.mark.parametrize("header", [HALLS.upper(), f"{HALLS}\n,kW,kW", f"Report\n\n{HALLS}"])
def test_other_spelling_of_the_header_row_has_the_same_mapping(importer, header):
    importer.import_table(HALLS, "1,2", RENAMING)

    assert importer.import_table(header, "3,4", register=True) == {"Depot": 3}


def test_series_that_is_named_with_its_unit_continues(importer):
    importer.add_loads("load_kw")

    assert importer.import_table("start_utc,load_kw\n,kW", "1") == {"load_kw": 1}


def test_sum_without_one_of_its_columns_needs_a_decision(importer):
    mapping = RENAMING.replace('"ignored"', '"load", series = "Depot"')
    assert importer.import_table(HALLS, "1,2", mapping) == {"Depot": 3}

    importer.expect_proposal("start_utc,Hall A [kW]", "1")


def test_columns_that_name_stored_series_are_mapped(importer):
    importer.add_loads("Hall A", "Hall B", "Max", "Usage", "depot Kulutus")

    assert importer.import_table(f"{HALLS},Total [kW]", "1,2,3") == {"Hall A": 1, "Hall B": 2}
    assert len(importer.import_table(f"{HALLS},Max [kW]", "1,2,3")) == 3
    assert importer.import_table("start_utc,Usage [kWh],Demand [kW]", "1,2") == {"Usage": 1}
    actual = importer.import_table("start_utc,site,Kulutus [kW],Export [kW]", "depot,1,2")
    assert actual == {"depot Kulutus": 1}
    importer.expect_proposal(f"{HALLS},Hall C [kW]", "1,2,3")
    importer.expect_proposal(f"{HALLS},Min [kW]", "1,2,3")


@pytest.mark.parametrize("name", ["depot", "depot energy"])
@pytest.mark.parametrize("cell", ["", "7", "text"])
def test_stored_site_keeps_its_name_whatever_another_column_holds(importer, name, cell):
    importer.add_loads(name)

    assert importer.import_table("start_utc,site,energy_kwh,flag", f"depot,5,{cell}") == {name: 5}


@pytest.mark.parametrize("cell", ["", "7", "Import"])
def test_mapping_fixes_roles_whatever_the_first_rows_hold(importer, cell):
    header = "start_utc,plant,energy_kwh,technician"
    importer.import_table(header, "depot,5,text", name_column="plant", accept_mapping=True)

    assert importer.import_table(header, f"mill,6,{cell}") == {"mill": 6}


def test_mapping_names_a_time_column_of_digits(importer, tmp_path):
    path = write_text(tmp_path, "t,a [kW]\n1752451200,1\n1752454800,2")
    import_files(importer.store, [path], ReadOptions(time_columns=("t",), accept_mapping=True))

    assert import_files(importer.store, [path]).series[0].unchanged_count == 2


def test_parquet_table_shares_the_mapping(importer, tmp_path):
    table = pyarrow.csv.read_csv(write_text(tmp_path, format_table(HALLS, "1,2", 20)))
    pyarrow.parquet.write_table(table, path := tmp_path / "halls.parquet")
    with pytest.raises(MappingRequiredError, match=r"halls\.parquet"):
        import_files(importer.store, [path])

    importer.import_table(HALLS, "1,2", RENAMING)

    assert [each.name for each in import_files(importer.store, [path]).series] == ["Depot"]


@pytest.mark.parametrize("privacy_id", [MALO, "Depot 7"])
def test_privacy_id_in_a_mapping_registers_its_columns(importer, privacy_id):
    importer.import_table("start_utc,mill [kW]", "9", register=True, accept_mapping=True)
    mapping = "\n".join(
        f'columns."Hall {each} [kW]" = {{ role = "load", privacy_id = "{privacy_id}" }}'
        for each in "AB"
    )
    importer.import_table(HALLS, "1,2", mapping)

    expected = {"Hall A": privacy_id, "Hall B": privacy_id, "mill": "mill"}
    assert importer.store.list_privacy_ids() == expected
    with pytest.raises(InputError, match="data confirm --id"):
        importer.import_table(HALLS, "1,2", mapping.replace(privacy_id, MPAN))


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"ignored"', '"site"', "Invalid enum value 'site'"),
        ("series =", "name =", "unknown field `name`"),
        ("[columns]", "[columns", "line 1"),
        ("[columns]", 'unit = "joule"\n[columns]', "unit='joule' is unknown"),
        ("[columns]", '[columns]\nHall = { role = "load" }', "no table has that header"),
        ('"load"', '"price"', "is a price, but has the unit 'kW'"),
        ('"Depot"', '""', "needs a name"),
        ('"Depot"', '"Depot", privacy_id = "41373559240"', "wrong check digit"),
        ('"ignored"', '"load", series = "Depot", unit = "MW"', "same unit"),
    ],
)
def test_invalid_mapping_names_the_cause(importer, old, new, message):
    with pytest.raises(InputError, match=message):
        importer.import_table(HALLS, "1,2", RENAMING.replace(old, new))

    assert importer.store.list_series() == []


@pytest.mark.parametrize(
    ("header", "unit", "expected"),
    [
        ("DayAheadPriceDKK", "EUR/MWh", "DKK/MWh"),
        ("Price (£)", "ct/kWh", "GBP/kWh"),
        ("price_eur", "USD/MWh", "EUR/MWh"),
    ],
)
def test_unit_option_does_not_override_a_headers_currency(tmp_path, header, unit, expected):
    text = format_table(f"start_utc,{header}", "5")
    with pytest.raises(MappingRequiredError):
        read_text(tmp_path, text, unit=unit)

    for options in ({"accept_mapping": True}, {"series_names": (header,)}):
        assert read_text(tmp_path, text, unit=unit, **options)[0].unit == expected
    assert read_text(tmp_path, text, unit=expected)[0].unit == expected


def test_printed_mapping_is_a_mapping_file(tmp_path):
    column = Column("load", 'a "b" \\ é', "kW")
    mapping = ColumnMapping({"\x1b\x7f\x9b.[x]": column}, timezone="UTC", rising_series=["a"])

    text = format_mapping(mapping, {})

    assert text.replace("\n", "").isprintable()
    assert load_mapping(write_text(tmp_path, "\ufeff" + text, "mapping.toml")) == mapping


@pytest.fixture
def import_arguments(tmp_path):
    shutil.copy(create_cluster(tmp_path / "cluster").path / "alliance.json", tmp_path)
    (tmp_path / "site.toml").touch()
    path = write_text(tmp_path, format_table(HALLS, "1,2"))
    return "data", "import", str(path), "--directory", str(tmp_path)


def test_command_prints_a_proposal_that_can_be_corrected(tmp_path, import_arguments):
    inspected = run_cerise_json("data", "inspect", import_arguments[2])
    result = run_cerise(*import_arguments, exit_code=2)

    assert inspected["proposed_mappings"][0]["columns"]["Hall B [kW]"]["role"] == "load"
    assert "`cerise data import` with --accept-mapping" in result.stderr
    assert json.loads(run_cerise(*import_arguments, "--format", "json", exit_code=2).stdout)
    assert '{ role = "load", series = "Hall B", unit = "kW", privacy_id = "" }' in result.stdout
    corrected = result.stdout.replace('"load", series = "Hall B"', '"ignored"')
    run_cerise(*import_arguments, "--mapping", write_text(tmp_path, corrected, "mapping.toml"))
    report = run_cerise_json(*import_arguments)
    assert (len(report["series"]), report["skipped_names"]) == (1, ["Hall B"])


def test_command_asks_on_a_terminal(import_arguments):
    def run_with_answer(answer):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        command = [sys.executable, "-m", "cerise", *import_arguments]
        try:
            return subprocess.run(command, stdin=terminal, stdout=terminal, timeout=60).returncode
        finally:
            os.close(controller), os.close(terminal)

    assert run_with_answer(b"\n") == 2
    assert run_with_answer(b"y\n") == 0
    assert [each["unchanged_count"] for each in run_cerise_json(*import_arguments)["series"]] == [
        3,
        3,
    ]


@pytest.mark.parametrize("first_name", [None, "Hall A"])
@pytest.mark.parametrize("second_name", [None, "Hall B"])
def test_saved_privacy_id_registers_no_other_series(importer, first_name, second_name):
    header = "start_utc,mill [kW]"
    mapping = f'columns."mill [kW]" = {{ role = "load", privacy_id = "{MALO}" }}'
    importer.import_table(header, "1", mapping, name=first_name)

    assert importer.import_table(header, "2", name=second_name) == {second_name or "mill": 2}

    expected = {second_name or "mill": None} | {first_name or "mill": MALO}
    assert importer.store.list_privacy_ids() == expected
