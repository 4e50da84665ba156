"""What clients sent and got, and the physical load that follows from it."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from fractions import Fraction
from typing import NamedTuple

from cerise.protocol.codes import Kind, Reason, Status
from cerise.protocol.sink_names import compute_counter
from tests.reservations.simulation.clients import History, SiteShift

LIMIT, CLOSURE = "limit", "closure"
CANCELLATIONS = Status.CANCELLING, Status.CANCELLED


class Answer(NamedTuple):
    sent_seconds: float
    received_seconds: float
    # The group that the gateway followed.
    group: object
    status: Status
    reason: Reason
    is_unacknowledged: bool
    # (power_kw, start_interval, destination)
    grant: tuple
    route: tuple
    # The interface or sink that a refusal or revocation names, or 0.
    limiting_counter: int
    # (direction, interval, free_kw) of that limit, or None.
    limit: tuple | None
    # That of the request. A pushed revocation has none.
    kind: Kind | None

    @property
    def is_release(self):
        is_acknowledged = self.status == Status.REVOKED and not self.is_unacknowledged
        return is_acknowledged or self.status in CANCELLATIONS

    def __repr__(self):
        return (
            f"{self.status.name}/{self.reason.name}{'!' * self.is_unacknowledged} {self.grant} on "
            f"{self.route} by {self.group.name} ({self.sent_seconds:.3f} to "
            f"{self.received_seconds:.3f} s)"
        )


@dataclass(eq=False)
class RecordedShift(SiteShift):
    answers: list = field(default_factory=list)
    # The groups to which a RESERVE was sent. More than one may have decided it.
    reserving_groups: set = field(default_factory=set)
    cancelling_groups: set = field(default_factory=set)
    cancellation_seconds: float = math.inf
    # The result of `Record.list_charges` for the accepted route.
    charges: dict = field(default_factory=dict)
    # The counter of its sink.
    sink: int | None = None

    @property
    def load_kw(self):
        power_kw, start, _ = self.grant
        return {
            (counter, interval): math.ceil(power_kw * weight)
            for counter, (_, weight) in self.charges.items()
            for interval in range(start, start + self.request["interval_count"].item())
        }

    def get_line(self, counter):
        return self.charges[counter][0]

    @property
    def id_low(self):
        return self.request["id_low"].item()

    def find_answer(self, status):
        return next((answer for answer in self.answers if answer.status == status), None)


@dataclass
class Change:
    """A line change. `allowed_kw` is the most that it lets one new shift have."""

    call: object
    allowed_kw: float
    sent_seconds: float
    applied_seconds: float = math.inf


class Export(NamedTuple):
    region: int
    call: object
    # The region's time, as the leader had last told the gateway.
    start_time_ms: int
    received_seconds: float
    groups: set
    pages: list


class Record(History):
    def __init__(self, limit_kw, get_current_interval, topology):
        super().__init__(limit_kw, get_current_interval)
        self._interfaces = {253 - index: x for index, x in enumerate(topology.interfaces)}
        # The region of each line direction, interface and sink.
        self.counter_regions = {x: y.source for x, y in enumerate(topology.list_directions())}
        self.counter_regions |= {x: y.region_index for x, y in self._interfaces.items()}
        self.sink_names = {}
        # By (direction, subject), oldest first. A quota's subject is the operator's index.
        self.changes = defaultdict(list)
        # Attestations and operators' acknowledgements.
        self.declarations = []
        self.exports = []
        # (shift, group, sent_seconds, finished_seconds) of each attempt, answered or not.
        self.attempts = []
        self.counts = Counter()
        # Sites may run shifts on these that no region knows, until their owners have asked them.
        self.unconfirmed_directions = set()

    def add_sink(self, name, region):
        self.sink_names[compute_counter(name)] = name
        self.counter_regions[compute_counter(name)] = region

    def list_charges(self, route, sink=None):
        """Return (line direction, weight) for each counter that a shift on `route` uses."""
        charges = {direction: (direction, 1) for direction in route}
        if sink is not None and route:
            charges[sink] = route[-1], 1
        return charges | {
            counter: (direction, Fraction(weight, 1000))
            for counter, interface in self._interfaces.items()
            for direction, weight in zip(interface.directions, interface.weights, strict=True)
            if direction in route
        }

    def list_possible_values(self, key, start_seconds, end_seconds=math.inf):
        """Return each `allowed_kw` that the setting can have had between the two times."""
        values = [self.initial_limit_kw if key[1] == LIMIT else math.inf]
        for change in self.changes[key]:
            if change.applied_seconds < start_seconds:
                values = []
            if change.sent_seconds <= end_seconds:
                values.append(change.allowed_kw)
        return values

    def update_limit(self, direction):
        """A lower limit is physical once it is `applied`, and a higher one once it is sent."""
        limit_kw = max(self.list_possible_values((direction, LIMIT), math.inf))
        if direction not in self.unconfirmed_directions or limit_kw > self.get_limit_kw(direction):
            self.set_limit(direction, limit_kw)

    def start_load(self, shift, answer):
        """Run the accepted `shift`, unless its site has stopped it."""
        if shift.is_running:
            self._add_load(shift, -1)
        shift.grant, shift.route = answer.grant, answer.route
        shift.charges = self.list_charges(answer.route, shift.sink)
        if shift.base is not None:
            self.stop_load(shift.base)
        if not shift.has_stopped:
            shift.is_running = True
            self._add_load(shift, 1)

    def stop_site(self, site_key):
        for shift in self.shifts.values():
            if shift.site_key == site_key:
                self.stop_load(shift)
