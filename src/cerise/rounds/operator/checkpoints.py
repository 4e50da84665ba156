"""Earlier published models on an operator's disk, and its vote to continue from one.

A round whose manifest has 10 votes for one checkpoint publishes that checkpoint, under the round's
own version. See journal/model-recovery.md.
"""

import contextlib
import re
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from cerise.errors import StorageError
from cerise.files import overwrite_file_in_steps, write_file_atomically
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import (
    ModelState,
    create_initial_state,
    decode_state,
    encode_state,
)
from cerise.paths import list_paths
from cerise.rounds.certificates import Digest, compute_digest
from cerise.rounds.signing import THRESHOLD
from cerise.rounds.statements import Header
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
# A day at the default period.
INTERVAL_ROUND_COUNT = 288
VOTE_ROUND_COUNT = 7 * INTERVAL_ROUND_COUNT
_RECENT_COUNT = 7
# The first checkpoint of each month outlives slow damage.
_MONTH_ROUND_COUNT = 30 * INTERVAL_ROUND_COUNT
_MONTH_COUNT = 6
_FILE_NAME = re.compile(r"(\d+)-([0-9a-f]{64})\.safetensors")


@dataclass(frozen=True, order=True)
class Checkpoint:
    """The training file that `round_number` published."""

    round_number: int
    digest: bytes


class Vote(msgspec.Struct, frozen=True):
    """Every contribution up to `last_round` asks for the model with `digest`."""

    digest: Digest
    last_round: int
    format_version: int = FORMAT_VERSION


def find_elected_digest(headers: Iterable[Header]) -> bytes | None:
    """Return the checkpoint that 10 of a verified manifest's `headers` vote for, if one."""
    counts = Counter(header.restore_digest for header in headers if header.restore_digest)
    return next((digest for digest, count in counts.items() if count >= THRESHOLD), None)


class CheckpointStore:
    """One operator's checkpoints. The untrained model is always available. All methods block."""

    def __init__(self, data_directory: Path, layout: ModelLayout) -> None:
        self._directory = data_directory / "rounds" / "checkpoints"
        self._vote_path = self._directory / "vote.json"
        self._layout = layout

    def list_checkpoints(self) -> list[Checkpoint]:
        """Return the stored checkpoints, oldest first."""
        matches = (_FILE_NAME.fullmatch(path.name) for path in list_paths(self._directory))
        return sorted(Checkpoint(int(each[1]), bytes.fromhex(each[2])) for each in matches if each)

    def save_model(self, checkpoint: Checkpoint, training_data: bytes) -> None:
        """Keep a published model if it is the first new one of its interval."""
        stored = self.list_checkpoints()
        interval = checkpoint.round_number // INTERVAL_ROUND_COUNT
        if decode_state(training_data).step_count == 0 or any(
            each.digest == checkpoint.digest
            or each.round_number // INTERVAL_ROUND_COUNT >= interval
            for each in stored
        ):
            return
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        partial_path = self._directory / "partial"
        overwrite_file_in_steps(partial_path, training_data)
        partial_path.replace(self._get_path(checkpoint))
        stored.append(checkpoint)
        first_by_month = {each.round_number // _MONTH_ROUND_COUNT: each for each in stored[::-1]}
        retained = {*stored[-_RECENT_COUNT:], *sorted(first_by_month.values())[-_MONTH_COUNT:]}
        vote = self._read_vote()
        for each in set(stored) - retained:
            if vote is None or vote.digest != each.digest:
                self._get_path(each).unlink()

    def compute_initial_digest(self) -> bytes:
        return compute_digest(encode_state(create_initial_state(self._layout)))

    def load_state(self, digest: bytes) -> ModelState:
        """Return the model with `digest`, or raise StorageError if it is missing or corrupt."""
        for checkpoint in self.list_checkpoints():
            if checkpoint.digest == digest:
                with contextlib.suppress(OSError):
                    if compute_digest(data := self._get_path(checkpoint).read_bytes()) == digest:
                        return decode_state(data)
        if digest == self.compute_initial_digest():
            return create_initial_state(self._layout)
        raise StorageError(f"{self._directory} has no intact checkpoint with digest {digest.hex()}")

    def set_vote(self, vote: Vote | None) -> None:
        """Replace the vote, or with None withdraw it."""
        if vote is None:
            self._vote_path.unlink(missing_ok=True)
        else:
            self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(self._vote_path, msgspec.json.encode(vote))

    def prepare_vote(self, round_number: int, parent_digest: bytes) -> bytes:
        """Return the digest that this round's header votes for, or empty bytes.

        A vote ends when it expires or succeeds. Raises StorageError if it cannot be honoured.
        """
        if (vote := self._read_vote()) is None:
            return b""
        if vote.digest == parent_digest or round_number > vote.last_round:
            self.set_vote(None)
            return b""
        self.load_state(vote.digest)
        return vote.digest

    def _read_vote(self) -> Vote | None:
        try:
            data = self._vote_path.read_bytes()
        except FileNotFoundError:
            return None
        return decode_versioned_json(data, self._vote_path, Vote, FORMAT_VERSION)

    def _get_path(self, checkpoint: Checkpoint) -> Path:
        return self._directory / f"{checkpoint.round_number}-{checkpoint.digest.hex()}.safetensors"
