"""An operator's key epochs: it polls the relay, joins attempts and stores the results."""

from pathlib import Path

import msgspec
import structlog
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from cerise.crypto import KeyShare
from cerise.crypto.serialization import encode_record
from cerise.rounds.keys.certificate import EpochCertificate
from cerise.rounds.keys.messages import (
    Delivery,
    ExchangeKeyStatement,
    KeyGenerationError,
    KeyReply,
    KeyRequest,
    Phase,
    Progress,
    Proposal,
    compute_attempt_digest,
    compute_roster_digest,
    decode_message,
)
from cerise.rounds.keys.participant import Participant
from cerise.rounds.keys.store import KeyStore
from cerise.rounds.keys.tag_seeds import decrypt_tag_seed
from cerise.rounds.signing import Roster, Signer

IDLE_POLL_INTERVAL_SECONDS = 0.5
ACTIVE_POLL_INTERVAL_SECONDS = 0.05

logger = structlog.get_logger()


class KeyManager:
    """One task alternates `create_request` and `handle_reply`. The rest is thread-safe.

    A lost request or reply needs no handling: the next request repeats what is unacknowledged.
    """

    def __init__(
        self, directory: Path, roster: Roster, signer: Signer, parameter_set_name: str
    ) -> None:
        self._roster = roster
        self._signer = signer
        self._parameter_set_name = parameter_set_name
        self._store = KeyStore(directory, roster)
        self._participant: Participant | None = None
        self._progress: Progress | None = None
        self.poll_interval_seconds = ACTIVE_POLL_INTERVAL_SECONDS
        # Whether the last reply said that the epoch after the latest known one is due.
        self.is_epoch_due = False
        self._suspects: tuple[int, ...] = ()
        self._renew_exchange_key()

    def get_key_share(self, round_number: int) -> KeyShare | None:
        """Return the share for `round_number`, or None if this operator cannot take part in it.

        A holder has checked the share list, the shares and `b` itself. Any other member relies on
        the honest holders among those that certified the key.
        """
        return self._store.get_key_share(round_number)

    def erase_finished_epochs(self, oldest_unfinished_round: int) -> None:
        """Erase the seeds of epochs that no round from `oldest_unfinished_round` on uses."""
        self._store.erase_finished_epochs(oldest_unfinished_round)

    def create_request(self, wait_ms: int = 0) -> bytes:
        latest = self._store.get_latest_certificate()
        has_share = latest is not None and self._store.has_share(latest)
        epoch = self._get_known_epoch()
        return encode_record(
            KeyRequest(epoch, has_share, self._signed_key, self._progress, wait_ms, self._suspects)
        )

    def handle_reply(self, data: bytes, current_round: int) -> None:
        """Process the reply to the last request. Blocks on computation and fsync.

        Raises `KeyGenerationError` if the reply or its certificate is malformed.
        """
        reply = decode_message(data, KeyReply)
        self.is_epoch_due = reply.is_generating and reply.certificate is None
        self.poll_interval_seconds = (
            ACTIVE_POLL_INTERVAL_SECONDS if reply.is_generating else IDLE_POLL_INTERVAL_SECONDS
        )
        if not self.is_epoch_due:
            self._suspects = ()
        elif reply.suspects is not msgspec.UNSET:
            self._suspects = reply.suspects
        if self._progress is not None and reply.is_acknowledged:
            self._progress = msgspec.structs.replace(self._progress, statements=())
        if reply.certificate is not None:
            self._accept_certificate(EpochCertificate.decode(reply.certificate, self._roster))
        elif reply.proposal is not None:
            self._join_attempt(reply.proposal)
        elif reply.delivery is not None:
            self._advance_attempt(reply.delivery, current_round)
        elif not reply.is_generating:
            self._participant = self._progress = None

    def _get_known_epoch(self) -> int:
        latest = self._store.get_latest_certificate()
        return latest.epoch if latest else 0

    def _renew_exchange_key(self) -> None:
        self._exchange_key = X25519PrivateKey.generate()
        self._signed_key = self._signer.sign_statement(
            ExchangeKeyStatement(
                roster_digest=compute_roster_digest(self._roster),
                exchange_key=self._exchange_key.public_key().public_bytes_raw(),
            )
        )

    def _accept_certificate(self, certificate: EpochCertificate) -> None:
        if certificate.epoch <= self._get_known_epoch():
            return
        public_key, index = certificate.public_key, self._signer.operator_index
        # Former members can sign a certificate with an early `first_round`, for a key of their own.
        is_current = public_key.members == self._roster.active_indexes
        if is_current and certificate.tag_seeds and index in public_key.context.non_holders:
            seed = decrypt_tag_seed(public_key.context, certificate.tag_seeds, self._exchange_key)
            if seed is not None:
                self._store.save_share(KeyShare(public_key, index, b"", seed))
        self._store.save_certificate(certificate)
        if self._participant is None or self._participant.context.epoch <= certificate.epoch:
            self._participant = self._progress = None
        logger.info(
            "key_epoch_started",
            epoch=certificate.epoch,
            first_round=certificate.first_round,
            holder_count=len(certificate.public_key.holders),
            has_share=self._store.has_share(certificate),
        )

    def _join_attempt(self, proposal: Proposal) -> None:
        if self._signed_key not in proposal.exchange_keys:
            return
        exchange_key = self._exchange_key
        self._renew_exchange_key()
        try:
            if proposal.epoch <= self._get_known_epoch():
                raise KeyGenerationError(f"epoch={proposal.epoch} already has a certificate")
            participant = Participant(
                self._roster, self._signer, self._parameter_set_name, proposal, exchange_key
            )
        except KeyGenerationError as error:
            self._abandon_attempt(compute_attempt_digest(proposal), Phase.SEEDS, error)
        else:
            self._post_outbox(participant)

    def _advance_attempt(self, delivery: Delivery, current_round: int) -> None:
        if (participant := self._participant) is None:
            return
        try:
            participant.handle_delivery(delivery, current_round)
        except KeyGenerationError as error:
            self._abandon_attempt(participant.attempt_digest, Phase(participant.phase + 1), error)
            # The key is valid if only `first_round` was refused. The other holders may certify it,
            # and a missing share would then make the next epoch due.
            if participant.key_share is not None:
                self._store.save_share(participant.key_share)
        else:
            self._post_outbox(participant)

    def _post_outbox(self, participant: Participant) -> None:
        self._participant = participant
        if participant.key_share is not None:
            # If the write fails, the signature that the certificate needs must not be sent.
            self._participant = None
            try:
                self._store.save_share(participant.key_share)
            except OSError as error:
                # Without a report, the relay would wait for this holder until the phase timeout.
                failure = KeyGenerationError(f"cannot store the key share: {error}")
                self._abandon_attempt(participant.attempt_digest, participant.phase, failure)
                return
        self._progress = Progress(participant.attempt_digest, participant.phase, participant.outbox)
        self.poll_interval_seconds = 0.0

    def _abandon_attempt(
        self, attempt_digest: bytes, phase: Phase, error: KeyGenerationError
    ) -> None:
        logger.warning("key_generation_abandoned", error=str(error), suspects=error.suspects)
        self._participant = None
        self._progress = Progress(attempt_digest, phase, (), error.suspects)
