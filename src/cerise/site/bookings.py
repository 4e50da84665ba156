"""A site's shifts: requesting them, and knowing at every moment which ones it holds."""

import asyncio
import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from datetime import UTC, datetime

from cerise.client import AsyncClient, Shift, ShiftRequest
from cerise.errors import AuthorizationError
from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.site.state import Booking, Commitment, SiteState

# The smallest grant, as a share of the request, that is worth moving equipment for.
MIN_GRANT_SHARE = 0.02


def _convert_time(seconds: int) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


class Bookings:
    """Changes the bookings in `state`. Planner shifts count intervals from the argument `start`."""

    def __init__(
        self, state: SiteState, region: str, interval_seconds: int, save_state: Callable[[], None]
    ) -> None:
        self._state = state
        self._bookings = state.bookings
        self._region = region
        self._interval_seconds = interval_seconds
        self._save_state = save_state

    def list_accepted(self, start: int) -> list[sites.Shift]:
        """Return the accepted shifts, each shrunk to whole intervals."""
        bookings = (each for each in self._bookings.values() if each.status == "accepted")
        shifts = (self._convert_booking(booking, start) for booking in bookings)
        return [shift for shift in shifts if shift.interval_count > 0]

    def assign_remote_power(self, commitment: Commitment) -> dict[str, tuple[str, float]]:
        """Return by shift ID the region and power of the part of `commitment` that may leave."""
        remaining_kw = commitment.power_kw
        assignments = {}
        for shift_id, booking in self._bookings.items():
            is_covered = booking.start <= commitment.start and commitment.end <= booking.end
            if booking.status == "accepted" and is_covered and remaining_kw > 0:
                assignments[shift_id] = (booking.region, min(remaining_kw, booking.power_kw))
                remaining_kw -= booking.power_kw
        return assignments

    def remove_revoked(self, shift_id: str, start: int) -> sites.Shift | None:
        """Forget a shift and return it, if it is known. A late acceptance of it is ignored."""
        booking = self._bookings.pop(shift_id, None)
        return None if booking is None else self._convert_booking(booking, start)

    def remove_ended(self, before: int) -> None:
        """Forget the shifts that ended at or before `before`."""
        for shift_id in [key for key, booking in self._bookings.items() if booking.end <= before]:
            del self._bookings[shift_id]

    async def release_unused(
        self, client: AsyncClient, power_kw: Values, now: float
    ) -> list[Shift]:
        """Give back what neither the decided intervals nor the plan `power_kw` need.

        `power_kw` starts with the last decided interval. An unused shift is marked for
        cancellation. A partly used one is replaced, which cannot lose the part that is kept.
        Returns the answers to the replacements, and the endings of the replaced shifts.
        """
        commitments, step = self._state.commitments, self._interval_seconds
        demands_kw = {each.start: each.power_kw for each in commitments if each.end > now}
        for index, value in enumerate(power_kw.tolist()):
            demands_kw[commitments[-1].start + index * step] = value
        # A replacement must not start in an interval that ends while it is being requested.
        earliest_start = int(now + client.timeout_seconds) // INTERVAL_SECONDS * INTERVAL_SECONDS
        requests = []
        for shift_id, booking in list(self._bookings.items()):
            if booking.status != "accepted" or booking.end <= commitments[-1].start:
                continue
            kept = Booking(booking.region, booking.start, booking.start, 0)
            for start, demand_kw in demands_kw.items():
                if booking.start <= start < booking.end and demand_kw > 0:
                    kept.end = min(start + step, booking.end)
                    kept.power_kw = min(max(kept.power_kw, math.ceil(demand_kw)), booking.power_kw)
                    demands_kw[start] -= booking.power_kw
            is_smaller = (kept.end, kept.power_kw) != (booking.end, booking.power_kw)
            if kept.power_kw == 0:
                booking.status = "abandoned"
            elif is_smaller and earliest_start <= max(now, booking.start):
                request = ShiftRequest(
                    source=self._region,
                    destination=kept.region,
                    power_kw=kept.power_kw,
                    start=_convert_time(max(kept.start, earliest_start)),
                    end=_convert_time(kept.end),
                    replaces=shift_id,
                )
                self._bookings[request.id] = kept
                requests.append(request)
        answers = await self._send_requests(client, requests) if requests else []
        return answers + [
            Shift(request.replaces, "revoked", "replaced", source=self._region)
            for request, answer in zip(requests, answers, strict=True)
            if request.replaces and answer.status == "accepted"
        ]

    def release_all(self) -> None:
        """Mark every shift for cancellation."""
        for booking in self._bookings.values():
            booking.status = "abandoned"

    async def request_shifts(
        self, client: AsyncClient, start: int, shifts: Sequence[sites.Shift]
    ) -> list[Shift]:
        """Request as much of each of `shifts` as fits, and return the answers in order."""
        requests = []
        for shift in shifts:
            first = start + shift.start_index * self._interval_seconds
            end = first + shift.interval_count * self._interval_seconds
            request = ShiftRequest(
                source=self._region,
                destination=(shift.region, *shift.alternative_regions),
                power_kw=shift.power_kw,
                min_power_kw=math.ceil(MIN_GRANT_SHARE * shift.power_kw),
                start=_convert_time(first),
                end=_convert_time(end),
            )
            self._bookings[request.id] = Booking(shift.region, first, end, shift.power_kw)
            requests.append(request)
        return await self._send_requests(client, requests)

    def list_exhausted(self, start: int, shift: sites.Shift, answer: Shift) -> list[sites.Shift]:
        """Return the regions and intervals in which `answer` to `shift` shows no room for more."""
        if answer.status == "accepted":
            is_partial = answer.power_kw != shift.power_kw
            return [replace(shift, region=answer.destination or "")] if is_partial else []
        if answer.interval is not None:
            # The intervals before the full one may still have room.
            index = (int(answer.interval.timestamp()) - start) // self._interval_seconds
            if shift.start_index < index < shift.intervals.stop:
                shift = replace(
                    shift, start_index=index, interval_count=shift.intervals.stop - index
                )
        regions = [answer.destination or shift.region]
        if answer.reason == "capacity":
            # Any other reason concerns only the destination that the source chose.
            regions = [shift.region, *shift.alternative_regions]
        return [replace(shift, region=region) for region in regions]

    async def _send_requests(
        self, client: AsyncClient, requests: list[ShiftRequest]
    ) -> list[Shift]:
        # Saved as abandoned first, so that a crash or a lost answer leads to a cancellation.
        self._save_state()
        answers = await client.request_shifts(requests)
        for request, answer in zip(requests, answers, strict=True):
            if answer.status == "accepted" and request.replaces:
                self._bookings.pop(request.replaces, None)
            if answer.status == "accepted" and (booking := self._bookings.get(request.id)):
                booking.region, booking.power_kw = answer.destination or "", answer.power_kw or 0
                booking.status = "accepted"
            elif answer.status != "unknown":
                self._bookings.pop(request.id, None)
        self._save_state()
        return answers

    async def settle_bookings(self, client: AsyncClient) -> None:
        """Look up each unconfirmed shift and cancel each abandoned one. An outage defers both."""
        shift_ids = [key for key, booking in self._bookings.items() if booking.status != "accepted"]
        if shift_ids:
            self._save_state()
            await asyncio.gather(*(self._settle_booking(client, key) for key in shift_ids))
            self._save_state()

    async def _settle_booking(self, client: AsyncClient, shift_id: str) -> None:
        booking = self._bookings.get(shift_id)
        if booking is None:
            return
        is_lookup = booking.status == "unconfirmed"
        try:
            call = client.get_shift if is_lookup else client.cancel_shift
            answer = await call(shift_id, self._region)
        except AuthorizationError:
            # Requests fail the same way, and their answers report it.
            return
        if answer.status == "accepted" and is_lookup:
            booking.status = "accepted"
        elif answer.status not in ("unknown", "rejected") or answer.reason == "not_found":
            self._bookings.pop(shift_id, None)

    def _convert_booking(self, booking: Booking, start: int) -> sites.Shift:
        first_index = -((start - booking.start) // self._interval_seconds)
        count = (booking.end - start) // self._interval_seconds - first_index
        return sites.Shift(booking.region, first_index, count, booking.power_kw)
