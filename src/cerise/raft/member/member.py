"""One member of a group, as a state machine that performs no I/O and calls no application.

As with etcd's `RawNode`, inputs only change its state. `take_ready` returns their effects, and
`advance` tells when to call it again. `driver/loop.py` is the one caller of both.
"""

import math
import random
from collections.abc import Callable, Collection, Sequence

from cerise.raft.core import ring
from cerise.raft.core.clock import ClockState, LogClock
from cerise.raft.core.core import RaftCore
from cerise.raft.core.health import Dependency, Health
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import MAX_ENTRY_BYTES, Message
from cerise.raft.core.reads import ReadQueue, ReadResult
from cerise.raft.core.slowdown import SlowdownDetector
from cerise.raft.core.state import MemberState
from cerise.raft.core.timing import EntryPacer, RaftOptions
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.member.entry_reader import MAX_APPLY_BYTES, EntryReader
from cerise.raft.member.ready import Ready, StorageEffect
from cerise.raft.member.snapshot_manager import SNAPSHOT_MESSAGE_TYPES, SnapshotManager
from cerise.raft.status import MemberStatus
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import StoredState

# A member that is further behind, as after a restart, would delay its first decision as leader.
_MAX_UNAPPLIED_ENTRY_COUNT = 100
# Just under one, so that every heartbeat finds a tick due, but only every fourth entry.
_TICK_HEARTBEATS = 0.8
# A member's silence begins at its last response, which precedes its stall.
_FENCE_STALL_SHARE = 0.7


class RaftMember:
    """An exception from any method leaves the member unusable, and the process must stop.

    `request_step` is called when the application has asked for something between two steps.
    """

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        snapshot_store: SnapshotStore,
        random_source: random.Random,
        request_step: Callable[[], None],
    ) -> None:
        self._slot = slot
        self._member_count = member_count
        self._options = options
        self._random_source = random_source
        self._request_step = request_step
        self.snapshot_store = snapshot_store
        # These three change only in a Ready that says so. A leader counts as one once it has
        # applied every entry of earlier terms.
        self.is_leader = False
        self.leader_slot: int | None = None
        self.term = 0
        # How long each stage took by which this member became the leader. Empty on a follower.
        self.takeover_times_ms: dict[str, float] = {}
        # While True, the application's network input waits in the kernel for `is_input_due`.
        self.is_input_paused = False
        self._has_storage = True
        self.next_tick_time = self._next_apply_time = 0.0
        self._next_proposal_time = self._next_input_time = 0.0
        self._is_proposal_requested = self._is_applying = False
        self._write: LogWrite | None = None
        self._write_start_time = self._write_seconds = 0.0
        self._write_count = 0
        self._earliest_ready_time = 0.0
        self.fence_stall_seconds = _FENCE_STALL_SHARE * self._options.fence_before_stop_seconds
        self._storage_effects: list[StorageEffect] = []
        self._slowdown = SlowdownDetector()
        self._pacer = EntryPacer(options)
        self._reads = ReadQueue()

    def load_state(self, stored: StoredState, clock: LogClock, now: float) -> None:
        """Start from `stored`. Call it before any other method."""
        self.clock = clock
        self.state = MemberState(
            self._slot,
            self._member_count,
            self._options,
            stored.hard_state,
            stored.log,
            clock,
            self._random_source,
            now,
        )
        if not stored.is_hard_state_durable:
            self.state.durable_hard_state = HardState()
        self.core = RaftCore(self.state)
        self._reader = EntryReader(self.core, self._storage_effects)
        self._snapshots = SnapshotManager(
            self.core, self.snapshot_store, stored.metadata, self._storage_effects
        )
        if stored.snapshot_error is not None:
            self._snapshots.require_replacement(stored.retained_names)
        self.applied_index = self._snapshots.snapshot_index

    # What the application may call, also from within its callbacks.

    @property
    def is_recovering(self) -> bool:
        return self.state.is_recovering

    @property
    def is_ready(self) -> bool:
        """Whether this member has rejoined and has a leader, so that another one may restart."""
        state, leader = self.state, self.core.leader
        # Before its first commit, a restarted leader cannot know that a fence is committed.
        if leader is not None and state.commit_index < leader.first_index:
            return False
        if state.now < self._earliest_ready_time:
            return False
        return self.leader_slot is not None and not state.is_recovering

    @property
    def epoch(self) -> int:
        """The group epoch, which a forced recovery raises."""
        return self.state.hard_state.epoch

    @property
    def snapshot_index(self) -> int:
        """The log index of the snapshot that is on disk."""
        return self._snapshots.snapshot_index

    def get_clock_state(self) -> ClockState:
        state = self.state
        return self.clock.get_state(state.now, state.wall_time_ms, state.log.last_time_ms)

    def request_proposal(self) -> None:
        """Have `Application.take_proposal` called once, when the log can take another entry."""
        if not self._is_proposal_requested:
            self._is_proposal_requested = True
            if not self.is_input_paused:
                self._request_step()

    def request_read(self, callback: Callable[[bool], None]) -> None:
        """ReadIndex: call back with True once local state is current, or False if not leader."""
        self._reads.add_read(self.core.leader, self.state.commit_index, callback)
        if not (self.is_leader and self.is_input_paused):
            self._request_step()

    def save_snapshot(self, snapshot: Snapshot) -> None:
        """Store `snapshot` in the background, then compact the log.

        `snapshot.log_index` may be behind the applied index. Files that the previous snapshot named
        and this one does not are deleted, as are unnamed files at start-up.
        """
        if snapshot.log_index > self.applied_index:
            raise ValueError(
                f"snapshot log_index={snapshot.log_index} is past applied {self.applied_index}"
            )
        self._snapshots.request_save(snapshot)
        self._request_step()

    def read_committed_entries(self, first_index: int) -> list[Entry]:
        """Return some entries for the repair of an incomplete snapshot, or none until later."""
        snapshots = self._snapshots
        if not snapshots.can_replace or first_index > self.state.commit_index:
            return []
        self._request_step()
        return self._reader.take_committed_entries(first_index)

    def replace_incomplete_snapshot(self, snapshot: Snapshot) -> bool:
        """Install a repaired `snapshot` in the background. Return False if another came first."""
        if not self._snapshots.can_replace:
            return False
        self._snapshots.install_repaired_snapshot(snapshot)
        self._request_step()
        return True

    def report_storage(self, has_storage: bool, is_degraded: bool) -> None:
        """Without `has_storage`, the application rejects new work. See `Health.is_degraded`."""
        self._has_storage = has_storage
        if is_degraded != self.state.health.is_degraded:
            self.state.health = Health(is_degraded, self.state.health.unreachable_names)

    def report_connections(
        self, unreachable_names: Collection[str], dependencies: Sequence[Dependency]
    ) -> None:
        """A leader hands over to a follower that meets more of its `dependencies`."""
        self.state.health = Health(self.state.health.is_degraded, frozenset(unreachable_names))
        self.state.dependencies = dependencies

    def begin_stop(self) -> None:
        """Hand over leadership, if any, and campaign only if no other member can win."""
        self.core.begin_stop()
        self.next_tick_time = 0.0
        self._request_step()

    def get_status(self) -> MemberStatus:
        state = self.state
        return MemberStatus(
            is_leader=self.is_leader,
            leader_slot=self.leader_slot,
            is_recovering=state.is_recovering,
            is_disk_stalled=state.is_disk_stalled,
            disk_state=state.hard_state.disk_state.name.lower(),
            needs_resumption=self.core.needs_resumption(),
            clock_state=self.get_clock_state(),
            clock_error_seconds=state.get_clock_error_ms() / 1000,
            epoch=self.epoch,
            term=self.term,
            last_index=state.log.last_index,
            durable_index=state.log.durable_index,
            commit_index=state.commit_index,
            applied_index=self.applied_index,
            snapshot_index=self._snapshots.snapshot_index,
            election_count=self.core.election_count,
            election_timeout_seconds=state.detector.get_timeout_seconds(state.now),
            installed_snapshot_count=self._snapshots.installed_count,
            write_count=self._write_count,
            write_seconds=self._write_seconds,
        )

    # Inputs from the loop, which first sets `state.now` and `state.wall_time_ms`.

    def handle_message(self, message: Message) -> None:
        """Process a message whose `slot` the caller has authenticated."""
        if self.core.handle_message(message) and isinstance(message, SNAPSHOT_MESSAGE_TYPES):
            self._snapshots.handle_message(message)

    def finish_write(self) -> None:
        """Record that the last `Ready.write` is durable."""
        state, write, self._write = self.state, self._write, None
        if write is None:
            raise RuntimeError("no log write is outstanding")
        self._write_count += 1
        self._write_seconds += state.now - self._write_start_time
        state.durable_hard_state = write.hard_state
        ring.finish_write(state.log.arrays, self._options.max_cached_bytes)
        if self.core.leader is not None:
            self.core.leader.advance_commit_index()

    def handle_stall(self, delay_seconds: float, busy_seconds: float, cpu_seconds: float) -> None:
        """React to a timer that is `delay_seconds` late, of which the process ran `busy_seconds`.

        `cpu_seconds` is the processor time of the process since its start. Follow it with
        `take_messages`, which has a leader's overdue heartbeats.
        """
        self.core.handle_local_stall(delay_seconds)
        if delay_seconds > self.fence_stall_seconds:
            # The leader may have fenced this member, whose buffered messages do not show that.
            self._earliest_ready_time = self.state.now + self.fence_stall_seconds
        if delay_seconds > busy_seconds and self._options.replaces_slow_leader:
            # One long stall is no slow machine, and the election timeout handles it.
            seconds = min(delay_seconds - busy_seconds, self._options.election_timeout_seconds)
            self._slowdown.record_stall(self.state.now, seconds, cpu_seconds, self.is_leader)

    def handle_tick(self, has_free_disk: bool) -> None:
        """Run the checks that are too slow for every step. Call it from `next_tick_time` on."""
        core, state, now = self.core, self.state, self.state.now
        self.next_tick_time = now + _TICK_HEARTBEATS * self._options.heartbeat_seconds
        core.end_backoff()
        state.is_disk_stalled = (
            self._write is not None
            and now - self._write_start_time > self._options.disk_stall_seconds
        )
        is_abstaining = now < self._snapshots.abstention_end_time
        core.may_campaign = not (state.is_stopping or state.is_disk_stalled or is_abstaining)
        state.is_eligible = (
            core.may_campaign
            and has_free_disk
            and self._has_storage
            and not self._snapshots.is_incomplete
            and state.commit_index - self.applied_index <= _MAX_UNAPPLIED_ENTRY_COUNT
        )
        leader = core.leader
        if leader is None:
            state.is_slow = self._slowdown.is_slow_successor(now)
            self._next_input_time = now
            return
        state.is_slow = self._slowdown.is_slow_leader(now)
        if state.is_stopping:
            leader.check_members()
        # A successor would measure the absent member's silence from its own election.
        awaits_fence = state.is_stopping and leader.is_fence_pending and not state.is_disk_stalled
        if not awaits_fence and (not core.may_campaign or leader.has_better_successor()):
            leader.resign()
        if leader.may_continue():
            leader.check_members()
            self._snapshots.offer_snapshot()
        else:
            core.step_down()

    def is_input_due(self) -> bool:
        """Whether to read paused input: a leader does before an entry, a follower at a tick."""
        return self.is_input_paused and self.state.now >= self._next_input_time

    def can_propose(self) -> bool:
        """Whether the application has asked for an entry, and `propose` may now append it."""
        state, leader = self.state, self.core.leader
        if not self._is_proposal_requested or state.now < self._next_proposal_time:
            return False
        if leader is None or not self.is_leader or self.term != state.hard_state.term:
            return False
        # A batch stays open until the previous entry is durable here or committed without it.
        if self._write is not None and (
            state.commit_index < state.log.last_index
            or state.log.count_bytes_after(state.log.submitted_index)
            >= self._options.max_inflight_bytes
        ):
            return False
        self._is_proposal_requested = not leader.has_capacity()
        return not self._is_proposal_requested

    def propose(self, payload: bytes | None) -> None:
        """Append `payload` unless it is None. `can_propose` must just have returned True."""
        if payload is None or self.core.leader is None:
            return
        if len(payload) > MAX_ENTRY_BYTES:
            raise ValueError(f"entry of {len(payload)} bytes exceeds {MAX_ENTRY_BYTES}")
        self.core.leader.append_entry(payload)
        interval_seconds = self._pacer.record_entry(self._options.measure_entry(payload))
        self._next_proposal_time = self.state.now + interval_seconds

    # Outputs to the loop.

    def has_ready(self) -> bool:
        """Return False if a finished write or an acknowledgement has left nothing to do."""
        leader, state = self.core.leader, self.state
        return bool(
            leader is None
            or self.applied_index < state.commit_index
            or (self._is_proposal_requested and state.now >= self._next_proposal_time)
            or (
                self._reads.pending and leader.get_confirmed_read_sequence() == leader.read_sequence
            )
            or state.outbox
            or state.now >= leader.next_send_time
            or state.log.submitted_index < state.log.last_index
            or state.hard_state is not state.durable_hard_state
        )

    def take_messages(self) -> list[tuple[int, Message]]:
        messages, self.state.outbox = self.state.outbox, []
        return messages

    def take_ready(self) -> Ready:
        """Return the effects of the inputs so far. Perform all of them, then call `advance`."""
        core, state, log = self.core, self.state, self.state.log
        if self._snapshots.has_work:
            self._snapshots.advance()
        if self.applied_index < self._snapshots.snapshot_index:
            # It has been installed, and is among the storage effects.
            self.applied_index = self._snapshots.snapshot_index
        if core.leader is None:
            core.advance()
        leader = core.leader
        is_leader = leader is not None and self.applied_index >= leader.first_index
        has_changed = (
            is_leader != self.is_leader
            or core.leader_slot != self.leader_slot
            or state.hard_state.term != self.term
        )
        if has_changed:
            self.is_leader, self.leader_slot = is_leader, core.leader_slot
            self.term = state.hard_state.term

        entries: Sequence[Entry] = ()
        if self.applied_index < state.commit_index and self._may_apply():
            entries = self._reader.take_committed_entries(self.applied_index + 1)
            self.applied_index += len(entries)
        self._is_applying = bool(entries)

        read_results: Sequence[ReadResult] = ()
        if self._reads.pending:
            if leader is None or has_changed or not is_leader:
                read_results = self._reads.fail_reads()
            else:
                read_results = self._reads.serve_reads(leader, self.applied_index)
        if leader is not None and state.now >= leader.next_send_time:
            leader.send_appends()
            if leader.needs_stored_records:
                self._reader.serve_followers(leader)

        write = None
        if self._write is None and (
            log.submitted_index < log.last_index or state.hard_state is not state.durable_hard_state
        ):
            write = self._write = log.take_write(state.hard_state, 0, state.now)
            self._write_start_time = state.now
        messages, state.outbox = state.outbox, []
        storage_effects: Sequence[StorageEffect] = ()
        if self._storage_effects:
            storage_effects = self._storage_effects.copy()
            self._storage_effects.clear()
        return Ready(messages, storage_effects, write, has_changed, entries, read_results)

    def advance(self) -> float:
        """Set `is_input_paused`, and return when the next Ready is due without further input."""
        core, state, now = self.core, self.state, self.state.now
        if core.leader is None:
            # While the leader is heard, no input is urgent.
            follower, deadline = core.follower, core.election_deadline
            self.is_input_paused = (
                follower is not None
                and now - follower.contact_time < self._options.heartbeat_seconds
            )
            self._next_input_time = math.inf
        else:
            # While entries follow each other, a frame that woke the process could only wait for
            # the next one. A whole interval without a request ends the pause.
            is_waiting, deadline = now < self._next_proposal_time, core.leader.next_send_time
            self.is_input_paused = self.is_leader and (
                self._is_proposal_requested or (self.is_input_paused and is_waiting)
            )
            self._next_input_time = self._next_proposal_time
            if self.is_input_paused and is_waiting:
                deadline = min(deadline, self._next_proposal_time)
        # The entries may have been a part of those committed, or have made a new leader current.
        if self._is_applying and (
            self.applied_index < state.commit_index or not (core.leader is None or self.is_leader)
        ):
            self._request_step()
        return deadline

    def _may_apply(self) -> bool:
        """Nobody waits for a follower's state, so it applies several entries together.

        The interpreter's code is then in the processor's caches for all but the first. It waits
        for the end of its write, so that applying does not delay the acknowledgement.
        """
        state, options = self.state, self._options
        if self._snapshots.is_installing or self._snapshots.is_incomplete:
            return False
        if self.is_input_paused and self.core.follower and options.entry_interval_seconds:
            is_writing = state.log.durable_index < state.log.last_index
            due_time = self._next_apply_time + is_writing * options.heartbeat_seconds
            if state.now < due_time and (
                state.log.count_bytes_after(self.applied_index) < MAX_APPLY_BYTES
            ):
                return False
            self._next_apply_time = state.now + _TICK_HEARTBEATS * options.heartbeat_seconds
        return True
