"""The connections and timers of a real replica's `PathComparison`."""

import asyncio
import time
from collections.abc import Callable

from cerise.config.alliance import Role
from cerise.errors import AuthorizationError, CeriseError, InputError
from cerise.reservations.node.path_comparison import PathComparison, Target
from cerise.reservations.node.replica import Replica
from cerise.transport import Connection, Link, Router
from cerise.transport.redundant_link import CHECK_SECONDS

_PING_METHOD = 51
_PROBE_METHOD = 52
_CALL_TIMEOUT_SECONDS = 2.0
_FOLLOWER_CHECK_SECONDS = 0.25


class PathProbes:
    """Implements `ProbeHost`. `router` belongs to the replica's listener."""

    def __init__(
        self, replica: Replica, router: Router, get_member_link: Callable[[int], Link]
    ) -> None:
        self._replica, self._get_member_link = replica, get_member_link
        self._loop = asyncio.get_running_loop()
        self._comparison = PathComparison(replica, self)
        # By their sender. A former leader may still have spare ones, which it closes soon.
        self._connections: dict[Target, list[Connection]] = {}
        self._calls: set[asyncio.Task[None]] = set()
        router.add_connect_handler(self._add_connection)
        router.add_call_handler(_PROBE_METHOD, self._handle_probe)

    async def watch_streams(self) -> None:
        """Compare the members' paths whenever a stream is impaired, until cancelled."""
        while True:
            is_leader = self._replica.leader is not None
            await asyncio.sleep(CHECK_SECONDS if is_leader else _FOLLOWER_CHECK_SECONDS)
            self._comparison.check_streams()

    get_monotonic_seconds = staticmethod(time.monotonic)

    def call_later(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        self._loop.call_later(delay_seconds, callback)

    def send_ping(self, target: Target, handle_reply: Callable[[], None]) -> None:
        if connections := self._list_connections(target):
            connection = min(connections, key=lambda each: each.idle_seconds)
            self._start_call(connection, _PING_METHOD, b"", lambda _result: handle_reply())

    def request_probe(
        self, slot: int, request: bytes, handle_result: Callable[[bytes], None]
    ) -> None:
        self._start_call(self._get_member_link(slot), _PROBE_METHOD, request, handle_result)

    def _start_call(
        self,
        callee: Connection | Link,
        method: int,
        request: bytes,
        handle_result: Callable[[bytes], None],
    ) -> None:
        async def perform_call() -> None:
            try:
                result = await callee.call(method, request, timeout_seconds=_CALL_TIMEOUT_SECONDS)
            except InputError:
                # A gateway has no such method, and its error is as good a reply.
                result = b""
            except CeriseError:
                return
            handle_result(result)

        task = self._loop.create_task(perform_call())
        self._calls.add(task)
        task.add_done_callback(self._calls.discard)

    def _list_connections(self, target: Target) -> list[Connection]:
        return [each for each in self._connections.get(target, ()) if not each.is_closed]

    def _add_connection(self, connection: Connection) -> None:
        peer = connection.peer
        is_local = peer.region_index == self._replica.machine.region
        if peer.role is (Role.GATEWAY if is_local else Role.REPLICA):
            target = peer.region_index, peer.index
            self._connections[target] = [*self._list_connections(target), connection]

    async def _handle_probe(self, connection: Connection, request: bytes) -> bytes:
        peer = connection.peer
        if peer.role is not Role.REPLICA or peer.region_index != self._replica.machine.region:
            raise AuthorizationError(f"{peer} is not a replica of this region")
        result: asyncio.Future[bytes] = self._loop.create_future()
        self._comparison.serve_probe(request, result.set_result)
        return await asyncio.shield(result)


def serve_pings(router: Router) -> None:
    """Answer pings on the connections that a replica opens with `router`."""

    async def answer_ping(_connection: Connection, _request: bytes) -> bytes:
        return b""

    router.add_call_handler(_PING_METHOD, answer_ping)
