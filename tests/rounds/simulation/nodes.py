"""The product's operator and aggregator as simulated processes, with files in a real directory."""

import asyncio
import errno
import os
import shutil
from collections.abc import Callable, Coroutine
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

import structlog
from prometheus_client import CollectorRegistry

from cerise.concurrency import run_all
from cerise.config.alliance import Node
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.aggregator.chunk_store import ChunkStore
from cerise.rounds.aggregator.leader import run_leader_duties
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.operator.process import Operator
from cerise.rounds.signing import Certificate
from tests.rounds.simulation.event_loop import SimulatedLoop
from tests.simulation.disk import SimulatedCrash
from tests.simulation.events import InvariantError
from tests.simulation.node import START_WALL_TIME_MS, SimulatedNode

if TYPE_CHECKING:
    from tests.rounds.simulation.alliance import SimulatedAlliance

# The content and the modification time, in nanoseconds, of each file.
DiskCopy = dict[Path, tuple[bytes, int]]


def create_context(alliance: "SimulatedAlliance", name: str) -> Any:
    """Return what the roles use of a `NodeContext`."""
    node = alliance.manifest.get_node(name)
    return SimpleNamespace(
        alliance=alliance.manifest,
        node=node,
        data_directory=alliance.directory / name,
        tls=SimpleNamespace(peer_client=None),
        get_address=get_address,
        load_signing_key=lambda: alliance.signing_keys[node.index],
        stop_event=asyncio.Event(),
        logger=structlog.get_logger(),
        registry=CollectorRegistry(),
        has_free_disk=True,
        on_alliance_change=lambda _callback: None,
        set_readiness=lambda _callback: None,
        set_status=partial(alliance.status_callback_by_name.__setitem__, name),
    )


def get_address(node: Node) -> tuple[str, int]:
    return node.name, 0


def raise_disk_full() -> None:
    raise OSError(errno.ENOSPC, "no space left on device")


class SimulatedAggregator:
    """One start of an aggregator: the Raft application, and the tasks of `run_aggregator`."""

    def __init__(self, alliance: "SimulatedAlliance", node: SimulatedNode) -> None:
        if node.application is not None:
            node.application.loop.stop_process()
        self.node = node
        self.loop = SimulatedLoop(node)
        self.loop.handle_sync = lambda: raise_disk_full() if node.disk.is_full else None
        self.loop.is_disk_stalled = lambda: node.is_disk_stalled
        self.replica = LogReplica(create_context(alliance, node.name), node.raft)
        self.dispatcher: CallDispatcher
        self._checker = alliance.checker
        self.take_proposal = self.replica.log.take_proposal
        self.restore_snapshot = self.replica.log.restore_snapshot
        self.handle_leadership_change = self.replica.log.handle_leadership_change
        self.loop.start_process(self._run_tasks())

    def apply_entries(self, entries: Any) -> None:
        for entry in entries:
            self.replica.log.apply_entries([entry])
            self._checker.check_state(self.replica.state)

    async def _run_tasks(self) -> None:
        replica, context = self.replica, self.replica.context
        links = AggregatorLinks(context.alliance, context.tls.peer_client, get_address)
        chunks = ChunkService(replica, links, ChunkStore(context.data_directory / "chunks"))
        self.dispatcher = CallDispatcher(replica, links, chunks)
        await run_all(run_leader_duties(replica, links), chunks.maintain_store())


class ClientMachine:
    """Hosts a process that calls the aggregators: an operator, or the administrator's client."""

    def __init__(
        self,
        alliance: "SimulatedAlliance",
        name: str,
        main: Callable[[], Coroutine[Any, Any, None]],
    ) -> None:
        self.name = name
        self.simulation = alliance.simulation
        self.directory = alliance.directory / name
        self.is_running = self.is_paused = self.is_disk_full = False
        self.clock_offset_ms = 0
        # The process crashes in the fsync after this many more.
        self.remaining_sync_count: int | None = None
        self.loop = SimulatedLoop(self)
        self._main = main
        self._incarnation = 0
        self._files_at_crash: DiskCopy = {}
        self._deferred_calls: list[tuple[Callable[..., None], tuple[object, ...]]] = []
        self.directory.mkdir()
        self.simulation.network.register(name, name, lambda *_: None)

    def get_wall_time_ms(self) -> int:
        return START_WALL_TIME_MS + int(1000 * self.simulation.now) + self.clock_offset_ms

    def call_later(
        self, delay_seconds: float, callback: Callable[..., None], *arguments: object
    ) -> None:
        self.simulation.call_later(delay_seconds, self._run, self._incarnation, callback, arguments)

    def start(self) -> None:
        """Start the process from its directory, unless it is running."""
        if not self.is_running:
            self.is_running = True
            self.loop = SimulatedLoop(self)
            self.loop.start_process(self._start_main())

    def crash(self, is_power_loss: bool = False) -> None:
        self.is_running = self.is_paused = False
        self.remaining_sync_count = None
        self._incarnation += 1
        self._deferred_calls.clear()
        self.loop.stop_process()
        # Unlike a killed process, an exception runs the `finally` blocks that delete files.
        self._write_files(self._files_at_crash)
        self._files_at_crash = {}

    def pause(self) -> None:
        self.is_paused = self.is_running

    def resume(self) -> None:
        self.is_paused = False
        calls, self._deferred_calls = self._deferred_calls, []
        for callback, arguments in calls:
            self.call_later(0, callback, *arguments)

    def copy_disk(self) -> DiskCopy:
        paths = filter(Path.is_file, self.directory.rglob("*"))
        return {path: (path.read_bytes(), path.stat().st_mtime_ns) for path in paths}

    def restore_disk(self, files: DiskCopy) -> None:
        """Crash, and replace the disk by a result of `copy_disk`."""
        self.crash()
        shutil.rmtree(self.directory)
        self.directory.mkdir()
        self._write_files(files)

    def _write_files(self, files: DiskCopy) -> None:
        for path, (data, modification_time_ns) in files.items():
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(data)
            os.utime(path, ns=(0, modification_time_ns))

    async def _start_main(self) -> None:
        # Disk faults begin once the constructors have read the directory.
        self.loop.call_soon(setattr, self.loop, "handle_sync", self._handle_sync)
        await self._main()

    def _handle_sync(self) -> None:
        if self.is_disk_full:
            raise_disk_full()
        if self.remaining_sync_count == 0:
            self._files_at_crash = self.copy_disk()
            raise SimulatedCrash
        if self.remaining_sync_count is not None:
            self.remaining_sync_count -= 1

    def _run(
        self, incarnation: int, callback: Callable[..., None], arguments: tuple[object, ...]
    ) -> None:
        if incarnation != self._incarnation:
            return
        if self.is_paused:
            self._deferred_calls.append((callback, arguments))
        else:
            callback(*arguments)


class CheckedModelServer:
    """Replaces the operator's HTTPS server, and passes what it would serve to the checker."""

    def __init__(self, alliance: "SimulatedAlliance", context: Any) -> None:
        self._alliance = alliance
        self._operator_index = context.node.index
        self._earlier_version = alliance.checker.served_round_by_operator.get(
            context.node.index, -1
        )
        alliance.checker.served_round_by_operator[self._operator_index] = -1

    async def run(self) -> None:
        await asyncio.Future()

    def get_status(self) -> dict[str, object]:
        return {}

    def limit_earlier_versions(self, max_version: int) -> None:
        if self._earlier_version > max_version:
            raise InvariantError(
                f"operator {self._operator_index} served version {self._earlier_version} before "
                f"its start, above max_version={max_version}"
            )

    async def publish_model(self, certificate: Certificate, inference_data: bytes) -> None:
        self._alliance.checker.check_served_model(self._operator_index, certificate, inference_data)


async def run_operator(alliance: "SimulatedAlliance", name: str) -> None:
    await Operator(create_context(alliance, name)).run_tasks()
