"""A cancellation is reported as done or as rejected only if that is certain."""

import asyncio
from unittest import mock

import pytest

from cerise.client import AsyncClient, create_shift_id
from cerise.protocol.codes import Kind
from cerise.protocol.shifts import Shift
from tests.support.clusters import create_cluster, issue_test_token

SHIFT_ID = create_shift_id()


@pytest.fixture(scope="module")
def credentials(tmp_path_factory):
    cluster = create_cluster(tmp_path_factory.mktemp("grid"))
    return cluster.alliance, issue_test_token(cluster)


def replace_gateways(monkeypatch, respond):
    def create_channel(gateways, _tracker, _token, handle_revocation, _handle_change):
        async def resolve_requests(requests, *_arguments, **_options):
            return [respond(gateways[0].region_index, requests[0][5], handle_revocation)]

        return mock.Mock(resolve_requests=resolve_requests)

    monkeypatch.setattr("cerise.client.async_client.RegionChannel", create_channel)


@pytest.mark.parametrize(
    ("method", "expected_status"),
    [("cancel_shift", "unknown"), ("acknowledge_revocation", "unknown"), ("get_shift", "revoked")],
)
def test_pushed_revocation_confirms_no_release(credentials, monkeypatch, method, expected_status):
    def respond(_region_index, _kind, handle_revocation):
        handle_revocation(Shift(SHIFT_ID, "revoked", "curtailed", source="north", power_kw=1))
        return Shift(SHIFT_ID, "unknown", source="north")

    replace_gateways(monkeypatch, respond)
    shift = asyncio.run(getattr(AsyncClient(*credentials), method)(SHIFT_ID, "north"))
    assert shift.status == expected_status


@pytest.mark.parametrize(("reachable_count", "expected_status"), [(0, "rejected"), (1, "unknown")])
def test_cancellation_that_a_region_recorded_is_not_rejected(
    credentials, monkeypatch, reachable_count, expected_status
):
    def respond(region_index, kind, _handle_revocation):
        if kind == Kind.CANCEL and region_index >= reachable_count:
            return Shift(SHIFT_ID, "rejected", "no_gateway", source="south")
        if kind == Kind.CANCEL:
            return Shift(SHIFT_ID, "cancelled", source="north")
        return Shift(SHIFT_ID, "rejected", "not_found", source="north")

    replace_gateways(monkeypatch, respond)
    assert asyncio.run(AsyncClient(*credentials).cancel_shift(SHIFT_ID)).status == expected_status


@pytest.mark.parametrize("status", ["rejected", "unknown"])
def test_no_region_gets_a_tombstone_while_one_is_unreachable(credentials, monkeypatch, status):
    def respond(region_index, kind, _handle_revocation):
        assert kind == Kind.LOOKUP
        if region_index == 0:
            return Shift(SHIFT_ID, status, "no_gateway", source="north")
        return Shift(SHIFT_ID, "rejected", "not_found", source="south")

    replace_gateways(monkeypatch, respond)
    assert asyncio.run(AsyncClient(*credentials).cancel_shift(SHIFT_ID)).status == "rejected"


@pytest.mark.parametrize("status", ["revoked", "accepted"])
def test_shift_is_cancelled_if_its_region_has_lost_the_revocation(credentials, monkeypatch, status):
    kinds = []

    def respond(_region_index, kind, handle_revocation):
        kinds.append(kind)
        if kind == Kind.LOOKUP:
            handle_revocation(Shift(SHIFT_ID, "revoked", "curtailed", source="north", power_kw=1))
        return Shift(SHIFT_ID, "cancelled" if kind == Kind.CANCEL else status, source="north")

    async def receive_revocation():
        options = {"on_revocation": lambda _shift: None, "acknowledges_foreign_shifts": True}
        async with AsyncClient(*credentials, **options) as client:
            await client.get_shift(SHIFT_ID, "north")
            while len(kinds) < 2:
                await asyncio.sleep(0.01)

    replace_gateways(monkeypatch, respond)
    asyncio.run(receive_revocation())

    expected = [Kind.LOOKUP, Kind.ACKNOWLEDGE_REVOCATION] + [Kind.CANCEL] * (status == "accepted")
    assert kinds == expected
