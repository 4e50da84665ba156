"""The replica process: connects a Replica to sockets, threads and a disk."""

import asyncio
import gc
import math
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import get_args

import msgspec

from cerise.concurrency import run_until_first
from cerise.config.alliance import SUCCESSOR_SLOT, Node, Role
from cerise.config.raft import STANDBY_SLOT
from cerise.errors import (
    AuthorizationError,
    CeriseError,
    InputError,
    StorageError,
    UnavailableError,
)
from cerise.identity.tls import PeerIdentity, get_node_identity
from cerise.protocol.control import ReplicaStatus
from cerise.protocol.replica_wire import CONFIRM_LOG_METHOD, CONTROL_CALL_METHOD, FrameKind
from cerise.raft.core.clock import UNUSABLE_CLOCK_STATES
from cerise.raft.driver.node import create_driver
from cerise.reservations.destinations import (
    DESTINATION_COUNT,
    get_gateway_destination,
    get_peer_source,
)
from cerise.reservations.host import (
    THREAD_COUNTS,
    TICK_SECONDS,
    JobQueue,
    LeaderStages,
    Payload,
    Result,
)
from cerise.reservations.leader.cold.wakeup import create_wakeup_stage
from cerise.reservations.node.allocator import retain_freed_memory
from cerise.reservations.node.control_service import LeaderCall, handle_call
from cerise.reservations.node.endorsements import serve_endorsements
from cerise.reservations.node.job_pacer import JobPacer
from cerise.reservations.node.membership_service import MembershipService
from cerise.reservations.node.metrics import (
    ReplicaCollector,
    describe_replica,
)
from cerise.reservations.node.path_probes import PathProbes
from cerise.reservations.node.peer_links import PeerLinks
from cerise.reservations.node.recovery_service import RecoveryService, enter_manifest_epoch
from cerise.reservations.node.replica import Replica
from cerise.reservations.node.search_metrics import SearchCollector
from cerise.reservations.node.shift_changes import ChangePublisher
from cerise.reservations.node.status_reporter import StatusReporter
from cerise.reservations.peers.frame import STREAM_FRAME_KIND
from cerise.reservations.precompile import load_kernels
from cerise.reservations.queries.scheduler import Result as CallResult
from cerise.reservations.state.batch import encode_message
from cerise.reservations.statistics import create_statistics
from cerise.reservations.store.directory import DirectoryStorage
from cerise.reservations.store.precompile import load_store_kernels
from cerise.runtime.connectivity import report_connections
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Link, Listener, Router

_MAX_CALL_BYTE_COUNT = 64 << 10
_MAX_CONCURRENT_CALL_COUNT = 1024
# A step releases the GIL about 40 times, and by default a thread may keep it for 5 ms each time.
_GIL_SWITCH_SECONDS = 0.0002
# About 1 ms, or 200 rows. Threads read the rest, but a deferred row costs the loop as much as a
# cached one that it searches itself (journal/row-search.md).
READ_BUDGET = 2500
_FETCH_METHOD = 49
_FETCH_TIMEOUT_SECONDS = 10.0
_call_decoder: msgspec.msgpack.Decoder[LeaderCall] = msgspec.msgpack.Decoder(LeaderCall)


async def run_replica(context: NodeContext) -> None:
    """Serve one slot of a region's reservation log until the node is stopped."""
    enter_manifest_epoch(context)
    sys.setswitchinterval(_GIL_SWITCH_SECONDS)
    load_kernels()
    load_store_kernels()
    # A full collection of Numba's object graph would pause the loop for tens of milliseconds.
    gc.freeze()
    # After the loading, or the compiler would keep a part of the prefaulted memory.
    retain_freed_memory()
    membership_service = MembershipService(context)
    if not membership_service.is_retired:
        await ReplicaServer(context).serve(membership_service)
    await membership_service.wait_while_retired()


def _copy_error(error: CeriseError) -> CeriseError:
    """Return an error with only the exit code and message, which are all that a caller gets.

    The frames of a traceback would lead back to `error`. Such cycles await a full collection, which
    stalls the loop (journal/query-isolation.md).
    """
    # A subclass may take other arguments.
    error_type = next(each for each in type(error).__mro__ if "exit_code" in vars(each))
    copy: CeriseError = error_type(str(error))
    return copy


class ReplicaServer:
    """The ReplicaHost of a real replica."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._region = context.node.region_index
        self._loop = asyncio.get_running_loop()
        self._router = Router()
        self._driver = create_driver(context, self._router, DESTINATION_COUNT)
        self._engine = self._driver.engine
        self.frames = self._engine.frames
        self.flush_frames = self._engine.request_pass
        self._executors = {
            name: ThreadPoolExecutor(THREAD_COUNTS.get(name, 1), name)
            for name in get_args(JobQueue)
        }
        self._query_pacer = JobPacer(self._engine.start_python_timer())
        self._gateways: dict[int, Connection] = {}
        serve_endorsements(context, self._router)
        self._member_links: dict[int, Link] = {}
        self.statistics = create_statistics()
        self._call_count = 0
        self._has_timer_stage = False
        self._tick_timer: asyncio.TimerHandle | None = None
        self._failure: Exception | None = None
        files_directory = self._driver.files_directory
        self.files = DirectoryStorage(files_directory, files_directory.with_name("index"))
        member = self._driver.member
        slot = context.alliance.get_node(context.settings.name).index
        self._replica = Replica(context.alliance, self._region, member, self, slot)
        ChangePublisher(self._router, self._replica, self._gateways)
        self._status_reporter = StatusReporter(context, member)
        self._peer_links = PeerLinks(context, self._engine, self._replica, self._create_link)

    async def serve(self, membership_service: MembershipService) -> None:
        context, router = self._context, self._router
        router.add_connect_handler(self._handle_connect)
        router.add_frame_handler(FrameKind.REQUESTS, self._handle_requests)
        router.add_frame_handler(STREAM_FRAME_KIND, self._handle_stream_frame)
        self._engine.bind_frame_stage([STREAM_FRAME_KIND], self._replica.peers.frame_stage)
        router.add_call_handler(CONTROL_CALL_METHOD, self._handle_call)
        router.add_call_handler(CONFIRM_LOG_METHOD, self._confirm_log)
        router.add_call_handler(_FETCH_METHOD, self._handle_fetch)
        self._driver.member.snapshot_store.request_repair = self.files.corrupt_names.add
        path_probes = PathProbes(self._replica, router, self._get_member_link)
        self._driver.start(self._replica)
        listener = Listener(
            context.listen_host, context.node.port, lambda: context.tls.peer_server, router
        )
        self._peer_links.update_links(context.alliance)
        context.on_alliance_change(self._peer_links.update_links)
        context.on_alliance_change(self._replica.update_alliance)
        context.set_readiness(self._is_ready)
        context.set_status(lambda: describe_replica(self._replica))
        context.registry.register(ReplicaCollector(self._replica))
        context.registry.register(SearchCollector(row_reader := self._replica.row_reader))
        wakeup_stage = create_wakeup_stage(self._driver.member.shared)
        self._engine.add_descriptor(row_reader.start_threads(), wakeup_stage)
        self._engine.start_sender_thread()
        membership_service.attach_driver(self._driver)
        recovery_service = RecoveryService(context, self._replica)
        try:
            await run_until_first(
                self._driver.run_until(context.stop_event),
                report_connections(context, listener, self._update_connections),
                recovery_service.log_actions(),
                self._peer_links.watch_losses(),
                path_probes.watch_streams(),
            )
        except StorageError as error:
            await recovery_service.restart_if_replaced(error)
            raise
        finally:
            listener.close()
            self._peer_links.close()
            self._engine.remove_descriptor(row_reader.descriptor)
            row_reader.stop_threads()
            for link in self._member_links.values():
                link.close()
            for executor in self._executors.values():
                executor.shutdown(wait=False, cancel_futures=True)
        if self._failure is not None:
            raise self._failure

    @property
    def has_free_disk(self) -> bool:
        return self._context.has_free_disk

    get_monotonic_seconds = staticmethod(time.monotonic)

    def get_read_budget(self) -> int:
        return READ_BUDGET

    def flush_frames_now(self) -> None:
        self._engine.flush_stage()

    def schedule_tick(self) -> None:
        if self._tick_timer is not None:
            self._tick_timer.cancel()
        if self._has_timer_stage:
            return
        self._tick_timer = self._loop.call_later(
            TICK_SECONDS, self._run_or_stop, self._replica.handle_tick
        )

    def bind_leader_stages(self, stages: LeaderStages | None) -> None:
        requests, propose, deliver, timer = stages or (None, None, None, None)
        self._has_timer_stage = timer is not None
        self._engine.bind_frame_stage([FrameKind.REQUESTS], requests)
        self._driver.member.bind_stages(propose=propose, deliver=deliver, timer=timer)

    def send_to_gateway(self, gateway_index: int, kind: int, payload: Payload) -> None:
        self._engine.send_frame(get_gateway_destination(gateway_index), kind, payload)

    def call_member(
        self, attempt: int, request: bytes, handle_result: Callable[[bytes | None], None]
    ) -> None:
        async def fetch_result() -> bytes | None:
            context = self._context
            replicas = context.alliance.list_nodes(Role.REPLICA, self._region)
            others = [node for node in replicas if node.index != context.node.index]
            if not others:
                return None
            link = self._get_member_link(others[attempt % len(others)].index)
            try:
                return await link.call(
                    _FETCH_METHOD, request, timeout_seconds=_FETCH_TIMEOUT_SECONDS
                )
            except CeriseError:
                return None

        self._member_call = self._loop.create_task(fetch_result())
        self._member_call.add_done_callback(partial(self._finish_job, handle_result))

    def run_job(
        self, queue: JobQueue, job: Callable[[], Result], handle_result: Callable[[Result], None]
    ) -> None:
        if queue == "queries":
            job = partial(self._query_pacer.run_job, job)
        if not self._context.stop_event.is_set():
            future = self._loop.run_in_executor(self._executors[queue], job)
            future.add_done_callback(partial(self._finish_job, handle_result))

    def _finish_job(
        self, handle_result: Callable[[Result], None], future: asyncio.Future[Result]
    ) -> None:
        if not future.cancelled():
            self._run_or_stop(lambda: handle_result(future.result()))

    def _run_or_stop(self, callback: Callable[[], None]) -> None:
        try:
            callback()
        except Exception as error:
            self._failure = self._failure or error
            self._context.stop_event.set()

    def _is_ready(self) -> bool:
        """Return whether the replica has joined its group and knows the leader and the time.

        A replica that cannot seal its tables is not ready either.
        """
        raft = self._replica.raft
        if raft.get_clock_state() in UNUSABLE_CLOCK_STATES or not self._replica.can_store_shifts():
            return False
        is_configured = self._replica.machine.configuration.revision >= 0
        return is_configured and self._driver.raft_loop.is_ready()

    def _update_connections(self, inbound_names: set[str]) -> None:
        """A stream pair needs a connection in each direction."""
        replicas = self._context.alliance.list_nodes(Role.REPLICA, includes_standby=True)
        unlinked_names = {node.name for node in replicas if self._peer_links.is_down(node)}
        self._replica.update_connections(inbound_names - unlinked_names)

    def _get_member_link(self, slot: int) -> Link:
        """Return the link for calls to another replica of this region, opening it at first."""
        replicas = self._context.alliance.list_nodes(Role.REPLICA, self._region)
        node = next(node for node in replicas if node.index == slot)
        if (link := self._member_links.get(slot)) is None:
            link = self._member_links[slot] = self._create_link(node, Router())
        link.host, link.port = self._context.get_address(node)
        return link

    def _create_link(self, node: Node, router: Router) -> Link:
        context = self._context
        identity = get_node_identity(context.alliance, node)
        return Link(*context.get_address(node), identity, lambda: context.tls.peer_client, router)

    def _handle_connect(self, connection: Connection) -> None:
        if connection.peer.role is Role.REPLICA:
            if connection.peer.region_index != self._region:
                if self._is_learner(connection.peer):
                    raise AuthorizationError(f"{connection.peer} is a learner of another region")
                self._engine.attach_connection(connection, is_input=True)
                source = get_peer_source(connection.peer.region_index, connection.peer.index)
                self._engine.set_source(connection, [STREAM_FRAME_KIND], source)
            return
        self._check_gateway(connection)
        self._engine.attach_connection(connection, is_input=True)
        previous = self._gateways.get(connection.peer.index)
        if previous is not None:
            previous.close("replaced by a new connection")
        self._gateways[connection.peer.index] = connection
        self._engine.set_destination(get_gateway_destination(connection.peer.index), connection)
        self._engine.set_source(connection, [FrameKind.REQUESTS], connection.peer.index)
        self._replica.synchronize_gateway(connection.peer.index)

    def _is_learner(self, peer: PeerIdentity) -> bool:
        is_promoted = self._context.alliance.is_promoted(peer.region_index)
        return peer.index >= SUCCESSOR_SLOT and not (is_promoted and peer.index == STANDBY_SLOT)

    def _check_gateway(self, connection: Connection) -> None:
        if connection.peer.role is not Role.GATEWAY or connection.peer.region_index != self._region:
            raise AuthorizationError(f"{connection.peer} is not a gateway of this region")

    def _handle_requests(self, connection: Connection, _kind: int, payload: bytes) -> None:
        self._check_gateway(connection)
        self._replica.handle_requests(connection.peer.index, payload)

    def _handle_stream_frame(self, connection: Connection, _kind: int, payload: bytes) -> None:
        peer = connection.peer
        if peer.role is not Role.REPLICA:
            raise AuthorizationError(f"{peer} sent a stream frame but is not a replica")
        self._replica.handle_stream_frame(peer.region_index, peer.index, payload)

    def _check_member(self, connection: Connection) -> None:
        if connection.peer.role is not Role.REPLICA or connection.peer.region_index != self._region:
            raise AuthorizationError(f"{connection.peer} is not a replica of this region")

    async def _confirm_log(self, connection: Connection, _request: bytes) -> bytes:
        self._check_member(connection)
        # The administrator vouches for this disk, and so for its token revocations.
        self._context.lease_expiry_seconds = math.inf
        if (leader := self._replica.leader) is None:
            raise UnavailableError("this member is not the leader")
        if is_pending := leader.status.is_unconfirmed():
            self._context.logger.warning("an administrator confirms the log without other regions")
            leader.cold_start.confirm_log()
        return encode_message(is_pending)

    async def _handle_fetch(self, connection: Connection, request: bytes) -> bytes:
        self._check_member(connection)
        future: asyncio.Future[bytes | None] = self._loop.create_future()
        self._replica.handle_fetch(request, future.set_result)
        if (result := await asyncio.shield(future)) is None:
            raise UnavailableError("this replica cannot supply the records now")
        return result

    async def _handle_call(self, connection: Connection, request: bytes) -> bytes:
        self._check_gateway(connection)
        if len(request) > _MAX_CALL_BYTE_COUNT:
            raise InputError(
                f"a control call of {len(request)} bytes exceeds {_MAX_CALL_BYTE_COUNT}"
            )
        if self._call_count >= _MAX_CONCURRENT_CALL_COUNT:
            raise UnavailableError("the replica has too many control calls; repeat the call")
        try:
            call = _call_decoder.decode(request)
        except msgspec.DecodeError as error:
            raise InputError(f"invalid control call: {error}") from None
        future: asyncio.Future[CallResult] = self._loop.create_future()
        self._call_count += 1

        def finish_call(result: CallResult) -> None:
            self._call_count -= 1
            if not future.done():
                future.set_result(
                    _copy_error(result) if isinstance(result, CeriseError) else result
                )

        handle_call(self._replica, call, finish_call)
        result = await future
        if isinstance(result, CeriseError):
            raise _copy_error(result)
        if isinstance(result, ReplicaStatus):
            result = self._status_reporter.complete_status(result)
        return encode_message(result)
