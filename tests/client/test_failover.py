"""How a session chooses gateways and repeats requests."""

from collections import Counter
from itertools import pairwise

import pytest

from cerise.protocol.codes import Reason, Status
from cerise.protocol.wire import SiteFrame
from tests.client.simulation import Network, Site

OVERLOADED = (Status.REJECTED, Reason.OVERLOADED)


def count_frames(network, kind):
    return sum(gateway.frame_counts[kind] for gateway in network.gateways)


def send_steadily(site, seconds, interval_seconds=0.01):
    for _ in range(round(seconds / interval_seconds)):
        site.submit_requests()
        site.network.advance_time(interval_seconds)


def assert_accepted_within(site, seconds):
    site.network.advance_time(6)
    assert site.statuses == dict.fromkeys(site.send_times, Status.ACCEPTED)
    assert max(site.latencies.values()) < seconds


@pytest.mark.parametrize("fault", ["is_silent", "has_leader"])
@pytest.mark.parametrize("interval_seconds", [0.007, 0.5])
def test_silent_or_isolated_gateway_is_left_within_90_ms(fault, interval_seconds):
    (site,) = Network().connect_sites(1)
    send_steadily(site, 1, interval_seconds)

    setattr(site.get_gateways()[0], fault, fault == "is_silent")
    send_steadily(site, 15, interval_seconds)

    # A request is up to one decision time old when the last frame arrives.
    assert_accepted_within(site, 0.04 + 0.09 + 0.04)
    assert site.session.repeat_count <= 1 + 0.13 / interval_seconds


@pytest.mark.parametrize("fault", ["is_silent", "has_leader"])
def test_requests_are_repeated_within_90_ms_of_the_last_frame(fault):
    (site,) = Network().connect_sites(1)
    send_steadily(site, 1, 0.001)
    link, (primary, standby) = site.session.pool.primary, site.get_gateways()

    setattr(primary, fault, fault == "is_silent")
    while not standby.frame_counts[SiteFrame.REQUESTS]:
        send_steadily(site, 0.001, 0.001)
        assert site.network.now - link.receive_time < 0.09

    assert site.network.now - link.receive_time > 0.07


def test_idle_site_leaves_a_machine_that_is_down_within_55_ms():
    network = Network()
    for site in network.connect_sites(10):
        gateway = site.get_gateways()[0]
        gateway.is_silent = gateway.is_machine_down = True

        site.submit_requests()

        assert_accepted_within(site, 0.055 + 0.042)
        gateway.is_silent = gateway.is_machine_down = False
        network.advance_time(60)


def test_late_receipts_do_not_use_up_the_repeats_for_a_machine_that_is_down(monkeypatch):
    network = Network("ab")
    (site,) = network.connect_sites(1)
    monkeypatch.setattr("tests.client.simulation.RECEIPT_SECONDS", 1.0)
    for gateway in network.gateways:
        gateway.decision_seconds = 0.1
    send_steadily(site, 3, interval_seconds=0.15)
    gateway = site.get_gateways()[0]

    gateway.is_silent = gateway.is_machine_down = True
    site.submit_requests()

    assert_accepted_within(site, 0.055 + 0.102)


@pytest.mark.parametrize("seed", range(4))
def test_first_request_does_not_wait_for_a_silent_gateway(seed):
    network = Network("ab", seed)
    network.gateways[0].is_silent = True
    site = Site(network)

    site.submit_requests()

    assert_accepted_within(site, 0.1)


@pytest.mark.parametrize("delay_seconds", [0.001, 0.02])
@pytest.mark.parametrize("knows_receipts", [True, False])
def test_slow_decision_is_not_repeated(delay_seconds, knows_receipts):
    network = Network(delay_seconds=delay_seconds)
    for gateway in network.gateways:
        gateway.decision_seconds, gateway.knows_receipts = 0.18, knows_receipts
    (site,) = network.connect_sites(1)

    send_steadily(site, 5, interval_seconds=0.5)

    assert_accepted_within(site, 0.23)
    assert count_frames(network, SiteFrame.REQUESTS) == 10


def test_overloaded_gateways_get_no_further_handshake_or_copy():
    network = Network("ab")
    (site,) = network.connect_sites(1)
    for gateway in network.gateways:
        gateway.decision_seconds = 2.0

    site.submit_requests()

    assert_accepted_within(site, 2.1)
    assert count_frames(network, SiteFrame.HELLO) == 2
    assert count_frames(network, SiteFrame.REQUESTS) == 1


def test_stall_of_every_gateway_causes_no_handshake_and_one_round_of_copies(monkeypatch):
    network = Network("abc")
    sites = network.connect_sites(20)
    monkeypatch.setattr("tests.client.simulation.RECEIPT_SECONDS", 1.0)
    for gateway in network.gateways:
        gateway.decision_seconds = 0.7

    for _ in range(10):
        for site in sites:
            site.submit_requests()
        network.advance_time(0.06)

    assert count_frames(network, SiteFrame.HELLO) == 2 * len(sites)
    assert max(site.session.repeat_count for site in sites) <= 3


def test_site_with_two_silent_gateways_connects_to_the_third():
    network = Network("abc")
    (site,) = network.connect_sites(1)
    for gateway in site.get_gateways():
        gateway.is_silent = True

    site.submit_requests()

    assert_accepted_within(site, 2.3)


def test_repeats_are_limited_while_every_receipt_is_late(monkeypatch):
    network = Network("ab")
    (site,) = network.connect_sites(1)
    monkeypatch.setattr("tests.client.simulation.RECEIPT_SECONDS", 1.0)
    for gateway in network.gateways:
        gateway.decision_seconds = 0.1

    send_steadily(site, 30, interval_seconds=0.15)

    assert_accepted_within(site, 0.11)
    assert 10 < site.session.repeat_count <= 20


@pytest.mark.parametrize("retries_overload", [True, False])
@pytest.mark.parametrize("reason", [Reason.OVERLOADED, Reason.CLOCK_AHEAD])
def test_rejection_of_the_repeat_does_not_speak_for_the_first_copy(reason, retries_overload):
    network = Network("ab")
    (site,) = network.connect_sites(1, retries_overload=retries_overload)
    primary, standby = site.get_gateways()
    primary.is_silent, standby.outcome = True, (Status.REJECTED, reason)

    site.submit_requests(3)
    network.advance_time(6)

    assert list(site.statuses.values()) == [Status.UNKNOWN] * 3


def test_request_is_rejected_once_every_copy_is():
    network = Network()
    (site,) = network.connect_sites(1)
    for gateway in network.gateways:
        gateway.has_leader = False

    site.submit_requests()
    network.advance_time(6)

    assert list(site.statuses.values()) == [Status.REJECTED]
    assert site.session.repeat_count > 0


@pytest.mark.parametrize("hosts", ["ab", "abc"])
def test_rolling_restart_delays_and_repeats_no_request(hosts):
    network = Network(hosts)
    (site,) = network.connect_sites(1)

    for gateway in network.gateways * 3:
        gateway.send_goaway()
        send_steadily(site, 0.3)
        assert not gateway.connections
        gateway.is_listening = True

    assert_accepted_within(site, 0.043)
    assert count_frames(network, SiteFrame.REQUESTS) == len(site.statuses)


@pytest.mark.parametrize("refusing_indexes", [[0], [1], [0, 1]])
def test_token_is_refused_only_if_a_second_gateway_refuses_it(refusing_indexes):
    network = Network("ab")
    for index in refusing_indexes:
        network.gateways[index].refuses_tokens = True
    site = Site(network)

    site.submit_requests()
    network.advance_time(0.1)

    expected_status = Status.ACCEPTED if len(refusing_indexes) == 1 else Status.REJECTED
    assert list(site.statuses.values()) == [expected_status]


def test_standby_is_on_another_machine():
    for site in Network("aaab").connect_sites(20):
        assert {link.gateway.host for link in site.session.pool.links} == {"a", "b"}


@pytest.mark.parametrize("is_killed", [True, False])
def test_sites_of_a_failed_gateway_spread_over_the_others_and_return(is_killed):
    network = Network()
    sites = network.connect_sites(90)
    initial_gateways = [site.get_gateways() for site in sites]
    failed = network.gateways[0]

    failed.is_silent = True
    if is_killed:
        failed.kill()
    network.advance_time(0.9)
    assert count_frames(network, SiteFrame.HELLO) == 180
    network.advance_time(25)
    primary_counts = Counter(site.get_gateways()[0] for site in sites)
    assert min(primary_counts.values()) > 30
    assert not any(failed in site.get_gateways() for site in sites)

    failed.is_listening, failed.is_silent = True, False
    network.advance_time(50)
    assert [site.get_gateways() for site in sites] == initial_gateways
    assert sum(len(gateway.connections) for gateway in network.gateways) == 180


def test_sites_return_gradually_to_a_gateway_that_was_silent():
    network = Network("ab")
    gateway = network.gateways[0]
    sites = [site for site in network.connect_sites(100) if site.get_gateways()[0] is gateway]
    gateway.is_silent = True
    for site in sites:
        site.submit_requests()
    network.advance_time(2.5)

    gateway.is_silent = False
    returned_counts = [0]
    for _ in range(12):
        network.advance_time(1)
        returned_counts.append(sum(site.get_gateways()[0] is gateway for site in sites))

    assert returned_counts[1] == 0 and returned_counts[-1] == len(sites)
    assert all(after - before < len(sites) / 3 for before, after in pairwise(returned_counts))


def test_site_returns_only_to_a_gateway_with_a_leader_and_repeats_no_request():
    network = Network()
    (site,) = network.connect_sites(1)
    preferred = site.get_gateways()[0]
    preferred.kill()
    network.advance_time(1)

    preferred.is_listening, preferred.has_leader = True, False
    send_steadily(site, 80, 0.03)
    assert preferred.frame_counts[SiteFrame.HELLO] > 1
    assert preferred.frame_counts[SiteFrame.REQUESTS] == 0
    preferred.has_leader = True
    send_steadily(site, 80, 0.03)

    assert site.get_gateways()[0] is preferred
    assert_accepted_within(site, 0.043)
    assert count_frames(network, SiteFrame.REQUESTS) == len(site.statuses)


def test_idle_connection_costs_one_ping_in_over_5_s():
    network = Network()
    network.connect_sites(10)
    initial_count = count_frames(network, SiteFrame.PING)

    network.advance_time(100)

    assert count_frames(network, SiteFrame.PING) - initial_count < 20 * 100 / 5
    assert count_frames(network, SiteFrame.HELLO) == 20


@pytest.mark.parametrize("seed", range(60))
def test_each_request_ends_once_and_truthfully_under_random_faults(seed):
    network = Network(["a", "ab", "abc", "aabbc"][seed % 4], seed)
    generator = network.random
    site = Site(network, retries_overload=seed % 3 > 0)
    outcomes = [OVERLOADED, (Status.UNKNOWN, Reason.NONE), (Status.ACCEPTED, Reason.NONE)]

    for _ in range(100):
        site.submit_requests(generator.choice([1, 3]), generator.choice([0.0, 0.3, 2.0]))
        gateway = generator.choice(network.gateways)
        gateway.is_silent, gateway.has_leader = generator.random() < 0.3, generator.random() < 0.7
        gateway.outcome, gateway.is_listening = generator.choice(outcomes), True
        if generator.random() < 0.2:
            generator.choice([gateway.kill, gateway.send_goaway])()
        network.advance_time(generator.expovariate(5))
    for gateway in network.gateways:
        gateway.is_silent, gateway.has_leader, gateway.is_listening = False, True, True
    network.advance_time(140)

    assert site.statuses.keys() == site.send_times.keys()
    assert max(site.latencies.values()) < 2 + 0.8
    rejected = {tag for tag, status in site.statuses.items() if status == Status.REJECTED}
    assert not rejected & network.logged_ids
    expected_count = min(2, len(network.gateways))
    assert [link.is_healthy for link in site.session.pool.links] == [True] * expected_count
