"""Connections to the aggregators: the transport's call table over the simulated network."""

import asyncio
from typing import TYPE_CHECKING, Any

from cerise.errors import CeriseError
from cerise.identity.tls import PeerIdentity
from cerise.transport import Limits
from cerise.transport.calls import CallTable
from cerise.transport.frames import CALL_KIND
from cerise.transport.liveness import KEEPALIVE_INTERVAL_SECONDS
from tests.rounds.simulation.event_loop import SimulatedLoop

if TYPE_CHECKING:
    from tests.rounds.simulation.alliance import SimulatedAlliance
    from tests.rounds.simulation.nodes import SimulatedAggregator

# The call number and the method precede a request or a result.
CALL_HEADER_SIZE = 9
# TCP repairs most lost packets. This share of them silences the connection for good.
_FATAL_LOSS_FRACTION = 0.1
_IDLE_TIMEOUT_SECONDS = Limits().idle_timeout_seconds


class SimulatedConnection:
    """Frames can be delayed, reordered and repeated. After a lost one, the connection is silent."""

    def __init__(
        self,
        alliance: "SimulatedAlliance",
        client_loop: SimulatedLoop,
        server: "SimulatedAggregator",
    ) -> None:
        self._alliance = alliance
        self._client_loop = client_loop
        self._client = client_loop.machine
        self._server = server
        self._client_calls = CallTable(self._send_call, server.node.name)
        self._server_calls = CallTable(self._send_reply, self._client.name)
        self.peer: PeerIdentity = alliance.identity_by_name[self._client.name]
        self.is_closed = self._is_silent = False

    def check_protocol(self) -> None:
        """Every simulated node runs this release."""

    @property
    def is_reset(self) -> bool:
        """Whether the aggregator has restarted since the connection opened."""
        return self._server.node.application is not self._server

    @property
    def is_responsive(self) -> bool:
        """Whether keepalive frames arrive."""
        node, network = self._server.node, self._alliance.simulation.network
        return (
            node.is_running
            and not (node.is_paused or self._is_silent or self.is_reset)
            and network.is_reachable(self._client.name, node.name)
            and network.is_reachable(node.name, self._client.name)
        )

    async def call(self, method: int, request: bytes, timeout_seconds: float) -> bytes:
        return await self._client_calls.call(method, (request,), timeout_seconds)

    def close(self, reason: str) -> None:
        self.is_closed = True
        self._client_calls.fail_calls(reason)

    def _send_call(self, kind: int, *parts: bytes) -> bool:
        if self.is_closed or not self._client.is_running:
            return False
        self._transmit_frame(self._client, self._server.node, kind, b"".join(parts))
        return True

    def _send_reply(self, kind: int, *parts: bytes) -> bool:
        if self._server.node.is_running and not self.is_reset:
            self._transmit_frame(self._server.node, self._client, kind, b"".join(parts))
        return True

    def _transmit_frame(self, source: Any, destination: Any, kind: int, payload: bytes) -> None:
        simulation = self._alliance.simulation
        network, draw = simulation.network, simulation.random.random
        self._alliance.record_frame(source.name, kind, payload)
        if (
            not network.is_reachable(source.name, destination.name)
            or draw() < _FATAL_LOSS_FRACTION * network.loss_probability
        ):
            self._is_silent = True
        if self._is_silent:
            return
        for _ in range(1 + (draw() < network.duplicate_probability)):
            delay_seconds = network.remote_latency_seconds * (1 + 0.1 * draw())
            if draw() < network.delay_probability:
                delay_seconds += 5 * network.max_delay_seconds * draw() ** 2
            simulation.call_later(delay_seconds, self._receive_frame, kind, payload)

    def _receive_frame(self, kind: int, payload: bytes) -> None:
        if kind != CALL_KIND:
            self._client_loop.call_soon(self._client_calls.handle_reply, kind, payload)
        elif not self.is_reset:
            self._server.loop.call_soon(self._server_calls.handle_call, payload, self._answer_call)

    async def _answer_call(self, _method: int, request: bytes) -> bytes:
        try:
            return await self._alliance.adversary.answer_call(self._server, self, request)
        except CeriseError:
            raise
        except Exception as error:
            self._server.loop.report_failure(error)
            raise


class SimulatedLink:
    """Replaces `Link`. `host` is the name of an aggregator."""

    def __init__(
        self,
        alliance: "SimulatedAlliance",
        host: str,
        port: int,
        peer: PeerIdentity,
        _get_tls_context: object,
    ) -> None:
        self.host, self.port, self.peer = host, port, peer
        self.last_error = "not connected"
        self._alliance = alliance
        self._node = alliance.group.nodes[peer.index]
        self._loop: Any = asyncio.get_running_loop()
        self._connection: SimulatedConnection | None = None
        self._silent_seconds = 0.0
        self._timer = self._loop.call_soon(self._maintain_connection)
        alliance.link_by_names[self._loop.machine.name, host] = self

    @property
    def connection(self) -> SimulatedConnection | None:
        connection = self._connection
        return None if connection is None or connection.is_closed else connection

    @property
    def is_connected(self) -> bool:
        return self.connection is not None

    def reset_connection(self) -> None:
        if self._connection is not None:
            self._connection.close("reset by the peer")

    def close(self) -> None:
        self._timer.cancel()
        self.reset_connection()

    def _maintain_connection(self) -> None:
        self._timer = self._loop.call_later(KEEPALIVE_INTERVAL_SECONDS, self._maintain_connection)
        connection = self.connection
        if connection is None:
            if self._node.is_running:
                candidate = SimulatedConnection(self._alliance, self._loop, self._node.application)
                self._connection = candidate if candidate.is_responsive else None
            self._silent_seconds = 0.0
        elif connection.is_responsive:
            self._silent_seconds = 0.0
        else:
            self._silent_seconds += KEEPALIVE_INTERVAL_SECONDS
            if connection.is_reset or self._silent_seconds >= _IDLE_TIMEOUT_SECONDS:
                connection.close("the peer is silent or has restarted")
