"""The asyncio transport of one link of a session."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Callable
from typing import Protocol

from cerise.client.link import Link
from cerise.client.manifest import ManifestTracker
from cerise.concurrency import ChangeSignal
from cerise.errors import CeriseError, UnavailableError
from cerise.identity.tls import get_peer_fingerprint, get_server_name, is_peer_key_revoked
from cerise.protocol.frames import FrameError
from cerise.protocol.wire import NONCE_SIZE, SiteFrame, encode_frame
from cerise.runtime.boot_clock import get_boot_seconds
from cerise.transport.addresses import connect_socket
from cerise.transport.sockets import configure_tcp_socket, read_unacknowledged_seconds

# After this long without a proof, another gateway may show that the manifest is the latest.
_PROOF_WAIT_SECONDS = 0.25
_POLL_SECONDS = 0.1


class LinkHandler(Protocol):
    """Takes the events of a connection, as `SiteSession` describes them."""

    def handle_connected(self, link: Link, now: float, /) -> None: ...

    def handle_data(self, link: Link, data: bytes, now: float, /) -> None: ...

    def handle_delay(self, link: Link, error: UnavailableError, /) -> None: ...

    def handle_close(self, link: Link, error: CeriseError, now: float, /) -> None: ...

    def close(self) -> None: ...


class GatewayConnection(asyncio.Protocol):
    """Connects from its construction. A gateway with a revoked key never receives the token."""

    def __init__(
        self,
        session: LinkHandler,
        link: Link,
        tracker: ManifestTracker,
        signal: ChangeSignal,
        ask_other_gateways: Callable[[str], None] | None,
    ) -> None:
        """`signal` is notified when the connection closes.

        `ask_other_gateways` takes the name of this gateway, if it does not prove its key. Without
        it, the connection closes once the gateway reports that it has no proof.
        """
        self._session = session
        self._link = link
        self._tracker = tracker
        self._signal = signal
        self._ask_other_gateways = ask_other_gateways
        # The nonce and its time, while a proof is awaited.
        self._proof_request: tuple[bytes, float] | None = None
        self._has_reply = asyncio.Event()
        self._fingerprint = ""
        self._transport: asyncio.Transport | None = None
        self._is_aborted = False
        self._task = asyncio.create_task(self._run_connection())

    def write(self, data: bytes) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(data)

    def abort(self) -> None:
        self._is_aborted = True
        if self._transport is not None:
            self._transport.abort()
        self._task.cancel()
        self._signal.notify_waiters()

    def read_unacknowledged_seconds(self) -> float:
        if self._transport is None or self._transport.is_closing():
            return 0.0
        return read_unacknowledged_seconds(self._transport.get_extra_info("socket"))

    def close_if_revoked(self) -> None:
        """Close the connection if a manifest has revoked the gateway's key."""
        if self._transport is None or self._is_aborted:
            return
        if is_peer_key_revoked(self._transport.get_extra_info("ssl_object")):
            message = f"{self._link.gateway.name} presented a key that the manifest revokes"
            self._report_failure(f"{message}; stop its old machine")

    def data_received(self, data: bytes) -> None:
        # Nothing is read from a gateway whose key has not been checked.
        if self._proof_request is not None:
            self._receive_proof(data, self._proof_request)
        elif self._transport is not None:
            self._session.handle_data(self._link, data, time.monotonic())

    def connection_lost(self, exc: Exception | None) -> None:
        self._report_failure(f"the connection to {self._link.gateway.name} closed")

    def _report_failure(self, message: str) -> None:
        self._session.handle_close(self._link, UnavailableError(message), time.monotonic())

    def _receive_proof(self, data: bytes, request: tuple[bytes, float]) -> None:
        tracker, gateway = self._tracker, self._link.gateway
        try:
            for kind, payload in self._link.parser.parse_frames(data):
                if kind == SiteFrame.KEY_PROOF:
                    tracker.key_trust.record_proof(
                        tracker.alliance, gateway, self._fingerprint, request, payload
                    )
                    self._has_reply.set()
        except FrameError as error:
            self._report_failure(f"{gateway.name} sent an invalid frame ({error}); upgrade cerise")

    async def _wait_until_trusted(self) -> None:
        """Return once the gateway's key was shown not to be revoked. The pool has the timeout."""
        tracker, name = self._tracker, self._link.gateway.name

        def is_trusted() -> bool:
            return tracker.key_trust.is_trusted(tracker.alliance, self._fingerprint)

        if is_trusted():
            return
        self._proof_request = secrets.token_bytes(NONCE_SIZE), get_boot_seconds()
        self.write(encode_frame(SiteFrame.KEY_PROOF, self._proof_request[0]))
        while not is_trusted():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_POLL_SECONDS):
                    await self._has_reply.wait()
            has_reply = self._has_reply.is_set()
            self._has_reply.clear()
            is_overdue = get_boot_seconds() > self._proof_request[1] + _PROOF_WAIT_SECONDS
            if not is_trusted() and (has_reply or is_overdue):
                error = UnavailableError(
                    f"{name} has not proven that most of its region's replicas accept its key; "
                    "check that they run (systemctl start cerise@NAME, or locally cerise cluster "
                    "start), or get the latest alliance.json"
                )
                self._session.handle_delay(self._link, error)
                if self._ask_other_gateways is not None:
                    self._ask_other_gateways(name)
                elif has_reply:
                    self._report_failure(str(error))
                    return
        self._proof_request = self._link.timeout_error = None

    async def _run_connection(self) -> None:
        loop, gateway = asyncio.get_running_loop(), self._link.gateway
        try:
            tcp_socket = await connect_socket(gateway.host, gateway.port)
            configure_tcp_socket(tcp_socket)
            transport, _ = await loop.create_connection(
                lambda: self,
                sock=tcp_socket,
                ssl=self._tracker.tls_context,
                server_hostname=get_server_name(gateway),
            )
            if transport.is_closing() or transport.get_extra_info("ssl_object") is None:
                raise ConnectionResetError("closed after the handshake")
            self._transport = transport
            self.close_if_revoked()
            if not self._is_aborted:
                self._fingerprint = get_peer_fingerprint(transport.get_extra_info("ssl_object"))
                await self._wait_until_trusted()
                self.close_if_revoked()
            if not self._is_aborted:
                self._session.handle_connected(self._link, time.monotonic())
            await loop.create_future()
        except OSError as error:
            self._report_failure(
                f"cannot connect to {gateway.name} at {gateway.host}:{gateway.port} "
                f"({str(error) or type(error).__name__}); check that the cluster is running"
            )
        except asyncio.CancelledError:
            # Only `abort` and an ending event loop cancel this task.
            if not self._is_aborted:
                self._session.close()
            raise
