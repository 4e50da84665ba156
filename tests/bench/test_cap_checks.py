"""The checker finds an ignored cap, a revocation under one, and a part of a schedule."""

import numpy as np
import pytest

from cerise.bench.checker.cap_checks import check_cap_revocations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.load.record import REGION_LOSS_KINDS, STORED_DTYPE, Action, Fault, LineUpdate
from cerise.protocol.codes import TIMESTAMP_COUNTER_BITS, Reason, Status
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
        # The load cannot have exceeded it.
        (create_limit(400_000, 0.2), True),
        (create_limit(400_000, 0.2, status="applied", in_force_time=0.3), True),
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


def list_revocation_violations(line_updates, ended_ms=400, **fields):
    """A shift of central is revoked, and one that was requested at 300 ms is accepted."""
    route = {"source": 1, "route": (CENTRAL_TO_SOUTH,)}
    revoked = {"action": Action.ACKNOWLEDGE, "number": 0, "reason": Reason.CURTAILED}
    record = create_record(
        create_request(0, **route),
        create_request(300, start=9, **route),
        create_request(500, Status.REVOKED, **revoked, **route),
        line_updates=line_updates,
        **{"active_version": 7} | fields,
    )
    record.stored = np.zeros(2, STORED_DTYPE)
    for name in set(STORED_DTYPE.names) & set(record.responses.dtype.names):
        record.stored[name] = record.responses[name][1:]
    record.stored["decided_timestamp"] = np.array([310, 10]) << TIMESTAMP_COUNTER_BITS
    record.stored["ended_timestamp"][1] = ended_ms << TIMESTAMP_COUNTER_BITS
    return [each.check for each in check_cap_revocations(ShiftHistory(record))]


@pytest.mark.parametrize(
    ("ended_ms", "version", "is_violation"), [(400, 7, True), (220, 7, False), (400, 6, False)]
)
def test_withdrawn_curtailment_explains_no_later_revocation(ended_ms, version, is_violation):
    withdrawal = create_limit(400_000, 0.23, status="applied", in_force_time=0.25)
    updates = [create_cap(1), create_limit(1, 0.2, status="pending"), withdrawal]

    violations = list_revocation_violations(updates, ended_ms, active_version=version)

    assert violations == ["revoked_under_cap"] * is_violation


@pytest.mark.parametrize(("start", "is_violation"), [(0.15, False), (0.7, True), (-0.2, True)])
def test_lossy_recovery_explains_only_a_revocation_that_it_may_have_caused(start, is_violation):
    kind = next(iter(REGION_LOSS_KINDS))
    faults = [Fault(kind, start, start + 0.1, regions=(region,)) for region in (0, 1)]

    violations = list_revocation_violations([create_cap(1)], faults=faults)

    assert violations == ["revoked_under_cap"] * is_violation


def test_part_of_a_schedule_is_a_violation():
    record = create_record(create_request(0), line_updates=[create_cap(1, was_incomplete=True)])

    assert count_violations(record) == {"schedule_incomplete": 1}
