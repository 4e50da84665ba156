"""The gateway's side of one connection of the binary site protocol."""

import asyncio
import functools
import time
from collections.abc import Hashable
from typing import cast

import msgspec

from cerise.config.alliance import read_manifest
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.call_slots import MAX_CONCURRENT_CALL_COUNT
from cerise.gateway.fleet_streams import FleetStream, FleetStreams
from cerise.gateway.revocations import Subscription
from cerise.gateway.senders import Sender
from cerise.gateway.services import GatewayServices, identify_caller
from cerise.identity.principal import Principal, TokenRole
from cerise.protocol import wire
from cerise.protocol.capacity import ReadCapacity
from cerise.protocol.control import ControlCall
from cerise.protocol.frames import FrameError, SiteFrameParser
from cerise.protocol.wire import FailureCode, SiteFrame, encode_frame
from cerise.transport.batch.segments import NO_OWNER
from cerise.transport.batch.server import BatchStream

_RESPONSES = SiteFrame.ANSWERS.value
_pack_header = wire.FRAME_HEADER.pack
_SiteCall = ControlCall | ReadCapacity
_call_decoder: msgspec.msgpack.Decoder[_SiteCall] = msgspec.msgpack.Decoder(_SiteCall)

# The frames that a client may send, with their largest payloads.
_LIMITS_OF_STREAM = {SiteFrame.HELLO.value: wire.MAX_HELLO_BYTES}
_LIMITS_AFTER_NONCE = _LIMITS_OF_STREAM | {SiteFrame.FLEET_HELLO.value: wire.MAX_HELLO_BYTES}
_LIMITS_BEFORE_HELLO = _LIMITS_AFTER_NONCE | {SiteFrame.KEY_PROOF.value: wire.NONCE_SIZE}
_LIMITS_OF_FLEET = {SiteFrame.STREAM.value: wire.STREAM_HEADER.size + wire.MAX_STREAM_BYTES}
_LIMITS_AFTER_HELLO = {
    **{kind: wire.MAX_RECORDS_PER_FRAME * size for kind, size in wire.REQUEST_SIZES.items()},
    SiteFrame.CALL.value: wire.MAX_CALL_BYTES,
    SiteFrame.PING.value: 0,
    SiteFrame.CAPACITY.value: 0,
    SiteFrame.RECEIPT.value: 0,
    SiteFrame.WATCH.value: 0,
    SiteFrame.MANIFEST.value: wire.MANIFEST_REQUEST.size,
}


class SiteConnection:
    """Parses frames and timestamps the token's site on every request. Any error closes it.

    A read that holds only whole request frames, or one probe, goes to the kernels instead.
    A fleet's connection only carries streams, each of which has its own SiteConnection.
    """

    __slots__ = (
        "_call_tasks",
        "_connections",
        "_fleet_streams",
        "_parser",
        "_principal",
        "_sender",
        "_sent_revision",
        "_services",
        "_stream",
        "_subscription",
        "_unparsed",
        "token_expiry_seconds",
        "token_start_seconds",
    )

    def __init__(
        self,
        services: GatewayServices,
        connections: set["SiteConnection"],
        stream: BatchStream | FleetStream,
    ) -> None:
        """`connections` holds this connection while it is authenticated."""
        self._services = services
        self._connections = connections
        self._stream = stream
        self._parser = SiteFrameParser(
            _LIMITS_OF_STREAM if isinstance(stream, FleetStream) else _LIMITS_BEFORE_HELLO
        )
        self._fleet_streams: FleetStreams | None = None
        self._principal: Principal | None = None
        self.token_start_seconds = self.token_expiry_seconds = 0.0
        # Both are set while the connection is open with a site's token.
        self._sender: Sender | None = None
        self._subscription: Subscription | None = None
        self._sent_revision = 0
        self._unparsed = b""
        self._call_tasks: list[asyncio.Task[None]] = []

    def handle_data(self, data: bytes) -> None:
        """Process the complete frames in `data`, now or in the caller's turn."""
        if self._fleet_streams is not None:
            self._handle_fleet_data(self._fleet_streams, data)
            self._record_unfinished_input()
            return
        is_deferred = bool(self._unparsed)
        self._unparsed += data
        if self._principal is None:
            self._process_data()
        elif not is_deferred:
            scheduler, caller = self._services.scheduler, identify_caller(self._principal)
            if scheduler.is_ready(caller):
                scheduler.run_step(caller, self._process_data)
            else:
                self._stream.set_owner(NO_OWNER)
                self._stream.set_reading_paused(True)
                scheduler.defer_call(caller, lambda: self._resume_reading(caller))
        self._record_unfinished_input()

    def _record_unfinished_input(self) -> None:
        byte_count = len(self._unparsed) + len(self._parser.partial_frame)
        if self._fleet_streams is None:
            self._stream.record_unfinished_input(byte_count)
        else:
            self._fleet_streams.record_partial_frame(byte_count)

    def _handle_fleet_data(self, streams: FleetStreams, data: bytes) -> None:
        try:
            streams.handle_frames(payload for _, payload in self._parser.parse_frames(data))
        except FrameError as error:
            self._fail_connection(error.code, str(error))

    def _resume_reading(self, caller: Hashable) -> None:
        if not self._unparsed:
            return
        try:
            self._stream.set_reading_paused(False)
            self._services.scheduler.run_step(caller, self._process_data)
            self._services.request_step()
            self._record_unfinished_input()
        except Exception as error:
            self._stream.abort()
            context = {"message": "site connection failed", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)

    def _process_data(self) -> None:
        data, self._unparsed = self._unparsed, b""
        self._services.replicas.check_lease()
        try:
            payloads_by_size = self._handle_frames(data)
        except FrameError as error:
            # The requests read together with the bad frame could not be answered, so none is run.
            self._fail_connection(error.code, str(error))
        except AuthorizationError as error:
            self._fail_connection(FailureCode.UNAUTHORIZED, str(error))
        except UnavailableError as error:
            self._fail_connection(FailureCode.UNAVAILABLE, str(error))
        else:
            for record_size, payloads in payloads_by_size:
                # A failed write may have closed the connection.
                if self._sender is not None:
                    self._services.dispatcher.submit_requests(
                        self._sender, b"".join(payloads), time.monotonic(), record_size
                    )
            if self._sender is not None:
                self._stream.set_owner(
                    NO_OWNER if self._parser.partial_frame else self._sender.index
                )

    def handle_close(self) -> None:
        """Release the connection's registrations."""
        if size := len(self._parser.partial_frame):
            self._send_failure(
                FailureCode.TRUNCATED_FRAME,
                f"the connection ended {size} bytes into a frame, which was ignored",
            )
        for task in self._call_tasks:
            task.cancel()
        if self._fleet_streams is not None:
            self._fleet_streams.close()
        self._connections.discard(self)
        self._services.replicas.key_prover.discard_request(self._send_proof)
        self._parser.limits, self._unparsed = {}, b""
        if self._sender is not None:
            self._services.dispatcher.senders.disconnect_sender(self._sender)
        if self._subscription is not None:
            self._services.site_connection_count -= 1
            self._services.revocations.remove_subscription(self._subscription)
            site_key = self._subscription.site_key
            self._services.replicas.watchers.remove_watcher(site_key, self._send_change)
            self._sender = self._subscription = None

    def send_goaway(self) -> None:
        """Ask the client to move to another gateway, unless the connection has closed."""
        if self in self._connections and self._fleet_streams is None:
            self._stream.write(encode_frame(SiteFrame.GOAWAY))

    def close_if_idle(self) -> None:
        """Close the connection unless it awaits something."""
        senders = self._services.dispatcher.senders
        has_requests = self._sender is not None and senders.get_open_count(self._sender)
        has_streams = self._fleet_streams is not None and self._fleet_streams.has_streams
        has_input = self._unparsed or self._parser.partial_frame
        if not (has_requests or has_streams or has_input or self._call_tasks):
            self._stream.close()

    def check_token(self) -> None:
        """Close the connection if its token has expired or been revoked."""
        try:
            if self._principal is not None and self._parser.limits:
                self._services.verifier.check_principal(self._principal)
        except AuthorizationError as error:
            self._fail_connection(FailureCode.UNAUTHORIZED, str(error))

    def _handle_frames(self, data: bytes) -> list[tuple[int, list[bytes]]]:
        """Return runs of request payloads with their record size, and handle the other frames."""
        runs: list[tuple[int, list[bytes]]] = []
        other_frame_count = 0
        for kind, payload in self._parser.parse_frames(data):
            record_size = wire.REQUEST_SIZES.get(kind)
            if record_size is None:
                other_frame_count += 1
                if other_frame_count > wire.MAX_PIPELINED_FRAME_COUNT:
                    raise FrameError(
                        FailureCode.UNAVAILABLE,
                        f"more than {wire.MAX_PIPELINED_FRAME_COUNT} frames besides REQUESTS came "
                        "at once; wait for their replies",
                    )
                self._handle_frame(kind, payload)
                continue
            if self._sender is None and self._principal is not None:
                get_site_key(self._principal)
            if not payload or len(payload) % record_size:
                raise FrameError(
                    FailureCode.MALFORMED_FRAME,
                    f"a {SiteFrame(kind).name} frame of {len(payload)} bytes is not a positive "
                    f"multiple of {record_size}; send whole records",
                )
            if not runs or runs[-1][0] != record_size:
                runs.append((record_size, []))
            runs[-1][1].append(payload)
        return runs

    def _handle_frame(self, kind: int, payload: bytes) -> None:
        if kind == SiteFrame.KEY_PROOF:
            if len(payload) != wire.NONCE_SIZE:
                raise FrameError(FailureCode.MALFORMED_FRAME, "a KEY_PROOF frame lacks its nonce")
            self._parser.limits = _LIMITS_AFTER_NONCE
            self._services.replicas.key_prover.request_proof(payload, self._send_proof)
        elif self._principal is None:
            self._handle_hello(payload, kind == SiteFrame.FLEET_HELLO)
        elif self._fleet_streams is not None:
            self._fleet_streams.handle_frames([payload])
        elif kind in (SiteFrame.PING, SiteFrame.CAPACITY):
            dispatcher = self._services.dispatcher
            if dispatcher.should_return_probe(kind == SiteFrame.CAPACITY, time.monotonic()):
                self._stream.write(encode_frame(kind))
        elif kind == SiteFrame.CALL:
            self._handle_call(self._principal, payload)
        elif kind == SiteFrame.MANIFEST:
            self._send_manifest(payload)
        elif kind == SiteFrame.WATCH:
            site_key = get_site_key(self._principal)
            # A failed write may have closed the connection.
            if self._subscription is not None:
                self._services.replicas.watchers.add_watcher(site_key, self._send_change)
        elif self._sender is not None:
            self._sender.has_receipts = True
            self._services.dispatcher.senders.update_sender(self._sender)

    def _handle_hello(self, token: bytes, is_fleet: bool) -> None:
        services = self._services
        services.replicas.key_prover.discard_request(self._send_proof)
        principal = services.authenticate_token(token, is_fleet)
        if is_fleet and principal.role is not TokenRole.FLEET:
            raise AuthorizationError(f"FLEET_HELLO needs role=fleet, not role={principal.role}")
        self._principal = principal
        self.token_start_seconds = principal.start_seconds
        self.token_expiry_seconds = principal.expiry_seconds
        self._parser.limits = _LIMITS_OF_FLEET if is_fleet else _LIMITS_AFTER_HELLO
        if is_fleet:
            self._fleet_streams = FleetStreams(
                services,
                principal,
                cast(BatchStream, self._stream),
                functools.partial(SiteConnection, services, self._connections),
            )
        self._stream.mark_authenticated()
        self._connections.add(self)
        site_key = get_site_key(principal) if principal.role is TokenRole.SITE else None
        welcome = wire.Welcome(
            services.region_name,
            site_key,
            services.context.alliance.revision,
            round(1000 * services.dispatcher.state.receipt_seconds),
            supports_watch=True,
            supports_capacity=True,
        )
        self._stream.write(encode_frame(SiteFrame.WELCOME, msgspec.json.encode(welcome)))
        if site_key is not None and not self._stream.is_closed:
            services.site_connection_count += 1
            self._sender = Sender(site_key, self._send_responses)
            self._sender.send_empty_frame = self._stream.write
            self._sender.suspend_reading = self._suspend_reading
            self._sender.descriptor = self._stream.descriptor
            services.dispatcher.senders.update_sender(self._sender)
            self._subscription = Subscription(site_key, self._send_revocations)
            services.revocations.add_subscription(self._subscription)

    def _handle_call(self, principal: Principal, payload: bytes) -> None:
        header, body = payload[: wire.CALL_HEADER.size], payload[wire.CALL_HEADER.size :]
        if len(header) < wire.CALL_HEADER.size:
            raise FrameError(FailureCode.MALFORMED_FRAME, "a CALL frame lacks its call number")
        if len(self._call_tasks) >= MAX_CONCURRENT_CALL_COUNT:
            message = f"this connection has {MAX_CONCURRENT_CALL_COUNT} calls in progress"
            self._send_call_error(header, FailureCode.UNAVAILABLE, message)
            return
        call = self._serve_call(principal, header, body)
        task = self._services.scheduler.start_task(identify_caller(principal), call)
        self._call_tasks.append(task)
        task.add_done_callback(self._call_tasks.remove)

    async def _serve_call(self, principal: Principal, header: bytes, body: bytes) -> None:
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
            raise FrameError(FailureCode.MALFORMED_FRAME, "a MANIFEST frame lacks its revision")
        (client_revision,) = wire.MANIFEST_REQUEST.unpack(request)
        context, manifest = self._services.context, b""
        if context.alliance.revision > max(client_revision, self._sent_revision):
            self._sent_revision = context.alliance.revision
            try:
                manifest = read_manifest(context.directory.path)
            except InputError:
                raise FrameError(FailureCode.UNAVAILABLE, "cannot read the manifest") from None
        self._stream.write(encode_frame(SiteFrame.MANIFEST, manifest))

    def _send_responses(self, records: bytes) -> None:
        self._stream.write(_pack_header(len(records), _RESPONSES, wire.PROTOCOL_VERSION) + records)

    def _suspend_reading(self, seconds: float) -> None:
        self._stream.set_reading_paused(True)
        asyncio.get_running_loop().call_later(seconds, self._stream.set_reading_paused, False)

    def _send_proof(self, proof: bytes) -> None:
        self._stream.write(encode_frame(SiteFrame.KEY_PROOF, proof))

    def _send_change(self, change: int) -> None:
        self._stream.write(encode_frame(SiteFrame.WATCH, bytes([change])))

    def _send_revocations(self, records: bytes) -> bool:
        if self._stream.has_unsent_output:
            return False
        self._stream.write(encode_frame(SiteFrame.REVOCATIONS, records))
        return True

    def _send_call_error(self, header: bytes, code: FailureCode, message: str) -> None:
        failure = msgspec.json.encode(wire.Failure(code, message))
        self._stream.write(encode_frame(SiteFrame.CALL_ERROR, header + failure))

    def _send_failure(self, code: FailureCode, message: str) -> None:
        self._parser.partial_frame.clear()
        self._services.failure_counts[code] += 1
        failure = msgspec.json.encode(wire.Failure(code, message))
        self._stream.write(encode_frame(SiteFrame.ERROR, failure))

    def _fail_connection(self, code: FailureCode, message: str) -> None:
        self._send_failure(code, message)
        self._stream.close()
