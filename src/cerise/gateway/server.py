"""The gateway process."""

import asyncio
import contextlib
import time
from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from cerise.config.alliance import Alliance
from cerise.gateway.engine import GatewayStep
from cerise.gateway.garbage import FullCollector
from cerise.gateway.http.application import create_application
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.metrics import CallbackCollector
from cerise.gateway.replicas import DESTINATION_COUNT
from cerise.gateway.services import GatewayServices
from cerise.gateway.site_connection import SiteConnection
from cerise.runtime.context import NodeContext
from cerise.transport.batch.openssl import Context, create_server_context
from cerise.transport.batch.server import BatchTlsServer
from cerise.transport.engine.engine import Engine
from cerise.transport.engine.metrics import EngineCollector
from cerise.transport.tls_server import TlsServer

_LEADER_CHECK_SECONDS = 0.25
_GARBAGE_CHECK_SECONDS = 5.0
_TOKEN_CHECK_SECONDS = 1.0
_TOKEN_CHECKS_PER_SLICE = 250
_GOAWAY_SECONDS = 5.0
_MIN_GOAWAYS_PER_SECOND = 250.0
# How long a connection is served after its GOAWAY. It covers one failed attempt of the client.
_GRACE_SECONDS = 2.0
# With _DRAIN_SECONDS, this stays below the process's STOP_TIMEOUT_SECONDS.
_RELEASE_SECONDS = _GOAWAY_SECONDS + _GRACE_SECONDS + 0.5
_RELEASE_STEP_SECONDS = 0.01
# An HTTP connection without a request for this long is idle, and closes without an announcement.
_HTTP_GRACE_SECONDS = 1.0
# How long a stopping gateway waits for the answers to its unanswered requests.
_DRAIN_SECONDS = 0.5


class Gateway:
    """The listeners and timers around GatewayServices."""

    def __init__(self, context: NodeContext) -> None:
        # An error of the engine, which stops the process.
        self.failure: Exception | None = None
        self._engine = Engine(DESTINATION_COUNT, self._handle_failure)
        self._services = services = GatewayServices(context, self._engine)
        self._connections: set[SiteConnection] = set()

        def create_tls_context() -> Context:
            directory = context.directory
            return create_server_context(directory.certificate_path, directory.key_path)

        site_server = BatchTlsServer(
            context.listen_host,
            context.node.port,
            create_tls_context(),
            lambda stream: SiteConnection(services, self._connections, stream),
        )
        self._step = GatewayStep(
            self._engine,
            services.dispatcher,
            site_server,
            context.lease_expiry,
            services.deliver_revocations,
        )
        context.tls.reload_handlers.append(
            lambda: site_server.set_tls_context(create_tls_context())
        )
        self._rounds = RoundEndpoints(context)
        self._application = create_application(services, self._rounds)
        self._http_server = http_server = TlsServer(
            context.listen_host,
            context.node.http_port,
            context.tls.public_server,
            self._application.create_connection,
        )
        self._servers = [site_server, http_server]
        context.registry.register(CallbackCollector(self._collect_metrics))
        context.registry.register(EngineCollector(self._engine))
        context.on_token_change(self._apply_token_revocations)
        context.set_readiness(lambda: services.replicas.has_leader)
        context.set_status(
            lambda: {
                "site_connection_count": services.site_connection_count,
                "epoch": services.replicas.epoch,
                "has_lease": context.has_lease,
            }
        )

    async def check_leader(self) -> None:
        """Drop a leader that is silent or not reading, until cancelled."""
        while True:
            await asyncio.sleep(_LEADER_CHECK_SECONDS)
            self._services.replicas.check_leader(time.monotonic())

    async def sample_counts(self) -> None:
        """Keep the recent response counts for health reports, until cancelled."""
        while True:
            self._services.sample_counts()
            await asyncio.sleep(1.0)

    async def collect_garbage(self) -> None:
        """Run the full collections that are due, until cancelled."""
        with contextlib.closing(FullCollector()) as collector:
            while True:
                await asyncio.sleep(_GARBAGE_CHECK_SECONDS)
                collector.collect_if_due(sum(len(server.streams) for server in self._servers))

    async def check_tokens(self) -> None:
        """Close connections whose token has expired, until cancelled."""
        while True:
            await asyncio.sleep(_TOKEN_CHECK_SECONDS)
            connections = list(self._connections)
            for start in range(0, len(connections), _TOKEN_CHECKS_PER_SLICE):
                now = self._services.replicas.clock.get_time_seconds()
                for connection in connections[start : start + _TOKEN_CHECKS_PER_SLICE]:
                    if not connection.token_start_seconds <= now < connection.token_expiry_seconds:
                        connection.check_token()
                        await asyncio.sleep(0)
                await asyncio.sleep(0)

    async def stop(self) -> None:
        """Move the clients away, answer what was admitted, and close everything."""
        for server in self._servers:
            server.stop_accepting()
        await asyncio.gather(self._release_connections(), self._release_http_connections())
        self._step.stop_reading()
        for server in self._servers:
            server.stop_reading()
        deadline = time.monotonic() + _DRAIN_SECONDS
        while self._services.dispatcher.in_flight_count and time.monotonic() < deadline:
            await asyncio.sleep(_RELEASE_STEP_SECONDS)
        self._services.dispatcher.deliver_outputs()
        self._engine.unbind_stages()
        for server in self._servers:
            server.close()
        self._services.replicas.close()
        self._engine.close()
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
                for connection in self._connections.intersection(expired):
                    connection.close_if_idle()
            await asyncio.sleep(_RELEASE_STEP_SECONDS)

    async def _release_http_connections(self) -> None:
        """Announce the close in each connection's next response, so that no request is lost."""
        self._application.keeps_alive = False
        deadline = time.monotonic() + _HTTP_GRACE_SECONDS
        while self._http_server.streams and time.monotonic() < deadline:
            await asyncio.sleep(_RELEASE_STEP_SECONDS)

    def _apply_token_revocations(self, _alliance: Alliance) -> None:
        """Check every token now, because `cerise token revoke` reports success after this call."""
        for connection in list(self._connections):
            connection.check_token()
        # The command does not wait for a gateway without a lease, so a request that waits here
        # may have been sent after its token was revoked.
        if not self._services.replicas.check_lease():
            self._services.dispatcher.expire_requests(time.monotonic())

    def _handle_failure(self, error: Exception) -> None:
        self.failure = error
        self._services.context.stop_event.set()

    def _collect_metrics(self) -> Iterator[Metric]:
        services = self._services
        dispatcher, window = services.dispatcher, services.dispatcher.window
        yield from dispatcher.statistics.collect_metrics()
        unauthenticated_count = sum(len(server.accept_times) for server in self._servers)
        for name, description, value in (
            ("has_leader", "1 while the region's leader is known.", services.replicas.has_leader),
            ("has_lease", "1 while it may accept tokens.", services.context.has_lease),
            ("site_connections", "Binary connections of sites.", services.site_connection_count),
            ("unauthenticated_connections", "Connections without a token.", unauthenticated_count),
            ("in_flight_requests", "Admitted and unanswered requests.", dispatcher.in_flight_count),
            ("admission_limit", "The limit of requests in flight.", dispatcher.admission_limit),
            ("socket_delay_seconds", "The wait before a read.", window.socket_delay_seconds),
            ("usual_latency_seconds", "Latency without a queue.", window.usual_latency_seconds),
            (
                "unacknowledged_revocations",
                "Revoked shifts whose site has not acknowledged.",
                services.revocations.revocation_count,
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
    checks = gateway.check_leader(), gateway.check_tokens(), gateway.collect_garbage()
    tasks = list(map(asyncio.create_task, (*checks, gateway.sample_counts())))
    try:
        await context.stop_event.wait()
    finally:
        for task in tasks:
            task.cancel()
        await gateway.stop()
    if gateway.failure is not None:
        raise gateway.failure
