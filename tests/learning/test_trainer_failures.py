"""The end of most operators' samples must not leave one gradient in a decrypted sum."""

import pytest

from benchmarks.trainer_failures import measure_rates
from cerise.config.privacy import PrivacySettings
from cerise.learning.privacy.eligibility import PrivacySchedule
from cerise.learning.training.gradient_quorum import GradientQuorum, is_sum_decryptable
from cerise.learning.training.sample_counts import SampleCount


def test_round_after_a_refused_sum_has_no_gradient():
    quorum = GradientQuorum(PrivacySchedule(PrivacySettings(), 0, 300))
    activities, counts = [0.6] * 10, [SampleCount(0.0, 2.5)] * 9 + [SampleCount(5.0, 2.5)]

    quorum.record_activities(1, dict(enumerate(activities)), counts)

    assert not is_sum_decryptable(activities, counts)
    assert not quorum.is_gradient_permitted(2)


def test_working_trainers_abort_no_round():
    assert measure_rates(14, 643, "none", 2000).aborted == 0


@pytest.mark.parametrize("pattern", ["isolated", "intermittent"])
def test_counts_show_that_most_sites_have_stopped(pattern):
    assert measure_rates(14, 643, pattern, 4000).decrypted < 0.02
