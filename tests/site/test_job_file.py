"""What the daemon makes of the moment at which `jobs.toml` is written."""

import asyncio
import concurrent.futures
from unittest import mock

import pytest

from cerise.learning.history.series import SeriesKind
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import SiteDirectory
from tests.site.test_accounts import create_job, stopped_cluster
from tests.site.test_daemon_faults import depot
from tests.support.event_loop import run_in_loop

__all__ = ["depot", "stopped_cluster"]


@run_in_loop
async def test_single_run_dates_stored_energy_at_the_present(depot):
    depot.create_files("battery_bank", capacity_kwh=60)
    prices = [10, 20, 30, 40, 50, 60, 900, 900, *[100] * 300]
    depot.import_series("price", SeriesKind.PRICE, "EUR/MWh", prices, "north")
    for depot.seconds, text in [(290, "stored_kwh = 0"), (301, "stored_kwh = 0.2")]:
        depot.directory.inputs_path.write_text(text)
        depot.daemon = SiteDaemon(depot.directory, depot.clocks)
        await depot.daemon.run(lambda _: None, is_single=True)

    assert depot.get_power_kw(301) == pytest.approx(600)
    assert (600 + depot.get_power_kw(600)) / 12 == pytest.approx(60, abs=0.5)


@run_in_loop
async def test_job_regains_its_admission_after_the_file_was_briefly_empty(depot):
    async def write_inputs(text):
        depot.directory.inputs_path.write_text(text)
        depot.daemon.request_plan()
        await depot.daemon.wait_for_plan()
        return {each.job.name: each.is_admitted for each in depot.daemon.site.list_jobs()}

    depot.create_files()
    texts = []
    for name in ("extra", "bus"):
        depot.write_job(create_job(900, 600, 0, 7200, name))
        texts.append(depot.directory.inputs_path.read_text())

    async with depot.run_daemon():
        await write_inputs(texts[1])
        for _ in range(3):
            assert await write_inputs("".join(texts)) == {"bus": True, "extra": False}
            assert await write_inputs("") == {}


@pytest.mark.parametrize("is_posted", [False, True])
@run_in_loop
async def test_waiting_job_takes_no_admission_while_the_file_is_being_written(depot, is_posted):
    depot.create_files()
    path, extra = depot.directory.inputs_path, create_job(900, 600, 0, 7200, "extra")
    depot.write_job(extra)
    prefix = "" if is_posted else path.read_text()
    depot.write_job(create_job(900, 600, 0, 7200, "bus"))
    suffix = path.read_text()
    async with depot.run_daemon() as site:
        if is_posted:
            await depot.post_job(extra)
        for _ in range(2):
            with path.open("w") as file:
                print(prefix, file=file, flush=True)
                depot.daemon.request_plan()
                await depot.daemon.wait_for_plan()
                print(suffix, file=file, flush=True)
                await asyncio.sleep(0.2)

            await depot.wait_until(lambda: len(site.list_jobs()) == 2)
            assert [each.job.name for each in site.list_jobs() if each.is_admitted] == ["bus"]


@run_in_loop
async def test_file_that_stays_open_is_read_after_a_timeout(depot, monkeypatch):
    monkeypatch.setattr("cerise.site.daemon._WRITER_TIMEOUT_SECONDS", 0.3)
    depot.create_files()
    async with depot.run_daemon() as site:
        with depot.directory.inputs_path.open("a"):
            depot.write_job(create_job(900, 600, 0, 7200))

            await depot.wait_until(site.list_jobs)


@run_in_loop
async def test_writer_after_a_timeout_has_its_own_timeout(depot, monkeypatch):
    depot.create_files()
    path = depot.directory.inputs_path
    async with depot.run_daemon() as site:
        with monkeypatch.context() as patch, path.open("a"):
            patch.setattr("cerise.site.daemon._WRITER_TIMEOUT_SECONDS", 0.3)
            depot.write_job(create_job(900, 600, 0, 7200))
            await depot.wait_until(site.list_jobs)
            await depot.daemon.wait_for_plan()
        await asyncio.sleep(0.2)

        with path.open("w"):
            depot.daemon.request_plan()
            await depot.daemon.wait_for_plan()

            assert [each.is_admitted for each in site.list_jobs()] == [True]


@run_in_loop
async def test_writer_cannot_truncate_the_file_between_the_check_and_the_read(depot, monkeypatch):
    def load_inputs_during_write(directory):
        monkeypatch.setattr(SiteDirectory, "load_inputs", load_inputs)
        futures.append(executor.submit(directory.inputs_path.open, "w"))
        concurrent.futures.wait(futures, timeout=0.5)
        return load_inputs(directory)

    depot.create_files()
    depot.write_job(create_job(900, 600, 0, 7200))
    load_inputs, futures = SiteDirectory.load_inputs, []
    async with depot.run_daemon() as site:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            monkeypatch.setattr(SiteDirectory, "load_inputs", load_inputs_during_write)
            depot.daemon.request_plan()
            await depot.daemon.wait_for_plan()

        with futures[0].result():
            assert [each.is_admitted for each in site.list_jobs()] == [True]


@pytest.mark.parametrize("event", ["close", "timeout"])
@run_in_loop
async def test_single_run_waits_for_a_writer_and_then_reads_the_file(depot, monkeypatch, event):
    if event == "timeout":
        monkeypatch.setattr("cerise.site.daemon._WRITER_TIMEOUT_SECONDS", 2)
    depot.create_files()
    daemon, decisions = SiteDaemon(depot.directory, depot.clocks), []
    with depot.directory.inputs_path.open("w") as file:
        task = asyncio.create_task(daemon.run(decisions.append, is_single=True))
        await asyncio.sleep(0.3)
        depot.write_job(create_job(50, 600, 300, 600))
        if event == "close":
            file.close()

        await asyncio.wait_for(task, 20)

    assert decisions[0].setpoint.job_power_kw == {"van": pytest.approx(600)}


@pytest.mark.parametrize("end_seconds", [290, 310])
@pytest.mark.parametrize("event", ["close", "timeout"])
@run_in_loop
async def test_single_run_keeps_the_jobs_of_a_file_that_is_being_rewritten(
    depot, monkeypatch, event, end_seconds
):
    clock = mock.Mock(monotonic=lambda: 0)
    monkeypatch.setattr("cerise.site.daemon.time", clock)
    depot.create_files()
    depot.write_job(create_job(50, 600, 300, 600))
    await SiteDaemon(depot.directory, depot.clocks).run(lambda _: None, is_single=True)
    depot.daemon, decisions = SiteDaemon(depot.directory, depot.clocks), []

    with depot.directory.inputs_path.open("w") as file:
        depot.task = asyncio.create_task(depot.daemon.run(decisions.append, is_single=True))
        await asyncio.sleep(0.3)
        depot.seconds = 286
        await depot.wait_until(lambda: decisions)
        assert decisions[0].setpoint.job_power_kw["van"] == pytest.approx(600)

        depot.seconds = end_seconds
        depot.write_job(create_job(25, 300, 300, 600, "bus"))
        if event == "close":
            file.close()
        else:
            clock.monotonic = lambda: 30
        await asyncio.wait_for(depot.task, 20)

    assert len(decisions) == 1
    assert depot.daemon.site.get_setpoints()[-1].job_power_kw == {"bus": pytest.approx(300)}
    assert depot.get_power_kw(max(end_seconds, 300)) == pytest.approx(300)


@pytest.mark.parametrize("deadline", [300, 600])
@run_in_loop
async def test_revision_of_a_single_run_keeps_the_running_setpoint(depot, deadline):
    depot.create_files()
    depot.seconds = -20
    depot.write_job(create_job(deadline / 6, 600, 0, deadline))
    await SiteDaemon(depot.directory, depot.clocks).run(lambda _: None, is_single=True)
    depot.seconds = 286
    depot.daemon, decisions = SiteDaemon(depot.directory, depot.clocks), []

    with depot.directory.inputs_path.open("a"):
        depot.task = asyncio.create_task(depot.daemon.run(decisions.append, is_single=True))
        await depot.wait_until(lambda: decisions)
    await asyncio.wait_for(depot.task, 60)

    assert depot.get_power_kw(290) == pytest.approx(600)
    assert depot.daemon.site._state.accounted_until == depot.clocks.get_wall_seconds()
