"""Keeps an operator's gradient out of the decrypted sums in which too few others have one.

An update of pure noise hides no gradient from somebody who averages many sums. The bound rests on
`is_sum_decryptable` alone, which reads only the sum's own headers. A sum that it refuses aborts its
round, so `GradientQuorum` withholds gradients unless a refusal is unlikely. Both read noised values
that are already released, so they spend no budget and reveal no site.
"""

import statistics
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Protocol

import msgspec

from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.training import THRESHOLD
from cerise.config.version_rules import applies_version_7_rules
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.count_score import compute_min_score, compute_score, has_min_score
from cerise.learning.training.round_kind_file import RoundKindFile
from cerise.learning.training.sample_counts import SampleCount, have_counts_collapsed
from cerise.learning.training.score_history import ScoreHistory

# About 110 sites by default, and two standard deviations of the activity of an empty operator.
_QUORUM_ACTIVITY = 0.1
# What a sum needs is lower, so that neither noise nor four absent operators prevent its decryption.
MIN_GRADIENT_COUNT = THRESHOLD - 4
_SUM_ACTIVITY = _QUORUM_ACTIVITY / 2
# Without sites an activity loses a tenth in each round. Version 6 counts half of that as a stop.
_MIN_ACTIVITY_RATIO = 0.95
# The activity of an update without a gradient is multiplied by this power of two. That loses no
# bits, and the step size of every release then counts the update as noise.
_WITHHELD_SCALE = 2.0**-60
_MAX_WITHHELD_MAGNITUDE = 2.0**-58


class Report(Protocol):
    """What an update or its header discloses."""

    @property
    def activity(self) -> float: ...

    @property
    def sample_count(self) -> SampleCount | None: ...


def encode_withheld_activity(activity: float) -> float:
    """Return the reported activity of an update that has no gradient."""
    return activity * _WITHHELD_SCALE


def is_gradient_withheld(reported_activity: float) -> bool:
    """Return whether the update with `reported_activity` is only noise, whatever was sampled."""
    return abs(reported_activity) < _MAX_WITHHELD_MAGNITUDE


def decode_activity(reported_activity: float) -> float:
    """Return the activity of an update with or without a gradient."""
    is_withheld = is_gradient_withheld(reported_activity)
    return reported_activity / _WITHHELD_SCALE if is_withheld else reported_activity


def is_sum_decryptable(
    reports: Collection[Report], member_count: int, version: int = MAX_CLUSTER_VERSION
) -> bool:
    """Return whether a sum of noised updates has no gradient, or its `reports` show enough.

    `member_count` is the number of operators from which the aggregators could choose the sum.
    """
    reports = [report for report in reports if not is_gradient_withheld(report.activity)]
    if not reports:
        return True
    if sum(report.activity > _SUM_ACTIVITY for report in reports) < MIN_GRADIENT_COUNT:
        return False
    counts = [report.sample_count for report in reports]
    if applies_version_7_rules(version):
        return has_min_score(counts, member_count)
    return not have_counts_collapsed(counts)


def _extend_history(
    history: ScoreHistory, reports: Collection[Report], member_count: int
) -> ScoreHistory:
    # The counts of withheld updates show what a sum would score, unless this one has gradients.
    added = [report for report in reports if not is_gradient_withheld(report.activity)]
    scores = [compute_score(report.sample_count) for report in added or reports]
    min_score = compute_min_score(member_count)
    # This includes the operators whose activity `limit_activity` has lowered.
    training_count = sum(decode_activity(report.activity) >= _QUORUM_ACTIVITY for report in reports)
    # Rounds before the sites start, or during a lasting stop, predict nothing about later ones.
    if sum(scores) < min_score and training_count < THRESHOLD:
        return ScoreHistory()
    return history.add_round(scores, min_score)


class _ManifestSummary(msgspec.Struct):
    round_number: int = -1
    # The operators above _QUORUM_ACTIVITY.
    activity_by_operator: dict[int, float] = {}
    # Whether the counts would have passed the test, had no gradient been withheld.
    has_min_score: bool = False
    # Whether this operator adds its next gradient under cluster version 6, and under later ones.
    is_in_version_6_quorum: bool = False
    is_in_quorum: bool = False
    score_history: ScoreHistory = ScoreHistory()


class GradientQuorum:
    """What one operator has seen of the alliance's activity. `path` keeps it across restarts.

    A sum with only some of the gradients may be refused, so all operators must withhold together.
    They therefore decide by the previous manifest alone. Their histories differ if they missed
    rounds, so an operator whose history shows too low a score only reports itself as inactive.
    """

    def __init__(self, schedule: PrivacySchedule, path: Path | None = None) -> None:
        self._schedule = schedule
        self.file = RoundKindFile(path, _ManifestSummary)
        self._summary_by_round_kind = self.file.value_by_round_kind
        # The cluster version of the round that is being trained.
        self.version = MAX_CLUSTER_VERSION
        # A round whose update has no gradient, whatever the activity.
        self.withheld_round: int | None = None

    def record_manifest(
        self, round_number: int, reports: Mapping[int, Report], member_count: int, own_index: int
    ) -> None:
        """Record the `reports`, by operator index, in the verified manifest of `round_number`.

        A manifest that is not its kind's latest has no effect.
        """
        previous = self._get_summary(round_number)
        if previous.round_number >= 0 and round_number <= previous.round_number:
            return
        current = {index: decode_activity(each.activity) for index, each in reports.items()}
        active = {index: each for index, each in current.items() if each > _QUORUM_ACTIVITY}
        counts = [report.sample_count for report in reports.values()]
        ratios = [
            current[index] / activity
            for index, activity in previous.activity_by_operator.items()
            if index in current
        ]
        has_stopped = bool(ratios) and statistics.median(ratios) < _MIN_ACTIVITY_RATIO
        has_stopped |= have_counts_collapsed(counts)
        has_score = has_min_score(counts, member_count)
        # The quorum does not rest on an inactive or absent operator, so that one may withhold.
        is_included = own_index in active or (own_index not in reports and has_score)
        is_refused = not is_sum_decryptable(reports.values(), member_count)
        self._summary_by_round_kind[self._schedule.get_round_kind(round_number)] = _ManifestSummary(
            round_number,
            active,
            has_score,
            len(active) >= THRESHOLD and not has_stopped and is_included,
            len(active) >= THRESHOLD and has_score and not is_refused,
            _extend_history(previous.score_history, reports.values(), member_count),
        )

    def discard_outdated_counts(self, sealed_round: int) -> None:
        """Leave the quorum of each kind with an unrecorded round up to `sealed_round`.

        The other operators may withhold their gradients because of that round's manifest.
        """
        recorded_rounds = (each.round_number for each in self._summary_by_round_kind.values())
        last_round, rounds = max(recorded_rounds, default=-1), self._schedule.site_rounds
        # Of two consecutive multiples of an interval, at most one is a multiple of a longer one.
        for interval in (1, rounds.frequent_interval, rounds.daily_interval):
            latest = sealed_round - sealed_round % interval
            for number in (latest, latest - interval):
                if number > last_round:
                    summary = self._get_summary(number)
                    summary.is_in_quorum = summary.is_in_version_6_quorum = False

    def get_active_count(self, round_number: int) -> int:
        """Return the active operators of the latest recorded round of `round_number`'s kind."""
        return len(self._get_summary(round_number).activity_by_operator)

    def is_gradient_permitted(self, round_number: int) -> bool:
        """Return whether the update of `round_number` may have a gradient."""
        summary = self._get_summary(round_number)
        if round_number == self.withheld_round:
            return False
        if applies_version_7_rules(self.version):
            return summary.is_in_quorum
        return summary.is_in_version_6_quorum

    def limit_activity(self, round_number: int, reported_activity: float) -> float:
        """Return the activity to report. Low scores make it inactive.

        It still counts for the decryption of this round, and no longer for the next one's quorum.
        """
        summary = self._get_summary(round_number)
        has_score = summary.has_min_score
        if applies_version_7_rules(self.version):
            has_score = summary.score_history.has_margin()
        if has_score:
            return reported_activity
        if is_gradient_withheld(reported_activity):
            return min(reported_activity, encode_withheld_activity(_QUORUM_ACTIVITY))
        return min(reported_activity, _QUORUM_ACTIVITY)

    def _get_summary(self, round_number: int) -> _ManifestSummary:
        kind = self._schedule.get_round_kind(round_number)
        return self._summary_by_round_kind.get(kind) or _ManifestSummary()
