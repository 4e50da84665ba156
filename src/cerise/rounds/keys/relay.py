"""The aggregator's part in key generation, without I/O.

The relay decides when an epoch is due, picks the holders and forwards their statements. Holders
check everything that it forwards, so a dishonest relay can delay a key but cannot weaken one.
Its state is in memory: after a leader change, a new relay starts a new attempt, without the
suspects that the operators report from earlier relays.
"""

import math
from collections import Counter
from collections.abc import Collection

import msgspec
import structlog

from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.training import COMMITTEE_SIZE
from cerise.config.version_rules import applies_version_7_rules
from cerise.crypto.sampling import derive_seed
from cerise.crypto.serialization import encode_record
from cerise.rounds.keys.attempt import Attempt
from cerise.rounds.keys.certificate import MAX_EPOCH_LEAD, EpochCertificate
from cerise.rounds.keys.messages import (
    ExchangeKeyStatement,
    KeyGenerationError,
    KeyReply,
    KeyRequest,
    Proposal,
    compute_roster_digest,
    decode_message,
    needs_committee,
)
from cerise.rounds.quorum import is_roster_quorum
from cerise.rounds.signing import MAX_DISHONEST_COUNT, THRESHOLD, Roster, VerificationError

_MAX_EXCLUSION_SECONDS = 3600.0
# Running operators find a new leader within this time of each other.
_RECONNECT_SECONDS = 2.0
# The seeds of 18 holders are 119 MB. At this factor, a call's own timeout is the lower limit.
_MAX_TIMEOUT_FACTOR = 8
# The last holders of a phase are suspects after this part of its timeout.
_SUSPECT_TIMEOUT_FRACTION = 1 / 6

logger = structlog.get_logger()


class KeyRelay:
    """Drives key generation from the operators' polls.

    Once `THRESHOLD` operators are present, an attempt waits up to `grace_seconds` for the rest.
    That includes the time for which they have waited at earlier relays.
    An attempt fails if a phase takes longer than `phase_timeout_seconds`. That doubles if more
    holders were silent than may deviate, because the relay's own link may be too slow for them.
    """

    def __init__(
        self,
        roster: Roster,
        *,
        grace_seconds: float,
        rotation_round_count: int,
        phase_timeout_seconds: float = 30.0,
        version: int = MAX_CLUSTER_VERSION,
    ) -> None:
        self._roster = roster
        self._version = version
        self._roster_digest = compute_roster_digest(roster)
        self._grace_seconds = grace_seconds
        self._rotation_round_count = rotation_round_count
        self._phase_timeout_seconds = phase_timeout_seconds
        self._timeout_factor = 1
        # The latest request of each operator that has polled since an epoch became due.
        self._candidates: dict[int, KeyRequest] = {}
        self._quorum_seconds: float | None = None
        self._attempt: Attempt | None = None
        self._has_started_attempt = False
        self._certificate: bytes | None = None
        # Set while the certificate of a finished attempt waits for its commit.
        self._commit_deadline: float | None = None
        self._earliest_start_seconds = -math.inf
        self._latest_epoch = 0
        # False if so many signers have left that operators refuse the latest certificate.
        self._is_latest_valid = True
        self._is_rotation_requested = False
        self._failure_counts: Counter[int] = Counter()
        self._exclusion_end_seconds: dict[int, float] = {}

    def request_rotation(self) -> None:
        """Make a new epoch due. The next epoch that commits satisfies the request."""
        self._is_rotation_requested = True

    def take_certificate(self) -> bytes | None:
        """Return a finished attempt's certificate, once. The caller commits it in the round log."""
        certificate, self._certificate = self._certificate, None
        return certificate

    def handle_request(
        self,
        operator_index: int,
        data: bytes,
        latest: EpochCertificate | None,
        current_round: int,
        now_seconds: float,
    ) -> bytes:
        """Answer the poll of an authenticated operator. `latest` is the last committed epoch.

        Raises `KeyGenerationError` if the request is malformed or is not from a current member.
        """
        if operator_index not in self._roster.active_indexes:
            raise KeyGenerationError(f"operator_index={operator_index} is not a current member")
        request = decode_message(data, KeyRequest)
        self._observe_log(latest, now_seconds)
        if latest is not None and request.known_epoch < latest.epoch and self._is_latest_valid:
            return encode_record(KeyReply(is_generating=True, certificate=latest.encoded))
        if self._attempt is None and self._commit_deadline is None:
            if not self._is_epoch_due(operator_index, request, latest, current_round, now_seconds):
                self._candidates.clear()
                self._quorum_seconds = None
                return encode_record(KeyReply())
            self._add_candidate(operator_index, request)
            self._start_attempt_if_ready(current_round, now_seconds)
        reply = KeyReply(is_generating=True)
        if (attempt := self._attempt) is not None:
            if operator_index in attempt.holders:
                # The first epoch replaces nothing, so it applies at once.
                first_round = max(0, current_round if latest is None else current_round + 1)
                reply = attempt.handle_request(operator_index, request, first_round, now_seconds)
            if attempt.is_settled() or self._compute_timeout_fraction(attempt, now_seconds) > 1:
                self._finish_attempt(attempt, now_seconds)
        if self._has_started_attempt and applies_version_7_rules(self._version):
            reply = msgspec.structs.replace(reply, suspects=self._list_suspects(now_seconds))
        return encode_record(reply)

    def _compute_timeout_fraction(self, attempt: Attempt, now_seconds: float) -> float:
        timeout_seconds = self._timeout_factor * self._phase_timeout_seconds
        return (now_seconds - attempt.phase_start_seconds) / timeout_seconds

    def _list_suspects(self, now_seconds: float) -> tuple[int, ...]:
        """Return whom the next leader should leave out, if this one does not finish the epoch."""
        suspects = set(self._failure_counts)
        if (attempt := self._attempt) is not None:
            silent_holders = attempt.list_silent_holders()
            fraction = self._compute_timeout_fraction(attempt, now_seconds)
            if fraction > _SUSPECT_TIMEOUT_FRACTION and len(silent_holders) <= MAX_DISHONEST_COUNT:
                suspects |= silent_holders
        return tuple(sorted(suspects))

    def _adopt_suspects(self, now_seconds: float) -> None:
        """Exclude earlier relays' suspects that an honest operator reports, if a quorum remains."""
        requests = self._candidates.values()
        counts = Counter(index for request in requests for index in set(request.suspects))
        suspects = {i for i in self._roster.active_indexes if counts[i] > MAX_DISHONEST_COUNT}
        if self._has_quorum(self._candidates.keys() - suspects):
            self._failure_counts.update(suspects)
            self._record_failures(suspects, now_seconds)

    def _observe_log(self, latest: EpochCertificate | None, now_seconds: float) -> None:
        if latest is not None and latest.epoch > self._latest_epoch:
            # The first certificate that a new relay sees is older than any rotation request.
            if self._latest_epoch or self._commit_deadline is not None:
                self._is_rotation_requested = False
            self._latest_epoch = latest.epoch
            self._is_latest_valid = latest.is_valid_for(self._roster)
            self._attempt = self._commit_deadline = self._quorum_seconds = None
            self._candidates.clear()
        elif self._commit_deadline is not None and now_seconds > self._commit_deadline:
            self._commit_deadline = None

    def _is_epoch_due(
        self,
        operator_index: int,
        request: KeyRequest,
        latest: EpochCertificate | None,
        current_round: int,
        now_seconds: float,
    ) -> bool:
        if latest is None:
            return True
        # At most one epoch waits for its first round.
        if current_round < latest.first_round:
            return False
        requests = {**self._candidates, operator_index: request}
        is_key_sufficient = self._has_quorum(latest.public_key.members)
        return (
            self._is_rotation_requested
            or latest.roster_digest != self._roster_digest
            or current_round + 1 >= latest.first_round + self._rotation_round_count
            or any(
                not (candidate.has_share and candidate.known_epoch == latest.epoch)
                and not (is_key_sufficient and self._is_excluded(index, now_seconds))
                for index, candidate in requests.items()
            )
        )

    def _has_quorum(self, indexes: Collection[int]) -> bool:
        """Return whether these operators suffice for a round. Otherwise no exclusion applies."""
        return len(indexes) >= THRESHOLD and is_roster_quorum(indexes, self._roster, self._version)

    def _is_excluded(self, operator_index: int, now_seconds: float) -> bool:
        return now_seconds < self._exclusion_end_seconds.get(operator_index, now_seconds)

    def _add_candidate(self, operator_index: int, request: KeyRequest) -> None:
        previous = self._candidates.get(operator_index)
        if previous is None or previous.exchange_key != request.exchange_key:
            try:
                statement = self._roster.verify_signed(request.exchange_key, ExchangeKeyStatement)
            except VerificationError as error:
                raise KeyGenerationError(str(error)) from None
            if request.exchange_key.operator_index != operator_index:
                raise KeyGenerationError(f"the exchange key is not operator {operator_index}'s")
            if statement.roster_digest != self._roster_digest:
                raise KeyGenerationError(
                    f"operator {operator_index} and the aggregator have different rosters; "
                    "give both the current alliance file"
                )
        self._candidates[operator_index] = request

    def _start_attempt_if_ready(self, current_round: int, now_seconds: float) -> None:
        if len(self._candidates) < THRESHOLD or now_seconds < self._earliest_start_seconds:
            return
        if self._quorum_seconds is None:
            self._quorum_seconds = now_seconds
        eligible = [i for i in self._roster.active_indexes if not self._is_excluded(i, now_seconds)]
        holders = [index for index in eligible if index in self._candidates]
        is_complete = holders == eligible and self._has_quorum(holders)
        if not is_complete and now_seconds < self._quorum_seconds + self._compute_grace_seconds():
            return
        if not self._has_started_attempt:
            self._adopt_suspects(now_seconds)
            holders = [index for index in holders if not self._is_excluded(index, now_seconds)]
        # A committee's other members get the tag seed even while they are excluded.
        has_committee = needs_committee(self._roster)
        if len(holders) < THRESHOLD or not (has_committee or self._has_quorum(holders)):
            holders = sorted(self._candidates)
        # An operator is ahead of a round log that lost its disks, or that lacks a certificate which
        # a dishonest relay has sent it. A dishonest operator can raise this only to a valid epoch.
        known_epoch = max(request.known_epoch for request in self._candidates.values())
        epoch = max(self._latest_epoch + 1, min(known_epoch + 1, current_round + MAX_EPOCH_LEAD))
        recipients = []
        if has_committee:
            # Each epoch has another order, so that no group holds the key for long.
            holders.sort(key=lambda index: derive_seed("committee", epoch, index))
            holders = sorted(holders[:COMMITTEE_SIZE])
            recipients = sorted(self._candidates.keys() - holders)
        proposal = Proposal(
            epoch,
            tuple(self._candidates[index].exchange_key for index in holders),
            tuple(self._candidates[index].exchange_key for index in recipients),
        )
        self._attempt = Attempt(self._roster, proposal, now_seconds)
        self._has_started_attempt = True
        self._candidates.clear()
        self._quorum_seconds = None
        logger.info("key_generation_started", epoch=epoch, holders=holders)

    def _compute_grace_seconds(self) -> float:
        """Return the grace period at this relay. Only `THRESHOLD` operators can shorten it."""
        wait_ms = sorted(request.wait_ms for request in self._candidates.values())[-THRESHOLD]
        if self._has_started_attempt or wait_ms < 1000 * self._grace_seconds:
            return self._grace_seconds
        return min(self._grace_seconds, _RECONNECT_SECONDS)

    def _finish_attempt(self, attempt: Attempt, now_seconds: float) -> None:
        self._attempt = None
        self._certificate = attempt.create_certificate()
        if self._certificate is not None:
            self._commit_deadline = now_seconds + self._phase_timeout_seconds
            self._timeout_factor = 1
            signers = attempt.list_posting_holders()
            for holder in signers:
                self._failure_counts.pop(holder, None)
            # The others have no share, which would make the next epoch due at once.
            self._record_failures(set(attempt.holders) - signers, now_seconds)
            return
        culprits = attempt.find_culprits()
        if not culprits:
            # The same holders would probably fail again at once.
            self._earliest_start_seconds = now_seconds + self._phase_timeout_seconds
        if len(attempt.list_silent_holders()) > MAX_DISHONEST_COUNT:
            self._timeout_factor = min(2 * self._timeout_factor, _MAX_TIMEOUT_FACTOR)
        self._record_failures(culprits, now_seconds)
        logger.warning(
            "key_generation_failed",
            phase=attempt.phase.name,
            culprits=sorted(culprits),
            next_timeout_seconds=self._timeout_factor * self._phase_timeout_seconds,
        )

    def _record_failures(self, culprits: set[int], now_seconds: float) -> None:
        for culprit in culprits:
            # A first failure, such as a restart, costs nothing. Each further one doubles the wait.
            factor = 2 ** min(self._failure_counts[culprit], 16) - 1
            duration = min(factor * self._phase_timeout_seconds, _MAX_EXCLUSION_SECONDS)
            self._exclusion_end_seconds[culprit] = now_seconds + duration
            self._failure_counts[culprit] += 1
