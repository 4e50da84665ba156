"""Drives one gateway's HTTPS API in a closed loop and checks the answers against the line."""

import contextlib
import tempfile
import time
from collections import Counter
from datetime import UTC, datetime, timedelta
from pathlib import Path

import msgspec
import numpy as np

from cerise.bench.http.histogram import compute_quantile_ms
from cerise.bench.http.sender import SenderPlan, SenderResult
from cerise.bench.resources import ResourceMonitor, RoleUsage
from cerise.bench.workers import WorkerProcess
from cerise.client import Client
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.tokens import TokenRole, issue_token

_GATEWAY_NAME = "north-gateway-0"
_LIMITS_KW = {"accepted": 2_000_000_000, "refused": 1000}
_TOPOLOGY = """
region = [{{ name = "north", gateway_count = 1 }}, {{ name = "south", gateway_count = 1 }}]
line = [{{ name = "north-south", regions = ["north", "south"], limit_mw = {limit_mw} }}]
"""


class HttpReport(msgspec.Struct, frozen=True, kw_only=True):
    """Rates count shifts; latencies are of whole HTTP requests."""

    decided_per_second: int
    decided_per_gateway_cpu_second: int
    accepted_count: int
    refused_count: int
    rejected_count: int
    unknown_count: int
    p50_ms: float | None
    p99_ms: float | None
    violation_count: int
    usage: dict[str, RoleUsage]


def run_http_benchmark(
    *, mix: str, connection_count: int, process_count: int, batch_size: int, duration_seconds: float
) -> HttpReport:
    """Start a two-region cluster and request 1 kW shifts from `connection_count` sites."""
    with contextlib.ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-"))) / "cluster"
        topology = parse_topology(_TOPOLOGY.format(limit_mw=_LIMITS_KW[mix] // 1000))
        alliance = initialize_cluster(path, topology)
        cluster = stack.enter_context(LocalCluster(path))
        cluster.start()
        key = load_signing_key(find_signing_key_path(path, alliance, 0))
        tokens = [
            issue_token(alliance, key, operator_index=0, role=TokenRole.SITE, site_index=index)
            for index in range(connection_count)
        ]
        start = datetime.now(UTC) + timedelta(hours=2)
        shift = {"destination": "south", "power_kw": 1, "start": start, "duration_seconds": 900}
        workers = []
        for index in range(min(process_count, connection_count)):
            workers.append(stack.enter_context(WorkerProcess("cerise.bench.http.sender")))
            own_tokens = tokens[index::process_count]
            plan = SenderPlan(
                str(path), _GATEWAY_NAME, own_tokens, shift, batch_size, duration_seconds
            )
            workers[-1].send_message(plan)
        warmup_counts: Counter[str] = Counter()
        for worker in workers:
            warmup_counts.update(worker.receive_message(dict[str, int]))
        roles = {
            process.pid: str(process.role)
            for process in cluster.get_status()
            if process.pid and process.name != "south-gateway-0"
        }
        monitor = ResourceMonitor(roles | {worker.pid: "load_generator" for worker in workers})
        start_time = time.monotonic()
        for worker in workers:
            worker.send_message(True)
        results = [worker.receive_message(SenderResult) for worker in workers]
        elapsed_seconds = time.monotonic() - start_time
        usage = monitor.stop()
        with Client(alliance, tokens[0]) as client:
            booked_kw = client.list_lines(start, 1, "north").lines[0].intervals[0].booked_kw
    counts = sum((Counter(result.counts) for result in results), Counter())
    histogram = np.sum([result.latency_histogram for result in results], axis=0)
    decided_count = counts["accepted"] + counts["refused"]
    totals = counts + warmup_counts
    is_consistent = (
        totals["accepted"]
        <= booked_kw
        <= min(totals["accepted"] + totals["unknown"], _LIMITS_KW[mix])
    )
    return HttpReport(
        decided_per_second=round(decided_count / elapsed_seconds),
        decided_per_gateway_cpu_second=round(
            decided_count / max(usage["gateway"].cpu_seconds, 0.01)
        ),
        accepted_count=counts["accepted"],
        refused_count=counts["refused"],
        rejected_count=counts["rejected"],
        unknown_count=counts["unknown"],
        p50_ms=compute_quantile_ms(histogram, 0.5),
        p99_ms=compute_quantile_ms(histogram, 0.99),
        violation_count=totals["wrong"] + (not is_consistent),
        usage=usage,
    )
