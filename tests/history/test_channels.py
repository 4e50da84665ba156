"""A site's total has each channel or tariff register once, or is a gap."""

import zipfile

import pytest

from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.store import HistoryStore
from tests.history.support import describe_series, format_nem12, format_nem12_day, write_text

NMI = "NMI0000001"


@pytest.fixture
def store(tmp_path):
    return HistoryStore(tmp_path / "history")


def create_nem12(configuration="E1E2", meter_point=NMI, energy_kwh=1, **qualities_by_channel):
    """Return a file with one day for each quality flag. A space omits the day."""
    records = []
    for channel, qualities in qualities_by_channel.items():
        records.append(f"200,{meter_point},{configuration},1,{channel},N1,M1,kWh,30,")
        records += [
            format_nem12_day(f"2025010{day}", energy_kwh, quality=flag)
            for day, flag in enumerate(qualities, 1)
            if flag != " "
        ]
    return format_nem12(*records)


def import_members(store, *members, **options):
    path = store.path.parent.with_name("export.zip")
    with zipfile.ZipFile(path, "w") as archive:
        for index, member in enumerate(members):
            archive.writestr(f"{index}.csv", member)
    return import_files(store, [path], ReadOptions(**options), allow_duplicates=True)


def test_day_in_two_members_counts_once(store):
    import_members(store, create_nem12(E1="AA", E2="AA"), create_nem12(E1=" AA", E2=" AA"))
    assert store.read_series(NMI).values.tolist() == [4] * 144


def test_members_with_different_values_are_refused(store):
    with pytest.raises(InputError, match="two different values"):
        import_members(store, create_nem12("E1", E1="E"), create_nem12("E1", E1="A", energy_kwh=2))


@pytest.mark.parametrize("configuration", ["E1E2", ""])
@pytest.mark.parametrize("qualities", ["AAN", "AA"])
def test_channels_in_separate_members_are_added(store, configuration, qualities):
    report = import_members(
        store,
        create_nem12(configuration, E1="AAA"),
        create_nem12("E1", "NMI0000002", E1="A"),
        create_nem12(configuration, E2=qualities),
    )
    assert store.read_series(NMI).values.tolist() == [4] * 96
    assert report.skipped_names == [
        f"{NMI} (48 intervals from 2025-01-02T14:00:00Z that lack channel E2)"
    ]


@pytest.mark.parametrize(
    "member",
    [
        create_nem12(E1="AA", E2="NN"),
        create_nem12("", E1="AA", E2="NN"),
        create_nem12(E1="AN", E2="NA"),
        create_nem12("B1E1EA", E1="AA"),
    ],
    ids=["null", "unlisted", "disjoint", "letter"],
)
def test_file_without_a_complete_interval_needs_a_selection(store, member):
    with pytest.raises(InputError, match="--series"):
        import_members(store, member)
    import_members(store, member, series_names=(f"{NMI} E1",))
    assert set(store.read_series(NMI).values) == {2}


def test_null_file_is_refused(store):
    with pytest.raises(InputError, match="no values"):
        import_members(store, create_nem12(E1="N", E2="N"))


def import_registers(store, cells, replace_values=False, **options):
    rows = [f"2025-07-14 0{hour}:00,{text}" for hour, text in enumerate(cells.split())]
    text = "\n".join(["start_utc,day [kW],night [kW]", *rows])
    path = write_text(store.path.parent.parent, text)
    import_files(store, [path], ReadOptions(**options), replace_values=replace_values)
    return describe_series(store.read_series("consumption"))[-1]


@pytest.mark.parametrize(
    "cells", [",1 2,0 3,0 4,0 ,5", "0,1 2, 3, 4, 0,5", ",1 2, 3, 4, ,5", "1, 2, 3, 4, 5,"]
)
def test_inactive_register_may_be_empty(store, cells):
    assert import_registers(store, cells) == [1, 2, 3, 4, 5]


def test_alternating_registers_may_be_corrected(store):
    import_registers(store, ",1 2,")
    assert import_registers(store, ",3 4,", replace_values=True) == [3, 4]


@pytest.mark.parametrize(("meaning", "expected"), [("zero", [2, 3, 4]), ("gap", [2])])
def test_unclear_empty_register_needs_the_option(store, meaning, expected):
    with pytest.raises(InputError, match=r"register 'day'.*--empty-register"):
        import_registers(store, "1,1 ,3 ,4")
    assert import_registers(store, "1,1 ,3 ,4", empty_register=meaning) == expected


@pytest.mark.parametrize("cells", ["100,kW 100,kW ,", ", , ,", "1,MW 1,MW 1,MW"])
def test_register_in_rows_with_another_unit_replaces_nothing(store, tmp_path, cells):
    def import_rows(cells):
        lines = ["start_utc,site,register,value,unit"]
        for hour, text in enumerate(cells.split()):
            lines += [f"2025-07-14 0{hour}:00,a,{row}" for row in ("E1,5,kW", f"E2,{text}")]
        import_files(store, [write_text(tmp_path, "\n".join(lines))], replace_values=True)

    import_rows("100,kW " * 3)
    with pytest.raises(InputError, match="register"):
        import_rows(cells)
    assert store.read_series("a").values.tolist() == [105] * 3


def test_temporary_channel_is_required_only_where_configured(store):
    member = create_nem12("E1", E1="A A").replace(
        "\n900", f"\n200,{NMI},E1E2,1,E1,N1,M1,kWh,30,\n{format_nem12_day('20250102', 1)}\n900"
    )
    import_members(store, member, create_nem12(E2=" A"))
    assert store.read_series(NMI).values.tolist() == [2] * 48 + [4] * 48 + [2] * 48


def test_added_channel_is_required_from_its_first_reading(store):
    report = import_members(store, create_nem12("E1", E1="AAA"), create_nem12(E2=" AN"))
    assert store.read_series(NMI).values.tolist() == [2] * 48 + [4] * 48
    assert "lack channel E2" in report.skipped_names[0]


@pytest.mark.parametrize("qualities", ["NAA", "NNA"])
def test_null_first_days_of_an_unconfigured_channel_are_gaps(store, qualities):
    report = import_members(store, create_nem12("E1", E1="AAA"), create_nem12(E2=qualities))
    assert store.read_series(NMI).values.tolist() == [4] * 48 * qualities.count("A")
    assert "lack channel E2" in report.skipped_names[0]


@pytest.mark.parametrize("configurations", [("E1", "E2"), ("", "")])
def test_null_days_of_a_new_meter_keep_the_old_meters_readings(store, configurations):
    old, new = configurations
    import_members(store, create_nem12(old, E1="AAN"), create_nem12(new, E2=" NAA"))
    assert store.read_series(NMI).values.tolist() == [2] * 192
