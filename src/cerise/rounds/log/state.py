"""The state of the round log. A snapshot is this state in MessagePack."""

from collections import Counter

import msgspec

from cerise.config.version_rules import applies_version_7_rules
from cerise.rounds.certificates import count_memberships
from cerise.rounds.log.fault_search import FaultSearch
from cerise.rounds.records import KeySummary, RoundReport, RoundSummary
from cerise.rounds.signing import THRESHOLD, Certificate, Signed

# Published models that stay downloadable.
RETAINED_MODEL_COUNT = 12
# One week at the default period.
RETAINED_SUMMARY_COUNT = 2016


class ActiveRound(msgspec.Struct):
    """The one unfinished round. Each dictionary is keyed by operator index.

    Once `manifest_digest` is set, `headers` is the manifest and does not change.
    """

    summary: RoundSummary
    joined_indexes: list[int] = []
    headers: dict[int, Signed] = {}
    # When the tenth contribution arrived.
    quorum_ms: int | None = None
    manifest_digest: bytes | None = None
    # When the round was sealed or last retried.
    resumed_ms: int | None = None
    endorsements: dict[int, Signed] = {}
    partial_decryptions: dict[int, Signed] = {}
    certifications: dict[int, Signed] = {}
    # Why a holder could not open the sum.
    opening_failures: dict[int, str] = {}
    # Operators that started during the round, and therefore cannot train for it or endorse it.
    restarted_indexes: list[int] = []
    # From cluster version 5: when the round was last retried before its seal.
    collection_retried_ms: int | None = None
    # From cluster version 5, in an epoch whose endorsement quorum is above 10. From 7, in all.
    model_endorsements: dict[int, Signed] = {}
    # From cluster version 5: the MemberList that came with each certification.
    member_lists: dict[int, Signed] = {}
    # Whether a certification of cluster version 5 arrived before the round had a certificate.
    are_member_lists_required: bool = False
    # From cluster version 7: the version of the entry that opened the round.
    opened_version: int | msgspec.UnsetType = msgspec.UNSET
    # From cluster version 7: that of `OpenRound`.
    round_kind: int | msgspec.UnsetType = msgspec.UNSET
    # From cluster version 7, until the seal: the previous manifest of the kind, even if it aborted.
    previous_headers: list[Signed] | msgspec.UnsetType = msgspec.UNSET

    def find_certificate(self) -> Certificate | None:
        """Return the certificate of the model that at least 10 holders signed, if there is one."""
        counts = Counter(signed.payload for signed in self.certifications.values())
        for payload, count in counts.items():
            if count >= THRESHOLD:
                return self._create_certificate(payload)
        return None

    def _create_certificate(self, payload: bytes) -> Certificate | None:
        """Return None unless 10 signatures stay valid after the late departure of any 5 signers."""
        signatures = {
            operator_index: signed.signature
            for operator_index, signed in sorted(self.certifications.items())
            if signed.payload == payload
        }
        contributor_count = len(signatures.keys() & self.headers.keys())
        if contributor_count >= THRESHOLD or not self.are_member_lists_required:
            return Certificate(payload, signatures)
        member_lists = tuple(self.member_lists[i] for i in signatures if i in self.member_lists)
        counts = count_memberships(member_lists)
        valid_count = sum(i in self.headers or counts[i] >= THRESHOLD for i in signatures)
        return Certificate(payload, signatures, member_lists) if valid_count >= THRESHOLD else None


class StoredEpoch(msgspec.Struct, frozen=True):
    """An activated epoch with its encoded EpochCertificate."""

    summary: KeySummary
    endorsement_quorum: int
    certificate: bytes


class PublishedModel(msgspec.Struct, frozen=True):
    """A committed model. `digest` is that of its training file."""

    round_number: int
    digest: bytes
    certificate: Certificate


class LogState(msgspec.Struct):
    """Everything that the round log replicates. Lists are in log order."""

    epochs: list[StoredEpoch] = []
    challenges: dict[int, bytes] = {}
    attestations: dict[int, Signed] = {}
    last_opened_round: int = -1
    active: ActiveRound | None = None
    finished: list[RoundSummary] = []
    models: list[PublishedModel] = []
    # Each operator's encrypted site ledger.
    ledgers: dict[int, bytes] = {}
    fault_search: FaultSearch = msgspec.field(default_factory=FaultSearch)
    # The latest round whose model differs from its parent, and when it was published.
    last_learned_round: int | None = None
    last_learned_ms: int | None = None
    # From cluster version 7: the latest manifest of each kind of round.
    headers_by_round_kind: dict[int, list[Signed]] | msgspec.UnsetType = msgspec.UNSET
    # The version of the entry that is being applied, which selects the rules.
    entry_version: int = 0

    def find_epoch(self, round_number: int) -> StoredEpoch | None:
        """Return the highest epoch whose first round is at most `round_number`."""
        return next(
            (item for item in reversed(self.epochs) if item.summary.first_round <= round_number),
            None,
        )

    def get_active_epoch(self) -> StoredEpoch:
        """Return the epoch of the active round. Opening a round deletes all earlier epochs."""
        return self.epochs[0]

    def find_active(self, round_number: int) -> ActiveRound | None:
        """Return the round if it is open and unfinished."""
        if self.active is not None and self.active.summary.round_number == round_number:
            return self.active
        return None

    def find_model(self, round_number: int | None = None) -> PublishedModel | None:
        """Return the retained model of that round, by default the latest."""
        return next(
            (item for item in reversed(self.models) if round_number in (None, item.round_number)),
            None,
        )

    def lacks_model(self, round_number: int, version: int) -> bool:
        """Return whether a model of that round would be retained, and is not."""
        numbers = [model.round_number for model in self.models]
        if not applies_version_7_rules(version):
            return round_number > max(numbers, default=-1)
        retained = sorted([*numbers, round_number])[-RETAINED_MODEL_COUNT:]
        return round_number in retained and round_number not in numbers

    def list_summaries(self) -> list[RoundSummary]:
        """Return the retained rounds and the active one, oldest first."""
        return self.finished + ([self.active.summary] if self.active else [])

    def get_last_sealed_round(self) -> int:
        """Return the highest round that is known to have a manifest, or -1."""
        sealed = [each.round_number for each in self.list_summaries() if each.sealed_ms is not None]
        return max([-1, *sealed, *(model.round_number for model in self.models)])

    def create_report(self, limit: int) -> RoundReport:
        """Return the `limit` newest rounds."""
        return RoundReport(
            rounds=self.list_summaries()[::-1][:limit],
            latest_model_round=self.models[-1].round_number if self.models else None,
            epochs=[item.summary for item in self.epochs],
            last_learned_round=self.last_learned_round,
            last_learned_ms=self.last_learned_ms,
        )
