"""Measures the time of one decision for every site of a fleet, and the fleet's memory and CPU.

Run it with `python -m benchmarks.fleet_cost`. Each data center has a job that it moves to the
cheaper region, so each decision includes a booking and a call of `apply_command`.
"""

import json
import resource
import subprocess
import sys
import tempfile
import time
import urllib.request
from datetime import UTC, datetime, timedelta
from pathlib import Path

import click
import numpy as np

from cerise.bench.resources import ResourceMonitor
from cerise.fleet.directory import FleetDirectory, FleetSettings
from cerise.identity.principal import TokenRole
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.directory import DaemonSettings
from cerise.site.settings import Job
from tests.support.clusters import format_topology, issue_test_token, run_cluster, wait_until

_HISTORY_HOUR_COUNT = 8 * 24


def create_sites(directory: FleetDirectory, site_count: int) -> None:
    settings = DaemonSettings(
        kind="data_center", power_cap_kw=300, movable_kw=200, apply_command=("true",)
    )
    directory.add_sites(range(site_count), settings)
    now, random = datetime.now(UTC), np.random.default_rng()
    start = (int(now.timestamp()) // 3600 - _HISTORY_HOUR_COUNT) * 3600
    prices = {
        region: mean + random.normal(0, 10, _HISTORY_HOUR_COUNT + 26)
        for region, mean in (("north", 300), ("central", 40))
    }
    for site_index in range(site_count):
        site = directory.get_site_directory(site_index)
        site.history.append_series(
            Series(region, SeriesKind.PRICE, "EUR/MWh", start, 3600, values, region)
            for region, values in prices.items()
        )
        deadline = now + timedelta(hours=random.uniform(4, 8))
        site.save_posted_jobs(
            [Job(name="batch", energy_kwh=900, max_power_kw=300, release=now, deadline=deadline)]
        )


def measure_single_run(command: list[str]) -> dict[str, float]:
    before, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    output = subprocess.run([*command, "--once"], capture_output=True, check=True).stdout
    seconds, after = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    setpoints = [each["setpoint"] for each in json.loads(output)["decisions"].values()]
    return {
        "seconds": round(seconds, 1),
        "cpu_seconds": round(sum(after[:2]) - sum(before[:2]), 1),
        "decision_count": len(setpoints),
        "remote_count": sum(bool(each["remote_loads"]) for each in setpoints),
    }


def measure_daemon(command: list[str], path: Path, duration_seconds: float) -> dict[str, float]:
    def have_sites_started() -> bool:
        headers = {"authorization": f"Bearer {(path / 'api.token').read_text().strip()}"}
        url = (path / "api.url").read_text().strip() + "/v1/sites"
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as response:
            return not any(each["error"] for each in json.load(response)["sites"])

    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(lambda: (path / "api.url").exists() and have_sites_started(), 600)
            start_seconds = time.monotonic() - start_time
            time.sleep(20)
            monitor = ResourceMonitor({process.pid: "fleet"})
            time.sleep(duration_seconds)
            usage = monitor.stop()["fleet"]
            return {
                "start_seconds": round(start_seconds, 1),
                "cores": usage.cpu_cores,
                "peak_memory_mib": usage.peak_memory_mib,
            }
        finally:
            process.terminate()


@click.command()
@click.option("--sites", "site_count", default=650)
@click.option("--duration-seconds", default=300.0, help="How long the daemon is observed.")
def main(site_count: int, duration_seconds: float) -> None:
    topology = format_topology(("north", "central"), gateway_count=2, has_long_timeouts=False)
    with (
        tempfile.TemporaryDirectory() as name,
        run_cluster(Path(name, "grid"), topology) as cluster,
    ):
        directory = FleetDirectory(Path(name, "fleet"))
        token = issue_test_token(cluster, TokenRole.FLEET, fleet_size=site_count)
        directory.create_credentials(cluster.path, token, None)
        directory.save_fleet_settings(FleetSettings())
        create_sites(directory, site_count)
        command = [sys.executable, "-m", "cerise", "fleet", "run", str(directory.path)]
        for _ in range(3):
            click.echo(json.dumps(measure_single_run([*command, "--format", "json"])))
        click.echo(json.dumps(measure_daemon(command, directory.path, duration_seconds)))


if __name__ == "__main__":
    main()
