"""Trains each kind of model on a scenario, and scores every method on its test span."""

import functools
import itertools
import multiprocessing
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass

from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from cerise.config.privacy import PrivacySettings
from cerise.errors import InputError
from cerise.learning.evaluation.scenario import Scenario
from cerise.learning.evaluation.scoring import Savings, TrainedModel, Zone, score_site
from cerise.learning.evaluation.task import Task
from cerise.learning.evaluation.training import Simulation
from cerise.learning.series import HourlySeries

MODEL_NAMES = ("local", "federated", "private")


def _limit_blas_threads() -> None:
    """Workers already run in parallel, so BLAS threads would only contend with them."""
    threadpool_limits(1)


@dataclass(frozen=True)
class Comparison:
    """One seed's experiment, on at most `core_count` cores."""

    scenario: Scenario
    core_count: int
    report_progress: Callable[[str], None] = lambda _: None

    def train_models(
        self,
        simulation: Simulation,
        privacy: PrivacySettings,
        site_count: int,
        names: Sequence[str] = MODEL_NAMES,
    ) -> dict[str, TrainedModel]:
        """Return the model of each of `names` after the last round."""
        operators = self.scenario.list_operator_sites(site_count)
        no_privacy = replace(privacy, unit="none")
        runs: dict[str, tuple[list[list[HourlySeries]], PrivacySettings]] = {
            "local": (operators[:1], no_privacy),
            "federated": (operators, no_privacy),
            "private": (operators, privacy),
        }
        models = {}
        with threadpool_limits(1), ThreadPoolExecutor(self.core_count) as executor:
            for name in names:
                self.report_progress(f"training the {name} model")
                sites, settings = runs[name]
                models[name] = simulation.train_model(sites, settings, executor), settings.unit
        return models

    def score_models(
        self, models: Mapping[str, TrainedModel], tasks: Sequence[Task]
    ) -> list[dict[str, Savings]]:
        """Return each task's savings by method, summed over the scored sites."""
        scenario, meters = self.scenario, self.scenario.scored_meters
        self.report_progress(f"scoring {len(meters)} sites")
        with threadpool_limits(1):
            zones = [Zone(prices, scenario.test) for prices in scenario.zones[: len(meters)]]
        totals: list[dict[str, Savings]] = [{} for _ in tasks]
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(self.core_count, context, _limit_blas_threads) as executor:
            score = functools.partial(score_site, models, tasks)
            for results in executor.map(score, range(len(meters)), meters, itertools.cycle(zones)):
                for total, result in zip(totals, results, strict=True):
                    for name, savings in result.items():
                        total[name] = total.get(name, Savings(0, 0, 0)) + savings
        if not totals[0]:
            raise InputError(
                f"no day in the test span {scenario.test.format_range()} has complete prices and "
                "loads; fill the gaps or select another span with --until"
            )
        return totals
