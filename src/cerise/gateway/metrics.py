"""Counters of the request path, kept as plain numbers and converted only when scraped."""

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from cerise.gateway.kernels.layout import RepeatOrigin
from cerise.protocol.codes import Reason, Status
from cerise.protocol.health import LATENCY_BOUNDS_SECONDS


class ResponseStatistics:
    """Answers by status, and the time from reading a request to answering it."""

    def __init__(self, states: Any) -> None:
        """`states` is the array in which the dispatcher's kernels count."""
        self._states = states

    @property
    def shed_count(self) -> int:
        """Requests rejected at admission. They have no status count and no latency."""
        return int(self._states["shed_count"][0])

    @property
    def receipt_count(self) -> int:
        return int(self._states["receipt_count"][0])

    @property
    def latency_counts(self) -> list[int]:
        """One count for each of LATENCY_BOUNDS_SECONDS, and one for slower answers."""
        return [*map(int, self._states["latency_counts"][0])]

    def get_response_counts(self) -> dict[str, int]:
        """Return the number of answers by status name."""
        return {
            status.name.lower(): int(self._states["status_counts"][0, status])
            for status in Status
            if status is not Status.PENDING
        }

    def get_reason_counts(self) -> dict[str, int]:
        """Return the number of refused reservations and rejected requests by reason name."""
        return {
            reason.name.lower(): int(self._states["reason_counts"][0, reason])
            for reason in Reason
            if reason is not Reason.NONE
        }

    def get_repeat_counts(self) -> dict[str, int]:
        """Return the number of repeated requests by the name of their RepeatOrigin."""
        counts = self._states["repeat_counts"][0]
        return {origin.name.lower(): int(counts[origin]) for origin in RepeatOrigin}

    def collect_metrics(self) -> Iterator[Metric]:
        """Yield the Prometheus form."""
        for name, description, label, counts in (
            ("answers", "Answers to admitted requests.", "status", self.get_response_counts()),
            ("answer_reasons", "Refusals and rejections.", "reason", self.get_reason_counts()),
            ("repeats", "Further copies of requests.", "origin", self.get_repeat_counts()),
        ):
            family = CounterMetricFamily(f"cerise_gateway_{name}", description, labels=[label])
            for value, count in counts.items():
                family.add_metric([value], count)
            yield family
        yield CounterMetricFamily(
            "cerise_gateway_shed_requests", "Requests rejected at admission.", self.shed_count
        )
        yield CounterMetricFamily(
            "cerise_gateway_receipts", "Receipts sent for slow requests.", self.receipt_count
        )
        bounds = [*map(str, LATENCY_BOUNDS_SECONDS), "+Inf"]
        yield HistogramMetricFamily(
            "cerise_gateway_answer_seconds",
            "Time from reading a request to answering it.",
            buckets=list(zip(bounds, itertools.accumulate(self.latency_counts), strict=True)),
            sum_value=float(self._states["latency_sum_seconds"][0]),
        )


class CallbackCollector(Collector):
    """Exports what `collect_metrics` yields."""

    def __init__(self, collect_metrics: Callable[[], Iterable[Metric]]) -> None:
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterable[Metric]:
        return self._collect_metrics()
