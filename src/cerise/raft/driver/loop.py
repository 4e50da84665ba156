"""The one loop that drives a member: it gives the kernels their inputs, and does what they leave.

Servers (`driver.py`) and the simulator run this same loop, each on its own `Host`. A server's
engine also calls `frame_stage` and `step_stage` itself, and comes here only if they need Python.
"""

import math
import random
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any, cast

import structlog

from cerise.errors import StorageError
from cerise.native.buffers import copy_to_array
from cerise.native.frames import FrameQueue, take_frames
from cerise.native.stages import NO_DATA, OK, Stage, call_stage
from cerise.raft.core.messages import Append, AppendResponse, Message
from cerise.raft.core.registers import FLUSH_STAGE
from cerise.raft.core.timing import TIMER_HORIZON_HEARTBEATS, RaftOptions
from cerise.raft.core.wire import encode_frame
from cerise.raft.driver.step_timer import StepTimer
from cerise.raft.host import FileStore, Host, LogStore
from cerise.raft.interface import Application, CompiledApplication
from cerise.raft.kernels import stages, step
from cerise.raft.member.effects import FileJob, LogCompaction, LogRead, StorageEffect
from cerise.raft.member.member import RaftMember
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import discard_state, load_state

_TIME_SERVICE_CHECK_SECONDS = 0.5

_logger = structlog.get_logger(__name__)


class RaftLoop:
    """Construction loads the storage. After an exception from any method, the process must stop."""

    def __init__(
        self,
        slot: int,
        member_count: int,
        options: RaftOptions,
        host: Host,
        log_store: LogStore,
        file_store: FileStore,
        random_source: random.Random,
    ) -> None:
        self._host = host
        self._log_store = log_store
        self._horizon_seconds = TIMER_HORIZON_HEARTBEATS * options.heartbeat_seconds
        # What the host was last told.
        self._is_input_paused, self._timer_deadline = False, math.inf
        self.step_timer = StepTimer()
        snapshot_store = SnapshotStore(file_store)
        stored = load_state(log_store, snapshot_store, options.max_cached_bytes)
        self._metadata, self._snapshot_error = stored.metadata, stored.snapshot_error
        self._read_error = stored.read_error
        now, _, suspended_seconds = host.read_clocks()
        self.member = RaftMember(
            slot, member_count, options, snapshot_store, random_source, host.schedule_step, now
        )
        self.member.load_state(stored)
        self._state, self._step = self.member.state, self.member.state.step
        self._step.suspended_seconds = suspended_seconds
        self._update_write_limit()
        self._own_frames = self._state.arrays.frames
        self.frame_stage, self.step_stage = stages.create_stages(self._state.reference)
        self._handler_by_phase: dict[int, Callable[[], object]] = {
            step.CLOCK: self._read_clocks,
            step.REAP: self._reap_writes,
            step.TICK: self._run_tick,
            step.INPUT: self._read_input,
            step.TIMER: self._finish_timer,
            step.PROPOSAL: self._propose_entry,
            step.CONTROL: self._run_control,
            step.FLUSH: self._send_frames,
            step.WRITE: self._start_write,
            step.EFFECTS: self._perform_effects,
            step.DELIVERY: self._deliver_entry,
            step.APPLY: self._apply_entries,
            step.READS: self._finish_reads,
        }
        # How often Python has performed each phase, by the name of its method.
        self.phase_counts: Counter[str] = Counter()
        self._load_clock_offset()
        self._check_time_service()

    def start(self, application: Application) -> None:
        """Restore the stored snapshot into `application` and begin to take part in the group."""
        member, store = self.member, self.member.snapshot_store
        self._application = application
        if self._snapshot_error is not None and store.can_request_offer:
            reason = str(self._snapshot_error)
            _logger.error("snapshot damaged; it will be fetched from the leader", reason=reason)
            if store.request_snapshot_repair is not None and self._metadata is not None:
                snapshot = store.read_snapshot(self._metadata)
                store.request_snapshot_repair(snapshot, self._snapshot_error.missing_names)
        elif self._snapshot_error is not None and self._read_error is not None:
            # The error may be transient, and on shared storage every member would discard its log.
            raise self._read_error
        elif self._snapshot_error is not None:
            self._discard_state(self._snapshot_error)
        elif self._metadata is not None:
            try:
                application.restore_snapshot(store.read_snapshot(self._metadata))
            except StorageError as error:
                self._discard_state(error)
        self._read_clocks()
        member.core.step_down()
        self._host.schedule_step()

    def _discard_state(self, error: StorageError) -> None:
        member = self.member
        stored = discard_state(
            self._log_store, member.snapshot_store, member.state.hard_state, error
        )
        member.load_state(stored)

    def send_through(self, frames: FrameQueue, flush_stage: Stage) -> None:
        """From now on send the kernels' frames through an engine instead of `Host.send_frame`."""
        self._send_frames()
        self._state.set_frame_queue(frames)
        self.member.bind_stages(flush=flush_stage)

    def handle_message(self, message: Message) -> None:
        """Process a message whose `slot` the caller has authenticated."""
        if self._read_clocks():
            # One step must see all frames that have piled up. If each got its own, a saturated
            # leader would be late for the next one too (journal/sustained-saturation.md).
            self.member.request_step()
        if type(message) is not Append and type(message) is not AppendResponse:
            self.member.handle_message(message)
            # One step then sees all votes or chunks that arrived together.
            self.member.request_step()
            return
        kind, payload = encode_frame(message)
        data = copy_to_array(payload)
        if stages.handle_frame(self._state.reference, data, message.slot, kind, 0) != OK:
            self.member.handle_message(message)
        if not self._step.is_scheduled:
            self._run_phases(step.CLOCK)

    def handle_disconnect(self, slot: int, idle_seconds: float = 0.0) -> None:
        """`idle_seconds` is the time for which the connection had not even had a keepalive."""
        self._read_clocks()
        self.member.handle_disconnect(slot, idle_seconds)

    def is_ready(self) -> bool:
        """Like `RaftMember.is_ready`, also if this is the first call after a stall."""
        delay_seconds = self._host.read_clocks()[0] - self._state.now - self._horizon_seconds
        return delay_seconds <= self.member.fence_stall_seconds and self.member.is_ready

    def handle_timer(self) -> None:
        self._read_clocks()
        self._timer_deadline = math.inf
        if not self._step.is_scheduled:
            self._run_phases(step.CLOCK)

    def run_step(self) -> None:
        self._read_clocks()
        self._run_phases(step.CLOCK)

    def finish_step(self) -> None:
        """Perform the phase at which `step_stage` needed Python, and the rest of that step."""
        self._run_phases(self._step.phase, is_phase_pending=True)

    def _run_phases(self, phase: int, is_phase_pending: bool = False) -> None:
        state, host = self._state, self._host
        start_seconds = time.perf_counter()
        if not is_phase_pending:
            phase = stages.continue_step(state.reference, phase)
        while phase != step.END:
            handler = self._handler_by_phase[phase]
            self.phase_counts[handler.__name__] += 1
            handler()
            phase = stages.continue_step(state.reference, phase)
        if state.deadline != self._timer_deadline:
            self._timer_deadline = state.deadline
            host.set_timer(state.deadline)
        if state.is_input_paused != self._is_input_paused:
            self._is_input_paused = state.is_input_paused
            host.set_input_paused(state.is_input_paused)
        self.step_timer.record_step(start_seconds, time.perf_counter())

    def _reap_writes(self) -> None:
        self._log_store.finish_writes()
        self._update_write_limit()

    def _update_write_limit(self) -> None:
        self._step.max_write_count = self._log_store.max_write_count

    def _run_tick(self) -> None:
        # The log may have changed its segment in the background, and kernels report its writes.
        self._update_write_limit()
        host = self._host
        self.member.handle_tick(
            host.has_free_disk(), host.get_cpu_seconds(), host.read_loop_times()
        )
        self._save_clock_offset()
        if self._state.now >= self._time_service_check_time:
            self._check_time_service()

    def _read_input(self) -> None:
        self._host.read_input()

    def _finish_timer(self) -> None:
        cast(CompiledApplication, self._application).finish_timer()

    def _propose_entry(self) -> None:
        self.member.propose(self._application.take_proposal)

    def _run_control(self) -> None:
        self.member.run_control()
        messages, self._state.outbox = self._state.outbox, []
        if messages:
            self._flush_frames()
        for slot, message in messages:
            self._host.send_message(slot, message)

    def _flush_frames(self) -> None:
        if call_stage(self._state.arrays.stages, FLUSH_STAGE, NO_DATA) != OK:
            self._send_frames()

    def _send_frames(self) -> None:
        for slot, kind, payload in take_frames(self._own_frames):
            self._host.send_frame(slot, kind, payload)

    def _start_write(self) -> None:
        self._log_store.write_log(self.member.take_write(), self._finish_write)
        self._update_write_limit()

    def _perform_effects(self) -> None:
        member = self.member
        for effect in member.take_storage_effects():
            self._perform_storage_effect(effect)
        if member.take_leadership_change():
            self._application.handle_leadership_change()
            member.finish_leadership_change(self._host.read_clocks()[0])

    def _deliver_entry(self) -> None:
        cast(CompiledApplication, self._application).deliver_entry(self.member.get_applied_entry())

    def _apply_entries(self) -> None:
        if entries := self.member.take_committed_entries():
            self._application.apply_entries(entries)
        else:
            self._perform_effects()

    def _finish_reads(self) -> None:
        for callback, is_current in self.member.take_read_results():
            callback(is_current)

    def _finish_write(self) -> None:
        self._step.finished_write_count += 1
        self._update_write_limit()
        if not self._step.is_scheduled:
            self.run_step()

    def _perform_storage_effect(self, effect: StorageEffect) -> None:
        match effect:
            case FileJob(function, callback):
                self._host.run_in_background(function, partial(self._finish_job, callback))
            case LogRead(first_index, max_bytes, callback):
                function = self._log_store.prepare_read(first_index, max_bytes)
                self._host.run_in_background(function, partial(self._finish_job, callback))
            case LogCompaction(log_index):
                self._log_store.compact_log(log_index)
            case snapshot:
                self._application.restore_snapshot(snapshot)

    def _finish_job(
        self, callback: Callable[[Callable[[], Any]], None], get_result: Callable[[], Any]
    ) -> None:
        self._read_clocks()
        callback(get_result)
        # At once, or the application might save a snapshot of the state that an install replaces.
        self._step.needs_control = True
        self._run_phases(step.CLOCK)

    def _check_time_service(self) -> None:
        now, wall_time_ms, _ = self._host.read_clocks()
        self._time_service_check_time = now + _TIME_SERVICE_CHECK_SECONDS
        self.member.clock.record_time_service(now, wall_time_ms, self._host.read_time_service())

    def _load_clock_offset(self) -> None:
        if (offset_ms := self._host.get_clock_offset_ms()) is not None:
            self.member.clock.saved_offset_ms = offset_ms + 1000 * self._step.suspended_seconds

    def _save_clock_offset(self) -> None:
        clock, now = self.member.clock, self.member.state.now
        if time_ms := clock.get_time_ms(now):
            clock.saved_offset_ms = time_ms - 1000 * now
            self._host.save_clock_offset(
                clock.saved_offset_ms - 1000 * self._step.suspended_seconds
            )

    def _read_clocks(self) -> bool:
        """Set the member's time, and report a suspension or stall. Return True after a stall."""
        state = self._state
        state.now, state.wall_time_ms, suspended_seconds = self._host.read_clocks()
        if step.was_suspended(state.arrays, suspended_seconds):
            self._step.suspended_seconds = suspended_seconds
            state.clock.handle_suspension(state.now)
            self._load_clock_offset()
        if has_stalled := step.has_stalled(state.arrays):
            delay_seconds, state.deadline = state.now - state.deadline, state.now
            cpu_seconds, loop_times = self._host.get_cpu_seconds(), self._host.read_loop_times()
            self.member.handle_stall(delay_seconds, cpu_seconds, loop_times)
            # The input has piled up meanwhile, so the next step would prolong the silence.
            if state.has_leader_role:
                stages.send_appends(state.reference)
            self._flush_frames()
        return has_stalled
