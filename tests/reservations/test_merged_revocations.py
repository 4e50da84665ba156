"""Revocations whose receivers lag share records, which protect them like separate ones."""

import numpy as np
import pytest

from cerise.protocol.codes import Kind, Status
from cerise.protocol.control import SetLimit
from cerise.reservations.leader.background_scans import create_commands
from cerise.reservations.queries.protection import create_protection_check
from cerise.reservations.state.outcome_queue import mark_unprotected_rows
from cerise.reservations.table.layout import VOID_SEQUENCE
from cerise.reservations.table.scanning import Selection
from cerise.reservations.transitions.protection import MAX_UNAPPLIED_MESSAGE_COUNT, void_sequences
from tests.reservations.scripted import START_INTERVAL, ScriptedGrid
from tests.reservations.support import CENTRAL, SOUTH, create_change

BATCH_SIZE = 1000


def revoke_shifts(region, requests):
    for command in create_commands(Kind.CURTAIL, CENTRAL, requests):
        region.commit(commands=[command])


def is_protected(region, **conditions):
    selection = Selection(**conditions)
    return create_protection_check(region.machine, selection, includes_revocations=True)()


@pytest.fixture
def backlog():
    """A grid whose south lags, and three accepted shifts of another operator above the limit."""
    grid = ScriptedGrid(limit_kw=100_000)
    _, central, south = grid.regions
    batches = []
    for _ in range(MAX_UNAPPLIED_MESSAGE_COUNT // BATCH_SIZE + 4):
        batches.append(grid.create_request(SOUTH, 1).repeat(BATCH_SIZE))
        batches[-1]["id_low"] = np.arange(BATCH_SIZE)
        central.commit([batches[-1]])
        grid.exchange_messages()
    shifts = [
        grid.book_shift(central, south, 1, start_interval=START_INTERVAL + offset, operator_index=1)
        for offset in (5, 3, 8)
    ]
    central.commit(changes=[create_change(SetLimit, limit_kw=0, curtail=True)])
    revoke_shifts(central, np.concatenate(batches))
    return grid, shifts


def test_queue_stays_bounded_while_the_receiver_is_silent(backlog):
    grid, _ = backlog
    central = grid.regions[CENTRAL]
    assert central.machine.get_register("open_count") == 20_000
    assert len(central.machine.unprotected.list_outcomes()) <= MAX_UNAPPLIED_MESSAGE_COUNT + 2


def test_merged_revocations_are_unprotected_until_the_last_is_applied(backlog):
    grid, shifts = backlog
    _, central, south = grid.regions
    revoke_shifts(central, shifts[0])
    first_end_sequence = central.machine.streams.get_positions(SOUTH)[1]
    revoke_shifts(central, np.concatenate(shifts[1:]))
    central.restore_snapshot(central.take_snapshot())
    assert list(map(central.get_status, shifts)) == [Status.REVOKED] * 3

    while (count := first_end_sequence - south.machine.streams.get_positions(CENTRAL)[2]) > 0:
        south.commit(chunks=[central.create_chunk(south, min(count, BATCH_SIZE))])
    south.send_to(central)

    outcomes = central.machine.unprotected.list_outcomes()
    assert len(outcomes) == 1
    for start in (START_INTERVAL + 3, START_INTERVAL + 8):
        assert not is_protected(central, start_interval=start, end_interval=start + 1)
    assert is_protected(central, operator_index=0)
    rows = np.concatenate(list(central.machine.store.create_view(Selection()).iterate_pages()))
    marked_ids = rows["id_high"][mark_unprotected_rows(rows, outcomes)]
    assert marked_ids.tolist() == [each["id_high"].item() for each in shifts]
    grid.exchange_messages()
    assert is_protected(central)


def test_later_revocation_does_not_end_the_wait_for_a_resend(backlog):
    grid, shifts = backlog
    central = grid.regions[CENTRAL]
    revoke_shifts(central, shifts[0])
    void_sequences(central.machine.arrays, SOUTH)

    revoke_shifts(central, shifts[1])

    merged = central.machine.unprotected.list_outcomes()[-1]
    assert (merged["interval_count"], merged["sequences"][0]) == (3, VOID_SEQUENCE)
