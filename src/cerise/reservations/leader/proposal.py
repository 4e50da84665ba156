"""Composes the next log entry."""

import math

import numpy as np

from cerise.config.alliance import Alliance
from cerise.protocol.records import REQUEST_DTYPE, view_bytes
from cerise.raft.member.member import RaftMember
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.cold.prefetch import send_prefetch_keys
from cerise.reservations.leader.cold.rows import ColdRows
from cerise.reservations.leader.commands import CommandQueue
from cerise.reservations.leader.log_status import LogStatus
from cerise.reservations.leader.planning import add_route_hints
from cerise.reservations.leader.request_path import RequestPath
from cerise.reservations.leader.stages import proposal
from cerise.reservations.peers.chunks import NO_CHUNK, has_messages, take_chunk
from cerise.reservations.peers.peer_streams import PeerStreams
from cerise.reservations.state.batch import (
    Batch,
    Chunk,
    Configuration,
    Resumption,
    create_configuration,
)
from cerise.reservations.state.entry_codec import encode_batch
from cerise.reservations.state.state_machine import StateMachine

# It bounds the time for which one peer's messages in an entry block the loop.
_MAX_CHUNK_MESSAGE_COUNT = 4096


class Proposer:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        *,
        status: LogStatus,
        path: RequestPath,
        cold_rows: ColdRows,
        peers: PeerStreams,
        commands: CommandQueue,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self._status = status
        self._path = path
        self._registers = path.registers
        self._cold_rows = cold_rows
        self._peers = peers
        self._commands = commands
        self.configuration = Configuration()

    def update_alliance(self, alliance: Alliance) -> None:
        self.configuration = create_configuration(alliance, self._machine.region)
        self._registers.is_periodic_entry_due = True
        self._raft.request_proposal()

    def handle_tick(self) -> None:
        """Request a proposal if a timer needs one."""
        if self._commands.directives:
            self._raft.request_proposal()

    def take_proposal(self) -> bytes | None:
        """Close the open batch."""
        machine, status, commands = self._machine, self._status, self._commands
        if status.clock_state == "unknown":
            return None
        include_empty, self._registers.is_periodic_entry_due = (
            self._registers.is_periodic_entry_due,
            False,
        )
        self._registers.commit_record_deadline_seconds = math.inf
        self._cold_rows.begin_entry()
        chunks, deferred_sequences, resumptions = self._take_messages(include_empty)
        directives = self._cold_rows.exchange_directives(commands.take_directives())
        now, state = self._host.get_monotonic_seconds(), self._path.state
        count, arrival_seconds = proposal.select_requests(state, now)
        self._path.perform_effects()
        requests = bytearray(view_bytes(self._path.entry_requests[:count]))
        requests = self._cold_rows.exchange_requests(requests)
        stored_rows = self._cold_rows.end_entry()
        send_prefetch_keys(self._cold_rows.arrays, self._peers.arrays, now)
        self._host.flush_frames()
        has_changes = commands.changes or commands.invalid_changes
        is_due = include_empty or self._registers.awaited_index > self._registers.proposed_index
        if not (requests or chunks or resumptions or directives or has_changes or is_due):
            return None
        hints: dict[int, bytes] = {}
        if requests and add_route_hints(
            machine.routing.routes, self._peers.hints, np.frombuffer(requests, REQUEST_DTYPE)
        ):
            hints = self._take_hints()
        is_outdated = machine.configuration.revision < self.configuration.revision
        # A region that is ahead takes no line changes, and an old log may have lost some.
        is_closed = status.clock_state == "ahead" or status.is_unconfirmed()
        batch = Batch(
            status.entry_version,
            self._raft.epoch,
            self.configuration if is_outdated else None,
            self._peers.control.unreachable_mask | is_closed << machine.region,
            chunks,
            directives,
            commands.changes,
            memoryview(requests),
            hints,
            memoryview(stored_rows),
            deferred_sequences,
            resumptions,
            self._registers.proposed_count == 0,
            commands.invalid_changes,
            self._raft.state.commit_index,
            status.detect_rollback(),
            responsive_peers=self._peers.get_responsive_peers(),
        )
        commands.record_proposal(directives)
        count = len(requests) // REQUEST_DTYPE.itemsize
        proposal.record_entry(state, batch.commit_index, count, arrival_seconds, now)
        return encode_batch(batch)

    def _take_messages(
        self, include_empty: bool
    ) -> tuple[list[Chunk], dict[int, list[int]], list[Resumption]]:
        """Return the next entry's `chunks`, `deferred_sequences` and `resumptions`."""
        chunks, deferred_sequences, resumptions = [], {}, []
        cold_rows, has_storage = self._cold_rows, self._status.has_storage()
        for peer in self._peers.channel_peers:
            # Without storage the streams stall, so the peers refuse the shifts of this region.
            if has_storage and (sequences := cold_rows.resume_messages(peer)):
                epochs = self._machine.streams.get_epochs(peer)
                resumptions.append(Resumption(peer, epochs, sequences))
            can_take = has_storage and cold_rows.can_take_messages(peer)
            max_count = _MAX_CHUNK_MESSAGE_COUNT if can_take else 0
            if (chunk := self._take_chunk(peer, max_count, can_take and include_empty)) is None:
                continue
            chunks.append(chunk)
            if chunk.messages and (sequences := cold_rows.defer_messages(chunk)):
                deferred_sequences[peer] = sequences
            if chunk.messages and has_messages(self._peers.arrays, peer):
                self._raft.request_proposal()
        return chunks, deferred_sequences, resumptions

    def _take_chunk(self, peer: int, max_count: int, include_empty: bool) -> Chunk | None:
        arrays = self._peers.arrays
        if (count := take_chunk(arrays, peer, max_count, include_empty)) == NO_CHUNK:
            return None
        *epochs, received, trimmed, first, applied, running_hash = arrays.chunk.item()
        messages = memoryview(arrays.messages[:count].tobytes())
        return Chunk(peer, tuple(epochs), received, trimmed, first, running_hash, messages, applied)

    def _take_hints(self) -> dict[int, bytes]:
        arrays = self._peers.arrays
        hints = {
            direction: arrays.unlogged_hints[
                direction, : arrays.unlogged_sizes[direction]
            ].tobytes()
            for direction in np.flatnonzero(arrays.unlogged_sizes >= 0).tolist()
        }
        arrays.unlogged_sizes.fill(-1)
        return hints
