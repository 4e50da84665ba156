"""After a forced recovery, a line again holds the larger of a shift and its replacement."""

from itertools import permutations

import pytest

from cerise.protocol.codes import Kind, Status
from tests.reservations.exports import read_export
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, NORTH_TO_CENTRAL, SOUTH
from tests.reservations.test_replacement import START, get_reserved_kw, restart_regions

pytestmark = pytest.mark.usefixtures("cluster_version")


def rebuild_regions(grid, snapshots):
    for index, snapshot in snapshots.items():
        force_recovery(grid.regions[index], snapshot)
    resend_records(grid)


@pytest.mark.parametrize("lost_indexes", [[NORTH], [CENTRAL], [NORTH, CENTRAL]])
@pytest.mark.parametrize("is_base_lost", [False, True])
@pytest.mark.parametrize("is_base_released_first", [False, True])
def test_rebuilt_line_holds_the_larger_shift(lost_indexes, is_base_lost, is_base_released_first):
    grid = ScriptedGrid(limit_kw=400)
    north, _, south = grid.regions
    snapshots = {index: grid.regions[index].take_snapshot() for index in lost_indexes}
    base = grid.book_shift(north, south, 250, interval_count=2)
    if not is_base_lost:
        snapshots = {index: grid.regions[index].take_snapshot() for index in lost_indexes}
    replacement = grid.book_shift(north, south, 300, replaces=base)

    for _ in range(2):
        rebuild_regions(grid, snapshots)
        assert (get_reserved_kw(grid), get_reserved_kw(grid, START + 1)) == (300, 250)
        restart_regions(grid)
        snapshots = {index: grid.regions[index].take_snapshot() for index in lost_indexes}

    releases = [(replacement, Kind.CANCEL), (base, Kind.ACKNOWLEDGE_REVOCATION)]
    north.submit(*releases.pop(is_base_released_first))
    grid.exchange_messages()
    assert get_reserved_kw(grid) == (300 if is_base_released_first else 250)
    north.submit(*releases.pop())
    grid.exchange_messages()
    assert get_reserved_kw(grid) == get_reserved_kw(grid, START + 1) == 0
    assert grid.count_open_shifts() == 0


@pytest.mark.parametrize("lost_index", [NORTH, CENTRAL])
def test_rebuild_pairs_a_replacement_whose_id_precedes_its_base(lost_index):
    grid = ScriptedGrid(limit_kw=400)
    north, _, south = grid.regions
    snapshots = {lost_index: grid.regions[lost_index].take_snapshot()}
    earlier_id_high = grid.create_request(SOUTH, 300)["id_high"]
    replacement = grid.create_request(SOUTH, 300, replaces=grid.book_shift(north, south, 250))
    replacement["id_high"] = earlier_id_high
    assert grid.decide(north, replacement)["status"] == Status.ACCEPTED

    rebuild_regions(grid, snapshots)

    assert get_reserved_kw(grid) == 300


@pytest.mark.parametrize("lost_index", [NORTH, CENTRAL, SOUTH])
@pytest.mark.parametrize("base_destination", [CENTRAL, SOUTH])
@pytest.mark.parametrize("destination", [CENTRAL, SOUTH])
def test_later_base_is_restored_only_on_its_route(lost_index, base_destination, destination):
    grid = ScriptedGrid(limit_kw=400)
    north = grid.regions[NORTH]
    snapshots = {lost_index: grid.regions[lost_index].take_snapshot()}
    earlier_id_high = grid.create_request(SOUTH, 300)["id_high"]
    base = grid.book_shift(north, grid.regions[base_destination], 250)
    replacement = grid.create_request(destination, 300, replaces=base)
    replacement["id_high"] = earlier_id_high
    assert grid.decide(north, replacement)["status"] == Status.ACCEPTED
    expected = [read_export(region.machine) for region in grid.regions]
    restart_regions(grid)

    rebuild_regions(grid, snapshots)

    assert north.get_reserved_kw(NORTH_TO_CENTRAL, START) == 300
    assert [read_export(region.machine) for region in grid.regions] == expected
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    assert grid.count_open_shifts() == 0


def check_pair_is_released(grid, base, replacement):
    north = grid.regions[NORTH]
    restart_regions(grid)
    grid.decide(north, replacement, Kind.CANCEL)
    assert north.get_reserved_kw(NORTH_TO_CENTRAL, START) == base["power_kw"].item()
    grid.decide(north, base, Kind.ACKNOWLEDGE_REVOCATION)
    assert get_reserved_kw(grid) == grid.count_open_shifts() == 0


@pytest.mark.parametrize("lost_indexes", [[NORTH], [CENTRAL], [NORTH, CENTRAL]], ids=str)
@pytest.mark.parametrize("id_order", list(permutations(range(3))), ids=str)
@pytest.mark.parametrize("surviving_count", range(3))
def test_rebuild_pairs_a_chain_in_any_id_order(lost_indexes, id_order, surviving_count):
    grid, chain = rebuild_chain(lost_indexes, id_order, surviving_count, SOUTH)

    assert get_reserved_kw(grid) == 300
    check_pair_is_released(grid, *chain[-2:])


@pytest.mark.parametrize(
    ("lost_index", "destination"), [(NORTH, CENTRAL), (NORTH, SOUTH), (CENTRAL, SOUTH)]
)
@pytest.mark.parametrize("surviving_count", range(4))
def test_rebuild_pairs_a_longer_chain_in_any_id_order(lost_index, destination, surviving_count):
    for id_order in permutations(range(4)):
        grid, chain = rebuild_chain([lost_index], id_order, surviving_count, destination)

        assert grid.regions[NORTH].get_reserved_kw(NORTH_TO_CENTRAL, START) == 310, id_order
        assert destination == CENTRAL or get_reserved_kw(grid) == 310, id_order
        check_pair_is_released(grid, *chain[-2:])


def rebuild_chain(lost_indexes, id_order, surviving_count, destination):
    grid = ScriptedGrid(limit_kw=400)
    north = grid.regions[NORTH]
    id_highs = [grid.create_request(SOUTH, 1)["id_high"] for _ in id_order]
    chain = []
    for index, id_index in enumerate(id_order):
        if index == surviving_count:
            snapshots = {each: grid.regions[each].take_snapshot() for each in lost_indexes}
        if index >= 2:
            grid.decide(north, chain[-2], Kind.ACKNOWLEDGE_REVOCATION)
        base = chain[-1] if chain else None
        chain.append(grid.create_request(destination, 280 + 10 * index, replaces=base))
        chain[-1]["id_high"] = id_highs[id_index]
        assert grid.decide(north, chain[-1])["status"] == Status.ACCEPTED
    rebuild_regions(grid, snapshots)
    return grid, chain


@pytest.mark.parametrize("lost_indexes", [[NORTH], [CENTRAL], [NORTH, CENTRAL]], ids=str)
@pytest.mark.parametrize("id_order", list(permutations(range(3))), ids=str)
def test_rebuild_pairs_a_base_that_the_backup_pairs_with_a_refused_shift(lost_indexes, id_order):
    grid = ScriptedGrid(limit_kw=400)
    north, central, _ = grid.regions
    id_highs = [grid.create_request(SOUTH, 1)["id_high"] for _ in id_order]
    base = grid.create_request(SOUTH, 250)
    base["id_high"] = id_highs[id_order[0]]
    grid.decide(north, base)
    refused, replacement = (grid.create_request(SOUTH, 300, replaces=base) for _ in range(2))
    refused["id_high"], replacement["id_high"] = id_highs[id_order[1]], id_highs[id_order[2]]
    north.submit(refused)
    north.send_to(central)
    snapshots = {each: grid.regions[each].take_snapshot() for each in lost_indexes}
    north.time_out(refused)
    grid.exchange_messages()
    assert grid.decide(north, replacement)["status"] == Status.ACCEPTED

    rebuild_regions(grid, snapshots)

    grid.decide(north, refused, Kind.ACKNOWLEDGE_REVOCATION)
    assert get_reserved_kw(grid) == 300
    check_pair_is_released(grid, base, replacement)
