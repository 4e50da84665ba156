"""Processor time of training, forecasting and planning. Run it with OPENBLAS_NUM_THREADS=1."""

import statistics
import time
from collections.abc import Callable

from cerise.config.privacy import PrivacySettings
from cerise.learning.forecast import load_policy
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import ModelLayout
from cerise.learning.outlook import compute_outlook
from cerise.learning.planner import plan_site
from cerise.learning.privacy.noise import SecureRandom
from cerise.learning.series import convert_to_hourly
from cerise.learning.sites import BatteryBank, ChargingDepot, DataCenterPark, Job, Tariff
from cerise.learning.synthetic import generate_history
from cerise.learning.training.gradient import TrainingPlan, UpdateMechanism
from cerise.learning.training.optimizer import apply_update_sum, create_initial_state
from cerise.learning.tuning import tune_policy

NOW = 1_800_000_000


def print_time(label: str, function: Callable[..., object], *arguments: object) -> None:
    function(*arguments)
    durations = []
    for _ in range(5):
        start = time.process_time()
        function(*arguments)
        durations.append(time.process_time() - start)
    print(f"| {label} | {1000 * statistics.median(durations):.1f} ms |")


def main() -> None:
    series_list = generate_history("a", "north", NOW, site_count=86, day_count=365)
    _, *meters = map(convert_to_hourly, series_list)
    state, mechanism = create_initial_state(ModelLayout()), UpdateMechanism(PrivacySettings())
    for site_count, is_permitted in ((0, True), (19, True), (86, True), (19, False)):
        arguments = (state, meters[:site_count], SecureRandom(), 0, is_permitted, TrainingPlan(86))
        label = f"Private update: {site_count} sites in 86 slots, {is_permitted=}"
        print_time(label, mechanism.compute_update, *arguments)
    print_time("Model step", apply_update_sum, state, state.parameters, [1.0] * 14)
    print_time("Compact model encoding", encode_compact_model, state)
    policy = load_policy(encode_compact_model(state))
    print_time("Tuning at a site", tune_policy, policy, meters[0])
    tariff = Tariff(1000, 150)
    for minutes in (60, 5):
        inputs = (policy, series_list[1], series_list[0], NOW, 60 * minutes)
        print_time(f"Outlook, {minutes}-minute intervals", compute_outlook, *inputs)
        outlook = compute_outlook(*inputs)
        count = len(outlook.prices)
        vehicles = [Job(100, 50, index * count // 48, count * 5 // 6) for index in range(20)]
        sites = {
            "one job": DataCenterPark([Job(3000, 500, 0, count)], 500, tariff),
            "one job, demand charge": DataCenterPark(
                [Job(3000, 500, 0, count)], 500, Tariff(demand_price=10)
            ),
            "battery": BatteryBank(1000, 500, 500, 500, tariff),
            "20 vehicles": ChargingDepot(vehicles, 500, tariff),
            "200 vehicles": ChargingDepot(10 * vehicles, 5000, tariff),
        }
        for name, site in sites.items():
            print_time(f"Plan, {minutes}-minute intervals: {name}", plan_site, site, outlook)


if __name__ == "__main__":
    main()
