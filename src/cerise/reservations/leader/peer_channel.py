"""The leader's side of the stream pair with one peer region."""

import math
from collections import defaultdict

from msgspec.structs import replace

from cerise.config.failover import derive_failover_timers
from cerise.config.reservations import ReservationSettings
from cerise.protocol.codes import Kind
from cerise.reservations.host import ReplicaHost
from cerise.reservations.leader.inbox import NO_LEADERSHIP, Inbox
from cerise.reservations.records import (
    MESSAGE_DTYPE,
)
from cerise.reservations.state.batch import (
    Chunk,
    ReceiverState,
    StreamFrame,
    StreamProgress,
    encode_stream_frame,
)
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.statistics import PEER_STAGE, record_latency

_HEARTBEAT_SECONDS = 0.02
_MIN_SILENCE_SECONDS = 3 * _HEARTBEAT_SECONDS
# While the peer changes its leader, a shift waits this many times `prepare_timeout_ms`.
_FAILOVER_TIMEOUT_FACTOR = 3
# These two bound the time that one entry, or one burst of sends, can block the loop.
_MAX_CHUNK_MESSAGE_COUNT = 4096
_MAX_BURST_MESSAGE_COUNT = 4 * _MAX_CHUNK_MESSAGE_COUNT
_MAX_IN_FLIGHT_MESSAGE_COUNT = 2**18
# The shifts of a backlog this old are in files at both ends. Few of its messages are in flight, so
# that reading them leaves the two leaders time for their other requests.
_OLD_BACKLOG_SECONDS = 3.0
_MAX_OLD_IN_FLIGHT_COUNT = 384
# New shifts avoid a peer that has this many unacknowledged messages, which bounds the outbox.
_MAX_BACKLOG_MESSAGE_COUNT = 2**19
_CHUNK_HEADER_BYTES = 100
_NO_MESSAGES = memoryview(b"")
_MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
_KIND_OFFSET = MESSAGE_DTYPE.fields["kind"][1]  # type: ignore[index]
FULL_CHUNK_BYTE_COUNT = _MAX_CHUNK_MESSAGE_COUNT * _MESSAGE_SIZE
_COMMIT_KIND = bytes([Kind.COMMIT])
# No outcome is protected by the receipt of these.
_UNCONFIRMED_KINDS = bytes([Kind.PREPARE, Kind.VOTE, Kind.COMMIT, Kind.RELEASED, Kind.TERMS])
# The estimate of a round trip is the least sample, and rises by at most this at each tick.
_ROUND_TRIP_RISE_SECONDS = 0.001


def _has_other_kind(messages: memoryview, kinds: bytes) -> bool:
    # Bytes are sliced several times as fast as a memoryview.
    return bool(messages.tobytes()[_KIND_OFFSET::_MESSAGE_SIZE].strip(kinds))


def is_awaited(messages: memoryview) -> bool:
    """Return False if all are of Kind.COMMIT, which delays no answer and frees no capacity."""
    return _has_other_kind(messages, _COMMIT_KIND)


class PeerChannel:
    """Sends the outbox with go-back-N retransmission, and cuts the inbox into log chunks."""

    def __init__(
        self,
        machine: StateMachine,
        host: ReplicaHost,
        inbox: Inbox,
        *,
        peer: int,
        replica_count: int,
        epoch: int,
        term: int,
        settings: ReservationSettings,
    ) -> None:
        self._machine = machine
        self._streams = machine.streams
        self._region = machine.region
        self._host = host
        self._inbox = inbox
        self._peer = peer
        self._slots = range(replica_count)
        self._epoch = epoch
        self._term = term
        self._timeout_seconds = settings.prepare_timeout_ms / 1000
        self._failover_timeout_seconds = _FAILOVER_TIMEOUT_FACTOR * self._timeout_seconds
        self._max_vote_delay_seconds = settings.max_vote_delay_ms / 1000
        self._timers = derive_failover_timers(settings.deadline_ms)
        self._slow_timeout_seconds = settings.deadline_ms / 1000 - self._timers.refusal_seconds
        self.epochs = self._streams.get_epochs(peer)
        self._acknowledged_sequence = 0
        # The peer's latest `Chunk.applied_sequence`, and the latest one that was proposed.
        self._applied_sequence = self._proposed_applied_sequence = 0
        # This region's last sent `Chunk.applied_sequence`, and the one that the peer awaits.
        self._sent_receipt_sequence = self._awaited_receipt_sequence = 0
        self._read_positions()
        self._proposed_sequence = self._received_sequence
        backlog_end = self._streams.get_positions(peer)[1]
        is_long = backlog_end - self._acknowledged_sequence > _MAX_IN_FLIGHT_MESSAGE_COUNT
        self._old_end_sequence = backlog_end if is_long else 0
        self._sent_sequences: dict[int, int] = defaultdict(int)
        self._known_leadership = inbox.leadership
        now = host.get_monotonic_seconds()
        self._start_seconds = self._progress_seconds = self._rewind_seconds = now
        self._applied_seconds = now
        self.round_trip_seconds = math.inf
        self._send_seconds = self._election_seconds = float("-inf")
        # (sequence, send time) of the one message whose acknowledgement is being timed.
        self._sample: tuple[int, float] | None = None
        # This region has applied every message that the peer had committed by this time.
        self.complete_seconds = float("-inf")
        # (sequence, time): `complete_seconds` becomes the time once the sequence is reached.
        self._checkpoint: tuple[int, float] | None = None

    @property
    def backlog_count(self) -> int:
        return self._next_sequence - self._acknowledged_sequence

    def is_acknowledged(self, end_sequence: int) -> bool:
        """Return whether the peer has committed every message before `end_sequence`."""
        return self._acknowledged_sequence >= end_sequence

    def is_reachable(self, now: float) -> bool:
        """Return whether a prepare sent now can be expected to get its vote in time."""
        silence_seconds = now - max(self._inbox.last_contact_seconds, self._start_seconds)
        return (
            (silence_seconds < self._timeout_seconds or self._is_failing_over(now))
            and now - self._progress_seconds < self._failover_timeout_seconds
            and self._peer not in self._streams.halted_regions
            and self.backlog_count < _MAX_BACKLOG_MESSAGE_COUNT
        )

    def is_responsive(self, now: float) -> bool:
        """Return whether the peer can be expected to apply a message within a round trip."""
        # A COMMIT waits for a heartbeat, and so does its acknowledgement.
        max_delay_seconds = max(
            self._get_reply_seconds() + _HEARTBEAT_SECONDS, self._timers.recent_progress_seconds
        )
        return (
            self.is_reachable(now)
            and now - self._inbox.last_contact_seconds < _MIN_SILENCE_SECONDS
            and now - self._applied_seconds < max_delay_seconds
        )

    @property
    def has_unlogged_receipt(self) -> bool:
        """Whether the peer has applied messages beyond the position in the proposed entries."""
        return self._applied_sequence > self._proposed_applied_sequence

    def get_vote_timeout_seconds(self, now: float, protection_seconds: float = 0.0) -> float:
        """Return how long a shift may await the peer's vote, by what is now known of the peer.

        `protection_seconds` is the time for which the response to a timeout will be withheld.
        """
        # A new leader proves a majority too, and first works off what its predecessor left.
        is_leader_new = (
            now - self._election_seconds < self._max_vote_delay_seconds
            and now - self._inbox.last_contact_seconds < self._timers.recent_progress_seconds
        )
        if is_leader_new:
            return self._max_vote_delay_seconds
        if self._is_failing_over(now):
            return self._failover_timeout_seconds
        early_seconds = self._timeout_seconds - protection_seconds
        is_measured = protection_seconds > 0 and self.round_trip_seconds < math.inf
        if is_measured and self._is_silent(now, early_seconds):
            # A distant peer seems silent until its first reply.
            return max(early_seconds, self._get_reply_seconds())
        if now - self._progress_seconds < self._timers.recent_progress_seconds:
            return self._slow_timeout_seconds
        return self._timeout_seconds

    def handle_frame(self, chunk: Chunk, now: float) -> None:
        """Note the acknowledgement of a frame that the inbox has taken."""
        if chunk.epochs == self.epochs and chunk.received_sequence > self._acknowledged_sequence:
            self._acknowledged_sequence = min(chunk.received_sequence, self._next_sequence)
            self._progress_seconds = now
            if self._sample is not None and self._sample[0] <= self._acknowledged_sequence:
                record_latency(self._host.statistics, PEER_STAGE, now - self._sample[1])
                self._sample = None
        if chunk.epochs == self.epochs and chunk.applied_sequence > self._applied_sequence:
            self._applied_sequence = min(chunk.applied_sequence, self._next_sequence)
            self._applied_seconds = now
        if self._inbox.leadership != self._known_leadership:
            # The first leader that this replica hears of may have led for a long time.
            if self._known_leadership != NO_LEADERSHIP:
                self._election_seconds = now
            self._known_leadership = self._inbox.leadership
            self.rewind(self._inbox.leader_slot)
            self._send_outbox(self._inbox.leader_slot, now, is_heartbeat_due=True)

    def rewind(self, slot: int) -> None:
        """Send the unacknowledged messages to `slot` again."""
        self._sent_sequences[slot] = 0

    def send_new_messages(self, now: float) -> None:
        """After entries have been applied, send their messages to the peer's leader.

        The other replicas wait for the tick even if it is silent. Congestion causes silence too,
        and a frame for each entry and replica would prolong it (journal/gateway-balance.md).
        """
        previous_sequence = self._next_sequence
        self._read_positions()
        is_receipt_due = self._sent_receipt_sequence < min(
            self._receipt_sequence, self._awaited_receipt_sequence
        )
        has_messages = self._next_sequence != previous_sequence
        if (has_messages or is_receipt_due) and self._inbox.leader_slot >= 0:
            self._send_outbox(self._inbox.leader_slot, now, is_heartbeat_due=is_receipt_due)

    def send_hint(self, hints: dict[int, bytes]) -> None:
        if self._inbox.leader_slot >= 0:
            self._send_chunk(self._inbox.leader_slot, 0, _NO_MESSAGES, 0, hints)

    def handle_tick(self, now: float) -> None:
        self._advance_complete_time()
        if (checkpoint := self._read_checkpoint()) is not None:
            self.round_trip_seconds = min(
                self._inbox.last_contact_seconds - checkpoint[1],
                self.round_trip_seconds + _ROUND_TRIP_RISE_SECONDS,
            )
        if self._next_sequence == self._applied_sequence:
            self._applied_seconds = now
        if self._next_sequence == self._acknowledged_sequence:
            self._progress_seconds = now
        elif (
            now - max(self._progress_seconds, self._rewind_seconds) > self._timeout_seconds
            and self._inbox.last_contact_seconds > self._rewind_seconds
        ):
            self._rewind_seconds = now
            self.rewind(self._inbox.leader_slot)
        is_heartbeat_due = now - self._send_seconds >= _HEARTBEAT_SECONDS
        if now - self._inbox.last_contact_seconds >= self._timers.peer_silence_seconds:
            for slot in self._slots:
                self._send_outbox(slot, now, is_heartbeat_due)
        elif now - self._send_seconds >= _HEARTBEAT_SECONDS / 4:
            self._send_outbox(self._inbox.leader_slot, now, is_heartbeat_due)

    def take_chunk(self, include_empty: bool) -> Chunk | None:
        """Return the next messages for the log as one chunk, with the peer's latest positions."""
        chunk = self._inbox.take_chunk(
            self.epochs, self._proposed_sequence, _MAX_CHUNK_MESSAGE_COUNT
        )
        if chunk is None:
            return self.take_empty_chunk() if include_empty else None
        self._proposed_sequence += len(chunk.messages) // _MESSAGE_SIZE
        if _has_other_kind(chunk.messages, _UNCONFIRMED_KINDS):
            self._awaited_receipt_sequence = self._proposed_sequence
        return self._add_receipt(chunk)

    def take_empty_chunk(self) -> Chunk | None:
        """Return the peer's latest positions for the log."""
        chunk = self._inbox.latest_chunk
        return None if chunk is None else self._add_receipt(replace(chunk, messages=_NO_MESSAGES))

    def _add_receipt(self, chunk: Chunk) -> Chunk:
        """Return `chunk` with the highest applied sequence, which a later frame may have had."""
        self._proposed_applied_sequence = self._applied_sequence
        if chunk.epochs != self.epochs or chunk.applied_sequence >= self._applied_sequence:
            return chunk
        return replace(chunk, applied_sequence=self._applied_sequence)

    def detect_rollback(self) -> bool:
        """Return whether the peer has seen a later term, or other messages than this log has.

        A leader that a successor has deposed also gets True, but can commit no further entry.
        """
        chunk, state = self._inbox.latest_chunk, self._inbox.receiver_state
        if state is not None and state.leadership > (self._epoch, self._term):
            return True
        if chunk is None or chunk.epochs != self.epochs or self.epochs[1] != self._epoch:
            return False
        if chunk.exceeds_positions(self._next_sequence, self._received_sequence):
            return True
        streams, peer, end = self._streams, self._peer, chunk.received_sequence
        return (
            self._trimmed_sequence < end <= self._next_sequence
            and state is not None
            and streams.load_messages(peer, end - 1, self._host)
            and streams.read_messages(peer, end - 1, end)[1] != state.running_hash
        )

    def _advance_complete_time(self) -> None:
        self._checkpoint = self._checkpoint or self._read_checkpoint()
        if self._checkpoint is None:
            return
        sequence, seconds = self._checkpoint
        is_applied = self._receipt_sequence >= sequence
        # After a reset of the stream, the peer's resend replaces the dropped messages.
        if is_applied and not self._machine.get_register("unreported_mask") >> self._peer & 1:
            self.complete_seconds, self._checkpoint = max(self.complete_seconds, seconds), None

    def _read_checkpoint(self) -> tuple[int, float] | None:
        """Return the peer's latest `next_sequence`, and the time of this leader that it echoes."""
        inbox = self._inbox
        chunk, state, progress = inbox.latest_chunk, inbox.receiver_state, inbox.progress
        if chunk is None or state is None or progress is None or chunk.epochs != self.epochs:
            return None
        if progress.echoed_ms is None or state.leadership != (self._epoch, self._term):
            return None
        return progress.next_sequence, progress.echoed_ms / 1000

    def _read_positions(self) -> None:
        positions = self._streams.get_positions(self._peer)
        self._trimmed_sequence, self._next_sequence, self._received_sequence = positions
        self._receipt_sequence = self._streams.get_applied_sequence(self._peer)
        self._received_hash = self._streams.get_received_hash(self._peer)
        # A third region may still report a lost ending, for which the outbox has no message yet.
        self._may_lack_messages = (
            self._machine.get_register("rebuilding_mask") != 0
            or self._machine.recovery.cold_region_count > 0
            or self._region in self._streams.halted_regions
        )
        # An entry can carry an acknowledgement that arrived before this channel existed.
        self._acknowledged_sequence = max(self._acknowledged_sequence, self._trimmed_sequence)

    def _is_silent(self, now: float, early_timeout_seconds: float) -> bool:
        """Return whether the peer shows the gap that a lost vote leaves by the early timeout."""
        gap_seconds = min(
            max(early_timeout_seconds - self.round_trip_seconds, _MIN_SILENCE_SECONDS),
            self._timers.recent_progress_seconds,
        )
        contact_seconds = max(self._inbox.last_contact_seconds, self._start_seconds)
        return now - min(contact_seconds, self._progress_seconds) >= gap_seconds

    def _get_reply_seconds(self) -> float:
        """Return the time after which the reply to a message is overdue."""
        reply_seconds = self.round_trip_seconds + self._timers.peer_silence_seconds
        return min(reply_seconds, self._slow_timeout_seconds)

    def _is_failing_over(self, now: float) -> bool:
        """Return whether most of the peer's replicas have just been without a leader."""
        notice_times = self._inbox.notice_seconds_by_slot.values()
        recent_count = sum(now - seconds < self._timeout_seconds for seconds in notice_times)
        return 2 * recent_count > len(self._slots)

    def _send_outbox(self, slot: int, now: float, is_heartbeat_due: bool) -> None:
        start = max(self._sent_sequences[slot], self._acknowledged_sequence)
        if now - self._progress_seconds > _OLD_BACKLOG_SECONDS:
            self._old_end_sequence = self._next_sequence
        is_old = self._acknowledged_sequence < self._old_end_sequence
        window_count = _MAX_OLD_IN_FLIGHT_COUNT if is_old else _MAX_IN_FLIGHT_MESSAGE_COUNT
        window_end = self._acknowledged_sequence + window_count
        end = min(self._next_sequence, window_end, start + _MAX_BURST_MESSAGE_COUNT)
        while start < end and self._streams.load_messages(self._peer, start, self._host):
            max_bytes = self._host.get_max_frame_bytes(self._peer, slot) - _CHUNK_HEADER_BYTES
            max_count = min(max(max_bytes // _MESSAGE_SIZE, 1), _MAX_CHUNK_MESSAGE_COUNT)
            limit = min(end, start + max_count)
            messages, running_hash = self._streams.read_messages(self._peer, start, limit)
            limit = start + len(messages) // _MESSAGE_SIZE
            if limit == end and not (is_heartbeat_due or is_awaited(messages)):
                return
            if not self._send_chunk(slot, start, messages, running_hash):
                return
            self._sent_sequences[slot] = start = limit
            if slot == self._inbox.leader_slot:
                self._send_seconds = now
                self._sample = self._sample or (start, now)
            is_heartbeat_due = False
        if is_heartbeat_due:
            self._send_chunk(slot, start, _NO_MESSAGES, 0)
            self._send_seconds = now

    def _send_chunk(
        self,
        slot: int,
        first_sequence: int,
        messages: memoryview,
        running_hash: int,
        hints: dict[int, bytes] | None = None,
    ) -> bool:
        if self.epochs[1] < self._epoch:
            # Until the recovery resets the stream, it has the messages of uncommitted entries.
            return False
        chunk = Chunk(
            self._region,
            self.epochs[::-1],
            self._received_sequence,
            self._trimmed_sequence,
            first_sequence,
            running_hash,
            messages,
            self._receipt_sequence,
        )
        if slot == self._inbox.leader_slot:
            self._sent_receipt_sequence = self._receipt_sequence
        state = ReceiverState(
            self._received_hash, self._inbox.leadership, len(self._streams.epochs)
        )
        echoed = None if self._may_lack_messages else self._inbox.progress
        progress = StreamProgress(
            self._next_sequence,
            int(self._host.get_monotonic_seconds() * 1000),
            None if echoed is None else echoed.sent_ms,
        )
        version = self._machine.log_version
        frame = StreamFrame(self._term, chunk, hints, None, version, state, progress)
        return self._host.send_to_peer(self._peer, slot, encode_stream_frame(frame))
