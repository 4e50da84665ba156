"""Partial, flexible and replacing requests, and listing, through each interface."""

import http.client
import json
import ssl
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import datetime, timedelta

import pytest
from msgspec.structs import replace

from cerise.client import create_shift_id
from cerise.errors import InputError
from tests.gateway.support import (
    TIMEOUT_SECONDS,
    allocate_start,
    call_api,
    create_client,
    create_request,
    read_reserved_kw,
)
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json


def test_client_takes_the_most_power_then_the_first_destination_then_the_earliest_start(cluster):
    start = allocate_start()
    later = start + timedelta(minutes=15)
    with create_client(cluster, site_index=60) as client:
        shifts = [
            client.request_shift(replace(create_request(start, power_kw, "central"), **options))
            for power_kw, options in (
                (361_000, {}),
                (40_000, {"min_power_kw": 1, "destination": ["south", "north"]}),
                (40_000, {"latest_start": later, "destination": ("south", "north")}),
                (40_000, {"min_power_kw": 10_000}),
            )
        ]
        listing = client.list_shifts()

    assert [(each.power_kw, each.destination, each.start) for each in shifts[1:]] == [
        (40_000, "north", start),
        (40_000, "south", later),
        (39_000, "south", start),
    ]
    assert set(listing.shifts) == set(shifts)
    assert listing.shifts[-1].start == later


def test_replacements_lose_no_capacity_to_a_rival(cluster):
    start, stop_event = allocate_start(), threading.Event()
    with (
        create_client(cluster, site_index=61) as client,
        create_client(cluster, site_index=62) as rival,
        ThreadPoolExecutor(1) as executor,
    ):

        def take_free_capacity():
            shift = rival.request_shift(replace(create_request(start, 400_000), min_power_kw=1))
            return shift.power_kw if shift.status == "accepted" else 0

        def poll_line():
            return sum(take_free_capacity() for _ in iter(stop_event.is_set, True))

        shift = client.request_shift(create_request(start, 30_000))
        rival_kw = executor.submit(poll_line)
        try:
            for index in range(1, 31):
                request = create_request(start, 30_000 - index)
                end = request.end + timedelta(minutes=5 * (index % 2))
                shift = client.request_shift(replace(request, end=end, replaces=shift.id))
                assert shift.status == "accepted"
        finally:
            stop_event.set()

        assert 370_000 < rival_kw.result() <= 370_030
        assert client.list_shifts("north").shifts == [shift]
        request = replace(create_request(start, 31_000), replaces=shift.id)
        assert client.request_shift(request).status == "refused"
        with pytest.raises(InputError, match="shift to replace is unknown"):
            rival.request_shift(request)
        assert client.get_shift(shift.id) == shift


def test_command_line_requests_replaces_and_lists(cluster):
    start = allocate_start()
    access = ("--cluster", cluster.path, "--token", issue_test_token(cluster, site_index=63))
    request = ("shift", "request", *access, "--from", "north", "--to", "south", "--to", "central")
    request += ("--start", start.isoformat(), "--duration", "15m")

    first = run_cerise_json(*request, "--power", "500MW", "--min-power", "10MW")
    second = run_cerise_json(*request, "--power", "20MW", "--replaces", first["id"])

    assert (first["power_kw"], first["destination"]) == (400_000, "south")
    assert read_reserved_kw(cluster, start) == 20_000
    assert run_cerise_json("shift", "list", *access)["shifts"] == [second]
    error = run_cerise(*request, "--power", "1MW", "--latest-start", "now", exit_code=2).stderr
    assert "latest start is before the start" in error


def test_http_replacement_is_streamed_and_held_until_acknowledged(cluster):
    start, token = allocate_start(), issue_test_token(cluster, site_index=64)
    later = start + timedelta(minutes=15)

    def request_shift(**fields):
        body = {"id": create_shift_id(), "start": start, "duration_seconds": 900.0, **fields}
        return call_api(cluster, token, "POST", "/v1/shifts", body | {"destination": ["south"]})[1]

    def list_ids(path):
        return {shift["id"] for shift in call_api(cluster, token, "GET", path)[1]["shifts"]}

    first = request_shift(power_kw=5e5, min_power_kw=5.0)
    delayed = request_shift(power_kw=1, latest_start=later)
    assert (first["power_kw"], datetime.fromisoformat(delayed["start"])) == (400_000, later)
    assert request_shift(power_kw=5.5)["status"] == 400
    gateway = cluster.alliance.get_node("north-gateway-1")
    context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
    connection = http.client.HTTPSConnection(
        gateway.host, gateway.http_port, timeout=TIMEOUT_SECONDS, context=context
    )
    with closing(connection):
        connection.request(
            "GET", "/v1/revocations/stream", None, {"Authorization": f"Bearer {token}"}
        )
        stream = connection.getresponse()
        second = request_shift(power_kw=1000, replaces=first["id"])
        event = json.loads(next(line for line in stream if line.startswith(b"data: "))[6:])

    assert stream.getheader("content-type") == "text/event-stream"
    assert (event["id"], event["status"], event["reason"]) == (first["id"], "revoked", "replaced")
    assert read_reserved_kw(cluster, start) == 400_000
    assert list_ids("/v1/revocations") == {first["id"]}
    call_api(cluster, token, "POST", f"/v1/shifts/{first['id']}/acknowledgement")
    assert read_reserved_kw(cluster, start) == 1000
    assert list_ids("/v1/shifts") == {second["id"], delayed["id"]}
