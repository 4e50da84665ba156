"""Placeholders and gaps neither grant a second budget nor exclude other meters."""

from dataclasses import replace

import numpy as np
import pytest

from cerise.learning.history.store import HistoryStore
from cerise.learning.synthetic import generate_history
from tests.learning.builders import START_SECONDS
from tests.learning.test_open_privacy_bugs import expect_failure
from tests.learning.test_renumbered_sites import Operator

_, METER, *FLEET = generate_history("a", "north", START_SECONDS // 86_400 * 86_400, 41, 70)
HOURS = np.arange(len(METER.values))


def create_site(number, values):
    interval_seconds = 3600 * len(HOURS) // len(values)
    return replace(METER, name=f"site-{number}", values=values, interval_seconds=interval_seconds)


def count_budgets(operator, *sites, is_forwarded=True):
    operator.store.append_series(sites, allow_duplicates=True, is_forwarded=is_forwarded)
    return operator.run_round()


def drop_readings(values, seed):
    return np.where(np.random.default_rng(seed).random(len(values)) < 0.2, np.nan, values)


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("filler", [0, METER.values[835]], ids=["zero", "last reading"])
@pytest.mark.parametrize("case", ["overlap", "padded", "short padding", "late reading"])
def test_constant_readings_grant_no_second_budget(tmp_path, case, filler, is_forwarded):
    old = np.where(HOURS < 836, METER.values, filler)
    new = np.where(HOURS < 836, filler, METER.values)
    if case in ("overlap", "late reading"):
        new = np.where(HOURS < 816, np.nan, METER.values)
    if case == "late reading":
        old[-1] += 1
    if case == "short padding":
        old[858:] = new[:814] = np.nan
    sites = create_site(1, old), create_site(2, new)

    assert count_budgets(Operator(tmp_path), *sites, is_forwarded=is_forwarded) == 1


@pytest.mark.parametrize("first_day", [0, 35])
def test_negated_copy_gets_no_budget(tmp_path, first_day):
    copy = create_site(2, np.where(24 * first_day > HOURS, np.nan, -METER.values))

    assert count_budgets(Operator(tmp_path), create_site(1, METER.values), copy) == 1


@pytest.mark.parametrize("seed", range(4))
def test_site_with_scattered_gaps_blocks_no_later_site(tmp_path, seed):
    operator = Operator(tmp_path)
    assert count_budgets(operator, create_site(0, drop_readings(METER.values.repeat(12), seed)))
    sites = [create_site(number, FLEET[number].values) for number in range(1, 7)]

    assert count_budgets(operator, *sites) == 7


@pytest.mark.parametrize("noise_shape", [0.05, 1, 20])
@pytest.mark.parametrize("is_hourly", [False, True])
def test_copy_with_other_gaps_gets_no_budget(tmp_path, is_hourly, noise_shape):
    values = np.random.default_rng(0).gamma(noise_shape, size=12 * len(HOURS))
    copy = values.reshape(-1, 12).mean(axis=1) if is_hourly else drop_readings(values, 1)
    sites = create_site(1, drop_readings(values, 2)), create_site(2, copy)

    assert count_budgets(Operator(tmp_path), *sites) == 1


ONE_DAY_METER = METER.select_range(METER.end - 86_400, METER.end)
IDLE_METER = replace(METER, values=np.where(HOURS < 480, METER.values, 0))


@pytest.mark.parametrize("meter", [ONE_DAY_METER, IDLE_METER], ids=["one day", "idle"])
def test_first_meter_of_an_import_does_not_exclude_the_others(tmp_path, meter):
    store = HistoryStore(tmp_path)
    fleet = [each.select_range(each.end - 35 * 86_400, each.end) for each in FLEET]

    store.append_series([meter, *fleet])

    assert store.list_unconfirmed_names() <= {meter.name}


def test_one_day_meter_does_not_exclude_a_later_import(tmp_path):
    store = HistoryStore(tmp_path)
    store.append_series([ONE_DAY_METER])

    store.append_series(FLEET)

    assert store.list_unconfirmed_names() <= {METER.name}


def test_later_import_with_the_one_day_meter_adds_no_second_name_for_it(tmp_path):
    store = HistoryStore(tmp_path)
    store.append_series([ONE_DAY_METER])

    store.append_series([replace(METER, name="copy"), *FLEET], allow_duplicates=True)

    assert store.list_unconfirmed_names() == {METER.name}


def test_later_import_does_not_exclude_a_larger_number_of_short_meters(tmp_path):
    store = HistoryStore(tmp_path)
    start = METER.first_start
    store.append_series([each.select_range(start, start + 7 * 86_400) for each in FLEET[2:]])
    later = [each.select_range(each.end - 35 * 86_400, each.end) for each in FLEET[:2]]

    store.append_series(later)

    assert store.list_unconfirmed_names() == {each.name for each in later}


@expect_failure("a name that has only reported zeros gets a budget, like an idle meter")
def test_meter_that_moves_to_an_idle_site_has_one_budget(tmp_path):
    operator = Operator(tmp_path)
    sites = [create_site(1 + i, np.where(i == HOURS // 840, METER.values, 0)) for i in range(2)]
    middle = METER.first_start + 840 * 3600
    count_budgets(operator, *(each.select_range(each.first_start, middle) for each in sites))

    assert count_budgets(operator, *sites) == 1


def test_copy_in_coarse_pulses_gets_no_budget(tmp_path):
    values = METER.values + 10 * METER.values.max()
    pulses = np.diff(np.floor(values.cumsum() / (0.2 * values.max())), prepend=0)

    assert count_budgets(Operator(tmp_path), create_site(1, values), create_site(2, pulses)) == 1


def count_pulses(values, pulse_size):
    return np.diff(np.floor(values.cumsum() / pulse_size), prepend=0)


@pytest.mark.parametrize("is_copy_first", [False, True])
def test_copy_in_pulses_with_gaps_gets_no_budget(tmp_path, is_copy_first):
    loads = METER.values, np.where(HOURS % 200 < 5, np.nan, count_pulses(METER.values, 900))
    operator = Operator(tmp_path)

    for number, values in enumerate(loads[:: -1 if is_copy_first else 1]):
        assert count_budgets(operator, create_site(number, values)) == 1


def test_different_meters_in_coarse_pulses_get_a_budget_each(tmp_path):
    sites = [create_site(i, count_pulses(each.values, 900)) for i, each in enumerate(FLEET)]

    assert count_budgets(Operator(tmp_path), *sites) == len(FLEET)


def test_constant_load_in_pulses_blocks_no_flat_load(tmp_path):
    constant = create_site(1, count_pulses(np.full(len(HOURS), 10.37), 1))

    assert count_budgets(Operator(tmp_path), constant, create_site(2, METER.values + 1e6)) == 2


@pytest.mark.parametrize("factor", [1, -1])
@pytest.mark.parametrize("shift_hours", [-24, -10, -1, 1, 24])
def test_rounded_copy_with_a_wrong_time_zone_gets_no_budget(tmp_path, shift_hours, factor):
    copy = create_site(2, factor * np.roll(METER.values, shift_hours).round(-2))

    assert count_budgets(Operator(tmp_path), create_site(1, METER.values), copy) == 1


@expect_failure("a load with few changes is compared like a switched one, and at no other shift")
@pytest.mark.parametrize("shift_hours", [0, 6])
def test_copy_that_keeps_few_changes_gets_no_budget(tmp_path, shift_hours):
    copy = create_site(2, np.roll(METER.values / METER.values.max(), shift_hours).round())

    assert count_budgets(Operator(tmp_path), create_site(1, METER.values), copy) == 1


@expect_failure("estimated hours change in both directions, like another meter's")
def test_copy_with_estimated_hours_in_the_only_common_day_gets_no_budget(tmp_path):
    old = np.where(HOURS < 864, METER.values, np.nan)
    old[844:860] = FLEET[0].values[844:860]
    sites = create_site(1, old), create_site(2, np.where(HOURS < 840, np.nan, METER.values))

    assert count_budgets(Operator(tmp_path), *sites) == 1


def test_daily_profile_is_not_compared_at_other_shifts(tmp_path):
    profile = np.sin(HOURS * np.pi / 12)
    sites = create_site(1, 2 + profile), create_site(2, np.roll(profile, 5) + 2 + HOURS / 1e4)

    assert count_budgets(Operator(tmp_path), *sites) == 2


def create_charger(seed):
    """Return 35 days of quarter hours, with one session on most weekdays."""
    generator, days = np.random.default_rng(seed), np.zeros((70, 96))
    for day_index in range(35):
        if day_index % 7 < 5 and generator.random() < 0.6:
            start = int(4 * generator.normal(8, 1.5))
            days[day_index, start : start + generator.integers(4, 20)] = generator.uniform(10, 11)
    days[35:] = np.nan
    return days.ravel()


@expect_failure("a quarter of common changes counts as a rounded copy")
def test_independent_chargers_get_a_budget_each(tmp_path):
    sites = [create_site(seed, create_charger(seed)) for seed in range(30)]

    assert count_budgets(Operator(tmp_path), *sites) == 30


@pytest.mark.parametrize("shift_hours", [0, 24])
def test_rounded_copy_of_a_charger_gets_no_budget(tmp_path, shift_hours):
    values = create_charger(0)
    sites = create_site(1, values), create_site(2, np.roll(values, 4 * shift_hours).round())

    assert count_budgets(Operator(tmp_path), *sites) == 1


def test_timers_with_different_start_hours_get_a_budget_each(tmp_path):
    sites = [create_site(hour, 9.0 * np.roll(HOURS % 24 < 10, hour)) for hour in (6, 9)]

    assert count_budgets(Operator(tmp_path), *sites) == 2


def test_shared_constant_history_grants_no_second_budget(tmp_path):
    values = np.where(HOURS < 864, 500, METER.values)
    sites = create_site(1, np.where(HOURS < 840, values, np.nan)), create_site(2, values)

    assert count_budgets(Operator(tmp_path), *sites) == 1


@expect_failure("its readings after the last deviation count as a placeholder")
def test_standby_meter_blocks_no_later_site(tmp_path):
    operator = Operator(tmp_path)
    count_budgets(operator, create_site(0, 2.0 + np.isin(HOURS, (82, 130))))
    sites = [create_site(i, np.where(HOURS < 840, np.nan, FLEET[i].values)) for i in range(1, 7)]

    assert count_budgets(operator, *sites) == 7


def test_closed_meter_excludes_no_recent_one(tmp_path):
    store = HistoryStore(tmp_path)
    closed = METER.select_range(METER.first_start, METER.end - 30 * 86_400)
    recent = [each.select_range(each.end - 6 * 86_400, each.end) for each in FLEET[30:]]

    store.append_series([closed, *FLEET[:30], *recent])

    assert store.list_unconfirmed_names() <= {METER.name}
