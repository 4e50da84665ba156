"""What overload still delays, in simulated time."""

import pytest

from tests.gateway.overload_simulation import SaturatedRegion
from tests.gateway.test_sustained_overload import NORMAL_SHARE, check_recovery, measure_period
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="the headroom for bursts is a queue at first"
)
def test_first_second_of_a_sudden_overload_is_decided_or_rejected_in_time():
    region = SaturatedRegion(60_000, 45, cancellation_cost=1)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    period = region.offer_load(2 * region.capacity, 1)
    region.offer_load(2 * region.capacity, 0.2)

    with check_required_behavior():
        assert measure_period(region, *period)[1] < 0.01


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="clients repeat cancellations until their timeout"
)
def test_region_recovers_in_two_seconds_after_cancellations_beyond_its_capacity():
    region = SaturatedRegion(20_000, 30)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    region.offer_load(4 * region.capacity, 5)

    with check_required_behavior():
        check_recovery(region)


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="repeated cancellations displace timely ones"
)
def test_region_decides_its_capacity_in_time_if_cancellations_exceed_it():
    region = SaturatedRegion(20_000, 30)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    region.offer_load(4 * region.capacity, 3)
    period = region.offer_load(4 * region.capacity, 2)
    region.offer_load(4 * region.capacity, 0.2)

    # A cancellation takes 1.6 times the mean time of a request.
    with check_required_behavior():
        assert measure_period(region, *period)[0] > 0.9 * region.capacity / 1.6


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
