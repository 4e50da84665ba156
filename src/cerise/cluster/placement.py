"""The nodes that a topology implies, with their addresses."""

import ipaddress
from collections.abc import Container, Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from cerise.cluster.ports import allocate_ports
from cerise.config.alliance import LOOPBACK_HOST, Node, Role
from cerise.config.raft import STANDBY_SLOT
from cerise.config.topology import Topology
from cerise.config.topology_file import split_host
from cerise.errors import InputError

DEFAULT_FIRST_PORT = 7400
PORTS_PER_NODE = 4


class _Slot(NamedTuple):
    name: str
    role: Role
    region_index: int
    node_index: int
    address: str | None
    is_standby: bool = False


def is_loopback(host: str) -> bool:
    """Return whether `host` is reachable only from its own machine."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def get_operator_node_name(operator_name: str) -> str:
    return f"operator-{operator_name}"


def list_ports(node: Node) -> tuple[int, int, int, int]:
    return node.port, node.http_port, node.manifest_port, node.admin_port


def place_nodes(topology: Topology, existing_nodes: Sequence[Node] = ()) -> tuple[Node, ...]:
    """Return every node of `topology`. An existing node is kept unless its address has changed.

    A node without a host gets free loopback ports. A node on a host uses four consecutive ports,
    from the one given or else the first unused from DEFAULT_FIRST_PORT.
    """
    slots = list(_iterate_slots(topology))
    addresses = {slot.name: split_host(slot.address or LOOPBACK_HOST) for slot in slots}
    if len(addresses) < len(slots):
        raise InputError("a region and an operator yield the same node name; rename one of them")
    local_names = [name for name, (host, _) in addresses.items() if is_loopback(host)]
    if 0 < len(local_names) < len(slots):
        raise InputError(
            f"node {local_names[0]} is on loopback, where nodes on other machines cannot reach "
            "it; set replica_hosts and gateway_hosts in every [[region]], standby_host beside "
            "standby_region, and host in every [[operator]] and [[aggregator]]"
        )
    nodes: dict[str, Node] = {}
    users: dict[tuple[str, int], str] = {}

    def add_node(node: Node) -> None:
        for port in list_ports(node):
            if users.setdefault((node.host, port), node.name) != node.name:
                raise InputError(
                    f"nodes {users[node.host, port]} and {node.name} both use {node.host}:{port}; "
                    f"each node needs {PORTS_PER_NODE} consecutive ports, so change one address"
                )
        nodes[node.name] = node

    # The index of a standby's gateway follows `gateway_count`.
    index_by_name = {slot.name: slot.node_index for slot in slots}
    for node in existing_nodes:
        if addresses.get(node.name) in ((node.host, None), (node.host, node.port)):
            add_node(replace(node, index=index_by_name[node.name]))
    # Explicit ports go first, so that default ports avoid them.
    for slot in sorted(slots, key=lambda slot: addresses[slot.name][1] is None):
        if slot.name in nodes:
            continue
        host, first_port = addresses[slot.name]
        port, http_port, manifest_port, admin_port = _choose_ports(host, first_port, users)
        node = Node(*slot[:4], host, port, http_port, manifest_port, admin_port)
        add_node(replace(node, is_standby=slot.is_standby))
    return tuple(nodes[slot.name] for slot in slots)


def place_learner(node: Node, address: str | None, others: Sequence[Node]) -> Node:
    """Return `node` at `address`, on ports that none of `others` uses."""
    host, first_port = split_host(address or LOOPBACK_HOST)
    if is_loopback(host) != is_loopback(node.host):
        raise InputError(f"host={host!r} and host={node.host!r} must both be loopback, or neither")
    users = {(other.host, port): other.name for other in others for port in list_ports(other)}
    port, http_port, manifest_port, admin_port = ports = _choose_ports(host, first_port, users)
    if used_ports := [each for each in ports if (host, each) in users]:
        raise InputError(
            f"node {users[host, used_ports[0]]} uses {host}:{used_ports[0]}; write the new "
            "machine's address into the region's replica_hosts in topology.toml"
        )
    return Node(
        node.name,
        node.role,
        node.region_index,
        node.index,
        host,
        port,
        http_port,
        manifest_port,
        admin_port,
    )


def _choose_ports(
    host: str, first_port: int | None, used_ports: Container[tuple[str, int]]
) -> Sequence[int]:
    ports: Sequence[int] = []
    candidate_port = first_port or DEFAULT_FIRST_PORT
    while not ports or (first_port is None and any((host, port) in used_ports for port in ports)):
        if first_port is None and is_loopback(host):
            ports = allocate_ports(PORTS_PER_NODE)
        else:
            ports = range(candidate_port, candidate_port + PORTS_PER_NODE)
            candidate_port += PORTS_PER_NODE
    return ports


def _iterate_slots(topology: Topology) -> Iterator[_Slot]:
    for region_index, region in enumerate(topology.regions):
        for role, count, hosts in (
            (Role.REPLICA, region.replica_count, region.replica_hosts),
            (Role.GATEWAY, region.gateway_count, region.gateway_hosts),
        ):
            for index in range(count):
                address = hosts[index] if hosts else None
                yield _Slot(f"{region.name}-{role}-{index}", role, region_index, index, address)
    for index, aggregator in enumerate(topology.aggregators):
        name = f"aggregator-{index}"
        yield _Slot(name, Role.AGGREGATOR, aggregator.region_index, index, aggregator.host)
    trainer_indexes = topology.list_trainer_indexes()
    for index, operator in enumerate(topology.operators):
        # The node of one that does not train only keeps its signing key on its own machine.
        if index in trainer_indexes or (operator.active and operator.host is not None):
            name = get_operator_node_name(operator.name)
            yield _Slot(name, Role.OPERATOR, operator.region_index, index, operator.host)
    for region_index, region in enumerate(topology.regions):
        if region.standby_region_index is not None:
            address = region.standby_host
            for role, index in ((Role.REPLICA, STANDBY_SLOT), (Role.GATEWAY, region.gateway_count)):
                name = f"{region.name}-{role}-standby"
                yield _Slot(name, role, region_index, index, address, is_standby=True)
                address = address and _skip_ports(address)


def _skip_ports(address: str) -> str:
    """Return the address of the next node on the same host."""
    _, port = split_host(address)
    return address if port is None else f"{address.rpartition(':')[0]}:{port + PORTS_PER_NODE}"
