"""The real Replica on a simulated node."""

import random

import numpy as np
from msgspec.structs import replace

from cerise.config.cluster_version import MIN_CLUSTER_VERSION
from cerise.native.buffers import copy_to_array
from cerise.native.frames import create_frame_queue, take_frames
from cerise.native.stages import OK
from cerise.protocol.records import RESPONSE_DTYPE, view_records
from cerise.protocol.replica_wire import FrameKind
from cerise.reservations.destinations import (
    DESTINATION_COUNT,
    MAX_SLOT_COUNT,
    get_gateway_destination,
    get_peer_destination,
    get_peer_source,
    get_spare_destination,
)
from cerise.reservations.host import TICK_SECONDS
from cerise.reservations.node.control_service import handle_call
from cerise.reservations.node.replica import Replica
from cerise.reservations.peers.frame import HEADER_DTYPE, HEADER_SIZE, STREAM_FRAME_KIND
from cerise.reservations.state.entry_codec import decode_batch
from cerise.reservations.statistics import create_statistics
from tests.reservations.old_formats import encode_batch
from tests.reservations.simulation.last_votes import predict_acceptances
from tests.reservations.simulation.version_5_receipts import install_replies
from tests.reservations.support import MemoryStorage


def get_gateway_name(region, gateway_index):
    return f"gateway{region}-{gateway_index}"


def withhold_messages(monkeypatch, grid, region):
    """Let the region's leader send only heartbeats, as while it reads its outbox from a file."""
    replica = grid.groups[region].get_leader().application
    send_to_peer = replica.host.send_to_peer

    def send_heartbeat(peer, slot, payload, is_spare):
        if len(payload) > HEADER_SIZE:
            header = np.frombuffer(bytearray(payload), HEADER_DTYPE, 1)
            header[["message_size", "key_size", "hint_size"]] = 0
            payload = header.tobytes()
            grid.simulation.call_later(0, replica.peers.rewind, peer, slot)
        send_to_peer(peer, slot, payload, is_spare)

    monkeypatch.setattr(replica.host, "send_to_peer", send_heartbeat)


class SimulatedHost:
    has_free_disk = True

    def __init__(self, grid, region, node):
        self._grid = grid
        self._region = region
        self._node = node
        self._generator = random.Random(grid.generator.getrandbits(64))
        self._tick_number = 0
        self.files = MemoryStorage(node.files, self._generator)
        self.frames = create_frame_queue(DESTINATION_COUNT)
        # One slot gets its messages in several frames, as under packet loss.
        small_sizes = slice(get_peer_destination(0, 2), None, MAX_SLOT_COUNT)
        self.frames.destinations["max_payload_size"][small_sizes] = 500
        self.statistics = create_statistics()
        self.replica = None
        self.member_calls = {}

    def get_monotonic_seconds(self):
        return self._node.get_monotonic_seconds()

    def get_read_budget(self):
        """Nothing, as with a cold cache; one row; or all."""
        return self._generator.choice([0, 1, 10_000])

    def schedule_tick(self):
        self._tick_number = number = self._tick_number + 1
        self._node.call_later(
            TICK_SECONDS, lambda: number == self._tick_number and self.replica.handle_tick()
        )

    def bind_leader_stages(self, _stages):
        """The replica's methods call the same stages, and tests can wrap those."""

    def flush_frames(self):
        for destination, kind, payload in take_frames(self.frames):
            if kind != STREAM_FRAME_KIND:
                self.send_to_gateway(destination - get_gateway_destination(0), kind, payload)
                continue
            is_spare = destination >= get_spare_destination(0, 0)
            source = destination - (get_spare_destination if is_spare else get_peer_destination)(
                0, 0
            )
            self.send_to_peer(*divmod(source, MAX_SLOT_COUNT), payload, is_spare)

    def flush_frames_now(self):
        self.flush_frames()

    def send_to_gateway(self, gateway_index, kind, payload):
        if kind == FrameKind.ANSWERS:
            self._grid.record_sent_responses(self.replica, view_records(payload, RESPONSE_DTYPE))
        self._node.send(
            get_gateway_name(self._region, gateway_index), (kind, self._node.slot, bytes(payload))
        )

    def send_to_peer(self, region, slot, payload, is_spare):
        message = ("stream", self._region, self._node.slot, payload, is_spare)
        self._node.send(self._grid.groups[region].nodes[slot].name, message)

    def call_member(self, attempt, request, handle_result):
        others = [node for node in self._grid.groups[self._region].nodes if node is not self._node]
        self.member_calls[call_id := self._generator.getrandbits(64)] = handle_result
        self._node.send(others[attempt % len(others)].name, ("fetch", call_id, request))
        self._node.call_later(0.5, self.finish_member_call, call_id, None)

    def finish_member_call(self, call_id, result):
        if handle_result := self.member_calls.pop(call_id, None):
            handle_result(result)

    def run_job(self, queue, job, handle_result):
        def report_result(get_result):
            self._node.call_later(
                self._generator.uniform(0, 0.02), lambda: handle_result(get_result())
            )

        delay_seconds = self._generator.choice([0.001, 0.01, 0.1])
        self._node.call_later(delay_seconds, self._node.run_in_background, job, report_result)


class SimulatedReplica(Replica):
    """Takes its input from simulated messages, and reports its state after every entry."""

    def __init__(self, grid, region, node):
        host = SimulatedHost(grid, region, node)
        super().__init__(grid.alliance, region, node.raft, host, node.slot)
        self._adopt_version(grid.alliance.active_version)
        host.replica = self
        node.raft.snapshot_store.request_repair = host.files.corrupt_names.add
        self._grid = grid
        self._node = node
        # The term and the batches that this replica has proposed in it, but not applied.
        self._proposal_term, self._unapplied_batches = 0, []
        self._answered_index = self._checked_index = 0

    def update_alliance(self, alliance):
        self._adopt_version(alliance.active_version)
        super().update_alliance(alliance)

    def _adopt_version(self, active_version):
        self.manifest_version = active_version
        if active_version < MIN_CLUSTER_VERSION:
            install_replies()
        # A frame of the minimum version would make the other regions leave version 5.
        self.peers.control.min_version = min(active_version, MIN_CLUSTER_VERSION)

    def take_proposal(self):
        grid = self._grid
        if self.leader is not None and grid.writes_version_4:
            first_leader = grid.first_leader_by_region.setdefault(self.machine.region, self.leader)
            if first_leader is not self.leader:
                grid.end_version_4()
        if self.leader is not None and self.manifest_version < MIN_CLUSTER_VERSION:
            # The leader writes what one of an earlier release would have left in the log.
            version = max(self.machine.entry_version, self.peers.control.log_version, 5)
            self.leader.path.registers.entry_version = 4 if grid.writes_version_4 else version
            self.leader.path.registers.has_rare_content = True
        payload = super().take_proposal()
        if payload is not None and payload[1] < MIN_CLUSTER_VERSION:
            batch = decode_batch(payload[:1] + bytes([MIN_CLUSTER_VERSION]) + payload[2:])
            payload = encode_batch(replace(batch, format_version=payload[1]))
        if payload is not None and self._grid.handle_last_vote is not None:
            self._report_last_votes(decode_batch(payload))
        return payload

    def has_unapplied_responses(self):
        return self.applied_index < self._answered_index

    def _report_last_votes(self, batch):
        if self._proposal_term != self.leader.term:
            self._proposal_term, self._unapplied_batches = self.leader.term, []
        self._unapplied_batches.append(batch)
        del self._unapplied_batches[: -(self.raft.state.log.last_index + 1 - self.applied_index)]
        for response in predict_acceptances(self.machine, self._unapplied_batches):
            if batch.format_version == 4:
                self._answered_index = self.raft.state.log.last_index + 1
                gateway_index = response["gateway_index"].item()
                self.host.send_to_gateway(gateway_index, FrameKind.ANSWERS, response.tobytes())
            shift = self._grid.history.shifts[response["id_low"].item()]
            self._grid.handle_last_vote(self.machine, shift)

    def _receive_stream_frame(self, peer, slot, payload):
        """Offer the frame to its stage first, as the engine does."""
        source, now_ns = get_peer_source(peer, slot), round(self.host.get_monotonic_seconds() * 1e9)
        if self.peers.frame_stage(copy_to_array(payload), source, STREAM_FRAME_KIND, now_ns) != OK:
            self.handle_stream_frame(peer, slot, payload)
        elif self.leader is not None:
            self.leader.path.perform_effects()
        else:
            self.host.flush_frames()

    def handle_message(self, source_name, message):
        kind, *arguments = message
        if kind == "stream":
            self._receive_stream_frame(*arguments[:3])
        elif kind == "requests":
            self.handle_requests(*arguments)
        elif kind == "connect":
            self.synchronize_gateway(*arguments)
        elif kind == "fetch":
            call_id, request = arguments
            self.handle_fetch(
                request, lambda result: self._node.send(source_name, ("page", call_id, result))
            )
        elif kind == "page":
            self.host.finish_member_call(*arguments)
        else:
            (call,) = arguments
            handle_call(self, call, lambda result: self._node.send(source_name, (call, result)))

    def apply_entries(self, entries):
        for entry in entries:
            super().apply_entries([entry])
            self.check_state()

    def check_state(self):
        """Also called after each step, in which the apply stage may have applied entries."""
        if self.applied_index != self._checked_index:
            self._checked_index = self.applied_index
            self._grid.check_agreement(self)
