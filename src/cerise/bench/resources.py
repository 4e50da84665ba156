"""CPU time and memory of local processes by role, read from /proc."""

import os
import re
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import msgspec

_SAMPLE_INTERVAL_SECONDS = 0.5
_MEMORY_SERIES_LENGTH = 10


class RoleUsage(msgspec.Struct, frozen=True):
    """What the processes of one role used between the monitor's start and stop."""

    process_count: int
    cpu_seconds: float
    # Mean number of cores in use, by all processes and by the busiest.
    cpu_cores: float
    busiest_process_cpu_cores: float
    # Mean number of main threads that were runnable but had no core.
    waiting_cores: float
    # Peak resident memory of the largest process since it started, and the sum of all peaks.
    peak_memory_mib: float
    total_peak_memory_mib: float
    # Resident memory of the largest process at equal steps through the run.
    memory_series_mib: list[float]


@dataclass
class _ProcessUsage:
    role: str
    first_cpu_seconds: float | None = None
    last_cpu_seconds: float = 0.0
    peak_memory_mib: float = 0.0
    first_wait_seconds: float = 0.0
    last_wait_seconds: float = 0.0


def read_scheduler_seconds(pid: int) -> tuple[float, float]:
    """Return how long the main thread has run and has waited for a core, or zeros if unknown."""
    try:
        run_ns, wait_ns, _ = map(int, Path(f"/proc/{pid}/schedstat").read_text().split())
    except OSError:
        return 0.0, 0.0
    return run_ns / 1e9, wait_ns / 1e9


class ResourceMonitor:
    """Samples processes on a thread, from construction until `stop`. Processes may exit."""

    def __init__(self, role_by_pid: Mapping[int, str]) -> None:
        self._usage_by_pid = {pid: _ProcessUsage(role) for pid, role in role_by_pid.items()}
        self._memory_samples: list[dict[str, float]] = []
        self._start_time = time.monotonic()
        self._stop_event = threading.Event()
        self._sample_processes()
        self._thread = threading.Thread(target=self._sample_until_stopped, daemon=True)
        self._thread.start()

    def stop(self) -> dict[str, RoleUsage]:
        """Return the usage by role."""
        self._stop_event.set()
        self._thread.join()
        self._sample_processes()
        elapsed_seconds = time.monotonic() - self._start_time
        roles = dict.fromkeys(usage.role for usage in self._usage_by_pid.values())
        return {role: self._summarize_role(role, elapsed_seconds) for role in roles}

    def _summarize_role(self, role: str, elapsed_seconds: float) -> RoleUsage:
        usages = [usage for usage in self._usage_by_pid.values() if usage.role == role]
        cpu_seconds = [usage.last_cpu_seconds - (usage.first_cpu_seconds or 0) for usage in usages]
        wait_seconds = sum(usage.last_wait_seconds - usage.first_wait_seconds for usage in usages)
        peaks_mib = [usage.peak_memory_mib for usage in usages]
        step = -(-len(self._memory_samples) // _MEMORY_SERIES_LENGTH)
        return RoleUsage(
            process_count=len(usages),
            cpu_seconds=round(sum(cpu_seconds), 2),
            cpu_cores=round(sum(cpu_seconds) / elapsed_seconds, 2),
            busiest_process_cpu_cores=round(max(cpu_seconds) / elapsed_seconds, 2),
            waiting_cores=round(wait_seconds / elapsed_seconds, 2),
            peak_memory_mib=round(max(peaks_mib)),
            total_peak_memory_mib=round(sum(peaks_mib)),
            memory_series_mib=[
                round(sample.get(role, 0)) for sample in self._memory_samples[::-step][::-1]
            ],
        )

    def _sample_until_stopped(self) -> None:
        while not self._stop_event.wait(_SAMPLE_INTERVAL_SECONDS):
            self._sample_processes()

    def _sample_processes(self) -> None:
        memory_by_role: dict[str, float] = {}
        for pid, usage in self._usage_by_pid.items():
            try:
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                status = Path(f"/proc/{pid}/status").read_text()
            except OSError:
                continue
            # proc(5): utime and stime are fields 14 and 15, and `fields` starts at field 3.
            usage.last_cpu_seconds = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
            usage.last_wait_seconds = max(usage.last_wait_seconds, read_scheduler_seconds(pid)[1])
            if usage.first_cpu_seconds is None:
                usage.first_wait_seconds = usage.last_wait_seconds
                usage.first_cpu_seconds = usage.last_cpu_seconds
            if match := re.search(r"VmHWM:\s*(\d+) kB\nVmRSS:\s*(\d+) kB", status):
                usage.peak_memory_mib = int(match[1]) / 1024
                largest_mib = memory_by_role.get(usage.role, 0)
                memory_by_role[usage.role] = max(largest_mib, int(match[2]) / 1024)
        self._memory_samples.append(memory_by_role)
