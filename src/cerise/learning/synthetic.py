"""Generated meter and price history for demonstrations and tests.

A value depends only on the series' name and its time, so a later call continues an earlier one.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray
from scipy.special import ndtri

from cerise.learning.history.series import Series, SeriesKind, Values


def generate_prices(region: str, start: int, end: int, interval_seconds: int = 3600) -> Series:
    """Return prices with two daily peaks, a solar trough, cheap weekends and slow wind swings."""
    key, traits = _derive_traits(f"prices {region}")
    hours, hour_of_day, is_weekend = _create_time_axis(start, end, interval_seconds)
    hour_of_day = hour_of_day + 3 * (traits[0] - 0.5)
    shared_key, _ = _derive_traits("weather")
    wind = 0.7 * _draw_noise(shared_key, hours, 30) + 0.7 * _draw_noise(key, hours, 20)
    sunshine = np.clip(0.7 + 0.3 * _draw_noise(key + 1, hours, 48), 0, None)
    peaks = 35 * _compute_bump(hour_of_day, 7.5, 1.5) + 55 * _compute_bump(hour_of_day, 19, 2)
    solar = (25 + 40 * traits[1]) * sunshine * _compute_bump(hour_of_day, 13, 2.5)
    values = 65 + 30 * traits[2] - 18 * wind + 4 * _draw_noise(key + 2, hours, 0.5)
    values += np.where(is_weekend, 0.4 * peaks - 1.6 * solar - 12, peaks - 0.6 * solar)
    name = f"{region} prices"
    first_start = start - start % interval_seconds
    return Series(
        name,
        SeriesKind.PRICE,
        "EUR/MWh",
        first_start,
        interval_seconds,
        values,
        region,
        is_public=True,
    )


def generate_meter(
    name: str,
    region: str,
    start: int,
    end: int,
    interval_seconds: int = 3600,
    peak_kw: float = 1000.0,
) -> Series:
    """Return a base load of at most `peak_kw` with working hours, weekends and slow drift."""
    key, traits = _derive_traits(f"meter {name}")
    hours, hour_of_day, is_weekend = _create_time_axis(start, end, interval_seconds)
    activity = _compute_bump(hour_of_day, 9 + 9 * traits[0], 2.5 + 2.5 * traits[1])
    activity *= np.where(is_weekend, 0.1 + 0.6 * traits[2], 1)
    level = 0.2 + 0.15 * traits[3] + 0.04 * _draw_noise(key, hours, 40)
    fractions = level + 0.5 * activity + 0.02 * _draw_noise(key + 1, hours, 1)
    values = peak_kw * np.clip(fractions, 0, 1)
    first_start = start - start % interval_seconds
    return Series(name, SeriesKind.LOAD, "kW", first_start, interval_seconds, values, region)


def generate_history(
    operator_name: str, region: str, end: int, site_count: int, day_count: int
) -> list[Series]:
    """Return one operator's hourly history up to Unix time `end`: its prices, then its sites."""
    end -= end % 3600
    start = end - 86_400 * day_count
    names = [f"{operator_name} site {index}" for index in range(site_count)]
    meters = [generate_meter(name, region, start, end) for name in names]
    return [generate_prices(region, start, end), *meters]


def _derive_traits(name: str) -> tuple[int, Values]:
    """Return a 32-bit key and four values in [0, 1)."""
    words = np.frombuffer(hashlib.sha256(name.encode()).digest(), "<u4")
    return int(words[0]), words[1:5] / 2**32


def _create_time_axis(
    start: int, end: int, interval_seconds: int
) -> tuple[Values, Values, NDArray[np.bool_]]:
    hours = np.arange(start - start % interval_seconds, end, interval_seconds) / 3600
    days = np.floor(hours / 24)
    return hours, hours - 24 * days, (days.astype(np.int64) + 3) % 7 >= 5


def _compute_bump(hour_of_day: Values, center: float, width: float) -> Values:
    distance = np.abs(hour_of_day - center)
    return np.asarray(np.exp(-0.5 * (np.minimum(distance, 24 - distance) / width) ** 2))


def _draw_noise(key: int, hours: Values, spacing_hours: float) -> Values:
    """Interpolate standard normal values placed every `spacing_hours`."""
    if len(hours) == 0:
        return hours
    knots = np.arange(int(hours[0] / spacing_hours), int(hours[-1] / spacing_hours) + 2)
    # Philox is counter-based, and one counter value yields four outputs.
    generator = np.random.Generator(np.random.Philox(key=key, counter=int(knots[0])))
    uniform = generator.random((len(knots), 4))[:, 0]
    return np.asarray(np.interp(hours / spacing_hours, knots, ndtri(uniform)))
