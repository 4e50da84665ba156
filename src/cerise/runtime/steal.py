"""Measures steal time: how long a virtual machine's runnable cores wait for their host."""

import os
from collections import deque
from collections.abc import Iterator
from pathlib import Path

from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

_WINDOW_SECONDS = 5.0
# The kernel counts in clock ticks, so a share of a smaller demand than this would be noise.
_MIN_DEMAND_CORE_COUNT = 0.1
_STATISTICS_PATH = Path("/proc/stat")


def _read_ticks(statistics_path: Path) -> tuple[int, int] | None:
    """Return the busy and the stolen clock ticks of all cores since the machine started."""
    try:
        with statistics_path.open() as file:
            fields = file.readline().split()
        user, nice, system, _, _, irq, soft_irq, steal = map(int, fields[1:9])
    except (OSError, ValueError):
        # A sandbox may hide /proc/stat, or mask it with an empty file.
        return None
    return user + nice + system + irq + soft_irq, steal


def read_steal_seconds() -> float | None:
    """Return the core seconds stolen since the machine started, or None if that is hidden."""
    ticks = _read_ticks(_STATISTICS_PATH)
    return None if ticks is None else ticks[1] / os.sysconf("SC_CLK_TCK")


class StealMeter:
    """Averages over a sliding window, on which all processes of one machine agree."""

    def __init__(self, statistics_path: Path = _STATISTICS_PATH) -> None:
        self._statistics_path = statistics_path
        # (time, busy ticks, steal ticks), oldest first.
        self._samples: deque[tuple[float, int, int]] = deque()

    def measure_percent(self, now: float) -> int | None:
        """Return the stolen share of the demanded CPU time, or None if it is not measurable."""
        if (ticks := _read_ticks(self._statistics_path)) is None:
            return None
        busy, steal = ticks
        samples = self._samples
        samples.append((now, busy, steal))
        if now - samples[0][0] < _WINDOW_SECONDS:
            return None
        while now - samples[1][0] >= _WINDOW_SECONDS:
            samples.popleft()
        start_time, start_busy, start_steal = samples[0]
        # A migration to another host can lower the counter.
        steal_ticks = max(steal - start_steal, 0)
        min_demand_ticks = _MIN_DEMAND_CORE_COUNT * (now - start_time) * os.sysconf("SC_CLK_TCK")
        demand_ticks = busy - start_busy + steal_ticks
        return round(100 * steal_ticks / demand_ticks) if demand_ticks >= min_demand_ticks else None


class StealCollector(Collector):
    """Exports the counter from which the steal time of any period follows."""

    def collect(self) -> Iterator[Metric]:
        if (seconds := read_steal_seconds()) is not None:
            yield CounterMetricFamily(
                "cerise_cpu_steal_seconds",
                "Core seconds that the machine's host withheld.",
                seconds,
            )
