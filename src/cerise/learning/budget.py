"""How much of their privacy budget an operator's readings have used."""

from collections.abc import Sequence

import msgspec

from cerise.learning.accounting import calibrate_sampling_rate, compute_epsilon
from cerise.learning.eligibility import Cohort, PrivacySchedule
from cerise.learning.history.store import SeriesSummary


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
    backlog = Cohort(0, schedule.start_hour, settings.backlog_round_count)
    elapsed_count = min(
        max(round_number + 1 - settings.backlog_first_round, 0), backlog.round_count
    )
    groups = [("backlog", backlog, elapsed_count)]
    if settings.unit == "block":
        count = schedule.live_round_count
        retired_hour, released_hour = (
            max(schedule.start_hour, schedule.get_released_hour(number))
            for number in (round_number + 1 - count, round_number)
        )
        last_hour = max((meter.end // 3600 for meter in meters), default=0)
        eligible = Cohort(retired_hour, released_hour, count)
        oldest_hour = min((ends[0] for ends in _list_blocks(meters, eligible)), default=0)
        first_round = schedule.get_first_live_round(oldest_hour)
        groups += [
            ("live", Cohort(schedule.start_hour, retired_hour, count), count),
            ("live", eligible, round_number + 1 - first_round),
            ("live", Cohort(released_hour, last_hour, count), 0),
        ]
    budgets = []
    for origin, cohort, charged_count in groups:
        blocks = _list_blocks(meters, cohort)
        if blocks:
            rate = calibrate_sampling_rate(settings, cohort.round_count)
            states = {0: "waiting", cohort.round_count: "retired"}
            budgets.append(
                CohortBudget(
                    origin=origin,
                    state=states.get(charged_count, "eligible"),
                    unit_count=len(blocks) if settings.unit == "site" else sum(map(len, blocks)),
                    charged_round_count=charged_count,
                    lifetime_round_count=cohort.round_count,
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
