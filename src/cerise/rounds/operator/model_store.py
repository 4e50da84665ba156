"""An operator's whole copies of the latest models, which outlive the aggregators' disks."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from cerise.errors import CeriseError
from cerise.files import overwrite_file_in_steps, write_file_atomically
from cerise.paths import list_paths
from cerise.rounds.certificate_history import read_certificates, save_certificate
from cerise.rounds.certificates import (
    ModelStatement,
    compute_digest,
    decode_certificate,
    encode_certificate,
)
from cerise.rounds.log.state import RETAINED_MODEL_COUNT
from cerise.rounds.signing import Certificate, decode_statement


class ModelStore:
    """Overwrites two files in turn, so that a crash leaves one intact. All methods block.

    A model that the aggregators still retain when its file's turn comes moves to `earlier-models`.
    Without `has_free_disk`, it is overwritten, and each save deletes one earlier model.
    """

    def __init__(self, directory: Path, has_free_disk: Callable[[], bool] = lambda: True) -> None:
        self._has_free_disk = has_free_disk
        self._certificate_path = directory / "model.certificate.json"
        self._earlier_directory = directory / "earlier-models"
        # The first is overwritten next. The second has the model with `_saved_digest`.
        self._paths = [directory / "model.safetensors", directory / "model.alternate.safetensors"]
        self._saved_digest: bytes | None = None

    def save_model(self, certificate: Certificate, training_data: bytes) -> None:
        """Store a published model. An unchanged training file is not written again."""
        retained_names = self._list_retained_names() if self._has_free_disk() else set()
        earlier_paths = sorted(list_paths(self._earlier_directory))
        expired_paths = [path for path in earlier_paths if path.name not in retained_names]
        if (digest := compute_digest(training_data)) != self._saved_digest:
            # Freeing a file's blocks can stall a log on the same disk, so they are reused.
            if self._move_older_file(retained_names) and expired_paths:
                expired_paths.pop().replace(self._paths[0])
            overwrite_file_in_steps(self._paths[0], training_data)
            self._protect_file(self._paths[0], digest)
        write_file_atomically(self._certificate_path, encode_certificate(certificate))
        save_certificate(self._certificate_path.parent, certificate)
        if expired_paths:
            expired_paths[0].unlink()

    def read_earlier_certificates(self) -> dict[int, Certificate]:
        """Return the unverified certificates of the models that the aggregators should retain."""
        return read_certificates(self._certificate_path.parent, RETAINED_MODEL_COUNT)

    def read_earlier_file(self, digest: bytes) -> bytes | None:
        """Like `read_training_file`, for any retained model. It may run beside `save_model`."""
        for path in (self._earlier_directory / digest.hex(), *self._paths):
            with contextlib.suppress(OSError):
                if compute_digest(data := path.read_bytes()) == digest:
                    return data
        return None

    def read_certificate(self) -> Certificate:
        """Return the unverified certificate, or raise OSError or VerificationError."""
        return decode_certificate(self._certificate_path.read_bytes())

    def read_training_file(self, digest: bytes) -> bytes | None:
        """Return the training file with `digest`, or None if no intact copy is stored."""
        for path in self._paths:
            with contextlib.suppress(OSError):
                if compute_digest(data := path.read_bytes()) == digest:
                    self._protect_file(path, digest)
                    return data
        return None

    def _list_retained_names(self) -> set[str]:
        """Return the digests, in hexadecimal, of the models that are retained beside the next."""
        names, directory = set(), self._certificate_path.parent
        for certificate in read_certificates(directory, RETAINED_MODEL_COUNT - 1).values():
            with contextlib.suppress(CeriseError):
                statement = decode_statement(certificate.payload, ModelStatement)
                names.add(statement.training_file.digest.hex())
        return names

    def _move_older_file(self, retained_names: set[str]) -> bool:
        """Move the file that is overwritten next, if its model is retained. Return whether so."""
        with contextlib.suppress(OSError):
            name = compute_digest(self._paths[0].read_bytes()).hex()
            if name in retained_names:
                self._earlier_directory.mkdir(mode=0o700, exist_ok=True)
                self._paths[0].replace(self._earlier_directory / name)
                return True
        return False

    def _protect_file(self, path: Path, digest: bytes) -> None:
        self._paths.sort(key=lambda each: each == path)
        self._saved_digest = digest
