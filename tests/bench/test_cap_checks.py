"""The checker finds an ignored cap, a revocation under one, and a part of a schedule."""

import pytest

from cerise.bench.load.record import Action, LineUpdate
from cerise.protocol.codes import Reason, Status
from tests.bench.histories import CENTRAL_TO_SOUTH, create_record, create_request
from tests.bench.test_shift_checker import count_violations


def create_limit(limit_kw, sent_time, **fields):
    return LineUpdate("limit", CENTRAL_TO_SOUTH, 2, 1, limit_kw, sent_time=sent_time, **fields)


def create_cap(limit_kw, **fields):
    return create_limit(limit_kw, 0.05, status="pending", is_cap=True, stored_time=0.1, **fields)


@pytest.mark.parametrize(
    ("send_ms", "cap_kw", "is_violation"),
    [(90, 300_000, False), (110, 300_000, True), (110, 300_001, False), (190, 300_000, False)],
)
def test_stored_cap_binds_new_shifts_with_the_whole_load(send_ms, cap_kw, is_violation):
    record = create_record(
        create_request(0),
        create_request(send_ms, power_kw=1),
        line_updates=[create_cap(cap_kw), create_limit(400_000, 0.2)],
    )

    assert count_violations(record) == ({"cap_ignored": 1} if is_violation else {})


@pytest.mark.parametrize(
    ("limit", "is_violation"),
    [
        (create_limit(1, 0.2), False),
        (create_limit(1, 0.9), True),
        (create_limit(1, 0.2, status="refused"), True),
        (create_limit(400_000, -0.2, status="applied", in_force_time=-0.1), True),
    ],
)
def test_only_an_unfinished_curtailment_explains_a_revocation(limit, is_violation):
    revoked = {"action": Action.ACKNOWLEDGE, "number": 0, "reason": Reason.CURTAILED}
    record = create_record(
        create_request(0),
        create_request(500, Status.REVOKED, **revoked),
        line_updates=sorted([create_cap(1), limit], key=lambda each: each.sent_time),
    )

    assert count_violations(record) == ({"revoked_under_cap": 1} if is_violation else {})


def test_part_of_a_schedule_is_a_violation():
    record = create_record(create_request(0), line_updates=[create_cap(1, was_incomplete=True)])

    assert count_violations(record) == {"schedule_incomplete": 1}
