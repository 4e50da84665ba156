"""Keeps an operator's gradient out of the sums in which too few other operators have one.

An update of pure noise hides no gradient from somebody who averages many sums. So an operator adds
its gradient only if 10 operators were active in the previous round of the same kind. Activities are
noised and already released, so the decision spends no budget and reveals no site.
"""

import statistics
from collections.abc import Mapping, Sequence

from cerise.config.training import THRESHOLD
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.sample_counts import SampleCount, have_counts_collapsed

# About 110 sites by default, and two standard deviations of the activity of an empty operator.
_QUORUM_ACTIVITY = 0.1
# What a sum needs is lower, so that neither noise nor four absent operators abort its round.
MIN_GRADIENT_COUNT = THRESHOLD - 4
_SUM_ACTIVITY = _QUORUM_ACTIVITY / 2
# Without sites an activity loses a tenth in each round. Half of that counts as a stop.
_MIN_ACTIVITY_RATIO = 0.95
# The activity of an update without a gradient is multiplied by this power of two. That loses no
# bits, and the step size of every release then counts the update as noise.
_WITHHELD_SCALE = 2.0**-60
_MAX_WITHHELD_MAGNITUDE = 2.0**-58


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
    reported_activities: Sequence[float], sample_counts: Sequence[SampleCount | None] = ()
) -> bool:
    """Return whether the sum has no gradient, or those of MIN_GRADIENT_COUNT active operators."""
    # Activities are smoothed, so only the counts show a failure that starts in this round.
    if have_counts_collapsed(
        count
        for count, activity in zip(sample_counts, reported_activities, strict=False)
        if not is_gradient_withheld(activity)
    ):
        return False
    active_count = sum(activity > _SUM_ACTIVITY for activity in reported_activities)
    return active_count >= MIN_GRADIENT_COUNT or all(map(is_gradient_withheld, reported_activities))


class GradientQuorum:
    """What one operator process has seen of the alliance's activity."""

    def __init__(self, schedule: PrivacySchedule) -> None:
        self._schedule = schedule
        # A round whose update has no gradient, whatever the activity.
        self.withheld_round: int | None = None
        self._active_count_by_round_kind: dict[int, int] = {}
        self._latest_by_round_kind: dict[int, tuple[int, dict[int, float]]] = {}

    def record_activities(
        self,
        round_number: int,
        reported_activities: Mapping[int, float],
        sample_counts: Sequence[SampleCount | None] = (),
    ) -> None:
        """Record the activities, by operator index, in the verified manifest of `round_number`."""
        kind = self._schedule.get_round_kind(round_number)
        previous_round, previous = self._latest_by_round_kind.get(kind, (-1, {}))
        if round_number == previous_round:
            return
        current = {index: decode_activity(each) for index, each in reported_activities.items()}
        self._latest_by_round_kind[kind] = round_number, current
        # Activities are smoothed, so they stay high for ten rounds after the sites have stopped.
        ratios = [
            current[index] / activity
            for index, activity in previous.items()
            if activity > _QUORUM_ACTIVITY and index in current
        ]
        has_stopped = bool(ratios) and statistics.median(ratios) < _MIN_ACTIVITY_RATIO
        # Holders would refuse every sum with gradients for as long as the counts stay this low.
        has_stopped |= have_counts_collapsed(sample_counts)
        count = sum(activity > _QUORUM_ACTIVITY for activity in current.values())
        self._active_count_by_round_kind[kind] = 0 if has_stopped else count

    def discard_outdated_counts(self, published_round: int) -> None:
        """Forget the count of each kind that had an unrecorded round up to `published_round`.

        The other operators may withhold their gradients because of that round's manifest.
        """
        recorded_rounds = (number for number, _ in self._latest_by_round_kind.values())
        for number in range(max(recorded_rounds, default=published_round) + 1, published_round + 1):
            self._active_count_by_round_kind.pop(self._schedule.get_round_kind(number), None)

    def get_active_count(self, round_number: int) -> int:
        """Return the active operators of the latest recorded round of `round_number`'s kind."""
        return self._active_count_by_round_kind.get(self._schedule.get_round_kind(round_number), 0)

    def is_gradient_permitted(self, round_number: int) -> bool:
        """Return whether the update of `round_number` may have a gradient."""
        is_withheld = round_number == self.withheld_round
        return not is_withheld and self.get_active_count(round_number) >= THRESHOLD
