"""Only its registration and its own readings decide whether a site trains."""

import sqlite3
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.privacy.eligibility import MAX_SITE_COUNT, compute_site_id
from cerise.learning.privacy.ledger import Entrant, register_sites
from cerise.learning.synthetic import generate_history
from cerise.rounds.distribution.readings import ReadingReceiver
from tests.learning.builders import START_SECONDS, create_schedule
from tests.learning.operators import MALO, Operator

_, METER, *FLEET = generate_history("a", "north", START_SECONDS // 86_400 * 86_400, 7, 70)
HOURS = np.arange(len(METER.values))
FIRST_HALF, SECOND_HALF = (np.where(i == HOURS // 840, METER.values, np.nan) for i in range(2))
LATER_VALUES = [np.where(HOURS < 840, np.nan, each.values) for each in FLEET]


def create_site(number, values):
    interval_seconds = 3600 * len(HOURS) // len(values)
    return replace(METER, name=f"site-{number}", values=values, interval_seconds=interval_seconds)


@pytest.fixture
def operator(tmp_path):
    return Operator(tmp_path)


def forward_registered(operator, values_by_number):
    operator.confirm(*(f"site-{number}" for number in values_by_number))
    operator.forward(*(create_site(*item) for item in values_by_number.items()))
    return operator.list_eligible()


FIRST_SITES = {
    "absent": np.full(len(HOURS), np.nan),
    "closed": FIRST_HALF,
    "standby": 2.0 + np.isin(HOURS, (82, 130)),
    "idle": np.zeros(len(HOURS)),
    "one day": np.where(HOURS < 24, METER.values, np.nan),
    "copy": FLEET[0].values,
}


@pytest.mark.parametrize("first_site", FIRST_SITES)
def test_one_site_does_not_delay_another(operator, first_site):
    forward_registered(operator, {0: FIRST_SITES[first_site]})

    eligible = forward_registered(operator, dict(enumerate(LATER_VALUES, 1)))

    assert eligible - {"site-0"} == {f"site-{number}" for number in range(1, 7)}
    assert {operator.get_first_round(f"site-{number}") for number in range(1, 7)} == {4}


def test_answer_to_a_site_does_not_depend_on_other_meters(operator):
    operator.forward(create_site(1, METER.values))

    errors = ReadingReceiver(operator.store)._store_uploads([[create_site(2, METER.values)]])

    assert errors == [None]
    np.testing.assert_array_equal(operator.store.read_series("site-2").values, METER.values)


COPIES = {
    "exact": METER.values,
    "renumbered": SECOND_HALF,
    "negated": -METER.values,
    "few changes": (METER.values / METER.values.max()).round(),
    "few changes, shifted": np.roll(METER.values / METER.values.max(), 6).round(),
    "pulses": np.diff(np.floor(METER.values.cumsum() / 900), prepend=0),
    "estimated hours": np.where(HOURS // 16 == 53, FLEET[0].values, SECOND_HALF),
}


@pytest.mark.parametrize("copy", COPIES)
def test_copy_gets_no_budget_and_shares_that_of_its_id(operator, copy):
    operator.confirm("site-1", privacy_id=MALO)
    operator.forward(create_site(1, np.where(HOURS < 864, METER.values, np.nan)))
    operator.list_eligible()

    operator.forward(create_site(2, COPIES[copy]))
    assert operator.list_eligible() == {MALO}
    assert operator.charged.series_name_by_id == {MALO: "site-1"}
    assert operator.charged.unregistered_count == 1

    operator.confirm("site-2", privacy_id=MALO)
    assert operator.list_eligible() == {MALO}
    assert operator.charged.schedule.first_round_by_site == {compute_site_id(MALO): 2}


def test_meter_that_moves_to_an_idle_site_has_one_budget(operator):
    sites = [create_site(1 + i, np.where(i == HOURS // 840, METER.values, 0)) for i in range(2)]
    middle = METER.first_start + 840 * 3600
    operator.confirm("site-1", privacy_id=MALO)
    operator.forward(*(each.select_range(each.first_start, middle) for each in sites))
    operator.list_eligible()

    operator.confirm("site-2", privacy_id=MALO)
    operator.forward(*sites)

    series_names = set()
    for _ in range(40):
        assert operator.run_round() == {MALO}
        # One clipped gradient, from either series.
        assert len(operator.charged.sites) == 1
        series_names.add(operator.charged.series_name_by_id[MALO])
    assert series_names == {"site-1", "site-2"}
    assert len(operator.charged.schedule.first_round_by_site) == 1


def create_charger(seed):
    """Return 35 days of quarter hours, with one session on most weekdays."""
    generator, days = np.random.default_rng(seed), np.zeros((70, 96))
    for day_index in range(35):
        if day_index % 7 < 5 and generator.random() < 0.6:
            start = int(4 * generator.normal(8, 1.5))
            days[day_index, start : start + generator.integers(4, 20)] = generator.uniform(10, 11)
    days[35:] = np.nan
    return days.ravel()


def test_independent_chargers_get_a_budget_each(operator):
    operator.forward(*(create_site(seed, create_charger(seed)) for seed in range(30)))

    operator.confirm(*operator.store.list_unconfirmed_names())

    assert len(operator.list_eligible()) == 30


def test_confirmed_closed_meter_excludes_no_meter_that_was_stored_before_it(operator):
    start = METER.first_start
    first_days = [each.select_range(start + 840 * 3600, start + 1176 * 3600) for each in FLEET]
    for series_list in (first_days, [METER.select_range(start, start + 720 * 3600)]):
        operator.store.append_series(series_list)
        operator.confirm(*(series.name for series in series_list))

    operator.store.append_series(each.select_range(start + 1176 * 3600, each.end) for each in FLEET)

    assert operator.list_eligible() == {each.name for each in (METER, *FLEET)}


def test_unreadable_meter_keeps_no_other_out_of_the_ledger(operator):
    operator.store.append_series(FLEET)
    operator.confirm(*(each.name for each in FLEET))
    with closing(sqlite3.connect(operator.store.path)) as connection:
        connection.executescript("DROP TABLE chunks; DROP TABLE fingerprints; DROP TABLE shapes")

    assert operator.list_eligible() == {each.name for each in FLEET}


@pytest.mark.parametrize("free_count", [1, 2])
def test_one_site_does_not_exclude_another_from_a_full_ledger(free_count):
    others = [Entrant([str(index)], True) for index in range(MAX_SITE_COUNT - free_count)]
    schedule = register_sites(create_schedule(), 0, others, 0)

    for has_history in (False, True):
        entrants = [Entrant(["a"], has_history), Entrant(["b"], True)]
        first_rounds = register_sites(schedule, 1, entrants, 0).first_round_by_site

        assert (compute_site_id("b") in first_rounds) == (free_count == 2)
        assert len(first_rounds) <= MAX_SITE_COUNT


def test_registration_fails_beyond_the_capacity_and_the_ledger(operator):
    operator.confirm(*(f"site-{number}" for number in range(1024)))
    with pytest.raises(InputError, match=r"1025 privacy IDs exceed .*`cerise data capacity N`"):
        operator.confirm("site-1024")
    operator.confirm("site-1024", privacy_id="site-0")

    with operator.store.edit_history() as transaction:
        registry, first_rounds = transaction.registry, dict.fromkeys(map(str, range(15_360)), 0)
        with pytest.raises(InputError, match="must be from 1024 to 16384"):
            registry.set_site_capacity(1023)
        registry.set_site_capacity(2000)
        with pytest.raises(InputError, match="would need 16385"):
            registry.register_series({"site-1025": "a"}, first_rounds)


def test_round_does_not_wait_for_an_import(operator, monkeypatch):
    assert forward_registered(operator, {1: METER.values}) == {"site-1"}
    monkeypatch.setattr("cerise.learning.history.store.LOCK_TIMEOUT_SECONDS", 0)

    with operator.store.edit_history():
        assert operator.run_round() == {"site-1"}
