"""Limits the calls that one operator and token role has in progress."""

import asyncio
import math
import time
from collections import Counter, OrderedDict, deque

from cerise.errors import UnavailableError
from cerise.identity.principal import Principal, TokenRole

# For each operator and token role, so that an operator's sites cannot block its control room.
MAX_CONCURRENT_CALL_COUNT = 8
# Of one site's calls, running or waiting, so that it cannot block its operator's other sites.
MAX_CONCURRENT_SITE_CALL_COUNT = 2
_MAX_WAIT_SECONDS = 2.0
# A site daemon awaits a page for 2 s. The limit is lower by twice the time that a call takes.
_MIN_OVERDUE_SECONDS, _MAX_OVERDUE_SECONDS = 0.25, 1.75


class CallSlots:
    """Sites wait for a slot in the order of their arrival. Other roles have no queue.

    The first page of a listing yields to all other calls once it is overdue. Otherwise a full
    queue would give each slot to a call whose caller is about to leave.
    """

    def __init__(self) -> None:
        self._free_count = MAX_CONCURRENT_CALL_COUNT
        self._counts_by_site: Counter[int] = Counter()
        # Both are in the order of arrival, with that time, or infinity if a call never yields.
        self._waiters: OrderedDict[asyncio.Future[None], float] = OrderedDict()
        self._overdue_waiters: OrderedDict[asyncio.Future[None], float] = OrderedDict()
        # While all slots are taken, a call lasts as long as it takes to release each of them once.
        self._release_times = deque([-math.inf], MAX_CONCURRENT_CALL_COUNT)

    async def acquire_slot(self, principal: Principal, starts_listing: bool) -> None:
        """Raise UnavailableError, or return when the call may start."""
        is_site = principal.role is TokenRole.SITE
        own_count = self._counts_by_site[principal.site_index]
        if is_site and own_count >= MAX_CONCURRENT_SITE_CALL_COUNT:
            raise UnavailableError(f"this site has {own_count} calls in progress; retry later")
        self._counts_by_site[principal.site_index] += 1
        try:
            async with asyncio.timeout(_MAX_WAIT_SECONDS if is_site else 0):
                await self._wait_for_slot(starts_listing)
        except TimeoutError:
            self._counts_by_site[principal.site_index] -= 1
            raise UnavailableError(
                f"this operator has {MAX_CONCURRENT_CALL_COUNT} calls in progress; retry later"
            ) from None
        except asyncio.CancelledError:
            self._counts_by_site[principal.site_index] -= 1
            raise

    def has_waiters(self) -> bool:
        return bool(self._waiters or self._overdue_waiters)

    def release_slot(self, principal: Principal) -> None:
        self._counts_by_site[principal.site_index] -= 1
        self._transfer_slot()

    async def _wait_for_slot(self, can_yield: bool) -> None:
        if self._free_count > 0:
            self._free_count -= 1
            return
        waiter = asyncio.get_running_loop().create_future()
        self._waiters[waiter] = time.monotonic() if can_yield else math.inf
        try:
            await waiter
        except asyncio.CancelledError:
            self._waiters.pop(waiter, None)
            self._overdue_waiters.pop(waiter, None)
            if not waiter.cancelled():
                # The task was cancelled after it had got the slot.
                self._transfer_slot()
            raise

    def _transfer_slot(self) -> None:
        """Give a slot to the oldest call that is not overdue, or else to the newest that is."""
        now = time.monotonic()
        call_seconds = now - self._release_times[0]
        self._release_times.append(now)
        overdue_seconds = max(_MIN_OVERDUE_SECONDS, _MAX_OVERDUE_SECONDS - 2 * call_seconds)
        while self._waiters or self._overdue_waiters:
            if self._waiters:
                waiter, arrival_time = self._waiters.popitem(last=False)
                if now - arrival_time > overdue_seconds:
                    self._overdue_waiters[waiter] = arrival_time
                    continue
            else:
                waiter, _ = self._overdue_waiters.popitem()
            if not waiter.cancelled():
                waiter.set_result(None)
                return
        self._free_count += 1
