"""A site says why it does nothing. No server runs."""

from unittest import mock

import pytest

from cerise.errors import InputError
from cerise.learning.history.series import SeriesKind
from cerise.site.daemon import SiteDaemon
from tests.site.test_accounts import create_job, stopped_cluster
from tests.site.test_daemon_faults import depot
from tests.support.event_loop import run_in_loop

__all__ = ["depot", "stopped_cluster"]


@run_in_loop
async def test_regions_without_a_recent_price_are_logged_once(depot):
    depot.create_files("data_center", movable_kw=100, apply_command=("true",))
    depot.import_series("home", SeriesKind.PRICE, "EUR/MWh", [50] * 300, "north")
    depot.import_series("old", SeriesKind.PRICE, "EUR/MWh", [5] * 12, "south", -8 * 86_400)

    with mock.patch("cerise.site.negotiation._logger") as logger:
        async with depot.run_daemon():
            await depot.post_job(create_job(10, 50, 0, 7200))
            await depot.post_job(create_job(20, 50, 0, 7200))

    [call] = [x for x in logger.warning.call_args_list if x.args == ("regions_without_price",)]
    assert "south" in call.kwargs["regions"] and "north" not in call.kwargs["regions"]


@run_in_loop
async def test_single_run_decides_and_then_fails_for_an_ignored_job_file(depot):
    depot.create_files()
    depot.write_job(create_job(10, 50, 0, 7200))
    with depot.directory.inputs_path.open("a") as file:
        file.write('regions = ["sout"]\n')
    decisions = []

    with pytest.raises(InputError, match=r"jobs\.toml was ignored.*sout"):
        await SiteDaemon(depot.directory, depot.clocks).run(decisions.append, is_single=True)

    assert len(decisions) == 1
