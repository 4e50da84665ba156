"""Only a fresh statement of most of its own replicas proves a gateway's key."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from cerise.client import key_trust
from cerise.cluster.local import LocalCluster
from cerise.identity.key_proofs import KeyProof, endorse_key, hash_nonces, verify_proof
from cerise.identity.keys import load_tls_key
from tests.identity.test_key_revocation import replace_node
from tests.support.clusters import create_cluster

NONCES = [bytes([index]) * 16 for index in range(3)]
GATEWAY_NAME = "north-gateway-0"


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    """A cluster before and after the replacement of north-replica-1, and an unrelated one."""
    path = tmp_path_factory.mktemp("proofs")
    cluster = create_cluster(path / "new")
    shutil.copytree(cluster.path, path / "old")
    replace_node(cluster, "north-replica-1")
    return LocalCluster(path / "old"), LocalCluster(path / "new"), create_cluster(path / "other")


def endorse(cluster, name, fingerprint="a" * 64, **changes):
    key, alliance = load_tls_key(cluster.get_node_directory(name).key_path), cluster.alliance
    endorsement = endorse_key(
        alliance, alliance.get_node(name), key, fingerprint, hash_nonces(NONCES)
    )
    return replace(endorsement, **changes)


def verify(cluster, endorsements, nonce=NONCES[1], nonces=NONCES):
    gateway, proof = cluster.alliance.get_node(GATEWAY_NAME), KeyProof(nonces, endorsements)
    return verify_proof(cluster.alliance, gateway, "a" * 64, nonce, proof)


def test_replica_that_is_newer_than_the_clients_manifest_counts(clusters):
    old, new, _ = clusters
    endorsements = [endorse(old, "north-replica-0"), endorse(new, "north-replica-1")]

    assert verify(old, endorsements) == new.alliance.revision > old.alliance.revision


def test_proof_for_other_nonces_is_refused(clusters):
    endorsements = [endorse(clusters[0], f"north-replica-{index}") for index in range(3)]

    assert verify(clusters[0], endorsements, b"x" * 16) is None
    assert verify(clusters[0], endorsements, b"x" * 16, [*NONCES, b"x" * 16]) is None


@pytest.mark.parametrize(
    "create_second",
    [
        lambda old, new, other: endorse(new, "north-replica-0"),
        lambda old, new, other: endorse(new, "north-replica-0", replica_index=1),
        lambda old, new, other: endorse(new, "south-replica-1"),
        lambda old, new, other: endorse(new, GATEWAY_NAME, replica_index=1),
        lambda old, new, other: endorse(old, "north-replica-1"),
        lambda old, new, other: endorse(other, "north-replica-1"),
        lambda old, new, other: endorse(new, "north-replica-1", "b" * 64),
        lambda old, new, other: endorse(new, "north-replica-1", revision=0),
        lambda old, new, other: endorse(new, "north-replica-1", revision=-1),
        lambda old, new, other: endorse(new, "north-replica-1", certificate_pem="x"),
        lambda old, new, other: endorse(new, "north-replica-1", signature=b""),
    ],
    ids=[
        *("same replica", "other index", "other region", "gateway", "revoked", "other alliance"),
        *("other key", "other revision", "negative revision", "no certificate", "no signature"),
    ],
)
def test_invalid_endorsement_completes_no_majority(clusters, create_second):
    new = clusters[1]

    assert verify(new, [endorse(new, "north-replica-0"), create_second(*clusters)]) is None


def test_trust_expires_and_covers_other_keys_only_with_the_latest_manifest(clusters, monkeypatch):
    (old, new, _), trust = clusters, key_trust.KeyTrust()
    monkeypatch.setattr(key_trust, "get_boot_seconds", lambda: key_trust.TRUST_SECONDS - 1)
    proof = KeyProof(NONCES, [endorse(new, f"north-replica-{index}") for index in range(2)])
    gateway, payload = old.alliance.get_node(GATEWAY_NAME), msgspec.json.encode(proof)

    trust.record_proof(old.alliance, gateway, "a" * 64, (NONCES[0], 0.0), payload)

    assert trust.is_trusted(old.alliance, "a" * 64)
    assert not trust.is_trusted(old.alliance, "b" * 64)
    assert trust.is_trusted(new.alliance, "b" * 64)
    monkeypatch.setattr(key_trust, "get_boot_seconds", lambda: key_trust.TRUST_SECONDS + 1)
    assert not trust.is_trusted(new.alliance, "a" * 64)
