"""A forwarded copy of another meter is stored, and does not train until it is confirmed."""

from dataclasses import replace

import pytest

from tests.learning.test_renumbered_sites import METER, OTHER_METER, Operator


def forward_meters(operator, meter_by_number):
    parts = [replace(meter, name=f"site-{number}") for number, meter in meter_by_number.items()]
    operator.store.append_series(parts, replace_values=True, is_forwarded=True)
    operator.run_round()
    return set(operator.store.list_training_meters())


@pytest.fixture
def operator(tmp_path):
    result = Operator(tmp_path)
    result.forward_readings("site-1", 0, 35)
    result.forward_readings("site-2", 0, 35, OTHER_METER)
    assert result.run_round() == 2
    return result


@pytest.mark.parametrize("number", [2, 3])
def test_only_the_copy_stops_training_until_it_is_confirmed(operator, number):
    def select_days(day_count):
        return METER.select_range(METER.first_start, METER.first_start + 86_400 * day_count)

    for site_number in (number, 1):
        forward_meters(operator, {site_number: select_days(50)})
        assert operator.store.list_unconfirmed_names() == {f"site-{number}"}
    assert operator.run_round() == 2

    operator.store.confirm_meters([f"site-{number}"])

    assert len(forward_meters(operator, {number: METER, 1: METER})) == number


@pytest.mark.parametrize("is_one_batch", [False, True])
@pytest.mark.parametrize("number", [1, 3])
def test_meters_that_exchange_site_numbers_do_not_train_under_them(operator, number, is_one_batch):
    if not is_one_batch:
        forward_meters(operator, {2: METER})

    forward_meters(operator, {2: METER, number: OTHER_METER})

    assert operator.store.list_unconfirmed_names() == {"site-2", f"site-{number}"}


def test_corrected_history_is_no_copy_of_itself(operator):
    for meter in (replace(METER, values=METER.values + 1), METER):
        assert forward_meters(operator, {1: meter}) == {"site-1", "site-2"}


@pytest.mark.parametrize(("new_name", "expected"), [("site-1", set()), ("depot", {"depot"})])
def test_rename_settles_a_copy_only_by_merging_it(operator, new_name, expected):
    forward_meters(operator, {2: METER})

    operator.store.rename_meter("site-2", new_name, {"site-1": 2, "site-2": 2}.get)
    operator.run_round()

    assert operator.store.list_unconfirmed_names() == expected


def test_round_with_a_copy_does_not_wait_for_an_import(operator, monkeypatch):
    forward_meters(operator, {2: METER})
    operator.run_round()
    monkeypatch.setattr("cerise.learning.history.store.LOCK_TIMEOUT_SECONDS", 0)

    with operator.store.open_meter_names("IMMEDIATE"):
        assert operator.run_round() == 2
