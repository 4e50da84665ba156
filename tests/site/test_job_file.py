"""What the daemon makes of the moment at which `jobs.toml` is written."""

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
