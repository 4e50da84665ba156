"""The gateway process."""

import asyncio
import math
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
from cerise.transport.batch.openssl import Context, create_server_context
from cerise.transport.batch.server import BatchTlsServer
from cerise.transport.tls_server import TlsServer

# The leader pays for every frame, so small batches are spaced. A lone request leaves at once.
# The interval grows with the region's gateways, which bounds their frames per second together.
_FLUSH_INTERVAL_SECONDS_PER_GATEWAY = 0.00025
_MIN_FLUSH_INTERVAL_SECONDS = 0.0005
_MAX_FLUSH_INTERVAL_SECONDS = 0.004
# A batch that holds this many requests for each second of the interval does not wait.
_FULL_BATCH_RATE = 100_000
# The resolution of the loop's timers. A shorter wait blocks the loop instead.
_MIN_TIMER_SECONDS = 0.001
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
        self._services = services = GatewayServices(
            context, self._request_tick, self._request_flush
        )
        self._connections: set[SiteConnection] = set()

        def create_tls_context() -> Context:
            directory = context.directory
            return create_server_context(directory.certificate_path, directory.key_path)

        site_server = BatchTlsServer(
            context.listen_host,
            context.node.port,
            create_tls_context(),
            lambda stream: SiteConnection(services, self._connections, stream),
            services.dispatcher.submit_segments,
            self._flush_requests,
            services.dispatcher.window.record_socket_delay,
        )
        services.dispatcher.write_segments = site_server.write_segments
        context.tls.reload_handlers.append(
            lambda: site_server.set_tls_context(create_tls_context())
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
        self._has_flush_timer = False
        self._tick_time = math.inf
        self._flush_time = float("-inf")
        self._set_flush_interval(context.alliance)
        context.on_alliance_change(self._set_flush_interval)
        context.registry.register(CallbackCollector(self._collect_metrics))
        context.on_alliance_change(self._apply_token_revocations)
        context.set_readiness(lambda: services.replicas.has_leader)
        context.set_status(
            lambda: {
                "site_connection_count": services.site_connection_count,
                "epoch": services.replicas.epoch,
                "has_lease": context.has_lease,
            }
        )

    async def check_tokens(self) -> None:
        """Close connections whose token has expired, and check the leader, until cancelled."""
        while True:
            await asyncio.sleep(_TOKEN_CHECK_SECONDS)
            self._services.replicas.check_leader(time.monotonic())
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
        while self._services.dispatcher.in_flight_count and time.monotonic() < deadline:
            await asyncio.sleep(TICK_SECONDS)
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
                for connection in self._connections.intersection(expired):
                    connection.close_if_idle()
            await asyncio.sleep(_RELEASE_STEP_SECONDS)

    def _apply_token_revocations(self, _alliance: Alliance) -> None:
        """Check every token now, because `cerise token revoke` reports success after this call."""
        for connection in list(self._connections):
            connection.check_token()
        # The command does not wait for a gateway without a lease, so a request that waits here
        # may have been sent after its token was revoked.
        if not self._services.replicas.check_lease():
            self._services.dispatcher.expire_requests(time.monotonic())

    def _set_flush_interval(self, alliance: Alliance) -> None:
        gateway_count = alliance.topology.regions[self._services.region_index].gateway_count
        seconds = max(
            gateway_count * _FLUSH_INTERVAL_SECONDS_PER_GATEWAY, _MIN_FLUSH_INTERVAL_SECONDS
        )
        self._flush_interval_seconds = min(seconds, _MAX_FLUSH_INTERVAL_SECONDS)

    def _flush_requests(self) -> None:
        """Forward what a group of reads has queued, unless it is little and the last was recent."""
        dispatcher = self._services.dispatcher
        if not dispatcher.queued_count:
            return
        # After a pause of the process, a read can precede the timers.
        self._services.replicas.check_lease()
        if self._tick_time == math.inf:
            self._request_tick()
        interval_seconds = self._flush_interval_seconds
        is_small = dispatcher.queued_count < interval_seconds * _FULL_BATCH_RATE
        if interval_seconds < _MIN_TIMER_SECONDS:
            dispatcher.flush_requests()
            # What arrives during the sleep shares one wake-up. Handshakes need that time more.
            if is_small and not self._servers[0].accept_times:
                time.sleep(interval_seconds)
        elif not is_small or time.monotonic() - self._flush_time >= interval_seconds:
            self._flush_time = time.monotonic()
            dispatcher.flush_requests()
        else:
            self._request_flush()

    def _request_flush(self) -> None:
        if not self._has_flush_timer:
            self._has_flush_timer = True
            self._loop.call_later(_MIN_TIMER_SECONDS, self._flush_held_requests)

    def _flush_held_requests(self) -> None:
        self._has_flush_timer = False
        self._flush_requests()

    def _request_tick(self) -> None:
        """Set the timer for the next work of the dispatcher or the revocation registry."""
        services, now = self._services, time.monotonic()
        due_time = now if services.revocations.is_busy else services.dispatcher.get_tick_time(now)
        tick_time = max(due_time, now + TICK_SECONDS)
        if tick_time < self._tick_time:
            self._tick_time = tick_time
            self._loop.call_later(tick_time - now, self._handle_tick, tick_time)

    def _handle_tick(self, tick_time: float) -> None:
        if tick_time != self._tick_time:
            return
        # The loop's timers can be 1 ms early.
        services, now = self._services, max(tick_time, time.monotonic())
        self._tick_time = math.inf
        services.replicas.check_leader(now)
        services.dispatcher.handle_tick(now)
        services.revocations.handle_tick()
        self._request_tick()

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
            ("admission_limit", "In-flight requests above which some are shed.", window.limit),
            ("socket_delay_seconds", "The wait before a read.", window.socket_delay_seconds),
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
    token_task = asyncio.create_task(gateway.check_tokens())
    try:
        await context.stop_event.wait()
    finally:
        token_task.cancel()
        await gateway.stop()
