"""The history checker accepts correct histories and finds each planted violation."""

from collections import Counter
from typing import Any

import msgspec
import numpy as np
import pytest

from cerise.bench.shifts import history
from cerise.bench.shifts.checker import check_partition
from cerise.bench.shifts.history import Action, RunStart, assign_shift_ids, record_answers
from cerise.bench.shifts.line_loads import (
    compute_serial_energy,
    count_overloads,
    create_limit_table,
)
from cerise.bench.shifts.line_state import LineState
from cerise.bench.shifts.report import count_wrong_totals
from cerise.bench.shifts.statistics import Statistics
from cerise.protocol.codes import Reason, Status
from cerise.protocol.records import ANSWER_DTYPE, Records
from tests.bench.histories import (
    CENTRAL_TO_SOUTH,
    NORTH_TO_CENTRAL,
    TOPOLOGY,
    create_partition,
    create_request,
)

START = RunStart(1_800_000_010_000_000)
LIMITS_KW = create_limit_table(TOPOLOGY, 1)
FROM_CENTRAL: dict[str, Any] = {"source": 1, "route": (CENTRAL_TO_SOUTH,)}
CANCEL: dict[str, Any] = {"action": Action.CANCEL, "target": 0}
RETRY: dict[str, Any] = {"action": Action.RETRY, "target": 0}
LOOKUP: dict[str, Any] = {"action": Action.LOOKUP, "target": 0}


def find_violations(*partitions: Records) -> dict[str, int]:
    checks = [check_partition(partition, TOPOLOGY) for partition in partitions]
    violations = sum((check.violations for check in checks), Counter[str]())
    violations["line_overload"] = count_overloads([each.load_events for each in checks], LIMITS_KW)
    return dict(+violations)


VALID_HISTORIES = {
    "refusal": [create_request(0), create_request(1, Status.REFUSED, reason=Reason.CAPACITY)],
    "exact fit": [create_request(0), create_request(1, power_kw=100_000)],
    "adjacent intervals": [create_request(0), create_request(1, start_interval=3)],
    "opposite direction": [
        create_request(0),
        create_request(1, source=2, destination=0, route=(3, 1)),
    ],
    "rebooking during a cancellation": [
        create_request(0),
        create_request(100, Status.CANCELLED, latency_ms=100, **CANCEL),
        create_request(101),
    ],
    "retry": [create_request(0), create_request(1, **RETRY)],
    "overtaking cancellation": [
        create_request(0, Status.CANCELLED, action=Action.CANCEL, target=1),
        create_request(1, Status.CANCELLED),
    ],
    "unknown, then not found": [
        create_request(0, Status.UNKNOWN),
        create_request(500, Status.REJECTED, reason=Reason.NOT_FOUND, **LOOKUP),
    ],
}

INVALID_HISTORIES = [
    ("line_overload", [create_request(0), create_request(1, start_interval=2, **FROM_CENTRAL)]),
    ("line_overload", [create_request(0), create_request(1, power_kw=100_001)]),
    # The overload has ended by the end of the run.
    (
        "line_overload",
        [create_request(0), create_request(1), create_request(100, Status.CANCELLED, **CANCEL)],
    ),
    # Only the lookup reveals the first acceptance.
    (
        "line_overload",
        [create_request(0, Status.UNKNOWN), create_request(1), create_request(500, **LOOKUP)],
    ),
    ("conflicting_outcome", [create_request(0), create_request(50, Status.REFUSED, **RETRY)]),
    ("invalid_route", [create_request(0, route=(NORTH_TO_CENTRAL,))]),
    ("invalid_route", [create_request(0, route=(CENTRAL_TO_SOUTH,))]),
    (
        "changed_route",
        [create_request(0), create_request(1, route=(0, 1, 0, 2), power_kw=1, **RETRY)],
    ),
    (
        "unrequested_cancellation",
        [create_request(0), create_request(50, Status.CANCELLED, **LOOKUP)],
    ),
    ("ignored_cancellation", [create_request(0), create_request(50, **CANCEL)]),
    (
        "accepted_after_cancellation",
        [
            create_request(0),
            create_request(50, Status.CANCELLED, **CANCEL),
            create_request(100, **RETRY),
        ],
    ),
    (
        "executed_after_rejection",
        [create_request(0, Status.REJECTED), create_request(50, **LOOKUP)],
    ),
    (
        "lost_shift",
        [create_request(0), create_request(50, Status.REJECTED, reason=Reason.NOT_FOUND, **LOOKUP)],
    ),
    (
        "unjustified_refusal",
        [create_request(0, Status.REFUSED, reason=Reason.CAPACITY, free_kw=300_000)],
    ),
]


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_has_no_violation(name: str) -> None:
    partition = create_partition(*VALID_HISTORIES[name])

    assert find_violations(partition) == {}
    assert check_partition(partition, TOPOLOGY).unresolved_count == 0


@pytest.mark.parametrize(("violation", "requests"), INVALID_HISTORIES)
def test_planted_violation_is_found(violation: str, requests: list[dict[str, Any]]) -> None:
    assert find_violations(create_partition(*requests)) == {violation: 1}


def test_overload_is_found_across_partitions_and_chunks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(history, "_CHUNK_ROW_COUNT", 6)
    # Two generators take turns to book and cancel 300 MW.
    partitions = []
    for offset_ms in (0, 100):
        requests = []
        for index in range(20):
            send_ms = 200 * index + offset_ms
            requests.append(create_request(send_ms))
            requests.append(
                create_request(
                    send_ms + 90, Status.CANCELLED, action=Action.CANCEL, target=2 * index
                )
            )
        partitions.append(create_partition(*requests))
    assert find_violations(*partitions) == {}

    partitions[0][21]["send_us"] += 50_000
    partitions[0][21]["answer_us"] += 50_000

    assert find_violations(*partitions) == {"line_overload": 1}


def test_wrong_and_repeated_answers_are_flagged() -> None:
    partition = create_partition(*[create_request(0, 0, power_kw=1)] * 3)
    assign_shift_ids(partition)
    tags = [0, 1, 2, 2]
    answers = np.zeros(len(tags), ANSWER_DTYPE)
    for field in ("id_high", "id_low", "power_kw", "interval_count", "destination", "route"):
        answers[field] = partition[field][tags]
    answers["id_high"] += START.id_high_offset
    answers["start_interval"], answers["tag"] = START.first_interval, tags
    answers["status"] = Status.ACCEPTED
    answers["power_kw"][1] = 2

    record_answers(partition, answers, np.full(len(tags), 30_000), START)

    assert find_violations(partition) == {"mismatched_answer": 1, "duplicate_answer": 1}


def test_line_totals_must_equal_the_standing_shifts() -> None:
    check = check_partition(create_partition(create_request(0)), TOPOLOGY)
    zeros = np.zeros((TOPOLOGY.direction_count, 577), np.int64)
    booked_kw = zeros.copy()
    booked_kw[[NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH], 1:4] = 300_000

    def count_differences() -> int:
        state = LineState(START.first_interval - 1, [], booked_kw.tolist(), zeros.tolist())
        return count_wrong_totals([check], state, START, LIMITS_KW.shape)

    assert count_differences() == 0
    booked_kw[CENTRAL_TO_SOUTH, 2] = 0
    booked_kw[1, 576] = 1
    assert count_differences() == 2


def test_serial_arbiter_books_what_fits_in_send_order() -> None:
    first = create_partition(
        create_request(0),
        create_request(2, **CANCEL),
        create_request(4, **RETRY),
        create_request(5, power_kw=0),
        create_request(6, power_kw=5, start_interval=-2),
    )
    second = create_partition(
        create_request(1, power_kw=200_000, **FROM_CENTRAL),
        create_request(3, power_kw=250_000, **FROM_CENTRAL),
        create_request(7, power_kw=9, action=Action.CANCEL, target=3),
        create_request(8, power_kw=9),
        create_request(9, power_kw=150_000, interval_count=1),
    )

    energy = compute_serial_energy([first, second], TOPOLOGY, LIMITS_KW, START)

    assert energy == 3 * 250_000 + 150_000


def test_statistics_count_every_request_once() -> None:
    statistics = Statistics(TOPOLOGY, 2)
    statistics.add_rows(
        create_partition(
            create_request(0),
            create_request(10, latency_ms=250),
            create_request(20, Status.REFUSED, latency_ms=2, reason=Reason.CAPACITY),
            create_request(30, Status.REFUSED, reason=Reason.CAPACITY, limiting_direction=2),
            create_request(40, Status.CANCELLED, **CANCEL),
            create_request(50, Status.REJECTED, reason=Reason.OVERLOADED),
            create_request(1000, history.NO_ANSWER),
            create_request(3000, **LOOKUP),
        )
    )

    summary = statistics.summarize()

    expected_counts = {"request": 7, "accepted": 2, "refused": 2, "cancelled": 1, "rejected": 1}
    expected_counts |= {"unknown": 1, "late": 3, "overdue": 2, "source_refused": 1}
    assert {name: summary[f"{name}_count"] for name in expected_counts} == expected_counts
    assert summary["decided_per_second"] == 2.5
    assert summary["accepted_p50_ms"] == pytest.approx(30, rel=0.003)
    assert summary["accepted_p99_ms"] == pytest.approx(250, rel=0.003)
    assert summary["source_refused_p99_ms"] == pytest.approx(2, rel=0.003)
    # From the last acceptance to the unanswered request.
    assert summary["longest_gap_ms"] == 740


def test_late_decision_lengthens_the_run() -> None:
    statistics = Statistics(TOPOLOGY, 1)
    statistics.add_rows(create_partition(create_request(900, latency_ms=1300)))

    # Encoding fails on a NumPy scalar, which the command line would print as a string.
    summary = msgspec.json.decode(msgspec.json.encode(statistics.summarize()))

    assert summary["decided_per_second"] == 0.5
