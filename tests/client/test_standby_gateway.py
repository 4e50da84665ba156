"""A session uses the gateway of a region's standby only while no other one works."""

import pytest
from msgspec.structs import replace

from cerise.protocol.codes import Status
from tests.client.simulation import Network


def create_network(hosts):
    network = Network(hosts)
    *gateways, standby = network.gateways
    standby.node = replace(standby.node, is_standby=True)
    return network, gateways, standby


@pytest.mark.parametrize("hosts", ["az", "abz", "abcdz"])
def test_standby_has_no_connection_while_another_gateway_works(hosts):
    network, gateways, standby = create_network(hosts)
    network.connect_sites(20)
    for gateway in gateways[1:]:
        gateway.kill()
    network.advance_time(30)

    assert not standby.connections and len(gateways[0].connections) == 20


@pytest.mark.parametrize("is_machine_down", [False, True])
@pytest.mark.parametrize("hosts", ["az", "abz", "abcdz"])
def test_sites_find_a_promoted_standby_within_seconds_and_return(hosts, is_machine_down):
    network, gateways, standby = create_network(hosts)
    sites = network.connect_sites(20)
    standby.has_leader = False
    for gateway in gateways:
        gateway.is_silent = gateway.is_machine_down = is_machine_down
        if not is_machine_down:
            gateway.kill()
    network.advance_time(100)

    standby.has_leader = True
    network.advance_time(3)
    for site in sites:
        site.submit_requests(timeout_seconds=0.2)
    network.advance_time(1)

    assert [list(site.statuses.values()) for site in sites] == [[Status.ACCEPTED]] * 20
    for gateway in gateways:
        gateway.is_listening, gateway.is_silent, gateway.is_machine_down = True, False, False
    network.advance_time(30)
    assert not standby.connections
