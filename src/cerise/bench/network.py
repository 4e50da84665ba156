"""A simulated wide-area network for a local cluster: delay and partitions between regions."""

from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

import msgspec

from cerise.bench.proxy import ProxyPlan, ProxyRoute, RegionPair
from cerise.bench.workers import WorkerProcess
from cerise.config.alliance import LOOPBACK_HOST, Role, load_alliance
from cerise.config.layout import ClusterDirectory


class WideAreaNetwork:
    """Routes all traffic between nodes of different regions through delay proxies.

    Enter the context before the cluster starts: it rewrites each node's `address_overrides`.
    """

    def __init__(self, cluster_directory: Path, round_trip_ms: float) -> None:
        self._directory = ClusterDirectory(cluster_directory)
        self._alliance = load_alliance(cluster_directory)
        self._region_indexes = range(len(self._alliance.topology.regions))
        self._one_way_delay_seconds = round_trip_ms / 2000
        self._proxies: dict[WorkerProcess, Role] = {}
        self._exit_stack = ExitStack()

    def __enter__(self) -> "WideAreaNetwork":
        with ExitStack() as stack:
            for region_index in self._region_indexes:
                overrides: dict[str, tuple[str, int]] = {}
                # Separate processes keep a round's uploads from delaying the prepares and votes.
                for role in (Role.REPLICA, Role.AGGREGATOR):
                    overrides |= self._start_proxy(region_index, role, stack)
                self._save_overrides(region_index, overrides)
            self._exit_stack = stack.pop_all()
        return self

    def __exit__(self, *_exception: object) -> None:
        self._exit_stack.close()

    def list_pids(self, role: Role) -> list[int]:
        """Return the proxies that carry the traffic to nodes of `role`."""
        return [proxy.pid for proxy, target in self._proxies.items() if target is role]

    def set_blocked_pairs(self, pairs: Iterable[RegionPair]) -> None:
        """Hold back exactly the traffic of these `(sending region, receiving region)` pairs."""
        blocked_pairs = list(pairs)
        for proxy in self._proxies:
            proxy.send_message(blocked_pairs)
        for proxy in self._proxies:
            proxy.receive_message(bool)

    def isolate_region(self, region_index: int) -> None:
        """Partition one region from all others, in both directions."""
        self.set_blocked_pairs(
            pair
            for other_index in self._region_indexes
            for pair in ((region_index, other_index), (other_index, region_index))
        )

    def heal_partitions(self) -> None:
        self.set_blocked_pairs([])

    def _start_proxy(
        self, region_index: int, role: Role, stack: ExitStack
    ) -> dict[str, tuple[str, int]]:
        """Return the address at which the region reaches each remote node of `role`."""
        nodes = [
            node for node in self._alliance.list_nodes(role) if node.region_index != region_index
        ]
        if not nodes:
            return {}
        proxy = stack.enter_context(WorkerProcess("cerise.bench.proxy"))
        self._proxies[proxy] = role
        routes = [
            ProxyRoute(region_index, node.region_index, node.host, node.port) for node in nodes
        ]
        proxy.send_message(ProxyPlan(self._one_way_delay_seconds, routes))
        ports = proxy.receive_message(list[int])
        return {node.name: (LOOPBACK_HOST, port) for node, port in zip(nodes, ports, strict=True)}

    def _save_overrides(self, region_index: int, overrides: dict[str, tuple[str, int]]) -> None:
        for node in self._alliance.nodes:
            if node.region_index == region_index:
                directory = self._directory.get_node_directory(node.name)
                directory.save_settings(
                    msgspec.structs.replace(directory.load_settings(), address_overrides=overrides)
                )
