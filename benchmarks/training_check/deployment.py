"""A local cluster of aggregators and operators, each of this release or of an earlier one."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.errors import CeriseError
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.schedule import create_schedule

_IMPORT_PROGRAM = """
import pathlib, sys
from cerise.bench.faults import budgets
cluster, budgets._SITE_COUNT = budgets.LocalCluster(pathlib.Path(sys.argv[1])), int(sys.argv[2])
for name in sys.argv[3:]:
    budgets.import_history(cluster, cluster.alliance.get_node(name))
"""


@dataclass(frozen=True)
class Profile:
    """`training` and `privacy` are lines of those tables. `changes` happen at even distances."""

    operator_count: int
    training: str
    privacy: str = ""
    site_count: int = 0
    aggregator_count: int = 5
    changes: tuple[str, ...] = ()


class Deployment(LocalCluster):
    def __init__(self, directory: Path, profile: Profile, old_python: str | None) -> None:
        super().__init__(directory / "cluster", may_fork=False)
        self.profile = profile
        self.directory = directory
        self.operator_fields = {f"o{index}": "" for index in range(profile.operator_count)}
        self.round_offset_days = 0
        self.python_by_name: dict[str, str] = {}
        self.authority_python = old_python or sys.executable
        for name in ("events", "blobs", "copies"):
            (directory / name).mkdir(parents=True)
        os.environ["CERISE_CAPTURE_DIRECTORY"] = str(directory)
        os.environ["PYTHONPATH"] = str(Path(__file__).with_name("startup"))
        self.write_topology(directory / "topology.toml")
        self.run_command("init", str(self.path), "--topology", str(directory / "topology.toml"))
        if old_python:
            self.python_by_name = dict.fromkeys(self.list_names(), old_python)
        self.import_history(*self.list_names(Role.OPERATOR))

    def write_topology(self, path: Path) -> None:
        operators = [
            f'{{ name = "{name}"{fields} }}' for name, fields in self.operator_fields.items()
        ]
        regions = ("north", "south", "north", "south", "north")[: self.profile.aggregator_count]
        aggregators = [f'{{ region = "{region}" }}' for region in regions]
        offset = f"round_offset_days = {self.round_offset_days}" if self.round_offset_days else ""
        path.write_text(
            'region = [{ name = "north" }, { name = "south" }]\n'
            'line = [{ name = "tie", regions = ["north", "south"], limit_mw = 400 }]\n'
            f"operator = [{', '.join(operators)}]\naggregator = [{', '.join(aggregators)}]\n"
            f"[training]\n{self.profile.training}\n{offset}\n[privacy]\n{self.profile.privacy}\n"
        )

    def run_command(self, *arguments: str) -> None:
        subprocess.run([self.authority_python, "-P", "-m", "cerise", *arguments], check=True)

    def apply_topology(self) -> None:
        self.write_topology(self.path / "topology.toml")
        self.run_command("member", "apply", "--cluster", str(self.path))

    def import_history(self, *names: str) -> None:
        if self.profile.site_count:
            python = self.python_by_name.get(names[0], sys.executable)
            arguments = [str(self.path), str(self.profile.site_count), *names]
            subprocess.run([python, "-P", "-c", _IMPORT_PROGRAM, *arguments], check=True)

    def list_names(self, *roles: Role) -> list[str]:
        """Return the nodes of `roles` that take part in rounds, by default all of them."""
        operators = self.alliance.topology.operators
        return [
            node.name
            for node in self.list_nodes(roles or (Role.AGGREGATOR, Role.OPERATOR))
            if node.role is Role.AGGREGATOR or operators[node.index].is_trainer
        ]

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            self.start_node(name, wait=False)

    def _spawn_node(self, name: str) -> None:
        with mock.patch.object(sys, "executable", self.python_by_name.get(name, sys.executable)):
            super()._spawn_node(name)

    def get_clock_round(self) -> int:
        return create_schedule(self.alliance).get_round_number(time.time())

    def wait_for_round_start(self, lead_seconds: float) -> None:
        """Sleep until `lead_seconds` before the next round that is at least that far ahead."""
        schedule = create_schedule(self.alliance)
        next_round = schedule.get_round_number(time.time() + lead_seconds) + 1
        time.sleep(max(0, schedule.get_start_seconds(next_round) - lead_seconds - time.time()))

    def wait_for_model(self, min_round: int, timeout_seconds: float) -> bool:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with contextlib.suppress(CeriseError):
                report = call_aggregators(self.path, lambda client: client.list_rounds(1))
                if (report.latest_model_round or -1) >= min_round:
                    return True
            time.sleep(0.5)
        return False

    def copy_disk(self, name: str, label: str) -> Path:
        """The node must be paused or stopped."""
        path = self.directory / "copies" / f"{name}.{label}"
        shutil.rmtree(path, ignore_errors=True)
        return shutil.copytree(self.get_node_directory(name).data_directory, path)

    def replace_disk(self, name: str, copy_path: Path | None) -> None:
        data_directory = self.get_node_directory(name).data_directory
        shutil.rmtree(data_directory)
        if copy_path is not None:
            shutil.copytree(copy_path, data_directory)
        elif name.startswith("operator"):
            self.import_history(name)

    def write_note(self, note_type: str, **fields: object) -> None:
        note = {"type": note_type, "time": time.monotonic(), **fields}
        with (self.directory / "notes.jsonl").open("a") as file:
            print(json.dumps(note), file=file)

    def record_budgets(self) -> None:
        """Note each operator's spent budget."""
        for name in self.list_names(Role.OPERATOR):
            page = self.fetch_admin_page(name, "/metrics") or b""
            if match := re.search(rb"^cerise_privacy_epsilon_spent ([\d.e+-]+)$", page, re.M):
                self.write_note("budget", node=name, epsilon=float(match[1]))
