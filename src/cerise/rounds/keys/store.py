"""An operator's epoch certificates and key shares on disk."""

import os
import threading
from collections.abc import Iterable
from pathlib import Path

import structlog

from cerise.crypto import CiphertextError, KeyShare
from cerise.crypto.errors import FormatVersionError
from cerise.crypto.parameters import MAX_ROUNDS_PER_EPOCH
from cerise.crypto.serialization import add_checksum, remove_checksum
from cerise.errors import StorageError
from cerise.files import sync_directory, write_file_atomically
from cerise.rounds.keys.certificate import EpochCertificate
from cerise.rounds.keys.messages import KeyGenerationError
from cerise.rounds.signing import Roster

# Shares of attempts without a certificate yet. After a leader change, either of two may commit.
_MAX_PENDING_COUNT = 2

logger = structlog.get_logger()


class KeyStore:
    """Keeps `<key digest>.certificate` and `<key digest>.share` files. Thread-safe.

    A damaged file counts as lost, which leads to a new epoch.
    """

    def __init__(self, directory: Path, roster: Roster) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._directory = directory
        self._write_lock = threading.Lock()
        # Writers replace or mutate these in single steps, so readers need no lock.
        self._certificates: list[EpochCertificate] = []
        self._shares: dict[bytes, KeyShare] = {}
        for path in sorted(directory.iterdir(), key=lambda path: path.stat().st_mtime_ns):
            if path.suffix == ".tmp":
                _erase_file(path)
            elif path.suffix in (".share", ".certificate"):
                self._load_file(path, roster)
        self._certificates.sort(key=lambda certificate: certificate.epoch)
        self._erase_unused_shares()

    def get_latest_certificate(self) -> EpochCertificate | None:
        return next(reversed(self._certificates), None)

    def has_share(self, certificate: EpochCertificate) -> bool:
        return certificate.public_key.digest in self._shares

    def get_key_share(self, round_number: int) -> KeyShare | None:
        """Return the share of the epoch in force for `round_number`, if this operator has it."""
        for certificate in reversed(self._certificates):
            if certificate.first_round <= round_number:
                # The flooding noise covers no more rounds, even if the relay prevents rotation.
                if round_number - certificate.first_round >= MAX_ROUNDS_PER_EPOCH:
                    return None
                return self._shares.get(certificate.public_key.digest)
        return None

    def save_share(self, key_share: KeyShare) -> None:
        """Store the share of an attempt that has no certificate yet."""
        digest = key_share.public_key.digest
        with self._write_lock:
            write_file_atomically(self._get_path(digest, ".share"), key_share.to_bytes())
            self._shares[digest] = key_share
            self._erase_unused_shares()

    def save_certificate(self, certificate: EpochCertificate) -> None:
        """Store a verified certificate whose epoch is above every stored one."""
        path = self._get_path(certificate.public_key.digest, ".certificate")
        with self._write_lock:
            write_file_atomically(path, add_checksum(certificate.encoded))
            self._certificates = [*self._certificates, certificate]
            self._erase_unused_shares()

    def erase_finished_epochs(self, oldest_unfinished_round: int) -> None:
        """Erase every epoch that a later one replaced at or before `oldest_unfinished_round`."""
        with self._write_lock:
            certificates = self._certificates
            start = max(
                (i for i, c in enumerate(certificates) if c.first_round <= oldest_unfinished_round),
                default=0,
            )
            self._certificates = certificates[start:]
            digests = [certificate.public_key.digest for certificate in certificates[:start]]
            self._erase_shares(digest for digest in digests if digest in self._shares)
            for digest in digests:
                self._get_path(digest, ".certificate").unlink(missing_ok=True)

    def _load_file(self, path: Path, roster: Roster) -> None:
        try:
            if path.suffix == ".share":
                key_share = KeyShare.from_bytes(path.read_bytes())
                self._shares[key_share.public_key.digest] = key_share
            else:
                encoded = remove_checksum(path.read_bytes(), "epoch certificate")
                self._certificates.append(EpochCertificate.decode(encoded, roster))
        except FormatVersionError as error:
            raise StorageError(f"{path}: {error}") from None
        except (CiphertextError, KeyGenerationError) as error:
            logger.warning("key_file_damaged", path=str(path), error=str(error))
            _erase_file(path)

    def _erase_unused_shares(self) -> None:
        latest_epoch = self._certificates[-1].epoch if self._certificates else 0
        pending = [key for key, s in self._shares.items() if s.public_key.epoch > latest_epoch]
        certified = [certificate.public_key.digest for certificate in self._certificates]
        unused = self._shares.keys() - {*certified, *pending[-_MAX_PENDING_COUNT:]}
        self._erase_shares(sorted(unused))

    def _erase_shares(self, digests: Iterable[bytes]) -> None:
        for digest in digests:
            del self._shares[digest]
            _erase_file(self._get_path(digest, ".share"))

    def _get_path(self, key_digest: bytes, suffix: str) -> Path:
        return self._directory / f"{key_digest.hex()}{suffix}"


def _erase_file(path: Path) -> None:
    """Overwrite and delete `path`. A copy-on-write file system or an SSD may keep old blocks."""
    try:
        with path.open("r+b") as file:
            file.write(bytes(path.stat().st_size))
            file.flush()
            os.fsync(file.fileno())
    except FileNotFoundError:
        return
    path.unlink()
    sync_directory(path.parent)
