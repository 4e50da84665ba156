"""Reports changed shifts to the gateways that have subscribed. Without one, it does no work."""

import asyncio

from cerise.errors import AuthorizationError
from cerise.protocol.records import RESPONSE_DTYPE, view_bytes, view_records
from cerise.protocol.replica_wire import SUBSCRIBE_CHANGES_METHOD, FrameKind
from cerise.protocol.shift_changes import list_changes
from cerise.transport import Connection, Router

# After a report, the answers of this time are reported together.
_REPORT_INTERVAL_SECONDS = 0.05


class ChangePublisher:
    """`gateways` has the connection of each of the region's gateways, by index."""

    def __init__(self, router: Router, gateways: dict[int, Connection]) -> None:
        self._gateways = gateways
        self._subscribers: set[Connection] = set()
        self._responses = bytearray()
        self._is_report_scheduled = False
        router.add_call_handler(SUBSCRIBE_CHANGES_METHOD, self._handle_subscription)
        router.add_close_handler(self._subscribers.discard)

    def record_frame(self, kind: int, payload: bytes | bytearray | memoryview) -> None:
        """Take a frame that the leader sends to a gateway."""
        if self._subscribers and kind in (FrameKind.ANSWERS, FrameKind.REVOCATIONS):
            self._responses += payload
            if not self._is_report_scheduled:
                self._is_report_scheduled = True
                asyncio.get_running_loop().call_soon(self._send_report)

    async def _handle_subscription(self, connection: Connection, _request: bytes) -> bytes:
        if self._gateways.get(connection.peer.index) is not connection:
            raise AuthorizationError("only the region's gateways may subscribe to shift changes")
        if not connection.is_closed:
            self._subscribers.add(connection)
        return b""

    def _send_report(self) -> None:
        responses, self._responses = self._responses, bytearray()
        self._is_report_scheduled = bool(responses)
        if responses:
            asyncio.get_running_loop().call_later(_REPORT_INTERVAL_SECONDS, self._send_report)
            changes = list_changes(view_records(memoryview(responses), RESPONSE_DTYPE))
            for connection in self._subscribers if len(changes) else ():
                connection.send(FrameKind.SHIFT_CHANGES, view_bytes(changes))
