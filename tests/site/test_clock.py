"""The scheduling clock of a site whose wall clock differs from its operator's."""

import pytest

from cerise.site.clock import SchedulingClock
from cerise.site.freshness import Clocks


class ClockHarness:
    """The boot clock has the true time."""

    def __init__(self, wall_error_seconds):
        self.seconds, self.wall_error_seconds = 1e6, wall_error_seconds
        self.operator_error_seconds = 0
        clocks = Clocks(lambda: self.seconds + self.wall_error_seconds, lambda: self.seconds)
        self.clock = SchedulingClock(clocks, lambda: self.operator_error_seconds)

    def measure_error(self, elapsed_seconds=1):
        self.seconds += elapsed_seconds
        self.clock.adopt_step()
        return self.clock.get_time_seconds() - self.seconds


@pytest.mark.parametrize("operator_error_seconds", [None, -7200, 50, 301, 7200])
def test_operator_clock_never_sets_the_time(operator_error_seconds):
    harness = ClockHarness(0)
    harness.operator_error_seconds = operator_error_seconds

    assert [harness.measure_error(each) for each in (1, 600, 3600)] == [0, 0, 0]


@pytest.mark.parametrize(
    ("wall_error_seconds", "expected_seconds"), [(0, 0), (-40, -40), (-7200, -70), (7200, -70)]
)
def test_only_a_step_toward_the_operator_clock_is_adopted(wall_error_seconds, expected_seconds):
    harness = ClockHarness(-70)
    harness.measure_error()

    harness.wall_error_seconds = wall_error_seconds

    assert harness.measure_error() == expected_seconds
    assert harness.clock.get_operator_lead_seconds() == -expected_seconds


# These have the inputs of the tests above, but the equipment has the operator's time.
slow_clock_failure = pytest.mark.xfail(
    reason="the operator's clock never sets the time", raises=AssertionError, strict=True
)


@slow_clock_failure
@pytest.mark.parametrize("operator_error_seconds", [None, -7200, 100, 7200])
def test_correction_outlasts_a_step_or_outage_of_the_operator(operator_error_seconds):
    harness = ClockHarness(-50)
    assert harness.measure_error() == 0

    harness.operator_error_seconds = operator_error_seconds

    assert [harness.measure_error(), harness.measure_error(3600)] == [0, 0]


@slow_clock_failure
def test_large_correction_waits_for_confirmation():
    harness = ClockHarness(-7200)

    assert [harness.measure_error(each) for each in (1, 599, 1)] == [-7200, -7200, 0]


@slow_clock_failure
@pytest.mark.parametrize("wall_error_seconds", [-40, -7200, 7200])
def test_step_of_a_corrected_wall_clock_keeps_the_time(wall_error_seconds):
    harness = ClockHarness(-70)
    harness.measure_error()

    harness.wall_error_seconds = wall_error_seconds

    assert harness.measure_error() == 0
