"""Keeps a training process off the cores that the other work of its machine needs.

Niceness alone does not protect replicas and gateways. The kernel counts a core that runs a niced
thread as busy, so a round makes them queue for each other's cores (journal/round-interference.md).
Every training process of a machine chooses the same cores, so the others stay idle between
requests. Unlike SCHED_IDLE, this cannot starve a round, and needs no privilege to undo.
"""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Collection
from pathlib import Path

from cerise.concurrency import run_until_first
from cerise.runtime.context import NodeContext
from cerise.runtime.process import RoleFunction

_INTERVAL_SECONDS = 0.5
# A server spends about half of its time in the kernel, and queues on a core that is over half busy.
_RESERVED_CORES_PER_USER_CORE = 4
_MIN_CORE_SHARE = 0.25
_MIN_CORE_COUNT = 2
_STATISTICS_PATH = Path("/proc/stat")


def select_training_cores(allowed_cores: Collection[int], user_core_count: float) -> set[int]:
    """Return the cores for training while threads that are not niced use `user_core_count`."""
    free_count = len(allowed_cores) - math.ceil(_RESERVED_CORES_PER_USER_CORE * user_core_count)
    count = max(free_count, int(_MIN_CORE_SHARE * len(allowed_cores)), _MIN_CORE_COUNT)
    return set(sorted(allowed_cores)[-count:])


class CoreLimiter:
    """Sets the affinity of all threads of this process, within the cores that it was given."""

    def __init__(self, now_seconds: float, statistics_path: Path = _STATISTICS_PATH) -> None:
        self._statistics_path = statistics_path
        self._allowed_cores = self._cores = os.sched_getaffinity(0)
        self._sample_seconds, self._ticks_by_core = now_seconds, self._read_user_ticks()

    def update_affinity(self, now_seconds: float) -> None:
        """Select cores by the load since the previous call."""
        if (cores := os.sched_getaffinity(0)) != self._cores:
            # An administrator has moved the process.
            self._allowed_cores = self._cores = cores
        ticks_by_core = self._read_user_ticks()
        tick_count = sum(
            ticks_by_core[core] - self._ticks_by_core[core]
            for core in self._allowed_cores & ticks_by_core.keys() & self._ticks_by_core.keys()
        )
        elapsed_ticks = (now_seconds - self._sample_seconds) * os.sysconf("SC_CLK_TCK")
        self._sample_seconds, self._ticks_by_core = now_seconds, ticks_by_core
        cores = select_training_cores(self._allowed_cores, tick_count / elapsed_ticks)
        if cores != self._cores:
            for path in Path("/proc/self/task").iterdir():
                # The thread may have ended, or a sandbox may forbid the call.
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(path.name), cores)
            self._cores = os.sched_getaffinity(0)

    def _read_user_ticks(self) -> dict[int, int]:
        """Return each core's time in user mode, which excludes niced threads."""
        try:
            lines = self._statistics_path.read_text().splitlines()
        except OSError:
            # A sandbox may hide /proc/stat.
            return {}
        rows = (line.split(maxsplit=2) for line in lines[1:] if line.startswith("cpu"))
        return {int(name.removeprefix("cpu")): int(user) for name, user, _ in rows}


async def run_on_spare_cores(run_role: RoleFunction, context: NodeContext) -> None:
    """Run a training role, and adapt its affinity to the machine's load meanwhile."""

    async def follow_load() -> None:
        limiter = CoreLimiter(time.monotonic())
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            limiter.update_affinity(time.monotonic())

    await run_until_first(run_role(context), follow_load())
