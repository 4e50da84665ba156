"""A line listing costs in proportion to its output, and equals that of a naive model."""

import itertools
import random
from contextlib import contextmanager
from unittest import mock

import pytest

from cerise.errors import UnavailableError
from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS, SITE_INDEX_BITS, Flag, Kind
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.node.line_reports import serve_line_report
from cerise.reservations.queries import curtailed_sites
from cerise.reservations.queries.curtailed_sites import CurtailedSites
from cerise.reservations.queries.loop_tasks import LoopScheduler
from cerise.reservations.records import join_rows
from cerise.reservations.state.line_settings import LIMIT_SUBJECT
from cerise.reservations.store.sealed_file import SealedFile
from cerise.reservations.store.view import select_rows
from cerise.reservations.table.scanning import Selection
from tests.reservations.listings import list_lines
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    SOUTH,
    create_change,
    shrink_store,
)

START = START_INTERVAL + 2


def book_shifts(grid, shift_count, start_interval, source=CENTRAL, site_keys=(1,)):
    requests = [
        grid.create_request(SOUTH, 1, start_interval, site_key=site_key)
        for site_key in itertools.islice(itertools.cycle(site_keys), shift_count)
    ]
    grid.regions[source].commit(requests)
    grid.exchange_messages()
    return requests


def curtail_interval(grid, interval):
    central, window = grid.regions[CENTRAL], {"start_interval": interval}
    window["end_interval"] = interval + 1
    central.commit(changes=[create_change(control.SetLimit, limit_kw=0, curtail=True, **window)])
    for _ in range(20):
        if not central.machine.lines.list_exceeded_directions():
            return
        central.run_bulk_work()
    raise AssertionError("the curtailment is unfinished")


@contextmanager
def count_sealed_rows():
    """Yield a list that gets the number of rows of each read of sealed groups."""
    row_counts, scan_groups, read_group = [], SealedFile.scan_groups, SealedFile.read_group

    def record_scan(*arguments):
        rows, page_count = scan_groups(*arguments)
        row_counts.append(len(rows))
        return rows, page_count

    def record_read(*arguments):
        row_counts.append(len(rows := read_group(*arguments)))
        return rows

    with mock.patch.multiple(SealedFile, scan_groups=record_scan, read_group=record_read):
        yield row_counts


def create_curtailed_grid(revoked_count, later_count):
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    book_shifts(grid, revoked_count, START)
    curtail_interval(grid, START)
    grid.exchange_messages()
    central.take_snapshot()
    book_shifts(grid, later_count, START + 5)
    central.take_snapshot()
    assert central.machine.store.has_sealed_open_rows
    return grid


def get_direction_report(region, sites=None, **fields):
    directions = list_lines(region, sites, **fields).directions
    return next(each for each in directions if each.direction == CENTRAL_TO_SOUTH)


@pytest.mark.parametrize(("revoked_count", "later_count"), [(100, 1000), (1000, 100)])
@shrink_store()
def test_listing_of_one_curtailed_site_scans_no_sealed_rows(revoked_count, later_count):
    """Cases `open_file_blocks_line_listing` and `many_revocations_block_line_listing`."""
    central = create_curtailed_grid(revoked_count, later_count).regions[CENTRAL]

    with count_sealed_rows() as row_counts:
        assert get_direction_report(central).unacknowledged_site_keys == [1]

    assert sum(row_counts) == 0


@shrink_store()
def test_view_of_open_shifts_skips_later_bookings():
    store = create_curtailed_grid(100, 1000).regions[CENTRAL].machine.store

    with count_sealed_rows() as row_counts:
        assert sum(map(len, store.create_open_view(Selection()).iterate_pages())) == 100

    assert sum(row_counts) == 100


@shrink_store()
def test_released_site_is_searched_once():
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    requests = book_shifts(grid, 200, START, site_keys=(1, 2, 3, 4))
    curtail_interval(grid, START)
    grid.exchange_messages()
    central.take_snapshot()
    sites = CurtailedSites(central.machine, central)
    for request in requests[::4]:
        grid.decide(central, request, Kind.ACKNOWLEDGE_REVOCATION)

    for expected_count in (50, 0):
        with count_sealed_rows() as row_counts:
            assert get_direction_report(central, sites).unacknowledged_site_keys == [2, 3, 4]
        assert sum(row_counts) == expected_count


def check_open_shifts(region, sites):
    """Compare with a scan of all shifts."""
    machine = region.machine
    rows = join_rows(list(machine.store.create_view(Selection()).iterate_pages()))
    open_rows = join_rows(list(machine.store.create_open_view(Selection()).iterate_pages()))
    fields = ["id_high", "id_low", "status", "flags", "revision"]
    expected_rows = select_rows(rows, Selection(include_settled=False))
    assert open_rows[fields].tolist() == expected_rows[fields].tolist()
    for report in list_lines(region, sites).directions:
        expected = {
            row["site_key"]
            for row in rows
            if report.direction in row["route"]
            and row["flags"] & (Flag.CURTAILING | Flag.ATTESTED).value == Flag.CURTAILING.value
        }
        assert report.unacknowledged_site_keys == sorted(expected)
    return len(open_rows)


@pytest.mark.parametrize("seed", range(4))
def test_sites_and_open_shifts_equal_those_of_a_full_scan(seed, monkeypatch):
    generator, grid, requests, jobs = random.Random(seed), ScriptedGrid(), [], []
    monkeypatch.setattr(curtailed_sites, "_MAX_INDEXED_SITE_COUNT", 1)
    regions, open_counts = grid.regions[:2], []
    all_keys = [operator << SITE_INDEX_BITS | site for operator in range(3) for site in range(4)]
    sites = [CurtailedSites(region.machine, region) for region in regions]
    with shrink_store(3 * (seed % 2)):
        for step in range(40):
            source, site_keys = generator.choice([NORTH, CENTRAL]), generator.sample(all_keys, 3)
            requests += [(source, x) for x in book_shifts(grid, 6, START + step, source, site_keys)]
            curtail_interval(grid, START + generator.randint(max(step - 2, 0), step))
            if generator.random() < 0.7:
                grid.exchange_messages()
            for site_key in generator.sample(all_keys, 2):
                for source, request in requests:
                    if request["site_key"] == site_key and generator.random() < 0.8:
                        kind = generator.choice([Kind.ACKNOWLEDGE_REVOCATION] * 3 + [Kind.ATTEST])
                        region = grid.regions[CENTRAL if kind == Kind.ATTEST else source]
                        region.commit(commands=create_commands(kind, source, request))
            grid.time_ms += generator.choice([1, 100, 400])
            for region, region_sites in zip(regions, sites, strict=True):
                if generator.random() < 0.6:
                    # The frozen table is sealed only after the comparison.
                    with mock.patch.object(region, "run_job", lambda *job: jobs.append(job)):
                        region.take_snapshot()
                if generator.random() < 0.6:
                    open_counts.append(check_open_shifts(region, region_sites))
                while jobs:
                    region.run_job(*jobs.pop(0))
                region._snapshotter.start_maintenance_if_due()

    assert max(open_counts) > 10


def commit_limits(grid, count, generator):
    for index in range(count):
        start = START + generator.randrange(200)
        window = {"start_interval": start, "end_interval": start + 1}
        change = create_change(control.SetLimit, limit_kw=1000 + index, **window)
        grid.regions[CENTRAL].commit(changes=[change])


def test_listing_reads_only_the_changes_that_it_returns():
    """Case `line_listing_deposes_leader`."""
    grid, generator = ScriptedGrid(), random.Random(0)
    central = grid.regions[CENTRAL]
    commit_limits(grid, 1000, generator)
    grid.exchange_messages()
    commit_limits(grid, 120, generator)
    lines, replication = central.machine.lines, central.machine.line_replication
    records = list(lines.records.values())
    steps = lines.settings.list_steps(CENTRAL_TO_SOUTH, LIMIT_SUBJECT, START, START + 50)
    expected = [
        control.ChangeRecord(each.change, each.timestamp, index >= 1000)
        for index, each in enumerate(records)
        if index >= 1000 or each.change.change_id in {step.change_id for step in steps}
    ]

    class UniterableRecords(dict):
        values = items = __iter__ = None

    with (
        mock.patch.object(lines.settings.trail, "records", UniterableRecords(lines.records)),
        mock.patch.object(replication, "is_stored", wraps=replication.is_stored) as is_stored,
    ):
        report = get_direction_report(central, start_interval=START, interval_count=50)

    assert report.changes == expected
    assert 120 < len(expected) < 200
    assert is_stored.call_count == 121


def test_stored_change_is_pending_until_the_interval_of_its_version():
    grid = ScriptedGrid()
    central = grid.regions[CENTRAL]
    grid.time_ms += INTERVAL_MS
    commit_limits(grid, 1, random.Random(0))
    grid.exchange_messages()
    settings = central.machine.lines.settings
    # As after a recovery whose clock is behind that of the lost log.
    (record,) = settings.trail.records.values()
    change = create_change(control.SetQuota, operator_index=0, quota_kw=1)
    settings.trail.add_records([type(record)(change, 1, version=(1, 1))])
    central.machine.line_replication._stored_version = (1, 1)
    central.machine.lines.current_interval -= 1

    assert [each.pending for each in get_direction_report(central).changes] == [True, False]


class TimedLeader:
    """Each reading of its clock takes 0.6 ms, and so does each step of a listing."""

    def __init__(self):
        self.central = ScriptedGrid().regions[CENTRAL]
        self.tick_callbacks, self.clock = [], mock.Mock(side_effect=itertools.count(0, 0.0006))
        self.listings = LoopScheduler(self.clock, self.tick_callbacks.append)
        self.curtailed_sites = CurtailedSites(self.central.machine, self.central)
        self.status = mock.Mock()

    def request_listing(self, reply, **fields):
        serve_line_report(self.central.machine, self, control.ListLines(**fields), reply)

    def run_tick(self, is_leading=True):
        self.tick_callbacks.pop()(is_leading)


def test_listings_take_a_bounded_part_of_each_tick_and_spare_the_control_room():
    """Case `line_listings_stall_leader`."""
    leader, site_results, staff_results = TimedLeader(), [], []
    for interval_count in range(1, 31):
        leader.request_listing(
            site_results.append, interval_count=interval_count, include_sites=False
        )
    leader.request_listing(staff_results.append)
    assert (len(site_results), len(staff_results)) == (1, 0)

    for _ in range(2):
        leader.run_tick()
    assert (len(site_results), len(staff_results)) == (3, 1)

    while leader.tick_callbacks:
        previous_count = leader.clock.call_count
        leader.run_tick()
        assert leader.clock.call_count - previous_count <= 2 * 4
    assert [len(each.directions[0].limit_kw) for each in site_results] == list(range(1, 31))


def test_equal_waiting_listings_share_a_report_and_fail_with_the_term():
    leader, results = TimedLeader(), []
    for _ in range(30):
        leader.request_listing(results.append)
    for _ in range(2):
        leader.run_tick()
    assert len(results) == 30
    assert len(set(map(id, results))) == 3

    for interval_count in range(1, 11):
        leader.request_listing(results.append, interval_count=interval_count)
    leader.run_tick(is_leading=False)

    assert len(results) == 40
    assert isinstance(results[-1], UnavailableError)
