"""Commands that bring a Raft group back: confirming its time, resuming it, forcing a recovery."""

import asyncio
import contextlib
import time

import msgspec

from cerise.cluster.admin_client import fetch_node_status
from cerise.cluster.roles import RAFT_ROLES
from cerise.config.alliance import Node, Role
from cerise.config.layout import NodeDirectory
from cerise.errors import InputError, UnavailableError
from cerise.identity.tls import get_node_identity
from cerise.protocol.replica_wire import CONFIRM_LOG_METHOD
from cerise.raft.core.resumption import ATTESTATION_LIFETIME_SECONDS
from cerise.raft.driver.administrator_calls import (
    ADMINISTRATOR_CALL_METHOD,
    AdministratorCall,
    ConfirmTime,
    Resume,
)
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.force_recovery import force_recover
from cerise.raft.storage.inspection import StorageReport
from cerise.raft.storage.segments import list_segment_paths
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import install_latest_manifest, pull_update
from cerise.runtime.lock import check_data_owner, claim_data_directory, lock_node_directory
from cerise.transport import open_connection

_CALL_TIMEOUT_SECONDS = 5.0
_LEADER_TIMEOUT_SECONDS = 5.0
_POLL_SECONDS = 0.05


class ConfirmLog(msgspec.Struct, frozen=True):
    """The call of CONFIRM_LOG_METHOD, which a replica serves instead of its Raft member."""


def confirm_group_time(directory: NodeDirectory, time_seconds: float) -> None:
    """Tell the leader of the node's group that the clocks that show `time_seconds` are right."""
    _call_leader(NodeContext(directory), ConfirmTime(int(1000 * time_seconds)))


def resume_group(directory: NodeDirectory) -> bool:
    """Have the running node's group trust its disks. Return False if it awaited nothing."""
    context = NodeContext(directory)
    _list_members(context)
    had_leader = asyncio.run(_call_member(context, context.node, Resume()))
    deadline = time.monotonic() + ATTESTATION_LIFETIME_SECONDS
    while not (had_leader or fetch_node_status(directory).get("has_leader")):
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"{context.node.name} has no leader after {ATTESTATION_LIFETIME_SECONDS:g} s; "
                "check that the other members still run, and repeat the command"
            )
        time.sleep(_POLL_SECONDS)
    return _confirm_log(context) or not had_leader


def _confirm_log(context: NodeContext) -> bool:
    """End the cold start of the node's region. Return False if it has none."""
    if context.node.role is not Role.REPLICA:
        return False
    deadline, was_pending = time.monotonic() + _LEADER_TIMEOUT_SECONDS, False
    while _call_leader(context, ConfirmLog()):
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"the region of {context.node.name} commits no entry; follow the action in "
                "`cerise cluster status`, such as `cerise node confirm-time`, and repeat this"
            )
        was_pending = True
        time.sleep(_POLL_SECONDS)
    # The gateways' leases need the followers too.
    for member in _list_members(context):
        with contextlib.suppress(UnavailableError):
            asyncio.run(_call_member(context, member, ConfirmLog()))
    return was_pending


def _call_leader(context: NodeContext, call: AdministratorCall | ConfirmLog) -> bool:
    deadline = time.monotonic() + _LEADER_TIMEOUT_SECONDS
    cause_by_name = {}
    is_last_pass = False
    # The leadership can pass to a member that was already asked, also while another call times out.
    while not is_last_pass:
        is_last_pass = time.monotonic() >= deadline
        for member in _list_members(context):
            try:
                return asyncio.run(_call_member(context, member, call))
            except UnavailableError as error:
                cause_by_name[member.name] = f"{member.name}: {error}"
        time.sleep(_POLL_SECONDS)
    raise UnavailableError(
        f"the group of {context.node.name} has no leader that responds "
        f"({'; '.join(cause_by_name.values())}); start its members"
    )


def recover_group(
    directory: NodeDirectory, *, is_confirmed: bool, discard_log: bool = False
) -> tuple[StorageReport, list[str]]:
    """Return what the stopped aggregator holds and its peers' names. Recover if `is_confirmed`.

    A confirmed recovery is refused while a peer runs, because the old group could still commit.
    """
    context = NodeContext(directory)
    node = context.node
    peers = [peer for peer in _list_members(context) if peer != node]
    _check_discard_option(directory, node.name, discard_log)
    with lock_node_directory(directory):
        if discard_log:
            claim_data_directory(directory)
        check_data_owner(directory)
        if is_confirmed:
            asyncio.run(_check_peers_are_stopped(context, peers))
            asyncio.run(install_latest_manifest(context))
        report = force_recover(
            directory.raft_directory, is_dry_run=not is_confirmed, discard_log=discard_log
        )
    return report, [peer.name for peer in peers]


def _check_discard_option(directory: NodeDirectory, name: str, discard_log: bool) -> None:
    """Raise InputError unless `discard_log` is set exactly if the aggregator has no log."""
    has_log = bool(list_segment_paths(MemberDirectory(directory.raft_directory).log_directory))
    if has_log and discard_log:
        raise InputError(f"no other group can rebuild the log of {name}; omit --discard-log")
    if not has_log and not discard_log:
        raise InputError(
            f"{name} holds no Raft log; pass an aggregator that does, or restore a backup; if "
            "there is neither, start an empty round log with --discard-log"
        )


def _list_members(context: NodeContext) -> list[Node]:
    node = context.node
    if node.role not in RAFT_ROLES:
        raise InputError(f"{node.name} has no Raft log; pass a replica or an aggregator")
    if node.role is Role.REPLICA:
        return context.alliance.list_possible_leaders(node.region_index)
    return context.alliance.list_nodes(node.role)


async def _call_member(
    context: NodeContext, member: Node, call: AdministratorCall | ConfirmLog
) -> bool:
    method = CONFIRM_LOG_METHOD if isinstance(call, ConfirmLog) else ADMINISTRATOR_CALL_METHOD
    identity = get_node_identity(context.alliance, member)
    connection = await open_connection(
        *context.get_address(member), identity, context.tls.peer_client
    )
    with contextlib.closing(connection):
        result = await connection.call(
            method, msgspec.msgpack.encode(call), timeout_seconds=_CALL_TIMEOUT_SECONDS
        )
    return msgspec.msgpack.decode(result, type=bool)


async def _check_peers_are_stopped(context: NodeContext, peers: list[Node]) -> None:
    for peer in peers:
        try:
            await pull_update(context.alliance, peer, context.tls.peer_client)
        except UnavailableError:
            continue
        raise InputError(f"{peer.name} is running; stop every member of the group first")
