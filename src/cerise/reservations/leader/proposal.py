"""The second stage of a request: the leader composes the next log entry."""

import math

import numpy as np

from cerise.config.alliance import Alliance
from cerise.protocol.records import REQUEST_DTYPE
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import TICK_SECONDS, ReplicaHost
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.leader.commit_records import CommitRecords
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.peer_channel import FULL_CHUNK_BYTE_COUNT
from cerise.reservations.leader.peer_streams import PeerStreams
from cerise.reservations.leader.planning import add_route_hints
from cerise.reservations.leader.protection import Protection
from cerise.reservations.leader.request_queue import RequestQueue
from cerise.reservations.leader.search_queues import SearchQueues
from cerise.reservations.state.batch import (
    Batch,
    Chunk,
    Configuration,
    Resumption,
    create_configuration,
)
from cerise.reservations.state.entry_codec import encode_batch
from cerise.reservations.state.state_machine import StateMachine

# Even an idle region commits this often, to advance log time and record acknowledgements.
_PERIODIC_ENTRY_SECONDS = 0.5


class Proposer:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        *,
        status: LogStatus,
        queue: RequestQueue,
        searches: SearchQueues,
        cold_rows: ColdRows,
        peers: PeerStreams,
        commands: CommandQueue,
        protection: Protection,
        commit_records: CommitRecords,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._status = status
        self._queue = queue
        self._searches = searches
        self._cold_rows = cold_rows
        self._peers = peers
        self._commands = commands
        self._protection = protection
        self._commit_records = commit_records
        self.configuration = Configuration()
        self._has_proposed = False
        self._next_periodic_entry_seconds = 0.0
        self._is_periodic_entry_due = True
        # Messages that nobody awaits get an entry of their own only at this time.
        self._message_deadline_seconds = math.inf
        # If no other entry has recorded the commit of the last operations by this time, one is due.
        self._commit_record_deadline_seconds = math.inf

    def update_alliance(self, alliance: Alliance) -> None:
        self.configuration = create_configuration(alliance, self._machine.region)
        self._is_periodic_entry_due = True
        self._raft.request_proposal()

    def schedule_messages(self, now: float) -> None:
        """Have the received messages, which nobody awaits, proposed within a tick."""
        self._message_deadline_seconds = min(self._message_deadline_seconds, now + TICK_SECONDS)

    def schedule_commit_record(self) -> None:
        self._commit_record_deadline_seconds = self._host.get_monotonic_seconds() + TICK_SECONDS

    def handle_tick(self, now: float) -> None:
        """Request a proposal if a timer needs one."""
        if self._searches.has_requests():
            self._searches.reject_expired(now)
            self._raft.request_proposal()
        self._is_periodic_entry_due |= now >= self._commit_record_deadline_seconds
        if now >= self._next_periodic_entry_seconds:
            self._next_periodic_entry_seconds = now + _PERIODIC_ENTRY_SECONDS
            self._is_periodic_entry_due = True
        is_due = self._is_periodic_entry_due or now >= self._message_deadline_seconds
        if is_due or self._commands.directives:
            self._raft.request_proposal()

    def take_proposal(self) -> bytes | None:
        """Close the open batch."""
        machine, status, commands = self._machine, self._status, self._commands
        if status.clock_state == "unknown":
            return None
        include_empty, self._is_periodic_entry_due = self._is_periodic_entry_due, False
        self._message_deadline_seconds = self._commit_record_deadline_seconds = math.inf
        self._cold_rows.begin_entry()
        chunks, deferred_sequences, resumptions = self._take_messages(include_empty)
        directives = self._cold_rows.exchange_directives(commands.take_directives())
        requests = self._take_requests()
        stored_rows = self._cold_rows.end_entry()
        has_changes = commands.changes or commands.invalid_changes
        is_due = include_empty or self._commit_records.is_entry_due
        if not (requests or chunks or resumptions or directives or has_changes or is_due):
            return None
        hints: dict[int, bytes] = {}
        if requests and add_route_hints(
            machine.routing.routes, self._peers.hints, np.frombuffer(requests, REQUEST_DTYPE)
        ):
            hints = self._peers.take_unlogged_hints()
        is_outdated = machine.configuration.revision < self.configuration.revision
        # A region that is ahead takes no line changes, and an old log may have lost some.
        is_closed = status.clock_state == "ahead" or status.is_unconfirmed()
        batch = Batch(
            status.entry_version,
            self._raft.epoch,
            self.configuration if is_outdated else None,
            self._peers.unreachable_mask | is_closed << machine.region,
            chunks,
            directives,
            commands.changes,
            memoryview(requests),
            hints,
            memoryview(stored_rows),
            deferred_sequences,
            resumptions,
            not self._has_proposed,
            commands.invalid_changes,
            self._commit_records.take_commit_index(),
            status.detect_rollback(),
            responsive_peers=self._protection.responsive_peers,
        )
        commands.record_proposal(directives)
        self._has_proposed = True
        return encode_batch(batch)

    def _take_requests(self) -> bytearray:
        now = self._host.get_monotonic_seconds()
        arrival_seconds, requests = self._queue.take_requests(now)
        requests = self._searches.exchange_requests(requests, now)
        if requests := self._cold_rows.exchange_requests(requests):
            self._queue.record_proposal(len(requests), arrival_seconds, now)
        if self._queue.has_requests():
            self._raft.request_proposal()
        return requests

    def _take_messages(
        self, include_empty: bool
    ) -> tuple[list[Chunk], dict[int, list[int]], list[Resumption]]:
        """Return the next entry's `chunks`, `deferred_sequences` and `resumptions`."""
        chunks, deferred_sequences, resumptions = [], {}, []
        cold_rows = self._cold_rows
        # Without storage the streams stall, so the peers refuse the shifts that need this region.
        for peer, channel in self._peers.channels.items() if self._status.has_storage() else ():
            if sequences := cold_rows.resume_messages(peer):
                resumptions.append(Resumption(peer, channel.epochs, sequences))
            if (
                not cold_rows.can_take_messages(peer)
                or (chunk := channel.take_chunk(include_empty)) is None
            ):
                continue
            chunks.append(chunk)
            if chunk.messages and (sequences := cold_rows.defer_messages(chunk)):
                deferred_sequences[peer] = sequences
            if len(chunk.messages) >= FULL_CHUNK_BYTE_COUNT:
                self._raft.request_proposal()
        chunks += self._protection.take_receipts()
        return chunks, deferred_sequences, resumptions
