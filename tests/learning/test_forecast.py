"""The rule, the network's forecasts, and the blend at a site."""

from unittest import mock

import numpy as np
import pytest

from cerise.learning.features import cut_windows
from cerise.learning.forecast import Policy, RuleForecaster, create_policy, load_policy
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.dimensions import MEDIAN_INDEX, QUANTILE_LEVELS
from cerise.learning.model.layout import create_initial_parameters
from cerise.learning.model.regression import compute_pinball_loss, fit_quantile_regression
from cerise.learning.model.version1 import Version1Layout
from cerise.learning.series import HourlySeries, convert_to_hourly
from cerise.learning.synthetic import generate_meter
from cerise.learning.tuning import SiteFit, tune_policy
from cerise.site.forecasts import ForecastSource
from cerise.site.freshness import Model
from tests.learning.builders import LAYOUT, START_HOUR, START_SECONDS, create_random_state

SERIES = generate_meter("a", "north", START_SECONDS - 150 * 86_400, START_SECONDS + 21 * 86_400)
METER = convert_to_hourly(SERIES)
HISTORY = METER.select_hours(0, START_HOUR)
HOURS = START_HOUR + np.arange(0, 20 * 24, 7)
WINDOWS, ACTUAL = cut_windows(METER, HOURS)
RULE = RuleForecaster()
RUINED = create_policy(LAYOUT, create_random_state().parameters)


def compute_later_loss(forecaster, windows: np.ndarray = WINDOWS) -> float:
    return compute_pinball_loss(forecaster.compute_quantiles(windows, HOURS), ACTUAL)


def test_median_of_the_untrained_model_is_the_rule() -> None:
    days = WINDOWS.reshape(-1, 28, 24)[:, -7:]
    expected = days.mean(axis=1) / 2 + days[:, 6] / 4 + days[:, 0] / 4

    for forecaster in (RULE, create_policy(LAYOUT, create_initial_parameters(LAYOUT)).meter):
        medians = forecaster.compute_quantiles(WINDOWS, HOURS)[..., MEDIAN_INDEX]
        np.testing.assert_allclose(medians, expected, rtol=1e-5)


@pytest.mark.parametrize("unit", ["site", "block"])
def test_only_a_model_trained_on_blocks_ignores_the_earlier_weeks(unit: str) -> None:
    model = load_policy(encode_compact_model(create_random_state()), unit).meter
    changed = np.hstack([2 * WINDOWS[:, :-168], WINDOWS[:, -168:]])

    assert (compute_later_loss(model, changed) == compute_later_loss(model)) == (unit == "block")


def test_forecast_does_not_depend_on_the_unit() -> None:
    in_kw, in_w = (RUINED.meter.compute_quantiles(factor * WINDOWS, HOURS) for factor in (1, 1000))

    np.testing.assert_allclose(in_w / 1000, in_kw, rtol=1e-3, atol=0.1)


@pytest.mark.parametrize("parameter", [0.01, 1e30, np.nan])
def test_quantiles_are_finite_and_ascending_for_any_readings_and_model(parameter: float) -> None:
    windows = WINDOWS.copy()
    windows[0], windows[1, 100:], windows[2], windows[3, -168:] = np.nan, np.nan, 0, 0
    windows[3, 7], windows[4, -1] = 1e12, np.inf
    model = create_policy(LAYOUT, np.full(LAYOUT.parameter_count, parameter, np.float32))

    for policy in (Policy(), model, tune_policy(model, HISTORY)):
        quantiles = policy.meter.compute_quantiles(windows, HOURS)
        assert np.isfinite(quantiles).all()
        assert (np.diff(quantiles) >= 0).all()


def test_regression_is_nearly_as_good_as_the_exact_quantiles() -> None:
    inputs, uniform = np.random.default_rng(0).random((2, 50_000), np.float32)

    targets = 3 + 2 * inputs + (1 + inputs) * uniform
    exact = 3 + 2 * inputs[:, None] + (1 + inputs[:, None]) * QUANTILE_LEVELS

    slopes, intercepts = fit_quantile_regression(inputs[:, None], targets)

    fitted = intercepts + slopes * inputs[:, None]
    assert compute_pinball_loss(fitted, targets) < 1.01 * compute_pinball_loss(exact, targets)


def test_local_policy_beats_the_rule_and_a_ruined_model_costs_nothing() -> None:
    local, blend = (compute_later_loss(tune_policy(p, HISTORY).meter) for p in (Policy(), RUINED))

    assert local < 0.6 * compute_later_loss(RULE) < compute_later_loss(RUINED.meter)
    assert blend < 1.001 * local


def test_new_site_follows_a_good_model() -> None:
    model, fit = (
        SiteFit(HISTORY).regression,
        SiteFit(METER.select_hours(START_HOUR - 336, START_HOUR)),
    )

    blend, local = (compute_later_loss(fit.create_blend(parent)) for parent in (model, RULE))

    assert blend < 1.02 * compute_later_loss(model) < 0.9 * local


def test_fit_that_knows_the_delay_of_its_readings_forecasts_better() -> None:
    windows = WINDOWS.copy()
    windows[:, -24:] = np.nan

    informed, uninformed = (
        compute_later_loss(SiteFit(HISTORY, hours).create_blend(RULE), windows) for hours in (24, 0)
    )

    assert informed < 0.9 * uninformed


@pytest.mark.parametrize("values", [[], [1.0] * 100, [np.nan] * 500])
def test_tuning_without_usable_history_uses_the_rule(values: list[float]) -> None:
    history = HourlySeries("a", 0, np.array(values, np.float32))

    loss = compute_later_loss(tune_policy(RUINED, history).meter)

    assert loss == pytest.approx(compute_later_loss(RULE))


@pytest.mark.parametrize("day_count", [1, 2, 3, 7])
def test_site_under_8_days_old_rejects_a_ruined_model(day_count: int) -> None:
    fit = SiteFit(METER.select_hours(START_HOUR - 24 * day_count, START_HOUR))

    assert compute_later_loss(fit.create_blend(RUINED.meter)) < 1.02 * compute_later_loss(RULE)


def test_site_under_8_days_old_follows_a_better_model() -> None:
    class ExactForecaster:
        def compute_quantiles(self, _windows, start_hours):
            return np.repeat(METER.get_windows(start_hours, 24)[..., None], 10, axis=-1)

    fit = SiteFit(METER.select_hours(START_HOUR - 72, START_HOUR))

    assert compute_later_loss(fit.create_blend(ExactForecaster())) < 0.01 * compute_later_loss(RULE)


def test_site_forecast_follows_a_late_import_and_forgets_an_expired_model() -> None:
    past = SERIES.select_range(SERIES.first_start, START_SECONDS)
    history = {"a": past.select_range(START_SECONDS - 86_400, START_SECONDS)}
    source = ForecastSource(lambda _: history, 300, is_meter=True)

    def check_against_new_source(start: int) -> np.ndarray:
        expected = ForecastSource(lambda _: history, 300, is_meter=True).compute_forecasts(
            None, start
        )
        np.testing.assert_array_equal(source.compute_forecasts(None, start)["a"], expected["a"])
        return expected["a"]

    with mock.patch.object(SiteFit, "create_blend", lambda _, parent: parent):
        with_model = source.compute_forecasts(Model(7, RUINED), START_SECONDS)["a"]
    assert not np.allclose(with_model, check_against_new_source(START_SECONDS))
    history["a"] = past
    check_against_new_source(START_SECONDS + 300)


def test_version_1_model_forecasts_as_release_0_1_0_did() -> None:
    layout = Version1Layout(4)
    parameters = (np.sin(np.arange(layout.parameter_count) ** 2) / 4).astype(np.float32)

    quantiles = create_policy(layout, parameters).meter.compute_quantiles(
        [np.arange(672) % 31], 500_000
    )

    assert quantiles[0, :4, MEDIAN_INDEX] == pytest.approx(
        [13.722, 14.597, 17.911, 8.453], abs=1e-3
    )
