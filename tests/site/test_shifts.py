"""A site's shifts on a running cluster: north, central and south in a chain of 400 MW lines."""

import asyncio
import itertools
import json
import shlex
import shutil
import time
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import pytest

from cerise.client import AsyncClient, ClosureChange, LimitChange, Shift
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.principal import TokenRole
from cerise.learning.history.series import Series, SeriesKind
from cerise.site.controller import Decision, Setpoint, Site
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import SiteDirectory
from cerise.site.forecasts import ForecastSource
from cerise.site.settings import Job, SiteSettings
from cerise.site.simulated_site import Audit, Market, SimulatedSite, create_settings
from cerise.site.simulator import SiteSimulator
from cerise.site.state import RemoteLoad
from cerise.site.view import AllianceView
from tests.site.support import AdjustableClocks
from tests.support.clusters import issue_test_token, run_cerise, run_cerise_json
from tests.support.event_loop import run_in_loop, wait_until_true

# Beside other tests' clusters, a response can exceed the site's SHIFT_TIMEOUT_SECONDS.
pytestmark = pytest.mark.exclusive

PRICES = {"north": 100.0, "central": 50.0, "south": 10.0}
_test_numbers = itertools.count(1)


def convert_time(seconds: int) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


class Harness:
    """A 10 MW data center in north with a two-hour job, in hours that no other test books."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        number = next(_test_numbers)
        self.start = (int(time.time()) // 3600 + 3 * number) * 3600
        self.token = issue_test_token(cluster, site_index=number)
        self.applied: list[list[Setpoint]] = []
        self.prices = dict(PRICES)
        self.responses: list[Shift] = []
        self.is_equipment_ready = asyncio.Event()
        self.is_equipment_ready.set()

    def create_site(self, data_directory: Path | None = None) -> Site:
        prices = {
            name: Series(name, SeriesKind.PRICE, "", self.start - 3600, 3600, np.full(30, price))
            for name, price in self.prices.items()
        }
        site = Site(
            AllianceView(self.cluster.alliance),
            self.token,
            SiteSettings(
                kind="data_center", power_cap_kw=10_000, movable_kw=6000, interval_minutes=60
            ),
            prices=ForecastSource(lambda _: prices, 3600, is_meter=False),
            meter=ForecastSource(lambda _: {}, 3600, is_meter=True),
            apply_setpoints=self._apply_setpoints,
            on_shift=self.responses.append,
            data_directory=data_directory,
        )
        if not site.decided_until:
            assert site.replace_jobs([self.create_job(20_000)], self.start) == {}
        return site

    def create_job(self, energy_kwh: float, hour_count: int = 2) -> Job:
        return Job(
            name="job",
            energy_kwh=energy_kwh,
            max_power_kw=10_000,
            release=convert_time(self.start),
            deadline=convert_time(self.start + 3600 * hour_count),
        )

    async def _apply_setpoints(self, setpoints: list[Setpoint]) -> None:
        await self.is_equipment_ready.wait()
        self.applied.append(setpoints)

    async def change_line(self, line: str, change_type: type, **fields: object) -> None:
        source = line.partition("-")[0]
        topology = self.cluster.alliance.topology
        (owner_index,) = (
            each.owner_index
            for each in topology.list_directions()
            if (each.line_name, each.source) == (line, topology.get_region_index(source))
        )
        token = issue_test_token(self.cluster, TokenRole.CONTROL, owner_index)
        window = {"start": convert_time(self.start), "end": convert_time(self.start + 7200)}
        async with AsyncClient(self.cluster.alliance, token, timeout_seconds=30) as client:
            await client.change_line(line, source, change_type(**window, **fields))

    async def wait_for_reserved_kw(self, line: str, expected_kw: int, hour: int = 0) -> None:
        token = issue_test_token(self.cluster, TokenRole.VIEWER)
        async with AsyncClient(self.cluster.alliance, token) as client, asyncio.timeout(30):
            while True:
                listing = await client.list_lines(
                    convert_time(self.start + 3600 * hour), 1, line.partition("-")[0]
                )
                (status,) = (each for each in listing.lines if each.line == line)
                if status.intervals[0].booked_kw + status.intervals[0].held_kw == expected_kw:
                    return
                await asyncio.sleep(0.05)


@pytest.fixture
def harness(cluster: LocalCluster) -> Iterator[Harness]:
    yield Harness(cluster)
    cluster.wait_until_ready([node.name for node in cluster.list_nodes([Role.REPLICA])])


def describe_setpoint(setpoint: Setpoint) -> dict[str, int]:
    loads = {load.region: round(load.power_kw) for load in setpoint.remote_loads}
    return {"home": round(setpoint.home_kw), **loads}


@run_in_loop
async def test_load_moves_to_the_cheapest_region_once_accepted(harness: Harness) -> None:
    async with harness.create_site() as site:
        decision = await site.decide_interval(harness.start)
    assert describe_setpoint(decision.setpoint) == {"home": 4000, "south": 6000}
    assert (decision.model_version, decision.fallback_reason) == (None, "unconfirmed")
    assert harness.applied == [[decision.setpoint]]
    await harness.wait_for_reserved_kw("central-south", 6000)


@pytest.mark.parametrize(
    ("line", "statuses", "expected"),
    [
        ("central-south", ["refused", "accepted"], {"home": 4000, "central": 6000}),
        ("north-central", ["refused", "refused"], {"home": 10_000}),
    ],
)
@run_in_loop
async def test_refusal_leads_to_the_next_best_option(
    harness: Harness, line: str, statuses: list[str], expected: dict[str, int]
) -> None:
    await harness.change_line(line, ClosureChange, closed=True)
    async with harness.create_site() as site:
        decision = await site.decide_interval(harness.start)
    assert [response.status for response in harness.responses] == statuses
    assert describe_setpoint(decision.setpoint) == expected


@run_in_loop
async def test_site_takes_what_fits_and_moves_the_rest_elsewhere(harness: Harness) -> None:
    await harness.change_line("central-south", LimitChange, limit_kw=5900)
    async with harness.create_site() as site:
        decision = await site.decide_interval(harness.start)
    assert describe_setpoint(decision.setpoint) == {"home": 4000, "south": 5900, "central": 100}
    assert [response.status for response in harness.responses] == ["accepted"] * 2


@run_in_loop
async def test_load_goes_to_the_alternative_of_a_closed_region(harness: Harness) -> None:
    """It takes one request or two, depending on whether north has heard of the closure."""
    harness.prices["central"] = harness.prices["south"] + 1
    await harness.change_line("central-south", ClosureChange, closed=True)
    async with harness.create_site() as site:
        decision = await site.decide_interval(harness.start)
    assert describe_setpoint(decision.setpoint) == {"home": 4000, "central": 6000}


@run_in_loop
async def test_shift_is_shortened_without_interruption_when_its_job_shrinks(
    harness: Harness, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The first shift must cover all three hours.
    monkeypatch.setattr("cerise.site.negotiation.BOOKING_WINDOW_SECONDS", 7200)
    async with harness.create_site() as site:
        for hour, energy_kwh in enumerate([30_000, 16_000]):
            site.replace_jobs([harness.create_job(energy_kwh, 3)], harness.start + 3600 * hour)
            await site.decide_interval(harness.start + 3600 * hour)
        await harness.wait_for_reserved_kw("central-south", 0, hour=2)
    first, second, ending = harness.responses
    assert (ending.id, ending.reason) == (first.id, "replaced")
    assert (first.end - second.end).seconds == 3600
    assert {load.shift_id for each in harness.applied[-1] for load in each.remote_loads} == {
        second.id
    }
    assert {round(each.home_kw) for update in harness.applied for each in update} == {4000, 0}


@run_in_loop
async def test_revocation_is_acknowledged_only_once_the_load_is_home(harness: Harness) -> None:
    async with harness.create_site() as site:
        await site.decide_interval(harness.start)
        harness.is_equipment_ready.clear()
        await harness.change_line("central-south", LimitChange, limit_kw=0, curtail=True)
        # The site books the next best region for the second hour.
        await wait_until_true(lambda: len(harness.responses) == 3)
        assert [each.status for each in harness.responses] == ["accepted", "revoked", "accepted"]
        await asyncio.sleep(0.3)
        await harness.wait_for_reserved_kw("central-south", 6000)
        harness.is_equipment_ready.set()
        await harness.wait_for_reserved_kw("central-south", 0)
        assert describe_setpoint(harness.applied[-1][-1]) == {"home": 10_000}
        decision = await site.decide_interval(harness.start + 3600)
    assert describe_setpoint(decision.setpoint) == {"home": 4000, "central": 6000}


@pytest.mark.parametrize("is_revoked", [False, True])
@run_in_loop
async def test_shift_on_an_old_disk_is_used_only_if_it_still_stands(
    harness: Harness, tmp_path: Path, is_revoked: bool
) -> None:
    async with harness.create_site(tmp_path) as site:
        await site.decide_interval(harness.start)
        old_directory = shutil.copytree(tmp_path, tmp_path / "old")
        if is_revoked:
            await harness.change_line("north-central", LimitChange, limit_kw=0, curtail=True)
            await harness.wait_for_reserved_kw("north-central", 0)
    harness.applied.clear()
    async with harness.create_site(old_directory) as site:
        assert describe_setpoint(site.get_setpoints()[0]) == {"home": 10_000}
        decision = await site.decide_interval(harness.start + 3600)
    expected = {"home": 10_000} if is_revoked else {"home": 4000, "south": 6000}
    assert describe_setpoint(decision.setpoint) == expected
    assert any(each.remote_loads for update in harness.applied for each in update) != is_revoked


@run_in_loop
async def test_site_that_starts_during_an_outage_runs_at_home(harness: Harness) -> None:
    cluster = harness.cluster
    names = [node.name for node in cluster.alliance.list_nodes(Role.REPLICA, 0)]
    async with harness.create_site() as site:
        for name in names:
            cluster.pause_node(name)
        try:
            decision = await site.decide_interval(harness.start)
        finally:
            for name in names:
                cluster.resume_node(name)
    assert describe_setpoint(decision.setpoint) == {"home": 10_000}
    assert harness.responses == []


@run_in_loop
async def test_unanswered_shift_runs_at_home_and_is_cancelled(harness: Harness) -> None:
    cluster = harness.cluster
    names = [node.name for node in cluster.alliance.list_nodes(Role.REPLICA, 0)]
    async with harness.create_site() as site:
        await site.reconcile_shifts()
        for name in names:
            cluster.pause_node(name)
        try:
            decision = await site.decide_interval(harness.start)
        finally:
            for name in names:
                cluster.resume_node(name)
        assert describe_setpoint(decision.setpoint) == {"home": 10_000}
        (response,) = harness.responses
        assert response.status == "unknown"
        cluster.wait_for_leader(0)
        await site.decide_interval(harness.start + 3600)
    async with AsyncClient(cluster.alliance, harness.token, timeout_seconds=30) as client:
        assert (await client.get_shift(response.id, "north")).status in ("cancelled", "refused")
    await harness.wait_for_reserved_kw("north-central", 0)


def create_site_directory(
    cluster: LocalCluster, directory: Path, start: int, apply_command: str = "true"
) -> None:
    """Create a 5-minute data center with the commands, and give it a job of two intervals."""
    (token_path := directory.with_name("token")).write_text(
        issue_test_token(cluster, site_index=99)
    )
    options = ("--kind", "data_center", "--power-cap", "12MW", "--movable", "12MW")
    options += ("--apply-command", apply_command)
    run_cerise(
        "site", "init", directory, "--cluster", cluster.path, "--token-file", token_path, *options
    )
    rows = [
        f"{start + 3600 * hour},{name},{name},{price}"
        for name, price in PRICES.items()
        for hour in range(-9, 9)
    ]
    (prices_path := directory.with_name("prices.csv")).write_text(
        "\n".join(["timestamp,series,region,price [EUR/MWh]", *rows])
    )
    run_cerise("data", "import", prices_path, "--directory", directory)
    (directory / "jobs.toml").write_text(
        '[[job]]\nname = "batch"\nenergy_kwh = 2000\nmax_power_kw = 12000\n'
        f"release = {convert_time(start)}\ndeadline = {convert_time(start + 600)}\n"
    )


def test_command_decides_the_next_interval(cluster: LocalCluster, tmp_path: Path) -> None:
    directory = tmp_path / "site"
    create_site_directory(cluster, directory, int(time.time()) // 3600 * 3600)
    start = convert_time(int(time.time()))
    (directory / "jobs.toml").write_text(
        '[[job]]\nname = "batch"\nenergy_kwh = 1000\nmax_power_kw = 1000\n'
        f"release = {start}\ndeadline = {convert_time(int(time.time()) + 7200)}\n"
    )
    decision = run_cerise_json("site", "run", directory, "--once")
    (load,) = decision["setpoint"]["remote_loads"]
    assert (load["region"], load["power_kw"]) == ("south", 1000)
    assert json.loads((directory / "setpoints.json").read_text())["setpoints"] == [
        decision["setpoint"]
    ]
    (directory / "site.toml").write_text('kind = "data_center"\npower_cap_kw = -1\n')
    assert "power_cap_kw=-1" in run_cerise("site", "run", directory, exit_code=2).stderr
    (directory / "site.toml").write_text('kind = "data_center"\npower_cap_kw = 9\nmovable_kw = 9\n')
    assert "needs an apply_command" in run_cerise("site", "run", directory, exit_code=2).stderr


@run_in_loop
async def test_daemon_survives_a_broken_job_file_and_a_failing_command(
    harness: Harness, tmp_path: Path, monkeypatch
) -> None:
    directory, marker_path = SiteDirectory(tmp_path / "site"), tmp_path / "applied"
    # The command fails on its first call, and then copies the setpoints.
    script = 'test -e "$0" && cp "$1" "$0" || { touch "$0"; exit 1; }'
    apply_command = shlex.join(["sh", "-c", script, str(marker_path)])
    create_site_directory(harness.cluster, directory.path, harness.start, apply_command)
    clocks = AdjustableClocks(harness.start - 14 - time.time())
    clocks.patch_log_time(monkeypatch)
    decisions = []
    task = asyncio.create_task(SiteDaemon(directory, clocks.create_clocks()).run(decisions.append))
    await wait_until_true(lambda: decisions)
    assert marker_path.read_text() == directory.setpoints_path.read_text()
    directory.inputs_path.write_text("[[job")
    clocks.passed_seconds = harness.start + 286 - time.time()
    await wait_until_true(lambda: len(decisions) == 2)
    task.cancel()
    assert [each.setpoint.start.timestamp() for each in decisions] == [
        harness.start,
        harness.start + 300,
    ]
    assert [round(each.setpoint.job_power_kw["batch"]) for each in decisions] == [12_000, 12_000]


def test_simulate_command_reports_every_decision(cluster: LocalCluster) -> None:
    options = ("--sites", 8, "--step-seconds", 0, "--duration", "1s")
    report = run_cerise_json("site", "simulate", "--cluster", cluster.path, *options)
    assert report["decision_count"] // 8 == report["simulated_hours"]
    assert report["violation_count"] == 0


@run_in_loop
async def test_simulated_day_saves_money_and_keeps_the_promises(cluster: LocalCluster) -> None:
    stop_event = asyncio.Event()

    def stop_after_one_day(_name: str, _decision: Decision) -> None:
        if simulator.get_report().decision_count == 16 * 24:
            stop_event.set()

    simulator = SiteSimulator(
        cluster.path, 16, power_cap_kw=500_000, step_seconds=0, on_decision=stop_after_one_day
    )
    await simulator.run(stop_event)
    report = simulator.get_report()
    assert (report.simulated_hours, report.fallback_site_count) == (24, 16)
    assert report.saving > 0
    assert report.violation_count == 0


@run_in_loop
async def test_simulator_detects_broken_promises(cluster: LocalCluster) -> None:
    audit, market = Audit(), Market(int(time.time()) // 3600 * 3600, 3600, tuple(PRICES))
    view, token = AllianceView(cluster.alliance), issue_test_token(cluster)
    site = SimulatedSite("site", view, token, create_settings(0, 100, 60), market, audit)
    for start in range(market.start, market.start + 86_400, 3600):
        is_first = start == market.start
        remote_loads = [RemoteLoad("never requested", "south", 101)] * is_first
        setpoint = Setpoint(convert_time(start), convert_time(start + 3600), 0, remote_loads, {})
        await site.apply_setpoints([setpoint])
        site.settle_interval()
    for version, round_number in ((10, 13), (9, 12), (10, 14)):
        site.check_version(version, round_number)
    assert audit.violations == dict.fromkeys(audit.violations, 1)
