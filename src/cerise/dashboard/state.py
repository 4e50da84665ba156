"""Reads what the dashboard shows, with the token of the person who looks at it."""

import asyncio
import contextlib
import itertools
import shlex
import time
from collections import Counter
from collections.abc import Awaitable
from pathlib import Path
from typing import TypeVar

import msgspec

from cerise.config.alliance import Node, Role
from cerise.config.recovery_command import format_recovery_command, quote_command
from cerise.config.sharing import SharingSettings
from cerise.dashboard.nodes import NodeProber, NodeState
from cerise.dashboard.regions import RegionReader, RegionView
from cerise.errors import UnavailableError
from cerise.identity.principal import read_unverified_principal
from cerise.identity.tls import create_site_context, get_server_name
from cerise.protocol.codes import INTERVAL_MS
from cerise.protocol.health import LATENCY_BOUNDS_SECONDS, DiskReport
from cerise.protocol.lines import InterfaceMember, LineStatus, list_members
from cerise.rounds.distribution.protocol import SITES_PATH
from cerise.rounds.records import RoundReport
from cerise.transport.http.client import HttpsConnection

_TIMEOUT_SECONDS = 1.0
_ROUNDS_TARGET = "/v1/rounds?limit=8"
_DISKS_TARGET = "/v1/disks"
_MAX_DOCUMENT_BYTES = 1 << 20

Result = TypeVar("Result")


class SiteCounts(msgspec.Struct, frozen=True):
    """What one operator's sites last reported."""

    current_site_count: int
    behind_site_count: int
    fallback_site_count: int
    silent_site_count: int


class Period(msgspec.Struct, frozen=True):
    """Consecutive intervals of a line direction with equal values."""

    start_ms: int
    end_ms: int
    limit_kw: int
    reserved_kw: int
    free_kw: int
    closed: bool
    # More than the limit is reserved, and those shifts stay.
    capped: bool


class DirectionView(msgspec.Struct, frozen=True):
    """A line direction or interface from now to the end of the booking horizon."""

    line: str
    source: str
    unconfirmed: bool
    quota_kw_by_operator: dict[str, int]
    periods: list[Period]
    confirm_command: str


class NodeView(msgspec.Struct, frozen=True):
    name: str
    role: Role
    region_index: int
    index: int
    is_standby: bool
    state: NodeState
    # The newest cluster version that the node speaks. None if it did not answer.
    max_version: int | None
    # What an administrator must do for a replica or an aggregator. Usually empty.
    action: str


class DashboardState(msgspec.Struct, frozen=True):
    """One refresh. A part that did not answer in time is None."""

    time_ms: int
    region_names: list[str]
    operator_names: list[str]
    # The operators that each round expects.
    trainer_indexes: list[int]
    # [line name, first region, second region], also for lines whose regions do not answer.
    line_ends: list[tuple[str, str, str]]
    # [name, the region that books it, its line directions]
    interfaces: list[tuple[str, str, list[InterfaceMember]]]
    sharing: SharingSettings
    prepare_timeout_ms: int
    # By region, in backticks.
    recovery_commands: list[str]
    latency_bounds_seconds: tuple[float, ...]
    directions: list[DirectionView]
    # By source and destination, the most power of one shift for the next hour.
    bookable_kw: list[dict[int, int]]
    nodes: list[NodeView]
    # The nodes that have yet to be upgraded.
    behind_names: list[str]
    health: list[RegionView | None]
    is_training_enabled: bool
    rounds: RoundReport | None
    # A token reads only the site counts of its own operator.
    own_operator_name: str
    sites: SiteCounts | None


async def _await_if_available(result: Awaitable[Result]) -> Result | None:
    try:
        return await result
    except UnavailableError:
        return None


def _describe_direction(status: LineStatus, directory: Path) -> DirectionView:
    periods = []
    for values, group in itertools.groupby(
        status.intervals,
        lambda each: (
            each.limit_kw,
            each.booked_kw + each.held_kw,
            each.free_kw,
            each.closed,
            each.capped,
        ),
    ):
        intervals = list(group)
        start_ms = 1000 * int(intervals[0].start.timestamp())
        periods.append(Period(start_ms, start_ms + len(intervals) * INTERVAL_MS, *values))
    arguments = shlex.join([status.line, "--from", status.source, "--cluster", str(directory)])
    return DirectionView(
        status.line,
        status.source,
        status.unconfirmed,
        status.quota_kw_by_operator,
        periods,
        f"`cerise line confirm {arguments}`",
    )


class StateReader:
    """Keeps one token's connections. The cluster authorizes every read."""

    def __init__(self, directory: Path, token: str, prober: NodeProber) -> None:
        self._directory = directory.resolve()
        self._prober = prober
        self._headers = {"authorization": f"Bearer {token}"}
        self._regions = RegionReader(directory, token, prober)
        self._alliance = self._regions.alliance
        self._tls_context = create_site_context(self._alliance)
        # By node name and target, because a connection carries one request at a time.
        self._connections: dict[tuple[str, str], HttpsConnection] = {}
        self._operator_index = read_unverified_principal(token).operator_index
        self._gateway_index_by_target: Counter[str] = Counter()
        self._refresh: asyncio.Task[DashboardState] | None = None

    async def read_state(self) -> DashboardState:
        """Return the current state, or raise AuthorizationError.

        Concurrent callers share one refresh, so that its timeouts do not add up over browser tabs.
        """
        if self._refresh is None or self._refresh.done():
            self._refresh = asyncio.create_task(self._fetch_state())
        return await asyncio.shield(self._refresh)

    async def _fetch_state(self) -> DashboardState:
        self._regions.adopt_revision()
        self._alliance = self._regions.alliance
        topology = self._alliance.topology
        names = [region.name for region in topology.regions]
        training_nodes = [
            node for node in self._alliance.nodes if node.role not in (Role.GATEWAY, Role.REPLICA)
        ]
        regions, training_states, rounds, disks, sites, versions = await asyncio.gather(
            asyncio.gather(*map(self._regions.read_region, range(len(names)))),
            asyncio.gather(*map(self._prober.get_state, training_nodes)),
            self._read_training_document(_ROUNDS_TARGET, RoundReport),
            self._read_training_document(_DISKS_TARGET, DiskReport),
            self._read_sites(),
            self._prober.get_versions(self._alliance),
        )
        states = dict(zip(training_nodes, training_states, strict=True))
        for node in training_nodes:
            if disks and node.name in disks.low_disk_names and states[node] != "down":
                states[node] = "low on disk"
        lines: list[LineStatus] = []
        action_by_name = dict(disks.action_by_name) if disks else {}
        for region in regions:
            action_by_name |= region.action_by_name
            states |= region.node_states
            lines += region.lines
        max_versions = {name: each.max_version for name, each in versions.items()}
        nodes = [
            NodeView(
                node.name,
                node.role,
                node.region_index,
                node.index,
                node.is_standby,
                states[node],
                max_versions.get(node.name),
                action_by_name.get(node.name, ""),
            )
            for node in self._alliance.nodes
        ]
        return DashboardState(
            time_ms=time.time_ns() // 1_000_000,
            region_names=names,
            operator_names=[operator.name for operator in topology.operators],
            trainer_indexes=topology.list_trainer_indexes(),
            line_ends=[
                (line.name, names[line.region_indexes[0]], names[line.region_indexes[1]])
                for line in topology.lines
            ],
            interfaces=[
                (each.name, names[each.region_index], list_members(topology, counter))
                for counter, each in zip(
                    topology.list_interface_counters(), topology.interfaces, strict=True
                )
            ],
            sharing=topology.sharing,
            prepare_timeout_ms=topology.reservations.prepare_timeout_ms,
            recovery_commands=[
                quote_command(format_recovery_command(self._alliance, index), self._directory)
                for index in range(len(names))
            ],
            latency_bounds_seconds=LATENCY_BOUNDS_SECONDS,
            directions=[_describe_direction(line, self._directory) for line in lines],
            bookable_kw=[region.bookable_kw for region in regions],
            nodes=nodes,
            behind_names=[name for name, each in versions.items() if each.state == "behind"],
            health=[region.view for region in regions],
            is_training_enabled=bool(topology.aggregators),
            rounds=rounds,
            own_operator_name=topology.operators[self._operator_index].name,
            sites=sites,
        )

    async def close(self) -> None:
        if self._refresh is not None:
            await asyncio.wait([self._refresh])
        self._regions.close()
        for connection in self._connections.values():
            connection.close()

    async def _read_sites(self) -> SiteCounts | None:
        for node in self._alliance.list_nodes(Role.OPERATOR):
            if node.index == self._operator_index:
                return await self._fetch_document(node, SITES_PATH, SiteCounts)
        return None

    async def _read_training_document(
        self, target: str, document_type: type[Result]
    ) -> Result | None:
        if not self._alliance.topology.aggregators:
            return None
        gateways = self._alliance.list_nodes(Role.GATEWAY)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(2 * _TIMEOUT_SECONDS):
                for _ in gateways:
                    # Advanced first, so that the next refresh passes over a gateway that hangs.
                    self._gateway_index_by_target[target] += 1
                    gateway = gateways[self._gateway_index_by_target[target] % len(gateways)]
                    if report := await self._fetch_document(gateway, target, document_type):
                        self._gateway_index_by_target[target] -= 1
                        return report
        return None

    async def _fetch_document(
        self, node: Node, target: str, document_type: type[Result]
    ) -> Result | None:
        connection = self._connections.get((node.name, target))
        if connection is None or connection.is_closed:
            connection = await _await_if_available(
                HttpsConnection.open(
                    node.host,
                    node.http_port,
                    self._tls_context,
                    get_server_name(node),
                    _TIMEOUT_SECONDS,
                )
            )
            if connection is None:
                return None
            self._connections[node.name, target] = connection
        response = await connection.fetch(
            target, self._headers, _MAX_DOCUMENT_BYTES, _TIMEOUT_SECONDS
        )
        if response.error is not None or response.status != 200:
            return None
        return msgspec.json.decode(response.body, type=document_type)
