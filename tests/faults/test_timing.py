"""The checks of answer times, on a constructed record."""

import numpy as np
import pytest

from cerise.bench.faults.record import (
    ANSWER_DTYPE,
    REQUEST_DTYPE,
    STORED_DTYPE,
    Fault,
    Observations,
    Record,
)
from cerise.bench.faults.shift_checks import ShiftHistory
from cerise.bench.faults.timing import Timeline
from cerise.config.topology_file import parse_topology
from cerise.protocol.codes import Kind, Reason, Status
from tests.support.clusters import format_topology

CENTRAL, SOUTH = 1, 2


def create_record(kind):
    """North asks for central and south in turn, every 0.1 s. South has a fault from 10 to 15 s."""
    requests, answers = np.zeros(300, REQUEST_DTYPE), np.zeros(300, ANSWER_DTYPE)
    indexes = np.arange(300)
    requests["number"] = answers["number"] = answers["request"] = indexes
    requests["kind"], requests["is_sent"], requests["time"] = Kind.RESERVE, 1, indexes / 10
    requests["destination"] = np.where(indexes % 2, SOUTH, CENTRAL)
    answers["route"] = 255
    answers["route"][:, 0], answers["route"][1::2, 1] = 0, 2
    answers["status"], answers["time"] = Status.ACCEPTED, requests["time"] + 0.04
    answers["status"][101:160:2], answers["reason"][101:160:2] = Status.REFUSED, Reason.TIMEOUT
    observations = Observations(
        topology=parse_topology(format_topology()),
        marker=0,
        first_interval=0,
        unix_offset_seconds=0,
        end=30,
        faults=[Fault(kind, 10, 15, regions=(SOUTH,))],
    )
    return Record(observations, requests, answers, np.zeros(0, STORED_DTYPE), [])


def list_failed_checks(record):
    return [each.check for each in Timeline(ShiftHistory(record)).check_answer_times()]


def test_refusals_in_time_pass_and_give_the_recovery_time():
    record = create_record("isolate-region")
    (fault,) = Timeline(ShiftHistory(record)).measure_faults()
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
    ],
)
def test_slow_answers_fail(kind, indexes, delay_seconds, expected_check):
    record = create_record(kind)
    record.answers["time"][indexes] += delay_seconds
    assert list_failed_checks(record) == [expected_check]
