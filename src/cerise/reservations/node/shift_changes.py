"""Reports changed shifts to the gateways that have subscribed. Without one, it does no work.

The reports follow the state, since a response may be withheld, expire or go to a lookup.
"""

import asyncio
from collections.abc import Callable

from cerise.errors import AuthorizationError
from cerise.protocol.records import view_bytes
from cerise.protocol.replica_wire import SUBSCRIBE_CHANGES_METHOD, FrameKind
from cerise.protocol.shift_changes import list_changes
from cerise.reservations.state.state_machine import StateMachine
from cerise.transport import Connection, Router

# After a report, the changes of this time are reported together.
_REPORT_INTERVAL_SECONDS = 0.05
_IDLE_INTERVAL_SECONDS = 0.01


class ChangePublisher:
    """`gateways` has the connection of each of the region's gateways, by index."""

    def __init__(
        self,
        router: Router,
        get_machine: Callable[[], StateMachine],
        gateways: dict[int, Connection],
    ) -> None:
        self._get_machine = get_machine
        self._gateways = gateways
        self._subscribers: set[Connection] = set()
        self._timer: asyncio.TimerHandle | None = None
        router.add_call_handler(SUBSCRIBE_CHANGES_METHOD, self._handle_subscription)
        router.add_close_handler(self._subscribers.discard)

    async def _handle_subscription(self, connection: Connection, _request: bytes) -> bytes:
        if self._gateways.get(connection.peer.index) is not connection:
            raise AuthorizationError("only the region's gateways may subscribe to shift changes")
        if not connection.is_closed:
            self._subscribers.add(connection)
            # The replica may have installed a snapshot, whose machine records nothing yet.
            self._send_report()
        return b""

    def _send_report(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        shifts = self._get_machine().take_status_changes(is_recording=bool(self._subscribers))
        if not self._subscribers:
            return
        is_idle = shifts is None or len(shifts) == 0
        delay_seconds = _IDLE_INTERVAL_SECONDS if is_idle else _REPORT_INTERVAL_SECONDS
        self._timer = asyncio.get_running_loop().call_later(delay_seconds, self._send_report)
        if shifts is None:
            for connection in list(self._subscribers):
                # Its gateway then reports a gap.
                connection.close()
        elif not is_idle and len(changes := list_changes(shifts)) > 0:
            for connection in list(self._subscribers):
                connection.send(FrameKind.SHIFT_CHANGES, view_bytes(changes))
