"""A site's shifts: requesting them, and knowing at every moment which ones it holds."""

import asyncio
from collections.abc import Callable, Sequence
from datetime import UTC, datetime

from cerise.client import AsyncClient, Shift, ShiftRequest
from cerise.errors import AuthorizationError
from cerise.learning import sites
from cerise.learning.history.series import Values
from cerise.site.state import Booking, Commitment, SiteState


class Bookings:
    """Changes the bookings in `state`. Planner shifts count intervals from the argument `start`."""

    def __init__(
        self, state: SiteState, region: str, interval_seconds: int, save_state: Callable[[], None]
    ) -> None:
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

    def release_unused(self, start: int, power_kw: Values) -> None:
        """Mark for cancellation the shifts from `start` on in which `power_kw` has no load."""
        for booking in self._bookings.values():
            shift = self._convert_booking(booking, start)
            if booking.start >= start and not power_kw[shift.intervals].any():
                booking.status = "abandoned"

    def release_all(self) -> None:
        """Mark every shift for cancellation."""
        for booking in self._bookings.values():
            booking.status = "abandoned"

    async def request_shifts(
        self, client: AsyncClient, start: int, shifts: Sequence[sites.Shift]
    ) -> list[Shift]:
        """Request `shifts` and return their answers, in order."""
        requests = []
        for shift in shifts:
            first = start + shift.start_index * self._interval_seconds
            end = first + shift.interval_count * self._interval_seconds
            request = ShiftRequest(
                source=self._region,
                destination=shift.region,
                power_kw=shift.power_kw,
                start=datetime.fromtimestamp(first, UTC),
                end=datetime.fromtimestamp(end, UTC),
            )
            self._bookings[request.id] = Booking(shift.region, first, end, shift.power_kw)
            requests.append(request)
        # Saved as abandoned first, so that a crash or a lost answer leads to a cancellation.
        self._save_state()
        answers = await client.request_shifts(requests)
        for request, answer in zip(requests, answers, strict=True):
            if answer.status == "accepted" and request.id in self._bookings:
                self._bookings[request.id].status = "accepted"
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
