"""Large listings and pipelined shift requests on a real gateway."""

import http.client
import json
import time

from cerise.client import create_shift_id
from tests.gateway.support import (
    allocate_start,
    call_api,
    connect_tls,
    create_client,
    create_request,
)
from tests.support.clusters import issue_test_token

START = allocate_start()


def exchange_pipelined(cluster, token, requests):
    """Send all (request line, document) pairs at once, and return the responses' documents."""
    data = b""
    for line, document in requests:
        body = "" if document is None else json.dumps(document)
        head = f"{line} HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: {len(body)}"
        data += f"{head}\r\n\r\n{body}".encode()
    documents = []
    with connect_tls(cluster, "http_port") as connection, connection.makefile("rb") as reader:
        connection.sendall(data)
        time.sleep(0.5)
        for _ in requests:
            reader.readline()
            length = int(http.client.parse_headers(reader)["content-length"])
            documents.append(json.loads(reader.read(length)))
    return documents


def test_listing_has_bounded_pages_that_cover_every_shift(cluster):
    with create_client(cluster, site_index=771) as client:
        shifts = client.request_shifts([create_request(START, 1) for _ in range(2001)])
    token, pages, cursor = issue_test_token(cluster, site_index=771), [], ""
    while cursor is not None:
        _, page = call_api(cluster, token, "GET", f"/v1/shifts?cursor={cursor}")
        pages.append([shift["id"] for shift in page["shifts"]])
        cursor = page.get("next_cursor")

    assert list(map(len, pages)) == [1000, 1000, 1]
    assert [each for page in pages for each in page] == sorted(shift.id for shift in shifts)
    documents = exchange_pipelined(cluster, token, [("GET /v1/shifts", None)] * 64)
    assert [len(each["shifts"]) for each in documents] == [1000] * 64


def test_pipelined_requests_see_the_earlier_ones(cluster):
    requests = []
    for _ in range(20):
        shift = {"id": create_shift_id(), "destination": "south", "power_kw": 1}
        shift |= {"start": START.isoformat(), "duration_seconds": 900}
        requests += [("POST /v1/shifts", shift), (f"GET /v1/shifts/{shift['id']}", None)]

    documents = exchange_pipelined(cluster, issue_test_token(cluster, site_index=772), requests)

    assert [each["status"] for each in documents] == ["accepted"] * 40
