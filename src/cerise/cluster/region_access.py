"""What a move and a growth have in common: each step is a revision that a region must adopt."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

import msgspec

from cerise.cluster.membership import revise_manifest
from cerise.config.alliance import Alliance, Node, Role, load_alliance, read_manifest
from cerise.config.layout import ClusterDirectory
from cerise.errors import CeriseError, UnavailableError
from cerise.identity.authority import Authority
from cerise.identity.tls import create_admin_context
from cerise.reservations.node.membership_service import (
    MEMBERSHIP_STATUS_METHOD,
    SUCCESSION_METHOD,
    MembershipStatus,
    Succession,
)
from cerise.runtime.gossip import Update, call_node, publish_update

Statuses = Mapping[Node, MembershipStatus]

_POLL_SECONDS = 0.2
_CALL_TIMEOUT_SECONDS = 1.0


def repeat_step(
    take_step: Callable[[], str | None],
    description: str,
    timeout_seconds: float,
    report_progress: Callable[[str], None],
) -> None:
    """Call `take_step`, which returns what the change waits for, until it returns None."""
    deadline, reported_cause = time.monotonic() + timeout_seconds, ""
    while cause := take_step():
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"{description} is not finished, and waits for {cause}; repeat the command"
            )
        if cause != reported_cause:
            report_progress(f"Waiting for {cause}.")
            reported_cause = cause
        time.sleep(_POLL_SECONDS)


def describe_unready_nodes(nodes: Sequence[Node], statuses: Statuses) -> str | None:
    names = [node.name for node in nodes if node not in statuses or not statuses[node].is_ready]
    return f"{', '.join(names)} to become ready" if names else None


class RegionAccess:
    """Reaches the replicas and learners that a region has at construction."""

    def __init__(self, directory: ClusterDirectory, region_index: int) -> None:
        self.directory = directory
        self.alliance = alliance = load_alliance(directory.path)
        self.replicas = alliance.list_nodes(Role.REPLICA, region_index)
        self.processes = [*alliance.list_learners(region_index), *self.replicas]
        self.tls_context = create_admin_context(alliance, directory.path)

    def fetch_statuses(self, nodes: Sequence[Node]) -> Statuses:
        """Return the status of each of `nodes` that answers."""
        statuses = {}

        async def fetch_status(node: Node) -> None:
            reply = await call_node(self.alliance, node, self.tls_context, MEMBERSHIP_STATUS_METHOD)
            statuses[node] = msgspec.msgpack.decode(reply, type=MembershipStatus)

        _call_nodes(nodes, fetch_status)
        return statuses

    def publish_manifest(self, nodes: Sequence[Node]) -> None:
        update = Update(read_manifest(self.directory.path), (), time.time())
        _call_nodes(
            nodes, lambda node: publish_update(self.alliance, node, self.tls_context, update)
        )

    def send_succession(self, successor: Node, succession: Succession) -> None:
        """If the call fails, the successor rejoins like a restarted replica."""

        async def send_call(node: Node) -> None:
            await call_node(self.alliance, node, self.tls_context, SUCCESSION_METHOD, succession)

        _call_nodes([successor], send_call)

    def update_processes(self) -> Statuses:
        """Return the processes' statuses, and send the manifest to those that lack it."""
        statuses, revision = self.fetch_statuses(self.processes), self.alliance.revision
        self.publish_manifest([node for node, each in statuses.items() if each.revision < revision])
        return statuses

    def describe_lag(self, learners: Sequence[Node], statuses: Statuses) -> str | None:
        """Return None if `learners` apply within a moment all that `statuses` show as applied."""
        applied_index = max(status.applied_index for status in statuses.values())
        time.sleep(_POLL_SECONDS)
        current = self.fetch_statuses(learners)
        for node in learners:
            if node not in current:
                return f"{node.name} to start on {node.host}"
            if current[node].applied_index < applied_index:
                return f"{node.name} to catch up"
        return None

    def revise_manifest(self, revise: Callable[[Authority, Alliance], Alliance]) -> None:
        """Sign the next step, unless another command has changed the manifest meanwhile."""

        def revise_if_current(authority: Authority, alliance: Alliance) -> Alliance:
            is_current = alliance.revision == self.alliance.revision
            return revise(authority, alliance) if is_current else alliance

        revise_manifest(self.directory, revise_if_current)


def _call_nodes(nodes: Sequence[Node], call: Callable[[Node], Awaitable[None]]) -> None:
    async def call_node_once(node: Node) -> None:
        with contextlib.suppress(CeriseError, TimeoutError):
            await asyncio.wait_for(call(node), _CALL_TIMEOUT_SECONDS)

    async def call_all() -> None:
        await asyncio.gather(*(call_node_once(node) for node in nodes if node.key_fingerprint))

    asyncio.run(call_all())
