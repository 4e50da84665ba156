"""The one loop that drives a member: every input ends in `run_step`, which performs its effects.

Servers (`driver.py`) and the simulator run this same loop, each on its own `Host`.
"""

import math
import random
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import structlog

from cerise.errors import StorageError
from cerise.raft.core.clock import LogClock
from cerise.raft.core.messages import Append, AppendResponse, Message
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.step_timer import StepTimer
from cerise.raft.host import FileStore, Host, LogStore
from cerise.raft.interface import Application
from cerise.raft.member.member import RaftMember
from cerise.raft.member.ready import FileJob, LogCompaction, LogRead, StorageEffect
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import discard_state, load_state

# Just over one, so that an idle follower's timer is postponed before it fires.
_TIMER_HORIZON_HEARTBEATS = 1.25
# Slewing corrects a shorter one.
_MIN_SUSPENSION_SECONDS = 1.0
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
        self._stall_seconds = options.heartbeat_seconds / 2
        self._horizon_seconds = _TIMER_HORIZON_HEARTBEATS * options.heartbeat_seconds
        self._is_step_scheduled = True
        self._is_input_paused = False
        self._timer_deadline = math.inf
        # The processor time at the last tick. Reading it at every step invites a preemption.
        self._cpu_seconds = 0.0
        self.step_timer = StepTimer()
        snapshot_store = SnapshotStore(file_store)
        self.member = RaftMember(
            slot, member_count, options, snapshot_store, random_source, self._request_step
        )
        stored = load_state(log_store, snapshot_store, options.max_cached_bytes)
        self._metadata, self._snapshot_error = stored.metadata, stored.snapshot_error
        self._read_error = stored.read_error
        now, _, self._suspended_seconds = host.read_clocks()
        self.member.load_state(stored, LogClock(member_count, now), now)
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
        member.load_state(stored, member.clock, member.state.now)

    def handle_message(self, message: Message) -> None:
        """Process a message whose `slot` the caller has authenticated."""
        self._read_clocks()
        self.member.handle_message(message)
        if type(message) is not Append and type(message) is not AppendResponse:
            # One step then sees all votes or chunks that arrived together.
            self._request_step()
        elif not self._is_step_scheduled and self.member.has_ready():
            self._run_step()

    def handle_disconnect(self, slot: int) -> None:
        self._read_clocks()
        self.member.core.handle_disconnect(slot)
        self._request_step()

    def is_ready(self) -> bool:
        """Like `RaftMember.is_ready`, also if this is the first call after a stall."""
        delay_seconds = self._host.read_clocks()[0] - self.member.state.now - self._horizon_seconds
        return delay_seconds <= self.member.fence_stall_seconds and self.member.is_ready

    def handle_timer(self) -> None:
        self._read_clocks()
        self._timer_deadline = math.inf
        if not self._is_step_scheduled:
            self._run_step()

    def run_step(self) -> None:
        self._read_clocks()
        self._run_step()

    def _run_step(self) -> None:
        """Read, propose, send, write and apply whatever the inputs so far permit, each once."""
        member, host, application = self.member, self._host, self._application
        start_seconds = time.perf_counter()
        # Until the Ready is taken, the application's requests need no further step.
        self._is_step_scheduled = True
        if member.state.now >= member.next_tick_time:
            self._cpu_seconds = host.get_cpu_seconds()
            member.handle_tick(host.has_free_disk())
            self._save_clock_offset()
            if member.state.now >= self._time_service_check_time:
                self._check_time_service()
        if member.is_input_due():
            host.read_input()
        if member.can_propose():
            member.propose(application.take_proposal())
        self._is_step_scheduled = False

        ready = member.take_ready()
        # Sending first lets the followers' writes overlap this one, and all overlap the applying.
        for slot, message in ready.messages:
            host.send_message(slot, message)
        for effect in ready.storage_effects:
            self._perform_storage_effect(effect)
        if ready.write is not None:
            self._log_store.write_log(ready.write, self._finish_write)
        if ready.has_leadership_changed:
            application.handle_leadership_change()
            member.takeover_times_ms = member.core.measure_takeover_ms(host.read_clocks()[0])
        if ready.committed_entries:
            application.apply_entries(ready.committed_entries)
        for callback, is_current in ready.read_results:
            callback(is_current)

        self._update_timer(member.advance())
        if member.is_input_paused != self._is_input_paused:
            self._is_input_paused = member.is_input_paused
            host.set_input_paused(member.is_input_paused)
        self.step_timer.record_step(start_seconds, time.perf_counter())

    def _finish_write(self) -> None:
        self._read_clocks()
        self.member.finish_write()
        if not self._is_step_scheduled and self.member.has_ready():
            self._run_step()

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
        self._run_step()

    def _request_step(self) -> None:
        if not self._is_step_scheduled:
            self._is_step_scheduled = True
            self._host.schedule_step()

    def _update_timer(self, deadline: float) -> None:
        now = self.member.state.now
        # A near timer reveals a stall of this process before it is taken for a silent leader.
        if not now <= deadline <= now + self._horizon_seconds:
            deadline = now if deadline < now else now + self._horizon_seconds
        # Postponing the timer costs less than letting it wake the process.
        slack_seconds = self._horizon_seconds / 2 if self.member.core.leader is None else 0.0
        if not deadline - slack_seconds <= self._timer_deadline <= deadline:
            self._timer_deadline = deadline
            self._host.set_timer(deadline)

    def _check_time_service(self) -> None:
        now, wall_time_ms, _ = self._host.read_clocks()
        self._time_service_check_time = now + _TIME_SERVICE_CHECK_SECONDS
        self.member.clock.record_time_service(now, wall_time_ms, self._host.read_time_service())

    def _load_clock_offset(self) -> None:
        if (offset_ms := self._host.get_clock_offset_ms()) is not None:
            self.member.clock.saved_offset_ms = offset_ms + 1000 * self._suspended_seconds

    def _save_clock_offset(self) -> None:
        clock, now = self.member.clock, self.member.state.now
        if time_ms := clock.get_time_ms(now):
            clock.saved_offset_ms = time_ms - 1000 * now
            self._host.save_clock_offset(clock.saved_offset_ms - 1000 * self._suspended_seconds)

    def _read_clocks(self) -> None:
        """Set the member's time, and tell it of any time in which this process did not run."""
        state = self.member.state
        state.now, state.wall_time_ms, suspended_seconds = self._host.read_clocks()
        if suspended_seconds - self._suspended_seconds > _MIN_SUSPENSION_SECONDS:
            self._suspended_seconds = suspended_seconds
            state.clock.handle_suspension(state.now)
            self._load_clock_offset()
        delay_seconds = state.now - self._timer_deadline
        if delay_seconds > self._stall_seconds:
            cpu_seconds = self._host.get_cpu_seconds()
            busy_seconds = cpu_seconds - self._cpu_seconds
            self._timer_deadline, self._cpu_seconds = state.now, cpu_seconds
            self.member.handle_stall(delay_seconds, busy_seconds, cpu_seconds)
            # The input has piled up meanwhile, so the next step would prolong the silence.
            for slot, message in self.member.take_messages():
                self._host.send_message(slot, message)
