"""The sites whose shifts on a line direction were selected for revocation and still hold it."""

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from cerise.protocol.codes import Flag, Status
from cerise.protocol.control import Excess
from cerise.protocol.records import Records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.records import join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.state.step_function import Step
from cerise.reservations.store.sealed_file import run_file_job
from cerise.reservations.store.view import StoreView, select_rows
from cerise.reservations.table.layout import PAST_INTERVAL_COUNT

UNREADABLE_REVOCATIONS = "a file of revocations is unreadable; repeat the call"
_ENDED_MASK = 1 << Status.CANCELLED | 1 << Status.REVOKED


class _Holders(NamedTuple):
    site_keys: set[int]
    # Only for the intervals that have no cell, by (start, end).
    power_kw_by_window: Counter[tuple[int, int]]


def _find_holders(
    pages: Iterable[Records], first_cell_interval: int, attested_flag: Flag
) -> _Holders:
    holders = _Holders(set(), Counter())
    for page in pages:
        flags = page["flags"] & (Flag.CURTAILING | attested_flag).value
        rows = page.compress(flags == Flag.CURTAILING.value)
        holders.site_keys.update(np.unique(rows["site_key"]).tolist())
        rows = rows.compress(rows["start_interval"] < first_cell_interval)
        for start, count, power_kw in rows[
            ["start_interval", "interval_count", "power_kw"]
        ].tolist():
            holders.power_kw_by_window[start, start + count] += power_kw
    return holders


class CurtailedSites:
    """Runs one scan of sealed open shifts at a time. The calls that arrive in it share the next."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._scanned_holders: dict[int, _Holders] = {}
        self._callbacks: list[Callable[[bool], None]] = []
        self._is_scanning = False

    def call_after_scan(self, callback: Callable[[bool], None], include_sites: bool) -> None:
        """Call back with True once `list_site_keys` is current, or with False if a read fails.

        Without `include_sites`, scan only if the sites determine whether a change is pending.
        """
        lines = self._machine.lines
        if include_sites or any(map(lines.list_recycled_curtailments, lines.list_counters())):
            self._callbacks.append(callback)
            self._start_scan()
        else:
            callback(True)

    def list_site_keys(self, direction: int) -> list[int]:
        return sorted(self._get_holders(direction).site_keys)

    def list_unmet_curtailments(self, direction: int) -> list[tuple[Step, Excess]]:
        """Return the recycled curtailments that a revoked shift still exceeds, and where first."""
        steps, curtailments = self._machine.lines.list_recycled_curtailments(direction), []
        windows = self._get_holders(direction).power_kw_by_window.items() if steps else ()
        for step in steps:
            starts = [start for (start, end), _ in windows if start < step.end and step.start < end]
            if starts:
                interval = max(min(starts), step.start)
                power_kw = sum(kw for (start, end), kw in windows if start <= interval < end)
                curtailments.append((step, Excess(interval, power_kw)))
        return curtailments

    def _get_holders(self, direction: int) -> _Holders:
        store, no_holders = self._machine.store, _Holders(set(), Counter())
        if not self._has_curtailment(direction):
            return no_holders
        if store.has_sealed_open_rows:
            return self._scanned_holders.get(direction, no_holders)
        view = store.create_open_view(self._machine.select_counter(direction))
        flag = self._machine.get_attested_flag(direction)
        return _find_holders([view.live_rows], self._get_first_cell_interval(), flag)

    def _get_first_cell_interval(self) -> int:
        return self._machine.lines.current_interval - PAST_INTERVAL_COUNT

    def _has_curtailment(self, direction: int) -> bool:
        lines = self._machine.lines
        curtailing_kw = lines.ledger.cells["curtailing_kw"][lines.ledger.owned_indexes[direction]]
        return bool(curtailing_kw.any() or lines.list_recycled_curtailments(direction))

    def _create_view(self, direction: int) -> StoreView:
        """Add the live rows that supersede a curtailed one, but not all accepted shifts."""
        store, selection = self._machine.store, self._machine.select_counter(direction)
        view = store.create_open_view(selection)
        ended = selection._replace(status_mask=_ENDED_MASK, include_open=False)
        live_rows = join_rows([view.live_rows, select_rows(store.live_rows, ended)])
        return replace(view, live_rows=live_rows)

    def _start_scan(self) -> None:
        if self._is_scanning or not self._callbacks:
            return
        callbacks, self._callbacks = self._callbacks, []
        views = {
            direction: self._create_view(direction)
            for direction in self._machine.lines.list_counters()
            if self._machine.store.has_sealed_open_rows and self._has_curtailment(direction)
        }
        flags = {direction: self._machine.get_attested_flag(direction) for direction in views}
        first_cell_interval = self._get_first_cell_interval()

        def scan_files() -> dict[int, _Holders]:
            return {
                direction: _find_holders(
                    view.iterate_pages(), first_cell_interval, flags[direction]
                )
                for direction, view in views.items()
            }

        def finish_scan(result: dict[int, _Holders] | None) -> None:
            self._is_scanning, self._scanned_holders = False, result or {}
            for callback in callbacks:
                callback(result is not None)
            self._start_scan()

        if views:
            self._is_scanning = True
            self._host.run_job("open_shifts", lambda: run_file_job(scan_files), finish_scan)
        else:
            finish_scan({})
