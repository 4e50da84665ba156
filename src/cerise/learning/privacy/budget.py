"""How much of their privacy budget an operator's readings have used."""

from collections import defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.accounting import (
    calibrate_sampling_rate,
    compose_epsilon,
    compute_epsilon,
    compute_group_epsilon,
)
from cerise.learning.privacy.eligibility import (
    Charges,
    Cohort,
    PrivacySchedule,
    SiteHours,
    compute_site_id,
)
from cerise.learning.privacy.ledger import record_site_hours


class CohortBudget(msgspec.Struct, frozen=True):
    """Units in one state. `epsilon_spent` is that of the unit that has spent the most."""

    origin: str
    state: str
    unit_count: int
    charged_round_count: int
    # None for sites that go on training in the common rounds.
    lifetime_round_count: int | None
    sampling_rate: float
    epsilon_spent: float


def compute_budget(
    meters: Sequence[SeriesSummary], schedule: PrivacySchedule, round_number: int
) -> list[CohortBudget]:
    """Return the budget used up to and including `round_number`. Empty if privacy is off.

    A unit is charged for every round in which it is eligible, even if the operator was down.
    The result is therefore an upper bound that a restored disk cannot lower.
    """
    settings = schedule.settings
    if settings.unit == "none":
        return []
    if settings.has_site_ledger:
        return _compute_site_budgets(meters, schedule, round_number)
    hours_by_site = record_site_hours(schedule, meters).hours_by_site
    stored_ids = {compute_site_id(meter.name) for meter in meters}
    budgets = []
    for charges in schedule.list_charges(round_number):
        parts = [_count_block_rounds(hours, settings, charges) for hours in hours_by_site.values()]
        counts = np.concatenate([[], *parts])
        is_stored = np.array([site_id in stored_ids for site_id in hours_by_site], np.bool_)
        is_stored = np.repeat(is_stored, list(map(len, parts)))
        budgets += _group_by_state(settings, charges, counts, is_stored)
    return budgets


def estimate_site_epsilon(
    meters: Sequence[SeriesSummary], schedule: PrivacySchedule, round_number: int
) -> float:
    """Return the epsilon of all blocks of the longest site together, under unit="block".

    It assumes that live blocks train one after another, which a late import changes.
    """
    settings, phases = schedule.settings, []
    hours_by_site = record_site_hours(schedule, meters).hours_by_site
    hours = max(hours_by_site.values(), key=lambda hours: hours.end_hour - hours.start_hour)
    for charges in schedule.list_charges(round_number):
        counts = _count_block_rounds(hours, settings, charges)
        if counts.any():
            rate = calibrate_sampling_rate(settings, charges.round_count)
            if charges.origin == "backlog":
                phases.append((int(np.count_nonzero(counts)), rate, int(counts.max())))
            else:
                phases.append((1, rate, int(counts.sum())))
    return compute_group_epsilon(settings, phases)


def compute_site_epsilon(schedule: PrivacySchedule, first_round: int, last_round: int) -> float:
    """Return what a site that starts in `first_round` has spent once `last_round` is over."""
    settings, rounds = schedule.settings, schedule.site_rounds
    initial_count, common_count = schedule.count_site_rounds(first_round, range(last_round + 1))
    counts: defaultdict[float, int] = defaultdict(int)
    counts[calibrate_sampling_rate(settings, rounds.initial_calibration_count)] += initial_count
    if common_count:
        counts[calibrate_sampling_rate(settings, rounds.first_year_round_count)] += common_count
    return compose_epsilon(settings, *counts.items())


def _compute_site_budgets(
    meters: Sequence[SeriesSummary], schedule: PrivacySchedule, round_number: int
) -> list[CohortBudget]:
    settings, rounds = schedule.settings, schedule.site_rounds
    lifetime_count = settings.backlog_round_count if schedule.common_start_round is None else None
    first_rounds_by_state = defaultdict(list)
    site_ids = [compute_site_id(meter.name) for meter in meters]
    for site_id in site_ids:
        first = schedule.first_round_by_site.get(site_id, round_number + 1)
        is_retired = lifetime_count is not None and round_number + 1 >= first + lifetime_count
        state = "waiting" if first > round_number else "retired" if is_retired else "eligible"
        first_rounds_by_state[state].append(first)
    # The ledger does not record when a site's readings were removed, so it is still charged.
    for site_id in schedule.first_round_by_site.keys() - site_ids:
        if (first := schedule.first_round_by_site[site_id]) <= round_number:
            first_rounds_by_state["removed"].append(first)
    budgets = []
    for state in ("retired", "eligible", "waiting", "removed"):
        if first_rounds := first_rounds_by_state[state]:
            # After an opt-in, a later site can have more common rounds than an earlier one.
            counts_by_first_round = {
                first: schedule.count_site_rounds(first, range(round_number + 1))
                for first in set(first_rounds)
            }
            first, counts = max(counts_by_first_round.items(), key=lambda item: item[1])
            calibration_count = (
                rounds.first_year_round_count if counts[1] else rounds.initial_calibration_count
            )
            rate = calibrate_sampling_rate(settings, calibration_count)
            epsilon = compute_site_epsilon(schedule, first, round_number)
            budgets.append(
                CohortBudget(
                    "site", state, len(first_rounds), sum(counts), lifetime_count, rate, epsilon
                )
            )
    return budgets


def _count_block_rounds(
    hours: SiteHours, settings: PrivacySettings, charges: Charges
) -> NDArray[np.int64]:
    """Return the charged rounds of each of the site's units within the hours of `charges`."""
    cohort = Cohort(int(charges.hours[0]), int(charges.hours[-1]), charges.round_count)
    end_hours = cohort.list_ends_at_offset(*hours)
    counts = np.sort(charges.counts[np.searchsorted(charges.hours[1:], end_hours)])
    return counts[-1:] if settings.unit == "site" else counts


def _group_by_state(
    settings: PrivacySettings,
    charges: Charges,
    counts: NDArray[np.int64],
    is_stored: NDArray[np.bool_],
) -> list[CohortBudget]:
    origin, round_count, budgets = charges.origin, charges.round_count, []
    for state, mask in (
        ("retired", is_stored & (counts == round_count)),
        ("eligible", is_stored & (counts > 0) & (counts < round_count)),
        ("waiting", is_stored & (counts == 0)),
        ("removed", ~is_stored & (counts > 0)),
    ):
        if mask.any():
            charged_count = int(counts[mask].max())
            rate = calibrate_sampling_rate(settings, round_count)
            epsilon = compute_epsilon(settings, rate, charged_count)
            budgets.append(
                CohortBudget(
                    origin, state, int(mask.sum()), charged_count, round_count, rate, epsilon
                )
            )
    return budgets
