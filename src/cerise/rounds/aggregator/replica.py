"""An aggregator's replica of the round log, for asyncio tasks."""

import asyncio
import dataclasses
import time
from collections.abc import Collection

from cerise.concurrency import ChangeSignal, Result
from cerise.config.alliance import Role
from cerise.config.training import THRESHOLD
from cerise.crypto import PublicKey, RoundCipher
from cerise.errors import UnavailableError
from cerise.raft.core.health import Dependency
from cerise.raft.member.member import RaftMember
from cerise.rounds.keys import EpochCertificate
from cerise.rounds.log.application import Outcome, RoundLog
from cerise.rounds.log.commands import Command
from cerise.rounds.log.state import LogState, StoredEpoch
from cerise.rounds.refusals import RefusedError
from cerise.rounds.roster import create_roster
from cerise.rounds.statements import Header
from cerise.rounds.update_format import create_update_format
from cerise.runtime.context import NodeContext


class LogReplica:
    """The log's state and the alliance's keys. `changes` fires when the state or leader changes."""

    def __init__(self, context: NodeContext, raft: RaftMember) -> None:
        self.context = context
        self.raft = raft
        self.changes = ChangeSignal()
        self.log = RoundLog(raft, self.changes.notify_waiters, time.monotonic)
        self.log.active_version = context.alliance.active_version
        self.roster = create_roster(context.alliance)
        self._certificate_by_epoch: dict[int, EpochCertificate] = {}
        context.on_alliance_change(self._update_alliance)

    @property
    def state(self) -> LogState:
        return self.log.state

    @property
    def has_caught_up(self) -> bool:
        """Whether this member has rejoined its group and applied what it knows to be committed."""
        status = self.raft.get_status()
        return not status.is_recovering and status.applied_index >= status.commit_index > 0

    def require_leadership(self) -> None:
        """Raise UnavailableError unless this aggregator leads."""
        if not self.raft.is_leader:
            raise UnavailableError("the round log has no leader that this client can reach")

    def update_connections(self, connected_names: set[str]) -> None:
        """Tell Raft which operators a round needs. Fewer cannot force a handover."""

        def get_names(indexes: Collection[int]) -> frozenset[str]:
            return frozenset(
                node.name
                for node in self.context.alliance.list_nodes(Role.OPERATOR)
                if node.index in indexes and node.index in self.roster.active_indexes
            )

        names = get_names(self.roster.active_indexes)
        dependencies = [Dependency(names, THRESHOLD)]
        for epoch in self.state.epochs[-1:]:
            dependencies += [
                Dependency(get_names(epoch.summary.holder_indexes), THRESHOLD),
                Dependency(get_names(epoch.summary.member_indexes), epoch.endorsement_quorum),
            ]
        self.raft.report_connections(names - connected_names, dependencies)

    async def commit_command(self, command: Command) -> None:
        """Commit `command`. Raise RefusedError, or UnavailableError if the outcome is unknown."""
        future: asyncio.Future[Outcome | RefusedError] = asyncio.get_running_loop().create_future()
        self.log.submit_command(command, lambda result: _resolve_future(future, result))
        result = await future
        if isinstance(result, RefusedError):
            raise result
        if result is Outcome.UNKNOWN:
            raise UnavailableError("the leader of the round log changed")

    async def read_current_state(self) -> LogState:
        """Return the state once a majority has confirmed that it is current."""
        self.require_leadership()
        future: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self.raft.request_read(lambda is_current: _resolve_future(future, is_current))
        if not await future:
            raise UnavailableError("the leader of the round log changed")
        return self.state

    def create_cipher(self, header: Header) -> RoundCipher:
        """Return the cipher for a contribution to the active round."""
        public_key: PublicKey = self.decode_epoch(self.state.get_active_epoch()).public_key
        update_format = create_update_format(self.context.alliance.topology.training)
        return RoundCipher(public_key, update_format, header.round_number, header.parent_digest)

    def decode_epoch(self, stored: StoredEpoch) -> EpochCertificate:
        """Return the certificate of an epoch in the log."""
        epoch = stored.summary.epoch
        if epoch not in self._certificate_by_epoch:
            retained = {item.summary.epoch for item in self.state.epochs}
            self._certificate_by_epoch = {
                key: value for key, value in self._certificate_by_epoch.items() if key in retained
            }
            # The leader verified it before the commit, and later departures do not undo that.
            roster = dataclasses.replace(self.roster, departure_rounds={})
            self._certificate_by_epoch[epoch] = EpochCertificate.decode(stored.certificate, roster)
        return self._certificate_by_epoch[epoch]

    def _update_alliance(self, _alliance: object) -> None:
        self.log.active_version = self.context.alliance.active_version
        self.roster = create_roster(self.context.alliance)


def _resolve_future(future: asyncio.Future[Result], result: Result) -> None:
    if not future.done():
        future.set_result(result)
