"""An admitted job stays listed and planned, and any accepted job can be withdrawn."""

import msgspec
import pytest

from cerise.errors import InputError
from cerise.site.job_list import MAX_JOB_COUNT
from tests.site import test_accounts
from tests.site.test_accounts import DEPOT, Harness, stopped_cluster
from tests.site.test_admission import list_admitted
from tests.site.test_daemon_faults import depot
from tests.site.test_workload import FALLING_PRICES, START, HourlyWorkload, create_job, decide_hour
from tests.support.event_loop import run_in_loop

__all__ = ["depot", "stopped_cluster"]

BATCH = [create_job(str(index), 0.01, 10, 2, 3) for index in range(MAX_JOB_COUNT)]


@pytest.mark.parametrize("long_job", [(1249, 50, 0, 28), (10, 50, 0, 100)])
def test_short_jobs_leave_an_admitted_job_admitted(long_job):
    workload, job = HourlyWorkload(), create_job("long", *long_job)
    workload.replace_jobs([job], START)

    assert workload.replace_jobs([*BATCH, job], START) == {}

    assert len(list_admitted(workload)) == MAX_JOB_COUNT + 1


def test_urgent_job_is_planned_beside_a_full_list_and_another_is_listed_as_deferred():
    workload = HourlyWorkload()
    workload.replace_jobs(BATCH, START)
    urgent, distant = create_job("urgent", 1400, 50, 0, 28), create_job("distant", 1, 1, 0, 100)

    workload.replace_jobs([*BATCH, urgent, distant], START)

    assert "urgent" in list_admitted(workload)
    assert [(x.job, x.is_admitted) for x in workload.list_deferred_jobs()] == [(distant, False)]


def test_addition_is_refused_if_any_24_hours_would_have_too_many_jobs():
    workload, late = HourlyWorkload(), create_job("late", 1, 10, 24, 24.5)
    workload.replace_jobs(BATCH, START)

    with pytest.raises(InputError, match="at most 1000 jobs"):
        workload.replace_jobs([*BATCH, late], START)


def test_job_is_withdrawn_from_a_list_of_an_earlier_release_with_too_many():
    workload = HourlyWorkload()
    jobs = [create_job(name, 100, 50, 0, 2) for name in ("first", "second")] + BATCH
    workload.job_list.accepted_jobs.update(jobs)
    workload.replace_jobs(jobs, START)

    workload.replace_jobs(jobs[1:], START)

    assert list(decide_hour(workload, 0, FALLING_PRICES)[0][0].job_power_kw) == ["second"]


@run_in_loop
async def test_job_is_listed_until_its_deadline(stopped_cluster):
    harness = Harness(stopped_cluster, DEPOT)
    harness.site.replace_jobs([test_accounts.create_job(5, 60, 0, 300)], test_accounts.START)
    await harness.decide_intervals(2)

    (progress,) = harness.site.list_jobs()
    harness.now += 15

    assert (progress.is_admitted, progress.delivered_kwh) == (True, pytest.approx(5))
    assert harness.site.list_jobs() == []


@pytest.mark.parametrize(
    ("fields", "job_fields"),
    [
        ({"efficiency": 0.95}, {"energy_kwh": 1e12}),
        ({}, {"min_power_kw": 60, "min_run_minutes": 30}),
        ({}, {"regions": ("nowhere",)}),
        ({"kind": "battery_bank", "capacity_kwh": 100}, {}),
    ],
)
@run_in_loop
async def test_stored_job_that_is_now_invalid_is_listed_and_can_be_withdrawn(
    depot, fields, job_fields
):
    depot.create_files()
    settings = depot.directory.load_site_settings()
    depot.directory.save_site_settings(msgspec.structs.replace(settings, **fields))
    job = msgspec.structs.replace(test_accounts.create_job(10, 60, 0, 7200), **job_fields)
    depot.directory.data_directory.mkdir()
    depot.directory.save_posted_jobs([job])

    async with depot.run_daemon() as site:
        assert [each.job for each in site.list_jobs()] == [job]
        with pytest.raises(InputError):
            depot.daemon.replace_posted_jobs({"bus"}, [msgspec.structs.replace(job, name="bus")])
        depot.daemon.replace_posted_jobs({"van"}, [])

        assert await depot.daemon.wait_for_admissions() == []
