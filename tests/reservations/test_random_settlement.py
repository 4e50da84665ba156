"""Exports of random histories equal a model that knows only the requests, responses and times."""

import os
import random
from dataclasses import dataclass
from datetime import timedelta

import numpy as np
import pytest

from cerise.client.export import ExportQuery
from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, Kind, Status
from cerise.protocol.control import KW_MS_PER_MWH, ScanShifts, SetLimit
from cerise.protocol.shifts import get_interval_start
from cerise.reservations.queries.jobs import create_job
from tests.reservations.exports import read_totals
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import ScriptedGrid
from tests.reservations.support import CHAIN, NORTH, MemoryStorage, create_change
from tests.reservations.test_attestation import START, attest_line, restore_from_sealed_files

SEEDS = range(int(os.environ.get("SETTLEMENT_SEED_COUNT", "10")))
NAMES = ("energy_mwh", "cancelled_mwh", "replaced_mwh", "held_mwh", "overlap_mwh")
NEVER_MS = 2**62
STEP_COUNT, MAX_STEP_MS = 40, 150_000


@dataclass
class Shift:
    request: np.ndarray
    route: set
    power_kw: int
    start_ms: int
    end_ms: int
    accepted_ms: int
    ended_ms: int = NEVER_MS
    released_ms: int = NEVER_MS
    is_cancelled: bool = False
    replacement: "Shift | None" = None

    def measure_energies(self, direction, period_ms):
        def measure(power_kw, *spans_ms):
            starts, ends = zip(period_ms, (self.start_ms, self.end_ms), *spans_ms, strict=True)
            return power_kw * max(min(ends) - max(starts), 0) / KW_MS_PER_MWH

        unused_mwh = measure(self.power_kw, (self.ended_ms, NEVER_MS))
        held_ms, other, overlap_mwh = (self.ended_ms, self.released_ms), self.replacement, 0
        if other and self.route <= other.route:
            power_kw = min(self.power_kw, other.power_kw)
            overlap_mwh = measure(power_kw, held_ms, (other.start_ms, other.end_ms))
        return (direction is None or direction in self.route) * np.array(
            [
                measure(self.power_kw, (self.accepted_ms, self.ended_ms)),
                unused_mwh * self.is_cancelled,
                unused_mwh * bool(other),
                measure(self.power_kw, held_ms),
                overlap_mwh,
            ]
        )


class History:
    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.grid = ScriptedGrid(lines=(*CHAIN, (1, 3), (2, 3)))
        self.north, self.shifts = self.grid.regions[NORTH], []
        self.directions = self.grid.alliance.topology.list_directions()
        self.disks = [[(None, {})] for _ in self.grid.regions]

    def choose_shift(self, is_ended):
        now = self.grid.time_ms
        shifts = [x for x in self.shifts if x.released_ms == NEVER_MS and x.end_ms > now + 1]
        return self.generator.choice(
            [x for x in shifts if (x.ended_ms != NEVER_MS) == is_ended] or [None]
        )

    def request_shift(self):
        generator, grid = self.generator, self.grid
        base = self.choose_shift(False) if generator.random() < 0.8 else None
        # The ID of a replacement may precede that of its base.
        grid.time_ms -= (age_ms := generator.choice((0, 5000)))
        request = grid.create_request(
            generator.choice((1, 2, 2, 3)),
            generator.randint(1, 9000),
            (grid.time_ms + age_ms + 1) // INTERVAL_MS + generator.randrange(4),
            generator.randint(1, 8),
            max_delay_intervals=generator.choice((0, 3)),
            replaces=base and base.request,
        )
        grid.time_ms += age_ms
        response = grid.decide(self.north, request)
        if response["status"] == Status.ACCEPTED:
            power_kw, start, count = response[
                ["power_kw", "start_interval", "interval_count"]
            ].item()
            route = set(response["route"].tolist()) - {NO_DIRECTION}
            window_ms = start * INTERVAL_MS, (start + count) * INTERVAL_MS
            self.shifts.append(Shift(request, route, power_kw, *window_ms, grid.time_ms))
            if base:
                base.ended_ms, base.replacement = grid.time_ms, self.shifts[-1]

    def cancel_shift(self):
        if shift := self.choose_shift(False):
            self.grid.decide(self.north, shift.request, Kind.CANCEL)
            shift.ended_ms = shift.released_ms = self.grid.time_ms
            shift.is_cancelled = True

    def release_shift(self):
        if shift := self.choose_shift(True):
            if self.generator.random() < 0.5:
                self.grid.decide(self.north, shift.request, Kind.ACKNOWLEDGE_REVOCATION)
            else:
                for direction in self.generator.sample(sorted(shift.route), len(shift.route)):
                    attest_line(self.grid, self.directions[direction].source, shift.request)
            shift.released_ms = self.grid.time_ms

    def curtail_line(self):
        direction = self.generator.choice((0, 2, 4))
        owner = self.grid.regions[self.directions[direction].source]
        for limit_kw in (10_000, 400_000):
            change = create_change(SetLimit, direction, limit_kw=limit_kw, curtail=True)
            owner.commit(changes=[change])
            resend_records(self.grid)
        for shift in self.shifts:
            if (
                shift.ended_ms == NEVER_MS
                and self.north.get_status(shift.request) == Status.REVOKED
            ):
                shift.ended_ms = self.grid.time_ms

    def restart_regions(self):
        restore_from_sealed_files(self.grid)
        for region, disks in zip(self.grid.regions, self.disks, strict=True):
            disks.append((region.take_snapshot(), dict(region.files.contents)))

    def recover_region(self):
        region = self.generator.choice([self.north, *self.grid.regions])
        disks = self.disks[region.index]
        del disks[self.generator.randrange(len(disks)) + 1 :]
        region.files = MemoryStorage(dict(disks[-1][1]), random.Random(self.grid.time_ms))
        force_recovery(region, disks[-1][0])
        resend_records(self.grid, [self.generator.choice(self.grid.regions)])
        for _ in range(2):
            resend_records(self.grid)

    def check_exports(self):
        first, last = sorted(self.generator.sample(range(-2, 16), 2))
        for direction in (None, 0, 2, 4):
            owner = NORTH if direction is None else self.directions[direction].source
            machine = self.grid.regions[owner].machine
            cut_ms = self.generator.randrange(1, INTERVAL_MS)
            for start, end, offset_ms in ((-2, 40, 0), (first, last, 0), (first, last, cut_ms)):
                period = START + start, START + end
                period_ms = [each * INTERVAL_MS + offset_ms for each in period]
                energies = (each.measure_energies(direction, period_ms) for each in self.shifts)
                expected = pytest.approx(sum(energies, np.zeros(len(NAMES))), abs=1e-8)
                times = [get_interval_start(x) + timedelta(milliseconds=offset_ms) for x in period]
                query = ExportQuery(start=times[0], end=times[1])
                page = create_job(machine, ScanShifts(filter=query.create_filter(direction)))()
                assert np.array(list(map(sum, query.measure_page(page)[1]))) == expected
                if offset_ms == 0:
                    bounds = {"start_interval": period[0], "end_interval": period[1]}
                    totals = read_totals(machine, NAMES, direction=direction, **bounds).values()
                    assert sum(map(np.array, totals), np.zeros(len(NAMES))) == expected

    def run(self):
        actions = [self.request_shift] * 6 + [self.release_shift] * 3 + [self.recover_region] * 2
        actions += [self.cancel_shift, self.curtail_line, self.restart_regions]
        for action in self.generator.choices(actions, k=STEP_COUNT):
            self.grid.time_ms += self.generator.choice((1, self.generator.randrange(MAX_STEP_MS)))
            action()
            if action == self.recover_region:
                self.check_exports()
        self.check_exports()


@pytest.mark.parametrize("seed", SEEDS)
def test_rows_and_totals_equal_the_model(seed):
    History(seed).run()
