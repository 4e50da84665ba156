"""Open bugs of the dashboard's server."""

import shutil
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from cerise.config.alliance import MANIFEST_FILE_NAME
from cerise.identity.tokens import TokenRole
from tests.dashboard.support import read_url, run_dashboard
from tests.support.clusters import create_cluster, format_topology, issue_test_token


@pytest.mark.xfail(
    reason="only the stopped cluster has the revocation", raises=AssertionError, strict=True
)
def test_token_that_no_gateway_has_checked_reads_no_state(tmp_path):
    # The dashboard's input is the same whether or not the stopped nodes have a revocation.
    with create_cluster(tmp_path / "cluster", format_topology(("north", "south"))) as cluster:
        shutil.copy(cluster.path / MANIFEST_FILE_NAME, tmp_path)
        token = issue_test_token(cluster, TokenRole.VIEWER)

        with run_dashboard(tmp_path) as server:
            connection = HTTPConnection(urlsplit(read_url(server)).netloc, timeout=60)
            connection.request("GET", "/state", headers={"authorization": f"Bearer {token}"})
            status = connection.getresponse().status
            connection.close()

    assert status != 200
