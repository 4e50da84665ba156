"""Chooses the gateway that a client uses in one region, and keeps the connection to it."""

import asyncio
import contextlib
import random
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

from cerise.client.connection import GatewayConnection
from cerise.client.manifest import ManifestTracker
from cerise.config.alliance import Node, Role
from cerise.errors import CeriseError, UnavailableError
from cerise.protocol.wire import Answer

# The first attempt is short, to get past a paused gateway. Later ones wait out a reconnect storm.
_MIN_CONNECT_TIMEOUT_SECONDS = 1.0
MAX_CONNECT_TIMEOUT_SECONDS = 8.0
PING_TIMEOUT_SECONDS = 3.0
# Bounds the handshakes that a region without a leader gets.
_LEAVE_INTERVAL_SECONDS = 2.0
# The longest delay before an attempt to return to a preferred gateway. It doubles after each.
_MIN_RETURN_SECONDS = 10.0
_MAX_RETURN_SECONDS = 40.0
# Each check costs another gateway a handshake.
MANIFEST_CHECK_SECONDS = 300.0


class GatewayConnector:
    """Prefers the region's gateways in its own random order.

    The clients of a failed gateway therefore spread over all others, and return when it works
    again. Without that, successive failures collect every site on one (journal/gateway-balance.md).
    """

    def __init__(
        self,
        region_index: int,
        tracker: ManifestTracker,
        token: str,
        handle_revocation: Callable[[Answer], None],
    ) -> None:
        self._region_index = region_index
        self._tracker = tracker
        self._token = token
        self._handle_revocation = handle_revocation
        self._ranks_by_name: dict[str, float] = defaultdict(random.random)
        self._gateway_index = -1
        self._connection: GatewayConnection | None = None
        self._tasks: dict[object, asyncio.Task[None]] = {}
        self._leave_time = float("-inf")
        self._connect_lock = asyncio.Lock()
        self._connect_timeout_seconds = _MIN_CONNECT_TIMEOUT_SECONDS
        self.handle_revision()

    @property
    def has_several_gateways(self) -> bool:
        return len(self._gateways) > 1

    async def get_connection(self, timeout_seconds: float) -> GatewayConnection:
        """Return the open connection, or try the next gateway."""
        if self._connection is not None and self._connection.error is None:
            return self._connection
        try:
            async with asyncio.timeout(max(timeout_seconds, 0.0)), self._connect_lock:
                if self._connection is None or self._connection.error is not None:
                    self._connection = await self._connect_next_gateway()
                return self._connection
        except TimeoutError:
            region = self._tracker.alliance.topology.regions[self._region_index]
            raise UnavailableError(f"no gateway of region {region.name} responded") from None

    def leave_gateway(self, connection: GatewayConnection) -> None:
        """Try another gateway, in case only this one is cut off from the leader."""
        now = time.monotonic()
        if self.has_several_gateways and now - self._leave_time > _LEAVE_INTERVAL_SECONDS:
            self._leave_time = now
            connection.close()

    def handle_revision(self) -> None:
        """Follow the tracker's manifest."""
        self._gateways = sorted(
            self._tracker.alliance.list_nodes(Role.GATEWAY, self._region_index),
            key=lambda gateway: self._ranks_by_name[gateway.name],
        )
        if self._connection is not None:
            self._connection.close_if_revoked()
            self._start_task("return", self._return_to_first_gateway)

    def close(self) -> None:
        connection, self._connection = self._connection, None
        if connection is not None:
            connection.close()
        for task in self._tasks.values():
            task.cancel()

    def _start_task(self, key: object, run: Callable[[], Coroutine[Any, Any, None]]) -> None:
        if key not in self._tasks:
            self._tasks[key] = asyncio.create_task(run())
            self._tasks[key].add_done_callback(lambda _: self._tasks.pop(key))

    async def _connect_next_gateway(self) -> GatewayConnection:
        self._gateway_index = (self._gateway_index + 1) % len(self._gateways)
        timeout_seconds = self._connect_timeout_seconds
        self._connect_timeout_seconds = min(2 * timeout_seconds, MAX_CONNECT_TIMEOUT_SECONDS)
        gateway = self._gateways[self._gateway_index]
        connection = await self._open_connection(gateway, timeout_seconds)
        self._connect_timeout_seconds = _MIN_CONNECT_TIMEOUT_SECONDS
        self._start_task("manifest", self._poll_manifest)
        if gateway.name != self._gateways[0].name:
            self._start_task("return", self._return_to_first_gateway)
        return connection

    async def _open_connection(self, gateway: Node, timeout_seconds: float) -> GatewayConnection:
        return await GatewayConnection.open(
            gateway,
            self._tracker,
            self._token,
            self._handle_revocation,
            self._start_migration,
            timeout_seconds,
        )

    def _start_migration(self, connection: GatewayConnection) -> None:
        self._start_task(connection, lambda: self._migrate_connection(connection))

    async def _migrate_connection(self, connection: GatewayConnection) -> None:
        """Retire `connection`, which carries the requests until it has a successor."""
        with contextlib.closing(connection):
            async with self._connect_lock:
                for _ in self._gateways[1:]:
                    if self._connection is connection:
                        with contextlib.suppress(CeriseError):
                            self._connection = await self._connect_next_gateway()
            connection.close_when_idle()
            await connection.closed.wait()

    async def _return_to_first_gateway(self) -> None:
        """End one delay after the return, so that the delays grow for a gateway that flaps."""
        delay_seconds = _MIN_RETURN_SECONDS
        while True:
            await asyncio.sleep(delay_seconds * random.uniform(0.2, 1.0))
            delay_seconds = min(2 * delay_seconds, _MAX_RETURN_SECONDS)
            connection = self._connection
            if connection is None or connection.error or connection.name == self._gateways[0].name:
                return
            for gateway in self._gateways:
                if gateway.name == connection.name or self._connection is not connection:
                    break
                with contextlib.suppress(CeriseError):
                    await self._replace_connection(connection, gateway)

    async def _replace_connection(self, connection: GatewayConnection, gateway: Node) -> None:
        """Move to a gateway if it has a leader. A failover meanwhile does not wait for this."""
        with contextlib.ExitStack() as cleanup:
            successor = await self._open_connection(gateway, _MIN_CONNECT_TIMEOUT_SECONDS)
            cleanup.callback(successor.close)
            await successor.ping(PING_TIMEOUT_SECONDS)
            is_usable = successor.error is None and gateway in self._gateways
            if is_usable and self._connection is connection and not self._connect_lock.locked():
                cleanup.pop_all()
                self._connection, self._gateway_index = successor, self._gateways.index(gateway)
                self._start_migration(connection)

    async def _poll_manifest(self) -> None:
        """Ask two gateways for a newer manifest, because one with a revoked key would hide it."""
        while True:
            await asyncio.sleep(MANIFEST_CHECK_SECONDS * random.uniform(0.5, 1.0))
            connection = self._connection
            if connection is None:
                continue
            # The connected gateway goes first: it may know that the other must not get the token.
            with contextlib.suppress(CeriseError):
                await connection.update_manifest(self._tracker, MAX_CONNECT_TIMEOUT_SECONDS)
            gateways = self._gateways
            if len(gateways) == 1:
                gateways = self._tracker.alliance.list_nodes(Role.GATEWAY)
            gateway = random.choice([each for each in gateways if each.name != connection.name])
            with contextlib.suppress(CeriseError):
                (await self._open_connection(gateway, MAX_CONNECT_TIMEOUT_SECONDS)).close()
