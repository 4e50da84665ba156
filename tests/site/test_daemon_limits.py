"""A daemon's and a fleet's API and output, at their limits. No server runs."""

import asyncio
import contextlib
import subprocess
import sys
import time
from unittest import mock
from urllib.parse import urlsplit

import msgspec
import pytest

from cerise.client import Shift
from cerise.concurrency import cancel_tasks
from cerise.errors import InputError
from cerise.fleet import host
from cerise.fleet.api import serve_api
from cerise.fleet.directory import FleetDirectory
from cerise.fleet.proxy import serve_proxy
from cerise.identity.principal import TokenRole
from cerise.site.api import SiteEndpoints
from cerise.site.controller import Site
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings
from cerise.site.settings import Job
from tests.site.test_accounts import START, stopped_cluster
from tests.site.test_bookings import convert_time
from tests.site.test_daemon_faults import depot
from tests.support.clusters import issue_test_token
from tests.support.event_loop import run_in_loop, wait_until_true
from tests.support.known_bugs import KnownBugError, check_required_behavior

__all__ = ["depot", "stopped_cluster"]

SETTINGS = DaemonSettings(kind="charging_depot", power_cap_kw=400)
PRINTING_SCRIPT = """
import ctypes, sys
from cerise.cli.site import command
from cerise.site.daemon import SiteDaemon

async def print_natively(*_arguments, **_options):
    ctypes.CDLL(None).puts(b"solver output")

SiteDaemon.run = print_natively
command(["run", sys.argv[1], "--once", "--format", "json"])
"""


@contextlib.asynccontextmanager
async def run_host(cluster, path, monkeypatch):
    """Run a fleet with the site 0."""
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)
    directory = FleetDirectory(path / "fleet")
    token = issue_test_token(cluster, TokenRole.FLEET, site_index=0, fleet_size=1)
    directory.create_credentials(cluster.path, token, None)
    directory.settings_path.write_text("format_version = 1\n")
    directory.get_site_directory(0).path.mkdir(parents=True)
    directory.get_site_directory(0).save_site_settings(SETTINGS)
    fleet = host.FleetHost(directory, lambda *_: None, host.Shard(0, 1))
    task = asyncio.create_task(fleet.run())
    try:
        await wait_until_true(lambda: fleet.daemons)
        yield fleet
    finally:
        await cancel_tasks([task])


@run_in_loop
async def test_changed_site_restarts_without_a_turn_of_the_host(
    stopped_cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(host, "_POLL_SECONDS", 3600)
    monkeypatch.setattr(host, "_SETTINGS_POLL_SECONDS", 0.01)
    async with run_host(stopped_cluster, tmp_path, monkeypatch) as fleet:
        settings = msgspec.structs.replace(SETTINGS, power_cap_kw=100, interval_minutes=10)

        fleet.daemons[0].directory.save_site_settings(settings)

        await wait_until_true(lambda: fleet.daemons[0].settings == settings)
        assert not fleet.errors


@run_in_loop
async def test_adoption_of_unmarked_shifts_needs_a_restart(stopped_cluster, tmp_path, monkeypatch):
    async with run_host(stopped_cluster, tmp_path, monkeypatch) as fleet:
        settings = msgspec.structs.replace(SETTINGS, adopt_unmarked_shifts=True)

        assert not fleet.daemons[0].try_replace_settings(settings)


@run_in_loop
async def test_lower_cap_needs_no_restart(stopped_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(host, "_SETTINGS_POLL_SECONDS", 0.01)
    async with run_host(stopped_cluster, tmp_path, monkeypatch) as fleet:
        daemon, settings = fleet.daemons[0], msgspec.structs.replace(SETTINGS, power_cap_kw=100)

        daemon.directory.save_site_settings(settings)
        await wait_until_true(lambda: fleet.daemons[0].settings == settings)

        assert not daemon.stopped.is_set()


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a revision makes four durable writes")
@run_in_loop
async def test_lower_cap_takes_two_durable_writes(stopped_cluster, tmp_path, monkeypatch):
    """The largest cost in `fleet_settings_apply_late`. State and setpoints need one each."""
    async with run_host(stopped_cluster, tmp_path, monkeypatch) as fleet:
        daemon, now = fleet.daemons[0], time.time()
        window = {"release": convert_time(now), "deadline": convert_time(now + 7200)}
        job = Job(name="bus", energy_kwh=600, max_power_kw=400, **window)
        daemon.replace_posted_jobs({}, [job])
        await daemon.wait_for_plan()
        await daemon.site.start_synchronization()
        settings = msgspec.structs.replace(SETTINGS, power_cap_kw=100)
        daemon.directory.save_site_settings(settings)

        with mock.patch("cerise.files.sync_directory") as sync_directory:
            assert daemon.try_replace_settings(settings)
            await daemon.wait_for_plan()
            await daemon.site.start_synchronization()

    with check_required_behavior():
        assert sync_directory.call_count <= 2


@run_in_loop
async def test_running_site_follows_a_lower_cap_and_ignores_an_unreachable_sink(
    stopped_cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr(host, "_SETTINGS_POLL_SECONDS", 0.01)
    async with run_host(stopped_cluster, tmp_path, monkeypatch) as fleet:
        daemon, now = fleet.daemons[0], time.time()
        window = {"release": convert_time(now), "deadline": convert_time(now + 7200)}
        daemon.replace_posted_jobs(
            {}, [Job(name="bus", energy_kwh=600, max_power_kw=400, **window)]
        )
        await daemon.wait_for_plan()
        assert daemon.site.list_jobs()[0].is_admitted
        assert daemon.site.get_setpoints()[-1].home_kw > 300

        daemon.directory.save_site_settings(msgspec.structs.replace(SETTINGS, power_cap_kw=100))
        await wait_until_true(lambda: daemon.settings.power_cap_kw == 100)
        await daemon.wait_for_plan()

        assert daemon.site.get_setpoints()[-1].home_kw == pytest.approx(100)
        assert not daemon.site.list_jobs()[0].is_admitted
        fields = {"kind": "data_center", "movable_kw": 1, "apply_command": ("true",)}
        with pytest.raises(InputError, match="sinks has the region"):
            daemon.try_replace_settings(
                msgspec.structs.replace(SETTINGS, sinks={"nowhere": "hall"}, **fields)
            )
        assert not daemon.stopped.is_set()


@run_in_loop
async def test_fleet_serves_more_event_streams_than_an_admin_port(
    stopped_cluster, tmp_path, monkeypatch
):
    async with (
        run_host(stopped_cluster, tmp_path, monkeypatch) as fleet,
        serve_api(fleet) as worker_url,
        serve_proxy(fleet.directory, [worker_url]),
        contextlib.AsyncExitStack() as stack,
    ):
        url, token = (
            urlsplit(fleet.directory.api_url_path.read_text()),
            fleet.directory.load_api_token(),
        )
        request = f"GET /v1/sites/0/events HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n"
        for _ in range(140):
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            stack.callback(writer.close)
            writer.write(request.encode())

            assert b" 200 " in await reader.readline()


@run_in_loop
async def test_reading_is_dated_by_the_time_of_the_site(depot):
    depot.create_files()
    depot.seconds = 86_400
    body = {"readings": [{"time": convert_time(START + 80_000), "power_kw": 5}]}
    request = mock.Mock(parse_body=lambda decoder: decoder.decode(msgspec.json.encode(body)))

    response = await SiteEndpoints(SiteDaemon(depot.directory, depot.clocks)).add_readings(request)

    assert response.status == 200


@run_in_loop
async def test_listing_before_the_first_plan_publishes_no_empty_setpoints(depot):
    depot.create_files()
    site = SiteDaemon(depot.directory, depot.clocks).site

    await site.reconcile_shifts()
    await site.start_synchronization()

    assert not depot.directory.setpoints_path.exists()


@pytest.mark.parametrize("has_plan", [False, True])
@run_in_loop
async def test_revocation_waits_briefly_for_the_first_plan(depot, monkeypatch, has_plan):
    timeout_seconds = 60 if has_plan else 0.01
    monkeypatch.setattr("cerise.site.synchronizer._FIRST_PLAN_TIMEOUT_SECONDS", timeout_seconds)
    depot.create_files()
    site, calls = SiteDaemon(depot.directory, depot.clocks).site, mock.AsyncMock()
    site._equipment._apply_setpoints = calls

    revocation = asyncio.create_task(site._handle_revocation(Shift("lost", "revoked", "curtailed")))
    if has_plan:
        await site.revise_setpoints(site.get_revision_start())
    await revocation

    assert [bool(each.args[0]) for each in calls.call_args_list] == [has_plan]


def test_native_output_stays_out_of_the_json_result(depot):
    depot.create_files()

    arguments = [sys.executable, "-c", PRINTING_SCRIPT, depot.directory.path]
    result = subprocess.run(arguments, capture_output=True, text=True, check=True)

    assert (result.stdout, "solver output" in result.stderr) == ("null\n", True)


@run_in_loop
async def test_first_call_covers_an_interval_that_is_about_to_begin(depot, monkeypatch):
    """On a busy worker, the second call can end after the first one's setpoints."""
    updates = []

    async def apply_setpoints(_daemon, setpoints):
        updates.append(setpoints)

    monkeypatch.setattr(SiteDaemon, "_apply_setpoints", apply_setpoints)
    depot.create_files()
    depot.seconds = 298
    async with depot.run_daemon():
        await depot.wait_until(lambda: updates and updates[-1][-1].end == convert_time(START + 600))

    assert updates[0][0].start == convert_time(START + 298)
    assert updates[0][-1].end == convert_time(START + 600)


@pytest.mark.parametrize(("seconds", "expected_end"), [(200, 300), (301, 600)])
@run_in_loop
async def test_deferred_call_is_made_if_no_decision_follows(
    depot, monkeypatch, seconds, expected_end
):
    """During the first plan, the decision stops being due, or its interval begins."""
    updates, revise_setpoints = [], Site.revise_setpoints

    async def apply_setpoints(_daemon, setpoints):
        updates.append(setpoints)

    async def revise_and_advance_clock(site, *arguments, **options):
        await revise_setpoints(site, *arguments, **options)
        depot.seconds = seconds

    is_due = iter([True])
    monkeypatch.setattr(SiteDaemon, "_is_decision_due", lambda *_: next(is_due, False))
    monkeypatch.setattr(SiteDaemon, "_apply_setpoints", apply_setpoints)
    monkeypatch.setattr(SiteDaemon, "_maintain_shifts", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(Site, "revise_setpoints", revise_and_advance_clock)
    depot.create_files()
    depot.seconds = 200
    async with depot.run_daemon():
        await depot.wait_until(lambda: updates)

    assert updates[0][-1].end == convert_time(START + expected_end)
