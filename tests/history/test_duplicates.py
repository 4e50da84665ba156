"""One meter's readings under two names are refused, and different meters are not."""

import time
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cerise.config.alliance import Role
from cerise.errors import InputError
from cerise.learning.history.importer import import_files
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import CHUNK_SECONDS, HistoryStore
from cerise.learning.synthetic import generate_history, generate_meter
from tests.support.clusters import create_cluster, format_topology, run_cerise

DAY_SECONDS = 86_400
START = 720 * CHUNK_SECONDS - 2 * DAY_SECONDS


def create_meter(name: str, seed: int = 0, start: int = START) -> Series:
    """Return four days of quarter hours."""
    values = np.random.default_rng(seed).uniform(10, 90, 4 * 96).round(2)
    return Series(name, SeriesKind.LOAD, "kW", start, 900, values)


def list_names(store: HistoryStore) -> list[str]:
    return [summary.name for summary in store.list_series()]


@pytest.fixture
def store(tmp_path: Path) -> HistoryStore:
    return HistoryStore(tmp_path / "history")


@pytest.mark.parametrize(
    "copy",
    [
        create_meter("copy"),
        create_meter("copy").resample(3600),
        create_meter("copy").select_range(START + 3 * DAY_SECONDS, START + 4 * DAY_SECONDS),
    ],
    ids=["whole", "hourly", "one_day"],
)
def test_stored_readings_under_another_name_are_refused(store: HistoryStore, copy: Series) -> None:
    store.append_series([create_meter("depot")])

    with pytest.raises(InputError, match="'copy' has the same readings as 'depot'"):
        store.append_series([create_meter("other", seed=1), copy])

    assert list_names(store) == ["depot"]


def test_copy_is_refused_in_the_same_import_and_when_it_arrives_in_parts(
    store: HistoryStore,
) -> None:
    with pytest.raises(InputError, match="two privacy budgets"):
        store.append_series([create_meter("a"), create_meter("b")])
    store.append_series([create_meter("a"), create_meter("b").select_range(START, START + 3600)])
    with pytest.raises(InputError, match="two privacy budgets"):
        store.append_series([create_meter("b").select_range(START + 3600, START + DAY_SECONDS)])


@pytest.mark.parametrize("day", [[0.0] * 24, [7.5] * 24, [0.0] * 7 + [4.0] * 17, [0.0, 1.0] * 12])
def test_idle_constant_and_switched_meters_may_agree(store: HistoryStore, day: list[float]) -> None:
    meter = Series("a", SeriesKind.LOAD, "kW", START, 3600, np.array(day * 40))

    store.append_series([meter, replace(meter, name="b")])

    assert list_names(store) == ["a", "b"]


def test_copy_of_a_mostly_idle_load_is_refused(store: HistoryStore) -> None:
    values = np.zeros(28 * 24)
    values[18::24] = np.arange(28)
    charger = Series("a", SeriesKind.LOAD, "kW", 720 * CHUNK_SECONDS, 3600, values)

    with pytest.raises(InputError, match="two privacy budgets"):
        store.append_series([charger, replace(charger, name="b")])


def create_month(name: str, start: int = START) -> Series:
    return replace(generate_meter("depot", "", start, start + 30 * DAY_SECONDS, 900), name=name)


MONTH = create_month("copy")


@pytest.mark.parametrize(
    "copy",
    [
        replace(MONTH, values=MONTH.values / 4),
        replace(MONTH, values=1.03 * MONTH.values + 12),
        replace(MONTH, values=MONTH.values.round()),
        replace(MONTH, first_start=START + 900),
        replace(MONTH.resample(3600), first_start=START - 10 * 3600),
        replace(MONTH, first_start=START + 7 * DAY_SECONDS, values=(0.4 * MONTH.values).round(1)),
    ],
    ids=["scaled", "offset", "rounded", "interval_end", "hourly_in_another_zone", "all"],
)
def test_altered_copy_is_refused(store: HistoryStore, copy: Series) -> None:
    store.append_series([create_month("depot")])

    with pytest.raises(InputError, match=r"'copy' is a .* copy of 'depot'"):
        store.append_series([copy])

    assert list_names(store) == ["depot"]


def test_altered_copy_is_refused_in_daily_parts_and_after_a_removal(store: HistoryStore) -> None:
    start = (int(time.time()) // CHUNK_SECONDS - 1) * CHUNK_SECONDS
    meter = replace(MONTH, name="depot", first_start=start)
    copy = replace(meter, name="copy", values=2 * meter.values)
    store.append_series([meter])
    store.remove_series(["depot"])

    with pytest.raises(InputError, match="copy of 'depot'"):
        for day_start in range(start, start + 7 * DAY_SECONDS, DAY_SECONDS):
            store.append_series([copy.select_range(day_start, day_start + DAY_SECONDS)])


def test_old_readings_of_a_removed_meter_are_not_compared_by_shape(store: HistoryStore) -> None:
    store.append_series([create_month("depot")])
    store.remove_series(["depot"])

    store.append_series([create_month("renamed")])

    assert list_names(store) == ["renamed"]


def test_allowed_copy_does_not_block_later_readings(store: HistoryStore) -> None:
    middle = START + 15 * DAY_SECONDS
    copy = replace(MONTH, values=2 * MONTH.values).select_range(START, middle)
    store.append_series([create_month("depot"), copy], allow_duplicates=True)

    (result,) = store.append_series([create_meter("copy", 1, middle)])

    assert result.added_count == 4 * 96


def test_meters_that_share_a_calendar_or_the_weather_are_accepted(store: HistoryStore) -> None:
    hours = np.arange(28 * 24)
    generator = np.random.default_rng(0)
    weather = np.interp(hours, hours[::12], generator.normal(size=56))
    calendar = 100.0 * ((hours % 24 > 8) & (hours % 168 < 120))
    loads = [weather, np.exp(weather / 9), *(calendar + generator.random((50, len(hours))))]
    meters = [
        Series(str(index), SeriesKind.LOAD, "kW", 720 * CHUNK_SECONDS, 3600, values)
        for index, values in enumerate(loads)
    ]

    store.append_series(meters + generate_history("a", "north", START, 500, 60)[1:])

    assert len(list_names(store)) == 552


def test_equal_prices_are_accepted(store: HistoryStore) -> None:
    price = replace(create_meter("a"), kind=SeriesKind.PRICE, unit="EUR/MWh")

    store.append_series([price, replace(price, name="b")])

    assert list_names(store) == ["a", "b"]


def test_allowed_duplicates_do_not_block_later_readings(store: HistoryStore) -> None:
    store.append_series([create_meter("a"), create_meter("b")], allow_duplicates=True)

    (result,) = store.append_series([create_meter("b", 1, START + 4 * DAY_SECONDS)])

    assert result.added_count == 4 * 96


def test_removed_readings_return_under_another_name_only_once_they_are_old(
    store: HistoryStore,
) -> None:
    recent_start = (int(time.time()) // DAY_SECONDS - 20) * DAY_SECONDS
    store.append_series([create_meter("recent", start=recent_start), create_meter("old")])
    store.remove_series(["recent", "old"])

    with pytest.raises(InputError, match="same readings as 'recent'"):
        store.append_series([create_meter("renamed", start=recent_start)])
    store.append_series([create_meter("recent", start=recent_start), create_meter("renamed")])

    assert list_names(store) == ["recent", "renamed"]


def test_command_refuses_a_copy_in_another_unit_unless_allowed(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, format_topology(operator_count=10, settings="[training]"))
    node_path = cluster.get_node_directory(cluster.list_nodes([Role.OPERATOR])[0].name).path
    for name, unit, scale in (("depot", "kW", 1), ("copy", "Wh", 250)):
        rows = (
            f"{START + 900 * index},{value * scale:.2f}"
            for index, value in enumerate(create_meter(name).values)
        )
        (tmp_path / name).write_text("\n".join([f"timestamp,{name} [{unit}]", *rows]))
    options = ("--directory", node_path, "--accept-mapping")
    run_cerise("data", "import", tmp_path / "depot", *options)
    arguments = ("data", "import", tmp_path / "copy", *options)

    assert "--name 'depot'" in run_cerise(*arguments, exit_code=2).stderr
    run_cerise(*arguments, "--allow-duplicates")

    assert list_names(HistoryStore(node_path / "data" / "history")) == ["copy", "depot"]


@pytest.mark.parametrize("register", [False, True])
def test_copies_in_one_file_get_no_advice_that_needs_a_stored_series(store, tmp_path, register):
    values = create_meter("A").values
    rows = (f"{START + 900 * index},{value},{value}" for index, value in enumerate(values))
    (path := tmp_path / "meters.csv").write_text("\n".join(["timestamp,A [kW],B [kW]", *rows]))

    with pytest.raises(InputError, match="import only one of them, with --series"):
        import_files(store, [path], ReadOptions(accept_mapping=True), register=register)

    import_files(store, [path], ReadOptions(series_names=("A",)), register=register)
    assert list_names(store) == ["A"]
