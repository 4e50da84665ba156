"""The history checker accepts correct histories and finds each planted violation."""

from typing import Any

import msgspec
import numpy as np
import pytest

from cerise.bench.checker.arbiter import compute_serial_energy
from cerise.bench.checker.checks import find_violations
from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.statistics import Outcomes
from cerise.bench.load.record import (
    STORED_DTYPE,
    Action,
    Fault,
    GeneratorStatus,
    LineUpdate,
    Record,
    select_rows,
)
from cerise.bench.shifts.report import merge_shards
from cerise.protocol.codes import InvalidField, Reason, Status
from tests.bench.histories import (
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    create_record,
    create_request,
)

FROM_CENTRAL: dict[str, Any] = {"source": 1, "route": (CENTRAL_TO_SOUTH,)}
CANCEL: dict[str, Any] = {"action": Action.CANCEL, "number": 0}
RETRY: dict[str, Any] = {"action": Action.RETRY, "number": 0}
LOOKUP: dict[str, Any] = {"action": Action.LOOKUP, "number": 0}
REPLACED: dict[str, Any] = {"action": Action.ACKNOWLEDGE, "number": 0, "reason": Reason.REPLACED}
PARTIAL: dict[str, Any] = {"min_power_kw": 50_000, "response": {"power_kw": 100_000}}
TO_CENTRAL: dict[str, Any] = {"route": (NORTH_TO_CENTRAL,), "response": {"destination": 1}}


def count_violations(record: Record) -> dict[str, int]:
    return {each.check: each.count for each in find_violations(ShiftHistory(record))}


VALID_HISTORIES = {
    "expired, then not found and cancelled without power": [
        create_request(0, Status.REFUSED, reason=Reason.EXPIRED),
        create_request(50, Status.REJECTED, reason=Reason.NOT_FOUND, **LOOKUP),
        create_request(100, Status.CANCELLED, response={"power_kw": 0}, **CANCEL),
    ],
    "refusal": [create_request(0), create_request(1, Status.REFUSED, reason=Reason.CAPACITY)],
    "exact fit": [create_request(0), create_request(1, power_kw=100_000)],
    "adjacent intervals": [create_request(0), create_request(1, start=3)],
    "opposite direction": [
        create_request(0),
        create_request(1, source=2, destination=0, route=(3, 1)),
    ],
    "rebooking during a cancellation": [
        create_request(0),
        create_request(100, Status.CANCELLED, latency_ms=100, **CANCEL),
        create_request(101),
    ],
    "unfinished cancellation": [create_request(0), create_request(50, Status.CANCELLING, **CANCEL)],
    "retry": [create_request(0), create_request(1, **RETRY)],
    "overtaking cancellation": [
        create_request(0, Status.CANCELLED, action=Action.CANCEL, number=1),
        create_request(1, Status.CANCELLED),
    ],
    "unknown, then not found": [
        create_request(0, Status.UNKNOWN),
        create_request(500, Status.REJECTED, reason=Reason.NOT_FOUND, **LOOKUP),
    ],
    "partial grant": [create_request(0), create_request(1, **PARTIAL)],
    "later start": [create_request(0), create_request(1, max_delay=3, response={"start": 3})],
    "second destination": [create_request(0, alternative_count=1, alternatives=1, **TO_CENTRAL)],
    "replacement that shares its capacity": [
        create_request(0),
        create_request(50, replaces=0, power_kw=400_000),
        create_request(500, Status.REVOKED, **REPLACED),
    ],
    "replacement of a refused shift": [
        create_request(0, Status.REFUSED),
        create_request(50, Status.REJECTED, reason=Reason.INVALID, replaces=0),
    ],
}

INVALID_HISTORIES = [
    (
        "one_decision refusal_booked",
        [create_request(0), create_request(50, Status.REFUSED, reason=Reason.EXPIRED, **RETRY)],
    ),
    ("limit_exceeded", [create_request(0), create_request(1, start=2, **FROM_CENTRAL)]),
    ("limit_exceeded", [create_request(0), create_request(1, power_kw=100_001)]),
    # The overload has ended by the end of the run.
    (
        "limit_exceeded",
        [create_request(0), create_request(1), create_request(100, Status.CANCELLED, **CANCEL)],
    ),
    # Only the lookup reveals the first acceptance.
    (
        "limit_exceeded",
        [create_request(0, Status.UNKNOWN), create_request(1), create_request(500, **LOOKUP)],
    ),
    (
        "one_decision acceptance_lost",
        [create_request(0), create_request(50, Status.REFUSED, **RETRY)],
    ),
    ("shift_fields", [create_request(0, route=(NORTH_TO_CENTRAL,))]),
    ("shift_fields", [create_request(0, route=(CENTRAL_TO_SOUTH,))]),
    (
        "shift_fields",
        [create_request(0, power_kw=1), create_request(1, route=(0, 1, 0, 2), power_kw=1, **RETRY)],
    ),
    (
        "unrequested_cancellation",
        [create_request(0), create_request(50, Status.CANCELLED, **LOOKUP)],
    ),
    ("ignored_cancellation", [create_request(0), create_request(50, **CANCEL)]),
    (
        "stale_answer",
        [
            create_request(0),
            create_request(50, Status.CANCELLED, **CANCEL),
            create_request(100, **RETRY),
        ],
    ),
    (
        "rejection_had_effect",
        [
            create_request(0, Status.REJECTED, reason=Reason.OVERLOADED),
            create_request(50, **LOOKUP),
        ],
    ),
    (
        "stale_answer",
        [create_request(0), create_request(50, Status.REJECTED, reason=Reason.NOT_FOUND, **LOOKUP)],
    ),
    (
        "unfounded_refusal",
        [create_request(0, Status.REFUSED, reason=Reason.CAPACITY, free_kw=300_000)],
    ),
    ("shift_fields", [create_request(0, response={"power_kw": 2})]),
    ("answer_identity", [create_request(0, Status.REFUSED, response={"id_high": 2})]),
    # Grants outside the request's terms.
    ("shift_fields", [create_request(0, min_power_kw=3, response={"power_kw": 2})]),
    ("shift_fields", [create_request(0, min_power_kw=3, response={"power_kw": 300_001})]),
    ("shift_fields", [create_request(0, max_delay=3, response={"start": 4})]),
    ("shift_fields", [create_request(0, alternatives=1, **TO_CENTRAL)]),
    (
        "shift_fields",
        [create_request(0, **PARTIAL), create_request(1, min_power_kw=50_000, **RETRY)],
    ),
    (
        "unfounded_refusal",
        [create_request(0, Status.REFUSED, reason=Reason.CAPACITY, free_kw=5, min_power_kw=5)],
    ),
    # A retry is compared with the grant instead of the request.
    (
        "answer_status",
        [
            create_request(0, **PARTIAL),
            create_request(
                1,
                Status.REJECTED,
                reason=Reason.INVALID,
                validation_error=InvalidField.ID_CONFLICT,
                **PARTIAL,
                **RETRY,
            ),
        ],
    ),
    # A reduction frees capacity before its site has heard of it.
    (
        "limit_exceeded",
        [
            create_request(0),
            create_request(50, replaces=0, power_kw=1, latency_ms=100),
            create_request(90),
            create_request(500, Status.REVOKED, **REPLACED),
        ],
    ),
    # The replaced shift's cancellation frees what the replacement had borrowed from it.
    (
        "limit_exceeded",
        [
            create_request(0),
            create_request(50, replaces=0, power_kw=350_000),
            create_request(60, Status.CANCELLED, **CANCEL),
            create_request(100),
        ],
    ),
    (
        "replaced_twice",
        [
            create_request(0),
            *[create_request(50, replaces=0, power_kw=1)] * 2,
            create_request(500, Status.REVOKED, **REPLACED),
        ],
    ),
    ("replaced_shift_kept", [create_request(0), create_request(50, replaces=0)]),
    (
        "replaced_by_nothing",
        [
            create_request(0),
            create_request(50, Status.REFUSED, replaces=0),
            create_request(500, Status.REVOKED, **REPLACED),
        ],
    ),
    # The client library returns an acceptance after it has reported the shift's ending.
    (
        "stale_answer",
        [
            create_request(0, latency_ms=600, response={"origin": 6}),
            create_request(50, replaces=0),
            create_request(500, Status.REVOKED, **REPLACED),
        ],
    ),
]


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_has_no_violation(name: str) -> None:
    assert count_violations(create_record(*VALID_HISTORIES[name])) == {}


@pytest.mark.parametrize(("violation", "requests"), INVALID_HISTORIES)
def test_planted_violation_is_found(violation: str, requests: list[Any]) -> None:
    assert count_violations(create_record(*requests)) == dict.fromkeys(violation.split(), 1)


@pytest.mark.parametrize(
    ("status", "later_requests", "is_due_to_unread_answers", "violation"),
    [
        (Status.UNKNOWN, [create_request(500, Status.REVOKED, **REPLACED)], True, "by_nothing"),
        (Status.REJECTED, [create_request(500, Status.REVOKED, **REPLACED)], False, "by_nothing"),
        (Status.ACCEPTED, [], True, "shift_kept"),
        (Status.ACCEPTED, [create_request(500, **LOOKUP)], False, "shift_kept"),
    ],
)
@pytest.mark.parametrize("unresolved_count", [0, 1])
def test_run_that_ends_with_open_requests_excuses_only_unread_answers(
    status, later_requests, is_due_to_unread_answers, violation, unresolved_count
) -> None:
    reason = Reason.OVERLOADED if status is Status.REJECTED else Reason.NONE
    replacement = create_request(50, status, replaces=0, reason=reason)
    generators = [GeneratorStatus(False, 1, unresolved_count=unresolved_count)]
    record = create_record(create_request(0), replacement, *later_requests, generators=generators)

    is_excused = is_due_to_unread_answers and unresolved_count
    assert count_violations(record) == ({} if is_excused else {f"replaced_{violation}": 1})


def test_overload_is_found_across_shards() -> None:
    """Two machines with different clocks take turns to book and cancel 300 MW."""

    def create_shard(shard_index: int) -> Record:
        requests = []
        for index in range(20):
            send_ms, number = 200 * index + 5100 * shard_index, 2 * index + shard_index
            requests += [
                create_request(send_ms, number=number),
                create_request(send_ms + 90, Status.CANCELLED, action=Action.CANCEL, number=number),
            ]
        return create_record(*requests, start=5.0 * shard_index, shard_indexes=[shard_index])

    record = merge_shards([create_shard(0), create_shard(1)])
    assert count_violations(record) == {}

    record.requests["time"][21] += 0.05
    record.responses["time"][21] += 0.05

    assert count_violations(record) == {"limit_exceeded": 1}


@pytest.mark.parametrize(("copy_count", "expected"), [(1, {"answer_identity": 2}), (2, {})])
def test_each_copy_of_a_request_gets_one_answer(copy_count: int, expected: dict[str, int]) -> None:
    record = create_record(create_request(0, copy_count=copy_count))
    record.responses = select_rows(record.responses, [0, 0])
    record.responses["origin"][1] = 1

    assert count_violations(record) == expected


def test_line_totals_must_equal_the_granted_power() -> None:
    record = create_record(create_request(0), create_request(1, **PARTIAL))
    lines = record.observations.initial_lines
    booked_kw = np.array(lines.booked_kw)
    booked_kw[[NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH], :3] = 400_000

    def check_totals() -> dict[str, int]:
        record.observations.final_lines = msgspec.structs.replace(
            lines, booked_kw=booked_kw.tolist()
        )
        return count_violations(record)

    assert check_totals() == {}
    booked_kw[CENTRAL_TO_SOUTH, 2] = 0
    booked_kw[1, 576] = 1
    assert check_totals() == {"line_total": 2}


def test_partial_grant_needs_a_line_that_could_be_full() -> None:
    record = create_record(
        create_request(0, **PARTIAL), create_request(50, Status.CANCELLED, **CANCEL)
    )
    record.observations.final_lines = record.observations.initial_lines

    assert count_violations(record) == {"unfounded_choice": 1}


@pytest.mark.parametrize(
    ("kind", "value", "release_value", "check"),
    [("closure", 1, 0, "closure_ignored"), ("quota", 299_999, -1, "quota_exceeded")],
)
@pytest.mark.parametrize(("send_ms", "is_bound"), [(90, False), (110, True), (190, False)])
def test_restriction_binds_shifts_while_it_is_in_force(
    kind: Any, value: int, release_value: int, check: str, send_ms: int, is_bound: bool
) -> None:
    updates = [
        LineUpdate(kind, CENTRAL_TO_SOUTH, 2, 1, value, sent_time=0.05, in_force_time=0.1),
        LineUpdate(kind, CENTRAL_TO_SOUTH, 2, 1, release_value, sent_time=0.2, in_force_time=0.25),
    ]
    record = create_record(create_request(send_ms), line_updates=updates)

    assert count_violations(record) == ({check: 1} if is_bound else {})


@pytest.mark.parametrize(
    ("recovered_region", "start_seconds", "decided_timestamp", "is_lost"),
    [(0, 0.01, 0, True), (0, 0.01, 1, False), (1, 0.01, 0, False), (0, 2.0, 0, False)],
)
def test_feed_may_lack_only_an_acceptance_that_a_forced_recovery_lost(
    recovered_region: int, start_seconds: float, decided_timestamp: int, is_lost: bool
) -> None:
    record = create_record(
        create_request(0),
        create_request(3000, Status.REVOKED, reason=Reason.REGION_RECOVERED, **LOOKUP),
        faults=[Fault("forced-recovery", start_seconds, 2.5, regions=(recovered_region,))],
        events_by_operator={0: [(0, False)]},
    )
    record.stored = np.zeros(1, STORED_DTYPE)
    for name in set(STORED_DTYPE.names or ()) & set(record.responses.dtype.names or ()):
        record.stored[name] = record.responses[name][-1]
    record.stored["decided_timestamp"] = decided_timestamp

    assert ("event_feed" not in count_violations(record)) == is_lost


@pytest.mark.parametrize(("recovered_region", "is_lost"), [(0, True), (1, False)])
def test_replacement_may_lack_its_time_only_if_a_forced_recovery_lost_it(
    recovered_region: int, is_lost: bool
) -> None:
    record = create_record(
        create_request(0),
        create_request(50, replaces=0),
        create_request(3000, Status.REVOKED, **REPLACED),
        create_request(
            3000, Status.REVOKED, reason=Reason.REGION_RECOVERED, **LOOKUP | {"number": 1}
        ),
        faults=[Fault("forced-recovery", 0.01, 2.5, regions=(recovered_region,))],
    )
    record.stored = np.zeros(2, STORED_DTYPE)
    for name in set(STORED_DTYPE.names or ()) & set(record.responses.dtype.names or ()):
        record.stored[name] = record.responses[name][-2:]
    record.stored["ended_timestamp"] = 1 << 30

    assert ("replacement_settlement" not in count_violations(record)) == is_lost


@pytest.mark.parametrize(
    ("power_kw", "expected"), [(300_000, {}), (300_001, {"closure_ignored": 1})]
)
def test_closure_lets_a_replacement_keep_the_power_of_an_unanswered_shift(
    power_kw: int, expected: dict[str, int]
) -> None:
    record = create_record(
        create_request(0, Status.UNKNOWN),
        create_request(150, replaces=0, power_kw=power_kw),
        create_request(500, Status.REVOKED, **REPLACED),
        line_updates=[
            LineUpdate("closure", CENTRAL_TO_SOUTH, 2, 1, 1, sent_time=0.05, in_force_time=0.1)
        ],
    )

    assert count_violations(record) == expected


def test_serial_arbiter_books_what_fits_in_send_order() -> None:
    record = create_record(
        create_request(0),
        create_request(2, **CANCEL),
        create_request(4, **RETRY),
        create_request(5, power_kw=0),
        create_request(6, power_kw=5, start=-2),
        create_request(1, power_kw=200_000, **FROM_CENTRAL),
        create_request(3, power_kw=250_000, **FROM_CENTRAL),
        create_request(7, power_kw=9, action=Action.CANCEL, number=8),
        create_request(8, power_kw=9),
        create_request(9, power_kw=150_000, interval_count=1),
    )

    assert compute_serial_energy(record) == 3 * 250_000 + 150_000


@pytest.mark.parametrize(
    ("options", "expected_kw"),
    [
        ({"min_power_kw": 100_000}, 400_000),
        ({"min_power_kw": 100_001}, 300_000),
        ({"max_delay": 2}, 300_000),
        ({"max_delay": 3, "min_power_kw": 1}, 600_000),
        ({"alternative_count": 1, "alternatives": 0}, 600_000),
        ({"replaces": 0, "power_kw": 350_000}, 350_000),
        ({"replaces": 0, "power_kw": 450_000}, 300_000),
    ],
)
def test_serial_arbiter_has_the_same_choices(options: dict[str, int], expected_kw: int) -> None:
    record = create_record(create_request(0, source=1), create_request(1, source=1, **options))

    assert compute_serial_energy(record) == 3 * expected_kw


def test_statistics_count_every_request_once() -> None:
    record = create_record(
        create_request(0),
        create_request(10, latency_ms=250),
        create_request(20, Status.REFUSED, latency_ms=2, reason=Reason.CAPACITY),
        create_request(30, Status.REFUSED, reason=Reason.CAPACITY, limiting_direction=2),
        create_request(40, Status.CANCELLED, **CANCEL),
        create_request(50, Status.REJECTED, reason=Reason.OVERLOADED),
        create_request(1000, Status.UNKNOWN, latency_ms=201),
        create_request(60, Status.CANCELLING, **CANCEL),
        create_request(3000, **LOOKUP),
        end=2.0,
    )

    summary = Outcomes(ShiftHistory(record), 0.2).summarize()

    expected_counts = {"request": 8, "accepted": 2, "refused": 2, "cancelled": 1, "rejected": 1}
    expected_counts |= {"unknown": 1, "cancelling": 1, "late": 4, "overdue": 2, "source_refused": 1}
    assert {name: summary[f"{name}_count"] for name in expected_counts} == expected_counts
    assert summary["decided_per_second"] == 2.5
    assert summary["accepted_p50_ms"] == pytest.approx(30, rel=0.003)
    assert summary["accepted_p99_ms"] == pytest.approx(250, rel=0.003)
    assert summary["source_refused_p99_ms"] == pytest.approx(2, rel=0.003)
    # From the last acceptance to the unanswered request.
    assert summary["longest_gap_ms"] == 740


def test_late_decision_lengthens_the_run() -> None:
    statistics = Outcomes(ShiftHistory(create_record(create_request(900, latency_ms=1300))), 0.2)

    # Encoding fails on a NumPy scalar, which the command line would print as a string.
    summary = msgspec.json.decode(msgspec.json.encode(statistics.summarize()))

    assert summary["decided_per_second"] == 0.5


@pytest.mark.parametrize(
    ("power_kw", "decided_timestamp", "latency_ms", "is_allowed"),
    [
        (300_000, 1, 160, True),
        (300_001, 1, 160, False),
        (300_000, 0, 160, False),
        (300_000, 1, 30, False),
    ],
)
def test_closure_lets_a_replacement_keep_the_power_of_a_shift_that_was_cancelled_unanswered(
    power_kw: int, decided_timestamp: int, latency_ms: int, is_allowed: bool
) -> None:
    record = create_record(
        create_request(0, Status.CANCELLED, latency_ms=latency_ms),
        create_request(150, replaces=0, power_kw=power_kw),
        line_updates=[
            LineUpdate("closure", CENTRAL_TO_SOUTH, 2, 1, 1, sent_time=0.05, in_force_time=0.1)
        ],
    )
    record.stored = np.zeros(2, STORED_DTYPE)
    for name in set(STORED_DTYPE.names or ()) & set(record.responses.dtype.names or ()):
        record.stored[name] = record.responses[name]
    record.stored["decided_timestamp"] = decided_timestamp, 1

    assert ("closure_ignored" not in count_violations(record)) == is_allowed


@pytest.mark.parametrize(
    ("recovered_region", "is_ending_first", "latency_ms", "is_allowed"),
    [(0, True, 3000, True), (0, False, 3000, False), (1, True, 3000, False), (0, True, 30, False)],
)
def test_feed_may_have_a_lost_cancellation_only_before_the_acceptance_of_its_request(
    recovered_region: int, is_ending_first: bool, latency_ms: int, is_allowed: bool
) -> None:
    record = create_record(
        create_request(0, latency_ms=latency_ms),
        create_request(50, Status.CANCELLED, response={"power_kw": 0}, **CANCEL),
        faults=[Fault("forced-recovery", 0.01, 2.5, regions=(recovered_region,))],
        events_by_operator={0: [(0, not is_ending_first), (0, is_ending_first)]},
    )
    record.stored = np.zeros(1, STORED_DTYPE)
    record.stored["status"] = Status.ACCEPTED

    assert ("event_feed" not in count_violations(record)) == is_allowed


def test_unexpected_responses_are_counted_by_status():
    requests = [
        create_request(0, Status.FORGOTTEN),
        create_request(1, Status.REJECTED, reason=Reason.UNAUTHORIZED),
        create_request(2, Status.REJECTED, reason=Reason.UNAUTHORIZED),
        create_request(3, Status.REJECTED, reason=200),
    ]

    violations = find_violations(ShiftHistory(create_record(*requests)))

    (detail,) = [each.detail for each in violations if each.check == "answer_status"]
    assert detail.endswith(
        "2 rejected/unauthorized/none, 1 forgotten/none/none, 1 rejected/200/none"
    )
