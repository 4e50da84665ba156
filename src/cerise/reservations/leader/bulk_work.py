"""Directives that come from scans of the store: curtailment, and resends after a recovery.

They are released a few hundred at a time, so that prepares never queue behind them.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_MS, Flag, Kind, Status
from cerise.protocol.records import (
    Records,
    copy_prefixes,
    view_bytes,
)
from cerise.reservations.batch import Directive
from cerise.reservations.host import Host
from cerise.reservations.kernels.planning import select_victims
from cerise.reservations.kernels.scanning import MAX_INTEGER, REFUSED_MASK, Selection
from cerise.reservations.kernels.source_times import move_times_to_stamps
from cerise.reservations.records import (
    KEY_DTYPE,
    TOTAL_MESSAGE_DTYPE,
    join_rows,
)
from cerise.reservations.state_machine import StateMachine
from cerise.reservations.store.sealed_file import MIN_KEY, Key, run_file_job
from cerise.reservations.store.totals import convert_totals, resolve_imports
from cerise.reservations.store.view import StoreView

_KEYS_PER_DIRECTIVE = 512
_MAX_CANDIDATE_COUNT = 200_000
_RESCAN_SECONDS = 0.1
# A curtailment first reads the IDs of this last span of time, and doubles it for each older one.
_FIRST_SCAN_SPAN_MS = 2000


def create_directives(
    kind: Kind, region: int, rows: Records, epochs: tuple[int, int] | None = None
) -> list[Directive]:
    keys = copy_prefixes(rows, KEY_DTYPE)
    return [
        Directive(int(kind), region, view_bytes(keys[start : start + _KEYS_PER_DIRECTIVE]), epochs)
        for start in range(0, len(keys), _KEYS_PER_DIRECTIVE)
    ]


def _find_newest_candidates(view: StoreView) -> Records:
    """Return the holding shifts of `view` that are not being revoked: undecided, then newest."""
    candidates = join_rows([])
    for rows in view.iterate_pages():
        move_times_to_stamps(rows)
        is_holding = np.isin(rows["status"], (Status.PENDING, Status.ACCEPTED))
        candidates = join_rows(
            [candidates, rows[is_holding & (rows["flags"] & Flag.CURTAILING.value == 0)]]
        )
        # Subtracting wraps the 0 of an undecided shift around to the highest value.
        order = np.argsort(candidates["decided_stamp"] - np.uint64(1))[::-1]
        candidates = candidates.take(order[:_MAX_CANDIDATE_COUNT])
    return candidates


def _plan_curtailment(
    view: StoreView, log_time_ms: int, window_ms: int, excess_kw: NDArray[np.int64]
) -> list[Directive]:
    """Select shifts until no excess is left, reading ever older IDs only as far as necessary."""
    oldest_ms = log_time_ms - (HORIZON_INTERVAL_COUNT + 2) * INTERVAL_MS - 2 * window_ms
    end_ms, span_ms = MAX_INTEGER, _FIRST_SCAN_SPAN_MS
    directives = []
    while end_ms > max(oldest_ms, 0) and np.any(excess_kw > 0):
        start_ms = max(min(end_ms, log_time_ms) - span_ms, 0)
        selection = view.selection._replace(min_id_time_ms=start_ms, max_id_time_ms=end_ms)
        candidates = _find_newest_candidates(replace(view, selection=selection))
        victims = candidates[select_victims(candidates, log_time_ms // INTERVAL_MS, excess_kw)]
        for source in np.unique(victims["source"]).tolist():
            directives += create_directives(
                Kind.CURTAIL, source, victims[victims["source"] == source]
            )
        if len(candidates) == _MAX_CANDIDATE_COUNT:
            break
        end_ms, span_ms = start_ms, 2 * span_ms
    return directives


class BulkWork:
    """Runs one scan at a time, and only when the previous one's directives are used up."""

    def __init__(self, machine: StateMachine, host: Host) -> None:
        self._machine = machine
        self._host = host
        self._directives: deque[Directive] = deque()
        self._is_scanning = False
        self._next_scan_seconds = 0.0
        # By peer, the stream's epochs and where its resend continues: at the key of a shift, then
        # at the interval of a total, or nowhere once it is complete.
        self._resend_positions: dict[int, tuple[tuple[int, int], Key | int | None]] = {}

    def take_directive(self, now: float) -> Directive | None:
        """Return this tick's directive, if there is one."""
        if self._directives:
            # The next curtailment scan must see the effect of this directive.
            self._next_scan_seconds = now + _RESCAN_SECONDS
            return self._directives.popleft()
        if not self._is_scanning and not self._start_resend() and now >= self._next_scan_seconds:
            self._next_scan_seconds = now + _RESCAN_SECONDS
            self._start_curtailment()
        return None

    def _start_scan(self, scan: Callable[[], list[Directive]]) -> None:
        def finish_scan(directives: list[Directive] | None) -> None:
            self._directives += directives or ()
            self._is_scanning = False

        self._is_scanning = True
        self._host.run_job("leader", lambda: run_file_job(scan), finish_scan)

    def _start_curtailment(self) -> None:
        machine = self._machine
        if machine.get_register("rebuilding_mask") != 0:
            return
        plans = []
        for direction in machine.lines.initial_limits_kw:
            excess_kw = machine.lines.compute_excess_kw(direction)
            intervals = machine.lines.current_interval + np.flatnonzero(excess_kw > 0)
            if len(intervals) > 0:
                selection = machine.select_retained()._replace(
                    direction=direction,
                    start_interval=int(intervals[0]),
                    end_interval=int(intervals[-1]) + 1,
                    status_mask=~REFUSED_MASK,
                )
                plans.append((machine.store.create_view(selection), excess_kw))
        log_time_ms = machine.get_register("log_time_ms")
        window_ms = 1000 * machine.configuration.admission_window_seconds
        if plans:
            self._start_scan(
                lambda: [
                    directive
                    for view, excess_kw in plans
                    for directive in _plan_curtailment(view, log_time_ms, window_ms, excess_kw)
                ]
            )

    def _start_resend(self) -> bool:
        """Scan the next page for a peer that awaits this region's records, if one does."""
        machine = self._machine
        resending_mask = machine.get_register("resending_mask")
        for peer in range(resending_mask.bit_length()):
            epochs = machine.streams.get_epochs(peer)
            known_epochs, key = self._resend_positions.get(peer, (epochs, MIN_KEY))
            if known_epochs != epochs:
                key = MIN_KEY
            if resending_mask >> peer & 1 and key is not None:
                if isinstance(key, int):
                    self._resend_totals(peer, epochs, key)
                else:
                    self._resend_page(peer, epochs, key)
                return True
        return False

    def _resend_page(self, peer: int, epochs: tuple[int, int], start_key: Key) -> None:
        machine = self._machine
        view = machine.store.create_view(
            machine.select_retained()._replace(status_mask=~REFUSED_MASK)
        )
        region = machine.region
        directions = [
            index for index, item in enumerate(machine.configuration.directions) if item[1] == peer
        ]

        def scan() -> list[Directive]:
            rows, next_key = view.read_page(start_key)
            self._resend_positions[peer] = (epochs, next_key or 0)
            own_rows = rows[
                (rows["source"] == region) & np.isin(rows["route"], directions).any(axis=1)
            ]
            directives = create_directives(Kind.RESEND_AS_SOURCE, peer, own_rows, epochs)
            directives += create_directives(
                Kind.RESEND_AS_PARTICIPANT, peer, rows[rows["source"] == peer], epochs
            )
            return directives

        self._start_scan(scan)

    def _resend_totals(self, peer: int, epochs: tuple[int, int], start_interval: int) -> None:
        machine = self._machine
        # Only a region that has had a forced recovery can lack totals.
        end_interval = machine.get_register("current_interval") if epochs[0] > 0 else 0
        view = machine.store.create_totals_view(
            Selection(start_interval=start_interval, end_interval=end_interval)
        )
        floor_interval = machine.get_register("retention_floor_interval")
        directions = [
            index for index, item in enumerate(machine.configuration.directions) if peer in item[:2]
        ]

        def scan() -> list[Directive]:
            totals, next_interval = next(view.iterate_ranges())
            self._resend_positions[peer] = (epochs, next_interval)
            shared = totals.compress(np.isin(totals["route"], directions).any(axis=1))
            messages = convert_totals(resolve_imports(shared), TOTAL_MESSAGE_DTYPE)
            messages["kind"] = Kind.TOTAL
            messages["has_rows"] = messages["interval"] + 1 >= floor_interval
            parts = np.split(messages, range(0, len(messages), _KEYS_PER_DIRECTIVE))[1:]
            directives = [
                Directive(int(Kind.RESEND_TOTALS), peer, view_bytes(part), epochs) for part in parts
            ]
            if next_interval is None:
                directives += create_directives(
                    Kind.FINISH_RESEND, peer, np.zeros(1, KEY_DTYPE), epochs
                )
            return directives

        self._start_scan(scan)
