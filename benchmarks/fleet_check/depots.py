"""Runs one large fleet of depots and banks, while its processes, solver and equipment fail."""

import os
import random
import signal
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.fleet_check.campaign import Campaign, format_time, format_toml_fields
from cerise.learning.history.series import Series, SeriesKind, Values
from cerise.site.directory import SiteDirectory
from cerise.site.pacing import SPACING_SECONDS

_REGION, _FIRST_SITE = "central", 1000
_DEPOT = {"kind": "charging_depot", "efficiency": 0.95}
# It crosses its range in about one interval.
_BANK = {
    "kind": "battery_bank",
    "power_cap_kw": 400,
    "capacity_kwh": 60,
    "min_kwh": 10,
    "max_kwh": 50,
    "efficiency": 0.95,
}
_CHARGER_KW = 22
# For each worker. A client waits for its site's plan.
_CLIENT_COUNT = 4


def _is_bank(site: int) -> bool:
    return site % 11 == 0


def _has_minimum_powers(site: int) -> bool:
    return site % 10 == 1


def _create_prices(generator: random.Random) -> tuple[int, Values]:
    """Return a day's curve and its start. Its noise turns a bank around in most intervals."""
    indexes = int(time.time()) // 300 + np.arange(300)
    noise = [generator.uniform(-30, 30) for _ in indexes]
    return 300 * int(indexes[0]), 100 + 40 * np.sin(indexes * np.pi / 144) + noise


class DepotCampaign(Campaign):
    """Each worker has one core, which it shares with its sites' `apply_command`."""

    _period_seconds = 300

    def __init__(
        self,
        directory: Path,
        seed: int,
        duration_seconds: float,
        site_count: int,
        worker_count: int,
        vehicle_count: int,
    ) -> None:
        self._worker_count, self._vehicle_count = worker_count, vehicle_count
        self._sites = range(_FIRST_SITE, _FIRST_SITE + site_count)
        self._mode_path = directory / "solver_mode"
        super().__init__(directory, seed, duration_seconds, {_REGION: self._sites})

    def _create_settings(self, region: str, site: int) -> dict[str, object]:
        cap_kw = 0.4 * _CHARGER_KW * self._vehicle_count
        return _BANK if _is_bank(site) else _DEPOT | {"power_cap_kw": cap_kw}

    def _get_fleet_command(self) -> list[str]:
        cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-self._worker_count :]))
        script = str(Path(__file__).with_name("faulty_solver.py"))
        return ["taskset", "-c", cores, sys.executable, script, str(self._mode_path)]

    def _run_fleets(self) -> None:
        self._mode_path.write_text("")
        generator, now = random.Random(self._seed), time.time()
        for site in self._sites:
            directory = SiteDirectory(self._directory / f"{_REGION}/sites/{site}")
            start, prices = _create_prices(generator)
            series = Series(_REGION, SeriesKind.PRICE, "EUR/MWh", start, 300, prices, _REGION)
            directory.history.append_series([series])
            if not _is_bank(site):
                jobs = [
                    self._create_vehicle(generator, site, f"van-{index}", now, is_short=index < 3)
                    for index in range(self._vehicle_count)
                ]
                text = "".join(f"[[job]]\n{format_toml_fields(each)}" for each in jobs)
                directory.inputs_path.write_text(text)
        self._start_fleet(_REGION)
        posts = [self._post_input] * (_CLIENT_COUNT * self._worker_count)
        self._run_steps(self._inject_fault, self._fail_solver, self._record_jobs, *posts)

    def _create_vehicle(
        self, generator: random.Random, site: int, name: str, now: float, is_short: bool
    ) -> dict[str, object]:
        """A short stay ends within the run, so that its energy is checked."""
        if is_short:
            deadline = generator.uniform(now + 240, max(self._end_time, now + 240))
            release = max(deadline - generator.uniform(200, 900), now)
            energy_kwh = _CHARGER_KW * (deadline - release) / 3600 * generator.uniform(0.2, 0.8)
        else:
            release = now + generator.uniform(-3600, 4 * 3600)
            deadline = release + generator.uniform(8 * 3600, 16 * 3600)
            energy_kwh = generator.uniform(20, 70)
        job = {
            "name": name,
            "energy_kwh": round(energy_kwh, 3),
            "max_power_kw": _CHARGER_KW,
            "release": format_time(release),
            "deadline": format_time(deadline),
        }
        if _has_minimum_powers(site) and generator.random() < 0.4:
            job |= {"min_power_kw": 4.2, "min_run_minutes": generator.choice((0, 1))}
        self._write_note("job", site=site, job=job)
        return job

    def _post_prices(self, generator: random.Random, site: int) -> None:
        start, prices = _create_prices(generator)
        fields = {"unit": "EUR/MWh", "start": format_time(start), "prices": prices.tolist()}
        self._call_site(
            _REGION, site, "prices", {"region": _REGION, "interval_minutes": 5, **fields}
        )

    def _post_input(self, generator: random.Random) -> None:
        """Each worker gets up to one new vehicle or price list a second."""
        time.sleep(generator.uniform(0.2, 1.8) * _CLIENT_COUNT)
        site, now = generator.choice(self._sites), time.time()
        if generator.random() < 0.2:
            cap_kw = self._create_settings(_REGION, site)["power_cap_kw"]
            self._post_limit(_REGION, site, (now + 60) // 300 * 300 + 300, cap_kw / 4)
        if _is_bank(site) or generator.random() < 0.3:
            self._post_prices(generator, site)
        elif now + 240 < self._end_time:
            job = self._create_vehicle(generator, site, f"job-{int(1000 * now)}", now, True)
            self._record_response(site, self._call_site(_REGION, site, "jobs", {"jobs": [job]}))
        self._record_response(site, self._call_site(_REGION, site, "jobs"))

    def _record_jobs(self, generator: random.Random, pause_seconds: float = 0.1) -> None:
        super()._record_jobs(generator, pause_seconds / self._worker_count)

    def _fail_solver(self, generator: random.Random) -> None:
        if not self._stop_event.wait(generator.uniform(60, 240)):
            mode, start_time = generator.choice(("block", "block", "raise")), time.time()
            self._mode_path.write_text(mode)
            self._stop_event.wait(generator.uniform(100, 330))
            self._mode_path.write_text("")
            self._write_note("solver_fault", start=start_time, mode=mode)

    def _inject_fault(self, generator: random.Random) -> None:
        """Faults are rare, because a worker starts its sites SPACING_SECONDS apart."""
        restart_seconds = SPACING_SECONDS * len(self._sites) / self._worker_count
        delay_seconds = generator.uniform(120, 360)
        if self._stop_event.wait(delay_seconds) or time.time() + 120 > self._end_time:
            return
        signal_number = generator.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP))
        start_time = time.time()
        self._signal_fleet(_REGION, signal_number, generator.choice((0.1, 1, 4)), generator)
        fields = {"kind": "fleet", "region": _REGION, "signal": signal_number}
        restart_seconds *= signal_number != signal.SIGSTOP
        self._write_note("fault", start=start_time, restart_seconds=restart_seconds, **fields)
