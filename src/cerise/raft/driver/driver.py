"""Runs a member on an asyncio event loop, with real files and mutual TLS connections."""

import asyncio
import contextlib
import random
import ssl
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import structlog

from cerise.errors import InputError
from cerise.identity.tls import PeerIdentity
from cerise.raft.core.log import HardState
from cerise.raft.core.messages import DiskState, Message, decode_message, encode_message
from cerise.raft.core.registers import SLOT_COUNT
from cerise.raft.core.timing import RaftOptions
from cerise.raft.core.wire import APPEND_KIND, MESSAGE_KIND, RESPONSE_KIND, decode_frame
from cerise.raft.driver.clock_offset_saver import ClockOffsetSaver
from cerise.raft.driver.duplicates import DuplicateDetector
from cerise.raft.driver.loop import RaftLoop
from cerise.raft.driver.loop_times import LoopTimer
from cerise.raft.driver.scheduler import LoopScheduler
from cerise.raft.driver.time_service import TimeService
from cerise.raft.interface import Application
from cerise.raft.kernels.headers import MAX_BACKLOG_BYTES
from cerise.raft.storage import write_queue
from cerise.raft.storage.directory import MemberDirectory
from cerise.raft.storage.segmented_log import SegmentedLog
from cerise.raft.storage.segments import append_hard_state, replay_segments
from cerise.transport import Connection, Limits, Link, ProtocolError, Router
from cerise.transport.engine.engine import Engine

_KERNEL_KINDS = (APPEND_KIND, RESPONSE_KIND)
_LINK_LIMITS = Limits(idle_timeout_seconds=5.0)
_STOP_POLL_SECONDS = 0.002
# A stopping member waits for a successor this many times as long as for an absent member.
_STOP_TIMEOUT_FACTOR = 2.5
# It stays longer while a fence is pending, since each election restarts the silence before one.
# This bound is half of the time after which a stopping process is killed.
_FENCE_TIMEOUT_SECONDS = 5.0
_STATUS_POLL_SECONDS = 0.25

_logger = structlog.get_logger(__name__)


class RaftPeer(NamedTuple):
    host: str
    port: int
    identity: PeerIdentity


def initialize_storage(path: Path) -> None:
    """Create the disk of a new group's member, unless `path` already holds a log."""
    directory = MemberDirectory(path)
    directory.acquire()
    try:
        if not any(frames for _, frames in replay_segments(directory.log_directory)):
            append_hard_state(directory.log_directory, HardState(disk_state=DiskState.NEW))
    finally:
        directory.release()


def _log_deletion_error(get_result: Callable[[], None]) -> None:
    try:
        get_result()
    except OSError as error:
        _logger.error("cannot delete the quarantined files", reason=str(error))


class RaftDriver:
    """Implements `Host`. Construct it in the running loop, which loads the storage.

    `peers` has one item for each founding member, and `update_peers` adds the rest. `router`
    belongs to the node's listener. Two members share one connection, so that TCP's acknowledgements
    travel with Raft's. The lower slot opens it and marks it as Raft's with an empty frame.

    A member's destination in `engine` is its slot. The application may use the higher ones, up to
    `destination_count`.
    """

    def __init__(
        self,
        *,
        path: Path,
        slot: int,
        peers: Sequence[RaftPeer],
        get_tls_context: Callable[[], ssl.SSLContext],
        router: Router,
        options: RaftOptions,
        get_name: Callable[[int], str] = "slot {}".format,
        has_free_disk: Callable[[], bool] = lambda: True,
        destination_count: int = 0,
        uses_io_uring: bool = True,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._peers = {other: peer for other, peer in enumerate(peers) if other != slot}
        self._slot_by_identity = {peer.identity: other for other, peer in self._peers.items()}
        self._get_tls_context = get_tls_context
        self._options = options
        self.has_free_disk = has_free_disk
        self._links: dict[int, Link] = {}
        self._connections: dict[int, Connection] = {}
        # New connections whose slot has another one, which is being probed.
        self._probe_by_connection: dict[Connection, asyncio.Task[None]] = {}
        self._link_router = Router()
        self.duplicate_detector = DuplicateDetector(
            get_name,
            lambda: self.member.state.slot,
            options.max_election_timeout_seconds,
        )
        self._is_started = self._is_closed = False
        self._outcome: asyncio.Future[None] = self._loop.create_future()
        # A long snapshot must not delay the preparation of the next log segment.
        self._scheduler = LoopScheduler("raft-snapshots", self._outcome, self._stop_stages)
        self._log_scheduler = LoopScheduler("raft-segments", self._outcome, self._stop_stages)
        self.run_in_background = self._scheduler.run_in_background
        self._run_guarded = self._scheduler.run_guarded
        self._directory = MemberDirectory(path)
        self._directory.acquire()
        self.files_directory = self._directory.files_directory
        self.read_time_service = TimeService(path, self._log_scheduler).read_status
        offset_saver = ClockOffsetSaver(path, self._log_scheduler)
        self.get_clock_offset_ms = offset_saver.get_offset_ms
        self.save_clock_offset = offset_saver.save_offset
        self.engine = Engine(max(destination_count, SLOT_COUNT), self._scheduler.report_failure)
        # The application adds its connections, which the member reads when it can use their frames.
        self.read_input = self.engine.read_input
        self._loop_timer = LoopTimer(self.engine)
        self.read_loop_times = self._loop_timer.read_times
        self.schedule_step = self.engine.request_pass
        queue = write_queue.WriteQueue(uses_ring=uses_io_uring)
        self._log = SegmentedLog(self._directory, queue, self._log_scheduler)
        for descriptor in queue.descriptors:
            self.engine.add_descriptor(descriptor)
        try:
            self.raft_loop = RaftLoop(
                slot,
                len(peers),
                options,
                self,
                self._log,
                self._directory,
                random.SystemRandom(),
            )
        except BaseException:
            self.close()
            raise
        self.member = self.raft_loop.member
        self._register_handlers(router)

    def start(self, application: Application) -> None:
        """Restore the stored snapshot into `application`, and connect to the other members."""
        self.raft_loop.start(application)
        self._is_started = True
        self.member.bind_stages(
            input=self.engine.input_stage, write=self._log.write_stage, reap=self._log.reap_stage
        )
        self.engine.bind_frame_stage(_KERNEL_KINDS, self.raft_loop.frame_stage)
        self.engine.bind_step(self.raft_loop.step_stage, self.raft_loop.finish_step)
        self._register_handlers(self._link_router)
        self.duplicate_detector.register_handler(self._link_router)
        self._link_router.add_connect_handler(self._greet_peer)
        self._update_links()

    def update_peers(self, own_slot: int, peer_by_slot: Mapping[int, RaftPeer]) -> None:
        """Adopt the members' addresses and the learners. A learner may get a member's slot."""
        state = self.member.state
        if own_slot != state.slot:
            # No message for the learner's slot may reach the member.
            self._set_peers({})
            self.member.take_slot(own_slot)
        peers = {slot: peer for slot, peer in peer_by_slot.items() if slot != own_slot}
        self._set_peers(peers)
        self.member.set_learner_slots([x for x in peers if x >= state.founding_member_count])

    async def run_until(self, stop_event: asyncio.Event) -> None:
        """Serve until `stop_event`, hand over leadership and close. Raise the member's failure."""
        serve_task = asyncio.create_task(self._serve(stop_event))
        try:
            await asyncio.wait([serve_task, self._outcome], return_when=asyncio.FIRST_COMPLETED)
            (self._outcome if self._outcome.done() else serve_task).result()
        finally:
            serve_task.cancel()
            self.close()

    def close(self) -> None:
        """Stop at once, as a crash would."""
        if self._is_closed:
            return
        self._is_closed = True
        if not self._outcome.done():
            self._outcome.set_result(None)
        for link in self._links.values():
            link.close()
        for probe in self._probe_by_connection.values():
            probe.cancel()
        for connection in (*self._connections.values(), *self._probe_by_connection):
            connection.close()
        self.engine.close()
        self._loop_timer.close()
        self._scheduler.close()
        self._log_scheduler.close()
        self._log.close()
        self._directory.release()

    get_cpu_seconds = staticmethod(time.process_time)

    def read_clocks(self) -> tuple[float, int, float]:
        now = time.monotonic()
        return now, time.time_ns() // 1_000_000, time.clock_gettime(time.CLOCK_BOOTTIME) - now

    def send_message(self, slot: int, message: Message) -> None:
        self._send_payload(slot, MESSAGE_KIND, encode_message(message))

    def send_frame(self, slot: int, kind: int, payload: bytes) -> None:
        self._send_payload(slot, kind, payload)
        self.raft_loop.send_through(self.engine.frames, self.engine.flush_stage)

    def set_timer(self, _deadline_seconds: float) -> None:
        """The engine takes the deadline, like the pause of the input, from its next step."""
        self.engine.request_pass()

    def set_input_paused(self, _is_paused: bool) -> None:
        self.engine.request_pass()

    def _set_peers(self, peers: dict[int, RaftPeer]) -> None:
        for connection, probe in list(self._probe_by_connection.items()):
            if self._slot_by_identity[connection.peer] not in peers:
                probe.cancel()
                del self._probe_by_connection[connection]
                connection.close()
        for slot in self._connections.keys() - peers.keys():
            connection = self._connections[slot]
            self._handle_close(connection)
            connection.close("its slot has left the group")
        self._peers = peers
        self._slot_by_identity = {peer.identity: slot for slot, peer in peers.items()}
        if self._is_started and not self._is_closed:
            self._update_links()

    def _update_links(self) -> None:
        """A new address applies from the next connection attempt on, which has no backoff."""
        for slot, link in list(self._links.items()):
            if slot in self._peers and link.is_connected:
                link.host, link.port = self._peers[slot][:2]
            else:
                self._links.pop(slot).close()
        for slot, peer in self._peers.items():
            if slot > self.member.state.slot and slot not in self._links:
                router = self._link_router
                self._links[slot] = Link(*peer, self._get_tls_context, router, _LINK_LIMITS)

    def _has_connected_majority(self) -> bool:
        slots = self.member.state.peer_slots
        return sum(slot in self._connections for slot in slots) >= len(slots) / 2 > 0

    def _send_payload(self, slot: int, kind: int, payload: bytes) -> None:
        connection = self._connections.get(slot)
        if connection is not None and connection.buffered_byte_count < MAX_BACKLOG_BYTES:
            connection.send(kind, payload)

    async def _serve(self, stop_event: asyncio.Event) -> None:
        member = self.member
        logged_status = None
        while not stop_event.is_set():
            status = member.get_status()
            summary = status.term, status.leader_slot, status.is_recovering, status.is_disk_stalled
            if summary != logged_status:
                logged_status = summary
                _logger.info(
                    "raft state changed",
                    term=status.term,
                    leader_slot=status.leader_slot,
                    is_recovering=status.is_recovering,
                    is_disk_stalled=status.is_disk_stalled,
                    is_degraded=member.state.health.is_degraded,
                    unreachable_names=sorted(member.state.health.unreachable_names),
                    **member.takeover_times_ms,
                )
                if not status.is_recovering:
                    self.run_in_background(self._directory.delete_quarantine, _log_deletion_error)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STATUS_POLL_SECONDS):
                    await stop_event.wait()
        own_slot = member.state.slot
        was_leader = member.core.leader is not None
        member.begin_stop()
        timeout_seconds = _STOP_TIMEOUT_FACTOR * self._options.get_absence_seconds()
        fence_seconds = timeout_seconds + self._options.fence_before_stop_seconds
        max_deadline = time.monotonic() + max(fence_seconds, _FENCE_TIMEOUT_SECONDS)
        deadline = time.monotonic() + timeout_seconds
        # The successor may need this member's vote. Without a connected majority there is none.
        while (
            (
                member.core.is_stop_pending()
                or (was_leader and member.leader_slot in (own_slot, None))
            )
            and self._has_connected_majority()
            and time.monotonic() < deadline
        ):
            await asyncio.sleep(_STOP_POLL_SECONDS)
            was_leader |= member.core.leader is not None
            if member.core.is_stop_pending():
                deadline = min(time.monotonic() + timeout_seconds, max_deadline)

    def _stop_stages(self) -> None:
        self.engine.unbind_stages()

    def _register_handlers(self, router: Router) -> None:
        router.add_connect_handler(self._attach_member)
        router.add_frame_handler((MESSAGE_KIND, *_KERNEL_KINDS), self._handle_frame)
        router.add_close_handler(self._handle_close)

    def _attach_member(self, connection: Connection) -> None:
        if connection.peer in self._slot_by_identity:
            self.engine.attach_connection(connection)

    def _greet_peer(self, connection: Connection) -> None:
        self._adopt_connection(connection)
        connection.send(MESSAGE_KIND)

    def _adopt_connection(self, connection: Connection) -> None:
        slot = self._slot_by_identity.get(connection.peer)
        if slot is None:
            raise ProtocolError(f"{connection.peer} is not a member of this group")
        previous = self._connections.get(slot)
        if previous is None or previous is connection or previous.is_closed:
            self._connections[slot] = connection
            self.engine.set_destination(slot, connection)
            self.engine.set_source(connection, _KERNEL_KINDS, slot)
        elif connection not in self._probe_by_connection:
            probe = self._loop.create_task(self._probe_connection(slot, previous, connection))
            self._probe_by_connection[connection] = probe

    async def _probe_connection(self, slot: int, previous: Connection, new: Connection) -> None:
        """Replace `previous` by `new`, unless they belong to two running processes."""
        is_duplicate = await self.duplicate_detector.detect_duplicate(slot, previous, new)
        del self._probe_by_connection[new]
        if is_duplicate:
            new.close("another process has this identity")
        elif not new.is_closed:
            previous.close("replaced by a new connection")
            self._adopt_connection(new)

    def _handle_frame(self, connection: Connection, kind: int, payload: bytes) -> None:
        if kind == MESSAGE_KIND and not payload:
            self._adopt_connection(connection)
            return
        try:
            message = (
                decode_message(payload) if kind == MESSAGE_KIND else decode_frame(kind, payload)
            )
        except InputError as error:
            raise ProtocolError(str(error)) from None
        if self._connections.get(message.slot) is not connection:
            is_own_slot = self._slot_by_identity.get(connection.peer) == message.slot
            if is_own_slot and connection in self._probe_by_connection:
                return
            raise ProtocolError(f"{connection.peer} is not connected as slot={message.slot}")
        if self._is_started:
            self._run_guarded(self.raft_loop.handle_message, message)

    def _handle_close(self, connection: Connection) -> None:
        slot = self._slot_by_identity.get(connection.peer)
        if slot is not None and self._connections.get(slot) is connection:
            del self._connections[slot]
            self.engine.set_destination(slot, None)
            if self._is_started:
                self._run_guarded(self.raft_loop.handle_disconnect, slot, connection.idle_seconds)
