"""`cerise policy evaluate` and `cerise policy budget`, and the split that the scores rest on."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from numpy.lib.stride_tricks import sliding_window_view

from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.config.units import format_time
from cerise.learning.evaluation.scenario import create_scenario
from cerise.learning.evaluation.scoring import forecast_methods
from cerise.learning.evaluation.task import SiteDays, Task
from cerise.learning.forecast import create_policy
from cerise.learning.history.series import Series
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.series import convert_to_hourly
from cerise.learning.synthetic import generate_history, generate_meter, generate_prices
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.operator.trainers import create_privacy_schedule
from tests.learning.builders import (
    LAYOUT,
    START_HOUR,
    START_SECONDS,
    create_random_state,
    store_registered,
)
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
    size = ["--hidden-width", 8, "--rounds", 12, "--sites", 60, "--threads", 2]

    result = run_cerise_json(*evaluate_arguments, *size, "--plot", tmp_path / "scores.png")

    scores = result["known_price_scores"]
    for name in ("site_local", "local", "federated", "private_tuned"):
        assert max(scores["rule"], result["scores"][name]) < scores[name] < 100
    assert (result["training_meter_count"], result["scored_meter_count"]) == (10, 5)
    assert (tmp_path / "scores.png").read_bytes().startswith(b"\x89PNG")


def test_evaluation_calls_the_custom_trainer(evaluate_arguments, tmp_path) -> None:
    (path := tmp_path / "trainer.toml").write_text(
        'function = "builtins:slice"\nclipping = "cerise"'
    )

    result = run_cerise(*evaluate_arguments, "--trainer", path, exit_code=2)

    assert "builtins:slice returned a slice" in result.stderr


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
def test_training_sees_no_scored_meter_and_no_test_hour(age_days: int) -> None:
    loads = [replace(load, first_start=FIRST_START - 86_400 * age_days) for load in LOADS]

    scenario = create_scenario(PRICES, loads, seed=0)

    meters = scenario.training_meters + scenario.scored_meters
    assert sorted(meter.name for meter in meters) == sorted(load.name for load in loads)
    sites = [site for sites in scenario.list_operator_sites(3) for site in sites]
    assert {site.end_hour for site in sites} == {scenario.test.start_hour}
    meter = scenario.scored_meters[0]
    (load,) = (convert_to_hourly(load) for load in loads if load.name == meter.name)
    same_weekday = load.values[(meter.start_hour - load.start_hour) % 168 :][: len(meter.values)]
    np.testing.assert_allclose(meter.values / same_weekday, meter.values[0] / same_weekday[0], 1e-5)


def test_no_method_sees_later_readings_and_no_newcomer_sees_old_ones() -> None:
    meter, hour = convert_to_hourly(LOADS[0]), START_HOUR - 100
    models = {"private": create_policy(LAYOUT, create_random_state().parameters / 10).meter}

    whole, past, recent = (
        forecast_methods(models, meter.select_hours(*hours), np.array([hour]))
        for hours in ((0, START_HOUR), (0, hour), (hour - 14 * 24, hour))
    )

    for name, quantiles in whole.items():
        np.testing.assert_array_equal(quantiles, past[name])
        assert np.array_equal(quantiles, recent[name]) == name.startswith("newcomer")


@pytest.mark.parametrize("demand_price", [0, 10])
@pytest.mark.parametrize("kind", ["data-center", "depot", "battery"])
def test_foresight_bounds_the_saving_of_exact_and_of_wrong_forecasts(kind, demand_price) -> None:
    prices, loads_kw = (series.values[:240].reshape(10, 24) for series in (PRICES[0], LOADS[0]))
    days = SiteDays(kind, Task(demand_price=demand_price).create_tariff(80), prices, loads_kw)

    exact, wrong = (
        days.compute_saving(days.plan_day_ahead(prices, np.tile(forecast[..., None], 10)))
        for forecast in (loads_kw, loads_kw[:, ::-1])
    )

    perfect = days.compute_saving(days.plan_with_foresight())
    assert wrong < exact <= perfect + 1e-6
    assert exact == pytest.approx(perfect, rel=0.5 if demand_price else 1e-6)


def test_real_time_plans_with_exact_forecasts_capture_the_whole_saving() -> None:
    forecasts = sliding_window_view(PRICES[0].values, 24)[:48].reshape(2, 24, 24)
    loads_kw = LOADS[0].values[:48].reshape(2, 24)
    days = SiteDays("data-center", Task().create_tariff(80), forecasts[:, 0], loads_kw)

    saving = days.compute_saving(
        days.plan_in_real_time(forecasts, np.tile(loads_kw[..., None], 10))
    )

    assert saving == pytest.approx(days.compute_saving(days.plan_with_foresight()))


def test_budget_command_shows_what_an_operator_has_spent(tmp_path: Path) -> None:
    create_cluster(tmp_path, format_topology(operator_count=10, settings=""))
    alliance = load_alliance(tmp_path)
    node_name = alliance.list_nodes(Role.OPERATOR)[0].name
    directory = ClusterDirectory(tmp_path).get_node_directory(node_name).data_directory
    start_seconds = alliance.start_time_seconds
    history = generate_history("op0", "north", start_seconds, 4, 40)
    store_registered(HistoryStore(directory / DIRECTORY_NAME), history)
    producer = UpdateProducer(
        directory, create_privacy_schedule(alliance), LedgerConfirmation(True)
    )
    producer.compute_update(create_random_state(), 0)
    producer.compute_update(create_random_state(), 144)
    arguments = ("policy", "budget", "--cluster", tmp_path, "--operator")

    budget = run_cerise_json(*arguments, "op0")

    assert (budget["epsilon"], budget["last_charged_round"], budget["site_count"]) == (3, 144, 4)
    assert budget["cohorts"][0]["charged_round_count"] == 144
    assert 0.95 < budget["epsilon_spent"] < 1.05
    assert "No site has enough readings" in run_cerise(*arguments, "op1").stdout
