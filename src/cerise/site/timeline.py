"""Turns a site's commitments into setpoints, under its shifts. This module performs no I/O."""

import itertools
from datetime import UTC, datetime

import msgspec

from cerise.site.bookings import Bookings
from cerise.site.clock import SchedulingClock
from cerise.site.setpoints import Setpoint, Update, compute_mean_setpoint
from cerise.site.settings import SiteSettings
from cerise.site.state import Commitment, RemoteLoad, RemoteSpan, SiteState

# A sum of powers may exceed its limit by this factor through rounding.
_ROUNDING_FACTOR = 1 + 1e-6


def _create_setpoint(commitment: Commitment, loads: list[RemoteLoad]) -> Setpoint:
    return Setpoint(
        datetime.fromtimestamp(commitment.start, UTC),
        datetime.fromtimestamp(commitment.end, UTC),
        commitment.power_kw - sum(each.power_kw for each in loads),
        loads,
        commitment.job_power_kw,
    )


class Timeline:
    """The present and future follow the bookings. The past keeps the shifts that it was given."""

    def __init__(
        self, settings: SiteSettings, state: SiteState, bookings: Bookings, clock: SchedulingClock
    ) -> None:
        self.settings = settings
        self._state = state
        self._bookings = bookings
        self._clock = clock

    def create_update(self) -> Update:
        """Return the decided load, except any that exceeds a lowered power cap."""
        past_end = int(self._clock.get_earliest_seconds())
        return [
            (part, _create_setpoint(part, loads))
            for commitment in self._state.commitments
            if not self._exceeds_cap(commitment)
            for part, loads in self._split_commitment(commitment, past_end)
        ]

    def record_publication(self, update: Update) -> None:
        """Record that the equipment is being given `update`."""
        self._state.remote_spans = [
            RemoteSpan(part.start, part.end, setpoint.remote_loads)
            for part, setpoint in update
            if setpoint.remote_loads
        ]

    def create_setpoint(self, commitment: Commitment) -> Setpoint:
        """Return the mean of `commitment` as the shifts that the site holds now allow."""
        setpoints = [_create_setpoint(*each) for each in self._assign_loads(commitment)]
        return compute_mean_setpoint(setpoints) if setpoints[1:] else setpoints[0]

    def starts_remote_load(self, after: float, until: float) -> bool:
        """Return whether a setpoint with remote load starts in the future time (after, until]."""
        return any(
            loads and after < part.start <= until
            for each in self._state.commitments
            if each.start <= until and after < each.end
            for part, loads in self._assign_loads(each)
        )

    def compute_means(self, commitments: list[Commitment]) -> list[Setpoint]:
        """Return one setpoint for each interval of `commitments`."""
        step = self.settings.interval_seconds
        return [
            compute_mean_setpoint(list(map(self.create_setpoint, group)))
            for _, group in itertools.groupby(commitments, lambda each: each.start // step)
        ]

    def list_used_shift_ids(self, window_seconds: float) -> set[str]:
        """Return the shifts that the setpoints use within `window_seconds` from now."""
        now = self._clock.get_time_seconds()
        return {
            load.shift_id
            for each in self._state.commitments
            for part, loads in self._assign_loads(each)
            if part.start - window_seconds <= now < part.end
            for load in loads
        }

    def exceeds_cap_after(self, start: int) -> bool:
        """Return whether load after `start` was decided under a higher power cap."""
        return any(each.end > start and self._exceeds_cap(each) for each in self._state.commitments)

    def _exceeds_cap(self, commitment: Commitment) -> bool:
        return abs(commitment.power_kw) > self.settings.power_cap_kw * _ROUNDING_FACTOR

    def _assign_loads(self, commitment: Commitment) -> list[tuple[Commitment, list[RemoteLoad]]]:
        bookings, now = self._bookings, self._clock.get_time_seconds()
        parts = bookings.split_commitment(commitment)
        return [(each, bookings.list_remote_loads(each, now)) for each in parts]

    def _split_commitment(
        self, commitment: Commitment, past_end: int
    ) -> list[tuple[Commitment, list[RemoteLoad]]]:
        """Return the longest parts of `commitment` that have constant remote loads."""
        first, end = commitment.start, commitment.end
        # By the start of each part. A later entry replaces one of the same time.
        loads_by_start: dict[int, list[RemoteLoad]] = {first: []}
        for span in self._state.remote_spans:
            remote_kw = sum(each.power_kw for each in span.loads)
            if span.end > first and remote_kw <= commitment.power_kw * _ROUNDING_FACTOR:
                loads_by_start |= {max(span.start, first): span.loads, span.end: []}
        changes = [each for each in loads_by_start.items() if each[0] < min(past_end, end)]
        if past_end < end:
            parts = self._assign_loads(commitment)
            changes += [(max(past_end, x.start), loads) for x, loads in parts if past_end < x.end]
        changes = [next(group) for _, group in itertools.groupby(changes, lambda each: each[1])]
        ends = [start for start, _ in changes[1:]] + [end]
        return [
            (msgspec.structs.replace(commitment, start=start, end=part_end), loads)
            for (start, loads), part_end in zip(changes, ends, strict=True)
        ]
