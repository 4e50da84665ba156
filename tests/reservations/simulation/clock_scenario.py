"""One seeded run in which wall clocks step. Sites, control rooms and `History` use true time."""

from collections import Counter

from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import generate_requests
from tests.reservations.support import CHAIN, TRIANGLE
from tests.simulation.faults import DAY_MS

HOUR_MS = DAY_MS // 24


def set_clocks(nodes, offset_ms):
    for node in nodes:
        node.clock_offset_ms = offset_ms
        node.group.checker.max_time_error_ms = max(node.group.checker.max_time_error_ms, offset_ms)


def confirm_time(grid, region, offset_ms=0, hears_peers=False):
    """Do what `cerise node confirm-time` does, and return whether the region took the time.

    Without `hears_peers`, the other regions are unreachable at that moment, and dispute nothing.
    """
    grid.simulation.run_until(grid.groups[region].is_healthy)
    clock = grid.groups[region].get_leader().raft.clock
    if not hears_peers:
        clock.peer_readings = ()
    return clock.confirm_by_operator(grid.simulation.now, grid.get_time_ms() + offset_ms)


def _step_clocks(grid):
    """Step most or all clocks of one or all regions, and perhaps restart or confirm them."""
    generator = grid.generator
    groups = generator.sample(grid.groups, generator.choice([1, 1, len(grid.groups)]))
    offset_ms = generator.choice([-HOUR_MS, HOUR_MS // 6, 6 * HOUR_MS, 10 * DAY_MS])
    trigger = generator.choice(["nothing", "restart", "confirmation", "confirmation"])
    for group in groups:
        set_clocks(generator.sample(group.nodes, generator.choice([2, 3])), offset_ms)
        for node in group.nodes if trigger == "restart" else ():
            node.restart()
    grid.simulation.run_for(0.1)
    for group in groups if trigger == "confirmation" else ():
        confirm_time(grid, grid.groups.index(group), offset_ms)


def run_clock_scenario(seed, **options):
    """Raise AssertionError on a violation, and otherwise return counts of what happened."""
    grid = SimulatedGrid(seed, limit_kw=1000, lines=TRIANGLE if seed % 3 == 0 else CHAIN, **options)
    simulation = grid.simulation
    # In every other run the sites are offline for revocations, and keep their loads running.
    grid.acknowledges_revocations = seed % 2 == 0
    generate_requests(grid, simulation.now + 2.5, is_flexible=seed % 4 >= 2)
    simulation.run_for(0.4)
    loaded_cells = [cell for cell, power_kw in grid.history.load_kw.items() if power_kw > 0]
    if loaded_cells and not grid.control_room.calls:
        grid.control_room.set_limit(grid.generator.choice(loaded_cells)[0], 0)
    simulation.run_for(grid.generator.choice([0.0, 0.3]))
    _step_clocks(grid)
    simulation.run_for(1.2)
    set_clocks(simulation.nodes, 0)
    simulation.run_for(0.1)
    for region in range(len(grid.groups)):
        assert confirm_time(grid, region)
    simulation.run_for(0.8)
    counts = Counter(group.get_leader().raft.get_clock_state() for group in grid.groups)
    if counts["ahead"] == 0:
        grid.acknowledges_revocations = True
        grid.check_final_state()
    return counts + Counter(limit_changes=grid.control_room.applied_count)
