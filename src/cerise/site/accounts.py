"""The energy that a site's jobs or battery have received. Times are Unix seconds.

A commitment is credited when it is decided, so that plans can build on it. As its time passes, that
credit is replaced by the energy of what the equipment had confirmed by then.
"""

import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec

from cerise.errors import InputError
from cerise.learning import sites
from cerise.site.billing import record_home_energy
from cerise.site.settings import SiteSettings
from cerise.site.state import Commitment, Progress, SiteState

# A measurement may be this share of the capacity above full or below empty. More is a wrong unit.
_MEASUREMENT_TOLERANCE = 0.1
# Two solutions of the same program differ by less.
_POWER_TOLERANCE = 1e-7


def _iterate_hours(
    commitments: Iterable[Commitment], start: float, end: float = math.inf
) -> Iterator[tuple[Commitment, float]]:
    """Yield the commitments that overlap [start, end), with the hours of the overlap."""
    for commitment in commitments:
        if (seconds := min(commitment.end, end) - max(commitment.start, start)) > 0:
            yield commitment, seconds / 3600


def _have_equal_values(first: dict[int | None, float], second: dict[int | None, float]) -> bool:
    """Compare powers or energies by job ID. The key None has the site's total."""
    return first.keys() == second.keys() and all(
        math.isclose(value, second[key], rel_tol=_POWER_TOLERANCE) for key, value in first.items()
    )


def _have_equal_power(first: Commitment, second: Commitment) -> bool:
    first_kw, second_kw = (
        {None: each.power_kw, **each.power_kw_by_job_id} for each in (first, second)
    )
    return _have_equal_values(first_kw, second_kw)


def _slice_commitments(
    commitments: list[Commitment], start: int, end: int = sys.maxsize
) -> list[Commitment]:
    return [
        msgspec.structs.replace(each, start=max(each.start, start), end=min(each.end, end))
        for each, _ in _iterate_hours(commitments, start, end)
    ]


def _truncate_commitments(commitments: list[Commitment], end: int) -> list[Commitment]:
    return [
        msgspec.structs.replace(each, end=min(each.end, end))
        for each in commitments
        if each.start < end
    ]


class Accounts:
    """Changes the commitments in `state`, and the energies that follow from them."""

    def __init__(self, settings: SiteSettings, state: SiteState) -> None:
        self._settings = settings
        self._state = state
        site = settings.create_planner_site([], 0)
        self._bank = site if isinstance(site, sites.BatteryBank) else None
        # The setpoints of the previous process that it had not settled. A measurement clears them.
        self._inherited = _slice_commitments(state.applied, state.accounted_until)

    def compute_pending_kwh(self, start: float) -> defaultdict[int, float]:
        """Return by job ID the credit for the commitments after `start`."""
        return self._sum_by_job(self._iterate_pending(start))

    def list_applied_progress(self) -> list[Progress]:
        """Return the active jobs, without the credit for commitments that are not applied."""
        state = self._state
        decided_kwh = self.compute_pending_kwh(state.accounted_until)
        applied_kwh = self._sum_by_job(_iterate_hours(state.applied, state.accounted_until))
        records = []
        for progress in state.jobs:
            if progress.is_active:
                unapplied_kwh = decided_kwh[progress.job_id] - applied_kwh[progress.job_id]
                delivered_kwh = max(round(progress.delivered_kwh - unapplied_kwh, 9), 0.0)
                records.append(msgspec.structs.replace(progress, delivered_kwh=delivered_kwh))
        return records

    def compute_stored_kwh(self, start: float) -> float:
        """Return a battery bank's energy at `start`."""
        return self._clip_energy(self._get_final_kwh() - self._compute_pending_charge(start))

    def set_stored_energy(self, stored_kwh: float, start: float) -> None:
        """Correct a battery bank's energy at `start`."""
        if self._bank is None:
            raise InputError(f"a {self._settings.kind} stores no energy")
        capacity_kwh = self._bank.capacity_kwh
        if not abs(stored_kwh - self._clip_energy(stored_kwh)) <= (
            _MEASUREMENT_TOLERANCE * capacity_kwh
        ):
            raise InputError(
                f"stored_kwh={stored_kwh:g} is far outside 0 to capacity_kwh={capacity_kwh:g}; "
                "check its unit"
            )
        self._state.stored_kwh = self._clip_energy(stored_kwh) + self._compute_pending_charge(start)
        self._inherited = []

    def set_delivered_energy(self, progress: Progress, delivered_kwh: float, now: float) -> None:
        """Correct the energy that a job has received until `now`, which is settled."""
        progress.delivered_kwh = delivered_kwh + self.compute_pending_kwh(int(now))[progress.job_id]
        self._inherited = []

    def correct_start_time(self, assumed_time: int, actual_time: int) -> None:
        """Credit the previous process's setpoints until `actual_time`, not `assumed_time`."""
        hours = _iterate_hours(self._inherited, *sorted((assumed_time, actual_time)))
        self._credit_hours(hours, 1 if actual_time > assumed_time else -1)

    def slice_commitments(self, start: int, end: int) -> list[Commitment]:
        """Return the parts of the commitments in [start, end)."""
        return _slice_commitments(self._state.commitments, start, end)

    def replace_commitments(self, commitments: list[Commitment], lag_seconds: float = 0) -> None:
        """Make `commitments` the load from the start of the first one.

        Within the last two intervals, equipment that is `lag_seconds` behind keeps its setpoints.
        """
        state, step = self._state, self._settings.interval_seconds
        start, end = commitments[0].start, commitments[-1].end
        if self._bank is not None:
            self._discard_excess_energy(start)
        # The commitments that leave the setpoints can no longer be applied.
        oldest_start = end - 2 * step if start >= state.decided_until else start
        self.settle_energy(oldest_start)
        merged = _truncate_commitments(state.commitments, start)
        for each in commitments:
            is_continuation = merged and merged[-1].end == each.start and each.start % step
            if is_continuation and _have_equal_power(merged[-1], each):
                merged[-1] = msgspec.structs.replace(merged[-1], end=each.end)
            else:
                merged.append(each)
        self._add_credit(state.commitments, -1)
        retained_start = min(oldest_start, max(start - lag_seconds, end - 2 * step))
        state.commitments = [each for each in merged if each.end > retained_start]
        self._add_credit(state.commitments, 1)

    def withdraw_commitments(self, start: int) -> None:
        """Remove the commitments after `start`, and their credit unless it is settled."""
        state = self._state
        state.extend_unknown_until()
        self._add_credit(state.commitments, -1)
        state.commitments = _truncate_commitments(state.commitments, start)
        self._add_credit(state.commitments, 1)

    def restart_timeline(self, previous_time: int, now: int) -> None:
        """Continue at `now` after a clock step at `previous_time`, which ends all setpoints."""
        self.settle_energy(previous_time)
        self.withdraw_commitments(min(previous_time, now))
        self._state.applied, self._state.accounted_until = [], now

    def record_application(self, applied: list[Commitment], now: float) -> None:
        """Record that the equipment follows `applied` from `now`."""
        self.settle_energy(now)
        self._state.applied, self._state.unknown_until = applied, 0

    def settle_energy(self, now: float) -> None:
        """Replace the credit for the commitments until `now` by that of what was applied."""
        state = self._state
        end = int(min(now, state.decided_until))
        if end > state.accounted_until:
            self._add_credit(state.commitments, -1, end)
            self._add_credit(state.applied, 1, end)
            state.accounted_until = end

    def is_applied_as_decided(self, now: float) -> bool:
        """Return whether `settle_energy(now)` would find the decided powers in the applied ones."""
        state = self._state
        decided, applied = (
            list(_iterate_hours(timeline, state.accounted_until, int(now)))
            for timeline in (state.commitments, state.applied)
        )
        decided_kwh, applied_kwh = (
            {None: sum(hours * each.power_kw for each, hours in parts), **self._sum_by_job(parts)}
            for parts in (decided, applied)
        )
        return _have_equal_values(decided_kwh, applied_kwh)

    def _discard_excess_energy(self, start: int) -> None:
        """Remove what a bank has above full, or below empty, both at present and at `start`.

        A revision may still replace the commitments until `start`, and undo an excess that is new.
        """
        final_kwh = self._get_final_kwh()
        times = (self._state.accounted_until, start)
        energies_kwh = [final_kwh - self._compute_pending_charge(each) for each in times]
        excesses_kwh = [each - self._clip_energy(each) for each in energies_kwh]
        self._state.stored_kwh = final_kwh - statistics.median([0.0, *excesses_kwh])

    def _add_credit(self, commitments: list[Commitment], sign: int, end: float = math.inf) -> None:
        self._credit_hours(_iterate_hours(commitments, self._state.accounted_until, end), sign)

    def _credit_hours(self, parts: Iterable[tuple[Commitment, float]], sign: int) -> None:
        state = self._state
        records = {progress.job_id: progress for progress in state.jobs}
        for commitment, hours in parts:
            for job_id, power_kw in commitment.power_kw_by_job_id.items():
                if progress := records.get(job_id):
                    change_kwh = sign * hours * power_kw * self._settings.job_efficiency
                    progress.delivered_kwh = max(progress.delivered_kwh + change_kwh, 0.0)
            if self._bank is not None:
                change_kwh = sign * self._bank.compute_stored_change(commitment.power_kw, hours)
                state.stored_kwh = self._get_final_kwh() + change_kwh
            if self._settings.demand_price:
                home_kw = commitment.power_kw - commitment.remote_kw
                record_home_energy(state, commitment.start, sign * hours * home_kw)

    def _sum_by_job(self, parts: Iterable[tuple[Commitment, float]]) -> defaultdict[int, float]:
        energies_kwh: defaultdict[int, float] = defaultdict(float)
        for commitment, hours in parts:
            for job_id, power_kw in commitment.power_kw_by_job_id.items():
                energies_kwh[job_id] += hours * power_kw * self._settings.job_efficiency
        return energies_kwh

    def _iterate_pending(self, start: float) -> Iterator[tuple[Commitment, float]]:
        """Include settled time after `start`, or a plan from `start` would use it twice."""
        return _iterate_hours(self._state.commitments, start)

    def _compute_pending_charge(self, start: float) -> float:
        if (bank := self._bank) is None:
            return 0.0
        parts = self._iterate_pending(start)
        return sum(bank.compute_stored_change(each.power_kw, hours) for each, hours in parts)

    def _get_final_kwh(self) -> float:
        stored_kwh = self._state.stored_kwh
        return self._settings.capacity_kwh / 2 if stored_kwh is None else stored_kwh

    def _clip_energy(self, stored_kwh: float) -> float:
        return min(max(stored_kwh, 0.0), self._settings.capacity_kwh)
