"""Requests, lists, shrinks and cancels a site's shifts. Its calls must not overlap."""

import asyncio
import contextlib
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from datetime import UTC, datetime

import structlog

from cerise.client import AsyncClient, Shift, ShiftRequest
from cerise.errors import AuthorizationError, CeriseError
from cerise.learning import sites
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.shifts import has_daemon_mark
from cerise.site.bookings import Bookings, create_marked_id, record_acceptance
from cerise.site.clock import SchedulingClock
from cerise.site.log_time import LogTimeReader
from cerise.site.setpoints import Equipment
from cerise.site.state import Booking, Commitment

# The smallest grant, as a share of the request, that is worth moving equipment for.
MIN_GRANT_SHARE = 0.02
_logger = structlog.get_logger(__name__)


def _convert_time(seconds: int) -> datetime:
    return datetime.fromtimestamp(seconds, UTC)


def _is_conclusive(response: Shift) -> bool:
    return response.status not in ("unknown", "rejected") or response.reason == "not_found"


class ShiftRequester:
    """Keeps the servers and `bookings` in agreement. `on_shift` gets each request's answer."""

    def __init__(
        self,
        client: AsyncClient,
        bookings: Bookings,
        equipment: Equipment,
        clock: SchedulingClock,
        log_time: LogTimeReader,
        save_state: Callable[[], None],
        on_shift: Callable[[Shift], None],
    ) -> None:
        self.client = client
        self._bookings = bookings
        self._equipment = equipment
        self._clock = clock
        self._log_time = log_time
        self._save_state = save_state
        self._on_shift = on_shift
        # By the ID of each request in progress, the shift that it replaces.
        self._replaced_ids: dict[str, str | None] = {}

    async def reconcile_bookings(self) -> list[str]:
        """Adopt the servers' listing, and look up the stored shifts that it does not confirm.

        Return the IDs that `replace_unmarked` has deferred.
        """
        bookings = self._bookings
        try:
            await self._log_time.check_skew()
            listing = await self.client.list_shifts(bookings.region)
        except CeriseError as error:
            _logger.warning("shifts_not_listed", reason=str(error))
            bookings.is_token_refused |= isinstance(error, AuthorizationError)
            bookings.has_listing_failed = True
            await self.confirm_bookings()
            return []
        for shift in bookings.adopt_listing(listing.shifts):
            self._on_shift(shift)
        accepted_ids = [shift.id for shift in listing.shifts if shift.status == "accepted"]
        await self.confirm_bookings(set(accepted_ids))
        return await self.replace_unmarked(accepted_ids)

    async def confirm_bookings(self, confirmed_ids: Collection[str] = ()) -> None:
        """Look up the stored shifts outside `confirmed_ids`. One without an answer carries no load.

        A revocation that the operator or the line's owner has acknowledged is never pushed.
        """
        await self._resolve_bookings(
            shift_id
            for shift_id, booking in self._bookings.by_id.items()
            if booking.status in ("accepted", "unconfirmed") and shift_id not in confirmed_ids
        )

    async def verify_booking(self, shift_id: str) -> None:
        """Make an accepted booking `unconfirmed` unless a lookup finds its shift accepted.

        It may overlap other calls, because it neither accepts nor removes a booking.
        """
        with contextlib.suppress(CeriseError):
            if (await self.client.get_shift(shift_id, self._bookings.region)).status == "accepted":
                return
        booking = self._bookings.by_id.get(shift_id)
        if booking is not None and booking.status == "accepted":
            booking.status = "unconfirmed"

    async def has_shift_ended(self, shift_id: str) -> bool | None:
        """Return whether the shift is not accepted, or None without an answer. Changes nothing."""
        with contextlib.suppress(CeriseError):
            response = await self.client.get_shift(shift_id, self._bookings.region)
            if _is_conclusive(response):
                return response.status != "accepted"
        return None

    def revoke_replaced_booking(self, shift_id: str) -> str | None:
        """Stop using the shift that the revoked `shift_id` replaced, if its response is pending.

        Return the ID of that shift.
        """
        if replaced_id := self._replaced_ids.get(shift_id):
            self._bookings.by_id[replaced_id].status = "revoked"
        return replaced_id

    async def request_shifts(
        self, origin: int, interval_seconds: int, shifts: Sequence[sites.Shift]
    ) -> list[Shift]:
        """Request as much of each of `shifts` as fits. Their indexes count from time `origin`."""
        requests = []
        for shift in shifts:
            start, end = (origin + round(index * interval_seconds) for index in shift.window)
            sink = self._bookings.sink_by_region.get(shift.region)
            request = ShiftRequest(
                id=create_marked_id(),
                source=self._bookings.region,
                destination=(shift.region, *shift.alternative_regions),
                sink=sink,
                power_kw=shift.power_kw,
                min_power_kw=math.ceil(MIN_GRANT_SHARE * shift.power_kw),
                start=_convert_time(start),
                end=_convert_time(end),
            )
            booking = Booking(shift.region, start, end, shift.power_kw, sink=sink)
            self._bookings.by_id[request.id] = booking
            self._equipment.record_new_shift(request.id)
            requests.append(request)
        return await self._send_requests(requests)

    async def release_unused(self, commitments: list[Commitment], since: float, now: float) -> None:
        """Give back the capacity after time `since` that `commitments` do not use.

        An unused shift is marked for cancellation. A partly used one is replaced, which cannot
        lose the part that is kept. The client acknowledges a replacement at once, so that of a
        running load waits until the equipment has confirmed its setpoints. While the bookings are
        suspended, exactly the load that may be running is kept.
        """
        bookings, equipment = self._bookings, self._equipment
        if bookings.is_suspended:
            parts, covers_load = self._compute_running_parts(now), True
        else:
            parts = bookings.compute_used_parts(commitments, since)
            covers_load = equipment.is_current
        earliest_start = self._compute_earliest_start(now)
        requests = []
        for shift_id, booking in list(bookings.by_id.items()):
            if booking.status != "accepted" or booking.end <= since or bookings.is_token_refused:
                continue
            if (part := parts.get(shift_id)) is None:
                booking.status = "abandoned"
            elif (
                (part.start, part.end, part.power_kw)
                != (booking.start, booking.end, booking.power_kw)
                and earliest_start <= max(now, part.start)
                and (covers_load or not equipment.may_run_shift(shift_id, booking, now))
            ):
                request = self._create_replacement(shift_id, part, earliest_start)
                # No setpoint may use the rest meanwhile. After a refusal, a listing restores it.
                bookings.shrink_booking(shift_id, part)
                bookings.by_id[request.id] = part
                requests.append(request)
        if requests:
            await self._send_requests(requests)

    async def cancel_abandoned(self, now: float) -> None:
        """Cancel the abandoned shifts under which the equipment runs no load."""
        await self._resolve_bookings(
            shift_id
            for shift_id, booking in self._bookings.by_id.items()
            if booking.status == "abandoned"
            and not self._equipment.may_run_shift(shift_id, booking, now)
        )

    async def replace_unmarked(self, accepted_ids: Iterable[str]) -> list[str]:
        """Move the remaining capacity of the adopted `accepted_ids` to shifts with marked IDs.

        Return the deferred IDs, whose replacement would omit an interval in which load may run.
        """
        by_id, requests, deferred_ids = self._bookings.by_id, [], []
        now = self._clock.get_time_seconds()
        earliest_start = self._compute_earliest_start(now)
        # The site's clock alone may be ahead of the equipment's by any amount.
        has_log_time = "region" in self._clock.read_offsets()
        min_equipment_time = self._clock.get_earliest_seconds() if has_log_time else 0
        for shift_id in accepted_ids:
            booking = by_id.get(shift_id)
            if booking is None or booking.status != "unconfirmed" or has_daemon_mark(shift_id):
                continue
            start = max(booking.start, earliest_start)
            may_run = self._equipment.may_run_shift(shift_id, booking, now)
            if may_run and start > max(booking.start, min_equipment_time):
                deferred_ids.append(shift_id)
                continue
            booking.status = "abandoned"
            if start < booking.end:
                part = booking.create_part(start, booking.end, booking.power_kw)
                requests.append(self._create_replacement(shift_id, part, earliest_start))
                by_id[requests[-1].id] = part
        if requests:
            await self._send_requests(requests)
        return deferred_ids

    def _compute_earliest_start(self, now: float) -> int:
        """A replacement must not start in an interval that ends while it is being requested."""
        return int(now + self.client.timeout_seconds) // INTERVAL_SECONDS * INTERVAL_SECONDS

    def _create_replacement(
        self, shift_id: str, part: Booking, earliest_start: int
    ) -> ShiftRequest:
        return ShiftRequest(
            id=create_marked_id(),
            source=self._bookings.region,
            destination=part.region,
            sink=part.sink,
            power_kw=part.power_kw,
            start=_convert_time(max(part.start, earliest_start)),
            end=_convert_time(part.end),
            replaces=shift_id,
        )

    def _compute_running_parts(self, now: float) -> dict[str, Booking]:
        """Return by shift ID the part of its booking under which the equipment may run load."""
        parts = {}
        for shift_id, booking in self._bookings.by_id.items():
            if self._equipment.may_run_shift(shift_id, booking, now):
                load_end = self._equipment.get_load_end(shift_id)
                end = min(booking.end, math.ceil(load_end / INTERVAL_SECONDS) * INTERVAL_SECONDS)
                parts[shift_id] = booking.create_part(booking.start, end, booking.power_kw)
        return parts

    async def _send_requests(self, requests: list[ShiftRequest]) -> list[Shift]:
        by_id = self._bookings.by_id
        # Saved as abandoned first, so that a crash or a lost answer leads to a cancellation.
        self._save_state()
        self._replaced_ids = {request.id: request.replaces for request in requests}
        try:
            responses = await self.client.request_shifts(requests)
        finally:
            self._replaced_ids = {}
        for request, response in zip(requests, responses, strict=True):
            booking = by_id[request.id]
            self._on_shift(response)
            if request.replaces and response.status in ("accepted", "revoked"):
                by_id[request.replaces].status = "revoked"
                self._equipment.record_replacement(request.replaces, request.id)
                self._on_shift(
                    Shift(request.replaces, "revoked", "replaced", source=response.source)
                )
            if booking.status == "revoked" or response.status == "unknown":
                continue
            if response.status == "accepted":
                booking.region, booking.power_kw = (
                    response.destination or "",
                    response.power_kw or 0,
                )
                booking.status = "accepted"
            else:
                del by_id[request.id]
        self._save_state()
        return responses

    async def _resolve_bookings(self, shift_ids: Iterable[str]) -> None:
        """Cancel the abandoned ones and look up the others. An outage defers both."""
        if (shift_ids := list(shift_ids)) and not self._bookings.is_token_refused:
            self._save_state()
            await asyncio.gather(*map(self._resolve_booking, shift_ids))
            self._save_state()

    async def _resolve_booking(self, shift_id: str) -> None:
        booking = self._bookings.by_id[shift_id]
        is_lookup = booking.status != "abandoned"
        try:
            call = self.client.get_shift if is_lookup else self.client.cancel_shift
            response = await call(shift_id, self._bookings.region)
        except AuthorizationError:
            # The client reports the refusal of the token.
            return
        if "revoked" in (response.status, booking.status):
            booking.status = "revoked"
        elif response.status == "accepted" and is_lookup:
            record_acceptance(shift_id, booking)
        elif _is_conclusive(response):
            del self._bookings.by_id[shift_id]
        elif is_lookup:
            booking.status = "unconfirmed"
