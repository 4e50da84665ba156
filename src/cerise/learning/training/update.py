"""The operator's side of training: its private history, its ledger and its trainer."""

from pathlib import Path

import numpy as np
import structlog

from cerise.errors import StorageError
from cerise.learning.custom_trainer import load_trainer
from cerise.learning.history.store import DIRECTORY_NAME, FORWARDED_NAME_PREFIX, HistoryStore
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.budget import CohortBudget, compute_budget
from cerise.learning.privacy.eligibility import PrivacySchedule, compute_site_id
from cerise.learning.privacy.ledger import LedgerConfirmation, charge_round, load_ledger
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import Sample, Span, sample_units
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.training.gradient import Update, UpdateMechanism
from cerise.learning.training.optimizer import ModelState

# A lost series with a higher site number counts as an imported one, which is the safe side.
_SEARCHED_SITE_COUNT = 65_536
_logger = structlog.get_logger(__name__)


class UpdateProducer:
    """Computes one operator's updates from `data_directory`. Use it from one thread at a time."""

    def __init__(
        self, data_directory: Path, schedule: PrivacySchedule, confirmation: LedgerConfirmation
    ) -> None:
        self._data_directory = data_directory
        self._schedule = schedule
        self._confirmation = confirmation
        self._mechanism = UpdateMechanism(schedule.settings, load_trainer(data_directory))
        self._store = HistoryStore(data_directory / DIRECTORY_NAME)
        self._compared_names: set[str] | None = None
        # These describe the latest round without noise, so they must not leave the operator.
        self.has_history = False
        self.eligible_count = 0
        self.budgets: list[CohortBudget] = []

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        """Return the update for `round_number`. Its charge is on disk before this returns.

        A round that is already charged gets no meter data. After a restore from an old disk, the
        caller must pass only rounds to which this operator has never contributed.
        """
        self._calibrate_rates()
        if self._confirmation.is_current:
            self._detect_lost_meters()
        meters = self._store.list_training_meters()
        sites = list(map(Span.from_summary, meters))
        schedule, sample, random = None, Sample([], 0), SecureRandom()
        if self._confirmation.is_current or not self._schedule.settings.has_site_ledger:
            confirmed_round = self._confirmation.round_number
            schedule = charge_round(
                self._data_directory, self._schedule, round_number, meters, confirmed_round
            )
        if schedule is not None:
            sample = sample_units(sites, schedule, round_number, random)
            self.budgets = compute_budget(meters, schedule, round_number)
        self.has_history = any(site.has_example for site in sites)
        self.eligible_count = sample.eligible_count
        return self._mechanism.compute_update(
            state, list(map(self._read_unit, sample.units)), random
        )

    def _detect_lost_meters(self) -> None:
        """Tell the store if the ledger has an imported meter that a wiped or old disk lacks."""
        stored_names = {summary.name for summary in self._store.list_series()}
        previous_names, self._compared_names = self._compared_names, stored_names
        if previous_names is not None and previous_names <= stored_names:
            return
        ledger = load_ledger(self._data_directory)
        lost_ids = set(ledger.schedule.first_round_by_site if ledger else ())
        lost_ids -= set(map(compute_site_id, stored_names))
        names = (f"{FORWARDED_NAME_PREFIX}{number}" for number in range(_SEARCHED_SITE_COUNT))
        if lost_ids and lost_ids - set(map(compute_site_id, names)):
            self._store.append_series([])
            self._store.record_lost_meter()

    def _calibrate_rates(self) -> None:
        """Fill the cache in the first round. Later, the delay would show when data arrived."""
        settings = self._schedule.settings
        if settings.unit != "none":
            calibrate_sampling_rate(settings, settings.backlog_round_count)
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
