"""The HTTPS API."""

import json
import re
import time
from typing import Any

import pytest

from cerise.client import create_shift_id
from cerise.cluster.local import LocalCluster
from cerise.gateway.http.shifts import NewShift
from cerise.identity.tokens import TokenRole
from tests.gateway.support import (
    allocate_start,
    call_api,
    connect_tls,
    create_client,
    read_reserved_kw,
)
from tests.support.clusters import issue_test_token, wait_until


def create_body(**overrides: Any) -> dict[str, Any]:
    fields = {"destination": "south", "power_kw": 300_000, "start": "+1h", "duration_seconds": 900}
    return {"id": create_shift_id(), **fields, **overrides}


def exchange_bytes(cluster: LocalCluster, data: bytes) -> bytes:
    """Send `data` and return everything until the gateway closes the connection."""
    with connect_tls(cluster, "http_port") as connection, connection.makefile("rb") as reader:
        connection.sendall(data)
        return reader.read()


def list_statuses(responses: bytes) -> list[int]:
    return [int(status) for status in re.findall(rb"HTTP/1.1 (\d+)", responses)]


def test_shift_life_cycle_is_shared_with_the_binary_protocol(cluster: LocalCluster) -> None:
    token = issue_test_token(cluster, site_index=5)
    body = create_body(start=allocate_start())
    path = f"/v1/shifts/{body['id']}"

    status, shift = call_api(cluster, token, "POST", "/v1/shifts", body)
    _, refusal = call_api(cluster, token, "POST", "/v1/shifts", create_body(start=body["start"]))

    assert (status, shift["status"]) == (200, "accepted")
    assert (refusal["reason"], refusal["free_kw"]) == ("capacity", 100_000)
    assert call_api(cluster, token, "POST", "/v1/shifts", body) == (200, shift)
    assert call_api(cluster, token, "POST", "/v1/shifts", {**body, "power_kw": 1})[0] == 409
    assert call_api(cluster, token, "GET", path) == (200, shift)
    assert call_api(cluster, issue_test_token(cluster, site_index=6), "GET", path)[0] == 404
    with create_client(cluster, site_index=5) as client:
        assert client.get_shift(body["id"]).status == "accepted"
    assert call_api(cluster, token, "POST", f"{path}/cancellation")[1]["status"] == "cancelled"


def test_repeated_request_without_an_id_books_nothing(cluster: LocalCluster) -> None:
    token, body = issue_test_token(cluster), create_body(start=allocate_start(), power_kw=1)
    del body["id"]
    calls = [("/v1/shifts", body), ("/v1/shift-batches", {"shifts": [body]})] * 2

    responses = [call_api(cluster, token, "POST", *call) for call in calls]

    assert read_reserved_kw(cluster, body["start"]) == 0
    assert all(status == 400 and "`id`" in problem["detail"] for status, problem in responses)


@pytest.mark.parametrize(("start", "expected_start"), [("now", 0), ("+10m", 600)])
def test_relative_start_is_unchanged_by_a_retry_in_the_next_interval(
    monkeypatch: pytest.MonkeyPatch, start: str, expected_start: int
) -> None:
    interval_start = 1_700_000_100
    with monkeypatch.context() as patch:
        patch.setattr(time, "time_ns", lambda: (interval_start + 299) * 10**9)
        shift = NewShift(**create_body(start=start))

    assert shift.parse_time(shift.start) == interval_start + expected_start


def test_batch_keeps_its_order_and_a_malformed_one_books_nothing(cluster: LocalCluster) -> None:
    token, start = issue_test_token(cluster), allocate_start()
    bodies = [create_body(start=start), create_body(start=start), create_body(start="-1h")]

    malformed = {"shifts": [*bodies, create_body(destination="mars")]}
    status, problem = call_api(cluster, token, "POST", "/v1/shift-batches", malformed)
    assert (status, problem["detail"][:9]) == (400, "shifts[3]")
    assert read_reserved_kw(cluster, start) == 0

    _, result = call_api(cluster, token, "POST", "/v1/shift-batches", {"shifts": bodies})
    assert [shift["id"] for shift in result["shifts"]] == [body["id"] for body in bodies]
    assert [shift["status"] for shift in result["shifts"]] == ["accepted", "refused", "rejected"]


@pytest.mark.parametrize(
    ("body", "expected_status", "expected_text"),
    [
        (create_body(power_kw=0), 400, "power_kw"),
        (create_body(power_kw=2**31), 400, "power_kw"),
        (create_body(power_mw=1), 400, "unknown field"),
        (create_body(start="2030-01-01T00:00:00"), 400, "UTC offset"),
        (create_body(start=""), 400, "RFC 3339"),
        (create_body(id="7"), 400, "not a UUID"),
        (create_body(id="f47ac10b-58cc-4372-a567-0e02b2c3d479"), 400, "new-id"),
        (create_body(source="central"), 421, "https://"),
        (b"{", 400, "truncated"),
        (b" " * 5000, 413, "4096 bytes"),
    ],
)
def test_bad_request_gets_a_problem_document(
    cluster: LocalCluster, body: object, expected_status: int, expected_text: str
) -> None:
    status, problem = call_api(cluster, issue_test_token(cluster), "POST", "/v1/shifts", body)

    assert status == problem["status"] == expected_status
    assert expected_text in problem["detail"]


def test_every_documented_operation_needs_a_token(cluster: LocalCluster) -> None:
    _, document = call_api(cluster, None, "GET", "/openapi.json")
    expired_token = issue_test_token(cluster, lifetime_seconds=-1)

    statuses = [
        call_api(cluster, token, method.upper(), path)[0]
        for path, operations in document["paths"].items()
        for method in operations
        for token in (None, expired_token)
    ]

    assert len(statuses) > 20
    assert set(statuses) == {401}
    references = set(re.findall(r'#/components/schemas/(\w+)"', json.dumps(document)))
    assert references == set(document["components"]["schemas"])


def test_openapi_document_declares_the_times_of_results(cluster):
    _, document = call_api(cluster, None, "GET", "/openapi.json")

    properties = document["components"]["schemas"]["Shift"]["properties"]
    for name in ("start", "end", "interval"):
        assert properties[name]["anyOf"][0] == {"type": "string", "format": "date-time"}


def test_curtailment_over_http(cluster: LocalCluster) -> None:
    site, control = (
        issue_test_token(cluster, site_index=7),
        issue_test_token(cluster, TokenRole.CONTROL),
    )
    start, end = allocate_start(), allocate_start()
    cursor = call_api(cluster, site, "GET", "/v1/events")[1]["cursor"]
    _, shift = call_api(cluster, site, "POST", "/v1/shifts", create_body(start=start))
    change = {"action": "set-limit", "limit_kw": 0, "start": start, "end": end, "curtail": True}
    path = "/v1/lines/north-central/changes"

    assert call_api(cluster, site, "POST", path, change)[0] == 403
    assert call_api(cluster, control, "POST", path, change)[1]["status"] == "pending"
    revoked = wait_until(lambda: call_api(cluster, site, "GET", "/v1/revocations")[1]["shifts"])
    assert [each["id"] for each in revoked] == [shift["id"]]
    assert call_api(cluster, site, "GET", "/v1/lines")[1]["lines"][0]["pending"]
    call_api(cluster, site, "POST", f"/v1/shifts/{shift['id']}/acknowledgement")

    wait_until(lambda: not call_api(cluster, site, "GET", "/v1/lines")[1]["lines"][0]["pending"])
    events = call_api(cluster, site, "GET", f"/v1/events?cursor={cursor}")[1]["events"]
    assert [event["shift"]["status"] for event in events] == ["accepted", "revoked"]


def test_rounds_need_a_staff_token_and_training(cluster: LocalCluster) -> None:
    viewer = issue_test_token(cluster, TokenRole.VIEWER)

    assert call_api(cluster, issue_test_token(cluster), "GET", "/v1/rounds")[0] == 403
    assert call_api(cluster, viewer, "GET", "/v1/models/latest/file")[0] == 403
    assert "does not train" in call_api(cluster, viewer, "GET", "/v1/rounds")[1]["detail"]


def test_pipelined_and_chunked_requests_are_answered_in_order(cluster: LocalCluster) -> None:
    head = f"HTTP/1.1\r\nAuthorization: Bearer {issue_test_token(cluster)}\r\n"
    body = json.dumps(create_body(power_kw=1))
    chunks = f"{len(body):x}\r\n{body}\r\n0\r\n\r\n"
    requests = [
        f"POST /v1/shifts {head}Transfer-Encoding: chunked\r\n\r\n{chunks}",
        f"GET /v1/shifts/{create_shift_id()} {head}\r\n",
        f"GET /v1/lines?interval_count=0 {head}\r\n",
    ]

    responses = exchange_bytes(
        cluster, "".join([*requests * 20, f"PUT /v1/lines {head}\r\n"]).encode()
    )

    assert list_statuses(responses) == [200, 404, 400] * 20 + [405]


def test_size_limits_apply_before_the_request_ends(cluster: LocalCluster) -> None:
    post = f"POST /v1/shifts HTTP/1.1\r\nAuthorization: Bearer {issue_test_token(cluster)}\r\n"
    endless_chunk = f"{post}Transfer-Encoding: chunked\r\n\r\nffffff\r\n{' ' * 30_000}"
    expectation = f"{post}Expect: 100-continue\r\nContent-Length: 999999999\r\n\r\n"

    assert list_statuses(exchange_bytes(cluster, b"GET / HTTP/1.1\r\nX: " + b"x" * 30_000)) == [431]
    assert list_statuses(exchange_bytes(cluster, endless_chunk.encode())) == [413]
    assert list_statuses(exchange_bytes(cluster, expectation.encode())) == [413]


@pytest.mark.parametrize(("body", "expected_status"), [({}, 200), (b"null", 200), ({"a": 1}, 400)])
def test_cancellation_takes_an_empty_object(cluster, body, expected_status):
    path = f"/v1/shifts/{create_shift_id()}/cancellation"
    assert call_api(cluster, issue_test_token(cluster), "POST", path, body)[0] == expected_status
