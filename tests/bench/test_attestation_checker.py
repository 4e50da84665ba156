"""An attestation frees one direction of one operator's revoked shifts, and nothing else."""

from unittest import mock

import pytest

from cerise.bench.faults import control_room
from cerise.bench.load.record import Action, Attestation, LineReading
from cerise.protocol.codes import Status
from tests.bench.histories import (
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    create_observations,
    create_record,
    create_request,
)
from tests.bench.test_shift_checker import FROM_CENTRAL, count_violations
from tests.support.event_loop import run_in_loop

# The site hears of the revocation at 80 ms, and acknowledges it at 900 ms.
REVOKED_SHIFT = [
    create_request(0),
    create_request(50, Status.REVOKED, action=Action.LOOKUP, number=0),
    create_request(900, Status.REVOKED, action=Action.ACKNOWLEDGE, number=0),
]


def count_line_violations(record):
    counts = count_violations(record)
    # These histories have no change of a limit that would explain the revocation.
    counts.pop("unfounded_revocation", None)
    return counts


@pytest.mark.parametrize(
    ("shift", "attestation", "is_freed"),
    [
        (REVOKED_SHIFT, Attestation(CENTRAL_TO_SOUTH, 0, 0.1, 0.2), True),
        (REVOKED_SHIFT, Attestation(NORTH_TO_CENTRAL, 0, 0.1, 0.2), False),
        (REVOKED_SHIFT, Attestation(CENTRAL_TO_SOUTH, 1, 0.1, 0.2), False),
        (REVOKED_SHIFT, Attestation(CENTRAL_TO_SOUTH, 0, 0.5, 0.6), False),
        (REVOKED_SHIFT, Attestation(CENTRAL_TO_SOUTH, 0, -0.2, -0.1), False),
        (REVOKED_SHIFT[:1], Attestation(CENTRAL_TO_SOUTH, 0, 0.1, 0.2), False),
    ],
)
def test_line_is_free_only_after_its_own_attestation(shift, attestation, is_freed):
    record = create_record(
        *shift,
        create_request(300, **FROM_CENTRAL),
        attestations=[attestation],
        line_readings=[LineReading(CENTRAL_TO_SOUTH, 2, 0.25, 0.26, [299_999, 0])],
    )

    expected = {} if is_freed else {"limit_exceeded": 1, "released_early": 1}
    assert count_line_violations(record) == expected


@pytest.mark.parametrize(
    ("direction", "attested_numbers", "expected"),
    [
        (NORTH_TO_CENTRAL, [0], {}),
        (NORTH_TO_CENTRAL, [], {"attestation_lost": 1}),
        (NORTH_TO_CENTRAL + 1, [0], {"unfounded_attestation": 1}),
    ],
)
@pytest.mark.parametrize("result", [("applied", 0), ("pending", 1)])
def test_feed_has_exactly_the_attested_shifts(direction, attested_numbers, expected, result):
    record = create_record(
        *REVOKED_SHIFT,
        attestations=[Attestation(direction, 0, 0.1, 0.2, *result)],
        events_by_operator={0: [(0, True), (0, False)]},
        attested_numbers=attested_numbers,
    )

    assert count_line_violations(record) == expected


@run_in_loop
async def test_attestation_that_lists_shifts_is_pending_and_repeated_until_applied(monkeypatch):
    monkeypatch.setattr(control_room, "_POLL_SECONDS", 0)
    monkeypatch.setattr(control_room, "create_client", mock.MagicMock())
    observations, change_ids = create_observations(), []
    room = control_room.ControlRoom(None, observations)

    async def change_line(_client, _direction, change):
        change_ids.append(change.change_id)
        is_applied = change_ids.count(change.change_id) == 3
        return mock.Mock(
            status="applied" if is_applied else "pending", shifts=[0] * (not is_applied)
        )

    room._change_line = change_line
    await room._attest_revocations(NORTH_TO_CENTRAL)
    assert {(x.status, x.uncovered_count) for x in observations.attestations} == {("pending", 1)}

    await room.finish_attestations()

    assert len(change_ids) == 3 * len(set(change_ids)) == 3 * len(observations.attestations)
