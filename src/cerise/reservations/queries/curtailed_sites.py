"""The sites whose shifts on a line direction were selected for revocation and still hold it."""

import numpy as np

from cerise.protocol.codes import Flag
from cerise.protocol.records import Records
from cerise.reservations.host import ReplicaHost
from cerise.reservations.kernels.scanning import Selection
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import run_file_job

# Scans of sealed open shifts take at most this share of a thread's time for each direction.
_SCAN_TIME_SHARE = 0.1


def _find_site_keys(rows: Records) -> set[int]:
    is_holding = rows["flags"] & (Flag.CURTAILING | Flag.ATTESTED).value == Flag.CURTAILING.value
    return set(np.unique(rows["site_key"][is_holding]).tolist())


class CurtailedSites:
    """Exact while all open shifts are in the live table. Otherwise partly from the last scan."""

    def __init__(self, machine: StateMachine, host: ReplicaHost) -> None:
        self._machine = machine
        self._host = host
        self._scanned_site_keys: dict[int, set[int]] = {}
        self._next_scan_seconds: dict[int, float] = {}

    def list_site_keys(self, direction: int) -> list[int]:
        store, start_seconds = self._machine.store, self._host.get_monotonic_seconds()
        view = store.create_open_view(Selection(direction=direction))
        site_keys = _find_site_keys(view.live_rows)

        def scan_files() -> set[int]:
            return set[int]().union(*map(_find_site_keys, view.iterate_pages()))

        def finish_scan(result: set[int] | None) -> None:
            duration_seconds = self._host.get_monotonic_seconds() - start_seconds
            self._next_scan_seconds[direction] = start_seconds + duration_seconds / _SCAN_TIME_SHARE
            if result is not None:
                self._scanned_site_keys[direction] = result

        if not store.has_sealed_open_rows:
            self._scanned_site_keys[direction] = site_keys
        elif start_seconds >= self._next_scan_seconds.get(direction, 0):
            self._next_scan_seconds[direction] = float("inf")
            self._host.run_job("open_shifts", lambda: run_file_job(scan_files), finish_scan)
        return sorted(site_keys.union(self._scanned_site_keys.get(direction, ())))
