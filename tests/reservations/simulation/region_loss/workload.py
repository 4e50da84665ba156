"""Random operations, most of which compete for the lines of the region that is lost next."""

import math
from functools import partial

from cerise.protocol import control
from cerise.protocol.codes import INTERVAL_MS, Kind
from tests.reservations.simulation.grid import START_INTERVAL
from tests.reservations.simulation.region_loss.record import CLOSURE, LIMIT
from tests.reservations.simulation.region_loss.sites import OPERATOR_COUNT

LIMIT_KW = 1000
# Every shift ends before this interval.
END_INTERVAL = START_INTERVAL + 7
# No random operation uses this interval.
SPARE_INTERVAL = END_INTERVAL - 1


class Workload:
    def __init__(self, deployment, record, sites, control_room):
        self._simulation, self._generator = deployment.simulation, deployment.generator
        self._record, self._sites, self._control_room = record, sites, control_room
        self._regions = deployment.regions
        self._directions = deployment.manifest.alliance.topology.list_directions()
        weights = {
            self._request_plain_shift: 10,
            self._request_flexible_shift: 4,
            self._replace_shift: 4,
            self._cancel_shift: 12,
            self._repeat_shift: 4,
            self._change_limit: 0.8,
            self._change_closure_or_quota: 0.5,
            self._read_export: 1.5,
        }
        self._actions = list(weights)
        self._weights = [x * self._generator.choice((0.2, 1, 1, 2)) for x in weights.values()]
        self.target = 0

    def start_operations(self, duration_seconds, rate):
        """Schedule about `rate` operations a second."""
        count = round(duration_seconds * rate)
        for action in self._generator.choices(self._actions, self._weights, k=count):
            self._simulation.call_later(self._generator.uniform(0, duration_seconds), action)

    def fill_lines(self, start=None):
        """Request all that is left of each line in the interval `start`, by default the next."""
        start = start or self._simulation.get_true_time_ms() // INTERVAL_MS + 1
        for line in self._directions:
            arguments = line.source, line.destination, LIMIT_KW, start
            for sink in self._record.sink_names:
                if self._record.counter_regions[sink] == line.destination:
                    shift = self._sites.create_shift(*arguments, sink=sink, min_power_kw=1)
                    self._sites.submit(shift)
            self._sites.submit(self._sites.create_shift(*arguments, min_power_kw=1))

    def list_neighbors(self, region):
        return [each.destination for each in self._directions if each.source == region]

    def _choose_direction(self, includes_sinks=False):
        regions = {
            counter: region
            for counter, region in self._record.counter_regions.items()
            if includes_sinks or counter not in self._record.sink_names
        }
        owned = [counter for counter, region in regions.items() if region == self.target]
        return self._generator.choice(owned if self._generator.random() < 0.8 else list(regions))

    def _choose_regions(self):
        """Return a source and a destination, often with the target as source or between them."""
        generator = self._generator
        neighbors = self.list_neighbors(self.target)
        draw = generator.random()
        if draw < 0.3 and len(neighbors) > 1:
            return generator.sample(neighbors, 2)
        if draw > 0.6 and len(self._record.counter_regions) > len(self._directions):
            # As a destination, the target has capacity to guard.
            return generator.choice([x for x in self._regions if x != self.target]), self.target
        source = self.target if draw < 0.75 else generator.choice(self._regions)
        return source, generator.choice([each for each in self._regions if each != source])

    def _choose_shift(self):
        shifts = list(self._record.shifts.values())
        shifts = [shift for shift in shifts if shift.request["start_interval"] < SPARE_INTERVAL]
        running = [shift for shift in shifts if shift.is_running]
        own = [shift for shift in running if shift.source == self.target]
        candidates = self._generator.choice([own, own, running, shifts[-3:], shifts])
        return self._generator.choice(candidates or shifts or [None])

    def _create_shift(self, source, destination, **options):
        generator = self._generator
        start_interval = self._simulation.get_true_time_ms() // INTERVAL_MS
        sinks = [
            x for x in self._record.sink_names if self._record.counter_regions[x] == destination
        ]
        if sinks and generator.random() < 0.6:
            options |= {"sink": sinks[0], "alternatives": ()}
        return self._sites.create_shift(
            source,
            destination,
            generator.choice([50, 100, 300, 300, 600, LIMIT_KW]),
            start_interval + generator.choice([0, 0, 1]),
            interval_count=generator.randint(1, 3),
            **options,
        )

    def _request_plain_shift(self):
        shift = self._create_shift(*self._choose_regions())
        # Sometimes a cancellation overtakes the request.
        delay_seconds = self._generator.choice([0, 0, 0, 0, 0.03])
        self._simulation.call_later(delay_seconds, self._sites.submit, shift)

    def _request_flexible_shift(self, base=None):
        generator = self._generator
        source, destination = (base.source, base.grant[2]) if base else self._choose_regions()
        others = [each for each in self._regions if each not in (source, destination)]
        destinations = [
            destination,
            *generator.sample(others, min(generator.randrange(2), len(others))),
        ]
        generator.shuffle(destinations)
        shift = self._create_shift(
            source,
            destinations[0],
            base=base,
            alternatives=destinations[1:],
            min_power_kw=generator.choice([0, 1, 100]),
            max_delay_intervals=generator.choice([0, 0, 1]),
        )
        self._sites.submit(shift)

    def _replace_shift(self):
        if (base := self._choose_shift()) and base.is_running:
            self._request_flexible_shift(base)

    def _cancel_shift(self):
        if shift := self._choose_shift():
            self._sites.submit(shift, Kind.CANCEL)

    def _repeat_shift(self):
        if shift := self._choose_shift():
            self._sites.submit(shift, self._generator.choice([Kind.LOOKUP, Kind.RESERVE]))

    def _change_limit(self):
        self._restrict_line(LIMIT, self._generator.choice([0, 400]), LIMIT_KW)

    def _change_closure_or_quota(self):
        subject = self._generator.choice([CLOSURE, self._generator.randrange(OPERATOR_COUNT)])
        self._restrict_line(subject, 0 if subject == CLOSURE else 200, math.inf)

    def _restrict_line(self, subject, restricted_kw, relaxed_kw):
        """Most restrictions end soon, so that the lines fill again."""

        def relax_line():
            self._control_room.open_count -= 1
            change_setting(relaxed_kw)

        change_setting = partial(
            self._control_room.change_setting, self._choose_direction(subject == LIMIT), subject
        )
        change_setting(restricted_kw)
        if self._generator.random() < 0.8:
            delay_seconds = self._generator.choice([0.1, 0.2, 0.6])
            self._control_room.open_count += 1
            self._simulation.call_later(delay_seconds, relax_line)

    def _read_export(self):
        generator, direction = self._generator, self._choose_direction()
        shift_filter = control.ShiftFilter(direction=generator.choice([None, direction]))
        end_interval = generator.choice([START_INTERVAL + 1] * 3 + [END_INTERVAL])
        call = generator.choice(
            [
                control.ScanShifts(filter=shift_filter),
                create_totals_call(shift_filter.direction, end_interval),
            ]
        )
        region = self._record.counter_regions[direction]
        self._control_room.read_export(region, call, self._record.exports)


def create_totals_call(direction, end_interval):
    return control.ReadTotals(
        filter=control.ShiftFilter(
            direction=direction,
            start_interval=START_INTERVAL,
            end_interval=end_interval,
            caller_index=0,
        )
    )
