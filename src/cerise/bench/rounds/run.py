"""Training rounds on a temporary cluster of real processes, timed and checked."""

import statistics
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from cerise.bench.network import WideAreaNetwork
from cerise.bench.resources import ResourceMonitor, RoleUsage
from cerise.bench.rounds.checker import compute_expected_state, create_grid
from cerise.bench.rounds.compute import measure_compute
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import TRAINING_ROLES
from cerise.config.alliance import Role
from cerise.config.topology import Operator, Topology
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.crypto import Layout
from cerise.errors import UnavailableError
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import decode_state, encode_state
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.client import MAX_LIST_LIMIT
from cerise.rounds.records import RoundReport, RoundSummary
from cerise.rounds.update_format import create_update_format

_POLL_SECONDS = 0.25


class RoundBenchmarkResult(msgspec.Struct, frozen=True, kw_only=True):
    """Counts are the lowest, and times the median, over the measured rounds."""

    layout: str
    parameter_count: int
    paused_count: int
    # Whether every measured round published, and with exactly the expected bytes.
    published: bool
    exact: bool
    contributor_count: int
    upload_bytes: int
    compute_seconds: float
    proof_seconds: float
    seal_to_publish_seconds: float | None
    slowest_seal_to_publish_seconds: float | None
    usage_by_role: dict[str, RoleUsage]
    rounds: list[RoundSummary]


def run_round_benchmark(
    parameter_count: int,
    layout: Layout,
    paused_count: int,
    round_count: int,
    round_trip_ms: float,
    operator_count: int = 14,
) -> RoundBenchmarkResult:
    """Run `round_count` rounds of the default alliance with secure parameters."""
    model_layout = ModelLayout.from_parameter_count(parameter_count)
    settings = _create_settings(model_layout, layout, paused_count)
    with ExitStack() as stack:
        path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="cerise-round-")))
        initialize_cluster(path, _create_topology(settings, operator_count))
        if round_trip_ms:
            stack.enter_context(WideAreaNetwork(path, round_trip_ms))
        cluster = stack.enter_context(LocalCluster(path))
        cluster.start(TRAINING_ROLES)
        rounds, usage_by_role = _measure_rounds(cluster, paused_count, round_count)
        published = [summary for summary in rounds if summary.phase == "published"]
        is_exact = bool(published) and _are_models_exact(cluster, published)
    compute = measure_compute(create_update_format(settings), settings.parameter_set, 1)
    durations = [((item.finished_ms or 0) - (item.sealed_ms or 0)) / 1000 for item in published]
    return RoundBenchmarkResult(
        layout=layout,
        parameter_count=model_layout.parameter_count,
        paused_count=paused_count,
        published=len(published) == len(rounds),
        exact=is_exact,
        contributor_count=min(len(summary.contributor_indexes) for summary in rounds),
        upload_bytes=max(summary.upload_bytes for summary in rounds),
        compute_seconds=compute["compute_seconds"],
        proof_seconds=compute["proof_seconds"],
        seal_to_publish_seconds=statistics.median(durations) if durations else None,
        slowest_seal_to_publish_seconds=max(durations, default=None),
        usage_by_role=usage_by_role,
        rounds=rounds,
    )


def _create_topology(settings: TrainingSettings, operator_count: int) -> Topology:
    topology = load_topology()
    operators = tuple(
        Operator(f"operator{index}", region_index=index % len(topology.regions))
        for index in range(operator_count)
    )
    return msgspec.structs.replace(topology, training=settings, operators=operators)


def _create_settings(
    model_layout: ModelLayout, layout: Layout, paused_count: int
) -> TrainingSettings:
    """Return settings under which rounds run back to back and every running operator counts."""
    work_seconds = model_layout.parameter_count * (1e-6 if layout == "hybrid" else 2e-5)
    timeout_seconds = 20 + 20 * work_seconds
    return TrainingSettings(
        period_seconds=1.0,
        grace_seconds=2 + work_seconds if paused_count else timeout_seconds,
        collection_timeout_seconds=timeout_seconds,
        completion_timeout_seconds=timeout_seconds,
        key_grace_seconds=120.0,
        key_rotation_round_count=1 << 19,
        layout=layout,
        hidden_width=model_layout.hidden_width,
        trainer="regression",
    )


def _wait_for_report(
    cluster: LocalCluster, predicate: Callable[[RoundReport], object], round_count: int = 1
) -> RoundReport:
    timeout_seconds = 120 + 2 * round_count * (
        cluster.alliance.topology.training.completion_timeout_seconds
    )
    deadline = time.monotonic() + timeout_seconds
    while True:
        report = call_aggregators(cluster.path, lambda client: client.list_rounds(MAX_LIST_LIMIT))
        if predicate(report):
            return report
        if time.monotonic() > deadline:
            raise UnavailableError(f"the rounds made no progress in {timeout_seconds:g} s")
        time.sleep(_POLL_SECONDS)


def _measure_rounds(
    cluster: LocalCluster, paused_count: int, round_count: int
) -> tuple[list[RoundSummary], dict[str, RoleUsage]]:
    """Return the first rounds that open after a first publication and the pause."""
    operator_names = [node.name for node in cluster.list_nodes([Role.OPERATOR])]
    monitor = ResourceMonitor(
        {status.pid: status.role for status in cluster.get_status(TRAINING_ROLES) if status.pid}
    )
    _wait_for_report(cluster, lambda report: report.latest_model_round is not None)
    for name in operator_names[:paused_count]:
        cluster.pause_node(name)
    report = _wait_for_report(cluster, lambda _: True)
    last_excluded_round = (
        report.rounds[0].round_number if paused_count else report.latest_model_round
    )

    def select_rounds(report: RoundReport) -> list[RoundSummary]:
        return [
            summary
            for summary in reversed(report.rounds)
            if summary.round_number > (last_excluded_round or 0) and summary.finished_ms is not None
        ][:round_count]

    report = _wait_for_report(
        cluster, lambda report: len(select_rounds(report)) == round_count, round_count
    )
    usage_by_role = monitor.stop()
    # No further round may displace the models that are checked next.
    cluster.kill_node(*operator_names)
    return select_rounds(report), usage_by_role


def _are_models_exact(cluster: LocalCluster, published: list[RoundSummary]) -> bool:
    settings = cluster.alliance.topology.training
    report = _wait_for_report(cluster, lambda _: True)
    grid = create_grid(settings, len(report.epochs[0].member_indexes))

    def fetch_model(round_number: int) -> bytes:
        return call_aggregators(cluster.path, lambda client: client.fetch_model(round_number))[2]

    parent_round = max(
        summary.round_number
        for summary in report.rounds
        if summary.phase == "published" and summary.round_number < published[0].round_number
    )
    state = decode_state(fetch_model(parent_round))
    for summary in published:
        state = compute_expected_state(
            state, summary.round_number, summary.contributor_indexes, grid
        )
        if encode_state(state) != fetch_model(summary.round_number):
            return False
    return True
