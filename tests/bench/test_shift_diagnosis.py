"""The report says whether a run was disturbed, and when and why requests were late."""

import pytest

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.load.record import Action, Fault, GeneratorStatus, MachineSteal
from cerise.bench.shifts.diagnosis import summarize_steal
from cerise.bench.shifts.report import build_report
from cerise.protocol.codes import Reason, Status
from tests.bench.histories import create_observations, create_record, create_request


def report_requests(*exchanges, **fields):
    return build_report(
        ShiftHistory(create_record(*exchanges, generators=[GeneratorStatus()], **fields))
    )


@pytest.mark.parametrize(
    ("cores", "expected"),
    [
        ((0.5, 0.5, 0.5, 3.0), False),
        ((0.51, 0.0, 0.0, 0.0), True),
        ((0.0, 0.6, 0.0, 0.0), True),
        ((0.0, None, 0.6, 0.0), True),
        ((0.0, None, 0.0, 0.0), None),
    ],
)
def test_load_machine_busiest_and_failed_region_decide_disturbance(cores, expected):
    machines = [
        MachineSteal(f"machine-{index}", cores[index], regions)
        for index, regions in enumerate((set(), {0}, {1}, {2}))
    ]
    observations = create_observations(
        steal_times=machines, faults=[Fault("power-loss", 0, 1, regions=(1,))]
    )

    assert summarize_steal(observations, busiest_region=0)["disturbed"] is expected


def test_late_requests_have_a_period_and_a_stage():
    report = report_requests(
        create_request(0),
        create_request(1000, latency_ms=300, lag_seconds=0.25),
        create_request(1100, latency_ms=300, copy_count=2),
        create_request(1200, Status.REJECTED, reason=Reason.OVERLOADED),
        create_request(5000, Status.UNKNOWN),
        create_request(5010, Status.CANCELLING, action=Action.CANCEL, number=0),
        create_request(5020, latency_ms=300),
        create_request(5030, Status.REFUSED, reason=Reason.TIMEOUT, latency_ms=160),
    )

    assert report["timeout_count"] == 1
    assert [
        (each["start_seconds"], each["end_seconds"], each["count_by_stage"])
        for each in report["late_periods"]
    ] == [
        (1.0, 1.2, {"generator": 1, "retry": 1, "rejected": 1}),
        (5.0, 5.02, {"decision": 1, "release": 1, "gateway_queue": 1}),
    ]


def test_burst_snapshot_and_flood_are_reported_apart():
    report = report_requests(
        *(create_request(send_ms) for send_ms in (0, 500, 1000, 1500, 2100, 4500)),
        create_request(2200, latency_ms=300),
        create_request(5500, latency_ms=90),
        create_request(600, latency_ms=900, site_key=9),
        end=6.0,
        burst_period=(2.0, 4.0),
        snapshot_times=[5.0],
        flood_site_key=9,
    )

    assert report["burst_timely_per_second"] == {"before": 2, "during": 0.5, "after": 1}
    assert (report["snapshot_accepted_p99_ms"], report["no_snapshot_accepted_p99_ms"]) == (90, 300)
    assert (report["request_count"], report["late_count"]) == (8, 1)
    assert (report["flood"]["request_count"], report["flood"]["decided_p99_ms"]) == (1, 900)
