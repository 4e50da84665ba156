"""Fleets: one token and one connection for many sites, and their daemons in worker processes."""

import asyncio
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from cerise.client import AsyncClient, AsyncFleetClient, LimitChange, ShiftRequest, connection
from cerise.errors import AuthorizationError, InputError
from cerise.fleet.directory import FleetDirectory, FleetSettings
from cerise.fleet.proxy import merge_metrics
from cerise.identity.principal import TokenRole
from cerise.protocol import wire
from cerise.protocol.wire import SiteFrame, encode_frame
from cerise.site.directory import DaemonSettings
from tests.gateway.support import RawSite
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.documentation import REPOSITORY
from tests.support.event_loop import run_in_loop, wait_until_true

_hour_offsets = itertools.count(20)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(("north", "central"), gateway_count=2)
    with run_cluster(tmp_path_factory.mktemp("fleet"), topology) as running_cluster:
        yield running_cluster


@pytest.fixture
def window():
    start = datetime.fromtimestamp((time.time() // 3600 + next(_hour_offsets)) * 3600, UTC)
    return {"start": start, "end": start + timedelta(minutes=10)}


def issue_fleet_token(cluster, first_site, fleet_size):
    return issue_test_token(cluster, TokenRole.FLEET, site_index=first_site, fleet_size=fleet_size)


def create_request(window, power_kw=100, destination="central"):
    return ShiftRequest(source="north", destination=destination, power_kw=power_kw, **window)


async def set_limit(cluster, limit_kw, **window):
    token = issue_test_token(cluster, TokenRole.CONTROL)
    async with AsyncClient(cluster.alliance, token, timeout_seconds=30) as client:
        change = LimitChange(limit_kw=limit_kw, curtail=True, **window)
        await client.change_line("north-central", "north", change)


async def list_site_shifts(cluster, site_index):
    """Return what the site's own token sees."""
    token = issue_test_token(cluster, site_index=site_index)
    async with AsyncClient(cluster.alliance, token, timeout_seconds=30) as client:
        return (await client.list_shifts("north")).shifts


@run_in_loop
async def test_batch_mixes_sites_on_one_connection_for_each_gateway(cluster, window, monkeypatch):
    connected_ports, connect_socket = [], connection.connect_socket

    async def record_connection(host, port):
        connected_ports.append(port)
        return await connect_socket(host, port)

    token = issue_fleet_token(cluster, 100, 200)
    requests = [(100 + index % 200, create_request(window, 1 + index)) for index in range(400)]
    async with AsyncFleetClient(cluster.alliance, token, timeout_seconds=30) as fleet:
        with pytest.raises(AuthorizationError, match=r"site='300' is not among .* 100 to 299"):
            await fleet.request_shifts([*requests, (300, create_request(window))])
        with pytest.raises(InputError, match="nowhere"):
            await fleet.request_shifts([*requests, (100, create_request(window, 1, "nowhere"))])
        assert await list_site_shifts(cluster, 107) == []

        with monkeypatch.context() as patch:
            patch.setattr(connection, "connect_socket", record_connection)
            shifts = await fleet.request_shifts(requests)

        assert len(connected_ports) == len(set(connected_ports)) == 2
        assert [(each.status, each.power_kw) for each in shifts] == [
            ("accepted", power_kw) for power_kw in range(1, 401)
        ]
        assert {each.power_kw for each in await list_site_shifts(cluster, 107)} == {8, 208}
        assert (await fleet.get_site(108).get_shift(shifts[7].id)).reason == "not_found"
        assert (await fleet.get_site(107).cancel_shift(shifts[7].id)).status == "cancelled"


@run_in_loop
async def test_large_batch_connects_and_requests_in_groups(cluster, monkeypatch):
    monkeypatch.setattr("cerise.client.fleet._GROUP_SIZE", 5)
    monkeypatch.setattr("cerise.client.fleet._GROUP_TIMEOUT_SECONDS", 60)
    running, running_counts, request_shifts = set(), [], AsyncClient.request_shifts

    async def count_requests(client, requests):
        running.add(client)
        running_counts.append(len(running))
        shifts = await request_shifts(client, requests)
        running.remove(client)
        return shifts

    monkeypatch.setattr(AsyncClient, "request_shifts", count_requests)
    start = datetime.fromtimestamp((time.time() // 3600 + 19) * 3600, UTC)
    request = create_request({"start": start, "end": start + timedelta(minutes=5)}, 1)
    options = {"on_revocation": lambda *_: None, "timeout_seconds": 30}
    token = issue_fleet_token(cluster, 2000, 12)
    async with AsyncFleetClient(cluster.alliance, token, **options) as fleet:
        assert fleet.get_site(2009).is_connected("north")
        shifts = await fleet.request_shifts([(each, request) for each in fleet.site_indexes])

    assert ([each.status for each in shifts], max(running_counts)) == (["accepted"] * 12, 5)


@run_in_loop
async def test_revocation_waits_only_for_its_own_site_and_survives_a_gateway(cluster, window):
    revoked_sites, release = set(), asyncio.Event()

    async def stop_load(site_index, _shift):
        revoked_sites.add(site_index)
        if site_index == 400:
            await release.wait()

    token = issue_fleet_token(cluster, 400, 20)
    options = {"on_revocation": stop_load, "timeout_seconds": 30}
    async with AsyncFleetClient(cluster.alliance, token, **options) as fleet:
        requests = [(index, create_request(window)) for index in fleet.site_indexes]
        await fleet.request_shifts(requests[:10])
        await asyncio.to_thread(cluster.kill_node, "north-gateway-0")
        try:
            shifts = await fleet.request_shifts(requests)
            assert {each.status for each in shifts} == {"accepted"}
            await set_limit(cluster, 0, **window)
            await wait_until_true(lambda: revoked_sites == set(fleet.site_indexes))
            async with asyncio.timeout(60):
                while await list_site_shifts(cluster, 419):
                    await asyncio.sleep(0.05)
                assert len(await list_site_shifts(cluster, 400)) >= 1
                release.set()
                while await list_site_shifts(cluster, 400):
                    await asyncio.sleep(0.05)
        finally:
            await asyncio.to_thread(cluster.start_node, "north-gateway-0")


def delay_site(fleet, site_index, monkeypatch):
    """Return an event until which the site's requests wait."""
    event, client = asyncio.Event(), fleet.get_site(site_index)
    request_shifts = client.request_shifts

    async def request_later(requests):
        await event.wait()
        return await request_shifts(requests)

    monkeypatch.setattr(client, "request_shifts", request_later)
    return event


async def wait_for_shift_count(cluster, site_index, count):
    async with asyncio.timeout(60):
        while len(await list_site_shifts(cluster, site_index)) != count:
            await asyncio.sleep(0.05)


@run_in_loop
async def test_batch_reports_a_revocation_during_its_wait_for_another_site(
    cluster, window, monkeypatch
):
    token = issue_fleet_token(cluster, 450, 2)
    options = {"on_revocation": lambda *_: None, "timeout_seconds": 30}
    async with AsyncFleetClient(cluster.alliance, token, **options) as fleet:
        release = delay_site(fleet, 451, monkeypatch)
        requests = [(index, create_request(window)) for index in fleet.site_indexes]
        batch = asyncio.create_task(fleet.request_shifts(requests))
        await wait_for_shift_count(cluster, 450, 1)
        await set_limit(cluster, 0, **window)
        await wait_for_shift_count(cluster, 450, 0)
        release.set()

        assert [each.status for each in await batch] == ["revoked", "refused"]


@run_in_loop
async def test_replaced_shift_holds_capacity_until_the_batch_returns(cluster, window, monkeypatch):
    token = issue_fleet_token(cluster, 460, 2)
    async with AsyncFleetClient(cluster.alliance, token, timeout_seconds=30) as fleet:
        (shift,) = await fleet.request_shifts([(460, create_request(window))])
        replacement = replace(create_request(window, 50), replaces=shift.id)
        release = delay_site(fleet, 461, monkeypatch)
        requests = [(460, replacement), (461, create_request(window))]
        batch = asyncio.create_task(fleet.request_shifts(requests))
        async with asyncio.timeout(60):
            while 50 not in {each.power_kw for each in await list_site_shifts(cluster, 460)}:
                await asyncio.sleep(0.05)
        # This answer follows any acknowledgement that the replacement's answer has caused.
        await fleet.get_site(460).request_shift(create_request(window, 10))

        assert {each.power_kw for each in await list_site_shifts(cluster, 460)} == {10, 50, 100}
        release.set()
        await batch
        await wait_for_shift_count(cluster, 460, 2)


@run_in_loop
async def test_revoked_site_leaves_the_fleet_and_revoked_fleet_stops(cluster, window, tmp_path):
    arguments = ("--cluster", cluster.path, "--operator", "op0")
    token_path, refused_sites = tmp_path / "fleet.token", set()
    options = ("--role", "fleet", "--sites", "500-502", "--output", token_path)
    assert run_cerise_json("token", "issue", *arguments, *options)["sites"] == "500-502"
    assert "500-502" in run_cerise("token", "list", *arguments, "--site", 501).stdout
    callbacks = {"on_revocation": lambda *_: None, "on_token_refused": refused_sites.add}
    async with AsyncFleetClient(cluster.path, token_path.read_text(), **callbacks) as fleet:
        await wait_until_true(lambda: fleet.get_site(501).is_connected("north"))
        await asyncio.to_thread(run_cerise, "token", "revoke", *arguments, "--site", 501)

        shifts = await fleet.request_shifts([(each, create_request(window)) for each in (500, 501)])
        assert [each.reason for each in shifts] == [None, "unauthorized"]
        await wait_until_true(lambda: refused_sites == {501})

        await asyncio.to_thread(run_cerise, "token", "revoke", *arguments, token_path)
        await wait_until_true(lambda: refused_sites == {500, 501, 502})


@pytest.mark.parametrize(
    ("role", "suffix", "expected"),
    [
        (TokenRole.FLEET, "", "must name a site"),
        (TokenRole.FLEET, "~603", "site='603' is not among"),
        (TokenRole.FLEET, "~-1", "site='-1' is not among"),
        (TokenRole.SITE, "~601", "cannot name a site"),
        (TokenRole.CONTROL, "~600", "cannot name a site"),
    ],
)
def test_gateway_refuses_a_site_beyond_the_token(cluster, role, suffix, expected):
    token = issue_test_token(cluster, role, site_index=600, fleet_size=3) + suffix
    with RawSite(cluster, None) as site:
        site.send_frame(SiteFrame.HELLO, token.encode())
        assert expected in site.read_failure()["message"]


def test_invalid_stream_closes_alone(cluster):
    def send_bytes(number, data):
        site.send_frame(SiteFrame.STREAM, wire.STREAM_HEADER.pack(number) + data)

    def read_stream():
        kind, payload = site.read_frame()
        assert kind == SiteFrame.STREAM
        data = payload[wire.STREAM_HEADER.size :]
        inner_kind = wire.FRAME_HEADER.unpack_from(data)[1] if data else None
        return *wire.STREAM_HEADER.unpack_from(payload), inner_kind

    token = issue_fleet_token(cluster, 600, 3).encode()
    with RawSite(cluster, None) as site:
        site.send_frame(SiteFrame.FLEET_HELLO, token)
        assert site.read_frame()[0] == SiteFrame.WELCOME
        send_bytes(0, encode_frame(SiteFrame.FLEET_HELLO, token))
        assert [read_stream(), read_stream()] == [(0, SiteFrame.ERROR), (0, None)]
        hello = encode_frame(SiteFrame.HELLO, token + b"~602")
        for number, data in ((0, hello), (1, hello[:9]), (1, hello[9:])):
            send_bytes(number, data)
        assert read_stream() == (1, SiteFrame.WELCOME)


@contextlib.contextmanager
def run_fleet(path):
    """Yield a function that calls the API."""

    def call_api(target, body=None, status=200):
        request = urllib.request.Request(
            (path / "api.url").read_text().strip() + target,
            body and json.dumps(body).encode(),
            {"authorization": f"Bearer {(path / 'api.token').read_text().strip()}"},
        )
        try:
            response = urllib.request.urlopen(request)
        except urllib.error.HTTPError as error:
            response = error
        assert response.status == status, response.read()
        if target.endswith("events"):
            return response
        return response.read().decode() if target == "/metrics" else json.load(response)

    with subprocess.Popen([sys.executable, "-m", "cerise", "fleet", "run", path]) as process:
        try:
            wait_until((path / "api.url").exists)
            yield call_api, process
        finally:
            process.kill()


def test_failing_site_or_equipment_stops_no_other_site(cluster, tmp_path):
    path, token_path = tmp_path / "fleet", tmp_path / "fleet.token"
    token_path.write_text(issue_fleet_token(cluster, 700, 4))
    run_cerise("fleet", "init", path, "--cluster", cluster.path, "--token-file", token_path)
    options = ("--kind", "data_center", "--power-cap", "1MW", "--movable", "1MW")
    options += ("--apply-command", """sh -c 'test ! -e "$0.failure"'""")
    result = run_cerise(
        "fleet", "add", path, "--sites", "702-704", *options, exit_code=AuthorizationError.exit_code
    )
    assert "site='704'" in result.stderr
    assert not (path / "sites").exists()
    run_cerise("fleet", "add", path, "--sites", "700-702", *options)
    (path / "sites/702/site.toml").write_text("kind = 1")
    now = datetime.now(UTC)
    hour, end = now.replace(minute=0, second=0, microsecond=0), now + timedelta(hours=1)
    job = {"name": "batch", "energy_kwh": 800, "max_power_kw": 1000}
    job |= {"release": now.isoformat(), "deadline": end.isoformat()}

    def list_shifts(site_index):
        return asyncio.run(list_site_shifts(cluster, site_index))

    def list_running_sites():
        return [each["site"] for each in call_api("/v1/sites")["sites"] if not each["error"]]

    with run_fleet(path) as (call_api, _):
        wait_until(lambda: list_running_sites() == [700, 701])
        assert "site.toml" in wait_until(
            lambda: call_api("/v1/sites/702/plan", status=503)["detail"]
        )
        call_api("/v1/sites/703/plan", status=404)
        for site_index in (700, 701):
            for region, price in (("north", 300), ("central", 20)):
                prices = {"region": region, "unit": "EUR/MWh", "start": hour.isoformat()}
                prices |= {"interval_minutes": 60, "prices": [price] * 4}
                call_api(f"/v1/sites/{site_index}/prices", prices)
            assert call_api(f"/v1/sites/{site_index}/jobs", {"jobs": [job]})["jobs"]
        wait_until(lambda: list_shifts(700) and list_shifts(701))
        wait_until(lambda: "shift_id" in (path / "sites/700/setpoints.json").read_text())

        (failure_path := path / "sites/700/setpoints.json.failure").touch()
        asyncio.run(set_limit(cluster, 0, end=hour + timedelta(hours=4)))
        wait_until(lambda: not list_shifts(701))
        wait_until(lambda: 'equipment_failing{site="700"} 1.0' in call_api("/metrics"))
        assert list_shifts(700)
        alerts = (REPOSITORY / "deploy/alerts.yml").read_text()
        (name,) = re.findall(r"cerise_fleet_\w+", alerts)
        assert f"{name} 1.0" in call_api("/metrics")
        failure_path.unlink()
        wait_until(lambda: not list_shifts(700))

        run_cerise("fleet", "add", path, "--sites", "703", *options)
        wait_until(lambda: list_running_sites() == [700, 701, 703])


def is_running(process_id):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    return False


@pytest.mark.parametrize(
    ("target", "signal_number", "exit_code"),
    [("parent", signal.SIGTERM, 0), ("parent", signal.SIGKILL, -9), ("worker", signal.SIGKILL, 1)],
)
def test_workers_serve_one_api_and_end_together(
    cluster, tmp_path, capfd, target, signal_number, exit_code
):
    directory = FleetDirectory(tmp_path / "fleet")
    directory.create_credentials(cluster.path, issue_fleet_token(cluster, 800, 2), None)
    directory.save_fleet_settings(FleetSettings())
    directory.add_sites([800, 801], DaemonSettings(kind="charging_depot", power_cap_kw=100))
    now = datetime.now(UTC)
    job = {"name": "van 1/ü", "energy_kwh": 10, "max_power_kw": 11, "release": now.isoformat()}
    job["deadline"] = (now + timedelta(hours=3)).isoformat()

    with run_fleet(directory.path) as (call_api, process):
        wait_until(lambda: [x["error"] for x in call_api("/v1/sites")["sites"]] == [None, None])
        with call_api("/v1/sites/801/events") as events:
            call_api("/v1/sites/801/jobs", {"jobs": [job]})
            assert any(job["name"].encode() in line for line in events)
        progress_path = "/jobs/van%201%2F%C3%BC/progress"
        call_api(f"/v1/sites/801{progress_path}", {"delivered_kwh": 1})
        call_api(f"/v1/sites/800{progress_path}", {"delivered_kwh": 1}, status=400)
        wait_until(lambda: "token_not_renewable" in capfd.readouterr().err)
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text()
        worker_ids = list(map(int, children.split()))
        assert len(worker_ids) == min(len(os.sched_getaffinity(0)), 4)

        os.kill(process.pid if target == "parent" else worker_ids[-1], signal_number)

        assert process.wait(60) == exit_code
        wait_until(lambda: not any(map(is_running, worker_ids)))


def test_workers_metrics_add_up_except_the_token_times():
    def format_metrics(count, expiry):
        return (
            f"# TYPE cerise_site_token_renewals_total counter\n"
            f'cerise_site_token_renewals_total{{result="failed"}} {count}\n'
            f"# TYPE cerise_site_token_expiry gauge\ncerise_site_token_expiry {expiry}\n"
            f'# TYPE failing gauge\nfailing{{site="{count}"}} 0\n'
        )

    families = merge_metrics([format_metrics(1, 70), format_metrics(2, 90)])

    assert [[each.value for each in family.samples] for family in families] == [[3], [70], [0, 0]]
