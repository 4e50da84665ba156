"""One member of a group, as a state machine that performs no I/O and calls no application.

This class is what the application sees, and holds the Python part of a step (`kernels/step.py`).
`driver/loop.py` gives it its inputs and performs their effects.
"""

import math
import random
from collections.abc import Callable, Collection, Sequence

from cerise.config.raft import STANDBY_SLOT
from cerise.native.registers import view_as_record
from cerise.native.stages import Stage, is_stage_bound
from cerise.raft.core import ring
from cerise.raft.core.clock import ClockState
from cerise.raft.core.core import RaftCore
from cerise.raft.core.health import Dependency, Health
from cerise.raft.core.log import LogWrite
from cerise.raft.core.messages import MAX_ENTRY_BYTES, Message
from cerise.raft.core.reads import ReadQueue, ReadResult
from cerise.raft.core.registers import APPLY_STAGE, PROPOSE_STAGE, STAGE_NAMES
from cerise.raft.core.slowdown import LoopTimes, SlowdownDetector
from cerise.raft.core.state import MemberState
from cerise.raft.core.succession import Incarnation
from cerise.raft.core.timing import IDLE_TICK_HEARTBEATS, TICK_HEARTBEATS, RaftOptions
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.kernels.applying import MAX_APPLY_BYTES
from cerise.raft.kernels.proposing import PROPOSAL_RECORD_BYTES, delay_next_proposal
from cerise.raft.member.effects import StorageEffect
from cerise.raft.member.entry_reader import EntryReader
from cerise.raft.member.snapshot_manager import SNAPSHOT_MESSAGE_TYPES, SnapshotManager
from cerise.raft.shared import SharedArrays, StatusRegisters
from cerise.raft.status import MemberStatus
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import StoredState

# A member that is further behind, as after a restart, would delay its first decision as leader.
_MAX_UNAPPLIED_ENTRY_COUNT = 100
# A member's silence begins at its last response, which precedes its stall.
_FENCE_STALL_SHARE = 0.7
# A delay is due to overload if the process ran or awaited a core for this share of the time.
_MIN_OVERLOAD_SHARE = 0.75
# If only the leader waits for other processes, at most this share of the election timeout counts as
# overload. A failover costs less than a longer wait (journal/handover-cost.md).
_MAX_FOREIGN_DELAY = 0.75
# The share of `max_retained_bytes` for whose entries the log has slots before it first grows.
_RESERVED_SLOT_SHARE = 1 / 8
# A successor connects within this time after the revision that gives it the slot.
_HANDOVER_SECONDS = 2.0
# An application that has bound one of these will bind `propose` when it leads.
_COMPILED_STAGES = (PROPOSE_STAGE, APPLY_STAGE)


class RaftMember:
    """An exception from any method leaves the member unusable, and the process must stop.

    `schedule_step` is called when the application has asked for something between two steps.
    """

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        snapshot_store: SnapshotStore,
        random_source: random.Random,
        schedule_step: Callable[[], None],
        now: float,
    ) -> None:
        self._options = options
        self._schedule_step = schedule_step
        self.snapshot_store = snapshot_store
        self.state = MemberState(slot, member_count, options, random_source, now)
        self.clock, self._step = self.state.clock, self.state.step
        # For the application's kernels.
        self.shared = SharedArrays(
            view_as_record(self.state, StatusRegisters), view_as_record(self.clock)
        )
        # Like `is_leader` and `term`, it changes only just before the application is told.
        self.leader_slot: int | None = None
        self._has_leadership_changed = False
        # How long each stage took by which this member became the leader. Empty on a follower.
        self.takeover_times_ms: dict[str, float] = {}
        self._has_storage = True
        # Set while a learner prepares to take this slot, so that another member leads by then.
        self.is_leaving = False
        # What `take_slot` inherits.
        self.predecessor: Incarnation | None = None
        self._earliest_ready_time = 0.0
        self.fence_stall_seconds = _FENCE_STALL_SHARE * self._options.fence_before_stop_seconds
        self._storage_effects: list[StorageEffect] = []
        self._slowdown = SlowdownDetector()
        # The processor time and the wait for a core at the last tick or stall, and when that was.
        # Reading them at every step would invite a preemption.
        self._cpu_seconds = self._queued_seconds = self._cpu_time = 0.0
        self._tick_time = 0.0
        self._reads = ReadQueue()
        self._failed_reads: list[ReadResult] = []
        # The arguments of `promote_standby`, until no snapshot is being installed.
        self._promotion: tuple[int, int] | None = None
        # No step runs before the loop has started.
        self._step.is_scheduled = True

    def load_state(self, stored: StoredState) -> None:
        """Start from `stored`. Call it before any other method."""
        self.state.load_storage(stored.hard_state, stored.is_hard_state_durable, stored.log)
        self._reserve_log()
        self.core = RaftCore(self.state)
        self._reader = EntryReader(self.core, self._storage_effects)
        self._snapshots = SnapshotManager(
            self.core, self.snapshot_store, stored.metadata, self._storage_effects
        )
        if stored.snapshot_error is not None:
            self._snapshots.require_replacement(stored.retained_names)
        self.state.applied_index = self._snapshots.snapshot_index

    # What the application may call, also from within its callbacks.

    def bind_stages(self, **stage_by_name: Stage | None) -> None:
        """Have each step call these stages (`raft/interface.py`). None unbinds one."""
        for name, stage in stage_by_name.items():
            self.state.arrays.stages.bind(STAGE_NAMES.index(name), stage)
        self._reserve_log()

    @property
    def is_leader(self) -> bool:
        """A leader counts as one once it has applied every entry of earlier terms."""
        return self.state.is_leader

    @property
    def term(self) -> int:
        return self.state.announced_term

    @property
    def applied_index(self) -> int:
        return self.state.applied_index

    @property
    def is_recovering(self) -> bool:
        return self.state.is_recovering

    @property
    def is_ready(self) -> bool:
        """Whether this member has rejoined and has a leader, so that another one may restart.

        A learner needs only a leader.
        """
        state, leader = self.state, self.core.leader
        # Before its first commit, a restarted leader cannot know that a fence is committed.
        if leader is not None and state.commit_index < leader.first_index:
            return False
        if state.now < self._earliest_ready_time:
            return False
        return self.leader_slot is not None and (state.is_learner or not state.is_recovering)

    @property
    def epoch(self) -> int:
        """The group epoch, which a forced recovery raises."""
        return self.state.epoch

    @property
    def snapshot_index(self) -> int:
        """The log index of the snapshot that is on disk."""
        return self._snapshots.snapshot_index

    def get_clock_state(self) -> ClockState:
        state = self.state
        return self.clock.get_state(state.now, state.wall_time_ms, state.log.last_time_ms)

    def request_proposal(self) -> None:
        """Have `Application.take_proposal` called once, when the log can take another entry."""
        if not self.state.is_proposal_requested:
            self.state.is_proposal_requested = True
            if not self.state.is_input_paused:
                self._schedule_step_once()

    def request_read(self, callback: Callable[[bool], None]) -> None:
        """ReadIndex: call back with True once local state is current, or False if not leader."""
        self._reads.add_read(self.core.leader, self.state.commit_index, callback)
        self._step.needs_control = True
        if not (self.is_leader and self.state.is_input_paused):
            self._schedule_step_once()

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
        self.request_step()

    def read_committed_entries(self, first_index: int) -> list[Entry]:
        """Return some entries for the repair of an incomplete snapshot, or none until later."""
        snapshots = self._snapshots
        if not snapshots.can_replace or first_index > self.state.commit_index:
            return []
        self.request_step()
        log, commit_index = self.state.log.arrays, self.state.commit_index
        last_index = ring.find_range_end(log, first_index, commit_index, MAX_APPLY_BYTES)
        return self._reader.take_committed_entries(first_index, last_index)

    def replace_incomplete_snapshot(self, snapshot: Snapshot) -> bool:
        """Install a repaired `snapshot` in the background. Return False if another came first."""
        if not self._snapshots.can_replace:
            return False
        self._snapshots.install_repaired_snapshot(snapshot)
        self.request_step()
        return True

    def report_storage(self, has_storage: bool, is_degraded: bool) -> None:
        """Without `has_storage`, the application rejects new work. See `Health.is_degraded`."""
        if (has_storage, is_degraded) != (self._has_storage, self.state.health.is_degraded):
            self._has_storage = has_storage
            self.state.health = Health(is_degraded, self.state.health.unreachable_names)
            self._advance_tick()

    def report_connections(
        self, unreachable_names: Collection[str], dependencies: Sequence[Dependency]
    ) -> None:
        """A leader hands over to a follower that meets more of its `dependencies`."""
        self.state.health = Health(self.state.health.is_degraded, frozenset(unreachable_names))
        self.state.dependencies = dependencies

    def request_handover(self, slots: Collection[int]) -> bool:
        """Hand over to one of `slots`, which would serve better. Return False if none may lead."""
        leader = self.core.leader
        if leader is None or self.state.is_stopping or not leader.resign_in_favor_of(slots):
            return False
        self._slowdown.exclude_member(self.state.now)
        self._advance_tick()
        self.request_step()
        return True

    def set_learner_slots(self, slots: Collection[int]) -> None:
        """Send the log and snapshots to these slots too, while this member leads."""
        self.state.learner_slots = sorted(slots)
        if self.core.leader is not None:
            self.core.update_followers()
            self.request_step()

    def set_target_member_count(self, member_count: int) -> None:
        """While this member leads, admit the learners below that slot once they have caught up."""
        self.state.target_member_count = member_count
        self.state.update_member_count()

    def set_retired_slots(self, slots: Collection[int]) -> None:
        """Take no closed connection of `slots` for a crash, until shortly after a later call."""
        end_time = self.state.now + _HANDOVER_SECONDS
        for slot, contact in self.state.contact_by_slot.items():
            is_retired = slot in slots
            contact.handover_end_time = (
                math.inf if is_retired else min(contact.handover_end_time, end_time)
            )

    def take_slot(self, slot: int) -> None:
        """See `RaftCore.take_slot`."""
        self.core.take_slot(slot, self.predecessor)
        self._advance_tick()
        self.request_step()

    @property
    def has_complete_state(self) -> bool:
        """False until a snapshot that lacks a file has been replaced."""
        return not self._snapshots.is_incomplete

    def promote_standby(self, epoch: int, commit_index: int) -> None:
        """Lead `epoch` alone, from the committed entries. Those reach at least `commit_index`.

        No other process may ever found that epoch.
        """
        self._promotion = epoch, commit_index
        self.request_step()

    def get_durable_position(self) -> tuple[int, int]:
        """Return the term and index of the last durable entry, which order logs as votes do."""
        log = self.state.log
        return log.get_term(log.durable_index) or 0, log.durable_index

    def get_final_position(self) -> tuple[int, int]:
        """Return what a successor must have. A leader may yet commit the entries it is writing."""
        return self.state.log.last_term, self.state.log.last_index

    def begin_stop(self) -> None:
        """Hand over leadership, if any, and campaign only if no other member can win."""
        self.core.begin_stop()
        self._step.next_tick_time = 0.0
        self.request_step()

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
            election_timeout_seconds=state.detector.get_timeout_seconds(),
            installed_snapshot_count=self._snapshots.installed_count,
            write_count=state.log.durable_write_count,
            write_seconds=self._step.write_seconds,
        )

    # Inputs from the loop, which first sets `state.now` and `state.wall_time_ms`.

    def handle_message(self, message: Message) -> None:
        """Process a message whose `slot` the caller has authenticated."""
        self._step.needs_control = True
        self._advance_tick()
        if self.core.handle_message(message) and isinstance(message, SNAPSHOT_MESSAGE_TYPES):
            self._snapshots.handle_message(message)

    def handle_disconnect(self, slot: int, idle_seconds: float) -> None:
        self.core.handle_disconnect(slot, idle_seconds)
        self._advance_tick()
        self.request_step()

    def request_step(self) -> None:
        """Have a step run soon, with its control phase."""
        self._step.needs_control = True
        self._schedule_step_once()

    def handle_stall(self, delay_seconds: float, cpu_seconds: float, times: LoopTimes) -> None:
        """React to a timer that is `delay_seconds` late.

        `cpu_seconds` is the processor time of the process since its start.
        """
        now, leader = self.state.now, self.core.leader
        busy_seconds, elapsed_seconds = cpu_seconds - self._cpu_seconds, now - self._cpu_time
        queued_seconds = times.queued_seconds - self._queued_seconds
        self._cpu_seconds, self._cpu_time = cpu_seconds, now
        self._queued_seconds = times.queued_seconds
        is_overload = busy_seconds + queued_seconds >= _MIN_OVERLOAD_SHARE * elapsed_seconds
        # A follower records it too, since a takeover only adds to its load.
        overload_seconds = delay_seconds if is_overload else min(delay_seconds, queued_seconds)
        is_own_work = busy_seconds >= _MIN_OVERLOAD_SHARE * elapsed_seconds
        if self._options.replaces_slow_leader:
            timeout_seconds = tolerated_seconds = self._options.election_timeout_seconds
            is_foreign = not (is_own_work or self._slowdown.is_own_wait(queued_seconds))
            if is_foreign and leader is not None and leader.is_application_started:
                tolerated_seconds += leader.timeout_extension_ms / 1000
                if leader.is_replaceable(delay_seconds):
                    max_seconds = max(busy_seconds, _MAX_FOREIGN_DELAY * timeout_seconds)
                    overload_seconds = min(overload_seconds, max_seconds)
            # One long stall is no slow machine, unless the followers had to wait for its end.
            self._slowdown.record_times(now, times, min(delay_seconds, tolerated_seconds))
        self.state.detector.record_overload(now, overload_seconds, is_own_work)
        if leader is not None:
            leader.update_extension()
        self._advance_tick()
        self.core.handle_local_stall(delay_seconds)
        if delay_seconds > self.fence_stall_seconds:
            # The leader may have fenced this member, whose buffered messages do not show that.
            self._earliest_ready_time = self.state.now + self.fence_stall_seconds

    def handle_tick(self, has_free_disk: bool, cpu_seconds: float, times: LoopTimes) -> None:
        """Run the checks that are too slow for every step. Call it from `next_tick_time` on."""
        now = self._tick_time = self._cpu_time = self.state.now
        self._cpu_seconds, self._step.needs_control = cpu_seconds, True
        self._queued_seconds = times.queued_seconds
        self._slowdown.record_times(now, times)
        self._run_checks(has_free_disk)
        heartbeat_count = IDLE_TICK_HEARTBEATS if self._is_healthy() else TICK_HEARTBEATS
        self._step.next_tick_time = now + heartbeat_count * self._options.heartbeat_seconds

    # The phases of a step that need Python, in order.

    def propose(self, take_proposal: Callable[[], bytes | None]) -> None:
        """Append the result of `take_proposal`, unless that is None."""
        state = self.state
        if is_stage_bound(state.arrays.stages, PROPOSE_STAGE):
            state.log.reserve_room(2, PROPOSAL_RECORD_BYTES)
        state.is_proposal_requested = False
        payload = take_proposal()
        delay_next_proposal(state.arrays, payload is not None, self._options.entry_interval_seconds)
        if payload is None or self.core.leader is None:
            return
        if len(payload) > MAX_ENTRY_BYTES:
            raise ValueError(f"entry of {len(payload)} bytes exceeds {MAX_ENTRY_BYTES}")
        self.core.leader.append_entry(payload)

    def run_control(self) -> None:
        """Advance snapshots, elections and reads, which may leave messages in `state.outbox`."""
        core, state, step, snapshots = self.core, self.state, self._step, self._snapshots
        if self._promotion is not None and not snapshots.is_installing:
            snapshots.cancel_download()
            core.promote_standby(*self._promotion)
            self._promotion = None
        if snapshots.has_work:
            snapshots.advance()
        # A snapshot that is ahead has been installed, and is among the storage effects.
        state.applied_index = max(state.applied_index, snapshots.snapshot_index)
        core.advance()
        leader = core.leader
        is_leader = leader is not None and state.applied_index >= leader.first_index
        leadership = is_leader, core.leader_slot, state.term
        has_changed = leadership != (state.is_leader, self.leader_slot, state.announced_term)
        if has_changed:
            state.is_leader, self.leader_slot, state.announced_term = leadership
            self._has_leadership_changed = True
            self._advance_tick()
        if self._reads.pending:
            if leader is None or has_changed or not is_leader:
                self._failed_reads += self._reads.fail_reads()
            else:
                self._reads.request_confirmation(leader)
            self._update_awaited_read()
        step.may_apply = not (snapshots.is_installing or snapshots.is_incomplete)
        step.has_effects |= has_changed or bool(self._storage_effects)
        # Snapshots wait only for messages, jobs and ticks, each of which sets it.
        step.needs_control = False
        step.is_unsettled = not core.is_settled() or (leader is not None and not is_leader)

    def take_write(self) -> LogWrite:
        """Return the next group commit, and record it as pending."""
        state = self.state
        state.submitted_revision = state.hard_state_revision
        return state.log.take_write(state.hard_state, state.hard_state_revision, state.now)

    def take_storage_effects(self) -> list[StorageEffect]:
        self._step.has_effects = False
        if self.core.leader is not None:
            self._reader.serve_followers(self.core.leader)
        effects = self._storage_effects.copy()
        self._storage_effects.clear()
        return effects

    def take_leadership_change(self) -> bool:
        """Return whether `is_leader`, `leader_slot` or `term` has changed since the last call."""
        has_changed, self._has_leadership_changed = self._has_leadership_changed, False
        return has_changed

    def finish_leadership_change(self, now: float) -> None:
        """Call it once the application has handled the change, at the time `now`."""
        self.takeover_times_ms = self.core.measure_takeover_ms(now)
        if self.is_leader and (leader := self.core.leader) is not None:
            leader.is_application_started = True
            leader.update_extension()

    def get_applied_entry(self) -> Entry:
        """Return the entry that the `apply` stage has just applied."""
        (record,) = self.state.log.read_records(self.applied_index, self.applied_index)
        return Entry(self.applied_index, record.term, record.time_ms, record.payload)

    def take_committed_entries(self) -> list[Entry]:
        """Return the entries that the application must apply now, and count them as applied.

        If there are none, a read of them is among the storage effects or under way.
        """
        state, step = self.state, self._step
        first_index = state.applied_index + 1
        # A stage may be able to apply the entry after the one that it has declined.
        has_stage = is_stage_bound(state.arrays.stages, APPLY_STAGE)
        last_index = first_index if has_stage else step.apply_end_index
        entries = self._reader.take_committed_entries(first_index, last_index)
        state.applied_index += len(entries)
        if not entries:
            step.apply_end_index, step.is_applying = state.applied_index, False
        return entries

    def take_read_results(self) -> list[ReadResult]:
        results, self._failed_reads = self._failed_reads, []
        if self.is_leader and self.core.leader is not None:
            results += self._reads.serve_reads(self.core.leader, self.applied_index)
        self._update_awaited_read()
        return results

    def _advance_tick(self) -> None:
        """After an unusual input: have the next tick come as soon as on an unhealthy member."""
        tick_time = self._tick_time + TICK_HEARTBEATS * self._options.heartbeat_seconds
        self._step.next_tick_time = min(self._step.next_tick_time, tick_time)

    def _is_healthy(self) -> bool:
        """Whether the group is in its steady state, as far as this member can tell."""
        core, state = self.core, self.state
        return (
            core.leader_slot is not None
            and core.is_settled()
            and state.is_eligible
            and not (state.is_slow or state.health.is_degraded)
            and (core.leader is None or core.leader.has_only_healthy_followers())
        )

    def _run_checks(self, has_free_disk: bool) -> None:
        core, state, now = self.core, self.state, self.state.now
        core.end_backoff()
        log = state.log.arrays
        state.is_disk_stalled = (
            ring.count_pending_writes(log) > 0
            and now - ring.get_oldest_write(log).start_time > self._options.disk_stall_seconds
        )
        is_abstaining = now < self._snapshots.abstention_end_time
        core.may_campaign = not (state.is_stopping or state.is_disk_stalled or is_abstaining)
        unapplied_count = state.commit_index - self.applied_index
        state.is_eligible = (
            core.may_campaign
            and has_free_disk
            and self._has_storage
            # A promoted standby hands back only once every member is eligible.
            and not (self.is_leaving and core.leader_slot != STANDBY_SLOT)
            and not self._snapshots.is_incomplete
            # A serving leader is that far behind whenever a stalled follower acknowledges.
            and (state.is_leader or unapplied_count <= _MAX_UNAPPLIED_ENTRY_COUNT)
        )
        leader, state.stall_share = core.leader, self._slowdown.stall_share
        if leader is None:
            self._slowdown.record_follower_tick(now)
            state.is_slow = self._slowdown.is_slow_successor(now) or self.is_leaving
            core.draw_timeout()
            if core.follower is not None:
                core.follower.check_leader_admission()
            return
        state.is_slow = self._slowdown.is_slow_leader()
        leader.is_stalling = self._slowdown.is_stalling()
        if state.is_slow:
            self._slowdown.record_slow_leadership(now)
        leader.update_extension()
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

    def _update_awaited_read(self) -> None:
        pending, step = self._reads.pending, self._step
        step.has_reads = bool(pending or self._failed_reads)
        step.awaited_read_sequence = pending[0][0] if pending and not self._failed_reads else 0

    def _schedule_step_once(self) -> None:
        if not self._step.is_scheduled:
            self._step.is_scheduled = True
            self._schedule_step()

    def _reserve_log(self) -> None:
        """Make the log's arrays so large that they rarely grow, which stalls a step."""
        options, log = self._options, self.state.log
        byte_count = options.max_cached_bytes + options.max_inflight_bytes
        # A follower needs the room too, or it would copy its ring at the moment that it takes over.
        if any(is_stage_bound(self.state.arrays.stages, each) for each in _COMPILED_STAGES):
            byte_count += 2 * PROPOSAL_RECORD_BYTES
        retained_count = options.max_retained_bytes // ring.RECORD_OVERHEAD_BYTES
        log.reserve_capacity(int(_RESERVED_SLOT_SHARE * retained_count), byte_count)
