"""The faults of a local cluster. Each is a context manager that injects and then repairs."""

import os
import random
import shutil
import tempfile
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

import numpy as np

from cerise.bench.checker.disks import read_shift_numbers
from cerise.bench.faults.budgets import import_history, list_trainers, record_budget
from cerise.bench.faults.hooks import Switch, map_switches
from cerise.bench.faults.membership import Kill, MembershipChanges
from cerise.bench.faults.promotion import Promotion
from cerise.bench.faults.region_loss import RegionLoss
from cerise.bench.faults.session import RECOVERY_TIMEOUT_SECONDS, ClientSession
from cerise.bench.load.record import Rows
from cerise.bench.network import WideAreaNetwork
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Node, Role
from cerise.errors import UnavailableError

# The leader fences a member 0.2 s after its process ends, which takes a commit.
_FENCE_SECONDS = 2.0
_POLL_SECONDS = 0.02
_PAGE_SIZE = 4096
_SEALED_FILE_SUFFIXES = (".shifts", ".records")


def _corrupt_page(directory: Path, generator: random.Random) -> Path | None:
    """Overwrite part of a page after the header of a sealed file. Return its path, if any."""
    paths = [path for kind in ("accepted", "overlay") for path in directory.glob(f"{kind}-*")]
    if not paths:
        return None
    path = generator.choice(sorted(paths))
    with suppress(FileNotFoundError), path.open("r+b") as file:
        page_count = file.seek(0, os.SEEK_END) // _PAGE_SIZE
        if page_count > 1:
            file.seek(generator.randrange(1, page_count) * _PAGE_SIZE + generator.randrange(64))
            file.write(generator.randbytes(16))
            return path
    return None


class FaultActions:
    """The caller makes sure that no two faults use the process of one node at a time."""

    def __init__(
        self, cluster: LocalCluster, network: WideAreaNetwork, session: ClientSession
    ) -> None:
        self.disk_audits: list[tuple[float, list[Rows]]] = []
        # By node, the corrupted files that have not explained an exit yet.
        self._corrupt_file_names: defaultdict[str, list[str]] = defaultdict(list)
        # The content of each sealed file before `corrupt_disk` first changed it.
        self._original_contents: dict[Path, bytes] = {}
        self._cluster = cluster
        self.block_links = network.block_links
        self.curtail_all_lines = session.curtail_all_lines
        self._session = session
        self._region_loss = RegionLoss(
            cluster, session.observations, session.control_room, session.reader, session.run_call
        )
        self.destroy_region = self._region_loss.destroy_region
        self.membership = MembershipChanges(cluster, network, session.observations)

    def excuse_exit(self, node_name: str, log_tail: str) -> bool:
        """Return whether the node's error names a file that a fault corrupted, once for each."""
        names = self._corrupt_file_names[node_name]
        errors = [line for line in log_tail.splitlines() if "is damaged" in line]
        for name in names:
            if any(name in error for error in errors):
                names.remove(name)
                return True
        return False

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
        with self.kill_nodes(list(self._cluster.alliance.nodes)):
            audit_time = time.monotonic()
            regions = range(len(self._cluster.alliance.topology.regions))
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
    def recover_from_old_disk(self, group: list[Node]) -> Iterator[None]:
        """Lose every disk of a region but a snapshot of one machine."""
        restore_copy = self._copy_disk(group[0])
        yield
        self._region_loss.lose_and_recover(group, restore_copy, has_copy=True)

    def promote_standby(self, standby: Node, kill: Kill | None) -> AbstractContextManager[None]:
        observations = self._session.observations
        return Promotion(
            self._cluster, observations, self._region_loss, standby, kill
        ).lose_region()

    @contextmanager
    def restart_second(self, group: list[Node], *, is_graceful: bool) -> Iterator[None]:
        """Restart one replica while another is dead. The region must resume without that one."""
        dead, second = group[:2]
        with self.kill_nodes([dead]):
            self._require_commit([dead])
            time.sleep(_FENCE_SECONDS)
            with self.stop_node(second) if is_graceful else self.kill_nodes([second]):
                yield
            self._require_commit([dead])

    @contextmanager
    def pause_beside_faulty_disks(self, group: list[Node], switch: Switch) -> Iterator[None]:
        """Pause one replica while the disks of a largest minority fail.

        Once it resumes, the region must commit without those disks.
        """
        faulty_nodes = group[-(len(group) // 2) :]
        with self.set_switch(faulty_nodes, switch, 1):
            with self.pause_nodes([group[1]]):
                yield
            self._require_commit(faulty_nodes)

    @contextmanager
    def evict_page_cache(self, group: list[Node], restart_count: int) -> Iterator[None]:
        """Keep a region's files out of the page cache, and restart its first `restart_count`."""
        directories = [self._cluster.get_node_directory(node.name).raft_directory for node in group]
        has_ended = threading.Event()

        def evict_until_ended() -> None:
            while not has_ended.wait(_POLL_SECONDS):
                for path in [path for each in directories for path in each.glob("*/*")]:
                    with suppress(FileNotFoundError, IsADirectoryError), path.open("rb") as file:
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

        with self.kill_nodes(group[:restart_count]):
            threading.Thread(target=evict_until_ended, daemon=True).start()
            yield
            has_ended.set()

    @contextmanager
    def corrupt_pages(self, nodes: list[Node], generator: random.Random) -> Iterator[None]:
        """Corrupt a page of a sealed file under each running replica, which must replace it."""
        paths: list[Path] = []
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        for node in nodes:
            directory = self._cluster.get_node_directory(node.name).raft_directory / "files"
            while not (path := _corrupt_page(directory, generator)) and time.monotonic() < deadline:
                time.sleep(_POLL_SECONDS)
            if path is not None:
                paths.append(path)
                self._corrupt_file_names[node.name].append(path.name)
        yield
        while paths := [path for path in paths if path.exists()]:
            if time.monotonic() > deadline:
                self._session.observations.recovery_failures.append(f"{paths} were not repaired")
                return
            time.sleep(_POLL_SECONDS)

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
                # A node that finds the corruption while it runs exits, as documented.
                self._corrupt_file_names[node.name].append(path.name)
                if path.suffix in _SEALED_FILE_SUFFIXES:
                    self._original_contents.setdefault(path, data)
            yield

    @contextmanager
    def repeat_requests(self) -> Iterator[None]:
        self._session.load.set_phase("storm")
        yield
        self._session.load.set_phase("load")

    def _require_commit(self, faulty_nodes: list[Node]) -> None:
        call = self._session.control_room.repeat_limit(faulty_nodes[0].region_index)
        try:
            self._session.run_call(call, RECOVERY_TIMEOUT_SECONDS)
        except UnavailableError:
            names = [node.name for node in faulty_nodes]
            self._session.observations.recovery_failures.append(f"no commit without {names}")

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
        nodes = self._cluster.alliance.list_nodes(Role.REPLICA, region)
        disks = list(map(self._read_disk, nodes))
        numbers, copy_counts = np.unique(np.concatenate(disks), return_counts=True)
        return numbers[copy_counts > len(nodes) // 2]

    def _read_disk(self, node: Node) -> Rows:
        """A corrupted file may await its repair, so a copy of the disk has its original content."""
        directory = self._cluster.get_node_directory(node.name).raft_directory
        with tempfile.TemporaryDirectory(prefix="cerise-audit-") as temporary_name:
            copy_directory = Path(temporary_name, "raft")
            shutil.copytree(directory.absolute(), copy_directory, copy_function=os.symlink)
            for path, content in self._original_contents.items():
                if path.is_relative_to(directory):
                    copy_path = copy_directory / path.relative_to(directory)
                    copy_path.unlink(missing_ok=True)
                    copy_path.write_bytes(content)
            return read_shift_numbers(copy_directory, self._session.observations.marker)
