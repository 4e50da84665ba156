"""The operator's side of training: its private history, its ledger and its trainer."""

from dataclasses import replace
from pathlib import Path

from cerise.config.privacy import PrivacySettings
from cerise.learning.custom_trainer import load_trainer
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore, SeriesSummary
from cerise.learning.model.layout import FloatArray
from cerise.learning.privacy.eligibility import BLOCK_HOURS, PrivacySchedule
from cerise.learning.privacy.ledger import charge_round
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries, TrainingHistory, convert_to_hourly
from cerise.learning.training.gradient import compute_update
from cerise.learning.training.optimizer import ModelState


class UpdateProducer:
    """Computes one operator's updates from `data_directory`. Use it from one thread at a time."""

    def __init__(
        self,
        data_directory: Path,
        privacy: PrivacySettings,
        alliance_start_seconds: float,
        period_seconds: float,
    ) -> None:
        self._data_directory = data_directory
        self._schedule = PrivacySchedule(privacy, alliance_start_seconds, period_seconds)
        self._trainer = load_trainer(data_directory)
        self._store = HistoryStore(data_directory / DIRECTORY_NAME)
        self._history = TrainingHistory()
        self._history_key: object = None

    def compute_update(self, state: ModelState, round_number: int) -> FloatArray:
        """Return the update for `round_number`. Its charge is on disk before this returns.

        A round that is already charged gets no meter data. After a restore from an old disk, the
        caller must pass only rounds to which this operator has never contributed.
        """
        summaries = self._store.list_series()
        meters = [summary for summary in summaries if summary.kind is SeriesKind.LOAD]
        charged_schedule = charge_round(self._data_directory, self._schedule, round_number, meters)
        schedule = charged_schedule or self._schedule
        history = self._load_history(summaries, schedule, round_number)
        if charged_schedule is None:
            history = replace(history, meters=())
        return compute_update(state, history, schedule, round_number, SecureRandom(), self._trainer)

    def _load_history(
        self, summaries: list[SeriesSummary], schedule: PrivacySchedule, round_number: int
    ) -> TrainingHistory:
        """Return public prices and the readings not yet retired. Reads only after a change."""
        first_hour = 0
        if schedule.settings.unit != "none":
            cohorts = schedule.list_cohorts(round_number)
            retired_hour = min((c.after_hour for c in cohorts), default=schedule.start_hour)
            first_hour = retired_hour - BLOCK_HOURS
        # The listing changes when a series grows, and the file when values are corrected.
        key = (first_hour, summaries, summaries and self._store.path.stat().st_mtime_ns)
        if key != self._history_key:
            self._history = TrainingHistory(
                meters=[
                    self._read_series(summary.name, max(summary.first_start, 3600 * first_hour))
                    for summary in summaries
                    if summary.kind is SeriesKind.LOAD and summary.end > 3600 * first_hour
                ],
                prices=[
                    self._read_series(summary.name, summary.first_start)
                    for summary in summaries
                    if summary.kind is SeriesKind.PRICE and summary.is_public
                ],
            )
            self._history_key = key
        return self._history

    def _read_series(self, name: str, start: int) -> HourlySeries:
        return convert_to_hourly(self._store.read_series(name, start=start, interval_seconds=3600))
