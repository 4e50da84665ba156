"""The time of a site whose wall clock, operator or region is wrong."""

import itertools

import pytest

from cerise.site.clock import Clocks, SchedulingClock

ERRORS_SECONDS = [-7200, -50, 15, 301, 7200]


class ClockHarness:
    """The boot clock has the true time. A source whose error is None does not answer."""

    def __init__(self, wall_error_seconds, region_error_seconds=0):
        self.seconds = 1e6
        self.errors = {"wall": wall_error_seconds, "operator": 0, "region": region_error_seconds}
        clocks = Clocks(lambda: self.seconds + self.errors["wall"], lambda: self.seconds)
        self.clock, self.step_count = SchedulingClock(clocks), 0

    def measure_error(self, elapsed_seconds=1, **errors):
        self.seconds += elapsed_seconds
        self.errors |= errors
        for source in ("operator", "region"):
            if self.errors[source] is not None:
                self.clock.record_reading(source, self.errors[source])
        self.step_count += self.clock.adopt_step()
        return self.clock.get_time_seconds() - self.seconds


@pytest.mark.parametrize("region_error_seconds", [None, 0])
@pytest.mark.parametrize("operator_error_seconds", [None, -7200, 50, 301, 7200])
def test_operator_clock_never_sets_the_time(operator_error_seconds, region_error_seconds):
    harness = ClockHarness(0, region_error_seconds)
    harness.errors["operator"] = operator_error_seconds

    assert [harness.measure_error(each) for each in (1, 600, 3600)] == [0, 0, 0]


@pytest.mark.parametrize(
    ("wall_error_seconds", "expected_seconds"), [(0, 0), (-40, -70), (-7200, -70), (7200, -70)]
)
def test_without_the_region_only_a_step_to_the_operator_clock_is_adopted(
    wall_error_seconds, expected_seconds
):
    harness = ClockHarness(-70, None)
    harness.measure_error()

    assert harness.measure_error(wall=wall_error_seconds) == expected_seconds
    assert harness.clock.get_lead_seconds("operator") == -expected_seconds


@pytest.mark.parametrize("region_error_seconds", [0, None])
@pytest.mark.parametrize("operator_error_seconds", [None, -7200, 100, 7200])
def test_correction_outlasts_a_step_or_outage_of_the_operator(
    operator_error_seconds, region_error_seconds
):
    harness = ClockHarness(-50)
    assert harness.measure_error() == 0

    harness.errors |= {"operator": operator_error_seconds, "region": region_error_seconds}

    assert [harness.measure_error(), harness.measure_error(3600)] == [0, 0]


def test_large_correction_waits_for_confirmation():
    harness = ClockHarness(-7200, None)

    errors_seconds = [harness.measure_error(1), harness.measure_error(599)]

    assert [*errors_seconds, harness.measure_error(region=0)] == [-7200, -7200, 0]


@pytest.mark.parametrize("wall_error_seconds", [-40, -7200, 7200])
def test_step_of_a_corrected_wall_clock_keeps_the_time(wall_error_seconds):
    harness = ClockHarness(-70)
    harness.measure_error()

    assert harness.measure_error(wall=wall_error_seconds) == 0


def test_any_sequence_of_one_wrong_clock_gives_the_true_time():
    faults = list(itertools.product(["wall", "operator", "region"], ERRORS_SECONDS))
    for sequence in itertools.product(faults, repeat=3):
        harness = ClockHarness(sequence[0][1] * (sequence[0][0] == "wall"))
        for source, error_seconds in sequence:
            errors = dict.fromkeys(harness.errors, 0) | {source: error_seconds}

            assert harness.measure_error(**errors) == 0, sequence


def test_site_that_is_cut_off_follows_a_later_step_of_its_wall_clock():
    harness = ClockHarness(0)
    harness.measure_error()

    errors_seconds = [harness.measure_error(wall=500, operator=None, region=None)]

    assert [*errors_seconds, harness.measure_error(120)] == [0, 500]


def test_wall_clock_at_the_tolerance_causes_one_step():
    harness = ClockHarness(0)

    for error_seconds in (9.9, 10.1) * 5:
        harness.measure_error(operator=error_seconds, region=12)

    assert harness.step_count == 1
    assert harness.measure_error(operator=1, region=1) == 0


@pytest.mark.parametrize(("wall_error_seconds", "expected_seconds"), [(25, 19), (-25, -25), (3, 0)])
def test_delay_of_a_reading_adds_no_skew(wall_error_seconds, expected_seconds):
    clock = ClockHarness(wall_error_seconds).clock

    clock.record_reading("region", 6, transit_seconds=6)

    assert clock.compute_skew_seconds() == expected_seconds
