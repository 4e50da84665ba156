"""An alliance that is set up and operated only with the commands of the manual.

The authority and each region have a machine and a directory of their own.
"""

import asyncio
import json
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import product
from pathlib import Path
from typing import Any

from benchmarks.region_loss.network import Network
from cerise.config.alliance import Alliance, load_alliance

LIMIT_KW = 400_000
OPERATORS = ("oak", "ash")
LINES = {
    2: ("north-central",),
    3: ("north-central", "central-south"),
    4: ("north-central", "central-south", "central-east", "north-east"),
}


class CampaignError(Exception):
    """A command failed, or the alliance did not recover."""


async def wait_until(
    condition: Callable[[], Awaitable[Any]], description: str, timeout_seconds: float = 90
) -> Any:
    deadline = time.monotonic() + timeout_seconds
    while not (result := await condition()):
        if time.monotonic() > deadline:
            raise CampaignError(f"no {description} after {timeout_seconds:g} s")
        await asyncio.sleep(0.2)
    return result


@dataclass
class Machine:
    region: str
    number: int
    path: Path
    prefix: tuple[str, ...]
    processes: dict[str, subprocess.Popen[bytes]] = field(default_factory=dict)

    @property
    def host(self) -> str:
        return f"10.9.{self.number}.2"

    @property
    def replicas(self) -> list[str]:
        return [f"{self.region}-replica-{index}" for index in range(3)]

    @property
    def nodes(self) -> list[str]:
        return [*self.replicas, f"{self.region}-gateway-0"]

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def kill_nodes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal.SIGKILL)
        for process in processes:
            process.communicate()

    def wipe_disks(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.path / name / "data", ignore_errors=True)


class Deployment:
    """`python` is the interpreter whose release runs the next command or node."""

    def __init__(self, path: Path, network: Network, region_count: int) -> None:
        self.path, self.network, self.python = path, network, sys.executable
        self.lines = LINES[region_count]
        self.all_machines: list[Machine] = []
        self.authority = self._add_machine("authority")
        regions = dict.fromkeys(name for line in self.lines for name in line.split("-"))
        self.machines = {region: self._add_machine(region) for region in regions}

    @property
    def alliance(self) -> Alliance:
        return load_alliance(self.authority.path)

    def _add_machine(self, region: str) -> Machine:
        number = len(self.all_machines) + 1
        prefix = self.network.add_machine(number)
        self.all_machines.append(Machine(region, number, self.path / f"{region}-{number}", prefix))
        return self.all_machines[-1]

    async def run_command(self, machine: Machine, *arguments: object) -> dict[str, Any]:
        """Return the JSON result, which has `exit_code` on a failure. Cancellation kills it."""
        command = [*machine.prefix, self.python, "-P", "-m", "cerise", *map(str, arguments)]
        with (self.path / "commands.log").open("a") as log:
            print(time.time(), *arguments, file=log, flush=True)
            process = await asyncio.create_subprocess_exec(
                *command, "--format", "json", stdout=subprocess.PIPE, stderr=log
            )
            try:
                output = (await process.communicate())[0]
            finally:
                with suppress(ProcessLookupError):
                    process.kill()
        return json.loads(output or '{"exit_code": -1, "error": "see commands.log"}')

    async def check_command(self, machine: Machine, *arguments: object) -> dict[str, Any]:
        result = await self.run_command(machine, *arguments)
        if "exit_code" in result:
            raise CampaignError(f"cerise {' '.join(map(str, arguments))}: {result}")
        return result

    async def run_authority(self, *arguments: object) -> dict[str, Any]:
        options = "--cluster", self.authority.path
        return await self.check_command(self.authority, *arguments, *options)

    def _write_topology(self, path: Path) -> None:
        text = "".join(f'[[operator]]\nname = "{name}"\n' for name in OPERATORS)
        for region, machine in self.machines.items():
            hosts = [f"{machine.host}:{7400 + 4 * index}" for index in range(4)]
            text += f'[[region]]\nname = "{region}"\nreplica_hosts = {json.dumps(hosts[:3])}\n'
            text += f"gateway_hosts = {json.dumps(hosts[3:])}\n"
        for line in self.lines:
            text += f'[[line]]\nname = "{line}"\nregions = {json.dumps(line.split("-"))}\n'
            text += f'limit_mw = {LIMIT_KW // 1000}\nowner = "{OPERATORS[0]}"\n'
        # The default timers need a core for each few replicas.
        text += "[raft]\nheartbeat_ms = 30\nelection_timeout_ms = 150\n"
        path.write_text(text + "[training]\nenabled = false\n")

    async def set_up(self) -> None:
        self._write_topology(topology_path := self.path / "topology.toml")
        arguments = "init", self.authority.path, "--topology", topology_path
        await self.check_command(self.authority, *arguments)
        await self._enroll_machines(list(self.machines.values()))
        for region in self.machines:
            await self.wait_until_serving(region)

    async def replace_machine(self, region: str) -> Machine:
        """Move `region` to a new address and new keys. Return its previous machine."""
        previous = self.machines[region]
        self.machines[region] = self._add_machine(region)
        self._write_topology(self.authority.path / "topology.toml")
        await self.run_authority("member", "apply")
        await self._enroll_machines([self.machines[region]], "--replace")
        return previous

    async def _enroll_machines(self, machines: list[Machine], *options: str) -> None:
        async def run_on_each(command: str, get_options: Callable[[Machine], list[str]]) -> None:
            manifest = "--manifest", self.authority.path / "alliance.json"
            await asyncio.gather(
                *(
                    self.check_command(x, "member", command, x.path, *manifest, *get_options(x))
                    for x in machines
                )
            )

        await run_on_each("request", lambda machine: ["--host", machine.host])
        requests = [path for each in machines for path in each.path.glob("*.request.json")]
        await self.run_authority("member", "approve", *options, *requests)
        await run_on_each("install", lambda _: [])
        for machine in machines:
            self.start_nodes(machine)

    def start_nodes(self, machine: Machine) -> None:
        """Start the nodes that were killed, or never ran."""
        for name in set(machine.nodes) - machine.processes.keys():
            arguments = "-P", "-m", "cerise", "node", "run", machine.path / name, "--stop-on-eof"
            with (self.path / f"{name}.{machine.number}.log").open("a") as log:
                machine.processes[name] = subprocess.Popen(
                    [*machine.prefix, self.python, *arguments],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                )

    def list_exited_nodes(self) -> list[str]:
        processes = [item for each in self.machines.values() for item in each.processes.items()]
        return [name for name, process in processes if process.poll() is not None]

    async def fetch_statuses(self, region: str) -> dict[str, dict[str, Any]]:
        """Return the /status of each node, or an empty one."""
        machine = self.machines[region]

        async def fetch_status(port: int) -> dict[str, Any]:
            process = await asyncio.create_subprocess_exec(
                *machine.prefix,
                *("curl", "--silent", "--max-time", "1", f"http://127.0.0.1:{port}/status"),
                stdout=subprocess.PIPE,
            )
            return json.loads((await process.communicate())[0] or "{}")

        statuses = await asyncio.gather(*map(fetch_status, range(7403, 7419, 4)))
        return dict(zip(machine.nodes, statuses, strict=True))

    async def fetch_leader_status(self, region: str) -> dict[str, Any]:
        statuses = await self.fetch_statuses(region)
        return next((status for status in statuses.values() if status.get("leader")), {})

    async def wait_until_serving(self, region: str) -> None:
        async def is_serving() -> bool:
            if names := self.list_exited_nodes():
                raise CampaignError(f"{names} exited")
            statuses = (await self.fetch_statuses(region)).values()
            return all(each.get("ready") and not each.get("rejection_cause") for each in statuses)

        await wait_until(is_serving, f"service in {region}")

    def cut_links(self, machine: Machine, others: Iterable[Machine]) -> None:
        self._block_pairs({machine.number}, {each.number for each in others})

    def isolate_machines(self, machines: Iterable[Machine]) -> None:
        """Cut `machines` off from all others, also from those that are added later."""
        numbers = {each.number for each in machines}
        self._block_pairs(numbers, set(range(1, 255)) - numbers)

    def _block_pairs(self, first: set[int], second: set[int]) -> None:
        self.network.conditions.blocked_pairs |= {*product(first, second), *product(second, first)}
        self.network.apply_conditions()

    def heal_links(self) -> None:
        self.network.conditions.blocked_pairs.clear()
        self.set_delay(0.005)

    def set_delay(self, delay_seconds: float) -> None:
        self.network.conditions.delay_seconds = delay_seconds
        self.network.apply_conditions()

    def kill_all_nodes(self) -> None:
        for machine in self.all_machines:
            machine.kill_nodes(machine.nodes)
