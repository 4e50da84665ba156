"""The metric of the longest step."""

import pytest

from cerise.raft.driver.step_timer import StepTimer


def test_long_step_is_reported_for_at_least_one_window_and_then_dropped():
    timer, longest_by_time = StepTimer(), {}

    for time_seconds in range(70):
        timer.record_step(time_seconds, time_seconds + (0.05 if time_seconds == 29 else 0.001))
        longest_by_time[time_seconds] = timer.longest_seconds

    actual = [longest_by_time[time_seconds] for time_seconds in (28, 29, 59, 60)]
    assert actual == pytest.approx([0.001, 0.05, 0.05, 0.001])
