import base64
import time
from pathlib import Path

import jwt
import msgspec
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import load_revocations
from cerise.errors import AuthorizationError, InputError
from cerise.identity import revocations
from cerise.identity.credentials import find_signing_key_path, load_default_token
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import read_unverified_principal
from cerise.identity.revocations import merge_revocations, sign_revocation
from cerise.identity.tokens import TokenRole, TokenVerifier, issue_token, sign_token
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json


def load_operator_key(cluster: LocalCluster, operator_index: int) -> Ed25519PrivateKey:
    return load_signing_key(find_signing_key_path(cluster.path, cluster.alliance, operator_index))


def test_token_yields_its_claims(stopped_cluster: LocalCluster) -> None:
    token = issue_test_token(
        stopped_cluster, operator_index=1, site_index=2**24 - 1, region_index=2
    )

    principal = TokenVerifier(stopped_cluster.alliance).verify(token)

    assert (principal.role, principal.operator_index) == (TokenRole.SITE, 1)
    assert (principal.site_index, principal.region_index) == (2**24 - 1, 2)


def test_site_index_cannot_overflow_into_another_operator(stopped_cluster: LocalCluster) -> None:
    with pytest.raises(InputError, match="site_index=16777216"):
        issue_test_token(stopped_cluster, site_index=2**24)
    claims = msgspec.to_builtins(read_unverified_principal(issue_test_token(stopped_cluster)))
    token = jwt.encode(
        claims | {"site_index": 2**24},
        jwt.Key.load(load_operator_key(stopped_cluster, 0), "EdDSA"),
        "EdDSA",
    )

    with pytest.raises(AuthorizationError, match="malformed"):
        TokenVerifier(stopped_cluster.alliance).verify(token)


@pytest.mark.parametrize("fraction", [0, 0.5])
def test_token_is_refused_before_its_nbf_claim(stopped_cluster: LocalCluster, fraction) -> None:
    key, now = load_operator_key(stopped_cluster, 0), int(time.time())
    claims = msgspec.json.decode(
        base64.urlsafe_b64decode(issue_test_token(stopped_cluster).split(".")[1] + "==")
    )
    assert "nbf" not in claims
    token = jwt.encode(claims | {"nbf": now + 60 + fraction}, jwt.Key.load(key, "EdDSA"), "EdDSA")
    verifier = TokenVerifier(stopped_cluster.alliance, lambda: now)
    # A renewal signs the claims again.
    successor = sign_token(key, verifier.verify_signature(token))

    for each in (token, token, successor):
        with pytest.raises(AuthorizationError, match="not valid before"):
            verifier.verify(each)
    now += 61
    assert verifier.verify(token) == verifier.verify(successor)


def test_operator_cannot_sign_for_another(stopped_cluster: LocalCluster) -> None:
    alliance = stopped_cluster.alliance
    key = load_operator_key(stopped_cluster, 0)
    token = issue_token(alliance, key, operator_index=1, role=TokenRole.CONTROL)

    with pytest.raises(AuthorizationError, match="signature is invalid"):
        TokenVerifier(alliance).verify(token)


@pytest.mark.parametrize("algorithm", ["none", "HS256"])
def test_other_algorithms_are_refused(stopped_cluster: LocalCluster, algorithm: str) -> None:
    alliance = stopped_cluster.alliance
    claims = msgspec.to_builtins(read_unverified_principal(issue_test_token(stopped_cluster)))
    public_key = alliance.operator_public_keys[0]
    key = None if algorithm == "none" else jwt.Key.from_secret(public_key, algorithm)

    with pytest.raises(AuthorizationError, match="signature is invalid"):
        TokenVerifier(alliance).verify(jwt.encode(claims, key, algorithm))


def test_token_of_another_cluster_is_refused(
    stopped_cluster: LocalCluster, foreign_cluster: LocalCluster
) -> None:
    with pytest.raises(AuthorizationError, match="another cluster"):
        TokenVerifier(stopped_cluster.alliance).verify(issue_test_token(foreign_cluster))


def test_cached_token_expires(
    stopped_cluster: LocalCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    verifier = TokenVerifier(stopped_cluster.alliance)
    token = issue_test_token(stopped_cluster)
    principal = verifier.verify(token)

    monkeypatch.setattr(time, "time", lambda: principal.expiry_seconds)

    with pytest.raises(AuthorizationError, match="expired at"):
        verifier.verify(token)


def test_cached_token_ends_when_its_operator_leaves(stopped_cluster: LocalCluster) -> None:
    alliance = stopped_cluster.alliance
    verifier = TokenVerifier(alliance)
    token = issue_test_token(stopped_cluster)
    verifier.verify(token)
    first, second = alliance.topology.operators
    topology = replace(alliance.topology, operators=(replace(first, active=False), second))

    verifier.update_alliance(replace(alliance, topology=topology))

    with pytest.raises(AuthorizationError, match="has left"):
        verifier.verify(token)


def test_only_the_owners_control_token_controls_a_direction(stopped_cluster: LocalCluster) -> None:
    alliance = stopped_cluster.alliance

    def list_controlled_directions(role: TokenRole, operator_index: int) -> list[int]:
        token = load_default_token(stopped_cluster.path, alliance, role, operator_index)
        principal = TokenVerifier(alliance).verify(token)
        return [
            each for each in range(-1, 6) if principal.controls_direction(alliance.topology, each)
        ]

    # op1 is at home in central, which exports on directions 1 and 2.
    assert list_controlled_directions(TokenRole.CONTROL, 1) == [1, 2]
    assert list_controlled_directions(TokenRole.CONTROL, 0) == [0, 3]
    assert list_controlled_directions(TokenRole.OPERATOR, 1) == []


def test_operator_cannot_revoke_for_another(stopped_cluster: LocalCluster, tmp_path: Path) -> None:
    alliance = stopped_cluster.alliance
    forged = sign_revocation(alliance, load_operator_key(stopped_cluster, 0), 1, "id", 2**36)

    with pytest.raises(AuthorizationError, match="not signed by operator 1"):
        merge_revocations(tmp_path, alliance, [forged])
    assert load_revocations(tmp_path) == ()


def test_revocations_are_bounded_for_each_operator_and_outlast_a_wrong_clock(
    stopped_cluster: LocalCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(revocations, "MAX_REVOCATION_COUNT_PER_OPERATOR", 2)
    alliance = stopped_cluster.alliance
    entries = [
        sign_revocation(alliance, load_operator_key(stopped_cluster, index), index, name, expiry)
        for index, name, expiry in [
            (0, "expired", 1),
            (0, "a", 2**36),
            (0, "b", 2**36),
            (0, "surplus", 2**36),
            (1, "c", 2**36),
        ]
    ]

    assert merge_revocations(tmp_path, alliance, entries[:1]) == 0
    assert merge_revocations(tmp_path, alliance, entries) == 1
    assert [entry.token_id for entry in load_revocations(tmp_path)] == ["a", "b", "c"]

    monkeypatch.setattr(time, "time", lambda: 2**37)
    assert merge_revocations(tmp_path, alliance, entries) == 0
    assert [entry.token_id for entry in load_revocations(tmp_path)] == ["a", "b", "c"]


def test_repeated_revocations_of_a_site_leave_room_for_others(
    stopped_cluster, tmp_path, monkeypatch
):
    """Case `repeated_site_revocation_fills_table`."""
    monkeypatch.setattr(revocations, "MAX_REVOCATION_COUNT_PER_OPERATOR", 3)
    alliance, key = stopped_cluster.alliance, load_operator_key(stopped_cluster, 0)

    def merge_entry(token_id, expiry_seconds=2**36):
        entry = sign_revocation(alliance, key, 0, token_id, expiry_seconds)
        return merge_revocations(tmp_path, alliance, [entry])

    token_ids = [*(f"site-7-{x}" for x in range(8, 13)), "a", "site-8-20", "site-7-13", "site-7-9"]
    assert [merge_entry(token_id) for token_id in token_ids] == [0] * 9
    # Neither of these is implied by a stored entry, or implies one.
    assert merge_entry("site-9-1") == merge_entry("site-7-14", 2**35) == 1
    assert {x.token_id for x in load_revocations(tmp_path)} == {"a", "site-7-13", "site-8-20"}


def test_commands_issue_inspect_and_revoke(stopped_cluster: LocalCluster, tmp_path: Path) -> None:
    options = ("--cluster", stopped_cluster.path)
    path = tmp_path / "site.token"
    issued = run_cerise_json(
        "token", "issue", *options, "--operator", "op1", "--site", 7, "--output", path
    )

    assert path.stat().st_mode & 0o777 == 0o600
    assert run_cerise_json("token", "inspect", *options, path) == issued
    assert (issued["operator"], issued["site_index"], issued["region"]) == ("op1", 7, "central")
    run_cerise("token", "revoke", *options, "--operator", "op1", "--id", issued["id"])
    assert "revoked" in run_cerise("token", "inspect", *options, path, exit_code=5).stderr


def test_inspection_checks_the_site_that_a_fleet_token_names(stopped_cluster, tmp_path):
    options = "--cluster", stopped_cluster.path
    issue_options = "--operator", "op0", "--role", "fleet", "--sites", "0-9", "--region", "north"
    token = run_cerise("token", "issue", *options, *issue_options).stdout.strip()
    run_cerise("token", "revoke", *options, "--operator", "op0", "--site", "7")
    for site_index, exit_code in ((6, 0), (7, 5), (10, 5)):
        (path := tmp_path / "token").write_text(f"{token}~{site_index}")
        run_cerise("token", "inspect", *options, path, exit_code=exit_code)
