"""One seeded run: requests, cancellations and curtailment under random faults, then the checks."""

from collections import Counter
from itertools import compress
from operator import attrgetter, ne
from unittest.mock import patch

from cerise.config.sharing import SharingSettings
from cerise.protocol.codes import Kind
from cerise.reservations.state import streams
from cerise.reservations.store import table_pool
from cerise.reservations.store.kernels.pages import PAGE_SIZE
from tests.reservations.exports import read_attestations
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.support import CHAIN, TRIANGLE, shrink_store
from tests.simulation.faults import RandomFaults

_LIMIT_KW = 1000
_SHARING = SharingSettings(site_percent=90, beyond_hours=0.1)
_FAULT_SECONDS = 1.5
# Long enough for requests both before and after the control room confirms the lines.
_RECOVERY_SECONDS = 3.0


def _request_flexible_shift(grid):
    """Request a shift with random options. Half of them replace one, mostly one that is running."""
    generator, shifts = grid.generator, list(grid.history.shifts.values())
    bases = [shift for shift in shifts if shift.is_running][-4:] + shifts[-1:]
    base = generator.choice(bases) if bases and generator.random() < 0.5 else None
    source = base.source if base else generator.randrange(len(grid.groups))
    others = [region for region in range(len(grid.groups)) if region != source]
    destination, *alternatives = generator.sample(others, generator.choice([1, 1, 2]))
    shift = grid.create_shift(
        source,
        destination,
        generator.choice([200, 600, 1000]),
        grid.get_current_interval() + generator.randrange(2),
        generator.randint(1, 3),
        alternatives=alternatives,
        min_power_kw=generator.choice([0, 1, 150]),
        max_delay_intervals=generator.choice([0, 0, 1, 3]),
        replaces=base and base.request,
    )
    shift.base = base
    grid.submit(shift)


def generate_requests(grid, end_seconds, is_flexible):
    generator, simulation = grid.generator, grid.simulation
    if simulation.now > end_seconds:
        return
    shifts = list(grid.history.shifts.values())
    draw = generator.random()
    if is_flexible and draw < 0.45:
        _request_flexible_shift(grid)
    elif draw < 0.55 or not shifts:
        source, destination = generator.sample(range(len(grid.groups)), 2)
        start_interval = grid.get_current_interval() + generator.randrange(2)
        shift = grid.create_shift(
            source,
            destination,
            generator.choice([20, 200, 600]),
            start_interval,
            generator.randint(1, 3),
        )
        # Sometimes the cancellation overtakes its request.
        simulation.call_later(generator.choice([0, 0, 0, 0.05]), grid.submit, shift)
    elif draw < 0.75:
        grid.submit(generator.choice(shifts[-generator.choice([2, 100]) :]), Kind.CANCEL)
    elif draw < 0.93:
        grid.submit(
            generator.choice(shifts[-generator.choice([2, 100]) :]),
            generator.choice([Kind.RESERVE, Kind.LOOKUP]),
        )
    elif not grid.control_room.calls:
        direction = generator.randrange(grid.alliance.topology.direction_count)
        grid.control_room.set_limit(direction, generator.choice([0, 300, _LIMIT_KW]))
    simulation.call_later(
        generator.expovariate(100), generate_requests, grid, end_seconds, is_flexible
    )


def _run_with_forced_recovery(grid):
    """Roll one region back to an old disk, in the middle of the traffic and with no other fault."""
    generator, simulation = grid.generator, grid.simulation
    region = generator.randrange(len(grid.groups))
    survivor = generator.choice(grid.groups[region].nodes)
    simulation.run_for(generator.uniform(0, 0.5))
    old_disk = survivor.copy_disk()
    simulation.run_for(generator.uniform(0, 0.5))
    grid.force_recovery(region, survivor, old_disk)
    grid.history.excuse_lost_responses(region)
    simulation.run_for(generator.uniform(0, 1.5))
    grid.control_room.confirm_lines(region)
    return Counter(forced_recovery=1)


def _recover_another_region(grid, first_disks):
    """Roll a second region back to its start, so that it depends on the first one's rebuild."""
    region = grid.generator.choice(
        [
            machine.region
            for machine in grid.list_newest_machines()
            if machine.streams.get_own_epoch() == 0
        ]
    )
    grid.force_recovery(region, grid.groups[region].nodes[0], first_disks[region])
    grid.history.excuse_lost_responses(region)
    grid.control_room.confirm_lines(region)
    grid.check_final_state()
    return Counter(second_recovery=1)


def _corruption_page(grid, counts):
    """Flip a bit in a sealed file of a running replica, whose group has no other corruption."""
    node = grid.generator.choice(grid.simulation.nodes)
    if not node.is_running or any(x.is_corrupted or x.has_lost_data for x in node.group.nodes):
        return
    if files := node.application.machine.store.file_set.files:
        file = grid.generator.choice(files)
        offset = grid.generator.randrange(PAGE_SIZE, file.info.page_count * PAGE_SIZE)
        node.application.host.files.flip_bit(file.name, offset)
        node.is_corrupted = True
        counts["corrupt_page"] += 1


def _run_with_faults(grid):
    faults = RandomFaults(grid.simulation, mean_gap_seconds=grid.generator.choice([0.04, 0.15]))
    for _ in range(grid.generator.randrange(3)):
        grid.simulation.call_later(
            grid.generator.uniform(0.4, _FAULT_SECONDS), _corruption_page, grid, faults.counts
        )
    faults.run(_FAULT_SECONDS)
    faults.heal()
    return faults.counts


def run_random_scenario(seed, is_flexible=False, has_attestations=False, **options):
    """Raise AssertionError on a violation, and otherwise return counts of what happened."""
    has_forced_recovery = seed % 10 == 9
    # Sizes so small that a short run fills tables, grows outboxes, merges files and reads pages.
    with (
        patch.object(table_pool, "MIN_TABLE_CAPACITY", 8),
        patch.object(streams, "MIN_OUTBOX_CAPACITY", 4),
        shrink_store(max_carried_row_count=(100, 2, 0)[seed // 3 % 3]),
    ):
        grid = SimulatedGrid(
            seed,
            # Every other run crosses into the next interval.
            start_seconds=299.0 * (seed % 2),
            limit_kw=_LIMIT_KW,
            has_attestations=has_attestations,
            lines=TRIANGLE if seed % 3 else CHAIN,
            replica_count=5 if seed % 7 == 0 else 3,
            snapshot_interval_seconds=0.4,
            sharing=_SHARING if is_flexible and seed % 4 == 3 else None,
            **options,
        )
        first_disks = [group.nodes[0].copy_disk() for group in grid.groups]
        duration_seconds = _RECOVERY_SECONDS if has_forced_recovery else _FAULT_SECONDS
        end_seconds = grid.simulation.now + duration_seconds
        generate_requests(grid, end_seconds, is_flexible)
        counts = _run_with_forced_recovery(grid) if has_forced_recovery else _run_with_faults(grid)
        grid.simulation.run_for(end_seconds + 0.06 - grid.simulation.now)
        grid.check_final_state()
        if seed % 20 == 19:
            counts += _recover_another_region(grid, first_disks)
    counts.update(
        f"{shift.last_status.name.lower()}_shifts" for shift in grid.history.shifts.values()
    )
    for shift in filter(attrgetter("grant"), grid.history.shifts.values()):
        requested = shift.request[["power_kw", "start_interval", "destination"]].item()
        differences = map(ne, shift.grant, requested)
        counts.update(compress(("partial", "delayed", "redirected"), differences))
        counts["replacing"] += shift.base is not None
    for machine in grid.list_newest_machines() if has_attestations else ():
        counts["attestations"] += len(read_attestations(machine))
    for group in grid.groups:
        counts += group.checker.counts
    return counts + Counter(
        limit_changes=grid.control_room.applied_count,
        confirmations=grid.control_room.confirmation_count,
    )
