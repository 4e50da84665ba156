"""How often key holders decrypt a sum with the gradients of only one to five operators.

Simulates the samples and noised counts under the default privacy settings, records which operators
have a nonzero gradient, and runs the product's schedule, quorum and decryption rule on them.
"""

import argparse
import itertools
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.privacy import PrivacySettings
from cerise.config.training import THRESHOLD
from cerise.config.version_rules import applies_version_7_rules
from cerise.learning.privacy.accounting import calibrate_sampling_rate
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.gradient import COUNT_WEIGHT, CountHistory
from cerise.learning.training.gradient_quorum import (
    MIN_GRADIENT_COUNT,
    GradientQuorum,
    decode_activity,
    encode_withheld_activity,
    is_gradient_withheld,
    is_sum_decryptable,
)
from cerise.learning.training.sample_counts import SampleCount, create_sample_count
from cerise.learning.training.step_size import MAX_ACTIVITY, compute_step_size, update_activity

SCHEDULE = PrivacySchedule(PrivacySettings(), 0, 300)
_ROUNDS = SCHEDULE.site_rounds
_UNIT_COUNT = COUNT_WEIGHT / SCHEDULE.settings.noise_multiplier


class Report(NamedTuple):
    activity: float
    sample_count: SampleCount


class Conditions(NamedTuple):
    """The operators, by index, to which something happens in one round."""

    round_number: int
    # No site is eligible.
    stopped: Sequence[int] = ()
    # Sites are sampled, but their readings give no example.
    gappy: Sequence[int] = ()
    # Not in the manifest.
    absent: Sequence[int] = ()
    restarted: Sequence[int] = ()


def generate_history(pattern: str, operator_count: int, spared_count: int) -> Iterator[Conditions]:
    """Yield rounds for ever. Faults affect all operators but the first `spared_count`."""
    everyone, others = range(operator_count), range(spared_count, operator_count)
    if pattern == "phases":
        yield from _generate_phases(others)
    conditions_by_pattern: dict[str, Callable[[int], dict[str, Sequence[int]]]] = {
        "none": lambda _: {},
        "isolated": lambda index: {"stopped": others} if index % 40 == 39 else {},
        "intermittent": lambda index: {"stopped": others} if index % 3 else {},
        "lasting": lambda index: {"stopped": others} if index % 60 >= 30 else {},
        "gaps": lambda index: {"gappy": others} if index % 60 >= 30 else {},
        "pauses": lambda index: {"absent": others[: THRESHOLD - 1]} if index % 4 == 3 else {},
        "restarts": lambda index: {"restarted": others} if index % 7 == 6 else {},
        "full restarts": lambda index: {"restarted": everyone} if index % 20 == 5 else {},
        "four absent": lambda _: {"absent": everyone[-4:]},
        "four leave": lambda index: {"absent": everyone[-4:]} if index % 400 >= 200 else {},
        "missed rounds": lambda index: {"absent": _list_absent(index, operator_count)},
        "alternating": lambda index: {"absent": everyone[4 * (index % 2) :][:4]},
        "random four": lambda index: {
            "absent": np.random.default_rng(index).choice(operator_count, 4, False).tolist()
        },
    }
    for index in itertools.count():
        yield Conditions(index * _ROUNDS.daily_interval, **conditions_by_pattern[pattern](index))


def _list_absent(round_index: int, operator_count: int) -> list[int]:
    """Return up to four operators, each of which is replaced at its own interval."""
    intervals = (1, 3, 7, 20)[: operator_count - THRESHOLD]
    generators = (np.random.default_rng([each, round_index // each]) for each in intervals)
    return [int(each.integers(operator_count)) for each in generators if each.random() < 0.5]


def _generate_phases(others: range) -> Iterator[Conditions]:
    """Let the sites of `others` change each phase half a day before the rest, again and again."""
    day, cycle_length = _ROUNDS.daily_interval, 100 * _ROUNDS.daily_interval
    for start in itertools.count(0, cycle_length):
        for number in range(start, start + cycle_length):
            is_spared_eligible, is_other_eligible = (
                any(SCHEDULE.count_site_rounds(start + offset, range(number, number + 1)))
                for offset in (day // 2, 0)
            )
            stopped = [
                *(() if is_spared_eligible else range(others.start)),
                *(() if is_other_eligible else others),
            ]
            if is_spared_eligible or is_other_eligible:
                yield Conditions(number, stopped)


class Operator:
    """Without `is_upgraded`, it behaves as release 0.5.0 does."""

    def __init__(self, site_count: int, version: int, is_upgraded: bool) -> None:
        self._site_count, self._version, self._is_upgraded = site_count, version, is_upgraded
        self._clear_state()

    def _clear_state(self) -> None:
        self.quorum = GradientQuorum(SCHEDULE)
        self.quorum.version = self._version
        self._history_by_round_kind: dict[int, CountHistory] = {}

    def create_report(
        self, index: int, conditions: Conditions, rate: float, generator: np.random.Generator
    ) -> tuple[Report, bool]:
        """Return the report, and whether the sample has a gradient, even if that is withheld."""
        number, is_restarted = conditions.round_number, index in conditions.restarted
        if is_restarted and not self._is_upgraded:
            self._clear_state()
        has_sample = not is_restarted and index not in conditions.stopped
        sampled_count = generator.binomial(self._site_count, rate) * has_sample
        gradient_count = sampled_count * (index not in conditions.gappy)
        unit_count = gradient_count if self._is_upgraded else sampled_count
        count = generator.normal(_UNIT_COUNT * unit_count)
        kind = SCHEDULE.get_round_kind(number)
        previous = self._history_by_round_kind.get(kind, CountHistory())
        activity = update_activity(previous.activity, count)
        self._history_by_round_kind[kind] = CountHistory(activity, count)
        if is_restarted or not self.quorum.is_gradient_permitted(number):
            activity = encode_withheld_activity(activity)
        if self._is_upgraded:
            activity = self.quorum.limit_activity(number, activity)
        sample_count = create_sample_count(count, previous.count, previous.activity)
        return Report(activity, sample_count), gradient_count > 0

    def record_manifest(
        self, index: int, round_number: int, reports: dict[int, Report], member_count: int
    ) -> None:
        if not self._is_upgraded:
            # Release 0.5.0 joins a quorum whatever its own activity is.
            index = max(reports, key=lambda each: decode_activity(reports[each].activity))
        self.quorum.record_manifest(round_number, reports, member_count, index)


@dataclass
class Outcomes:
    """Numbers of rounds. The counters are by the number of operators with a gradient."""

    round_count: int = 0
    # Before any gradient is withheld.
    sampled_counts: Counter[int] = field(default_factory=Counter)
    decrypted_counts: Counter[int] = field(default_factory=Counter)
    # Rounds with a gradient that was not withheld.
    uploaded_count: int = 0
    aborted_count: int = 0
    max_consecutive_abort_count: int = 0
    learned_count: int = 0

    def compute_exposure_rate(self, gradient_count: int) -> float:
        """Return the decrypted sums with that many gradients, over the rounds with that many."""
        return self.decrypted_counts[gradient_count] / self.sampled_counts[gradient_count]


def simulate_rounds(
    site_counts: Sequence[int],
    pattern: str,
    round_count: int,
    spared_count: int = 1,
    version: int = MAX_CLUSTER_VERSION,
    previous_release_count: int = 0,
) -> Outcomes:
    """Simulate one operator for each of `site_counts`. The first ones run the previous release."""
    rate = calibrate_sampling_rate(SCHEDULE.settings, _ROUNDS.first_year_round_count)
    generator, outcomes = np.random.default_rng(0), Outcomes(round_count)
    operators = [
        Operator(site_count, version, index >= previous_release_count)
        for index, site_count in enumerate(site_counts)
    ]
    history = generate_history(pattern, len(operators), spared_count)
    consecutive_count = 0
    manifest_by_round_kind: dict[int, tuple[int, dict[int, Report]]] = {}
    for conditions in itertools.islice(history, round_count):
        reports, sampled_count, gradient_count = {}, 0, 0
        kind = max(SCHEDULE.get_round_kind(conditions.round_number), 0)
        for index, operator in enumerate(operators):
            if index not in conditions.absent:
                if applies_version_7_rules(version) and kind in manifest_by_round_kind:
                    operator.record_manifest(index, *manifest_by_round_kind[kind], len(operators))
                reports[index], has_gradient = operator.create_report(
                    index, conditions, rate, generator
                )
                sampled_count += has_gradient
                gradient_count += has_gradient and not is_gradient_withheld(reports[index].activity)
        if len(reports) < THRESHOLD:
            outcomes.aborted_count += 1
            continue
        manifest_by_round_kind[kind] = conditions.round_number, reports
        outcomes.sampled_counts[sampled_count] += 1
        outcomes.uploaded_count += gradient_count > 0
        is_decrypted = is_sum_decryptable(reports.values(), len(operators), version)
        outcomes.aborted_count += not is_decrypted
        consecutive_count = 0 if is_decrypted else consecutive_count + 1
        outcomes.max_consecutive_abort_count = max(
            outcomes.max_consecutive_abort_count, consecutive_count
        )
        if is_decrypted:
            outcomes.decrypted_counts[gradient_count] += 1
            activities = [report.activity for report in reports.values()]
            outcomes.learned_count += compute_step_size(activities, 0).fraction > 0
        for index, operator in enumerate(operators):
            if index in reports:
                operator.record_manifest(index, conditions.round_number, reports, len(operators))
            elif is_decrypted:
                operator.quorum.discard_outdated_counts(conditions.round_number)
    return outcomes


def measure_worst_rate(member_count: int, gradient_count: int, trial_count: int) -> float:
    """Return the share of decrypted sums after the worst history, with the largest operators.

    Every operator then looks active, and none withholds. No smaller manifest passes more often.
    """
    generator, decrypted_count = np.random.default_rng(0), 0
    for _ in range(trial_count):
        counts = [5.0] * gradient_count + generator.normal(
            size=member_count - gradient_count
        ).tolist()
        reports = [Report(MAX_ACTIVITY, SampleCount(count, 0.0)) for count in counts]
        decrypted_count += is_sum_decryptable(reports, member_count)
    return decrypted_count / trial_count


SITE_COUNTS_BY_NAME = {
    "10 of 643": [643] * 10,
    "14 of 643": [643] * 14,
    "14 of 450": [450] * 14,
    "14 of 300": [300] * 14,
    "10 of 200": [200] * 10,
    "32 of 281": [281] * 32,
    "10 of 643, 4 empty": [643] * 10 + [0] * 4,
    "10 of 643, 22 empty": [643] * 10 + [0] * 22,
    "14 unequal": [4000, 2000, 1000, 500, 300] + [134] * 9,
    "8000, 13 of 77": [8000] + [77] * 13,
}
FAULT_PATTERNS = ("isolated", "intermittent", "lasting", "gaps", "phases", "pauses", "restarts")

FOUR_ABSENT_PATTERNS = ("four absent", "four leave", "alternating", "random four")
ABSENCE_PATTERNS = (*FOUR_ABSENT_PATTERNS, "missed rounds", "full restarts")
# Sizes at which the average score is near the margin that operators require.
MARGINAL_SITE_COUNTS_BY_NAME = {
    f"{operator_count} of {site_count}": [site_count] * operator_count
    for operator_count, site_counts in (
        (10, range(520, 620, 20)),
        (14, range(430, 590, 20)),
        (32, range(290, 340, 10)),
    )
    for site_count in site_counts
}
PATTERNS_BY_TABLE = {
    "learning": ("none",),
    "faults": FAULT_PATTERNS,
    "absences": ABSENCE_PATTERNS,
    "marginal": ("none", "missed rounds"),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", choices=("worst", *PATTERNS_BY_TABLE))
    parser.add_argument("--rounds", type=int, default=10_000)
    parser.add_argument("--spared", type=int, default=1, help="Operators that no fault affects.")
    parser.add_argument("--version", type=int, default=MAX_CLUSTER_VERSION)
    parser.add_argument("--previous-release", type=int, default=0, help="Operators of 0.5.0.")
    arguments = parser.parse_args()
    if arguments.table == "worst":
        for member_count in (10, 14, 32):
            rates = (
                measure_worst_rate(member_count, count, arguments.rounds)
                for count in range(1, MIN_GRADIENT_COUNT)
            )
            print(f"{member_count} operators:", *(f"{rate:.4%}" for rate in rates), flush=True)
        return
    patterns = PATTERNS_BY_TABLE[arguments.table]
    sizes = MARGINAL_SITE_COUNTS_BY_NAME if arguments.table == "marginal" else SITE_COUNTS_BY_NAME
    # With fewer operators, these leave no manifest.
    min_count_by_pattern = {"pauses": 2 * THRESHOLD} | dict.fromkeys(FOUR_ABSENT_PATTERNS, 14)
    for (name, site_counts), pattern in itertools.product(sizes.items(), patterns):
        if len(site_counts) < min_count_by_pattern.get(pattern, 0):
            continue
        count = arguments.spared
        outcomes = simulate_rounds(
            site_counts,
            pattern,
            arguments.rounds,
            count,
            arguments.version,
            arguments.previous_release,
        )
        print(
            f"{name}, {pattern}: {outcomes.decrypted_counts[count]} of "
            f"{outcomes.sampled_counts[count]} sums with gradient_count={count} decrypted, "
            f"{outcomes.learned_count / outcomes.round_count:.2%} learned, "
            f"{outcomes.aborted_count / outcomes.round_count:.2%} aborted, "
            f"at most {outcomes.max_consecutive_abort_count} in a row",
            flush=True,
        )


if __name__ == "__main__":
    main()
