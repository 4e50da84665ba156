"""A site never replaces its token with one that expires earlier."""

import asyncio
import time
from unittest import mock

import pytest

from cerise.site.directory import SiteDirectory
from cerise.site.token_renewer import TokenRenewer
from cerise.site.view import AllianceView
from tests.support.clusters import create_cluster, issue_test_token


@pytest.mark.parametrize(("lifetime_seconds", "is_stored"), [(10, False), (2000, True)])
def test_only_a_later_successor_is_stored(tmp_path, lifetime_seconds, is_stored):
    cluster, directory = create_cluster(tmp_path / "grid"), SiteDirectory(tmp_path)
    token, successor = (
        issue_test_token(cluster, lifetime_seconds=seconds, renewal_secret="secret")
        for seconds in (1000, lifetime_seconds)
    )
    directory.token_path.write_text(token)
    renewer = TokenRenewer(
        AllianceView(cluster.alliance), directory, token, lambda: 2.0**40, mock.AsyncMock()
    )

    with mock.patch.object(renewer, "_fetch_successor", return_value=successor):
        asyncio.run(renewer.renew_if_due())

    assert directory.load_token() == (successor if is_stored else token)


def test_renewal_resumes_after_an_expired_successor(tmp_path, monkeypatch):
    def issue_renewable_token(clock_offset_seconds):
        with mock.patch("time.time", return_value=time.time() + clock_offset_seconds):
            return issue_test_token(cluster, lifetime_seconds=1000, renewal_secret="secret")

    monkeypatch.setattr("cerise.site.token_renewer._MAX_PAUSE_SECONDS", 0)
    cluster, directory = create_cluster(tmp_path / "grid"), SiteDirectory(tmp_path)
    token, expired, successor = map(issue_renewable_token, (-600, -200 * 86_400, 0))
    directory.token_path.write_text(token)
    on_token = mock.AsyncMock()
    renewer = TokenRenewer(AllianceView(cluster.alliance), directory, token, time.time, on_token)

    with mock.patch.object(renewer, "_fetch_successor", side_effect=[expired, successor]):
        asyncio.run(renewer.renew_if_due())
        assert (directory.load_token(), renewer.failure_count) == (token, 1)
        asyncio.run(renewer.renew_if_due())

    assert directory.load_token() == successor
    on_token.assert_awaited_once_with(successor)
