"""The gateway's connections to the replicas of its region."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import msgspec

from cerise.config.alliance import Alliance, Node, Role
from cerise.errors import UnavailableError
from cerise.gateway.dispatcher import Dispatcher
from cerise.gateway.key_prover import KeyProver
from cerise.gateway.region_clock import RegionClock
from cerise.gateway.revocations import RevocationRegistry
from cerise.gateway.watchers import ShiftWatchers
from cerise.identity.tls import get_node_identity
from cerise.protocol.capacity import ReadHints
from cerise.protocol.control import ControlCall, GetStatus, ReplicaStatus
from cerise.protocol.listings import QUEUE_TIMEOUT_MESSAGE
from cerise.protocol.replica_wire import (
    CONTROL_CALL_METHOD,
    REBUILDING_PAYLOAD,
    FrameKind,
    Leadership,
)
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Link, Router
from cerise.transport.engine.engine import Engine

# A replica's slot is its destination in the engine, and the source of its frames.
DESTINATION_COUNT = 8
CALL_TIMEOUT_SECONDS = 4.0
_CALL_RETRY_SECONDS = 0.02
# A leader that refuses this often has a lasting cause, which the client should learn.
_MAX_REFUSAL_COUNT = 10
_STATUS_TIMEOUT_SECONDS = 0.5
# More unsent bytes than this mean that the leader is not reading.
_MAX_BUFFERED_BYTES = 8 << 20
# A leader announces itself every 20 ms. After this much silence, requests are held.
_LEADER_SILENCE_SECONDS = 1.0


class ReplicaGroup:
    """Follows the leader, and connects it to the dispatcher and the revocation registry."""

    def __init__(
        self,
        context: NodeContext,
        engine: Engine,
        dispatcher: Dispatcher,
        revocations: RevocationRegistry,
    ) -> None:
        self._context = context
        self._engine = engine
        self._dispatcher = dispatcher
        self._revocations = revocations
        self._leader: Connection | None = None
        self._leader_term = (-1, -1)
        # The latest leader, also while it is silent. Only its frames change the revocations.
        self._revocation_source: Connection | None = None
        # The last term in which each connection announced itself as the leader.
        self._announced_terms: dict[Connection, tuple[int, int]] = {}
        self.clock = RegionClock()
        self.watchers = ShiftWatchers()
        self._call_deadlines: set[asyncio.Timeout] = set()
        self._leadership_decoder = msgspec.msgpack.Decoder(Leadership)
        router = Router()
        router.add_frame_handler(FrameKind.ANSWERS, self._handle_responses)
        router.add_frame_handler(FrameKind.LEADERSHIP, self._handle_leadership)
        router.add_frame_handler(
            (FrameKind.REVOCATIONS, FrameKind.RESET_REVOCATIONS), self._handle_revocations
        )
        router.add_frame_handler(FrameKind.SHIFT_CHANGES, self.watchers.handle_changes)
        router.add_connect_handler(self._handle_connect)
        router.add_close_handler(self._handle_close)
        self._router = router
        # By slot.
        self._links: list[Link] = []
        self.key_prover = KeyProver(self._links)
        # It exists while the region's standby is promoted.
        self._standby_link: Link | None = None
        self._min_epoch = context.alliance.get_region_epoch(context.node.region_index)
        self._update_links(context.alliance)
        context.on_alliance_change(self._update_links)

    @property
    def has_leader(self) -> bool:
        return self._leader is not None

    @property
    def epoch(self) -> int:
        """The epoch of the latest leader, or -1."""
        return self._leader_term[0]

    def check_lease(self) -> bool:
        """Return whether the gateway has a lease, and bring its leader and revocations up to date.

        Without a lease it has neither. Call this before any use of them.
        """
        records = self._dispatcher.take_revocations()
        if self._context.has_lease:
            if records:
                self._revocations.apply_revocations(records)
            return True
        if self._revocation_source is not None:
            self._revocation_source = None
            self._revocations.clear_revocations()
            self._set_leader(None)
        return False

    def check_leader(self, now: float) -> None:
        """Stop sending without a lease, or to a leader that is silent or not reading."""
        self.check_lease()
        leader = self._leader
        if leader is None:
            return
        if leader.buffered_byte_count > _MAX_BUFFERED_BYTES:
            leader.close()
        elif now - self._dispatcher.state.leader_time > _LEADER_SILENCE_SECONDS:
            self._drop_leader(leader)

    async def call_leader(
        self, call: ControlCall | ReadHints, should_yield: Callable[[], bool] = lambda: False
    ) -> bytes:
        """Return the encoded result of `call`, repeating it across leader changes.

        A call that times out in the leader's queue is repeated too, unless `should_yield()`.
        """
        request = msgspec.msgpack.encode(call)
        deadline = time.monotonic() + CALL_TIMEOUT_SECONDS
        # The last attempt may end with the deadline or a leader change, which explains nothing.
        causes = []
        refusal_count = 0
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            if (leader := self._leader) is not None:
                try:
                    return await self._call_until_leader_changes(leader, request, deadline)
                except UnavailableError as error:
                    causes.append(str(error))
                if causes[-1] == QUEUE_TIMEOUT_MESSAGE and should_yield():
                    break
                refusal_count = refusal_count + 1 if leader is self._leader else 0
                if refusal_count == _MAX_REFUSAL_COUNT:
                    break
            await asyncio.sleep(min(_CALL_RETRY_SECONDS, remaining_seconds))
        cause = "; then ".join(dict.fromkeys(causes)) or "there is no leader"
        region = self._context.alliance.topology.regions[self._context.node.region_index]
        raise UnavailableError(f"region {region.name} did not answer: {cause}; retry later")

    async def fetch_statuses(self) -> list[ReplicaStatus | None]:
        """Return each replica's status by slot, and last a promoted standby's, or None."""
        return await asyncio.gather(*map(self._fetch_status, self._list_links()))

    def close(self) -> None:
        self.watchers.set_leader(None)
        for link in self._list_links():
            link.close()

    def _list_links(self) -> list[Link]:
        return [*self._links, *filter(None, [self._standby_link])]

    def _create_link(self, node: Node) -> Link:
        context = self._context
        peer = *context.get_address(node), get_node_identity(context.alliance, node)
        return Link(*peer, lambda: context.tls.peer_client, self._router)

    async def _call_until_leader_changes(
        self, leader: Connection, request: bytes, deadline: float
    ) -> bytes:
        try:
            async with asyncio.timeout(None) as call_deadline:
                self._call_deadlines.add(call_deadline)
                try:
                    return await leader.call(
                        CONTROL_CALL_METHOD, request, timeout_seconds=deadline - time.monotonic()
                    )
                finally:
                    self._call_deadlines.discard(call_deadline)
        except TimeoutError:
            raise UnavailableError("the leader changed") from None

    async def _fetch_status(self, link: Link) -> ReplicaStatus | None:
        if link.is_connected:
            with contextlib.suppress(UnavailableError):
                request = msgspec.msgpack.encode(GetStatus())
                result = await link.call(
                    CONTROL_CALL_METHOD, request, timeout_seconds=_STATUS_TIMEOUT_SECONDS
                )
                return msgspec.msgpack.decode(result, type=ReplicaStatus)
        return None

    def _update_links(self, alliance: Alliance) -> None:
        context, region_index = self._context, self._context.node.region_index
        previous_epoch, self._min_epoch = self._min_epoch, alliance.get_region_epoch(region_index)
        nodes, growth = (
            alliance.list_nodes(Role.REPLICA, region_index),
            alliance.find_growth(region_index),
        )
        self._links += map(self._create_link, nodes[len(self._links) :])
        if standby := alliance.is_promoted(region_index) and alliance.find_standby(region_index):
            nodes.append(standby)
            self._standby_link = self._standby_link or self._create_link(standby)
        elif self._standby_link is not None:
            self._standby_link.close()
            self._standby_link = None
        voter_count = len(alliance.list_voters(region_index))
        self.key_prover.voter_counts = {
            voter_count,
            growth.old_replica_count if growth else voter_count,
        }
        for node, link in zip(nodes, self._list_links(), strict=True):
            link.host, link.port = context.get_address(node)
            if self._min_epoch > previous_epoch and link.connection is not None:
                link.connection.close("the region has a new epoch")

    def _handle_connect(self, connection: Connection) -> None:
        self._engine.attach_connection(connection)
        kinds = FrameKind.ANSWERS, FrameKind.LEADERSHIP, FrameKind.REVOCATIONS
        self._engine.set_source(connection, kinds, connection.peer.index)
        self._engine.set_destination(connection.peer.index, connection)

    def _handle_responses(self, connection: Connection, _kind: int, payload: bytes) -> None:
        """Take the frames of a connection that the engine could not attach."""
        self._dispatcher.handle_responses(payload, connection.peer.index, time.monotonic())
        self._engine.request_pass()

    def _handle_leadership(self, connection: Connection, _kind: int, payload: bytes) -> None:
        leadership = self._leadership_decoder.decode(payload)
        if leadership.epoch < self._min_epoch:
            connection.close("its group was replaced")
            return
        self.clock.record_time(leadership.time_ms)
        term = (leadership.epoch, leadership.term)
        if not leadership.is_leader:
            self._drop_leader(connection)
            return
        # A leader sends its revocations once, after its first announcement on a connection.
        is_first = self._announced_terms.get(connection) != term
        self._announced_terms[connection] = term
        if not self.check_lease():
            return
        # Without a leader a lower term is accepted too, since a restore from backups lowers it.
        if term >= self._leader_term or self._leader is None:
            if is_first:
                self._revocation_source = connection
                self._reset_revocations(is_same_history=leadership.epoch == self.epoch)
            elif connection is not self._revocation_source:
                connection.close("its revocations were ignored; reconnecting for all of them")
                return
            self._dispatcher.record_announcement(payload, leadership.time_ms, time.monotonic())
            if connection is not self._leader or term != self._leader_term:
                self._leader_term = term
                self._set_leader(connection)
                self._dispatcher.record_failover(time.monotonic())
                self._context.logger.info(
                    "leader changed", slot=connection.peer.index, term=term[1]
                )

    def _handle_revocations(self, connection: Connection, kind: int, payload: bytes) -> None:
        if not self.check_lease() or connection is not self._revocation_source:
            return
        if kind == FrameKind.REVOCATIONS:
            self._revocations.apply_revocations(payload)
        elif payload == REBUILDING_PAYLOAD:
            self._revocations.clear_revocations(is_rebuilding=True)
        else:
            self._reset_revocations(is_same_history=not self._revocations.is_rebuilding)

    def _reset_revocations(self, *, is_same_history: bool) -> None:
        if is_same_history:
            self._revocations.start_generation()
        else:
            self._revocations.clear_revocations()

    def _handle_close(self, connection: Connection) -> None:
        self._announced_terms.pop(connection, None)
        self._drop_leader(connection)

    def _drop_leader(self, connection: Connection) -> None:
        if connection is self._leader:
            self._set_leader(None)

    def _set_leader(self, leader: Connection | None) -> None:
        self._leader = leader
        while self._call_deadlines:
            self._call_deadlines.pop().reschedule(0)
        self._dispatcher.set_leader(None if leader is None else leader.peer.index)
        self._engine.request_pass()
        self.watchers.set_leader(leader)
