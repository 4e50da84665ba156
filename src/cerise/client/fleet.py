"""The asyncio client of a fleet: one token and one connection to each gateway for many sites."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Self

from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from cerise.client.manifest import ManifestTracker
from cerise.client.request_log import RequestLog
from cerise.client.revocations import ResultDelivery, current_delivery
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Alliance
from cerise.errors import AuthorizationError, UnknownNameError
from cerise.identity.principal import TokenRole, format_site_token, read_unverified_principal
from cerise.protocol.shifts import Shift, ShiftRequest

FleetCallback = Callable[[int, Shift], Awaitable[None] | None]
# Sites connect and request in groups. All at once, one iteration of the event loop would take
# seconds, which each site would take for a silent gateway.
_GROUP_SIZE = 200
# The next group starts once the previous one has finished, or after this time.
_GROUP_TIMEOUT_SECONDS = 0.2
_POLL_SECONDS = 0.005


class AsyncFleetClient:
    """Has an AsyncClient for each site of a fleet's token. Use it as an async context manager.

    `on_revocation` gets the site's number and its revoked shift, which is acknowledged when the
    callback returns. A slow or failing call delays no other site's. The other parameters are those
    of AsyncClient, and `on_token_refused` gets the site's number too.
    """

    def __init__(
        self,
        alliance: Alliance | Path,
        token: str,
        *,
        on_revocation: FleetCallback | None = None,
        on_token_refused: Callable[[int], object] = lambda _: None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        acknowledges_foreign_shifts: bool = False,
        program_name: str | None = None,
    ) -> None:
        self._token = token.strip()
        principal = read_unverified_principal(self._token)
        if principal.role is not TokenRole.FLEET:
            raise AuthorizationError(
                f"the token has role={principal.role}; issue one with `cerise token issue --role "
                "fleet`"
            )
        self.site_indexes = principal.site_indexes
        self._region_index = principal.region_index
        self._tracker = ManifestTracker(alliance, self._share_alliance, None)
        self._on_revocation = on_revocation
        self._on_token_refused = on_token_refused
        self._timeout_seconds = timeout_seconds
        self._acknowledges_foreign_shifts = acknowledges_foreign_shifts
        self._request_log = RequestLog(
            self._tracker.alliance,
            on_revocation is not None,
            acknowledges_foreign_shifts,
            program_name,
        )
        self._clients: dict[int, AsyncClient] = {}

    async def __aenter__(self) -> Self:
        if self._on_revocation is not None:
            for count, site_index in enumerate(self.site_indexes):
                if count and not count % _GROUP_SIZE:
                    await _wait_for_connection(self.get_site(site_index - 1), self._region_index)
                await self.get_site(site_index).__aenter__()
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections. Unacknowledged revocations go to the fleet's next client."""
        await asyncio.gather(*(client.close() for client in self._clients.values()))
        self._request_log.release_lock()

    def get_site(self, site_index: int) -> AsyncClient:
        """Return the client that acts as one site, or raise AuthorizationError."""
        if site_index not in self._clients:
            callback = self._on_revocation
            self._clients[site_index] = AsyncClient(
                self._tracker.alliance,
                format_site_token(self._token, site_index),
                on_revocation=None if callback is None else functools.partial(callback, site_index),
                on_token_refused=functools.partial(self._on_token_refused, site_index),
                on_manifest=lambda content: self._tracker.adopt_manifest(content, "a gateway"),
                timeout_seconds=self._timeout_seconds,
                acknowledges_foreign_shifts=self._acknowledges_foreign_shifts,
            )
            self._clients[site_index].share_request_log(self._request_log)
        return self._clients[site_index]

    async def request_shifts(self, requests: Sequence[tuple[int, ShiftRequest]]) -> list[Shift]:
        """Return the decision on each (site number, request), in order.

        A site beyond the token's range or a malformed value raises before anything is sent.
        """
        indexes_by_client: defaultdict[AsyncClient, list[int]] = defaultdict(list)
        for index, (site_index, _) in enumerate(requests):
            indexes_by_client[self.get_site(site_index)].append(index)
        try:
            self._validate_requests(requests)
        except UnknownNameError:
            await next(iter(indexes_by_client)).refresh_manifest()
            self._validate_requests(requests)
        batches = {
            client: [requests[index][1] for index in indexes]
            for client, indexes in indexes_by_client.items()
        }
        shifts: dict[int, Shift] = {}
        for client, results in (await _request_batches(batches)).items():
            shifts.update(zip(indexes_by_client[client], results, strict=True))
        return [shifts[index] for index in range(len(requests))]

    def _validate_requests(self, requests: Sequence[tuple[int, ShiftRequest]]) -> None:
        for _, request in requests:
            self._tracker.codec.get_region_index(request.source)
            self._tracker.codec.encode_request(request)

    def _share_alliance(self) -> None:
        for client in self._clients.values():
            client.adopt_alliance(self._tracker.alliance)


async def _wait_for_connection(client: AsyncClient, region_index: int) -> None:
    region = client.alliance.topology.regions[region_index].name
    for _ in range(round(_GROUP_TIMEOUT_SECONDS / _POLL_SECONDS)):
        if client.is_connected(region):
            return
        await asyncio.sleep(_POLL_SECONDS)


async def _request_batches(
    batches: dict[AsyncClient, list[ShiftRequest]],
) -> dict[AsyncClient, list[Shift]]:
    """Return each site's decisions, which reach the caller only with those of the slowest site.

    Until then an ending overrides an acceptance, and no replaced shift is acknowledged.
    """
    calls = {client: (client.endings.start_call(), ResultDelivery()) for client in batches}
    decisions: dict[AsyncClient, list[Shift]] = {}

    async def request_batch(client: AsyncClient) -> list[Shift]:
        current_delivery.set(calls[client][1])
        return await client.request_shifts(batches[client])

    tasks: list[asyncio.Task[list[Shift]]] = []
    try:
        for client in batches:
            if tasks and not len(tasks) % _GROUP_SIZE:
                await asyncio.wait(tasks[-_GROUP_SIZE:], timeout=_GROUP_TIMEOUT_SECONDS)
            tasks.append(asyncio.create_task(request_batch(client)))
        decisions = dict(zip(batches, await asyncio.gather(*tasks), strict=True))
    finally:
        if not decisions:
            await cancel_tasks(tasks)
        for client, (number, delivery) in calls.items():
            shifts = list(decisions.get(client, ()))
            client.endings.finish_call(number, decisions.get(client, []))
            # If an acceptance is not returned, `on_revocation` gets the shift that it replaced.
            delivery.is_returned = shifts == decisions.get(client)
    return decisions
