"""A replica's end of the streams with all other regions: the rare paths around the kernels."""

import math
from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from cerise.config.alliance import Alliance
from cerise.config.cluster_version import (
    FIRST_CLUSTER_VERSION,
    MAX_CLUSTER_VERSION,
    MIN_CLUSTER_VERSION,
)
from cerise.config.failover import derive_failover_timers
from cerise.native.buffers import copy_to_array
from cerise.native.reference import create_reference, update_reference
from cerise.native.stages import NO_DATA, OK, Stage
from cerise.protocol.codes import NO_REGION
from cerise.raft.core.clock import ClockReading
from cerise.raft.shared import SharedArrays
from cerise.reservations.destinations import get_peer_destination
from cerise.reservations.host import ReplicaHost
from cerise.reservations.legacy.stream_frames import convert_from_version_5
from cerise.reservations.peers import channels, receiving, sending
from cerise.reservations.peers.allocation import create_peers, reset_channel, reset_term
from cerise.reservations.peers.frame import (
    CLOCK_FRAME_DTYPE,
    FRAME_MARKER,
    FrameType,
    join_hints,
)
from cerise.reservations.peers.layout import NO_SLOT, PREFETCH_STAGE, Control
from cerise.reservations.peers.validation import FrameError
from cerise.reservations.state.hints import CLOSED_HINT, SitePeaks, encode_hints, group_counters
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.outbox_files import OutboxSegment
from cerise.reservations.table.packing import Bytes
from cerise.transport import ProtocolError

_HINT_SECONDS = 0.1
_NOTICE_SECONDS = 0.02
_MAX_FRAME_COUNT = 1024
# While a peer changes its leader, a shift waits this many times `prepare_timeout_ms`.
_FAILOVER_TIMEOUT_FACTOR = 3
# The index of `log_version` in a frame.
_VERSION_OFFSET = 3


class _Acknowledgement(NamedTuple):
    """It keeps `segment`, which the log may drop before it has been read."""

    end_sequence: int
    running_hash: int
    segment: OutboxSegment


class PeerStreams:
    """The inboxes last as long as the replica, and the channels as long as its term as leader."""

    def __init__(
        self, machine: StateMachine, shared: SharedArrays, host: ReplicaHost, alliance: Alliance
    ) -> None:
        self._machine = machine
        self._host = host
        self.control = control = Control(
            first_version=FIRST_CLUSTER_VERSION,
            min_version=MIN_CLUSTER_VERSION,
            max_version=MAX_CLUSTER_VERSION,
            max_frame_count=_MAX_FRAME_COUNT,
        )
        self._arrays = create_peers(control, machine.arrays, shared, host.statistics, host.frames)
        self.arrays = create_reference(self._arrays)
        # The peers that have a channel.
        self.channel_peers: list[int] = []
        self._epochs: list[int] = []
        # The latest acknowledgement of a spilled message, until its hash is known to match.
        self._unverified_by_peer: dict[int, _Acknowledgement] = {}
        self._handle_new_channel: Callable[[int], None] = lambda _peer: None
        self._own_hints: dict[int, bytes] = {}
        # The counters whose hints are due, in one group for each tick.
        self._hint_groups: list[list[int]] = []
        self._site_peaks = SitePeaks()
        self._next_hint_seconds = self._next_notice_seconds = 0.0
        self.update_alliance(alliance)

    @cached_property
    def frame_stage(self) -> Stage:
        return Stage(receiving.handle_frame, self.arrays)

    def bind_prefetch_stage(self, stage: Stage | None) -> None:
        """Until the term ends, have `stage(keys, peer)` called with the keys that a peer sends."""
        self._arrays.stages.bind(PREFETCH_STAGE, stage)

    def replace_machine(self, machine: StateMachine) -> None:
        self._machine, self._arrays = machine, self._arrays._replace(state=machine.arrays)
        update_reference(self.arrays, self._arrays)

    def update_alliance(self, alliance: Alliance) -> None:
        self._alliance, control, topology = alliance, self.control, alliance.topology
        settings = topology.reservations
        failover = derive_failover_timers(settings.deadline_ms)
        control.region_count = len(topology.regions)
        control.direction_count = topology.direction_count
        control.timeout_seconds = settings.prepare_timeout_ms / 1000
        control.max_vote_delay_seconds = settings.max_vote_delay_ms / 1000
        control.peer_silence_seconds = failover.peer_silence_seconds
        control.copy_delay_seconds = failover.copy_delay_seconds
        control.recent_progress_seconds = failover.recent_progress_seconds
        control.slow_timeout_seconds = settings.deadline_ms / 1000 - failover.refusal_seconds
        control.failover_timeout_seconds = _FAILOVER_TIMEOUT_FACTOR * control.timeout_seconds
        for peer in range(control.region_count):
            self._arrays.inboxes["min_epoch"][peer] = alliance.get_region_epoch(peer)
            self._update_members(peer)
        if control.is_leading:
            self._open_channels()

    def start_term(self, epoch: int, term: int, handle_new_channel: Callable[[int], None]) -> None:
        """Open the channels. Call back with the peer of each, now and when its epochs change."""
        control = self.control
        control.is_leading, control.epoch, control.term = True, epoch, term
        control.is_cold_start = self._machine.recovery.cold_region_count > 0
        self._handle_new_channel, self._next_hint_seconds = handle_new_channel, 0.0
        self._own_hints, self._hint_groups = {}, []
        reset_term(self._arrays)
        self._open_channels()

    def end_term(self) -> None:
        self.control.is_leading, self.channel_peers, self._unverified_by_peer = False, [], {}
        self.control.channel_mask = self.control.unreachable_mask = 0
        self._handle_new_channel = lambda _peer: None
        self.bind_prefetch_stage(None)

    def handle_frame(self, peer: int, slot: int, payload: bytes) -> None:
        """Take a frame whose sender's certificate names the replica `slot` of the region `peer`."""
        if payload and payload[0] != FRAME_MARKER:
            payload = convert_from_version_5(payload)
        now = self._host.get_monotonic_seconds()
        status = receiving.receive_frame(self.arrays, copy_to_array(payload), peer, slot, now)
        if status != OK:
            part = FrameError(status).name.lower()
            if status == FrameError.LOG_VERSION:
                part += f"={payload[_VERSION_OFFSET]}"
            raise ProtocolError(f"region {peer} sent a stream frame with invalid {part}")
        if self.control.channel_mask >> peer & 1:
            self._compare_spilled_hash(peer)
        self._host.flush_frames()

    def send_new_messages(self) -> None:
        """Send what the entries that Python has just applied have put in the outboxes."""
        self.control.is_cold_start = self._machine.recovery.cold_region_count > 0
        if self._machine.streams.epochs != self._epochs:
            self._open_channels()
        sending.send_new_messages(self.arrays, self._host.get_monotonic_seconds())
        self._host.flush_frames()

    def finish_tick(self, now: float, is_closed: bool = False) -> float:
        """Do what `timers.handle_tick` leaves to Python. Return when that is due again.

        `is_closed` is `LeaderRegisters.is_closed`.
        """
        for peer in list(self._unverified_by_peer):
            self._verify_acknowledgement(peer)
        if has_spilled := self._machine.streams.has_spilled_backlog():
            for peer in self.channel_peers:
                self._compare_spilled_hash(peer)
                self._send_spilled_messages(peer, now)
        self._send_due_hints(now, is_closed)
        self._host.flush_frames()
        return now if has_spilled or self._hint_groups else self._next_hint_seconds

    def _send_due_hints(self, now: float, is_closed: bool) -> None:
        lines, operator_count = self._machine.lines, len(self._alliance.topology.operators)
        if not self._hint_groups and now >= self._next_hint_seconds:
            self._next_hint_seconds = now + _HINT_SECONDS
            groups = group_counters(lines.ledger, lines.initial_limits_kw, operator_count)
            self._hint_groups = groups or [[]]
        if self._hint_groups:
            self._site_peaks.refresh_slice(lines.ledger)
            counters, peaks_kw = self._hint_groups.pop(0), self._site_peaks.peaks_kw
            hints = encode_hints(self._machine.arrays, counters, operator_count, peaks_kw)
            if is_closed or self._machine.get_register("rebuilding_mask"):
                hints = dict.fromkeys(hints, CLOSED_HINT)
            self._own_hints |= hints
            sending.send_hints(self.arrays, copy_to_array(join_hints(hints)), now)

    def copy_hints(self) -> dict[int, bytes]:
        """Return the latest hint of each counter that has had one in this term, in any region."""
        rows, sizes = self._arrays.unlogged_hints, enumerate(self._arrays.hint_sizes.tolist())
        return {x: rows[x, :size].tobytes() for x, size in sizes if size >= 0} | self._own_hints

    def rewind(self, peer: int, slot: int) -> None:
        """Send the unacknowledged messages to that replica again."""
        self._arrays.sent_sequences[peer, slot] = 0

    def send_reading(self, reading: ClockReading) -> None:
        """Send this leader's time to every replica of every other region in the manifest."""
        fields = FRAME_MARKER, FrameType.CLOCK, self._machine.region, *reading
        frame = np.array([fields], CLOCK_FRAME_DTYPE).view(np.uint8)
        self._broadcast_frame(frame)

    def send_notices(self) -> None:
        """Tell every other region of an election here, without waiting for a frame to reply to."""
        now = self._host.get_monotonic_seconds()
        if now >= self._next_notice_seconds:
            self._next_notice_seconds = now + _NOTICE_SECONDS
            self._broadcast_frame(NO_DATA)

    def _broadcast_frame(self, frame: Bytes) -> None:
        for peer in range(len(self._alliance.topology.regions)):
            for slot in self._alliance.list_leader_slots(peer) * (peer != self._machine.region):
                sending.send_frame(self.arrays, get_peer_destination(peer, slot), frame)
        self._host.flush_frames()

    def get_reading(self, peer: int) -> tuple[ClockReading, float]:
        """Return the peer's latest reading of this term, and the time of its arrival."""
        inbox = self._arrays.inboxes[peer]
        reading = ClockReading(int(inbox["known_time_ms"]), int(inbox["unconfirmed_time_ms"]))
        return reading, float(inbox["reading_seconds"])

    def get_leader_slot(self, peer: int) -> int:
        return int(self._arrays.inboxes["leader_slot"][peer])

    def get_contact_seconds(self, peer: int) -> float:
        return float(self._arrays.inboxes["last_contact_seconds"][peer])

    def get_known_region_count(self, peer: int) -> int:
        """Return how many regions the peer's log knows, or 0."""
        return int(self._arrays.headers["region_count"][peer])

    def get_responsive_peers(self) -> bytes:
        """Return `Batch.responsive_peers`."""
        return self._arrays.responsive_peers.tobytes().rstrip(bytes([NO_REGION]))

    def count_backlog(self, peer: int) -> int:
        return channels.count_backlog(self.arrays, peer)

    def is_acknowledged(self, peer: int, end_sequence: int) -> bool:
        """Return whether the peer has committed every message before `end_sequence`."""
        if unverified := self._unverified_by_peer.get(peer):
            # The hash of a later acknowledgement covers its messages too.
            end_sequence = max(end_sequence, unverified.end_sequence + 1)
        return bool(self._arrays.channels["acknowledged_sequence"][peer] >= end_sequence)

    def is_reachable(self, peer: int) -> bool:
        """Return whether new shifts may be sent to the peer, as of the last tick or its frame."""
        return not self.control.unreachable_mask >> peer & 1

    def list_impaired_peers(self, now: float) -> list[int]:
        """Return the peers that are not responsive, or to which frames have recently been stuck.

        A change of the peer's leader looks the same, so it is excluded.
        """
        responsive_peers, channels = self.get_responsive_peers(), self._arrays.channels
        max_election_seconds = now - self.control.max_vote_delay_seconds
        return [
            peer
            for peer in self.channel_peers
            if (peer not in responsive_peers or now < channels["spare_end_seconds"][peer])
            and channels["election_seconds"][peer] < max_election_seconds
        ]

    def may_catch_up(self, peer: int) -> bool:
        """Return False for a lagging peer that is unreachable, rebuilds, or has a cold start."""
        header = self._arrays.headers[peer]
        withholds_echo = header["known_epoch"] >= 0 and not header["has_echo"]
        return self.is_reachable(peer) and not withholds_echo

    def detect_rollback(self) -> bool:
        return channels.detect_rollback(self.arrays)

    def find_lagging_peers(self, seconds: float) -> dict[int, float]:
        """Return the peers whose messages up to the monotonic time `seconds` may be unapplied.

        The value is the monotonic time before which all of them are applied.
        """
        times = self._arrays.channels["complete_seconds"].tolist()
        complete_seconds_by_peer = {
            peer: times[peer] if peer in self.channel_peers else -math.inf
            for peer in range(len(self._epochs))
            if peer != self._machine.region
        }
        return {peer: time for peer, time in complete_seconds_by_peer.items() if time < seconds}

    def _update_members(self, peer: int) -> None:
        channels, alliance = self._arrays.channels, self._alliance
        channels["replica_count"][peer] = alliance.count_voters(peer)
        channels["slot_mask"][peer] = sum(1 << slot for slot in alliance.list_leader_slots(peer))

    def _open_channels(self) -> None:
        """Have a channel to each region that both the log and the manifest know, for its epochs."""
        streams, now = self._machine.streams, self._host.get_monotonic_seconds()
        self._epochs = streams.epochs
        for peer in range(min(len(self._alliance.topology.regions), len(self._epochs))):
            epochs = self._arrays.channels[["peer_epoch", "own_epoch"]].item(peer)
            is_open = peer in self.channel_peers and epochs == streams.get_epochs(peer)
            if peer != self._machine.region and not is_open:
                reset_channel(self._arrays, peer, now)
                self._update_members(peer)
                self._unverified_by_peer.pop(peer, None)
                self.control.channel_mask |= 1 << peer
                self.channel_peers = sorted({*self.channel_peers, peer})
                self._compare_spilled_hash(peer)
                self._handle_new_channel(peer)

    def _compare_spilled_hash(self, peer: int) -> None:
        """Do what `compare_hash` does, if the last acknowledged message has left the ring."""
        if end := channels.find_spilled_acknowledgement(self.arrays, peer):
            streams = self._machine.streams
            streams.load_messages(peer, end - 1, self._host)
            segment = streams.find_segments(peer, end - 1)[0]
            running_hash = self._arrays.headers["received_hash"].item(peer)
            self._unverified_by_peer[peer] = _Acknowledgement(end, running_hash, segment)
            self._verify_acknowledgement(peer)

    def _verify_acknowledgement(self, peer: int) -> None:
        end, running_hash, segment = self._unverified_by_peer[peer]
        channel = self._arrays.channels[peer]
        channel["unverified_sequence"] = end
        if segment.content is not None:
            hashes = segment.content[1].view(np.uint64)
            if hashes.item(end - 1 - segment.first_sequence) == running_hash:
                del self._unverified_by_peer[peer]
                channel["unverified_sequence"] = 0
            else:
                channel["has_other_hash"] = True

    def _send_spilled_messages(self, peer: int, now: float) -> None:
        streams, slot = self._machine.streams, self.get_leader_slot(peer)
        if slot == NO_SLOT:
            return
        start, end = sending.find_unsent_range(self.arrays, peer, slot, now)
        end = min(end, streams.outboxes.spilled_sequences.item(peer))
        while start < end and streams.load_messages(peer, start, self._host):
            messages, hashes = streams.read_messages(peer, start, end)
            if not sending.send_messages(self.arrays, peer, slot, start, messages, hashes, now):
                return
            start += len(messages)
