"""Train for 30 days of rounds on real meters, and print the model's loss on unseen ones each day.

Run it with OPENBLAS_NUM_THREADS=1.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from cerise.cli.policy import create_quantizer
from cerise.config.privacy import PrivacySettings
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
from cerise.learning.evaluation.training import Simulation
from cerise.learning.features import cut_windows
from cerise.learning.forecast import Policy, load_policy
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import ModelLayout
from cerise.learning.model.regression import compute_pinball_loss

DAY_COUNT = 30
ROUNDS_PER_DAY = 288


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prices", type=Path, required=True)
    parser.add_argument("--loads", type=Path, nargs="+", required=True)
    parser.add_argument("--unit", choices=["site", "block"], default="site")
    parser.add_argument("--hidden-width", type=int, default=64)
    arguments = parser.parse_args()

    prices = read_series([arguments.prices], SeriesKind.PRICE, ReadOptions())
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    scenario = create_scenario(prices, loads, seed=0)
    hours = np.arange(scenario.test.start_hour, scenario.test.end_hour - 24, 97)
    cases = [cut_windows(meter, hours) for meter in scenario.scored_meters]

    def compute_loss(policy: Policy) -> float:
        forecast = policy.meter.compute_quantiles
        return sum(
            compute_pinball_loss(forecast(windows, hours), actual) for windows, actual in cases
        )

    layout = ModelLayout(arguments.hidden_width)
    start_hour = scenario.test.start_hour - 24 * DAY_COUNT
    simulation = Simulation(layout, create_quantizer(layout, OPERATOR_COUNT), start_hour, seed=0)
    operators, privacy = scenario.list_operator_sites(643), PrivacySettings(unit=arguments.unit)
    rule_loss, rounds = compute_loss(Policy()), range(DAY_COUNT * ROUNDS_PER_DAY)
    with ThreadPoolExecutor(1) as executor:
        for count, state in enumerate(
            simulation.run_rounds(operators, privacy, executor, rounds), 1
        ):
            if count % ROUNDS_PER_DAY == 0:
                ratio = (
                    compute_loss(load_policy(encode_compact_model(state), privacy.unit)) / rule_loss
                )
                print(f"day {count // ROUNDS_PER_DAY}: {ratio:.4f} of the rule's loss", flush=True)


if __name__ == "__main__":
    main()
