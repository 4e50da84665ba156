"""Deadlines and power caps under arbitrary forecasts, replanning and downtime."""

import itertools
from datetime import UTC, datetime

import numpy as np
import pytest

from cerise.learning.sites import Outlook
from cerise.site.job_list import MAX_JOB_COUNT
from cerise.site.schedule import sum_by_name
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import load_state
from cerise.site.workload import Workload

START = 1_800_000_000
# Tomorrow always looks cheaper, so every job is delayed as long as possible.
FALLING_PRICES = 100 - np.arange(24.0)


def create_job(
    name: str, energy_kwh: float, power_kw: float, release: float, deadline: float
) -> Job:
    """`release` and `deadline` are hours after START."""
    first, end = (datetime.fromtimestamp(START + 3600 * hour, UTC) for hour in (release, deadline))
    return Job(name=name, energy_kwh=energy_kwh, max_power_kw=power_kw, release=first, deadline=end)


class HourlyWorkload(Workload):
    def __init__(self, kind: str = "data_center", power_cap_kw: float = 100, **fields: float):
        settings = SiteSettings(kind=kind, power_cap_kw=power_cap_kw, interval_minutes=60, **fields)
        self.tariff, self.state = settings.create_tariff(), load_state(None)
        super().__init__(settings, self.state)


def decide_hour(workload: HourlyWorkload, hour: int, prices: np.ndarray):
    start = START + 3600 * hour
    shortfalls = workload.remove_expired_jobs(start)
    schedule = workload.create_schedule(start, Outlook(3600, prices, prices), workload.tariff)
    commitments = schedule.list_commitments(start + 3600)
    workload.accounts.replace_commitments(commitments)
    workload.accounts.record_application(workload.state.commitments, start)
    return commitments, sum_by_name(shortfalls + schedule.list_shortfalls())


def compute_mean_kw(commitments) -> float:
    return sum(each.power_kw * (each.end - each.start) for each in commitments) / 3600


def run_jobs(workload: HourlyWorkload, jobs: list[Job], hours, prices: np.ndarray):
    """Decide as the daemon does. Returns each hour's power, and each hour's shortfalls."""
    results = []
    for hour in hours:
        workload.replace_jobs(jobs, START + 3600 * hour)
        results.append(decide_hour(workload, hour, prices))
    return [compute_mean_kw(each) for each, _ in results], [missed for _, missed in results]


def draw_prices(generator: np.random.Generator) -> np.ndarray:
    prices = generator.normal(50, 100, 24)
    prices[generator.integers(24, size=3)] = generator.choice([np.nan, np.inf, -1e30, 0], 3)
    return prices


@pytest.mark.parametrize("kind", ["data_center", "charging_depot"])
@pytest.mark.parametrize("seed", range(4))
def test_every_admitted_job_finishes_within_its_window_and_the_cap(kind: str, seed: int) -> None:
    generator = np.random.default_rng(seed)
    workload = HourlyWorkload(kind, subscribed_kw=80, overrun_price=50, demand_price=seed % 2)
    admitted: list[Job] = []
    delivered_kwh: dict[str, float] = {}
    for hour in range(62):
        if hour < 16:
            release = hour + generator.uniform(0, 4)
            job = create_job(
                str(hour),
                generator.uniform(50, 800),
                generator.uniform(30, 120),
                release,
                release + generator.uniform(2, 40),
            )
            open_jobs = [
                each for each in admitted if each.deadline.timestamp() > START + 3600 * hour
            ]
            if not workload.replace_jobs([*open_jobs, job], START + 3600 * hour):
                admitted.append(job)
            workload.replace_jobs(admitted, START + 3600 * hour)
        commitments, missed_kwh = decide_hour(workload, hour, draw_prices(generator))
        assert not missed_kwh
        assert all(sum(each.job_power_kw.values()) <= 100 + 1e-6 for each in commitments)
        for commitment, job in itertools.product(commitments, admitted):
            if power_kw := commitment.job_power_kw.get(job.name, 0):
                assert power_kw <= job.max_power_kw + 1e-9
                assert job.release.timestamp() <= commitment.start
                assert commitment.end <= job.deadline.timestamp()
                efficiency = 0.95 if kind == "charging_depot" else 1
                energy_kwh = power_kw * efficiency * (commitment.end - commitment.start) / 3600
                delivered_kwh[job.name] = delivered_kwh.get(job.name, 0) + energy_kwh
    assert 4 < len(admitted) < 16
    assert delivered_kwh == pytest.approx({job.name: job.energy_kwh for job in admitted}, rel=1e-6)


def test_battery_stays_within_its_capacity_and_cap() -> None:
    generator, workload = (
        np.random.default_rng(0),
        HourlyWorkload("battery_bank", capacity_kwh=250),
    )
    stored_kwh = [125.0]
    for hour in range(48):
        power_kw = compute_mean_kw(decide_hour(workload, hour, draw_prices(generator))[0])
        assert abs(power_kw) <= 100
        stored_kwh.append(stored_kwh[-1] + power_kw * (0.95 if power_kw > 0 else 1 / 0.95))
    assert (min(stored_kwh), max(stored_kwh)) == pytest.approx((0, 250), abs=1e-4)


def test_job_that_would_endanger_an_admitted_one_gets_only_the_spare_capacity() -> None:
    workload, first = HourlyWorkload(), create_job("first", 300, 100, 0, 4)
    assert workload.replace_jobs([first], START) == {}
    jobs = [create_job("large", 101, 100, 0, 4), create_job("small", 100, 100, 0, 4), first]
    reasons = workload.replace_jobs([*jobs, create_job("distant", 1, 1, 0, 25)], START)
    assert reasons.keys() == {"large"}
    assert "cannot all meet their deadlines" in reasons["large"]
    assert decide_hour(workload, 0, FALLING_PRICES)[1] == {"large": pytest.approx(101)}


def test_job_that_is_withdrawn_and_added_again_keeps_its_progress() -> None:
    workload, job = HourlyWorkload(), create_job("a", 150, 100, 0, 10)
    powers_kw = []
    for hour, jobs in enumerate([[job], [], [job], [job]]):
        workload.replace_jobs(jobs, START + 3600 * hour)
        powers_kw.append(compute_mean_kw(decide_hour(workload, hour, np.arange(24.0))[0]))
    assert powers_kw == pytest.approx([100, 0, 50, 0])


def test_after_downtime_the_site_runs_at_its_cap_and_reports_the_shortfall() -> None:
    workload = HourlyWorkload()
    workload.replace_jobs([create_job("a", 400, 100, 0, 4), create_job("b", 100, 100, 0, 5)], START)
    results = [decide_hour(workload, hour, FALLING_PRICES) for hour in (1, 2, 3, 4, 5)]
    assert [compute_mean_kw(each) for each, _ in results] == pytest.approx([100] * 4 + [0])
    assert [missed for _, missed in results] == [{"a": pytest.approx(100)}] * 4 + [{}]


@pytest.mark.parametrize(
    "jobs",
    [
        [create_job("a", 2700, 100, 0, 30)],
        [create_job("a", 1500, 100, 0, 40), create_job("b", 2400, 100, 0, 40)],
        # The second job is released after the outlook's end, and then takes all capacity.
        [create_job("a", 2550, 100, 0, 40), create_job("b", 1400, 100, 26, 40)],
    ],
)
def test_jobs_due_after_the_outlook_start_in_time(jobs: list[Job]) -> None:
    powers_kw, shortfalls = run_jobs(HourlyWorkload(), jobs, range(41), FALLING_PRICES)
    assert sum(powers_kw) == pytest.approx(sum(job.energy_kwh for job in jobs))
    assert not any(shortfalls)


def test_long_timetable_may_repeat_names_and_exceed_the_job_limit() -> None:
    jobs = [create_job("van", 50, 50, 2 * n, 2 * n + 1) for n in range(MAX_JOB_COUNT + 50)]
    powers_kw, shortfalls = run_jobs(HourlyWorkload(), jobs[::-1], range(3), FALLING_PRICES)
    assert (powers_kw, shortfalls) == (pytest.approx([50, 0, 50]), [{}] * 3)


def test_vehicle_that_cannot_be_filled_charges_at_full_power_and_reports_the_rest() -> None:
    workload, jobs = HourlyWorkload("charging_depot", 500), [create_job("bus", 160, 150, 0, 1)]
    powers_kw, shortfalls = run_jobs(workload, jobs, range(3), FALLING_PRICES)
    assert powers_kw == pytest.approx([150, 0, 0])
    assert shortfalls == [{"bus": pytest.approx(160 - 0.95 * 150)}] * 2 + [{}]


@pytest.mark.parametrize(("energy_kwh", "deadline"), [(300, 3), (1000, 10)])
def test_change_that_no_longer_fits_replaces_the_admitted_job(energy_kwh, deadline) -> None:
    workload = HourlyWorkload()
    assert run_jobs(workload, [create_job("a", 300, 100, 0, 10)], [0], FALLING_PRICES)[0] == [0]
    changed = create_job("a", energy_kwh, 100, 0, deadline)
    results = run_jobs(workload, [changed], [1], FALLING_PRICES)
    assert results == ([pytest.approx(100)], [{"a": pytest.approx(100)}])


def test_job_that_was_due_in_the_previous_interval_is_reported_once() -> None:
    jobs = [create_job("short", 10, 100, -1, -0.5), create_job("old", 10, 100, -9, -5)]
    assert run_jobs(HourlyWorkload(), jobs, range(3), FALLING_PRICES)[1] == [{"short": 10}, {}, {}]


@pytest.mark.parametrize(("energy_kwh", "missed"), [(10, {}), (60, {"short": pytest.approx(10)})])
def test_job_that_is_due_inside_the_first_interval_gets_what_fits(energy_kwh, missed) -> None:
    jobs = [create_job("short", energy_kwh, 100, -1, 0.5), create_job("old", 10, 100, -9, -5)]
    powers_kw, reports = run_jobs(HourlyWorkload(), jobs, range(3), FALLING_PRICES)
    assert powers_kw == pytest.approx([min(energy_kwh, 50), 0, 0])
    # A shortfall is reported until the first decision after the deadline.
    assert reports == [missed, missed, {}]
