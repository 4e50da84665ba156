"""Exports and listings between the `member apply` that adds a region and that region's start."""

import shutil
import subprocess
import sys

import pytest

from cerise.client import Client
from cerise.client.unstarted_regions import have_never_started
from cerise.cluster.joining import create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import approve_requests
from cerise.cluster.publishing import publish_directory
from cerise.config.alliance import read_manifest
from cerise.config.layout import ClusterDirectory
from cerise.errors import UnavailableError
from cerise.protocol.codes import Status
from cerise.protocol.control import LineReport
from cerise.protocol.shifts import create_shift_id
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CHAIN, create_alliance
from tests.reservations.test_line_replication import add_regions
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.event_loop import run_in_loop
from tests.support.known_bugs import KnownBugError, check_required_behavior

# Nodes with these hosts get their keys only when they join.
EAST_HOSTS = """replica_hosts = ["127.0.0.31", "127.0.0.32", "127.0.0.33"]
gateway_hosts = ["127.0.0.31"]"""
TOPOLOGY = format_topology([*TWO_REGIONS, "east"]).replace(
    'name = "east"', f'name = "east"\n{EAST_HOSTS}'
)
ACKNOWLEDGEMENT = "line acknowledge --site 0 --reason test"
# Each command, the key of its list, and that list's length.
LISTINGS = [
    ("shift export --summary", "rows", 1),
    ("shift export", "rows", 1),
    ("shift export --line south-east", "rows", 0),
    ("sink export --start now", "rows", 0),
    ("shift list", "shifts", 1),
    ("line list", "lines", 3),
    ("sink list", "sinks", 0),
    ("events", "events", 1),
    (ACKNOWLEDGEMENT, "unavailable_regions", 0),
]


def join_and_start(grid, machines, names):
    directories = list(map(machines.get_node_directory, names))
    requests = [
        create_request(directory, read_manifest(grid.path), name, None)
        for directory, name in zip(directories, names, strict=True)
    ]
    approve_requests(ClusterDirectory(grid.path), requests, allow_replacement=False)
    for directory in directories:
        install_approval(directory, read_manifest(grid.path), "test")
    publish_directory(grid.path)
    shutil.copy(grid.path / "alliance.json", machines.path)
    machines.start()


def test_calls_to_all_regions_omit_a_region_only_until_it_has_joined(tmp_path):
    """Case `unjoined_region_blocks_settlement`."""
    with run_cluster(tmp_path / "grid", format_topology(TWO_REGIONS)) as grid:
        with create_client(grid.path) as client:
            assert request_shift(client).status == "accepted"
        (grid.path / "topology.toml").write_text(TOPOLOGY)
        run_cerise_json("member", "apply", "--cluster", grid.path)
        old_alliance, token = grid.alliance, issue_test_token(grid)
        names = [node.name for node in old_alliance.nodes if not node.key_fingerprint]
        assert len(names) == 4

        for command, key, expected_count in LISTINGS:
            result = run_cerise_json(*command.split(), "--cluster", grid.path, "--timeout", "30s")
            assert len(result[key]) == expected_count, command
        with Client(old_alliance, token, timeout_seconds=30) as client:
            assert client.get_shift(create_shift_id()).reason == "not_found"
        options = "--from", "east", "--cluster", grid.path, "--timeout", "1s"
        run_cerise_json("shift", "list", *options, exit_code=4)

        with LocalCluster(tmp_path / "machines") as machines:
            join_and_start(grid, machines, names)
            with create_client(grid.path) as client:
                wait_until(lambda: request_shift(client, "east", "south").status == "accepted")
            with Client(old_alliance, token, timeout_seconds=30) as client:
                assert {shift.source for shift in client.list_shifts().shifts} == {"east", "north"}


def test_calls_to_all_regions_omit_a_region_that_has_joined_only_until_its_start(tmp_path):
    with run_cluster(tmp_path / "grid", format_topology(TWO_REGIONS)) as grid:
        (grid.path / "topology.toml").write_text(format_topology([*TWO_REGIONS, "east"]))
        run_cerise_json("member", "apply", "--cluster", grid.path)
        assert grid.alliance.has_joined(2)

        def run_command(command):
            arguments = [*command.split(), "--cluster", grid.path, "--timeout", "2s"]
            command_line = [sys.executable, "-m", "cerise", *arguments]
            return subprocess.run(command_line, capture_output=True).returncode

        def resolve_unknown_shift(method):
            with Client(grid.alliance, issue_test_token(grid), timeout_seconds=1) as client:
                return method(client, create_shift_id())

        # A running region can time out too.
        wait_until(lambda: run_command("shift export --summary") == 0)
        wait_until(lambda: run_command("shift list") == 0)
        wait_until(lambda: run_command(ACKNOWLEDGEMENT) == 0)
        wait_until(lambda: resolve_unknown_shift(Client.get_shift).reason == "not_found")
        assert resolve_unknown_shift(Client.cancel_shift).status == "rejected"

        grid.start()
        with create_client(grid.path) as client:
            wait_until(lambda: request_shift(client, "east", "south").status == "accepted")
        grid.kill_node("east-gateway-0")
        assert run_command("shift export --summary") == run_command("shift list") == 4
        assert run_command(ACKNOWLEDGEMENT) == 4
        assert resolve_unknown_shift(Client.get_shift).reason != "not_found"


@pytest.mark.parametrize(
    ("heard_indexes_by_region", "expected"),
    [
        ({0: [1], 1: [0], 2: []}, True),
        ({0: [1], 1: [0]}, False),
        ({0: [1], 1: [0], 2: None}, False),
        ({0: [1], 1: [0, 3], 2: []}, False),
        ({1: [2], 2: [1]}, True),
        ({1: [0, 2], 2: [1]}, False),
        ({}, False),
    ],
)
@run_in_loop
async def test_last_of_four_regions_is_unstarted_only_if_no_shift_can_be_hidden(
    heard_indexes_by_region, expected
):
    async def read_report(index):
        if index not in heard_indexes_by_region:
            raise UnavailableError("no gateway responded")
        return LineReport(0, 0, [], heard_region_indexes=heard_indexes_by_region[index])

    alliance = create_alliance(lines=((0, 1), (1, 2), (2, 3)))

    assert await have_never_started(alliance, [3], read_report) == expected


def test_two_added_neighbors_can_have_a_shift_of_which_no_other_region_has_heard():
    """So their silence does not show that they have never started."""
    grid = ScriptedGrid(lines=CHAIN[:1])
    old_regions, (south, east) = grid.regions[:], add_regions(grid, 4)

    south.submit(request := grid.create_request(east.index, 1000))
    grid.exchange_messages(excluded=old_regions)

    assert south.get_status(request) == Status.ACCEPTED
    for region in old_regions:
        assert all(region.machine.streams.get_positions(x.index)[2] == 0 for x in (south, east))


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="they could run behind a partition")
@run_in_loop
async def test_two_neighbors_that_have_never_started_are_omitted():
    async def read_report(index):
        return LineReport(0, 0, [], heard_region_indexes=[1 - index])

    alliance = create_alliance(lines=((0, 1), (1, 2), (2, 3)))

    are_omitted = await have_never_started(alliance, [2, 3], read_report)

    with check_required_behavior():
        assert are_omitted
