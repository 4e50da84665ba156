"""When an operator adds its gradient, and what it reports otherwise."""

import numpy as np
import pytest
from scipy.stats import norm
from structlog.testing import capture_logs

from benchmarks.trainer_failures import SCHEDULE, Report
from cerise.config.privacy import PrivacySettings
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training import count_score
from cerise.learning.training.gradient_quorum import (
    GradientQuorum,
    decode_activity,
    encode_withheld_activity,
    is_gradient_withheld,
    is_sum_decryptable,
)
from cerise.learning.training.sample_counts import SampleCount
from cerise.learning.training.step_size import (
    MAX_ACTIVITY,
    MIN_ACTIVITY,
    compute_step_size,
    update_activity,
)

WORKING = Report(0.6, SampleCount(3.0, 2.5))
STOPPED = Report(update_activity(0.6, 0.0), SampleCount(0.0, 2.5))
WITHHELD = WORKING._replace(activity=encode_withheld_activity(0.6))


def record_reports(quorum, round_number, reports):
    quorum.record_manifest(round_number, dict(enumerate(reports)), len(reports), 0)


def create_quorum(version, schedule=SCHEDULE):
    quorum = GradientQuorum(schedule)
    quorum.version = version
    return quorum


@pytest.mark.parametrize("activity", [MIN_ACTIVITY, 1e-9, 0.3, MAX_ACTIVITY])
def test_withheld_activity_is_readable_and_causes_no_step(activity):
    reported = encode_withheld_activity(activity)

    assert is_gradient_withheld(reported) and not is_gradient_withheld(activity)
    assert decode_activity(reported) == decode_activity(activity) == activity
    assert compute_step_size([reported] * 14, 288).fraction == 0


@pytest.mark.parametrize("version", [6, 7])
@pytest.mark.parametrize("budget_period", ["first-year", "lifetime"])
def test_quorum_holds_only_for_rounds_with_the_same_sites(budget_period, version):
    schedule = PrivacySchedule(PrivacySettings(budget_period=budget_period), 0, 300)
    quorum = create_quorum(version, schedule)

    record_reports(quorum, 285, [WORKING] * 10)
    # Round 252 is a common round, 288 a daily one, and other sites start after it.
    numbers = (286, 252, 288, 289)
    assert list(map(quorum.is_gradient_permitted, numbers)) == [True, False, False, False]

    record_reports(
        quorum, 286, [WORKING._replace(activity=2.0)] * 9 + [WORKING._replace(activity=0.05)] * 5
    )
    assert not quorum.is_gradient_permitted(287)


@pytest.mark.parametrize("version", [6, 7])
@pytest.mark.parametrize(("stopped_count", "expected"), [(4, True), (13, False)])
def test_quorum_ends_one_round_after_most_operators_stop(stopped_count, expected, version):
    quorum = create_quorum(version)
    record_reports(quorum, 1, [WORKING] * 14)

    # A holder can verify a manifest twice.
    for _ in range(2):
        record_reports(quorum, 2, [WORKING] * (14 - stopped_count) + [STOPPED] * stopped_count)

    assert quorum.is_gradient_permitted(3) == expected


@pytest.mark.parametrize("version", [6, 7])
def test_round_after_a_refused_sum_has_no_gradient(version):
    quorum, reports = create_quorum(version), [WORKING] + [STOPPED._replace(activity=0.6)] * 9

    record_reports(quorum, 1, reports)

    assert not is_sum_decryptable(reports, 10, version)
    assert not quorum.is_gradient_permitted(2)


@pytest.mark.parametrize("version", [6, 7])
def test_only_active_operators_with_a_gradient_make_a_sum_decryptable(version):
    inactive = WORKING._replace(activity=0.01)

    assert is_sum_decryptable([WITHHELD] * 10, 10, version)
    assert is_sum_decryptable([WORKING] * 6 + [WITHHELD] * 4, 10, version)
    assert not is_sum_decryptable([WORKING] * 5 + [WITHHELD] * 5, 10, version)
    assert not is_sum_decryptable([WORKING] + [inactive] * 13, 14, version)
    assert not is_sum_decryptable([inactive] + [WITHHELD] * 13, 14, version)


def test_round_after_a_refused_sum_has_no_gradient_although_all_counts_are_high():
    quorum = create_quorum(7)

    record_reports(quorum, 1, [WORKING] * 5 + [WITHHELD] * 9)

    assert not quorum.is_gradient_permitted(2)


def test_operators_with_different_histories_decide_alike():
    marginal = WORKING._replace(sample_count=SampleCount(1.8, 2.5))
    quorums = create_quorum(7), create_quorum(7)
    for number in range(1, 20):
        record_reports(quorums[0], number, [marginal] * 10)
    for quorum in quorums:
        record_reports(quorum, 20, [WORKING] * 10)

    activities = [quorum.limit_activity(21, 0.6) for quorum in quorums]
    assert activities == [0.1, 0.6] and all(each.is_gradient_permitted(21) for each in quorums)
    for quorum in quorums:
        record_reports(quorum, 21, [WORKING._replace(activity=each) for each in activities] * 5)
    assert not any(quorum.is_gradient_permitted(22) for quorum in quorums)


def test_withheld_and_missing_counts_add_no_score():
    assert not is_sum_decryptable([WORKING] + [STOPPED] * 5 + [WITHHELD] * 8, 14)
    assert not is_sum_decryptable([WORKING] + [Report(1.0, None)] * 13, 14)


def test_aggregators_gain_nothing_by_choosing_the_highest_counts():
    """The threshold follows the members, so a manifest of 10 has to reach that of all 32."""
    reports = [WORKING] + [Report(0.6, SampleCount(1.8, 0.0))] * 9

    assert is_sum_decryptable(reports, 10) and not is_sum_decryptable(reports, 32)


@pytest.mark.parametrize("member_count", range(10, 33))
def test_min_score_is_the_least_within_the_bound(member_count):
    probabilities = np.diff(norm.cdf([-np.inf, *count_score.SCORE_THRESHOLDS, np.inf]))
    totals = (np.polynomial.Polynomial(probabilities) ** (member_count - 1)).coef
    noise_score = count_score.compute_min_score(member_count) - 4

    # With this margin, rounding errors cannot make two machines disagree.
    assert totals[noise_score:].sum() * 1.001 < 5e-5 < totals[noise_score - 1 :].sum() / 1.001


@pytest.mark.parametrize(
    ("published_round", "expected"),
    [
        (1, [True, True, True]),
        (2, [False, True, True]),
        (36, [False, False, True]),
        (288, [False] * 3),
        (10**12, [False] * 3),
    ],
)
@pytest.mark.parametrize("version", [6, 7])
def test_missed_round_ends_the_quorum_of_its_kind(published_round, expected, version):
    schedule = PrivacySchedule(PrivacySettings(backlog_round_count=10**13), 0, 300)
    quorum = create_quorum(version, schedule)
    for number in (-36, 0, 1):
        record_reports(quorum, number, [WORKING] * 10)

    quorum.discard_outdated_counts(published_round)

    assert list(map(quorum.is_gradient_permitted, (3, 72, 576))) == expected


def test_earlier_manifest_does_not_restore_the_quorum():
    quorum = GradientQuorum(SCHEDULE)
    record_reports(quorum, 2, [WORKING] * 9)

    record_reports(quorum, 1, [WORKING] * 10)

    assert not quorum.is_gradient_permitted(3)


def test_file_keeps_the_quorum_and_drops_the_kinds_of_earlier_days(tmp_path):
    quorum = GradientQuorum(SCHEDULE, tmp_path / "privacy" / "quorum.json")
    for number in (0, 1, 36, 289):
        record_reports(quorum, number, [WORKING] * 10)
    quorum.file.save_values()

    restarted = GradientQuorum(SCHEDULE, tmp_path / "privacy" / "quorum.json")

    assert list(map(restarted.is_gradient_permitted, (576, 72, 290, 2))) == [True] * 3 + [False]
    assert [restarted.limit_activity(number, 0.6) for number in (576, 2)] == [0.6, 0.1]


@pytest.mark.parametrize("content", [b"", b"\xff", b'{"format_version": 2}', None])
def test_unusable_file_is_logged_and_withholds_the_gradient(tmp_path, content):
    path = tmp_path / "quorum.json"
    path.mkdir() if content is None else path.write_bytes(content)

    with capture_logs() as logs:
        quorum = GradientQuorum(SCHEDULE, path)
        quorum.file.save_values()

    assert not quorum.is_gradient_permitted(1)
    assert [log["log_level"] for log in logs] == ["warning"] * (1 + (content is None))
