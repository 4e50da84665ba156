"""Open bugs of the planner."""

import numpy as np
import pytest

from cerise.learning.planning.periods import create_periods
from cerise.learning.sites import Job


@pytest.mark.xfail(
    reason="KT34: MAX_SPLIT_VARIABLE_COUNT drops splits", raises=AssertionError, strict=True
)
def test_each_of_many_jobs_can_use_its_whole_window():
    starts = np.random.default_rng(0).uniform(0, 48, 1000)
    jobs = [Job(1, 1, start, start + 96) for start in starts]

    periods = create_periods(jobs, np.zeros(288))

    assert (periods.compute_power_limits(jobs) @ periods.durations).min() == pytest.approx(96)
