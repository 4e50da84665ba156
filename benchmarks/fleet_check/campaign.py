"""Runs two fleets with new jobs and prices, while processes fail and lines are curtailed."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from cerise.client import Client, LimitChange, SinkOffer
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.errors import CeriseError

REGIONS = ("north", "central", "south")
# The home region of each fleet, and its site numbers.
DATA_CENTERS_BY_REGION = {"north": range(16), "south": range(100, 116)}
CAP_KW, MOVABLE_KW = 3000, 2000
_LINES = (("north", "central"), ("central", "south"), ("north", "south"))
_TOPOLOGY = f"""
region = [{", ".join(f'{{ name = "{name}" }}' for name in REGIONS)}]
operator = [{", ".join(f'{{ name = "{name}" }}' for name in "abcdefghij")}]
aggregator = [{", ".join(f'{{ region = "{name}" }}' for name in REGIONS)}]
{
    "".join(
        f'''[[line]]
name = "{a}-{b}"
regions = ["{a}", "{b}"]
limit_mw = 20
owner = "b"
'''
        for a, b in _LINES
    )
}
[training]
grace_seconds = 1
collection_timeout_seconds = 15
parameter_set = "insecure-test"
hidden_width = 8
trainer = "regression"
"""
# It follows the setpoints after up to 0.9 s. With a second argument, a tenth of the calls fail.
_EQUIPMENT = """#!/bin/bash
path=${@: -1}; content=$(< "$path"); sleep 0.$((RANDOM % 10))
if [ $# = 2 ] && ((RANDOM % 20 == 0)); then exit 199; fi
echo "$EPOCHREALTIME $content" >> "${path%/*}/applied.log"
if [ $# = 2 ] && ((RANDOM % 20 == 0)); then exit 1; fi
"""


def is_unreliable(site: int) -> bool:
    """Return whether the site's equipment fails at times, and the site loses its state."""
    return site % 8 == 7


def has_sinks(site: int) -> bool:
    return site % 3 == 0


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(int(seconds), UTC).isoformat()


def format_toml_fields(fields: dict[str, object]) -> str:
    """JSON has the syntax of TOML values, except for its separator of keys."""
    separators = ", ", " = "
    return "".join(f"{key} = {json.dumps(fields[key], separators=separators)}\n" for key in fields)


def _run_command(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "cerise", *map(str, arguments)], check=True)


class Campaign:
    _period_seconds = 20

    def __init__(
        self, directory: Path, seed: int, duration_seconds: float, sites_by_region: dict[str, range]
    ) -> None:
        directory.mkdir()
        self._sites_by_region = sites_by_region
        self._directory, self._seed = directory, seed
        self._duration_seconds = duration_seconds
        self._processes: dict[str, subprocess.Popen] = {}
        self._stop_event, self._note_lock = threading.Event(), threading.Lock()
        topology = f"{_TOPOLOGY}period_seconds = {self._period_seconds}\n"
        (directory / "topology.toml").write_text(topology)
        _run_command("init", directory / "cluster", "--topology", directory / "topology.toml")
        self._cluster = LocalCluster(directory / "cluster")
        (directory / "equipment").write_text(_EQUIPMENT)
        for region in sites_by_region:
            self._create_fleet(region)

    def run_faults(self) -> None:
        token = (self._cluster.path / "operators/b/control.token").read_text()
        with self._cluster, Client(self._cluster.path, token) as self._owner:
            self._cluster.start()
            for region in REGIONS:
                self._owner.change_sink("hall", region, SinkOffer(power_kw=8000, price=1))
            try:
                self._end_time = time.time() + self._duration_seconds
                self._run_fleets()
                # The last jobs end, and their sites decide once more.
                time.sleep(30)
                self._write_note("end")
                with ThreadPoolExecutor(32) as executor:
                    list(executor.map(self._record_site_jobs, self._list_sites()))
                options = ["--cluster", self._cluster.path, "--operator", "a", "--timeout", "60s"]
                _run_command(
                    "shift", "export", *options, "--output", self._directory / "shifts.csv"
                )
            finally:
                for process in self._processes.values():
                    process.kill()

    def _run_fleets(self) -> None:
        for region in self._sites_by_region:
            self._start_fleet(region)
        self._run_steps(
            *(self._post_input, self._change_limit, self._inject_fault),
            *(self._record_jobs, self._interrupt_training),
        )

    def _run_steps(self, *steps: Callable[[random.Random], None]) -> None:
        def repeat_step(index: int, step: Callable[[random.Random], None]) -> None:
            generator = random.Random(f"{self._seed} {index}")
            try:
                while time.time() < self._end_time and not self._stop_event.is_set():
                    step(generator)
            finally:
                self._stop_event.set()

        with ThreadPoolExecutor(len(steps)) as executor:
            list(executor.map(repeat_step, range(len(steps)), steps))

    def _write_note(self, note_type: str, **fields: object) -> None:
        with self._note_lock, (self._directory / "notes.jsonl").open("a") as file:
            file.write(json.dumps({"type": note_type, "time": time.time(), **fields}) + "\n")

    def _list_sites(self) -> list[tuple[str, int]]:
        return [(region, site) for region, sites in self._sites_by_region.items() for site in sites]

    def _create_fleet(self, region: str) -> None:
        path, numbers = self._directory / region, self._sites_by_region[region]
        cluster, token_path = ("--cluster", self._cluster.path), path.with_suffix(".token")
        sites = ("--sites", f"{numbers[0]}-{numbers[-1]}")
        options = ("--operator", "a", "--role", "fleet", "--region", region, "--output", token_path)
        _run_command("token", "issue", *cluster, *sites, *options)
        _run_command("fleet", "init", path, *cluster, "--token-file", token_path)
        options = ("--kind", "data_center", "--power-cap", f"{CAP_KW}kW")
        _run_command("fleet", "add", path, *sites, *options)
        for site in numbers:
            command = [
                "bash",
                f"{self._directory}/equipment",
                *["unreliable"] * is_unreliable(site),
            ]
            settings = self._create_settings(region, site)
            self._write_note("site", site=site, region=region, **settings)
            text = format_toml_fields(settings | {"apply_command": command})
            (path / f"sites/{site}/site.toml").write_text(text)

    def _create_settings(self, region: str, site: int) -> dict[str, object]:
        sinks = {other: "hall" for other in REGIONS if other != region and has_sinks(site)}
        powers = {"power_cap_kw": CAP_KW, "movable_kw": MOVABLE_KW}
        minutes = (5, 5, 15, 5, 60)[site % 5]
        return {"kind": "data_center", **powers, "sinks": sinks, "interval_minutes": minutes}

    def _get_fleet_command(self) -> list[str]:
        return [sys.executable, "-m", "cerise"]

    def _start_fleet(self, region: str) -> None:
        path = self._directory / region
        with (
            path.with_suffix(".out").open("a") as output,
            path.with_suffix(".log").open("a") as log,
        ):
            arguments = [*self._get_fleet_command(), "fleet", "run", path]
            self._processes[region] = subprocess.Popen(arguments, stdout=output, stderr=log)

    def _call_site(self, region: str, site: int, name: str, body: object = None) -> dict | None:
        """Return None if the site is not running."""
        path = self._directory / region
        with contextlib.suppress(OSError):
            request = urllib.request.Request(
                f"{(path / 'api.url').read_text().strip()}/v1/sites/{site}/{name}",
                None if body is None else json.dumps(body).encode(),
                {"Authorization": f"Bearer {(path / 'api.token').read_text().strip()}"},
            )
            with urllib.request.urlopen(request, timeout=30) as response:
                return json.load(response)
        return None

    def _post_input(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(0.5, 3))
        (home, site), now = generator.choice(self._list_sites()), time.time()
        for region in REGIONS:
            prices = [generator.uniform(10, 100) + 150 * (region == home) for _ in range(24)]
            fields = {"unit": "EUR/MWh", "start": format_time(now // 300 * 300), "prices": prices}
            body = {"region": region, "interval_minutes": 5, **fields}
            self._call_site(home, site, "prices", body)
        deadline = min(now + generator.uniform(300, 1200), self._end_time)
        if deadline < now + 200:
            return
        power_kw = generator.choice((300, 800, 1500))
        job = {
            "name": f"job-{int(1000 * now)}",
            "max_power_kw": power_kw,
            "energy_kwh": round(power_kw * (deadline - now) / 3600 * generator.uniform(0.2, 0.8)),
            "release": format_time(now),
            "deadline": format_time(deadline),
        }
        if generator.random() < 0.2:
            job["regions"] = generator.choice(([], ["central"]))
        if generator.random() < 0.3:
            job |= {"min_power_kw": 100, "min_run_minutes": generator.choice((0, 1))}
        if generator.random() < 0.05:
            self._post_limit(home, site, (now + 60) // 300 * 300 + 300)
        self._write_note("job", site=site, job=job)
        self._record_response(site, self._call_site(home, site, "jobs", {"jobs": [job]}))

    def _post_limit(self, home: str, site: int, start: float, power_kw: float = 1500) -> None:
        window = {"start": format_time(start), "end": format_time(start + 300)}
        if self._call_site(home, site, "limits", {"limits": [{**window, "import_kw": power_kw}]}):
            fields = {"start": start, "end": start + 300, "power_kw": power_kw}
            self._write_note("site_limit", site=site, **fields)

    def _record_response(self, site: int, response: dict | None) -> None:
        if response is not None:
            jobs = {each["job"]["name"]: each["is_admitted"] for each in response["jobs"]}
            self._write_note("admissions", site=site, jobs=jobs)

    def _record_jobs(self, _generator: random.Random, pause_seconds: float = 0.3) -> None:
        for each in self._list_sites():
            if self._stop_event.wait(pause_seconds):
                return
            self._record_site_jobs(each)

    def _record_site_jobs(self, region_and_site: tuple[str, int]) -> None:
        self._record_response(region_and_site[1], self._call_site(*region_and_site, "jobs"))

    def _change_limit(self, generator: random.Random) -> None:
        """Curtail a line or a sink, wait until that is applied, and raise it again."""
        time.sleep(generator.uniform(2, 15))
        source = generator.choice(list(self._sites_by_region))
        line = "-".join(generator.choice([regions for regions in _LINES if source in regions]))
        sink_region = generator.choice((None, None, *REGIONS))

        def apply_limit(limit_kw: int) -> None:
            limit = LimitChange(limit_kw=limit_kw, curtail=True)
            offer = SinkOffer(power_kw=limit_kw, curtail=True)
            deadline = time.time() + 180
            while time.time() < deadline:
                with contextlib.suppress(CeriseError):
                    if sink_region:
                        result = self._owner.change_sink("hall", sink_region, offer)
                    else:
                        result = self._owner.change_line(line, source, limit)
                    if result.status == "applied":
                        return
                time.sleep(0.05)
            self._write_note("failure", reason=f"a limit of {sink_region or line} stayed pending")

        limit_kw = generator.choice((0, 0, 1000, 3000))
        apply_limit(limit_kw)
        start_time = time.time()
        time.sleep(generator.uniform(1, 10))
        target = {"sink_region": sink_region, "line": line, "source": source}
        self._write_note("limit", start=start_time, limit_kw=limit_kw, **target)
        apply_limit(8000 if sink_region else 20_000)

    def _interrupt_training(self, generator: random.Random) -> None:
        """Stop one of the ten operators for six rounds, so that the sites' models get stale."""
        if not self._stop_event.wait(generator.uniform(100, 300)):
            name = f"operator-{generator.choice('ab')}"
            self._cluster.kill_node(name)
            self._stop_event.wait(6 * self._period_seconds)
            self._cluster.start_node(name, wait=False)

    def _inject_fault(self, generator: random.Random) -> None:
        time.sleep(generator.uniform(2, 12))
        kind = generator.choice(("fleet", "fleet", "gateway", "gateways", "leader", "region"))
        signal_number = generator.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP))
        region = generator.choice(list(self._sites_by_region) if kind == "fleet" else REGIONS)
        seconds, start_time = generator.choice((0.1, 1, 4, 15)), time.time()
        if kind == "fleet":
            signal_number = generator.choice((signal_number, signal_number, signal.SIGTERM))
            self._signal_fleet(region, signal_number, seconds, generator)
        else:
            self._signal_nodes(kind, REGIONS.index(region), signal_number, seconds, generator)
        fields = {"kind": kind, "region": region, "signal": signal_number}
        self._write_note("fault", start=start_time, **fields)

    def _signal_fleet(
        self, region: str, signal_number: int, seconds: float, generator: random.Random
    ) -> None:
        process = self._processes[region]
        if process.poll() is not None:
            self._write_note("failure", reason=f"the fleet {region} exited")
            self._start_fleet(region)
            return
        # The process and its workers. The end of one ends the others.
        children = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        process_id = generator.choice(
            (process.pid, int(generator.choice(children or [process.pid])))
        )
        os.kill(process_id, signal_number)
        time.sleep(seconds)
        if signal_number == signal.SIGSTOP:
            os.kill(process_id, signal.SIGCONT)
            return
        process.wait()
        for path in sorted(self._directory.glob(f"{region}/sites/*/data/state.json")):
            site = int(path.parents[1].name)
            # Without its state, a bank needs a measurement of its energy.
            is_bank = self._create_settings(region, site)["kind"] == "battery_bank"
            if is_unreliable(site) and not is_bank and generator.random() < 0.3:
                path.unlink()
                self._write_note("state_loss", site=site)
        self._start_fleet(region)

    def _signal_nodes(
        self, kind: str, index: int, signal_number: int, seconds: float, generator: random.Random
    ) -> None:
        cluster = self._cluster
        gateways, replicas = (
            [node.name for node in cluster.alliance.list_nodes(role, index)]
            for role in (Role.GATEWAY, Role.REPLICA)
        )
        names = {
            "gateway": [generator.choice(gateways)],
            "gateways": gateways,
            "leader": [cluster.wait_for_leader(index)],
            "region": gateways + replicas,
        }[kind]
        is_pause = signal_number == signal.SIGSTOP
        for name in names:
            cluster.pause_node(name) if is_pause else cluster.kill_node(name)
        time.sleep(seconds)
        for name in names:
            cluster.resume_node(name) if is_pause else cluster.start_node(name, wait=False)
        cluster.wait_until_ready(names)
