"""A bank's account covers setpoints that the equipment applies within a second."""

import pytest

from cerise.site.accounts import Accounts
from cerise.site.settings import SiteSettings
from cerise.site.state import FORMAT_VERSION, Commitment, SiteState

SETTINGS = SiteSettings(kind="battery_bank", power_cap_kw=4000, capacity_kwh=400, min_kwh=60)
BANK = SETTINGS.create_planner_site([], 0)
INITIAL_KWH, END, POWER_KW = 200, 300, -4000


def compute_stored_change(commitments, start, end):
    return sum(
        BANK.compute_stored_change(each.power_kw, seconds / 3600)
        for each in commitments
        if (seconds := min(each.end, end) - max(each.start, start)) > 0
    )


@pytest.mark.parametrize("delay_seconds", [0, 0.5, 0.9])
@pytest.mark.parametrize("confirmation_seconds", [0, 0.09])
def test_repeated_limits_keep_a_bank_above_min_kwh(delay_seconds, confirmation_seconds):
    """The equipment follows a call at once, and confirms it after `confirmation_seconds`."""
    state = SiteState(FORMAT_VERSION, stored_kwh=INITIAL_KWH)
    accounts = Accounts(SETTINGS, state)
    # Each tuple has the time of the call, and the start and power of its new commitment.
    revisions = [(0, 0, POWER_KW)]
    for second in range(3, 39, 3):
        revisions += [(second + delay_seconds, second, 0), (second + 1, second + 2, POWER_KW)]
    actual_kwh, previous_time = INITIAL_KWH, 0

    for now, start, power_kw in revisions:
        actual_kwh += compute_stored_change(state.applied, previous_time, now)
        accounts.settle_energy(now)
        accounts.replace_commitments([Commitment(start, END, power_kw, {})])
        accounts.restrict_commitments(now)
        accounts.record_attempt(state.commitments, now)
        accounts.record_application(
            list(state.commitments), now + confirmation_seconds * (power_kw == 0)
        )
        previous_time = now
    actual_kwh += compute_stored_change(state.applied, previous_time, END)

    assert actual_kwh < SETTINGS.min_kwh + 10
    assert actual_kwh >= SETTINGS.min_kwh - 0.01
    accounts.settle_energy(END)
    assert accounts.compute_stored_kwh(END) == pytest.approx(actual_kwh)
