"""The endpoints for the sinks in this gateway's region."""

from datetime import UTC, datetime
from functools import partial
from typing import Annotated

import msgspec

from cerise.config.topology import Topology
from cerise.config.units import parse_time_seconds
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.gateway.http.lines import LineQuery, Time, execute_call
from cerise.gateway.services import GatewayServices
from cerise.protocol import sinks
from cerise.protocol.codes import INTERVAL_SECONDS
from cerise.protocol.lines import LineChangeResult
from cerise.protocol.shifts import MAX_INTERVAL
from cerise.protocol.sink_names import NAME_PATTERN
from cerise.transport.http.messages import Response

_MAX_CHANGE_BYTES = 16_384
_SinkName = Annotated[str, msgspec.Meta(pattern=f"^{NAME_PATTERN}$")]


class SettlementList(msgspec.Struct, frozen=True):
    """Sorted by sink, operator, site and day."""

    rows: list[sinks.SinkSettlement]


class _SettlementQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Time
    end: Time | None = None
    sink: str | None = None


def _parse_time(text: str) -> datetime:
    seconds = min(max(parse_time_seconds(text), 0), MAX_INTERVAL * INTERVAL_SECONDS)
    return datetime.fromtimestamp(seconds, UTC)


class SinkEndpoints:
    def __init__(self, services: GatewayServices) -> None:
        self._services = services
        self._change_decoder: msgspec.json.Decoder[sinks.SinkChange] = msgspec.json.Decoder(
            sinks.SinkChange
        )

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", "/v1/sinks", self.list_sinks, sinks.SinkListing, query_type=LineQuery),
            Endpoint(
                "POST",
                "/v1/sinks/{sink}/changes",
                self.change_sink,
                LineChangeResult,
                sinks.SinkChange,
                max_body_bytes=_MAX_CHANGE_BYTES,
                path_types={"sink": _SinkName},
            ),
            Endpoint(
                "GET",
                "/v1/sink-settlement",
                self.settle_sinks,
                SettlementList,
                query_type=_SettlementQuery,
            ),
        ]

    async def list_sinks(self, request: ApiRequest) -> Response:
        """Read the offers in this region that the token's operator owns or may book."""
        query = request.parse_query(LineQuery)
        start = None if query.start is None else _parse_time(query.start)
        statuses = await sinks.list_sinks(*self._bind_region(request), start, query.interval_count)
        return Response(msgspec.json.encode(sinks.SinkListing(statuses)))

    async def change_sink(self, request: ApiRequest) -> Response:
        """Offer, lower or confirm a sink in this region, with its owner's control token.

        200 carries status `applied`, `pending` or `refused`.
        """
        name, change = request.path_parameters["sink"], request.parse_body(self._change_decoder)
        result = await sinks.change_sink(*self._bind_region(request), name, change)
        return Response(msgspec.json.encode(result))

    async def settle_sinks(self, request: ApiRequest) -> Response:
        """Read the energy and amount by sink, site and day, for the sinks in this region."""
        query = request.parse_query(_SettlementQuery)
        end = None if query.end is None else _parse_time(query.end)
        shift_filter = sinks.create_settlement_filter(query.sink, _parse_time(query.start), end)
        rows = await sinks.settle_sinks(*self._bind_region(request), shift_filter)
        return Response(msgspec.json.encode(SettlementList(rows)))

    def _bind_region(self, request: ApiRequest) -> tuple[sinks.RegionCaller, Topology, int]:
        services = self._services
        execute = partial(execute_call, services, request)
        return execute, services.codec.topology, services.region_index
