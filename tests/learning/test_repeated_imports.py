"""A name's confirmation does not depend on how its readings are divided into imports."""

import contextlib
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from cerise.errors import StorageError
from cerise.learning.history import directions, meter_names
from cerise.learning.privacy import ledger
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.training.update import UpdateProducer
from tests.learning.builders import create_schedule
from tests.learning.test_distinct_meters import FLEET, HOURS, METER, count_budgets, create_site
from tests.learning.test_open_privacy_bugs import expect_failure
from tests.learning.test_renumbered_sites import Operator


def select_hours(meter, first_hour, end_hour):
    return meter.select_range(*(meter.first_start + 3600 * hour for hour in (first_hour, end_hour)))


@pytest.mark.parametrize("has_trained", [False, True])
def test_new_name_that_begins_with_part_of_a_day_gets_no_second_budget(tmp_path, has_trained):
    operator, renamed = Operator(tmp_path), replace(METER, name="renamed")
    operator.store.append_series([select_hours(METER, 0, 854)])
    operator.store.append_series([select_hours(renamed, 854, 878)])
    if has_trained:
        assert operator.run_round() == operator.run_round() == 1

    operator.store.append_series([select_hours(renamed, 878, 1680)])

    assert operator.store.list_unconfirmed_names() == {"renamed"}
    assert operator.run_round() == 1


@pytest.mark.parametrize("is_one_file", [False, True])
def test_fleet_whose_first_file_has_one_day_is_confirmed_by_the_next(tmp_path, is_one_file):
    store = Operator(tmp_path).store
    store.append_series([select_hours(each, 0, 24) for each in FLEET])
    assert store.list_unconfirmed_names()

    rest = [select_hours(each, 24, 840) for each in FLEET]
    for file in [rest] if is_one_file else zip(rest):
        store.append_series(file)

    assert not store.list_unconfirmed_names()


@pytest.mark.parametrize("reason", ["copy", "spelling", "removal", "training"])
def test_later_import_does_not_confirm_a_name_that_can_be_a_known_meter(tmp_path, reason):
    operator = Operator(tmp_path)
    name = METER.name.upper() if reason == "spelling" else "other"
    other = replace(METER if reason in ("copy", "removal") else FLEET[0], name=name)
    operator.store.append_series([select_hours(METER, 0, 840)])
    operator.store.append_series([select_hours(other, 840, 1200)])
    if reason == "removal":
        operator.store.remove_series([METER.name])
    if reason == "training":
        assert operator.run_round() == operator.run_round() == 1

    operator.store.append_series([other], allow_duplicates=True)

    assert operator.store.list_unconfirmed_names() == {name}


def test_new_meter_excludes_no_meters_of_a_slower_provider(tmp_path):
    store = Operator(tmp_path).store
    lagging = [select_hours(each, 0, 1680 - 168) for each in FLEET[25:]]

    store.append_series([*FLEET[:25], *lagging, select_hours(METER, 1680 - 120, 1680)])

    assert store.list_unconfirmed_names() == {METER.name}


def test_round_compares_an_unconfirmed_site_with_one_other(tmp_path):
    operator, idle = Operator(tmp_path), np.zeros(len(HOURS))
    sites = [create_site(number, each.values) for number, each in enumerate(FLEET)]
    assert count_budgets(operator, *sites, create_site(100, idle), create_site(101, idle)) == 41

    with mock.patch.object(directions, "_compute_masks", wraps=directions._compute_masks) as spy:
        assert operator.run_round() == 41

    assert 0 < spy.call_count < len(FLEET)
    (name,) = operator.store.list_unconfirmed_names()
    operator.store.append_series(
        [replace(METER, name=name)], replace_values=True, is_forwarded=True
    )
    assert operator.run_round() == 42


@pytest.mark.parametrize("has_trained", [False, True])
def test_copy_in_daily_files_gets_no_second_budget(tmp_path, has_trained):
    operator = Operator(tmp_path)
    copy = replace(METER, name="copy", values=np.roll(METER.values, 10).round(-2))
    operator.store.append_series([FLEET[0]])

    for day in range(35):
        file = [select_hours(each, 24 * day, 24 * day + 24) for each in (METER, copy)]
        operator.store.append_series(file, allow_duplicates=True)
        if has_trained and day == 10:
            assert operator.run_round() == operator.run_round() == 1

    assert operator.run_round() == 2


def test_reading_of_a_long_meter_compares_no_loads(tmp_path):
    store = Operator(tmp_path).store
    idle = [create_site(number, np.zeros(len(HOURS))) for number in (1, 2)]
    store.append_series([select_hours(replace(METER, name="site-0"), 0, 840), *idle])
    assert len(store.list_unconfirmed_names()) == 1

    with mock.patch.object(directions, "_compute_masks", wraps=directions._compute_masks) as spy:
        store.append_series([select_hours(replace(METER, name="site-0"), 840, 841)])

    assert spy.call_count == 0


def test_round_compares_sites_that_could_be_the_same_meter_together(tmp_path):
    operator = Operator(tmp_path)
    assert count_budgets(operator, select_hours(create_site(100, METER.values), 0, 840)) == 1
    sites = [select_hours(create_site(i, FLEET[i].values), 840, 1680) for i in range(10)]
    assert count_budgets(operator, *sites) == 1

    function = meter_names.list_disjoint_names
    with mock.patch.object(meter_names, "list_disjoint_names", wraps=function) as spy:
        assert operator.run_round() == 1

    assert spy.call_count == 2


@pytest.mark.parametrize(
    "case", ["rename", pytest.param("upgrade", marks=expect_failure("0.3.0 did not record it"))]
)
def test_confirmation_lasts_as_the_meter_grows(tmp_path, case):
    store, meter = Operator(tmp_path).store, FLEET[0]
    store.append_series([select_hours(METER, 0, 720)])
    store.append_series([select_hours(meter, 840, 912)])
    with store.open_meter_names("IMMEDIATE") as names:
        (names.mark_confirmed if case == "upgrade" else names.record_confirmation)([meter.name])
    if case == "rename":
        store.rename_meter(meter.name, "renamed", lambda name: None)
        meter = replace(meter, name="renamed")

    store.append_series([select_hours(meter, 912, 1680)])

    assert not store.list_unconfirmed_names()


@pytest.mark.parametrize("case", ["one file", "late file", "gap"])
def test_copy_whose_common_days_arrive_late_gets_no_second_budget(tmp_path, case):
    operator = Operator(tmp_path)
    copy = replace(METER, name="copy", values=np.roll(METER.values, 10).round(-2))
    files = {
        "one file": [[(METER, 0, 70), (copy, 35, 70)]],
        "late file": [[(METER, 0, 45)], [(copy, 35, 70)], [(METER, 45, 70)]],
        "gap": [[(METER, *days), (copy, *days)] for days in [(35, 43), (69, 70), (43, 69)]],
    }[case]

    for file in files:
        loads = [select_hours(each, 24 * first, 24 * end) for each, first, end in file]
        operator.store.append_series(loads, allow_duplicates=True)

    assert operator.run_round() == 1


@pytest.mark.parametrize("first_round", [0, 4])
def test_only_the_round_that_registers_imported_names_compares_them(tmp_path, first_round):
    operator = Operator(tmp_path)
    schedule = create_schedule(unit="site", backlog_first_round=first_round)
    operator.producer = UpdateProducer(tmp_path, schedule, LedgerConfirmation(True))
    operator.store.append_series(FLEET[:3])

    function = meter_names.list_disjoint_names
    with (
        mock.patch.object(ledger, "MAX_SITE_COUNT", 2),
        mock.patch.object(meter_names, "list_disjoint_names", wraps=function) as spy,
    ):
        assert [operator.run_round() for _ in range(5)][-1] == 2

    assert [len(call.args[1]) for call in spy.call_args_list if call.args[1]] == [3]


@expect_failure("the comparison at 28 days includes the confirmed meter")
def test_confirmed_closed_meter_excludes_no_meter_that_was_stored_before_it(tmp_path):
    store = Operator(tmp_path).store
    store.append_series([select_hours(each, 840, 1176) for each in FLEET[:3]])
    store.append_series([select_hours(METER, 0, 720)])
    store.confirm_meters([METER.name])

    store.append_series([select_hours(each, 1176, 1680) for each in FLEET[:3]])

    assert not store.list_unconfirmed_names()


@expect_failure("the comparison at the ledger entry reads every meter")
def test_unreadable_meter_keeps_no_other_out_of_the_ledger(tmp_path, monkeypatch):
    operator = Operator(tmp_path)
    operator.store.append_series(FLEET)
    read_hours, budget_count = directions.DirectionIndex._read_hours, 0

    def fail_first_meter(self, index, start):
        if index == 0:
            raise StorageError("the page is damaged")
        return read_hours(self, index, start)

    monkeypatch.setattr(directions.DirectionIndex, "_read_hours", fail_first_meter)
    with contextlib.suppress(StorageError):
        budget_count = operator.run_round()

    assert budget_count >= len(FLEET) - 1
