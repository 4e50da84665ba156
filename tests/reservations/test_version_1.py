"""Regions are upgraded from format version 1 with shifts stored and messages in flight."""

from unittest.mock import patch

import pytest

from cerise.errors import CeriseError, StorageError
from cerise.protocol.codes import Kind, Status
from cerise.reservations import snapshots
from tests.reservations import scripted
from tests.reservations.exports import read_export
from tests.reservations.recovery import force_recovery, resend_records
from tests.reservations.support import CENTRAL, NORTH

REFUSAL = "format_version=1 and a forced recovery in progress"


@pytest.fixture
def grid():
    return scripted.ScriptedGrid(lines=((NORTH, CENTRAL),))


def write_version_1(module=scripted):
    return patch.object(module, "FORMAT_VERSION", 1)


def test_messages_without_times_restore_the_time_of_their_arrival(grid):
    north, central = grid.regions
    snapshot = north.take_snapshot()
    with write_version_1():
        request = grid.book_shift(north, central, 1000)
        north.submit(request, Kind.CANCEL)
    expected = (Status.CANCELLED, grid.time_ms, grid.time_ms + 20)
    grid.time_ms += 20
    grid.exchange_messages()
    grid.time_ms += 5000

    force_recovery(north, snapshot)
    resend_records(grid)

    (row,) = read_export(north.machine).values()
    assert (row.status, row.decided_ms, row.ended_ms) == expected


def test_each_step_of_a_rebuild_is_refused_and_not_taken_for_damage(grid):
    north, central = grid.regions
    grid.book_shift(north, central, 1000)

    def check_refusal(step, module=scripted):
        with write_version_1(module), pytest.raises(CeriseError, match=REFUSAL) as raised:
            step()
        assert not isinstance(raised.value, StorageError)

    check_refusal(lambda: force_recovery(north, north.take_snapshot()))
    north.commit()
    north.send_to(central)
    check_refusal(central.run_bulk_work)
    central.run_bulk_work()
    check_refusal(lambda: central.send_to(north))
    check_refusal(lambda: central.restore_snapshot(central.take_snapshot()), snapshots)
