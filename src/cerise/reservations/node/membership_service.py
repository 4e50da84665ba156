"""A replica's part in a move or a growth: its progress, and its retirement."""

import msgspec

from cerise.config.alliance import Alliance, GrowthPhase, load_alliance
from cerise.config.recovery_command import format_recovery_command
from cerise.raft.core.state import MemberState
from cerise.raft.core.succession import Incarnation, describe_incarnation
from cerise.raft.driver.driver import RaftDriver
from cerise.runtime.context import NodeContext

MEMBERSHIP_STATUS_METHOD = 5
SUCCESSION_METHOD = 6
# A standby without a leader asks for a recovery after this long.
_SILENCE_SECONDS = 2.0


class MembershipStatus(msgspec.Struct, frozen=True):
    revision: int
    is_ready: bool = False
    is_leader: bool = False
    applied_index: int = 0
    # The member count once the end of a growth is committed, and 0 before.
    grown_member_count: int = 0
    # The term and index of the last durable entry, or of a retired process's last entry. None if
    # this process has not loaded its log.
    position: tuple[int, int] | None = None
    # Whether this process has left its group, and its stored manifest keeps the next one out too.
    is_retired: bool = False
    incarnation: Incarnation | None = None


class Succession(msgspec.Struct, frozen=True):
    """What a successor inherits if the revision after `revision` gives it the slot."""

    revision: int
    position: tuple[int, int]
    incarnation: Incarnation | None


class MembershipService:
    """Keeps a retired or replaced replica out of its group, so that a slot has one process."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._driver: RaftDriver | None = None
        self.is_retired = self._check_retirement(context.alliance)
        context.add_administrator_handler(MEMBERSHIP_STATUS_METHOD, self._handle_status)
        self._succession: Succession | None = None
        context.add_administrator_handler(SUCCESSION_METHOD, self._handle_succession)
        context.set_default_action(self._get_action)
        context.on_alliance_change(self._update_role)

    def attach_driver(self, driver: RaftDriver) -> None:
        self._driver = driver
        self._update_role(self._context.alliance)

    async def wait_while_retired(self) -> None:
        """Call it once the replica has stopped serving. Its manifest port stays open."""
        if self.is_retired:
            context = self._context
            context.set_readiness(lambda: False)
            context.set_status(dict)
            context.set_raft_status(dict)
            context.logger.warning("replica_retired", action=self._get_action())
            await context.stop_event.wait()

    def _check_retirement(self, alliance: Alliance) -> bool:
        context = self._context
        is_revoked = context.key_fingerprint in alliance.revoked_key_fingerprints
        return is_revoked or alliance.is_retired(context.node.name)

    def _update_role(self, alliance: Alliance) -> None:
        context, was_retired, succession = self._context, self.is_retired, self._succession
        self.is_retired = self._check_retirement(alliance)
        if self._driver is None:
            if was_retired and not self.is_retired:
                context.restart_process()
            return
        member = self._driver.member
        member.is_leaving = alliance.find_move(context.node.name) is not None
        is_next = succession is not None and succession.revision + 1 == alliance.revision
        member.predecessor = succession.incarnation if succession and is_next else None
        if context.key_fingerprint in alliance.revoked_key_fingerprints:
            self._driver.close()

    def _get_action(self) -> str | None:
        context = self._context
        if context.key_fingerprint in context.alliance.revoked_key_fingerprints:
            return "the manifest revokes this node's key; stop it, and delete its directory"
        if self.is_retired or context.is_learner:
            name = context.settings.name
            return f"{name} is moving; run `cerise member move {name}` to finish that"
        if context.node.is_standby:
            return self._get_standby_action(self._driver.member.state) if self._driver else None
        growth = context.alliance.find_growth(context.node.region_index)
        is_new = growth is not None and context.node.index >= growth.old_replica_count
        if growth is not None and is_new and growth.phase is not GrowthPhase.FINISHED:
            return "the region is growing; run `cerise member apply` to finish that"
        return None

    def _get_standby_action(self, state: MemberState) -> str | None:
        alliance, region_index = self._context.alliance, self._context.node.region_index
        names = ", ".join(node.name for node in alliance.list_voters(region_index))
        if state.is_sole_voter:
            action = (
                f"this standby serves alone until {names} have caught up; start or replace them, "
                "and do not restart it meanwhile"
            )
            if all(map(alliance.is_promoted, alliance.list_joined_regions())):
                action += (
                    "; no gateway serves while standbys lead every region, so start one region's "
                    "replicas with systemctl start cerise@NAME, or locally cerise cluster start"
                )
            return action
        if not state.has_leader_role and state.now - state.leader_contact_time > _SILENCE_SECONDS:
            command = format_recovery_command(alliance, region_index)
            return (
                f"this standby hears no leader; if the region does not serve, start {names} and "
                f"follow their actions or, if most of them are lost, run `{command}`"
            )
        return None

    async def _handle_status(self, _request: bytes) -> bytes:
        context = self._context
        revision = context.alliance.revision
        is_retired = self.is_retired and load_alliance(context.directory.path).revision == revision
        status = MembershipStatus(revision, is_retired=is_retired)
        if self._driver is not None:
            member = self._driver.member
            get_position = member.get_final_position if is_retired else member.get_durable_position
            status = msgspec.structs.replace(
                status,
                is_ready=not self.is_retired and context.is_ready(),
                is_leader=member.is_leader,
                applied_index=member.applied_index,
                grown_member_count=member.state.log.count_members(member.state.commit_index)[1],
                position=get_position(),
                incarnation=describe_incarnation(member.state) if is_retired else None,
            )
        return msgspec.msgpack.encode(status)

    async def _handle_succession(self, request: bytes) -> bytes:
        """The process may have restarted on an old disk since it reported its position."""
        succession = msgspec.msgpack.decode(request, type=Succession)
        if self._driver and self._driver.member.get_durable_position() >= succession.position:
            self._succession = succession
        return b""
