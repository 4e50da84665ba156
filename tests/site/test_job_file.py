"""What the daemon makes of the moment at which `jobs.toml` is written."""

import asyncio

import pytest

from cerise.learning.history.series import SeriesKind
from cerise.site.daemon import SiteDaemon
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
