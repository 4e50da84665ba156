"""The shift protocol in plain Python, without recoveries, for a route through every region.

Capacity is not modelled: each request says which region's line it does not fit, if any.
"""

from collections import defaultdict, deque
from dataclasses import dataclass, field

from cerise.protocol.codes import Kind
from cerise.reservations.transitions.states import Event, ShiftState

UNKNOWN, PENDING, ACCEPTED, REFUSED, CANCELLING, CANCELLED, REVOKED, UNACKNOWLEDGED = ShiftState
HOLDING_STATES = (PENDING, ACCEPTED, UNACKNOWLEDGED)
SOURCE = 0


@dataclass
class Shift:
    """One shift, with its state in each region."""

    number: int
    full_region: int | None = None
    replaced: "Shift | None" = None
    states: dict = field(default_factory=lambda: defaultdict(lambda: UNKNOWN))
    awaited_regions: set = field(default_factory=set)
    curtailing_regions: set = field(default_factory=set)
    # The other one of a shift and its replacement, since they were paired in the source.
    paired: "Shift | None" = None
    is_replaced: bool = False

    def get_paired_shift(self):
        is_paired = self.paired is not None and self.paired.paired is self
        shifts = (self, self.paired)
        if is_paired and all(shift.states[SOURCE] in HOLDING_STATES for shift in shifts):
            return self.paired
        return None


class ShiftModel:
    def __init__(self, region_count):
        self.participants = range(1, region_count)
        # By (sender, receiver): the kind, the shift, and the source's state or the vote.
        self.streams = defaultdict(deque)
        self.transitions = set()

    def _set_state(self, region, shift, event, state):
        self.transitions.add((shift.states[region], event, state))
        shift.states[region] = state

    def _announce(self, shift, event, state, kind):
        self._set_state(SOURCE, shift, event, state)
        shift.awaited_regions = set(self.participants)
        for region in self.participants:
            self.streams[SOURCE, region].append((kind, shift, state))

    def _release(self, shift, event, state):
        paired = shift.get_paired_shift()
        if paired is not None and paired.states[SOURCE] == PENDING:
            self._announce(paired, Event.ABANDON, REFUSED, Kind.ABORT)
        self._announce(shift, event, state, Kind.RELEASE)

    def reserve(self, shift):
        if shift.states[SOURCE] != UNKNOWN:
            return
        replaced, may_hold = shift.replaced, shift.full_region != SOURCE
        if replaced is not None:
            state = replaced.states[SOURCE]
            is_curtailed = state in (UNACKNOWLEDGED, REVOKED) and not replaced.is_replaced
            if state not in (PENDING, ACCEPTED) and not is_curtailed:
                # The request is invalid, and leaves no record.
                return
            may_hold &= state == ACCEPTED and replaced.get_paired_shift() is None
        if not may_hold:
            self._set_state(SOURCE, shift, Event.RESERVE, REFUSED)
            return
        if replaced is not None:
            shift.paired, replaced.paired = replaced, shift
        self._announce(shift, Event.RESERVE, PENDING, Kind.PREPARE)

    def cancel(self, shift):
        if shift.states[SOURCE] == UNKNOWN:
            self._set_state(SOURCE, shift, Event.CANCEL, CANCELLED)
        elif shift.states[SOURCE] in (PENDING, ACCEPTED):
            self._release(shift, Event.CANCEL, CANCELLING)
        else:
            self.acknowledge(shift)

    def acknowledge(self, shift):
        if shift.states[SOURCE] == UNACKNOWLEDGED:
            self._release(shift, Event.ACKNOWLEDGE, REVOKED)

    def time_out(self, shift):
        if shift.states[SOURCE] == PENDING:
            self._announce(shift, Event.ABANDON, REFUSED, Kind.ABORT)

    def curtail(self, region, shift):
        """The line that `region` owns no longer has room for `shift`."""
        state = shift.states[region]
        if region == SOURCE and state == PENDING:
            self._announce(shift, Event.CURTAIL, REFUSED, Kind.ABORT)
        elif region == SOURCE and state == ACCEPTED:
            self._announce(shift, Event.CURTAIL, UNACKNOWLEDGED, Kind.RESTORE)
        elif state in (PENDING, ACCEPTED) and region not in shift.curtailing_regions:
            shift.curtailing_regions.add(region)
            self.streams[region, SOURCE].append((Kind.REVOKE, shift, None))

    def deliver_message(self, sender, receiver):
        kind, shift, value = self.streams[sender, receiver].popleft()
        if receiver != SOURCE:
            self._apply_in_participant(receiver, kind, shift, value)
        elif kind == Kind.REVOKE:
            self.curtail(SOURCE, shift)
        elif kind == Kind.VOTE and shift.states[SOURCE] == PENDING:
            self._count_vote(sender, shift, value)
        elif kind == Kind.RELEASED and shift.states[SOURCE] == CANCELLING:
            shift.awaited_regions.discard(sender)
            state = CANCELLING if shift.awaited_regions else CANCELLED
            self._set_state(SOURCE, shift, Event.RELEASED, state)

    def _count_vote(self, region, shift, is_yes):
        shift.awaited_regions.discard(region)
        replaced = shift.replaced
        if is_yes and shift.awaited_regions:
            self._set_state(SOURCE, shift, Event.VOTE, PENDING)
        elif not is_yes or (replaced is not None and replaced.states[SOURCE] != ACCEPTED):
            self._announce(shift, Event.VOTE, REFUSED, Kind.ABORT)
        else:
            self._announce(shift, Event.VOTE, ACCEPTED, Kind.COMMIT)
            if replaced is not None:
                replaced.is_replaced = True
                self._announce(replaced, Event.REPLACE, UNACKNOWLEDGED, Kind.RESTORE)

    def _apply_in_participant(self, region, kind, shift, source_state):
        if kind == Kind.PREPARE:
            is_yes = shift.full_region != region
            self._set_state(region, shift, Event.PREPARE, PENDING if is_yes else UNKNOWN)
            self.streams[region, SOURCE].append((Kind.VOTE, shift, is_yes))
        elif kind == Kind.RELEASE:
            state = CANCELLED if source_state == CANCELLING else REVOKED
            self._set_state(region, shift, Event.RELEASE, state)
            self.streams[region, SOURCE].append((Kind.RELEASED, shift, None))
        elif shift.states[region] != UNKNOWN:
            self._set_state(region, shift, Event[kind.name], source_state)
