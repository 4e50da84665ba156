"""The published model's quality on this operator's sites, as a metric on its own admin port."""

import asyncio
import math
import statistics
from pathlib import Path

import structlog
from prometheus_client import CollectorRegistry, Gauge

from cerise.config.privacy import PrivacyUnit
from cerise.errors import CeriseError, StorageError
from cerise.learning.forecast import load_policy
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.dimensions import CONTEXT_HOURS
from cerise.learning.quality import iterate_fits
from cerise.rounds.operator.checkpoints import INTERVAL_ROUND_COUNT, Checkpoint, CheckpointStore
from cerise.rounds.operator.models import ModelCache

POLL_SECONDS = 60.0
_SITE_COUNT = 32
_logger = structlog.get_logger(__name__)


class ModelScorer:
    """Scores models on the same sample of an operator's sites. All methods block."""

    def __init__(self, data_directory: Path, unit: PrivacyUnit) -> None:
        self._fits = [fit for _, fit in iterate_fits(data_directory, _SITE_COUNT, CONTEXT_HOURS)]
        self._unit = unit

    def score_model(self, inference_data: bytes) -> float | None:
        """Return the median of the model's loss over the rule's, or None without a site."""
        forecaster = load_policy(inference_data, self._unit).meter
        ratios = [fit.compute_loss(forecaster) / fit.rule_loss for fit in self._fits]
        return statistics.median(ratios) if ratios else None

    def score_checkpoint(self, store: CheckpointStore, checkpoint: Checkpoint) -> float | None:
        """Like `score_model`. A corrupt checkpoint has no score."""
        try:
            return self.score_model(encode_compact_model(store.load_state(checkpoint.digest)))
        except StorageError as error:
            _logger.warning("cannot score a checkpoint", reason=str(error))
            return None

    def score_best_checkpoint(self, store: CheckpointStore) -> float | None:
        checkpoints = store.list_checkpoints() if self._fits else []
        scores = (self.score_checkpoint(store, each) for each in checkpoints)
        return min(filter(None, scores), default=None)


async def monitor_model_quality(
    models: ModelCache, data_directory: Path, registry: CollectorRegistry, unit: PrivacyUnit
) -> None:
    """For ever: score each new model. No round may depend on the result, which has no noise."""
    gauge = Gauge(
        "cerise_model_loss_ratio",
        f"The published model's forecast loss over the rule's: median of up to {_SITE_COUNT} of "
        "this operator's sites. Confidential to this operator.",
        registry=registry,
    )
    regression_gauge = Gauge(
        "cerise_model_loss_over_checkpoint",
        "The published model's loss over that of the best checkpoint, on the same sites.",
        registry=registry,
    )
    gauge.set(math.nan)
    regression_gauge.set(math.nan)
    scored_round, compared_key = None, None
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if models.model_round == scored_round:
            continue
        model = await models.wait_for_latest()
        scored_round, ratio = models.model_round, None
        key = (model.training_file.digest, (scored_round or 0) // INTERVAL_ROUND_COUNT)
        try:
            scorer = await asyncio.to_thread(ModelScorer, data_directory, unit)
            ratio = await asyncio.to_thread(scorer.score_model, model.inference_data)
            if key != compared_key:
                store = CheckpointStore(data_directory, model.state.layout)
                best_ratio = await asyncio.to_thread(scorer.score_best_checkpoint, store)
                regression_gauge.set(ratio / best_ratio if ratio and best_ratio else math.nan)
                compared_key = key
        except (CeriseError, OSError) as error:
            _logger.warning("cannot score the model", reason=str(error))
        gauge.set(math.nan if ratio is None else ratio)
