"""A forwarded copy of another meter is refused, and gets no second budget."""

from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.duplicates import DuplicateDetector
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

    assert operator.run_round() == 1
    assert operator.store.list_unconfirmed_names() == {"site-2"}


def test_copy_is_refused_before_and_after_its_name_is_removed(operator):
    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER})

    operator.store.remove_series(["site-2"])

    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER})
    assert set(operator.store.list_training_meters()) == {"site-1"}


@pytest.mark.parametrize("is_one_batch", [False, True])
@pytest.mark.parametrize("number", [1, 3])
def test_meters_that_exchange_site_numbers_do_not_train_under_them(operator, number, is_one_batch):
    expected = operator.store.list_series()
    if not is_one_batch:
        for upload in ({2: METER}, {number: OTHER_METER}):
            with pytest.raises(InputError, match="same readings"):
                forward_meters(operator, upload)

    with pytest.raises(InputError, match="same readings"):
        forward_meters(operator, {2: METER, number: OTHER_METER})

    assert operator.store.list_series() == expected
    for name, meter in (("site-1", METER), ("site-2", OTHER_METER)):
        np.testing.assert_array_equal(operator.store.read_series(name).values, meter.values[:840])
    assert operator.run_round() == 2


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
    assert operator.run_round() == 2 - len(expected)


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
    assert operator.run_round() == 1


@pytest.mark.parametrize("number", [2, 3])
def test_refused_copy_gets_no_budget_and_does_not_stop_the_original(operator, number):
    for _ in range(2):
        with pytest.raises(InputError, match="same readings"):
            forward_meters(operator, {number: METER})

        assert forward_meters(operator, {1: METER}) == {"site-1", "site-2"}
        assert operator.run_round() == 2


def renumber_meter(directory, meter=METER):
    operator = Operator(directory)
    operator.forward_readings("site-1", 0, 35, meter)
    operator.run_round()
    operator.forward_readings("site-2", 35, 70, meter)
    assert operator.run_round() == 1
    return operator


@pytest.mark.parametrize(("new_name", "expected"), [("site-1", set()), ("depot", {"depot"})])
def test_rename_settles_a_new_number_only_by_merging_it(tmp_path, new_name, expected):
    operator = renumber_meter(tmp_path)

    operator.store.rename_meter("site-2", new_name, {"site-1": 2}.get)

    assert operator.run_round() == 1
    assert operator.store.list_unconfirmed_names() == expected


def test_round_with_an_unconfirmed_number_does_not_wait_for_an_import(tmp_path, monkeypatch):
    operator = renumber_meter(tmp_path)
    operator.run_round()
    monkeypatch.setattr("cerise.learning.history.store.LOCK_TIMEOUT_SECONDS", 0)

    with operator.store.open_meter_names("IMMEDIATE"):
        assert operator.run_round() == 1


ALTERATIONS = {
    "idle": np.zeros_like,
    "scaled": lambda values: 3 * values + 7,
    "rounded": lambda values: (values / values.max()).round(1) * values.max(),
    "corrected": lambda values: np.where(np.arange(len(values)) == 9, 5, 1.01) * values,
}


@pytest.mark.parametrize("hour_count", [20, 24, 72])
@pytest.mark.parametrize("alteration", [*ALTERATIONS, "both idle"])
def test_altered_late_upload_confirms_no_new_number(tmp_path, alteration, hour_count):
    start = (METER.first_start // 86_400 + 36) * 86_400
    meter = replace(METER, values=METER.values.copy())
    if alteration == "both idle":
        meter.values[(start - meter.first_start) // 3600 :][:hour_count] = 0
    operator = renumber_meter(tmp_path, meter)
    upload = meter.select_range(start, start + 3600 * hour_count)
    values = ALTERATIONS.get(alteration, np.copy)(upload.values)

    assert forward_meters(operator, {1: replace(upload, values=values)}) == {"site-1"}
    assert operator.run_round() == 1

    operator.store.confirm_meters(["site-2"])
    assert operator.run_round() == 2


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("first_day", [0, 35])
@pytest.mark.parametrize("alteration", ["scaled", "rounded", "corrected"])
@pytest.mark.parametrize("period_hours", [1, 24, len(METER.values)])
def test_copy_that_is_not_refused_gets_no_budget(
    tmp_path, period_hours, alteration, first_day, is_forwarded
):
    operator = Operator(tmp_path)
    values = np.resize(METER.values[:period_hours], len(METER.values))
    original = replace(METER, name="site-1", values=values)
    part = original.select_range(METER.first_start + 86_400 * first_day, METER.end)
    copy = replace(part, name="site-2", values=ALTERATIONS[alteration](part.values))

    with mock.patch.object(DuplicateDetector, "check_duplicates"):
        operator.store.append_series([original, copy], is_forwarded=is_forwarded)

    assert operator.run_round() == 1


@pytest.mark.parametrize("day", [[0.0], [5.0], [0.0] * 8 + [9.0] * 10 + [0.0] * 6], ids=str)
def test_constant_or_switched_load_blocks_no_other_site(tmp_path, day):
    operator = Operator(tmp_path)
    forward_meters(operator, {1: replace(METER, values=np.resize(day, len(METER.values)))})

    operator.forward_readings("site-2", 35, 70)

    assert operator.run_round() == 2
