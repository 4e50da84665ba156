"""The model step, the two model files and forecasting."""

import hashlib
from dataclasses import replace

import numpy as np
import pytest
import safetensors.numpy

from cerise.errors import StorageError
from cerise.learning.forecast import Policy, create_policy, load_policy
from cerise.learning.model.compact import (
    decode_compact_model,
    encode_compact_model,
    get_compact_size,
)
from cerise.learning.model.layout import ModelLayout, Network
from cerise.learning.series import HourlySeries
from cerise.learning.training.optimizer import (
    STEP_SETTINGS,
    apply_update_sum,
    create_initial_state,
    decode_state,
    encode_state,
)
from cerise.learning.tuning import tune_forecaster
from tests.learning.builders import LAYOUT, START_HOUR, create_history, create_random_state

WINDOWS = np.random.default_rng(0).normal(50, 10, (3, 168))


def create_update(seed: int, step_weight: float = 1.0) -> np.ndarray:
    digest = hashlib.shake_128(bytes([seed])).digest(LAYOUT.update_length)
    update = np.frombuffer(digest, np.int8) / 4096
    update[-2:] = step_weight * LAYOUT.full_step_weight
    return update


def test_default_layout_has_three_million_parameters() -> None:
    assert ModelLayout().parameter_count == 3_012_848
    assert ModelLayout.from_parameter_count(3_012_848) == ModelLayout()


def test_untrained_model_equals_the_rule() -> None:
    days = WINDOWS.reshape(3, 7, 24)
    expected = days.mean(axis=1) / 2 + days[:, 6] / 4 + days[:, 0] / 4
    untrained = load_policy(encode_compact_model(create_initial_state(LAYOUT)))

    for forecaster in (Policy().price, untrained.price, untrained.meter):
        np.testing.assert_allclose(forecaster.compute_forecast(WINDOWS, 5), expected, rtol=1e-5)


def test_steps_match_reference_adam() -> None:
    state = create_random_state()
    span, settings = LAYOUT.get_network_slice(Network.METER), STEP_SETTINGS[Network.METER]
    expected, first, second = state.parameters[span].astype(np.float64), 0.0, 0.0
    for step in range(1, 6):
        gradient = create_update(step)[span]
        first, second = 0.9 * first + 0.1 * gradient, 0.99 * second + 0.01 * gradient**2
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-9)
        expected -= settings.learning_rate * (direction + settings.weight_decay * expected)
        state = apply_update_sum(state, 12 * create_update(step), 12)

    np.testing.assert_allclose(state.parameters[span], expected, atol=2e-6)


def test_model_bytes_are_the_same_on_every_machine() -> None:
    """Key holders sign these bytes, so a change here needs a new format version."""
    state = create_initial_state(LAYOUT)
    for step in range(3):
        state = apply_update_sum(decode_state(encode_state(state)), create_update(step), 1)

    digest = hashlib.sha256(encode_state(state) + encode_compact_model(state)).hexdigest()
    assert digest[:32] == "ea564c1bef9f40cb634fa12f6e9014bf"


def test_step_weight_scales_the_step_and_zero_changes_nothing() -> None:
    state = create_random_state()
    full, tenth, none = (apply_update_sum(state, create_update(1, w), 1) for w in (1, 0.1, 0))

    np.testing.assert_allclose(
        tenth.parameters - state.parameters, (full.parameters - state.parameters) / 10, atol=1e-7
    )
    assert encode_state(none) == encode_state(state) != encode_state(full)


def test_safetensors_library_reads_both_files() -> None:
    state = apply_update_sum(create_random_state(), create_update(1), 1)
    expected = LAYOUT.get_arrays(state.average_parameters, Network.METER)["layer1.weight"]
    compact_model = encode_compact_model(state)

    training, compact = map(safetensors.numpy.load, (encode_state(state), compact_model))

    np.testing.assert_array_equal(training["average/meter.layer1.weight"], expected)
    restored = compact["level/meter.layer1.weight"] * compact["scale/meter.layer1.weight"]
    np.testing.assert_allclose(restored, expected, atol=np.abs(expected).max() / 254)
    decoded = LAYOUT.get_arrays(decode_compact_model(compact_model)[1], Network.METER)
    np.testing.assert_array_equal(decoded["layer1.weight"], restored)
    assert len(compact_model) == get_compact_size(LAYOUT)


@pytest.mark.parametrize(
    ("encode", "decode"),
    [(encode_state, decode_state), (encode_compact_model, decode_compact_model)],
)
def test_damaged_or_newer_file_is_refused(encode, decode) -> None:
    data = encode(create_random_state())
    for damaged in (b"", data[:50], data[:-1], data + b"0", data.replace(b'"8"', b'"9"', 1)):
        with pytest.raises(StorageError):
            decode(damaged)
    with pytest.raises(StorageError, match="version '2' is not supported"):
        decode(data.replace(b'"format_version":"1"', b'"format_version":"2"'))


def test_forecast_is_finite_with_gaps_and_with_a_broken_model() -> None:
    windows = WINDOWS.copy()
    windows[0], windows[1, 100:] = np.nan, np.nan
    broken = create_policy(LAYOUT, np.full(LAYOUT.parameter_count, np.inf, np.float32))

    forecast = broken.price.compute_forecast(windows, 0)

    np.testing.assert_array_equal(forecast, Policy().price.compute_forecast(windows, 0))
    assert np.isfinite(forecast).all()
    assert abs(forecast[1].mean() - 50) < 5


def test_tuning_lowers_the_error_on_later_days() -> None:
    (meter,) = create_history(site_count=1, day_count=70).meters
    earlier = replace(meter, values=meter.values[: -14 * 24])
    hours = np.arange(earlier.end_hour, START_HOUR - 24, 7)
    blocks = meter.get_values(hours[:, None] + np.arange(-168, 24))

    rule_error, tuned_error = (
        np.abs(forecaster.compute_forecast(blocks[:, :168], hours) - blocks[:, 168:]).mean()
        for forecaster in (Policy().meter, tune_forecaster(Policy().meter, earlier))
    )

    assert tuned_error < 0.8 * rule_error


@pytest.mark.parametrize("values", [[], [1.0] * 100, [np.nan] * 500, [0.0] * 500])
def test_tuning_without_usable_history_keeps_the_parent_forecast(values: list[float]) -> None:
    tuned = tune_forecaster(Policy().meter, HourlySeries("a", 0, np.array(values, np.float32)))

    np.testing.assert_array_equal(
        tuned.compute_forecast(WINDOWS, 500), Policy().meter.compute_forecast(WINDOWS, 500)
    )
