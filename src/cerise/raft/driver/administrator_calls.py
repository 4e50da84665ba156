"""What an operator can tell a running group, and the status fields that ask for it."""

from collections.abc import Collection, Iterable

import msgspec
import structlog

from cerise.config.alliance import Node
from cerise.config.raft import STANDBY_SLOT
from cerise.config.recovery_command import FORCE_RECOVERY_COMMAND
from cerise.config.units import format_time
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.identity.tls import PeerIdentity
from cerise.raft.core.clock import MAX_TIME_ERROR_MS
from cerise.raft.core.resumption import (
    attest_members,
    awaits_absent_member,
    has_lost_most_disks,
    list_resumable_incarnation_ids,
)
from cerise.raft.member.member import RaftMember
from cerise.transport import Connection, Router

ADMINISTRATOR_CALL_METHOD = 31

_RESUME_ACTION = (
    "the group cannot elect a leader without its absent members{absent}; start them or, if they "
    "stay down and no running member's disk was rolled back to a copy, run "
    "`cerise node resume NODE`"
)
_STALLED_DISK_ACTION = (
    "a log write of this member is overdue; repair its disk or free space on it, and restart no "
    "other member until then"
)
_REJOIN_ACTION = (
    "this member has caught up, and counts once a majority of the group has written that without "
    "it; if this lasts, repair the disk of the member that sets `cerise_raft_is_disk_stalled`"
)
_ACTION_BY_CLOCK_STATE = {
    "provisional": "this machine's clock differs from the group's time; correct it or, if it is "
    "right, run `cerise node confirm-time NODE TIME`",
    "unknown": "the group waits for most other regions to confirm its clocks; start them, correct "
    "the clocks, or run `cerise node confirm-time NODE TIME`",
    "ahead": "log time is ahead of the clocks; wait until they reach it, or rebuild the region "
    "with `{recovery_command} --discard-log`",
}
_LOST_DISKS_ACTION = (
    "most disks of the group are empty, corrupt or restored, so it cannot elect a leader; put "
    "back the original disks, or run `{recovery_command}`"
)
_ABSENT_MEMBER_ACTION = (
    "the group cannot elect a leader, since a member with an empty or restored disk has not caught "
    "up; start the absent members or, if their disks are lost, run `{recovery_command}`"
)
# The members learn the states of each other's disks from their first pre-votes.
_LOST_DISKS_DELAY_SECONDS = 2.0

_logger = structlog.get_logger(__name__)


class Resume(msgspec.Struct, tag=True, frozen=True):
    """The absent members are stopped, and no running member's disk is an old copy."""


class ConfirmTime(msgspec.Struct, tag=True, frozen=True):
    time_ms: int


AdministratorCall = Resume | ConfirmTime


def _format_absent_members(member: RaftMember, nodes: Iterable[Node]) -> str:
    state, present_ids = member.state, list_resumable_incarnation_ids(member.state)
    names = [
        node.name
        for node in nodes
        if node.index in state.peer_slots
        and state.contact_by_slot[node.index].incarnation_id not in present_ids
    ]
    return f" ({', '.join(names)})" if names else ""


def describe_member(
    member: RaftMember, recovery_command: str = FORCE_RECOVERY_COMMAND, nodes: Iterable[Node] = ()
) -> dict[str, object]:
    """Return the fields that every Raft member adds to /status. `nodes` name the members."""
    status = member.get_status()
    action = _RESUME_ACTION if status.needs_resumption else None
    if status.leader_slot is not None:
        action = _ACTION_BY_CLOCK_STATE.get(status.clock_state)
        if status.clock_state == "ahead" and not member.clock.has_peer_groups:
            # No group can rebuild the aggregators' log, and they resume without a command.
            action = None
        is_learner = member.state.is_learner or status.leader_slot == STANDBY_SLOT
        # A member that downloads a snapshot may also have entries after its commit index.
        has_rejoin = member.state.log.is_admitted(member.state.slot, member.state.incarnation_id)
        is_rejoining = status.is_recovering and has_rejoin and not is_learner
        if is_rejoining and status.commit_index < status.durable_index == status.last_index:
            action = _REJOIN_ACTION
    elif member.state.now - member.state.leader_contact_time > _LOST_DISKS_DELAY_SECONDS:
        if has_lost_most_disks(member.state):
            action = _LOST_DISKS_ACTION
        elif awaits_absent_member(member.state):
            action = _ABSENT_MEMBER_ACTION
    if status.is_disk_stalled:
        action = _STALLED_DISK_ACTION
    absent = _format_absent_members(member, nodes) if action == _RESUME_ACTION else ""
    return {
        "has_leader": status.leader_slot is not None,
        "member_count": member.state.member_count,
        "epoch": status.epoch,
        "disk_state": status.disk_state,
        "clock": status.clock_state,
        "clock_error_seconds": status.clock_error_seconds,
        "action": action and action.format(recovery_command=recovery_command, absent=absent),
    }


def serve_administrator_calls(
    router: Router, member: RaftMember, member_identities: Collection[PeerIdentity]
) -> None:
    """Answer calls that carry the certificate of one of the group's own members.

    The result tells whether the member knows a leader.
    """

    async def handle_call(connection: Connection, request: bytes) -> bytes:
        if connection.peer not in member_identities:
            raise AuthorizationError(f"{connection.peer} is not a member of this group")
        call: AdministratorCall = msgspec.msgpack.decode(request, type=AdministratorCall)
        if isinstance(call, ConfirmTime):
            _confirm_time(member, call.time_ms)
        elif member.leader_slot is None and not member.state.attested_incarnation_ids:
            attest_members(member.state)
            _logger.warning("an operator resumes the group without its absent members")
        return msgspec.msgpack.encode(member.leader_slot is not None)

    router.add_call_handler(ADMINISTRATOR_CALL_METHOD, handle_call)


def _confirm_time(member: RaftMember, time_ms: int) -> None:
    if not member.is_leader:
        raise UnavailableError("this member is not the leader")
    time_text = format_time(time_ms / 1000)
    if member.clock.is_time_disputed(time_ms):
        raise InputError(
            f"most reachable regions have clocks over {MAX_TIME_ERROR_MS // 1000} s from "
            f"time={time_text}; pass the current time, or correct their clocks first"
        )
    if not member.clock.confirm_by_operator(member.state.now, time_ms):
        raise InputError(
            f"no member's clock is within {MAX_TIME_ERROR_MS // 1000} s of time={time_text}; "
            "pass the current time, or correct the clocks first"
        )
    _logger.warning("an operator confirmed the time", time=time_text)
