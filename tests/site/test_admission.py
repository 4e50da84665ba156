"""Which jobs are admitted, which keep their admission, and which gets a progress report."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import msgspec
import pytest
from msgspec.structs import replace

from cerise.errors import InputError
from cerise.site.settings import Job
from cerise.site.workload import Workload
from tests.site.test_workload import FALLING_PRICES, START, HourlyWorkload, create_job, decide_hour

BUS, TRUCK = create_job("bus", 150, 100, 0, 2), create_job("truck", 150, 100, 0, 2)


def list_admitted(workload):
    return [each.job.name for each in workload.state.jobs if each.is_active and each.is_admitted]


@pytest.fixture
def workload():
    """The bus is admitted. The truck is listed first, and does not fit beside it."""
    workload = HourlyWorkload()
    workload.replace_jobs([BUS], START)
    assert list(workload.replace_jobs([TRUCK, BUS], START)) == ["truck"]
    return workload


@pytest.mark.parametrize("reports_kwh", [[0], [10], [10, 5]])
def test_progress_report_keeps_the_admission(workload, reports_kwh):
    for delivered_kwh in reports_kwh:
        workload.record_progress("bus", delivered_kwh, START)
        workload.replace_jobs([TRUCK, BUS], START)

    assert list_admitted(workload) == ["bus"]


def test_job_that_is_too_far_behind_loses_only_its_own_admission():
    workload, jobs = HourlyWorkload(), [BUS, create_job("van", 100, 100, 0, 2)]
    workload.replace_jobs(jobs[:1], START)
    workload.record_progress("bus", 100, START)
    workload.replace_jobs(jobs, START)

    workload.record_progress("bus", 0, START)
    workload.replace_jobs(jobs, START)

    assert list_admitted(workload) == ["van"]


@pytest.mark.parametrize("job", [(140, 100, 0, 2), (150, 120, 0, 2.5), (160, 100, 0, 2)])
def test_changed_job_that_still_fits_keeps_the_admission(workload, job):
    workload.replace_jobs([TRUCK, create_job("bus", *job)], START)

    assert list_admitted(workload) == ["bus"]


def test_relaxed_job_has_priority_over_a_tightened_one():
    workload = HourlyWorkload()
    workload.replace_jobs([create_job("truck", 50, 100, 0, 2), BUS], START)

    workload.replace_jobs([TRUCK, replace(BUS, energy_kwh=140)], START)

    assert list_admitted(workload) == ["bus"]


@pytest.mark.parametrize(("hour", "expected_kwh"), [(0.5, [7, 0]), (1.1, [7, 0]), (1.3, [0, 7])])
def test_progress_goes_to_the_running_job_of_its_name(hour, expected_kwh):
    workload = HourlyWorkload()
    workload.replace_jobs([create_job("a", 50, 100, 0, 1), create_job("a", 50, 100, 1.2, 3)], START)

    workload.record_progress("a", 7, START + 3600 * hour)

    assert [each.delivered_kwh for each in workload.state.jobs] == expected_kwh


@pytest.mark.parametrize(("conflict_count", "call_count"), [(12, 1), (90, 3)])
def test_feasible_job_is_admitted_behind_many_conflicting_ones(conflict_count, call_count):
    workload = HourlyWorkload()
    conflicting = [create_job(str(index), 60, 100, 0, 2) for index in range(conflict_count)]
    jobs = [BUS, *conflicting, create_job("van", 50, 100, 0, 2)]

    for _ in range(call_count):
        workload.replace_jobs(jobs, START)

    assert list_admitted(workload) == ["bus", "van"]


@pytest.mark.parametrize("energy_kwh", [1e-9, 1, 1e12])
@pytest.mark.parametrize("power_kw", [1e-12, 1e-7, 1e12])
def test_extreme_job_does_not_keep_another_from_running(energy_kwh, power_kw):
    workload = HourlyWorkload()
    extreme = create_job("extreme", energy_kwh, power_kw, 0, 1)
    extreme = replace(extreme, deadline=datetime(9999, 12, 1, tzinfo=UTC))

    assert "van" not in workload.replace_jobs([extreme, create_job("van", 60, 100, 0, 1)], START)
    commitments, missed_kwh = decide_hour(workload, 0, FALLING_PRICES)

    assert commitments[0].job_power_kw["van"] == pytest.approx(60)
    assert "van" not in missed_kwh


def test_first_plan_admits_a_feasible_job_behind_90_conflicting_ones():
    workload = HourlyWorkload()
    conflicting = [create_job(str(index), 60, 100, 0, 2) for index in range(90)]

    workload.replace_jobs([BUS, *conflicting, create_job("van", 50, 100, 0, 2)], START)

    assert list_admitted(workload) == ["bus", "van"]


@pytest.mark.parametrize(("energy_kwh", "runs_at_once"), [(10, False), (45, True)])
def test_large_overloaded_site_ignores_prices_only_for_its_admitted_jobs(
    monkeypatch, energy_kwh, runs_at_once
):
    """Without splits, the program counts the two jobs of hour 5 as if they overlapped."""
    monkeypatch.setattr("cerise.learning.planning.periods.MAX_SPLIT_VARIABLE_COUNT", 0)
    workload = HourlyWorkload()
    jobs = [
        create_job("first", energy_kwh, 100, 5, 5.5),
        create_job("second", energy_kwh, 100, 5.5, 6),
        create_job("flexible", 100, 100, 0, 12),
        create_job("refused", 50, 100, 5, 5.5),
    ]
    assert list(workload.replace_jobs(jobs, START)) == ["refused"]

    commitments, missed_kwh = decide_hour(workload, 0, FALLING_PRICES)

    assert list(missed_kwh) == ["refused"]
    assert (commitments[0].power_kw > 0) == runs_at_once


def test_job_without_a_near_deadline_is_planned_by_price():
    workload = HourlyWorkload()
    distant = replace(create_job("a", 500, 50, 0, 1), deadline=datetime(9999, 12, 1, tzinfo=UTC))
    assert workload.replace_jobs([distant, create_job("van", 60, 100, 0, 9)], START) == {}

    commitments, _ = decide_hour(workload, 0, FALLING_PRICES)

    assert commitments[0].power_kw == 0


def test_times_in_the_repeated_autumn_hour_are_distinct():
    release = datetime(2027, 10, 31, 2, 20, tzinfo=ZoneInfo("Europe/Berlin"))
    first = Job(
        name="van",
        energy_kwh=1,
        max_power_kw=11,
        release=release,
        deadline=release.replace(minute=40),
    )
    second = replace(first, deadline=release.replace(minute=40, fold=1))
    third = replace(first, release=first.deadline, deadline=release.replace(fold=1))
    workload = HourlyWorkload()

    assert workload.replace_jobs([first, second, third], int(release.timestamp())) == {}

    stored = msgspec.json.decode(msgspec.json.encode([first, second, third]), type=list[Job])
    assert [each.job for each in workload.state.jobs] == stored
    with pytest.raises(InputError, match="is not after release"):
        replace(first, release=release.replace(fold=1), deadline=release.replace(minute=40))


def test_job_keeps_its_admission_between_the_next_decision_and_its_deadline():
    workload, bus = HourlyWorkload(), create_job("bus", 100, 100, 0, 1)
    workload.replace_jobs([bus], START)
    decide_hour(workload, 0, FALLING_PRICES)
    workload.state.jobs[0].delivered_kwh -= 0.1
    workload.replace_jobs([bus], START + 3600)
    workload.remove_expired_jobs(START + 3600)

    workload.replace_jobs([bus, create_job("van", 1, 100, 0, 1)], START + 3540)

    assert list_admitted(workload) == ["bus"]


@pytest.mark.parametrize("is_withdrawn", [False, True])
@pytest.mark.parametrize("energy_kwh", [90, 150], ids=["admitted", "refused"])
def test_job_keeps_its_progress_between_the_next_decision_and_its_deadline(
    energy_kwh, is_withdrawn
):
    workload = HourlyWorkload()
    workload.replace_jobs([create_job("bus", energy_kwh, 100, 0, 1)], START)
    decide_hour(workload, 0, FALLING_PRICES)
    workload.remove_expired_jobs(START + 3600)
    if is_withdrawn:
        workload.replace_jobs([], START + 3530)

    workload.replace_jobs([create_job("bus", energy_kwh, 100, 0.98, 3)], START + 3540)

    (progress,) = (each for each in workload.state.jobs if each.is_active)
    assert progress.delivered_kwh == pytest.approx(0 if is_withdrawn else min(energy_kwh, 100))


@pytest.mark.parametrize(
    ("fields", "expected_names"),
    [
        ({"power_cap_kw": 95}, ["bus", "van"]),
        ({"power_cap_kw": 80}, ["bus"]),
        ({"power_cap_kw": 20}, ["van"]),
        ({"efficiency": 0.8}, ["bus"]),
    ],
)
def test_reduced_settings_repeat_the_admissions(fields, expected_names):
    workload = HourlyWorkload("charging_depot", efficiency=1)
    jobs = [BUS, create_job("van", 30, 100, 0, 2)]
    assert workload.replace_jobs(jobs, START) == {}
    restarted = Workload(replace(workload._settings, **fields), workload.state)

    restarted.replace_jobs(jobs, START)

    assert list_admitted(workload) == expected_names
