"""Owns the state of the kernels in `stages/`, and calls them for the rest of the leader."""

import math

import numpy as np

from cerise.config.reservations import ReservationSettings
from cerise.native.buffers import copy_to_array, create_sparse_array, view_bytes
from cerise.native.reference import create_reference
from cerise.native.stages import NO_DATA, Stage
from cerise.protocol.codes import Kind
from cerise.protocol.records import REQUEST_DTYPE, Records
from cerise.raft.member.member import RaftMember
from cerise.reservations.entry.layout import ENTRY_HEADER_SIZE, MAX_ENTRY_RECORD_COUNT
from cerise.reservations.host import LeaderStages, ReplicaHost
from cerise.reservations.leader.cold.layout import Cold
from cerise.reservations.leader.stages import (
    admission,
    delivery,
    holds,
    proposal,
    responses,
    state,
    timers,
)
from cerise.reservations.leader.stages.commands import create_scan_command
from cerise.reservations.leader.stages.queues import count_items, truncate_items, view_items
from cerise.reservations.leader.stages.searches import MAX_WORK_NS
from cerise.reservations.peers.layout import Peers
from cerise.reservations.records import KEY_DTYPE
from cerise.reservations.state.batch import Batch, LeaderCommand
from cerise.reservations.state.state_machine import StateMachine

# Bounds the snapshots and scans of an isolated region's unprotected outcomes, at 10 MiB.
_MAX_RELEASE_COUNT = 2**16


def _create_stages(leader: state.LeaderState, sources: proposal.Sources) -> LeaderStages:
    return LeaderStages(
        Stage(admission.admit_requests, leader),
        Stage(proposal.propose_entry, sources),
        Stage(delivery.deliver_entry, sources),
        Stage(timers.run_timers, sources),
    )


def _create_sources(leader: state.LeaderState, peers: Peers, cold: Cold) -> proposal.Sources:
    sequences = create_sparse_array(MAX_ENTRY_RECORD_COUNT, np.int64)
    return create_reference(proposal.Sources(leader, peers, cold, create_scan_command(), sequences))


def load_leader_kernels(peers: Peers, cold: Cold) -> None:
    """Call every kernel once, with nothing to do."""
    fields = peers.shared, peers.state, peers.frames, peers.statistics
    leader = create_reference(state.create_state(state.LeaderRegisters(), *fields, 0))
    sources, entry = _create_sources(leader, peers, cold), np.empty(ENTRY_HEADER_SIZE, np.uint8)
    _create_stages(leader, sources)
    proposal.begin_proposal(sources, entry, 0.0)
    proposal.end_proposal(sources, entry, False, 0.0)
    keys = np.empty(0, KEY_DTYPE)
    admission.is_overloaded(leader, 0.0)
    delivery.deliver_outputs(leader, 0, 0, 0, False, 0.0)
    responses.send_unlogged_responses(leader, NO_DATA, 0.0)
    holds.add_holds(leader, keys, 0.0, 0.0, 0.0)


class RequestPath:
    """Belongs to one term."""

    def __init__(
        self,
        machine: StateMachine,
        raft: RaftMember,
        host: ReplicaHost,
        settings: ReservationSettings,
        peers: Peers,
        cold: Cold,
        inherited_hold_count: int,
    ) -> None:
        self._machine = machine
        self._raft = raft
        self._host = host
        self.registers = state.LeaderRegisters(
            deadline_seconds=settings.deadline_ms / 1000,
            max_wait_seconds=settings.max_wait_seconds,
            max_answer_seconds=settings.max_vote_delay_ms / 1000,
            max_release_count=_MAX_RELEASE_COUNT,
            commit_record_deadline_seconds=math.inf,
            search_budget_ns=MAX_WORK_NS,
            search_refill_seconds=host.get_monotonic_seconds(),
            sweep_count=machine.unprotected.sweep_count,
        )
        fields = raft.shared, machine.arrays, host.frames, host.statistics
        self.state = create_reference(
            state.create_state(self.registers, *fields, inherited_hold_count)
        )
        self.sources = _create_sources(self.state, peers, cold)
        self.stages = _create_stages(self.state, self.sources)

    def admit_requests(self, gateway_index: int, payload: bytes) -> int:
        """Return the status of the `requests` stage."""
        now_ns = round(self._host.get_monotonic_seconds() * 1e9)
        status = self.stages.requests(copy_to_array(payload), gateway_index, 0, now_ns)
        self.perform_effects()
        return status

    def is_overloaded(self) -> bool:
        return bool(admission.is_overloaded(self.state, self._host.get_monotonic_seconds()))

    def deliver_entry(self, payload: bytes, log_index: int) -> None:
        """Deliver an entry that the `apply` stage has applied."""
        self.stages.deliver(copy_to_array(payload), log_index)
        self.perform_effects()

    def deliver_outputs(self, batch: Batch, log_index: int) -> None:
        delivery.deliver_outputs(
            self.state,
            log_index,
            batch.commit_index,
            len(batch.requests) // REQUEST_DTYPE.itemsize,
            bool(batch.invalid_changes or batch.old_refusals) or batch.count_operations() > 0,
            self._host.get_monotonic_seconds(),
        )
        self.perform_effects()

    def send_responses(self, records: Records) -> None:
        """Send the answers to admitted requests that enter no entry."""
        data = copy_to_array(view_bytes(records).data)
        responses.send_unlogged_responses(self.state, data, self._host.get_monotonic_seconds())
        self.perform_effects()

    def run_timers(self) -> int:
        """Return the status of the `timer` stage. `perform_effects` must follow."""
        return self.stages.timer(NO_DATA, round(self._host.get_monotonic_seconds() * 1e9))

    @property
    def has_scan_command(self) -> bool:
        return bool(count_items(self.sources.scan.keys) > 0)

    def load_scan_command(self, command: LeaderCommand) -> None:
        """Have the next entries take `command`, of SCAN_KINDS. The previous one must be used up."""
        scan, keys = self.sources.scan, np.frombuffer(command.keys, KEY_DTYPE)
        scan.header[0] = command.kind, command.region
        view_bytes(scan.keys.records[: len(keys)])[:] = view_bytes(keys)
        truncate_items(scan.keys, len(keys))
        self._raft.request_proposal()

    def unload_curtailment(self) -> LeaderCommand | None:
        """Remove and return what is left of a loaded CURTAIL command."""
        scan = self.sources.scan
        kind, source = scan.header[0].item()
        if kind != Kind.CURTAIL or not self.has_scan_command:
            return None
        keys = view_items(scan.keys).tobytes()
        truncate_items(scan.keys, 0)
        return LeaderCommand(kind, source, memoryview(keys))

    def perform_effects(self) -> None:
        """Send the frames that a kernel has queued, and pass on its request for a proposal."""
        self._host.flush_frames()
        if self._raft.state.is_proposal_requested:
            self._raft.state.is_proposal_requested = False
            self._raft.request_proposal()
