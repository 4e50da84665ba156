"""Two regions are recovered while their old groups keep running behind a partition."""

import itertools

import pytest
from msgspec.structs import replace

from cerise.cluster.fencing import list_unfenced_regions
from cerise.config.alliance import Node, Role
from cerise.protocol.codes import Status
from tests.reservations.simulation.region_loss.audit import Audit
from tests.reservations.simulation.region_loss.deployment import DiskCopy
from tests.reservations.simulation.region_loss.scenario import RegionLossScenario
from tests.reservations.simulation.region_loss.workload import LIMIT_KW, SPARE_INTERVAL
from tests.reservations.support import CENTRAL, CHAIN, NORTH, SOUTH
from tests.support.known_bugs import KnownBugError, check_required_behavior

_INTERVAL = SPARE_INTERVAL + 3
_FAULTS = [
    "partition",
    "restart",
    pytest.param(
        "declaration",
        marks=pytest.mark.xfail(
            strict=True,
            raises=KnownBugError,
            reason="after a false --old-replicas-stopped, the old groups grant each other leases",
        ),
    ),
]


def _is_recovery_signed(deployment, old_groups, region):
    """Decide as the authority does. It reaches no old machine, unless that has been restarted."""
    nodes = tuple(
        Node(node.name, Role.REPLICA, index, node.slot, "", 0, 0, 0, 0, key_fingerprint="key")
        for index, group in enumerate(old_groups)
        for node in group.nodes
    )
    return not list_unfenced_regions(
        replace(deployment.manifest.alliance, nodes=nodes),
        region,
        lambda peer: deployment.get_cause(peer) == "",
        lambda node: old_groups[node.region_index].nodes[node.index].is_destroyed,
    )


def _replace_two_groups(fault, seed=0):
    """Return a run in which the authority has signed what it may, and north's old gateway.

    The old groups hear each other, unless `fault` is "partition". With "declaration", and with
    "partition", the administrator overrides the authority's check.
    """
    run = RegionLossScenario(seed, CHAIN)
    run.wait_until_serving()
    run.simulation.run_for(1.2)
    deployment, network = run.deployment, run.simulation.network
    old_groups, old_gateway = deployment.groups[:SOUTH], deployment.gateways[NORTH].pop()
    run.record_overlap(NORTH, CENTRAL)
    deployment.lose_group(old_groups[NORTH], keeps_running=True)
    deployment.lose_group(old_groups[CENTRAL], keeps_running=fault != "restart")
    is_declared = fault in ("declaration", "partition")
    if fault == "partition":
        network.partition(*(group.node_names for group in old_groups))
    for region in run.generator.sample([NORTH, CENTRAL], 2):
        if is_declared or _is_recovery_signed(deployment, old_groups, region):
            deployment.recover_region(region, DiskCopy(), unreachable_groups=old_groups)
            for gateway in deployment.gateways[region]:
                gateway.follow_group(deployment.groups[region])
        for old_group, group in itertools.product(old_groups, deployment.groups):
            if group not in old_groups:
                network.partition(old_group.node_names, group.node_names)
        run.simulation.run_for(run.generator.choice([0, 0.3, 2]))
    if fault is not None:
        run.wait_until_serving()
        Audit(run).confirm_lines()
    return run, old_gateway


def _send_request(run, gateway, shift):
    """Return the status of the response. It bypasses the record, which would raise by itself."""
    answers = []
    gateway.submit(shift, shift.request["kind"].item(), answers.append)
    run.simulation.run_until(lambda: answers)
    return answers[0] and answers[0].status


def _fill_line_twice(run, old_gateway):
    """Return the statuses from north's current gateway and from its old one."""
    return tuple(
        _send_request(run, gateway, run.sites.create_shift(NORTH, CENTRAL, LIMIT_KW, _INTERVAL))
        for gateway in (run.deployment.gateways[NORTH][0], old_gateway)
    )


@pytest.mark.parametrize("fault", _FAULTS)
def test_replaced_group_accepts_nothing_on_a_confirmed_line(fault, seed=0):
    new_status, old_status = _fill_line_twice(*_replace_two_groups(fault, seed))

    assert new_status == Status.ACCEPTED
    with check_required_behavior():
        assert old_status != Status.ACCEPTED
    assert old_status == Status.REJECTED


@pytest.mark.parametrize("fault", _FAULTS)
def test_replaced_group_does_not_refuse_an_accepted_id(fault, seed=0):
    run, old_gateway = _replace_two_groups(fault, seed)
    shift = run.sites.create_shift(NORTH, SOUTH, LIMIT_KW, _INTERVAL)
    assert _send_request(run, run.deployment.gateways[NORTH][0], shift) == Status.ACCEPTED

    old_status = _send_request(run, old_gateway, shift)

    with check_required_behavior():
        assert old_status != Status.REFUSED
    assert old_status == Status.REJECTED


@pytest.mark.parametrize("seed", range(3))
def test_no_new_group_decides_while_the_old_groups_hear_each_other(seed):
    run, old_gateway = _replace_two_groups(None, seed)
    run.simulation.run_for(3)

    (recovery,) = run.deployment.manifest.alliance.recoveries
    assert run.deployment.get_cause(recovery.region_index) == "rebuilding"
    assert _fill_line_twice(run, old_gateway).count(Status.ACCEPTED) == 1
