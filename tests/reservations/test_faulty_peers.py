"""Outside its own forced recovery, no message of a peer books a line past its limit."""

import numpy as np
import pytest

from cerise.protocol.codes import INTERVAL_MS, NO_DIRECTION, Kind, Reason, Status
from cerise.protocol.control import SetLimit
from cerise.protocol.records import view_bytes
from cerise.reservations.records import MESSAGE_DTYPE, OUTCOME_MESSAGE_DTYPE
from cerise.reservations.state.batch import Chunk
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import (
    CENTRAL,
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    SOUTH,
    create_change,
)


@pytest.fixture
def grid():
    return ScriptedGrid()


def create_message(kind, request):
    """Return a message about `request`, on the route from north to south."""
    message = np.zeros(1, MESSAGE_DTYPE if kind == Kind.PREPARE else OUTCOME_MESSAGE_DTYPE)
    for name in set(message.dtype.names) & set(request.dtype.names):
        message[name] = request[name]
    message["kind"] = kind
    message["route"] = [NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH] + [NO_DIRECTION] * 8
    if kind != Kind.PREPARE:
        window = (request["start_interval"].item() - START_INTERVAL + 2**13) << 10 | 1
        message["packed_window_high"], message["packed_window_low"] = divmod(window, 2**16)
        message["acceptance_offset_ms"] = 2**31
    return message


def deliver_message(sender, receiver, message):
    """Commit `message` as the first of the stream, and return the kinds of the replies."""
    running_hash = 0
    for word in message.view("<u8").tolist():
        running_hash = (running_hash ^ word) * 0x9E3779B97F4A7C15 % 2**64
        running_hash ^= running_hash >> 32
    receiver.commit(
        chunks=[Chunk(sender.index, (0, 0), 0, 0, 0, running_hash, view_bytes(message))]
    )
    assert receiver.machine.streams.get_positions(sender.index)[2] == 1
    return np.frombuffer(receiver.create_chunk(sender).messages, MESSAGE_DTYPE)["kind"].tolist()


@pytest.mark.parametrize(
    ("power_kw", "expected_kw", "expected_replies"),
    [(400_000, 400_000, []), (400_001, 0, [Kind.REVOKE])],
)
def test_unknown_shift_is_restored_only_if_it_fits(grid, power_kw, expected_kw, expected_replies):
    north, central, _ = grid.regions
    restore = create_message(Kind.RESTORE, grid.create_request(SOUTH, power_kw))

    assert deliver_message(north, central, restore) == expected_replies
    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == expected_kw


def test_shift_beyond_the_ledger_is_not_restored(grid):
    north, central, _ = grid.regions
    request = grid.create_request(SOUTH, 1, START_INTERVAL + 800)

    assert deliver_message(north, central, create_message(Kind.RESTORE, request)) == [Kind.REVOKE]


def test_prepare_that_names_the_owner_as_its_destination_is_checked_too(grid):
    north, central, _ = grid.regions

    deliver_message(
        north, central, create_message(Kind.PREPARE, grid.create_request(CENTRAL, 400_001))
    )

    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 0


def test_report_does_not_stand_in_for_another_regions_vote(grid):
    north, _, south = grid.regions
    request = grid.create_request(SOUTH, 1)
    north.submit(request)

    deliver_message(south, north, create_message(Kind.REPORT, request))

    assert north.get_status(request) == Status.PENDING


def test_own_recovery_restores_a_shift_over_the_limit_and_curtails_it(grid):
    north, central, south = grid.regions
    central.commit(changes=[create_change(SetLimit, limit_kw=10)])
    snapshot = central.take_snapshot()
    central.commit(changes=[create_change(SetLimit, limit_kw=20)])
    request = grid.book_shift(north, south, 20)
    central.commit(changes=[create_change(SetLimit, limit_kw=10, curtail=True)])
    grid.exchange_messages()
    grid.time_ms += INTERVAL_MS

    force_recovery(central, snapshot)
    resend_records(grid)
    resend_records(grid)

    assert central.get_reserved_kw(CENTRAL_TO_SOUTH) == 20
    assert north.submit(request, Kind.LOOKUP)["reason"] == Reason.CURTAILED
