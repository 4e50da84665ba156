"""Loses every machine of a region under load, promotes its standby, and kills a process."""

import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from cerise.bench.faults.membership import Kill
from cerise.bench.faults.region_loss import CommandResult, RegionLoss, read_command_result
from cerise.bench.faults.session import RECOVERY_TIMEOUT_SECONDS
from cerise.bench.load.record import Observations
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node, Role

_POLL_SECONDS = 0.002
_SOLE_SERVICE_SECONDS = 2.0

PROMOTION_KILLS = [
    Kill(step, victim)
    for step, victims in (
        ("signed", ("standby", "command", "gateway", "peer")),
        ("promoted", ("standby", "command", "gateway", "peer")),
        ("serving", ("standby", "gateway", "peer")),
        ("catching up", ("standby", "replica", "peer")),
        ("handed back", ("standby", "leader")),
    )
    for victim in victims
]


def list_lost_nodes(cluster: LocalCluster, standby: Node) -> list[Node]:
    """Return the replicas, and then the gateways, that stand in the region of `standby`."""
    alliance, region = cluster.alliance, standby.region_index
    return alliance.list_nodes(Role.REPLICA, region) + alliance.list_nodes(Role.GATEWAY, region)


class Promotion:
    """One fault. Appends to `observations.recovery_failures`."""

    def __init__(
        self,
        cluster: LocalCluster,
        observations: Observations,
        region_loss: RegionLoss,
        standby: Node,
        kill: Kill | None,
    ) -> None:
        self._cluster, self._observations, self._region_loss = cluster, observations, region_loss
        self._standby, self._region, self._kill = standby, standby.region_index, kill
        self._replicas = cluster.alliance.list_nodes(Role.REPLICA, self._region)
        self._process: subprocess.Popen[bytes] | None = None

    @contextmanager
    def lose_region(self) -> Iterator[None]:
        """Lose the machines when the block ends. They return, empty, once the standby serves."""
        yield
        cluster = self._cluster
        names = [node.name for node in list_lost_nodes(cluster, self._standby)]
        self._region_loss.record_export(self._region)
        cluster.kill_node(*names)
        # The command would start the replicas whose directories it finds.
        paths = [cluster.get_node_directory(name).path for name in names]
        for path in paths:
            path.rename(path.with_suffix(".lost"))
        self._recover_region()
        time.sleep(_SOLE_SERVICE_SECONDS)
        if self._perform_kill("serving") == "standby":
            self._recover_region()
        for name, path in zip(names, paths, strict=True):
            path.with_suffix(".lost").rename(path)
            shutil.rmtree(cluster.get_node_directory(name).data_directory)
            cluster.start_node(name, wait=False)
        self._wait_for_step("catching up", lambda: self._has_replica_status("applied_index"))
        # The standby may have handed the log back meanwhile, and then the command does nothing.
        if self._perform_kill("catching up") == "standby":
            self._recover_region()
        self._wait_for_step("handed back", lambda: self._has_replica_status("leader"))
        self._perform_kill("handed back")
        if self._kill is not None:
            self._observations.recovery_failures.append(f"the kill of the {self._kill} was missed")

    def _recover_region(self) -> None:
        result = self._region_loss.recover_region(self._region, self._run_command)
        if result.source_node != self._standby.name and result.step == "recover":
            failure = f"the recovery beside {self._standby.name} started from {result.source_node}"
            self._observations.recovery_failures.append(failure)

    def _run_command(self) -> CommandResult:
        """Repeat the command if a kill has ended it, or the promotion."""
        cluster, epoch = self._cluster, self._cluster.alliance.get_region_epoch(self._region)
        process = self._process = self._region_loss.start_command(self._region)
        has_reached = {
            "signed": lambda: cluster.alliance.get_region_epoch(self._region) > epoch,
            "promoted": lambda: cluster.get_node_status(self._standby.name).get("epoch", 0) > epoch,
        }
        victim = None
        if self._kill is not None and (step := self._kill.step) in has_reached:
            self._wait_for_step(step, has_reached[step])
            victim = self._perform_kill(step)
        result = read_command_result(process)
        return self._run_command() if victim in ("standby", "command") else result

    def _has_replica_status(self, field: str) -> bool:
        return any(self._cluster.get_node_status(node.name).get(field) for node in self._replicas)

    def _wait_for_step(self, step: str, has_reached: Callable[[], object]) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while not has_reached():
            if time.monotonic() > deadline:
                self._observations.recovery_failures.append(f"a promotion stopped before {step=}")
                return
            time.sleep(_POLL_SECONDS)

    def _perform_kill(self, step: str) -> str | None:
        """If the kill is due at `step`, perform it, restart its node, and return its victim."""
        if self._kill is None or self._kill.step != step:
            return None
        victim, self._kill, cluster = self._kill.victim, None, self._cluster
        if victim == "command" and self._process is not None:
            self._process.kill()
            return victim
        alliance = cluster.alliance
        gateways = alliance.list_nodes(Role.GATEWAY, self._region, includes_standby=True)
        get_name: dict[str, Callable[[], str]] = {
            "standby": lambda: self._standby.name,
            "gateway": lambda: gateways[-1].name,
            "replica": lambda: self._replicas[0].name,
            "leader": lambda: cluster.wait_for_leader(self._region),
            "peer": lambda: cluster.wait_for_leader(alliance.get_location(self._standby)),
        }
        name = get_name[victim]()
        cluster.kill_node(name)
        cluster.start_node(name, wait=False)
        return victim
