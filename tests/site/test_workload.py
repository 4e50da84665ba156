"""Deadlines and power caps under arbitrary forecasts, replanning and downtime."""

from datetime import UTC, datetime

import numpy as np
import pytest

from cerise.learning.sites import Outlook
from cerise.site.settings import Job, SiteSettings
from cerise.site.state import load_state
from cerise.site.workload import Workload

START = 1_800_000_000


def create_job(
    name: str, energy_kwh: float, power_kw: float, release: float, deadline: float
) -> Job:
    """`release` and `deadline` are hours after START."""
    first, end = (datetime.fromtimestamp(START + 3600 * hour, UTC) for hour in (release, deadline))
    return Job(name=name, energy_kwh=energy_kwh, max_power_kw=power_kw, release=first, deadline=end)


def create_workload(kind: str = "data_center", **fields: float) -> Workload:
    settings = SiteSettings(kind=kind, power_cap_kw=100, interval_minutes=60, **fields)
    return Workload(settings, load_state(None))


def decide_hour(workload: Workload, hour: int, prices: np.ndarray):
    start = START + 3600 * hour
    missed_kwh = workload.remove_expired_jobs(start)
    plan = workload.create_plan(start, Outlook(3600, prices, prices), [], [])
    return workload.commit_interval(start, plan), missed_kwh


def draw_prices(generator: np.random.Generator) -> np.ndarray:
    prices = generator.normal(50, 100, 24)
    prices[generator.integers(24, size=3)] = generator.choice([np.nan, np.inf, -1e30, 0], 3)
    return prices


@pytest.mark.parametrize("kind", ["data_center", "charging_depot"])
@pytest.mark.parametrize("seed", range(4))
def test_every_admitted_job_finishes_within_its_window_and_the_cap(kind: str, seed: int) -> None:
    generator = np.random.default_rng(seed)
    workload = create_workload(kind, subscribed_kw=80, overrun_price=50)
    admitted: list[Job] = []
    delivered_kwh: dict[str, float] = {}
    for hour in range(40):
        if hour < 16:
            release = hour + generator.uniform(0, 4)
            job = create_job(
                str(hour),
                generator.uniform(50, 400),
                generator.uniform(30, 120),
                release,
                release + generator.uniform(2, 20),
            )
            open_jobs = [
                each for each in admitted if each.deadline.timestamp() > START + 3600 * hour
            ]
            if not workload.replace_jobs([*open_jobs, job], START + 3600 * hour):
                admitted.append(job)
        commitment, missed_kwh = decide_hour(workload, hour, draw_prices(generator))
        assert not missed_kwh
        assert sum(commitment.job_power_kw.values()) <= 100 + 1e-6
        for job in admitted:
            if power_kw := commitment.job_power_kw.get(job.name, 0):
                assert power_kw <= job.max_power_kw + 1e-9
                assert job.release.timestamp() <= commitment.start
                assert commitment.end <= job.deadline.timestamp()
                efficiency = 0.95 if kind == "charging_depot" else 1
                delivered_kwh[job.name] = delivered_kwh.get(job.name, 0) + power_kw * efficiency
    assert 4 < len(admitted) < 16
    assert delivered_kwh == pytest.approx({job.name: job.energy_kwh for job in admitted}, rel=1e-6)


def test_battery_stays_within_its_capacity_and_cap() -> None:
    generator, workload = (
        np.random.default_rng(0),
        create_workload("battery_bank", capacity_kwh=250),
    )
    stored_kwh = [125.0]
    for hour in range(48):
        power_kw = decide_hour(workload, hour, draw_prices(generator))[0].power_kw
        assert abs(power_kw) <= 100
        stored_kwh.append(stored_kwh[-1] + power_kw * (0.95 if power_kw > 0 else 1 / 0.95))
    assert (min(stored_kwh), max(stored_kwh)) == pytest.approx((0, 250), abs=1e-4)


def test_job_that_would_endanger_an_admitted_one_is_rejected() -> None:
    workload, first = create_workload(), create_job("first", 300, 100, 0, 4)
    assert workload.replace_jobs([first], START) == {}
    jobs = [create_job("large", 101, 100, 0, 4), create_job("small", 100, 100, 0, 4), first]
    reasons = workload.replace_jobs([*jobs, create_job("distant", 1, 1, 0, 25)], START)
    assert reasons.keys() == {"large", "distant"}
    assert "cannot all meet their deadlines" in reasons["large"]


def test_job_that_is_withdrawn_and_added_again_keeps_its_progress() -> None:
    workload, job = create_workload(), create_job("a", 150, 100, 0, 10)
    powers_kw = []
    for hour, jobs in enumerate([[job], [], [job], [job]]):
        workload.replace_jobs(jobs, START + 3600 * hour)
        powers_kw.append(decide_hour(workload, hour, np.arange(24.0))[0].power_kw)
    assert powers_kw == pytest.approx([100, 0, 50, 0])


def test_after_downtime_the_site_runs_at_its_cap_and_reports_the_shortfall() -> None:
    workload = create_workload()
    workload.replace_jobs([create_job("a", 400, 100, 0, 4), create_job("b", 100, 100, 0, 5)], START)
    results = [decide_hour(workload, hour, -np.arange(24.0)) for hour in (1, 2, 3, 4, 5)]
    assert [commitment.power_kw for commitment, _ in results] == pytest.approx([100] * 4 + [0])
    assert [missed for _, missed in results] == [{}, {}, {}, {"a": pytest.approx(100)}, {}]
