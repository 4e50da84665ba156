"""One seeded run in which leaders lose the entries with the last votes on shifts."""

from collections import Counter
from unittest.mock import patch

from cerise.errors import UnavailableError
from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import ReadEvents, ScanShifts, ShiftFilter
from cerise.protocol.records import SHIFT_DTYPE, view_records
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.queries.jobs import create_job
from cerise.reservations.state import streams
from cerise.reservations.store import table_pool
from tests.reservations.simulation.grid import SimulatedGrid
from tests.reservations.simulation.scenario import generate_requests
from tests.reservations.support import CHAIN, TRIANGLE, shrink_store

_LIMIT_KW = 2500
_TRAFFIC_SECONDS = 1.5


class _Faults:
    """Reacts to each last vote, and to requests whose votes are about to arrive."""

    def __init__(self, grid):
        self._grid = grid
        self._network = grid.simulation.network
        self._is_faulty = False
        self.spared_region = None
        self.end_seconds = grid.simulation.now + _TRAFFIC_SECONDS
        self.counts = Counter()

    def handle_last_vote(self, machine, shift):
        grid, generator = self._grid, self._grid.generator
        self.counts["last_votes"] += 1
        if grid.simulation.now > self.end_seconds:
            return
        for delay_seconds in (0.001, generator.uniform(0, 0.3)):
            grid.simulation.call_later(delay_seconds, self._check_export, shift)
        if self._is_faulty or shift.source == self.spared_region or generator.random() < 0.7:
            return
        self._is_faulty = True
        self.counts["lost_entries"] += 1
        group = grid.groups[shift.source]
        (leader,) = (x for x in group.nodes if x.is_running and x.application.machine is machine)
        followers = [name for name in group.node_names if name != leader.name]
        # The deposed leader still hears its gateways and peers.
        self._network.partition([leader.name], followers)
        for other in grid.groups:
            if other is not group and generator.random() < 0.6:
                self._network.partition(other.node_names, followers, generator.random() < 0.5)
        grid.simulation.call_later(generator.choice([0.1, 0.3, 0.7]), self._heal_network)
        grid.simulation.call_later(generator.uniform(0, 0.2), self._end_shift, shift)

    def handle_acceptance(self, shift):
        """A committed response is sent after the first check that `handle_last_vote` schedules."""
        if not self._grid.writes_version_4:
            self.counts["committed_responses"] += 1
            self._grid.simulation.call_later(0.001, self._check_export, shift)

    def _heal_network(self):
        self._is_faulty = False
        self._network.heal()

    def _end_shift(self, shift):
        grid, draw = self._grid, self._grid.generator.random()
        if draw < 0.3:
            grid.submit(shift, Kind.CANCEL)
        elif draw < 0.7 and shift.route and not grid.control_room.calls:
            direction = grid.generator.choice(shift.route)
            grid.control_room.set_limit(direction, 0)
            grid.simulation.call_later(0.5, self._restore_limit, direction)

    def _restore_limit(self, direction):
        if not self._grid.control_room.calls and self._grid.simulation.now < self.end_seconds:
            self._grid.control_room.set_limit(direction, _LIMIT_KW)

    def _check_export(self, shift):
        """Ask every replica of the source for an export, which must show the acceptance."""
        if not shift.response_time_ms:
            return

        def check_page(page):
            if isinstance(page, UnavailableError):
                self.counts["unavailable_exports"] += 1
            elif not page.has_more or page.next_cursor > cursor[:16] + b"\xff":
                rows = view_records(page.rows, SHIFT_DTYPE)
                timestamps = rows["decided_timestamp"][rows["id_low"] == shift.request["id_low"]]
                is_recovered = shift.source == self.spared_region
                assert timestamps.any() or is_recovered, "an export lacks a shift"
                self.counts["checked_exports"] += 1

        cursor = b"".join(shift.request[x].item().to_bytes(8) for x in ("id_high", "id_low"))
        call = ScanShifts(cursor=cursor + bytes(5))
        for node in self._grid.groups[shift.source].nodes:
            # A leader of 0.3.0 delays its reads until it has applied what it has answered.
            if (
                node.is_running
                and node.application.leader
                and not node.application.has_unapplied_responses()
            ):
                node.call_later(0, handle_call, node.application, call, check_page)

    def cancel_undecided_shifts(self):
        """Cancel or curtail some shifts at about the time at which their votes arrive."""
        grid = self._grid
        if grid.simulation.now < self.end_seconds:
            for shift in list(grid.history.shifts.values())[-8:]:
                if 0.025 < grid.simulation.now - shift.start_seconds < 0.04 and not shift.statuses:
                    grid.submit(shift, grid.generator.choice([Kind.CANCEL, Kind.LOOKUP]))
            grid.simulation.call_later(grid.generator.expovariate(20), self.cancel_undecided_shifts)


class _FeedReader:
    """Follows the events of one region's own shifts, or of all shifts on its `direction`."""

    def __init__(self, grid, region, direction):
        self._grid, self._region, self._direction = grid, region, direction
        self._cursor = 0
        self.events = []

    def read_events(self):
        machine, has_more = self._grid.list_newest_machines()[self._region], True
        while has_more:
            call = ReadEvents(filter=ShiftFilter(direction=self._direction), cursor=self._cursor)
            page = create_job(machine, call)()
            self.events += view_records(page.rows, SHIFT_DTYPE)[["id_low", "status"]].tolist()
            self._cursor, has_more = page.next_cursor, page.has_more

    def poll_events(self):
        self.read_events()
        self._grid.simulation.call_later(0.2, self.poll_events)

    def check_events(self):
        late_reader = _FeedReader(self._grid, self._region, self._direction)
        late_reader.read_events()
        self.read_events()
        assert self.events == late_reader.events, "the feed depends on when it is read"


def _recover_region(grid, faults):
    generator, simulation = grid.generator, grid.simulation
    faults.spared_region = region = generator.randrange(len(grid.groups))
    survivor = generator.choice(grid.groups[region].nodes)
    old_disk = survivor.copy_disk()
    simulation.run_for(generator.uniform(0.1, 0.8))
    grid.force_recovery(region, survivor, old_disk)
    grid.history.excuse_lost_responses(region)
    simulation.run_for(generator.uniform(0, 1.5))
    grid.control_room.confirm_lines(region)


def run_random_scenario(seed, has_early_responses=True):
    """Raise AssertionError on a violation, and otherwise return counts of what happened."""
    with (
        patch.object(table_pool, "MIN_TABLE_CAPACITY", 8),
        patch.object(streams, "MIN_OUTBOX_CAPACITY", 4),
        shrink_store(max_carried_row_count=(100, 2, 0)[seed // 3 % 3]),
    ):
        grid = SimulatedGrid(
            seed,
            start_seconds=299.0 * (seed % 2),
            limit_kw=_LIMIT_KW,
            has_attestations=seed % 7 == 6,
            has_early_responses=has_early_responses,
            lines=TRIANGLE if seed % 3 == 0 else CHAIN,
            snapshot_interval_seconds=0.4,
        )
        # Slow commits keep several entries unapplied.
        grid.simulation.network.local_latency_seconds = (0.0005, 0.002)[seed // 2 % 2]
        faults = _Faults(grid)
        grid.handle_last_vote = faults.handle_last_vote
        grid.handle_acceptance = faults.handle_acceptance
        generate_requests(grid, faults.end_seconds, is_flexible=seed % 4 >= 2)
        faults.cancel_undecided_shifts()
        # A forced recovery repeats events.
        readers = [
            _FeedReader(grid, machine.region, direction)
            for machine in ([] if seed % 5 == 4 else grid.list_newest_machines())
            for direction in (None, *machine.lines.initial_limits_kw)
        ]
        for reader in readers:
            reader.poll_events()
        if seed % 5 == 4:
            _recover_region(grid, faults)
        grid.simulation.run_for(max(faults.end_seconds + 0.8 - grid.simulation.now, 0))
        grid.check_final_state()
        for reader in readers:
            reader.check_events()
    shifts = grid.history.shifts.values()
    return faults.counts + Counter(f"{Status(x.last_status).name.lower()}_shifts" for x in shifts)
