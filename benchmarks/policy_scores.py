"""Train once, as `cerise policy evaluate` does, then score several tasks and privacy settings.

Prints one JSON line per variant. Run it with OPENBLAS_NUM_THREADS=1.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import msgspec

from cerise.cli.policy import DEFAULT_ROUND_COUNT, create_quantizer
from cerise.config.privacy import PrivacySettings
from cerise.config.units import parse_time_seconds
from cerise.learning.evaluation.comparison import Comparison
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.report import convert_to_scores
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
from cerise.learning.evaluation.scoring import Task
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.layout import ModelLayout

TASKS = {
    "default": Task(),
    "overrun-0": Task(overrun_ratio=0),
    "overrun-1": Task(overrun_ratio=1),
    "overrun-4": Task(overrun_ratio=4),
    "real-time": Task(is_real_time=True),
    "depot": Task("depot"),
    "battery": Task("battery"),
}
PRIVACY_CHANGES = {
    "epsilon-1": {"epsilon": 1.0},
    "epsilon-8": {"epsilon": 8.0},
    "site-unit": {"unit": "site"},
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prices", type=Path)
    parser.add_argument("loads", type=Path)
    parser.add_argument("variants", nargs="+", choices=[*TASKS, *PRIVACY_CHANGES])
    parser.add_argument("--until", type=lambda text: int(parse_time_seconds(text)))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()

    prices = read_series(arguments.prices, SeriesKind.PRICE, ReadOptions(), arguments.until)
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    scenario, layout = create_scenario(prices, loads, 643, arguments.seed), ModelLayout()
    privacy = PrivacySettings(backlog_round_count=DEFAULT_ROUND_COUNT)
    quantizer = create_quantizer(layout, OPERATOR_COUNT)
    with ThreadPoolExecutor(arguments.threads) as executor:
        comparison = Comparison(
            scenario, layout, privacy, quantizer, arguments.seed, executor, lambda _: None
        )
        trained = comparison.train_policies(Task())
        for variant in arguments.variants:
            policies = trained
            if variant in PRIVACY_CHANGES:
                changed = msgspec.structs.replace(privacy, **PRIVACY_CHANGES[variant])
                policies = replace(trained, private=comparison.train_federated(changed))
            savings = comparison.score_policies(policies, TASKS.get(variant, Task()))
            scores = msgspec.structs.asdict(convert_to_scores(savings))
            header = {"variant": variant, "test": scenario.test.format_range()}
            print(json.dumps(header | scores), flush=True)


if __name__ == "__main__":
    main()
