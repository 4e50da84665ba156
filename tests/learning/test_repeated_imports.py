"""A name's confirmation does not depend on how its readings are divided into imports."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from cerise.learning.history import directions
from tests.learning.test_distinct_meters import FLEET, HOURS, METER, count_budgets, create_site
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
