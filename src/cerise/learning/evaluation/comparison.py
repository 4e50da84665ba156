"""Trains each kind of policy on a scenario and scores it on the test span."""

from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace

import msgspec

from cerise.config.privacy import PrivacySettings
from cerise.errors import InputError
from cerise.learning.evaluation.scenario import NEWCOMER_HISTORY_HOURS, Operator, Scenario, Span
from cerise.learning.evaluation.scoring import Savings, SiteDays, Task
from cerise.learning.evaluation.training import Quantizer, publish_policy, run_rounds
from cerise.learning.forecast import Policy
from cerise.learning.model.layout import ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.series import TrainingHistory

_PERIOD_SECONDS = 300
# An operator that trains alone takes this many batches per step.
_LOCAL_BATCH_COUNT = 2


@dataclass(frozen=True)
class TrainedPolicies:
    """`local` has one policy per scored operator."""

    federated: Policy
    private: Policy
    local: list[Policy]
    newcomer_local: Policy
    newcomer_public_prices: Policy


@dataclass(frozen=True)
class Comparison:
    """One seed's experiment. `privacy.backlog_round_count` is the number of training rounds."""

    scenario: Scenario
    layout: ModelLayout
    privacy: PrivacySettings
    quantizer: Quantizer
    seed: int
    executor: Executor
    report_progress: Callable[[str], None]

    def train_policies(self, task: Task) -> TrainedPolicies:
        """Train on the training span. Only those who train alone use the validation span.

        They keep their best checkpoint for `task`, which favours them: the alliance's models
        are taken after the last round, as they are in operation.
        """
        scenario = self.scenario
        operators = [scenario.operators[index] for index in scenario.scored_indexes]
        end_hour = scenario.training.end_hour
        recent = Span(end_hour - NEWCOMER_HISTORY_HOURS, end_hour)
        newcomer = scenario.newcomer
        solo_runs = [
            *((operator, scenario.get_training_history(operator)) for operator in operators),
            (newcomer, newcomer.get_history(recent, recent)),
            (newcomer, newcomer.get_history(recent, Span(0, end_hour))),
        ]
        self.report_progress("training each operator alone")
        *local, newcomer_local, newcomer_public_prices = self.executor.map(
            lambda run: self._train_alone(run[0], run[1], task), solo_runs
        )
        self.report_progress("training the federated model")
        federated = self.train_federated(msgspec.structs.replace(self.privacy, unit="none"))
        self.report_progress("training the private model")
        private = self.train_federated(self.privacy)
        return TrainedPolicies(federated, private, local, newcomer_local, newcomer_public_prices)

    def score_policies(self, policies: TrainedPolicies, task: Task) -> dict[str, Savings]:
        """Return each method's savings on the test span."""
        self.report_progress("scoring")
        scenario = self.scenario
        operators = [scenario.operators[index] for index in scenario.scored_indexes]
        *member_days, newcomer_days = self.executor.map(
            lambda operator: SiteDays(operator, scenario.test, task),
            [*operators, scenario.newcomer],
        )
        if not any(map(len, member_days)):
            raise InputError(
                f"no day in the test span {scenario.test.format_range()} has complete prices and "
                "loads; fill the gaps or select another span with --until"
            )

        def sum_savings(days: Sequence[SiteDays], each: list[Policy], is_tuned: bool) -> Savings:
            savings = self.executor.map(
                SiteDays.compute_savings, days, each * len(days), [is_tuned] * len(days)
            )
            return sum(savings, Savings(0, 0, 0))

        member_methods = {
            "rule": ([Policy()], False),
            "site_local": ([Policy()], True),
            "local": (policies.local, False),
            "local_tuned": (policies.local, True),
            "federated": ([policies.federated], False),
            "federated_tuned": ([policies.federated], True),
            "private": ([policies.private], False),
            "private_tuned": ([policies.private], True),
        }
        newcomer_methods = {
            "newcomer_rule": Policy(),
            "newcomer_local": policies.newcomer_local,
            "newcomer_public_prices": policies.newcomer_public_prices,
            "newcomer_federated": policies.federated,
            "newcomer_private": policies.private,
        }
        newcomer_savings = self.executor.map(
            newcomer_days.compute_savings, newcomer_methods.values()
        )
        return {
            name: sum_savings(member_days, *method) for name, method in member_methods.items()
        } | dict(zip(newcomer_methods, newcomer_savings, strict=True))

    def _create_schedule(self, privacy: PrivacySettings) -> PrivacySchedule:
        return PrivacySchedule(privacy, 3600 * self.scenario.training.end_hour, _PERIOD_SECONDS)

    def train_federated(self, privacy: PrivacySettings) -> Policy:
        """Return the model that the alliance publishes after its last backlog round."""
        histories = list(map(self.scenario.get_training_history, self.scenario.operators))
        schedule = self._create_schedule(privacy)
        states = run_rounds(
            histories, self.layout, schedule, self.quantizer, f"seed {self.seed}", self.executor
        )
        for state in states:  # noqa: B007
            pass
        return publish_policy(state)

    def _train_alone(self, operator: Operator, history: TrainingHistory, task: Task) -> Policy:
        """Return each network's best checkpoint on the validation span, the rule included."""
        days = SiteDays(operator, self.scenario.validation, Task(overrun_ratio=task.overrun_ratio))
        schedule = self._create_schedule(msgspec.structs.replace(self.privacy, unit="none"))
        round_count = self.privacy.backlog_round_count
        checkpoint_rounds = {round_count >> halving_count for halving_count in range(6)}
        states = run_rounds(
            [history] * _LOCAL_BATCH_COUNT, self.layout, schedule, self.quantizer, f"{self.seed}"
        )
        checkpoints = [Policy()] + [
            publish_policy(state)
            for number, state in enumerate(states, 1)
            if number in checkpoint_rounds
        ]
        best = max(checkpoints, key=lambda policy: days.compute_savings(policy).known)
        candidates = [replace(best, price=checkpoint.price) for checkpoint in checkpoints]
        return max(candidates, key=lambda policy: days.compute_savings(policy).hidden)
