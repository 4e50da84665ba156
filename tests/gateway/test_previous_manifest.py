"""A command or client with the previous manifest gives the results of the current one."""

import asyncio
import shutil
from datetime import timedelta

import pytest

from cerise.cli.client_options import ClusterAccess
from cerise.client import AsyncClient, Client, ClosureChange, LimitChange, channel
from cerise.config.alliance import Role, load_alliance
from cerise.identity.principal import TokenRole
from cerise.protocol.shifts import ShiftCodec
from tests.gateway.support import TIMEOUT_SECONDS, allocate_start, create_request
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise_json,
    run_cluster,
    wait_until,
)

CODES = {"north": "10YES-REE------0", "south": "10YPT-REN------W"}
ADDITION = """
[[line]]
name = "parallel"
regions = ["north", "south"]
limit_mw = 400
[[interface]]
name = "border"
directions = ["north-south from north", "parallel from north"]
limit_mw = 800
"""
START = allocate_start()
DOCUMENT = f"""<Publication_MarketDocument
 xmlns="urn:iec62325.351:tc57wg16:451-3:publicationdocument:7:0">
<mRID>ntc</mRID><revisionNumber>1</revisionNumber><type>A61</type><TimeSeries><mRID>1</mRID>
<in_Domain.mRID>{CODES["south"]}</in_Domain.mRID><out_Domain.mRID>{CODES["north"]}</out_Domain.mRID>
<quantity_Measure_Unit.name>MAW</quantity_Measure_Unit.name><curveType>A03</curveType>
<Period><timeInterval><start>{START + timedelta(days=3):%Y-%m-%dT%H:00Z}</start>
<end>{START + timedelta(days=4):%Y-%m-%dT%H:00Z}</end></timeInterval><resolution>PT60M</resolution>
<Point><position>1</position><quantity>300</quantity></Point></Period>
</TimeSeries></Publication_MarketDocument>"""


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    """Yield the cluster, the previous manifest's directory and a client that connected with it."""
    topology, old_path = format_topology(list(CODES)), tmp_path_factory.mktemp("old")
    for name, code in CODES.items():
        topology = topology.replace(f'name = "{name}"', f'name = "{name}"\narea_codes = ["{code}"]')
    (old_path / "limits.xml").write_text(DOCUMENT)
    with run_cluster(tmp_path_factory.mktemp("grid"), topology) as cluster:
        shutil.copy(cluster.path / "alliance.json", old_path)
        token = issue_test_token(cluster, TokenRole.CONTROL)
        with Client(cluster.alliance, token, timeout_seconds=TIMEOUT_SECONDS) as connected_client:
            connected_client.list_lines()
            (cluster.path / "topology.toml").write_text(topology + ADDITION)
            run_cerise_json("member", "apply", "--cluster", cluster.path)
            with Client(cluster.path, token, timeout_seconds=TIMEOUT_SECONDS) as client:

                def is_settled():
                    listing = client.list_lines()
                    return [x.pending for x in listing.lines + listing.interfaces] == [False] * 5

                wait_until(is_settled)
            yield cluster, old_path, connected_client


@pytest.fixture
def run_command(grid, tmp_path):
    def run_with_manifest(is_current, role, *arguments):
        shutil.copy((cluster.path if is_current else old_path) / "alliance.json", tmp_path)
        token = issue_test_token(cluster, role)
        options = "--cluster", tmp_path, "--token", token, "--timeout", f"{TIMEOUT_SECONDS}s"
        return run_cerise_json(*arguments, *options)

    cluster, old_path, _ = grid
    return run_with_manifest


@pytest.mark.parametrize(
    "arguments",
    [
        ("line", "load", "limits.xml", "--preview"),
        ("line", "list", "--start", START.isoformat()),
        ("line", "show", "border", "--start", START.isoformat()),
        ("line", "schedule", "parallel", "--start", START.isoformat()),
        ("line", "set-limit", "border", "--limit", "700MW", "--preview"),
        ("line", "attest", "border", "--for", "op0", "--all-sites", "--preview"),
        ("shift", "export", "--line", "border"),
    ],
    ids=lambda arguments: arguments[1],
)
def test_command_has_equal_results(grid, run_command, arguments):
    arguments = [grid[1] / each if each.endswith(".xml") else each for each in arguments]

    actual, expected = (run_command(each, TokenRole.CONTROL, *arguments) for each in (False, True))

    assert actual == expected


@pytest.mark.parametrize("is_connected", [False, True])
def test_load_follows_the_region_although_another_gateway_is_outdated(
    grid, monkeypatch, is_connected
):
    async def keep_manifest(_client):
        return True

    cluster, old_path, connected_client = grid
    monkeypatch.setattr(AsyncClient, "refresh_manifest", keep_manifest)
    token = issue_test_token(cluster, TokenRole.CONTROL)
    with Client(load_alliance(old_path), token, timeout_seconds=TIMEOUT_SECONDS) as new_client:
        client = connected_client if is_connected else new_client
        result = client.load_limits(old_path / "limits.xml")

    assert [(each.line, each.preview) for each in result.directions] == [("border", False)]


def test_silent_gateway_does_not_hold_up_the_refresh(grid, monkeypatch, tmp_path):
    async def ask_only_last_gateway(*arguments):
        attempts.append(arguments[0])
        if len(attempts) < len(cluster.alliance.list_nodes(Role.GATEWAY)):
            await asyncio.Event().wait()
        return await ask_gateway(*arguments)

    cluster, old_path, _ = grid
    attempts, ask_gateway = [], channel._ask_gateway
    monkeypatch.setattr(channel, "_ask_gateway", ask_only_last_gateway)
    shutil.copy(old_path / "alliance.json", tmp_path)

    access = ClusterAccess(tmp_path, issue_test_token(cluster), None, TIMEOUT_SECONDS)

    assert access.topology.lines[-1].name == "parallel"


def test_acknowledgement_frees_a_line_that_the_manifest_lacks(grid, run_command):
    cluster = grid[0]
    options = {"timeout_seconds": TIMEOUT_SECONDS}
    with (
        Client(cluster.path, issue_test_token(cluster, site_index=17), **options) as site,
        Client(cluster.path, issue_test_token(cluster, TokenRole.CONTROL), **options) as owner,
    ):
        owner.change_line("north-south", "north", LimitChange(limit_kw=0))
        request = create_request(START, 1000, "north", "south")
        shift = site.request_shift(request)
        assert (shift.status, shift.route) == ("accepted", ("parallel",))
        owner.change_line("parallel", "north", LimitChange(limit_kw=0, curtail=True))
        wait_until(lambda: site.get_shift(shift.id, "north").status == "revoked")

        result = run_command(False, TokenRole.OPERATOR, "line", "acknowledge", "--site", "17")

        assert [each["line"] for each in result["directions"]] == ["parallel"]
        assert site.list_shifts().shifts == []


def test_connected_client_names_a_line_that_its_manifest_lacks(grid):
    """Case `new_line_has_wrong_name`."""
    cluster, old_path, _ = grid
    token = issue_test_token(cluster, TokenRole.CONTROL, 1)
    with Client(cluster.path, token, timeout_seconds=TIMEOUT_SECONDS) as owner:
        owner.change_line("north-south", "south", ClosureChange(closed=True))

    async def request_shift():
        alliance, token = load_alliance(cluster.path), issue_test_token(cluster, site_index=18)
        async with AsyncClient(alliance, token, timeout_seconds=TIMEOUT_SECONDS) as client:
            await client.get_shift(request.id, "south")
            # As if it had connected before the line was added.
            client._tracker.alliance = load_alliance(old_path)
            client._tracker.codec = ShiftCodec(client.alliance.topology)
            return await client.request_shift(request)

    request = create_request(allocate_start(), 1000, "south", "north")
    shift = asyncio.run(request_shift())

    assert (shift.status, shift.route) == ("accepted", ("parallel",))
