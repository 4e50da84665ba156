"""A simulated process that hosts a real `RaftLoop` and any application."""

import contextlib
import random
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import TYPE_CHECKING, Any

from cerise.errors import StorageError
from cerise.raft.core.clock import TimeServiceStatus
from cerise.raft.core.log import HardState, LogWrite
from cerise.raft.core.messages import BaseMessage, DiskState, Message
from cerise.raft.core.slowdown import LoopTimes
from cerise.raft.core.wire import decode_frame
from cerise.raft.driver.loop import RaftLoop
from cerise.raft.member.member import RaftMember
from cerise.raft.storage.force_recovery import (
    MAX_CACHED_BYTES,
    CommitRecordDecoder,
    create_forced_state,
    create_forced_write,
)
from cerise.raft.storage.snapshots import SnapshotStore
from cerise.raft.storage.startup import load_state
from tests.simulation.checker import CheckedApplication
from tests.simulation.disk import DiskImage, SimulatedCrash, SimulatedDisk

if TYPE_CHECKING:
    from tests.simulation.simulation import Group, Simulation

# 2027-01-15T08:00:00Z, the start of a 5-minute interval.
START_WALL_TIME_MS = 1_800_000_000_000
_STEP_SECONDS = 0.00002
_STALL_POLL_SECONDS = 0.005


class ConnectionReset:
    """The message by which a node learns that its peer's process has ended."""


class SimulatedNode:
    """Implements `Host`. Timers and background work end with the process that started them.

    Messages other than Raft's go to `application.handle_message(source_name, message)`. An optional
    `application.handle_disconnect(source_name)` learns of reset connections.
    """

    def __init__(self, simulation: "Simulation", group: "Group", slot: int) -> None:
        self.simulation = simulation
        self.group = group
        self.slot = slot
        self.name = f"{group.name}-{slot}"
        self.disk = SimulatedDisk(self._start_sync)
        self.disk.image.writes.append(LogWrite(HardState(disk_state=DiskState.NEW)))
        # What `cerise init` created.
        self.initial_disk = self.disk.image.copy()
        self.raft: RaftMember
        self.application: Any = None
        self.is_running = False
        self.is_paused = False
        # A destroyed machine never starts again.
        self.is_destroyed = False
        self.clock_offset_ms = 0
        self.suspended_seconds = 0.0
        self.time_service = TimeServiceStatus()
        # A power loss changes it, and a process restart does not.
        self._boot_id = 0
        # The time that a log write takes is drawn between half and twice this.
        self.sync_seconds = 0.0007
        self.is_disk_stalled = False
        self.is_disk_nearly_full = False
        # A test that adds a pause's duration makes it count as computation.
        self.cpu_seconds = 0.0
        # The same for the wait for a core. The rest of a pause is like a hypervisor's steal time.
        self.queued_seconds = 0.0
        # The part of `cpu_seconds` that other threads than the loop's have used.
        self.background_seconds = 0.0
        self._withheld_seconds = 0.0
        # The time minus `cpu_seconds`, at the start of the pause.
        self._pause_offset_seconds = 0.0
        # From a disk fault until the member has recovered, the disk may lack acknowledged writes.
        self.has_lost_data = False
        self.is_corrupted = False
        # The StorageError that last stopped the process.
        self.failure: StorageError | None = None
        self._incarnation = 0
        self._timer_sequence = 0
        self._sync_end_time = 0.0
        self._is_input_paused = False
        self._input: deque[tuple[str, Any]] = deque()
        self._deferred_calls: list[tuple[Callable[..., None], tuple[object, ...]]] = []
        self._background_jobs: deque[tuple[Callable[[], Any], Callable[..., None]]] = deque()

    @property
    def files(self) -> dict[str, bytes]:
        """The snapshot directory. Names that start with "raft-" belong to Raft."""
        return self.disk.image.files

    def get_monotonic_seconds(self) -> float:
        return self.simulation.now

    def get_cpu_seconds(self) -> float:
        return self.cpu_seconds

    def read_loop_times(self) -> LoopTimes:
        return LoopTimes(
            self.cpu_seconds, self._withheld_seconds, self.queued_seconds, self.background_seconds
        )

    def get_wall_time_ms(self) -> int:
        return self.simulation.get_true_time_ms() + self.clock_offset_ms

    def read_clocks(self) -> tuple[float, int, float]:
        return self.simulation.now, self.get_wall_time_ms(), self.suspended_seconds

    def read_time_service(self) -> TimeServiceStatus:
        return self.time_service

    def get_clock_offset_ms(self) -> float | None:
        boot_id, offset_ms = self.disk.image.clock_offset
        return offset_ms if boot_id == self._boot_id else None

    def save_clock_offset(self, offset_ms: float) -> None:
        self.disk.image.clock_offset = self._boot_id, offset_ms

    def has_free_disk(self) -> bool:
        return not (self.is_disk_nearly_full or self.disk.is_full)

    def call_later(
        self, delay_seconds: float, callback: Callable[..., None], *arguments: object
    ) -> None:
        self.simulation.call_later(delay_seconds, self._run, self._incarnation, callback, arguments)

    def send(self, destination_name: str, message: Any) -> None:
        self.simulation.network.send(self.name, destination_name, message)

    def send_message(self, slot: int, message: Message) -> None:
        if (destination := self.group.get_node(slot)) is not None:
            self.simulation.network.send(self.name, destination.name, message)

    def send_frame(self, slot: int, kind: int, payload: bytes) -> None:
        """The network carries decoded messages, so that a test can select and change them."""
        self.send_message(slot, decode_frame(kind, payload))

    def set_input_paused(self, is_paused: bool) -> None:
        self._is_input_paused = is_paused
        if self._input and not is_paused:
            self.call_later(_STEP_SECONDS, self.read_input)

    def read_input(self) -> None:
        while self._input:
            self.application.handle_message(*self._input.popleft())

    def schedule_step(self) -> None:
        self.call_later(_STEP_SECONDS, self._run_step)

    def set_timer(self, deadline_seconds: float) -> None:
        self._timer_sequence += 1
        delay_seconds = max(0.0, deadline_seconds - self.simulation.now) + _STEP_SECONDS
        self.call_later(delay_seconds, self._fire_timer, self._timer_sequence)

    def run_in_background(self, function: Callable[[], Any], callback: Callable[..., None]) -> None:
        self._background_jobs.append((function, callback))
        if len(self._background_jobs) == 1:
            self.call_later(self._draw_sync_seconds(), self._run_background_job)

    def receive_message(self, source_name: str, message: Any) -> None:
        self._run(self._incarnation, self._dispatch_message, (source_name, message))

    def start(self) -> None:
        """Start the process from its disk, unless it is running."""
        if self.is_running or self.is_destroyed:
            return
        group = self.group
        self.is_running = True
        random_source = random.Random(self.simulation.random.getrandbits(64))
        self._raft_loop = RaftLoop(
            self.slot, group.member_count, group.options, self, self.disk, self.disk, random_source
        )
        self.raft = self._raft_loop.member
        group.configure_member(self)
        self.application = group.create_application(self)
        self._checked_application = CheckedApplication(self, group.checker, self.application)
        self._raft_loop.start(self._checked_application)

    def crash(self, is_power_loss: bool = False) -> None:
        """End the process. A power loss drops the unsynced writes and resets no connection."""
        if is_power_loss:
            self._boot_id += 1
        if not self.is_running:
            return
        self.is_running = self.is_paused = self._is_input_paused = False
        self._incarnation += 1
        self._deferred_calls.clear()
        self._input.clear()
        if not is_power_loss:
            for _ in range(self.simulation.random.randint(0, len(self.disk.unsynced_writes))):
                self.disk.finish_write()
        self.disk.unsynced_writes.clear()
        if self._background_jobs:
            self.disk.remaining_operation_count = self.simulation.random.randrange(4)
            with contextlib.suppress(SimulatedCrash, OSError, StorageError):
                self._background_jobs[0][0]()
            self.disk.remaining_operation_count = None
            self._background_jobs.clear()
        if not is_power_loss:
            for node in self.simulation.nodes:
                if node is not self:
                    self.send(node.name, ConnectionReset())

    def restart(self) -> None:
        self.crash()
        self.start()

    def pause(self) -> None:
        if not self.is_paused:
            self._pause_offset_seconds = self.simulation.now - self.cpu_seconds
        self.is_paused = self.is_running

    def resume(self) -> None:
        if self.is_paused:
            offset_seconds = self.simulation.now - self.cpu_seconds
            self._withheld_seconds += max(offset_seconds - self._pause_offset_seconds, 0.0)
        self.is_paused = False
        calls, self._deferred_calls = self._deferred_calls, []
        # A real loop may run its overdue timers before or after it reads its sockets.
        if self.simulation.random.random() < 0.5:
            calls.sort(key=lambda call: call[0] == self._dispatch_message)
        for callback, arguments in calls:
            self.call_later(0, callback, *arguments)

    def copy_disk(self) -> DiskImage:
        return self.disk.image.copy()

    def restore_old_disk(self, image: DiskImage) -> None:
        """Crash, and replace the disk by an earlier result of `copy_disk`."""
        self.crash()
        self.disk.image = image.copy()
        self.has_lost_data = True

    def wipe_disk(self) -> None:
        self.restore_old_disk(DiskImage())

    def corrupt_log(self) -> None:
        """Crash, and make the log unreadable from a random write on."""
        self.restore_old_disk(self.disk.image)
        image = self.disk.image
        del image.writes[self.simulation.random.randint(0, len(image.writes)) :]
        image.log_corruption = "simulated damage"

    def corrupt_file(self, name: str) -> None:
        """Crash, and truncate a snapshot file or flip one of its bits."""
        self.restore_old_disk(self.disk.image)
        self.is_corrupted = True
        data = bytearray(self.files.get(name, b""))
        if data:
            offset = self.simulation.random.randrange(len(data))
            data[offset] ^= 1
            self.files[name] = bytes(self.simulation.random.choice([data, data[:offset]]))

    def force_recover(self, decode_commit_record: CommitRecordDecoder | None = None) -> None:
        """Do what `cerise node force-recover` does to a stopped node."""
        self.crash()
        self.disk.image.log_corruption = None
        hard_state, log, *_ = load_state(self.disk, SnapshotStore(self.disk), MAX_CACHED_BYTES)
        now_seconds = self.get_wall_time_ms() / 1000
        hard_state = create_forced_state(hard_state, now_seconds)
        self.disk.image.writes.append(create_forced_write(hard_state, log, decode_commit_record))
        self.has_lost_data = False

    def _run(
        self, incarnation: int, callback: Callable[..., None], arguments: tuple[object, ...]
    ) -> None:
        if incarnation != self._incarnation or not self.is_running:
            return
        if self.is_paused:
            self._deferred_calls.append((callback, arguments))
            return
        try:
            callback(*arguments)
        except StorageError as error:
            if not self.is_corrupted:
                raise
            self.failure = error
            self.has_lost_data = True
            self.restart()

    def _dispatch_message(self, source_name: str, message: Any) -> None:
        if isinstance(message, BaseMessage):
            self._raft_loop.handle_message(message)  # type: ignore[arg-type]
            self._check_member()
        elif isinstance(message, ConnectionReset):
            for node in (*self.group.nodes, *self.group.learner_by_slot.values()):
                if node.name == source_name:
                    self._raft_loop.handle_disconnect(node.slot)
            if hasattr(self.application, "handle_disconnect"):
                self.application.handle_disconnect(source_name)
        else:
            self._input.append((source_name, message))
            if not self._is_input_paused:
                self.read_input()

    def _fire_timer(self, timer_sequence: int) -> None:
        if timer_sequence == self._timer_sequence:
            self._raft_loop.handle_timer()
            self._check_member()

    def _run_step(self) -> None:
        self._raft_loop.run_step()
        self._check_member()

    def _check_member(self) -> None:
        self._checked_application.check_stage_entries(self.raft.applied_index)
        if hasattr(self.application, "check_state"):
            self.application.check_state()
        if self.raft.core.leader is not None:
            self.group.checker.check_leader(self)
        if self.has_lost_data and not self.raft.is_recovering:
            self.has_lost_data = not self.raft.state.is_hard_state_durable

    def _draw_sync_seconds(self) -> float:
        return self.sync_seconds * (0.5 + 1.5 * self.simulation.random.random())

    def _start_sync(self, callback: Callable[[], None]) -> None:
        # Pending writes overlap, but one counts only together with all earlier ones.
        now = self.simulation.now
        previous_time = self._sync_end_time if len(self.disk.unsynced_writes) > 1 else now
        self._sync_end_time = max(previous_time, now + self._draw_sync_seconds())
        self.call_later(self._sync_end_time - now, self._finish_sync, callback)

    def _finish_sync(self, callback: Callable[[], None]) -> None:
        if self.is_disk_stalled or self.disk.is_full:
            self.call_later(_STALL_POLL_SECONDS, self._finish_sync, callback)
        else:
            self.disk.finish_write()
            callback()
            self._check_member()

    def _finish_background_job(
        self, callback: Callable[..., None], get_result: Callable[[], Any]
    ) -> None:
        callback(get_result)
        self._check_member()

    def _run_background_job(self) -> None:
        if self.is_disk_stalled:
            self.call_later(_STALL_POLL_SECONDS, self._run_background_job)
            return
        function, callback = self._background_jobs.popleft()
        future: Future[Any] = Future()
        try:
            future.set_result(function())
        except (OSError, StorageError) as error:
            future.set_exception(error)
        self.call_later(_STEP_SECONDS, self._finish_background_job, callback, future.result)
        if self._background_jobs:
            self.call_later(self._draw_sync_seconds(), self._run_background_job)
