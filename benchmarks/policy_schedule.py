"""Train on real meters that join in one of several ways, and print the loss on unseen ones.

It runs the operators' schedule, sampling, noise, encoding and model step with default settings,
and prints JSON lines. Run it with OPENBLAS_NUM_THREADS=1.
"""

import argparse
import json
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np

from cerise.cli.policy import create_quantizer
from cerise.config.privacy import PrivacySettings
from cerise.learning.evaluation.comparison import Comparison
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.report import convert_to_scores
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, PEAK_KW, Scenario, create_scenario
from cerise.learning.evaluation.task import Task
from cerise.learning.evaluation.training import SimulatedOperator, Simulation
from cerise.learning.features import cut_windows
from cerise.learning.forecast import Policy, load_policy
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.dimensions import WEEK_HOURS
from cerise.learning.model.layout import ModelLayout
from cerise.learning.model.regression import compute_pinball_loss
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.sampling import MIN_HISTORY_HOURS
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training.optimizer import create_initial_state

PERIOD_SECONDS = 300
ROUNDS_PER_DAY = 288
SITE_COUNT = 643
# Rounds with fewer eligible sites are left out, as if they had aborted. That is half of what a
# step needs, and they are most of the rounds while sites join one by one.
MIN_ELIGIBLE_COUNT = 380
FROZEN_DAY, CHANGE_DAY = 365, 395
TASKS = {"overrun": Task(), "demand": Task(overrun_ratio=0, demand_price=10)}


@dataclass(frozen=True)
class Rollout:
    """Sites join evenly over `day_count` days: all operators' at once, or one operator a day."""

    day_count: int
    has_history: bool = True
    is_by_operator: bool = False

    def get_join_day(self, operator_index: int, site_index: int) -> int:
        return operator_index if self.is_by_operator else site_index * self.day_count // SITE_COUNT

    @property
    def ready_day(self) -> int:
        """The day on which the last site has enough history."""
        return self.day_count - 1 + (0 if self.has_history else MIN_HISTORY_HOURS // 24)


ROLLOUTS = {
    "at-once": Rollout(1),
    "operator-a-day": Rollout(OPERATOR_COUNT, is_by_operator=True),
    "30-days": Rollout(30),
    "90-days": Rollout(90),
    "forwarded": Rollout(1, has_history=False),
    "forwarded-90-days": Rollout(90, has_history=False),
}


def repeat_weeks(meter: HourlySeries, start_hour: int, end_hour: int) -> HourlySeries:
    """Return the hours [start_hour, end_hour) of the meter's whole weeks, repeated for ever."""
    length = len(meter.values) // WEEK_HOURS * WEEK_HOURS
    indexes = (np.arange(start_hour, end_hour) - meter.start_hour) % length
    return HourlySeries(meter.name, start_hour, meter.values[indexes])


def read_home_loads(path: Path) -> list[HourlySeries]:
    """Return the `home_*` columns of an hourly CSV file without times, scaled like the meters."""
    table = np.genfromtxt(path, np.float32, delimiter=",", names=True)
    return [
        HourlySeries(name, 0, table[name] * np.float32(PEAK_KW / np.nanpercentile(table[name], 99)))
        for name in table.dtype.names or ()
        if name.startswith("home_")
    ]


def add_loads(
    meters: list[HourlySeries], added: list[HourlySeries], start_hour: int
) -> list[HourlySeries]:
    """Return `meters` with half of one of `added` on top, from `start_hour` on."""
    changed = []
    for index, meter in enumerate(meters):
        extra = repeat_weeks(added[index % len(added)], start_hour, meter.end_hour)
        values = (
            meter.values + np.nan_to_num(extra.get_window(meter.start_hour, meter.end_hour)) / 2
        )
        changed.append(replace(meter, values=values))
    return changed


def compute_loss_ratio(model: bytes, scenario: Scenario) -> float:
    """Return the model's pinball loss on the scored meters, divided by the rule's."""
    hours = np.arange(scenario.test.start_hour, scenario.test.end_hour - 24, 97)
    cases = [cut_windows(meter, hours) for meter in scenario.scored_meters]
    model_loss, rule_loss = (
        sum(
            compute_pinball_loss(policy.meter.compute_quantiles(windows, hours), actual)
            for windows, actual in cases
        )
        for policy in (load_policy(model, "site"), Policy())
    )
    return round(model_loss / rule_loss, 4)


class Alliance:
    """14 simulated operators, whose readings grow by a day at a time from `start_hour`."""

    def __init__(
        self, scenario: Scenario, rollout: Rollout, start_hour: int, seed: int, epsilon: float
    ) -> None:
        layout = ModelLayout(64)
        self._rollout, self._start_hour = rollout, start_hour
        self._sites = scenario.list_operator_sites(SITE_COUNT)
        quantizer = create_quantizer(layout, OPERATOR_COUNT)
        self._simulation = Simulation(layout, quantizer, start_hour, seed)
        privacy = PrivacySettings(epsilon=epsilon)
        schedule = PrivacySchedule(privacy, 3600 * start_hour, PERIOD_SECONDS)
        self._members = [
            SimulatedOperator([], schedule, compute_gradient_sum, f"{seed} {index}")
            for index in range(OPERATOR_COUNT)
        ]
        self._executor = ThreadPoolExecutor(1)
        self.state = create_initial_state(layout, f"{seed}".encode())

    def run_day(self, day: int) -> None:
        now_hour, first_round = self._start_hour + 24 * day, day * ROUNDS_PER_DAY
        for operator_index, member in enumerate(self._members):
            history = []
            for site_index, site in enumerate(self._sites[operator_index]):
                if (join_day := self._rollout.get_join_day(operator_index, site_index)) <= day:
                    start_hour = (
                        0 if self._rollout.has_history else self._start_hour + 24 * join_day
                    )
                    history.append(site.select_hours(start_hour, now_hour))
            member.set_history(history, first_round - 1)
        site_counts = Counter(
            first for each in self._members for first in each.schedule.first_round_by_site.values()
        )
        find_count = self._members[0].schedule.find_calibration_count
        for number in range(first_round, first_round + ROUNDS_PER_DAY):
            counts = (count for first, count in site_counts.items() if find_count(first, number))
            if sum(counts) >= MIN_ELIGIBLE_COUNT:
                self.state = self._simulation.run_round(
                    self._members, self.state, number, self._executor
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prices", type=Path, required=True)
    parser.add_argument("--loads", type=Path, nargs="+", required=True)
    parser.add_argument("--rollout", choices=ROLLOUTS, default="at-once")
    parser.add_argument("--days", type=int, help="Default: 60 after the last site is ready.")
    parser.add_argument("--added-loads", type=Path, help=f"Added to all from day {CHANGE_DAY} on.")
    parser.add_argument("--epsilon", type=float, default=PrivacySettings().epsilon)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output", type=Path, help="Write the last inference file there.")
    parser.add_argument("--score", type=Path, help="Only print the savings of this --output.")
    arguments = parser.parse_args()

    def print_line(**fields: object) -> None:
        print(
            json.dumps({"rollout": arguments.rollout, "seed": arguments.seed} | fields), flush=True
        )

    prices = read_series([arguments.prices], SeriesKind.PRICE, ReadOptions())
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    scenario, rollout = create_scenario(prices, loads, arguments.seed), ROLLOUTS[arguments.rollout]
    if arguments.score:
        results = Comparison(scenario, 1).score_models(
            {"private": (arguments.score.read_bytes(), "site")}, list(TASKS.values())
        )
        for name, savings in zip(TASKS, results, strict=True):
            print_line(task=name, **convert_to_scores(savings).known_price_scores)
        return
    day_count = arguments.days or rollout.ready_day + 60
    # The readings end where the test begins. A longer run repeats them, after 6 months of history.
    end_hour = scenario.test.start_hour
    start_hour = end_hour - 24 * day_count
    if (
        first_hour := start_hour - 26 * WEEK_HOURS
    ) < scenario.training.start_hour - 52 * WEEK_HOURS:
        meters = [repeat_weeks(each, first_hour, end_hour) for each in scenario.training_meters]
        scenario = replace(scenario, training_meters=meters)
    changed = scenario
    if arguments.added_loads:
        homes, change_hour = read_home_loads(arguments.added_loads), start_hour + 24 * CHANGE_DAY
        scored_homes, training_homes = homes[::3], homes[1::3] + homes[2::3]
        changed = replace(
            scenario,
            training_meters=add_loads(scenario.training_meters, training_homes, change_hour),
            scored_meters=add_loads(
                scenario.scored_meters, scored_homes, scenario.training.start_hour
            ),
        )
    alliance = Alliance(changed, rollout, start_hour, arguments.seed, arguments.epsilon)
    for day in range(1, day_count + 1):
        alliance.run_day(day - 1)
        if day in (1, 2, FROZEN_DAY) or (day - rollout.ready_day) % 30 == 0 or day == day_count:
            model = encode_compact_model(alliance.state)
            ratios = {"loss_ratio": compute_loss_ratio(model, scenario)}
            if arguments.added_loads and day >= FROZEN_DAY:
                ratios["changed_loss_ratio"] = compute_loss_ratio(model, changed)
            print_line(day=day, step_count=alliance.state.step_count, **ratios)
            if arguments.output:
                arguments.output.write_bytes(model)


if __name__ == "__main__":
    main()
