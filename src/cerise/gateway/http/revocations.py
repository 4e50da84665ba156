"""The endpoints that tell a site of its revoked shifts."""

from collections.abc import AsyncGenerator

import msgspec

from cerise.concurrency import ChangeSignal
from cerise.errors import UnavailableError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.gateway.http.shifts import MAX_BATCH_SIZE, PageQuery, ShiftList
from cerise.gateway.revocations import RevocationRegistry, Subscription
from cerise.gateway.services import GatewayServices
from cerise.identity.principal import Principal
from cerise.protocol.wire import RESPONSE_RECORD
from cerise.transport.http.messages import (
    KEEPALIVE_EVENT,
    Response,
    StreamingResponse,
    create_event_stream,
)

_KEEPALIVE_SECONDS = 5.0
# Precedes the position in the cursor of a scan of an incomplete set. Alone, it is that scan's end.
_INCOMPLETE_PREFIX = b"\x00"
_LOADING_MESSAGE = "the revocations are being loaded from the leader; retry later"
_REBUILDING_MESSAGE = (
    "the region is rebuilding its bookings, and may restore more revocations; retry later"
)


def read_revocations(
    registry: RevocationRegistry, site_key: int, cursor: bytes
) -> tuple[bytes, bytes]:
    """Return a page of RESPONSE_RECORDs and the next cursor, which is empty after the last page.

    A scan that has read an incomplete set cannot end. It restarts once the set is complete.
    """
    if not (registry.was_complete or registry.is_rebuilding):
        raise UnavailableError(_LOADING_MESSAGE)
    position: bytes | None = cursor
    # A position is a shift ID, so only the prefix makes the length odd.
    if len(cursor) % 2 == 1:
        position = b"" if registry.is_complete else cursor.removeprefix(_INCOMPLETE_PREFIX) or None
    records = b""
    while position is not None and len(records) < MAX_BATCH_SIZE * RESPONSE_RECORD.size:
        page, position = registry.read_page(site_key, position)
        records += page
    if registry.is_complete:
        return records, position or b""
    if not records:
        raise UnavailableError(_REBUILDING_MESSAGE if registry.is_rebuilding else _LOADING_MESSAGE)
    return records, _INCOMPLETE_PREFIX + (position or b"")


class RevocationEndpoints:
    """The token's site's unacknowledged revocations, as pages or as a stream."""

    def __init__(self, services: GatewayServices) -> None:
        self._services = services

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                "GET", "/v1/revocations", self.list_revocations, ShiftList, query_type=PageQuery
            ),
            Endpoint("GET", "/v1/revocations/stream", self.stream_revocations, StreamingResponse),
        ]

    async def list_revocations(self, request: ApiRequest) -> Response:
        """List the site's revoked shifts that it has not acknowledged."""
        services = self._services
        site_key = get_site_key(request.principal)
        cursor = bytes.fromhex(request.parse_query(PageQuery).cursor)
        self._require_leader()
        records, cursor = read_revocations(services.revocations, site_key, cursor)
        await services.sink_names.learn_names(records)
        shifts = services.codec.decode_responses(records)
        return Response(msgspec.json.encode(ShiftList(shifts, cursor.hex() if cursor else None)))

    async def stream_revocations(self, request: ApiRequest) -> StreamingResponse:
        """Stream the site's unacknowledged revocations, and then each new one.

        The data of each server-sent event is a Shift, which may be repeated. An idle stream carries
        a comment every 5 s, and ends if the gateway then has no leader.
        """
        get_site_key(request.principal)
        self._require_leader()
        return create_event_stream(self._generate_events(request.principal))

    def _require_leader(self) -> None:
        if not self._services.replicas.has_leader:
            raise UnavailableError("the region has no leader; retry later")

    async def _generate_events(self, principal: Principal) -> AsyncGenerator[bytes, None]:
        services, signal = self._services, ChangeSignal()
        pages: list[bytes] = []

        def take_records(records: bytes) -> bool:
            if pages:
                return False
            pages.append(records)
            signal.notify_waiters()
            return True

        subscription = Subscription(get_site_key(principal), take_records)
        services.revocations.add_subscription(subscription)
        try:
            # Some clients and proxies hold the response headers until the body starts.
            yield KEEPALIVE_EVENT
            while await signal.wait_until(lambda: pages, _KEEPALIVE_SECONDS) or (
                services.replicas.has_leader
            ):
                records = pages.pop() if pages else b""
                await services.sink_names.learn_names(records)
                shifts = services.codec.decode_responses(records)
                events = b"".join(b"data: %b\n\n" % msgspec.json.encode(each) for each in shifts)
                yield events or KEEPALIVE_EVENT
        finally:
            services.revocations.remove_subscription(subscription)
