"""Interfaces and sinks, through the command line, the Python client and HTTP."""

import queue
from datetime import timedelta

import pytest
from msgspec.structs import replace

from cerise.client import LimitChange, SinkOffer, SiteAttestation, create_shift_id
from cerise.errors import AuthorizationError, InputError
from cerise.identity.tokens import TokenRole
from tests.gateway.support import (
    TIMEOUT_SECONDS,
    allocate_start,
    call_api,
    create_client,
    create_request,
)
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

TOPOLOGY = format_topology(operator_count=3)
INTERFACE = """
[[interface]]
name = "imports"
directions = ["north-central from north", "central-south from south"]
weights = [0.5, 1]
limit_mw = 100
owner = "op2"
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("counters"), TOPOLOGY) as running_cluster:
        yield running_cluster


def test_added_interface_counts_refuses_curtails_and_lists_its_shifts(cluster, tmp_path):
    start, revoked = allocate_start(), queue.Queue()
    window = "--start", start.isoformat(), "--duration", "10m"
    interface = "--cluster", cluster.path, "imports", *window
    with create_client(cluster, site_index=1) as site:
        older, newer = (site.request_shift(create_request(start, 120_000)) for _ in range(2))
        (tmp_path / "topology.toml").write_text(TOPOLOGY + INTERFACE)
        run_cerise(
            "member", "apply", "--cluster", cluster.path, "--topology", tmp_path / "topology.toml"
        )
        (status,) = wait_until(lambda: site.list_lines(start, 1, "central").interfaces)
        refusal = site.request_shift(create_request(start, 1))

    assert (status.intervals[0].booked_kw, status.intervals[0].capped) == (120_000, True)
    # A client of release 0.4.0 reads these two.
    assert (refusal.reason, refusal.line) == ("capacity", "north-central")
    assert refusal.detail.startswith("interface imports has 0 kW free")
    assert refusal.interface == "imports"
    assert "capped" in run_cerise("line", "list", "--cluster", cluster.path, *window).stdout
    assert "0.5 x north-central from north" in run_cerise("line", "show", *interface).stdout

    limit = LimitChange(limit_kw=0, start=start, end=start + timedelta(minutes=10))
    with create_client(cluster, TokenRole.CONTROL, 1) as other, pytest.raises(AuthorizationError):
        other.change_line("imports", "central", limit)
    result = run_cerise_json("line", "set-limit", *interface, "--limit", "60MW", "--curtail")
    assert (result["status"], result["directions"][0]["shift_count"]) == ("pending", 1)
    with create_client(cluster, TokenRole.CONTROL, 2) as owner:
        wait_until(lambda: owner.list_lines(start, 1, "central").interfaces[0].unacknowledged_sites)
        with pytest.raises(InputError, match="only a line takes an attestation"):
            owner.change_line("imports", "central", SiteAttestation(operator="op0", site_index=1))
    with create_client(cluster, site_index=1, on_revocation=revoked.put):
        shift = revoked.get(timeout=TIMEOUT_SECONDS)
    assert (shift.id, shift.reason, shift.interface) == (newer.id, "curtailed", "imports")

    export = "shift", "export", "--cluster", cluster.path, "--line", "imports", *window
    assert [each["energy_mwh"] for each in run_cerise_json(*export, "--summary")["rows"]] == [20]
    events = run_cerise_json("events", "--cluster", cluster.path, "--line", "imports")["events"]
    assert [(each["shift"]["id"], each["shift"]["status"]) for each in events] == [
        (older.id, "accepted"),
        (newer.id, "accepted"),
        (newer.id, "revoked"),
    ]
    owner = cluster, issue_test_token(cluster, TokenRole.CONTROL, 2)
    body, gateway = {"action": "set-limit", "limit_kw": 10**9}, "central-gateway-0"
    assert call_api(*owner, "POST", "/v1/lines/imports/changes", body, gateway)[0] == 200
    (status,) = call_api(*owner, "GET", "/v1/lines", None, gateway)[1]["interfaces"]
    assert (status["line"], status["intervals"][-1]["limit_kw"]) == ("imports", 10**9)

    start = allocate_start()
    with create_client(cluster, site_index=9) as site:
        for source in ("north", "south"):
            request = replace(create_request(start, 10), source=source, destination="central")
            assert site.request_shift(request).status == "accepted"
    window = "--start", start.isoformat(), "--duration", "10m"
    run_cerise("line", "set-limit", *interface[:3], *window, "--limit", "0MW", "--curtail")
    with create_client(cluster, site_index=9) as site:
        wait_until(lambda: {x.status for x in site.list_shifts().shifts} == {"revoked"})
        attest = "line", "attest", *interface[:3], "--for", "op0", "--site", "9"

        def get_held_kw():
            (status,) = site.list_lines(start, 1, "central").interfaces
            return status.intervals[0].booked_kw + status.intervals[0].held_kw

        # The owner of the first line does not own the second.
        run_cerise(*attest, "--operator", "op0", exit_code=AuthorizationError.exit_code)
        assert get_held_kw() == 15
        results = run_cerise_json(*attest)["directions"]
        assert [(each["line"], each["shift_count"]) for each in results] == [
            ("north-central", 1),
            ("central-south", 1),
        ]
        wait_until(lambda: get_held_kw() == 0)


def test_sink_is_offered_booked_curtailed_and_settled_alike_by_both_parties(cluster):
    start, revoked = allocate_start(), queue.Queue()
    window = "--start", start.isoformat(), "--duration", "15m"
    as_owner, as_buyer = (("--cluster", cluster.path, "--operator", x) for x in ("op2", "op0"))
    offer = "sink", "offer", *as_owner, "Hall-1", "--region", "south", *window
    terms = "--for", "op0", "--price", "42.5", "--contract", "PO 7/2"
    assert "would be applied" in run_cerise(*offer, "--power", "20MW", "--preview").stdout
    assert run_cerise_json(*offer, "--power", "20MW", *terms)["status"] == "applied"
    request = "shift", "request", *as_buyer, "--from", "north", "--to", "south", *window

    older = run_cerise_json(*request, "--sink", "hall-1", "--power", "12MW")
    assert (older["status"], older["sink"]) == ("accepted", "hall-1")
    assert (
        "sink is unknown"
        in run_cerise(*request, "--sink", "x", "--power", "1MW", exit_code=2).stderr
    )
    buyer = cluster, issue_test_token(cluster, site_index=2)
    body = {"destination": "south", "sink": "hall-1", "start": start, "duration_seconds": 900}
    newer, refusal = (
        call_api(*buyer, "POST", "/v1/shifts", body | {"id": create_shift_id(), "power_kw": 5000})[
            1
        ]
        for _ in range(2)
    )
    assert newer["status"] == "accepted"
    assert (refusal["reason"], refusal["free_kw"]) == ("sink_capacity", 3000)
    wait_until(lambda: call_api(*buyer, "GET", f"/v1/shifts/{newer['id']}")[1]["sink"] == "hall-1")
    with create_client(cluster, operator_index=1) as outsider:
        shift = outsider.request_shift(replace(create_request(start, 1), sink="hall-1"))
        assert (shift.reason, outsider.list_sinks(start).sinks) == ("sink_capacity", [])
    listing = run_cerise("sink", "list", *as_buyer, *window).stdout.splitlines()
    assert listing[1].split()[:4] + listing[1].split()[-5:] == (
        ["hall-1", "south", "op2", "op0", "20", "MW", "3", "MW", "42.5"]
    )

    assert (
        "keep their price"
        in run_cerise(*offer, "--power", "20MW", "--price", "50", exit_code=3).stdout
    )
    lower = SinkOffer(power_kw=12_000, start=start, end=start + timedelta(minutes=15), curtail=True)
    with create_client(cluster, TokenRole.OPERATOR, 2) as reader, pytest.raises(AuthorizationError):
        reader.change_sink("hall-1", "south", lower)
    with create_client(cluster, TokenRole.CONTROL, 2) as owner:
        assert owner.change_sink("hall-1", "south", lower).shift_count == 1
        wait_until(lambda: owner.list_sinks(start).sinks[0].unacknowledged_sites == ["op0/2"])
    with create_client(cluster, site_index=2, on_revocation=revoked.put) as site:
        assert revoked.get(timeout=TIMEOUT_SECONDS).id == newer["id"]
        assert site.get_shift(newer["id"]).sink == "hall-1"

    owed, billed = (run_cerise_json("sink", "export", *x)["rows"] for x in (as_buyer, as_owner))
    assert owed == billed
    (row,) = billed
    assert (row["operator"], row["contract"], row["day"]) == ("op0", "PO 7/2", f"{start:%F}")
    assert (row["energy_mwh"], row["amount"]) == (3, 127.5)
    events = "events", "--sink", "hall-1", "--region", "south"
    statuses = [each["shift"]["status"] for each in run_cerise_json(*events, *as_owner)["events"]]
    assert statuses == ["accepted", "accepted", "revoked"]
    as_outsider = "--cluster", cluster.path, "--operator", "op1"
    assert run_cerise_json(*events, *as_outsider)["events"] == []
    assert run_cerise_json("sink", "export", *as_outsider)["rows"] == []
    shifts = run_cerise_json("shift", "export", *as_buyer, *window)["rows"]
    assert {(each["sink"], each["route"]) for each in shifts} == {
        ("hall-1", "north-central central-south")
    }

    def call_as_owner(method, path, body=None):
        token = issue_test_token(cluster, TokenRole.CONTROL, 2)
        return call_api(cluster, token, method, path, body, "south-gateway-0")[1]

    assert call_as_owner("GET", "/v1/sink-settlement?start=now")["rows"] == billed
    assert len(call_as_owner("GET", "/v1/events?sink=hall-1")["events"]) == 3
    call_as_owner("POST", "/v1/sinks/hall-2/changes", {"action": "offer", "power_kw": 7})
    sinks = call_as_owner("GET", "/v1/sinks")["sinks"]
    assert (sinks[1]["sink"], sinks[1]["periods"][-1]["free_kw"]) == ("hall-2", 7)
