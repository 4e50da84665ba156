"""The shifts that a site holds, and the load that they carry. This module performs no I/O."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable

import msgspec

from cerise.client import Shift, create_shift_id
from cerise.learning import sites
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import add_daemon_mark, has_daemon_mark
from cerise.protocol.sink_names import parse_placeholder
from cerise.site.placement import ROUNDING_KW, place_jobs
from cerise.site.settings import SiteSettings
from cerise.site.state import Booking, Commitment, RemoteLoad, SiteState

# A shift with this share of its energy in use is not split, which could lose capacity.
_MIN_USED_SHARE = 0.98


def create_marked_id() -> str:
    """Return a new shift ID with the mark of a site controller."""
    return add_daemon_mark(create_shift_id())


def record_acceptance(shift_id: str, booking: Booking) -> None:
    """Let `booking` carry load, unless its ID is unmarked: any client may acknowledge that."""
    booking.status = "accepted" if has_daemon_mark(shift_id) else "unconfirmed"


def _create_booking(shift: Shift, sink_by_region: dict[str, str]) -> Booking:
    start, end = (int(time.timestamp()) if time else 0 for time in (shift.start, shift.end))
    region = shift.destination or ""
    sink = sink_by_region.get(region) if parse_placeholder(shift.sink) else shift.sink
    return Booking(region, start, end, shift.power_kw or 0, sink=sink)


def _select_kept_load(powers_kw: dict[int, int], retained_end: int) -> tuple[int, int]:
    """Return the end and power of the shift to keep, from its load by the start of each step.

    A shift has one power. If the load varies, it keeps the load before `retained_end` for as long
    as that power is used, and the rest is requested again.
    """
    step = INTERVAL_SECONDS
    start, end, peak_kw = min(powers_kw), max(powers_kw) + step, max(powers_kw.values())
    if sum(powers_kw.values()) >= _MIN_USED_SHARE * peak_kw * (end - start) / step:
        return end, peak_kw
    kept = [each for each in powers_kw if each < retained_end] or [start]
    kept_end, kept_kw = max(kept) + step, max(powers_kw[each] for each in kept)
    while powers_kw.get(kept_end, 0) >= kept_kw:
        kept_end += step
    return kept_end, kept_kw


class Bookings:
    """Changes the bookings in `state`. Planner shifts count from the interval around `start`."""

    def __init__(self, settings: SiteSettings, state: SiteState, region: str) -> None:
        self.by_id = state.bookings
        self.region = region
        # No revocation can arrive while this is set, so no shift carries load.
        self.is_token_refused = False
        # The site's clock and the log time differ, so load would run outside its shift's window.
        self.has_clock_skew = False
        # The equipment keeps failing, so the site holds only shifts whose load may be running.
        self.is_suspended = False
        # Other programs may have booked since the last listing, so the site requests nothing.
        self.has_listing_failed = False
        # The shifts of other programs with the site's token. None until the first listing.
        self._unmarked: list[Booking] | None = None
        # Whether a split has left out planned load. The caller resets it.
        self.is_request_due = False
        # By shift ID, the part to which decided setpoints keep until the shift is replaced by it.
        self._split_parts: dict[str, Booking] = {}
        self.settings = settings
        self._state = state

    @property
    def sink_by_region(self) -> dict[str, str]:
        return self.settings.sinks

    @property
    def is_reconciled(self) -> bool:
        """Whether the servers answered the last listing, and accept the site's token and time."""
        has_fault = self.is_token_refused or self.has_listing_failed or self.has_clock_skew
        return self._unmarked is not None and not has_fault

    @property
    def has_accepted_shifts(self) -> bool:
        return any(each.status == "accepted" for each in self.by_id.values())

    def controls_shift(self, shift: Shift) -> bool:
        """Return whether this site, and not another program, runs and cancels `shift`."""
        return shift.source == self.region and (
            shift.id in self.by_id
            or has_daemon_mark(shift.id)
            or self.settings.adopt_unmarked_shifts
        )

    def adopt_listing(self, shifts: Iterable[Shift]) -> list[Shift]:
        """Take the state of `shifts` from the servers. Return the accepted ones that are new."""
        self._unmarked, self.is_token_refused, adopted = [], False, []
        self.has_listing_failed = False
        for shift in shifts:
            listed, stored = _create_booking(shift, self.sink_by_region), self.by_id.get(shift.id)
            if stored is not None and parse_placeholder(shift.sink):
                listed.sink = stored.sink or listed.sink
            if not self.controls_shift(shift):
                if shift.status not in ("cancelling", "cancelled"):
                    self._unmarked.append(listed)
            elif shift.status == "accepted":
                if stored is None or stored.status in ("accepted", "unconfirmed"):
                    record_acceptance(shift.id, listed)
                    self.by_id[shift.id] = listed
                    adopted += [shift] if stored is None else []
            elif shift.status == "unknown":
                self.by_id.setdefault(shift.id, listed)
        return adopted

    def remove_ended(self, before: int) -> None:
        """Forget the shifts that ended at or before `before`."""
        for shift_id in [key for key, booking in self.by_id.items() if booking.end <= before]:
            del self.by_id[shift_id]
        self._split_parts = {key: x for key, x in self._split_parts.items() if key in self.by_id}

    def list_accepted(self, start: int) -> list[sites.Shift]:
        """Return the shifts that may carry load."""
        shifts = (self.convert_booking(each, start) for each in self._select_usable().values())
        return [shift for shift in shifts if shift.interval_count > 0]

    def list_unusable(self, start: int) -> list[sites.Shift]:
        """Return the other shifts that may hold capacity, each extended to whole intervals."""
        step, shifts = self.settings.interval_seconds, []
        pending = [
            each for each in self.by_id.values() if each.status not in ("accepted", "revoked")
        ]
        for booking in pending + (self._unmarked or []):
            first, end = booking.start // step, math.ceil(booking.end / step)
            shifts.append(
                sites.Shift(booking.region, first - start // step, end - first, booking.power_kw)
            )
        return shifts

    def convert_booking(self, booking: Booking, start: int) -> sites.Shift:
        """Return the time that `booking` covers from the interval around `start` on."""
        step = self.settings.interval_seconds
        origin = start - start % step
        first, end = max(booking.start, origin) - origin, booking.end - origin
        count = math.ceil(end / step) - first // step
        margins = first % step / step, -end % step / step
        return sites.Shift(booking.region, first // step, count, booking.power_kw, margins=margins)

    def split_commitment(self, commitment: Commitment) -> list[Commitment]:
        """Return the consecutive parts of `commitment` inside which no shift starts or ends."""
        if not self.by_id:
            return [commitment]
        first, end = commitment.start, commitment.end
        times = {time for x in self._select_usable().values() for time in (x.start, x.end)}
        return [
            msgspec.structs.replace(commitment, start=start, end=part_end)
            for start, part_end in itertools.pairwise(
                [first, *sorted(each for each in times if first < each < end), end]
            )
        ]

    def list_remote_loads(self, commitment: Commitment, now: float) -> list[RemoteLoad]:
        """Return the loads in other regions of `commitment`, a result of `split_commitment`."""
        start, end = commitment.start, commitment.end
        start = max(start, int(now)) if now < end else start
        unmarked_kw = sum(
            each.power_kw for each in self._unmarked or () if each.start < end and start < each.end
        )
        shifts = {
            shift_id: booking
            for shift_id, booking in self._select_usable().items()
            if booking.start <= start and end <= booking.end
        }
        if not shifts:
            return []
        jobs = {each.job_id: each.job for each in self._state.jobs}
        return place_jobs(commitment, jobs, shifts, self.settings.movable_kw - unmarked_kw)

    def compute_used_parts(
        self, commitments: Iterable[Commitment], now: float
    ) -> dict[str, Booking]:
        """Return by shift ID the booking to keep for its load.

        `commitments` are in order and end after `now`. A shift without load has no entry.
        The setpoints leave the rest of a split shift at once, so that it can be released.
        """
        powers_by_id: defaultdict[str, dict[int, int]] = defaultdict(dict)
        for commitment in (part for each in commitments for part in self.split_commitment(each)):
            first = max(commitment.start, int(now)) // INTERVAL_SECONDS * INTERVAL_SECONDS
            for load in self.list_remote_loads(commitment, now) if commitment.end > now else ():
                powers_kw, power_kw = powers_by_id[load.shift_id], load.power_kw
                for step in range(first, commitment.end, INTERVAL_SECONDS):
                    powers_kw[step] = max(powers_kw.get(step, 0), math.ceil(power_kw - ROUNDING_KW))
        parts = {}
        for shift_id, powers_kw in powers_by_id.items():
            booking, start = self.by_id[shift_id], min(powers_kw)
            end, power_kw = _select_kept_load(powers_kw, self._get_retained_end(now))
            first = booking.start if start <= now else max(start, booking.start)
            parts[shift_id] = booking.create_part(first, min(end, booking.end), power_kw)
            omitted = [each for each, kw in powers_kw.items() if each >= end or kw > power_kw]
            if omitted and min(omitted) < self._state.decided_until:
                self._split_parts[shift_id] = booking.create_part(first, end, power_kw)
            elif omitted:
                self.is_request_due = True
        return parts

    def shrink_booking(self, shift_id: str, part: Booking) -> None:
        """Use only `part` of a shift that is being replaced. A listing undoes this."""
        booking = self.by_id[shift_id]
        booking.start, booking.end, booking.power_kw = part.start, part.end, part.power_kw
        self.is_request_due |= self._split_parts.pop(shift_id, None) is not None

    def _get_retained_end(self, now: float) -> int:
        """A split keeps the decided load of this step and the next: a request may come too late."""
        step_start = int(now) // INTERVAL_SECONDS * INTERVAL_SECONDS
        return min(self._state.decided_until, step_start + 2 * INTERVAL_SECONDS)

    def _select_usable(self) -> dict[str, Booking]:
        """With `sinks`, a shift that goes anywhere else carries no load, and so is released."""
        sinks = self.sink_by_region
        return {
            shift_id: self._split_parts.get(shift_id, booking)
            for shift_id, booking in self.by_id.items()
            if booking.status == "accepted"
            and not (self.is_token_refused or self.has_clock_skew)
            and (not sinks or (booking.region, booking.sink) in sinks.items())
        }
