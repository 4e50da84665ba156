import itertools
import random
from collections.abc import Iterable, Iterator

import pytest

from cerise.config.reservations import ReservationSettings
from cerise.config.routes import MAX_ROUTE_LENGTH, Route, compute_routes
from cerise.config.topology import Line, Operator, Region, Topology


def create_topology(region_count: int, pairs: Iterable[tuple[int, int]], count: int) -> Topology:
    return Topology(
        regions=tuple(Region(f"r{index}") for index in range(region_count)),
        lines=tuple(Line(f"l{index}", pair, (1, 1)) for index, pair in enumerate(pairs)),
        operators=(Operator("default"),),
        reservations=ReservationSettings(max_route_count=count),
    )


def enumerate_routes(topology: Topology, visited: list[int], destination: int) -> Iterator[Route]:
    if visited[-1] == destination:
        yield ()
        return
    for number, direction in enumerate(topology.list_directions()):
        if direction.source == visited[-1] and direction.destination not in visited:
            for rest in enumerate_routes(topology, [*visited, direction.destination], destination):
                yield (number, *rest)


@pytest.mark.parametrize("seed", range(30))
def test_routes_match_exhaustive_enumeration(seed: int) -> None:
    generator = random.Random(seed)
    pairs = [generator.sample(range(6), 2) for _ in range(generator.randint(3, 10))]
    route_count = generator.randint(1, 8)
    topology = create_topology(6, [(first, second) for first, second in pairs], route_count)

    for source, destination in itertools.permutations(range(6), 2):
        all_routes = enumerate_routes(topology, [source], destination)
        expected_routes = sorted(all_routes, key=lambda route: (len(route), route))[:route_count]
        assert list(compute_routes(topology, source)[destination]) == expected_routes


def test_region_beyond_the_longest_route_is_unreachable() -> None:
    routes = compute_routes(create_topology(13, itertools.pairwise(range(13)), 3), 0)

    assert routes[0] == ()
    assert routes[MAX_ROUTE_LENGTH] == (tuple(range(0, 2 * MAX_ROUTE_LENGTH, 2)),)
    assert routes[MAX_ROUTE_LENGTH + 1] == ()
