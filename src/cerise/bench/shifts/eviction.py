"""Keeps the sealed files of a local cluster out of the page cache, like those of a huge store."""

import contextlib
import os
import time
from collections.abc import Iterable
from pathlib import Path

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.raft.storage.directory import MemberDirectory

_EVICTION_INTERVAL_SECONDS = 0.1


def evict_files(paths: Iterable[Path]) -> None:
    """Drop the clean pages of `paths` from the page cache. A deleted file is skipped."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("rb", buffering=0) as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def evict_shift_files_until(cluster: LocalCluster, end_time: float) -> int:
    """Evict every replica's shift files repeatedly. Return the number of evictions of a file."""
    directories = [
        MemberDirectory(cluster.get_node_directory(node.name).raft_directory).files_directory
        for node in cluster.alliance.list_nodes(Role.REPLICA)
    ]
    eviction_count = 0
    while (start_time := time.monotonic()) < end_time:
        paths = [path for directory in directories for path in directory.glob("*.shifts")]
        evict_files(paths)
        eviction_count += len(paths)
        time.sleep(max(start_time + _EVICTION_INTERVAL_SECONDS - time.monotonic(), 0))
    return eviction_count
