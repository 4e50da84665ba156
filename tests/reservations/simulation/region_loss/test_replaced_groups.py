"""Two regions are recovered while their old groups keep running behind a partition."""

import itertools

import pytest

from cerise.protocol.codes import Status
from tests.reservations.simulation.region_loss.audit import Audit
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.scenario import RegionLossScenario
from tests.reservations.simulation.region_loss.workload import LIMIT_KW, SPARE_INTERVAL
from tests.reservations.support import CENTRAL, CHAIN, NORTH, SOUTH

_INTERVAL = SPARE_INTERVAL + 3
_CONNECTIONS = [
    False,
    pytest.param(
        True,
        marks=pytest.mark.xfail(
            strict=True,
            raises=pytest.fail.Exception,
            reason="two replaced groups that hear each other grant each other leases and votes",
        ),
    ),
]


def _replace_two_groups(are_old_groups_connected):
    """Return a run whose lines are confirmed, and a gateway of north's old group."""
    run = RegionLossScenario(0, CHAIN)
    run.wait_until_serving()
    run.simulation.run_for(1.2)
    deployment, network = run.deployment, run.simulation.network
    old_groups, old_gateway = deployment.groups[:SOUTH], deployment.gateways[NORTH].pop()
    run.record_overlap(NORTH, CENTRAL)
    for region in NORTH, CENTRAL:
        deployment.lose_group(old_groups[region], keeps_running=True)
        deployment.recover_region(region, DiskCopy())
        for gateway in deployment.gateways[region]:
            gateway.follow_group(deployment.groups[region])
    for old_group, group in itertools.product(old_groups, deployment.groups):
        network.partition(old_group.node_names, group.node_names)
    if not are_old_groups_connected:
        network.partition(*(group.node_names for group in old_groups))
    run.wait_until_serving()
    Audit(run).confirm_lines()
    return run, old_gateway


def _send_request(run, gateway, shift):
    """Return the status of the response. It bypasses the record, which would raise by itself."""
    answers = []
    gateway.submit(shift, shift.request["kind"].item(), answers.append)
    run.simulation.run_until(lambda: answers)
    return answers[0].status


def _check_old_group(run, old_gateway, shift, forbidden_status):
    status = _send_request(run, old_gateway, shift)
    if status == forbidden_status:
        pytest.fail(f"the replaced group answered {status.name}")
    assert status == Status.REJECTED


@pytest.mark.parametrize("are_old_groups_connected", _CONNECTIONS)
def test_replaced_group_accepts_nothing_on_a_confirmed_line(are_old_groups_connected):
    run, old_gateway = _replace_two_groups(are_old_groups_connected)
    first, second = (run.sites.create_shift(NORTH, CENTRAL, LIMIT_KW, _INTERVAL) for _ in range(2))
    assert _send_request(run, run.deployment.gateways[NORTH][0], first) == Status.ACCEPTED

    _check_old_group(run, old_gateway, second, Status.ACCEPTED)


@pytest.mark.parametrize("are_old_groups_connected", _CONNECTIONS)
def test_replaced_group_does_not_refuse_an_accepted_id(are_old_groups_connected):
    run, old_gateway = _replace_two_groups(are_old_groups_connected)
    shift = run.sites.create_shift(NORTH, SOUTH, LIMIT_KW, _INTERVAL)
    assert _send_request(run, run.deployment.gateways[NORTH][0], shift) == Status.ACCEPTED

    _check_old_group(run, old_gateway, shift, Status.REFUSED)
