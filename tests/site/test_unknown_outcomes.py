"""A call without a confirmation may or may not have run. A meter shows what did. No server runs."""

import asyncio
import collections
import json
import random

import numpy as np
import pytest

from cerise.errors import CeriseError
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.daemon import SiteDaemon
from cerise.site.setpoints import EquipmentUnchangedError
from cerise.site.settings import SiteSettings
from tests.site.test_accounts import DEPOT, START, Harness, create_job, stopped_cluster
from tests.site.test_daemon_faults import depot, follow_operator
from tests.support.event_loop import run_in_loop, wait_until_true

__all__ = ["depot", "stopped_cluster"]

OUTCOMES = ("success", "failure_before", "failure_after", "unchanged", "hang_before", "hang_after")
NARROW_BANK = SiteSettings(
    kind="battery_bank", power_cap_kw=1000, capacity_kwh=200, min_kwh=90, max_kwh=110
)


class MeteredSite:
    """Restarts a site from its directory, and meters the setpoints that its equipment follows."""

    def __init__(self, cluster, settings, path, seed):
        self.generator = random.Random(seed)
        self._arguments = cluster, settings, path
        self.seconds, self.outcome, self.jobs = 0, "success", []
        self.followed, self.job_kwh = [], collections.Counter()
        self.stored_kwh = [settings.capacity_kwh / 2]
        self.harness = None

    async def restart_site(self, downtime_seconds):
        """Nothing is saved at the end, as after SIGKILL. The new process has new prices."""
        if self.harness is not None:
            await self.harness.site.close()
        self.advance_time(downtime_seconds)
        cluster, settings, path = self._arguments
        self.harness = Harness(cluster, settings, data_directory=path)
        self.change_prices()
        self.harness.now = START + self.seconds
        self.harness.site._equipment._apply_setpoints = self._apply_setpoints

    def change_prices(self):
        values = np.array([self.generator.choice((10.0, 300.0, 900.0)) for _ in range(400)])
        prices = {"north": Series("north", SeriesKind.PRICE, "EUR/MWh", START, 300, values)}
        source = self.harness.site._negotiator.prices
        source.read_history = lambda _: prices
        source.discard_forecasts()

    async def _apply_setpoints(self, setpoints):
        outcome = self.outcome
        if outcome in ("success", "failure_after", "hang_after"):
            self.followed = setpoints
        if outcome.startswith("hang"):
            await asyncio.Event().wait()
        if outcome != "success":
            raise EquipmentUnchangedError() if outcome == "unchanged" else OSError()

    def advance_time(self, seconds):
        efficiency, first = self._arguments[1].efficiency, START + self.seconds
        for each in self.followed:
            end = min(each.end.timestamp(), first + seconds)
            hours = max(end - max(each.start.timestamp(), first), 0) / 3600
            self.job_kwh.update({name: hours * kw for name, kw in each.job_power_kw.items()})
            factor = efficiency if each.home_kw > 0 else 1 / efficiency
            self.stored_kwh.append(self.stored_kwh[-1] + hours * each.home_kw * factor)
        self.seconds += seconds
        if self.harness is not None:
            self.harness.now = START + self.seconds

    async def revise_setpoints(self):
        site = self.harness.site
        for _ in range(2):
            start = site.get_revision_start()
            site.replace_jobs(self.jobs, start)
            await site.revise_setpoints(start)
            await asyncio.sleep(0.005)
            if not site.is_behind_plan:
                break

    async def run_random_step(self):
        generator = self.generator
        if self.harness is None or self.outcome.startswith("hang") or generator.random() < 0.4:
            await self.restart_site(generator.choice((0, 10, 120)))
        self.outcome = generator.choice(OUTCOMES)
        await self.revise_setpoints()
        self.advance_time(generator.choice((5, 30, 100)))


class SteppedSite(MeteredSite):
    """Interleaves the steps of each call with time, decisions, revisions and restarts.

    A call reaches the equipment at any time or never. No revision is certain to follow it.
    """

    running_call = None

    async def _apply_setpoints(self, setpoints):
        self.running_call = setpoints, asyncio.get_running_loop().create_future()
        await self.running_call[1]

    def advance_call(self):
        setpoints, result = self.running_call
        error = self.generator.choice((None, None, None, OSError(), EquipmentUnchangedError()))
        if self.followed is not setpoints and error is None:
            self.followed = setpoints
            return
        self.running_call = None
        if self.followed is setpoints and not isinstance(error, OSError):
            result.set_result(None)
        else:
            result.set_exception(error)

    async def run_random_step(self):
        generator = self.generator
        if self.harness is None or generator.random() < 0.02:
            await self.restart_site(generator.choice((0, 10)))
            self.running_call = None
        site, choice = self.harness.site, generator.random()
        start, remaining_seconds = site.get_revision_start(), site.decided_until - self.harness.now
        if 0 < remaining_seconds <= 100:
            await site.decide_interval(site.decided_until)
        elif choice < 0.2 or remaining_seconds <= 0:
            self.change_prices()
            site.replace_jobs(self.jobs, start)
            await site.revise_setpoints(start)
        elif choice < 0.7 and self.running_call:
            self.advance_call()
        elif choice < 0.75 and not self.jobs:
            site.record_stored_energy(self.stored_kwh[-1])
        else:
            self.advance_time(generator.choice((1, 4, 30, 55)))
        # Without a retry delay, this many iterations of the event loop start the next call.
        for _ in range(20):
            await asyncio.sleep(0)


@pytest.fixture(autouse=True)
def fast_retries(monkeypatch):
    monkeypatch.setattr("cerise.site.setpoints._RETRY_SECONDS", 0.001)


@pytest.mark.parametrize("seed", range(6))
@run_in_loop
async def test_credit_never_exceeds_the_meter(stopped_cluster, tmp_path, seed):
    metered = MeteredSite(stopped_cluster, DEPOT, tmp_path, seed)
    metered.jobs = [create_job(40, 60, 0, 7200, name) for name in ("van", "bus")]
    earlier_kwh = collections.Counter()
    for _ in range(25):
        await metered.run_random_step()

        accounts, now = metered.harness.site._accounts, START + metered.seconds
        accounts.settle_energy(now)
        for each in metered.harness.site._state.jobs:
            credit_kwh = each.delivered_kwh - accounts.compute_pending_kwh(now)[each.job_id]
            # Too little credit in one step must not hide too much in another.
            uncredited_kwh = metered.job_kwh[each.job.name] - credit_kwh
            assert uncredited_kwh >= earlier_kwh[each.job.name] - 1e-6
            earlier_kwh[each.job.name] = uncredited_kwh
    await metered.harness.site.close()

    assert metered.job_kwh.total() > 0


@pytest.mark.parametrize("seed", range(6))
@run_in_loop
async def test_bank_stays_within_its_bounds_for_every_outcome(stopped_cluster, tmp_path, seed):
    metered = MeteredSite(stopped_cluster, NARROW_BANK, tmp_path, seed)
    for step in range(25):
        await metered.run_random_step()
        if step % 8 == 7 and not metered.outcome.startswith("hang"):
            metered.outcome = "success"
            metered.harness.site.record_stored_energy(metered.stored_kwh[-1])
            await metered.revise_setpoints()

        accounts, now = metered.harness.site._accounts, START + metered.seconds
        accounts.settle_energy(now)
        low_kwh, high_kwh = accounts.compute_stored_errors(now)
        error_kwh = metered.stored_kwh[-1] - accounts.compute_stored_kwh(now)
        assert low_kwh - 1e-6 <= error_kwh <= high_kwh + 1e-6
    await metered.harness.site.close()

    assert 90 - 1e-3 <= min(metered.stored_kwh) < max(metered.stored_kwh) <= 110 + 1e-3


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("settings", [NARROW_BANK, DEPOT], ids=["bank", "depot"])
@run_in_loop
async def test_bounds_and_credit_hold_for_every_duration_of_a_call(
    stopped_cluster, tmp_path, monkeypatch, settings, seed
):
    monkeypatch.setattr("cerise.site.setpoints._RETRY_SECONDS", 0)
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0)
    metered = SteppedSite(stopped_cluster, settings, tmp_path, seed)
    if settings is DEPOT:
        metered.jobs = [create_job(40, 60, 0, 7200, name) for name in ("van", "bus")]
    for _ in range(250):
        await metered.run_random_step()

        # Settling the site's own accounts would hide a missing settlement.
        workload, now = metered.harness.site._workload.create_draft(), START + metered.seconds
        accounts = workload.accounts
        accounts.settle_energy(now)
        for each in workload._state.jobs:
            credit_kwh = each.delivered_kwh - accounts.compute_pending_kwh(now)[each.job_id]
            assert credit_kwh <= metered.job_kwh[each.job.name] + 1e-6
        if settings is NARROW_BANK:
            low_kwh, high_kwh = accounts.compute_stored_errors(now)
            error_kwh = metered.stored_kwh[-1] - accounts.compute_stored_kwh(now)
            assert low_kwh - 1e-6 <= error_kwh <= high_kwh + 1e-6
            assert 90 - 1e-3 <= min(metered.stored_kwh) <= max(metered.stored_kwh) <= 110 + 1e-3
    await metered.harness.site.close()

    assert metered.job_kwh.total() > 0 or np.ptp(metered.stored_kwh) > 5


@run_in_loop
async def test_bank_is_idle_from_the_first_retry_after_an_unknown_outcome(
    stopped_cluster, tmp_path
):
    metered = MeteredSite(stopped_cluster, NARROW_BANK, tmp_path, 0)
    await metered.restart_site(0)
    metered.outcome = "unchanged"
    await metered.revise_setpoints()
    site = metered.harness.site
    await wait_until_true(lambda: site.is_equipment_failing)
    assert site.get_setpoints()[-1].home_kw

    metered.outcome = "failure_after"
    await wait_until_true(lambda: metered.followed and not metered.followed[-1].home_kw)

    metered.outcome = "success"
    await wait_until_true(lambda: site.is_behind_plan)
    await metered.revise_setpoints()
    await wait_until_true(lambda: metered.followed[-1].home_kw)
    await site.close()


@run_in_loop
async def test_bank_loses_no_range_to_calls_of_the_expected_duration(depot, monkeypatch):
    async def run_command(_command, _path):
        depot.seconds += 3

    monkeypatch.setattr("cerise.site.daemon.ApplyCommand.run_command", run_command)
    depot.create_files("battery_bank", capacity_kwh=1000, apply_command=("true",))
    async with depot.run_daemon() as site:
        await site.start_synchronization()
        depot.daemon._apply_durations.append(3)
        for price, power_kw in ((900, -600), (-900, 600)):
            values = np.array([price] + [50] * 300, float)
            series = Series("north", SeriesKind.PRICE, "EUR/MWh", START, 300, values, "north")
            depot.directory.history.append_series([series], replace_values=True)
            await depot.wait_for_power(200, power_kw)

        assert site._state.stored_errors_kwh == (0, 0)


@run_in_loop
async def test_bank_resumes_after_a_measurement_has_made_its_setpoints_unsafe(depot):
    depot.create_files("battery_bank", capacity_kwh=58)
    depot.import_series("north", SeriesKind.PRICE, "EUR/MWh", [900] + [50] * 300, "north")
    async with depot.run_daemon() as site:
        await depot.wait_for_power(200, -360)

        site.record_stored_energy(14.5)
        depot.daemon.request_plan()

        await depot.wait_for_power(200, -180)


@pytest.mark.parametrize("has_earlier_failure", [False, True])
@run_in_loop
async def test_single_run_waits_for_its_own_slow_call(depot, monkeypatch, has_earlier_failure):
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    monkeypatch.setattr("cerise.site.daemon.APPLY_TIMEOUT_SECONDS", 0.05)
    depot.create_files(apply_command=("sh", "-c", "sleep 0.3"))
    daemon = SiteDaemon(depot.directory, depot.clocks)
    daemon.site._state.failing_since = START if has_earlier_failure else None

    await daemon.run(lambda _: None, is_single=True)

    assert daemon.site.is_equipment_current and not daemon.site.is_equipment_failing


@run_in_loop
async def test_last_report_of_a_job_counts_no_unconfirmed_setpoint(stopped_cluster, monkeypatch):
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    harness = Harness(stopped_cluster, DEPOT)
    harness.site.replace_jobs([create_job(5, 60, 0, 300)], START)
    harness.is_failing = True
    await harness.decide_intervals(1)
    harness.now = START + 285

    decision = await harness.site.decide_interval(START + 300)

    assert decision.missed_kwh == {"van": pytest.approx(5)}


@run_in_loop
async def test_second_restart_revokes_the_credit_of_a_wrong_clock(depot):
    depot.create_files()
    depot.write_job(create_job(500, 600, 0, 7200))
    async with depot.run_daemon():
        await depot.wait_for_power(20, 600)
    depot.seconds, depot.wall_error_seconds = 40, 3600
    async with depot.run_daemon() as site:
        await site.start_synchronization()
    depot.wall_error_seconds, depot.log_error_seconds = 0, 0

    async with depot.run_daemon() as site:
        await follow_operator(depot, 0)
        await site.start_synchronization()

        assert 0 < site.list_jobs()[0].delivered_kwh <= 600 * 290 / 3600
        assert site._state.unconfirmed_starts == []


@pytest.mark.parametrize("command", ["false", "./missing-command"])
@run_in_loop
async def test_single_run_fails_with_its_equipment(depot, monkeypatch, command):
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0.01)
    depot.create_files(apply_command=(command,))
    daemon = SiteDaemon(depot.directory, depot.clocks)
    monkeypatch.setattr("cerise.site.daemon.APPLY_TIMEOUT_SECONDS", 0.1)

    with pytest.raises(CeriseError, match=command):
        await daemon.run(lambda _: None, is_single=True)


@run_in_loop
async def test_single_run_resumes_a_bank_after_a_call_that_outlasts_the_decision(
    depot, monkeypatch
):
    """The case `single_run_with_slow_call_idles_bank`."""
    calls, decisions = [], []

    async def run_command(_command, path):
        calls.append(json.loads(path.read_text()))
        await asyncio.sleep(0.05)

    async def fail_command(_command, _path):
        raise OSError

    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
    monkeypatch.setattr("cerise.site.controller.DECISION_LEAD_SECONDS", 0)
    depot.create_files("battery_bank", capacity_kwh=400, apply_command=("true",))
    depot.import_series("north", SeriesKind.PRICE, "EUR/MWh", [900] * 2 + [50] * 300, "north")

    with monkeypatch.context() as patch, pytest.raises(CeriseError, match="not confirmed"):
        patch.setattr("cerise.site.apply_command.ApplyCommand.run_command", fail_command)
        patch.setattr("cerise.site.daemon.APPLY_TIMEOUT_SECONDS", 0.01)
        await SiteDaemon(depot.directory, depot.clocks).run(lambda _: None, is_single=True)
    await SiteDaemon(depot.directory, depot.clocks).run(decisions.append, is_single=True)

    assert calls[-1]["setpoints"][-1]["home_kw"] < 0
    assert [each.setpoint.home_kw for each in decisions] == [calls[-1]["setpoints"][-1]["home_kw"]]


@pytest.mark.parametrize("failed_calls", [(), (1,), (1, 3)])
@run_in_loop
async def test_single_run_resumes_a_bank_after_a_failed_call(depot, monkeypatch, failed_calls):
    """The cases `single_run_idles_bank` and `single_run_prints_superseded_power`."""
    calls, decisions = [], []

    async def run_command(_command, path):
        calls.append(json.loads(path.read_text()))
        if len(calls) in failed_calls:
            raise OSError

    monkeypatch.setattr("cerise.site.apply_command.ApplyCommand.run_command", run_command)
    depot.create_files("battery_bank", capacity_kwh=400, apply_command=("true",))
    depot.import_series("north", SeriesKind.PRICE, "EUR/MWh", [900] * 2 + [50] * 300, "north")

    await SiteDaemon(depot.directory, depot.clocks).run(decisions.append, is_single=True)

    assert len(calls) > max(failed_calls, default=0)
    assert calls[-1]["setpoints"][-1]["home_kw"] < 0
    assert [each.setpoint.home_kw for each in decisions] == [calls[-1]["setpoints"][-1]["home_kw"]]
