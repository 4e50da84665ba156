"""What the daemon takes from its files and remembers across restarts. No server runs."""

import asyncio
import json
import os
import time
from datetime import datetime

import numpy as np
import pytest

from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.site.billing import get_billing_period
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.state import load_state
from tests.site.support import AdjustableClocks
from tests.support.clusters import issue_test_token

# The second hour of a UTC day, so that no billing period ends during a test.
START = (int(time.time()) // 86_400 + 1) * 86_400 + 3600


@pytest.fixture
def create_directory(idle_cluster, tmp_path, monkeypatch):
    """Creates an hourly site whose price falls from 1,000 in each hour from START on."""
    monkeypatch.setattr("cerise.site.daemon._WARM_UP_SECONDS", 0)

    def create(**fields) -> SiteDirectory:
        directory = SiteDirectory(tmp_path / "site")
        settings = DaemonSettings(power_cap_kw=1000, interval_minutes=60, efficiency=1, **fields)
        directory.create_files(idle_cluster.path, issue_test_token(idle_cluster), settings)
        prices = np.linspace(1000, 0, 48)
        import_series(
            directory, Series("p", SeriesKind.PRICE, "EUR/MWh", START, 3600, prices, "north")
        )
        return directory

    return create


def import_series(directory: SiteDirectory, series: Series) -> None:
    HistoryStore(directory.data_directory / DIRECTORY_NAME).append_series([series])


def restart_and_decide(directory: SiteDirectory, inputs: str | None = None):
    if inputs is not None:
        directory.inputs_path.write_text(inputs)
    start = load_state(directory.data_directory / "state.json").decided_until or START
    decisions, clocks = [], AdjustableClocks(start - 600 - time.time()).create_clocks()
    asyncio.run(SiteDaemon(directory, clocks).run(decisions.append, is_single=True))
    return decisions[0]


def format_job(energy_kwh: float, power_kw: float, deadline_hour: int) -> str:
    release, deadline = (
        datetime.fromtimestamp(START + 3600 * hour).astimezone() for hour in (0, deadline_hour)
    )
    return (
        f'[[job]]\nname = "a"\nenergy_kwh = {energy_kwh}\nmax_power_kw = {power_kw}\n'
        f"release = {release}\ndeadline = {deadline}\n"
    )


def test_energy_written_while_the_site_is_stopped_is_applied_once(create_directory) -> None:
    directory = create_directory(kind="battery_bank", capacity_kwh=4000)
    inputs = [None, "stored_kwh = 0", "stored_kwh = 700", None, "stored_kwh = 700"]

    powers_kw = [restart_and_decide(directory, text).setpoint.home_kw for text in inputs]

    assert powers_kw == pytest.approx([-1000, 0, -700, 0, -700])


@pytest.mark.parametrize(("age_seconds", "expected_kw"), [(60, 0), (-60, -700)])
def test_upgraded_site_applies_only_an_energy_that_is_newer_than_its_state(
    create_directory, age_seconds: int, expected_kw: float
) -> None:
    directory = create_directory(kind="battery_bank", capacity_kwh=4000)
    state = {"format_version": 1, "jobs": [], "stored_kwh": 0, "commitments": [], "bookings": {}}
    (directory.data_directory / "state.json").write_text(json.dumps(state))
    directory.inputs_path.write_text("stored_kwh = 700")
    os.utime(directory.inputs_path, (0, time.time() - age_seconds))

    assert restart_and_decide(directory).setpoint.home_kw == pytest.approx(expected_kw)


@pytest.mark.parametrize(
    ("job", "expected_kw", "expected_missed_kwh"),
    [((27_000, 1000, 30), 1000, {}), ((160, 150, 1), 150, {"a": 10})],
)
def test_long_job_and_unreachable_job_run_without_prices(
    create_directory, job, expected_kw: float, expected_missed_kwh: dict
) -> None:
    directory = create_directory(kind="charging_depot")
    HistoryStore(directory.data_directory / DIRECTORY_NAME).path.unlink()

    decision = restart_and_decide(directory, format_job(*job))

    assert decision.setpoint.home_kw == pytest.approx(expected_kw)
    assert decision.missed_kwh == pytest.approx(expected_missed_kwh)


def test_peak_of_base_and_flexible_load_is_free_after_a_restart(create_directory) -> None:
    directory = create_directory(kind="data_center", demand_price=1000)
    assert restart_and_decide(directory, format_job(300, 1000, 1)).setpoint.home_kw > 299
    import_series(
        directory, Series("m", SeriesKind.LOAD, "kW", START, 3600, np.array([200.0, 0, 0]))
    )

    decision = restart_and_decide(directory, format_job(600, 1000, 3))

    # The later hour is cheaper, and takes the 500 kW that the first hour has made free.
    assert decision.setpoint.home_kw == pytest.approx(100)


@pytest.mark.parametrize(
    ("now", "start", "end"),
    [
        ("2027-01-14T22:59Z", "2026-12-14T23:00Z", "2027-01-14T23:00Z"),
        ("2027-03-14T23:00Z", "2027-03-14T23:00Z", "2027-04-14T22:00Z"),
    ],
)
def test_billing_period_starts_at_local_midnight(now: str, start: str, end: str) -> None:
    settings = DaemonSettings(
        kind="data_center", power_cap_kw=1, billing_day=15, billing_timezone="Europe/Berlin"
    )
    seconds, *expected = (datetime.fromisoformat(text).timestamp() for text in (now, start, end))

    assert get_billing_period(settings, seconds) == tuple(expected)
