"""How well a model forecasts the sites in a history store.

The result depends on their readings and has no noise, so it must stay with their operator.
"""

import math
import statistics
from collections.abc import Iterator
from pathlib import Path

import msgspec

from cerise.learning.forecast import Policy
from cerise.learning.history.series import SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.model.dimensions import CONTEXT_HOURS
from cerise.learning.series import convert_to_hourly
from cerise.learning.tuning import TUNING_HOURS, SiteFit


class SiteQuality(msgspec.Struct, frozen=True):
    """Pinball losses over a site's last 28 days, divided by the rule's. Lower is better."""

    name: str
    model_loss_ratio: float
    regression_loss_ratio: float


class ModelQuality(msgspec.Struct, frozen=True):
    """Ratios are medians. At `improved_site_count` sites the model beats rule and regression."""

    site_count: int
    improved_site_count: int
    model_loss_ratio: float
    regression_loss_ratio: float
    sites: list[SiteQuality]


def iterate_fits(
    data_directory: Path, max_site_count: int | None = None, history_hours: int = TUNING_HOURS
) -> Iterator[tuple[str, SiteFit]]:
    """Yield the name and fit of each site that has 8 days of varying readings."""
    store = HistoryStore(data_directory / DIRECTORY_NAME)
    summaries = store.list_series(SeriesKind.LOAD)
    if summaries and max_site_count:
        summaries = summaries[:: math.ceil(len(summaries) / max_site_count)]
    for summary in summaries:
        start = max(summary.first_start, summary.end - 3600 * (history_hours + CONTEXT_HOURS))
        series = store.find_series(summary.name, start=start)
        if series is not None and (fit := SiteFit(convert_to_hourly(series))).rule_loss > 0:
            yield summary.name, fit


def measure_quality(data_directory: Path, policy: Policy) -> ModelQuality | None:
    """Score `policy`. Returns None if no site has 8 days of readings."""
    sites = []
    for name, fit in iterate_fits(data_directory):
        losses = (fit.compute_loss(policy.meter), fit.regression_loss)
        sites.append(SiteQuality(name, *(loss / fit.rule_loss for loss in losses)))
    if not sites:
        return None
    return ModelQuality(
        len(sites),
        sum(site.model_loss_ratio < min(site.regression_loss_ratio, 1) for site in sites),
        statistics.median(site.model_loss_ratio for site in sites),
        statistics.median(site.regression_loss_ratio for site in sites),
        sites,
    )
