"""The states of a shift, and the table of the transitions between them.

A kernel applies an event only in a state for which the table has a row. A rebuild also merges
records (`merging.py`), which can skip states. `tests/reservations/shift_model.py` has the same
protocol in plain Python.
"""

from enum import IntEnum
from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import Status
from cerise.reservations.table.memory import Record
from cerise.reservations.table.shifts import is_unacknowledged


class ShiftState(IntEnum):
    """A row's status, except that Status.REVOKED is two states."""

    UNKNOWN = 0
    PENDING = Status.PENDING
    ACCEPTED = Status.ACCEPTED
    REFUSED = Status.REFUSED
    # Only in the source, until every participant has released the shift.
    CANCELLING = Status.CANCELLING
    CANCELLED = Status.CANCELLED
    REVOKED = Status.REVOKED
    # Revoked, but its site may still run the load, so it holds its lines.
    UNACKNOWLEDGED = 16


class Event(IntEnum):
    # In the source. A site's request, and its cancellation.
    RESERVE = 0
    CANCEL = 1
    # The site or its operator says that the load has stopped, or the shift's window has passed.
    ACKNOWLEDGE = 2
    VOTE = 3
    # A timeout, or the release of the shift that this one would replace.
    ABANDON = 4
    # The owner of an over-booked line has selected the shift.
    CURTAIL = 5
    # Another shift has been accepted as its replacement.
    REPLACE = 6
    RELEASED = 7
    # In a participant: the messages of these names.
    PREPARE = 8
    COMMIT = 9
    ABORT = 10
    RESTORE = 11
    RELEASE = 12


_UNKNOWN, _PENDING, _ACCEPTED, _REFUSED, _CANCELLING, _CANCELLED, _REVOKED, _UNACKNOWLEDGED = (
    ShiftState
)
# For a state and an event, the states that can follow. Those after the first set need a recovery,
# a cold start or a message that has been repeated.
TRANSITIONS: dict[tuple[ShiftState, Event], tuple[set[ShiftState], set[ShiftState]]] = {
    (_UNKNOWN, Event.RESERVE): ({_PENDING, _REFUSED}, set()),
    (_UNKNOWN, Event.CANCEL): ({_CANCELLED}, set()),
    (_PENDING, Event.VOTE): ({_PENDING, _ACCEPTED, _REFUSED}, set()),
    (_PENDING, Event.ABANDON): ({_REFUSED}, set()),
    (_PENDING, Event.CANCEL): ({_CANCELLING}, set()),
    (_PENDING, Event.CURTAIL): ({_REFUSED}, {_PENDING, _UNACKNOWLEDGED}),
    (_ACCEPTED, Event.CANCEL): ({_CANCELLING}, set()),
    (_ACCEPTED, Event.CURTAIL): ({_UNACKNOWLEDGED}, set()),
    (_ACCEPTED, Event.REPLACE): ({_UNACKNOWLEDGED}, set()),
    (_CANCELLING, Event.RELEASED): ({_CANCELLING, _CANCELLED}, set()),
    (_UNACKNOWLEDGED, Event.ACKNOWLEDGE): ({_REVOKED}, set()),
    # A no vote stores nothing.
    (_UNKNOWN, Event.PREPARE): ({_PENDING, _UNKNOWN}, set()),
    (_UNKNOWN, Event.RELEASE): ({_CANCELLED}, {_REVOKED}),
    (_UNKNOWN, Event.RESTORE): (set(), {_ACCEPTED, _UNACKNOWLEDGED}),
    (_PENDING, Event.COMMIT): ({_ACCEPTED}, set()),
    (_PENDING, Event.ABORT): ({_REFUSED}, set()),
    (_PENDING, Event.RELEASE): ({_CANCELLED}, {_REVOKED}),
    (_PENDING, Event.RESTORE): (set(), {_ACCEPTED, _UNACKNOWLEDGED}),
    (_ACCEPTED, Event.ABORT): (set(), {_ACCEPTED, _REFUSED}),
    (_ACCEPTED, Event.RELEASE): ({_CANCELLED}, {_REVOKED}),
    (_ACCEPTED, Event.RESTORE): ({_UNACKNOWLEDGED}, {_ACCEPTED}),
    (_UNACKNOWLEDGED, Event.ABORT): (set(), {_REVOKED, _REFUSED}),
    (_UNACKNOWLEDGED, Event.RELEASE): ({_REVOKED}, {_CANCELLED}),
}
# By Event, a bit for each state in which it has a transition.
_STATE_MASKS = tuple(
    sum(1 << state for state, other_event in TRANSITIONS if other_event == event) for event in Event
)


@compile_subroutine
def get_shift_state(shift: Record) -> Any:
    return ShiftState.UNACKNOWLEDGED.value if is_unacknowledged(shift) else shift.status + 0


@compile_subroutine
def has_transition(shift: Record, event: Event) -> Any:
    """Return whether `event` applies to the state of `shift`."""
    return _STATE_MASKS[event.value] >> get_shift_state(shift) & 1 != 0
