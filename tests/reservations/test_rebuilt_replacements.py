"""After a forced recovery, a line again holds the larger of a shift and its replacement."""

import pytest

from cerise.protocol.codes import Kind, Status
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CENTRAL, NORTH, SOUTH
from tests.reservations.test_replacement import START, get_reserved_kw, restart_regions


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


BASE_ORDER_XFAIL = pytest.mark.xfail(
    reason="the base is restored after its replacement", raises=AssertionError, strict=True
)


@pytest.mark.parametrize("lost_index", [NORTH, pytest.param(CENTRAL, marks=BASE_ORDER_XFAIL)])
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
