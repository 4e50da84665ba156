"""Prometheus metrics of an engine, read from its state at each scrape."""

from collections.abc import Iterator

import numpy as np
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from cerise.transport.engine.engine import Engine


class EngineCollector(Collector):
    def __init__(self, engine: Engine) -> None:
        self._engine = engine

    def collect(self) -> Iterator[Metric]:
        calls = CounterMetricFamily(
            "cerise_loop_python_calls",
            "What the compiled loop left to Python, such as frames of one kind.",
            labels=["cause"],
        )
        for cause, count in self._engine.call_counts.items():
            calls.add_metric([f"frame_{cause}" if isinstance(cause, int) else cause], count)
        yield calls
        if not self._engine.is_waiter:
            return
        statistics = self._engine.state.statistics
        yield CounterMetricFamily(
            "cerise_loop_idle_seconds",
            "Time that the event loop waited for events.",
            statistics.idle_ns / 1e9,
        )
        yield GaugeMetricFamily(
            "cerise_loop_longest_iteration_seconds",
            "The longest time between two polls of the event loop in the last 30 to 60 s.",
            max(statistics.longest_ns, statistics.previous_longest_ns) / 1e9,
        )
        *counts, total_count = np.cumsum(self._engine.state.duration_counts).tolist()
        buckets = [(f"{2**bucket / 1e6:g}", count) for bucket, count in enumerate(counts)]
        yield HistogramMetricFamily(
            "cerise_loop_iteration_seconds",
            "The time between two polls of the event loop.",
            [*buckets, ("+Inf", total_count)],
            statistics.busy_ns / 1e9,
        )
