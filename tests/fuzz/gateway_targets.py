"""The gateway's two public protocols, from a client's plaintext to the calls on a leader.

The connections, services and endpoints are the product's. The socket and the replicas are stubs.
"""

import asyncio
import itertools
import json
import tempfile
import time
import types
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast
from unittest import mock

import msgspec
import numpy as np

from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.gateway.http.application import create_application
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.senders import Sender
from cerise.gateway.site_connection import SiteConnection
from cerise.gateway.watchers import ShiftWatchers
from cerise.identity.tokens import TokenRole
from cerise.protocol import control, wire
from cerise.protocol.codes import Kind, Status
from cerise.protocol.frames import FrameError, SiteFrameParser
from cerise.protocol.records import REQUEST_DTYPE, RESPONSE_DTYPE, create_responses
from cerise.protocol.shifts import create_shift_id
from cerise.runtime.context import NodeContext
from cerise.transport.batch.segments import SEGMENT_DTYPE, Outcome
from cerise.transport.streams import StreamHandler
from tests.gateway.scripted_dispatcher import ScriptedDispatcher, create_services
from tests.gateway.support import encode_record
from tests.support.clusters import create_cluster, format_topology, issue_test_token

# Stands for a valid token of the role with this number, which a mutation could never produce.
_TOKEN_PLACEHOLDERS = {b"token-%d" % index: role for index, role in enumerate(TokenRole)}
_SITE_TOKEN, _OPERATOR_TOKEN, _CONTROL_TOKEN, _VIEWER_TOKEN, _FLEET_TOKEN = _TOKEN_PLACEHOLDERS
_PROBES = [wire.encode_frame(kind) for kind in (wire.SiteFrame.PING, wire.SiteFrame.CAPACITY)]


class _Replicas:
    """Accepts no call, after encoding it as the real group does."""

    has_leader = True
    watchers = ShiftWatchers()
    key_prover = types.SimpleNamespace(
        request_proof=lambda *_: None, discard_request=lambda _: None
    )
    clock = types.SimpleNamespace(get_time_seconds=time.time)

    def check_lease(self) -> bool:
        return True

    async def call_leader(self, call: control.ControlCall, *_options: object) -> bytes:
        msgspec.msgpack.encode(call)
        raise UnavailableError("no replica runs")

    async def fetch_statuses(self) -> list[None]:
        return [None]


class _Stream:
    """Records what a connection does with its Stream."""

    handler: StreamHandler
    descriptor = 0
    has_unsent_output = False

    def __init__(self) -> None:
        self.output = bytearray()
        self.is_closed = False

    def write(self, data: bytes) -> None:
        self.output += data

    def close(self) -> None:
        if not self.is_closed:
            self.is_closed = True
            self.handler.handle_close()

    abort = close

    def set_owner(self, owner: int) -> None:
        self.owner = owner

    def record_unfinished_input(self, _byte_count: int) -> None:
        pass

    def mark_authenticated(self) -> None:
        pass

    def set_reading_paused(self, is_paused: bool) -> None:
        pass

    async def drain(self) -> None:
        pass


class _Gateway:
    """North's gateway in this process."""

    def __init__(self) -> None:
        with tempfile.TemporaryDirectory() as name:
            cluster = create_cluster(Path(name), format_topology(has_long_timeouts=False))
            tokens = {
                key: issue_test_token(cluster, role, fleet_size=1)
                for key, role in _TOKEN_PLACEHOLDERS.items()
            }
            context = NodeContext(cluster.get_node_directory("north-gateway-0"))
        with mock.patch("cerise.gateway.services.ReplicaGroup", lambda *_: _Replicas()):
            self.services = create_services(context)
        authenticate_token = self.services.authenticate_token
        cast(Any, self.services).authenticate_token = lambda token, *rest: authenticate_token(
            tokens[token].encode() if token in tokens else token, *rest
        )
        self.application = create_application(self.services, RoundEndpoints(context))
        self._loop = asyncio.new_event_loop()

    def __del__(self) -> None:
        self._loop.close()

    def exchange_bytes(self, create_handler: Callable[[Any], StreamHandler], data: bytes) -> bytes:
        """Deliver `data` in pieces on a new connection, and return all that the gateway sent."""
        stream = _Stream()
        stream.handler = create_handler(stream)
        self._loop.run_until_complete(self._deliver_data(stream, data))
        assert self.services.site_connection_count == self.services.stream_counts.total() == 0
        return bytes(stream.output)

    async def _deliver_data(self, stream: _Stream, data: bytes) -> None:
        dispatcher = self.services.dispatcher
        piece_size = (7, 100, 16_384)[len(data) % 3]
        for start in range(0, len(data), piece_size):
            if not stream.is_closed:
                stream.handler.handle_data(data[start : start + piece_size])
            # Without a leader, the deadline answers each request. That starts a pipelined one.
            while dispatcher.in_flight_count or len(asyncio.all_tasks()) > 1:
                dispatcher.expire_requests(time.monotonic())
                tasks = asyncio.all_tasks() - {asyncio.current_task()}
                for result in await asyncio.gather(*tasks, return_exceptions=True):
                    if isinstance(result, Exception) and not isinstance(result, CeriseError):
                        raise result
        stream.close()


def create_site_protocol_parser() -> tuple[Callable[[bytes], None], list[bytes]]:
    """Return a parser that raises InputError if the gateway sent ERROR, and its examples."""
    gateway = _Gateway()

    def parse(data: bytes) -> None:
        output = gateway.exchange_bytes(
            lambda stream: SiteConnection(gateway.services, set(), stream), data
        )
        kinds, offset = [], 0
        while offset < len(output):
            length, kind, _ = wire.FRAME_HEADER.unpack_from(output, offset)
            kinds.append(kind)
            offset += wire.FRAME_HEADER.size + length
        assert offset == len(output)
        assert kinds[:1] in ([], [wire.SiteFrame.WELCOME]) or kinds == [wire.SiteFrame.ERROR]
        if wire.SiteFrame.ERROR in kinds:
            raise InputError("the gateway closed the connection")

    def encode_session(token: bytes, *calls: control.ControlCall) -> bytes:
        frames = [(wire.SiteFrame.HELLO, token), (wire.SiteFrame.PING, b"")]
        frames += [(wire.SiteFrame.CALL, bytes(4) + msgspec.msgpack.encode(c)) for c in calls]
        return b"".join(wire.encode_frame(*frame) for frame in frames)

    change = control.SetLimit(change_id="id", direction=0, actor="a", reason="r", limit_kw=1)
    shift_filter = control.ShiftFilter(operator_index=0, site_key=1, direction=0)
    return parse, [
        encode_session(_SITE_TOKEN, control.ReadEvents())
        + wire.encode_frame(wire.SiteFrame.REQUESTS, encode_record() + encode_record()),
        encode_session(_OPERATOR_TOKEN, control.ScanShifts(filter=shift_filter)),
        encode_session(_CONTROL_TOKEN, change, control.ListLines(), control.GetStatus()),
        wire.encode_frame(wire.SiteFrame.FLEET_HELLO, _FLEET_TOKEN)
        + b"".join(
            wire.encode_frame(wire.SiteFrame.STREAM, wire.STREAM_HEADER.pack(number) + data)
            for number, data in ((0, encode_session(_SITE_TOKEN)), (1, b"\0"), (0, b""))
        ),
    ]


def _parse_request_records(data: bytes) -> list[bytes] | None:
    """Return the records if `data` is whole and valid request frames, by the Python parser."""
    sizes = wire.REQUEST_SIZES
    parser = SiteFrameParser({kind: wire.MAX_RECORDS_PER_FRAME * sizes[kind] for kind in sizes})
    try:
        frames = [(sizes[kind], payload) for kind, payload in parser.parse_frames(data)]
    except FrameError:
        return None
    if parser.partial_frame or any(not payload or len(payload) % size for size, payload in frames):
        return None
    return [
        payload[start : start + size]
        for size, payload in frames
        for start in range(0, len(payload), size)
    ]


def create_request_kernel_parser() -> tuple[Callable[[bytes], None], list[bytes]]:
    """Return a parser that compares the kernels, which check bounds, with the Python parser.

    It raises InputError if they leave the read to Python.
    """
    site_key, forwarded, responses = 3 << 24 | 17, bytearray(), bytearray()
    dispatcher, sender = ScriptedDispatcher(), Sender(site_key, responses.extend)
    dispatcher.connect_leader(forwarded.extend)
    sender.descriptor = 0
    owner, seconds = dispatcher.senders.register_sender(sender), itertools.count(step=10)

    def parse(data: bytes) -> None:
        now = next(seconds)
        forwarded.clear()
        responses.clear()
        segments = np.array([(0, owner, 8, len(data), 0, Outcome.RECEIVED)], SEGMENT_DTYPE)
        other_count = dispatcher.submit_segments(segments, bytes(8) + data, now)
        dispatcher.flush_requests()
        records = [] if data in _PROBES else _parse_request_records(data)
        assert other_count == (records is None)
        assert bytes(forwarded[:32]) == b"".join(
            each[:16] + site_key.to_bytes(4, "little") + each[20:32] for each in (records or [])[:1]
        )
        requests = np.frombuffer(bytes(forwarded), REQUEST_DTYPE)
        assert (requests["site_key"] == site_key).all()
        assert not (requests["gateway_index"].any() or requests["route_mask"].any())
        assert [each.tobytes()[38:] for each in requests] == [
            each.ljust(64, b"\0")[38:] for each in records or ()
        ]
        # The input also serves as a leader's answers: to the right tags, then to arbitrary ones.
        noise = np.frombuffer(data[: len(data) // 64 * 64], np.uint8).reshape(-1, 64)
        replies = create_responses(requests[: len(noise)], 0, Status.ACCEPTED, 0)
        replies.view(np.uint8).reshape(-1, 64)[:, 36:] = noise[: len(replies), 36:]
        dispatcher.receive_responses(replies.tobytes() + noise.tobytes(), now)
        for delay_seconds in (0.1, 0.16, 0.2):
            dispatcher.handle_tick(now + delay_seconds)
        received = np.frombuffer(bytes(responses), RESPONSE_DTYPE)[["id_high", "id_low", "tag"]]
        expected = [wire.REQUEST_RECORD.unpack_from(each)[:3] for each in records or ()]
        assert sorted(received.tolist()) == sorted(expected)
        assert dispatcher.in_flight_count == 0
        if other_count:
            raise InputError("the read is not only request frames")

    plain = wire.encode_frame(wire.SiteFrame.REQUESTS, encode_record())
    batch = wire.encode_frame(wire.SiteFrame.REQUESTS, encode_record(kind=Kind.CANCEL) * 3)
    flexible = wire.encode_frame(wire.SiteFrame.FLEXIBLE_REQUESTS, encode_record() * 4)
    return parse, [plain, batch + plain, flexible + plain + flexible, *_PROBES]


def create_http_parser() -> tuple[Callable[[bytes], None], list[bytes]]:
    """Return a parser that raises InputError if a response has status 400, and its examples."""
    gateway = _Gateway()

    def parse(data: bytes) -> None:
        output = gateway.exchange_bytes(gateway.application.create_connection, data)
        assert (
            output[:9] in (b"", b"HTTP/1.1 ")
            and b"HTTP/1.1 500 Internal Server Error\r" not in output
        )
        if b"HTTP/1.1 400 Bad Request\r" in output:
            raise InputError("the gateway refused a request")

    def encode_request(token: bytes, line: str, document: object = None) -> bytes:
        body = b"" if document is None else json.dumps(document).encode()
        head = b"%b HTTP/1.1\r\nauthorization: Bearer %b\r\n" % (line.encode(), token)
        return head + b"content-length: %d\r\n\r\n%b" % (len(body), body)

    shift = {"destination": "south", "power_kw": 5, "duration_seconds": 900, "start": "+10m"}
    shift["id"] = create_shift_id()
    absolute_shift = shift | {"start": "2030-01-01T00:00:00Z", "id": create_shift_id()}
    change = {"action": "set-limit", "limit_kw": 5, "reason": "r", "end": "2030-01-01T00:00:00Z"}
    chunked_body = json.dumps({"shifts": [shift]}).encode()
    return parse, [
        encode_request(_SITE_TOKEN, "POST /v1/shifts", shift)
        + encode_request(_SITE_TOKEN, f"GET /v1/shifts/{create_shift_id()}"),
        encode_request(_SITE_TOKEN, "POST /v1/shift-batches", {"shifts": [shift, absolute_shift]}),
        b"POST /v1/shift-batches HTTP/1.1\r\nauthorization: Bearer %b\r\nexpect: 100-continue\r\n"
        b"transfer-encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n"
        % (_SITE_TOKEN, len(chunked_body), chunked_body),
        encode_request(_CONTROL_TOKEN, "POST /v1/lines/north-central/changes", change),
        encode_request(_OPERATOR_TOKEN, "GET /v1/events?since=-1h&limit=5&line=north-central"),
        encode_request(_VIEWER_TOKEN, "GET /v1/lines?start=2030-01-01T00:00:00Z&interval_count=3")
        + encode_request(_VIEWER_TOKEN, "GET /v1/models/latest"),
    ]
