"""`cerise policy`: evaluate the scheduling policy and show the privacy budget."""

import importlib.util
import os
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from cerise.cli.common import LocalPath, format_option, format_table, print_result
from cerise.cli.data import add_read_options
from cerise.cli.policy_budget import opt_in, show_budget
from cerise.cli.policy_score import score_model
from cerise.config.privacy import PrivacySettings
from cerise.config.units import parse_time_seconds
from cerise.errors import InputError
from cerise.learning.history.options import ReadOptions
from cerise.paths import is_directory

if TYPE_CHECKING:
    from cerise.learning.evaluation.training import Quantizer
    from cerise.learning.model.layout import ModelLayout

_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_PLOT_SUFFIXES = (".png", ".svg", ".pdf")
_DEFAULTS = PrivacySettings()


@click.group("policy")
def command() -> None:
    """Evaluate the scheduling policy and show the privacy budget."""


command.add_command(show_budget)
command.add_command(opt_in)
command.add_command(score_model)


def create_quantizer(layout: "ModelLayout", operator_count: int) -> "Quantizer":
    """Return the fixed-point encoding that a real round uses."""
    from cerise.config.training import TrainingSettings
    from cerise.crypto import PARAMETER_SETS
    from cerise.crypto.encoding import FixedPointGrid
    from cerise.learning.evaluation.training import Quantizer
    from cerise.rounds.update_format import create_update_format

    update_format = create_update_format(TrainingSettings(hidden_width=layout.hidden_width))
    grid = FixedPointGrid(update_format, PARAMETER_SETS["secure"].sum_bound, operator_count)
    return Quantizer(lambda update: grid.quantize_values(update).values, grid.step)


def _check_plot_path(_context: click.Context, _option: click.Option, path: Path | None) -> Any:
    if path and (path.suffix.lower() not in _PLOT_SUFFIXES or not is_directory(path.parent)):
        raise InputError(
            f"plot={str(path)!r} must end in one of {', '.join(_PLOT_SUFFIXES)} and be in an "
            "existing directory"
        )
    if path and importlib.util.find_spec("matplotlib") is None:
        raise InputError('--plot needs matplotlib; run pip install ".[plot]"')
    return path


@command.command("evaluate", context_settings={"show_default": True})
@click.option("--prices", "prices_path", type=_FILE, required=True, help="One series per zone.")
@click.option(
    "--loads",
    "loads_paths",
    type=_FILE,
    required=True,
    multiple=True,
    help="One series per meter. Repeat it for several files.",
)
@click.option(
    "--plot",
    "plot_path",
    type=LocalPath(dir_okay=False),
    callback=_check_plot_path,
    help="Write a plot of the scores to this PNG, SVG or PDF file.",
)
@click.option("--until", help="Ignore prices from this RFC 3339 time on, to test another season.")
@click.option(
    "--site-kind", type=click.Choice(["data-center", "depot", "battery"]), default="data-center"
)
@click.option(
    "--overrun-ratio",
    type=click.FloatRange(0, 100),
    help="Surcharge above the subscribed power, in mean prices. Default: 2, or 0 with "
    "--demand-price.",
)
@click.option("--demand-price", type=float, default=0.0, help="Per kW of each month's peak.")
@click.option("--trainer", "trainer_path", type=_FILE, help="A trainer.toml for all operators.")
@click.option("--real-time", is_flag=True, help="Plan again every interval, knowing its price.")
@click.option("--epsilon", type=float, default=_DEFAULTS.epsilon)
@click.option("--privacy-unit", type=click.Choice(["site"]), expose_value=False, hidden=True)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(1, 100_000),
    default=_DEFAULTS.backlog_round_count,
)
@click.option(
    "--sites", "site_count", type=click.IntRange(1, 5000), default=643, help="Per operator."
)
@click.option("--hidden-width", type=int, default=1120, help="The default gives 3M parameters.")
@click.option(
    "--seed",
    "seeds",
    type=click.IntRange(0),
    multiple=True,
    default=[0],
    help="Repeat it to average several runs.",
)
@click.option("--threads", "thread_count", type=click.IntRange(1), help="Default: one per core.")
@add_read_options
@format_option
def evaluate_policy(
    prices_path: Path,
    loads_paths: tuple[Path, ...],
    plot_path: Path | None,
    until: str | None,
    site_kind: Any,
    overrun_ratio: float | None,
    demand_price: float,
    trainer_path: Path | None,
    real_time: bool,
    epsilon: float,
    round_count: int,
    site_count: int,
    hidden_width: int,
    seeds: tuple[int, ...],
    thread_count: int | None,
    options: ReadOptions,
) -> None:
    """Train a simulated alliance on two thirds of the meters, and score later days of the others.

    A score is the percentage of the perfect-foresight saving that a policy captures.
    --series selects price zones, and --unit describes the loads.
    """
    from cerise.learning.custom_trainer import read_trainer_file
    from cerise.learning.evaluation import report
    from cerise.learning.evaluation.comparison import Comparison
    from cerise.learning.evaluation.inputs import read_series
    from cerise.learning.evaluation.scenario import OPERATOR_COUNT, create_scenario
    from cerise.learning.evaluation.task import Task
    from cerise.learning.evaluation.training import Simulation
    from cerise.learning.history.series import SeriesKind
    from cerise.learning.model.layout import ModelLayout
    from cerise.learning.trainer import compute_gradient_sum

    if overrun_ratio is None:
        overrun_ratio = 0 if demand_price else Task.overrun_ratio
    task = Task(site_kind, overrun_ratio, real_time, demand_price)
    layout = ModelLayout(hidden_width)
    trainer = read_trainer_file(trainer_path) if trainer_path else compute_gradient_sum
    fields = {"epsilon": epsilon, "backlog_round_count": round_count}
    try:
        # The evaluation spends the whole budget in consecutive rounds.
        privacy = msgspec.convert(fields | {"budget_period": "lifetime"}, PrivacySettings)
    except msgspec.ValidationError as error:
        raise InputError(f"epsilon={epsilon} is out of range: {error}") from None
    until_seconds = None if until is None else int(parse_time_seconds(until))
    prices = read_series(
        [prices_path], SeriesKind.PRICE, replace(options, unit=None), until_seconds
    )
    load_options = replace(options, series_names=())
    loads = read_series(loads_paths, SeriesKind.LOAD, load_options)
    quantizer = create_quantizer(layout, OPERATOR_COUNT)

    runs = []
    core_count = thread_count or min(len(os.sched_getaffinity(0)), OPERATOR_COUNT)
    for seed in seeds:
        scenario = create_scenario(prices, loads, seed)
        comparison = Comparison(scenario, core_count, _print_progress)
        simulation = Simulation(layout, quantizer, scenario.test.start_hour, seed, trainer)
        models = comparison.train_models(simulation, privacy, site_count)
        runs.append(report.convert_to_scores(comparison.score_models(models, [task])[0]))
    mean = report.average_scores(runs)
    spans = {"training": scenario.training.format_range(), "test": scenario.test.format_range()}
    if plot_path:
        report.save_plot(runs, f"{prices_path.name}, {site_kind}, test {spans['test']}", plot_path)

    def render_text() -> str:
        rows = [
            (label, f"{mean.scores[name]:.1f}", f"{mean.known_price_scores[name]:.1f}")
            for name, label in report.METHOD_LABELS.items()
        ]
        table = format_table(("METHOD", "PRICES HIDDEN", "PRICES KNOWN"), rows)
        return (
            f"Percent of the perfect-foresight saving at {len(scenario.scored_meters)} unseen "
            f"meters in {spans['test']}\n{table}"
        )

    document = msgspec.structs.asdict(mean) | {
        "runs": [
            {"seed": seed, **msgspec.structs.asdict(run)}
            for seed, run in zip(seeds, runs, strict=True)
        ],
        "spans": spans,
        "training_meter_count": len(scenario.training_meters),
        "scored_meter_count": len(scenario.scored_meters),
        "task": task,
        "privacy": privacy,
        "parameter_count": layout.parameter_count,
    }
    print_result(document, render_text)


def _print_progress(message: str) -> None:
    click.echo(message, err=True)
