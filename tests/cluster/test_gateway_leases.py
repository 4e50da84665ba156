"""After `cerise token revoke` has succeeded, no gateway serves the token."""

import asyncio
import contextlib
import json
import shutil
import ssl
import subprocess
import sys

import pytest

from cerise.client import Client
from cerise.cluster.recovery import resume_group
from cerise.config.alliance import REVOCATION_FILE_NAME, Role
from cerise.dashboard.nodes import NodeProber
from cerise.dashboard.regions import RegionReader
from cerise.errors import UnavailableError
from cerise.identity.tokens import TokenRole
from cerise.protocol.wire import SiteFrame
from tests.gateway.support import (
    RawSite,
    allocate_start,
    call_api,
    create_client,
    create_request,
    encode_record,
    read_reserved_kw,
)
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    wait_until,
)

GATEWAY = "north-gateway-0"


@pytest.fixture
def grid(tmp_path):
    with create_cluster(tmp_path / "grid", format_topology(("north", "south"))) as cluster:
        yield cluster


def list_replicas(grid, region_index):
    return [node.name for node in grid.alliance.list_nodes(Role.REPLICA, region_index)]


def start_nodes(grid, *names):
    for name in names:
        grid.start_node(name, wait=False)


def get_revoke_arguments(grid, token, directory=None):
    path = grid.path.with_name("revoked.token")
    path.write_text(token)
    return ["token", "revoke", "--cluster", str(directory or grid.path), str(path)]


def fetch_status_code(grid, token):
    with contextlib.suppress(ConnectionError, ssl.SSLError):
        return call_api(grid, token, "GET", "/v1/regions")[0]
    return None


def read_node_states(grid):
    async def read_region():
        token = issue_test_token(grid, TokenRole.VIEWER)
        with contextlib.closing(
            RegionReader(grid.path, token, NodeProber(grid.alliance))
        ) as reader:
            return await reader.read_region(0)

    return {node.name: state for node, state in asyncio.run(read_region()).node_states.items()}


def test_gateway_without_a_peer_does_not_serve_a_revoked_token(grid, monkeypatch):
    # Like a client that does not ask the gateway to prove its key.
    monkeypatch.setattr("cerise.client.key_trust.KeyTrust.is_trusted", lambda *_: True)
    revoked_token, valid_token = (issue_test_token(grid, TokenRole.CONTROL) for _ in range(2))
    run_cerise(*get_revoke_arguments(grid, revoked_token))
    north = list_replicas(grid, 0)
    for name in (GATEWAY, *north):
        (grid.get_node_directory(name).path / REVOCATION_FILE_NAME).unlink()

    start_nodes(grid, GATEWAY)

    assert wait_until(lambda: fetch_status_code(grid, revoked_token)) == 503
    with Client(grid.alliance, revoked_token, timeout_seconds=2) as client:
        health = client.get_health("north")
        with pytest.raises(UnavailableError, match="has no lease"):
            client.list_lines(source="north")
    assert (health.has_lease, health.replicas) == (False, [None] * 3)

    # Its replicas have old disks too.
    start_nodes(grid, *north)
    wait_until(lambda: read_node_states(grid)[GATEWAY] == "without a lease")
    assert fetch_status_code(grid, revoked_token) == fetch_status_code(grid, valid_token) == 503

    start_nodes(grid, *list_replicas(grid, 1)[:2])
    wait_until(lambda: fetch_status_code(grid, valid_token) == 200)
    assert fetch_status_code(grid, revoked_token) == 401


def test_revocation_outwaits_a_paused_gateway(grid):
    grid.start()
    token, start = issue_test_token(grid), allocate_start()
    record = encode_record(destination=1, start_interval=int(start.timestamp()) // 300)
    authority = shutil.copytree(
        grid.path, grid.path.with_name("authority"), ignore=shutil.ignore_patterns("nodes")
    )
    with RawSite(grid, token) as site:
        grid.pause_node(GATEWAY)

        result = run_cerise(*get_revoke_arguments(grid, token, authority))
        site.send_frame(SiteFrame.REQUESTS, record)
        grid.resume_node(GATEWAY)

        assert f"the lease of {GATEWAY}" in result.stderr
        kind, payload = site.read_frame()
        assert (kind, json.loads(payload)["code"]) == (SiteFrame.ERROR, "unauthorized")
    with create_client(grid, site_index=1) as client:
        assert client.request_shift(create_request(start, 5)).status == "accepted"
    assert read_reserved_kw(grid, start) == 5


def test_revocation_names_a_region_without_a_majority_and_ends_with_its_last_gateway(grid):
    grid.start()
    authority = shutil.copytree(
        grid.path, grid.path.with_name("authority"), ignore=shutil.ignore_patterns("nodes")
    )
    token, south = issue_test_token(grid), list_replicas(grid, 1)
    arguments = get_revoke_arguments(grid, token, authority)
    grid.kill_node(*south[:2])

    assert "NOT confirmed in south," in run_cerise(*arguments, exit_code=4).stderr
    assert fetch_status_code(grid, token) == 401

    start_nodes(grid, south[0])
    wait_until(lambda: "has_leader" in grid.get_node_status(south[0]))
    grid.kill_node(GATEWAY)
    command = [sys.executable, "-m", "cerise", *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert f"the lease of {GATEWAY}" in process.stderr.readline()
        start_nodes(grid, GATEWAY)
    assert process.returncode == 0


def test_resumed_region_needs_no_other_region_for_a_lease(grid):
    grid.start()
    grid.stop()
    token, north = issue_test_token(grid), list_replicas(grid, 0)
    start_nodes(grid, GATEWAY, *north)
    grid.wait_for_leader(0)
    assert wait_until(lambda: fetch_status_code(grid, token)) == 503

    resume_group(grid.get_node_directory(north[0]))

    wait_until(lambda: fetch_status_code(grid, token) == 200)
