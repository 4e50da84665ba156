"""Measures the time of one decision for every site of a fleet, and the fleet's memory and CPU.

Run it with `python -m benchmarks.fleet_cost`. Each data center has a job that it moves to the
cheaper region, so each decision includes a booking and a call of `apply_command`.
"""

import contextlib
import json
import resource
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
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


def read_memory_mib(process_ids: list[int], field: str) -> int:
    """Return the sum of `Rss`, or of `Pss`, which counts a shared page once."""
    texts = (Path(f"/proc/{each}/smaps_rollup").read_text() for each in process_ids)
    return sum(int(text.partition(f"\n{field}:")[2].split()[0]) for text in texts) >> 10


def measure_daemon(
    command: list[str], directory: FleetDirectory, interval_count: int
) -> Iterator[dict[str, float]]:
    """Yield the cost of the start, of idling, and of each interval's decisions."""
    site_indexes, start_time = directory.list_site_indexes(), time.time()
    paths = [directory.get_site_directory(index).setpoints_path for index in site_indexes]
    # By the interval's start, each decision's time and whether it has remote load.
    decisions: dict[float, list[tuple[float, bool]]] = defaultdict(list)

    def record_decisions(lines: Iterable[str]) -> None:
        for line in (each for each in lines if each.startswith("site ")):
            start = datetime.fromisoformat(line.split()[2]).timestamp()
            decisions[start].append((time.time(), "kW in central" in line))

    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
    ) as process:
        threading.Thread(target=record_decisions, args=[process.stdout], daemon=True).start()
        try:
            wait_until(
                lambda: all(x.exists() and x.stat().st_mtime > start_time for x in paths), 600
            )
            yield {"start_seconds": round(time.time() - start_time, 1)}
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
            # The rest of the children are calls of `apply_command`.
            process_ids = [process.pid] + [
                int(each) for each in children.split() if _is_worker(int(each), process.pid)
            ]
            # The single runs have decided the interval after `start_time`.
            first_start = max(start_time + 300, time.time() + 100) // 300 * 300 + 300
            for start in first_start + 300 * np.arange(interval_count):
                time.sleep(max(start - 95 - time.time(), 0))
                monitor = ResourceMonitor(dict.fromkeys(process_ids, "fleet"))
                time.sleep(10)
                idle_cores = monitor.stop()["fleet"].cpu_cores
                rows = decisions[start]
                wait_until(lambda rows=rows: len(rows) == len(paths), 300)
                yield {
                    "first_to_last_decision_seconds": round(rows[-1][0] - rows[0][0], 1),
                    "last_decision_lead_seconds": round(start - rows[-1][0], 1),
                    "remote_count": sum(is_remote for _, is_remote in rows),
                    "idle_cores": idle_cores,
                    "pss_mib": read_memory_mib(process_ids, "Pss"),
                    "rss_mib": read_memory_mib(process_ids, "Rss"),
                }
        finally:
            process.terminate()


def _is_worker(process_id: int, parent_id: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{process_id}/exe").samefile(f"/proc/{parent_id}/exe")
    return False


@click.command()
@click.option("--sites", "site_count", default=650)
@click.option("--intervals", "interval_count", default=3, help="Each takes 5 minutes.")
def main(site_count: int, interval_count: int) -> None:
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
        for result in measure_daemon(command, directory, interval_count):
            click.echo(json.dumps(result))


if __name__ == "__main__":
    main()
