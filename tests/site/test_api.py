"""The site daemon's HTTP API and its forwarding, with real processes."""

import asyncio
import contextlib
import functools
import json
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from datetime import UTC, datetime, timedelta

import pytest
from ocpp.routing import on
from ocpp.v16 import ChargePoint, call, call_result
from websockets.asyncio.client import connect

from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from tests.support.clusters import (
    create_cluster,
    format_topology,
    issue_test_token,
    run_cerise,
    wait_until,
)
from tests.support.documentation import REPOSITORY

SETTINGS = '[training]\nparameter_set = "insecure-test"\nhidden_width = 4'
HOUR = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)


def format_hour(hours):
    return (HOUR + timedelta(hours=hours)).isoformat()


@pytest.fixture
def cluster(tmp_path):
    topology = format_topology(("north", "south"), operator_count=10, settings=SETTINGS)
    with create_cluster(tmp_path / "grid", topology) as cluster:
        yield cluster


@contextlib.contextmanager
def run_site(cluster, *options):
    """Yield a function that calls the API. The daemon is killed afterwards."""
    path = cluster.path.with_name("site")
    if not path.exists():
        token_path = path.with_suffix(".token")
        token_path.write_text(issue_test_token(cluster, site_index=7))
        arguments = ("--cluster", cluster.path, "--token-file", token_path, "--power-cap", "100kW")
        run_cerise("site", "init", path, *arguments, *options)

    def call_api(target, body=None, status=200, method=None, token=None):
        request = urllib.request.Request(
            (path / "api.url").read_text().strip() + target,
            body and json.dumps(body).encode(),
            {"authorization": f"Bearer {token or (path / 'api.token').read_text().strip()}"},
            method=method,
        )
        try:
            response = urllib.request.urlopen(request)
        except urllib.error.HTTPError as error:
            response = error
        assert response.status == status, response.read()
        return response if target.endswith("events") else json.load(response)

    (path / "api.url").unlink(missing_ok=True)
    with subprocess.Popen([sys.executable, "-m", "cerise", "site", "run", path]) as process:
        try:
            wait_until((path / "api.url").exists)
            yield call_api
        finally:
            process.kill()


def compute_planned_kwh(plan):
    return sum(interval["home_kw"] for interval in plan["intervals"]) / 12


def test_jobs_and_progress_change_the_plan_and_survive_a_kill(cluster):
    job = {"name": "van", "energy_kwh": 95, "max_power_kw": 50}
    job |= {"release": format_hour(5), "deadline": format_hour(12)}
    with run_site(cluster, "--kind", "charging_depot") as call_api:
        call_api("/v1/plan", status=401, token="wrong")
        assert "/v1/readings" in call_api("/openapi.json", token="wrong")["paths"]
        call_api("/v1/jobs", {"jobs": [job, job]}, status=400)
        call_api("/v1/stored-energy", {"stored_kwh": 5}, status=400)
        with call_api("/v1/events") as events:
            assert call_api("/v1/jobs", {"jobs": [job]})["jobs"][0]["is_admitted"]
            plan = next(json.loads(line[5:]) for line in events if b'"van"' in line)
        assert compute_planned_kwh(plan) == pytest.approx(100)
        call_api("/v1/jobs/van/progress", {"delivered_kwh": 76})

    with run_site(cluster) as call_api:
        assert compute_planned_kwh(call_api("/v1/plan")) == pytest.approx(20)
        assert call_api("/v1/jobs/van", method="DELETE") == {"jobs": []}
        call_api("/v1/jobs/van", method="DELETE", status=404)


async def receive_charging_profile(url):
    """Connect as a charger, and return the first profile that it is sent."""
    profiles = asyncio.Queue()

    class MockCharger(ChargePoint):
        @on("SetChargingProfile")
        def accept_profile(self, cs_charging_profiles, **_fields):
            profiles.put_nowait(cs_charging_profiles)
            return call_result.SetChargingProfile("Accepted")

    async with connect(url, subprotocols=["ocpp1.6"], proxy=None) as connection:
        charger = MockCharger("van", connection)
        task = asyncio.create_task(charger.start())
        try:
            authorization = await charger.call(call.Authorize("tag"), suppress=False)
            assert authorization.id_tag_info["status"] == "Accepted"
            return await asyncio.wait_for(profiles.get(), 60)
        finally:
            task.cancel()


def test_limit_survives_a_kill_and_reaches_a_charger(cluster):
    job = {"name": "van", "energy_kwh": 95, "max_power_kw": 50, "min_power_kw": 20}
    job |= {"min_run_minutes": 30, "release": format_hour(0), "deadline": format_hour(12)}
    limit = {"start": format_hour(0), "end": format_hour(3), "import_kw": 22.0}
    with run_site(cluster, "--kind", "charging_depot") as call_api:
        error = call_api("/v1/jobs", {"jobs": [job | {"regions": ["west"]}]}, status=400)
        assert "regions has 'west'" in error["detail"]
        call_api("/v1/limits", {"limits": [limit | {"import_kw": -1}]}, status=400)
        call_api("/v1/limits", {"limits": [limit]})

    with run_site(cluster) as call_api:
        assert [each["import_kw"] for each in call_api("/v1/limits")["limits"]] == [22]
        assert call_api("/v1/jobs", {"jobs": [job]})["jobs"][0]["is_admitted"]
        assert call_api("/v1/plan")["intervals"][0]["home_kw"] == pytest.approx(22)
        path = cluster.path.with_name("site") / "setpoints.json"
        wait_until(lambda: b'"van"' in path.read_bytes())
    command = [sys.executable, REPOSITORY / "examples" / "ocpp_depot.py", path, "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            profile = asyncio.run(
                receive_charging_profile(f"{server.stdout.readline().strip()}/v%61n")
            )
        finally:
            server.kill()

    periods = profile["charging_schedule"]["charging_schedule_period"]
    assert [each["limit"] for each in periods[-2:]] == [22_000, 0]


def test_bank_sells_only_the_energy_that_it_holds(cluster):
    prices = {"region": "north", "unit": "EUR/MWh", "start": format_hour(0), "interval_minutes": 60}
    with run_site(cluster, "--kind", "battery_bank", "--capacity-kwh", "400") as call_api:
        call_api("/v1/prices", prices | {"prices": [900] * 6 + [10] * 26})
        call_api("/v1/prices", prices | {"prices": [1], "unit": "kW"}, status=400)
        call_api("/v1/stored-energy", {"stored_kwh": 441}, status=400)
        call_api("/v1/stored-energy", {"stored_kwh": -41}, status=400)

        def is_sold(stored_kwh):
            plan = call_api("/v1/plan")
            sold_kwh = -sum(min(each["home_kw"], 0) for each in plan["intervals"]) / 12
            # The plan omits the decided intervals: the running one, and shortly before its end the
            # next. Each can sell 100 kW for 5 minutes.
            decided_count = 288 - len(plan["intervals"])
            assert decided_count <= 2
            assert round(0.95 * stored_kwh - sold_kwh, 2) >= 0
            return round(0.95 * stored_kwh - sold_kwh, 2) <= decided_count * 8.34

        for stored_kwh in (400, 0):
            assert call_api("/v1/stored-energy", {"stored_kwh": stored_kwh})["intervals"]
            # On a busy machine, the optimum may follow the response.
            wait_until(functools.partial(is_sold, stored_kwh))


def test_readings_reach_an_operator_that_was_down_and_one_that_lost_them(cluster):
    name = "operator-op0"
    store = HistoryStore(cluster.get_node_directory(name).data_directory / DIRECTORY_NAME)
    reading = {"time": format_hour(-2), "energy_kwh": 5, "duration_seconds": 600}
    with run_site(cluster, "--kind", "charging_depot") as call_api:
        call_api("/v1/readings", {"readings": [reading]})
        cluster.start_node(name, wait=False)
        wait_until(store.list_series, 180)
    cluster.kill_node(name)
    shutil.rmtree(store.path.parent)
    cluster.start_node(name, wait=False)

    with run_site(cluster):
        wait_until(store.list_series, 180)

    assert store.read_series("site-7").values.tolist() == [30, 30]
