"""The operator's side of training: its private history, its ledger and its trainer."""

import time
from pathlib import Path

import numpy as np
import structlog

from cerise.errors import StorageError
from cerise.learning.custom_trainer import load_trainer
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.budget import CohortBudget, compute_budget
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import (
    LedgerConfirmation,
    can_register_site,
    charge_round,
    load_ledger,
)
from cerise.learning.privacy.name_review import Membership, NameReview
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Sample, Span, sample_units
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.gradient_quorum import GradientQuorum
from cerise.learning.training.optimizer import ModelState

# The rest of the release interval is for the noise and the encryption.
_TRAINING_FRACTION = 0.75
# Under a shorter release interval, as in the demonstration, the default trainer has no timeout,
# because it would rarely finish.
_MIN_INTERVAL_SECONDS = 3.0
_logger = structlog.get_logger(__name__)


class UpdateProducer:
    """Computes one operator's updates from `data_directory`. Use it from one thread at a time."""

    def __init__(
        self,
        data_directory: Path,
        schedule: PrivacySchedule,
        confirmation: LedgerConfirmation,
        membership: Membership | None = None,
    ) -> None:
        self._data_directory = data_directory
        self._schedule = schedule
        self._confirmation = confirmation
        self._trainer = load_trainer(data_directory)
        self._mechanism = UpdateMechanism(schedule.settings, self._trainer)
        self._timeout_seconds: float | None = None
        self._store = HistoryStore(data_directory / DIRECTORY_NAME)
        self.quorum = GradientQuorum(schedule)
        self._review = NameReview(self._store, membership or Membership())
        # These describe the latest round without noise, so they must not leave the operator.
        self.has_history = False
        self.eligible_count = self.unconfirmed_count = 0
        self.has_lifetime_limit = schedule.common_start_round is None
        # None until a round has been charged in a current ledger.
        self.budgets: list[CohortBudget] | None = None

    def set_release_interval(self, interval_seconds: float) -> None:
        """Limit the training, so that an upload is ready `interval_seconds` after it began."""
        is_exempt = (
            self._trainer is compute_gradient_sum and interval_seconds < _MIN_INTERVAL_SECONDS
        )
        self._timeout_seconds = None if is_exempt else _TRAINING_FRACTION * interval_seconds

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        """Return the update for `round_number`. Its charge is on disk before this returns.

        A round that is already charged gets no meter data. After a restore from an old disk, the
        caller must pass only rounds to which this operator has never contributed.
        """
        self._calibrate_rates()
        start_seconds = time.monotonic()
        has_site_ledger = self._schedule.settings.has_site_ledger
        reviewed_names = None
        if self._confirmation.is_current and has_site_ledger:
            ledger = load_ledger(self._data_directory)
            first_rounds = ledger.schedule.first_round_by_site if ledger else {}
            can_register = can_register_site(self._schedule, round_number, len(first_rounds))
            reviewed_names = self._review.review_names(first_rounds, round_number, can_register)
        meter_by_stored_name = {
            name: meter
            for name, meter in self._store.list_training_meters().items()
            # Readings that arrived during the review wait for the next round.
            if reviewed_names is None
            or name in reviewed_names
            or not Span.from_summary(meter).has_start_history
        }
        meters = list(meter_by_stored_name.values())
        sites = list(map(Span.from_summary, meters))
        schedule, sample, random = None, Sample([], 0), SecureRandom()
        if self._confirmation.is_current or not has_site_ledger:
            confirmed_round = self._confirmation.round_number
            schedule = charge_round(
                self._data_directory, self._schedule, round_number, meters, confirmed_round
            )
        if schedule is not None:
            sample = sample_units(sites, schedule, round_number, random)
            self.budgets = compute_budget(meters, schedule, round_number)
        self.has_history = any(
            site.has_start_history if has_site_ledger else site.has_example for site in sites
        )
        self.eligible_count = sample.eligible_count
        self.unconfirmed_count = len(self._store.list_unconfirmed_names())
        self.has_lifetime_limit = (schedule or self._schedule).common_start_round is None
        stored_names = {meter.name: name for name, meter in meter_by_stored_name.items()}
        units = [
            self._read_unit(unit._replace(name=stored_names[unit.name])) for unit in sample.units
        ]
        round_kind = self._schedule.get_round_kind(round_number)
        is_permitted = self.quorum.is_gradient_permitted(round_number)
        if (timeout_seconds := self._timeout_seconds) is not None:
            timeout_seconds = max(start_seconds + timeout_seconds - time.monotonic(), 0)
        return self._mechanism.compute_update(
            state, units, random, round_kind, is_permitted, timeout_seconds
        )

    def _calibrate_rates(self) -> None:
        """Fill the cache in the first round. Later, the delay would show when data arrived."""
        settings = self._schedule.settings
        if settings.unit != "none":
            calibrate_sampling_rate(settings, settings.backlog_round_count)
        if settings.has_site_ledger:
            calibrate_sampling_rate(settings, self._schedule.site_rounds.first_year_round_count)
        if settings.unit == "block":
            calibrate_sampling_rate(settings, self._schedule.live_round_count)

    def _read_unit(self, unit: Span) -> HourlySeries:
        start, end = 3600 * unit.start_hour, 3600 * unit.end_hour
        try:
            series = self._store.read_series(unit.name, start=start, end=end, interval_seconds=3600)
        except (KeyError, StorageError) as error:
            # A missing update would reveal that this unit was sampled.
            _logger.error("cannot read a series", reason=str(error))
            values = np.full(unit.end_hour - unit.start_hour, np.nan, np.float32)
            return HourlySeries(unit.name, unit.start_hour, values)
        return convert_to_hourly(series)
