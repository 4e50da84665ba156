"""The endpoints that tell a caller what it can book."""

import asyncio
import contextlib
import random
from collections.abc import AsyncGenerator
from typing import Annotated, NamedTuple, TypeVar

import msgspec

from cerise.config.units import parse_time_seconds
from cerise.errors import InputError, UnavailableError
from cerise.gateway.capacity import Account, CapacitySnapshot
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.gateway.services import GatewayServices
from cerise.identity.principal import Principal
from cerise.protocol import capacity
from cerise.protocol.changes import round_to_interval
from cerise.transport.http.messages import (
    KEEPALIVE_EVENT,
    Response,
    StreamingResponse,
    create_event_stream,
)

# An idle stream carries a comment after this many checks, one a second.
_KEEPALIVE_CHECK_COUNT = 4


class _StreamQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    destination: str


class _CapacityQuery(_StreamQuery, frozen=True, forbid_unknown_fields=True):
    start: Annotated[str, msgspec.Meta(description="RFC 3339, or relative.")] | None = None
    interval_count: capacity.IntervalCount = 12


_Query = TypeVar("_Query", bound=_StreamQuery)


def _parse_query(request: ApiRequest, query_type: type[_Query]) -> _Query:
    if any(field.startswith(b"sink=") for field in request.query_string.split(b"&")):
        raise InputError(
            "only the destination knows a sink's load; omit sink, and take the lower of this "
            "power and free_kw in /v1/sinks of a gateway there"
        )
    return request.parse_query(query_type)


class _View(NamedTuple):
    """What a subscriber has been told. All those of one account and snapshot share it."""

    key: tuple[int, int, Account]
    first_interval: int
    choices: list[capacity.Choice]


class CapacityEvents:
    """Encodes each change once, for all subscribers that need it."""

    def __init__(self) -> None:
        self._snapshot: CapacitySnapshot | None = None
        self._snapshot_number = 0
        self._views: dict[object, _View] = {}
        self._events: dict[object, bytes] = {}

    def advance_view(
        self, snapshot: CapacitySnapshot, principal: Principal, destination: int, old: _View | None
    ) -> tuple[_View, bytes]:
        """Return the subscriber's new view, and the event that leads to it, or b""."""
        if snapshot is not self._snapshot:
            self._snapshot, self._views, self._events = snapshot, {}, {}
            self._snapshot_number += 1
        account = snapshot.find_account(principal, destination)
        if (key := (self._snapshot_number, destination, account)) not in self._views:
            routes = snapshot.list_route_powers(destination, account)
            choices = capacity.list_choices(routes, capacity.BOOKABLE_INTERVAL_COUNT)
            self._views[key] = _View(key, snapshot.first_interval, choices)
        new = self._views[key]
        if (transition := (old and old.key, key)) not in self._events:
            self._events[transition] = _encode_event(snapshot, old, new)
        return new, self._events[transition]


def _encode_event(snapshot: CapacitySnapshot, old: _View | None, new: _View) -> bytes:
    # A recovery can set the region's time back.
    known = (
        old.choices[new.first_interval - old.first_interval :]
        if old is not None and old.first_interval <= new.first_interval
        else []
    )
    if known == new.choices:
        return b""
    changed = [None if x == y else x for x, y in zip(new.choices, known, strict=False)]
    changed += new.choices[len(known) :]
    periods = capacity.describe_periods(snapshot.topology, new.first_interval, changed)
    change = capacity.CapacityChange(capacity.convert_time(snapshot.time_ms), periods)
    return b"data: %b\n\n" % msgspec.json.encode(change)


class CapacityEndpoints:
    """The bookable power on the routes that leave this gateway's region."""

    def __init__(self, services: GatewayServices) -> None:
        self._services = services
        self._events = CapacityEvents()

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint(
                "GET",
                "/v1/capacity",
                self.read_capacity,
                capacity.RouteCapacity,
                query_type=_CapacityQuery,
            ),
            Endpoint(
                "GET",
                "/v1/capacity/stream",
                self.stream_capacity,
                StreamingResponse,
                query_type=_StreamQuery,
            ),
        ]

    async def read_capacity(self, request: ApiRequest) -> Response:
        """Read the power that the token's site or operator can book to `destination`.

        It is about a second old and rounded down, and reserves nothing.
        """
        query = _parse_query(request, _CapacityQuery)
        destination, start = self._find_destination(query), None
        if query.start is not None:
            start = round_to_interval(parse_time_seconds(query.start), round_up=False)
        call = capacity.ReadCapacity(
            destination=destination, start_interval=start, interval_count=query.interval_count
        )
        snapshot = await self._services.capacity.get_snapshot()
        report = snapshot.create_report(request.principal, call)
        topology, source = self._services.codec.topology, self._services.region_index
        result = capacity.describe_capacity(topology, source, destination, report)
        return Response(msgspec.json.encode(result))

    async def stream_capacity(self, request: ApiRequest) -> StreamingResponse:
        """Stream the bookable power of the next 48 hours, and then its changes.

        The data of each server-sent event has `time` and the changed `periods`. There is at most
        one a second. An idle stream carries a comment every 5 s, and ends without a leader.
        """
        destination = self._find_destination(_parse_query(request, _StreamQuery))
        await self._services.capacity.get_snapshot()
        return create_event_stream(self._generate_events(request.principal, destination))

    def _find_destination(self, query: _StreamQuery) -> int:
        destination = self._services.codec.topology.get_region_index(query.destination)
        if destination == self._services.region_index:
            raise InputError(f"destination={query.destination!r} is the source; choose another")
        return destination

    async def _generate_events(
        self, principal: Principal, destination: int
    ) -> AsyncGenerator[bytes, None]:
        view, idle_count = None, 0
        # Subscribers that connect together would otherwise delay the shifts together every second.
        extra_seconds = random.uniform(0, capacity.REFRESH_SECONDS)
        with contextlib.suppress(UnavailableError):
            while True:
                snapshot = await self._services.capacity.get_snapshot()
                view, event = self._events.advance_view(snapshot, principal, destination, view)
                # A subscriber that does not read must not keep the snapshot in memory.
                del snapshot
                idle_count = 0 if event else idle_count + 1
                if idle_count % _KEEPALIVE_CHECK_COUNT == 0:
                    yield event or KEEPALIVE_EVENT
                await asyncio.sleep(capacity.REFRESH_SECONDS + extra_seconds)
                extra_seconds = 0
