"""How well the sums of many rounds reveal the mean gradient of the only operator with data.

Prints the cosine between the mean sum and that gradient, in the output layers of the untrained
model, which is held fixed. Run it with OPENBLAS_NUM_THREADS=1.
"""

import argparse
from pathlib import Path

import numpy as np

from cerise.config.privacy import PrivacySettings
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
from cerise.learning.evaluation.training import SimulatedOperator
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.layout import HEAD_LAYERS, LINEAR_LAYER, FloatArray, ModelLayout
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.trainer import SITE_WINDOW_COUNT, compute_gradient, compute_gradient_sum
from cerise.learning.training.gradient import CLIP_NORM
from cerise.learning.training.optimizer import create_initial_state

LAYOUT = ModelLayout(64)
ROUNDS_PER_DAY = 288


def select_output_layers(values: FloatArray) -> FloatArray:
    arrays, layers = LAYOUT.get_arrays(values), (HEAD_LAYERS[-1], LINEAR_LAYER)
    selected = np.concatenate([arrays[name].ravel() for name in arrays if name.startswith(layers)])
    return np.asarray(selected / np.linalg.norm(selected))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prices", type=Path, required=True)
    parser.add_argument("--loads", type=Path, nargs="+", required=True)
    arguments = parser.parse_args()
    prices = read_series([arguments.prices], SeriesKind.PRICE, ReadOptions())
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    sites = create_scenario(prices, loads, seed=0).list_operator_sites(643)[0]
    state, random = create_initial_state(LAYOUT), SecureRandom(bytes(32))
    gradient = compute_gradient(
        LAYOUT, state.parameters, sites, SITE_WINDOW_COUNT, CLIP_NORM, random, compute_gradient_sum
    )
    for settings, days in (
        (PrivacySettings(budget_period="lifetime"), (1,)),
        (PrivacySettings(), (1, 30, 91)),
    ):
        schedule = PrivacySchedule(settings, 0, 300)
        members = [
            SimulatedOperator([] if index else sites, schedule, compute_gradient_sum, str(index))
            for index in range(OPERATOR_COUNT)
        ]
        total = np.zeros_like(gradient)
        for number in range(max(days) * ROUNDS_PER_DAY):
            if members[0].schedule.find_calibration_count(0, number):
                for update in filter(
                    None, (each.compute_update(state, number) for each in members)
                ):
                    total += update.values
            if (day := (number + 1) / ROUNDS_PER_DAY) in days:
                cosine = select_output_layers(total) @ select_output_layers(gradient)
                print(f"{settings.budget_period}, day {day:g}: cosine {cosine:.2f}", flush=True)


if __name__ == "__main__":
    main()
