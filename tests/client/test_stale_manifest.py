"""Commands and clients that start from the previous manifest see an added region."""

import asyncio
import shutil
import threading
import time

import pytest

from cerise.client import AsyncClient, Client, connection
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import load_alliance
from cerise.errors import UnknownNameError
from cerise.identity.principal import TokenRole
from cerise.protocol.control import ShiftFilter
from tests.gateway.support import TIMEOUT_SECONDS, allocate_start, create_request
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise_json,
    run_cluster,
    wait_until,
)

ADDITION = """
[[region]]
name = "east"
[[line]]
name = "south-east"
regions = ["south", "east"]
limit_mw = 400
"""
START = allocate_start()


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    """Yield the cluster, the old manifest's directory, an older client, and a shift from east."""
    old_path = tmp_path_factory.mktemp("old")
    with run_cluster(tmp_path_factory.mktemp("grid")) as cluster:
        shutil.copy(cluster.path / "alliance.json", old_path)
        token = issue_test_token(cluster)
        with Client(cluster.alliance, token, timeout_seconds=TIMEOUT_SECONDS) as connected_client:
            connected_client.list_shifts()
            (cluster.path / "topology.toml").write_text(format_topology() + ADDITION)
            run_cerise_json("member", "apply", "--cluster", cluster.path)
            with LocalCluster(cluster.path) as extended:
                extended.start()
                with Client(cluster.path, token, timeout_seconds=TIMEOUT_SECONDS) as client:

                    def book_shift():
                        shift = client.request_shift(create_request(START, 4000, "east"))
                        return shift.status == "accepted" and shift

                    shift = wait_until(book_shift)
                yield cluster, old_path, connected_client, shift


@pytest.fixture
def run_command(grid, tmp_path):
    cluster, old_path, *_ = grid
    shutil.copy(old_path / "alliance.json", tmp_path)

    def run_with_old_manifest(role, *arguments):
        token = issue_test_token(cluster, role)
        options = "--cluster", tmp_path, "--token", token, "--timeout", f"{TIMEOUT_SECONDS}s"
        return run_cerise_json(*arguments, *options)

    return run_with_old_manifest


def test_connected_client_lists_the_new_region(grid):
    *_, client, shift = grid
    assert [each.id for each in client.list_shifts().shifts] == [shift.id]


def test_client_accepts_the_new_name(grid):
    cluster, old_path, _, shift = grid
    with Client(load_alliance(old_path), issue_test_token(cluster)) as client:
        assert client.get_shift(shift.id, "east").status == "accepted"


def test_lookup_finds_the_shift(grid, run_command):
    assert run_command(TokenRole.SITE, "shift", "get", grid[-1].id)["status"] == "accepted"


@pytest.mark.parametrize("options", [["--summary"], [], ["--from", "east"]])
def test_export_has_the_new_region(run_command, options):
    rows = run_command(TokenRole.OPERATOR, "shift", "export", *options)["rows"]
    assert [(row["source"], row["energy_mwh"]) for row in rows] == [("east", 1.0)]


def test_client_subscribes_to_the_new_region(grid):
    cluster, old_path, *_ = grid
    token = issue_test_token(cluster)
    with Client(
        load_alliance(old_path),
        token,
        on_revocation=lambda _: None,
        timeout_seconds=TIMEOUT_SECONDS,
    ) as client:
        client.subscribe(iter(["east"]))
        wait_until(lambda: client._get_thread().client.is_connected("east"))
        with pytest.raises(UnknownNameError):
            client.subscribe(["west"])


def test_async_client_subscribes_to_the_new_region(grid):
    async def subscribe_region():
        async with AsyncClient(
            load_alliance(old_path), token, on_revocation=lambda _: None
        ) as client:
            client.subscribe(["east"])

    cluster, old_path, *_ = grid
    token = issue_test_token(cluster)
    asyncio.run(subscribe_region())


def test_async_subscribe_adopts_the_manifest_on_the_calling_thread(grid, tmp_path):
    async def subscribe_region():
        async with AsyncClient(
            tmp_path,
            issue_test_token(cluster),
            on_revocation=lambda _: None,
            on_manifest=lambda _: threads.append(threading.current_thread()),
        ) as client:
            client.subscribe(iter(["east"]))
            with pytest.raises(UnknownNameError):
                client.subscribe(["west"])
            await asyncio.to_thread(wait_until, lambda: client.is_connected("east"))

    cluster, old_path, *_ = grid
    shutil.copy(old_path / "alliance.json", tmp_path)
    threads = []
    asyncio.run(subscribe_region())
    assert threads == [threading.current_thread()]
    assert load_alliance(tmp_path).topology.regions[-1].name == "east"


def test_async_subscribe_raises_at_the_timeout_if_no_gateway_responds(grid, monkeypatch):
    cluster, old_path, *_ = grid
    monkeypatch.setattr(connection, "connect_socket", lambda *_: asyncio.Event().wait())
    client = AsyncClient(load_alliance(old_path), issue_test_token(cluster), timeout_seconds=0.2)
    start_seconds = time.monotonic()
    with pytest.raises(UnknownNameError):
        client.subscribe(["east"])
    assert time.monotonic() - start_seconds < 4.0


def test_scan_accepts_the_new_name(grid):
    async def scan_region():
        async with AsyncClient(
            load_alliance(old_path), token, timeout_seconds=TIMEOUT_SECONDS
        ) as client:
            return [page async for page in client.scan_pages("east", ShiftFilter())]

    cluster, old_path, *_ = grid
    token = issue_test_token(cluster, TokenRole.OPERATOR)
    assert len(asyncio.run(scan_region())) == 1
