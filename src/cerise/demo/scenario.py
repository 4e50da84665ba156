"""Runs the demonstration: start, load, faults, checks and shutdown."""

import asyncio
import contextlib
import sys
import tempfile
import time
from collections.abc import Callable, Coroutine
from datetime import timedelta
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from cerise.bench.load.workload import compute_pair_shares
from cerise.client import AsyncClient, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.cluster.precompile import precompile_kernels
from cerise.concurrency import run_all, run_until_first
from cerise.config.alliance import Role
from cerise.config.units import format_power
from cerise.dashboard.server import Dashboard
from cerise.demo import report
from cerise.demo.hosting import run_hosted_job
from cerise.demo.monitors import CiphertextMonitor, LineMonitor, ModelMonitor
from cerise.demo.provisioning import (
    Scale,
    create_demo_cluster,
)
from cerise.errors import CeriseError, UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.identity.tls import create_admin_context
from cerise.learning.model.layout import ModelLayout
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import get_interval_start
from cerise.rounds.client import RoundClient
from cerise.runtime.process import kill_with_parent
from cerise.site.simulator import SiteSimulator, issue_identities

FIRST_MODEL_TIMEOUT_SECONDS = 300.0
# On a slow machine, the sites get this long after the load to decide with a model.
_MODEL_USE_SECONDS = 60.0
# The share of the duration after which the faults begin. They last until the end.
_FAULT_SHARE = 0.3
_PAUSED_OPERATOR_COUNT = 2
_NARRATION_SECONDS = 5.0
_GENERATOR_SITE_COUNT = 120
# The load generator fills the first three hours. Keeping the planning sites out of them makes its
# history a complete account of those intervals.
_SITE_LEAD_HOURS = 4
# Enough flexible load, over all planning sites, to fill the default lines.
_TOTAL_SITE_POWER_KW = 14_000_000
_MAX_STEP_SECONDS = 2.0
# 40 hours ahead, which nothing else in the demonstration books.
_COMPETITION_INTERVAL = 480

Narrate = Callable[[str], None]


def run_demo(duration_seconds: float, scale: Scale, narrate: Narrate) -> report.DemoReport:
    """Run a temporary cluster under load for `duration_seconds`. No process or file outlives it."""
    training = scale.topology.training
    if scale.note:
        narrate(scale.note)
    narrate("compiling kernels (up to a few minutes on the first run)")
    precompile_kernels(Role)
    with tempfile.TemporaryDirectory(prefix="cerise-demo-") as directory:
        path = Path(directory) / "cluster"
        narrate(f"generating each operator's private history of {scale.history_site_count} sites")
        create_demo_cluster(path, scale, duration_seconds)
        with LocalCluster(path) as cluster:
            topology = cluster.alliance.topology
            narrate(
                f"starting {len(cluster.list_nodes())} processes: {len(topology.regions)} regions "
                f"and {len(topology.operators)} operators, in {path}"
            )
            cluster.start()
            narrate(f"a standby in {topology.regions[1].name} follows {topology.regions[0].name}")
            narrate(
                f"training {ModelLayout(training.hidden_width).parameter_count:,} parameters "
                f"with {training.parameter_set} encryption, a round every "
                f"{training.period_seconds:g} s"
            )
            return uvloop.run(_Scenario(cluster, duration_seconds, scale, narrate).run())


class _Scenario:
    def __init__(
        self, cluster: LocalCluster, duration_seconds: float, scale: Scale, narrate: Narrate
    ) -> None:
        self._cluster = cluster
        self._alliance = cluster.alliance
        self._duration_seconds = duration_seconds
        self._scale = scale
        self._narrate = narrate
        self._simulator = SiteSimulator(
            cluster.path,
            scale.site_count,
            power_cap_kw=_TOTAL_SITE_POWER_KW // scale.site_count,
            step_seconds=min(duration_seconds / 23, _MAX_STEP_SECONDS),
            lead_hours=_SITE_LEAD_HOURS,
        )
        self._history: dict[str, Any] = {}
        self._killed_leader = ""
        operators = self._alliance.list_nodes(Role.OPERATOR)
        self._paused_names = [node.name for node in operators[-_PAUSED_OPERATOR_COUNT:]]

    async def run(self) -> report.DemoReport:
        alliance, cluster = self._alliance, self._cluster
        token = load_default_token(cluster.path, alliance, TokenRole.VIEWER)
        round_client = RoundClient(alliance, create_admin_context(alliance, cluster.path))
        ciphertexts = CiphertextMonitor(
            [
                cluster.get_node_directory(node.name).data_directory
                for node in alliance.list_nodes(Role.AGGREGATOR)
            ]
        )
        with contextlib.closing(round_client):
            async with Dashboard(cluster.path) as dashboard, AsyncClient(alliance, token) as client:
                self._narrate(f"dashboard: {dashboard.url}#token={token}")
                models, lines = ModelMonitor(round_client, self._narrate), LineMonitor(client)
                await run_until_first(
                    self._run_load(models, lines), models.run(), ciphertexts.run(), lines.run()
                )
        sites = self._simulator.get_report()
        promises = report.check_promises(self._history, sites, models, ciphertexts, lines)
        self._narrate("stopping every process")
        return report.DemoReport(
            parameter_count=ModelLayout(alliance.topology.training.hidden_width).parameter_count,
            requests=report.summarize_requests(self._history),
            sites=sites,
            contributor_count_by_model=models.contributor_counts,
            aborted_round_count=len(models.aborted_rounds),
            killed_leader=self._killed_leader,
            paused_operators=self._paused_names,
            promises=promises,
            violation_count=sum(promise.violation_count for promise in promises),
        )

    async def _run_load(self, models: ModelMonitor, lines: LineMonitor) -> None:
        try:
            await asyncio.wait_for(models.has_model.wait(), FIRST_MODEL_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(
                f"no model was published in {FIRST_MODEL_TIMEOUT_SECONDS:g} s; free some CPU"
            ) from None
        await self._compete_for_line()
        await run_hosted_job(self._cluster.path, self._alliance, self._narrate)
        stop_event = asyncio.Event()

        async def generate_requests() -> None:
            await self._run_generator()
            await run_until_first(self._wait_for_model_use(), asyncio.sleep(_MODEL_USE_SECONDS))
            stop_event.set()

        async def start_after_first_booking() -> None:
            # The generator takes a while to connect, and the faults must hit its requests.
            await run_until_first(lines.has_booking.wait(), stop_event.wait())
            self._narrate(
                f"{_GENERATOR_SITE_COUNT} sites request {self._scale.request_rate} shifts/s; "
                f"{self._scale.site_count} more plan their loads with the model"
            )
            steps: list[Coroutine[Any, Any, None]] = [
                self._simulator.run(stop_event),
                self._inject_faults(),
                run_until_first(self._narrate_sites(), stop_event.wait()),
            ]
            await run_all(*steps)

        await run_all(generate_requests(), start_after_first_booking())

    async def _wait_for_model_use(self) -> None:
        while not self._simulator.get_report().decision_counts_by_model_age:
            await asyncio.sleep(0.1)

    async def _run_generator(self) -> None:
        options = {
            "cluster": self._cluster.path,
            "mix": "refused",
            "rate": self._scale.request_rate,
            "sites": _GENERATOR_SITE_COUNT,
            "duration": self._duration_seconds,
            "format": "json",
        }
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "cerise", "bench", "shifts"),
            *(f"--{name}={value}" for name, value in options.items()),
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
            # The kernel then ends the generator even if this process is killed.
            preexec_fn=kill_with_parent,
        )
        try:
            output, error_output = await process.communicate()
        finally:
            if process.returncode is None:
                process.terminate()
                await process.wait()
        self._history = msgspec.json.decode(output or b"{}")
        if "violation_count" not in self._history:
            raise CeriseError(f"the load generator failed: {error_output.decode()[-2000:]}")

    async def _inject_faults(self) -> None:
        await asyncio.sleep(_FAULT_SHARE * self._duration_seconds)
        cluster, topology = self._cluster, self._alliance.topology
        region_index = int(compute_pair_shares(topology)[0].sum(axis=1).argmax())
        self._killed_leader = await asyncio.to_thread(cluster.wait_for_leader, region_index)
        await asyncio.to_thread(cluster.kill_node, self._killed_leader)
        self._narrate(f"FAULT: killed {self._killed_leader}, the busiest region's leader")
        for name in self._paused_names:
            cluster.pause_node(name)
        self._narrate(
            f"FAULT: paused {' and '.join(self._paused_names)}; their sites get no more models"
        )
        leader_name = await asyncio.to_thread(cluster.wait_for_leader, region_index)
        self._narrate(f"{leader_name} now leads {topology.regions[region_index].name}")

    async def _narrate_sites(self) -> None:
        while True:
            await asyncio.sleep(_NARRATION_SECONDS)
            sites = self._simulator.get_report()
            self._narrate(
                f"sites, simulated hour {sites.simulated_hours:g}: "
                f"{sites.shift_counts.get('accepted', 0)} shifts accepted, "
                f"{sites.shift_counts.get('refused', 0)} refused, saving so far "
                f"{sites.saving:,.0f} EUR, {sites.fallback_site_count} on the local policy"
            )

    async def _compete_for_line(self) -> None:
        """Let five operators' sites ask for 40% of one line each. Two of them are flexible."""
        topology = self._alliance.topology
        direction = topology.get_direction(0)
        source, destination = (
            topology.regions[i].name for i in (direction.source, direction.destination)
        )
        # Two fit. Each is within the default share, and no detour has room for it.
        power_kw = 2 * direction.limit_kw // 5
        start = get_interval_start(int(time.time()) // INTERVAL_SECONDS + _COMPETITION_INTERVAL)
        variants = {
            "": (None, None),
            ", too": (None, None),
            ", as the third": (None, None),
            ", or as much as fits": (1, None),
            ", within two hours": (None, start + timedelta(hours=2)),
        }
        identities = issue_identities(self._cluster.path, self._alliance, range(len(variants)))
        for identity, terms in zip(identities, variants, strict=True):
            min_power_kw, latest_start = variants[terms]
            request = ShiftRequest(
                source=source,
                destination=destination,
                power_kw=power_kw,
                start=start,
                end=start + timedelta(minutes=15),
                min_power_kw=min_power_kw,
                latest_start=latest_start,
            )
            async with AsyncClient(self._alliance, identity.token) as client:
                shift = await client.request_shift(request)
            detail = shift.detail or (
                f"{format_power(shift.power_kw or 0)} at {shift.start:%H:%M} over "
                + " and ".join(shift.route)
            )
            self._narrate(
                f"{identity.name} asks for {format_power(power_kw)} from {source} to "
                f"{destination}{terms}: {shift.status}, {detail}"
            )
