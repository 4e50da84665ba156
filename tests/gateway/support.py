"""Raw connections and request builders for tests against a real cluster."""

import http.client
import itertools
import json
import socket
import ssl
import time
from datetime import UTC, datetime, timedelta
from typing import Any

from cerise.client import Client, ShiftRequest, create_shift_id
from cerise.cluster.local import LocalCluster
from cerise.identity.tls import create_site_context, get_server_name
from cerise.identity.tokens import TokenRole
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS, Kind
from cerise.protocol.shifts import parse_shift_id
from tests.support.clusters import issue_test_token

TIMEOUT_SECONDS = 30
_window_numbers = itertools.count()


def allocate_start() -> datetime:
    """Return the start of 30 minutes that no other test uses."""
    hour = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)
    return hour + timedelta(hours=3, minutes=30 * next(_window_numbers))


def create_request(
    start: datetime, power_kw: int, source: str = "north", destination: str = "south"
) -> ShiftRequest:
    end = start + timedelta(minutes=15)
    return ShiftRequest(
        source=source, destination=destination, power_kw=power_kw, start=start, end=end
    )


def create_client(
    cluster: LocalCluster,
    role: TokenRole = TokenRole.SITE,
    operator_index: int = 0,
    site_index: int = 0,
    **options: Any,
) -> Client:
    token = issue_test_token(cluster, role, operator_index, site_index=site_index)
    return Client(cluster.alliance, token, **{"timeout_seconds": TIMEOUT_SECONDS, **options})


def read_reserved_kw(cluster: LocalCluster, start: datetime, source: str = "north") -> int:
    """Return the booked and held power on the directions that leave `source`."""
    with create_client(cluster, TokenRole.VIEWER) as client:
        intervals = [line.intervals[0] for line in client.list_lines(start, 1, source).lines]
    return sum(interval.booked_kw + interval.held_kw for interval in intervals)


def encode_record(**overrides: int) -> bytes:
    """Return a REQUEST_RECORD from north to south that is valid unless a field is overridden."""
    id_high, id_low = parse_shift_id(create_shift_id())
    fields = {
        "id_high": id_high,
        "id_low": id_low,
        "tag": 0,
        "power_kw": 1000,
        "start_interval": int(time.time()) // INTERVAL_SECONDS + 6,
        "interval_count": 1,
        "kind": Kind.RESERVE,
        "destination": 2,
    }
    return wire.REQUEST_RECORD.pack(*(fields | overrides).values())


def connect_tls(cluster: LocalCluster, port_name: str = "port") -> ssl.SSLSocket:
    gateway = cluster.alliance.get_node("north-gateway-0")
    plain = socket.create_connection((gateway.host, getattr(gateway, port_name)), TIMEOUT_SECONDS)
    context = create_site_context(cluster.alliance)
    return context.wrap_socket(plain, server_hostname=get_server_name(gateway))


class RawSite:
    """A connection to north's gateway that can send any bytes."""

    def __init__(self, cluster: LocalCluster, token: str | None) -> None:
        self.socket = connect_tls(cluster)
        self._reader = self.socket.makefile("rb")
        if token is not None:
            self.send_frame(wire.SiteFrame.HELLO, token.encode())
            assert self.read_frame()[0] == wire.SiteFrame.WELCOME

    def __enter__(self) -> "RawSite":
        return self

    def __exit__(self, *_exception: object) -> None:
        self._reader.close()
        self.socket.close()

    def send_frame(self, kind: wire.SiteFrame, payload: bytes) -> None:
        self.socket.sendall(wire.encode_frame(kind, payload))

    def read_frame(self) -> tuple[int, bytes]:
        length, kind, _ = wire.FRAME_HEADER.unpack(self._reader.read(wire.FRAME_HEADER.size))
        return kind, self._reader.read(length)

    def exchange_record(self, record: bytes) -> wire.ShiftResponse:
        self.send_frame(wire.SiteFrame.REQUESTS, record)
        kind, payload = self.read_frame()
        assert kind == wire.SiteFrame.ANSWERS
        return wire.ShiftResponse(*wire.RESPONSE_RECORD.unpack(payload))

    def read_failure(self) -> dict[str, str]:
        """Return the ERROR frame, and check that the gateway sends nothing after it."""
        kind, payload = self.read_frame()
        assert kind == wire.SiteFrame.ERROR
        assert self._reader.read() == b""
        return json.loads(payload)


def call_api(
    cluster: LocalCluster,
    token: str | None,
    method: str,
    path: str,
    body: object = None,
    gateway_name: str = "north-gateway-0",
) -> tuple[int, Any]:
    """Return the status and JSON document of one request to a gateway."""
    gateway = cluster.alliance.get_node(gateway_name)
    context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
    connection = http.client.HTTPSConnection(
        gateway.host, gateway.http_port, timeout=TIMEOUT_SECONDS, context=context
    )
    try:
        content = body if body is None or isinstance(body, bytes) else json.dumps(body, default=str)
        headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        connection.request(method, path, content, headers)
        response = connection.getresponse()
        expected_type = "application/problem+json" if response.status >= 400 else "application/json"
        assert response.getheader("content-type") == expected_type
        return response.status, json.loads(response.read())
    finally:
        connection.close()
