"""The metrics of a leader's searches for sealed rows."""

from collections.abc import Iterator

from prometheus_client.core import CounterMetricFamily, Metric
from prometheus_client.registry import Collector

from cerise.reservations.leader.cold.reader import RowReader


class SearchCollector(Collector):
    def __init__(self, reader: RowReader) -> None:
        self._header = reader.header
        self._lookahead_header = reader.lookahead_header

    def collect(self) -> Iterator[Metric]:
        rows = CounterMetricFamily(
            "cerise_row_searches", "Rows that were searched for in sealed files", labels=["thread"]
        )
        seconds = CounterMetricFamily(
            "cerise_row_search_seconds",
            "Time of those searches; in the background it includes waits for the disk",
            labels=["thread"],
        )
        for label, prefix in (("loop", "loop"), ("background", "thread")):
            rows.add_metric([label], float(self._header[f"{prefix}_row_count"]))
            seconds.add_metric([label], float(self._header[f"{prefix}_ns"]) / 1e9)
        rows.add_metric(["lookahead"], float(self._lookahead_header["row_count"]))
        seconds.add_metric(["lookahead"], float(self._lookahead_header["elapsed_ns"]) / 1e9)
        yield from (rows, seconds)
