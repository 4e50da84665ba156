"""A group of real drivers, with TLS and files, in one event loop."""

import asyncio
import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from cerise.config.alliance import LOOPBACK_HOST, Role
from cerise.files import write_file_atomically
from cerise.identity.tls import NodeTls, get_node_identity
from cerise.raft.core.timing import RaftOptions
from cerise.raft.driver.driver import RaftDriver, RaftPeer, initialize_storage
from cerise.raft.interface import Entry, Snapshot
from cerise.transport import Listener, Router
from tests.raft.ledger import chain_digest
from tests.support.clusters import create_cluster, format_topology
from tests.support.event_loop import wait_until_true

OPTIONS = RaftOptions(max_cached_bytes=1 << 18)
TIMEOUT_SECONDS = 60


class RealMember:
    """A running driver, and its application, which hashes the log."""

    def __init__(self, group: "RealGroup", slot: int) -> None:
        tls = group.tls[slot]
        router = Router()
        self.driver = RaftDriver(
            path=group.paths[slot],
            slot=slot,
            peers=group.peers,
            get_tls_context=lambda: tls.peer_client,
            router=router,
            options=OPTIONS,
        )
        self.slot = slot
        self.raft = self.driver.member
        self.digest = b""
        self.file_names: tuple[str, ...] = ()
        self.proposal: bytes | None = None
        self.last_payload = b""
        self.driver.start(self)
        port = group.peers[slot].port
        self.listener = Listener(LOOPBACK_HOST, port, lambda: tls.peer_server, router)
        self.stop_event = asyncio.Event()
        self.task = asyncio.create_task(self.driver.run_until(self.stop_event))
        self.task.add_done_callback(lambda _task: self.listener.close())

    async def stop(self) -> None:
        self.stop_event.set()
        await self.task

    async def kill(self) -> None:
        self.driver.close()
        await self.task

    async def save_snapshot(self) -> None:
        name = f"part-{os.urandom(4).hex()}"
        write_file_atomically(self.driver.files_directory / name, name.encode() * 50_000)
        self.file_names = (*self.file_names, name)[-2:]
        log_index = self.raft.applied_index
        self.raft.save_snapshot(
            Snapshot(log_index, msgspec.msgpack.encode(self.digest), self.file_names)
        )
        await wait_until_true(lambda: self.raft.get_status().snapshot_index == log_index)

    def take_proposal(self) -> bytes | None:
        proposal, self.proposal = self.proposal, None
        return proposal

    def apply_entries(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            if entry.payload and entry.payload != self.last_payload:
                self.digest = chain_digest(self.digest, entry.payload)
                self.last_payload = entry.payload

    def restore_snapshot(self, snapshot: Snapshot) -> None:
        self.digest = msgspec.msgpack.decode(snapshot.data)
        self.file_names = snapshot.file_names
        for name in snapshot.file_names:
            assert (self.driver.files_directory / name).read_bytes() == name.encode() * 50_000

    def handle_leadership_change(self) -> None:
        self.proposal = None


class RealGroup:
    """Three initialized members, none of them started."""

    def __init__(self, path: Path) -> None:
        cluster = create_cluster(path, format_topology(["north", "south"]))
        alliance = cluster.alliance
        # The fourth node is a replica of another region.
        nodes = alliance.list_nodes(Role.REPLICA)[:4]
        directories = [cluster.get_node_directory(node.name) for node in nodes]
        self.tls = [NodeTls(alliance, directory) for directory in directories]
        self.paths = [directory.raft_directory for directory in directories[:3]]
        self.peers = [
            RaftPeer(LOOPBACK_HOST, node.port, get_node_identity(alliance, node))
            for node in nodes[:3]
        ]
        for member_path in self.paths:
            initialize_storage(member_path)
        self.members: dict[int, RealMember] = {}
        self.expected_digest = b""
        # The members that have seen the activation of cluster version 6.

    def list_running(self) -> list[RealMember]:
        return [member for member in self.members.values() if not member.task.done()]

    def start_members(self, *slots: int) -> None:
        for slot in slots:
            self.members[slot] = RealMember(self, slot)

    async def kill_members(self) -> None:
        for member in self.list_running():
            await member.kill()

    async def get_leader(self) -> RealMember:
        await wait_until_true(lambda: any(member.raft.is_leader for member in self.list_running()))
        return next(member for member in self.list_running() if member.raft.is_leader)

    async def commit_payloads(self, count: int, size: int = 100) -> None:
        """Commit random payloads. One repeated after an election counts once."""
        for _ in range(count):
            payload = os.urandom(size)
            self.expected_digest = chain_digest(self.expected_digest, payload)
            async with asyncio.timeout(TIMEOUT_SECONDS):
                while (leader := await self.get_leader()).digest != self.expected_digest:
                    if leader.raft.applied_index == leader.raft.state.log.last_index:
                        leader.proposal = payload
                        leader.raft.request_proposal()
                    await asyncio.sleep(0.002)

    async def wait_converged(self) -> None:
        await wait_until_true(
            lambda: all(
                member.digest == self.expected_digest and not member.raft.is_recovering
                for member in self.list_running()
            )
        )
