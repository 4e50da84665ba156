"""Open bugs of the recount that gives a new interface or site share its stored shifts."""

from unittest import mock

import pytest

from cerise.protocol.codes import Status
from cerise.reservations.state import recounting
from tests.reservations.support import CENTRAL, NORTH, SOUTH, shrink_store
from tests.reservations.test_interfaces import (
    COUNTER,
    EXPORTS,
    IMPORTS,
    add_interfaces,
    create_grid,
)
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the recount misses the pair")
def test_new_import_interface_counts_a_replaced_shift_and_its_replacement_once():
    """Case `new_interface_counts_replacement_twice`."""
    grid = create_grid()
    north, central, south = grid.regions
    replaced = grid.book_shift(central, south, 200_000)
    grid.book_shift(central, south, 180_000, replaces=replaced)

    add_interfaces(grid, IMPORTS)

    reserved_kw = south.get_reserved_kw(COUNTER)
    response = grid.decide(north, grid.create_request(SOUTH, 100_000))
    with check_required_behavior():
        assert (reserved_kw, response["status"]) == (200_000, Status.ACCEPTED)


def count_recounted_rows(shift_count):
    """Return the number of rows that the entry with a new interface counts."""
    grid = create_grid()
    north = grid.regions[NORTH]
    north.commit([grid.create_request(CENTRAL, 1) for _ in range(shift_count)])
    grid.exchange_messages()
    north.take_snapshot()
    with mock.patch.object(
        recounting, "add_counter_usage", wraps=recounting.add_counter_usage
    ) as add_usage:
        add_interfaces(grid, EXPORTS)
    return sum(len(call.args[2]) for call in add_usage.call_args_list)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="one entry reads every shift")
@shrink_store()
def test_entry_that_adds_an_interface_reads_a_bounded_number_of_shifts():
    """Case `new_interface_stops_region`. A new site share has the same cause. A page has 7 rows."""
    small_count, large_count = count_recounted_rows(200), count_recounted_rows(2000)

    with check_required_behavior():
        assert large_count <= 2 * small_count
