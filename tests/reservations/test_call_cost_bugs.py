"""Open bugs in which the cost of a call grows with the store, and not with its output."""

import pytest

from cerise.protocol import control
from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.reservations.queries.jobs import create_job
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import SOUTH
from tests.reservations.test_sinks import OWNER, START, book_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a page has a total for each price")
def test_page_of_a_sink_export_has_one_total_for_each_site_and_day():
    """Case `sink_export_fails_with_prices`."""
    grid, site_count, price_count = ScriptedGrid(), 20, 48
    send_offer(grid, 1000, price=1000)
    for index in range(price_count):
        start = START + 3 * index
        window = {"start_interval": start, "end_interval": start + 3}
        assert send_offer(grid, 1000, price=index, **window).status == "applied"
    for site_key in range(site_count):
        book_sink(grid, 1, interval_count=3 * price_count, site_key=site_key)
    shift_filter = control.ShiftFilter(
        direction=SINK_COUNTER_BASE, start_interval=START_INTERVAL, caller_index=OWNER
    )

    page = create_job(grid.regions[SOUTH].machine, control.SettleSinks(filter=shift_filter))()

    row_keys = {(total.site_key, total.day) for total in page.sink_totals}
    assert len(row_keys) >= site_count
    with check_required_behavior():
        assert len(page.sink_totals) == len(row_keys)
