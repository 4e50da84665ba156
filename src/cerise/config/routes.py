"""The shortest simple routes between regions, by Yen's algorithm.

Results depend only on the topology, so every replica computes the same routes in the same order.
"""

from collections import deque
from collections.abc import Collection

from cerise.config.topology import Topology

# The width of the `route` field of every shift record, so part of the wire and disk formats.
MAX_ROUTE_LENGTH = 10

# Line directions from the source region to the destination region.
Route = tuple[int, ...]


class _Graph:
    def __init__(self, topology: Topology) -> None:
        self._directions = topology.list_directions()
        self._max_route_count = topology.reservations.max_route_count
        self._outgoing: list[list[tuple[int, int]]] = [[] for _ in topology.regions]
        for number, direction in enumerate(self._directions):
            self._outgoing[direction.source].append((number, direction.destination))

    def find_routes(self, source: int, destination: int) -> tuple[Route, ...]:
        routes: list[Route] = []
        candidates = self._complete_route(source, destination, (), ())
        while candidates:
            route = min(candidates, key=lambda candidate: (len(candidate), candidate))
            candidates.remove(route)
            routes.append(route)
            if len(routes) == self._max_route_count:
                break
            for length in range(len(route)):
                prefix = route[:length]
                excluded = {other[length] for other in routes if other[:length] == prefix}
                candidates |= self._complete_route(source, destination, prefix, excluded)
        return tuple(routes)

    def _complete_route(
        self, source: int, destination: int, prefix: Route, excluded_directions: Collection[int]
    ) -> set[Route]:
        """Return the shortest simple route that starts with `prefix`, or an empty set."""
        regions = [source, *(self._directions[number].destination for number in prefix)]
        visited = set(regions)
        queue = deque([(regions[-1], prefix)])
        while queue:
            region, route = queue.popleft()
            if len(route) == MAX_ROUTE_LENGTH:
                break
            for number, neighbor in self._outgoing[region]:
                if neighbor in visited or number in excluded_directions:
                    continue
                if neighbor == destination:
                    return {(*route, number)}
                visited.add(neighbor)
                queue.append((neighbor, (*route, number)))
        return set()


def compute_routes(topology: Topology, source: int) -> list[tuple[Route, ...]]:
    """Return up to `max_route_count` routes from `source`, indexed by destination region.

    Routes are ordered by length, then by direction numbers. The tuple is empty for `source` itself
    and for a region that no route of at most MAX_ROUTE_LENGTH lines reaches.
    """
    graph = _Graph(topology)
    return [graph.find_routes(source, destination) for destination in range(len(topology.regions))]
