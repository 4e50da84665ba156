"""Installing manifest revisions in a directory."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from cerise.config.alliance import MANIFEST_FILE_NAME, Alliance, load_alliance, read_manifest
from cerise.config.layout import CA_CERTIFICATE_FILE_NAME, NodeDirectory
from cerise.errors import AuthorizationError, CeriseError
from cerise.files import write_file_atomically
from cerise.identity.authority import verify_manifest
from cerise.identity.keys import compute_key_fingerprint, load_tls_key
from cerise.paths import path_exists


@contextmanager
def lock_public_files(path: Path) -> Iterator[None]:
    """Serialize changes to the manifest and revocations in `path` among processes and threads."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def write_manifest(path: Path, alliance: Alliance, manifest: bytes) -> None:
    """Write the signed `manifest` of `alliance` into `path`, with the certificates it contains."""
    if not path_exists(path / CA_CERTIFICATE_FILE_NAME):
        _write_public_file(path / CA_CERTIFICATE_FILE_NAME, alliance.ca_certificate_pem.encode())
    directory = NodeDirectory(path)
    if path_exists(directory.key_path):
        fingerprint = compute_key_fingerprint(load_tls_key(directory.key_path).public_key())
        for node in alliance.list_processes():
            if node.key_fingerprint == fingerprint:
                _write_public_file(directory.certificate_path, node.certificate_pem.encode())
    _write_public_file(path / MANIFEST_FILE_NAME, manifest)


def has_revoked_key(directory: NodeDirectory, alliance: Alliance) -> bool:
    """Return whether `directory` was left behind by a node that was replaced or removed."""
    if not alliance.revoked_key_fingerprints:
        return False
    # The command that uses the key reports a missing or corrupt file.
    with suppress(CeriseError):
        public_key = load_tls_key(directory.key_path).public_key()
        return compute_key_fingerprint(public_key) in alliance.revoked_key_fingerprints
    return False


def install_manifest(path: Path, manifest: bytes, source: object) -> int:
    """Install `manifest` unless `path` has a higher revision. Returns the revision now there.

    Raises AuthorizationError unless the authority that `path` already trusts signed it, or if it
    cannot follow the manifest there.
    """
    with lock_public_files(path):
        current = load_alliance(path)
        alliance = verify_manifest(manifest, source, current.ca_certificate_pem)
        if alliance.revision >= current.revision:
            check_successor(current, alliance, source)
            write_manifest(path, alliance, manifest)
        return max(alliance.revision, current.revision)


def restore_manifest(path: Path, alliance: Alliance, manifest: bytes) -> None:
    """Write the signed `manifest` of `alliance`, unless `path` has an intact one that is as new."""
    with lock_public_files(path):
        with suppress(CeriseError):
            stored = read_manifest(path)
            if stored == manifest or (
                verify_manifest(stored, path, alliance.ca_certificate_pem).revision
                >= alliance.revision
            ):
                return
        write_manifest(path, alliance, manifest)


def check_successor(current: Alliance, revised: Alliance, source: object) -> None:
    """Raise AuthorizationError if the authority signed `revised` without knowing `current`."""
    _check_privacy_schedule(current, revised, source)
    _check_version_order(current, revised, source)
    if revised.revision == current.revision and revised != replace(current, revoked_tokens=()):
        conflict = "differs from the installed manifest with that number"
    elif not set(current.revoked_key_fingerprints) <= set(revised.revoked_key_fingerprints):
        conflict = "reinstates a revoked key"
    elif revised.revision_ids.get(current.revision) not in (
        None,
        current.revision_ids.get(current.revision),
    ):
        conflict = "does not descend from the installed manifest"
    else:
        return
    raise AuthorizationError(
        f"{source}: revision {revised.revision} {conflict}; restore the authority's "
        f"{MANIFEST_FILE_NAME} from a node that has revision {current.revision}"
    )


def _check_privacy_schedule(current: Alliance, revised: Alliance, source: object) -> None:
    """Keep retired readings retired, also at an operator that has lost its ledger."""

    def get_schedule(alliance: Alliance) -> tuple[object, ...]:
        training, privacy = alliance.topology.training, alliance.topology.privacy
        return training.enabled, alliance.start_time_seconds, training.period_seconds, privacy

    old, new = current.topology.training, revised.topology.training
    repeats_rounds = new.round_offset_days < old.round_offset_days
    if old.enabled and (repeats_rounds or get_schedule(revised) != get_schedule(current)):
        raise AuthorizationError(
            f"{source}: revision {revised.revision} changes [privacy] or the rounds' schedule, "
            "which would grant readings a second privacy budget; restore the authority's "
            f"{MANIFEST_FILE_NAME} from a node that has revision {current.revision}"
        )


def _check_version_order(current: Alliance, revised: Alliance, source: object) -> None:
    if revised.active_version < current.active_version:
        raise AuthorizationError(
            f"{source}: revision {revised.revision} lowers active_version from "
            f"{current.active_version} to {revised.active_version}; restore the authority's "
            f"{MANIFEST_FILE_NAME} from a node that has revision {current.revision}"
        )


def _write_public_file(path: Path, content: bytes) -> None:
    if not path_exists(path) or path.read_bytes() != content:
        write_file_atomically(path, content, mode=0o644)
