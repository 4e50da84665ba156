"""Open bugs in which the cost of a call grows with the store, and not with its output."""

from unittest import mock

import pytest

from cerise.protocol import control
from cerise.protocol.codes import SINK_COUNTER_BASE
from cerise.reservations.node.line_reports import report_lines
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.store.view import GroupReader
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, SOUTH, create_change, shrink_store
from tests.reservations.test_sinks import OWNER, START, book_sink, send_offer
from tests.support.known_bugs import KnownBugError, check_required_behavior


def book_shifts(grid, shift_count, start_interval):
    central = grid.regions[CENTRAL]
    central.commit([grid.create_request(SOUTH, 1, start_interval) for _ in range(shift_count)])
    grid.exchange_messages()


def count_listing_rows(revoked_count, later_count):
    """Return the number of sealed rows that a repeated line listing reads."""
    grid, row_counts, append_rows = ScriptedGrid(), [], GroupReader.append_rows
    central = grid.regions[CENTRAL]
    book_shifts(grid, revoked_count, START)
    window = {"start_interval": START, "end_interval": START + 1}
    central.commit(changes=[create_change(control.SetLimit, limit_kw=0, curtail=True, **window)])
    while len(central.revocations) < revoked_count:
        revocation_count = len(central.revocations)
        central.run_bulk_work()
        assert len(central.revocations) > revocation_count
    grid.exchange_messages()
    central.take_snapshot()
    book_shifts(grid, later_count, START + 5)
    central.take_snapshot()
    assert central.machine.store.has_sealed_open_rows
    sites = CurtailedSites(central.machine, central)
    sites.call_after_scan(mock.Mock(), include_sites=True)

    def record_rows(*arguments):
        row_count, page_count = append_rows(*arguments)
        row_counts.append(row_count)
        return row_count, page_count

    with mock.patch.object(GroupReader, "append_rows", record_rows):
        sites.call_after_scan(mock.Mock(), include_sites=True)
    (report,) = (
        each
        for each in report_lines(central.machine, sites, control.ListLines()).directions
        if each.unacknowledged_site_keys
    )
    assert report.unacknowledged_site_keys == [1]
    return sum(row_counts)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each listing scans the sealed rows")
@pytest.mark.parametrize(("revoked_count", "later_count"), [(100, 1000), (1000, 100)])
@shrink_store()
def test_listing_of_one_curtailed_site_reads_a_bounded_number_of_rows(revoked_count, later_count):
    """Cases `open_file_blocks_line_listing` and `many_revocations_block_line_listing`."""
    small_count = count_listing_rows(100, 100)
    large_count = count_listing_rows(revoked_count, later_count)

    with check_required_behavior():
        assert large_count <= 2 * small_count


class CountingRecords(dict):
    """An audit trail that counts the records of its full iterations."""

    iterated_count = 0

    def values(self):
        self.iterated_count += len(self)
        return super().values()


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a listing reads the whole trail")
def test_line_listing_reads_only_the_changes_that_it_returns():
    """Cases `line_listing_deposes_leader` and `line_listings_stall_leader`.

    In both, `report_lines` does all its work in one step of the leader's event loop.
    """
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    for index in range(1000):
        central.commit(changes=[create_change(control.SetLimit, limit_kw=1000 + index)])
    grid.exchange_messages()
    machine = central.machine
    records = CountingRecords(machine.lines.records)
    assert len(records) >= 1000

    with mock.patch.object(type(machine.lines), "records", records, create=True):
        assert machine.lines.records is records
        report = report_lines(machine, CurtailedSites(machine, central), control.ListLines())

    listed_count = sum(len(each.changes) for each in report.directions)
    assert listed_count > 0
    with check_required_behavior():
        assert records.iterated_count <= 2 * listed_count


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
