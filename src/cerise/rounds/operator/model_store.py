"""An operator's whole copy of the latest model, which outlives the aggregators' disks."""

import contextlib
from pathlib import Path

from cerise.files import overwrite_file_in_steps, write_file_atomically
from cerise.rounds.certificate_history import save_certificate
from cerise.rounds.certificates import compute_digest, decode_certificate, encode_certificate
from cerise.rounds.signing import Certificate


class ModelStore:
    """Overwrites two files in turn, so that a crash leaves one intact. All methods block."""

    def __init__(self, directory: Path) -> None:
        self._certificate_path = directory / "model.certificate.json"
        # The first is overwritten next. The second has the model with `_saved_digest`.
        self._paths = [directory / "model.safetensors", directory / "model.alternate.safetensors"]
        self._saved_digest: bytes | None = None

    def save_model(self, certificate: Certificate, training_data: bytes) -> None:
        """Store a published model. An unchanged training file is not written again."""
        if (digest := compute_digest(training_data)) != self._saved_digest:
            overwrite_file_in_steps(self._paths[0], training_data)
            self._protect_file(self._paths[0], digest)
        write_file_atomically(self._certificate_path, encode_certificate(certificate))
        save_certificate(self._certificate_path.parent, certificate)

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

    def _protect_file(self, path: Path, digest: bytes) -> None:
        self._paths.sort(key=lambda each: each == path)
        self._saved_digest = digest
