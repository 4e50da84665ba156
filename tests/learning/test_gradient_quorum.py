"""When an operator adds its gradient, and what it reports otherwise."""

import pytest

from cerise.config.privacy import PrivacySettings
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.gradient_quorum import (
    GradientQuorum,
    decode_activity,
    encode_withheld_activity,
    is_gradient_withheld,
    is_sum_decryptable,
)
from cerise.learning.training.step_size import (
    MAX_ACTIVITY,
    MIN_ACTIVITY,
    compute_step_size,
    update_activity,
)


@pytest.mark.parametrize("activity", [MIN_ACTIVITY, 1e-9, 0.3, MAX_ACTIVITY])
def test_withheld_activity_is_readable_and_causes_no_step(activity):
    reported = encode_withheld_activity(activity)

    assert is_gradient_withheld(reported) and not is_gradient_withheld(activity)
    assert decode_activity(reported) == decode_activity(activity) == activity
    assert compute_step_size([reported] * 14, 288).fraction == 0


@pytest.mark.parametrize("budget_period", ["first-year", "lifetime"])
def test_quorum_holds_only_for_rounds_with_the_same_sites(budget_period):
    quorum = GradientQuorum(PrivacySchedule(PrivacySettings(budget_period=budget_period), 0, 300))

    quorum.record_activities(285, dict.fromkeys(range(10), 0.6))
    # Round 252 is a common round, 288 a daily one, and other sites start after it.
    numbers = (286, 252, 288, 289)
    assert list(map(quorum.is_gradient_permitted, numbers)) == [True, False, False, False]

    quorum.record_activities(286, dict(enumerate([2.0] * 9 + [0.05] * 5)))
    assert not quorum.is_gradient_permitted(287)


@pytest.mark.parametrize(("stopped_count", "expected"), [(4, True), (13, False)])
def test_quorum_ends_one_round_after_most_operators_stop(stopped_count, expected):
    quorum = GradientQuorum(PrivacySchedule(PrivacySettings(), 0, 300))
    activities = dict.fromkeys(range(14), 0.6)
    quorum.record_activities(1, activities)

    activities |= dict.fromkeys(range(stopped_count), update_activity(0.6, 0.0))
    # A holder can verify a manifest twice.
    for _ in range(2):
        quorum.record_activities(2, activities)

    assert quorum.is_gradient_permitted(3) == expected


def test_only_active_operators_with_a_gradient_make_a_sum_decryptable():
    withheld = encode_withheld_activity(0.6)

    assert is_sum_decryptable([withheld] * 10)
    assert is_sum_decryptable([0.6] * 6 + [withheld] * 4)
    assert not is_sum_decryptable([0.6] * 5 + [withheld] * 5)
    assert not is_sum_decryptable([0.6] + [0.01] * 13)
    assert not is_sum_decryptable([0.01] + [withheld] * 13)
