"""A daemon process with a short-lived token, on a cluster without training."""

import asyncio
import contextlib
import json
import re
import subprocess
import sys
import time
import urllib.request
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

import pytest
from prometheus_client.parser import text_string_to_metric_families

from cerise.client import Client
from cerise.identity.principal import read_unverified_principal
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.metrics import collect_site_metrics, collect_token_metrics
from tests.site.support import AdjustableClocks, get_current_round, publish_model, serve_models
from tests.support.clusters import (
    format_topology,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)
from tests.support.event_loop import run_in_loop

LIFETIME_SECONDS = 6
EXPIRY = "cerise_site_token_expiry_timestamp_seconds"
CONNECTED = "cerise_site_gateway_connected"
FAILURES = "cerise_site_token_renewals_total failed"
ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    topology = format_topology(("north", "south"), operator_count=1, gateway_count=2)
    topology = topology.replace('name = "op0"', 'name = "op0"\nhost = "127.0.0.1"')
    with run_cluster(tmp_path_factory.mktemp("grid"), topology) as cluster:
        yield cluster


def format_time(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def convert_metrics(families):
    return {
        " ".join([sample.name, *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def sum_booked_kw(shifts, setpoint):
    start = datetime.fromisoformat(setpoint["start"])
    return sum(each.power_kw for each in shifts if each.start <= start < each.end)


class SiteProcess:
    """A data center in north, for which south is cheaper."""

    def __init__(self, cluster, path, site_index, lifetime_seconds=LIFETIME_SECONDS):
        self.cluster, self.site_index = cluster, site_index
        self.directory = SiteDirectory(path / "site")
        self.lifetime_seconds = lifetime_seconds
        self.issue_token(path / "issued")
        options = ["--cluster", cluster.path, "--token-file", path / "issued", "--power-cap", "9MW"]
        options += ["--kind", "data_center", "--movable", "9MW", "--apply-command", "true"]
        run_cerise("site", "init", self.directory.path, *options)
        self.job_count = 0

    def run_token_command(self, name, *options):
        return run_cerise_json(
            "token", name, "--cluster", self.cluster.path, "--operator", "op0",
            "--site", self.site_index, *options,
        )  # fmt: skip

    def issue_token(self, path):
        self.run_token_command("issue", "--lifetime", f"{self.lifetime_seconds}s", "--output", path)

    @contextlib.contextmanager
    def run_daemon(self):
        """End with SIGKILL."""
        self.directory.api_url_path.unlink(missing_ok=True)
        command = [sys.executable, "-m", "cerise", "site", "run", self.directory.path]
        with subprocess.Popen(command) as process:
            try:
                wait_until(self.directory.api_url_path.exists)
                start = format_time(time.time() // 3600 * 3600)
                for region, price in (("north", 300), ("south", 20)):
                    prices = {"unit": "EUR/MWh", "interval_minutes": 60, "prices": [price] * 30}
                    self.call_api("prices", {"region": region, "start": start, **prices})
                yield
            finally:
                process.kill()

    def call_api(self, name, body=None):
        request = urllib.request.Request(
            f"{self.directory.api_url_path.read_text().strip()}/v1/{name}",
            body and json.dumps(body).encode(),
            {"authorization": f"Bearer {self.directory.load_api_token()}"},
        )
        return json.load(urllib.request.urlopen(request))

    def read_metrics(self):
        url = f"{self.directory.api_url_path.read_text().strip()}/metrics"
        text = urllib.request.urlopen(url).read().decode()
        return convert_metrics(text_string_to_metric_families(text))

    def get_remote_kw(self):
        setpoints = self.call_api("setpoints")["setpoints"]
        return round(sum(load["power_kw"] for load in setpoints[-1]["remote_loads"]))

    def book_more_load(self):
        """Add a job of 100 kW that cannot wait, and check that the servers have booked it."""
        self.job_count += 1
        now = int(time.time())
        job = {"name": f"job-{self.job_count}", "energy_kwh": 400, "max_power_kw": 100}
        window = {"release": format_time(now), "deadline": format_time(now + 7200)}
        self.call_api("jobs", {"jobs": [job | window]})
        wait_until(lambda: self.get_remote_kw() == 100 * self.job_count)
        setpoints = self.call_api("setpoints")["setpoints"]
        with Client(self.cluster.path, self.directory.load_token()) as client:
            shifts = client.list_shifts("north").shifts
        # The listing omits the shifts of an interval that has ended.
        now = datetime.now(UTC)
        for setpoint in setpoints:
            if now < datetime.fromisoformat(setpoint["end"]):
                remote_kw = round(sum(load["power_kw"] for load in setpoint["remote_loads"]))
                assert sum_booked_kw(shifts, setpoint) >= remote_kw, setpoint
        # The running interval's power depends on how far into it the job arrived.
        assert sum_booked_kw(shifts, setpoints[-1]) >= 100 * self.job_count

    def run_past_expiry(self):
        """Check that the load stays in south until the gateways refuse the present token."""
        end = self.read_metrics()[EXPIRY] + 1.5
        while time.time() < end:
            assert self.get_remote_kw() == 100 * self.job_count
            time.sleep(0.05)
        assert self.read_metrics()[EXPIRY] > end


def check_booking_through_renewals(site):
    for _ in range(2):
        with site.run_daemon():
            site.book_more_load()
            site.run_past_expiry()
            site.book_more_load()
            expiry = site.read_metrics()[EXPIRY]
    (listed,) = site.run_token_command("list")["tokens"]
    assert datetime.fromisoformat(listed["expiry"]).timestamp() >= expiry


@pytest.mark.exclusive
def test_daemon_books_through_renewals_and_a_kill(cluster, tmp_path):
    check_booking_through_renewals(SiteProcess(cluster, tmp_path, 1))


@pytest.mark.exclusive
def test_site_recovers_from_an_operator_outage_and_from_a_revocation(cluster, tmp_path):
    site = SiteProcess(cluster, tmp_path, 2)
    with site.run_daemon():
        site.book_more_load()
        cluster.kill_node("operator-op0")
        try:
            wait_until(lambda: not site.get_remote_kw())
            metrics = site.read_metrics()
        finally:
            cluster.start_node("operator-op0")
        assert metrics[EXPIRY] <= time.time() and metrics[FAILURES] and not metrics[CONNECTED]
        site.book_more_load()
        assert site.read_metrics()[CONNECTED]

        site.run_token_command("revoke")
        wait_until(lambda: not site.get_remote_kw())
        failure_count = site.read_metrics()[FAILURES]
        wait_until(lambda: site.read_metrics()[FAILURES] > failure_count)
        site.issue_token(site.directory.token_path)
        site.book_more_load()


def test_token_of_an_earlier_release_is_replaced_without_a_restart(cluster, tmp_path):
    site = SiteProcess(cluster, tmp_path, 3)
    site.directory.secret_path.unlink()
    site.directory.token_path.write_text(issue_test_token(cluster, site_index=3))
    with site.run_daemon():
        site.book_more_load()
        site.issue_token(site.directory.token_path)
        wait_until(lambda: site.read_metrics()["cerise_site_token_renewals_total renewed"])
        site.book_more_load()


@run_in_loop
async def test_renewal_survives_a_failed_write_and_metrics_match_the_alerts(
    idle_cluster, tmp_path, monkeypatch
):
    site = SiteProcess(idle_cluster, tmp_path, 4, lifetime_seconds=2)
    clocks = AdjustableClocks(passed_seconds=2)
    daemon = SiteDaemon(site.directory, clocks.create_clocks())
    original = site.directory.load_token()

    def read_metrics():
        metrics = [*collect_token_metrics(daemon.renewer), *collect_site_metrics(daemon.site)]
        return convert_metrics(metrics)

    async with serve_models(idle_cluster) as server:
        with monkeypatch.context() as patch:
            patch.setattr("os.fsync", mock.Mock(side_effect=OSError("no space left")))
            await daemon.renewer.renew_if_due()
        assert (site.directory.load_token(), read_metrics()[FAILURES]) == (original, 1)
        await asyncio.sleep(1)
        await daemon.renewer.renew_if_due()
        expiries = [
            read_unverified_principal(each).expiry_seconds
            for each in (original, site.directory.load_token())
        ]
        assert expiries[0] < expiries[1] == read_metrics()[EXPIRY]
        daemon.site.follower.replace_token(issue_test_token(idle_cluster, site_index=4))
        await publish_model(idle_cluster, server, get_current_round(idle_cluster))
        await daemon.site.follower.poll_operator()
        daemon.site.follower.close()
        await daemon.site.close()

    assert read_metrics()["cerise_site_model_usable"]
    clocks.passed_seconds += 4 * 300
    metrics = read_metrics()
    assert (metrics["cerise_site_model_usable"], metrics["cerise_site_model_age_rounds"]) == (0, 4)
    assert not metrics[CONNECTED]
    assert set(re.findall(r"cerise_site_\w+", ALERTS_PATH.read_text())) <= metrics.keys()


@run_in_loop
async def test_operator_and_region_outvote_a_wrong_clock_without_training(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr("cerise.site.controller.SHIFT_TIMEOUT_SECONDS", 10.0)
    directory = SiteDirectory(tmp_path / "site")
    settings = DaemonSettings(kind="charging_depot", power_cap_kw=10)
    directory.create_files(cluster.path, issue_test_token(cluster, site_index=900), settings)
    site = SiteDaemon(directory, AdjustableClocks(wall_error_seconds=7200).create_clocks()).site

    await site.start(60)
    await site.close()

    assert site.clock.get_time_seconds() == pytest.approx(time.time(), abs=60)
