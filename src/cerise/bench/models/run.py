"""Starts aggregators, operators and sites, and times each published model to every site."""

import asyncio
import contextlib
import itertools
import math
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from cerise.bench.models import worker
from cerise.bench.resources import ResourceMonitor, RoleUsage
from cerise.bench.workers import WorkerProcess
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.errors import UnavailableError
from cerise.identity.tls import create_admin_context
from cerise.learning.model.compact import get_compact_size
from cerise.learning.model.layout import ModelLayout
from cerise.rounds.client import RoundClient
from cerise.rounds.records import RoundSummary

TARGET_SECONDS = 60.0
# Sites that lack a model after this long are reported as missing.
TIMEOUT_SECONDS = 600.0
_POLL_SECONDS = 0.5
_ROLES = (Role.AGGREGATOR, Role.OPERATOR)


class Spread(msgspec.Struct, frozen=True):
    """Seconds until a share of the sites held a model. None if that share never did."""

    version: int
    holding_count: int
    p50_seconds: float | None
    p99_seconds: float | None
    max_seconds: float | None


class ModelsReport(msgspec.Struct, frozen=True):
    """The result. `cold_start` counts from the start of the sites, `models` from publication."""

    site_count: int
    process_count: int
    model_bytes: int
    cold_start: Spread
    models: list[Spread]
    # The worst of `models`.
    p99_seconds: float | None
    is_target_met: bool
    verified_count: int
    downloaded_bytes: int
    resources: dict[str, RoleUsage]


def measure_distribution(
    site_count: int,
    process_count: int,
    model_count: int,
    training: TrainingSettings,
    report_progress: Callable[[str], None],
) -> ModelsReport:
    """Run the benchmark on a temporary cluster of the default topology."""
    with contextlib.ExitStack() as stack:
        directory = (
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-"))) / "cluster"
        )
        initialize_cluster(directory, msgspec.structs.replace(load_topology(), training=training))
        cluster = stack.enter_context(LocalCluster(directory))
        report_progress("starting the aggregators and operators")
        cluster.start(_ROLES)
        summary = asyncio.run(_wait_for_model(cluster, 0.0))
        report_progress(f"starting {site_count} sites in {process_count} processes")
        start_seconds = time.time()
        workers = start_sites(stack, directory, range(site_count), process_count)
        roles = {process.pid: "sites" for process in workers}
        roles |= {cluster.get_pid(node.name) or 0: node.role for node in cluster.list_nodes(_ROLES)}
        cold_start = _wait_for_sites(workers, site_count, summary.round_number, start_seconds)
        monitor = ResourceMonitor(roles)
        spreads = []
        for _ in range(model_count):
            report_progress("waiting for the next model")
            summary = asyncio.run(_wait_for_model(cluster, time.time()))
            published_seconds = (summary.finished_ms or 0) / 1000
            spreads.append(
                _wait_for_sites(workers, site_count, summary.round_number, published_seconds)
            )
        resources = monitor.stop()
        progress = query_sites(workers, 0)
    p99_seconds = max(
        math.inf if each.p99_seconds is None else each.p99_seconds for each in spreads
    )
    return ModelsReport(
        site_count=site_count,
        process_count=process_count,
        model_bytes=get_compact_size(ModelLayout(training.hidden_width)),
        cold_start=cold_start,
        models=spreads,
        p99_seconds=None if math.isinf(p99_seconds) else p99_seconds,
        is_target_met=p99_seconds <= TARGET_SECONDS,
        verified_count=sum(each.verified_count for each in progress),
        downloaded_bytes=sum(each.downloaded_bytes for each in progress),
        resources=resources,
    )


def start_sites(
    stack: contextlib.ExitStack, directory: Path, numbers: range, process_count: int
) -> list[WorkerProcess]:
    """Start processes whose sites follow the models of the cluster in `directory`."""
    workers = [stack.enter_context(WorkerProcess(worker.__name__)) for _ in range(process_count)]
    bounds = [
        numbers.start + len(numbers) * index // process_count for index in range(process_count + 1)
    ]
    for process, (first, end) in zip(workers, itertools.pairwise(bounds), strict=True):
        process.send_message(worker.Assignment(str(directory), first, end))
    return workers


async def _wait_for_model(cluster: LocalCluster, after_seconds: float) -> RoundSummary:
    """Return the first round that is published after Unix time `after_seconds`."""
    client = RoundClient(cluster.alliance, create_admin_context(cluster.alliance, cluster.path))
    deadline = time.monotonic() + TIMEOUT_SECONDS
    with contextlib.closing(client):
        while time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                for summary in reversed((await client.list_rounds()).rounds):
                    is_later = (summary.finished_ms or 0) > 1000 * after_seconds
                    if summary.phase == "published" and is_later:
                        return summary
            await asyncio.sleep(_POLL_SECONDS)
    raise UnavailableError(f"no model was published within {TIMEOUT_SECONDS:g} s")


def query_sites(workers: Sequence[WorkerProcess], version: int) -> list[worker.Progress]:
    for process in workers:
        process.send_message(worker.Query(version))
    return [process.receive_message(worker.Progress) for process in workers]


def _wait_for_sites(
    workers: Sequence[WorkerProcess], site_count: int, version: int, start_seconds: float
) -> Spread:
    while True:
        progress = query_sites(workers, version)
        delays = sorted(moment - start_seconds for each in progress for moment in each.hold_times)
        if len(delays) == site_count or time.time() - start_seconds > TIMEOUT_SECONDS:
            break
        time.sleep(_POLL_SECONDS)
    ranks = (math.ceil(share * site_count) for share in (0.5, 0.99, 1.0))
    quantiles = (round(delays[rank - 1], 2) if rank <= len(delays) else None for rank in ranks)
    return Spread(version, len(delays), *quantiles)
