"""How much of their privacy budget an operator's readings have used."""

from collections import defaultdict
from collections.abc import Sequence

import msgspec

from cerise.learning.privacy.accounting import calibrate_sampling_rate, compose_epsilon
from cerise.learning.privacy.eligibility import PrivacySchedule, compute_site_id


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


def compute_site_epsilon(schedule: PrivacySchedule, first_round: int, last_round: int) -> float:
    """Return what a site that starts in `first_round` has spent once `last_round` is over."""
    settings, rounds = schedule.settings, schedule.site_rounds
    initial_count, common_count = schedule.count_site_rounds(first_round, range(last_round + 1))
    counts: defaultdict[float, int] = defaultdict(int)
    counts[calibrate_sampling_rate(settings, rounds.initial_calibration_count)] += initial_count
    if common_count:
        counts[calibrate_sampling_rate(settings, rounds.first_year_round_count)] += common_count
    return compose_epsilon(settings, *counts.items())


def compute_budget(
    ids_of_sites: Sequence[Sequence[str]], schedule: PrivacySchedule, round_number: int
) -> list[CohortBudget]:
    """Return the budget used up to and including `round_number`. Empty if privacy is off.

    `ids_of_sites` has the present and former privacy IDs of each site with readings. A site is
    charged for every round in which it is eligible, even if the operator was down. The result is
    therefore an upper bound that a restored disk cannot lower.
    """
    settings, rounds = schedule.settings, schedule.site_rounds
    if not settings.has_site_ledger:
        return []
    lifetime_count = settings.backlog_round_count if schedule.common_start_round is None else None
    first_rounds_by_state = defaultdict(list)
    unassigned = dict(schedule.first_round_by_site)
    for privacy_ids in ids_of_sites:
        first = min(unassigned.pop(compute_site_id(key), round_number + 1) for key in privacy_ids)
        is_retired = lifetime_count is not None and round_number + 1 >= first + lifetime_count
        state = "waiting" if first > round_number else "retired" if is_retired else "eligible"
        first_rounds_by_state[state].append(first)
    # The ledger does not record when a site's readings were removed, so it is still charged.
    first_rounds_by_state["removed"] = [
        each for each in unassigned.values() if each <= round_number
    ]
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
    if settings.unit == "block":
        # No block trains any more, and none has exceeded the configured bound.
        budgets.append(CohortBudget("block", "retired", 0, 0, None, 0.0, settings.epsilon))
    return budgets
