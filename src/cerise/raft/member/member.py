"""One member of a group: joins the core to its application, its storage and its host."""

import math
import random
from collections.abc import Callable
from functools import partial

from cerise.errors import StorageError
from cerise.raft.core.clock import ClockState, LogClock
from cerise.raft.core.core import RaftCore
from cerise.raft.core.leader import Leader
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import (
    MAX_ENTRY_BYTES,
    Append,
    AppendResponse,
    ChunkRequest,
    ChunkResponse,
    Message,
    Record,
    SnapshotOffer,
)
from cerise.raft.core.reads import ReadQueue
from cerise.raft.core.slowdown import SlowdownDetector
from cerise.raft.core.state import MemberState
from cerise.raft.core.timing import EntryPacer, RaftOptions
from cerise.raft.driver.step_timer import StepTimer
from cerise.raft.host import FileStore, LogStore, MemberHost
from cerise.raft.interface import Application, Entry, Snapshot
from cerise.raft.member.entry_reader import EntryReader
from cerise.raft.member.snapshot_manager import SnapshotManager
from cerise.raft.status import MemberStatus
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import StoredState, discard_state, load_state

# One step applies at most about this much, so that a long replay does not starve heartbeats.
_MAX_APPLY_BYTES = 48 << 10
# A member that is further behind, as after a restart, would delay its first decision as leader.
_MAX_UNAPPLIED_ENTRY_COUNT = 100
# Just over one, so that an idle follower's timer is postponed before it fires.
_TIMER_HORIZON_HEARTBEATS = 1.25
# Slewing corrects a shorter one.
_MIN_SUSPENSION_SECONDS = 1.0
_SNAPSHOT_MESSAGE_TYPES = (SnapshotOffer, ChunkRequest, ChunkResponse)


class RaftMember:
    """Inputs record what happened, and `run_step` acts on all of them.

    An exception from any method leaves the member unusable, and the process must stop.
    """

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        host: MemberHost,
        log_store: LogStore,
        file_store: FileStore,
        random_source: random.Random,
    ) -> None:
        self._slot = slot
        self._member_count = member_count
        self._options = options
        self._host = host
        self._log_store = log_store
        self.snapshot_store = SnapshotStore(file_store)
        self._random_source = random_source
        # The application sees these three change only together with its notification.
        self.is_leader = False
        self.leader_slot: int | None = None
        self.term = 0
        self._is_step_scheduled = True
        # How long each stage took by which this member became the leader. Empty on a follower.
        self.takeover_times_ms: dict[str, float] = {}
        self._slowdown = SlowdownDetector()
        # The processor time when the timer was set.
        self._timer_cpu_seconds = 0.0
        self._timer_deadline = math.inf
        self._next_check_time = self._next_proposal_time = self._next_read_time = 0.0
        self._is_input_paused = False
        self._is_disk_stalled = False
        self._is_proposal_requested = False
        self._write_start_time: float | None = None
        self._suspended_seconds = host.get_suspended_seconds()
        self._write_count = 0
        self._write_seconds = 0.0
        self._pacer = EntryPacer(options)
        self._step_timer = StepTimer()
        self._reads = ReadQueue()
        self._adopt_state(load_state(log_store, self.snapshot_store, options.max_cached_bytes))

    def start(self, application: Application) -> None:
        """Restore the stored snapshot into `application` and begin to take part in the group."""
        self._application = application
        metadata = self._snapshots.metadata
        if metadata is not None:
            try:
                self._restore_snapshot(self.snapshot_store.read_snapshot(metadata))
            except StorageError as error:
                hard_state = self.state.hard_state
                self._adopt_state(
                    discard_state(self._log_store, self.snapshot_store, hard_state, error)
                )
        self._read_clocks()
        self.core.step_down()
        self._host.schedule_step()

    @property
    def is_recovering(self) -> bool:
        return self.state.is_recovering

    @property
    def epoch(self) -> int:
        return self.state.hard_state.epoch

    @property
    def clock(self) -> LogClock:
        return self.state.clock

    def get_clock_state(self) -> ClockState:
        state = self.state
        return state.clock.get_state(state.now, state.wall_time_ms, state.log.last_time_ms)

    def is_failing_over(self) -> bool:
        return self.core.is_failing_over(self._host.get_monotonic_seconds())

    def request_proposal(self) -> None:
        if not self._is_proposal_requested:
            self._is_proposal_requested = True
            if not self._is_input_paused:
                self._wake()

    def request_read(self, callback: Callable[[bool], None]) -> None:
        self._reads.add_read(self.core.leader, self.state.commit_index, callback)
        self._wake()

    def save_snapshot(self, snapshot: Snapshot) -> None:
        if snapshot.log_index > self.applied_index:
            raise ValueError(
                f"snapshot log_index={snapshot.log_index} is past applied {self.applied_index}"
            )
        self._snapshots.request_save(snapshot)
        self._wake()

    def get_status(self) -> MemberStatus:
        state = self.state
        return MemberStatus(
            is_leader=self.is_leader,
            leader_slot=self.leader_slot,
            is_recovering=state.is_recovering,
            is_disk_stalled=self._is_disk_stalled,
            disk_state=state.hard_state.disk_state.name.lower(),
            needs_resumption=self.core.needs_resumption(),
            clock_state=self.get_clock_state(),
            clock_error_seconds=state.get_clock_error_ms() / 1000,
            epoch=self.epoch,
            term=self.term,
            last_index=self._log.last_index,
            durable_index=self._log.durable_index,
            commit_index=state.commit_index,
            applied_index=self.applied_index,
            snapshot_index=self._snapshots.snapshot_index,
            election_count=self.core.election_count,
            election_timeout_seconds=state.detector.get_timeout_seconds(state.now),
            installed_snapshot_count=self._snapshots.installed_count,
            write_count=self._write_count,
            write_seconds=self._write_seconds,
            longest_step_seconds=self._step_timer.longest_seconds,
        )

    def begin_stop(self) -> None:
        """Hand over leadership, if any, and never campaign again."""
        self.state.is_stopping = True
        self._next_check_time = 0.0
        self._wake()

    def handle_message(self, message: Message) -> None:
        """Process a message whose `slot` the caller has authenticated."""
        self._read_clocks()
        if self.core.handle_message(message) and isinstance(message, _SNAPSHOT_MESSAGE_TYPES):
            self._snapshots.handle_message(message)
        if type(message) is Append or type(message) is AppendResponse:
            self._run_step_unless_idle()
        else:
            self._wake()

    def handle_disconnect(self, slot: int) -> None:
        self._read_clocks()
        self.core.handle_disconnect(slot)
        self._wake()

    def handle_timer(self) -> None:
        self._read_clocks()
        self._timer_deadline = math.inf
        if not self._is_step_scheduled:
            self.run_step()

    def run_step(self) -> None:
        """Read, propose, send, write and apply whatever the inputs so far permit, each once."""
        core, state = self.core, self.state
        # The application's calls need no further step until the proposal has been taken.
        self._is_step_scheduled = True
        self._read_clocks()
        start_seconds = state.now
        self._check_timeouts()
        self._publish_leadership()
        if core.leader is not None and state.now >= self._next_proposal_time:
            if self._is_input_paused:
                self._host.read_input()
            if self._is_proposal_requested and self.is_leader:
                self._take_proposal(core.leader)
        self._is_step_scheduled = False
        if self._reads.pending:
            self._serve_reads()
        self._snapshots.advance()
        deadline = core.advance()
        # Sending first lets the followers' writes overlap this one, and all overlap the applying.
        self._send_messages()
        self._start_write()
        self._apply_committed_entries()
        if core.leader is None:
            self._pace_follower()
        else:
            self._reader.serve_followers(core.leader)
            deadline = min(deadline, self._pace_leader())
        if core.leader_slot != self.leader_slot or state.hard_state.term != self.term:
            self._wake()
        self._update_timer(deadline)
        self._step_timer.record_step(start_seconds, self._host.get_monotonic_seconds())

    def _pace_leader(self) -> float:
        """Pause the input while entries follow each other. Return when the next one is due."""
        is_waiting = self.state.now < self._next_proposal_time
        is_busy = self.is_leader and (
            self._is_proposal_requested or (self._is_input_paused and is_waiting)
        )
        self._set_input_paused(is_busy)
        return self._next_proposal_time if is_busy and is_waiting else math.inf

    def _pace_follower(self) -> None:
        """While the leader is heard, no input is urgent, so it waits for a step."""
        follower, now = self.core.follower, self.state.now
        interval_seconds = self._options.heartbeat_seconds
        self._set_input_paused(
            follower is not None and now - follower.contact_time < interval_seconds
        )
        if self._is_input_paused and now >= self._next_read_time:
            self._next_read_time = now + interval_seconds / 2
            self._host.read_input()

    def _set_input_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_input_paused:
            self._is_input_paused = is_paused
            self._host.set_input_paused(is_paused)

    def _update_timer(self, deadline: float) -> None:
        now = self.state.now
        # A near timer reveals a stall of this process before it is taken for a silent leader.
        horizon_seconds = _TIMER_HORIZON_HEARTBEATS * self._options.heartbeat_seconds
        deadline = max(now, min(deadline, now + horizon_seconds))
        # Postponing the timer costs less than letting it wake the process.
        slack_seconds = horizon_seconds / 2 if self.core.leader is None else 0.0
        if not deadline - slack_seconds <= self._timer_deadline <= deadline:
            self._timer_deadline = deadline
            self._timer_cpu_seconds = self._host.get_cpu_seconds()
            self._host.set_timer(deadline)

    def _adopt_state(self, stored: StoredState) -> None:
        self._log = stored.log
        self.state = MemberState(
            self._slot,
            self._member_count,
            self._options,
            stored.hard_state,
            stored.log,
            self._random_source,
            self._host.get_monotonic_seconds(),
        )
        if not stored.is_hard_state_durable:
            self.state.durable_hard_state = HardState()
        self.applied_index = 0
        self.core = RaftCore(self.state)
        self._reader = EntryReader(self.core, self._host, self._log_store, self._wake)
        self._snapshots = SnapshotManager(
            self.core,
            self._host,
            self._log_store,
            self.snapshot_store,
            stored.metadata,
            self._wake,
            self._restore_snapshot,
        )

    def _wake(self) -> None:
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._host.schedule_step()

    def _run_step_unless_idle(self) -> None:
        """Skip the step after an acknowledgement that neither commits nor unblocks anything."""
        leader, state = self.core.leader, self.state
        if not self._is_step_scheduled and (
            leader is None
            or (self._is_proposal_requested and state.now >= self._next_proposal_time)
            or self._reads.pending
            or state.outbox
            or not leader.check_idle()
            or self._log.has_unwritten_records
            or not state.is_hard_state_durable
        ):
            self.run_step()

    def _read_clocks(self) -> None:
        state = self.state
        state.now = self._host.get_monotonic_seconds()
        state.wall_time_ms = self._host.get_wall_time_ms()
        suspended_seconds = self._host.get_suspended_seconds()
        if suspended_seconds - self._suspended_seconds > _MIN_SUSPENSION_SECONDS:
            self._suspended_seconds = suspended_seconds
            state.clock.handle_suspension(state.now)
        delay_seconds = state.now - self._timer_deadline
        if delay_seconds > self._options.heartbeat_seconds / 2:
            self._timer_deadline = state.now
            self.core.handle_local_stall(delay_seconds)
            self._record_slowdown(delay_seconds)

    def _record_slowdown(self, delay_seconds: float) -> None:
        previous_cpu_seconds = self._timer_cpu_seconds
        self._timer_cpu_seconds = self._host.get_cpu_seconds()
        stall_seconds = delay_seconds - (self._timer_cpu_seconds - previous_cpu_seconds)
        if stall_seconds > 0 and self._options.replaces_slow_leader:
            # One long stall is no slow machine, and the election timeout handles it.
            stall_seconds = min(stall_seconds, self._options.election_timeout_seconds)
            self._slowdown.record_stall(
                self.state.now, stall_seconds, self._timer_cpu_seconds, self.is_leader
            )

    def _check_timeouts(self) -> None:
        if self.state.now >= self._next_check_time:
            self._next_check_time = self.state.now + self._options.heartbeat_seconds / 2
            self._check_eligibility()
            self.core.check_timeouts()
        elif self.core.leader is None:
            self.core.check_timeouts()

    def _check_eligibility(self) -> None:
        core = self.core
        self._is_disk_stalled = (
            self._write_start_time is not None
            and self.state.now - self._write_start_time > self._options.disk_stall_seconds
        )
        is_abstaining = self.state.now < self._snapshots.abstention_end_time
        core.may_campaign = not (self.state.is_stopping or self._is_disk_stalled or is_abstaining)
        self.state.is_eligible = (
            core.may_campaign
            and self._host.has_free_disk()
            and self.state.commit_index - self.applied_index <= _MAX_UNAPPLIED_ENTRY_COUNT
        )
        leader = core.leader
        if leader is None:
            self.state.is_slow = self._slowdown.is_slow_successor(self.state.now)
            return
        self.state.is_slow = self._slowdown.is_slow_leader(self.state.now)
        # A successor would measure the absent member's silence from its own election.
        if self.state.is_stopping and leader.is_fence_pending and not self._is_disk_stalled:
            return
        if not core.may_campaign or leader.has_better_successor():
            leader.resign()

    def _send_messages(self) -> None:
        outbox = self.state.outbox
        for slot, message in outbox:
            self._host.send_message(slot, message)
        outbox.clear()

    def _start_write(self) -> None:
        state = self.state
        if self._write_start_time is None and (
            self._log.has_unwritten_records or not state.is_hard_state_durable
        ):
            self._write_start_time = state.now
            write = self._log.take_write(state.hard_state)
            self._log_store.write_log(write, partial(self._finish_write, write, state.now))

    def _finish_write(self, write: LogWrite, start_time: float) -> None:
        self._write_start_time = None
        self._write_count += 1
        self._read_clocks()
        self._write_seconds += self.state.now - start_time
        self.state.durable_hard_state = write.hard_state
        self._log.finish_write()
        self._log.evict(self._options.max_cached_bytes)
        self._run_step_unless_idle()

    def _publish_leadership(self) -> None:
        core = self.core
        is_leader = core.leader is not None and self.applied_index >= core.leader.first_index
        leadership = is_leader, core.leader_slot, self.state.hard_state.term
        if leadership != (self.is_leader, self.leader_slot, self.term):
            self.is_leader, self.leader_slot, self.term = leadership
            old_read_count = len(self._reads.pending)
            self._application.handle_leadership_change()
            self._reads.fail_reads(old_read_count)
            self.takeover_times_ms = core.measure_takeover_ms(self._host.get_monotonic_seconds())

    def _take_proposal(self, leader: Leader) -> None:
        log = self._log
        if self._write_start_time is not None:
            leader.advance_commit_index()
        # A batch stays open until the previous entry is durable here or committed without it.
        if self._write_start_time is not None and (
            self.state.commit_index < log.last_index
            or log.unwritten_bytes >= self._options.max_inflight_bytes
        ):
            return
        if not leader.has_capacity():
            return
        self._is_proposal_requested = False
        payload = self._application.take_proposal()
        if payload is None:
            return
        if len(payload) > MAX_ENTRY_BYTES:
            raise ValueError(f"entry of {len(payload)} bytes exceeds {MAX_ENTRY_BYTES}")
        leader.append_entry(payload)
        self._next_proposal_time = self.state.now + self._pacer.record_entry(len(payload))

    def _serve_reads(self) -> None:
        if self.core.leader is None or not self.is_leader:
            self._reads.fail_reads(len(self._reads.pending))
        else:
            self._reads.serve_reads(self.core.leader, self.applied_index)

    def _can_apply(self) -> bool:
        return not (self._snapshots.is_installing or self._slot in self._reader.busy_slots)

    def _apply_committed_entries(self) -> None:
        first_index = self.applied_index + 1
        if first_index > self.state.commit_index or not self._can_apply():
            return
        if first_index < self._log.first_cached_index:
            self._reader.read_entries(
                self._slot, first_index, _MAX_APPLY_BYTES, self._apply_records
            )
        else:
            self._apply_records(
                first_index, self._log.get_records(first_index, _MAX_APPLY_BYTES)[0]
            )

    def _apply_records(self, first_index: int, records: list[Record]) -> None:
        if first_index != self.applied_index + 1 or self._snapshots.is_installing:
            return
        self._publish_leadership()
        log_indexes = range(first_index, self.state.commit_index + 1)
        entries = [
            Entry(log_index, record.term, record.time_ms, record.payload)
            for log_index, record in zip(log_indexes, records, strict=False)
        ]
        for entry in entries:
            self.state.detector.record_entry(self.state.now, len(entry.payload))
        self.applied_index += len(entries)
        self._application.apply_entries(entries)
        if not self.is_leader:
            self._publish_leadership()
        if self.applied_index < self.state.commit_index or self._reads.pending:
            self._wake()

    def _restore_snapshot(self, snapshot: Snapshot) -> None:
        self.applied_index = snapshot.log_index
        self._application.restore_snapshot(snapshot)
