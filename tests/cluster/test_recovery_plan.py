"""The plan of a recovery, with scripted answers of the replicas."""

from types import SimpleNamespace

import pytest

from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.recovery_plan import create_plan
from cerise.config.alliance import load_alliance
from cerise.config.topology_file import parse_topology
from cerise.reservations.node.log_copies import DiskReport
from tests.support.clusters import format_topology


@pytest.mark.parametrize(("has_elected", "expected_step"), [(False, "recover"), (True, "none")])
def test_group_that_elects_a_leader_while_its_disks_are_read_is_left_alone(
    tmp_path, has_elected, expected_step
):
    initialize_cluster(tmp_path / "grid", parse_topology(format_topology()))
    status = {"epoch": 0, "term": 1, "leader": False, "needs_recovery": False}

    def inspect_disk(_node, _call, _result_type):
        status["leader"] = has_elected
        return DiskReport([], [])

    access = SimpleNamespace(
        alliance=load_alliance(tmp_path / "grid"),
        fetch_statuses=lambda nodes: {node: dict(status) for node in nodes},
        call_replica=inspect_disk,
    )

    assert create_plan(access, 0, None, discard_log=False).step == expected_step
