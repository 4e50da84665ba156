"""Changes a region's replicas under load as docs/operations.md says, and kills a process."""

import json
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from cerise.bench.faults.session import RECOVERY_TIMEOUT_SECONDS
from cerise.bench.load.record import Observations
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.placement import place_nodes
from cerise.config.alliance import MANIFEST_FILE_NAME, Alliance, GrowthPhase, Node, Role
from cerise.config.layout import ClusterDirectory
from cerise.errors import UnavailableError

_POLL_SECONDS = 0.002
_COMMAND = (sys.executable, "-P", "-m", "cerise", "member")


class Kill(NamedTuple):
    """SIGKILL of `victim` as soon as the change has reached `step`. It is restarted at once."""

    step: str
    victim: str

    def __str__(self) -> str:
        return f"{self.victim} once {self.step}"


MOVE_KILLS = [
    Kill(step, victim)
    for victim in ("leader", "new", "old", "command", "follower")
    for step in ("retired", "handed over", "started")
    # The command begins after that step.
    if (step, victim) != ("started", "command")
]


GROWTH_KILLS = [
    Kill(step, victim)
    for victim in ("leader", "new", "command", "follower")
    for step in ("started", GrowthPhase.JOINT, "admitted")
    if (step, victim) != ("started", "command")
]
_GROWN_REPLICA_COUNT = 5


def list_future_replicas(alliance: Alliance) -> list[Node]:
    """Return the replicas that the regions lack to five. Their ports are not the final ones."""
    regions = (replace(x, replica_count=_GROWN_REPLICA_COUNT) for x in alliance.topology.regions)
    nodes = place_nodes(replace(alliance.topology, regions=tuple(regions)), alliance.nodes)
    return [node for node in nodes if node not in alliance.nodes]


class MembershipChanges:
    """Appends to `observations.recovery_failures`."""

    def __init__(
        self, cluster: LocalCluster, network: WideAreaNetwork, observations: Observations
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._observations = observations
        # A node ends with the object that has started it.
        self._machines: list[LocalCluster] = []

    @contextmanager
    def move_replica(self, group: list[Node], kill: Kill | None) -> Iterator[None]:
        """Move `group[0]` to other ports and another directory when the block ends."""
        cluster, name = self._cluster, group[0].name
        old_directory = cluster.get_node_directory(name)
        path = Path(tempfile.mkdtemp(prefix="machine-", dir=cluster.path), name)
        manifest = ("--manifest", cluster.path / MANIFEST_FILE_NAME)
        _run_command("request", path, "--node", name, *manifest)
        _run_command("approve", "--cluster", cluster.path, "--move", path / f"{name}.request.json")
        _run_command("install", path, *manifest)
        self._machines.append(machine := LocalCluster(path))
        machine.set_address_overrides(name, old_directory.load_settings().address_overrides)
        yield
        machine.start_node(name, wait=False)

        def get_step() -> str:
            alliance = cluster.alliance
            if (move := alliance.find_move(name)) is None:
                self._network.update_port(alliance.get_node(name))
                return "handed over"
            if move.is_retired:
                return "retired"
            return "started" if machine.get_node_status(name).get("has_leader") else "approved"

        victims = {"old": (cluster, name), "new": (machine, name)}
        self._supervise_command(["move", name], get_step, "handed over", group[1:], victims, kill)
        cluster.stop_node(name)
        # Deleting it would stall the file system, which all nodes share here.
        old_directory.path.rename(path.with_name("predecessor"))
        old_directory.path.symlink_to(path)

    @contextmanager
    def grow_region(self, group: list[Node], kill: Kill | None) -> Iterator[None]:
        """Add two replicas to `group`, which start when the block ends."""
        cluster, region_index = self._cluster, group[0].region_index
        path = ClusterDirectory(cluster.path).topology_path
        document = tomllib.loads(path.read_text())
        document["region"][region_index]["replica_count"] = _GROWN_REPLICA_COUNT
        path.write_text("".join(f"{x} = {_format_toml(value)}\n" for x, value in document.items()))
        _run_command("apply", "--cluster", cluster.path)
        new_nodes = cluster.alliance.list_nodes(Role.REPLICA, region_index)[len(group) :]
        yield
        for node in new_nodes:
            self._network.connect_node(node)
            cluster.start_node(node.name, wait=False)

        def get_step() -> str:
            growth, status = (
                cluster.alliance.find_growth(region_index),
                cluster.get_node_status(new_nodes[0].name),
            )
            if growth is not None and growth.phase is not GrowthPhase.LEARNING:
                is_admitted = (
                    growth.phase is GrowthPhase.JOINT
                    and status.get("member_count") == _GROWN_REPLICA_COUNT
                )
                return "admitted" if is_admitted else growth.phase
            return "started" if status.get("has_leader") else "approved"

        victims = {"new": (cluster, new_nodes[1].name)}
        self._supervise_command(["apply"], get_step, GrowthPhase.FINISHED, group, victims, kill)

    def _supervise_command(
        self,
        arguments: list[str],
        get_step: Callable[[], str],
        last_step: str,
        others: list[Node],
        victims: dict[str, tuple[LocalCluster, str]],
        kill: Kill | None,
    ) -> None:
        """Run `cerise member` until it succeeds, and perform `kill` on the way."""
        cluster, failures = self._cluster, self._observations.recovery_failures
        options = ["--cluster", str(cluster.path), "--wait", f"{RECOVERY_TIMEOUT_SECONDS:g}s"]
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        step, process = "", None
        while time.monotonic() < deadline:
            has_exited = process is not None and process.poll() is not None
            step = step if step == last_step else get_step()
            if kill is not None and kill.step == step:
                if kill.victim != "command":
                    owner, name = victims.get(kill.victim) or self._find_replica(
                        others, kill.victim
                    )
                    owner.kill_node(name)
                    # The old machine does not return once its key is revoked.
                    if kill.victim != "old" or get_step() != last_step:
                        owner.start_node(name, wait=False)
                elif process is not None:
                    process.kill()
                    process.wait()
                    process, has_exited = None, False
                kill = None
            if process is None and step != "approved":
                command = [*_COMMAND, *arguments, *options]
                process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            if has_exited:
                break
            time.sleep(_POLL_SECONDS)
        if process is None or process.wait() != 0 or step != last_step:
            failures.append(f"`cerise member {' '.join(arguments)}` stopped at step={step!r}")
        if kill is not None:
            failures.append(f"the kill of the {kill} came too late")

    def _find_replica(self, nodes: list[Node], role: str) -> tuple[LocalCluster, str]:
        """Return the one of `nodes` that has `role`, or else the first."""
        cluster = self._cluster
        names = [
            node.name
            for node in nodes
            if bool(cluster.get_node_status(node.name).get("leader")) == (role == "leader")
        ]
        return cluster, (names or [nodes[0].name])[0]


def _format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {_format_toml(x)}" for key, x in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_toml, value)) + "]"
    return json.dumps(value)


def _run_command(*arguments: object) -> None:
    process = subprocess.run([*_COMMAND, *map(str, arguments)], capture_output=True, text=True)
    if process.returncode != 0:
        raise UnavailableError(f"`cerise member {arguments[0]}` failed: {process.stderr[-3000:]}")
