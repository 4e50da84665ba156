"""Forced recoveries of several regions, and from backups that are older than a region."""

import pytest
from msgspec.structs import replace

from cerise.errors import UnavailableError
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.state.batch import create_configuration
from tests.reservations import scripted
from tests.reservations.exports import read_export, read_totals
from tests.reservations.recovery import (
    ONLY_VERSION_5,
    confirm_direction,
    force_recovery,
    recover_without_loss,
    resend_records,
)
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid, ScriptedRegion
from tests.reservations.support import (
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_alliance,
    create_change,
)

pytestmark = pytest.mark.usefixtures("cluster_version")

EAST = 3
NORTH_TO_EAST = 4


def is_rebuilding(region):
    return region.machine.get_register("rebuilding_mask") != 0


@pytest.mark.parametrize("is_commit_delivered", [True, False])
@pytest.mark.parametrize("is_recovered_again", [False, True])
def test_transit_region_rebuilds_until_the_source_has(is_commit_delivered, is_recovered_again):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backups = north.take_snapshot(), central.take_snapshot()
    request = grid.create_request(SOUTH, 300_000)
    north.submit(request)
    for participant in (central, south):
        north.send_to(participant)
        participant.send_to(north)
    if is_commit_delivered:
        grid.exchange_messages()
    force_recovery(north, backups[0])

    for _ in range(1 + is_recovered_again):
        force_recovery(central, backups[1])
        resend_records(grid, excluded=[south])
        resend_records(grid, excluded=[north])
        assert is_rebuilding(central)
    for region in (north, central):
        region.restore_snapshot(region.take_snapshot())
    resend_records(grid)

    assert not any(map(is_rebuilding, grid.regions))
    assert north.get_status(request) == (Status.ACCEPTED if is_commit_delivered else Status.REVOKED)
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000


def test_simultaneous_recoveries_of_all_regions_finish():
    grid = ScriptedGrid()
    for region in grid.regions:
        force_recovery(region, region.take_snapshot())

    resend_records(grid)

    assert not any(map(is_rebuilding, grid.regions))


@pytest.mark.parametrize("old_step_count", range(6))
def test_rebuild_spans_the_activation_of_version_5(monkeypatch, old_step_count):
    monkeypatch.setattr(scripted, "FORMAT_VERSION", 4)
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backups = [(region, region.take_snapshot()) for region in (north, central)]
    request = grid.book_shift(north, south, 300_000)
    for region, backup in backups:
        force_recovery(region, backup)
    for region in [south, north, central, south, north][:old_step_count]:
        grid.exchange_messages()
        region.run_bulk_work()

    monkeypatch.undo()
    resend_records(grid)

    assert not any(map(is_rebuilding, grid.regions))
    assert north.get_status(request) == Status.ACCEPTED
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 300_000


def test_cancelled_shift_is_cancelled_when_the_rebuild_ends(cluster_version):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backup = north.take_snapshot()
    grid.decide(north, grid.book_shift(north, south, 1000), Kind.CANCEL)
    expected = read_export(north.machine)
    force_recovery(north, backup)
    grid.exchange_messages()
    north.run_bulk_work()
    grid.exchange_messages()

    for participant in (central, south):
        participant.run_bulk_work()
        participant.send_to(north)
    for participant in (central, south) if cluster_version >= 6 else ():
        north.send_to(participant)
        participant.send_to(north)

    assert not is_rebuilding(north)
    assert read_export(north.machine) == expected


def configure_regions(grid, regions):
    for region in regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))


def add_east(grid, informed_regions):
    topology = create_alliance((*CHAIN, (NORTH, EAST))).topology
    grid.alliance = replace(grid.alliance, topology=topology, revision=grid.alliance.revision + 1)
    configure_regions(grid, informed_regions)
    grid.regions.append(ScriptedRegion(grid, EAST))
    return grid.regions[EAST]


@pytest.mark.parametrize("is_known_to_peers", [True, False])
@pytest.mark.parametrize("is_commit_delivered", [True, False])
def test_shifts_of_a_region_added_after_the_backup_are_restored(
    is_known_to_peers, is_commit_delivered, cluster_version
):
    grid = ScriptedGrid()
    north, central, south = grid.regions
    backup = north.take_snapshot()
    east = add_east(grid, grid.regions if is_known_to_peers else [north])
    request, incoming = grid.create_request(EAST, 300_000), grid.create_request(NORTH, 1000)
    east.submit(incoming)
    east.send_to(north)
    north.submit(request)
    north.send_to(east)
    east.send_to(north)
    if is_commit_delivered:
        north.send_to(east)

    force_recovery(north, backup)
    resend_records(grid, excluded=[east])
    assert is_rebuilding(north) == (is_known_to_peers or cluster_version >= 6)
    configure_regions(grid, [north, central, south])
    resend_records(grid)

    assert not is_rebuilding(north)
    is_accepted = is_commit_delivered or cluster_version >= 6
    assert north.get_status(request) == (Status.ACCEPTED if is_accepted else Status.REVOKED)
    assert north.get_reserved_kw(NORTH_TO_EAST) == 300_000
    assert read_export(north.machine) == read_export(east.machine) != {}


@ONLY_VERSION_5
def test_shift_of_an_unknown_region_keeps_its_capacity():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    backups = [(region, region.take_snapshot()) for region in grid.regions]
    east = add_east(grid, grid.regions)
    grid.book_shift(east, central, 300_000)
    grid.regions.remove(east)
    for region, backup in backups:
        force_recovery(region, backup)

    for message in ("knows 3 of the 4 regions", "from an added region"):
        resend_records(grid)
        north.restore_snapshot(north.take_snapshot())
        with pytest.raises(UnavailableError, match=message):
            confirm_direction(north, NORTH_TO_CENTRAL)
        response = grid.decide(north, grid.create_request(central.index, 300_000))
        assert response["reason"] == Reason.LINE_UNCONFIRMED
        configure_regions(grid, grid.regions)
    grid.regions.append(east)
    resend_records(grid)
    confirm_direction(north, NORTH_TO_CENTRAL)

    response = grid.decide(north, grid.create_request(central.index, 300_000))
    assert (response["reason"], response["free_kw"]) == (Reason.CAPACITY, 100_000)


@pytest.mark.parametrize("cluster_version", [6], indirect=True)
def test_confirmation_with_an_old_manifest_overbooks_no_line():
    """The recovery is a revision of the manifest, so even old disks wait for the added region."""
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    backups = [(region, region.take_snapshot()) for region in grid.regions]
    east = add_east(grid, grid.regions)
    grid.book_shift(east, central, 300_000)
    for region, backup in backups:
        force_recovery(region, backup)

    resend_records(grid, excluded=[east])
    response = north.submit(grid.create_request(central.index, 300_000))
    assert response["reason"] == Reason.REBUILDING
    resend_records(grid)
    confirm_direction(north, NORTH_TO_CENTRAL)

    response = grid.decide(north, grid.create_request(central.index, 300_000))
    assert (response["reason"], response["free_kw"]) == (Reason.CAPACITY, 100_000)


def test_region_that_is_added_after_a_recovery_stops_no_shifts():
    grid = ScriptedGrid()
    north, central, _ = grid.regions
    recover_without_loss(grid, north)
    confirm_direction(north, NORTH_TO_CENTRAL)

    add_east(grid, grid.regions)
    request = grid.create_request(central.index, 1000)
    north.submit(request)
    resend_records(grid, excluded=[central])
    grid.exchange_messages()

    assert north.get_status(request) == Status.ACCEPTED


@pytest.mark.parametrize("is_revoked", [False, True])
def test_recoveries_in_turn_count_a_forgotten_shift_once(is_revoked):
    grid = ScriptedGrid(retention_seconds=60, refusal_retention_seconds=60)
    north, central, south = grid.regions
    request = grid.book_shift(north, south, 120_000)
    if is_revoked:
        grid.time_ms = (START_INTERVAL + 2) * INTERVAL_MS + 150_000
        north.commit(changes=[create_change(SetLimit, NORTH_TO_CENTRAL, limit_kw=0, curtail=True)])
        north.run_bulk_work()
        grid.exchange_messages()
    backups = [(each, each.take_snapshot(), dict(each.files.contents)) for each in (central, north)]
    grid.time_ms += 60_000
    reason = grid.decide(north, request, Kind.ACKNOWLEDGE_REVOCATION)["reason"]
    assert reason == (Reason.CURTAILED if is_revoked else Reason.NONE)
    grid.time_ms += 6 * INTERVAL_MS
    grid.exchange_messages()
    names = ("shift_count", "energy_mwh", "held_mwh")
    expected = read_totals(central.machine, names, direction=CENTRAL_TO_SOUTH)

    grid.has_time_steps = True
    for region, backup, contents in backups:
        region.files.contents.update(contents)
        force_recovery(region, backup)
        resend_records(grid)
        assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == (0 if is_revoked else 120_000)
        central.take_snapshot()

        assert read_totals(central.machine, names, direction=CENTRAL_TO_SOUTH) == expected
