"""A site's follower against an operator's model server, over TLS."""

import asyncio
import shutil
import time
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.errors import StorageError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.identity.tls import create_site_context, get_server_name
from cerise.rounds.certificates import compute_digest
from cerise.rounds.distribution.server import ModelServer
from cerise.rounds.signing import Certificate, VerificationError
from cerise.site.follower import ModelFollower
from cerise.site.view import AllianceView
from cerise.transport.http.client import ClientResponse, HttpsConnection
from tests.site.support import (
    PERIOD_SECONDS,
    AdjustableClocks,
    certify_model,
    create_model_data,
    publish_model,
    serve_models,
)
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true


def create_follower(
    cluster: LocalCluster, model_path: Path | None = None, clocks: AdjustableClocks | None = None
) -> ModelFollower:
    return ModelFollower(
        AllianceView(cluster.alliance),
        issue_test_token(cluster),
        model_path=model_path,
        clocks=clocks and clocks.create_clocks(),
    )


def select_version(follower: ModelFollower) -> int | str | None:
    selection = follower.guard.select_model()
    return selection.model.version if selection.model else selection.fallback_reason


async def fetch_path(
    cluster: LocalCluster, path: str, token: str, **headers: str
) -> ClientResponse:
    node = cluster.list_nodes([Role.OPERATOR])[0]
    connection = await HttpsConnection.open(
        node.host, node.http_port, create_site_context(cluster.alliance), get_server_name(node), 30
    )
    headers = {name.replace("_", "-"): value for name, value in headers.items()}
    response = await connection.fetch(
        path, {"authorization": f"Bearer {token}", **headers}, 10**6, 30
    )
    connection.close()
    return response


@run_in_loop
async def test_waiting_site_gets_each_model_and_reports_its_state(
    idle_cluster: LocalCluster,
) -> None:
    follower = create_follower(idle_cluster)
    task = asyncio.create_task(follower.run())
    # The site starts first, so it must also recover from a refused connection.
    await asyncio.sleep(0.05)
    async with serve_models(idle_cluster) as server:
        await wait_until_true(lambda: server.get_status()["fallback_site_count"] == 1)
        assert select_version(follower) == "unconfirmed"
        server.last_learned_round = 72
        for version in (99, 100):
            await publish_model(idle_cluster, server, version)
            await wait_until_true(lambda: server.get_status()["current_site_count"] == 1)
            assert select_version(follower) == version
            assert follower.last_learned_round == 72
    task.cancel()


@run_in_loop
async def test_unchanged_model_is_downloaded_once(
    idle_cluster: LocalCluster, tmp_path: Path
) -> None:
    path, data = tmp_path / "model", create_model_data(1)
    async with serve_models(idle_cluster) as server:
        await server.publish_model(certify_model(idle_cluster, 98, data), data)
        first = create_follower(idle_cluster, path)
        await first.poll_operator()
        await server.publish_model(certify_model(idle_cluster, 99, data), data)
        await first.poll_operator()
        restarted = create_follower(idle_cluster, path)
        assert restarted.guard.highest_version == 99
        await server.publish_model(certify_model(idle_cluster, 100, data), data)
        await restarted.poll_operator()

    assert (select_version(first), first.downloaded_bytes) == (99, len(data))
    assert (select_version(restarted), restarted.downloaded_bytes) == (100, 0)


@run_in_loop
async def test_old_disk_and_clock_set_back(idle_cluster: LocalCluster, tmp_path: Path) -> None:
    path, old_path = tmp_path / "model", tmp_path / "old"
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 96)
        await create_follower(idle_cluster, path).poll_operator()
        shutil.copy(path, old_path)
        clocks = AdjustableClocks(wall_error_seconds=-4 * PERIOD_SECONDS)
        restored = create_follower(idle_cluster, old_path, clocks)
        assert (restored.guard.highest_version, select_version(restored)) == (96, "unconfirmed")
        await restored.poll_operator()
        assert (restored.downloaded_bytes, select_version(restored)) == (0, "stale")
        await publish_model(idle_cluster, server, 100)
        await restored.poll_operator()
        assert select_version(restored) == 100
    clocks.passed_seconds = 4 * PERIOD_SECONDS
    with pytest.raises(UnavailableError):
        await restored.poll_operator()
    assert select_version(restored) == "stale"


@run_in_loop
async def test_restarted_operator_with_a_stale_model_confirms_no_lower_version(
    idle_cluster: LocalCluster, tmp_path: Path
) -> None:
    path, old_path = tmp_path / "model", tmp_path / "old"
    follower = create_follower(idle_cluster, path)
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 98)
        await follower.poll_operator()
        shutil.copy(path, old_path)
        await publish_model(idle_cluster, server, 99)
        await follower.poll_operator()
        assert select_version(follower) == 99

    restored = create_follower(idle_cluster, old_path)
    async with serve_models(idle_cluster, start_round=100, max_earlier_version=99) as server:
        # A deposed or dishonest aggregator presents version 98 as the latest.
        await publish_model(idle_cluster, server, 98)
        await restored.poll_operator()
        assert select_version(restored) == "unconfirmed"
        await publish_model(idle_cluster, server, 100)
        await restored.poll_operator()
        assert select_version(restored) == 100


@pytest.mark.parametrize("start_round", [100, 10_000])
@run_in_loop
async def test_model_of_the_current_round_confirms_at_once(
    idle_cluster: LocalCluster, start_round: int
) -> None:
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster, ModelServer, start_round, 100) as server:
        await publish_model(idle_cluster, server, 100)
        await follower.poll_operator()
    assert select_version(follower) == 100


class ReplayingServer(ModelServer):
    """Offers its latest model whatever version the site has."""

    def _find_newer_model(self, version: int | None):
        return super()._find_newer_model(None)


@run_in_loop
async def test_replayed_older_model_is_refused(idle_cluster: LocalCluster, tmp_path: Path) -> None:
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 100)
        await create_follower(idle_cluster, tmp_path / "model").poll_operator()
    async with serve_models(idle_cluster, ReplayingServer) as server:
        await publish_model(idle_cluster, server, 99)
        follower = create_follower(idle_cluster, tmp_path / "model")
        with pytest.raises(VerificationError, match="version 99, which is not above version 100"):
            await follower.poll_operator()
    assert select_version(follower) == 100


@pytest.mark.parametrize("forgery", ["nine_signatures", "one_signer", "other_statement"])
@run_in_loop
async def test_forged_certificate_is_refused(idle_cluster: LocalCluster, forgery: str) -> None:
    data = create_model_data(0)
    genuine = certify_model(idle_cluster, 100, data)
    certificate = {
        "nine_signatures": certify_model(idle_cluster, 100, data, range(9)),
        "one_signer": Certificate(genuine.payload, dict.fromkeys(range(10), genuine.signatures[0])),
        "other_statement": Certificate(
            genuine.payload, certify_model(idle_cluster, 90, data).signatures
        ),
    }[forgery]
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 99)
        await follower.poll_operator()
        await server.publish_model(certificate, data)
        with pytest.raises(VerificationError, match="needs 10"):
            await follower.poll_operator()
    assert select_version(follower) == 99


class InterruptingServer(ModelServer):
    """Closes the connection after 4,000 bytes of a model, and can corrupt the first response."""

    is_corrupting = False

    async def _stream_part(self, part: bytes | memoryview) -> AsyncIterator[bytes | memoryview]:
        yield bytes(4000) if self.is_corrupting else part[:4000]
        self.is_corrupting = False
        if len(part) > 4000:
            await asyncio.sleep(0.02)
            raise UnavailableError("interrupted")


@pytest.mark.parametrize("is_corrupting", [False, True])
@run_in_loop
async def test_interrupted_download_resumes_and_corrupt_one_restarts(
    idle_cluster: LocalCluster, is_corrupting: bool
) -> None:
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster, InterruptingServer) as server:
        server.is_corrupting = is_corrupting
        data = await publish_model(idle_cluster, server, 100)
        task = asyncio.create_task(follower.run())
        await wait_until_true(lambda: select_version(follower) == 100)
        task.cancel()
    assert len(data) > 4000
    assert follower.downloaded_bytes == len(data) * (1 + is_corrupting)


@run_in_loop
async def test_model_of_a_future_round_is_not_installed(idle_cluster: LocalCluster) -> None:
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 388)

        with pytest.raises(VerificationError, match="ahead of the current round"):
            await follower.poll_operator()

    assert follower.guard.highest_version is None


@run_in_loop
async def test_damaged_model_file_is_fetched_again(
    idle_cluster: LocalCluster, tmp_path: Path
) -> None:
    path = tmp_path / "model"
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 100)
        await create_follower(idle_cluster, path).poll_operator()
        content = path.read_bytes()
        path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
        follower = create_follower(idle_cluster, path)
        assert follower.guard.highest_version is None
        await follower.poll_operator()
    assert path.read_bytes() == content
    path.write_bytes(content.replace(b"model 1\n", b"model 2\n", 1))
    with pytest.raises(StorageError, match="format version 2"):
        create_follower(idle_cluster, path)


@run_in_loop
async def test_only_the_operators_own_sites_are_served(idle_cluster: LocalCluster) -> None:
    async with serve_models(idle_cluster) as server:
        digest = compute_digest(await publish_model(idle_cluster, server, 100)).hex()
        viewer_token = issue_test_token(idle_cluster, TokenRole.VIEWER, 1)
        for token, status in (
            ("invalid", 401),
            (issue_test_token(idle_cluster, operator_index=1), 401),
            (issue_test_token(idle_cluster, lifetime_seconds=-1), 401),
            (viewer_token, 403),
        ):
            for path in (f"/v1/models/{digest}", f"/v1/announcement?nonce={'0' * 32}"):
                assert (await fetch_path(idle_cluster, path, token)).status == status
        response = await fetch_path(idle_cluster, "/v1/sites", issue_test_token(idle_cluster))
        assert response.status == 403
        assert (await fetch_path(idle_cluster, "/v1/sites", viewer_token)).status == 403
        own_token = issue_test_token(idle_cluster, TokenRole.VIEWER)
        counts = msgspec.json.decode((await fetch_path(idle_cluster, "/v1/sites", own_token)).body)
        assert (counts["served_version"], counts["site_count"]) == (100, 0)


@run_in_loop
async def test_ranges_and_invalid_requests(idle_cluster: LocalCluster) -> None:
    token = issue_test_token(idle_cluster)
    async with serve_models(idle_cluster) as server:
        data = await publish_model(idle_cluster, server, 100)
        path = f"/v1/models/{compute_digest(data).hex()}"
        for headers, expected in (
            ({}, (200, data)),
            ({"range": "bytes=10-19"}, (206, data[10:20])),
            ({"range": "bytes=-5"}, (206, data[-5:])),
            ({"range": "bytes=0-1,5-6"}, (200, data)),
            ({"range": "bytes=10-", "if_range": '"other"'}, (200, data)),
            ({"if_none_match": f'"{compute_digest(data).hex()}"'}, (304, b"")),
        ):
            response = await fetch_path(idle_cluster, path, token, **headers)
            assert (response.status, response.body) == expected
        response = await fetch_path(idle_cluster, path, token, range=f"bytes={len(data)}-")
        assert response.status == 416
        assert (await fetch_path(idle_cluster, "/v1/models/00", token)).status == 404
        assert (await fetch_path(idle_cluster, "/v1/announcement?nonce=1", token)).status == 400


@run_in_loop
async def test_site_adopts_a_newer_signed_manifest(idle_cluster: LocalCluster) -> None:
    alliance, manifests = idle_cluster.alliance, []
    view = AllianceView(msgspec.structs.replace(alliance, revision=0), manifests.append)
    async with serve_models(idle_cluster):
        await ModelFollower(view, issue_test_token(idle_cluster)).poll_operator()
    assert view.alliance.revision == alliance.revision > 0
    assert manifests == [(idle_cluster.path / "alliance.json").read_bytes()]


@pytest.mark.parametrize("max_version", [None, 99])
@pytest.mark.parametrize("clock_error_seconds", [0, -2 * PERIOD_SECONDS])
@run_in_loop
async def test_operator_that_starts_with_a_slow_clock_confirms_no_lower_version(
    idle_cluster: LocalCluster, monkeypatch, clock_error_seconds, max_version
) -> None:
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster) as server:
        await publish_model(idle_cluster, server, 99)
        await follower.poll_operator()

    # Neither disk has version 99, and the aggregators hide it.
    clocks = AdjustableClocks(wall_error_seconds=clock_error_seconds)
    restored = create_follower(idle_cluster, clocks=clocks)
    async with serve_models(idle_cluster, ModelServer, 98, max_version) as server:
        monkeypatch.setattr(
            "cerise.rounds.distribution.server.time",
            SimpleNamespace(time=clocks.create_clocks().get_wall_seconds, monotonic=time.monotonic),
        )
        await publish_model(idle_cluster, server, 98)
        await restored.poll_operator()

    assert (select_version(follower), select_version(restored)) == (99, "unconfirmed")


@pytest.mark.parametrize(("max_version", "expected"), [(99, 99), (100, "unconfirmed")])
@run_in_loop
async def test_site_that_starts_with_its_operator_uses_the_previous_model(
    idle_cluster: LocalCluster, max_version, expected
) -> None:
    follower = create_follower(idle_cluster)
    async with serve_models(idle_cluster, start_round=100, max_earlier_version=None) as server:
        await publish_model(idle_cluster, server, 99)
        await follower.poll_operator()
        assert select_version(follower) == "unconfirmed"
        server.limit_earlier_versions(max_version)
        await follower.poll_operator()
    assert select_version(follower) == expected
