"""A real region restarts as a whole while another region is down."""

import asyncio
import shutil

import pytest

from cerise.cluster.recovery import ConfirmLog, _call_member
from cerise.config.alliance import Role
from cerise.errors import AuthorizationError
from cerise.runtime.context import NodeContext
from tests.support.clusters import run_cerise, run_cerise_json, run_cluster, wait_until


def list_replicas(cluster, region_index):
    return [node.name for node in cluster.alliance.list_nodes(Role.REPLICA, region_index)]


def start_nodes(cluster, names):
    for name in names:
        cluster.start_node(name, wait=False)


def wait_for_cause(cluster, cause):
    """Return the status of north's leader once it has the rejection cause `cause`."""

    def get_status():
        status = cluster.get_node_status(cluster.wait_for_leader(0))
        return status.get("rejection_cause") == cause and status

    return wait_until(get_status, 120)


def request_shift(cluster, exit_code):
    operator = ("--cluster", cluster.path, "--operator", "op0", "--timeout", "3s")
    shift = ("--from", "north", "--to", "central", "--start", "+1h", "--duration", "5m")
    return run_cerise("shift", "request", *operator, *shift, "--power", "1MW", exit_code=exit_code)


def test_restarted_region_awaits_its_peers_or_an_administrator(tmp_path):
    with run_cluster(tmp_path / "grid") as cluster:
        north, south = list_replicas(cluster, 0), list_replicas(cluster, 2)
        directories = [cluster.get_node_directory(name) for name in north]
        cluster.kill_node(*north, *south)
        for directory in directories:
            shutil.copytree(directory.data_directory, tmp_path / directory.path.name)
        start_nodes(cluster, north)

        assert "cerise node resume" in wait_for_cause(cluster, "cold_start")["action"]
        leader = cluster.alliance.get_node(cluster.wait_for_leader(0))
        assert b"cerise_region_cold_start 1.0" in cluster.fetch_admin_page(leader.name, "/metrics")
        request_shift(cluster, exit_code=4)
        outsider = NodeContext(cluster.get_node_directory("central-replica-0"))
        with pytest.raises(AuthorizationError):
            asyncio.run(_call_member(outsider, leader, ConfirmLog()))

        assert run_cerise_json("node", "resume", directories[0].path) == {"resumed": True}
        request_shift(cluster, exit_code=0)
        assert run_cerise_json("node", "resume", directories[0].path) == {"resumed": False}

        cluster.stop()
        cluster.start()
        request_shift(cluster, exit_code=0)

        cluster.kill_node(*north)
        for directory in directories:
            shutil.rmtree(directory.data_directory)
            (tmp_path / directory.path.name).rename(directory.data_directory)
        start_nodes(cluster, north)
        wait_for_cause(cluster, "rolled_back")
        assert run_cerise_json("node", "resume", directories[0].path) == {"resumed": False}
        request_shift(cluster, exit_code=4)
