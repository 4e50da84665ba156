"""A forced recovery excuses only the shifts of its region, in its period."""

import numpy as np
import pytest

from cerise.bench.load.record import STORED_DTYPE, Action, Fault, LineState, LineUpdate
from cerise.protocol.codes import Reason, Status
from tests.bench.histories import CENTRAL_TO_SOUTH, NORTH_TO_CENTRAL, create_record, create_request
from tests.bench.test_shift_checker import CANCEL, LOOKUP, count_violations

NORTH, CENTRAL, SOUTH = range(3)
# The shifts are requested between 10 and 11 s.
START_MS = 10_000
TO_CENTRAL = {"destination": CENTRAL, "route": (NORTH_TO_CENTRAL,)}


def create_recovery(region, start_seconds=9.5):
    return Fault("forced-recovery", start_seconds, start_seconds + 3, regions=(region,))


def store_last_responses(record, row_count):
    record.stored = np.zeros(row_count, STORED_DTYPE)
    for name in set(STORED_DTYPE.names) & set(record.responses.dtype.names):
        record.stored[name] = record.responses[name][-row_count:]


def create_replacement_after_cancellation(status, faults):
    closure = LineUpdate("closure", CENTRAL_TO_SOUTH, 2, 1, 1, sent_time=0.1, in_force_time=0.12)
    return create_record(
        create_request(0),
        create_request(50, status, **CANCEL),
        create_request(150, replaces=0),
        line_updates=[closure],
        faults=faults,
    )


def create_repeated_event():
    return create_record(create_request(START_MS), events_by_operator={0: [(0, True)] * 2})


def create_reverted_cancellation(lookup_ms=200):
    return create_record(
        create_request(START_MS),
        create_request(START_MS + 100, Status.CANCELLED, **CANCEL),
        create_request(START_MS + lookup_ms, Status.CANCELLED, **LOOKUP),
        create_request(START_MS + lookup_ms + 100, Status.CANCELLING, **LOOKUP),
    )


def create_rebuilding_rejection():
    return create_record(create_request(START_MS, Status.REJECTED, reason=Reason.REBUILDING))


def create_closed_line_refusal():
    record = create_record(create_request(START_MS, Status.REFUSED, reason=Reason.LINE_CLOSED))
    lines = record.observations.initial_lines
    record.observations.final_lines = LineState(0, lines.limit_kw, lines.booked_kw, lines.held_kw)
    return record


def create_recovery_revocation(*exchanges):
    return create_record(
        create_request(START_MS, **TO_CENTRAL),
        *exchanges,
        create_request(
            30_000, Status.REVOKED, reason=Reason.REGION_RECOVERED, **LOOKUP | TO_CENTRAL
        ),
    )


@pytest.mark.parametrize(
    ("create_history", "region", "check"),
    [
        (create_repeated_event, NORTH, "event_feed"),
        (create_reverted_cancellation, NORTH, "stale_answer"),
        (create_rebuilding_rejection, NORTH, "answer_status"),
        (create_closed_line_refusal, CENTRAL, "unfounded_refusal"),
        (create_recovery_revocation, NORTH, "unfounded_revocation"),
        (create_recovery_revocation, CENTRAL, "unfounded_revocation"),
    ],
)
@pytest.mark.parametrize(
    ("is_other_region", "start_seconds", "is_excused"),
    [(False, 9.5, True), (True, 9.5, False), (False, 500, False), (False, 1, False)],
)
def test_recovery_excuses_only_its_region_and_period(
    create_history, region, check, is_other_region, start_seconds, is_excused
):
    record = create_history()
    record.observations.faults = [
        create_recovery(SOUTH if is_other_region else region, start_seconds)
    ]

    assert count_violations(record) == ({} if is_excused else {check: 1})


@pytest.mark.parametrize(("release_ms", "expected"), [(20_000, {}), (11_000, {"event_feed": 1})])
def test_old_ending_is_repeated_only_for_a_lost_release(release_ms, expected):
    record = create_record(
        create_request(START_MS),
        create_request(START_MS + 100, Status.CANCELLING, **CANCEL),
        create_request(release_ms, Status.CANCELLED, **CANCEL),
        faults=[create_recovery(NORTH, 19.5)],
        events_by_operator={0: [(0, True), (0, False), (0, False)]},
    )

    assert count_violations(record) == expected


def test_cancellation_is_final_once_it_is_reported_after_the_recovery():
    record = create_reverted_cancellation(lookup_ms=5000)
    record.observations.faults = [create_recovery(NORTH)]

    assert count_violations(record) == {"stale_answer": 1}


@pytest.mark.parametrize(("revocation_ms", "is_excused"), [(20_000, True), (11_000, False)])
def test_old_shift_is_revoked_by_a_recovery_only_for_a_lost_revocation(revocation_ms, is_excused):
    fields = TO_CENTRAL | {"action": Action.ACKNOWLEDGE, "number": 0, "reason": Reason.CURTAILED}
    record = create_recovery_revocation(create_request(revocation_ms, Status.REVOKED, **fields))
    record.observations.faults = [create_recovery(NORTH, 19.5)]

    assert count_violations(record) == ({} if is_excused else {"unfounded_revocation": 1})


@pytest.mark.parametrize(
    ("peer_accepted_numbers", "expected"),
    [(set(), {}), ({0}, {"event_feed": 1, "unfounded_revocation": 1})],
)
def test_rebuild_must_restore_an_acceptance_that_a_peer_listed(peer_accepted_numbers, expected):
    record = create_recovery_revocation()
    record.observations.faults = [create_recovery(NORTH)]
    record.observations.events_by_operator = {0: [(0, False)]}
    record.observations.peer_accepted_numbers = peer_accepted_numbers
    store_last_responses(record, 1)

    assert count_violations(record) == expected


@pytest.mark.parametrize(
    ("status", "faults", "is_excused"),
    [
        (Status.CANCELLED, [], False),
        (Status.CANCELLING, [], False),
        (Status.CANCELLED, [create_recovery(NORTH, 0)], False),
        (Status.CANCELLING, [create_recovery(NORTH, 0)], True),
    ],
)
def test_closure_binds_the_replacement_of_a_shift_that_was_accepted_and_cancelled(
    status, faults, is_excused
):
    record = create_replacement_after_cancellation(status, faults)

    assert count_violations(record) == ({} if is_excused else {"closure_ignored": 1})


def test_closure_binds_a_replacement_if_the_cancellation_survived_the_recovery():
    record = create_replacement_after_cancellation(Status.CANCELLING, [create_recovery(NORTH, 0)])
    store_last_responses(record, 2)
    record.stored["status"][0] = Status.CANCELLED

    assert count_violations(record).get("closure_ignored") == 1
