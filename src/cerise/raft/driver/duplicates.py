"""Detects two running processes with one member's identity, such as a cloned machine.

A member reconnects only after it has closed its connection. So if that connection still answers,
the new one belongs to a second process. The first keeps its slot: otherwise each would supersede
the other's incarnation ID, and neither could commit its Rejoin while another member is down.
"""

import math
import time
from collections.abc import Callable

import structlog

from cerise.errors import CeriseError, UnavailableError
from cerise.transport import Connection, Router

# Tells the receiver that two processes have its identity. The request has their addresses.
_DUPLICATE_CALL_METHOD = 30
# A refused process reconnects several times within this time.
_REPORT_LIFETIME_SECONDS = 3.0
# A running process sends keepalives. Without this limit, every reconnection after a partition
# would wait for the timeout of a call.
_MAX_IDLE_SECONDS = 1.0

_logger = structlog.get_logger(__name__)


class DuplicateDetector:
    """`get_name` takes a slot."""

    def __init__(
        self,
        get_name: Callable[[int], str],
        get_own_slot: Callable[[], int],
        timeout_seconds: float,
    ) -> None:
        self._get_name = get_name
        self._get_own_slot = get_own_slot
        self._timeout_seconds = timeout_seconds
        self._action = ""
        self._detection_time = -math.inf

    def register_handler(self, router: Router) -> None:
        """Answer the calls on the connections that this member opens through `router`."""

        async def handle_call(_connection: Connection, request: bytes) -> bytes:
            self._record_duplicate(self._get_own_slot(), request.decode(errors="replace"))
            return b""

        router.add_call_handler(_DUPLICATE_CALL_METHOD, handle_call)

    def get_action(self) -> str | None:
        """Return the operator's action while a duplicate is running."""
        is_current = time.monotonic() - self._detection_time < _REPORT_LIFETIME_SECONDS
        return self._action if is_current else None

    async def detect_duplicate(self, slot: int, current: Connection, new: Connection) -> bool:
        """Return whether both connections of `slot` have a process, and if so notify both."""
        if current.idle_seconds > _MAX_IDLE_SECONDS:
            return False
        addresses = f"{current.get_peer_host()} (connected) and {new.get_peer_host()} (refused)"
        if not await self._notify_process(current, addresses):
            return False
        self._record_duplicate(slot, addresses)
        await self._notify_process(new, addresses)
        return True

    async def _notify_process(self, connection: Connection, addresses: str) -> bool:
        try:
            await connection.call(
                _DUPLICATE_CALL_METHOD, addresses.encode(), timeout_seconds=self._timeout_seconds
            )
        except CeriseError as error:
            # An error response also shows that the process runs.
            return not isinstance(error, UnavailableError)
        return True

    def _record_duplicate(self, slot: int, addresses: str) -> None:
        name = self._get_name(slot)
        if self.get_action() is None:
            _logger.warning("two processes have one identity", member=name, addresses=addresses)
        self._detection_time = time.monotonic()
        self._action = (
            f"two processes run as {name}, at {addresses}; stop the duplicate, such as a cloned "
            "machine, and delete its copy of the node directory"
        )
