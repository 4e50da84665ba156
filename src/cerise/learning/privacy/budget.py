"""How much of their privacy budget an operator's readings have used."""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from cerise.config.privacy import PrivacySettings
from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.accounting import (
    calibrate_sampling_rate,
    compute_epsilon,
    compute_group_epsilon,
)
from cerise.learning.privacy.eligibility import Charges, Cohort, PrivacySchedule, compute_site_id
from cerise.learning.privacy.sampling import Span


class CohortBudget(msgspec.Struct, frozen=True):
    """Units in one state. `epsilon_spent` is that of the unit that has spent the most."""

    origin: str
    state: str
    unit_count: int
    charged_round_count: int
    lifetime_round_count: int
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
        counts = np.array([_count_site_rounds(meter, schedule, round_number) for meter in meters])
        return _group_by_state(settings, "site", counts, settings.backlog_round_count)
    budgets = []
    for charges in schedule.list_charges(round_number):
        parts = [_count_block_rounds(meter, settings, charges) for meter in meters]
        counts = np.concatenate([[], *parts])
        budgets += _group_by_state(settings, charges.origin, counts, charges.round_count)
    return budgets


def estimate_site_epsilon(
    meters: Sequence[SeriesSummary], schedule: PrivacySchedule, round_number: int
) -> float:
    """Return the epsilon of all blocks of the longest of `meters` together, under unit="block".

    It assumes that live blocks train one after another, which a late import changes.
    """
    settings, phases = schedule.settings, []
    meter = max(meters, key=lambda meter: meter.end - meter.first_start)
    for charges in schedule.list_charges(round_number):
        counts = _count_block_rounds(meter, settings, charges)
        if counts.any():
            rate = calibrate_sampling_rate(settings, charges.round_count)
            if charges.origin == "backlog":
                phases.append((int(np.count_nonzero(counts)), rate, int(counts.max())))
            else:
                phases.append((1, rate, int(counts.sum())))
    return compute_group_epsilon(settings, phases)


def _count_site_rounds(meter: SeriesSummary, schedule: PrivacySchedule, round_number: int) -> int:
    first_round = schedule.first_round_by_site.get(compute_site_id(meter.name), round_number + 1)
    return min(max(round_number + 1 - first_round, 0), schedule.settings.backlog_round_count)


def _count_block_rounds(
    meter: SeriesSummary, settings: PrivacySettings, charges: Charges
) -> NDArray[np.int64]:
    """Return the charged rounds of each of the meter's units within the hours of `charges`."""
    cohort = Cohort(int(charges.hours[0]), int(charges.hours[-1]), charges.round_count)
    end_hours = cohort.list_block_ends(*Span.from_summary(meter))
    counts = np.sort(charges.counts[np.searchsorted(charges.hours[1:], end_hours)])
    return counts[-1:] if settings.unit == "site" else counts


def _group_by_state(
    settings: PrivacySettings, origin: str, counts: NDArray[np.int64], round_count: int
) -> list[CohortBudget]:
    budgets = []
    for state, mask in (
        ("retired", counts == round_count),
        ("eligible", (counts > 0) & (counts < round_count)),
        ("waiting", counts == 0),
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
