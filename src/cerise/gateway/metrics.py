"""Counters of the request path, kept as plain numbers and converted only when scraped."""

import itertools
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator

from prometheus_client.core import CounterMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from cerise.protocol.codes import Status
from cerise.protocol.health import LATENCY_BOUNDS_SECONDS


class AnswerStatistics:
    """Answers by status, and the time from reading a request to answering it."""

    def __init__(self) -> None:
        self.status_counts = [0] * 256
        self.receipt_count = 0
        # Requests rejected at admission. They appear in no other counter.
        self.shed_count = 0
        # The last bucket has no upper bound.
        self.latency_counts = [0] * (len(LATENCY_BOUNDS_SECONDS) + 1)
        self._latency_sum_seconds = 0.0

    def record_latency(self, latency_seconds: float, answer_count: int) -> None:
        """Add `answer_count` observations of `latency_seconds`."""
        self.latency_counts[bisect_left(LATENCY_BOUNDS_SECONDS, latency_seconds)] += answer_count
        self._latency_sum_seconds += latency_seconds * answer_count

    def count_statuses(self, statuses: bytes) -> None:
        """Count answers, given one status byte for each."""
        for status in set(statuses):
            self.status_counts[status] += statuses.count(status)

    def get_answer_counts(self) -> dict[str, int]:
        """Return the number of answers by status name."""
        return {
            status.name.lower(): self.status_counts[status]
            for status in Status
            if status is not Status.PENDING
        }

    def collect_metrics(self) -> Iterator[Metric]:
        """Yield the Prometheus form."""
        answers = CounterMetricFamily(
            "cerise_gateway_answers", "Answers to admitted requests.", labels=["status"]
        )
        for status_name, count in self.get_answer_counts().items():
            answers.add_metric([status_name], count)
        yield answers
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
            sum_value=self._latency_sum_seconds,
        )


class CallbackCollector(Collector):
    """Exports what `collect_metrics` yields."""

    def __init__(self, collect_metrics: Callable[[], Iterable[Metric]]) -> None:
        self._collect_metrics = collect_metrics

    def collect(self) -> Iterable[Metric]:
        return self._collect_metrics()
