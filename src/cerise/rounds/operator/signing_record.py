"""What an operator has committed itself to, on disk before anything is signed or uploaded."""

import threading
from collections.abc import Mapping
from pathlib import Path
from typing import Literal

import msgspec

from cerise.files import write_file_atomically
from cerise.paths import path_exists
from cerise.rounds.refusals import RefusedError
from cerise.rounds.statements import LedgerReceipt
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 2
Step = Literal["contribution", "endorsement", "certification"]


class _Record(msgspec.Struct, frozen=True):
    format_version: int = FORMAT_VERSION
    # The latest round of each step, and the digest of what was chosen in it.
    choices: dict[Step, tuple[int, bytes]] = {}
    ledger_receipts: dict[int, LedgerReceipt] = {}
    # The cluster version of this operator's manifest at its latest endorsement.
    endorsement_version: int = 0


class SigningRecord:
    """Allows one choice per step and round, and none for a round before the step's latest."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._record = _Record()
        self.active_version = 0
        if path_exists(path):
            self._record = decode_versioned_json(
                path.read_bytes(), path, _Record, FORMAT_VERSION, earlier_versions=(1,)
            )

    @property
    def ledger_receipts(self) -> dict[int, LedgerReceipt]:
        """Each operator's latest ledger in a manifest that this operator endorsed."""
        return self._record.ledger_receipts

    @property
    def endorsement_version(self) -> int:
        """The value of `active_version` at the latest endorsement, or 0."""
        return self._record.endorsement_version

    def get_latest_round(self, step: Step) -> int:
        """Return the latest round with a choice for `step`, or -1."""
        return self._record.choices.get(step, (-1, b""))[0]

    def record_choice(
        self,
        step: Step,
        round_number: int,
        digest: bytes,
        receipts: Mapping[int, LedgerReceipt] | None = None,
    ) -> None:
        """Make the choice durable, or raise RefusedError if it conflicts. Blocks; thread-safe."""
        with self._lock:
            if self._record.choices.get(step) == (round_number, digest):
                return
            if round_number <= self.get_latest_round(step):
                raise RefusedError(
                    f"no second {step} for round {round_number}: this operator has made one for "
                    f"round {self.get_latest_round(step)}"
                )
            record = _Record(
                choices=self._record.choices | {step: (round_number, digest)},
                ledger_receipts={**self.ledger_receipts, **(receipts or {})},
                endorsement_version=self.active_version
                if step == "endorsement"
                else self.endorsement_version,
            )
            write_file_atomically(self._path, msgspec.json.encode(record))
            self._record = record
