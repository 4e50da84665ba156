"""The faults of a local cluster. Each is a context manager that injects and then repairs."""

import os
import random
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

import numpy as np

from cerise.bench.checker.disks import read_shift_numbers
from cerise.bench.faults.budgets import import_history, list_trainers, record_budget
from cerise.bench.faults.hooks import Switch, map_switches
from cerise.bench.faults.session import RECOVERY_TIMEOUT_SECONDS, ClientSession
from cerise.bench.load.record import Rows
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.cluster.recovery import recover_group
from cerise.config.alliance import Node, Role
from cerise.errors import UnavailableError

# The leader fences a member 0.2 s after its process ends, which takes a commit.
_FENCE_SECONDS = 2.0


class FaultActions:
    """The caller makes sure that no two faults use the process of one node at a time."""

    def __init__(
        self, cluster: LocalCluster, network: WideAreaNetwork, session: ClientSession
    ) -> None:
        self.disk_audits: list[tuple[float, list[Rows]]] = []
        # By node, how many exits the faults so far explain.
        self.explained_exit_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._alliance = cluster.alliance
        self.block_links = network.block_links
        self._session = session

    @contextmanager
    def kill_nodes(self, nodes: list[Node]) -> Iterator[None]:
        self._cluster.kill_node(*(node.name for node in nodes))
        yield
        for node in nodes:
            self._cluster.start_node(node.name, wait=False)

    @contextmanager
    def stop_node(self, node: Node) -> Iterator[None]:
        self._cluster.stop_node(node.name)
        yield
        self._cluster.start_node(node.name, wait=False)

    @contextmanager
    def pause_nodes(self, nodes: list[Node]) -> Iterator[None]:
        names = [node.name for node in nodes if self._cluster.get_pid(node.name) is not None]
        for name in names:
            self._cluster.pause_node(name)
        yield
        for name in names:
            self._cluster.resume_node(name)

    @contextmanager
    def kill_and_audit(self) -> Iterator[None]:
        """Kill every node under load, and note which shifts are on a majority of the disks."""
        with self.kill_nodes(list(self._alliance.nodes)):
            audit_time = time.monotonic()
            regions = range(len(self._alliance.topology.regions))
            self.disk_audits.append((audit_time, list(map(self._read_majority, regions))))
            yield

    @contextmanager
    def set_switch(self, nodes: list[Node], switch: Switch, value: float) -> Iterator[None]:
        tables = [map_switches(self._cluster.get_node_directory(node.name).path) for node in nodes]
        for table in tables:
            table[switch] = value
        yield
        for table in tables:
            table[switch] = 0.0

    @contextmanager
    def wipe_disk(self, node: Node) -> Iterator[None]:
        with self.kill_nodes([node]):
            self._delete_disk(node)
            if node in list_trainers(self._cluster):
                import_history(self._cluster, node)
            yield

    @contextmanager
    def restore_old_disk(self, node: Node) -> Iterator[None]:
        """Copy the disk, let the node run on, and then restart it from the copy."""
        restore_copy = self._copy_disk(node)
        yield
        with self.kill_nodes([node]):
            restore_copy()

    @contextmanager
    def force_recovery(self, group: list[Node]) -> Iterator[None]:
        """Lose every disk of a region but an old copy of one, and follow docs/operations.md."""
        control_room, region = self._session.control_room, group[0].region_index
        restore_copy = self._copy_disk(group[0])
        yield
        self._session.run_call(control_room.suspend_changes(region))
        with self.kill_nodes(group):
            restore_copy()
            recover_group(self._cluster.get_node_directory(group[0].name), is_confirmed=True)
            for node in group[1:]:
                self._delete_disk(node)
        self._session.run_call(control_room.repeat_and_confirm(region))

    @contextmanager
    def restart_second(self, group: list[Node], *, is_graceful: bool) -> Iterator[None]:
        """Restart one replica while another is dead. The region must resume without that one."""
        dead, second = group[:2]
        with self.kill_nodes([dead]):
            self._require_leader(dead)
            time.sleep(_FENCE_SECONDS)
            with self.stop_node(second) if is_graceful else self.kill_nodes([second]):
                yield
            self._require_leader(dead)

    @contextmanager
    def evict_page_cache(self, group: list[Node]) -> Iterator[None]:
        """Evict a region's files under its running replicas, and restart the first of them."""
        with self.kill_nodes(group[:1]):
            for node in group:
                for path in self._cluster.get_node_directory(node.name).raft_directory.glob("*/*"):
                    with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            yield

    @contextmanager
    def curtail_all_lines(self) -> Iterator[None]:
        self._session.run_call(self._session.control_room.set_cleared(True))
        yield
        self._session.run_call(self._session.control_room.set_cleared(False))

    @contextmanager
    def corrupt_disk(self, node: Node, generator: random.Random) -> Iterator[None]:
        """Delete, truncate or overwrite part of one log, snapshot or chunk file."""
        with self.kill_nodes([node]):
            directory = self._cluster.get_node_directory(node.name).data_directory
            patterns = ("raft/log/*.log", "raft/files/*", "chunks/*/*")
            choices = [paths for pattern in patterns if (paths := sorted(directory.glob(pattern)))]
            if choices:
                path = generator.choice(generator.choice(choices))
                data = path.read_bytes()
                offset = generator.randrange(len(data.rstrip(b"\0")) or 1)
                garbage = generator.randbytes(generator.choice((1, 512)))
                overwritten = (data[:offset] + garbage + data[offset + len(garbage) :])[: len(data)]
                content = generator.choice((None, data[:offset], overwritten, overwritten))
                if content is None:
                    path.unlink()
                else:
                    path.write_bytes(content)
                # A node that finds the damage while it runs exits, as documented.
                self.explained_exit_counts[node.name] += 1
            yield

    @contextmanager
    def repeat_requests(self) -> Iterator[None]:
        self._session.load.set_phase("storm")
        yield
        self._session.load.set_phase("load")

    def _require_leader(self, dead: Node) -> None:
        try:
            self._cluster.wait_for_leader(
                dead.region_index, timeout_seconds=RECOVERY_TIMEOUT_SECONDS
            )
        except UnavailableError:
            self._session.observations.recovery_failures.append(f"no leader without {dead.name}")

    def _delete_disk(self, node: Node) -> None:
        if node in list_trainers(self._cluster):
            record_budget(self._cluster, node, self._session.observations.models)
        shutil.rmtree(self._cluster.get_node_directory(node.name).data_directory, True)

    def _copy_disk(self, node: Node) -> Callable[[], None]:
        """Return a function that replaces the stopped node's disk by its state of this moment."""
        data_directory = self._cluster.get_node_directory(node.name).data_directory
        copy_directory = data_directory.with_name("old-data")
        with self.pause_nodes([node]):
            # The system calls that were in progress finish first.
            time.sleep(0.05)
            data_directory.mkdir(mode=0o700, exist_ok=True)
            shutil.copytree(data_directory, copy_directory)

        def restore_copy() -> None:
            self._delete_disk(node)
            copy_directory.rename(data_directory)

        return restore_copy

    def _read_majority(self, region: int) -> Rows:
        disks = [
            read_shift_numbers(
                self._cluster.get_node_directory(node.name).raft_directory,
                self._session.observations.marker,
            )
            for node in self._alliance.list_nodes(Role.REPLICA, region)
        ]
        numbers, copy_counts = np.unique(np.concatenate(disks), return_counts=True)
        return numbers[copy_counts > len(disks) // 2]
