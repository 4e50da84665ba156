"""Limits the calls that one operator and token role has in progress."""

import asyncio
from collections import Counter

from cerise.errors import UnavailableError
from cerise.identity.principal import Principal, TokenRole

# For each operator and token role, so that an operator's sites cannot block its control room.
MAX_CONCURRENT_CALL_COUNT = 8
# Of one site's calls, running or waiting, so that it cannot block its operator's other sites.
MAX_CONCURRENT_SITE_CALL_COUNT = 2
_MAX_WAIT_SECONDS = 2.0


class CallSlots:
    """Sites wait for a slot in the order of their arrival. Other roles have no queue."""

    def __init__(self) -> None:
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_CALL_COUNT)
        self._counts_by_site: Counter[int] = Counter()

    async def acquire_slot(self, principal: Principal) -> None:
        """Raise UnavailableError, or return when the call may start."""
        is_site = principal.role is TokenRole.SITE
        own_count = self._counts_by_site[principal.site_index]
        if is_site and own_count >= MAX_CONCURRENT_SITE_CALL_COUNT:
            raise UnavailableError(f"this site has {own_count} calls in progress; retry later")
        self._counts_by_site[principal.site_index] += 1
        try:
            async with asyncio.timeout(_MAX_WAIT_SECONDS if is_site else 0):
                await self._semaphore.acquire()
        except TimeoutError:
            self._counts_by_site[principal.site_index] -= 1
            raise UnavailableError(
                f"this operator has {MAX_CONCURRENT_CALL_COUNT} calls in progress; retry later"
            ) from None
        except asyncio.CancelledError:
            self._counts_by_site[principal.site_index] -= 1
            raise

    def release_slot(self, principal: Principal) -> None:
        self._counts_by_site[principal.site_index] -= 1
        self._semaphore.release()
