"""The retry budget and the pause, against model gateways in simulated time."""

from collections import Counter

import pytest

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.wire import SiteFrame
from tests.client.simulation import Network

ACCEPTED = (Status.ACCEPTED, Reason.NONE)
OVERLOADED = (Status.REJECTED, Reason.OVERLOADED)


def create_overloaded_site(pause_ms):
    network = Network("a")
    (site,) = network.connect_sites(1)
    (gateway,) = network.gateways
    gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.001, pause_ms
    return network, gateway, site


@pytest.mark.parametrize("pause_ms", [10, 500])
@pytest.mark.parametrize("batch_size", [1, 50])
def test_overload_adds_at_most_a_tenth_to_the_frames_and_rejects_in_time(pause_ms, batch_size):
    network, gateway, site = create_overloaded_site(pause_ms)

    for _ in range(200):
        site.submit_requests(batch_size)
        network.advance_time(0.05)
    network.advance_time(0.2)

    assert gateway.frame_counts[SiteFrame.REQUESTS] <= (25 if pause_ms == 500 else 225)
    assert Counter(site.statuses.values()) == {Status.REJECTED: 200 * batch_size}
    assert max(site.latencies.values()) < 0.2


@pytest.mark.parametrize("kind", [Kind.RESERVE, Kind.LOOKUP])
def test_rejection_without_a_pause_is_repeated_until_the_timeout(kind):
    network, gateway, site = create_overloaded_site(pause_ms=0)
    for _ in range(10):
        site.submit_requests(kinds=[kind])
        network.advance_time(0.3)
    gateway.outcome = ACCEPTED

    network.advance_time(1)

    assert list(site.statuses.values()) == [Status.ACCEPTED] * 10


def test_rejections_without_a_pause_keep_a_bounded_number_of_requests_waiting():
    network, gateway, site = create_overloaded_site(pause_ms=0)

    for _ in range(200):
        site.submit_requests(100)
        network.advance_time(0.01)

    assert len(site.send_times) - len(site.statuses) <= 1000
    assert gateway.frame_counts[SiteFrame.REQUESTS] < 60


def test_short_pause_delays_requests_and_rejects_none():
    network, gateway, site = create_overloaded_site(pause_ms=20)
    site.submit_requests()
    network.advance_time(0.005)
    gateway.outcome = ACCEPTED

    site.submit_requests()
    network.advance_time(0.015)
    assert gateway.frame_counts[SiteFrame.REQUESTS] == 1
    network.advance_time(0.03)

    assert list(site.statuses.values()) == [Status.ACCEPTED] * 2


@pytest.mark.parametrize(("pause_ms", "min_accepted_count"), [(100, 580), (500, 500)])
def test_site_resumes_on_the_other_gateway_after_a_pause(pause_ms, min_accepted_count):
    network = Network("ab")
    (site,) = network.connect_sites(1)
    gateway = site.get_gateways()[0]
    gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.001, pause_ms

    for _ in range(600):
        site.submit_requests()
        network.advance_time(0.05)
    network.advance_time(0.2)

    assert Counter(site.statuses.values())[Status.ACCEPTED] > min_accepted_count
    assert max(site.latencies.values()) < 0.1
    assert gateway.frame_counts[SiteFrame.REQUESTS] < 15


def test_one_overloaded_gateway_rejects_nothing_beside_a_healthy_one():
    network = Network("ab")
    (site,) = network.connect_sites(1)
    gateway = site.get_gateways()[0]
    gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.001, 500

    for _ in range(40):
        site.submit_requests()
        network.advance_time(0.05)
    network.advance_time(0.2)

    assert Counter(site.statuses.values()) == {Status.ACCEPTED: 40}
    assert max(site.latencies.values()) < 0.1


def test_rejections_of_earlier_requests_do_not_pause_the_healthy_gateway():
    network = Network("ab")
    (site,) = network.connect_sites(1)
    gateway = site.get_gateways()[0]
    gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.01, 500

    for _ in range(40):
        site.submit_requests()
        network.advance_time(0.004)
    network.advance_time(0.2)

    assert Counter(site.statuses.values()) == {Status.ACCEPTED: 40}


@pytest.mark.parametrize("knows_capacity", [False, True])
def test_gateway_that_offers_no_capacity_gets_no_request_during_the_pause(knows_capacity):
    network = Network("ab")
    for gateway in network.gateways:
        gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.001, 500
        gateway.knows_capacity = knows_capacity
    (site,) = network.connect_sites(1)
    other = site.get_gateways()[1]

    for _ in range(100):
        site.submit_requests()
        network.advance_time(0.004)

    assert list(site.statuses.values()) == [Status.REJECTED] * 100
    assert max(site.latencies.values()) < 0.05
    assert other.frame_counts[SiteFrame.REQUESTS] == 0
    assert other.frame_counts[SiteFrame.CAPACITY] == knows_capacity


def test_second_overloaded_gateway_gets_no_further_requests():
    network = Network("ab")
    (site,) = network.connect_sites(1)
    for gateway in network.gateways:
        gateway.outcome, gateway.decision_seconds, gateway.pause_ms = OVERLOADED, 0.001, 500

    for _ in range(600):
        site.submit_requests()
        network.advance_time(0.05)
    network.advance_time(0.2)

    assert list(site.statuses.values()) == [Status.REJECTED] * 600
    assert sum(each.frame_counts[SiteFrame.REQUESTS] for each in network.gateways) < 50


def test_longest_pause_ends_within_a_second():
    network, gateway, site = create_overloaded_site(pause_ms=65_535)
    site.submit_requests()
    network.advance_time(1.01)
    gateway.outcome = ACCEPTED

    site.submit_requests()
    network.advance_time(0.01)

    assert list(site.statuses.values()) == [Status.REJECTED, Status.ACCEPTED]


@pytest.mark.parametrize(
    ("rejected_kind", "kind", "is_sent"),
    [
        (Kind.RESERVE, Kind.RESERVE, False),
        (Kind.RESERVE, Kind.LOOKUP, False),
        (Kind.RESERVE, Kind.CANCEL, True),
        (Kind.RESERVE, Kind.ACKNOWLEDGE_REVOCATION, True),
        (Kind.LOOKUP, Kind.LOOKUP, False),
        (Kind.LOOKUP, Kind.RESERVE, True),
    ],
)
def test_pause_withholds_only_requests_of_the_same_or_a_lower_priority(
    rejected_kind, kind, is_sent
):
    network, gateway, site = create_overloaded_site(pause_ms=500)
    site.submit_requests(kinds=[rejected_kind])
    network.advance_time(0.01)
    gateway.outcome = ACCEPTED

    site.submit_requests(kinds=[kind])
    network.advance_time(0.01)

    assert list(site.statuses.values())[1] == (Status.ACCEPTED if is_sent else Status.REJECTED)
    assert len(network.logged_ids) == is_sent


def test_mixed_frame_sends_only_its_cancellations_during_a_pause():
    network, gateway, site = create_overloaded_site(pause_ms=500)
    site.submit_requests()
    network.advance_time(0.01)
    gateway.outcome = ACCEPTED

    site.submit_requests(kinds=[Kind.RESERVE, Kind.CANCEL, Kind.LOOKUP, Kind.CANCEL])
    network.advance_time(0.01)

    statuses = [site.statuses[tag] for tag in site.send_times]
    assert statuses[1:] == [Status.REJECTED, Status.ACCEPTED] * 2


@pytest.mark.parametrize("pause_ms", [0, 500])
@pytest.mark.parametrize("case", ["cancellation", "acknowledgement", "uncertain", "persistent"])
def test_request_is_never_abandoned_for_lack_of_budget(case, pause_ms):
    network, gateway, site = create_overloaded_site(pause_ms)
    kinds = {"cancellation": Kind.CANCEL, "acknowledgement": Kind.ACKNOWLEDGE_REVOCATION}
    if case == "uncertain":
        gateway.outcome = (Status.UNKNOWN, Reason.NONE)
    site.submit_requests(kinds=[kinds.get(case, Kind.RESERVE)], is_persistent=case == "persistent")
    network.advance_time(0.002)
    gateway.outcome = OVERLOADED

    network.advance_time(3)
    assert not site.statuses
    assert gateway.frame_counts[SiteFrame.REQUESTS] < 20
    gateway.outcome = ACCEPTED
    network.advance_time(1)

    assert list(site.statuses.values()) == [Status.ACCEPTED]


def test_rejected_cancellation_is_repeated_although_later_ones_extend_the_pause():
    network, gateway, site = create_overloaded_site(pause_ms=500)
    site.submit_requests(kinds=[Kind.CANCEL], timeout_seconds=60)
    (tag,) = site.send_times
    for _ in range(15):
        gateway.outcome = OVERLOADED
        site.submit_requests(kinds=[Kind.CANCEL])
        network.advance_time(0.002)
        gateway.outcome = ACCEPTED
        network.advance_time(0.098)

    assert site.statuses.get(tag) == Status.ACCEPTED


@pytest.mark.parametrize(("request_count", "max_frame_count"), [(15, 60), (300, 450)])
def test_repeats_during_an_outage_share_frames(request_count, max_frame_count):
    network, gateway, site = create_overloaded_site(pause_ms=0)
    gateway.outcome = (Status.REJECTED, Reason.REBUILDING)
    for _ in range(request_count):
        site.submit_requests()
        network.advance_time(1 / request_count)
    network.advance_time(3)
    frame_count = gateway.frame_counts[SiteFrame.REQUESTS]
    gateway.outcome = ACCEPTED
    network.advance_time(0.51)

    assert frame_count <= max_frame_count
    assert Counter(site.statuses.values()) == {Status.ACCEPTED: request_count}
