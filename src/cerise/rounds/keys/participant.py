"""One holder's side of one attempt at key generation, without I/O.

The holder signs one statement per phase, and moves on only when it has the statement of every
holder. Its state is in memory and is bound to a single-use exchange key, so a holder that
restarts cannot rejoin an attempt and sign a second share list for it.
"""

from collections.abc import Sequence
from typing import TypeVar

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from cerise.crypto import KeyShare
from cerise.crypto.errors import InconsistentSharesError
from cerise.crypto.keys import KeyContext, combine_public_key_shares, compute_public_key_share
from cerise.errors import InputError
from cerise.rounds.keys.messages import (
    AttemptStatement,
    CommitmentStatement,
    Delivery,
    EpochStatement,
    ExchangeKeyStatement,
    KeyGenerationError,
    Phase,
    Proposal,
    RevealStatement,
    SeedStatement,
    ShareListStatement,
    compute_attempt_digest,
    compute_roster_digest,
    needs_committee,
)
from cerise.rounds.keys.seeds import SeedExchange
from cerise.rounds.keys.tag_seeds import encrypt_tag_seed
from cerise.rounds.signing import (
    THRESHOLD,
    Roster,
    Signed,
    Signer,
    Statement,
    StatementType,
    VerificationError,
)

AttemptStatementType = TypeVar("AttemptStatementType", bound=AttemptStatement)


class Participant:
    """`outbox` holds the signed statements of `phase`. Failed checks raise `KeyGenerationError`.

    `key_share` is set in the last phase. The caller stores it durably before it sends `outbox`.
    """

    def __init__(
        self,
        roster: Roster,
        signer: Signer,
        parameter_set_name: str,
        proposal: Proposal,
        exchange_key: X25519PrivateKey,
    ) -> None:
        self._roster = roster
        self._signer = signer
        self._roster_digest = compute_roster_digest(roster)
        self.attempt_digest = compute_attempt_digest(proposal)
        holders = tuple(signed.operator_index for signed in proposal.exchange_keys)
        # Absent members count too, or two committees could each certify a model of one round.
        members = roster.active_indexes if needs_committee(roster) else holders
        non_holders = tuple(index for index in members if index not in holders)
        try:
            self.context = KeyContext(
                parameter_set_name,
                proposal.epoch,
                holders,
                THRESHOLD,
                self.attempt_digest,
                non_holders,
            )
        except InputError as error:
            raise KeyGenerationError(f"invalid proposal: {error}") from None
        keys = self._verify_statements(proposal.exchange_keys, ExchangeKeyStatement)
        self._require_all(
            [key.roster_digest == self._roster_digest for key in keys], "has another roster"
        )
        self._recipient_keys = list(map(self._read_recipient_key, proposal.recipient_keys))
        self._position = holders.index(signer.operator_index)
        self._exchange = SeedExchange(
            self.context, self._position, exchange_key, [key.exchange_key for key in keys]
        )
        self._seeds = self._tag_seed = self._share = b""
        self._seed_digests: Sequence[bytes] = ()
        self._share_hashes: tuple[bytes, ...] = ()
        self.key_share: KeyShare | None = None
        self.phase = Phase.SEEDS
        self.outbox = tuple(
            signer.sign_statement(
                SeedStatement(attempt_digest=self.attempt_digest, ciphertext=data)
            )
            for data in self._exchange.encrypt_contributions()
        )

    def handle_delivery(self, delivery: Delivery, current_round: int) -> None:
        """Check the statements of the current phase and enter the next. Ignore any other phase."""
        if (delivery.attempt_digest, delivery.phase) != (self.attempt_digest, self.phase):
            return
        statement: Statement
        match self.phase:
            case Phase.SEEDS:
                statement = self._commit_to_share(self._read_delivery(delivery, SeedStatement))
            case Phase.COMMITMENT:
                statement = self._list_shares(self._read_delivery(delivery, CommitmentStatement))
            case Phase.LIST:
                statement = self._reveal_share(self._read_delivery(delivery, ShareListStatement))
            case Phase.REVEAL:
                reveals = self._read_delivery(delivery, RevealStatement)
                statement = self._certify_key(reveals, delivery.first_round)
                # One round of tolerance covers the difference between the two clocks.
                if delivery.first_round > max(current_round, 0) + 2:
                    raise KeyGenerationError(
                        f"first_round={delivery.first_round} is too far after the current round "
                        f"{current_round}; check the clocks"
                    )
            case Phase.CERTIFICATION:
                return
        self.outbox = (self._signer.sign_statement(statement),)
        self.phase = Phase(self.phase + 1)

    def _read_recipient_key(self, signed: Signed) -> bytes:
        try:
            return self._roster.verify_signed(signed, ExchangeKeyStatement).exchange_key
        except VerificationError as error:
            raise KeyGenerationError(str(error)) from None

    def _commit_to_share(self, statements: Sequence[SeedStatement]) -> CommitmentStatement:
        self._seeds, self._tag_seed, self._seed_digests = self._exchange.derive_seeds(
            [statement.ciphertext for statement in statements]
        )
        operator_index = self._signer.operator_index
        self._share = compute_public_key_share(self.context, operator_index, self._seeds)
        return CommitmentStatement(
            attempt_digest=self.attempt_digest,
            share_hash=self._hash_share(operator_index, self._share),
            seed_digests=tuple(self._seed_digests),
        )

    def _list_shares(self, commitments: Sequence[CommitmentStatement]) -> ShareListStatement:
        own_slice = slice(self._position, self._position + 1)
        self._require_all(
            [
                commitment.seed_digests[own_slice] == (digest,)
                for commitment, digest in zip(commitments, self._seed_digests, strict=True)
            ],
            "derived different seeds",
        )
        self._share_hashes = tuple(commitment.share_hash for commitment in commitments)
        return ShareListStatement(
            attempt_digest=self.attempt_digest, share_hashes=self._share_hashes
        )

    def _reveal_share(self, share_lists: Sequence[ShareListStatement]) -> RevealStatement:
        self._require_all(
            [share_list.share_hashes == self._share_hashes for share_list in share_lists],
            "signed another list of share hashes",
        )
        return RevealStatement(attempt_digest=self.attempt_digest, share=self._share)

    def _certify_key(self, reveals: Sequence[RevealStatement], first_round: int) -> EpochStatement:
        shares = {
            holder: reveal.share
            for holder, reveal in zip(self.context.holders, reveals, strict=True)
        }
        self._check_commitments(shares)
        try:
            public_key = combine_public_key_shares(self.context, shares)
        except InconsistentSharesError as error:
            raise KeyGenerationError(str(error), error.suspects) from None
        self.key_share = KeyShare(
            public_key, self._signer.operator_index, self._seeds, self._tag_seed
        )
        tag_seeds = None
        if self.context.non_holders:
            tag_seeds = encrypt_tag_seed(self.context, self._tag_seed, self._recipient_keys)
        return EpochStatement(
            first_round=first_round,
            roster_digest=self._roster_digest,
            public_key=public_key.to_bytes(),
            tag_seeds=tag_seeds,
        )

    def _check_commitments(self, shares: dict[int, bytes]) -> None:
        # Any 10 shares lie on a polynomial, so a holder that could change its share after seeing
        # the others would choose `b`.
        self._require_all(
            [
                self._hash_share(*item) == share_hash
                for item, share_hash in zip(shares.items(), self._share_hashes, strict=True)
            ],
            "revealed a share that does not match its commitment",
        )

    def _hash_share(self, operator_index: int, share: bytes) -> bytes:
        return self.context.derive_label("public-key share", operator_index, share)

    def _read_delivery(
        self, delivery: Delivery, statement_type: type[AttemptStatementType]
    ) -> list[AttemptStatementType]:
        statements = self._verify_statements(delivery.statements, statement_type)
        self._require_all(
            [statement.attempt_digest == self.attempt_digest for statement in statements],
            "sent a statement of another attempt",
        )
        return statements

    def _verify_statements(
        self, signed_statements: Sequence[Signed], statement_type: type[StatementType]
    ) -> list[StatementType]:
        if tuple(signed.operator_index for signed in signed_statements) != self.context.holders:
            raise KeyGenerationError(f"expected one {statement_type.__name__} from each holder")
        statements = []
        for signed in signed_statements:
            try:
                statements.append(self._roster.verify_signed(signed, statement_type))
            except VerificationError as error:
                raise KeyGenerationError(str(error), [signed.operator_index]) from None
        return statements

    def _require_all(self, is_valid_by_position: Sequence[bool], problem: str) -> None:
        pairs = zip(self.context.holders, is_valid_by_position, strict=True)
        if suspects := [holder for holder, is_valid in pairs if not is_valid]:
            raise KeyGenerationError(f"each of operators {suspects} {problem}", suspects)
