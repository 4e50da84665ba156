"""Proxies between every two nodes that talk, so that any link can fail in either direction."""

import threading
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from cerise.bench.proxy import ProxyPlan, ProxyRoute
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


class NodeNetwork:
    """Create it before the cluster starts. The proxies end with `stack`."""

    def __init__(self, stack: ExitStack, cluster: LocalCluster, round_trip_ms: float) -> None:
        nodes = cluster.alliance.nodes
        # The proxy's "regions" are only labels of a route's two ends. Here each node has its own.
        self._labels = {node.name: index for index, node in enumerate(nodes)}
        self._blocked: Counter[tuple[int, int]] = Counter()
        self._lock = threading.Lock()
        self._proxies = []
        pairs_by_proxy: dict[tuple[int, bool], list[NodePair]] = {}
        for source in nodes:
            for target in nodes:
                if _is_dialed_by(target, source):
                    key = source.region_index, source.region_index != target.region_index
                    pairs_by_proxy.setdefault(key, []).append((source, target))
        overrides: dict[str, dict[str, tuple[str, int]]] = {node.name: {} for node in nodes}
        for (_, is_wide_area), pairs in pairs_by_proxy.items():
            proxy = stack.enter_context(WorkerProcess("cerise.bench.proxy"))
            routes = [
                ProxyRoute(*self._get_labels(pair), pair[1].host, pair[1].port) for pair in pairs
            ]
            proxy.send_message(ProxyPlan(is_wide_area * round_trip_ms / 2000, routes))
            self._proxies.append(proxy)
        for proxy, pairs in zip(self._proxies, pairs_by_proxy.values(), strict=True):
            for (source, target), port in zip(pairs, proxy.receive_message(list[int]), strict=True):
                overrides[source.name][target.name] = (LOOPBACK_HOST, port)
        for name, addresses in overrides.items():
            cluster.set_address_overrides(name, addresses)

    @contextmanager
    def block_pairs(self, pairs: list[NodePair]) -> Iterator[None]:
        """Hold back what each pair's first node sends to its second. Blocks may overlap."""
        labels = Counter(map(self._get_labels, pairs))
        self._update_proxies(labels, Counter())
        try:
            yield
        finally:
            self._update_proxies(Counter(), labels)

    def _get_labels(self, pair: NodePair) -> tuple[int, int]:
        return self._labels[pair[0].name], self._labels[pair[1].name]

    def _update_proxies(
        self, added: Counter[tuple[int, int]], removed: Counter[tuple[int, int]]
    ) -> None:
        with self._lock:
            self._blocked = self._blocked + added - removed
            for proxy in self._proxies:
                proxy.send_message(list(self._blocked))
            for proxy in self._proxies:
                proxy.receive_message(bool)
