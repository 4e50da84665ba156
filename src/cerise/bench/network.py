"""A simulated network for a local cluster: delay between regions, and partitions."""

import itertools
import threading
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Self

from cerise.bench.proxy import ProxyPlan, ProxyRoute, ProxyUpdate
from cerise.bench.workers import WorkerProcess
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import LOOPBACK_HOST, Node, Role

NodePair = tuple[Node, Node]


def _is_dialed_by(target: Node, source: Node) -> bool:
    if target.role is Role.AGGREGATOR:
        return source is not target and source.role is not Role.REPLICA
    is_own_gateway = source.role is Role.GATEWAY and source.region_index == target.region_index
    is_peer = source.role is Role.REPLICA and source is not target
    return target.role is Role.REPLICA and (is_peer or is_own_gateway)


class WideAreaNetwork:
    """Routes the traffic between regions through delay proxies, which can also hold it back.

    Enter the context before the cluster starts: it rewrites each node's `address_overrides`. With
    `has_local_proxies`, the links inside a region can fail too. Each of `future_nodes` needs
    `connect_node` once it exists.
    """

    def __init__(
        self,
        cluster_directory: Path,
        round_trip_ms: float,
        *,
        has_local_proxies: bool = False,
        future_nodes: Sequence[Node] = (),
    ) -> None:
        self._cluster = LocalCluster(cluster_directory)
        self._round_trip_ms = round_trip_ms
        alliance = self._cluster.alliance
        nodes = [*alliance.nodes, *future_nodes]
        self._overrides: dict[str, dict[str, tuple[str, int]]] = {node.name: {} for node in nodes}
        # The proxy's "regions" are only labels of a route's two ends. Here each node has its own.
        self._labels = {node.name: index for index, node in enumerate(nodes)}
        self._blocked: Counter[tuple[int, int]] = Counter()
        self._port_by_target: dict[int, int] = {}
        self._lock = threading.Lock()
        self._proxies: list[WorkerProcess] = []
        self._exit_stack = ExitStack()
        self._pairs_by_proxy: dict[tuple[int, bool, Role | None], list[NodePair]] = {}
        for source, target in itertools.product(nodes, nodes):
            is_wide_area = alliance.get_location(source) != alliance.get_location(target)
            if _is_dialed_by(target, source) and (is_wide_area or has_local_proxies):
                # Separate processes keep a round's uploads from delaying the prepares and votes.
                key = source.region_index, is_wide_area, None if has_local_proxies else target.role
                self._pairs_by_proxy.setdefault(key, []).append((source, target))

    def __enter__(self) -> Self:
        for (_, is_wide_area, _), pairs in self._pairs_by_proxy.items():
            proxy = self._exit_stack.enter_context(WorkerProcess("cerise.bench.proxy"))
            routes = [
                ProxyRoute(*self._get_labels(pair), pair[1].host, pair[1].port) for pair in pairs
            ]
            proxy.send_message(ProxyPlan(is_wide_area * self._round_trip_ms / 2000, routes))
            self._proxies.append(proxy)
        for proxy, pairs in zip(self._proxies, self._pairs_by_proxy.values(), strict=True):
            for (source, target), port in zip(pairs, proxy.receive_message(list[int]), strict=True):
                self._overrides[source.name][target.name] = (LOOPBACK_HOST, port)
        for node in self._cluster.alliance.nodes:
            self._cluster.set_address_overrides(node.name, self._overrides[node.name])
        return self

    def __exit__(self, *_exception: object) -> None:
        self._exit_stack.close()

    def list_pids(self, role: Role) -> list[int]:
        """Return the proxies that carry only traffic to nodes of `role`."""
        proxies = zip(self._proxies, self._pairs_by_proxy, strict=True)
        return [proxy.pid for proxy, (*_, target_role) in proxies if target_role is role]

    @contextmanager
    def block_links(
        self, senders: list[Node], receivers: list[Node], *, is_one_way: bool = False
    ) -> Iterator[None]:
        """Hold back the traffic between these nodes. Blocks may overlap."""
        pairs = list(itertools.product(senders, receivers))
        pairs += [] if is_one_way else itertools.product(receivers, senders)
        labels = Counter(map(self._get_labels, pairs))
        self._update_proxies(labels, Counter())
        try:
            yield
        finally:
            self._update_proxies(Counter(), labels)

    def connect_node(self, node: Node) -> None:
        """Route the traffic of a new node, which has not started yet."""
        self._cluster.set_address_overrides(node.name, self._overrides[node.name])
        self.update_port(node)

    def update_port(self, node: Node) -> None:
        """Lead new connections to the port of a node that has moved."""
        self._port_by_target[self._labels[node.name]] = node.port
        self._update_proxies(Counter(), Counter())

    def _get_labels(self, pair: NodePair) -> tuple[int, int]:
        return self._labels[pair[0].name], self._labels[pair[1].name]

    def _update_proxies(
        self, added: Counter[tuple[int, int]], removed: Counter[tuple[int, int]]
    ) -> None:
        with self._lock:
            self._blocked = self._blocked + added - removed
            for proxy in self._proxies:
                proxy.send_message(ProxyUpdate(set(self._blocked), self._port_by_target))
            for proxy in self._proxies:
                proxy.receive_message(bool)
