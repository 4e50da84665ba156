"""Which lines and interfaces need a confirmation if a region learns of them after an overlap."""

import pytest
from msgspec.structs import replace

from cerise.config.topology import LAST_INTERFACE_COUNTER, Interface
from cerise.protocol.codes import Status
from cerise.reservations.state.batch import create_configuration
from tests.reservations import scripted
from tests.reservations.recovery import confirm_direction, force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    TRIANGLE,
    create_alliance,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior

EXPORTS = Interface("exports", NORTH, (NORTH_TO_CENTRAL,), (1000,), 300_000)
IMPORTS = Interface("imports", CENTRAL, (NORTH_TO_CENTRAL,), (1000,), 300_000)


def revise_topology(grid, lines=CHAIN, interfaces=()):
    topology = create_alliance(lines, interfaces=interfaces).topology
    grid.alliance = replace(grid.alliance, topology=topology, revision=grid.alliance.revision + 1)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))
    resend_records(grid)


def recover_together(grid, north_snapshot=None):
    force_recovery(grid.regions[NORTH], north_snapshot)
    force_recovery(grid.regions[CENTRAL], None)
    for _ in range(2):
        resend_records(grid)


def list_unconfirmed(region):
    lines = region.machine.lines
    return list(filter(lines.is_unconfirmed, lines.initial_limits_kw))


def confirm_regions(grid, *indexes):
    for region in (grid.regions[index] for index in indexes):
        counters = list_unconfirmed(region)
        assert counters
        for counter in counters:
            confirm_direction(region, counter)
    grid.exchange_messages()


@pytest.mark.parametrize("interface", [EXPORTS, IMPORTS])
@pytest.mark.parametrize("later_recovery", [None, "empty", "backup"])
def test_new_counters_are_open_once_the_old_ones_are_confirmed(interface, later_recovery):
    """Case `new_interface_closes_confirmed_line`."""
    grid = ScriptedGrid()
    north, owner = grid.regions[NORTH], grid.regions[interface.region_index]
    recover_together(grid)
    confirm_regions(grid, NORTH, CENTRAL)
    snapshot = owner.take_snapshot()

    revise_topology(grid, TRIANGLE, (interface,))
    if later_recovery:
        force_recovery(owner, snapshot if later_recovery == "backup" else None)
        resend_records(grid)

    assert not any(map(list_unconfirmed, grid.regions))
    for destination in (CENTRAL, SOUTH):
        assert grid.decide(north, grid.create_request(destination, 1))["status"] == Status.ACCEPTED


@pytest.mark.parametrize("has_earlier_overlap", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
def test_counters_that_only_the_lost_log_knew_are_unconfirmed(has_earlier_overlap, has_backup):
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    if has_earlier_overlap:
        recover_together(grid)
        confirm_regions(grid, NORTH, CENTRAL)
    snapshot = north.take_snapshot() if has_backup else None
    revise_topology(grid, TRIANGLE, (EXPORTS,))

    recover_together(grid, snapshot)

    assert list_unconfirmed(north) == [NORTH_TO_CENTRAL, NORTH_TO_SOUTH, LAST_INTERFACE_COUNTER]


@pytest.mark.parametrize("interface", [EXPORTS, IMPORTS])
def test_new_interface_over_an_unconfirmed_line_is_unconfirmed(interface):
    """That line may carry shifts that no region knows."""
    grid = ScriptedGrid()
    recover_together(grid)
    confirm_regions(grid, CENTRAL)

    revise_topology(grid, TRIANGLE, (interface,))

    assert LAST_INTERFACE_COUNTER in list_unconfirmed(grid.regions[interface.region_index])
    assert NORTH_TO_SOUTH not in list_unconfirmed(grid.regions[NORTH])


def test_new_import_interface_is_unconfirmed_while_the_lines_of_its_region_are():
    grid = ScriptedGrid()
    recover_together(grid)
    confirm_regions(grid, NORTH)

    revise_topology(grid, CHAIN, (IMPORTS,))

    assert LAST_INTERFACE_COUNTER in list_unconfirmed(grid.regions[CENTRAL])


def test_version_6_leaves_new_counters_unconfirmed(monkeypatch):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 6)
    grid = ScriptedGrid()
    recover_together(grid)
    confirm_regions(grid, NORTH, CENTRAL)

    revise_topology(grid, TRIANGLE, (EXPORTS,))

    assert list_unconfirmed(grid.regions[NORTH]) == [NORTH_TO_SOUTH, LAST_INTERFACE_COUNTER]


@pytest.mark.xfail(
    strict=True, raises=KnownBugError, reason="A peer's report restores the earlier overlap's epoch"
)
@pytest.mark.parametrize("is_added_before_recovery", [False, True])
def test_counter_that_is_added_during_an_exact_recovery_is_open(is_added_before_recovery):
    """Case `counter_added_in_recovery_closes_line`."""
    grid = ScriptedGrid()
    north = grid.regions[NORTH]
    recover_together(grid)
    confirm_regions(grid, NORTH, CENTRAL)

    if is_added_before_recovery:
        topology = create_alliance(CHAIN, interfaces=(EXPORTS,)).topology
        grid.alliance = replace(grid.alliance, topology=topology)
    force_recovery(north, None)
    revise_topology(grid, CHAIN, (EXPORTS,))

    assert north.machine.get_register("rebuilding_mask") == 0
    assert NORTH_TO_CENTRAL not in list_unconfirmed(north)
    with check_required_behavior():
        assert list_unconfirmed(north) == []
