"""Replans a depot every 5 minutes for one night, and counts its vans' starts and its cost."""

import argparse
import json
import time

import numpy as np
from msgspec.structs import replace

from cerise.learning.planning import switching
from cerise.learning.sites import Outlook
from cerise.site.settings import SiteSettings
from cerise.site.state import load_state
from cerise.site.workload import Workload
from tests.site.test_equipment import create_van, list_runs
from tests.site.test_workload import START

STEP_SECONDS = 300


def run_night(van_count: int, has_minimums: bool, interval_count: int) -> dict[str, float]:
    generator, state = np.random.default_rng(0), load_state(None)
    settings = SiteSettings(kind="charging_depot", power_cap_kw=5 * van_count)
    workload = Workload(settings, state)
    vans = [
        create_van(str(index), *generator.uniform([20, 0, 10], [50, 3, 13]).tolist())
        for index in range(van_count)
    ]
    if not has_minimums:
        vans = [replace(van, min_power_kw=0, min_run_minutes=0) for van in vans]
    quarters = np.arange(192)
    prices = (80 + 40 * np.cos(quarters * np.pi / 28) + generator.normal(0, 8, 192)).repeat(3)
    commitments, durations, refused_count = [], [], 0
    for index in range(interval_count):
        start, start_seconds = START + STEP_SECONDS * index, time.process_time()
        refused_count = max(refused_count, len(workload.replace_jobs(vans, start)))
        forecast = prices[index : index + 288]
        outlook = Outlook(STEP_SECONDS, forecast, np.zeros(288))
        schedule = workload.create_schedule(start, outlook, settings.create_tariff())
        durations.append(time.process_time() - start_seconds)
        commitments += (decided := schedule.list_commitments(start + STEP_SECONDS))
        workload.accounts.replace_commitments(decided)
        workload.accounts.record_application(state.commitments, start)
    powers_kw = [kw for each in commitments for kw in each.job_power_kw.values()]
    return {
        "refused": refused_count,
        "starts": sum(len(list_runs(commitments, van.name)) for van in vans),
        "setpoints_below_minimum": sum(kw < 4.1 for kw in powers_kw),
        "cost": sum(
            each.power_kw * (each.end - each.start) / 3.6e6 * prices[(each.start - START) // 300]
            for each in commitments
        ),
        "median_seconds": float(np.median(durations)),
        "max_seconds": max(durations),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vans", type=int, default=8)
    parser.add_argument("--intervals", type=int, default=156)
    parser.add_argument("--method", choices=["default", "single-runs", "no-minimums"])
    arguments = parser.parse_args()
    if arguments.method == "single-runs":
        switching._MAX_SWITCH_COUNT = 0
    result = run_night(arguments.vans, arguments.method != "no-minimums", arguments.intervals)
    print(json.dumps({name: round(value, 3) for name, value in result.items()}))


if __name__ == "__main__":
    main()
