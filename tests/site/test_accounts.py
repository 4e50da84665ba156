"""What a site credits to its jobs and battery, and its plans at the edges. No server runs."""

import json
import time
from datetime import UTC, datetime

import msgspec
import numpy as np
import pytest

from cerise.errors import InputError
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.clock import Clocks
from cerise.site.controller import Site
from cerise.site.forecasts import ForecastSource
from cerise.site.setpoints import EquipmentUnchangedError
from cerise.site.settings import Job, SiteSettings
from cerise.site.view import AllianceView
from tests.support.clusters import create_cluster, issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true

START = (int(time.time()) // 3600 + 1) * 3600
BANK = SiteSettings(kind="battery_bank", power_cap_kw=500, capacity_kwh=1000)
DEPOT = SiteSettings(kind="charging_depot", power_cap_kw=100, efficiency=1)


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    return create_cluster(tmp_path_factory.mktemp("accounts"))


class Harness:
    """A site whose clock the test sets, and equipment that records the setpoints."""

    def __init__(self, cluster, settings, hourly_prices=None, first_hour=0, data_directory=None):
        self.now, self.is_failing, self.applied = START - 15, False, []
        self.error_type, prices = OSError, {}
        if hourly_prices is not None:
            first_start, values = START + 3600 * first_hour, np.array(hourly_prices, float)
            prices["north"] = Series("p", SeriesKind.PRICE, "EUR/MWh", first_start, 3600, values)
        self.site = Site(
            AllianceView(cluster.alliance),
            issue_test_token(cluster),
            settings,
            prices=ForecastSource(lambda _: prices, settings.interval_seconds, is_meter=False),
            meter=ForecastSource(lambda _: {}, settings.interval_seconds, is_meter=True),
            apply_setpoints=self._apply_setpoints,
            data_directory=data_directory,
            clocks=Clocks(lambda: self.now, lambda: self.now),
        )

    async def _apply_setpoints(self, setpoints):
        if self.is_failing:
            raise self.error_type("the equipment is offline")
        self.applied = setpoints

    async def decide_intervals(self, count):
        """Return the energy of each of the next intervals in kWh."""
        step, energies_kwh = self.site.settings.interval_seconds, []
        for _ in range(count):
            start = self.site.decided_until or START
            self.now = start - 15
            decision = await self.site.decide_interval(start)
            energies_kwh.append(decision.setpoint.home_kw * step / 3600)
        return np.array(energies_kwh)

    async def revise_setpoints(self, seconds, jobs=()):
        self.now = START + seconds
        assert self.site.replace_jobs(jobs, self.now) == {}
        await self.site.revise_setpoints(self.site.get_revision_start())
        await wait_until_true(lambda: self.applied == self.site.get_setpoints())

    def list_applied(self):
        return [
            (each.start.timestamp() - START, each.end.timestamp() - START, round(each.home_kw, 3))
            for each in self.applied
        ]


def create_job(energy_kwh, power_kw, release_seconds, deadline_seconds, name="van"):
    release, deadline = (
        datetime.fromtimestamp(START + seconds, UTC)
        for seconds in (release_seconds, deadline_seconds)
    )
    return Job(
        name=name, energy_kwh=energy_kwh, max_power_kw=power_kw, release=release, deadline=deadline
    )


@pytest.mark.parametrize("prices", [None, [0] * 48, [100] * 48], ids=["none", "zero", "flat"])
@pytest.mark.parametrize("efficiency", [0.95, 1])
@run_in_loop
async def test_bank_is_idle_without_a_price_spread(stopped_cluster, prices, efficiency):
    settings = SiteSettings(
        kind="battery_bank", power_cap_kw=500, capacity_kwh=1000, efficiency=efficiency
    )
    harness = Harness(stopped_cluster, settings, prices)

    assert await harness.decide_intervals(2) == pytest.approx(0)
    assert [each.home_kw for each in harness.site.get_plan().intervals] == [0] * 287


@pytest.mark.parametrize("low_price", [-20, 20])
@pytest.mark.parametrize(("first_hour", "hour_count"), [(2, 24), (2, 6), (0, 8)])
@run_in_loop
async def test_hours_without_a_price_are_not_free(
    stopped_cluster, low_price, first_hour, hour_count
):
    prices = np.full(hour_count, 300)
    prices[5 - first_hour : 7 - first_hour] = low_price
    harness = Harness(stopped_cluster, DEPOT, prices, first_hour)
    harness.site.replace_jobs([create_job(22, 11, 0, 20 * 3600)], START)

    assert await harness.decide_intervals(1) == 0
    intervals = harness.site.get_plan().intervals
    assert {(each.start.timestamp() - START) // 3600 for each in intervals if each.home_kw} == {
        5,
        6,
    }


@pytest.mark.parametrize(
    ("stored_kwh", "first_price", "later_price"), [(1000.4, 10, 300), (-0.2, 300, 10)]
)
@run_in_loop
async def test_reading_just_outside_the_capacity_counts_as_full_or_empty(
    stopped_cluster, stored_kwh, first_price, later_price
):
    harness = Harness(stopped_cluster, BANK, [first_price] + [later_price] * 47)
    harness.site.record_stored_energy(stored_kwh)
    for invalid_kwh in (500_000, -500, float("nan")):
        with pytest.raises(InputError, match="check its unit"):
            harness.site.record_stored_energy(invalid_kwh)

    assert await harness.decide_intervals(12) == pytest.approx(0, abs=1e-6)


@run_in_loop
async def test_bank_that_reads_full_stops_charging_inside_the_interval(stopped_cluster):
    harness = Harness(stopped_cluster, BANK, [10] + [300] * 47)
    assert await harness.decide_intervals(1) == pytest.approx(500 / 12)

    harness.now = START + 100
    harness.site.record_stored_energy(1000)
    await harness.revise_setpoints(100)

    assert harness.list_applied() == [(100, 300, 0)]


@pytest.mark.parametrize(
    ("interval_count", "changed_job", "expected_kwh"),
    [
        (18, create_job(22, 11, 0, 9 * 3600), 5.5),
        (18, create_job(22, 11, 0, 3 * 3600), 5.5),
        (18, create_job(20, 11, 0, 8 * 3600), 3.5),
        (18, create_job(25, 11, 5400, 9 * 3600), 8.5),
        (24, create_job(22, 11, 0, 9 * 3600), 0),
        (24, create_job(25, 11, 0, 9 * 3600), 3),
        (24, create_job(22, 11, 7200, 9 * 3600), 22),
        (18, create_job(22, 11, 8 * 3600, 12 * 3600), 22),
    ],
    ids=[
        "later_deadline",
        "earlier_deadline",
        "less_energy",
        "all_changed",
        "finished_with_later_deadline",
        "finished_with_more_energy",
        "new_job_after_finished_one",
        "new_job_after_the_window",
    ],
)
@run_in_loop
async def test_changed_job_keeps_its_progress_and_a_new_one_has_none(
    stopped_cluster, interval_count, changed_job, expected_kwh
):
    harness = Harness(stopped_cluster, DEPOT)
    harness.site.replace_jobs([create_job(22, 11, 0, 8 * 3600)], START)
    await harness.decide_intervals(interval_count)

    harness.site.replace_jobs([changed_job], harness.site.decided_until)

    (progress,) = harness.site.list_jobs()
    assert changed_job.energy_kwh - progress.delivered_kwh == pytest.approx(expected_kwh, abs=1e-6)


@pytest.mark.parametrize(("first_kwh", "expected_kwh"), [(1, 0), (10, 11 / 6)])
@run_in_loop
async def test_passed_deadline_is_extended_only_for_an_unfinished_job(
    stopped_cluster, first_kwh, expected_kwh
):
    harness = Harness(stopped_cluster, DEPOT)
    harness.site.replace_jobs([create_job(first_kwh, 11, 0, 600)], START)
    await harness.decide_intervals(4)

    harness.site.replace_jobs([create_job(10, 11, 0, 7200)], START + 1200)

    assert harness.site.list_jobs()[0].delivered_kwh == pytest.approx(expected_kwh)


@pytest.mark.parametrize(("failure_seconds", "expected_kwh"), [(0, 10), (120, 6), (300, 0)])
@run_in_loop
async def test_setpoint_earns_energy_only_from_its_application(
    stopped_cluster, monkeypatch, failure_seconds, expected_kwh
):
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    monkeypatch.setattr("cerise.site.setpoints._RETRY_SECONDS", 0.001)
    harness = Harness(
        stopped_cluster, SiteSettings(kind="charging_depot", power_cap_kw=120, efficiency=1)
    )
    harness.site.replace_jobs([create_job(30, 120, 0, 3600)], START)
    harness.is_failing = True
    await harness.decide_intervals(1)
    assert harness.site.list_jobs()[0].delivered_kwh == 0

    harness.now, harness.is_failing = START + failure_seconds, False
    await wait_until_true(lambda: harness.applied)

    assert harness.site.list_jobs()[0].delivered_kwh == pytest.approx(expected_kwh)
    assert harness.site.is_behind_plan == bool(failure_seconds)
    assert (await harness.decide_intervals(4)).sum() == pytest.approx(30 - expected_kwh)


@pytest.mark.parametrize(
    ("error_type", "unknown_kwh"), [(EquipmentUnchangedError, 0), (OSError, 500 / 12)]
)
@run_in_loop
async def test_bank_gains_nothing_while_its_equipment_fails(
    stopped_cluster, monkeypatch, error_type, unknown_kwh
):
    """After an unknown outcome, it leaves room for the first interval's charge."""
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    monkeypatch.setattr("cerise.site.setpoints._RETRY_SECONDS", 0.001)
    harness = Harness(stopped_cluster, BANK, [10, 20] + [300] * 46)
    harness.is_failing, harness.error_type = True, error_type
    await harness.decide_intervals(6)
    harness.now, harness.is_failing = START + 1800, False
    await wait_until_true(lambda: harness.applied)

    assert (await harness.decide_intervals(18)).sum() == pytest.approx(500 / 0.95 - unknown_kwh)


@pytest.mark.parametrize("is_announced", [True, False])
@run_in_loop
async def test_car_charges_from_its_arrival_inside_an_interval(stopped_cluster, is_announced):
    harness, car = Harness(stopped_cluster, DEPOT), create_job(14, 61.8, 40, 880)
    assert harness.site.replace_jobs([car] * is_announced, START) == {}
    await harness.decide_intervals(1)
    if not is_announced:
        await harness.revise_setpoints(40, [car])
    assert harness.list_applied()[-1] == (40, 300, 61.8)

    await harness.decide_intervals(2)

    assert harness.list_applied()[-1] == (880, 900, 0)
    assert harness.site.list_jobs()[0].delivered_kwh == pytest.approx(14)


@run_in_loop
async def test_two_jobs_use_the_whole_cap_in_turn_inside_one_interval(stopped_cluster):
    harness = Harness(stopped_cluster, DEPOT)
    jobs = [create_job(3, 100, 0, 108, "first"), create_job(5, 100, 120, 300, "second")]
    assert harness.site.replace_jobs(
        [*jobs, create_job(1, 100, 0, 300, "third")], START
    ).keys() == {"third"}

    assert await harness.decide_intervals(1) == pytest.approx(100 / 12)
    assert harness.list_applied() == [(0, 108, 100), (108, 120, 100), (120, 300, 100)]
    assert [list(each.job_power_kw) for each in harness.applied][1] == ["third"]


@run_in_loop
async def test_revision_without_a_change_keeps_the_setpoint_and_the_credit(stopped_cluster):
    harness, job = Harness(stopped_cluster, DEPOT), create_job(2, 60, 0, 3600)
    harness.site.replace_jobs([job], START)
    await harness.decide_intervals(1)

    await harness.revise_setpoints(100, [job])
    assert harness.list_applied() == [(0, 300, 24)]
    await harness.revise_setpoints(150, [])
    assert harness.list_applied() == [(150, 300, 0)]
    await harness.revise_setpoints(240, [job])
    assert harness.list_applied() == [(240, 300, 60)]


@run_in_loop
async def test_state_of_version_1_keeps_its_progress_and_running_interval(
    stopped_cluster, tmp_path
):
    job = create_job(22, 12, 0, 7200)
    commitment = {"start": START, "end": START + 300, "power_kw": 12, "job_power_kw": {"van": 12}}
    jobs = [{"job": msgspec.to_builtins(job), "delivered_kwh": 5}]
    state = {"format_version": 1, "jobs": jobs, "commitments": [commitment], "measurement_id": ""}
    (tmp_path / "state.json").write_text(json.dumps(state))
    harness = Harness(stopped_cluster, DEPOT, data_directory=tmp_path)

    await harness.revise_setpoints(150, [])
    harness.site.replace_jobs([job], harness.now)

    assert harness.site.list_jobs()[0].delivered_kwh == pytest.approx(4.5)


@pytest.mark.parametrize(("prices", "stored_kwh"), [([50, 400], 0), ([400, -100], 1000)])
@run_in_loop
async def test_late_revision_keeps_a_bank_within_its_capacity(stopped_cluster, prices, stored_kwh):
    settings = msgspec.structs.replace(BANK, interval_minutes=60)
    harness = Harness(stopped_cluster, settings, prices + [200] * 46)
    await harness.decide_intervals(2)
    harness.now = START + 3592
    harness.site.record_stored_energy(stored_kwh)

    await harness.revise_setpoints(3592)

    for start, end, power_kw in harness.list_applied():
        stored_kwh += (end - start) / 3600 * power_kw * (0.95 if power_kw > 0 else 1 / 0.95)
        assert -0.01 <= stored_kwh <= 1000.01


@run_in_loop
async def test_bank_with_a_lowered_capacity_discharges_at_most_that(stopped_cluster, tmp_path):
    Harness(stopped_cluster, BANK, data_directory=tmp_path).site.record_stored_energy(900)
    settings = msgspec.structs.replace(BANK, capacity_kwh=50, efficiency=1, interval_minutes=60)
    harness = Harness(stopped_cluster, settings, [900, 800] + [50] * 46, data_directory=tmp_path)

    energies_kwh = await harness.decide_intervals(2)

    assert energies_kwh == pytest.approx([-50, 0], abs=1e-3)


@run_in_loop
async def test_decision_adds_no_energy_to_a_bank_that_was_just_reported_empty(stopped_cluster):
    settings = msgspec.structs.replace(BANK, interval_minutes=60)
    harness = Harness(stopped_cluster, settings, [900] + [50] * 47)
    assert await harness.decide_intervals(1) < -400
    harness.now = START + 3585
    harness.site.record_stored_energy(0)
    await harness.decide_intervals(1)

    await harness.revise_setpoints(3585)

    assert min(each.home_kw for each in harness.applied) >= -1e-3


@run_in_loop
async def test_first_decision_after_a_restart_follows_a_lowered_cap(stopped_cluster, tmp_path):
    settings, prices = msgspec.structs.replace(BANK, interval_minutes=60), [900] + [50] * 47
    await Harness(stopped_cluster, settings, prices, data_directory=tmp_path).decide_intervals(1)
    settings = msgspec.structs.replace(settings, power_cap_kw=100)
    harness = Harness(stopped_cluster, settings, prices, data_directory=tmp_path)
    harness.now = START + 3585

    await harness.decide_intervals(1)

    assert max(abs(each.home_kw) for each in harness.applied) <= 100.001
    assert harness.list_applied()[0] == (3585, 3600, -100)


@run_in_loop
async def test_job_that_needed_the_rest_of_the_interval_above_a_lowered_cap_is_not_admitted(
    stopped_cluster, tmp_path
):
    settings = msgspec.structs.replace(DEPOT, interval_minutes=60)
    jobs = [create_job(149.9, 100, 0, 7200)]
    harness = Harness(stopped_cluster, settings, [50, 900] + [50] * 46, data_directory=tmp_path)
    harness.site.replace_jobs(jobs, START)
    await harness.decide_intervals(1)
    settings = msgspec.structs.replace(settings, power_cap_kw=50)
    harness = Harness(stopped_cluster, settings, data_directory=tmp_path)
    harness.now = START + 3585
    harness.site.replace_jobs(jobs, START + 3600)

    await harness.decide_intervals(1)

    assert harness.list_applied() == [(3585, 3600, 50), (3600, 7200, 50)]
    assert not harness.site.list_jobs()[0].is_admitted
