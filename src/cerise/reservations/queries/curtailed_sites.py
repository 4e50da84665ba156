"""The sites whose shifts on a line direction were selected for revocation and still hold it."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np

from cerise.protocol.codes import Flag, Status
from cerise.protocol.records import Records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.records import join_rows
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import run_file_job
from cerise.reservations.store.view import StoreView, select_rows

_ENDED_MASK = 1 << Status.CANCELLED | 1 << Status.REVOKED


def _find_site_keys(rows: Records) -> set[int]:
    is_holding = rows["flags"] & (Flag.CURTAILING | Flag.ATTESTED).value == Flag.CURTAILING.value
    return set(np.unique(rows["site_key"][is_holding]).tolist())


class CurtailedSites:
    """Runs one scan of sealed open shifts at a time. The calls that arrive in it share the next."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._scanned_site_keys: dict[int, set[int]] = {}
        self._callbacks: list[Callable[[bool], None]] = []
        self._is_scanning = False

    def call_after_scan(self, callback: Callable[[bool], None], include_sites: bool) -> None:
        """Call back with True once `list_site_keys` is current, or with False if a read fails.

        Without `include_sites`, scan only if the sites determine whether a change is pending.
        """
        lines = self._machine.lines
        if include_sites or any(map(lines.list_recycled_curtailment_ids, lines.initial_limits_kw)):
            self._callbacks.append(callback)
            self._start_scan()
        else:
            callback(True)

    def list_site_keys(self, direction: int) -> list[int]:
        store = self._machine.store
        if not self._has_curtailment(direction):
            return []
        if store.has_sealed_open_rows:
            return sorted(self._scanned_site_keys.get(direction, ()))
        view = store.create_open_view(Selection(direction=direction))
        return sorted(_find_site_keys(view.live_rows))

    def _has_curtailment(self, direction: int) -> bool:
        lines = self._machine.lines
        curtailing_kw = lines.ledger.cells["curtailing_kw"][lines.ledger.owned_indexes[direction]]
        return bool(curtailing_kw.any() or lines.list_recycled_curtailment_ids(direction))

    def _create_view(self, direction: int) -> StoreView:
        """Add the live rows that supersede a curtailed one, but not all accepted shifts."""
        store = self._machine.store
        view = store.create_open_view(Selection(direction=direction))
        ended = Selection(direction=direction, status_mask=_ENDED_MASK, include_open=False)
        live_rows = join_rows([view.live_rows, select_rows(store.live_rows, ended)])
        return replace(view, live_rows=live_rows)

    def _start_scan(self) -> None:
        if self._is_scanning or not self._callbacks:
            return
        callbacks, self._callbacks = self._callbacks, []
        views = {
            direction: self._create_view(direction)
            for direction in self._machine.lines.initial_limits_kw
            if self._machine.store.has_sealed_open_rows and self._has_curtailment(direction)
        }

        def scan_files() -> dict[int, set[int]]:
            return {
                direction: set[int]().union(*map(_find_site_keys, view.iterate_pages()))
                for direction, view in views.items()
            }

        def finish_scan(result: dict[int, set[int]] | None) -> None:
            self._is_scanning, self._scanned_site_keys = False, result or {}
            for callback in callbacks:
                callback(result is not None)
            self._start_scan()

        if views:
            self._is_scanning = True
            self._host.run_job("open_shifts", lambda: run_file_job(scan_files), finish_scan)
        else:
            finish_scan({})
