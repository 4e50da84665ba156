"""The checks of answer times, on a constructed record."""

import pytest

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.checker.timing import Timeline
from cerise.bench.load.record import Fault
from cerise.protocol.codes import Reason, Status
from tests.bench import histories
from tests.bench.test_shift_checker import CANCEL

SOUTH = 2


def create_record(kind):
    """North asks for central and south in turn, every 0.1 s. South has a fault from 10 to 15 s."""
    requests = [
        histories.create_request(100 * index, latency_ms=40, route=(0, 2)[: 1 + index % 2])
        for index in range(300)
    ]
    record = histories.create_record(
        *requests, end=30, faults=[Fault(kind, 10, 15, regions=(SOUTH,))]
    )
    responses = record.responses
    responses["status"][101:160:2], responses["reason"][101:160:2] = Status.REFUSED, Reason.TIMEOUT
    return record


def list_failed_checks(record):
    return [each.check for each in Timeline(ShiftHistory(record), 0.2).check_response_times()]


def test_refusals_in_time_pass_and_give_the_recovery_time():
    record = create_record("isolate-region")
    (fault,) = Timeline(ShiftHistory(record), 0.2).measure_faults()
    assert list_failed_checks(record) == []
    assert (fault.recovery_seconds, fault.impact.unreachable_count) == (
        pytest.approx(0.95, abs=0.06),
        30,
    )
    assert fault.impact.miss_count == 0


@pytest.mark.parametrize(
    ("kind", "indexes", "delay_seconds", "expected_check"),
    [
        ("kill", 120, 0.3, "gateway_deadline"),
        ("isolate-region", 121, 0.17, "no_refusal_in_time"),
        ("isolate-region", slice(100, 150, 2), 0.02, "bystander_latency"),
        ("wipe-disk", 170, 0.17, "late_during_rejoin"),
        ("move-replica", 120, 0.17, "late_during_membership_change"),
        ("pause-machine", 120, 0.17, "late_during_failover"),
    ],
)
def test_slow_answers_fail(kind, indexes, delay_seconds, expected_check):
    record = create_record(kind)
    record.responses["time"][indexes] += delay_seconds
    assert list_failed_checks(record) == [expected_check]


@pytest.mark.parametrize("reason", [Reason.TIMEOUT, Reason.REGION_UNREACHABLE])
@pytest.mark.parametrize("index", [50, 299])
def test_refusal_outside_every_fault_fails(reason, index):
    record = create_record("isolate-region")
    record.requests["time"][299] += 60
    record.responses["time"][299] += 60
    record.observations.end += 60
    record.responses["status"][index], record.responses["reason"][index] = Status.REFUSED, reason
    assert list_failed_checks(record) == ["refusal_without_fault"]


def create_isolated_source(*exchanges):
    """North is isolated from 10 to 15 s, under cluster version 6."""
    fault = Fault("isolate-region", 10, 15, regions=(0,))
    first_shift = histories.create_request(0, latency_ms=40)
    return histories.create_record(
        first_shift, *exchanges, end=30, faults=[fault], active_version=6
    )


@pytest.mark.parametrize(
    ("send_ms", "status", "latency_ms", "fields", "expected_checks"),
    [
        (10_100, Status.UNKNOWN, 200, {}, []),
        (10_100, Status.UNKNOWN, 300, {}, ["gateway_deadline", "no_refusal_in_time"]),
        (10_100, Status.REJECTED, 200, {}, ["no_refusal_in_time"]),
        (10_300, Status.UNKNOWN, 200, {}, ["no_refusal_in_time"]),
        (10_300, Status.REFUSED, 1, {"reason": Reason.REGION_UNREACHABLE}, []),
        (10_100, Status.REFUSED, 150, {"reason": Reason.TIMEOUT}, ["unprotected_answer"]),
        (12_000, Status.UNKNOWN, 200, CANCEL, []),
        (12_000, Status.CANCELLING, 200, CANCEL, ["unprotected_answer"]),
    ],
)
def test_isolated_source_answers_unknown_only_where_a_peer_must_store_the_outcome(
    send_ms, status, latency_ms, fields, expected_checks
):
    exchange = histories.create_request(send_ms, status, latency_ms=latency_ms, **fields)

    assert sorted(list_failed_checks(create_isolated_source(exchange))) == expected_checks


@pytest.mark.parametrize(
    ("active_version", "latency_ms", "reason", "source", "is_excused"),
    [
        (7, 1, Reason.REGION_UNREACHABLE, 0, True),
        (6, 1, Reason.REGION_UNREACHABLE, 0, False),
        (7, 210, Reason.REGION_UNREACHABLE, 0, False),
        (7, 1, Reason.NO_LEADER, 0, False),
        (7, 1, Reason.REGION_UNREACHABLE, 1, False),
    ],
)
def test_only_the_isolated_source_may_reject_instead_of_refusing(
    active_version, latency_ms, reason, source, is_excused
):
    record = create_isolated_source(
        histories.create_request(
            10_300, Status.REJECTED, latency_ms=latency_ms, reason=reason, source=source
        )
    )
    record.observations.active_version = active_version

    assert list_failed_checks(record) == ([] if is_excused else ["no_refusal_in_time"])


def test_isolated_source_of_version_5_must_refuse_its_holds_in_time():
    record = create_isolated_source(histories.create_request(10_100, Status.UNKNOWN))
    record.observations.active_version = 5

    assert list_failed_checks(record) == ["no_refusal_in_time"]
