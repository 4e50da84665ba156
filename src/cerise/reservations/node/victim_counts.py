"""Counts and lists the victims of a limit, in queries that each run one step of the scan."""

import weakref
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.protocol import control
from cerise.protocol.records import Records, join_records
from cerise.reservations.leader.curtailment import VictimScan, select_overlapping_shifts
from cerise.reservations.node.stopped_loads import LISTED_SHIFT_COUNT, describe_shifts
from cerise.reservations.queries.scheduler import Caller, Job, QueryScheduler, Reply, Result
from cerise.reservations.records import VICTIM_DTYPE
from cerise.reservations.state.state_machine import StateMachine
from cerise.reservations.store.sealed_file import Key

# A count stops at this many victims. It exceeds the rows of a span, so the newest are among them.
MAX_SHIFT_COUNT = 2_000_000
# A committed change is answered after this many steps, even if they have found no victim.
_MAX_STEP_COUNT = 64
# After this long a count ends with its next victims, and proves some if it is still selecting them.
# After twice as long it ends anyway, before the gateway's timeout.
_COUNT_SECONDS = 1.5
# A slow machine must not cut a small count short.
_MIN_STEP_COUNT = 8


class VictimCount:
    """Completes `result` with what its change has yet to revoke, as of now."""

    def __init__(
        self,
        machine: StateMachine,
        change: control.LineChange,
        excess_kw: NDArray[np.int64],
        result: control.ChangeResult,
        get_seconds: Callable[[], float],
        revoked_pages: Iterator[tuple[Records, Key | None]] | None = None,
    ) -> None:
        """`revoked_pages` has the shifts that are already being revoked, which count too."""
        self._change, self._result, self._revoked_pages = change, result, revoked_pages
        self._intervals = [each.interval for each in result.excess]
        self._scan: VictimScan | None = None
        if result.excess and (excess_kw > 0).any():
            self._scan = VictimScan(machine, change.direction, excess_kw, is_by_start=False)
            weakref.finalize(self, self._scan.close)
        # Otherwise some of the scan's victims belong to another change.
        exceeded = machine.lines.current_interval + np.flatnonzero(excess_kw > 0)
        self._owns_all_victims = bool(np.isin(exceeded, self._intervals).all())
        self._get_seconds, self._start_seconds = get_seconds, get_seconds()
        self._newest = np.empty(0, VICTIM_DTYPE)
        self._revoked_count = self._victim_count = self._min_victim_count = self._step_count = 0
        self._is_finished = False

    def run_queries(self, queries: QueryScheduler, reply: Reply) -> None:
        def finish_step(result: Result) -> None:
            if self._is_finished or not isinstance(result, control.ChangeResult):
                reply(result)
            else:
                self.run_queries(queries, reply)

        queries.add_query(Caller((None, self._change.direction)), self._create_job, finish_step)

    def _create_job(self) -> Job:
        scan = self._scan
        if scan and scan.read_error and scan.has_current_files:
            raise scan.read_error
        seconds = (self._get_seconds() - self._start_seconds) * (self._step_count > _MIN_STEP_COUNT)
        find_victims = scan.create_step(needs_victims=seconds > _COUNT_SECONDS) if scan else None
        return lambda: self._run_step(find_victims, seconds)

    def _run_step(
        self, find_victims: Callable[[], Records] | None, seconds: float
    ) -> control.ChangeResult:
        self._step_count += 1
        if self._revoked_pages is not None:
            rows, next_key = next(self._revoked_pages)
            self._revoked_count += len(select_overlapping_shifts(rows, self._intervals))
            if next_key is None:
                self._revoked_pages = None
        is_exact = True
        if (scan := self._scan) and find_victims:
            is_exact = self._add_victims(scan, find_victims())
        is_complete = is_exact and self._revoked_pages is None
        shift_count = self._revoked_count + max(self._victim_count, self._min_victim_count)
        self._is_finished = (
            (self._scan is None and self._revoked_pages is None)
            or (self._step_count >= _MAX_STEP_COUNT and not self._change.preview)
            or seconds > _COUNT_SECONDS * (1 if self._victim_count > 0 else 2)
            or self._revoked_count + self._victim_count >= MAX_SHIFT_COUNT
        )
        return replace(
            self._result,
            # An excess has at least one victim.
            shift_count=max(shift_count, int(not is_complete)),
            victims=describe_shifts(self._newest) if self._is_finished else (),
            has_more_shifts=not is_complete,
        )

    def _add_victims(self, scan: VictimScan, victims: Records) -> bool:
        """Return whether the number of all victims is known."""
        victims = select_overlapping_shifts(victims, self._intervals)
        self._victim_count += len(victims)
        self._min_victim_count = scan.min_victim_count * self._owns_all_victims
        is_exact = scan.is_finished or (scan.is_count_exact and self._owns_all_victims)
        # The next span may have a few that were decided later.
        listed_count = 2 * LISTED_SHIFT_COUNT * self._change.preview
        if scan.is_finished or (is_exact and self._victim_count >= listed_count):
            self._scan = None
        if self._change.preview:
            newest = join_records([self._newest, victims[:LISTED_SHIFT_COUNT]], VICTIM_DTYPE)
            order = np.argsort(~newest["rank"], kind="stable")
            self._newest = newest.take(order[:LISTED_SHIFT_COUNT])
        return is_exact
