"""A new interface or site share gets its stored shifts, while the region keeps deciding."""

import random
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.config.sharing import SharingSettings
from cerise.errors import UnavailableError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.capacity.site_usage import list_site_rows
from cerise.reservations.leader import recounts
from cerise.reservations.leader.curtailment_scheduler import CurtailmentScheduler
from cerise.reservations.node.line_service import prepare_change
from cerise.reservations.state import recounting, usage_corrections, usage_counts
from cerise.reservations.state.batch import LeaderCommand, create_configuration
from cerise.reservations.table.layout import RING_LENGTH, RING_MASK
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH, create_change, shrink_store
from tests.reservations.test_interfaces import (
    COUNTER,
    EXPORTS,
    IMPORTS,
    add_interfaces,
    create_grid,
)
from tests.reservations.test_sharing import FAR, book_maximum_kw


@pytest.fixture
def large_store(monkeypatch):
    """Every store is large, and a job reads one page of a few rows."""
    monkeypatch.setattr(recounts, "MAX_SMALL_ROW_COUNT", -1)
    monkeypatch.setattr(usage_counts, "_STEPS_PER_JOB", 1)
    monkeypatch.setattr(usage_corrections, "_ROWS_PER_CORRECTION", 4)
    with shrink_store():
        yield


def finish_recounts(grid):
    for region in grid.regions:
        for _ in range(200):
            region.run_bulk_work()
            if not usage_corrections.list_subjects(region.machine):
                break
        assert not usage_corrections.list_subjects(region.machine)


def change_topology(grid, **fields):
    topology = replace(grid.alliance.topology, **fields)
    grid.alliance = replace(grid.alliance, revision=grid.alliance.revision + 1, topology=topology)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))


@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_new_import_interface_counts_a_replaced_shift_and_its_replacement_once(is_acknowledged):
    """Case `new_interface_counts_replacement_twice`."""
    grid = create_grid()
    north, central, south = grid.regions
    replaced = grid.book_shift(central, south, 200_000)
    grid.book_shift(central, south, 180_000, replaces=replaced)

    add_interfaces(grid, IMPORTS)
    finish_recounts(grid)
    if is_acknowledged:
        central.submit(replaced, Kind.ACKNOWLEDGE_REVOCATION)
        grid.exchange_messages()

    assert south.get_reserved_kw(COUNTER) == (180_000 if is_acknowledged else 200_000)
    assert grid.decide(north, grid.create_request(SOUTH, 100_000))["status"] == Status.ACCEPTED


@pytest.mark.parametrize("destinations", [(CENTRAL, SOUTH), (SOUTH, CENTRAL)])
def test_recovery_pairs_shifts_that_leave_by_different_lines(destinations):
    """Case `recovery_counts_replacement_twice`."""
    grid = create_grid(replace(EXPORTS, weights=(1000, 1000)))
    north, (first, second) = grid.regions[NORTH], (grid.regions[each] for each in destinations)
    replaced = grid.book_shift(north, first, 200_000)
    grid.book_shift(north, second, 180_000, replaces=replaced)

    force_recovery(north, None)
    resend_records(grid)
    finish_recounts(grid)

    assert north.get_reserved_kw(COUNTER) == 200_000
    grid.decide(north, replaced, Kind.ACKNOWLEDGE_REVOCATION)
    assert north.get_reserved_kw(COUNTER) == 180_000


@shrink_store()
def test_entry_that_adds_an_interface_reads_no_shift_of_a_large_store():
    """Case `new_interface_stops_region`."""
    grid = create_grid()
    north, central, south = grid.regions
    shift_count = recounts.MAX_SMALL_ROW_COUNT + 1
    for start in range(0, shift_count, 2000):
        north.commit([grid.create_request(SOUTH, 2) for _ in range(shift_count)[start:][:2000]])
        grid.exchange_messages()
    finish_recounts(grid)

    with mock.patch.object(recounting, "add_counter_usage") as add_usage:
        add_interfaces(grid, EXPORTS, IMPORTS)

    add_usage.assert_not_called()
    assert north.get_reserved_kw(COUNTER) == 2 * shift_count
    grid.book_shift(north, central, 1)
    refusal = grid.decide(central, grid.create_request(SOUTH, 1))
    assert refusal[["reason", "validation_error"]].item() == (Reason.LINE_CLOSED, COUNTER - 1)
    leader = mock.Mock(**{"commands.list_unapplied_changes.return_value": []})
    with pytest.raises(UnavailableError, match="counting"):
        prepare_change(north.machine, leader, create_change(SetLimit, COUNTER, limit_kw=5))
    finish_recounts(grid)
    assert north.get_reserved_kw(COUNTER) == shift_count + 1
    assert south.get_reserved_kw(COUNTER - 1) == shift_count
    grid.book_shift(central, south, 1)


@pytest.mark.usefixtures("large_store")
def test_site_stays_within_a_new_share_during_the_count():
    grid = ScriptedGrid(limit_kw=100)
    _, central, south = grid.regions
    for site_key, power_kw in ((1, 15), (2, 3)):
        grid.book_shift(central, south, power_kw, start_interval=FAR, site_key=site_key)
    finish_recounts(grid)

    change_topology(grid, sharing=SharingSettings(site_percent=20))

    assert book_maximum_kw(grid, central, FAR, site_key=1) == 2
    finish_recounts(grid)
    assert [book_maximum_kw(grid, central, FAR, site_key=key) for key in (1, 2)] == [3, 17]


@pytest.mark.usefixtures("large_store")
def test_count_outlasts_the_deletion_of_its_files_and_a_turn_of_the_ring():
    grid = create_grid()
    north, central, _ = grid.regions
    for _ in range(200):
        grid.time_ms += 1
        grid.book_shift(north, central, 2)
    snapshot = north.take_snapshot()
    finish_recounts(grid)
    add_interfaces(grid, replace(EXPORTS, weights=(1500, 500)))
    north.run_bulk_work(1)
    assert north.get_reserved_kw(COUNTER) == 200 * 4

    for name in snapshot.file_names:
        north.files.delete_file(name)
    grid.time_ms += RING_LENGTH // 2 * INTERVAL_MS
    north.commit()
    finish_recounts(grid)

    assert not north.files.corrupt_names
    assert not usage_corrections.copy_usage(north.machine, COUNTER).values_kw.any()


@pytest.mark.usefixtures("large_store")
def test_count_takes_turns_with_a_curtailment():
    """Case `curtailment_keeps_new_interface_closed`."""
    grid = create_grid()
    finish_recounts(grid)
    add_interfaces(grid, EXPORTS)
    command = LeaderCommand(int(Kind.CURTAIL), NORTH, memoryview(b""))

    with mock.patch.object(CurtailmentScheduler, "take_command", return_value=command):
        finish_recounts(grid)


@pytest.mark.usefixtures("large_store")
def test_former_leader_keeps_no_descriptor_once_another_has_finished_the_count():
    """Case `former_leader_keeps_deleted_files`."""
    grid = create_grid()
    north, central, _ = grid.regions
    for _ in range(50):
        grid.book_shift(north, central, 1)
    north.take_snapshot()
    finish_recounts(grid)
    add_interfaces(grid, EXPORTS)
    counts = usage_counts.UsageCounts()

    def count_descriptors():
        directory = north.files.get_path("file").parent
        return sum(path.resolve().parent == directory for path in Path("/proc/self/fd").iterdir())

    counts.advance(north.machine, north, 0)
    finish_recounts(grid)
    assert count_descriptors() > 0
    counts.advance(north.machine, north, 0)
    assert count_descriptors() == 0


@pytest.mark.usefixtures("large_store")
@pytest.mark.parametrize("correction_count", range(4))
def test_new_leader_commits_the_rest_of_its_own_count(monkeypatch, correction_count):
    grid, site_keys = ScriptedGrid(), range(1, 15)
    _, central, south = grid.regions
    for site_key in site_keys:
        grid.book_shift(central, south, site_key, start_interval=FAR, site_key=site_key)
    finish_recounts(grid)
    change_topology(grid, sharing=SharingSettings(site_percent=50))
    machine, follower_counts = central.machine, usage_counts.UsageCounts()
    # The follower's corrections have other bounds than the leader's.
    with mock.patch.object(usage_corrections, "_ROWS_PER_CORRECTION", 3):
        while not follower_counts.commands:
            follower_counts.advance(machine, central, 0)
    with mock.patch.object(central, "commit", wraps=central.commit) as commit:
        while commit.call_count < correction_count:
            central.run_bulk_work(1)

    follower_counts.corrected_keys = machine.usage_counts.corrected_keys
    machine.usage_counts = follower_counts
    central.change_leader()
    monkeypatch.delattr(usage_counts, "_start_count")
    for _ in range(3):
        central.run_bulk_work(2)
        central.change_leader()
    central.run_bulk_work()

    assert not usage_corrections.list_subjects(machine)
    _, values_kw = list_site_rows(machine.lines.ledger)
    assert values_kw[:, FAR & RING_MASK].tolist() == list(site_keys)


def read_usage(region):
    """Return what the ledger has for the coming intervals, without the rows that are empty."""
    machine, usage = region.machine, {}
    for counter in machine.lines.list_counters():
        positions = machine.lines.current_interval + np.arange(100) & RING_MASK
        usage[counter] = usage_corrections.copy_usage(machine, counter)[1][:, positions].tolist()
    positions = machine.get_register("first_shared_interval") + np.arange(100) & RING_MASK
    keys, values_kw = list_site_rows(machine.lines.ledger)
    rows = zip(keys.tolist(), values_kw[:, positions].tolist(), strict=True)
    return usage, {key: row for key, row in rows if any(row)}


@pytest.mark.usefixtures("large_store")
@pytest.mark.parametrize("seed", range(8))
def test_count_beside_random_changes_equals_counting_from_the_start(seed):
    interfaces = [replace(each, limit_kw=10**9) for each in (EXPORTS, IMPORTS)]
    settings = {"interfaces": tuple(interfaces), "sharing": SharingSettings(site_percent=99)}
    expected_grid = create_grid(*interfaces, sharing=settings["sharing"])
    grid, generator = create_grid(), random.Random(seed)
    grids, requests, counts = (grid, expected_grid), [], Counter()

    def submit_request(source, request, kind=Kind.RESERVE):
        # Without the answer, the other regions' state may lag.
        for each in grids:
            each.regions[source].submit(request, kind)

    def book_shift(source, replaced=None):
        site_key = generator.randrange(9) if replaced is None else int(replaced["site_key"][0])
        request = grid.create_request(
            generator.choice([each for each in (NORTH, CENTRAL, SOUTH) if each != source]),
            generator.randint(1, 99),
            generator.choice([START_INTERVAL + 2, FAR]) + generator.randrange(20),
            site_key=site_key,
            replaces=replaced,
        )
        submit_request(source, request)
        requests.append((source, request))

    def end_shift():
        kind = generator.choice([Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION])
        submit_request(*generator.choice(requests), kind)

    def exchange_messages():
        for each in grids:
            each.exchange_messages()

    for _ in range(150):
        book_shift(generator.randrange(3))
        exchange_messages()
        if generator.random() < 0.5:
            book_shift(*generator.choice(requests))
        if generator.random() < 0.2:
            end_shift()
        if generator.random() < 0.1:
            generator.choice(grid.regions).take_snapshot()
    finish_recounts(grid)
    exchange_messages()
    change_topology(grid, **settings)

    while any(usage_corrections.list_subjects(each.machine) for each in grid.regions):
        region, choice = generator.choice(grid.regions), generator.random()
        counts["step"] += 1
        if choice < 0.15:
            end_shift()
        elif choice < 0.2 and not grid.regions[SOUTH].machine.lines.uncounted_counters:
            book_shift(*generator.choice(requests))
        elif choice < 0.3:
            exchange_messages()
        elif choice < 0.35:
            region.take_snapshot()
        elif choice < 0.36:
            region.restore_snapshot(region.take_snapshot())
        elif choice < 0.37:
            region.change_leader()
        elif choice < 0.38 and counts["interval"] < 5:
            counts["interval"] += 1
            for each in grids:
                each.time_ms += INTERVAL_MS
        else:
            region.run_bulk_work(1)
        exports_kw, expected_kw = (
            x.regions[NORTH].get_reserved_kw(COUNTER, FAR + 9) for x in grids
        )
        assert exports_kw >= expected_kw
    exchange_messages()
    for each in (*grid.regions, *expected_grid.regions):
        each.commit()

    assert counts["step"] > 50
    assert list(map(read_usage, grid.regions)) == list(map(read_usage, expected_grid.regions))
