"""The default trainer, custom trainers and the PyTorch example."""

import importlib
import sys
import types
from pathlib import Path

import numpy as np
import pytest
from structlog.testing import capture_logs

from cerise.cluster.preflight import run_preflight
from cerise.config.alliance import Role
from cerise.errors import InputError
from cerise.learning.custom_trainer import CheckedTrainer, TrainerSettings, load_trainer
from cerise.learning.model.layout import ModelLayout
from cerise.learning.model.network import compute_outputs
from cerise.learning.model.regression import compute_pinball_loss
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import HourlySeries
from cerise.learning.trainer import compute_gradient, compute_gradient_sum
from tests.learning.builders import (
    LAYOUT,
    create_history,
    create_random_examples,
    create_random_state,
    flatten_arrays,
)
from tests.support.clusters import create_cluster, format_topology

PARAMETERS = LAYOUT.get_arrays(create_random_state().parameters)
EXAMPLES = create_random_examples(20)


def test_gradient_matches_finite_differences() -> None:
    parameters = {name: array.astype(np.float64) for name, array in PARAMETERS.items()}

    def compute_loss() -> float:
        outputs, _ = compute_outputs(parameters, EXAMPLES.inputs, EXAMPLES.trunk_inputs)
        return compute_pinball_loss(outputs, EXAMPLES.targets) / EXAMPLES.targets.shape[1]

    for name, gradient in compute_gradient_sum(PARAMETERS, EXAMPLES, None).items():
        for direction in np.random.default_rng(0).standard_normal((3, *gradient.shape)):
            parameters[name] += 1e-8 * direction
            upper_loss = compute_loss()
            parameters[name] -= 1e-8 * direction
            expected = (upper_loss - compute_loss()) / 1e-8
            assert expected != 0
            assert np.vdot(gradient, direction) == pytest.approx(expected, rel=1e-3, abs=1e-4)


@pytest.mark.parametrize("window_count", [1, 5])
@pytest.mark.parametrize("clip_norm", [0.01, 1e6])
def test_ghost_clipping_matches_clipping_each_example(clip_norm: float, window_count: int) -> None:
    layout, examples = ModelLayout(64), create_random_examples(6, window_count)
    parameters = layout.get_arrays(create_random_state(layout).parameters)
    gradients = [
        flatten_arrays(compute_gradient_sum(parameters, examples.select_rows(i, i + 1), None))
        for i in range(6)
    ]
    expected = sum(g * min(1, clip_norm / np.linalg.norm(g)) for g in gradients)

    actual = flatten_arrays(compute_gradient_sum(parameters, examples, clip_norm))

    np.testing.assert_allclose(actual, expected, atol=1e-4 * np.abs(expected).max())


@pytest.mark.parametrize(
    ("values", "expected_change"),
    [
        (np.arange(900), 1),
        (np.repeat([0, 9e11, -9e11, 0], 100), 1),
        (np.tile([1, 2, np.nan, 5, np.inf], 100), 1),
        (np.full(900, np.nan), 0),
        (np.ones(100), 0),
    ],
)
def test_any_one_unit_changes_the_sum_by_at_most_the_clip_norm(values, expected_change) -> None:
    meters, parameters = create_history(), create_random_state().parameters
    added = HourlySeries("added", 0, values.astype(np.float32))

    before, after = (
        compute_gradient(
            LAYOUT, parameters, units, 32, 1.0, SecureRandom(bytes(32)), compute_gradient_sum
        )
        for units in (meters, [*meters, added])
    )

    assert expected_change - 1e-3 <= np.linalg.norm(after - before) <= expected_change + 1e-5


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("value", [1e30, np.inf])
def test_example_that_overflows_affects_no_other(value: float) -> None:
    examples = create_random_examples(20)
    examples.inputs[0] = value

    np.testing.assert_allclose(
        flatten_arrays(compute_gradient_sum(PARAMETERS, examples, 1.0)),
        flatten_arrays(compute_gradient_sum(PARAMETERS, EXAMPLES.select_rows(1, 20), 1.0)),
        atol=1e-5,
    )


@pytest.fixture
def install_trainer(tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    def install(function, clipping: str):
        module = types.ModuleType("own_trainer")
        module.train = function
        monkeypatch.setitem(sys.modules, "own_trainer", module)
        text = f'function = "own_trainer:train"\nclipping = "{clipping}"\n'
        (tmp_path / "trainer.toml").write_text(text)
        return load_trainer(tmp_path)

    return install


def compute_unclipped_gradient(parameters, examples, _clip_norm):
    return compute_gradient_sum(parameters, examples, None)


def test_cerise_clips_for_a_trainer_that_does_not(install_trainer) -> None:
    trainer = install_trainer(compute_unclipped_gradient, "cerise")

    np.testing.assert_allclose(
        flatten_arrays(trainer(PARAMETERS, EXAMPLES, 0.1)),
        flatten_arrays(compute_gradient_sum(PARAMETERS, EXAMPLES, 0.1)),
        atol=1e-6,
    )


def test_trainer_that_claims_to_clip_and_does_not_is_refused(install_trainer) -> None:
    trainer = install_trainer(compute_unclipped_gradient, "trainer")

    with pytest.raises(InputError, match="did not clip each example"):
        trainer(PARAMETERS, EXAMPLES, 0.1)


@pytest.mark.parametrize(
    ("convert_result", "message"),
    [
        (lambda arrays: {n: a.T for n, a in arrays.items()}, r"expected .*\(8, 8\)"),
        (lambda arrays: {n: a.astype(np.int64) for n, a in arrays.items()}, "dtype int64"),
        (lambda arrays: dict.fromkeys(arrays), "dtype object"),
        (lambda arrays: {name: [[1.0], []] for name in arrays}, "expected a NumPy array"),
        (lambda arrays: list(arrays.values()), "a list; expected a mapping"),
    ],
)
def test_invalid_result_is_refused(install_trainer, convert_result, message: str) -> None:
    trainer = install_trainer(lambda arrays, *_: convert_result(arrays), "cerise")

    with pytest.raises(InputError, match=message):
        trainer(PARAMETERS, EXAMPLES, 1.0)


@pytest.mark.parametrize("clipping", ["trainer", "cerise"])
@pytest.mark.parametrize("clip_norm", [None, 1.0])
def test_non_finite_example_is_skipped_with_a_warning(install_trainer, clipping, clip_norm) -> None:
    def overflow_on_first_example(parameters, examples, clip_norm):
        gradients = compute_gradient_sum(parameters, examples, clip_norm)
        if np.array_equal(examples.targets[0], EXAMPLES.targets[0]):
            next(iter(gradients.values()))[0] = np.inf
        return gradients

    with capture_logs() as logs:
        actual = install_trainer(overflow_on_first_example, clipping)(
            PARAMETERS, EXAMPLES, clip_norm
        )

    expected = compute_gradient_sum(PARAMETERS, EXAMPLES.select_rows(1, 20), clip_norm)
    np.testing.assert_allclose(
        flatten_arrays(actual), flatten_arrays(expected), rtol=1e-4, atol=1e-3
    )
    assert [(log["log_level"], log["skipped"]) for log in logs] == [("warning", "some")]


def test_preflight_reports_a_trainer_that_cannot_be_imported(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path, format_topology(operator_count=10, settings=""))
    directory = cluster.get_node_directory(cluster.list_nodes([Role.OPERATOR])[0].name)
    directory.data_directory.mkdir(exist_ok=True)
    text = 'function = "absent_module:train"\nclipping = "cerise"'
    (directory.data_directory / "trainer.toml").write_text(text)

    (check,) = (check for check in run_preflight(directory) if check.result == "error")

    assert (check.name, "absent_module" in check.detail) == ("trainer", True)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('function = "math:sqrt"', "missing required field `clipping`"),
        ('function = "absent_module:f"\nclipping = "cerise"', "PYTHONPATH"),
        ('function = "math:pi"\nclipping = "cerise"', "not callable"),
        ('function = "math:sqrt"\nclipping = "cerise"\nformat_version = 2', "format_version"),
        ("function =", "trainer.toml"),
    ],
)
def test_invalid_trainer_file_is_refused(tmp_path: Path, text: str, message: str) -> None:
    (tmp_path / "trainer.toml").write_text(text)

    with pytest.raises(InputError, match=message):
        load_trainer(tmp_path)


@pytest.mark.parametrize("clipping", ["trainer", "cerise"])
@pytest.mark.parametrize("clip_norm", [None, 1.0])
def test_pytorch_example_matches_default_trainer(
    install_trainer, monkeypatch: pytest.MonkeyPatch, clipping: str, clip_norm: float | None
) -> None:
    pytest.importorskip("torch")
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "examples")
    example = importlib.import_module("pytorch_trainer")
    trainer = install_trainer(example.compute_gradient_sum, clipping)

    np.testing.assert_allclose(
        flatten_arrays(trainer(PARAMETERS, EXAMPLES, clip_norm)),
        flatten_arrays(compute_gradient_sum(PARAMETERS, EXAMPLES, clip_norm)),
        rtol=1e-4,
        atol=1e-3,
    )


def test_trainer_that_exits_fails_like_one_that_raises() -> None:
    trainer = CheckedTrainer(lambda *_: sys.exit("reading"), TrainerSettings("a:b", "cerise"))

    with pytest.raises(BaseException, match="a:b raised SystemExit") as caught:
        trainer(PARAMETERS, EXAMPLES, 1.0)

    assert caught.type is InputError


def test_gradient_with_a_bfloat16_rounding_error_is_clipped_again(install_trainer) -> None:
    def clip_inexactly(parameters, examples, clip_norm):
        return compute_gradient_sum(parameters, examples, (1 + 2**-7) * clip_norm)

    trainer = install_trainer(clip_inexactly, "trainer")

    gradient = trainer.compute_example(PARAMETERS, EXAMPLES.select_rows(0, 1), 0.1)

    assert np.linalg.norm(flatten_arrays(gradient)) == pytest.approx(0.1, rel=1e-5)
