"""Training data and privacy budget in an operator's own log, status and metrics."""

import math

import structlog
from prometheus_client import CollectorRegistry, Gauge

from cerise.config.privacy import PrivacySettings
from cerise.config.training import THRESHOLD
from cerise.learning.privacy.accounts import ChargedRound
from cerise.learning.training.gradient import Update
from cerise.learning.training.gradient_quorum import is_gradient_withheld
from cerise.learning.training.optimizer import ModelState
from cerise.learning.training.update import UpdateProducer

_logger = structlog.get_logger(__name__)


class MonitoredTrainer:
    """Passes each update on as it is. The reports have no noise, and go to no other node."""

    def __init__(
        self, producer: UpdateProducer, settings: PrivacySettings, registry: CollectorRegistry
    ) -> None:
        def create_gauge(name: str, description: str, *labels: str) -> Gauge:
            return Gauge(name, description, labels, registry=registry)

        self._producer = producer
        # None before the first update.
        self.networks_without_data: list[str] | None = None
        self._has_data = create_gauge(
            "cerise_has_training_data", "Whether a site has enough readings.", "network"
        )
        self._units = create_gauge(
            "cerise_privacy_units", "Sites by the state of their budget.", "state"
        )
        self._epsilon = create_gauge(
            "cerise_privacy_epsilon_spent", "The largest epsilon that a site has spent."
        )
        self._epsilon.set(math.nan)
        self._withheld = create_gauge(
            "cerise_gradient_withheld",
            "Whether the latest round with eligible sites lacked the gradient quorum.",
        )
        self._is_withheld = False
        self._unconfirmed_count = 0
        self._limit = create_gauge(
            "cerise_privacy_epsilon_limit", "The lifetime budget of a site, if it has one."
        )
        self._limit.set(settings.epsilon if settings.has_lifetime_budget else math.inf)

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        update = self._producer.compute_update(state, round_number)
        self._report_round(self._producer.charged, round_number)
        if update is not None and self._producer.eligible_count:
            self._report_quorum(round_number, update)
        return update

    def _report_quorum(self, round_number: int, update: Update) -> None:
        was_withheld, self._is_withheld = self._is_withheld, is_gradient_withheld(update.activity)
        self._withheld.set(self._is_withheld)
        if self._is_withheld and not was_withheld:
            _logger.warning(
                "too few operators train, or the trainer timed out, so the update is only noise",
                round=round_number,
                active_operator_count=self._producer.quorum.get_active_count(round_number),
                correction=f"if this lasts, have {THRESHOLD} operators import more sites",
            )

    def _report_round(self, charged: ChargedRound, round_number: int) -> None:
        if not charged.has_history and not self.networks_without_data:
            correction = "import 30 days of meter readings with `cerise data import --register`"
            _logger.warning("no training data", round=round_number, correction=correction)
        self.networks_without_data = [] if charged.has_history else ["meter"]
        self._has_data.labels("meter").set(charged.has_history)
        if charged.schedule is not None and charged.schedule.common_start_round is not None:
            self._limit.set(math.inf)
        self._units.labels("unconfirmed").set(charged.unregistered_count)
        if charged.unregistered_count > self._unconfirmed_count:
            _logger.warning(
                "meters without a privacy ID do not train",
                meter_count=charged.unregistered_count,
                correction="register them with `cerise data confirm`",
            )
        self._unconfirmed_count = charged.unregistered_count
        if (budgets := charged.budgets) is None:
            return
        self._epsilon.set(max((budget.epsilon_spent for budget in budgets), default=0))
        for state in ("waiting", "eligible", "retired", "removed"):
            count = sum(budget.unit_count for budget in budgets if budget.state == state)
            self._units.labels(state).set(count)
