"""When `LocalCluster.wait_until_ready` concludes that a node needs an administrator."""

from unittest import mock

import pytest

from cerise.cluster import local
from tests.support.clusters import create_cluster

ACTION = {"action": "confirm the clocks"}


def wait_for_statuses(path, *polls):
    """Each of `polls` is the time at which a status arrives, and that status."""
    cluster, clock, remaining = create_cluster(path), mock.Mock(), iter(polls)
    clock.monotonic.return_value = 0

    def get_node_status(_name):
        clock.monotonic.return_value, status = next(remaining)
        return status

    with (
        mock.patch.object(local, "time", clock),
        mock.patch.object(cluster, "get_node_status", get_node_status),
        mock.patch.object(cluster, "get_pid", return_value=1),
        mock.patch.object(cluster, "_have_raft_members_loaded", return_value=True),
    ):
        cluster.wait_until_ready(["north-replica-0"])
    return list(remaining)


def test_stall_before_an_action_does_not_count_toward_its_timeout(tmp_path):
    assert (
        wait_for_statuses(tmp_path, (1, {}), (20, ACTION), (34, ACTION), (35, {"ready": 1})) == []
    )


def test_lasting_action_ends_the_wait(tmp_path):
    with pytest.raises(local.ActionRequiredError, match="confirm the clocks"):
        wait_for_statuses(tmp_path, (20, ACTION), (36, ACTION))


def test_timeout_beside_an_action_leaves_the_nodes_running_for_its_command(tmp_path):
    late_seconds = local.START_TIMEOUT_SECONDS + 1
    with pytest.raises(local.ActionRequiredError):
        wait_for_statuses(tmp_path, (late_seconds, ACTION), (late_seconds, ACTION))
