"""How much of their privacy budget an operator's readings have used."""

from collections.abc import Sequence

import msgspec
import numpy as np

from cerise.learning.history.store import SeriesSummary
from cerise.learning.privacy.accounting import calibrate_sampling_rate, compute_epsilon
from cerise.learning.privacy.eligibility import Cohort, PrivacySchedule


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
    budgets = []
    for charges in schedule.list_charges(round_number):
        counts, round_count = charges.counts, charges.round_count
        for state, mask in (
            ("retired", counts == round_count),
            ("eligible", (counts > 0) & (counts < round_count)),
            ("waiting", counts == 0),
        ):
            cohorts = charges.select_cohorts(mask)
            blocks = [ends for cohort in cohorts for ends in _list_blocks(meters, cohort)]
            if not blocks:
                continue
            end_hours = np.concatenate(blocks)
            charged_count = int(counts[np.searchsorted(charges.hours[1:], end_hours)].max())
            rate = calibrate_sampling_rate(settings, round_count)
            budgets.append(
                CohortBudget(
                    origin=charges.origin,
                    state=state,
                    unit_count=len(blocks if settings.unit == "site" else end_hours),
                    charged_round_count=charged_count,
                    lifetime_round_count=round_count,
                    sampling_rate=rate,
                    epsilon_spent=compute_epsilon(settings, rate, charged_count),
                )
            )
    return budgets


def _list_blocks(meters: Sequence[SeriesSummary], cohort: Cohort) -> list[range]:
    """Return the block ends of each site that has a block in `cohort`."""
    blocks = (
        cohort.list_block_ends(meter.name, meter.first_start // 3600, -(-meter.end // 3600))
        for meter in meters
    )
    return [ends for ends in blocks if ends]
