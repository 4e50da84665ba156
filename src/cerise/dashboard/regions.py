"""Reads a region through each of its gateways, and combines their reports."""

import asyncio
import itertools
from pathlib import Path
from typing import TypeVar

import msgspec

from cerise.client.channel import RegionChannel
from cerise.client.manifest import ManifestTracker
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Node, Role
from cerise.dashboard.nodes import NodeProber, NodeState
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.protocol.capacity import CapacityReport, ReadCapacity, compute_window_power
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT
from cerise.protocol.control import Call, GetStatus, LineReport, ListLines, ReplicaStatus
from cerise.protocol.health import RegionHealth
from cerise.protocol.lines import LineStatus, describe_lines

# An attempt gets half of this, which must exceed the 0.5 s that a gateway waits for a replica.
_TIMEOUT_SECONDS = 2.0
_LIST_LINES = ListLines(interval_count=HORIZON_INTERVAL_COUNT + 1, include_sites=False)

_Result = TypeVar("_Result")
# None if the gateway did not respond.
_Report = RegionHealth | AuthorizationError | None


class RegionView(msgspec.Struct, frozen=True):
    """A region of which at least one gateway responded."""

    # By slot, and last a promoted standby. None if no gateway got the replica's status.
    replicas: list[ReplicaStatus | None]
    # Whether a majority of the replicas runs. A leader takes seconds to notice its loss.
    has_majority: bool
    gateways: list[RegionHealth]
    # Whether a promoted standby has yet to hand the log back, so that the log has one copy.
    is_standby_leader: bool


class RegionReading(msgspec.Struct, frozen=True):
    """One refresh of a region. `view` is None if no gateway responded."""

    view: RegionView | None
    # Of its gateways and replicas.
    node_states: dict[Node, NodeState]
    lines: list[LineStatus]
    # By destination, the most power of one shift for the next hour.
    bookable_kw: dict[int, int]
    # Of the replicas that need an administrator.
    action_by_name: dict[str, str]


async def _call_gateway(
    channel: RegionChannel, call: Call, result_type: type[_Result]
) -> _Result | None:
    try:
        # An attempt alone may last as long as the alliance's `deadline_ms`.
        async with asyncio.timeout(_TIMEOUT_SECONDS):
            return await channel.call(call, result_type, _TIMEOUT_SECONDS)
    except (UnavailableError, TimeoutError):
        return None


async def _read_bookable_power(channel: RegionChannel) -> dict[int, int]:
    try:
        report = await _call_gateway(channel, ReadCapacity(), CapacityReport)
    except InputError:
        # During an upgrade, the gateway or its leader may not know the call.
        return {}
    routes = report.routes if report else {}
    return {destination: compute_window_power(each) for destination, each in routes.items()}


def _merge_statuses(gateways: list[RegionHealth]) -> list[ReplicaStatus | None]:
    """Return each replica's newest status. A leader of an earlier term is not the leader."""
    statuses = [
        max(filter(None, copies), key=lambda each: (each.term, each.applied_index), default=None)
        for copies in itertools.zip_longest(*(each.replicas for each in gateways))
    ]
    term = max((each.term for each in statuses if each and each.is_leader), default=0)
    return [
        msgspec.structs.replace(each, is_leader=False) if each and each.term < term else each
        for each in statuses
    ]


def _classify_gateway(
    report: _Report, statuses: list[ReplicaStatus | None], has_running_replica: bool
) -> NodeState:
    """Return the state of a gateway that completes a handshake."""
    if report is None:
        return "not answering"
    if isinstance(report, AuthorizationError):
        return "refusing your token"
    missed = [
        each for each, own in zip(statuses, report.replicas, strict=False) if each and not own
    ]
    if has_running_replica and not any(report.replicas):
        return "cut off from its replicas"
    if any(each.is_leader for each in missed):
        return "cut off from its leader"
    # Where most replicas are down, they are the fault.
    if not report.has_lease and 2 * sum(map(bool, statuses)) > len(statuses):
        return "without a lease"
    return "cut off from a follower" if missed else "up"


class RegionReader:
    """Keeps one token's connection to every gateway."""

    def __init__(self, directory: Path, token: str, prober: NodeProber) -> None:
        self._token = token
        self._prober = prober
        self._tracker = ManifestTracker(directory, lambda: None, None)
        self.alliance = self._tracker.alliance
        self._channels: dict[Node, RegionChannel] = {}

    def close(self) -> None:
        while self._channels:
            self._channels.popitem()[1].close()

    def adopt_revision(self) -> None:
        """Switch `alliance` to the newest known revision. Call it between refreshes."""
        if self._tracker.alliance.revision > self.alliance.revision:
            # The revision may move a gateway or revoke its key.
            self.close()
            self.alliance = self._tracker.alliance

    async def read_region(self, region_index: int) -> RegionReading:
        """Raise AuthorizationError if every gateway that responds refuses the token."""
        gateways = self.alliance.list_nodes(Role.GATEWAY, region_index, includes_standby=True)
        replicas = self.alliance.list_possible_leaders(region_index)
        results = await asyncio.gather(*map(self._read_gateway, gateways))
        reports = [report for _, report in results if isinstance(report, RegionHealth)]
        for _, report in results:
            if isinstance(report, AuthorizationError) and not reports:
                raise report
        # A gateway's manifest may be on the other side of a growth or a promotion.
        statuses = (_merge_statuses(reports) + [None] * len(replicas))[: len(replicas)]
        silent_replicas = [node for node, each in zip(replicas, statuses, strict=True) if not each]
        probed_states = await asyncio.gather(*map(self._prober.get_state, silent_replicas))
        running_count = len(replicas) - len(silent_replicas) + probed_states.count("up")
        states: dict[Node, NodeState] = dict.fromkeys(replicas, "up")
        for node, state in zip(silent_replicas, probed_states, strict=True):
            states[node] = "not answering" if state == "up" and any(statuses) else state
        for node, (state, report) in zip(gateways, results, strict=True):
            is_up = state == "up"
            states[node] = (
                _classify_gateway(report, statuses, running_count > 0) if is_up else state
            )
        is_standby_leader = False
        if (standby := self.alliance.find_standby(region_index)) in replicas:
            is_standby_leader = bool(statuses[-1] and statuses[-1].is_leader)
        elif standby is not None:
            states[standby] = await self._prober.get_state(standby)
        voter_count = len(self.alliance.list_voters(region_index))
        has_majority = is_standby_leader or 2 * running_count > voter_count
        view = RegionView(statuses, has_majority, reports, is_standby_leader) if reports else None
        actions = {node.name: x.action for node, x in zip(replicas, statuses, strict=True) if x}
        # Without a majority, the call would occupy one of the operator's few call slots.
        channel = self._find_leader_channel(reports, statuses) if has_majority else None
        if channel is None:
            return RegionReading(view, states, [], {}, actions)
        lines, bookable_kw = await asyncio.gather(
            self._read_lines(channel), _read_bookable_power(channel)
        )
        return RegionReading(view, states, lines, bookable_kw, actions)

    async def _read_lines(self, channel: RegionChannel) -> list[LineStatus]:
        lines = await _call_gateway(channel, _LIST_LINES, LineReport)
        return list(describe_lines(self._tracker.alliance.topology, lines)) if lines else []

    def _find_leader_channel(
        self, reports: list[RegionHealth], statuses: list[ReplicaStatus | None]
    ) -> RegionChannel | None:
        """Return that of a gateway that reaches the leader, if one does."""
        for report in reports:
            pairs = zip(report.replicas, statuses, strict=False)
            if report.has_lease and any(own and each and each.is_leader for own, each in pairs):
                return self._get_channel(self.alliance.get_node(report.gateway_name))
        return None

    def _get_channel(self, gateway: Node) -> RegionChannel:
        if gateway not in self._channels:
            self._channels[gateway] = RegionChannel(
                [gateway], self._tracker, self._token, lambda _shift: None
            )
        return self._channels[gateway]

    async def _read_gateway(self, gateway: Node) -> tuple[NodeState, _Report]:
        channel = self._get_channel(gateway)
        channel.request_manifest()
        task = asyncio.create_task(self._fetch_report(channel))
        state = await self._prober.get_state(gateway)
        if state == "down" and not channel.is_connected and not task.done():
            # The call would delay every refresh by its timeout.
            await cancel_tasks([task])
            return state, None
        return state, await task

    async def _fetch_report(self, channel: RegionChannel) -> _Report:
        try:
            return await _call_gateway(channel, GetStatus(), RegionHealth)
        except AuthorizationError as error:
            return error
