"""Sites and control rooms, and the record of what they were told.

The record is kept from answers alone, so it shares no logic with the replicas.
"""

import itertools
from collections import Counter, deque
from dataclasses import dataclass, field

import msgspec
import numpy as np
from msgspec.structs import replace

from cerise.errors import CeriseError
from cerise.protocol.codes import NO_DIRECTION, Flag, InvalidField, Kind, Reason, Status
from cerise.protocol.control import AttestStopped, ConfirmLimits, ListLines, SetLimit
from cerise.protocol.records import RESPONSE_DTYPE
from cerise.protocol.replica_wire import FrameKind, Leadership
from tests.reservations.simulation.nodes import get_gateway_name
from tests.reservations.support import change_fields, create_timed_id

_RETRY_SECONDS = 0.06
_DECISIONS = {Status.ACCEPTED, Status.REFUSED}
_TERMINATIONS = {Status.CANCELLING, Status.CANCELLED, Status.REVOKED}


def _is_expired(response):
    return response["reason"] == Reason.EXPIRED and response["route"][0] == NO_DIRECTION


@dataclass
class SiteShift:
    source: int
    request: np.ndarray
    start_seconds: float
    statuses: set = field(default_factory=set)
    first_response: np.void | None = None
    answer_seconds: float | None = None
    # The source's log time when it first sent `accepted`, or 0.
    response_time_ms: int = 0
    # From the last answer to an outstanding request. Any other answer may be an old, delayed one.
    last_status: Status | None = None
    last_reason: Reason | None = None
    route: tuple = ()
    # The accepted (power_kw, start_interval, destination).
    grant: tuple = ()
    # The shift that this one asks to replace, and the accepted replacement of this one.
    base: "SiteShift | None" = None
    replacement: "SiteShift | None" = None
    # Whether only the source had stored the acceptance when it lost its log.
    is_acceptance_lost: bool = False
    # The directions whose regions lost their logs before any other region had the acceptance.
    lost_vote_directions: set = field(default_factory=set)
    # The site runs the load from an acceptance until it decides to stop.
    is_running: bool = False
    has_stopped: bool = False
    is_cancelled: bool = False
    # The directions whose owners attest that the load has stopped. It goes on on the others.
    attested_directions: set = field(default_factory=set)

    @property
    def load_kw(self):
        """The granted power by direction and interval."""
        power_kw, start, _ = self.grant
        intervals = range(start, start + int(self.request["interval_count"][0]))
        return dict.fromkeys(itertools.product(self.route, intervals), power_kw)

    def get_line(self, counter):
        """Return the direction by which the shift uses `counter`."""
        return counter

    @property
    def site_key(self):
        return self.request["site_key"].item()


class History:
    """Raises AssertionError as soon as the sites' loads exceed a limit in force."""

    def __init__(self, limit_kw, get_current_interval):
        self._get_current_interval = get_current_interval
        self.shifts = {}
        self.load_kw = Counter()
        self.initial_limit_kw = limit_kw
        self.limits_kw = {}
        self.recovered_regions = set()

    def get_limit_kw(self, direction):
        return self.limits_kw.get(direction, self.initial_limit_kw)

    def set_limit(self, direction, limit_kw):
        self.limits_kw[direction] = limit_kw
        self._check_cells([cell for cell in self.load_kw if cell[0] == direction])

    def record_response(self, response, now):
        shift = self.shifts[int(response["id_low"])]
        status = Status(response["status"])
        assert response["validation_error"] != InvalidField.ID_CONFLICT, "a retry is invalid"
        if status not in _DECISIONS | _TERMINATIONS:
            return
        shift.statuses.add(status)
        if shift.first_response is None:
            shift.first_response, shift.answer_seconds = response, now - shift.start_seconds
        assert shift.statuses == {Status.REFUSED} or Status.REFUSED not in shift.statuses, (
            "two decisions for one ID"
        )
        assert shift.is_cancelled or status not in (Status.CANCELLING, Status.CANCELLED), (
            "cancelled without a request"
        )
        if status == Status.REVOKED and shift.is_running:
            has_passed = all(
                interval < self._get_current_interval() for _, interval in shift.load_kw
            )
            assert has_passed or response["flags"] & Flag.UNACKNOWLEDGED, (
                "released while its site runs it"
            )
        if status == Status.REFUSED:
            assert response["reason"] == shift.first_response["reason"], (
                "two reasons for one refusal"
            )
        if status == Status.ACCEPTED:
            route = tuple(
                int(direction) for direction in response["route"] if direction != NO_DIRECTION
            )
            assert shift.route in ((), route), "two routes for one ID"
            shift.route = route
            self._record_grant(shift, response)
            if not shift.is_running and not shift.has_stopped:
                shift.is_running = True
                self._add_load(shift, 1)

    def _record_grant(self, shift, response):
        grant = response[["power_kw", "start_interval", "destination"]].item()
        assert shift.grant in ((), grant), "two grants for one ID"
        shift.grant, (request,) = grant, shift.request
        power_kw, start, destination = grant
        alternatives = request["alternative_destinations"][: request["alternative_count"]]
        assert (
            (request["min_power_kw"] or request["power_kw"]) <= power_kw <= request["power_kw"]
            and 0 <= start - int(request["start_interval"]) <= request["max_delay_intervals"]
            and destination in (request["destination"], *alternatives)
        ), "a grant that was not requested"
        if shift.base is not None:
            other = shift.base.replacement
            assert other is None or other is shift or other.is_acceptance_lost, (
                "two replacements of one shift"
            )
            shift.base.replacement = shift
            self.stop_load(shift.base)

    def excuse_lost_responses(self, region):
        """Forget the refusals and cancellations that a forced recovery of `region` may lose.

        Every region of the route has released a granted shift that was reported as `cancelled`.
        """
        self.recovered_regions.add(region)
        for shift in self.shifts.values():
            is_released = {Status.ACCEPTED, Status.CANCELLED} <= shift.statuses
            if shift.source == region and not shift.is_running and not is_released:
                shift.statuses, shift.first_response, shift.route = set(), None, ()
                shift.grant = ()

    def check_final_responses(self):
        """Check that nothing a site was told has been undone, given a last lookup of each shift."""
        for shift in self.shifts.values():
            if shift.replacement is not None and not shift.replacement.is_acceptance_lost:
                assert shift.last_status != Status.ACCEPTED, "a replaced shift is booked"
            if shift.is_running:
                assert shift.last_status in (Status.ACCEPTED, Status.REVOKED), (
                    "an accepted shift is lost"
                )
            if shift.statuses == {Status.REFUSED} and _is_expired(shift.first_response):
                # A recovery refuses earlier IDs without a record, so a lookup finds nothing.
                assert shift.last_status == Status.REJECTED, "an expired ID has a record"
                assert shift.source in self.recovered_regions, "an ID expired without a recovery"
            elif shift.statuses & (_TERMINATIONS | {Status.REFUSED}):
                assert shift.last_status in shift.statuses - {Status.ACCEPTED}, (
                    "an ended shift is booked"
                )

    def stop_load(self, shift):
        if shift.is_running:
            self._add_load(shift, -1)
        shift.is_running, shift.has_stopped = False, True

    def disconnect_site(self, site_key, direction):
        """Take the load of the site's shifts off `direction`, and off no other."""
        for shift in self.shifts.values():
            if shift.site_key == site_key and direction not in shift.attested_directions:
                for cell, power_kw in shift.load_kw.items() if shift.is_running else ():
                    self.load_kw[cell] -= power_kw * (shift.get_line(cell[0]) == direction)
                shift.attested_directions.add(direction)

    def _add_load(self, shift, sign):
        for cell, power_kw in shift.load_kw.items():
            if shift.get_line(cell[0]) not in shift.attested_directions:
                self.load_kw[cell] += sign * power_kw
        self._check_cells(shift.load_kw)

    def _check_cells(self, cells):
        for cell in cells:
            if cell[1] >= self._get_current_interval():
                assert self.load_kw[cell] <= self.get_limit_kw(cell[0]), f"overloaded line: {cell}"


class Gateway:
    """Repeats each request until its answer is final, and acknowledges revocations late."""

    def __init__(self, grid, region, index):
        self._grid = grid
        self._region = region
        self._index = index
        self._endpoint = grid.simulation.add_endpoint(
            get_gateway_name(region, index), self._handle_message, zone=grid.groups[region].name
        )
        self._nodes = grid.groups[region].nodes
        self._leadership = (-1, -1)
        self._leader_slot = 0
        self._tag = 0
        self.states_cancellation_times = True
        self.unanswered = {}
        # The requests that were sent after their site had heard of the shift's termination.
        self._tags_after_termination = set()

    def submit(self, shift, kind):
        self._tag += 1
        fields = {"kind": kind, "tag": self._tag}
        if kind == Kind.CANCEL and self.states_cancellation_times:
            fields["start_interval"] = self._grid.get_time_ms() // 1000
        self.unanswered[self._tag] = change_fields(shift.request, **fields)
        if shift.statuses & _TERMINATIONS:
            self._tags_after_termination.add(self._tag)
        self._repeat_request(self._tag)

    def reconnect(self):
        for node in self._nodes:
            self._endpoint.send(node.name, ("connect", self._index))

    def _send_request(self, request):
        self._endpoint.send(
            self._nodes[self._leader_slot].name, ("requests", self._index, request.tobytes())
        )

    def _repeat_request(self, tag):
        if tag in self.unanswered:
            self._send_request(self.unanswered[tag])
            self._grid.simulation.call_later(_RETRY_SECONDS, lambda: self._repeat_request(tag))

    def _handle_message(self, _source_name, message):
        kind, slot, payload = message
        if kind == FrameKind.LEADERSHIP:
            leadership = msgspec.msgpack.decode(payload, type=Leadership)
            if leadership.is_leader and (leadership.epoch, leadership.term) > self._leadership:
                self._leadership, self._leader_slot = (leadership.epoch, leadership.term), slot
                for request in self.unanswered.values():
                    self._send_request(request)
            return
        if kind == FrameKind.RESET_REVOCATIONS:
            return
        for response in np.frombuffer(payload, RESPONSE_DTYPE):
            self._deliver_response(response)
            if response["flags"] & Flag.UNACKNOWLEDGED and self._grid.acknowledges_revocations:
                shift = self._grid.history.shifts[int(response["id_low"])]
                delay_seconds = self._grid.generator.choice([0.0, 0.02, 0.4])
                if self._grid.attesting_room is not None:
                    delay_seconds += 0.8
                    self._grid.attesting_room.attest_revocation(shift)
                self._grid.simulation.call_later(
                    delay_seconds, lambda shift=shift: self._acknowledge(shift)
                )
            request = self.unanswered.get(int(response["tag"]))
            if (
                kind == FrameKind.ANSWERS
                and request is not None
                and request[["id_low", "kind"]].item(0) == response[["id_low", "kind"]].item()
            ):
                self._finish_request(response)

    def _deliver_response(self, response):
        """A site may hear of a replacement late, and runs the old shift until then."""
        history, simulation = self._grid.history, self._grid.simulation
        is_replacement = history.shifts[int(response["id_low"])].base is not None
        if (
            is_replacement
            and response[["kind", "status"]].item() == (Kind.RESERVE, Status.ACCEPTED)
            and self._grid.generator.random() < 0.5
        ):
            simulation.call_later(0.04, history.record_response, response, simulation.now)
        else:
            history.record_response(response, simulation.now)

    def _finish_request(self, response):
        status, shift = (
            Status(response["status"]),
            self._grid.history.shifts[int(response["id_low"])],
        )
        if shift.statuses & _TERMINATIONS and int(response["tag"]) in self._tags_after_termination:
            assert status != Status.ACCEPTED, "accepted after its termination"
        shift.last_status, shift.last_reason = status, Reason(response["reason"])
        is_retryable = response["reason"] in (
            Reason.OVERLOADED,
            Reason.REBUILDING,
            Reason.NO_LEADER,
        )
        if status not in (Status.PENDING, Status.CANCELLING) and not is_retryable:
            del self.unanswered[int(response["tag"])]

    def _acknowledge(self, shift):
        self._grid.history.stop_load(shift)
        self.submit(shift, Kind.ACKNOWLEDGE_REVOCATION)


class ControlRoom:
    """Makes one call at a time. A lower limit is in force once the owner reports it applied.

    It stays in force if a forced recovery loses it, because the physical line has not changed.
    """

    def __init__(self, grid, name="control-room"):
        self._grid = grid
        self._endpoint = grid.simulation.add_endpoint(name, self._handle_message)
        self._change_ids = (
            f"{create_timed_id(grid.get_time_ms())}-{name}-{index}" for index in itertools.count()
        )
        self._requested_limits_kw = {}
        # By `change_id`, the offset of the clock that a limit's first call has read.
        self._clock_offsets_ms = {}
        # (region, call) pairs. The first is repeated until it succeeds.
        self.calls = deque()
        self.applied_count = self.confirmation_count = 0

    def set_limit(self, direction, limit_kw):
        history = self._grid.history
        history.set_limit(direction, max(limit_kw, history.get_limit_kw(direction)))
        self._requested_limits_kw[direction] = limit_kw
        time_ms = self._grid.get_time_ms()
        self._submit_change(
            SetLimit, direction, limit_kw=limit_kw, curtail=True, caller_time_ms=time_ms
        )

    def attest_revocation(self, shift):
        """Disconnect the site from one line of the shift's route, and attest that."""
        if directions := sorted(set(shift.route) - shift.attested_directions):
            direction = self._grid.generator.choice(directions)
            self._grid.history.disconnect_site(shift.site_key, direction)
            self._submit_change(
                AttestStopped, direction, operator_index=0, site_index=shift.site_key
            )

    def confirm_lines(self, region):
        """Read the region's lines, repeat the limits that it has lost, and confirm."""
        self._submit_call(region, ListLines())

    def _submit_change(self, change_type, direction, **fields):
        change = change_type(
            change_id=next(self._change_ids), direction=direction, actor="", reason="", **fields
        )
        self._submit_call(self._grid.alliance.topology.get_direction(direction).source, change)

    def _submit_call(self, region, call):
        if isinstance(call, SetLimit):
            elapsed_ms = int(1000 * self._grid.simulation.now)
            self._clock_offsets_ms[call.change_id] = call.caller_time_ms - elapsed_ms
        self.calls.append((region, call))
        self._repeat_call(region, call)

    def _is_current(self, call):
        if isinstance(call, SetLimit) and self.calls:
            return call.change_id == getattr(self.calls[0][1], "change_id", None)
        return bool(self.calls) and self.calls[0][1] is call

    def _repeat_call(self, region, call):
        if self._is_current(call):
            if isinstance(call, SetLimit):
                # Like a client, it reads its clock for each repetition.
                elapsed_ms = int(1000 * self._grid.simulation.now)
                time_ms = self._clock_offsets_ms[call.change_id] + elapsed_ms
                call = replace(call, caller_time_ms=time_ms)
            for node in self._grid.groups[region].nodes:
                self._endpoint.send(node.name, ("call", call))
            self._grid.simulation.call_later(_RETRY_SECONDS, self._repeat_call, region, call)

    def _handle_message(self, _source_name, message):
        call, result = message
        if not self._is_current(call) or isinstance(result, CeriseError):
            return
        if isinstance(call, ListLines):
            for report in result.directions:
                self._confirm_direction(report)
        elif result.status != "applied":
            return
        elif isinstance(call, SetLimit):
            self._grid.history.set_limit(call.direction, call.limit_kw)
            self.applied_count += 1
        elif isinstance(call, ConfirmLimits):
            self.confirmation_count += 1
        self.calls.popleft()
        if self.calls:
            self._repeat_call(*self.calls[0])

    def _confirm_direction(self, report):
        limit_kw = self._requested_limits_kw.get(report.direction)
        if limit_kw not in (None, report.limit_kw[0]):
            self.set_limit(report.direction, limit_kw)
        if report.unconfirmed:
            self._submit_change(
                ConfirmLimits, report.direction, recovery_epoch=report.recovery_epoch
            )
