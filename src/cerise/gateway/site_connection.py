"""The gateway's side of one connection of the binary site protocol."""

import asyncio

import msgspec

from cerise.config.alliance import read_manifest
from cerise.errors import AuthorizationError, CeriseError, InputError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.services import MAX_CONCURRENT_CALL_COUNT, GatewayServices
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol import wire
from cerise.protocol.control import ControlCall
from cerise.protocol.wire import FailureCode, SiteFrame, encode_frame
from cerise.transport.tls_server import AcceptedStream

_HEADER_SIZE = wire.FRAME_HEADER.size
_REQUEST_SIZE = wire.REQUEST_RECORD.size
_REQUESTS = SiteFrame.REQUESTS.value
_ANSWERS = SiteFrame.ANSWERS.value
_pack_header = wire.FRAME_HEADER.pack
_unpack_header = wire.FRAME_HEADER.unpack_from
_call_decoder: msgspec.msgpack.Decoder[ControlCall] = msgspec.msgpack.Decoder(ControlCall)

# The frames that a client may send, with their largest payloads.
_LIMITS_BEFORE_HELLO = {SiteFrame.HELLO.value: wire.MAX_HELLO_BYTES}
_LIMITS_AFTER_HELLO = {
    _REQUESTS: wire.MAX_RECORDS_PER_FRAME * _REQUEST_SIZE,
    SiteFrame.CALL.value: wire.MAX_CALL_BYTES,
    SiteFrame.PING.value: 0,
    SiteFrame.MANIFEST.value: wire.MANIFEST_REQUEST.size,
}


class _FrameError(Exception):
    def __init__(self, code: FailureCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class SiteConnection:
    """Parses frames and stamps the token's site on every request. Any error closes it."""

    __slots__ = (
        "_call_tasks",
        "_connections",
        "_input",
        "_limits",
        "_principal",
        "_sender_id",
        "_sent_revision",
        "_services",
        "_stream",
    )

    def __init__(
        self, services: GatewayServices, connections: set["SiteConnection"], stream: AcceptedStream
    ) -> None:
        """`connections` holds this connection while it is authenticated."""
        self._services = services
        self._connections = connections
        self._stream = stream
        self._input = b""
        self._limits = _LIMITS_BEFORE_HELLO
        self._principal: Principal | None = None
        # Not 0 while the connection is open with a site's token.
        self._sender_id = 0
        self._sent_revision = 0
        self._call_tasks: list[asyncio.Task[None]] = []

    def handle_data(self, data: bytes) -> None:
        """Process the complete frames in `data` and keep the rest."""
        if self._input:
            data = self._input + data
            self._input = b""
        offset = other_frame_count = 0
        requests = []
        try:
            while len(data) - offset >= _HEADER_SIZE:
                length, kind, version = _unpack_header(data, offset)
                if version != wire.PROTOCOL_VERSION or length > self._limits.get(kind, -1):
                    raise self._create_header_error(length, kind, version)
                end = offset + _HEADER_SIZE + length
                if end > len(data):
                    break
                payload = data[end - length : end]
                offset = end
                if kind == _REQUESTS and self._sender_id and length and not length % _REQUEST_SIZE:
                    requests.append(payload)
                elif (other_frame_count := other_frame_count + 1) <= wire.MAX_PIPELINED_FRAME_COUNT:
                    self._handle_frame(kind, payload)
                else:
                    message = (
                        f"more than {other_frame_count - 1} frames besides REQUESTS came at once"
                    )
                    raise _FrameError(FailureCode.UNAVAILABLE, f"{message}; wait for their replies")
        except _FrameError as error:
            # The requests read together with the bad frame could not be answered, so none is run.
            self._fail_connection(error.code, str(error))
        except AuthorizationError as error:
            self._fail_connection(FailureCode.UNAUTHORIZED, str(error))
        else:
            self._input = data[offset:]
            # A failed write may have closed the connection.
            if requests and self._sender_id:
                self._services.dispatcher.submit_requests(self._sender_id, b"".join(requests))

    def handle_close(self) -> None:
        """Release the connection's registrations."""
        if self._input:
            self._send_failure(
                FailureCode.TRUNCATED_FRAME,
                f"the connection ended {len(self._input)} bytes into a frame, which was ignored",
            )
        for task in self._call_tasks:
            task.cancel()
        self._connections.discard(self)
        self._limits = {}
        if self._sender_id and self._principal is not None:
            self._services.site_connection_count -= 1
            self._services.dispatcher.remove_sender(self._sender_id)
            self._sender_id = 0
            self._services.revocations.remove_subscriber(
                get_site_key(self._principal), self._send_revocations
            )

    def send_goaway(self) -> None:
        """Ask the client to move to another gateway, unless the connection has closed."""
        if self in self._connections:
            self._stream.write(encode_frame(SiteFrame.GOAWAY))

    def close_if_idle(self, busy_sender_ids: set[int]) -> None:
        """Close the connection unless it awaits something."""
        if not (self._sender_id in busy_sender_ids or self._call_tasks or self._input):
            self._stream.close()

    def check_token(self) -> None:
        """Close the connection if its token has expired or been revoked."""
        try:
            if self._principal is not None and self._limits:
                self._services.verifier.check_principal(self._principal)
        except AuthorizationError as error:
            self._fail_connection(FailureCode.UNAUTHORIZED, str(error))

    def _create_header_error(self, length: int, kind: int, version: int) -> _FrameError:
        if version != wire.PROTOCOL_VERSION:
            return _FrameError(
                FailureCode.UNSUPPORTED_VERSION,
                f"protocol version={version} is not supported; use {wire.PROTOCOL_VERSION}",
            )
        if kind not in self._limits:
            expected = " or ".join(SiteFrame(each).name for each in self._limits)
            return _FrameError(
                FailureCode.MALFORMED_FRAME, f"frame kind={kind} is unexpected; send {expected}"
            )
        return _FrameError(
            FailureCode.OVERSIZED_FRAME,
            f"a {SiteFrame(kind).name} frame of {length} bytes exceeds the limit of "
            f"{self._limits[kind]}; send smaller frames",
        )

    def _handle_frame(self, kind: int, payload: bytes) -> None:
        if self._principal is None:
            self._handle_hello(payload)
        elif kind == SiteFrame.PING:
            # Without a leader no revocation arrives, so the site should try another gateway.
            if self._services.replicas.has_leader:
                self._stream.write(encode_frame(SiteFrame.PING))
        elif kind == SiteFrame.CALL:
            self._handle_call(self._principal, payload)
        elif kind == SiteFrame.MANIFEST:
            self._send_manifest(payload)
        else:
            get_site_key(self._principal)
            raise _FrameError(
                FailureCode.MALFORMED_FRAME,
                f"a REQUESTS frame of {len(payload)} bytes is not a positive multiple of "
                f"{_REQUEST_SIZE}; send whole records",
            )

    def _handle_hello(self, token: bytes) -> None:
        services = self._services
        principal = self._principal = services.authenticate_token(token)
        self._limits = _LIMITS_AFTER_HELLO
        self._stream.mark_authenticated()
        self._connections.add(self)
        site_key = get_site_key(principal) if principal.role is TokenRole.SITE else None
        welcome = wire.Welcome(services.region_name, site_key, services.context.alliance.revision)
        self._stream.write(encode_frame(SiteFrame.WELCOME, msgspec.json.encode(welcome)))
        if site_key is not None and not self._stream.is_closed:
            services.site_connection_count += 1
            self._sender_id = services.dispatcher.add_sender(site_key, self._send_answers)
            services.revocations.add_subscriber(site_key, self._send_revocations)

    def _handle_call(self, principal: Principal, payload: bytes) -> None:
        header, body = payload[: wire.CALL_HEADER.size], payload[wire.CALL_HEADER.size :]
        if len(header) < wire.CALL_HEADER.size:
            raise _FrameError(FailureCode.MALFORMED_FRAME, "a CALL frame lacks its call number")
        if len(self._call_tasks) >= MAX_CONCURRENT_CALL_COUNT:
            message = f"this connection has {MAX_CONCURRENT_CALL_COUNT} calls in progress"
            self._send_call_error(header, FailureCode.UNAVAILABLE, message)
            return
        task = asyncio.create_task(self._answer_call(principal, header, body))
        self._call_tasks.append(task)
        task.add_done_callback(self._call_tasks.remove)

    async def _answer_call(self, principal: Principal, header: bytes, body: bytes) -> None:
        try:
            result = await self._services.execute_call(principal, _call_decoder.decode(body))
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            self._send_call_error(header, FailureCode.INVALID, f"malformed call: {error}")
        except InputError as error:
            self._send_call_error(header, FailureCode.INVALID, str(error))
        except AuthorizationError as error:
            self._send_call_error(header, FailureCode.UNAUTHORIZED, str(error))
        except CeriseError as error:
            self._send_call_error(header, FailureCode.UNAVAILABLE, str(error))
        else:
            await self._stream.drain()
            self._stream.write(encode_frame(SiteFrame.RESULT, header + result))

    def _send_manifest(self, request: bytes) -> None:
        if len(request) != wire.MANIFEST_REQUEST.size:
            raise _FrameError(FailureCode.MALFORMED_FRAME, "a MANIFEST frame lacks its revision")
        (client_revision,) = wire.MANIFEST_REQUEST.unpack(request)
        context, manifest = self._services.context, b""
        if context.alliance.revision > max(client_revision, self._sent_revision):
            self._sent_revision = context.alliance.revision
            try:
                manifest = read_manifest(context.directory.path)
            except InputError:
                raise _FrameError(FailureCode.UNAVAILABLE, "cannot read the manifest") from None
        self._stream.write(encode_frame(SiteFrame.MANIFEST, manifest))

    def _send_answers(self, records: bytes) -> None:
        self._stream.write(_pack_header(len(records), _ANSWERS, wire.PROTOCOL_VERSION) + records)

    def _send_revocations(self, records: bytes) -> None:
        self._stream.write(encode_frame(SiteFrame.REVOCATIONS, records))

    def _send_call_error(self, header: bytes, code: FailureCode, message: str) -> None:
        failure = msgspec.json.encode(wire.Failure(code, message))
        self._stream.write(encode_frame(SiteFrame.CALL_ERROR, header + failure))

    def _send_failure(self, code: FailureCode, message: str) -> None:
        self._input = b""
        self._services.failure_counts[code] += 1
        failure = msgspec.json.encode(wire.Failure(code, message))
        self._stream.write(encode_frame(SiteFrame.ERROR, failure))

    def _fail_connection(self, code: FailureCode, message: str) -> None:
        self._send_failure(code, message)
        self._stream.close()
