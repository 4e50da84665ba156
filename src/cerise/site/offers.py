"""Reads the prices of the sinks that a site may shift its load to."""

import asyncio
from collections.abc import Mapping

import numpy as np
import structlog

from cerise.client import AsyncClient
from cerise.errors import CeriseError
from cerise.learning.history.series import Values
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import get_interval_start
from cerise.site.job_list import HORIZON_SECONDS

_INTERVAL_COUNT = HORIZON_SECONDS // INTERVAL_SECONDS
_logger = structlog.get_logger(__name__)


async def fetch_sink_prices(
    client: AsyncClient, sink_by_region: Mapping[str, str], origin: int, interval_seconds: int
) -> dict[str, Values]:
    """Return by region the mean price of each of the site's intervals, from time `origin`.

    It is NaN where the sink has no free power, and everywhere if the sink cannot be read.
    """
    first = origin // INTERVAL_SECONDS

    async def fetch_prices(region: str, name: str) -> Values:
        prices = np.full(_INTERVAL_COUNT, np.nan)
        try:
            sinks = (await client.list_sinks(get_interval_start(first), len(prices), region)).sinks
            reason = "the region has no such sink that is open to this operator"
        except CeriseError as error:
            sinks, reason = [], str(error)
        sink = next((each for each in sinks if each.sink == name), None)
        if sink is None:
            _logger.warning("sink_not_listed", sink=name, region=region, reason=reason)
        for period in sink.periods if sink else ():
            start, end = (
                int(x.timestamp()) // INTERVAL_SECONDS for x in (period.start, period.end)
            )
            if period.free_kw:
                prices[start - first : end - first] = period.price
        return np.asarray(prices.reshape(-1, interval_seconds // INTERVAL_SECONDS).mean(axis=1))

    results = await asyncio.gather(*(fetch_prices(*each) for each in sink_by_region.items()))
    return dict(zip(sink_by_region, results, strict=True))
