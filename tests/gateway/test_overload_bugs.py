"""What overload still delays, in simulated time."""

import pytest

from cerise.protocol.codes import Kind
from tests.gateway.overload_simulation import SaturatedRegion
from tests.gateway.test_sustained_overload import NORMAL_SHARE, measure_period
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the queue is late before any answer shows it"
)
@pytest.mark.parametrize(("capacity", "factor"), [(10_000, 2), (20_000, 4)])
def test_first_second_of_a_steep_overload_is_decided_or_rejected_in_time(capacity, factor):
    region = SaturatedRegion(capacity, capacity // 2000)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    period = region.offer_load(factor * region.capacity, 1, {Kind.RESERVE: 1})
    region.offer_load(0, 0.2)

    with check_required_behavior():
        assert measure_period(region, *period)[1] < 0.01


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="decisions over 130 ms do not count as throughput"
)
def test_overloaded_region_keeps_deciding_when_its_servers_start_to_wait_for_cores():
    region = SaturatedRegion(20_000, 30, cancellation_cost=1)
    region.offer_load(NORMAL_SHARE * region.capacity, 5)
    region.offer_load(2 * region.capacity, 1)

    region.decision_seconds = 0.14
    period = region.offer_load(2 * region.capacity, 3)
    region.offer_load(0, 0.2)

    with check_required_behavior():
        assert measure_period(region, *period)[0] > 0.9 * region.capacity
