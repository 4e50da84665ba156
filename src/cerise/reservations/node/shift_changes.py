"""Reports changed shifts to the gateways that have subscribed. Without one, it does no work."""

import asyncio

from cerise.errors import AuthorizationError
from cerise.protocol.records import RESPONSE_DTYPE, view_bytes, view_records
from cerise.protocol.replica_wire import SUBSCRIBE_CHANGES_METHOD, FrameKind
from cerise.protocol.shift_changes import list_changes
from cerise.transport import Connection, Router
from cerise.transport.engine.engine import Engine

# After a report, the answers of this time are reported together.
_REPORT_INTERVAL_SECONDS = 0.05
_IDLE_INTERVAL_SECONDS = 0.01


class ChangePublisher:
    """`gateways` has the connection of each of the region's gateways, by index."""

    def __init__(self, router: Router, engine: Engine, gateways: dict[int, Connection]) -> None:
        self._engine = engine
        self._gateways = gateways
        self._subscribers: set[Connection] = set()
        self._is_reporting = False
        router.add_call_handler(SUBSCRIBE_CHANGES_METHOD, self._handle_subscription)
        router.add_close_handler(self._subscribers.discard)

    async def _handle_subscription(self, connection: Connection, _request: bytes) -> bytes:
        if self._gateways.get(connection.peer.index) is not connection:
            raise AuthorizationError("only the region's gateways may subscribe to shift changes")
        if not connection.is_closed:
            self._subscribers.add(connection)
            if not self._is_reporting:
                self._send_report()
        return b""

    def _send_report(self) -> None:
        responses = b"".join(self._engine.take_copied_payloads())
        self._is_reporting = bool(self._subscribers)
        kinds = (FrameKind.ANSWERS, FrameKind.REVOCATIONS) if self._is_reporting else ()
        self._engine.set_copied_kinds(kinds)
        if not self._is_reporting:
            return
        delay_seconds = _REPORT_INTERVAL_SECONDS if responses else _IDLE_INTERVAL_SECONDS
        asyncio.get_running_loop().call_later(delay_seconds, self._send_report)
        if responses:
            changes = list_changes(view_records(memoryview(responses), RESPONSE_DTYPE))
            for connection in self._subscribers if len(changes) else ():
                connection.send(FrameKind.SHIFT_CHANGES, view_bytes(changes))
