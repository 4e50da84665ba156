"""The published model's quality on this operator's sites, as a metric on its own admin port."""

import asyncio
import math
from pathlib import Path

import structlog
from prometheus_client import CollectorRegistry, Gauge

from cerise.config.privacy import PrivacyUnit
from cerise.errors import CeriseError
from cerise.learning.forecast import load_policy
from cerise.learning.model.dimensions import CONTEXT_HOURS
from cerise.learning.quality import measure_quality
from cerise.rounds.operator.models import ModelCache

POLL_SECONDS = 60.0
_SITE_COUNT = 32
_logger = structlog.get_logger(__name__)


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
    gauge.set(math.nan)
    scored_round = None
    while True:
        await asyncio.sleep(POLL_SECONDS)
        if models.model_round == scored_round:
            continue
        data = (await models.wait_for_latest()).inference_data
        scored_round = models.model_round
        quality = None
        try:
            policy = await asyncio.to_thread(load_policy, data, unit)
            quality = await asyncio.to_thread(
                measure_quality, data_directory, policy, _SITE_COUNT, CONTEXT_HOURS
            )
        except (CeriseError, OSError) as error:
            _logger.warning("cannot score the model", reason=str(error))
        gauge.set(math.nan if quality is None else quality.model_loss_ratio)
