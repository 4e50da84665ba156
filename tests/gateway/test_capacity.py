"""Bookable power through the command line, the Python client and HTTP."""

import http.client
import json
import ssl
from datetime import datetime, timedelta

import msgspec
import pytest

from cerise.client import SinkOffer
from cerise.errors import InputError
from cerise.identity.tokens import TokenRole
from cerise.protocol import wire
from cerise.protocol.capacity import ReadHints
from tests.gateway.support import (
    TIMEOUT_SECONDS,
    RawSite,
    allocate_start,
    call_api,
    create_client,
    create_request,
)
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json, wait_until

ROUTE = ["north-central", "central-south"]


def test_every_interface_shows_a_transit_booking(cluster):
    start = allocate_start()
    with create_client(cluster, site_index=41) as site:
        query = "north", "south", start, 4
        before = site.read_capacity(*query)
        site.request_shift(create_request(start, 123_456, "central"))
        after = site.read_capacity(*query, changed_from=before)

    assert (before.power_kw, after.power_kw) == (400_000, 270_000)
    assert [(x.end - x.start, x.power_kw, list(x.route)) for x in after.periods] == [
        (timedelta(minutes=15), 270_000, ROUTE),
        (timedelta(minutes=5), 400_000, ROUTE),
    ]
    expected = json.loads(msgspec.json.encode(after.periods))
    command = "capacity", "--cluster", cluster.path, "--from", "north", "--to", "south"
    command += "--start", start.isoformat(), "--duration", "20m"
    path = f"/v1/capacity?destination=south&start={start:%Y-%m-%dT%H:%MZ}&interval_count=4"
    token = issue_test_token(cluster, TokenRole.VIEWER)
    # Each gateway has its own copy.
    wait_until(lambda: call_api(cluster, token, "GET", path)[1]["periods"] == expected)
    wait_until(lambda: run_cerise_json(*command)["periods"] == expected)
    assert "for the whole window: " in run_cerise(*command).stdout
    assert call_api(cluster, token, "GET", "/v1/capacity?destination=north")[0] == 400


def test_sink_bounds_the_power_of_its_routes(cluster):
    start = allocate_start()
    offer = SinkOffer(power_kw=2550, start=start, end=start + timedelta(minutes=20))
    with create_client(cluster, TokenRole.CONTROL, 1) as owner:
        owner.change_sink("capacity-hall", "south", offer)
    with create_client(cluster, site_index=44) as site:
        request = msgspec.structs.replace(create_request(start, 50), sink="capacity-hall")
        assert site.request_shift(request).status == "accepted"

        result = site.read_capacity("north", "south", start, 5, sink="Capacity-Hall")

        assert [each.power_kw for each in result.periods] == [2500, 2550, 0]
        with pytest.raises(InputError, match="not offered to you"):
            site.read_capacity("north", "south", sink="capacity")
    target = "/v1/capacity?destination=south&sink=capacity-hall"
    status, problem = call_api(cluster, issue_test_token(cluster), "GET", target)
    assert (status, "free_kw in /v1/sinks" in problem["detail"]) == (400, True)


def test_stream_reports_capacity_that_frees_up(cluster):
    start, gateway = allocate_start(), cluster.alliance.get_node("north-gateway-0")
    context = ssl.create_default_context(cafile=cluster.path / "ca.pem")
    connection = http.client.HTTPSConnection(
        gateway.host, gateway.http_port, timeout=TIMEOUT_SECONDS, context=context
    )
    headers = {"Authorization": f"Bearer {issue_test_token(cluster, site_index=42)}"}

    def wait_for_power(expected_kw):
        for _ in range(4 * TIMEOUT_SECONDS):
            line = response.readline()
            for period in json.loads(line[6:])["periods"] if line.startswith(b"data: ") else ():
                first, end = (datetime.fromisoformat(period[key]) for key in ("start", "end"))
                if first <= start < end and period["power_kw"] == expected_kw:
                    return end - first
        raise AssertionError(f"no event has power_kw={expected_kw}")

    with create_client(cluster, site_index=42) as site:
        shift = site.request_shift(create_request(start, 400_000))
        connection.request("GET", "/v1/capacity/stream?destination=south", headers=headers)
        with connection.getresponse() as response:
            wait_for_power(0)
            site.cancel_shift(shift.id)
            assert wait_for_power(400_000) == timedelta(minutes=15)
    connection.close()


def test_site_cannot_read_the_hints_of_all_operators(cluster):
    with RawSite(cluster, issue_test_token(cluster, site_index=43)) as site:
        call = wire.CALL_HEADER.pack(1) + msgspec.msgpack.encode(ReadHints())
        site.send_frame(wire.SiteFrame.CALL, call)

        assert site.read_frame()[0] == wire.SiteFrame.CALL_ERROR
