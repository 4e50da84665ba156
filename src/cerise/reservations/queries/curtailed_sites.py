"""The sites whose shifts on a line direction were selected for revocation and still hold it.

A scan checks one shift of each site and route, and reads a site's others only if that one was
released. journal/call-costs.md has the design.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from cerise.errors import UnavailableError
from cerise.protocol.codes import SITE_INDEX_BITS, Flag
from cerise.protocol.control import Excess
from cerise.protocol.records import Records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import KEY_DTYPE, ROW_DTYPE, join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import Step
from cerise.reservations.store.curtailed_rows import (
    encode_classes,
    load_curtailed_sample,
    sample_curtailed_rows,
)
from cerise.reservations.store.sealed_file import SealedFile, run_file_job
from cerise.reservations.store.search_index import SearchIndex
from cerise.reservations.store.view import StoreView, select_rows, sort_current_rows
from cerise.reservations.table.layout import PAST_INTERVAL_COUNT
from cerise.reservations.table.scanning import Selection

UNREADABLE_REVOCATIONS = "a file of revocations is unreadable; repeat the call"
# The event loop samples up to this many open shifts itself, if none is sealed.
_MAX_LOOP_ROW_COUNT = 2048
# For more of an operator's sites, one scan is cheaper than a search of the indexes for each.
_MAX_INDEXED_SITE_COUNT = 4


class _Holders(NamedTuple):
    """The result of a scan."""

    sample: Records
    # The `open` files whose current rows `sample` covers.
    file_ids: frozenset[int]
    # By counter and by (start, end), only for the intervals that have no cell.
    power_kw_by_window: dict[int, Counter[tuple[int, int]]]


def _select_holders(rows: Records, attested_flag: Flag) -> Records:
    return rows.compress(
        rows["flags"] & (Flag.CURTAILING | attested_flag).value == Flag.CURTAILING.value
    )


def _sum_windows(view: StoreView, attested_flag: Flag) -> Counter[tuple[int, int]]:
    power_kw_by_window = Counter[tuple[int, int]]()
    for page in view.iterate_pages():
        rows = _select_holders(page, attested_flag)[
            ["start_interval", "interval_count", "power_kw"]
        ]
        for start, count, power_kw in rows.tolist():
            power_kw_by_window[start, start + count] += power_kw
    return power_kw_by_window


def _mark_related_rows(rows: Records, id_lows: Records) -> Records:
    """Return which of `rows` have one of `id_lows`.

    `np.isin` allocates a node for each distinct value, and so keeps the heap's lock from the loop.
    """
    id_lows = np.sort(id_lows)
    if len(id_lows) == 0:
        return np.zeros(len(rows), np.bool_)
    indexes = id_lows.searchsorted(rows["id_low"]).clip(max=len(id_lows) - 1)
    return np.asarray(id_lows[indexes] == rows["id_low"])


def _read_current_rows(rows: Records, table_rows: Records, search_index: SearchIndex) -> Records:
    """Return the newest copy of each of `rows` that is in `table_rows` or a file."""
    keys = np.zeros(len(rows), ROW_DTYPE)
    for name in (*(KEY_DTYPE.names or ()), "source"):
        keys[name] = rows[name]
    is_related = _mark_related_rows(table_rows, rows["id_low"])
    search_index.fill_rows(keys)
    return sort_current_rows(join_rows([keys, table_rows.compress(is_related)]))


def _search_classes(view: StoreView, lost_rows: Records) -> Iterator[Records]:
    """Yield open rows, among them one of each class of `lost_rows` that still has any."""
    operator_indexes = lost_rows["site_key"] >> SITE_INDEX_BITS
    for operator_index in np.unique(operator_indexes).tolist():
        rows = lost_rows.compress(operator_indexes == operator_index)
        if len(site_keys := np.unique(rows["site_key"])) > _MAX_INDEXED_SITE_COUNT:
            selections = [Selection(operator_index=operator_index, include_settled=False)]
        else:
            selections = [Selection(site_key=x, include_settled=False) for x in site_keys.tolist()]
        for selection in selections:
            # The lost rows are curtailed, and so open.
            missing_rows = select_rows(rows, selection)
            for page in replace(view, selection=selection).iterate_pages():
                yield (sample := sample_curtailed_rows([page]))
                if len(missing_rows := _drop_known_classes(missing_rows, sample)) == 0:
                    break


def _drop_known_classes(rows: Records, known_rows: Records) -> Records:
    known_classes = set(encode_classes(known_rows).tolist())
    return rows.compress([each not in known_classes for each in encode_classes(rows).tolist()])


def _update_sample(
    view: StoreView, search_index: SearchIndex, sample: Records, new_files: Iterable[SealedFile]
) -> Records:
    """Return the sample of `view`. `sample` covers its `open` files other than `new_files`."""
    if not (view.catalog.files or view.frozen_tables):
        return sample_curtailed_rows([view.live_rows])
    candidates = sample_curtailed_rows([sample, *map(load_curtailed_sample, new_files)])
    table_rows = view.select_table_rows(Selection())
    # Only a frozen table has outdated copies.
    if view.frozen_tables:
        is_curtailed = table_rows["flags"] & Flag.CURTAILING.value != 0
        is_related = _mark_related_rows(table_rows, table_rows["id_low"][is_curtailed])
        table_sample = sample_curtailed_rows([sort_current_rows(table_rows.compress(is_related))])
    else:
        table_sample = sample_curtailed_rows([table_rows])
    candidates = _drop_known_classes(candidates, table_sample)
    current_rows = _read_current_rows(candidates, table_rows, search_index)
    sample = sample_curtailed_rows([table_sample, current_rows])
    if len(lost_rows := _drop_known_classes(candidates, sample)) == 0:
        return sample
    return sample_curtailed_rows([sample, sample_curtailed_rows(_search_classes(view, lost_rows))])


class CurtailedSites:
    """Runs one scan at a time. The calls that arrive during it share the next."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._holders = _Holders(join_rows([]), frozenset(), {})
        self._callbacks: list[Callable[[bool], None]] = []
        self._is_scanning = False

    def call_after_scan(self, callback: Callable[[bool], None], include_sites: bool) -> None:
        """Call back with True once `list_site_keys` is current, or with False if a read fails.

        Without `include_sites`, scan only if the sites determine whether a change is pending.
        """
        if include_sites or self._list_recycled_counters():
            self._callbacks.append(callback)
            self._start_scan()
        else:
            callback(True)

    def await_scan(self, include_sites: bool) -> Iterator[bool]:
        """Like `call_after_scan`, as part of a LoopTask."""
        results: list[bool] = []
        self.call_after_scan(results.append, include_sites)
        while not results:
            yield True
        if not results[0]:
            raise UnavailableError(UNREADABLE_REVOCATIONS)

    def list_site_keys(self, direction: int) -> list[int]:
        if not self._has_curtailment(direction):
            return []
        rows = select_rows(self._holders.sample, self._machine.select_counter(direction))
        holders = _select_holders(rows, self._machine.get_attested_flag(direction))
        site_keys: list[int] = np.unique(holders["site_key"]).tolist()
        return site_keys

    def list_unmet_curtailments(self, direction: int) -> list[tuple[Step, Excess]]:
        """Return the recycled curtailments that a revoked shift still exceeds, and where first."""
        steps, curtailments = self._machine.lines.list_recycled_curtailments(direction), []
        if direction not in self._holders.power_kw_by_window:
            # The cells were recycled after the scan's start.
            return [(step, Excess(step.start, 0)) for step in steps]
        windows = self._holders.power_kw_by_window[direction].items()
        for step in steps:
            starts = [start for (start, end), _ in windows if start < step.end and step.start < end]
            if starts:
                interval = max(min(starts), step.start)
                power_kw = sum(kw for (start, end), kw in windows if start <= interval < end)
                curtailments.append((step, Excess(interval, power_kw)))
        return curtailments

    def _get_first_cell_interval(self) -> int:
        return self._machine.lines.current_interval - PAST_INTERVAL_COUNT

    def _list_recycled_counters(self) -> list[int]:
        lines = self._machine.lines
        if lines.first_unfinished_interval >= self._get_first_cell_interval():
            return []
        return list(filter(lines.list_recycled_curtailments, lines.list_counters()))

    def _has_curtailment(self, direction: int) -> bool:
        lines = self._machine.lines
        curtailing_kw = lines.ledger.cells["curtailing_kw"][lines.ledger.owned_indexes[direction]]
        return bool(curtailing_kw.any() or lines.list_recycled_curtailments(direction))

    def _create_scan(self) -> Callable[[], _Holders]:
        machine, store, previous = self._machine, self._machine.store, self._holders
        view, search_index = store.create_open_view(Selection()), store.file_set.search_index
        recycled = {
            counter: (
                machine.select_counter(counter)._replace(
                    end_interval=self._get_first_cell_interval(), include_settled=False
                ),
                machine.get_attested_flag(counter),
            )
            for counter in self._list_recycled_counters()
        }

        def scan_rows() -> _Holders:
            files = {x.info.file_id: x for x in view.catalog.files if x.info.category == "open"}
            new_files = [
                file for file_id, file in files.items() if file_id not in previous.file_ids
            ]
            return _Holders(
                _update_sample(view, search_index, previous.sample, new_files),
                frozenset(files),
                {
                    counter: _sum_windows(replace(view, selection=selection), flag)
                    for counter, (selection, flag) in recycled.items()
                },
            )

        return scan_rows

    def _start_scan(self) -> None:
        if self._is_scanning or not self._callbacks:
            return
        callbacks, self._callbacks = self._callbacks, []

        def finish_scan(result: _Holders | None) -> None:
            self._holders = result or self._holders
            for callback in callbacks:
                callback(result is not None)
            self._is_scanning = False
            self._start_scan()

        self._is_scanning, scan = True, self._create_scan()
        has_many_rows = self._machine.get_register("open_count") > _MAX_LOOP_ROW_COUNT
        if has_many_rows or self._machine.store.has_sealed_open_rows:
            self._host.run_job("open_shifts", partial(run_file_job, scan), finish_scan)
        else:
            finish_scan(scan())
