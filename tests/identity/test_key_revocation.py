"""A key that the manifest no longer lists is refused by clients and by nodes."""

import asyncio
import contextlib
import itertools
import shutil
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import msgspec
import pytest

from cerise.client import AsyncClient, Client, channel, manifest, pool
from cerise.client.key_trust import KeyTrust
from cerise.cluster.joining import create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import apply_topology, approve_requests
from cerise.config.alliance import Role, load_alliance, read_manifest
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.identity.tls import NodeTls, create_admin_context, get_server_name
from cerise.protocol import wire
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.runtime.gossip import pull_update
from cerise.site.controller import Site
from cerise.site.forecasts import ForecastSource
from cerise.site.settings import SiteSettings
from cerise.site.view import AllianceView
from cerise.transport.http.client import HttpsConnection
from cerise.transport.tls_server import AcceptedStream, TlsServer
from tests.gateway.support import RawSite
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.event_loop import run_in_loop

# Both have been replaced. The new machine of the first runs, and the port of the second is free.
RUNNING_NAME, STOLEN_NAME = "north-gateway-0", "south-gateway-0"
REPLICA_NAMES = ("north-replica-0", "north-replica-1")
TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Replacement:
    """The cluster, and a copy of its directory from before the gateways were replaced."""

    cluster: LocalCluster
    old_cluster: LocalCluster
    token: str


def replace_node(cluster: LocalCluster, name: str) -> None:
    directory = cluster.get_node_directory(name)
    shutil.rmtree(directory.path)
    request = create_request(directory, read_manifest(cluster.path), name, None)
    approve_requests(ClusterDirectory(cluster.path), [request], allow_replacement=True)
    install_approval(directory, read_manifest(cluster.path), "test")


@pytest.fixture(scope="module")
def replacement(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Replacement]:
    path = tmp_path_factory.mktemp("replacement")
    with create_cluster(path / "new", format_topology(has_long_timeouts=False)) as cluster:
        shutil.copytree(cluster.path, path / "old")
        for name in (RUNNING_NAME, STOLEN_NAME):
            replace_node(cluster, name)
        # They reach no other region, so the gateway can prove its key but has no lease.
        for name in (RUNNING_NAME, *REPLICA_NAMES):
            cluster.start_node(name, wait=False)
        wait_until(lambda: "site_connection_count" in cluster.get_node_status(RUNNING_NAME))
        for name in REPLICA_NAMES:
            wait_until(lambda name=name: "term" in cluster.get_node_status(name))
        south_index = cluster.alliance.topology.get_region_index("south")
        token = issue_test_token(cluster, TokenRole.VIEWER, region_index=south_index)
        yield Replacement(cluster, LocalCluster(path / "old"), token)


@pytest.fixture(autouse=True)
def clear_shared_contexts(monkeypatch: pytest.MonkeyPatch) -> None:
    """The clients of one process share their revoked keys."""
    monkeypatch.setattr(manifest, "_tls_contexts", {})


@pytest.fixture
def recent_proof(monkeypatch: pytest.MonkeyPatch) -> None:
    """Clients behave as if the stolen key was proven just before its revocation."""
    monkeypatch.setattr(KeyTrust, "is_trusted", lambda *_: True)


@pytest.fixture
def stale_directory(replacement: Replacement, tmp_path: Path) -> Path:
    shutil.copy(replacement.old_cluster.path / "alliance.json", tmp_path)
    return tmp_path


class OldGateway:
    """Serves the site protocol with a replaced key, and offers `offered_manifest` if it is set."""

    def __init__(self, old_cluster: LocalCluster, offered_manifest: bytes = b"") -> None:
        self.received = bytearray()
        self.closed = asyncio.Event()
        self._offered_manifest = offered_manifest
        node = old_cluster.alliance.get_node(STOLEN_NAME)
        tls = NodeTls(old_cluster.alliance, old_cluster.get_node_directory(STOLEN_NAME))
        self._server = TlsServer(node.host, node.port, tls.public_server, self._accept_stream)

    def handle_data(self, data: bytes) -> None:
        self.received += data
        _, kind, _ = wire.FRAME_HEADER.unpack_from(data)
        if kind == SiteFrame.HELLO:
            welcome = wire.Welcome("south", None, 99 if self._offered_manifest else 1)
            self._stream.write(encode_frame(SiteFrame.WELCOME, msgspec.json.encode(welcome)))
        elif kind == SiteFrame.MANIFEST:
            self._stream.write(encode_frame(SiteFrame.MANIFEST, self._offered_manifest))

    def handle_close(self) -> None:
        self.closed.set()

    def close(self) -> None:
        self._server.close()

    def _accept_stream(self, stream: AcceptedStream) -> "OldGateway":
        self._stream = stream
        return self


async def assert_south_is_unavailable(directory: Path, token: str) -> None:
    async with AsyncClient(directory, token, timeout_seconds=2) as client:
        with pytest.raises(UnavailableError):
            await client.get_health("south")


@run_in_loop
async def test_replaced_gateway_receives_nothing(replacement: Replacement) -> None:
    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        await assert_south_is_unavailable(replacement.cluster.path, replacement.token)

    assert gateway.closed.is_set() and gateway.received == b""


@run_in_loop
async def test_stale_client_uses_a_new_gateway_and_learns_the_revoked_keys_from_it(
    replacement: Replacement,
) -> None:
    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        async with AsyncClient(
            replacement.old_cluster.alliance, replacement.token, timeout_seconds=TIMEOUT_SECONDS
        ) as client:
            await client.get_health("north")
            # While north's proof was late, the client may have sent the old gateway a nonce.
            assert replacement.token.encode() not in gateway.received
            gateway.received.clear()
            client.timeout_seconds = 1
            with pytest.raises(UnavailableError):
                await client.get_health("south")

    assert client.alliance == load_alliance(replacement.cluster.path)
    assert gateway.received == b""


@pytest.mark.usefixtures("recent_proof")
@run_in_loop
async def test_client_of_a_replaced_gateway_asks_another_and_disconnects(
    replacement: Replacement, stale_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(channel, "MANIFEST_CHECK_SECONDS", 0.1)
    # An unanswered ping would close the connection too.
    monkeypatch.setattr(pool, "_MAX_SILENCE_SECONDS", 2 * TIMEOUT_SECONDS)

    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        async with AsyncClient(stale_directory, replacement.token, on_revocation=print):
            await asyncio.wait_for(gateway.closed.wait(), TIMEOUT_SECONDS)

    assert gateway.received.count(replacement.token.encode()) == 1
    assert read_manifest(stale_directory) == read_manifest(replacement.cluster.path)


@pytest.mark.usefixtures("recent_proof")
@run_in_loop
async def test_one_poll_asks_gateways_until_one_replies(
    replacement: Replacement, stale_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    poll_manifest = channel.RegionChannel._poll_manifest

    async def poll_once(region_channel: channel.RegionChannel) -> None:
        region_channel.connect()
        await region_channel._wait_for_link(time.monotonic() + TIMEOUT_SECONDS)
        # OldGateway reads one frame at a time.
        await asyncio.sleep(0.2)
        region_channel._random.uniform = mock.Mock(
            side_effect=itertools.chain([0], itertools.repeat(1))
        )
        await poll_manifest(region_channel)

    # The only running gateway comes last.
    monkeypatch.setattr(
        "random.shuffle", lambda nodes: nodes.sort(key=lambda node: node.name == RUNNING_NAME)
    )
    monkeypatch.setattr("random.Random.choice", lambda _random, nodes: nodes[-1])
    monkeypatch.setattr(channel.RegionChannel, "_poll_manifest", poll_once)
    monkeypatch.setattr(pool, "_MAX_SILENCE_SECONDS", 2 * TIMEOUT_SECONDS)

    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        async with AsyncClient(stale_directory, replacement.token, on_revocation=print):
            await asyncio.wait_for(gateway.closed.wait(), 20)

    assert read_manifest(stale_directory) == read_manifest(replacement.cluster.path)


@pytest.mark.usefixtures("recent_proof")
@run_in_loop
async def test_manifest_without_the_authoritys_signature_is_not_adopted(
    replacement: Replacement, stale_directory: Path
) -> None:
    original = read_manifest(stale_directory)
    edited = original.replace(b'"revision": 1', b'"revision": 99')
    assert edited != original

    with contextlib.closing(OldGateway(replacement.old_cluster, edited)) as gateway:
        await assert_south_is_unavailable(stale_directory, replacement.token)

    assert encode_frame(SiteFrame.MANIFEST, wire.MANIFEST_REQUEST.pack(1)) in gateway.received
    assert read_manifest(stale_directory) == original


def test_command_stores_the_newer_manifest(replacement: Replacement, stale_directory: Path) -> None:
    arguments = ("--cluster", stale_directory, "--token", replacement.token, "--timeout", "2s")

    # The gateway has no lease, so the listing itself fails.
    run_cerise("line", "list", *arguments, exit_code=4)

    assert read_manifest(stale_directory) == read_manifest(replacement.cluster.path)


def test_gateway_sends_a_newer_manifest_once_for_each_connection(replacement: Replacement) -> None:
    revision = load_alliance(replacement.cluster.path).revision
    replies = []

    with RawSite(replacement.cluster, replacement.token) as site:
        for client_revision in (revision, 1, 1):
            site.send_frame(SiteFrame.MANIFEST, wire.MANIFEST_REQUEST.pack(client_revision))
            replies.append(site.read_frame()[1])
        site.send_frame(SiteFrame.MANIFEST, b"\0")
        assert site.read_failure()["code"] == "malformed_frame"

    assert replies == [b"", read_manifest(replacement.cluster.path), b""]


@run_in_loop
async def test_open_https_connection_of_a_site_sends_nothing_after_the_revocation(
    replacement: Replacement,
) -> None:
    view = AllianceView(replacement.old_cluster.alliance)
    node = view.alliance.get_node(STOLEN_NAME)
    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        connection = await HttpsConnection.open(
            node.host, node.port, view.tls_context, get_server_name(node), TIMEOUT_SECONDS
        )

        view.adopt_manifest(read_manifest(replacement.cluster.path))

        response = await connection.fetch("/", {"authorization": replacement.token}, 1, 1)
    assert "revokes the key" in response.error
    assert gateway.received == b""


def create_site(view: AllianceView, token: str) -> Site:
    return Site(
        view,
        token,
        SiteSettings(kind="data_center", power_cap_kw=100, movable_kw=50),
        prices=ForecastSource(lambda _: {}, 300, is_meter=False),
        meter=ForecastSource(lambda _: {}, 300, is_meter=True),
        apply_setpoints=lambda _: asyncio.sleep(0),
    )


@run_in_loop
async def test_site_without_a_model_server_gets_the_manifest_from_a_gateway(
    replacement: Replacement,
) -> None:
    received = asyncio.get_running_loop().create_future()
    view = AllianceView(replacement.old_cluster.alliance, received.set_result)

    async with create_site(view, issue_test_token(replacement.cluster)):
        actual = await asyncio.wait_for(received, TIMEOUT_SECONDS)

    assert actual == read_manifest(replacement.cluster.path)


@run_in_loop
async def test_site_applies_its_operators_manifest_to_the_gateways(
    replacement: Replacement,
) -> None:
    view = AllianceView(replacement.old_cluster.alliance)
    south_index = view.alliance.topology.get_region_index("south")
    site = create_site(view, issue_test_token(replacement.cluster, region_index=south_index))

    view.adopt_manifest(read_manifest(replacement.cluster.path))

    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        async with site:
            await asyncio.wait_for(gateway.closed.wait(), TIMEOUT_SECONDS)
    assert gateway.received == b""


def test_renewal_revokes_the_administrators_key(replacement: Replacement) -> None:
    alliance = replacement.cluster.alliance

    def call_node(directory: Path) -> None:
        context = create_admin_context(alliance, directory)
        asyncio.run(pull_update(alliance, alliance.get_node(RUNNING_NAME), context))

    call_node(replacement.old_cluster.path)

    result = run_cerise_json("member", "renew", "--cluster", replacement.cluster.path)

    assert result["updated_nodes"] == [*REPLICA_NAMES, RUNNING_NAME]
    call_node(replacement.cluster.path)
    with pytest.raises(UnavailableError):
        call_node(replacement.old_cluster.path)


def test_old_request_cannot_reinstate_a_revoked_key(replacement: Replacement) -> None:
    directory = replacement.old_cluster.get_node_directory(STOLEN_NAME)
    request = create_request(directory, read_manifest(directory.path), STOLEN_NAME, None)
    authority = ClusterDirectory(replacement.cluster.path)

    with pytest.raises(InputError, match="is revoked"):
        approve_requests(authority, [request], allow_replacement=True)


def test_forced_recovery_skips_a_replica_with_a_newer_key(tmp_path: Path) -> None:
    topology = format_topology(("north", "south"), operator_count=10, settings="")
    with run_cluster(tmp_path, topology, [Role.REPLICA, Role.GATEWAY]) as cluster:
        cluster.kill_node(*(f"north-replica-{index}" for index in range(3)), "south-replica-0")
        old_manifest = read_manifest(cluster.path)
        replace_node(cluster, "south-replica-0")
        cluster.start_node("south-replica-0")
        survivor_path = cluster.get_node_directory("aggregator-0").path
        (survivor_path / "alliance.json").write_bytes(old_manifest)

        run_cerise("node", "force-recover", survivor_path, "--discard-log", "--confirm")

        assert load_alliance(survivor_path).revision == cluster.alliance.revision


def test_removing_a_node_revokes_its_key(tmp_path: Path) -> None:
    nodes = create_cluster(tmp_path, format_topology(gateway_count=2)).alliance.nodes

    revised = apply_topology(ClusterDirectory(tmp_path), parse_topology(format_topology()))

    expected = sorted(node.key_fingerprint for node in nodes if node.name.endswith("gateway-1"))
    assert len(expected) == 3
    assert list(revised.revoked_key_fingerprints) == expected


@run_in_loop
async def test_stale_client_sends_no_token_to_a_replaced_gateway(
    replacement: Replacement, stale_directory: Path
) -> None:
    with contextlib.closing(OldGateway(replacement.old_cluster)) as gateway:
        async with AsyncClient(stale_directory, replacement.token, timeout_seconds=2) as client:
            with contextlib.suppress(UnavailableError):
                await client.get_health("south")

    assert replacement.token.encode() not in gateway.received
    assert gateway.closed.is_set()
    assert read_manifest(stale_directory) == read_manifest(replacement.cluster.path)


@run_in_loop
async def test_gateway_without_replicas_gets_the_token_once_another_confirms_the_manifest(
    replacement: Replacement,
) -> None:
    cluster = replacement.cluster
    await asyncio.to_thread(cluster.start_node, "central-gateway-0", wait=False)
    try:
        async with AsyncClient(
            cluster.alliance, replacement.token, timeout_seconds=TIMEOUT_SECONDS
        ) as client:
            health = await client.get_health("central")
    finally:
        cluster.stop_node("central-gateway-0")

    assert health.replicas == [None] * 3


def test_outdated_gateways_do_not_confirm_a_replaced_key(tmp_path: Path) -> None:
    with create_cluster(tmp_path / "old") as cluster:
        shutil.copytree(cluster.path, tmp_path / "new")
        replace_node(LocalCluster(tmp_path / "new"), STOLEN_NAME)
        names = RUNNING_NAME, STOLEN_NAME
        for name in names:
            cluster.start_node(name, wait=False)
        for name in names:
            wait_until(lambda name=name: "site_connection_count" in cluster.get_node_status(name))
        token = issue_test_token(cluster, TokenRole.VIEWER)

        def read_error() -> str:
            with pytest.raises(UnavailableError) as error:
                client.get_health("south")
            return str(error.value)

        with Client(cluster.alliance, token, timeout_seconds=2) as client:
            wait_until(lambda: f"{STOLEN_NAME} has not proven" in read_error())
