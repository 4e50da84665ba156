"""Overload with the client's own repeats, and with the cancellations that it never gives up."""

import pytest

from cerise.protocol.codes import Kind, Status
from tests.gateway.overload_simulation import SaturatedRegion

DEADLINE_SECONDS = 0.2
NORMAL_SHARE = 0.6


def measure_period(region, start_time, end_time):
    """Return the timely decisions a second, and the share of the results that are late."""
    statuses, latencies = region.list_results(start_time, end_time)
    is_timely = latencies <= DEADLINE_SECONDS
    timely_count = (is_timely & (statuses == Status.ACCEPTED)).sum()
    return timely_count / (end_time - start_time), 1 - is_timely.mean()


def check_recovery(region):
    rate = NORMAL_SHARE * region.capacity
    region.offer_load(rate, 2)
    period = region.offer_load(rate, 0.5)
    region.offer_load(0, DEADLINE_SECONDS)
    statuses, latencies = region.list_results(*period)
    assert set(statuses) == {Status.ACCEPTED}
    assert latencies.max() < DEADLINE_SECONDS / 2


# With a cost of 2, the cancellations of twice the load take 80% of the region's time. The rest then
# suffices for 75% of the peak in all, and the busiest operator's cancellations exceed its share.
@pytest.mark.parametrize(
    ("cancellation_cost", "max_share", "max_late_share"), [(1, 1.0, 0.01), (2, 0.75, 0.05)]
)
@pytest.mark.parametrize(("capacity", "frame_size"), [(20_000, 15), (60_000, 45)])
def test_twice_the_capacity_is_decided_or_rejected_in_time(
    capacity, frame_size, cancellation_cost, max_share, max_late_share
):
    region = SaturatedRegion(capacity, frame_size, cancellation_cost=cancellation_cost)
    region.offer_load(NORMAL_SHARE * capacity, 1)

    # The requests that were late at the start are repeated until their timeout.
    region.offer_load(2 * capacity, 5)
    period = region.offer_load(2 * capacity, 2)
    check_recovery(region)

    timely_rate, late_share = measure_period(region, *period)
    assert timely_rate > 0.9 * max_share * capacity
    assert late_share < max_late_share


def test_region_that_loses_most_of_its_capacity_keeps_deciding_in_time():
    """The expired requests leave the window, which therefore never fills by itself."""
    region = SaturatedRegion(40_000, 5, cancellation_cost=1)
    region.offer_load(10_000, 1)

    region.capacity = 5000
    region.offer_load(10_000, 3)
    period = region.offer_load(10_000, 2)
    check_recovery(region)

    assert measure_period(region, *period)[0] > 0.7 * region.capacity


def test_lasting_rise_of_the_latency_is_not_taken_for_a_queue():
    region = SaturatedRegion(60_000, 10)
    region.offer_load(15_000, 1)

    region.decision_seconds = 0.15
    region.offer_load(120_000, 0.2, {Kind.RESERVE: 1})
    region.offer_load(15_000, 8)
    period = region.offer_load(15_000, 1)
    region.offer_load(0, DEADLINE_SECONDS)

    assert measure_period(region, *period)[0] > 0.9 * 15_000


def test_slight_overload_is_rejected_before_decisions_are_late():
    """The whole headroom would be a queue of 400 ms."""
    region = SaturatedRegion(20_000, 15)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    period = region.offer_load(1.15 * region.capacity, 4)
    check_recovery(region)

    timely_rate, late_share = measure_period(region, *period)
    assert timely_rate > 0.9 * region.capacity
    assert late_share < 0.01


def test_rise_of_the_latency_at_a_constant_load_rejects_nothing():
    region = SaturatedRegion(60_000, 10)
    region.offer_load(15_000, 1.05)

    region.decision_seconds = 0.15
    period = region.offer_load(15_000, 4)
    region.offer_load(0, DEADLINE_SECONDS)

    assert set(region.list_results(*period)[0]) == {Status.ACCEPTED}


def test_region_recovers_after_cancellations_beyond_its_capacity():
    region = SaturatedRegion(20_000, 30)
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    period = region.offer_load(4 * region.capacity, 5)
    region.offer_load(NORMAL_SHARE * region.capacity, 4)
    check_recovery(region)

    assert region.list_results(*period)[1].max() < 5 + 2 * DEADLINE_SECONDS


def test_backlog_that_drains_after_a_stall_is_no_overload():
    region = SaturatedRegion(100_000, 5, site_count=560)
    start_time = region.offer_load(10_000, 1)[1]

    for _ in range(4):
        region.start_stall(0.6)
        end_time = region.offer_load(10_000, 1)[1]
    region.offer_load(0, 5)

    statuses = region.list_results(start_time, end_time)[0]
    assert (statuses == Status.REJECTED).mean() < 0.05


def test_varying_latency_within_the_deadline_does_not_close_the_window():
    """Servers that wait for a core are slow at any load, so a lower limit would not help."""
    region, start_times = SaturatedRegion(60_000, 45, cancellation_cost=1), []
    region.offer_load(NORMAL_SHARE * region.capacity, 1)

    for _ in range(140):
        region.decision_seconds = region.random.uniform(0.04, 0.15)
        start_times.append(region.offer_load(2 * region.capacity, 0.05)[0])

    assert measure_period(region, start_times[80], start_times[-5])[0] > 0.5 * region.capacity
