"""What a site must check again after its gateways have reported changes of its shifts."""

import random

from cerise.concurrency import ChangeSignal
from cerise.protocol.wire import ShiftChange

# A recovery is a gap for all sites of a region. This spreads 1,500 listings to 150 a second.
_MAX_GAP_DELAY_SECONDS = 10.0
# The range of the delay after a failed listing. It doubles, so that all sites' rate falls.
_RETRY_DELAYS_SECONDS = (5.0, 30.0)
_MAX_DOUBLING_COUNT = 2


class ShiftWatch:
    """The site resets each flag just before the call that settles it."""

    def __init__(self) -> None:
        # A shift that carries load may have ended.
        self.is_lookup_due = True
        # Another program's shifts have changed, or may have, since the last listing.
        self.has_other_shifts_changed = self.has_gap = False
        self._failure_count = 0
        self._signal = ChangeSignal()

    def record_change(self, change: ShiftChange) -> None:
        self.is_lookup_due |= bool(change & (ShiftChange.MARKED_ENDED | ShiftChange.HAS_GAP))
        self.has_other_shifts_changed |= ShiftChange.UNMARKED_CHANGED in change
        # A gap lasts until the gateway watches again.
        self.has_gap |= (ShiftChange.HAS_GAP | ShiftChange.IS_WATCHING) in change
        self._signal.notify_waiters()

    def record_listing(self) -> None:
        self.has_other_shifts_changed = self.has_gap = False

    def record_result(self, has_failed: bool) -> None:
        self._failure_count = self._failure_count + 1 if has_failed else 0

    def draw_retry_delay(self) -> float:
        """Return the seconds from a failed listing to the next."""
        factor: int = 2 ** min(max(self._failure_count - 1, 0), _MAX_DOUBLING_COUNT)
        return factor * random.uniform(*_RETRY_DELAYS_SECONDS)

    async def wait_until_listing_is_due(self) -> None:
        """Return at once after a change, and after a random delay after a gap.

        After a failed listing, a gap awaits the retry.
        """
        while not self.has_other_shifts_changed:
            await self._signal.wait_until(lambda: self.has_other_shifts_changed or self.has_gap)
            delay_seconds = random.uniform(0, _MAX_GAP_DELAY_SECONDS)
            await self._signal.wait_until(lambda: self.has_other_shifts_changed, delay_seconds)
            if self.has_gap and not self._failure_count:
                return
