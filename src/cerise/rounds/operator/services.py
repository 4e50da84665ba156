"""What an operator's steps share: its process-wide services, and the constants of one round."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path

import structlog

from cerise.concurrency import Result
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.crypto import KeyShare, RoundCipher
from cerise.errors import CeriseError
from cerise.learning.training.gradient_quorum import GradientQuorum
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.state import ActiveRound
from cerise.rounds.operator.backoff import DecryptionBackoff
from cerise.rounds.operator.checkpoints import CheckpointStore
from cerise.rounds.operator.ledger_backup import LedgerBackup
from cerise.rounds.operator.mirror import LogMirror
from cerise.rounds.operator.models import Model, ModelCache
from cerise.rounds.operator.restart_rule import RestartRule
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.operator.trainers import Trainer
from cerise.rounds.protocol import Bucket
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import Signer

_MIN_RETRY_SECONDS = 0.05
_MAX_RETRY_SECONDS = 2.0
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, repr=False)
class OperatorServices:
    """The parts of one operator process."""

    signer: Signer
    links: AggregatorLinks
    mirror: LogMirror
    record: SigningRecord
    restart_rule: RestartRule
    models: ModelCache
    checkpoints: CheckpointStore
    trainer: Trainer
    # One thread, because a trainer's call can outlive the round that made it.
    trainer_executor: Executor
    upload_path: Path
    # Whether every update carries privacy noise.
    has_noise: bool = False
    # With noise: reads the next update's data, after each update.
    prepare_sample: Callable[[], None] | None = None
    # An upload starts a multiple of this after the training did. Zero adds no delay.
    release_interval_seconds: float = 0.0
    ledger_backup: LedgerBackup | None = None
    # Shared with the trainer. None if every update has a gradient.
    gradient_quorum: GradientQuorum | None = None
    # Held until the call in `trainer_executor` ends, so that no cancelled call stays in its queue.
    trainer_lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    backoff: DecryptionBackoff = field(default_factory=DecryptionBackoff)
    # The members without an endorsement, if the latest manifest had only the key's quorum.
    missing_endorser_indexes: set[int] = field(default_factory=set)


@dataclass(frozen=True, repr=False)
class RoundSession:
    """One operator's part in one round."""

    services: OperatorServices
    round_number: int
    key_share: KeyShare
    # The model to train on: a checkpoint if the one with `parent_digest` is unavailable.
    parent: Model
    parent_digest: bytes
    cipher: RoundCipher
    # The cluster version whose rules the operators apply in this round.
    version: int = MAX_CLUSTER_VERSION

    @property
    def ciphertext_bucket(self) -> Bucket:
        return Bucket(self.round_number, "ciphertext")

    @property
    def is_parent_substituted(self) -> bool:
        return self.parent.training_file.digest != self.parent_digest

    async def wait_for_round(self, predicate: Callable[[ActiveRound], object]) -> ActiveRound:
        """Return the round's untrusted state once `predicate` holds. The round's end cancels it."""
        mirror = self.services.mirror
        while (active := mirror.find_active(self.round_number)) is None or not predicate(active):
            await mirror.changes.wait_for_change()
        return active

    async def wait_for_permission(self) -> None:
        """Return once the restart rule lets this operator encrypt for and endorse the round."""
        mirror, restart_rule = self.services.mirror, self.services.restart_rule

        def is_permitted() -> bool:
            restart_rule.collect_attestations(mirror.view, mirror.roster)
            return restart_rule.is_round_permitted(self.round_number, mirror.roster)

        await mirror.changes.wait_until(is_permitted)
        published_round = -1 if mirror.latest_model is None else mirror.latest_model[1].round_number
        if not self.services.backoff.is_round_permitted(self.round_number, published_round):
            raise RefusedError(
                f"round {self.round_number} is skipped, because too many sums were decrypted "
                "since the latest publication"
            )

    async def retry_step(self, name: str, step: Callable[[], Awaitable[Result]]) -> Result:
        """Repeat an idempotent step until it succeeds or raises RefusedError."""
        retry_seconds = _MIN_RETRY_SECONDS
        while True:
            try:
                return await step()
            except RefusedError:
                raise
            except (CeriseError, OSError) as error:
                _logger.info("retrying", step=name, round=self.round_number, reason=str(error))
            await asyncio.sleep(retry_seconds)
            retry_seconds = min(2 * retry_seconds, _MAX_RETRY_SECONDS)
