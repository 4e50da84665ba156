"""A region whose disks were all rolled back halts once any peer's state contradicts its log."""

from functools import partial

import pytest
from msgspec.structs import astuple, replace

from cerise.config.alliance import Node, Role
from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.control import ListLines, ReadTotals, ScanShifts, SetLimit
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.node.metrics import describe_replica
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.state import snapshotter
from cerise.reservations.state.snapshots import Image, create_image
from tests.reservations.simulation.clients import Gateway
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.nodes import SimulatedReplica
from tests.reservations.support import (
    CENTRAL,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
    create_alliance,
    create_change,
    create_new_change,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.fixture(params=range(3))
def grid(request):
    return SimulatedGrid(request.param, lines=TRIANGLE)


def partition_north(grid, *peers):
    grid.simulation.network.heal()
    for peer in peers:
        names = [[node.name for node in grid.groups[each].nodes] for each in (NORTH, peer)]
        grid.simulation.network.partition(*names)


def set_limit(grid, direction, limit_kw, expected_status="applied"):
    change = create_new_change(grid.get_time_ms(), SetLimit, direction, limit_kw=limit_kw)
    results = []
    handle_call(grid.groups[NORTH].get_leader().application, change, results.append)
    grid.simulation.run_until(lambda: results)
    assert results[0].status == expected_status
    grid.simulation.run_for(0.1)


def copy_disks(grid):
    return [node.copy_disk() for node in grid.groups[NORTH].nodes]


def roll_back_north(grid, disks):
    """Restore `disks`, and reset the checks that assume that no committed entry is lost."""
    group = grid.groups[NORTH]
    for node, disk in zip(group.nodes, disks, strict=True):
        node.restore_old_disk(disk)
    group.checker.check_leader = group.checker.check_entry = lambda *_: None
    grid.check_agreement = lambda _: None
    # A frame of the lost term that is still in flight would undo the reset below.
    grid.simulation.run_for(4 * grid.simulation.network.local_latency_seconds)
    for gateway in grid.gateways[NORTH]:
        # A real gateway accepts a lower term once its leader has disconnected.
        gateway._leadership = (-1, -1)
    for node in group.nodes:
        node.start()
    grid.simulation.run_for(2)


def record_exports_before_rollback(grid):
    """The recovery must restore these exports, which north no longer has when it begins."""
    grid._settlement.record_exports(grid.list_newest_machines(), NORTH)
    grid._settlement.record_exports = lambda *_: ()


def check_exports(grid):
    grid._settlement.check_exports(grid.list_newest_machines())


def request_shift_with_id_ahead(grid, offset_ms):
    shift = grid.create_shift(NORTH, SOUTH, 300_000)
    shift.request["id_high"] += offset_ms << 16
    grid.submit(shift)
    grid.simulation.run_for(1)
    return shift


def check_lost_limit_is_not_exceeded(grid):
    grid.simulation.network.heal()
    grid.simulation.run_for(1)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)
    # The lost log may have admitted this ID, but none beyond its admission window.
    assert shift.last_status == Status.REJECTED
    assert shift.statuses <= {Status.REJECTED}
    later = request_shift_with_id_ahead(grid, 59_500)
    status = Status.REJECTED if grid.alliance.active_version >= 7 else Status.REFUSED
    assert (later.last_status, later.last_reason) == (status, Reason.REGION_UNREACHABLE)

    survivor = grid.groups[NORTH].get_leader()
    grid.force_recovery(NORTH, survivor, survivor.copy_disk())
    grid.simulation.run_for(1)
    south = grid.groups[SOUTH].get_leader()
    if south.application.machine.recovery.unverifiable_mask:
        # It has restarted, and north can no longer confirm its log.
        south.call_later(0, south.application.leader.cold_start.confirm_log)
    grid.control_room.confirm_lines(NORTH)
    grid.simulation.run_for(4)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(1)
    assert shift.statuses == {Status.ACCEPTED}
    check_exports(grid)


@pytest.mark.parametrize("change_count", [1, 2])
def test_rollback_that_only_a_hash_reveals_halts_the_region(grid, change_count):
    disks = copy_disks(grid)
    partition_north(grid, SOUTH)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    partition_north(grid, CENTRAL)
    roll_back_north(grid, disks)

    # North's stream to central regains the position that central has.
    expected_status = "applied" if grid.alliance.active_version == 5 else "pending"
    for _ in range(change_count):
        set_limit(grid, NORTH_TO_CENTRAL, 400_000, expected_status)

    check_lost_limit_is_not_exceeded(grid)


def test_rollback_that_only_a_term_reveals_halts_the_region(grid):
    disks = copy_disks(grid)
    for _ in range(5):
        grid.groups[NORTH].get_leader().restart()
        grid.simulation.run_for(1)
    partition_north(grid, CENTRAL, SOUTH)
    set_limit(grid, NORTH_TO_SOUTH, 100_000, "pending")
    # South forgets north's term, and so does not ignore its leader.
    for node in grid.groups[SOUTH].nodes:
        node.restart()
    roll_back_north(grid, disks)

    check_lost_limit_is_not_exceeded(grid)


def test_deposed_leader_that_hears_of_a_later_term_halts_nothing(grid):
    group = grid.groups[NORTH]
    for _ in range(6):
        grid.simulation.run_until(group.is_healthy)
        leader = group.get_leader()
        leader.pause()
        followers = [node.name for node in group.nodes if node is not leader]
        grid.simulation.network.partition([leader.name], followers)
        grid.simulation.run_until(lambda: sum(x.raft.is_leader for x in group.nodes) == 2)
        grid.simulation.run_for(0.6)
        # While the successor is silent, the peers send their frames to every replica.
        successor = next(x for x in group.nodes if x is not leader and x.raft.is_leader)
        successor.pause()
        grid.simulation.run_for(0.1)
        leader.resume()
        grid.simulation.run_for(0.02)
        grid.simulation.network.heal()
        grid.simulation.run_for(0.5)
        successor.resume()
        grid.simulation.run_for(0.5)

    assert not grid.get_machine(NORTH).streams.halted_regions


@pytest.mark.parametrize("active_version", [5, 6])
@pytest.mark.parametrize("seed", range(3))
def test_region_that_knows_of_its_rollback_serves_no_old_state(seed, active_version):
    grid = SimulatedGrid(seed, lines=TRIANGLE, active_version=active_version)
    disks = copy_disks(grid)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)
    record_exports_before_rollback(grid)
    roll_back_north(grid, disks)
    leader, results = grid.groups[NORTH].get_leader(), []

    grid.submit(shift)
    change = create_change(SetLimit, NORTH_TO_SOUTH, limit_kw=100_000)
    for call in (change, ListLines(), ScanShifts(), ReadTotals()):
        handle_call(leader.application, call, results.append)
    grid.simulation.run_for(1)

    assert list(map(type, results)) == [UnavailableError] * 4
    assert shift.last_status == Status.REJECTED
    assert "region recover region0" in describe_replica(leader.application)["action"]
    assert "action" not in describe_replica(grid.groups[SOUTH].get_leader().application)
    grid.force_recovery(NORTH, leader, leader.copy_disk())
    grid.simulation.run_for(5)
    assert shift.last_status == Status.ACCEPTED
    check_exports(grid)


def test_rolled_back_region_refuses_no_accepted_id_that_is_ahead(grid):
    disks = copy_disks(grid)
    shift = request_shift_with_id_ahead(grid, 55_000)
    assert shift.statuses == {Status.ACCEPTED}
    roll_back_north(grid, disks)

    for _ in range(2):
        grid.submit(shift)
        grid.simulation.run_for(1)
        assert shift.last_status == Status.REJECTED
        grid.groups[NORTH].get_leader().restart()
        grid.simulation.run_for(1)


@pytest.mark.parametrize("active_version", [5, 6])
@pytest.mark.parametrize("is_detected_late", [False, True])
def test_revocations_are_incomplete_from_a_rollback_until_the_rebuild_ends(
    monkeypatch, active_version, is_detected_late
):
    def record_frame(host, gateway_index, kind, payload):
        is_marker = kind in (FrameKind.REVOCATIONS, FrameKind.RESET_REVOCATIONS) and not payload
        if host._region == NORTH and is_marker:
            is_complete_by_gateway[gateway_index] = kind == FrameKind.REVOCATIONS
            marker_kinds.add(kind)
        send_frame(host, gateway_index, kind, payload)

    def check_gateways(*, is_complete):
        grid.simulation.run_for(3)
        assert set(is_complete_by_gateway.values()) == {is_complete}

    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=active_version)
    host_type = type(grid.groups[NORTH].get_leader().application.host)
    send_frame, is_complete_by_gateway = host_type.send_to_gateway, {}
    marker_kinds = set()
    monkeypatch.setattr(host_type, "send_to_gateway", record_frame)
    disks = copy_disks(grid)
    grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)
    record_exports_before_rollback(grid)
    if is_detected_late:
        partition_north(grid, CENTRAL, SOUTH)
    roll_back_north(grid, disks)
    grid.simulation.network.heal()
    check_gateways(is_complete=False)

    grid.groups[NORTH].get_leader().restart()
    check_gateways(is_complete=False)

    partition_north(grid, SOUTH)
    survivor = grid.groups[NORTH].get_leader()
    marker_kinds.clear()
    grid.force_recovery(NORTH, survivor, survivor.copy_disk())
    check_gateways(is_complete=False)
    assert marker_kinds == {FrameKind.RESET_REVOCATIONS}

    grid.simulation.network.heal()
    check_gateways(is_complete=True)
    check_exports(grid)


def upgrade_with_rollback(grid, disks, version=6):
    """Stop every node, activate `version`, and start north from `disks`."""
    others = [node for each in (CENTRAL, SOUTH) for node in grid.groups[each].nodes]
    revision = grid.alliance.revision + 1
    grid.alliance = replace(grid.alliance, active_version=version, revision=revision)
    for node in others:
        node.restart()
    roll_back_north(grid, disks)


def recover_north(grid):
    """Recover north from its leader's disk, and resume the regions that await that."""
    survivor = grid.groups[NORTH].get_leader()
    grid.force_recovery(NORTH, survivor, survivor.copy_disk())
    resume_peers(grid)


def resume_peers(grid):
    grid.simulation.run_for(3)
    for region in (CENTRAL, SOUTH):
        leader = grid.groups[region].get_leader()
        if leader.application.machine.recovery.unverifiable_mask:
            leader.call_later(0, leader.application.leader.cold_start.confirm_log)
    grid.simulation.run_for(4)


@pytest.mark.parametrize("unreachable_peers", [(), (CENTRAL,), (SOUTH,), (CENTRAL, SOUTH)])
@pytest.mark.parametrize("uninformed_peers", [(), (CENTRAL,)])
def test_rollback_before_version_6_leaves_lines_unconfirmed(uninformed_peers, unreachable_peers):
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    disks = copy_disks(grid)
    partition_north(grid, *uninformed_peers)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    partition_north(grid, *unreachable_peers)
    upgrade_with_rollback(grid, disks)
    assert grid.get_machine(NORTH).entry_version == 6

    partition_north(grid, CENTRAL, SOUTH)
    grid.simulation.call_later(0.1, grid.simulation.network.heal)
    recover_north(grid)
    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)

    assert (shift.last_status, shift.last_reason) == (Status.REFUSED, Reason.LINE_UNCONFIRMED)
    assert grid.get_machine(NORTH).configuration.revision == grid.alliance.revision
    grid.control_room.confirm_lines(NORTH)
    grid.simulation.run_for(2)
    shift = grid.request_shift(NORTH, SOUTH, 100_000)
    grid.simulation.run_for(1)
    assert shift.statuses == {Status.ACCEPTED}


def test_rollback_under_version_6_needs_no_confirmation():
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=6)
    grid.simulation.run_for(1)
    disks = copy_disks(grid)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    roll_back_north(grid, disks)

    recover_north(grid)

    lines = grid.get_machine(NORTH).lines
    assert not lines.is_unconfirmed(NORTH_TO_SOUTH)
    assert lines.find_limit_kw(NORTH_TO_SOUTH, grid.get_current_interval() + 2) == 100_000


def test_recovery_without_the_limits_of_an_unjoined_region_needs_no_confirmation():
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    disks = copy_disks(grid)
    partition_north(grid, SOUTH)
    keyless_replica = Node("south-replica-0", Role.REPLICA, SOUTH, 0, "", 0, 0, 0, 0)
    grid.alliance = replace(grid.alliance, nodes=(*grid.alliance.nodes, keyless_replica))
    upgrade_with_rollback(grid, disks)
    assert set(grid.get_machine(NORTH).line_replication.copies) == {CENTRAL}

    grid.simulation.call_later(1, grid.simulation.network.heal)
    recover_north(grid)

    machine = grid.get_machine(NORTH)
    assert machine.streams.get_own_epoch() > 0
    assert not machine.lines.is_unconfirmed(NORTH_TO_SOUTH)


def install_alliance(grid, alliance, regions):
    grid.alliance = alliance
    for node in (node for region in regions for node in grid.groups[region].nodes):
        node.application.update_alliance(alliance)


def add_south(grid, is_reachable=True):
    """Add a third region to a grid of north and central."""
    topology, revision = create_alliance(CHAIN), grid.alliance.revision + 1
    alliance = replace(topology, revision=revision, active_version=grid.alliance.active_version)
    create_replica = partial(SimulatedReplica, grid, SOUTH)
    grid.groups.append(grid.simulation.add_group("region2", 3, create_replica))
    grid.gateways.append([Gateway(grid, SOUTH, index) for index in range(2)])
    if not is_reachable:
        partition_north(grid, SOUTH)
    install_alliance(grid, alliance, (NORTH, CENTRAL))
    grid.simulation.run_for(3)


def take_snapshots(grid):
    for node in grid.groups[NORTH].nodes:
        node.application._snapshotter.start_snapshot(node.application.applied_index, 0)
    grid.simulation.run_for(1)


def omit_version_5_region_count(monkeypatch):
    """Write snapshots that decode like those of release 0.5.0."""

    def create_old_image(machine):
        return Image(*astuple(create_image(machine))[:-1])

    monkeypatch.setattr(snapshotter, "create_image", create_old_image)


def accept_shift_in_doubt(grid):
    """Return a shift that north has accepted, although central has only its hold."""
    leader = grid.groups[NORTH].get_leader()
    shift = grid.request_shift(NORTH, CENTRAL, 1000)
    grid.simulation.run_until(lambda: len(grid.get_machine(CENTRAL).store.live_rows) > 0)
    leader.application.host.send_to_peer = lambda *_: None
    grid.simulation.run_until(lambda: shift.last_status == Status.ACCEPTED)
    assert grid.get_machine(CENTRAL).store.live_rows["status"].tolist() == [Status.PENDING]
    return shift


def check_acceptance(grid, shift):
    grid.submit(shift, Kind.LOOKUP)
    grid.simulation.run_until(lambda: not any(x.unanswered for x in grid.gateways[NORTH]))
    assert shift.statuses == {Status.ACCEPTED}


def check_recovery_was_exact(grid, shift):
    check_acceptance(grid, shift)
    assert not grid.get_machine(NORTH).lines.is_unconfirmed(NORTH_TO_CENTRAL)
    check_exports(grid)


@pytest.mark.parametrize(("first_version", "active_version"), [(7, 7), (6, 6), (5, 7)])
def test_rollback_before_an_added_region_keeps_acceptances(first_version, active_version):
    grid = SimulatedGrid(0, lines=CHAIN[:1], active_version=first_version)
    alliance = replace(grid.alliance, revision=2, active_version=active_version)
    install_alliance(grid, alliance, (NORTH, CENTRAL))
    grid.simulation.run_for(2)
    disks = copy_disks(grid)
    add_south(grid)
    shift = accept_shift_in_doubt(grid)
    record_exports_before_rollback(grid)
    roll_back_north(grid, disks)
    # The recovery then starts from a snapshot that knows south, and lacks its limits.
    take_snapshots(grid)
    roll_back_north(grid, copy_disks(grid))

    recover_north(grid)

    check_recovery_was_exact(grid, shift)


@pytest.mark.parametrize("has_old_manifest", [False, True])
def test_lost_version_5_limit_that_only_an_added_region_saw_is_unconfirmed(has_old_manifest):
    grid = SimulatedGrid(0, lines=CHAIN[:1], active_version=5)
    disks, old_alliance = copy_disks(grid), grid.alliance
    partition_north(grid, CENTRAL)
    add_south(grid)
    set_limit(grid, NORTH_TO_CENTRAL, 100_000)
    alliance = replace(grid.alliance, revision=grid.alliance.revision + 1, active_version=6)
    for node in grid.groups[NORTH].nodes:
        node.crash()
    grid.simulation.run_for(0.1)
    install_alliance(grid, alliance, (CENTRAL, SOUTH))
    partition_north(grid, SOUTH)
    # With its old manifest, a leader of release 0.5.0 takes version 6 from central's frames.
    grid.alliance = old_alliance if has_old_manifest else alliance
    roll_back_north(grid, disks)
    assert grid.get_machine(NORTH).lines.is_replicated
    grid.alliance = alliance

    grid.simulation.call_later(0.1, grid.simulation.network.heal)
    recover_north(grid)
    shift = grid.request_shift(NORTH, CENTRAL, 300_000)
    grid.simulation.run_for(1)

    assert (shift.last_status, shift.last_reason) == (Status.REFUSED, Reason.LINE_UNCONFIRMED)


@pytest.mark.parametrize("origin", ["version_7", "release_0.5.0", "version_5"])
def test_recovery_before_a_joined_region_was_heard_keeps_acceptances(monkeypatch, origin):
    """Case `survivor_recovery_revokes_acceptance`."""
    version = {"version_7": 7, "release_0.5.0": 6, "version_5": 5}[origin]
    grid = SimulatedGrid(0, lines=CHAIN[:1], active_version=version)
    add_south(grid, is_reachable=False)
    if origin == "release_0.5.0":
        omit_version_5_region_count(monkeypatch)
        take_snapshots(grid)
    elif origin == "version_5":
        upgrade_with_rollback(grid, copy_disks(grid))
        leader = grid.groups[NORTH].get_leader()
        leader.call_later(0, leader.application.leader.cold_start.confirm_log)
        grid.simulation.run_for(1)
    survivor = next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)
    disk = survivor.copy_disk()
    shift = accept_shift_in_doubt(grid)

    grid.force_recovery(NORTH, survivor, disk)
    grid.simulation.network.heal()
    resume_peers(grid)

    check_recovery_was_exact(grid, shift)


def test_second_loss_in_a_rebuild_from_a_version_5_backup_keeps_acceptances():
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    survivor = grid.groups[NORTH].nodes[0]
    disk = survivor.copy_disk()
    install_alliance(grid, replace(grid.alliance, revision=2, active_version=7), range(3))
    grid.simulation.run_for(2)
    shift = accept_shift_in_doubt(grid)
    partition_north(grid, SOUTH)
    grid.force_recovery(NORTH, survivor, disk)
    grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).get_register("rebuilding_mask") != 0

    grid.simulation.call_later(1, grid.simulation.network.heal)
    recover_north(grid)

    check_recovery_was_exact(grid, shift)


def test_rollback_before_version_6_is_found_in_a_snapshot_of_release_0_5_0(monkeypatch):
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    disks = copy_disks(grid)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    upgrade_with_rollback(grid, disks)
    omit_version_5_region_count(monkeypatch)
    take_snapshots(grid)

    recover_north(grid)

    assert grid.get_machine(NORTH).lines.is_unconfirmed(NORTH_TO_SOUTH)


@pytest.mark.parametrize("is_upgraded_before", [False, True])
def test_version_5_copy_under_version_7_keeps_acceptances_and_exceeds_no_limit(is_upgraded_before):
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    disks = copy_disks(grid)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    if is_upgraded_before:
        upgrade_with_rollback(grid, copy_disks(grid), 7)
    shift = accept_shift_in_doubt(grid)
    record_exports_before_rollback(grid)
    upgrade_with_rollback(grid, disks, 7)

    recover_north(grid)

    # As in any recovery, a hold of version 5 does not show how its shift was decided.
    if is_upgraded_before:
        check_acceptance(grid, shift)
    excess = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)
    assert (excess.last_status, excess.last_reason) == (Status.REFUSED, Reason.LINE_UNCONFIRMED)
    for region in (CENTRAL, SOUTH):
        assert grid.get_machine(region).line_replication.copies[NORTH].unconfirmed_epoch > 0


def resume_after_rollback(grid, version):
    """Lose a limit of version 5, and confirm north's old log while it hears no peer."""
    disks = copy_disks(grid)
    set_limit(grid, NORTH_TO_SOUTH, 100_000)
    partition_north(grid, CENTRAL, SOUTH)
    upgrade_with_rollback(grid, disks, version)
    leader = grid.groups[NORTH].get_leader()
    leader.call_later(0, leader.application.leader.cold_start.confirm_log)
    grid.simulation.run_for(1)
    assert grid.get_machine(NORTH).recovery.phase == Phase.SERVING


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize(("resume_version", "recovery_version"), [(6, 6), (6, 7), (7, 7)])
def test_resumed_version_5_copy_that_halts_is_unconfirmed(
    resume_version, recovery_version, has_snapshot
):
    """Case `resumed_rollback_raises_limit`."""
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    resume_after_rollback(grid, resume_version)
    if has_snapshot:
        take_snapshots(grid)
    grid.simulation.network.heal()
    grid.simulation.run_for(3)
    assert grid.get_machine(NORTH).recovery.phase == Phase.HALTED
    alliance = replace(grid.alliance, revision=3, active_version=recovery_version)
    install_alliance(grid, alliance, range(3))

    recover_north(grid)

    shift = grid.request_shift(NORTH, SOUTH, 300_000)
    grid.simulation.run_for(1)
    assert (shift.last_status, shift.last_reason) == (Status.REFUSED, Reason.LINE_UNCONFIRMED)


_NO_UNCONFIRM_COMMAND = pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="Version 6 trusts a resumed log until it halts"
)


@pytest.mark.parametrize("version", [pytest.param(6, marks=_NO_UNCONFIRM_COMMAND), 7])
def test_resumed_version_5_copy_that_no_peer_has_contradicted_is_unconfirmed(version):
    grid = SimulatedGrid(0, lines=TRIANGLE, active_version=5)
    resume_after_rollback(grid, version)

    grid.simulation.call_later(1, grid.simulation.network.heal)
    recover_north(grid)

    assert grid.get_machine(NORTH).streams.get_own_epoch() > 0
    with check_required_behavior():
        assert grid.get_machine(NORTH).lines.is_unconfirmed(NORTH_TO_SOUTH)


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize("version", [6, 7])
def test_recovery_of_an_intact_resumed_log_keeps_acceptances(version, has_snapshot):
    grid = SimulatedGrid(0, lines=CHAIN[:1], active_version=5)
    add_south(grid, is_reachable=False)
    upgrade_with_rollback(grid, copy_disks(grid), version)
    leader = grid.groups[NORTH].get_leader()
    leader.call_later(0, leader.application.leader.cold_start.confirm_log)
    grid.simulation.run_for(1)
    if has_snapshot:
        take_snapshots(grid)
    survivor = next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)
    disk = survivor.copy_disk()
    shift = accept_shift_in_doubt(grid)

    grid.force_recovery(NORTH, survivor, disk)
    grid.simulation.network.heal()
    resume_peers(grid)

    check_acceptance(grid, shift)
    check_exports(grid)
