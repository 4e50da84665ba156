"""The kernels, the table of transitions and the reference model agree after every step."""

import random

import numpy as np

from cerise.protocol.codes import Flag, Kind
from cerise.protocol.control import SetLimit
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.records import MESSAGE_DTYPE
from cerise.reservations.transitions.states import TRANSITIONS, ShiftState
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.shift_model import HOLDING_STATES, SOURCE, Shift, ShiftModel
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)

DIRECTION_BY_OWNER = {NORTH: NORTH_TO_CENTRAL, CENTRAL: CENTRAL_TO_SOUTH}
STREAMS = [(NORTH, CENTRAL), (NORTH, SOUTH), (CENTRAL, NORTH), (SOUTH, NORTH)]
# By the region whose line is too small for it.
POWERS_KW = {None: 10, CENTRAL: 500, NORTH: 5000}


def read_messages(chunk):
    """Return the index, kind and ID of each message about a shift."""
    messages = np.frombuffer(chunk.messages, MESSAGE_DTYPE)[["kind", "id_low"]].tolist()
    return [(index, *x) for index, x in enumerate(messages) if x[0] < Kind.RESEND_FINISHED]


class Comparison:
    """Takes each step in a grid and in the model. Every shift has an interval of its own."""

    def __init__(self, seed):
        self.generator, self.model = random.Random(seed), ShiftModel(3)
        self.grid = ScriptedGrid(limit_kw=1000)
        self.grid.regions[CENTRAL].commit(changes=[create_change(SetLimit, limit_kw=100)])
        self.shifts, self.requests = [], []

    def add_shift(self):
        full_region = self.generator.choice([None, None, None, None, CENTRAL, NORTH])
        known = [shift for shift in self.shifts[-6:] if shift.states[SOURCE] != ShiftState.UNKNOWN]
        replaced = self.generator.choice(known) if known and self.generator.random() < 0.4 else None
        number, base = len(self.shifts), replaced and self.requests[replaced.number]
        self.shifts.append(Shift(number, full_region, replaced))
        start, power_kw = START_INTERVAL + 1 + number, POWERS_KW[full_region]
        request = self.grid.create_request(SOUTH, power_kw, start, id_low=number, replaces=base)
        self.requests.append(request)
        if self.generator.random() < 0.9:
            self.submit(self.shifts[-1], Kind.RESERVE)

    def submit(self, shift, kind):
        replaced_state = shift.replaced and shift.replaced.states[SOURCE]
        if kind == Kind.RESERVE and replaced_state == ShiftState.REFUSED:
            # The result depends on the peers' receipts, which the model lacks.
            return
        self.grid.regions[NORTH].submit(self.requests[shift.number], kind)
        if kind == Kind.RESERVE:
            self.model.reserve(shift)
        elif kind == Kind.CANCEL:
            self.model.cancel(shift)
        else:
            self.model.acknowledge(shift)

    def curtail(self, owner, shift):
        if shift.states[owner] not in HOLDING_STATES:
            return
        request, region = self.requests[shift.number], self.grid.regions[owner]
        start = request["start_interval"].item()
        window = {"start_interval": start, "end_interval": start + 1}
        direction = DIRECTION_BY_OWNER[owner]
        region.commit(
            changes=[create_change(SetLimit, direction, limit_kw=0, curtail=True, **window)]
        )
        region.commit(commands=create_commands(Kind.CURTAIL, NORTH, request))
        self.model.curtail(owner, shift)

    def deliver_messages(self, sender, receiver):
        sending_region, receiving_region = self.grid.regions[sender], self.grid.regions[receiver]
        messages = read_messages(sending_region.create_chunk(receiving_region))
        if messages:
            count = self.generator.randrange(len(messages)) + 1
            chunk = sending_region.create_chunk(receiving_region, messages[count - 1][0] + 1)
            receiving_region.commit(chunks=[chunk])
            for _ in range(count):
                self.model.deliver_message(sender, receiver)

    def take_step(self):
        draw = self.generator.random()
        shift = self.generator.choice(self.shifts[-6:] or [None])
        if shift is None or draw < 0.12:
            self.add_shift()
        elif draw < 0.3:
            kinds = [Kind.RESERVE, Kind.CANCEL, *[Kind.ACKNOWLEDGE_REVOCATION] * 3]
            self.submit(shift, self.generator.choice(kinds))
        elif draw < 0.33:
            self.grid.regions[NORTH].time_out(self.requests[shift.number])
            self.model.time_out(shift)
        elif draw < 0.38:
            self.curtail(self.generator.choice([NORTH, CENTRAL]), shift)
        else:
            self.deliver_messages(*self.generator.choice(STREAMS))

    def check_agreement(self):
        for region in self.grid.regions:
            rows = region.machine.store.live_rows[["id_low", "status", "flags"]].tolist()
            actual = {
                number: ShiftState.UNACKNOWLEDGED if flags & Flag.UNACKNOWLEDGED else status
                for number, status, flags in rows
            }
            states = {shift.number: shift.states[region.index] for shift in self.shifts}
            assert actual == {number: state for number, state in states.items() if state}
        for sender, receiver in STREAMS:
            chunk = self.grid.regions[sender].create_chunk(self.grid.regions[receiver])
            messages = self.model.streams[sender, receiver]
            expected = [(kind, shift.number) for kind, shift, _ in messages]
            assert [message[1:] for message in read_messages(chunk)] == expected


def test_kernels_follow_the_model_through_every_transition():
    transitions = set()

    for seed in range(30):
        comparison = Comparison(seed)
        for _ in range(400):
            comparison.take_step()
            comparison.check_agreement()
        transitions |= comparison.model.transitions

    assert transitions == {
        (state, event, next_state)
        for (state, event), (next_states, _) in TRANSITIONS.items()
        for next_state in next_states
    }
