"""The gateway process."""

import asyncio
import time
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from cerise.config.alliance import Alliance
from cerise.gateway.dispatcher import TICK_SECONDS
from cerise.gateway.http.application import create_application
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.metrics import CallbackCollector
from cerise.gateway.services import GatewayServices
from cerise.gateway.site_connection import SiteConnection
from cerise.runtime.context import NodeContext
from cerise.transport.tls_server import TlsServer

# The loop's timer resolution. On a busy gateway the next read flushes a held batch sooner.
_FLUSH_DELAY_SECONDS = 0.001
_TOKEN_CHECK_SECONDS = 1.0
_TOKEN_CHECKS_PER_SLICE = 200
_GOAWAY_SECONDS = 5.0
_MIN_GOAWAYS_PER_SECOND = 250.0
# How long a connection is served after its GOAWAY. It covers one failed attempt of the client.
_GRACE_SECONDS = 2.0
# With _DRAIN_SECONDS, this stays below the process's STOP_TIMEOUT_SECONDS.
_RELEASE_SECONDS = _GOAWAY_SECONDS + _GRACE_SECONDS + 0.5
_RELEASE_STEP_SECONDS = 0.01
# How long a stopping gateway waits for the answers to its unanswered requests.
_DRAIN_SECONDS = 0.5


class Gateway:
    """The listeners and timers around GatewayServices."""

    def __init__(self, context: NodeContext) -> None:
        self._services = services = GatewayServices(context)
        self._connections: set[SiteConnection] = set()
        site_server = TlsServer(
            context.listen_host,
            context.node.port,
            context.tls.public_server,
            lambda stream: SiteConnection(services, self._connections, stream),
            self._flush_requests,
        )
        self._rounds = RoundEndpoints(context)
        http_server = TlsServer(
            context.listen_host,
            context.node.http_port,
            context.tls.public_server,
            create_application(services, self._rounds).create_connection,
            self._flush_requests,
        )
        self._servers = [site_server, http_server]
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(TICK_SECONDS, self._handle_tick)
        self._flush_timer: asyncio.TimerHandle | None = None
        context.registry.register(CallbackCollector(self._collect_metrics))
        context.on_alliance_change(self._apply_token_revocations)
        context.set_readiness(lambda: services.replicas.has_leader)
        context.set_status(lambda: {"site_connection_count": services.site_connection_count})

    async def check_tokens(self) -> None:
        """Close connections whose token has expired, until cancelled."""
        while True:
            await asyncio.sleep(_TOKEN_CHECK_SECONDS)
            for index, connection in enumerate(list(self._connections), start=1):
                connection.check_token()
                if index % _TOKEN_CHECKS_PER_SLICE == 0:
                    await asyncio.sleep(0)

    async def stop(self) -> None:
        """Move the clients away, answer what was admitted, and close everything."""
        for server in self._servers:
            server.stop_accepting()
        await self._release_connections()
        for server in self._servers:
            server.stop_reading()
        deadline = time.monotonic() + _DRAIN_SECONDS
        while self._services.dispatcher.admission.in_flight_count and time.monotonic() < deadline:
            await asyncio.sleep(TICK_SECONDS)
        self._timer.cancel()
        for server in self._servers:
            server.close()
        self._services.replicas.close()
        self._rounds.close()

    async def _release_connections(self) -> None:
        """Send GOAWAY slowly enough for the other gateways' handshakes, then close the rest.

        A client that obeys it sends here until its next connection is ready, so no request waits
        for a handshake (journal/rolling-restart.md).
        """
        connections = list(self._connections)
        rate = max(_MIN_GOAWAYS_PER_SECOND, len(connections) / _GOAWAY_SECONDS)
        start_time = time.monotonic()
        notified_count = 0
        while self._connections and (elapsed := time.monotonic() - start_time) < _RELEASE_SECONDS:
            due_count = 1 + int(elapsed * rate)
            for connection in connections[notified_count:due_count]:
                connection.send_goaway()
            notified_count = due_count
            if elapsed > _GRACE_SECONDS:
                expired = connections[: 1 + int((elapsed - _GRACE_SECONDS) * rate)]
                busy_sender_ids = self._services.dispatcher.find_busy_senders()
                for connection in self._connections.intersection(expired):
                    connection.close_if_idle(busy_sender_ids)
            await asyncio.sleep(_RELEASE_STEP_SECONDS)

    def _apply_token_revocations(self, _alliance: Alliance) -> None:
        """Check every token now, because `cerise token revoke` reports success after this call."""
        for connection in list(self._connections):
            connection.check_token()

    def _flush_requests(self) -> None:
        is_flushed = self._services.dispatcher.flush_if_due(time.monotonic())
        if is_flushed and self._flush_timer is not None:
            self._flush_timer.cancel()
            self._flush_timer = None
        elif not is_flushed and self._flush_timer is None:
            self._flush_timer = self._loop.call_later(
                _FLUSH_DELAY_SECONDS, self._flush_held_requests
            )

    def _flush_held_requests(self) -> None:
        self._flush_timer = None
        self._flush_requests()

    def _handle_tick(self) -> None:
        self._timer = self._loop.call_later(TICK_SECONDS, self._handle_tick)
        now = time.monotonic()
        self._services.replicas.check_leader(now)
        self._services.dispatcher.handle_tick(now)

    def _collect_metrics(self) -> Iterator[Metric]:
        services = self._services
        admission = services.dispatcher.admission
        yield from services.dispatcher.statistics.collect_metrics()
        unauthenticated_count = sum(len(server.accept_times) for server in self._servers)
        for name, description, value in (
            ("has_leader", "1 while the region's leader is known.", services.replicas.has_leader),
            ("site_connections", "Binary connections of sites.", services.site_connection_count),
            ("unauthenticated_connections", "Connections without a token.", unauthenticated_count),
            ("in_flight_requests", "Admitted and unanswered requests.", admission.in_flight_count),
            ("admission_limit", "In-flight requests above which some are shed.", admission.limit),
            (
                "unacknowledged_revocations",
                "Revoked shifts whose site has not acknowledged.",
                services.revocations.count_revocations(),
            ),
        ):
            yield GaugeMetricFamily(f"cerise_gateway_{name}", description, float(value))
        failures = CounterMetricFamily(
            "cerise_gateway_failed_connections", "Connections closed for an error.", labels=["code"]
        )
        for code, count in services.failure_counts.items():
            failures.add_metric([code], count)
        failures.add_metric(["slow_reader"], sum(each.slow_reader_count for each in self._servers))
        yield failures


async def run_gateway(context: NodeContext) -> None:
    """Serve sites until `context.stop_event` is set."""
    gateway = Gateway(context)
    token_task = asyncio.create_task(gateway.check_tokens())
    try:
        await context.stop_event.wait()
    finally:
        token_task.cancel()
        await gateway.stop()
