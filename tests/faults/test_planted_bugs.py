"""The checker finds bugs that are planted in real processes.

Each test waits for the state in which its bugs show. Files in `tmp_path` switch a bug on, or report
that it was reached.
"""

import asyncio
import math
import os
import random
import time
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import pytest

from cerise.bench.faults import actions, run, session
from cerise.bench.faults.control_room import ControlRoom
from cerise.bench.faults.hooks import Switch
from cerise.bench.faults.injector import FaultInjector
from cerise.bench.faults.report import check_record
from cerise.config.alliance import Role
from tests.cluster.shifts import TWO_REGIONS, create_client, request_shift
from tests.support.clusters import format_topology, wait_until

SETTINGS = "[training]\nenabled = false\n[reservations]\nsnapshot_interval_seconds = 1"


class Scenario:
    """What a test controls in place of the random schedule of faults."""

    def __init__(self, cluster, fault_actions, observations):
        self.cluster, self.actions, self.observations = cluster, fault_actions, observations
        self.session = fault_actions._session

    def inject_fault(self, kind):
        FaultInjector(self.cluster, self.actions, self.observations).inject_faults((kind,), 1, 0, 3)

    def wait_for_acceptances(self, shift_count):
        """Return once north has accepted `shift_count` more shifts."""

        def count_acceptances():
            return self.cluster.get_node_status("north-replica-0")["accepted_count"]

        expected_count = count_acceptances() + shift_count
        wait_until(lambda: count_acceptances() >= expected_count)

    def drain_load(self):
        """End the load, and return once the sites have received every decision."""
        assert self.session.load.wait_for_responses("drain", time.monotonic() + 120)


@pytest.fixture
def find_violations(tmp_path, monkeypatch):
    def check_run(bug_directory_name, region_names, run_scenario, **options):
        topology_path = tmp_path / "topology.toml"
        topology_path.write_text(format_topology(region_names, settings=SETTINGS))
        paths = [str(Path(__file__).with_name(bug_directory_name)), os.environ.get("PYTHONPATH")]
        monkeypatch.setenv("PYTHONPATH", os.pathsep.join(filter(None, paths)))
        monkeypatch.setenv("MARKER_DIRECTORY", str(tmp_path))

        def create_injector(*arguments):
            return mock.Mock(inject_faults=lambda *_: run_scenario(Scenario(*arguments)))

        monkeypatch.setattr(run, "FaultInjector", create_injector)
        run_options = session.RunOptions(rate=300, site_count=33, seed=3, **options)
        record = run.run_local_faults(run_options, topology_path, 0, 0)
        return check_record(record, should_check_times=False).violations

    return check_run


@contextmanager
def create_marker(path):
    path.touch()
    yield
    path.unlink()


def test_expired_booking_and_inflated_totals_are_found_without_flexible_requests(
    find_violations, tmp_path
):
    def run_scenario(scenario):
        wait_until((tmp_path / "lookup-expired").exists)
        scenario.inject_fault("wipe-disk")

    violations = find_violations(
        "planted_answer_bugs", TWO_REGIONS, run_scenario, is_flexible=False
    )

    checks = {each.check for each in violations}
    assert {"one_decision", "refusal_booked", "settlement_total"} <= checks


def test_lost_writes_and_inflated_limits_are_found(find_violations, tmp_path, monkeypatch):
    # The lost writes may halt the stream between the regions, so the run may never settle.
    monkeypatch.setattr(session, "SETTLE_TIMEOUT_SECONDS", 3.0)

    def run_scenario(scenario):
        # Most shifts have up to 8 kW, so they exceed this limit but fit into the inflated one.
        control_room = scenario.session.control_room
        update = control_room._create_cleared_update(0, limit_kw=2)
        scenario.session.run_call(control_room._apply_as_owner(update, poll_count=1000))
        (tmp_path / "drop-writes").touch()
        scenario.wait_for_acceptances(300)
        scenario.drain_load()
        scenario.inject_fault("kill-all")

    violations = find_violations("planted_bugs", TWO_REGIONS, run_scenario)

    checks = {each.check for each in violations}
    assert {"not_on_majority", "acceptance_lost", "limit_change_lost", "limit_exceeded"} <= checks


@pytest.mark.parametrize("is_control_run", [False, True], ids=["planted", "control"])
def test_wrong_attestations_late_repairs_and_a_stopped_majority_are_found(
    find_violations, tmp_path, monkeypatch, is_control_run
):
    """Correct servers pass the same steps under the same timeout."""
    if is_control_run:
        (tmp_path / "control-run").touch()
    monkeypatch.setattr(actions, "RECOVERY_TIMEOUT_SECONDS", 20.0)
    attest_revocations = ControlRoom._attest_revocations

    def attest_first_line(scenario):
        """Attest north-central, which must not release central-south of north's shifts."""

        async def attest_between_barriers(control_room, direction):
            (operator_index,) = scenario.observations.events_by_operator
            marker_path = tmp_path / f"delayed-stop-{operator_index}-0"
            await asyncio.to_thread(wait_until, marker_path.exists)
            await attest_revocations(control_room, direction)
            # Streams are ordered, so central has the attestation's messages once it has voted.
            with create_client(scenario.cluster.path) as client:
                assert (await asyncio.to_thread(request_shift, client)).status == "accepted"

        monkeypatch.setattr(ControlRoom, "_attest_revocations", attest_between_barriers)
        with scenario.actions.curtail_all_lines(mock.Mock(sample=lambda *_: [0])):
            pass

    def run_scenario(scenario):
        scenario.wait_for_acceptances(300)
        scenario.drain_load()
        attest_first_line(scenario)
        # Acknowledgements would read the page that is about to be corrupted.
        scenario.session.load.wait_for_settled_lines(None, math.inf)

        group = scenario.cluster.alliance.list_nodes(Role.REPLICA, 0)
        directory = scenario.cluster.get_node_directory(group[0].name).raft_directory / "files"
        wait_until(lambda: list(directory.glob("accepted-*")))
        with (
            create_marker(tmp_path / "delay-repairs"),
            scenario.actions.corrupt_pages(group[:1], random.Random(0)),
        ):
            pass

        with (
            create_marker(tmp_path / "stall"),
            scenario.actions.pause_beside_faulty_disks(group, Switch.IS_DISK_HUNG),
        ):
            pass

    # Without replacements and other changes of limits, only the curtailment revokes shifts.
    violations = find_violations(
        "planted_recovery_bugs",
        ("north", "central", "south"),
        run_scenario,
        is_flexible=False,
        limit_gap_seconds=1e6,
    )

    if is_control_run:
        assert violations == []
        return
    assert {"released_early", "attestation_lost"} <= {each.check for each in violations}
    failures = " ".join(each.detail for each in violations if each.check == "no_recovery")
    assert "were not repaired" in failures
    assert "no commit without" in failures
