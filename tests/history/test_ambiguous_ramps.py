"""Two daily ramps of a load have the values of a register that resets at midnight."""

import numpy as np
import pytest

from cerise.learning.history.registers import is_cumulative

RAMP_KWH = 100.0 + 20 * (np.arange(48) % 24) + 0.1 * (np.arange(48) == 30)


def test_daily_register_with_a_high_first_hour_is_cumulative():
    hourly_kwh = np.full((2, 24), 20.0)
    hourly_kwh[:, 0] = 100
    hourly_kwh[1, 6:8] = 20.1, 19.9
    totals = hourly_kwh.cumsum(axis=1).ravel()

    np.testing.assert_allclose(totals, RAMP_KWH)
    assert is_cumulative(totals)


@pytest.mark.xfail(reason="A register has the same values.", raises=AssertionError, strict=True)
def test_two_unequal_ramps_are_not_cumulative():
    assert not is_cumulative(RAMP_KWH)
