"""The rolling procedure of docs/upgrading.md, from the previous release and to the next."""

import asyncio
import shutil
import subprocess
import sys
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

from cerise.bench.faults.control_room import WINDOW_COUNT, locate_window
from cerise.bench.faults.report import check_record
from cerise.bench.faults.session import ClientSession, RunOptions
from cerise.bench.shifts.checkout import (
    create_cluster,
    precompile_checkout,
    run_python,
    use_checkout,
)
from cerise.client import Client, ShiftRequest
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import MANIFEST_FILE_NAME, Role, load_alliance, read_manifest
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.topology_file import parse_topology
from cerise.dashboard.nodes import NodeProber
from cerise.dashboard.state import StateReader
from cerise.identity.manifests import install_manifest
from cerise.identity.tokens import TokenRole
from tests.compatibility.next_version import (
    MAX_OPERATOR_PERCENT,
    NEXT_RELEASE,
    NEXT_VERSION,
    build_next_version,
)
from tests.compatibility.support import extract_release
from tests.faults.settings import SLOW_MACHINE_SETTINGS
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

LIMIT_MW = 400
PREVIOUS_RELEASE_COMMIT = "4b4f1c0f"
PREVIOUS_VERSION = MAX_CLUSTER_VERSION - 1
# The load books the next 20 hours, so only `book_whole_line` meets the next version's share.
SETTINGS = f"{SLOW_MACHINE_SETTINGS}[sharing]\nbeyond_hours = 24\n[training]\nenabled = false"
# `cerise member activate` up to its first message to a node.
SIGNING_SCRIPT = """
import pathlib, sys
from cerise.cluster.membership import activate_version
from cerise.config.layout import ClusterDirectory
activate_version(ClusterDirectory(pathlib.Path(sys.argv[1])))
"""


class RollingUpgrade:
    """The steps of an upgrade. The authority has its own directory, as in a real alliance."""

    def __init__(self, cluster, checkout, authority_path):
        self.cluster = cluster
        self.checkout = checkout
        self.authority_path = authority_path
        shutil.copytree(cluster.path, authority_path, ignore=shutil.ignore_patterns("nodes"))

    def list_names(self, machine_index):
        """Return the nodes of a machine: the replica and gateway of that index in each region."""
        return [node.name for node in self.cluster.list_nodes() if node.index == machine_index]

    def start_nodes(self, names, checkout):
        with use_checkout(checkout):
            for name in names:
                self.cluster.start_node(name, wait=False)
        self.cluster.wait_until_ready(names)
        for name in names:
            is_next = self.cluster.get_node_status(name)["version"] == NEXT_RELEASE
            assert is_next == (checkout is not None)

    def restart_machine(self, machine_index, checkout):
        for name in self.list_names(machine_index):
            self.cluster.stop_node(name)
        self.start_nodes(self.list_names(machine_index), checkout)

    def activate_version(self, exit_code):
        with use_checkout(self.checkout):
            command = ("member", "activate", "--cluster", self.authority_path)
            return run_cerise(*command, exit_code=exit_code)

    def list_behind_nodes(self):
        nodes = run_cerise_json("member", "list", "--cluster", self.authority_path)["nodes"]
        return {node["name"] for node in nodes if node["version_state"] == "behind"}

    def collect_values(self, key, roles=(Role.REPLICA,)):
        """Return the values of the /status field `key` among the running nodes."""
        return {each.details.get(key) for each in self.cluster.get_status(roles) if each.pid}

    def book_whole_line(self, source, destination, hour_count):
        """Return the power in MW that one operator is granted, `hour_count` hours ahead."""
        start = datetime.now(UTC) + timedelta(hours=hour_count)
        token = issue_test_token(self.cluster)
        with Client(self.cluster.path, token, timeout_seconds=60) as client:

            def request_shift():
                request = ShiftRequest(
                    source=source,
                    destination=destination,
                    power_kw=1000 * LIMIT_MW,
                    min_power_kw=1000,
                    start=start,
                    end=start + timedelta(minutes=5),
                )
                shift = client.request_shift(request)
                # After a restart, a region may refuse until it reaches the other.
                return shift.status == "accepted" and shift.power_kw // 1000

            return wait_until(request_shift)


def select_window_index():
    """Return a window whose load cannot limit `book_whole_line`, at any time of day."""
    # The earliest window can move 36 hours ahead when the current interval ends.
    indexes = sorted(range(WINDOW_COUNT), key=lambda index: locate_window(index).start)[1:]
    # The control room of window 0 sets quotas, which cover every interval.
    return next(index for index in indexes if index != 0)


def run_old_node(cluster, name):
    """Run node `name` with this release until it exits."""
    command = [sys.executable, "-m", "cerise", "node", "run", cluster.get_node_directory(name).path]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


async def read_dashboard_names(cluster):
    token = issue_test_token(cluster, TokenRole.VIEWER)
    reader = StateReader(cluster.path, token, NodeProber(cluster.alliance))
    try:
        return set((await reader.read_state()).behind_names)
    finally:
        await reader.close()


def roll_forward_and_back(upgrade):
    upgrade.restart_machine(0, upgrade.checkout)
    expected_names = {*upgrade.list_names(1), *upgrade.list_names(2)}
    assert upgrade.list_behind_nodes() == expected_names
    assert asyncio.run(read_dashboard_names(upgrade.cluster)) == expected_names
    upgrade.restart_machine(1, upgrade.checkout)
    message = upgrade.activate_version(exit_code=2).stderr
    assert "too old" in message and all(name in message for name in upgrade.list_names(2))
    for name in upgrade.list_names(2):
        upgrade.cluster.stop_node(name)
    message = upgrade.activate_version(exit_code=4).stderr
    assert "no answer" in message and all(name in message for name in upgrade.list_names(2))
    # Only the next release runs, so it writes every entry, frame and snapshot that follows.
    assert upgrade.book_whole_line("north", "south", 30) == LIMIT_MW
    upgrade.start_nodes(upgrade.list_names(2), None)
    upgrade.restart_machine(0, None)
    assert upgrade.book_whole_line("north", "south", 31) == LIMIT_MW
    for machine_index in (0, 2):
        upgrade.restart_machine(machine_index, upgrade.checkout)
    assert upgrade.list_behind_nodes() == set()
    assert upgrade.collect_values("log_version") == {NEXT_VERSION - 1}


def activate_with_crashes(upgrade):
    """The command dies when only north's leader has the manifest, and then that leader dies."""
    cluster = upgrade.cluster
    with use_checkout(upgrade.checkout):
        run_python(["-c", SIGNING_SCRIPT, upgrade.authority_path], "the activation failed")
    leader = cluster.wait_for_leader(0)
    manifest = read_manifest(upgrade.authority_path)
    install_manifest(cluster.get_node_directory(leader).path, manifest, "the test")
    wait_until(lambda: NEXT_VERSION in upgrade.collect_values("log_version"))
    cluster.kill_node(leader)

    wait_until(lambda: upgrade.collect_values("log_version") == {NEXT_VERSION})

    expected_mw = LIMIT_MW * MAX_OPERATOR_PERCENT // 100
    assert upgrade.book_whole_line("north", "south", 32) == expected_mw
    assert upgrade.book_whole_line("south", "north", 32) == expected_mw
    upgrade.activate_version(exit_code=0)
    assert upgrade.collect_values("active_version", None) == {NEXT_VERSION}
    result = run_old_node(cluster, leader)
    assert result.returncode == 2 and f"activated cluster version {NEXT_VERSION}" in result.stderr
    upgrade.start_nodes([leader], upgrade.checkout)


def test_next_version_rolls_in_and_back_and_is_activated_under_load(tmp_path):
    topology = format_topology(("north", "south"), gateway_count=2, settings=SETTINGS)
    window_index = select_window_index()
    with ExitStack() as stack:
        cluster = stack.enter_context(run_cluster(tmp_path / "grid", topology))
        build_next_version(tmp_path / "next")
        upgrade = RollingUpgrade(cluster, tmp_path / "next", tmp_path / "authority")
        old_manifest = read_manifest(cluster.path)
        options = RunOptions(rate=100, site_count=20, seed=0, window_index=window_index)
        session = ClientSession(stack, cluster.path, options)
        session.observations.has_unrecorded_faults = True

        roll_forward_and_back(upgrade)
        activate_with_crashes(upgrade)
        # These replicas restore a snapshot of the next version.
        upgrade.restart_machine(2, upgrade.checkout)

        report = check_record(session.finish_run(), should_check_times=False)
        assert report.violations == []
        for name in ("accepted_answers", "cancelled_answers", "limit_changes"):
            assert report.coverage[name] > 0, name
        # The replicas of each region agree, whichever release applied an entry on them.
        for key in ("accepted_count", "refused_count"):
            wait_until(
                lambda key=key: (
                    len({(s.region, s.details[key]) for s in cluster.get_status([Role.REPLICA])})
                    == len(cluster.alliance.topology.regions)
                )
            )

        # A machine that comes back with an old release and an old manifest learns why it must stop.
        gateway_path = cluster.get_node_directory("north-gateway-0").path
        cluster.stop_node("north-gateway-0")
        (gateway_path / MANIFEST_FILE_NAME).write_bytes(old_manifest)
        result = run_old_node(cluster, "north-gateway-0")
        assert result.returncode == 2 and "upgrade cerise" in result.stderr
        assert "node_ready" not in result.stderr
        assert load_alliance(gateway_path).active_version == NEXT_VERSION
        # So does the authority, which would otherwise sign a manifest without the new settings.
        result = run_cerise("member", "renew", "--cluster", upgrade.authority_path, exit_code=2)
        assert "upgrade cerise" in result.stderr


def test_previous_release_rolls_forward_and_back_and_is_activated_under_load(
    tmp_path, pytestconfig
):
    previous = extract_release(pytestconfig, PREVIOUS_RELEASE_COMMIT)
    topology = format_topology(("north", "south"), gateway_count=2, settings=SETTINGS)
    precompile_checkout(previous)
    create_cluster(tmp_path / "grid", parse_topology(topology), previous)
    window_index = select_window_index()
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "grid"))
        upgrade = RollingUpgrade(cluster, None, tmp_path / "authority")

        def start_nodes(names, checkout):
            with use_checkout(checkout):
                for name in names:
                    cluster.start_node(name, wait=False)
            cluster.wait_until_ready(names)
            versions = {max(cluster.get_node_status(name)["cluster_versions"]) for name in names}
            assert versions == {PREVIOUS_VERSION if checkout else MAX_CLUSTER_VERSION}

        def restart_machines(checkout):
            for names in map(upgrade.list_names, range(3)):
                for name in names:
                    cluster.stop_node(name)
                start_nodes(names, checkout)

        start_nodes([node.name for node in cluster.list_nodes()], previous)
        options = RunOptions(rate=100, site_count=20, seed=0, window_index=window_index)
        session = ClientSession(stack, cluster.path, options)
        session.observations.has_unrecorded_faults = True

        for hour_count, checkout in enumerate((None, previous, None), 30):
            restart_machines(checkout)
            assert upgrade.book_whole_line("north", "south", hour_count) == LIMIT_MW
            assert upgrade.collect_values("log_version") == {PREVIOUS_VERSION}
        upgrade.activate_version(exit_code=0)
        wait_until(lambda: upgrade.collect_values("log_version") == {MAX_CLUSTER_VERSION})
        restart_machines(None)

        report = check_record(session.finish_run(), should_check_times=False)
        assert report.violations == []
        for name in ("accepted_answers", "cancelled_answers", "limit_changes"):
            assert report.coverage[name] > 0, name
        assert not list(cluster.path.glob("nodes/*/data/raft/damaged"))
