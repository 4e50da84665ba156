"""Restricted setpoints are safe for every time at which a bank changes to them."""

import itertools
import random

import numpy as np
import pytest

from cerise.site.bank_bounds import restrict_powers
from cerise.site.settings import SiteSettings
from cerise.site.state import Commitment, PowerRange

BANK = SiteSettings(
    kind="battery_bank", power_cap_kw=1000, capacity_kwh=200, min_kwh=90, max_kwh=110
).create_planner_site([], 100)


def compute_changes(commitments):
    """Return the energy that each of 600 seconds adds."""
    changes_kwh = np.zeros(600)
    for each in commitments:
        changes_kwh[each.start : each.end] = BANK.compute_stored_change(each.power_kw, 1 / 3600)
    return changes_kwh


def restrict_commitments(commitments, previous):
    return restrict_powers(BANK, commitments, PowerRange(previous, previous), (99, 102), 0)


@pytest.mark.parametrize("seed", range(20))
def test_bank_stays_within_its_bounds_for_a_change_at_any_second(seed):
    generator, previous = random.Random(seed), []
    for _ in range(5):
        times = itertools.pairwise(sorted(generator.sample(range(601), 4)))
        planned = [Commitment(*each, generator.uniform(-500, 500), {}) for each in times]

        restricted = restrict_commitments(planned, previous)

        is_changed = np.arange(600) >= np.arange(601)[:, None]
        changes_kwh = np.where(is_changed, compute_changes(restricted), compute_changes(previous))
        totals_kwh = changes_kwh.cumsum(axis=1)
        assert 90 - 1e-3 <= 99 + totals_kwh.min() <= 102 + totals_kwh.max() <= 110 + 1e-3
        assert restrict_commitments(restricted, previous) == restricted
        previous = restricted


@pytest.mark.parametrize(("previous_kw", "expected_kw"), [(240, -171), (0, -102.6)])
def test_discharge_counts_only_on_a_confirmed_charge(previous_kw, expected_kw):
    planned = [Commitment(0, 100, 240, {}), Commitment(100, 400, -171, {})]

    restricted = restrict_commitments(planned, [Commitment(0, 100, previous_kw, {})])

    assert [each.power_kw for each in restricted] == pytest.approx([240, expected_kw])


def test_slightly_lower_measurement_only_reduces_a_running_discharge():
    running = restrict_commitments([Commitment(0, 300, -500, {})], [])

    (restricted,) = restrict_powers(BANK, running, PowerRange(running, running), (98.95, 98.95), 0)

    assert restricted.power_kw == pytest.approx(running[0].power_kw * 8.95 / 9)
