"""Measure what subscribers of `/v1/capacity/stream` cost one gateway and its leader.

Usage: python -m benchmarks.capacity_streams [SUBSCRIBER_COUNT...]

Meanwhile a site books random windows, large enough to change the rounded figures every second.
"""

import asyncio
import json
import random
import resource
import ssl
import sys
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cerise.bench.resources import read_scheduler_seconds
from cerise.client import AsyncClient, ShiftRequest
from cerise.cluster.local import LocalCluster
from tests.support.clusters import format_topology, issue_test_token, run_cluster

DURATION_SECONDS = 10
OPERATOR_COUNT = 14


async def read_stream(reader: asyncio.StreamReader, counts: Counter[str]) -> None:
    while data := await reader.read(1 << 20):
        counts.update(events=data.count(b"data: "), bytes=len(data))
    counts["closed"] += 1


async def measure_streams(cluster: LocalCluster, subscriber_count: int) -> dict[str, float]:
    gateway = cluster.alliance.get_node("north-gateway-0")
    context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
    counts, writers, tasks = Counter[str](), [], []
    for number in range(subscriber_count):
        site_index, operator_index = divmod(number, OPERATOR_COUNT)
        token = issue_test_token(cluster, operator_index=operator_index, site_index=site_index)
        reader, writer = await asyncio.open_connection(gateway.host, gateway.http_port, ssl=context)
        writer.write(
            "GET /v1/capacity/stream?destination=south HTTP/1.1\r\nHost: gateway\r\n"
            f"Authorization: Bearer {token}\r\n\r\n".encode()
        )
        writers.append(writer)
        tasks.append(asyncio.create_task(read_stream(reader, counts)))
    await asyncio.sleep(2)
    pids = {
        "gateway": cluster.get_pid(gateway.name),
        "leader": cluster.get_pid(cluster.wait_for_leader(0)),
    }
    async with AsyncClient(cluster.alliance, issue_test_token(cluster)) as site:
        before = {role: read_scheduler_seconds(pid)[0] for role, pid in pids.items()}
        initial_counts, end_seconds = counts.copy(), time.monotonic() + DURATION_SECONDS
        while time.monotonic() < end_seconds:
            start = datetime.now(UTC) + timedelta(minutes=5 * random.randrange(560))
            window = {"start": start, "end": start + timedelta(minutes=30)}
            await site.request_shift(
                ShiftRequest(source="north", destination="south", power_kw=10_000, **window)
            )
            await asyncio.sleep(0.05)
        after = {role: read_scheduler_seconds(pid)[0] for role, pid in pids.items()}
    report = {"subscribers": subscriber_count, "closed": counts["closed"]}
    for name in ("events", "bytes"):
        report[f"{name}_per_second"] = (counts[name] - initial_counts[name]) // DURATION_SECONDS
    for writer in writers:
        writer.transport.abort()
    await asyncio.gather(*tasks, return_exceptions=True)
    return report | {
        f"{role}_cores": round((after[role] - before[role]) / DURATION_SECONDS, 3) for role in pids
    }


def main() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    topology = format_topology(("north", "south"), operator_count=OPERATOR_COUNT)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_cluster(Path(directory), topology) as cluster,
    ):
        for subscriber_count in map(int, sys.argv[1:] or (0, 750, 9000)):
            print(json.dumps(asyncio.run(measure_streams(cluster, subscriber_count))), flush=True)


if __name__ == "__main__":
    main()
