"""The dashboard and an operator's model server stop serving a token once it is revoked."""

import asyncio
import contextlib
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from cerise.cluster.local import LocalCluster
from cerise.dashboard.server import Dashboard
from cerise.errors import UnavailableError
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.identity.revocations import merge_revocations, sign_revocation
from cerise.identity.tls import create_site_context, get_server_name
from cerise.rounds.distribution.protocol import MANIFEST_PATH
from cerise.transport.http.client import HttpsConnection
from tests.support.clusters import create_cluster, format_topology, issue_test_token, wait_until

TIMEOUT_SECONDS = 30


@pytest.fixture
def idle_cluster(tmp_path: Path) -> LocalCluster:
    return create_cluster(tmp_path, format_topology(operator_count=10, settings=""))


def revoke_token(cluster: LocalCluster, token: str, directory: Path) -> None:
    """Add the revocation to `directory`, as the distribution of revocations does."""
    alliance, principal = cluster.alliance, read_unverified_principal(token)
    key = load_signing_key(find_signing_key_path(cluster.path, alliance, 0))
    entry = sign_revocation(alliance, key, 0, principal.token_id, principal.expiry_seconds)
    merge_revocations(directory, alliance, [entry])


def test_running_dashboard_refuses_a_revoked_token(idle_cluster: LocalCluster) -> None:
    token = issue_test_token(idle_cluster, TokenRole.VIEWER)

    async def fetch_status_line(dashboard: Dashboard) -> bytes:
        url = urlsplit(dashboard.url)
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        with contextlib.closing(writer):
            writer.write(
                b"GET /state HTTP/1.1\r\nauthorization: Bearer %b\r\n\r\n" % token.encode()
            )
            return await reader.readline()

    async def run() -> None:
        async with Dashboard(idle_cluster.path) as dashboard:
            # The token passes, and no gateway runs.
            assert b" 503 " in await fetch_status_line(dashboard)
            revoke_token(idle_cluster, token, idle_cluster.path)
            assert b" 401 " in await fetch_status_line(dashboard)

    asyncio.run(run())


def test_running_operator_refuses_a_revoked_token(idle_cluster: LocalCluster) -> None:
    node = idle_cluster.alliance.get_node("operator-op0")
    context = create_site_context(idle_cluster.alliance)
    revoked_token, other_token = issue_test_token(idle_cluster), issue_test_token(idle_cluster)

    async def fetch_status(token: str) -> int | None:
        try:
            connection = await HttpsConnection.open(
                node.host, node.http_port, context, get_server_name(node), TIMEOUT_SECONDS
            )
        except UnavailableError:
            return None
        with contextlib.closing(connection):
            headers = {"authorization": f"Bearer {token}"}
            return (await connection.fetch(MANIFEST_PATH, headers, 1 << 20, TIMEOUT_SECONDS)).status

    with idle_cluster:
        idle_cluster.start_node(node.name, wait=False)
        wait_until(lambda: asyncio.run(fetch_status(revoked_token)) == 200)

        revoke_token(idle_cluster, revoked_token, idle_cluster.get_node_directory(node.name).path)

        wait_until(lambda: asyncio.run(fetch_status(revoked_token)) == 401)
        assert asyncio.run(fetch_status(other_token)) == 200
