"""A real region restarts replicas while another stays down."""

import asyncio
from unittest import mock

import pytest

from cerise.client import Client
from cerise.cluster.recovery import _call_member
from cerise.errors import AuthorizationError
from cerise.identity.tokens import TokenRole
from cerise.raft.driver.administrator_calls import Resume
from cerise.runtime.context import NodeContext
from tests.cluster.shifts import (
    TWO_REGIONS,
    create_client,
    request_shift,
    request_shift_after_outage,
)
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

pytestmark = pytest.mark.exclusive

REPLICAS = [f"north-replica-{index}" for index in range(3)]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(TWO_REGIONS, has_long_timeouts=False)
    with run_cluster(tmp_path_factory.mktemp("cluster"), topology) as running:
        yield running


@pytest.mark.parametrize("silence_seconds", [1, 8])
def test_second_replica_restarts_beside_a_silent_one(cluster, silence_seconds):
    leader = cluster.wait_for_leader(0)
    silent, follower = (name for name in REPLICAS if name != leader)
    with create_client(cluster.path) as client:
        cluster.pause_node(silent)
        shift = request_shift(client)
        with mock.patch("cerise.cluster.admin_client._TIMEOUT_SECONDS", silence_seconds):
            assert cluster.get_node_status(silent) == {}
        cluster.restart_node(leader)
        cluster.kill_node(follower)
        cluster.start_node(follower)

        assert request_shift_after_outage(client).status == "accepted"
        assert client.get_shift(shift.id, source="north").status == "accepted"
    cluster.resume_node(silent)
    cluster.wait_until_ready(REPLICAS)


def test_operator_resumes_region_after_power_loss(cluster):
    node_path = cluster.get_node_directory(REPLICAS[0]).path
    with create_client(cluster.path) as client:
        shift = request_shift(client)
        cluster.kill_node(*REPLICAS)
        cluster.start_node(REPLICAS[0], wait=False)
        wait_until(lambda: "has_leader" in cluster.get_node_status(REPLICAS[0]))
        assert "no majority" in run_cerise("node", "resume", node_path, exit_code=4).stderr

        cluster.start_node(REPLICAS[1], wait=False)
        action = wait_until(lambda: cluster.get_node_status(REPLICAS[0]).get("action"))
        assert "cerise node resume" in action
        with Client(cluster.path, issue_test_token(cluster, TokenRole.VIEWER)) as viewer:
            wait_until(
                lambda: getattr(viewer.get_health("north").replicas[0], "action", "") == action
            )
        assert b"cerise_raft_needs_resumption 1.0" in cluster.fetch_admin_page(
            REPLICAS[0], "/metrics"
        )
        assert run_cerise_json("node", "resume", node_path) == {"resumed": True}

        assert request_shift_after_outage(client).status == "accepted"
        assert client.get_shift(shift.id, source="north").status == "accepted"
        assert run_cerise_json("node", "resume", node_path) == {"resumed": False}
    cluster.start_node(REPLICAS[2])


def test_replica_of_another_region_cannot_resume_the_group(cluster):
    context = NodeContext(cluster.get_node_directory("south-replica-0"))
    with pytest.raises(AuthorizationError, match="not a member"):
        asyncio.run(_call_member(context, cluster.alliance.get_node(REPLICAS[0]), Resume()))
