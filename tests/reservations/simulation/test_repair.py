"""A corrupt sealed file is replaced with another replica's content, without a restart."""

from unittest.mock import patch

import pytest

from cerise.protocol.codes import Kind, Status
from cerise.reservations.store.file_set import FileChange
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from cerise.reservations.store.maintenance import Maintenance
from cerise.reservations.table.scanning import Selection
from tests.reservations.simulation.grid import START_INTERVAL, SimulatedGrid
from tests.reservations.simulation.test_vote_timeouts import stall_transit_region
from tests.reservations.support import NORTH, SOUTH, shrink_store
from tests.support.known_bugs import KnownBugError, check_required_behavior


def run_load(grid, request_count):
    for index in range(request_count):
        shifts = list(grid.history.shifts.values())
        if index % 3 == 2:
            grid.submit(grid.generator.choice(shifts), Kind.CANCEL)
        else:
            grid.request_shift(NORTH, SOUTH, 500_000 if index % 5 == 0 else 1)
        grid.simulation.run_for(0.03)


@pytest.mark.parametrize("is_footer", [False, True])
@pytest.mark.parametrize("category", ["accepted", "refused", "overlay", "totals"])
@shrink_store()
def test_leader_repairs_its_files_under_load(category, is_footer):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    run_load(grid, 50)
    # A footer is read at a start, whose replay must not need the file. The next test covers that.
    grid.simulation.run_for(2 * is_footer)
    leader = grid.groups[NORTH].get_leader()
    replica, storage = leader.application, leader.application.host.files
    files = replica.machine.store.file_set.list_files(category)
    for file in files:
        storage.flip_bit(file.name, (file.info.footer_page if is_footer else 1) * PAGE_SIZE)
    if is_footer:
        leader.crash()
        leader.start()
        replica = leader.application

    run_load(grid, 20)
    grid.simulation.run_until(lambda: not any(file.name in leader.files for file in files))

    assert files and leader.application is replica and leader.failure is None
    assert leader.raft.get_status().installed_snapshot_count == 0
    grid.check_final_state()


@shrink_store()
def test_replica_whose_replay_needs_a_damaged_file_exits_once_and_takes_a_snapshot():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    follower = next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)
    replica = follower.application
    grid.simulation.run_until(lambda: replica.machine.get_register("accepted_count"))
    replica._snapshotter.start_snapshot(replica.applied_index, 0)
    # A timed snapshot would cover the cancellation, which the replay must apply.
    replica._snapshotter.start_snapshot_if_due = lambda *_arguments: None
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.3)
    (file,) = replica.machine.store.file_set.list_files("accepted")
    replica.host.files.flip_bit(file.name, PAGE_SIZE)
    follower.is_corrupted = True

    follower.crash()
    follower.start()
    grid.simulation.run_for(3)

    assert file.name in str(follower.failure)
    grid.check_final_state()


@shrink_store()
def test_wiped_replica_recovers_although_each_other_has_a_damaged_file():
    grid = SimulatedGrid(1, snapshot_interval_seconds=0.4)
    run_load(grid, 50)
    grid.simulation.run_for(2)
    group = grid.groups[NORTH]
    leader = group.get_leader()
    follower, wiped = (node for node in group.nodes if node is not leader)
    for node, category in ((leader, "accepted"), (follower, "refused")):
        for file in node.application.machine.store.file_set.list_files(category):
            node.application.host.files.flip_bit(file.name, PAGE_SIZE)

    wiped.wipe_disk()
    wiped.start()
    grid.simulation.run_for(5)

    grid.check_final_state()
    assert {Status.ACCEPTED, Status.REFUSED} <= {
        x.last_status for x in grid.history.shifts.values()
    }


@pytest.mark.parametrize("first_page", ["first_page", "index_page"])
def test_another_damaged_page_on_each_replica_is_repaired(first_page):
    grid = SimulatedGrid(2, snapshot_interval_seconds=1000)
    # All lead times are long, so that the shifts share one file.
    start = START_INTERVAL + 40
    for index in range(1500):
        grid.request_shift(NORTH, SOUTH, 1, start_interval=start + index // 10)
        if index % 100 == 0:
            grid.simulation.run_for(0.02)
    grid.simulation.run_for(1)
    nodes, names = grid.groups[NORTH].nodes, []
    for index, node in enumerate(nodes):
        replica = node.application
        replica._snapshotter.start_snapshot(replica.applied_index, 0)
        grid.simulation.run_until(lambda each=replica: each.machine.store.file_set.files)
        (file,) = replica.machine.store.file_set.list_files("accepted")
        page_index = int(file.groups[-1][first_page]) + 2 * index * (first_page == "first_page")
        assert file.groups[-1]["zone_page"] - file.groups[-1]["first_page"] > 4
        replica.host.files.flip_bit(file.name, page_index * PAGE_SIZE)
        names.append(file.name)
    for node, name in zip(nodes, names, strict=True):
        node.application.host.files.corrupt_names.add(name)

    grid.simulation.run_until(lambda: not any(x in node.files for x in names for node in nodes))

    grid.check_final_state()


def corrupt_pages_of_one_window(page_offsets, category="accepted"):
    """Return a grid whose replicas in north have those corrupt pages, and their files' names."""
    grid = SimulatedGrid(2, snapshot_interval_seconds=1000)
    nodes, shifts, names = grid.groups[NORTH].nodes, [], []

    def seal_rows():
        for replica in (node.application for node in nodes):
            store, count = replica.machine.store, len(replica.machine.store.file_set.files)
            replica._snapshotter.start_snapshot(replica.applied_index, 0)
            grid.simulation.run_until(lambda x=store, y=count: len(x.file_set.files) > y)

    for index in range(1500):
        shifts.append(grid.request_shift(NORTH, SOUTH, 1, start_interval=START_INTERVAL + 40))
        if index % 100 == 0:
            grid.simulation.run_for(0.02)
    grid.simulation.run_for(1)
    seal_rows()
    # The cancellations of shifts as old as these go to an `overlay` file.
    grid.simulation.run_for(70 * (category == "overlay"))
    for shift in shifts[::10]:
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(1)
    if category == "overlay":
        seal_rows()
    for node, offsets in zip(nodes, page_offsets, strict=True):
        replica = node.application
        file = replica.machine.store.file_set.list_files(category)[-1]
        for offset in offsets:
            page_index = int(file.groups[-1]["first_page"]) + offset
            assert page_index < file.groups[-1]["zone_page"]
            replica.host.files.flip_bit(file.name, page_index * PAGE_SIZE)
        replica.host.files.corrupt_names.add(file.name)
        names.append(file.name)
    return grid, names


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="one peer must read the whole zone")
def test_corrupt_pages_are_repaired_if_each_shift_has_an_intact_copy():
    """Case `disjoint_corrupt_pages_are_never_repaired`."""
    grid, names = corrupt_pages_of_one_window(([0, 1], [1, 2], [2, 0]))
    nodes = grid.groups[NORTH].nodes

    grid.simulation.run_for(10)

    with check_required_behavior():
        assert not any(x in node.files for x in names for node in nodes)
    grid.check_final_state()


@pytest.mark.parametrize(
    ("category", "page_offsets"), [("accepted", ([0, 1], [1, 2], [1])), ("overlay", [[0]] * 3)]
)
def test_file_is_kept_while_no_replica_can_read_the_newest_copy_of_a_shift(category, page_offsets):
    grid, names = corrupt_pages_of_one_window(page_offsets, category)

    grid.simulation.run_for(3)

    assert all(x in node.files for x, node in zip(names, grid.groups[NORTH].nodes, strict=True))


@shrink_store()
def test_idle_replica_repairs_a_file_although_maintenance_follows_every_snapshot():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.1)
    run_load(grid, 20)
    grid.simulation.run_for(2)
    leader = grid.groups[NORTH].get_leader()
    storage = leader.application.host.files

    # Like the rewrite of an `open` file. Each change waits for the snapshot at the next entry.
    with patch.object(Maintenance, "run_once", return_value=[FileChange([], [])]):
        grid.simulation.run_for(1)
        file = leader.application.machine.store.file_set.list_files("accepted")[0]
        storage.flip_bit(file.name, PAGE_SIZE)
        storage.corrupt_names.add(file.name)
        grid.simulation.run_for(10)

    assert file.name not in leader.files
    grid.check_final_state()


@pytest.mark.parametrize("offset", [9, 100, PAGE_SIZE - 1])
@shrink_store()
def test_corrupt_header_page_is_found_and_repaired(offset):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2)
    leader = grid.groups[NORTH].get_leader()
    files = leader.application.machine.store.file_set.list_files("accepted", "totals")
    for file in files:
        leader.application.host.files.flip_bit(file.name, offset)

    grid.simulation.run_for(10)

    assert files and not any(file.name in leader.files for file in files)
    grid.check_final_state()


@pytest.mark.parametrize("page_indexes", [(1, 2, 3), (-1, 1, 2), (1, 1, 3)])
def test_different_corrupt_pages_of_totals_are_repaired(page_indexes):
    grid = SimulatedGrid(2, snapshot_interval_seconds=1000)
    for index in range(1500):
        power_kw, start = 1 + index % 97, START_INTERVAL + 40 + index // 3
        grid.request_shift(NORTH, SOUTH, power_kw, start, operator_index=index % 3)
        if index % 100 == 0:
            grid.simulation.run_for(0.02)
    grid.simulation.run_for(1)
    nodes, names = grid.groups[NORTH].nodes, []
    expected = read_totals(nodes[0])
    for node, page_index in zip(nodes, page_indexes, strict=True):
        replica = node.application
        replica._snapshotter.start_snapshot(replica.applied_index, 0)
        grid.simulation.run_until(lambda each=replica: each.machine.store.file_set.files)
        (file,) = replica.machine.store.file_set.list_files("totals")
        assert file.info.footer_page > max(page_indexes)
        replica.host.files.flip_bit(file.name, page_index % file.info.page_count * PAGE_SIZE)
        names.append(file.name)
    for node, name in zip(nodes, names, strict=True):
        node.application.host.files.corrupt_names.add(name)

    grid.simulation.run_until(lambda: not any(x in node.files for x in names for node in nodes))

    assert [read_totals(node) for node in nodes] == [expected] * 3


def read_totals(node):
    totals = node.application.machine.store.create_totals_view(Selection()).read_totals()
    return sorted(total.tobytes() for total in totals)


def corrupt_replayed_shift(grid, nodes):
    """Restart the region, after corrupting the page of `nodes` that their replay needs."""
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(0.3)
    for node in grid.groups[NORTH].nodes:
        node.application._snapshotter.start_snapshot(node.application.applied_index, 0)
    grid.simulation.run_for(0.3)
    grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.3)
    for node in nodes:
        # A timed snapshot would cover the cancellation, which the replay must apply.
        assert node.application.machine.store.file_set.list_files("overlay") == []
        (file,) = node.application.machine.store.file_set.list_files("accepted")
        node.application.host.files.flip_bit(file.name, PAGE_SIZE)
        node.is_corrupted = True
    for node in grid.groups[NORTH].nodes:
        node.crash(is_power_loss=True)
    for node in grid.groups[NORTH].nodes:
        node.start()


@pytest.mark.parametrize("seed", range(6))
def test_majority_whose_replay_needs_a_corrupt_page_keeps_its_log(seed):
    grid = SimulatedGrid(seed, snapshot_interval_seconds=1000)
    *corrupt, intact = grid.generator.sample(grid.groups[NORTH].nodes, 3)

    corrupt_replayed_shift(grid, corrupt)
    grid.simulation.run_until(lambda: all(node.failure for node in corrupt))
    grid.simulation.run_until(lambda: intact.raft.is_leader)
    shift = grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_until(lambda: shift.last_status == Status.ACCEPTED)
    # A replica that has repaired its snapshot meanwhile may have won a later election.
    leader = grid.groups[NORTH].get_leader().application
    leader._snapshotter.start_snapshot(leader.applied_index, 0)
    grid.simulation.run_for(2)

    assert [node.raft.get_status().installed_snapshot_count for node in corrupt] == [1, 1]
    for node in corrupt:
        names = {file.name for file in node.raft.snapshot_store.read_metadata().files}
        assert set(node.files) == {"raft-manifest", *names}
    grid.check_final_state()


def test_missing_file_is_replaced_by_a_snapshot():
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    grid.request_shift(NORTH, SOUTH, 1)
    grid.simulation.run_for(2)
    follower = next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)
    (file,) = follower.application.machine.store.file_set.list_files("accepted")
    follower.crash()
    del follower.files[file.name]

    follower.start()

    assert follower.raft.state.log.last_index > 0
    grid.simulation.run_until(lambda: follower.raft.get_status().installed_snapshot_count == 1)
    grid.check_final_state()


def test_region_resumes_if_the_replay_of_each_replica_needs_another_corrupt_page():
    grid = SimulatedGrid(0, snapshot_interval_seconds=1000)
    nodes, shifts = grid.groups[NORTH].nodes, []
    for _ in nodes:
        shifts.append(grid.request_shift(NORTH, SOUTH, 1))
        grid.simulation.run_for(0.2)
        for node in nodes:
            node.application._snapshotter.start_snapshot(node.application.applied_index, 0)
        grid.simulation.run_for(0.3)
    for shift in shifts:
        grid.submit(shift, Kind.CANCEL)
    grid.simulation.run_for(0.3)
    for index, node in enumerate(nodes):
        file = node.application.machine.store.file_set.list_files("accepted")[index]
        node.application.host.files.flip_bit(file.name, PAGE_SIZE)
        node.is_corrupted = True
        node.crash(is_power_loss=True)

    for node in nodes:
        node.start()
    grid.simulation.run_for(5)

    assert grid.groups[NORTH].get_leader() is not None, [node.failure for node in nodes]


@pytest.mark.parametrize("seed", range(1, 5))
@shrink_store()
def test_idle_region_keeps_a_leader_while_its_only_two_copies_are_repaired(seed):
    grid = SimulatedGrid(seed, snapshot_interval_seconds=0.4)
    run_load(grid, 50)
    grid.simulation.run_for(2)
    group = grid.groups[NORTH]
    leader = group.get_leader()
    follower, wiped = (node for node in group.nodes if node is not leader)
    for node, category in ((leader, "accepted"), (follower, "refused")):
        for file in node.application.machine.store.file_set.list_files(category):
            node.application.host.files.flip_bit(file.name, PAGE_SIZE)
    wiped.wipe_disk()
    wiped.start()
    leaderless_count = 0

    for _ in range(50):
        grid.simulation.run_for(0.1)
        leaderless_count += not any(node.raft.is_leader for node in group.nodes)

    # A handover may fall on a sample.
    assert leaderless_count <= 2
    assert wiped.application.applied_index > 0


def read_rows(node):
    pages = node.application.machine.store.create_view(Selection()).iterate_pages()
    return [row for rows in pages for row in rows[["id_low", "status", "reason"]].tolist()]


@pytest.mark.parametrize("is_footer", [False, True])
@shrink_store()
def test_repair_restores_the_refusals_that_are_stored_with_acceptances(is_footer):
    grid = SimulatedGrid(0, snapshot_interval_seconds=0.4)
    run_load(grid, 10)
    assert stall_transit_region(grid, 0.2).last_status == Status.REFUSED
    run_load(grid, 10)
    grid.simulation.run_for(2)
    node = next(node for node in grid.groups[NORTH].nodes if not node.raft.is_leader)
    expected_rows = read_rows(node)
    file_set = node.application.machine.store.file_set
    files = [*file_set.list_files("accepted"), *file_set.list_files("overlay")]
    assert any(file.info.zone.status_mask & 1 << Status.REFUSED for file in files)
    for file in files:
        page_index = file.info.footer_page if is_footer else 1
        node.application.host.files.flip_bit(file.name, page_index * PAGE_SIZE)

    node.crash()
    node.start()
    grid.simulation.run_until(lambda: not any(file.name in node.files for file in files))

    assert node.raft.get_status().installed_snapshot_count == 0
    assert read_rows(node) == expected_rows
