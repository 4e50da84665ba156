"""One seeded run of scripted regions that are lost and recovered, in any order of their entries.

Chunks are cut, delayed and repeated. A recovery starts from any earlier snapshot or an empty disk,
and the replaced group keeps answering its sites. Unless two recoveries overlap, no answer is lost.
"""

import copy
import itertools
import random
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from cerise.protocol.codes import NO_DIRECTION, Flag, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.recovery.phases import Phase
from cerise.reservations.state.batch import create_configuration
from cerise.reservations.transitions.protection import find_stalled_releases
from tests.reservations.exports import check_overlaps, check_totals, read_export
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import MemoryStorage, create_change

_LINES = ((0, 1), (1, 2), (0, 2), (1, 3))
_LIMIT_KW = 1000
_STEP_COUNT = 400
_MAX_RECOVERY_COUNT = 6


@dataclass
class _Shift:
    """What a site has been told."""

    request: np.ndarray
    source: int
    base: "_Shift | None"
    statuses: set = field(default_factory=set)
    granted_kw: int = 0
    route: tuple = ()
    is_stopped: bool = False
    # The source's export row at the first `accepted`, and at the first confirmed release.
    accepted_row: tuple | None = None
    released_row: tuple | None = None

    @property
    def id_low(self):
        return self.request["id_low"].item()

    @property
    def is_running(self):
        return self.granted_kw > 0 and not self.is_stopped


def _copy_disk(region):
    return region.take_snapshot(), dict(region.files.contents)


def _restore_files(region, contents):
    region.files = MemoryStorage(dict(contents), random.Random(region.grid.time_ms))


class RecoveryScenario:
    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.grid = ScriptedGrid(lines=_LINES, limit_kw=_LIMIT_KW, admission_window_seconds=600)
        self.permits_overlap, self.has_overlap = seed % 5 == 0, False
        self.shifts, self.chunks, self.cut_links, self.counts = [], [], set(), Counter()
        self.replaced_groups = {}
        # By region, the copies that are prefixes of its log. The first is the empty disk.
        self.disks = [[(None, {})] for _ in self.grid.regions]

    def run(self):
        """Raise AssertionError on a violation, and otherwise return counts of what happened."""
        weights = {
            self.request_shift: 6,
            self.collect_votes: 5,
            self.look_up_shift: 12,
            self.end_shift: 6,
            self.time_out_shift: 2,
            self.change_limit: 2,
            self.send_chunk: 10,
            self.deliver_chunk: 10,
            self.exchange_chunk: 20,
            self.exchange_all_chunks: 6,
            self.run_bulk_work: 12,
            self.copy_disk: 2,
            self.change_links: 1,
            self.install_manifest: 1,
            self.recover_region: 0.2,
        }
        scaled = [weight * self.generator.choice((0.3, 1, 1, 3)) for weight in weights.values()]
        for action in self.generator.choices(list(weights), scaled, k=_STEP_COUNT):
            self.grid.time_ms += self.generator.choice((0, 1, 1, 20))
            action()
            self.check_lines()
        self.check_final_state()
        return self.counts

    def choose_region(self):
        return self.generator.choice((0, 0, 0, 1, 1, 2, 3))

    def choose_group(self, index):
        is_replaced = index in self.replaced_groups and self.generator.random() < 0.25
        return self.replaced_groups[index] if is_replaced else self.grid.regions[index]

    def choose_shift(self):
        running = [shift for shift in self.shifts if shift.is_running]
        return self.generator.choice(running[-4:] + self.shifts[-5:])

    def list_responsive_peers(self, group):
        peers = [index for index in range(len(self.disks)) if index != group.index]
        return self.generator.sample(peers, self.generator.randint(0, len(peers)))

    def submit(self, group, shift, kind):
        options = {"responsive_peers": self.list_responsive_peers(group)}
        response = group.submit(shift.request, kind, **options)
        is_answered = response is not None and response["id_low"] == shift.id_low
        if is_answered and not group.is_withheld(response):
            self.record_response(group, shift, response)

    def record_response(self, group, shift, response):
        status = Status(response["status"])
        shift.statuses.add(status)
        if status == Status.ACCEPTED and not shift.granted_kw:
            shift.granted_kw = int(response["power_kw"])
            shift.route = tuple(int(x) for x in response["route"] if x != NO_DIRECTION)
            shift.accepted_row = read_export(group.machine)[shift.id_low]
            self.counts["acceptances"] += 1
            if shift.base is not None:
                shift.base.is_stopped = True
        elif status in (Status.REVOKED, Status.CANCELLING, Status.CANCELLED):
            shift.is_stopped = True
            if not response["flags"] & Flag.UNACKNOWLEDGED and shift.released_row is None:
                shift.released_row = read_export(group.machine).get(shift.id_low, ())

    def request_shift(self):
        generator, source = self.generator, self.choose_region()
        bases = [shift for shift in self.shifts if shift.is_running and shift.source == source]
        base = generator.choice(bases) if bases and generator.random() < 0.5 else None
        request = self.grid.create_request(
            generator.choice([index for index in range(len(self.disks)) if index != source]),
            generator.choice((100, 300, _LIMIT_KW)),
            START_INTERVAL,
            min_power_kw=generator.choice((0, 50, 50)),
            replaces=base and base.request,
        )
        self.shifts.append(shift := _Shift(request, source, base))
        self.submit(self.choose_group(source), shift, Kind.RESERVE)

    def collect_votes(self):
        """Deliver a new shift's prepares and votes, but not its outcome."""
        self.request_shift()
        shift = self.shifts[-1]
        peers = [index for index in range(len(self.disks)) if index != shift.source]
        for peer in peers:
            self.transfer_chunk(shift.source, peer)
        if shift.base is not None and self.generator.random() < 0.2:
            self.grid.time_ms += 1
            shift.base.is_stopped = True
            self.submit(self.grid.regions[shift.source], shift.base, Kind.CANCEL)
            for link in [
                (shift.source, peer := self.generator.choice(peers)),
                (peer, shift.source),
            ]:
                self.transfer_chunk(*link)
            self.submit(self.grid.regions[shift.source], shift.base, Kind.LOOKUP)
        for peer in peers:
            self.transfer_chunk(peer, shift.source)
        self.submit(self.grid.regions[shift.source], shift, Kind.LOOKUP)
        has_dependency = len(shift.route) > 1 or shift.base is not None
        if self.generator.random() < (0.5 if has_dependency else 0.05):
            self.recover_region(shift.source)
            if len(shift.route) > 1 and self.generator.random() < 0.5:
                self.set_limit(shift.route[1], 0)

    def look_up_shift(self):
        if self.shifts:
            shift = self.choose_shift()
            self.submit(self.choose_group(shift.source), shift, Kind.LOOKUP)

    def end_shift(self):
        if self.shifts:
            stopped = [x for x in self.shifts if x.is_stopped and x.released_row is None]
            shift = self.generator.choice([*stopped[-3:], self.choose_shift()])
            shift.is_stopped = True
            is_revoked = Status.REVOKED in shift.statuses
            kind = Kind.ACKNOWLEDGE_REVOCATION if is_revoked else Kind.CANCEL
            self.submit(self.choose_group(shift.source), shift, kind)

    def time_out_shift(self):
        if self.shifts:
            shift = self.generator.choice(self.shifts[-3:])
            group = self.choose_group(shift.source)
            group.time_out(shift.request, responsive_peers=self.list_responsive_peers(group))

    def change_limit(self):
        direction = self.generator.randrange(2 * len(_LINES))
        self.set_limit(direction, self.generator.choice((0, 200, _LIMIT_KW, _LIMIT_KW)))

    def set_limit(self, direction, limit_kw):
        group = self.grid.regions[self.grid.alliance.topology.get_direction(direction).source]
        if group.machine.recovery.phase != Phase.REBUILDING:
            change = create_change(SetLimit, direction, limit_kw=limit_kw, curtail=True)
            group.commit(changes=[change])

    def create_chunk(self):
        sender, receiver = self.generator.sample(range(len(self.disks)), 2)
        if (sender, receiver) in self.cut_links:
            return None
        max_count = self.generator.choice((1, 3, 1000, 1000))
        chunk = self.choose_group(sender).create_chunk(self.grid.regions[receiver], max_count)
        return receiver, chunk

    def send_chunk(self):
        self.chunks += filter(None, [self.create_chunk()])

    def deliver_chunk(self):
        if self.chunks:
            index = self.generator.randrange(len(self.chunks))
            is_repeated = self.generator.random() < 0.2
            receiver, chunk = self.chunks[index] if is_repeated else self.chunks.pop(index)
            self.choose_group(receiver).commit(chunks=[chunk])

    def exchange_chunk(self):
        if addressed := self.create_chunk():
            self.choose_group(addressed[0]).commit(chunks=[addressed[1]])

    def transfer_chunk(self, sender, receiver):
        if (sender, receiver) not in self.cut_links:
            self.grid.regions[sender].send_to(self.grid.regions[receiver])

    def exchange_all_chunks(self):
        for sender, receiver in itertools.permutations(range(len(self.disks)), 2):
            self.transfer_chunk(sender, receiver)

    def run_bulk_work(self):
        self.choose_group(self.generator.randrange(len(self.disks))).run_bulk_work()

    def copy_disk(self):
        index = self.choose_region()
        self.disks[index].append(_copy_disk(self.grid.regions[index]))

    def change_links(self):
        index, links = self.choose_region(), list(itertools.permutations(range(len(self.disks)), 2))
        self.cut_links = self.generator.choice(
            [
                *(set(), set(), set()),
                {link for link in links if index in link},
                {link for link in links if link[0] == index},
                {link for link in links if self.generator.random() < 0.3},
            ]
        )

    def install_manifest(self):
        region = self.generator.choice(self.grid.regions)
        region.commit(configuration=create_configuration(self.grid.alliance, region.index))

    def recover_region(self, index=None):
        index = self.choose_region() if index is None else index
        region, disks = self.grid.regions[index], self.disks[index]
        phases = [each.machine.recovery.phase for each in self.grid.regions if each is not region]
        is_overlap = Phase.REBUILDING in phases
        is_limited = self.counts["recoveries"] == _MAX_RECOVERY_COUNT
        if is_limited or (is_overlap and not self.permits_overlap):
            return
        self.has_overlap |= is_overlap
        disks.append(_copy_disk(region))
        self.replaced_groups[index] = replaced = copy.copy(region)
        replaced.responses, replaced.revocations = [], []
        _restore_files(replaced, disks[-1][1])
        replaced.restore_snapshot(disks[-1][0])
        del disks[self.generator.randrange(len(disks)) + 1 :]
        _restore_files(region, disks[-1][1])
        self.grid.time_ms += self.generator.choice((1, 5000))
        force_recovery(region, disks[-1][0])
        self.counts["recoveries"] += 1

    def replace_witnesses(self):
        """Do what a leader does for the releases that no receiver can protect."""
        for region in self.grid.regions:
            peers = [each.index for each in self.grid.regions if each is not region]
            keys = np.empty(_STEP_COUNT, KEY_DTYPE)
            count = find_stalled_releases(region.machine.arrays, sum(1 << x for x in peers), keys)
            commands = create_commands(Kind.REPLACE_WITNESS, region.index, keys[:count])
            region.commit(commands=commands, responsive_peers=peers)

    def check_lines(self):
        """A site runs only the last accepted shift of a chain of replacements."""
        loads_kw = Counter()
        for shift in self.shifts:
            loads_kw.update(dict.fromkeys(shift.route, shift.granted_kw * shift.is_running))
        assert max(loads_kw.values(), default=0) <= _LIMIT_KW, "a line is overloaded"

    def check_final_state(self):
        regions = self.grid.regions
        for _ in range(5):
            self.replace_witnesses()
            resend_records(self.grid)
        assert Phase.REBUILDING not in [region.machine.recovery.phase for region in regions]
        for region in regions:
            assert not region.machine.streams.halted_regions
            assert len(region.machine.select_pending_shifts()) == 0, "a shift is undecided"
            assert region.machine.unprotected.is_empty, "an outcome is unprotected"
            self.counts["derived_acceptances"] += len(region.machine.recovery.accepted_shifts)
        self.counts["overlaps"] += self.has_overlap
        if not self.has_overlap:
            self.check_answers([read_export(region.machine) for region in regions])
            self.check_ledgers()

    def check_answers(self, exports):
        for region, export in zip(self.grid.regions, exports, strict=True):
            assert region.machine.recovery.phase == Phase.SERVING
            check_totals(region.machine)
            check_overlaps(region.machine)
            for id_low, row in export.items():
                assert row == exports[row.source].get(id_low), "the exports of two regions differ"
        directions = self.grid.alliance.topology.list_directions()
        replaced_ids = []
        for shift in self.shifts:
            row = exports[shift.source].get(shift.id_low)
            response = self.grid.regions[shift.source].submit(shift.request, Kind.LOOKUP)
            assert Status.REFUSED not in shift.statuses or row is None, "a refusal is reversed"
            if row is not None and shift.base is not None:
                replaced_ids.append(shift.base.id_low)
                base_row = exports[shift.source][shift.base.id_low]
                assert (base_row.reason, base_row.ended_ms) == (Reason.REPLACED, row.decided_ms)
            if shift.granted_kw:
                assert row is not None, "an acceptance is lost"
                assert row.decided_ms == shift.accepted_row.decided_ms, "an acceptance has moved"
                assert response["power_kw"] == shift.granted_kw, "a grant has changed"
                for direction in shift.route:
                    assert shift.id_low in exports[directions[direction].destination]
            if shift.released_row is not None:
                assert response["status"] != Status.ACCEPTED, "a release is lost"
                assert not response["flags"] & Flag.UNACKNOWLEDGED, "a release is lost"
                assert (row or ())[2:] == shift.released_row[2:], "a termination has changed"
        assert len(set(replaced_ids)) == len(replaced_ids), "a shift has two replacements"

    def check_ledgers(self):
        """Once every shift is released, nothing may be left on any line."""
        for region in self.grid.regions:
            for direction in region.machine.lines.initial_limits_kw:
                assert region.get_reserved_kw(direction, START_INTERVAL) <= _LIMIT_KW
        for shift in self.shifts:
            self.grid.regions[shift.source].submit(shift.request, Kind.CANCEL)
        self.grid.exchange_messages()
        assert self.grid.count_open_shifts() == 0
        for region in self.grid.regions:
            for direction in region.machine.lines.initial_limits_kw:
                assert region.get_reserved_kw(direction, START_INTERVAL) == 0
