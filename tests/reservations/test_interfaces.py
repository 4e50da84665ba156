"""One limit on a weighted group of line directions."""

import pytest
from msgspec.structs import replace

from cerise.config.sharing import SharingSettings
from cerise.config.topology import Interface
from cerise.protocol.codes import INTERVAL_MS, Kind, Reason, Status
from cerise.protocol.control import SetClosed, SetLimit, SetQuota
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.state.batch import create_configuration
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid, ScriptedRegion
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_NORTH,
    CENTRAL_TO_SOUTH,
    CHAIN,
    NORTH,
    NORTH_TO_CENTRAL,
    NORTH_TO_SOUTH,
    SOUTH,
    SOUTH_TO_CENTRAL,
    TRIANGLE,
    create_alliance,
    create_change,
    shrink_store,
)
from tests.reservations.test_faulty_peers import create_message, deliver_message

COUNTER = 253
EXPORTS = Interface("exports", NORTH, (NORTH_TO_CENTRAL, NORTH_TO_SOUTH), (1000, 500), 300_000)
IMPORTS = Interface("imports", SOUTH, (CENTRAL_TO_SOUTH, NORTH_TO_SOUTH), (1000, 500), 300_000)
# In a chain, a shift from north to south passes through it.
TRANSIT = Interface("transit", CENTRAL, (NORTH_TO_CENTRAL, SOUTH_TO_CENTRAL), (1000, 1000), 300_000)


def create_grid(*interfaces, **options):
    return ScriptedGrid(lines=TRIANGLE, interfaces=interfaces, **options)


def describe_limit(response):
    fields = ["reason", "validation_error", "limiting_direction", "limiting_interval", "free_kw"]
    return response[fields].item()


def commit_change(grid, region, change_type, **fields):
    (result,) = region.commit(changes=[create_change(change_type, COUNTER, **fields)])
    grid.exchange_messages()
    return result


def add_interfaces(grid, *interfaces):
    topology = replace(grid.alliance.topology, interfaces=interfaces)
    grid.alliance = replace(grid.alliance, revision=9, topology=topology)
    for region in grid.regions:
        region.commit(configuration=create_configuration(grid.alliance, region.index))


def read_cells(region):
    return region.machine.lines.read_cells(COUNTER, START_INTERVAL, START_INTERVAL + 8).tolist()


def test_export_interface_weighs_its_lines_and_names_itself():
    grid = create_grid(EXPORTS)
    north, central, south = grid.regions
    grid.book_shift(north, central, 200_000)
    grid.book_shift(north, south, 100_001)

    refusal = grid.decide(north, grid.create_request(SOUTH, 99_999))

    assert north.get_reserved_kw(COUNTER) == 250_001
    expected = Reason.CAPACITY, COUNTER, NORTH_TO_SOUTH, START_INTERVAL + 2, 99_998
    assert describe_limit(refusal) == expected
    grid.book_shift(north, south, 99_998)


def test_destination_guards_its_imports_and_frees_them_on_cancellation():
    grid = create_grid(IMPORTS)
    north, central, south = grid.regions
    booked = grid.book_shift(central, south, 250_000)

    refusal = grid.decide(north, grid.create_request(SOUTH, 100_001))

    expected = Reason.CAPACITY, COUNTER, NORTH_TO_SOUTH, START_INTERVAL + 2, 100_000
    assert describe_limit(refusal) == expected
    grid.decide(central, booked, Kind.CANCEL)
    assert south.get_reserved_kw(COUNTER) == 0
    grid.book_shift(north, south, 400_000)


def test_transit_region_names_the_line_by_which_the_shift_enters():
    grid = ScriptedGrid(interfaces=[TRANSIT])
    north, central, south = grid.regions
    grid.book_shift(south, central, 200_000)

    refusal = grid.decide(north, grid.create_request(SOUTH, 100_001))

    expected = Reason.CAPACITY, COUNTER, NORTH_TO_CENTRAL, START_INTERVAL + 2, 100_000
    assert describe_limit(refusal) == expected
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_closure_quota_and_operator_share_apply_to_an_interface():
    grid = create_grid(IMPORTS, sharing=SharingSettings(operator_percent=50, beyond_hours=1))
    _, central, south = grid.regions
    late_request = grid.create_request(SOUTH, 150_001, START_INTERVAL + 50)
    assert describe_limit(grid.decide(central, late_request))[:2] == (Reason.QUOTA, COUNTER)

    commit_change(grid, south, SetQuota, operator_index=0, quota_kw=10)
    refusal = grid.decide(central, grid.create_request(SOUTH, 11))
    assert describe_limit(refusal)[:2] == (Reason.QUOTA, COUNTER)

    commit_change(grid, south, SetClosed, closed=True)
    refusal = grid.decide(central, grid.create_request(SOUTH, 1))
    assert describe_limit(refusal)[:2] == (Reason.LINE_CLOSED, COUNTER)


@pytest.mark.parametrize("interface", [EXPORTS, IMPORTS])
def test_flexible_request_takes_the_first_start_at_which_the_interface_has_room(interface):
    grid = create_grid(replace(interface, limit_kw=100_000))
    north, _, south = grid.regions
    grid.book_shift(north, south, 150_000, interval_count=3)
    grid.log_hints(north)

    response = grid.decide(north, grid.create_request(SOUTH, 60_000, max_delay_intervals=9))

    assert response[["status", "start_interval"]].item() == (Status.ACCEPTED, START_INTERVAL + 5)


def test_destination_reduces_a_grant_and_excludes_its_full_starts_without_a_hint():
    grid = create_grid(replace(IMPORTS, weights=(500, 500), limit_kw=100_000))
    north, central, south = grid.regions
    grid.book_shift(central, south, 150_000, interval_count=3)

    def request_shift(**options):
        response = grid.decide(north, grid.create_request(SOUTH, 60_000, **options))
        return response[["reason", "power_kw", "start_interval"]].item()

    assert request_shift(max_delay_intervals=9)[0] == Reason.CONTENDED
    assert request_shift(max_delay_intervals=9) == (Reason.NONE, 60_000, START_INTERVAL + 5)
    # One vote excludes both routes.
    assert request_shift(max_delay_intervals=2)[0] == Reason.CAPACITY
    assert request_shift(min_power_kw=1) == (Reason.NONE, 50_000, START_INTERVAL + 2)


def test_replacement_on_another_line_reuses_the_interface():
    grid = create_grid(EXPORTS)
    north, central, _ = grid.regions
    old = grid.book_shift(north, central, 300_000)

    response = grid.decide(north, grid.create_request(SOUTH, 400_000, replaces=old))

    assert (response["status"], north.get_reserved_kw(COUNTER)) == (Status.ACCEPTED, 300_000)
    north.submit(old, Kind.ACKNOWLEDGE_REVOCATION)
    # The release is not protected yet.
    assert north.get_reserved_kw(COUNTER) == 300_000
    grid.exchange_messages()
    assert north.get_reserved_kw(COUNTER) == 200_000


def test_destination_pairs_a_replacement_again_in_its_recovery():
    grid = create_grid(IMPORTS)
    _, central, south = grid.regions
    old = grid.book_shift(central, south, 300_000, interval_count=2)
    grid.book_shift(central, south, 250_000, interval_count=3, replaces=old)
    expected = read_cells(south)

    force_recovery(south, None)
    resend_records(grid)

    assert read_cells(south) == expected
    assert south.get_reserved_kw(COUNTER) == 300_000
    grid.decide(central, old, Kind.ACKNOWLEDGE_REVOCATION)
    assert (south.get_reserved_kw(COUNTER), grid.count_open_shifts()) == (250_000, 0)


def test_rebuilding_destination_refuses_only_the_shifts_that_it_counts():
    grid = create_grid(replace(IMPORTS, directions=(NORTH_TO_SOUTH,), weights=(1000,)))
    north, central, south = grid.regions
    force_recovery(south, None)
    grid.exchange_messages()

    refusal = grid.decide(north, grid.create_request(SOUTH, 1))

    assert describe_limit(refusal)[:3] == (Reason.LINE_CLOSED, COUNTER, NORTH_TO_SOUTH)
    grid.book_shift(central, south, 1)


def test_destination_refuses_an_interval_that_has_passed_on_its_clock():
    grid = create_grid(IMPORTS)
    _, central, south = grid.regions
    request = grid.create_request(SOUTH, 1, START_INTERVAL)
    central.submit(request)
    grid.time_ms += INTERVAL_MS

    central.send_to(south)

    assert south.get_reserved_kw(COUNTER, START_INTERVAL) == 0


def test_repeated_prepare_does_not_turn_a_destinations_no_vote_into_a_hold():
    """An added region and one with an epoch resend to each other, although neither rebuilds."""
    grid = ScriptedGrid(lines=((0, 1),))
    north = grid.regions[0]
    force_recovery(north, None)
    resend_records(grid)
    grid.alliance = replace(
        grid.alliance, topology=ScriptedGrid(lines=((0, 1), (0, 2))).alliance.topology
    )
    add_interfaces(grid, Interface("imports", 2, (2,), (1000,), 0))
    grid.regions.append(added := ScriptedRegion(grid, 2))
    request = grid.create_request(added.index, 1000)
    north.submit(request)
    north.send_to(added)
    added.commit(changes=[create_change(SetLimit, COUNTER, limit_kw=1000)])
    # North gets the request for a resend, but not yet the vote.
    north.commit(chunks=[added.create_chunk(north, max_message_count=1)])
    north.run_bulk_work()
    north.send_to(added)
    added.send_to(north)
    assert north.get_last_response(request)["status"] == Status.REFUSED

    force_recovery(north, None)
    resend_records(grid)

    assert north.get_status(request) != Status.ACCEPTED


@pytest.mark.parametrize(
    ("power_kw", "expected_kw", "expected_replies"),
    [(300_000, 300_000, []), (300_001, 0, [Kind.REVOKE])],
)
def test_destination_restores_an_unknown_shift_only_if_it_fits(
    power_kw, expected_kw, expected_replies
):
    grid = create_grid(IMPORTS)
    north, _, south = grid.regions
    restore = create_message(Kind.RESTORE, grid.create_request(SOUTH, power_kw))

    assert deliver_message(north, south, restore) == expected_replies
    assert south.get_reserved_kw(COUNTER) == expected_kw


def test_curtailment_revokes_the_newest_shifts_by_their_weighted_power():
    grid = create_grid(IMPORTS)
    north, central, south = grid.regions
    shifts = [
        (source, grid.book_shift(source, south, 100_000)) for source in (central, north, north)
    ]

    result = commit_change(grid, south, SetLimit, limit_kw=140_000, curtail=True)
    south.run_bulk_work()
    grid.exchange_messages()

    assert result.status == "pending"
    statuses = [source.get_status(request) for source, request in shifts]
    assert statuses == [Status.ACCEPTED, Status.REVOKED, Status.REVOKED]
    expected = Reason.CURTAILED, COUNTER, NORTH_TO_SOUTH, START_INTERVAL + 2, 0
    assert describe_limit(north.revocations[0]) == expected
    assert south.get_reserved_kw(COUNTER) == 200_000
    grid.decide(north, shifts[1][1], Kind.ACKNOWLEDGE_REVOCATION)
    north.commit(commands=create_commands(Kind.ATTEST, NORTH, shifts[2][1]))
    grid.exchange_messages()
    assert south.get_reserved_kw(COUNTER) == 100_000
    grid.decide(north, shifts[2][1], Kind.ACKNOWLEDGE_REVOCATION)
    assert south.get_reserved_kw(COUNTER) == 100_000


@pytest.mark.parametrize("interface", [EXPORTS, IMPORTS])
def test_new_interface_counts_shifts_in_every_state_like_an_old_one(interface):
    def run_shifts(is_added_late):
        grid = create_grid() if is_added_late else create_grid(interface)
        north, central, south = grid.regions
        requests = [grid.book_shift(north, south, 1001, interval_count=n) for n in (1, 2, 3)]
        grid.book_shift(north, central, 2000)
        grid.book_shift(central, south, 4000)
        grid.decide(north, requests[0], Kind.CANCEL)
        if interface is EXPORTS:
            grid.book_shift(north, central, 300, interval_count=4, replaces=requests[1])
        north.submit(grid.create_request(SOUTH, 8000))
        north.send_to(south)
        north.submit(requests[2], Kind.CANCEL)
        owner = grid.regions[interface.region_index]
        owner.restore_snapshot(owner.take_snapshot())
        if is_added_late:
            add_interfaces(grid, interface)
        first_cells = read_cells(owner)
        owner.restore_snapshot(owner.take_snapshot())
        grid.decide(north, requests[1], Kind.CANCEL)
        return first_cells, read_cells(owner)

    with shrink_store():
        expected = run_shifts(is_added_late=False)
        assert run_shifts(is_added_late=True) == expected
    assert expected[0] != expected[1]


def test_new_interface_keeps_the_shifts_above_its_limit_and_admits_no_more():
    grid = create_grid()
    _, central, south = grid.regions
    request = grid.book_shift(central, south, 350_000)

    add_interfaces(grid, IMPORTS)
    south.run_bulk_work()
    force_recovery(south, None)
    resend_records(grid)
    resend_records(grid)

    assert central.get_status(request) == Status.ACCEPTED
    assert south.machine.lines.list_capped_intervals(COUNTER) == [START_INTERVAL + 2]
    assert grid.decide(central, grid.create_request(SOUTH, 1))["reason"] == Reason.CAPACITY


def test_attestation_of_a_line_that_a_region_lacks_leaves_its_interface_booked():
    imports = Interface("imports", NORTH, (CENTRAL_TO_NORTH,), (1000,), 300_000)
    grid = ScriptedGrid(lines=CHAIN, interfaces=(imports,))
    north, central, south = grid.regions
    alliance = create_alliance(lines=(*CHAIN, (CENTRAL, SOUTH)), interfaces=(imports,), revision=2)
    for region in (central, south):
        region.commit(configuration=create_configuration(alliance, region.index))
    south.commit(changes=[create_change(SetLimit, SOUTH_TO_CENTRAL, limit_kw=0)])
    request = grid.create_request(NORTH, 100_000)
    added_direction = grid.decide(south, request)["route"][0].item()
    assert added_direction >= 2 * len(CHAIN)
    south.commit(changes=[create_change(SetLimit, added_direction, limit_kw=0, curtail=True)])
    south.run_bulk_work()
    grid.exchange_messages()

    south.commit(commands=create_commands(Kind.ATTEST, SOUTH, request))
    grid.exchange_messages()

    assert south.get_reserved_kw(added_direction) == 0
    assert north.get_reserved_kw(COUNTER) == 100_000
