"""Renewal, listing and revocation of site tokens. No server runs."""

import time
from unittest import mock

import pytest
from msgspec.structs import replace

from cerise.config.alliance import load_alliance
from cerise.errors import AuthorizationError, StorageError
from cerise.identity.inventory import load_tokens, record_tokens
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import MAX_SITE_INDEX, TokenRole, read_unverified_principal
from cerise.identity.renewal import RenewalRequest, get_secret_path, renew_token
from cerise.identity.tokens import TokenVerifier, issue_token
from tests.support.clusters import create_cluster, issue_test_token, run_cerise, run_cerise_json

DAY_SECONDS = 86_400


class Operator:
    """The commands and the renewal rule of operator `op0`."""

    def __init__(self, path):
        self.cluster = create_cluster(path / "grid")
        self.key_path = self.cluster.path / "operators" / "op0" / "signing.key"
        self.options = ("--cluster", self.cluster.path, "--operator", "op0")
        self.token_path = path / "site.token"

    def run_command(self, name, *arguments):
        return run_cerise_json("token", name, *self.options, *arguments)

    def issue_credentials(self, site_index=7, *options):
        self.run_command("issue", "--site", site_index, "--output", self.token_path, *options)
        paths = (self.token_path, get_secret_path(self.token_path))
        return RenewalRequest(*(path.read_text().strip() for path in paths))

    def create_verifier(self):
        return TokenVerifier(load_alliance(self.cluster.path))

    def renew_token(self, request, after_days=0, operator_index=0):
        key = load_signing_key(self.key_path)
        with mock.patch("time.time", return_value=time.time() + after_days * DAY_SECONDS):
            token, _ = renew_token(self.create_verifier(), key, operator_index, request)
        return replace(request, token=token)


@pytest.fixture
def operator(tmp_path):
    return Operator(tmp_path)


def test_successor_differs_only_in_its_expiry_and_a_lost_one_costs_nothing(operator):
    request = operator.issue_credentials()
    original = read_unverified_principal(request.token)

    operator.renew_token(request, after_days=30)
    successor = operator.create_verifier().verify(operator.renew_token(request, 31).token)

    assert successor.expiry_seconds == pytest.approx(time.time() + 121 * DAY_SECONDS, abs=60)
    assert replace(successor, expiry_seconds=original.expiry_seconds) == original
    assert get_secret_path(operator.token_path).stat().st_mode & 0o777 == 0o600


def test_what_a_gateway_sees_renews_nothing(operator):
    request, other = operator.issue_credentials(), operator.issue_credentials()
    digest = read_unverified_principal(request.token).renewal.secret_digest
    for secret in ("", request.token, digest.hex(), digest.decode("latin-1"), other.secret):
        with pytest.raises(AuthorizationError, match="secret does not belong"):
            operator.renew_token(replace(request, secret=secret))
    with pytest.raises(AuthorizationError, match="without a renewal secret"):
        operator.renew_token(replace(request, token=issue_test_token(operator.cluster)))
    with pytest.raises(AuthorizationError, match="cannot renew a token of operator 0"):
        operator.renew_token(request, operator_index=1)
    claims = request.token.rpartition(".")[0]
    with pytest.raises(AuthorizationError, match="signature is invalid"):
        operator.renew_token(replace(request, token=f"{claims}.{other.token.rpartition('.')[2]}"))


def test_expired_token_is_renewable_for_90_days(operator):
    request = operator.issue_credentials(7, "--lifetime", "1d")

    assert operator.renew_token(request, after_days=90.9).token != request.token
    with pytest.raises(AuthorizationError, match="more than 90 days ago"):
        operator.renew_token(request, after_days=91.1)


@pytest.mark.parametrize("selector", ["file", "id", "site"])
def test_revocation_of_a_token_covers_and_outlasts_its_successors(operator, selector):
    request = operator.issue_credentials(7, "--lifetime", "730d")
    successor = operator.renew_token(request, after_days=1)
    arguments = {
        "file": [operator.token_path],
        "id": ["--id", read_unverified_principal(request.token).token_id],
        "site": ["--site", 7],
    }

    operator.run_command("revoke", *arguments[selector])

    for each in (request, successor):
        with pytest.raises(AuthorizationError, match="revoked"):
            operator.create_verifier().verify(each.token)
        with pytest.raises(AuthorizationError, match="revoked"):
            operator.renew_token(each)
    (entry,) = load_alliance(operator.cluster.path).revoked_tokens
    successor_expiry = read_unverified_principal(successor.token).expiry_seconds
    assert entry.expiry_seconds > successor_expiry + 90 * DAY_SECONDS


def test_site_revocation_covers_unlisted_tokens_and_no_other_or_later_one(operator):
    cluster = operator.cluster
    revoked = issue_test_token(cluster, site_index=0)
    unaffected = [
        issue_test_token(cluster, site_index=1),
        issue_test_token(cluster, operator_index=1, site_index=0),
        issue_test_token(cluster, TokenRole.CONTROL),
    ]
    for _ in range(2):
        operator.run_command("revoke", "--site", 0)
        with pytest.raises(AuthorizationError, match="revoked"):
            operator.create_verifier().verify(revoked)
        revoked = operator.renew_token(operator.issue_credentials(0)).token
        assert all(map(operator.create_verifier().verify, [revoked, *unaffected]))
    for arguments in ([], ["--site", 1, "--id", "0" * 16]):
        assert "pass either" in (
            run_cerise("token", "revoke", *operator.options, *arguments, exit_code=2).stderr
        )


def test_list_has_each_site_token_once_by_expiry_with_its_state(operator, tmp_path):
    operator.run_command("issue", "--sites", "1-2", "--output-directory", tmp_path / "tokens")
    operator.run_command("issue", "--site", 3, "--lifetime", "1s")
    operator.run_command("issue", "--role", "viewer")
    first = read_unverified_principal((tmp_path / "tokens" / "site-1.token").read_text().strip())
    renewed = replace(first, expiry_seconds=first.expiry_seconds + DAY_SECONDS)
    record_tokens(operator.key_path.parent, [renewed, first])
    operator.run_command("revoke", "--site", 2)
    time.sleep(1)

    tokens = operator.run_command("list")["tokens"]

    assert [(each["site_index"], each["state"], each["is_renewable"]) for each in tokens] == [
        (3, "expired", False),
        (2, "revoked", True),
        (1, "valid", True),
        (0, "valid", False),
    ]
    lines = run_cerise("token", "list", *operator.options, "--site", 1).stdout.splitlines()
    assert len(lines) == 2 and first.token_id in lines[1] and tokens[2]["expiry"] in lines[1]


def test_inventory_of_a_later_version_is_refused_and_kept(tmp_path, monkeypatch):
    record_tokens(tmp_path, [])
    content = (tmp_path / "tokens.sqlite3").read_bytes()
    monkeypatch.setattr("cerise.identity.inventory.FORMAT_VERSION", 0)

    with pytest.raises(StorageError, match="version 1"):
        load_tokens(tmp_path)
    assert (tmp_path / "tokens.sqlite3").read_bytes() == content


def test_longest_claims_fit_in_a_token(operator):
    operator.run_command("revoke", "--site", MAX_SITE_INDEX)
    token = issue_token(
        load_alliance(operator.cluster.path),
        load_signing_key(operator.key_path),
        operator_index=0,
        role=TokenRole.SITE,
        site_index=MAX_SITE_INDEX,
        subject="s" * 128,
        renewal_secret="secret",
    )

    assert operator.create_verifier().verify(token).site_generation > 0


def test_site_init_refuses_the_secret_of_another_token_and_warns_without_one(operator, tmp_path):
    other = operator.issue_credentials()
    operator.issue_credentials()
    get_secret_path(operator.token_path).write_text(other.secret)
    arguments = ["site", "init", tmp_path / "site", "--cluster", operator.cluster.path]
    arguments += [
        "--token-file",
        operator.token_path,
        "--kind",
        "data_center",
        "--power-cap",
        "1MW",
    ]

    assert "is not the secret of" in run_cerise(*arguments, exit_code=2).stderr
    get_secret_path(operator.token_path).unlink()
    assert "no renewal secret" in run_cerise(*arguments).stderr
