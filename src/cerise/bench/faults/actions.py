"""The faults of a local cluster. Each is a context manager that injects and then repairs."""

import itertools
import random
import shutil
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

import numpy as np

from cerise.bench.faults.disks import read_shift_numbers
from cerise.bench.faults.hooks import Switch, map_switches
from cerise.bench.faults.load_pool import LoadPool
from cerise.bench.faults.network import NodeNetwork
from cerise.bench.faults.record import Rows
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node, Role


class FaultActions:
    """The caller makes sure that no two faults use the process of one node at a time."""

    def __init__(
        self, cluster: LocalCluster, network: NodeNetwork, load: LoadPool, marker: int
    ) -> None:
        self.disk_audits: list[tuple[float, list[Rows]]] = []
        # By node, how many exits the faults so far explain.
        self.explained_exit_counts: Counter[str] = Counter()
        self._cluster = cluster
        self._alliance = cluster.alliance
        self._network = network
        self._load = load
        self._marker = marker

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

    def block_links(
        self, senders: list[Node], receivers: list[Node], *, is_one_way: bool = False
    ) -> AbstractContextManager[None]:
        pairs = list(itertools.product(senders, receivers))
        reverse_pairs = [] if is_one_way else list(itertools.product(receivers, senders))
        return self._network.block_pairs(pairs + reverse_pairs)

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
            shutil.rmtree(self._cluster.get_node_directory(node.name).data_directory, True)
            yield

    @contextmanager
    def restore_old_disk(self, node: Node) -> Iterator[None]:
        """Copy the disk, let the node run on, and then restart it from the copy."""
        data_directory = self._cluster.get_node_directory(node.name).data_directory
        copy_directory = data_directory.with_name("old-data")
        with self.pause_nodes([node]):
            # The system calls that were in progress finish first.
            time.sleep(0.05)
            data_directory.mkdir(mode=0o700, exist_ok=True)
            shutil.copytree(data_directory, copy_directory)
        yield
        with self.kill_nodes([node]):
            shutil.rmtree(data_directory)
            copy_directory.rename(data_directory)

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
        self._load.set_phase("storm")
        yield
        self._load.set_phase("load")

    def _read_majority(self, region: int) -> Rows:
        disks = [
            read_shift_numbers(
                self._cluster.get_node_directory(node.name).raft_directory, self._marker
            )
            for node in self._alliance.list_nodes(Role.REPLICA, region)
        ]
        numbers, copy_counts = np.unique(np.concatenate(disks), return_counts=True)
        return numbers[copy_counts > len(disks) // 2]
