"""A forwarded copy of another meter is refused, and gets no second budget."""

from dataclasses import replace

import pytest

from cerise.errors import InputError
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


def test_late_upload_under_the_old_number_does_not_confirm_the_new_one(tmp_path):
    operator = Operator(tmp_path)
    operator.forward_readings("site-1", 0, 35)
    operator.run_round()
    operator.forward_readings("site-2", 35, 70)
    operator.run_round()

    with pytest.raises(InputError, match="same readings"):
        operator.forward_readings("site-1", 35, 38)

    operator.run_round()
    assert operator.store.list_unconfirmed_names() == {"site-2"}


def test_copy_is_refused_before_and_after_its_name_is_removed(operator):
    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER})

    operator.store.remove_series(["site-2"])

    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER})
    assert set(operator.store.list_training_meters()) == {"site-1"}


@pytest.mark.parametrize("number", [1, 3])
def test_meters_that_exchange_site_numbers_do_not_train_under_them(operator, number):
    expected = operator.store.list_series()

    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER, number: OTHER_METER})

    assert operator.store.list_series() == expected


def test_corrected_history_is_no_copy_of_itself(operator):
    for meter in (replace(METER, values=METER.values + 1), METER):
        assert forward_meters(operator, {1: meter}) == {"site-1", "site-2"}


@pytest.mark.parametrize(("meter", "expected"), [(METER, {"site-2"}), (OTHER_METER, set())])
def test_partial_day_confirms_a_new_number_only_if_the_readings_differ(tmp_path, meter, expected):
    operator = Operator(tmp_path)
    operator.forward_readings("site-1", 0, 35)
    operator.run_round()
    operator.forward_readings("site-2", 35, 70, meter)
    operator.run_round()
    start = METER.first_start + 35 * 86_400
    end = start + -start % 86_400 + 20 * 3600  # 20 hours into the next UTC day

    forward_meters(operator, {1: METER.select_range(start, end)})

    assert operator.store.list_unconfirmed_names() == expected


@pytest.mark.xfail(reason="only equal values mark a copy", raises=AssertionError, strict=True)
def test_partial_day_with_one_different_reading_confirms_no_new_number(tmp_path):
    operator = Operator(tmp_path)
    operator.forward_readings("site-1", 0, 35)
    operator.run_round()
    operator.forward_readings("site-2", 35, 70)
    operator.run_round()
    start = METER.first_start + 35 * 86_400
    late_upload = METER.select_range(start, start + -start % 86_400 + 20 * 3600)
    values = late_upload.values.copy()
    values[-1] *= 1.01

    forward_meters(operator, {1: replace(late_upload, values=values)})

    assert operator.store.list_unconfirmed_names() == {"site-2"}
