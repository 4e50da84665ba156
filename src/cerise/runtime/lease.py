"""Keeps a node's lease: its proof that it has every token revocation that a command has confirmed.

`cerise token revoke` stores an entry on a majority of each region's replicas, and outwaits the
lease of each gateway that it cannot reach. journal/gateway-leases.md has the argument.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Iterable

from cerise.config.alliance import Alliance, Node, Role
from cerise.errors import CeriseError
from cerise.runtime.boot_clock import get_boot_seconds
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import Update

LEASE_SECONDS = 30.0
_RENEWAL_SECONDS = 10.0
_RETRY_SECONDS = 0.25
_MAX_RETRY_SECONDS = 1.0

# Returns the peer's reply once its valid revocations are in force on this node.
PullRevocations = Callable[[Node], Awaitable[Update]]


def list_lease_regions(alliance: Alliance, region_index: int) -> list[int]:
    """Return the regions of which each can renew the leases of the gateways of `region_index`.

    A promoted standby serves without its region's replicas, and every region has each revocation.
    """
    standby_index = alliance.topology.regions[region_index].standby_region_index
    if standby_index is None:
        return [region_index]
    # The replicas of the region in which the standby stands may be lost too.
    if alliance.is_promoted(region_index) and alliance.is_promoted(standby_index):
        return alliance.list_joined_regions()
    return [region_index, standby_index]


class _Puller:
    """Pulls from each peer in its own task, so that a silent one delays no other."""

    def __init__(
        self, pull: PullRevocations, handle_reply: Callable[[Node, Update, float], None]
    ) -> None:
        """`handle_reply` also gets the boot time at which the pull began."""
        self._pull = pull
        self._handle_reply = handle_reply
        self._pending_names: set[str] = set()

    def start_pulls(self, group: asyncio.TaskGroup, peers: Iterable[Node]) -> None:
        for peer in peers:
            if peer.key_fingerprint and peer.name not in self._pending_names:
                self._pending_names.add(peer.name)
                group.create_task(self._pull_from_peer(peer))

    async def _pull_from_peer(self, peer: Node) -> None:
        start_seconds = get_boot_seconds()
        with contextlib.suppress(CeriseError):
            self._handle_reply(peer, await self._pull(peer), start_seconds)
        self._pending_names.remove(peer.name)


class GatewayLease:
    """Ends LEASE_SECONDS after the gateway last began to pull from most of a region's replicas."""

    def __init__(self, context: NodeContext, pull: PullRevocations) -> None:
        self._context = context
        self._puller = _Puller(pull, self._record_pull)
        self._pull_times: dict[str, float] = {}

    async def run(self) -> None:
        """Renew the lease until cancelled."""
        context, had_lease = self._context, self._context.has_lease
        async with asyncio.TaskGroup() as group:
            while True:
                due_time = get_boot_seconds() - _RENEWAL_SECONDS
                times = self._list_pull_times().items()
                self._puller.start_pulls(group, (node for node, at in times if at <= due_time))
                await asyncio.sleep(_RETRY_SECONDS)
                if had_lease != context.has_lease:
                    had_lease = not had_lease
                    log = context.logger.info if had_lease else context.logger.warning
                    log("lease_acquired" if had_lease else "lease_expired")

    def _list_pull_times(self) -> dict[Node, float]:
        alliance = self._context.alliance
        return {
            node: self._pull_times.get(node.name, -math.inf)
            for index in list_lease_regions(alliance, self._context.node.region_index)
            for node in alliance.list_nodes(Role.REPLICA, index)
        }

    def _record_pull(self, replica: Node, reply: Update, start_seconds: float) -> None:
        if reply.has_lease:
            self._pull_times[replica.name] = start_seconds
            context, times = self._context, self._list_pull_times()
            expiry_seconds = LEASE_SECONDS + max(
                min(
                    sorted(times[node] for node in replicas)[len(replicas) // 2]
                    for replicas in context.alliance.list_voter_sets(index)
                )
                for index in list_lease_regions(context.alliance, context.node.region_index)
            )
            context.lease_expiry_seconds = max(context.lease_expiry_seconds, expiry_seconds)


class ReplicaLease:
    """Begins once the replica has caught up, because its disk may be old. A learner has none."""

    def __init__(self, context: NodeContext, pull: PullRevocations) -> None:
        self._context = context
        self._puller = _Puller(pull, self._record_pull)
        self._source_names: set[str] = set()

    async def run(self) -> None:
        """Catch up whenever the replica is a voter without a lease, until cancelled."""
        context, retry_seconds = self._context, _RETRY_SECONDS
        async with asyncio.TaskGroup() as group:
            while True:
                if self._is_learner():
                    context.lease_expiry_seconds, retry_seconds = -math.inf, _RETRY_SECONDS
                    self._source_names.clear()
                elif not context.has_lease:
                    alliance = context.alliance
                    peers = alliance.list_site_gateways(context.node.region_index)
                    for index in alliance.list_joined_regions():
                        peers += alliance.list_possible_leaders(index)
                    excluded_names = {context.node.name, *self._source_names}
                    self._puller.start_pulls(
                        group, (peer for peer in peers if peer.name not in excluded_names)
                    )
                await asyncio.sleep(retry_seconds)
                retry_seconds = min(1.2 * retry_seconds, _MAX_RETRY_SECONDS)

    def _is_learner(self) -> bool:
        """Revocations are confirmed without learners, such as a promoted standby's members."""
        context = self._context
        is_promoted = context.alliance.is_promoted(context.node.region_index)
        return context.is_learner or (is_promoted and not context.is_disk_established())

    def _record_pull(self, peer: Node, reply: Update, _start_seconds: float) -> None:
        context = self._context
        if context.has_lease or self._is_learner():
            return
        if peer.is_standby and peer.role is Role.REPLICA and not reply.is_sole_voter:
            return
        # The other nodes of this region may have been restored together with this one.
        if reply.has_lease or peer.region_index != context.node.region_index:
            self._source_names.add(peer.name)
            if peer.role is Role.GATEWAY or context.alliance.has_quorum(
                peer.region_index, self._source_names
            ):
                context.lease_expiry_seconds = math.inf
                context.logger.info("lease_acquired")


def create_lease(context: NodeContext, pull: PullRevocations) -> GatewayLease | ReplicaLease | None:
    """Return the lease that the node's role needs."""
    if context.node.role is Role.GATEWAY:
        return GatewayLease(context, pull)
    return ReplicaLease(context, pull) if context.node.role is Role.REPLICA else None
