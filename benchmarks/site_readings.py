"""The CPU time of an operator process, on one core, while its sites forward readings.

Every site first uploads its history. Then sites upload 15 more minutes, at the rate at which all of
them would in steady state.
"""

import argparse
import asyncio
import os
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from cerise.concurrency import map_concurrently
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.rounds.distribution.readings import split_periods
from cerise.site.forwarding import ReadingForwarder
from cerise.site.view import AllianceView
from tests.support.clusters import create_cluster, format_topology, issue_test_token, wait_until

NAME = "operator-op0"


async def measure_operator(cluster, site_count, day_count, duration_seconds):
    view, pid = AllianceView(cluster.alliance), cluster.get_pid(NAME)
    store = HistoryStore(cluster.get_node_directory(NAME).data_directory / DIRECTORY_NAME)
    first_start = int(time.time()) // 300 * 300 - 86_400 * day_count - 900

    def get_cpu_seconds():
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    async def forward_readings(index, added_count=0, delay_seconds=0):
        await asyncio.sleep(delay_seconds)
        values = np.random.default_rng(index).uniform(10, 90, 288 * day_count + added_count)
        series = Series("", SeriesKind.LOAD, "kW", first_start, 300, values)
        forwarder = ReadingForwarder(view, issue_test_token(cluster, site_index=index), None)
        await forwarder.send_periods(split_periods(series))
        assert np.array_equal(store.read_series(f"site-{index}").values, values)

    async def measure_phase(label, work):
        cpu_seconds, start_seconds = get_cpu_seconds(), time.monotonic()
        upload_count = len(await work)
        cpu_seconds, seconds = get_cpu_seconds() - cpu_seconds, time.monotonic() - start_seconds
        print(
            f"{label}: {upload_count} uploads in {seconds:.0f} s, {cpu_seconds / seconds:.2f} cores"
        )

    await measure_phase("history", map_concurrently(forward_readings, range(site_count), 500))
    delays = np.arange(0, min(duration_seconds, 900), 900 / site_count)
    uploads = (forward_readings(index, 3, delay) for index, delay in enumerate(delays))
    await measure_phase("steady state", asyncio.gather(*uploads))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sites", type=int, default=6500)
    parser.add_argument("--days", type=int, default=56)
    parser.add_argument("--duration", type=float, default=60)
    options = parser.parse_args()
    topology = format_topology(operator_count=10, settings="")
    with tempfile.TemporaryDirectory() as path, create_cluster(Path(path), topology) as cluster:
        cores = os.sched_getaffinity(0)
        os.sched_setaffinity(0, [max(cores)])
        cluster.start_node(NAME, wait=False)
        os.sched_setaffinity(0, cores - {max(cores)})
        wait_until(lambda: "site_count" in cluster.get_node_status(NAME))
        uvloop.run(measure_operator(cluster, options.sites, options.days, options.duration))
