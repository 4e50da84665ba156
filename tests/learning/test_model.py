"""The model step and the two model files."""

import hashlib

import numpy as np
import pytest
import safetensors.numpy

from cerise.errors import StorageError
from cerise.learning.model.compact import (
    decode_compact_model,
    encode_compact_model,
    get_compact_size,
)
from cerise.learning.model.layout import ModelLayout, Network
from cerise.learning.training.optimizer import (
    LEARNING_RATES,
    apply_update_sum,
    create_initial_state,
    decode_state,
    encode_state,
)
from tests.learning.builders import LAYOUT, create_random_state


def create_update(seed: int) -> np.ndarray:
    digest = hashlib.shake_128(bytes([seed])).digest(LAYOUT.parameter_count)
    return np.frombuffer(digest, np.int8) / 4096


def test_default_layout_has_three_million_parameters() -> None:
    assert ModelLayout().parameter_count == 3_007_118
    assert ModelLayout.from_parameter_count(3_007_118) == ModelLayout()


def test_steps_match_reference_adam() -> None:
    state = create_random_state()
    span = LAYOUT.get_network_slice(Network.HEAD)
    expected, first, second = state.parameters[span].astype(np.float64), 0.0, 0.0
    for step in range(1, 6):
        gradient = create_update(step)[span]
        first, second = 0.9 * first + 0.1 * gradient, 0.99 * second + 0.01 * gradient**2
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-9)
        expected -= LEARNING_RATES[Network.HEAD] * direction
        state = apply_update_sum(state, 12 * create_update(step), [1.0] * 12)

    np.testing.assert_allclose(state.parameters[span], expected, atol=2e-6)


def test_model_bytes_are_the_same_on_every_machine() -> None:
    """Key holders sign these bytes, so a change here needs a new format version."""
    state = create_initial_state(LAYOUT)
    for step in range(3):
        state = apply_update_sum(decode_state(encode_state(state)), create_update(step), [1.0] * 14)

    digest = hashlib.sha256(encode_state(state) + encode_compact_model(state)).hexdigest()
    assert digest[:32] == "e195e622aa8553011f47425c48e25017"


def test_activity_scales_the_step_and_zero_changes_nothing() -> None:
    state = create_random_state()
    full, tenth, none = (apply_update_sum(state, create_update(1), [w] * 14) for w in (1, 0.1, 0))

    np.testing.assert_allclose(
        tenth.parameters - state.parameters, (full.parameters - state.parameters) / 10, atol=1e-7
    )
    assert encode_state(none) == encode_state(state) != encode_state(full)


def test_safetensors_library_reads_both_files() -> None:
    state = apply_update_sum(create_random_state(), create_update(1), [1.0] * 14)
    expected = LAYOUT.get_arrays(state.average_parameters)["head.layer1.weight"]
    compact_model = encode_compact_model(state)

    training, compact = map(safetensors.numpy.load, (encode_state(state), compact_model))

    np.testing.assert_array_equal(training["average/head.layer1.weight"], expected)
    restored = compact["level/head.layer1.weight"] * compact["scale/head.layer1.weight"]
    np.testing.assert_allclose(restored, expected, atol=np.abs(expected).max() / 254)
    decoded = LAYOUT.get_arrays(decode_compact_model(compact_model)[1])
    np.testing.assert_array_equal(decoded["head.layer1.weight"], restored)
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
    with pytest.raises(StorageError, match="version '3' is not supported"):
        decode(data.replace(b'"format_version":"2"', b'"format_version":"3"'))
