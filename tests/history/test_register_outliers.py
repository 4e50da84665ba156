"""A few wrong readings of any size do not turn a lifetime register into a load."""

import numpy as np
import pytest

from cerise.learning.history.registers import is_cumulative

HOURLY_KWH = 50 + 20 * np.sin(np.arange(7 * 24) * np.pi / 12)


@pytest.mark.parametrize("error_kwh", [-6000, -2000, -500, 500, 2000, 6000, 10**6])
@pytest.mark.parametrize(
    "indices", [[0], [84], [84, 85], [-1], [20, 50, 90, 130], list(range(84, 168))], ids=len
)
def test_register_with_wrong_readings_is_cumulative(indices, error_kwh):
    totals = 123_456 + HOURLY_KWH.cumsum()
    totals[indices] += error_kwh

    assert is_cumulative(totals)


@pytest.mark.parametrize("growth_kwh", [0, 1, 3])
def test_smooth_load_with_a_high_base_is_not_cumulative(growth_kwh):
    assert not is_cumulative(100_000 + HOURLY_KWH + growth_kwh * np.arange(len(HOURLY_KWH)))


@pytest.mark.parametrize("first_kwh", [0, 500])
def test_new_register_with_a_low_last_reading_is_cumulative(first_kwh):
    totals = first_kwh + HOURLY_KWH.cumsum()
    totals[-1] -= 2000

    assert is_cumulative(totals)


@pytest.mark.parametrize("period_length", [12, 24, 48])
def test_load_that_ramps_up_repeatedly_is_not_cumulative(period_length):
    assert not is_cumulative(10_000.0 + 20 * (np.arange(14 * 24) % period_length))


@pytest.mark.parametrize("idle_hour_counts", [(696, 0), (0, 696)])
def test_mostly_idle_register_with_a_wrong_reading_is_cumulative(idle_hour_counts):
    totals = 123_456 + np.pad(HOURLY_KWH[:24], idle_hour_counts).cumsum()
    totals[300] += 2000

    assert is_cumulative(totals)


def test_two_steep_ramps_are_not_cumulative():
    assert not is_cumulative(100.0 + 20 * (np.arange(48) % 24))


def test_short_register_with_a_wrong_reading_is_cumulative():
    totals = HOURLY_KWH[:60].cumsum()
    totals[-1] -= 1000

    assert is_cumulative(totals)


@pytest.mark.parametrize("count", [24, 48, 72, 96])
@pytest.mark.parametrize("first_kwh", [0, 500])
def test_short_register_is_cumulative_wherever_it_falls(count, first_kwh):
    totals = first_kwh + HOURLY_KWH[:count].cumsum()
    for index in range(count):
        for factor in (0.1, 0.5, 2, 10):
            assert is_cumulative(np.where(np.arange(count) == index, factor * totals, totals))
        # The meter is exchanged for one that shows 300 kWh.
        assert is_cumulative(np.append(totals[:index], totals[index:] - totals[index] + 300))
