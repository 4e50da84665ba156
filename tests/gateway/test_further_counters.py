"""Interfaces and sinks, through the command line, the Python client and HTTP."""

import queue
from datetime import timedelta

import pytest

from cerise.client import LimitChange, SiteAttestation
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
