"""Train once, as `cerise policy evaluate` does, then score several tasks.

Prints one JSON line per task.
"""

import argparse
import json
from pathlib import Path

import msgspec

from cerise.cli.policy import create_quantizer
from cerise.config.privacy import PrivacySettings
from cerise.config.units import parse_time_seconds
from cerise.learning.evaluation.comparison import MODEL_NAMES, Comparison
from cerise.learning.evaluation.inputs import read_series
from cerise.learning.evaluation.report import convert_to_scores
from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
from cerise.learning.evaluation.task import Task
from cerise.learning.evaluation.training import Simulation
from cerise.learning.history.options import ReadOptions
from cerise.learning.history.series import SeriesKind
from cerise.learning.model.layout import ModelLayout

TASKS = {
    "overrun": Task(),
    "demand": Task(overrun_ratio=0, demand_price=10),
    "prices-only": Task(overrun_ratio=0),
    "real-time": Task(is_real_time=True),
    "depot": Task("depot"),
    "battery": Task("battery"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--prices", type=Path, required=True)
    parser.add_argument("--loads", type=Path, nargs="+", required=True)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=["overrun", "demand"])
    parser.add_argument("--models", nargs="+", choices=MODEL_NAMES, default=MODEL_NAMES)
    parser.add_argument("--privacy", default="{}", help='Settings, such as {"epsilon": 1}.')
    parser.add_argument("--hidden-width", type=int, default=ModelLayout().hidden_width)
    parser.add_argument("--until", type=lambda text: int(parse_time_seconds(text)))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--threads", type=int, default=1)
    arguments = parser.parse_args()

    prices = read_series([arguments.prices], SeriesKind.PRICE, ReadOptions(), arguments.until)
    loads = read_series(arguments.loads, SeriesKind.LOAD, ReadOptions())
    scenario = create_scenario(prices, loads, arguments.seed)
    layout = ModelLayout(arguments.hidden_width)
    quantizer = create_quantizer(layout, OPERATOR_COUNT)
    simulation = Simulation(layout, quantizer, scenario.test.start_hour, arguments.seed)
    comparison = Comparison(scenario, arguments.threads)
    privacy = msgspec.json.decode(arguments.privacy, type=PrivacySettings)
    privacy = msgspec.structs.replace(privacy, budget_period="lifetime")
    models = comparison.train_models(simulation, privacy, 643, arguments.models)
    results = comparison.score_models(models, [TASKS[name] for name in arguments.tasks])
    for name, savings in zip(arguments.tasks, results, strict=True):
        scores = msgspec.structs.asdict(convert_to_scores(savings))
        print(json.dumps({"task": name, "test": scenario.test.format_range(), **scores}))


if __name__ == "__main__":
    main()
