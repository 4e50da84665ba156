"""The restart rule, which keeps an operator with an old disk and a slow clock from signing twice.

After a start, an operator encrypts for and endorses round r only if r is after the round that its
clock showed at the start, and enough other operators have signed over its fresh nonce that neither
their clock nor their contributions have reached r.

Contributions alone would not do. Aggregators can keep four honest operators out of a round, and
those, four dishonest ones and a second restored one are nine. See journal/round-protocol.md.
"""

import math
import os

from cerise.config.version_rules import applies_version_7_rules
from cerise.rounds.log.commands import AddAttestation, AddChallenge
from cerise.rounds.protocol import View
from cerise.rounds.quorum import is_roster_quorum
from cerise.rounds.signing import (
    MAX_DISHONEST_COUNT,
    THRESHOLD,
    Roster,
    Signed,
    Signer,
    VerificationError,
)
from cerise.rounds.statements import NONCE_SIZE, Attestation, LedgerReceipt


def _count_required(roster: Roster) -> int:
    """Any THRESHOLD signers include an honest one of that many other operators."""
    return max(THRESHOLD - 1, len(roster.active_indexes) - MAX_DISHONEST_COUNT - 1)


class RestartRule:
    """One start of one operator, without I/O. `endorsement_version` is from its signing record."""

    def __init__(self, signer: Signer, start_round: int, endorsement_version: int = 0) -> None:
        self._version = endorsement_version
        self._signer = signer
        self._start_round = start_round
        self._nonce = os.urandom(NONCE_SIZE)
        # The lowest round that was permitted. Members added since then saw no earlier process.
        self._confirmed_round = math.inf
        # The lowest round that each other operator has attested over the nonce.
        self._attested_round_by_operator: dict[int, int] = {}
        # The same for `Attestation.max_model_round`.
        self._model_round_by_operator: dict[int, int] = {}
        # The latest round of this operator's ledger that another operator has recorded.
        self.attested_ledger_round = -1
        self._last_seen_by_operator: dict[int, Signed] = {}
        self._own_attestation: tuple[Signed, Attestation] | None = None

    def is_round_permitted(self, round_number: int, roster: Roster) -> bool:
        """Return whether this operator may encrypt for and endorse the round."""
        if round_number > self._start_round and self._is_attested(round_number, roster):
            self._confirmed_round = min(self._confirmed_round, round_number)
        return round_number >= self._confirmed_round

    def list_missing_attesters(self, round_number: int, roster: Roster) -> list[int]:
        """Return the members without an attestation, if the round is refused for want of some."""
        if round_number >= self._confirmed_round or self._is_attested(round_number, roster):
            return []
        known_indexes = {self._signer.operator_index, *self._list_attesters(round_number)}
        return [index for index in roster.active_indexes if index not in known_indexes]

    def _list_attesters(self, round_number: int) -> list[int]:
        attested_rounds = self._attested_round_by_operator.items()
        return [index for index, attested in attested_rounds if attested < round_number]

    def _is_attested(self, round_number: int, roster: Roster) -> bool:
        indexes = self._list_attesters(round_number)
        # A disk with an endorsement of version 7 can lack only rounds that had a roster's quorum.
        return len(indexes) >= _count_required(roster) or (
            applies_version_7_rules(self._version)
            and is_roster_quorum(indexes, roster, self._version)
        )

    def skip_rounds(self, clock_round: int) -> None:
        """Refuse the rounds up to `clock_round`, to which a new `round_offset_days` has led.

        An earlier process may have signed in them, and they must not spend a privacy budget.
        """
        self._start_round = clock_round
        self._confirmed_round = max(self._confirmed_round, clock_round + 1)

    def find_max_model_round(self, roster: Roster) -> int | None:
        """Return a round above which no model had a certificate at this start, if that is known."""
        rounds, count = sorted(self._model_round_by_operator.values()), _count_required(roster)
        return rounds[count - 1] if len(rounds) >= count else None

    def collect_attestations(self, view: View, roster: Roster) -> None:
        """Remember the valid attestations over this start's nonce."""
        for signed in view.attestations.values():
            operator_index = signed.operator_index
            if operator_index == self._signer.operator_index:
                continue
            if self._last_seen_by_operator.get(operator_index) == signed:
                continue
            try:
                attestation = roster.verify_signed(signed, Attestation)
            except VerificationError:
                continue
            self._last_seen_by_operator[operator_index] = signed
            if self._nonce in attestation.nonces:
                attested = self._attested_round_by_operator
                known_round = attested.get(operator_index, attestation.latest_round)
                attested[operator_index] = min(known_round, attestation.latest_round)
                if (model_round := attestation.max_model_round) is not None:
                    model_rounds = self._model_round_by_operator
                    known_round = model_rounds.get(operator_index, model_round)
                    model_rounds[operator_index] = min(known_round, model_round)
                own_index = self._signer.operator_index
                receipt = dict(attestation.ledger_receipts).get(own_index)
                if receipt is not None and receipt.is_signed_by(own_index, roster):
                    self.attested_ledger_round = max(
                        self.attested_ledger_round, receipt.round_number
                    )

    def find_command(
        self,
        view: View,
        clock_round: int,
        contributed_round: int,
        ledger_receipts: dict[int, LedgerReceipt] | None = None,
        certified_round: int | None = None,
    ) -> AddChallenge | AddAttestation | None:
        """Return what the log lacks of this operator: its nonce, or its answer to all nonces."""
        # A clock that was ahead at the start may have been corrected since.
        self._start_round = min(self._start_round, clock_round)
        operator_index = self._signer.operator_index
        if view.challenges.get(operator_index) != self._nonce:
            return AddChallenge(operator_index, self._nonce)
        statement = Attestation(
            nonces=tuple(sorted(view.challenges.values())),
            latest_round=max(clock_round, contributed_round),
            ledger_receipts=tuple((ledger_receipts or {}).items()),
            # The disk may be old, but no earlier process ran after the start round.
            max_model_round=None
            if certified_round is None
            else max(certified_round, self._start_round),
        )
        own = self._own_attestation
        if (
            own is None
            or own[1].nonces != statement.nonces
            or own[1].latest_round > statement.latest_round
            or (own[1].max_model_round is None and certified_round is not None)
        ):
            own = self._own_attestation = (self._signer.sign_statement(statement), statement)
        return None if view.attestations.get(operator_index) == own[0] else AddAttestation(own[0])
