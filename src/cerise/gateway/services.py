"""The state that all of a gateway's client connections share."""

from collections import Counter

import msgspec

from cerise.config.alliance import Alliance, Node
from cerise.errors import UnavailableError
from cerise.gateway import authorization
from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.replicas import ReplicaGroup
from cerise.gateway.revocations import RevocationRegistry
from cerise.identity.principal import Principal, TokenRole
from cerise.identity.tokens import TokenVerifier
from cerise.protocol.control import Change, ControlCall, GetStatus, LineReport, ListLines
from cerise.protocol.health import RegionHealth
from cerise.protocol.shifts import ShiftCodec
from cerise.runtime.context import NodeContext

# For each operator and token role, so that an operator's sites cannot block its control room.
MAX_CONCURRENT_CALL_COUNT = 8


def format_gateway_url(gateway: Node) -> str:
    """Return the base URL of the gateway's HTTPS API."""
    host = f"[{gateway.host}]" if ":" in gateway.host else gateway.host
    return f"https://{host}:{gateway.http_port}"


class GatewayServices:
    """Authentication, the request path and control-room calls."""

    def __init__(self, context: NodeContext) -> None:
        self.context = context
        topology = context.alliance.topology
        self.region_index = context.node.region_index
        self.region_name = topology.regions[self.region_index].name
        self.verifier = TokenVerifier(context.alliance)
        self.codec = ShiftCodec(topology)
        context.on_alliance_change(self._update_alliance)
        self.dispatcher = Dispatcher(self.region_index, topology.reservations.deadline_ms / 1000)
        self.dispatcher.set_gateway_count(topology.regions[self.region_index].gateway_count)
        self.revocations = RevocationRegistry()
        self.replicas = ReplicaGroup(context, self.dispatcher, self.revocations)
        self.site_connection_count = 0
        # Closed binary connections by FailureCode.
        self.failure_counts: Counter[str] = Counter()
        self._call_counts: Counter[tuple[int, TokenRole]] = Counter()

    def authenticate_token(self, token: bytes) -> Principal:
        """Return the principal of `token`, or raise AuthorizationError."""
        return self.verifier.verify(token.decode("latin-1").strip())

    async def execute_call(self, principal: Principal, call: ControlCall) -> bytes:
        """Authorize `call` and return its result in MessagePack."""
        caller = (principal.operator_index, principal.role)
        if self._call_counts[caller] >= MAX_CONCURRENT_CALL_COUNT:
            raise UnavailableError(
                f"this operator has {MAX_CONCURRENT_CALL_COUNT} calls in progress; retry later"
            )
        self._call_counts[caller] += 1
        try:
            return await self._forward_call(principal, call)
        finally:
            self._call_counts[caller] -= 1

    def _update_alliance(self, alliance: Alliance) -> None:
        self.verifier.update_alliance(alliance)
        self.codec = ShiftCodec(alliance.topology)
        self.dispatcher.set_gateway_count(
            alliance.topology.regions[self.region_index].gateway_count
        )

    async def _forward_call(self, principal: Principal, call: ControlCall) -> bytes:
        topology = self.context.alliance.topology
        if isinstance(call, GetStatus):
            authorization.require_staff_role(principal)
            return msgspec.msgpack.encode(await self._fetch_health())
        if isinstance(call, ListLines):
            report = msgspec.msgpack.decode(await self.replicas.call_leader(call), type=LineReport)
            directions = [
                authorization.redact_report(principal, topology, direction)
                for direction in report.directions
            ]
            return msgspec.msgpack.encode(msgspec.structs.replace(report, directions=directions))
        if isinstance(call, Change):
            call = authorization.authorize_change(principal, topology, call)
        else:
            shift_filter = authorization.restrict_filter(principal, topology, call.filter)
            call = msgspec.structs.replace(call, filter=shift_filter)
        return await self.replicas.call_leader(call)

    async def _fetch_health(self) -> RegionHealth:
        statistics = self.dispatcher.statistics
        return RegionHealth(
            await self.replicas.fetch_statuses(),
            self.context.node.name,
            self.site_connection_count,
            statistics.get_answer_counts(),
            statistics.shed_count,
            statistics.latency_counts,
        )
