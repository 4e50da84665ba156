"""The kinds of fault, and how a seed chooses each one's target and strength."""

import itertools
import random
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass, replace

from cerise.bench.faults.actions import FaultActions
from cerise.bench.faults.hooks import Switch
from cerise.bench.faults.membership import GROWTH_KILLS, MOVE_KILLS, list_future_replicas
from cerise.bench.faults.promotion import PROMOTION_KILLS, list_lost_nodes
from cerise.bench.faults.region_loss import RecoverySource
from cerise.bench.load.record import PROMOTION_KINDS, REGION_LOSS_KINDS
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node, Role

FAULT_KINDS = (
    "kill",
    "pause",
    "restart",
    "isolate-node",
    "partial-partition",
    "one-way-partition",
    "isolate-region",
    "cut-regions",
    "one-way-regions",
    "slow-disk",
    "full-disk",
    "corrupt-disk",
    "old-disk",
    "wipe-disk",
    "clock-jump",
    "retry-storm",
    "kill-gateway",
    "pause-gateway",
    "kill-region",
    "kill-operators",
    "kill-all",
    "pause-machine",
    "clock-jump-majority",
    "mass-curtailment",
    "cold-cache",
    "second-restart",
    "faulty-operator",
    "corrupt-page",
    "disk-and-pause",
)
# These run only on request, because each takes up to a minute.
GROWTH_KINDS = ("grow-region", "grow-and-kill")
_MEMBERSHIP_KINDS = ("move-replica", "move-and-kill", *GROWTH_KINDS)
OPTIONAL_KINDS = ("long-outage", *REGION_LOSS_KINDS, *_MEMBERSHIP_KINDS)
# These start in a healthy cluster, and no other fault starts meanwhile.
EXCLUSIVE_KINDS = ("second-restart", "disk-and-pause", *REGION_LOSS_KINDS, *_MEMBERSHIP_KINDS)
DISK_LOSS_KINDS = ("corrupt-disk", "corrupt-page", "old-disk", "wipe-disk")
_GROUP_KINDS = ("pause-machine", "clock-jump-majority", "cold-cache", "corrupt-page")


@dataclass(frozen=True)
class PlannedFault:
    """`action` may start once no other fault holds one of `claims`: node names and budgets."""

    nodes: list[Node]
    action: AbstractContextManager[None]
    claims: frozenset[str] = frozenset()
    target: str = ""


def iterate_kinds(kinds: tuple[str, ...], generator: random.Random) -> Iterator[str]:
    """Yield shuffled passes over `kinds`, so that a short run has each of them."""
    while True:
        yield from generator.sample(kinds, len(kinds))


class FaultCatalog:
    def __init__(self, cluster: LocalCluster, actions: FaultActions) -> None:
        self._cluster = cluster
        self._alliance = cluster.alliance
        self._actions = actions
        self._recovery_sources = itertools.cycle(RecoverySource)
        self._move_kills = itertools.cycle(MOVE_KILLS)
        self._promotion_kills = itertools.cycle(PROMOTION_KILLS)

    def plan_fault(self, kind: str, generator: random.Random) -> PlannedFault:
        """Choose the target of a fault of `kind`. Leaders are those of this moment."""
        self._alliance = self._cluster.alliance
        if kind in GROWTH_KINDS and (new_nodes := list_future_replicas(self._alliance)[:2]):
            group = self._alliance.list_nodes(Role.REPLICA, new_nodes[0].region_index)
            kill = generator.choice(GROWTH_KILLS) if kind == "grow-and-kill" else None
            target = self._alliance.topology.regions[group[0].region_index].name
            action = self._actions.membership.grow_region(group, kill)
            claims = _get_names(group + new_nodes)
            return PlannedFault(group, action, claims, f"{target}: {kill}" if kill else target)
        if kind in PROMOTION_KINDS:
            return self._plan_promotion(kind, generator)
        if kind == "retry-storm":
            nodes = self._alliance.list_nodes(Role.GATEWAY)
            return PlannedFault(nodes, self._actions.repeat_requests(), frozenset([kind]), "sites")
        if kind == "mass-curtailment":
            action = self._actions.curtail_all_lines(generator)
            return PlannedFault([], action, frozenset([kind]), "lines")
        if kind == "long-outage":
            outage = generator.choice(("kill-region", "isolate-region", "pause", "kill-all"))
            fault = self.plan_fault(outage, generator)
            target = f"{outage} {fault.target or fault.nodes[0].name}"
            return replace(fault, claims=fault.claims | {kind}, target=target)
        if kind in (*_GROUP_KINDS, *EXCLUSIVE_KINDS):
            return self._plan_group_fault(kind, generator)
        if kind in ("isolate-region", "cut-regions", "one-way-regions", "kill-region"):
            return self._plan_region_fault(kind, generator)
        if kind in (
            "kill-gateway",
            "pause-gateway",
            "kill-operators",
            "kill-all",
            "faulty-operator",
        ):
            return self._plan_role_fault(kind, generator)
        return self._plan_member_fault(kind, generator)

    def _plan_promotion(self, kind: str, generator: random.Random) -> PlannedFault:
        """Without a standby in the topology, a region is recovered from another source."""
        alliance = self._alliance
        replicas = alliance.list_nodes(Role.REPLICA, includes_standby=True)
        if not (standbys := [node for node in replicas if node.is_standby]):
            return self._plan_group_fault("destroy-region", generator)
        standby = generator.choice(standbys)
        kill = next(self._promotion_kills) if kind == "promote-and-kill" else None
        action = self._actions.promote_standby(standby, kill)
        target = f"{standby.name}: {kill}" if kill else standby.name
        nodes = list_lost_nodes(self._cluster, standby)
        return PlannedFault(nodes, action, _get_names(list(alliance.nodes)), target)

    def _plan_region_fault(self, kind: str, generator: random.Random) -> PlannedFault:
        regions = self._alliance.topology.regions
        indexes = generator.sample(range(len(regions)), 2)
        first, second = (
            [node for node in self._alliance.nodes if node.region_index == index]
            for index in indexes
        )
        name = regions[indexes[0]].name
        if kind == "kill-region":
            return PlannedFault(first, self._actions.kill_nodes(first), _get_names(first), name)
        if kind == "isolate-region":
            others = [node for node in self._alliance.nodes if node not in first]
            return PlannedFault(first, self._actions.block_links(first, others), target=name)
        action = self._actions.block_links(first, second, is_one_way=kind == "one-way-regions")
        return PlannedFault(first + second, action, target=f"{name} to {regions[indexes[1]].name}")

    def _plan_role_fault(self, kind: str, generator: random.Random) -> PlannedFault:
        if kind == "kill-all":
            nodes = list(self._alliance.nodes)
            return PlannedFault(nodes, self._actions.kill_and_audit(), _get_names(nodes), "all")
        operators = self._alliance.list_nodes(Role.OPERATOR)
        if kind == "faulty-operator":
            nodes = generator.sample(operators, min(len(operators), 1))
            action = self._actions.set_switch(nodes, Switch.IS_UPLOAD_CORRUPT, 1)
            return PlannedFault(nodes, action, frozenset([kind]))
        if kind == "kill-operators":
            nodes = generator.sample(operators, min(len(operators), generator.randint(1, 5)))
        else:
            nodes = [generator.choice(self._alliance.list_nodes(Role.GATEWAY))]
        inject = self._actions.pause_nodes if kind == "pause-gateway" else self._actions.kill_nodes
        return PlannedFault(nodes, inject(nodes), _get_names(nodes))

    def _plan_group_fault(self, kind: str, generator: random.Random) -> PlannedFault:
        actions, group = self._actions, self._choose_group(Role.REPLICA, generator)
        gateway = generator.choice(self._alliance.list_nodes(Role.GATEWAY, group[0].region_index))
        if kind == "pause-machine":
            nodes = [group[0], gateway]
            return PlannedFault(nodes, actions.pause_nodes(nodes), _get_names(nodes))
        if kind == "destroy-region":
            source = next(self._recovery_sources)
            target = f"{group[0].name}: {source}"
            action = actions.destroy_region(group, source)
            return PlannedFault(group, action, _get_names(group), target)
        if kind in _MEMBERSHIP_KINDS:
            kill = next(self._move_kills) if kind.endswith("kill") else None
            target = f"{group[0].name}: {kill}" if kill else group[0].name
            return PlannedFault(
                group, actions.membership.move_replica(group, kill), _get_names(group), target
            )
        if kind == "clock-jump-majority":
            nodes = [*group[generator.randint(0, 1) :], gateway]
            action = actions.set_switch(nodes, Switch.CLOCK_OFFSET_SECONDS, _draw_offset(generator))
            return PlannedFault(nodes, action, _get_names([*group, gateway]))
        action = {
            "cold-cache": actions.evict_page_cache(group, generator.randint(0, 1)),
            "corrupt-page": actions.corrupt_pages(group[: generator.randint(1, 2)], generator),
            "disk-and-pause": actions.pause_beside_faulty_disks(
                group, generator.choice((Switch.IS_DISK_HUNG, Switch.IS_DISK_FULL))
            ),
            "second-restart": actions.restart_second(group, is_graceful=generator.random() < 0.5),
            "forced-recovery": actions.recover_from_old_disk(group),
        }[kind]
        return PlannedFault(group, action, _get_names(group))

    def _choose_group(self, role: Role, generator: random.Random) -> list[Node]:
        """Return the members of a Raft group or the operators. The first is usually the leader."""
        region = generator.randrange(len(self._alliance.topology.regions))
        group = self._alliance.list_nodes(role, region if role is Role.REPLICA else None)
        generator.shuffle(group)
        if generator.random() < 0.7 and role is not Role.OPERATOR:
            leaders = {each.name for each in self._cluster.get_status([role]) if each.leader}
            group.sort(key=lambda node: node.name not in leaders)
        return group

    def _plan_member_fault(self, kind: str, generator: random.Random) -> PlannedFault:
        actions = self._actions
        roles = [Role.REPLICA] * 6
        if self._alliance.topology.training.enabled:
            roles += [Role.AGGREGATOR] * 2 + [Role.OPERATOR] * (kind != "corrupt-disk")
        group = self._choose_group(generator.choice(roles), generator)
        node = group[0]
        others = [each for each in self._alliance.nodes if each != node]
        if kind == "isolate-node":
            return PlannedFault([node], actions.block_links([node], others))
        if kind == "partial-partition":
            peers = group[1 : generator.randint(2, len(group) - 1)]
            return PlannedFault([node, *peers], actions.block_links([node], peers))
        if kind == "one-way-partition":
            senders, receivers = generator.sample([[node], others], 2)
            return PlannedFault([node], actions.block_links(senders, receivers, is_one_way=True))
        if kind in ("kill", "pause", "slow-disk", "full-disk"):
            # These lose no data, so they may take a majority.
            nodes = group[: generator.choice((1, 1, 1, 2, 3))]
        else:
            nodes = [node]
        clock_offset = _draw_offset(generator)
        write_delay = generator.choice((0.02, 0.2, 2))
        create_actions: dict[str, Callable[[], AbstractContextManager[None]]] = {
            "kill": lambda: actions.kill_nodes(nodes),
            "pause": lambda: actions.pause_nodes(nodes),
            "restart": lambda: actions.stop_node(node),
            "slow-disk": lambda: actions.set_switch(nodes, Switch.WRITE_DELAY_SECONDS, write_delay),
            "full-disk": lambda: actions.set_switch(nodes, Switch.IS_DISK_FULL, 1),
            "clock-jump": lambda: actions.set_switch(
                nodes, Switch.CLOCK_OFFSET_SECONDS, clock_offset
            ),
            "corrupt-disk": lambda: actions.corrupt_disk(node, generator),
            "old-disk": lambda: actions.restore_old_disk(node),
            "wipe-disk": lambda: actions.wipe_disk(node),
        }
        claims = _get_names(nodes)
        if kind in (*DISK_LOSS_KINDS, "clock-jump"):
            # The promises assume that a majority of each group's disks and clocks is right.
            budget = "clock" if kind == "clock-jump" else "disk"
            claims |= {f"{budget} of the group of {min(_get_names(group))}"}
        return PlannedFault(nodes, create_actions[kind](), claims)


def _draw_offset(generator: random.Random) -> int:
    """Return a clock step in seconds. The largest exceeds the default retention."""
    return generator.choice((-1, 1)) * generator.choice((2, 90, 3600, 3 * 86_400, 10 * 86_400))


def _get_names(nodes: list[Node]) -> frozenset[str]:
    return frozenset(node.name for node in nodes)
