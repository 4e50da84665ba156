"""Small models and histories that the tests share."""

from dataclasses import replace

import numpy as np

from cerise.config.privacy import PrivacySettings
from cerise.learning.features import Examples, create_examples
from cerise.learning.history.registration import confirm_series
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.layout import ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.synthetic import generate_history
from cerise.learning.training.optimizer import ModelState, create_initial_state

START_SECONDS = 1_800_000_000
START_HOUR = START_SECONDS // 3600
LAYOUT = ModelLayout(8)


def create_schedule(period_seconds: float = 300, **settings) -> PrivacySchedule:
    return PrivacySchedule(PrivacySettings(**settings), START_SECONDS, period_seconds)


def create_history(site_count: int = 5, day_count: int = 40, name: str = "a") -> list[HourlySeries]:
    series_list = generate_history(name, "north", START_SECONDS, site_count, day_count)
    return list(map(convert_to_hourly, series_list[1:]))


def create_random_state(layout: ModelLayout = LAYOUT) -> ModelState:
    """Return a state in which no layer is zero, so that every parameter has a gradient."""
    values = np.random.default_rng(1).normal(0, 0.2, layout.parameter_count).astype(np.float32)
    return replace(create_initial_state(layout), parameters=values, average_parameters=values)


def create_random_examples(count: int, window_count: int = 3) -> Examples:
    positions = np.random.default_rng(2).random((count, window_count))
    return create_examples(create_history(count), positions)


def flatten_arrays(arrays) -> np.ndarray:
    return np.concatenate([np.ravel(arrays[name]) for name in sorted(arrays)])


def store_registered(store, series_list) -> None:
    """Append `series_list`, and register its loads under their names."""
    store.append_series(series_list)
    names = [series.name for series in series_list if series.kind is SeriesKind.LOAD]
    confirm_series(store, dict.fromkeys(names), is_new=True)
