"""The asyncio transport of one link of a session."""

import asyncio
import ssl
import time

from cerise.client.link import Link
from cerise.client.session import SiteSession
from cerise.concurrency import ChangeSignal
from cerise.errors import UnavailableError
from cerise.identity.tls import get_server_name, is_peer_key_revoked
from cerise.transport.addresses import connect_socket
from cerise.transport.sockets import configure_tcp_socket, read_unacknowledged_seconds


class GatewayConnection(asyncio.Protocol):
    """Connects from its construction. A gateway with a revoked key never receives the token."""

    def __init__(
        self, session: SiteSession, link: Link, tls_context: ssl.SSLContext, signal: ChangeSignal
    ) -> None:
        """`signal` is notified when the connection closes."""
        self._session = session
        self._link = link
        self._signal = signal
        self._transport: asyncio.Transport | None = None
        self._is_aborted = False
        self._task = asyncio.create_task(self._run_connection(tls_context))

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
        if self._transport is not None:
            self._session.handle_data(self._link, data, time.monotonic())

    def connection_lost(self, exc: Exception | None) -> None:
        self._report_failure(f"the connection to {self._link.gateway.name} closed")

    def _report_failure(self, message: str) -> None:
        self._session.handle_close(self._link, UnavailableError(message), time.monotonic())

    async def _run_connection(self, tls_context: ssl.SSLContext) -> None:
        loop, gateway = asyncio.get_running_loop(), self._link.gateway
        try:
            tcp_socket = await connect_socket(gateway.host, gateway.port)
            configure_tcp_socket(tcp_socket)
            transport, _ = await loop.create_connection(
                lambda: self,
                sock=tcp_socket,
                ssl=tls_context,
                server_hostname=get_server_name(gateway),
            )
            if transport.is_closing() or transport.get_extra_info("ssl_object") is None:
                raise ConnectionResetError("closed after the handshake")
            self._transport = transport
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
