"""Real nodes whose wall clocks are set to wrong times."""

import itertools
import os
import time
from unittest import mock

import pytest

from cerise.bench.faults.hooks import STARTUP_DIRECTORY, Switch, map_switches
from cerise.client import Client, LimitChange
from cerise.cluster import local, recovery
from cerise.config.units import format_time
from cerise.errors import UnavailableError
from cerise.identity.credentials import load_default_token
from cerise.identity.principal import TokenRole
from cerise.raft.storage.clock_offset import CLOCK_OFFSET_NAME, read_clock_offset_ms
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.support.clusters import create_cluster, format_topology, run_cerise, wait_until
from tests.support.recovery import recover_region

REPLICAS = [f"north-replica-{index}" for index in range(3)]
DAY_SECONDS = 86_400


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    path = create_cluster(tmp_path_factory.mktemp("cluster"), format_topology(TWO_REGIONS)).path
    with (
        mock.patch.dict(os.environ, PYTHONPATH=str(STARTUP_DIRECTORY)),
        local.LocalCluster(path, may_fork=False) as running,
    ):
        running.start()
        yield running


def set_clocks(cluster, names, offset_seconds):
    for name in names:
        map_switches(cluster.get_node_directory(name).path)[Switch.CLOCK_OFFSET_SECONDS] = (
            offset_seconds
        )


def wait_for_action(cluster, clock_state):
    def get_action():
        status = cluster.get_node_status(REPLICAS[0])
        return status.get("has_leader") and status["clock"] == clock_state and status["action"]

    return wait_until(get_action)


def test_region_serves_with_two_replicas_and_its_gateway_far_ahead(cluster):
    with create_client(cluster.path) as client:
        shift = request_shift(client)
    set_clocks(cluster, REPLICAS[:2], 10 * DAY_SECONDS)
    set_clocks(cluster, ["north-gateway-0"], 4000 * DAY_SECONDS)
    assert "confirm-time" in wait_for_action(cluster, "provisional")
    metrics = cluster.fetch_admin_page(REPLICAS[0], "/metrics").decode()
    error_seconds = float(metrics.split("\ncerise_raft_clock_error_seconds ")[1].split()[0])
    assert error_seconds == pytest.approx(10 * DAY_SECONDS, abs=5)

    with create_client(cluster.path) as client:
        assert request_shift(client).status == "accepted"
        assert client.get_shift(shift.id, source="north").status == "accepted"
    set_clocks(cluster, [*REPLICAS, "north-gateway-0"], 0)


def test_isolated_region_needs_a_confirmation_only_after_a_reboot(tmp_path, monkeypatch):
    def restart_replicas():
        cluster.kill_node(*REPLICAS)
        for name in REPLICAS:
            cluster.start_node(name, wait=False)

    def is_synchronized():
        statuses = [cluster.get_node_status(name) for name in REPLICAS]
        return all(each.get("clock") == "synchronized" for each in statuses)

    def set_disks_full(is_full):
        for name in REPLICAS:
            map_switches(cluster.get_node_directory(name).path)[Switch.IS_DISK_FULL] = is_full

    monkeypatch.setenv("PYTHONPATH", str(STARTUP_DIRECTORY))
    path = create_cluster(tmp_path, format_topology(TWO_REGIONS)).path
    with local.LocalCluster(path, may_fork=False) as cluster:
        cluster.start()
        directories = [cluster.get_node_directory(name).raft_directory for name in REPLICAS]
        wait_until(lambda: all(map(read_clock_offset_ms, directories)))
        cluster.kill_node(*(name.replace("north", "south") for name in REPLICAS))
        restart_replicas()
        wait_until(is_synchronized)

        # A running replica could overwrite the file.
        cluster.kill_node(*REPLICAS)
        for directory in directories:
            content = f"{read_clock_offset_ms(directory)} previous-boot-id\n"
            (directory / CLOCK_OFFSET_NAME).write_text(content)
        for _ in range(2):
            restart_replicas()
            wait_for_action(cluster, "unknown")
            # Twice the time for which a restarted region waits for an objection.
            time.sleep(2.0)
            assert cluster.get_node_status(REPLICAS[0])["clock"] == "unknown"

        set_disks_full(True)
        run_cerise("node", "confirm-time", cluster.get_node_directory(REPLICAS[0]).path, "now")
        wait_until(is_synchronized)
        assert not any(map(read_clock_offset_ms, directories))
        set_disks_full(False)
        wait_until(lambda: all(map(read_clock_offset_ms, directories)))


def test_region_is_rebuilt_after_an_operator_confirmed_a_wrong_time(cluster, monkeypatch):
    monkeypatch.setattr(local, "_ACTION_TIMEOUT_SECONDS", 2.0)
    node_path = cluster.get_node_directory(REPLICAS[0]).path
    with create_client(cluster.path) as client:
        shift = request_shift(client)
    cluster.kill_node(*REPLICAS)
    set_clocks(cluster, REPLICAS, 10 * DAY_SECONDS)
    with pytest.raises(local.ActionRequiredError, match="confirm-time"):
        cluster.start()
    monkeypatch.undo()
    assert (
        "correct the clocks"
        in run_cerise("node", "confirm-time", node_path, "now", exit_code=2).stderr
    )
    wrong_seconds = time.time() + 10 * DAY_SECONDS
    result = run_cerise("node", "confirm-time", node_path, format_time(wrong_seconds), exit_code=2)
    assert "most reachable regions have clocks" in result.stderr
    south_names = [name.replace("north", "south") for name in REPLICAS]
    for name in south_names:
        cluster.pause_node(name)
    # Twice the lifetime of another region's clock reading.
    time.sleep(2.0)
    wrong_seconds = time.time() + 10 * DAY_SECONDS
    run_cerise("node", "confirm-time", node_path, format_time(wrong_seconds))
    for name in south_names:
        cluster.resume_node(name)
    wait_until(lambda: cluster.get_node_status(REPLICAS[0])["log_time_ms"] > 1000 * wrong_seconds)
    line_options = ("north-south", "--cluster", cluster.path, "--from", "north", "--timeout", "2s")
    result = run_cerise("line", "set-limit", *line_options, "--limit", "0MW", exit_code=4)
    assert "ahead of the caller's clock" in result.stderr
    # A client of 0.2.0 sends no time, so the gateway's is checked.
    token = load_default_token(cluster.path, cluster.alliance, TokenRole.CONTROL)
    with (
        mock.patch("cerise.protocol.changes.time", time_ns=lambda: 0),
        Client(cluster.alliance, token, timeout_seconds=2) as client,
        pytest.raises(UnavailableError, match="ahead of the caller's clock"),
    ):
        client.change_line("north-south", "north", LimitChange(limit_kw=0))
    set_clocks(cluster, REPLICAS, 0)
    assert "--discard-log" in wait_for_action(cluster, "ahead")
    assert not cluster.get_node_status(REPLICAS[0])["ready"]

    assert recover_region(cluster.path)["source_node"] is None
    with create_client(cluster.path) as client:
        assert client.get_shift(shift.id, source="north").status == "accepted"
        assert request_shift(client).status == "accepted"


def test_confirmation_follows_a_change_of_leader(tmp_path, monkeypatch):
    directory = create_cluster(tmp_path).get_node_directory(REPLICAS[0])
    call_member = mock.AsyncMock(side_effect=[*[UnavailableError("not the leader")] * 3, True])
    monkeypatch.setattr(recovery, "_call_member", call_member)
    monkeypatch.setattr(recovery, "time", mock.Mock(monotonic=itertools.count().__next__))

    recovery.confirm_group_time(directory, time.time())

    assert call_member.call_count == 4
    call_member.side_effect = UnavailableError("timeout")
    with pytest.raises(UnavailableError, match="north-replica-1: timeout"):
        recovery.confirm_group_time(directory, time.time())


def test_confirmation_reaches_the_successor_of_a_paused_leader(tmp_path, monkeypatch):
    async def call_member(_context, member, _call):
        if member.name == REPLICAS[2]:
            clock.monotonic.return_value += recovery._CALL_TIMEOUT_SECONDS
            raise UnavailableError("timeout")
        if member.name != REPLICAS[0] or clock.monotonic() == 0:
            raise UnavailableError("not the leader")
        confirmed_names.append(member.name)

    directory = create_cluster(tmp_path).get_node_directory(REPLICAS[0])
    clock, confirmed_names = mock.Mock(monotonic=mock.Mock(return_value=0)), []
    monkeypatch.setattr(recovery, "_call_member", call_member)
    monkeypatch.setattr(recovery, "time", clock)

    recovery.confirm_group_time(directory, time.time())

    assert confirmed_names == [REPLICAS[0]]
