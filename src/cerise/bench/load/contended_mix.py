"""The endless schedule of a fault run.

Most shifts are small and always fit. One in ten is large and competes for the contended intervals.
Cancellations, replacements, repetitions and lookups race with each shift's decision.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from cerise.bench.load.record import REQUEST_DTYPE, Action, Rows, concatenate_rows, select_rows
from cerise.bench.load.workload import (
    Partition,
    Workload,
    add_options,
    add_sink,
    assign_shift_ids,
    compute_site_keys,
    set_replaced_shifts,
)
from cerise.config.topology import Topology

# A run books this many intervals. Large shifts and limit changes compete for the first few.
WINDOW_INTERVAL_COUNT = 48
CONTENDED_INTERVAL_COUNT = 4
_REQUESTS_PER_SHIFT = 1.35
_REPLACED_SHARE = 0.2
_SINK_SHARE = 0.4


class ContendedMix:
    """Generates one second of a partition's requests at a time."""

    def __init__(self, workload: Workload, topology: Topology, partition: Partition) -> None:
        self._workload = workload
        self._topology = topology
        self._partition = partition
        self._generator = np.random.default_rng([abs(workload.seed), partition.index])
        self._lowest_limit_kw = min(min(line.limits_kw) for line in topology.lines)
        self._shift_count = 0

    def iterate_schedules(self) -> Iterator[Rows]:
        generator, topology = self._generator, self._topology
        rate = self._partition.message_count / self._workload.duration_seconds / _REQUESTS_PER_SHIFT
        rate *= 1 - _REPLACED_SHARE * self._workload.is_flexible
        rows = np.zeros(0, REQUEST_DTYPE)
        for second in itertools.count():
            shifts = np.zeros(generator.poisson(rate), REQUEST_DTYPE)
            indexes = len(self._partition.sites) * generator.random(len(shifts)) ** 1.5
            sites = np.take(self._partition.sites, indexes.astype(np.int64))
            shifts["time"] = second + generator.random(len(shifts))
            shifts["site_key"] = compute_site_keys(sites, len(topology.operators))
            shifts["source"] = sites % len(topology.regions)
            self._draw_fields(shifts, generator.random(len(shifts)) < 0.1)
            if self._workload.is_flexible:
                replacements = self._create_replacements(shifts)
                parts = [shifts, replacements, self._create_replacements(replacements)]
                shifts = concatenate_rows(parts, REQUEST_DTYPE)
                ends = np.where(_is_large(shifts), CONTENDED_INTERVAL_COUNT, WINDOW_INTERVAL_COUNT)
                max_delays = ends - shifts["start"] - shifts["interval_count"]
                add_options(shifts, 0.5, max_delays, len(topology.regions), generator)
            if sink_name := self._workload.sink_name:
                add_sink(shifts, sink_name, generator.random(len(shifts)) < _SINK_SHARE)
            rows = concatenate_rows([rows, *self._create_follow_ups(shifts), shifts], REQUEST_DTYPE)
            rows = select_rows(rows, np.argsort(rows["time"], kind="stable"))
            due_rows, rows = np.split(rows, [np.searchsorted(rows["time"], second + 1)])
            yield due_rows

    def _draw_fields(self, rows: Rows, is_large: Rows) -> None:
        draws = self._generator.random((4, len(rows)))
        region_count = len(self._topology.regions)
        rows["destination"] = (rows["source"] + 1 + (region_count - 1) * draws[0]) % region_count
        rows["power_kw"] = 1 + draws[1] * np.where(
            is_large, self._lowest_limit_kw * draws[1] / 4, 8
        )
        rows["interval_count"] = 1 + 3 * draws[2]
        firsts = np.where(is_large, 0, CONTENDED_INTERVAL_COUNT)
        ends = np.where(is_large, CONTENDED_INTERVAL_COUNT, WINDOW_INTERVAL_COUNT)
        rows["start"] = firsts + (ends - firsts - rows["interval_count"] + 1) * draws[3]
        assign_shift_ids(rows, self._partition, self._shift_count)
        self._shift_count += len(rows)

    def _create_replacements(self, shifts: Rows) -> Rows:
        """Some shifts get several, and large ones the most. Half keep the lines and the start."""
        means = _REPLACED_SHARE * np.where(_is_large(shifts), 4, 0.5)
        replaced = select_rows(
            shifts, np.arange(len(shifts)).repeat(self._generator.poisson(means))
        )
        rows = concatenate_rows([replaced], REQUEST_DTYPE)
        rows["time"] += self._generator.uniform(0, 0.6, len(rows))
        self._draw_fields(rows, _is_large(replaced))
        for field in ("destination", "start", "interval_count"):
            rows[field][::2] = replaced[field][::2]
        set_replaced_shifts(rows, replaced)
        return rows

    def _create_follow_ups(self, shifts: Rows) -> Iterator[Rows]:
        cancel_draws, probe_draws = self._generator.random((2, len(shifts)))
        for action, is_selected, max_delay_seconds in (
            # Without a delay, the cancellation precedes its shift.
            (Action.CANCEL, cancel_draws < 0.005, 0.0),
            (Action.CANCEL, (cancel_draws >= 0.005) & (cancel_draws < 0.02), 0.06),
            (Action.CANCEL, cancel_draws > np.where(_is_large(shifts), 0.05, 0.8), 1.0),
            (Action.RETRY, probe_draws < 0.03, 3.0),
            (Action.LOOKUP, probe_draws > 0.97, 3.0),
        ):
            rows = select_rows(shifts, is_selected)
            rows["action"] = action
            rows["time"] += self._generator.uniform(0, max_delay_seconds, len(rows))
            yield rows


def _is_large(shifts: Rows) -> Rows:
    return np.asarray(shifts["start"] < CONTENDED_INTERVAL_COUNT)
