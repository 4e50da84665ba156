"""Keeps an operator's site ledger in the round log, so that no old or empty disk refunds a budget.

Each contribution carries its ledger's signed round, which a holder records before it endorses.
A site trains only once its entry is in a ledger of an endorsed manifest. After a start, the
attestations of the restart rule return the recorded rounds, and an honest endorser is among them.
"""

import asyncio
import contextlib
from pathlib import Path

import structlog
from blake3 import blake3

from cerise.errors import CeriseError
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.privacy.encrypted_ledger import decrypt_ledger, encrypt_ledger
from cerise.learning.privacy.ledger import (
    LedgerChecksumError,
    LedgerConfirmation,
    get_ledger_path,
    load_ledger,
    save_ledger,
    set_ledger_outdated,
)
from cerise.paths import path_exists
from cerise.rounds import protocol
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.commands import StoreLedger
from cerise.rounds.signing import Signer
from cerise.rounds.statements import LedgerRound

_KEY_CONTEXT = "cerise site ledger 1"
_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)


class LedgerBackup:
    """One start of one operator. `confirmation` is shared with its trainer."""

    def __init__(
        self,
        data_directory: Path,
        schedule: PrivacySchedule,
        signer: Signer,
        confirmation: LedgerConfirmation,
    ) -> None:
        self._data_directory = data_directory
        self._schedule = schedule
        self._signer = signer
        self._confirmation = confirmation
        secret = signer.private_key.private_bytes_raw() + signer.alliance_id.encode()
        self._key = blake3(secret, derive_key_context=_KEY_CONTEXT).digest()
        self._signed_round = -1
        # Whether neither the disk nor the round log had a current ledger at the latest attempt.
        self.is_missing = False
        self._lock = asyncio.Lock()
        if not path_exists(get_ledger_path(data_directory)):
            set_ledger_outdated(data_directory, True)

    async def restore_at_start(self, links: AggregatorLinks) -> None:
        """Obtain the aggregators' copy even if no round opens.

        The ledger stays marked as outdated, because the copy may be from a backup too. This runs
        until cancelled.
        """
        while True:
            async with self._lock:
                # Once a round has restored the ledger, the trainer may be writing it.
                if self._confirmation.is_current or self.is_missing:
                    break
                with contextlib.suppress(CeriseError, OSError):
                    await self._restore_copy(links, -1)
            await asyncio.sleep(_RETRY_SECONDS)
        await asyncio.Event().wait()

    async def restore_ledger(self, links: AggregatorLinks, attested_round: int) -> None:
        """Obtain a ledger of `attested_round` or later. Without one, sites train once a day."""
        # This runs in every round, because the file can also be replaced under a running process.
        async with self._lock:
            await self._restore_copy(links, max(attested_round, self._signed_round))
            await asyncio.to_thread(set_ledger_outdated, self._data_directory, self.is_missing)

    async def _restore_copy(self, links: AggregatorLinks, attested_round: int) -> None:
        try:
            ledger = await asyncio.to_thread(load_ledger, self._data_directory)
        except LedgerChecksumError:
            _logger.error("the privacy ledger is corrupt, so the aggregators' copy replaces it")
            ledger, attested_round = None, max(attested_round, 0)
        last_round = -1 if ledger is None else ledger.last_round
        # Honest aggregators have a later copy than any receipt if the peers were restored too.
        if last_round < attested_round or not self._confirmation.is_current:
            data = await links.call_leader(protocol.GetLedger(), bytes)
            ledger = decrypt_ledger(data, self._key, self._schedule)
            if ledger is not None and ledger.last_round > last_round:
                await asyncio.to_thread(save_ledger, self._data_directory, ledger)
                last_round = ledger.last_round
        self.is_missing = last_round < attested_round
        self._confirmation.is_current = not self.is_missing
        if self.is_missing:
            _logger.error(
                "no current privacy ledger, so sites train in daily rounds at most",
                correction=f"restore a privacy/ledger.json with last_round >= {attested_round}",
            )

    def sign_ledger(self, round_number: int) -> tuple[StoreLedger | None, bytes]:
        """Return the command that stores the round's ledger, and the signature for the header."""
        ledger = load_ledger(self._data_directory) if self._confirmation.is_current else None
        if ledger is None or ledger.last_round != round_number:
            return None, b""
        self._signed_round = round_number
        command = StoreLedger(
            self._signer.operator_index, round_number, encrypt_ledger(ledger, self._key)
        )
        return command, self._signer.sign_statement(
            LedgerRound(round_number=round_number)
        ).signature

    def confirm_round(self, round_number: int) -> None:
        """Note that a quorum has endorsed a manifest with this operator's contribution."""
        # A contribution from before the start may have had another ledger.
        if round_number == self._signed_round:
            self._confirmation.round_number = round_number
