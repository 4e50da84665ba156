"""Hourly forecasts turned into the per-interval outlook that the planner reads."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from cerise.errors import InputError
from cerise.learning.forecast import Forecaster, Policy
from cerise.learning.history.series import Series, Values
from cerise.learning.model.dimensions import (
    CONTEXT_HOURS,
    HORIZON_HOURS,
    MEDIAN_INDEX,
    QUANTILE_WEIGHTS,
)
from cerise.learning.series import convert_to_hourly
from cerise.learning.sites import Outlook

# The time over which a deviation of the latest price from its forecast decays by a factor of e.
DEVIATION_DECAY_SECONDS = 12 * 3600


def compute_outlook(
    policy: Policy,
    meter: Series,
    prices: Series,
    start_seconds: int,
    interval_seconds: int,
    remote_prices: Mapping[str, Series] | None = None,
) -> Outlook:
    """Return the outlook for the 24 hours from `start_seconds`, a multiple of `interval_seconds`.

    Prices that a series holds for that time are published, and replace their forecasts.
    """
    if interval_seconds <= 0 or 3600 % interval_seconds or start_seconds % interval_seconds:
        raise InputError(
            f"interval_seconds={interval_seconds} must divide both one hour and "
            f"start_seconds={start_seconds}"
        )
    return create_outlook(
        interval_seconds,
        forecast_prices(policy.price, prices, start_seconds, interval_seconds),
        forecast_quantiles(policy.meter, meter, start_seconds, interval_seconds),
        {
            region: forecast_prices(policy.price, series, start_seconds, interval_seconds)
            for region, series in (remote_prices or {}).items()
        },
    )


def create_outlook(
    interval_seconds: int,
    prices: Values,
    load_quantiles_kw: Values,
    remote_prices: Mapping[str, Values] | None = None,
) -> Outlook:
    """Return an outlook whose base load is the median of (interval, quantile) forecasts."""
    median_kw = load_quantiles_kw[:, MEDIAN_INDEX]
    offsets_kw = load_quantiles_kw - median_kw[:, None]
    return Outlook(interval_seconds, prices, median_kw, remote_prices or {}, offsets_kw)


def forecast_prices(
    forecaster: Forecaster, prices: Series, start_seconds: int, interval_seconds: int
) -> Values:
    """Return one zone's expected prices for 24 hours."""
    quantiles = forecast_quantiles(forecaster, prices, start_seconds, interval_seconds)
    medians = quantiles[:, MEDIAN_INDEX]
    # This form of the mean leaves a published price exactly as it is.
    return np.asarray(medians + (quantiles - medians[:, None]) @ QUANTILE_WEIGHTS)


def forecast_quantiles(
    forecaster: Forecaster, series: Series, start_seconds: int, interval_seconds: int
) -> Values:
    """Return (interval, quantile) for 24 hours. Values that `series` already holds are certain."""
    end_seconds = start_seconds + 3600 * HORIZON_HOURS
    future = series.select_range(start_seconds, end_seconds).resample(interval_seconds)
    known = future.select_range(start_seconds, end_seconds).values
    quantiles = _forecast_intervals(forecaster, series, start_seconds, interval_seconds)
    medians = merge_published_prices(quantiles[MEDIAN_INDEX], known, interval_seconds)
    return np.transpose(medians + (quantiles - quantiles[MEDIAN_INDEX]) * ~np.isfinite(known))


def interpolate_hours(hourly: ArrayLike, offset_seconds: int, interval_seconds: int) -> Values:
    """Map (..., 24) hourly means to 24 hours of intervals that begin `offset_seconds` later."""
    values = np.asarray(hourly, np.float64)
    starts = offset_seconds + np.arange(0, 3600 * HORIZON_HOURS, interval_seconds)
    positions = np.clip((starts + interval_seconds / 2) / 3600 - 0.5, 0, HORIZON_HOURS - 1)
    lower = np.minimum(positions.astype(np.int64), HORIZON_HOURS - 2)
    weights = positions - lower
    result: Values = (1 - weights) * values[..., lower] + weights * values[..., lower + 1]
    return result


def merge_published_prices(forecast: Values, published: Values, interval_seconds: int) -> Values:
    """Replace `forecast` where `published` is finite. Both are (..., interval).

    The last published price's deviation from its forecast carries over to the intervals after
    it, which is what lets a 5-minute decision react to a real-time price.
    """
    indexes = np.arange(forecast.shape[-1])
    is_published = np.isfinite(published)
    latest = np.maximum.accumulate(np.where(is_published, indexes, 0), axis=-1)
    deviations = np.take_along_axis(np.where(is_published, published - forecast, 0), latest, -1)
    decay = np.exp((latest - indexes) * interval_seconds / DEVIATION_DECAY_SECONDS)
    return np.where(is_published, published, forecast + deviations * decay)


def _forecast_intervals(
    forecaster: Forecaster, series: Series, start_seconds: int, interval_seconds: int
) -> Values:
    start_hour, offset_seconds = divmod(start_seconds, 3600)
    first_hour = start_hour - CONTEXT_HOURS
    recent = convert_to_hourly(series.select_range(3600 * first_hour, 3600 * start_hour))
    window = recent.get_window(first_hour, start_hour)
    if np.isnan(window).all():
        # Without history the forecast would be 0. Later values are the only evidence of the level.
        later = series.select_range(3600 * start_hour, start_seconds + 3600 * HORIZON_HOURS)
        if later.count_values():
            window = np.full_like(window, np.nanmean(later.values))
    hourly = forecaster.compute_quantiles([window], start_hour)[0].T
    # An hourly series, such as a day-ahead price, is constant within each hour.
    if series.interval_seconds < 3600:
        return interpolate_hours(hourly, offset_seconds, interval_seconds)
    starts = offset_seconds + np.arange(0, 3600 * HORIZON_HOURS, interval_seconds)
    return np.asarray(hourly[:, np.minimum(starts // 3600, HORIZON_HOURS - 1)], np.float64)
