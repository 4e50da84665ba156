"""Bad input on the binary protocol gets a specific error, books nothing and disturbs nobody."""

import contextlib
import random
import ssl
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from cerise.cluster.local import LocalCluster
from cerise.identity.tokens import TokenRole
from cerise.protocol import wire
from cerise.protocol.codes import INTERVAL_SECONDS, InvalidField, Kind, Reason, Status
from cerise.protocol.wire import FRAME_HEADER, SiteFrame, encode_frame
from tests.gateway.support import RawSite, connect_tls, create_client, encode_record
from tests.support.clusters import issue_test_token, run_cerise, wait_until

CURRENT_INTERVAL = int(time.time()) // INTERVAL_SECONDS


def count_events(cluster: LocalCluster) -> int:
    with create_client(cluster, TokenRole.OPERATOR) as client:
        return len(client.read_events(limit=10**6, include_refused=True, source="north").events)


@pytest.fixture(autouse=True)
def check_isolation(cluster: LocalCluster) -> Iterator[None]:
    """Fail unless nothing was decided and another site's open connection still works."""
    event_count = count_events(cluster)
    with RawSite(cluster, issue_test_token(cluster, site_index=99)) as bystander:
        yield
        assert count_events(cluster) == event_count
        assert bystander.exchange_record(encode_record()).status == Status.ACCEPTED


@pytest.mark.parametrize(
    ("overrides", "expected_validation_error"),
    [
        ({"power_kw": 0}, InvalidField.POWER),
        ({"power_kw": -5 % 2**32}, InvalidField.POWER),
        ({"power_kw": 2**31}, InvalidField.POWER),
        ({"destination": 3}, InvalidField.UNKNOWN_REGION),
        ({"destination": 0}, InvalidField.SAME_REGION),
        ({"interval_count": 0}, InvalidField.EMPTY_WINDOW),
        ({"start_interval": CURRENT_INTERVAL - 2}, InvalidField.PAST_WINDOW),
        ({"start_interval": CURRENT_INTERVAL + 600}, InvalidField.DISTANT_WINDOW),
        ({"start_interval": 2**32 - 1, "interval_count": 2**16 - 1}, InvalidField.DISTANT_WINDOW),
        (
            {"id_high": uuid.UUID("7f000000-0000-4000-8000-000000000000").int >> 64},
            InvalidField.ID_VERSION,
        ),
        ({"kind": Kind.PREPARE}, InvalidField.KIND),
        ({"kind": Kind.TIME_OUT}, InvalidField.KIND),
    ],
)
def test_invalid_field_is_named(
    cluster: LocalCluster, overrides: dict[str, int], expected_validation_error: InvalidField
) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site:
        response = site.exchange_record(encode_record(**overrides))

    assert (response.status, response.reason) == (Status.REJECTED, Reason.INVALID)
    assert response.validation_error == expected_validation_error


@pytest.mark.parametrize(
    ("data", "expected_code"),
    [
        (FRAME_HEADER.pack(2**32 - 1, SiteFrame.REQUESTS, 1), "oversized_frame"),
        (FRAME_HEADER.pack(32, SiteFrame.REQUESTS, 2), "unsupported_version"),
        (FRAME_HEADER.pack(0, SiteFrame.REQUESTS, 1), "malformed_frame"),
        (FRAME_HEADER.pack(0, SiteFrame.ANSWERS, 1), "malformed_frame"),
        (encode_frame(SiteFrame.CALL, b"1"), "malformed_frame"),
        (encode_frame(SiteFrame.HELLO, b"again"), "malformed_frame"),
        (encode_frame(SiteFrame.KEY_PROOF, bytes(wire.NONCE_SIZE)), "malformed_frame"),
    ],
)
def test_bad_frame_closes_its_connection(
    cluster: LocalCluster, data: bytes, expected_code: str
) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.socket.sendall(data)

        assert site.read_failure()["code"] == expected_code


def test_flood_of_pings_is_cut_short(cluster: LocalCluster) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.socket.sendall(encode_frame(SiteFrame.PING) * 2000)

        for _ in range(wire.MAX_PIPELINED_FRAME_COUNT):
            assert site.read_frame() == (SiteFrame.PING, b"")
        assert site.read_failure()["code"] == "unavailable"


def test_partial_record_spoils_its_frame(cluster: LocalCluster) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.send_frame(SiteFrame.REQUESTS, encode_record() + encode_record()[:-1])

        assert "63 bytes" in site.read_failure()["message"]


def test_truncated_frame_is_reported(cluster: LocalCluster) -> None:
    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.socket.sendall(encode_frame(SiteFrame.REQUESTS, encode_record() * 2)[:-1])
        # This sends close_notify, and fails if the gateway's error has already arrived.
        site.socket.setblocking(False)
        with contextlib.suppress(ssl.SSLError):
            site.socket.unwrap()

    wait_until(
        lambda: (
            b'{code="truncated_frame"}' in cluster.fetch_admin_page("north-gateway-0", "/metrics")
        )
    )


def test_nothing_is_served_or_buffered_before_the_token(cluster: LocalCluster) -> None:
    with RawSite(cluster, None) as site:
        site.send_frame(SiteFrame.REQUESTS, encode_record())
        assert "send HELLO" in site.read_failure()["message"]
    with RawSite(cluster, None) as site:
        site.socket.sendall(FRAME_HEADER.pack(wire.MAX_HELLO_BYTES + 1, SiteFrame.HELLO, 1))
        assert site.read_failure()["code"] == "oversized_frame"


def test_bad_tokens_are_refused_with_their_cause(cluster: LocalCluster) -> None:
    own_token, other_token = (issue_test_token(cluster, site_index=index) for index in (1, 2))
    tokens_by_cause = {
        "malformed": "not-a-token",
        "signature": f"{other_token.rpartition('.')[0]}.{own_token.rpartition('.')[2]}",
        "expired": issue_test_token(cluster, lifetime_seconds=-1),
    }
    for cause, token in tokens_by_cause.items():
        with RawSite(cluster, None) as site:
            hello = encode_frame(SiteFrame.HELLO, token.encode())
            site.socket.sendall(hello + encode_frame(SiteFrame.REQUESTS, encode_record()))
            failure = site.read_failure()

        assert failure["code"] == "unauthorized"
        assert cause in failure["message"]


def test_operator_token_cannot_request(cluster: LocalCluster) -> None:
    with RawSite(cluster, issue_test_token(cluster, TokenRole.OPERATOR)) as site:
        site.send_frame(SiteFrame.REQUESTS, encode_record())

        assert site.read_failure()["code"] == "unauthorized"


def test_open_connection_ends_with_its_token(cluster: LocalCluster, tmp_path: Path) -> None:
    revoked_token = issue_test_token(cluster, site_index=3)
    (tmp_path / "token").write_text(revoked_token)
    with (
        RawSite(cluster, issue_test_token(cluster, lifetime_seconds=3)) as expiring,
        RawSite(cluster, revoked_token) as revoked,
    ):
        run_cerise("token", "revoke", "--cluster", cluster.path, tmp_path / "token")

        assert "revoked" in revoked.read_failure()["message"]
        assert "expired" in expiring.read_failure()["message"]


def test_client_that_never_reads_is_dropped(cluster: LocalCluster) -> None:
    frame = encode_frame(SiteFrame.REQUESTS, encode_record(power_kw=0) * wire.MAX_RECORDS_PER_FRAME)

    def send_frames(site: RawSite) -> None:
        for _ in range(2000):
            site.socket.sendall(frame)

    # Python 3.14 leaves the reset in the thread's OpenSSL error queue, and would report it again on
    # the bystander's socket.
    with (
        RawSite(cluster, issue_test_token(cluster, operator_index=1)) as site,
        ThreadPoolExecutor(1) as executor,
        pytest.raises((ConnectionError, ssl.SSLError)),
    ):
        executor.submit(send_frames, site).result()


def test_random_bytes_raise_no_exception_in_the_gateway(cluster: LocalCluster) -> None:
    generator = random.Random(0)
    hello = encode_frame(SiteFrame.HELLO, issue_test_token(cluster).encode())
    request = b"GET /v1/lines?interval_count=1 HTTP/1.1\r\nAuthorization: Bearer x\r\n\r\n"
    for _ in range(60):
        call = encode_frame(SiteFrame.CALL, generator.randbytes(generator.randrange(40)))
        for port_name, valid in (("port", hello + call), ("http_port", request)):
            data = bytearray(valid)
            data[-1 - generator.randrange(60)] = generator.randrange(256)
            with connect_tls(cluster, port_name) as connection:
                connection.sendall(data + generator.randbytes(generator.randrange(20)))

    with RawSite(cluster, issue_test_token(cluster)) as site:
        site.send_frame(SiteFrame.CALL, bytes(4) + b"\x91" * 5000)
        assert site.read_frame()[0] == SiteFrame.CALL_ERROR
    assert "Traceback" not in cluster.get_node_directory("north-gateway-0").log_path.read_text()
