"""A replica's links to every replica of every other region, any of which may come to lead."""

import asyncio
from collections.abc import Callable
from functools import partial

from cerise.config.alliance import Alliance, Node
from cerise.reservations.destinations import get_peer_destination, get_spare_destination
from cerise.reservations.node.path_probes import serve_pings
from cerise.reservations.node.replica import Replica
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Link, Router
from cerise.transport.engine.engine import Engine
from cerise.transport.redundant_link import CHECK_SECONDS, RedundantLink

_FOLLOWER_CHECK_SECONDS = 0.25


class PeerLinks:
    """Keeps the engine's peer destinations. The engine sends their frames while none is lost."""

    def __init__(
        self,
        context: NodeContext,
        engine: Engine,
        replica: Replica,
        create_link: Callable[[Node, Router], Link],
    ) -> None:
        self._context, self._engine, self._replica = context, engine, replica
        self._create_link = create_link
        # By region and slot.
        self._links: dict[tuple[int, int], RedundantLink] = {}
        # The keys of those that have spare connections.
        self._redundant_keys: set[tuple[int, int]] = set()
        # The links of `get_spare_destination`.
        self._second_links: dict[tuple[int, int], Link] = {}
        self._epochs: list[int] = []
        self._router = Router()
        self._router.add_connect_handler(self._handle_connect)
        serve_pings(self._router)
        self._second_router = Router()
        serve_pings(self._second_router)
        self._second_router.add_connect_handler(self._handle_second_connect)

    def update_links(self, alliance: Alliance) -> None:
        own_node, regions = self._context.node, range(len(alliance.topology.regions))
        if self._context.is_learner or (
            own_node.is_standby and not alliance.is_promoted(own_node.region_index)
        ):
            return
        epochs = list(map(alliance.get_region_epoch, regions))
        nodes = [node for region in regions for node in alliance.list_possible_leaders(region)]
        for key in self._links.keys() - {(node.region_index, node.index) for node in nodes}:
            self._links.pop(key).close()
            self._redundant_keys.discard(key)
        for node in nodes:
            region = node.region_index
            if region == own_node.region_index:
                continue
            link = self._links.get((region, node.index))
            if link is not None and epochs[region] > self._epochs[region]:
                # It may lead to a replaced replica that still runs at the previous address.
                link.close()
                link = None
            if link is None:
                link = RedundantLink(partial(self._create_link, node, self._router))
                self._links[region, node.index] = link
                self._update_destination(region, node.index)
            link.primary.host, link.primary.port = self._context.get_address(node)
        self._epochs = epochs
        # The next check opens them again, at the addresses of this manifest.
        self._close_second_links()

    def is_down(self, node: Node) -> bool:
        link = self._links.get((node.region_index, node.index))
        return link is not None and not link.primary.is_connected

    async def watch_losses(self) -> None:
        """Make the links between leaders redundant while they lose packets."""
        while True:
            is_idle = self._replica.leader is None and not self._redundant_keys
            await asyncio.sleep(_FOLLOWER_CHECK_SECONDS if is_idle else CHECK_SECONDS)
            leader_keys = self._find_leader_keys()
            previous_keys, self._redundant_keys = self._redundant_keys, set()
            for key in leader_keys | previous_keys:
                link = self._links[key]
                link.adapt_connections()
                if link.spares:
                    self._redundant_keys.add(key)
                if link.spares or key in previous_keys:
                    self._update_destination(*key)
            self._update_second_links(leader_keys)

    def close(self) -> None:
        self._close_second_links()
        for link in self._links.values():
            link.close()

    def _find_leader_keys(self) -> set[tuple[int, int]]:
        """Return the region and slot of each other leader, or nothing unless this replica leads."""
        replica = self._replica
        if replica.leader is None:
            return set()
        regions = range(len(self._epochs))
        return self._links.keys() & {(each, replica.get_peer_leader_slot(each)) for each in regions}

    def _update_second_links(self, leader_keys: set[tuple[int, int]]) -> None:
        """Have one to each other region's leader, since a handshake after a loss would be late."""
        for key in self._second_links.keys() - leader_keys:
            self._second_links.pop(key).close()
        for region, slot in leader_keys - self._second_links.keys():
            replicas = self._context.alliance.list_possible_leaders(region)
            node = next(node for node in replicas if node.index == slot)
            self._second_links[region, slot] = self._create_link(node, self._second_router)

    def _close_second_links(self) -> None:
        while self._second_links:
            self._second_links.popitem()[1].close()

    def _handle_second_connect(self, connection: Connection) -> None:
        self._engine.attach_connection(connection, is_input=True)
        destination = get_spare_destination(connection.peer.region_index, connection.peer.index)
        self._engine.set_destination(destination, connection)

    def _update_destination(self, region: int, slot: int) -> None:
        link, destination = self._links[region, slot], get_peer_destination(region, slot)
        self._engine.set_destination(destination, link.primary.connection)
        queued = self._engine.frames.destinations[destination]
        queued.max_payload_size = link.get_max_payload_bytes()
        if link.spares:
            self._engine.divert_frames(destination, partial(self._send_copies, region, slot))
            queued.is_connected |= any(spare.is_connected for spare in link.spares)

    def _send_copies(self, region: int, slot: int, kind: int, payload: bytes) -> None:
        link = self._links[region, slot]
        is_leader = slot == self._replica.get_peer_leader_slot(region)
        (link if is_leader else link.primary).send(kind, payload)

    def _handle_connect(self, connection: Connection) -> None:
        region, slot = connection.peer.region_index, connection.peer.index
        self._engine.attach_connection(connection, is_input=True)
        self._update_destination(region, slot)
        self._replica.handle_peer_connected(region, slot)
