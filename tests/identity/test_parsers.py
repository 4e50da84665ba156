"""Seeded mutations of each signed format: the result is the original value or a CeriseError."""

import random
from collections.abc import Callable
from pathlib import Path

import msgspec
import pytest

from cerise.cluster.joining import create_request, decode_request
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import read_manifest
from cerise.config.layout import NodeDirectory
from cerise.errors import AuthorizationError, CeriseError, StorageError
from cerise.identity.authority import verify_first_manifest, verify_manifest
from cerise.identity.tokens import TokenVerifier
from tests.support.clusters import issue_test_token

MUTATION_COUNT = 1500


def check_mutations(content: bytes, parse: Callable[[bytes], object]) -> None:
    expected_value = parse(content)
    refusal_count = 0
    for seed in range(MUTATION_COUNT):
        generator = random.Random(seed)
        start = generator.randrange(len(content))
        end = start + generator.choice([0, 1, 1, 8, len(content)])
        inserted = generator.choice([b"", b"A", b"9", b'"', b"[" * 2000, generator.randbytes(2)])
        try:
            assert parse(content[:start] + inserted + content[end:]) == expected_value, seed
        except CeriseError:
            refusal_count += 1
    assert refusal_count > 0.8 * MUTATION_COUNT


def test_mutated_manifest_and_its_certificates(stopped_cluster: LocalCluster) -> None:
    check_mutations(
        read_manifest(stopped_cluster.path), lambda content: verify_first_manifest(content, "test")
    )


def test_mutated_token(stopped_cluster: LocalCluster) -> None:
    verifier = TokenVerifier(stopped_cluster.alliance)

    check_mutations(
        issue_test_token(stopped_cluster).encode(),
        lambda content: verifier.verify(content.decode(errors="surrogateescape")),
    )


def test_mutated_join_request(stopped_cluster: LocalCluster, tmp_path: Path) -> None:
    manifest = read_manifest(stopped_cluster.path)
    request = create_request(NodeDirectory(tmp_path), manifest, "north-replica-0", None)

    check_mutations(
        msgspec.json.encode(request), lambda content: decode_request(content, "test").fingerprint
    )


def test_manifest_of_another_authority_is_refused(
    stopped_cluster: LocalCluster, foreign_cluster: LocalCluster
) -> None:
    trusted_certificate = stopped_cluster.alliance.ca_certificate_pem

    with pytest.raises(AuthorizationError, match="another cluster"):
        verify_manifest(read_manifest(foreign_cluster.path), "test", trusted_certificate)


def test_newer_manifest_format_is_refused(stopped_cluster: LocalCluster) -> None:
    content = read_manifest(stopped_cluster.path).replace(b'version":1', b'version":2', 1)

    with pytest.raises(StorageError, match=r"format_version=2 is not supported.*upgrade cerise"):
        verify_first_manifest(content, "test")
