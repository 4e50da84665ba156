"""`cerise policy evaluate` and `cerise policy budget`, and the split that the scores rest on."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.config.units import format_time
from cerise.learning.evaluation.scenario import create_scenario
from cerise.learning.evaluation.scoring import SiteDays, Task
from cerise.learning.forecast import Policy
from cerise.learning.history.series import Series
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.series import HourlySeries
from cerise.learning.synthetic import generate_history, generate_meter, generate_prices
from cerise.learning.training.update import UpdateProducer
from tests.learning.builders import START_SECONDS, create_random_state
from tests.support.clusters import create_cluster, format_topology, run_cerise, run_cerise_json

FIRST_START = START_SECONDS - 12 * 7 * 86_400
PRICES = [generate_prices(name, FIRST_START, START_SECONDS) for name in ("north", "south")]
LOADS = [generate_meter(f"site{i}", "", FIRST_START, START_SECONDS) for i in range(15)]


def write_table(path: Path, series_list: list[Series]) -> Path:
    lines = [",".join(["start_utc", *(series.name for series in series_list)])]
    for index, row in enumerate(zip(*(series.values for series in series_list), strict=True)):
        start = format_time(series_list[0].first_start + 3600 * index)
        lines.append(",".join([start, *(f"{value:.3f}" for value in row)]))
    path.write_text("\n".join(lines))
    return path


@pytest.fixture
def evaluate_arguments(tmp_path: Path) -> list[object]:
    prices = write_table(tmp_path / "prices.csv", PRICES)
    loads = write_table(tmp_path / "loads.csv", LOADS)
    return ["policy", "evaluate", "--prices", prices, "--loads", loads]


def test_trained_policies_beat_the_rule_on_generated_data(evaluate_arguments, tmp_path) -> None:
    size = ["--hidden-width", 64, "--rounds", 48, "--threads", 2]

    result = run_cerise_json(*evaluate_arguments, *size, "--plot", tmp_path / "scores.png")

    scores = result["scores"]
    for name in ("local", "federated", "private", "private_tuned"):
        assert scores["rule"] < scores[name] < result["known_price_scores"][name] < 100
    assert scores["federated"] > scores["private"]
    assert (tmp_path / "scores.png").read_bytes().startswith(b"\x89PNG")


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--until", format_time(FIRST_START + 30 * 86_400)], "the prices cover 30 days"),
        (["--epsilon", "0"], "epsilon=0.0 is out of range"),
        (["--plot", "scores.txt"], "must end in"),
        (["--real-time", "--site-kind", "battery"], "data centers only"),
    ],
)
def test_invalid_evaluation_is_refused(evaluate_arguments, arguments, message) -> None:
    assert message in run_cerise(*evaluate_arguments, *arguments, exit_code=2).stderr


@pytest.mark.parametrize("age_days", [0, 3000])
def test_no_load_hour_is_in_both_training_and_test(age_days: int) -> None:
    """The profile is zero except on one Monday, so its position in the scenario is visible."""
    first_start = FIRST_START - 86_400 * age_days
    days = (first_start + 3600 * np.arange(len(LOADS[0].values))) // 86_400
    is_marked = days == days[(days + 3) % 7 == 0][30]
    profile = replace(LOADS[0], first_start=first_start, values=np.where(is_marked, np.nan, 1.0))

    scenario = create_scenario(PRICES, [profile], 2, seed=0)

    meter = scenario.operators[0].meters[0]
    marked_hours = meter.start_hour + np.flatnonzero(np.isnan(meter.values))
    assert len(marked_hours) == 24
    assert set((marked_hours // 24 + 3) % 7) == {0}
    history = scenario.get_training_history(scenario.operators[0])
    last_hour = max(series.end_hour for series in (*history.meters, *history.prices))
    assert last_hour == scenario.validation.start_hour < scenario.test.start_hour


class ActualValues:
    """A forecaster with perfect foresight."""

    def __init__(self, series: HourlySeries) -> None:
        self.series = series

    def compute_forecast(self, _windows, start_hours):
        return self.series.get_values(start_hours[:, None] + np.arange(24))


@pytest.mark.parametrize(
    "task", [Task(), Task("depot"), Task("battery"), Task(is_real_time=True)], ids=str
)
def test_perfect_foresight_captures_the_whole_saving_and_the_rule_less(task: Task) -> None:
    scenario = create_scenario(PRICES, LOADS, 1, seed=0)
    operator = scenario.operators[0]
    days = SiteDays(operator, scenario.test, task)

    rule = days.compute_savings(Policy())
    perfect = days.compute_savings(
        Policy(ActualValues(operator.hourly_prices), ActualValues(operator.meters[0]))
    )

    assert perfect.hidden == pytest.approx(perfect.perfect) == perfect.known
    assert 0 < rule.hidden < rule.known < rule.perfect


def test_budget_command_shows_what_an_operator_has_spent(tmp_path: Path) -> None:
    create_cluster(tmp_path, format_topology(operator_count=10, settings=""))
    alliance = load_alliance(tmp_path)
    node_name = alliance.list_nodes(Role.OPERATOR)[0].name
    directory = ClusterDirectory(tmp_path).get_node_directory(node_name).data_directory
    start_seconds = alliance.start_time_seconds
    history = generate_history("op0", "north", start_seconds, 4, 40)
    HistoryStore(directory / DIRECTORY_NAME).append_series(history)
    producer = UpdateProducer(directory, alliance.topology.privacy, start_seconds, 300)
    producer.compute_update(create_random_state(), 143)
    arguments = ("policy", "budget", "--cluster", tmp_path, "--operator")

    budget = run_cerise_json(*arguments, "op0")

    assert (budget["epsilon"], budget["last_charged_round"], budget["site_count"]) == (3, 143, 4)
    assert budget["cohorts"][0]["charged_round_count"] == 144
    assert 2 < budget["epsilon_spent"] < 2.3
    assert "no complete 8-day block" in run_cerise(*arguments, "op1").stdout
