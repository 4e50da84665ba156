"""Spreads the event loops of a single-machine benchmark over the available cores.

Some kernels for virtual machines keep runnable processes on few cores while others are idle, which
adds tens of milliseconds that separate machines would not have (journal/shift-benchmark.md).
"""

import contextlib
import os
import random
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from cerise.bench.resources import read_scheduler_seconds

_INTERVAL_SECONDS = 0.2
# A process moves only if that lowers its core's load by this many cores.
_MIN_IMPROVEMENT = 0.15
_SMOOTHING = 0.5
# With fewer cores most processes share one anyway, and the kernel balances them better.
MIN_CORE_COUNT = 16
_MAX_INTERRUPT_SHARE = 0.25


def find_interrupt_cores(interrupt_table: str) -> set[int]:
    """Return the cores that take a large share of the device interrupts in /proc/interrupts."""
    header, *rows = (line.split() for line in interrupt_table.splitlines())
    device_rows = [row for row in rows if row[0].rstrip(":").isdigit()]
    counts = {
        int(name.removeprefix("CPU")): sum(int(row[column]) for row in device_rows)
        for column, name in enumerate(header, 1)
    }
    max_count = _MAX_INTERRUPT_SHARE * sum(counts.values())
    return {core for core, count in counts.items() if count > max_count}


def list_usable_cores() -> list[int]:
    """Return this process's cores, except those that the interrupts of the log writes occupy."""
    cores = os.sched_getaffinity(0)
    with contextlib.suppress(OSError, ValueError):
        return list(cores - find_interrupt_cores(Path("/proc/interrupts").read_text()) or cores)
    return list(cores)


def rebalance_cores(
    core_by_pid: dict[int, int], load_by_pid: dict[int, float], cores: Sequence[int]
) -> None:
    """Move processes in `core_by_pid` to the least loaded of `cores` while that helps."""
    load_by_core = dict.fromkeys(cores, 0.0)
    for pid, core in core_by_pid.items():
        load_by_core[core] += load_by_pid[pid]
    for pid in sorted(core_by_pid, key=load_by_pid.__getitem__):
        load, core = load_by_pid[pid], core_by_pid[pid]
        idlest_core = min(cores, key=load_by_core.__getitem__)
        if load_by_core[idlest_core] + load + _MIN_IMPROVEMENT < load_by_core[core]:
            load_by_core[core] -= load
            load_by_core[idlest_core] += load
            core_by_pid[pid] = idlest_core


class CoreBalancer:
    """Pins the main thread of each of `pids`, busiest first, to one core. A context manager.

    Background threads may run on any core.
    """

    def __init__(self, pids: Sequence[int]) -> None:
        self._cores = list_usable_cores()
        # Two benchmarks on one machine then differ in which cores they prefer.
        random.shuffle(self._cores)
        # The order reverses at the last core, so that the least busy processes share cores.
        order = [*self._cores, *reversed(self._cores)]
        self._core_by_pid = {pid: order[index % len(order)] for index, pid in enumerate(pids)}
        self._stop_event = threading.Event()
        self._thread = threading.Thread(target=self._balance_until_stopped, daemon=True)

    def __enter__(self) -> None:
        self._thread.start()

    def __exit__(self, *_exception: object) -> None:
        self._stop_event.set()
        self._thread.join()
        for pid in self._core_by_pid:
            self._set_affinity(pid, self._cores)

    def _balance_until_stopped(self) -> None:
        load_by_pid = dict.fromkeys(self._core_by_pid, 0.0)
        while not self._stop_event.is_set():
            for pid, core in self._core_by_pid.items():
                self._set_affinity(pid, [core])
            start_time = time.monotonic()
            start_seconds = {pid: sum(read_scheduler_seconds(pid)) for pid in load_by_pid}
            self._stop_event.wait(_INTERVAL_SECONDS)
            for pid, load in load_by_pid.items():
                # Time in the run queue counts, or a crowded core would never look overloaded.
                runnable_seconds = max(0, sum(read_scheduler_seconds(pid)) - start_seconds[pid])
                sample = runnable_seconds / (time.monotonic() - start_time)
                load_by_pid[pid] = load + _SMOOTHING * (sample - load)
            rebalance_cores(self._core_by_pid, load_by_pid, self._cores)

    def _set_affinity(self, pid: int, main_thread_cores: Sequence[int]) -> None:
        # A fault may have killed the process. A new thread inherits its creator's single core.
        with contextlib.suppress(OSError):
            for thread_id in (int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()):
                if thread_id == pid:
                    os.sched_setaffinity(thread_id, main_thread_cores)
                # The SCHED_BATCH threads of raft/exit_order.py must stay on their common core.
                elif os.sched_getscheduler(thread_id) != os.SCHED_BATCH:
                    os.sched_setaffinity(thread_id, self._cores)
