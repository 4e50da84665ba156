"""A meter that forwards its readings under a new site number gets no second budget."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import LedgerConfirmation, load_ledger
from cerise.learning.privacy.name_review import NameReview
from cerise.learning.synthetic import generate_history
from cerise.learning.training.update import UpdateProducer
from tests.learning.builders import START_SECONDS
from tests.learning.test_privacy import STATE, create_schedule

_, METER, OTHER_METER = generate_history("a", "north", START_SECONDS, 2, 70)


class Operator:
    def __init__(self, directory):
        self.directory, self.round_number = directory, 0
        self.store = HistoryStore(directory / DIRECTORY_NAME)
        schedule = create_schedule(unit="site")
        self.producer = UpdateProducer(directory, schedule, LedgerConfirmation(True))

    def forward_readings(self, name, first_day, end_day, meter=METER):
        series = meter.select_range(
            *(meter.first_start + 86_400 * day for day in (first_day, end_day))
        )
        self.store.append_series([replace(series, name=name)], is_forwarded=True)

    def run_round(self):
        """Return the number of budgets after one more round."""
        self.round_number += 1
        self.producer.compute_update(STATE, self.round_number)
        return len(load_ledger(self.directory).schedule.first_round_by_site)


@pytest.fixture
def operator(tmp_path):
    result = Operator(tmp_path)
    result.forward_readings("site-1", 0, 35)
    return result


@pytest.mark.parametrize("has_trained", [False, True])
def test_successor_of_a_stopped_site_trains_only_once_confirmed(operator, has_trained):
    if has_trained:
        operator.run_round()
    operator.forward_readings("site-2", 35, 70)

    assert [operator.run_round(), operator.run_round()] == [1, 1]
    (name,) = operator.store.list_unconfirmed_names()
    operator.store.confirm_meters([name])
    assert operator.run_round() == 2


def test_site_trains_once_its_readings_overlap_the_others(operator):
    operator.run_round()
    operator.forward_readings("site-2", 35, 70, OTHER_METER)
    assert operator.run_round() == 1

    operator.forward_readings("site-1", 35, 70)

    assert operator.run_round() == 2
    assert not operator.store.list_unconfirmed_names()


def test_readings_that_arrive_during_the_review_are_reviewed_later(operator, monkeypatch):
    operator.run_round()
    review_names = NameReview.review_names

    def review_and_forward(*arguments):
        result = review_names(*arguments)
        operator.forward_readings("site-2", 35, 70)
        return result

    monkeypatch.setattr(NameReview, "review_names", review_and_forward)

    assert [operator.run_round(), operator.run_round()] == [1, 1]


@pytest.mark.parametrize("end_day", [40, 70])
def test_removal_of_a_site_does_not_release_its_successor(operator, end_day):
    operator.run_round()
    operator.forward_readings("site-2", 35, end_day)
    operator.run_round()

    operator.store.remove_series(["site-1"])
    operator.forward_readings("site-2", 35, 70)

    assert [operator.run_round(), operator.run_round()] == [1, 1]
    operator.store.confirm_meters(["site-2"])
    assert operator.run_round() == 2


def test_confirmation_outlasts_a_removal(operator):
    operator.run_round()
    operator.forward_readings("site-2", 35, 70)
    operator.store.remove_series(["site-1"])
    operator.store.confirm_meters(["site-2"])

    assert operator.run_round() == 2


def remove_hours(meter, missing_hours):
    hours = (meter.first_start // 3600 + np.arange(len(meter.values))) % 24
    return replace(meter, values=np.where(np.isin(hours, missing_hours), np.nan, meter.values))


@pytest.mark.parametrize("old_gap", [range(0), range(7), range(4, 24)])
@pytest.mark.parametrize("new_gap", [range(0), range(7), range(20)])
def test_daily_gaps_do_not_hide_a_renumbered_site(tmp_path, old_gap, new_gap):
    operator = Operator(tmp_path)
    old_meter = remove_hours(METER, old_gap)
    # The site number changes at noon, so both names can have readings on that day.
    noon = (METER.first_start // 86_400 + 35) * 86_400 + 43_200
    operator.forward_readings("site-1", 0, 70, old_meter.select_range(METER.first_start, noon))
    assert operator.run_round() == 1

    new_meter = remove_hours(OTHER_METER, new_gap).select_range(noon, START_SECONDS)
    operator.forward_readings("site-2", 0, 70, new_meter)
    assert operator.run_round() == 1

    operator.forward_readings("site-1", 0, 70, old_meter)
    assert operator.run_round() == 2


def test_meter_with_two_readings_blocks_no_site_that_has_both_days(tmp_path):
    operator = Operator(tmp_path)
    is_kept = np.isin(np.arange(len(METER.values)), (60, 40 * 24))
    sparse_meter = replace(METER, values=np.where(is_kept, METER.values, np.nan))
    operator.forward_readings("site-1", 0, 70, sparse_meter)
    assert operator.run_round() == 1

    operator.forward_readings("site-2", 0, 70, OTHER_METER)

    assert operator.run_round() == 2


def test_meter_with_two_readings_blocks_no_site_with_the_same_period(tmp_path):
    operator, start = Operator(tmp_path), (METER.first_start // 86_400 + 1) * 86_400 + 43_200
    meter = METER.select_range(start, start + 35 * 86_400)
    values = np.full_like(meter.values, np.nan)
    values[[0, -1]] = 70, 80
    operator.forward_readings("site-1", 0, 70, replace(meter, values=values))
    assert operator.run_round() == 1

    operator.forward_readings("site-2", 0, 70, meter)

    assert operator.run_round() == 2
