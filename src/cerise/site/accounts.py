"""The energy that a site's jobs or battery have received. Times are Unix seconds.

A commitment is credited when it is decided, so that plans can build on it. As its time passes, that
credit is replaced by the energy of what the equipment had confirmed by then. Until it is
confirmed, a call may or may not have run: a job gets the lower power, and a bank an error range.
"""

import copy
import math
import statistics
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec
import structlog

from cerise.errors import InputError
from cerise.learning import sites
from cerise.site.bank_bounds import restrict_powers
from cerise.site.billing import record_home_energy
from cerise.site.clock import CLOCK_TOLERANCE_SECONDS
from cerise.site.power_range import extend_range
from cerise.site.settings import SiteSettings
from cerise.site.state import Commitment, PowerRange, Progress, SiteState, UnconfirmedStart

# A measurement may be this share of the capacity above full or below empty. More is a wrong unit.
_MEASUREMENT_TOLERANCE = 0.1
# Two solutions of the same program differ by less.
_POWER_TOLERANCE = 1e-7
_MAX_UNCONFIRMED_START_COUNT = 8
_logger = structlog.get_logger(__name__)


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
        self.replace_settings(settings)
        self._state = state
        # The setpoints of the previous process that it had not settled. A measurement clears them.
        self._inherited = copy.deepcopy(
            _slice_commitments(self._get_credited(), state.accounted_until)
        )
        # This process's entry of `state.unconfirmed_starts`, which `correct_start_time` corrects.
        self._own_start: UnconfirmedStart | None = None
        self._attempt_time = 0.0
        # The values of `state` without the running call.
        self._earlier_range, self._earlier_errors_kwh = state.unconfirmed, state.stored_errors_kwh

    def replace_settings(self, settings: SiteSettings) -> None:
        self._settings = settings
        site = settings.create_planner_site([], 0)
        self._bank = site if isinstance(site, sites.BatteryBank) else None

    def compute_pending_kwh(self, start: float) -> defaultdict[int, float]:
        """Return by job ID the credit for the commitments after `start`."""
        return self._sum_by_job(self._iterate_pending(start))

    def list_applied_progress(self, now: float) -> list[Progress]:
        """Return the open jobs, without the credit for commitments that are not applied."""
        state = self._state
        decided_kwh = self.compute_pending_kwh(state.accounted_until)
        applied_kwh = self._sum_by_job(_iterate_hours(self._get_credited(), state.accounted_until))
        ended_ids = set(state.ended_job_ids)
        records = []
        for progress in state.jobs:
            is_running = progress.job_id in ended_ids and now < progress.job.deadline.timestamp()
            if progress.is_active or is_running:
                unapplied_kwh = decided_kwh[progress.job_id] - applied_kwh[progress.job_id]
                delivered_kwh = max(round(progress.delivered_kwh - unapplied_kwh, 9), 0.0)
                records.append(msgspec.structs.replace(progress, delivered_kwh=delivered_kwh))
        return records

    def compute_stored_kwh(self, start: float) -> float:
        """Return a battery bank's energy at `start`."""
        return self._clip_energy(self._get_final_kwh() - self._compute_pending_charge(start))

    def compute_stored_errors(self, start: float) -> tuple[float, float]:
        """Return how far a bank may be below (negative) and above `compute_stored_kwh(start)`."""
        return self._add_stored_errors(self._state.commitments, start)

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
        self._state.stored_errors_kwh = self._earlier_errors_kwh = (0.0, 0.0)
        self._inherited, self._state.unconfirmed_starts = [], []

    def set_delivered_energy(self, progress: Progress, delivered_kwh: float, now: float) -> None:
        """Correct the energy that a job has received until `now`, which is settled."""
        progress.delivered_kwh = delivered_kwh + self.compute_pending_kwh(int(now))[progress.job_id]
        credited = [part for each in self._state.unconfirmed_starts for part in each.credited]
        for part in self._inherited + credited:
            part.power_kw_by_job_id.pop(progress.job_id, None)

    def record_unconfirmed_start(self, now: int) -> None:
        """Settle the downtime until `now`, and store what a later process would have to undo."""
        state, downtime_seconds = self._state, now - self._state.accounted_until
        credited = _slice_commitments(self._inherited, 0, min(now, state.decided_until))
        self.settle_energy(now)
        if credited and downtime_seconds > CLOCK_TOLERANCE_SECONDS:
            self._own_start = UnconfirmedStart(downtime_seconds, credited)
            starts = [*state.unconfirmed_starts, self._own_start]
            state.unconfirmed_starts = starts[-_MAX_UNCONFIRMED_START_COUNT:]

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
        state = self._state
        self._revoke_downtime_credit(state.accounted_until - now)
        state.applied, state.accounted_until = [], now
        state.unconfirmed = self._earlier_range = None

    def restrict_commitments(self, now: float) -> bool:
        """Lower a bank's powers until a call from `now` is safe. Return whether any has changed.

        A bank that may or may not follow failing calls stays idle, which limits its errors.
        """
        if (bank := self._bank) is None:
            return False
        self.settle_energy(now)
        state, start = self._state, self._state.accounted_until
        pending = _slice_commitments(state.commitments, start)
        if state.failing_since is not None and state.unconfirmed is not None:
            restricted = [msgspec.structs.replace(each, power_kw=0.0) for each in pending]
        else:
            stored_kwh, (low_kwh, high_kwh) = (
                self.compute_stored_kwh(start),
                state.stored_errors_kwh,
            )
            range_kwh = stored_kwh + low_kwh, stored_kwh + high_kwh
            restricted = restrict_powers(bank, pending, self._get_followed(), range_kwh, start)
        if restricted == pending:
            return False
        self._add_credit(state.commitments, -1)
        state.commitments = _truncate_commitments(state.commitments, start) + restricted
        self._add_credit(state.commitments, 1)
        return True

    def record_attempt(self, attempted: list[Commitment], now: float) -> bool:
        """Record that the equipment may follow `attempted` from `now`. Return if that is new."""
        state = self._state
        self.settle_energy(now)
        self._attempt_time = now
        self._earlier_range, self._earlier_errors_kwh = state.unconfirmed, state.stored_errors_kwh
        state.unconfirmed = extend_range(self._get_followed(), attempted, state.accounted_until)
        return state.unconfirmed != self._earlier_range

    def record_failure(self, *, is_unchanged: bool) -> None:
        """End the attempt. With `is_unchanged`, the equipment has certainly not followed it."""
        state = self._state
        if is_unchanged:
            state.unconfirmed = self._earlier_range
            if state.unconfirmed is None:
                state.stored_errors_kwh = self._earlier_errors_kwh
        self._earlier_range = state.unconfirmed

    def record_application(self, applied: list[Commitment], now: float) -> None:
        """Record that the equipment follows `applied` from `now`."""
        state = self._state
        self.settle_energy(now)
        has_grown = state.stored_errors_kwh != self._earlier_errors_kwh
        if any(state.stored_errors_kwh) and (has_grown or self._earlier_range is not None):
            _logger.warning("stored_energy_uncertain", errors_kwh=state.stored_errors_kwh)
        if self._bank is not None:
            # Settlement is by whole seconds, so it would credit `applied` before the call began.
            start = state.accounted_until
            previous_kwh, applied_kwh = (
                self._sum_charge(_iterate_hours(each, start, min(self._attempt_time, start + 1)))
                for each in (state.applied, applied)
            )
            state.stored_kwh = self._get_final_kwh() + (previous_kwh - applied_kwh)
        state.applied, state.unknown_until = applied, 0
        state.unconfirmed = self._earlier_range = None
        self._earlier_errors_kwh = state.stored_errors_kwh

    def settle_energy(self, now: float) -> None:
        """Replace the credit for the commitments until `now` by that of what was applied."""
        state = self._state
        end = int(min(now, state.decided_until))
        if end > state.accounted_until:
            state.stored_errors_kwh = self._add_stored_errors(state.applied, end)
            self._add_credit(state.commitments, -1, end)
            self._add_credit(self._get_credited(), 1, end)
            state.accounted_until = end

    def is_applied_as_decided(self, now: float) -> bool:
        """Return whether `settle_energy(now)` would find the decided powers in the applied ones."""
        state = self._state
        decided, applied = (
            list(_iterate_hours(timeline, state.accounted_until, int(now)))
            for timeline in (state.commitments, self._get_credited())
        )
        decided_kwh, applied_kwh = (
            {None: sum(hours * each.power_kw for each, hours in parts), **self._sum_by_job(parts)}
            for parts in (decided, applied)
        )
        return _have_equal_values(decided_kwh, applied_kwh)

    def _get_followed(self) -> PowerRange:
        state = self._state
        return state.unconfirmed or PowerRange(state.applied, state.applied)

    def _get_credited(self) -> list[Commitment]:
        state = self._state
        if state.unconfirmed is None or self._bank is not None:
            return state.applied
        return state.unconfirmed.lowest

    def _add_stored_errors(self, credited: list[Commitment], end: float) -> tuple[float, float]:
        """Return a bank's errors at `end`, if `credited` counts for the unsettled time."""
        state, (low_kwh, high_kwh) = self._state, self._state.stored_errors_kwh
        if state.unconfirmed is None:
            return low_kwh, high_kwh
        lowest_kwh, credited_kwh, highest_kwh = (
            self._sum_charge(_iterate_hours(each, state.accounted_until, end))
            for each in (state.unconfirmed.lowest, credited, state.unconfirmed.highest)
        )
        return (
            low_kwh + min(lowest_kwh - credited_kwh, 0),
            high_kwh + max(highest_kwh - credited_kwh, 0),
        )

    def _revoke_downtime_credit(self, step_seconds: int) -> None:
        """Undo the credit of the earlier start that a step back by `step_seconds` proves wrong.

        That start's actual time is unknown, so none of its downtime counts.
        """
        state = self._state
        for start in reversed(state.unconfirmed_starts):
            if (
                CLOCK_TOLERANCE_SECONDS
                < step_seconds
                <= (start.downtime_seconds + CLOCK_TOLERANCE_SECONDS)
            ):
                if start is not self._own_start:
                    parts = list(_iterate_hours(start.credited, 0))
                    self._credit_hours(parts, -1)
                    change_kwh, (low, high) = self._sum_charge(parts), state.stored_errors_kwh
                    state.stored_errors_kwh = low + min(change_kwh, 0), high + max(change_kwh, 0)
                    self._earlier_errors_kwh = state.stored_errors_kwh
                state.unconfirmed_starts.remove(start)
                return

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
        return self._sum_charge(self._iterate_pending(start))

    def _sum_charge(self, parts: Iterable[tuple[Commitment, float]]) -> float:
        if (bank := self._bank) is None:
            return 0.0
        return sum(bank.compute_stored_change(each.power_kw, hours) for each, hours in parts)

    def _get_final_kwh(self) -> float:
        stored_kwh = self._state.stored_kwh
        return self._settings.capacity_kwh / 2 if stored_kwh is None else stored_kwh

    def _clip_energy(self, stored_kwh: float) -> float:
        return min(max(stored_kwh, 0.0), self._settings.capacity_kwh)
