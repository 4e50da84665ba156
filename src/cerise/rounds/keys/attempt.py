"""The relay's record of one attempt: a mailbox per phase. It holds no secret."""

from collections import Counter

from cerise.crypto.serialization import encode_record
from cerise.rounds.keys.messages import (
    Delivery,
    KeyReply,
    KeyRequest,
    Phase,
    Progress,
    Proposal,
    compute_attempt_digest,
)
from cerise.rounds.signing import MAX_DISHONEST_COUNT, THRESHOLD, Certificate, Roster, Signed

# Keeps a delivery below 8 MiB. The largest honest statement has the seeds of 18 holders, 366 KB,
# and a holder's own entry, which has all of its contributions, is at most 778 KB.
_MAX_PAYLOAD_BYTES = 400_000


class Attempt:
    """Collects one phase at a time and delivers it once every holder has posted."""

    def __init__(self, roster: Roster, proposal: Proposal, now_seconds: float) -> None:
        self._roster = roster
        self.proposal = proposal
        self.digest = compute_attempt_digest(proposal)
        self.holders = tuple(signed.operator_index for signed in proposal.exchange_keys)
        self.phase = Phase.SEEDS
        self.phase_start_seconds = now_seconds
        self._first_round = 0
        self._posts: dict[int, tuple[Signed, ...]] = {}
        self._previous_posts: dict[int, tuple[Signed, ...]] = {}
        self._suspects_by_accuser: dict[int, set[int]] = {}
        # Holders that restarted or posted an invalid statement.
        self._failed_holders: set[int] = set()

    def handle_request(
        self, operator_index: int, request: KeyRequest, first_round: int, now_seconds: float
    ) -> KeyReply:
        """Record a holder's progress. `first_round` is the one that a key would get now."""
        progress = request.progress
        if progress is None or progress.attempt_digest != self.digest:
            if request.exchange_key in self.proposal.exchange_keys:
                return KeyReply(is_generating=True, proposal=self.proposal)
            if self.phase is not Phase.CERTIFICATION or operator_index not in self._posts:
                self._failed_holders.add(operator_index)
            return KeyReply(is_generating=True)
        if progress.suspects is not None:
            self._suspects_by_accuser[operator_index] = set(progress.suspects) & set(self.holders)
            return KeyReply(is_generating=True)
        if progress.phase is self.phase and operator_index not in self._posts:
            self._record_post(operator_index, progress)
            if len(self._posts) == len(self.holders) and self.phase is not Phase.CERTIFICATION:
                self._previous_posts, self._posts = self._posts, {}
                self.phase, self.phase_start_seconds = Phase(self.phase + 1), now_seconds
                self._first_round = first_round
        delivery = None
        if progress.phase + 1 == self.phase:
            index = self.holders.index(operator_index) if progress.phase is Phase.SEEDS else 0
            statements = tuple(self._previous_posts[holder][index] for holder in self.holders)
            delivery = Delivery(self.digest, progress.phase, statements, self._first_round)
        return KeyReply(is_generating=True, is_acknowledged=True, delivery=delivery)

    def is_settled(self) -> bool:
        """Return whether every holder has posted in this phase, complained or failed."""
        return not self.list_silent_holders()

    def create_certificate(self) -> bytes | None:
        """Return the encoded certificate if `THRESHOLD` holders signed the same result."""
        if self.phase is not Phase.CERTIFICATION or not self._posts:
            return None
        results = [signed for (signed,) in self._posts.values()]
        ((payload, count),) = Counter(signed.payload for signed in results).most_common(1)
        signatures = {s.operator_index: s.signature for s in results if s.payload == payload}
        return encode_record(Certificate(payload, signatures)) if count >= THRESHOLD else None

    def list_posting_holders(self) -> set[int]:
        """Return the holders that have posted in this phase."""
        return set(self._posts)

    def find_culprits(self) -> set[int]:
        """Return the holders to leave out after a failure. The set may include an honest one."""
        accusation_counts = Counter(
            suspect for suspects in self._suspects_by_accuser.values() for suspect in suspects
        )
        accused = {s for s, count in accusation_counts.items() if count > MAX_DISHONEST_COUNT}
        if culprits := self.list_silent_holders() | self._failed_holders | accused:
            return culprits
        # With few complaints, the accusers are as likely to be at fault as those they name.
        if len(self._suspects_by_accuser) <= MAX_DISHONEST_COUNT:
            culprits = {*self._suspects_by_accuser, *accusation_counts}
            if len(self.holders) - len(culprits) < THRESHOLD:
                return set(self._suspects_by_accuser)
        return culprits

    def list_silent_holders(self) -> set[int]:
        """Return the holders for which this phase still waits."""
        return set(self.holders) - {*self._posts, *self._suspects_by_accuser, *self._failed_holders}

    def _record_post(self, operator_index: int, progress: Progress) -> None:
        expected_count = len(self.holders) if self.phase is Phase.SEEDS else 1
        own_index = self.holders.index(operator_index)
        if len(progress.statements) == expected_count and all(
            signed.operator_index == operator_index
            and len(signed.payload) <= _MAX_PAYLOAD_BYTES * (2 if index == own_index else 1)
            and self._roster.is_signature_valid(operator_index, signed.payload, signed.signature)
            for index, signed in enumerate(progress.statements)
        ):
            self._posts[operator_index] = progress.statements
        else:
            self._failed_holders.add(operator_index)
