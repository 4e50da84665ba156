"""What a run's shifts compete for: the line directions, the interfaces, and a sink in each region.

A `direction` in a record, and a row of a LineState, is an index in this order.
"""

from typing import Literal, NamedTuple

from cerise.config.topology import FULL_WEIGHT, Topology


class Counter(NamedTuple):
    """One limit, which `region` books. A sink counts only the shifts that name it."""

    kind: Literal["line", "interface", "sink"]
    name: str
    region: int
    owner_index: int
    weight_by_direction: dict[int, int]


def list_counters(topology: Topology, sink_name: str | None) -> list[Counter]:
    directions = list(enumerate(topology.list_directions()))
    counters = [
        Counter("line", each.line_name, each.source, each.owner_index, {index: FULL_WEIGHT})
        for index, each in directions
    ]
    for each in topology.interfaces:
        weights = dict(zip(each.directions, each.weights, strict=True))
        counters += [Counter("interface", each.name, each.region_index, each.owner_index, weights)]
    for region in range(len(topology.regions)) if sink_name else ():
        weights = {index: FULL_WEIGHT for index, x in directions if x.destination == region}
        owner_index = region % len(topology.operators)
        counters += [Counter("sink", sink_name or "", region, owner_index, weights)]
    return counters


def get_sink_price(region: int) -> float:
    return 20.125 * region - 30
