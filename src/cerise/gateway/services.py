"""The state that all of a gateway's client connections share."""

import asyncio
import math
import time
from collections import Counter, defaultdict, deque

import msgspec

from cerise.config.alliance import Alliance, Node
from cerise.errors import UnavailableError
from cerise.gateway import authorization
from cerise.gateway.call_slots import CallSlots
from cerise.gateway.capacity import CapacityCopy
from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.replicas import ReplicaGroup
from cerise.gateway.revocations import RevocationRegistry
from cerise.gateway.sink_names import SinkNameFetcher
from cerise.identity.principal import Principal, TokenRole
from cerise.identity.tokens import TokenTimeError, TokenVerifier
from cerise.protocol.capacity import ReadCapacity
from cerise.protocol.control import (
    Change,
    ControlCall,
    GetStatus,
    LimitSetting,
    LineReport,
    ListLines,
    ListSinkNames,
    ListSinks,
    ReadSchedule,
)
from cerise.protocol.health import EarlierCounts, RegionHealth
from cerise.protocol.listings import is_listing_start
from cerise.protocol.shifts import ShiftCodec
from cerise.runtime.context import NodeContext
from cerise.transport.engine.engine import Engine
from cerise.transport.scheduler import CallerScheduler

# A lone revocation is delivered at once, and a backlog at each tick. Further ones share one return
# to Python in each interval.
_REVOCATION_TICK_SECONDS = 0.005
_REVOCATION_INTERVAL_SECONDS = 0.025
_COUNT_SAMPLE_COUNT = 15


def identify_caller(principal: Principal) -> tuple[int, TokenRole, int]:
    """Return the key under which the holders of tokens share the gateway's time."""
    return principal.operator_index, principal.role, principal.site_index


def format_gateway_url(gateway: Node) -> str:
    """Return the base URL of the gateway's HTTPS API."""
    host = f"[{gateway.host}]" if ":" in gateway.host else gateway.host
    return f"https://{host}:{gateway.http_port}"


class GatewayServices:
    """Authentication, the request path and control-room calls."""

    def __init__(self, context: NodeContext, engine: Engine) -> None:
        self.context = context
        topology = context.alliance.topology
        self.region_index = context.node.region_index
        self.region_name = topology.regions[self.region_index].name
        self.codec = ShiftCodec(topology)
        context.on_alliance_change(self._update_alliance)
        self.dispatcher = Dispatcher(
            self.region_index, topology.reservations.deadline_ms / 1000, engine.frames
        )
        self.dispatcher.set_gateway_count(topology.regions[self.region_index].gateway_count)
        self.revocations = RevocationRegistry(self._request_revocation_tick)
        self.replicas = ReplicaGroup(context, engine, self.dispatcher, self.revocations)
        self.capacity = CapacityCopy(self.replicas.call_leader, lambda: self.codec.topology)
        self.sink_names = SinkNameFetcher(self.codec.sinks, self.replicas)
        # It follows a submission from Python.
        self.request_step = engine.request_pass
        self.verifier = TokenVerifier(context.alliance, self.replicas.clock.get_time_seconds)
        context.on_token_change(self.verifier.update_alliance)
        # For the reads of the binary protocol that the kernel does not take.
        self.scheduler = CallerScheduler()
        self.site_connection_count = 0
        # The open streams of fleets' connections, by operator index.
        self.stream_counts: Counter[int] = Counter()
        # Closed binary connections by FailureCode.
        self.failure_counts: Counter[str] = Counter()
        # By monotonic time, oldest first.
        self._count_samples: deque[tuple[float, EarlierCounts]] = deque(maxlen=_COUNT_SAMPLE_COUNT)
        # GetStatus has its own slots, because it must succeed in an outage, in which the calls that
        # await a leader fill the others.
        self._call_slots: dict[tuple[int, TokenRole, bool], CallSlots] = defaultdict(CallSlots)

    def authenticate_token(self, token: bytes, may_be_fleet: bool = False) -> Principal:
        """Return the principal of `token`, or raise AuthorizationError or UnavailableError."""
        verify = self.verifier.verify_claims if may_be_fleet else self.verifier.verify
        try:
            return verify(token.decode("latin-1").strip())
        except TokenTimeError:
            if self.replicas.clock.is_known:
                raise
            raise UnavailableError(
                "the token has expired or is not valid yet by this gateway's clock, which no "
                "replica has confirmed; retry later"
            ) from None

    def require_lease(self) -> None:
        """Raise UnavailableError if the gateway may lack the revocation of a token."""
        if not self.replicas.check_lease():
            raise UnavailableError(
                f"{self.context.node.name} has no lease: most replicas of region "
                f"{self.region_name} have not confirmed its list of revoked tokens; use another "
                "gateway, or retry later"
            )

    async def execute_call(self, principal: Principal, call: ControlCall | ReadCapacity) -> bytes:
        """Authorize `call` and return its result in MessagePack."""
        if not isinstance(call, GetStatus):
            self.require_lease()
        if isinstance(call, ReadCapacity):
            # It needs no slot, because it adds no work for the leader.
            snapshot = await self.capacity.get_snapshot()
            return msgspec.msgpack.encode(snapshot.create_report(principal, call))
        key = principal.operator_index, principal.role, isinstance(call, GetStatus)
        slots = self._call_slots[key]
        await slots.acquire_slot(principal, is_listing_start(call))

        def finish_call(task: asyncio.Task[bytes]) -> None:
            slots.release_slot(principal)
            if not task.cancelled():
                task.exception()

        # The leader works on a call even if its caller disconnects, so it keeps its slot.
        task = asyncio.create_task(self._forward_call(principal, call, slots))
        task.add_done_callback(finish_call)
        return await asyncio.shield(task)

    def deliver_revocations(self) -> None:
        """Continue a step: take the kernels' revocations, and run the registry's tick if due."""
        self.replicas.check_lease()
        state, now = self.dispatcher.state, time.monotonic()
        if now >= state.revocation_time:
            self.revocations.handle_tick()
            is_busy = self.revocations.is_busy
            state.revocation_time = now + _REVOCATION_TICK_SECONDS if is_busy else math.inf
            state.min_revocation_time = now + _REVOCATION_INTERVAL_SECONDS

    def _request_revocation_tick(self) -> None:
        state, due_time = self.dispatcher.state, time.monotonic() + _REVOCATION_TICK_SECONDS
        state.revocation_time = min(state.revocation_time, due_time)
        self.request_step()

    def _update_alliance(self, alliance: Alliance) -> None:
        self.codec = ShiftCodec(alliance.topology, self.codec.sinks)
        region = alliance.topology.regions[self.region_index]
        self.dispatcher.set_gateway_count(region.gateway_count)

    async def _forward_call(
        self, principal: Principal, call: ControlCall, slots: CallSlots
    ) -> bytes:
        topology = self.context.alliance.topology
        if isinstance(call, GetStatus):
            authorization.require_staff_role(principal)
            return msgspec.msgpack.encode(await self._fetch_health())
        if isinstance(call, ListLines):
            include_sites = call.include_sites and authorization.may_see_sites(principal)
            call = msgspec.structs.replace(call, include_sites=include_sites)
            report = msgspec.msgpack.decode(await self.replicas.call_leader(call), type=LineReport)
            directions = [
                authorization.redact_report(principal, topology, direction)
                for direction in report.directions
            ]
            return msgspec.msgpack.encode(msgspec.structs.replace(report, directions=directions))
        if isinstance(call, LimitSetting) and call.caller_time_ms == 0:
            call = msgspec.structs.replace(call, caller_time_ms=time.time_ns() // 1_000_000)
        if isinstance(call, Change):
            call = authorization.authorize_change(principal, topology, call)
            region_count = max(call.region_count, len(topology.regions))
            call = msgspec.structs.replace(call, region_count=region_count)
        elif isinstance(call, ListSinks):
            include_sites = authorization.may_see_sites(principal)
            call = msgspec.structs.replace(
                call, caller_index=principal.operator_index, include_sites=include_sites
            )
        elif not isinstance(call, ReadSchedule | ListSinkNames):
            shift_filter = authorization.restrict_filter(principal, topology, call.filter)
            call = msgspec.structs.replace(call, filter=shift_filter)
        if is_listing_start(call):
            # The leader would take a repetition for a new call, whose caller still waits.
            return await self.replicas.call_leader(call, slots.has_waiters)
        return await self.replicas.call_leader(call)

    def sample_counts(self) -> None:
        """Call it once a second."""
        statistics = self.dispatcher.statistics
        counts = EarlierCounts(
            0,
            statistics.get_response_counts(),
            statistics.shed_count,
            statistics.get_reason_counts(),
        )
        self._count_samples.append((time.monotonic(), counts))

    def _get_earlier_counts(self) -> EarlierCounts | None:
        if not self._count_samples:
            return None
        sample_time, counts = self._count_samples[0]
        age_ms = round(1000 * (time.monotonic() - sample_time))
        return msgspec.structs.replace(counts, age_ms=age_ms)

    async def _fetch_health(self) -> RegionHealth:
        statistics = self.dispatcher.statistics
        return RegionHealth(
            await self.replicas.fetch_statuses(),
            self.context.node.name,
            self.site_connection_count,
            statistics.get_response_counts(),
            statistics.shed_count,
            statistics.latency_counts,
            statistics.get_reason_counts(),
            self.replicas.check_lease(),
            self._get_earlier_counts(),
        )
