"""The operator's side of training: its private history, its ledger and its trainer."""

import dataclasses
import itertools
import math
from pathlib import Path

import numpy as np
import structlog

from cerise.errors import StorageError
from cerise.learning.custom_trainer import CheckedTrainer, load_trainer
from cerise.learning.features import has_private_gradient
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.accounting import compute_slot_count
from cerise.learning.privacy.accounts import (
    DEFAULT_MEMBERSHIP,
    ChargedRound,
    Membership,
    SiteAccounts,
)
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.ledger import LedgerConfirmation, get_ledger_path
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.privacy.sampling import (
    RECENT_HOURS,
    Sample,
    Span,
    find_max_sampling_rate,
    sample_units,
)
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.trainer import compute_gradient_sum
from cerise.learning.training.gradient import CountHistory, TrainingPlan, Update, UpdateMechanism
from cerise.learning.training.gradient_quorum import GradientQuorum
from cerise.learning.training.optimizer import ModelState
from cerise.learning.training.round_kind_file import RoundKindFile
from cerise.learning.training.trainer_process import TrainerProcess

# The rest of the release interval is for the noise and the encryption.
_TRAINING_FRACTION = 0.85
# The part of the release interval that a custom trainer gets, before the default one.
_CUSTOM_FRACTION = 0.75
# Under a shorter release interval, as in the demonstration, the default trainer would rarely
# finish, so the upload waits for it. Its duration does not depend on the sample.
_MIN_INTERVAL_SECONDS = 3.0
_logger = structlog.get_logger(__name__)


class UpdateProducer:
    """Computes one operator's updates from `data_directory`. Use it from one thread at a time."""

    def __init__(
        self,
        data_directory: Path,
        schedule: PrivacySchedule,
        confirmation: LedgerConfirmation,
        membership: Membership = DEFAULT_MEMBERSHIP,
    ) -> None:
        self._schedule = schedule
        self._is_private = schedule.settings.unit != "none"
        trainer, self._plan = load_trainer(data_directory), TrainingPlan()
        if self._is_private and isinstance(trainer, CheckedTrainer):
            self._plan = TrainingPlan(process=TrainerProcess(trainer.settings))
            trainer = compute_gradient_sum
        directory = get_ledger_path(data_directory).parent
        self._history_file = RoundKindFile(directory / "activity.json", CountHistory)
        self._mechanism = UpdateMechanism(
            schedule.settings, trainer, self._history_file.value_by_round_kind
        )
        # The readings of the sites that the next round may sample. None until they are read.
        self._candidate_by_name: dict[str, HourlySeries] | None = None
        self._has_logged_unusable_site = False
        self._store = HistoryStore(data_directory / DIRECTORY_NAME)
        self.quorum = GradientQuorum(schedule, directory / "quorum.json")
        self.accounts = SiteAccounts(data_directory, schedule, confirmation, membership)
        # These describe the latest round without noise, so they must not leave the operator.
        self.charged, self.eligible_count = ChargedRound(), 0

    def set_release_interval(self, interval_seconds: float) -> None:
        """Limit the training, so that an upload is ready `interval_seconds` after it began."""
        has_timeout = interval_seconds >= _MIN_INTERVAL_SECONDS
        self._plan = self._plan._replace(
            timeout_seconds=_TRAINING_FRACTION * interval_seconds if has_timeout else math.inf,
            custom_seconds=_CUSTOM_FRACTION * interval_seconds,
        )

    def prepare_sample(self) -> None:
        """Draw and read the next round's candidates, so that its duration does not show them."""
        uniforms = SecureRandom().draw_uniform(len(self.charged.sites))
        is_candidate = uniforms < find_max_sampling_rate(self._schedule)
        candidates = itertools.compress(self.charged.sites, is_candidate)
        self._candidate_by_name = {site.name: self._read_series(site) for site in candidates}
        is_usable = all(map(has_private_gradient, self._candidate_by_name.values()))
        if not is_usable and not self._has_logged_unusable_site:
            # Its name would disclose the sample.
            _logger.warning(
                "a meter has too many gaps or only equal readings, so it does not count",
                correction="import readings for at least half of a week's hours",
            )
            self._has_logged_unusable_site = True

    def compute_update(self, state: ModelState, round_number: int) -> Update | None:
        """Return the update for `round_number`. Its charge is on disk before this returns.

        A round that is already charged gets no meter data. After a restore from an old disk, the
        caller must pass only rounds to which this operator has never contributed.
        """
        candidates, self._candidate_by_name = self._candidate_by_name, None
        # This fills the cache in the first round. Later, the delay would show when data arrived.
        rate = find_max_sampling_rate(self._schedule) if self._is_private else 1.0
        sample, random = Sample([], 0), SecureRandom()
        self.charged = charged = self.accounts.charge_round(round_number, random)
        if charged.schedule is not None:
            sample = sample_units(charged.sites, charged.schedule, round_number, random, rate)
        self.eligible_count = sample.eligible_count
        if not self._is_private:
            units = list(map(self._read_series, sample.units))
            return self._mechanism.compute_update(state, units, random)
        slot_count = compute_slot_count(self._schedule.settings, rate, charged.site_capacity)
        # A candidate keeps the hours that were read, since they may be another series' of its ID.
        units = [candidates[name] for name, *_ in sample.units if candidates and name in candidates]
        update = self._mechanism.compute_update(
            state,
            units[:slot_count],
            random,
            self._schedule.get_round_kind(round_number),
            # The first round after a start has no candidates, whatever the sites are.
            candidates is not None and self.quorum.is_gradient_permitted(round_number),
            self._plan._replace(slot_count=slot_count),
        )
        self._history_file.save_values()
        return update and dataclasses.replace(
            update, activity=self.quorum.limit_activity(round_number, update.activity)
        )

    def _read_series(self, site: Span) -> HourlySeries:
        series_name = self.charged.series_name_by_id[site.name]
        start, end = 3600 * max(site.start_hour, site.end_hour - RECENT_HOURS), 3600 * site.end_hour
        try:
            series = self._store.read_series(
                series_name, start=start, end=end, interval_seconds=3600
            )
        except Exception as error:
            # A missing update would reveal that this site was sampled.
            reason = str(error) if isinstance(error, StorageError) else type(error).__name__
            _logger.error("cannot read a series", reason=reason)
            return HourlySeries(series_name, site.start_hour, np.empty(0, np.float32))
        return convert_to_hourly(series)
