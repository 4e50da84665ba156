"""Measure Raft alone: three processes with TLS and fsync, and an open-loop load in the leader.

Usage: python -m benchmarks.raft_commit [--rate N] [--request-bytes N] [--compiled] [--writer NAME]
"""

import argparse
import asyncio
import json
import logging
import multiprocessing
import resource
import tempfile
import time
import zlib
from collections import deque
from collections.abc import Sequence
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any

import structlog

from benchmarks.raft_stages import CompiledLoad
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.identity.tls import NodeTls, get_node_identity
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.driver import RaftDriver, RaftPeer, initialize_storage
from cerise.raft.interface import Entry, Snapshot
from cerise.raft.member.member import RaftMember
from cerise.transport import Listener, Router
from cerise.transport.event_loop import EngineEventLoop
from tests.support.clusters import create_cluster, format_topology

LAST_PAYLOAD = b"end"
MAX_ENTRY_BYTES = 4 << 20
SNAPSHOT_INTERVAL_SECONDS = 1.0


class LoadApplication:
    """Batches the requests that are due, and times each until its entry is applied."""

    def __init__(self, raft: RaftMember, arguments: argparse.Namespace) -> None:
        self.raft = raft
        self.arguments = arguments
        self.waiting_times: deque[float] = deque()
        self.proposed_times: deque[list[float]] = deque()
        self.latencies: list[float] = []
        self.checksum = 0
        self.is_load_finished = False
        self.is_finished = asyncio.Event()
        self.snapshot_time = time.monotonic()
        self.compiled_load = None
        if arguments.compiled:
            load = arguments.rate, arguments.request_bytes, arguments.duration
            self.compiled_load = CompiledLoad(raft, *load)

    async def generate_load(self) -> None:
        while not self.raft.is_leader:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.3)
        if self.compiled_load is not None:
            self.is_load_finished = True
            self.compiled_load.start()
            return
        end_time = time.monotonic() + self.arguments.duration
        next_time = time.monotonic()
        while (now := time.monotonic()) < end_time:
            while next_time <= now:
                self.waiting_times.append(now)
                next_time += 1 / self.arguments.rate
            self.raft.request_proposal()
            await asyncio.sleep(0.001)
        self.is_load_finished = True
        self.raft.request_proposal()

    def take_proposal(self) -> bytes | None:
        size = self.arguments.request_bytes
        count = min(len(self.waiting_times), MAX_ENTRY_BYTES // size)
        if count == 0:
            is_last, self.is_load_finished = self.is_load_finished, False
            return LAST_PAYLOAD if is_last else None
        self.proposed_times.append([self.waiting_times.popleft() for _ in range(count)])
        if self.waiting_times or self.is_load_finished:
            self.raft.request_proposal()
        return bytes([count % 256]) * (count * size)

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self.checksum = zlib.crc32(entry.payload[-8:], self.checksum + len(entry.payload))
            end_time = time.monotonic() + self.arguments.apply_microseconds / 1e6
            while (now := time.monotonic()) < end_time:
                pass
            if entry.payload == LAST_PAYLOAD:
                self.is_finished.set()
            elif entry.payload and self.proposed_times:
                self.latencies += [now - start for start in self.proposed_times.popleft()]
        if now - self.snapshot_time > SNAPSHOT_INTERVAL_SECONDS:
            self.snapshot_time = now
            data = self.checksum.to_bytes(4, "little")
            self.raft.save_snapshot(Snapshot(entries[-1].log_index, data))

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        self.checksum = int.from_bytes(snapshot.data, "little")

    def handle_leadership_change(self) -> None:
        pass


async def run_member(
    cluster: LocalCluster, slot: int, writer: str, arguments: argparse.Namespace, results: Queue
) -> None:
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.WARNING))
    nodes = cluster.alliance.list_nodes(Role.REPLICA, 0)
    directory = cluster.get_node_directory(nodes[slot].name)
    tls = NodeTls(cluster.alliance, directory)
    initialize_storage(directory.raft_directory)
    router = Router()
    driver = RaftDriver(
        path=directory.raft_directory,
        slot=slot,
        peers=[RaftPeer(n.host, n.port, get_node_identity(cluster.alliance, n)) for n in nodes],
        get_tls_context=lambda: tls.peer_client,
        router=router,
        options=RaftOptions(compiled_entry_interval_seconds=arguments.compiled_interval_ms / 1000),
        uses_io_uring=writer == "ring",
    )
    application = LoadApplication(driver.member, arguments)
    driver.start(application)
    listener = Listener(nodes[slot].host, nodes[slot].port, lambda: tls.peer_server, router)
    stop_event = asyncio.Event()
    tasks = [asyncio.create_task(driver.run_until(stop_event))]
    tasks.append(asyncio.create_task(application.generate_load()))
    start_cpu_seconds = time.process_time()
    await application.is_finished.wait()
    cpu_seconds = time.process_time() - start_cpu_seconds
    if application.compiled_load is not None:
        application.latencies = application.compiled_load.list_latencies()
        application.checksum = application.compiled_load.load.checksum
    memory_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    status = driver.member.get_status()
    results.put(
        (sorted(application.latencies), cpu_seconds, memory_mib, application.checksum, status)
    )
    await asyncio.sleep(0.2)
    driver.close()
    listener.close()


def run_process(*arguments: Any) -> None:
    with asyncio.Runner(loop_factory=EngineEventLoop) as runner:
        runner.run(run_member(*arguments))


def measure_writer(writer: str, arguments: argparse.Namespace) -> dict[str, object]:
    with tempfile.TemporaryDirectory() as name:
        cluster = create_cluster(Path(name) / "cluster", format_topology(["north", "south"]))
        results: Queue = multiprocessing.Queue()
        processes = [
            multiprocessing.Process(
                target=run_process, args=(cluster, slot, writer, arguments, results), daemon=True
            )
            for slot in range(3)
        ]
        for process in processes:
            process.start()
        members = [results.get(timeout=3 * arguments.duration + 10) for _ in processes]
        for process in processes:
            process.join()
    members.sort(key=lambda member: -len(member[0]))
    (latencies, leader_seconds, memory_mib, _, status), *followers = members
    follower_seconds = sum(member[1] for member in followers) / len(followers)
    if len({member[3] for member in members}) != 1:
        raise RuntimeError("the members applied different entries")
    return {
        "writer": writer,
        "entries_per_s": round(status.commit_index / arguments.duration),
        **{
            name: round(1000 * latencies[int(fraction * len(latencies))], 2)
            for name, fraction in [("p50_ms", 0.5), ("p99_ms", 0.99), ("p999_ms", 0.999)]
        },
        "leader_cores": round(leader_seconds / arguments.duration, 3),
        "follower_cores": round(follower_seconds / arguments.duration, 3),
        "write_ms": round(1000 * status.write_seconds / status.write_count, 2),
        "mib": memory_mib,
        "term": status.term,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=25_000, help="requests per second")
    parser.add_argument("--request-bytes", type=int, default=64)
    parser.add_argument("--apply-microseconds", type=float, default=0, help="busy time per entry")
    parser.add_argument("--compiled", action="store_true", help="use stages instead of Python")
    parser.add_argument("--compiled-interval-ms", type=float, default=1, help="entry spacing")
    parser.add_argument("--duration", type=float, default=5)
    parser.add_argument("--writer", nargs="+", choices=["ring", "threads"], default=["ring"])
    arguments = parser.parse_args()
    for writer in arguments.writer:
        print(json.dumps(measure_writer(writer, arguments)), flush=True)


if __name__ == "__main__":
    main()
