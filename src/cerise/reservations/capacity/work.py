"""Estimates the CPU time that applying a request, command or message takes for its intervals.

Only leaders use these figures, to bound their entries and frames, so they are no replicated rule.
"""

from typing import Any

from cerise.jit import compile_subroutine
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, Kind
from cerise.reservations.capacity.counters import get_interface_weight
from cerise.reservations.records import OUTCOME_MESSAGE_DTYPE
from cerise.reservations.table.index import find_frozen_row, find_live_row, may_be_stored
from cerise.reservations.table.layout import Key, State
from cerise.reservations.table.memory import Record, create_record_cast, get_record_at
from cerise.reservations.table.shifts import is_holding
from cerise.reservations.table.source_times import unpack_window

# For each interval of each counter: all changes that a request causes in its source, and the one
# that a message causes.
BOOKING_NS = 12
_MESSAGE_NS = 4
# What a record costs without its intervals. Limits on entries and frames are in these units.
_RECORD_NS = 700
# A row in a file is assumed to be this long. BOOKING_NS has the margin for the longest window.
_UNREAD_INTERVAL_COUNT = HORIZON_INTERVAL_COUNT // 4
_BOOKING_KINDS = (Kind.PREPARE.value, Kind.ABORT.value, Kind.VOTE.value, Kind.REVOKE.value)
_OUTCOME_KINDS = (
    Kind.COMMIT.value,
    Kind.RELEASE.value,
    Kind.RESTORE.value,
    Kind.REPLACED.value,
    Kind.RELEASED.value,
    Kind.REPORT.value,
    Kind.REPORT_RELEASE.value,
    Kind.REPORT_HOLD.value,
    Kind.REPORT_REFUSAL.value,
    Kind.WITNESS.value,
)
_view_as_outcome = create_record_cast(OUTCOME_MESSAGE_DTYPE)


@compile_subroutine
def count_route_counters(state: State, route: Any) -> Any:
    """Return 1 for a line, plus the number of interfaces of any region that `route` uses."""
    count = 1
    for index in range(len(state.routing.weights)):
        count += get_interface_weight(state.routing.weights, index, route) != 0
    return count


@compile_subroutine
def estimate_release_ns(state: State, key: Key, source: Any) -> Any:
    """Return the time to end the shift of `key`. No file is read."""
    table = state.table
    row_index = find_live_row(table, key, source)
    if row_index >= 0:
        row = table.rows[row_index]
    elif not may_be_stored(table, key):
        return 0
    else:
        address = find_frozen_row(table, key, source, True)
        if address == 0:
            return BOOKING_NS * _UNREAD_INTERVAL_COUNT * (1 + len(state.ledger.interfaces))
        row = get_record_at(table.rows, address, 0)
    if not is_holding(row):
        return 0
    return BOOKING_NS * row.interval_count * count_route_counters(state, row.route)


@compile_subroutine
def compute_key_cost(state: State, key: Record, source: Any) -> Any:
    """Return the cost of a command's `key`, in records."""
    own_key = Key(key.id_high, key.id_low, key.site_key)
    return 1 + estimate_release_ns(state, own_key, source) // _RECORD_NS


@compile_subroutine
def compute_message_cost(state: State, message: Record) -> Any:
    """Return the cost of `message` for its receiver, in records."""
    if int(message.kind) in _BOOKING_KINDS:
        interval_count = message.interval_count + 0
    elif int(message.kind) in _OUTCOME_KINDS:
        start, end = unpack_window(_view_as_outcome(message))
        interval_count = end - start
    else:
        return 1
    counter_count = count_route_counters(state, message.route)
    return 1 + _MESSAGE_NS * interval_count * counter_count // _RECORD_NS
