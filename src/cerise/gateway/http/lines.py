"""The control-room endpoints: regions, lines, changes and events."""

from typing import Annotated, TypeVar

import msgspec

from cerise.config.units import parse_time_seconds
from cerise.errors import InputError
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.gateway.services import GatewayServices, format_gateway_url
from cerise.protocol import control, events, lines
from cerise.protocol.changes import LineChange, encode_change, round_to_interval
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT, INTERVAL_SECONDS
from cerise.protocol.wire import ROW_RECORD
from cerise.transport.http.messages import HttpError, Response

_MAX_EVENT_COUNT = 1000
_MAX_CHANGE_BYTES = 512 << 10
Time = Annotated[str, msgspec.Meta(description="RFC 3339, or relative.", examples=["now"])]
_Result = TypeVar("_Result")


class RegionEntry(msgspec.Struct, frozen=True):
    """A region, and where to send the requests that leave it."""

    name: str
    gateway_urls: list[str]


class RegionList(msgspec.Struct, frozen=True):
    """Every region. `region` is the one that this gateway serves."""

    region: str
    regions: list[RegionEntry]


class LineQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Time | None = None
    interval_count: Annotated[int, msgspec.Meta(ge=1, le=HORIZON_INTERVAL_COUNT + 1)] = 12


class _ScheduleQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    start: Time | None = None
    end: Time | None = None


class _EventQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    cursor: str | None = None
    since: Time | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=_MAX_EVENT_COUNT)] = _MAX_EVENT_COUNT
    line: str | None = None
    sink: str | None = None
    include_refused: bool = False


class LineEndpoints:
    """Serves the line directions that leave this gateway's region."""

    def __init__(self, services: GatewayServices) -> None:
        self._services = services
        self._change_decoder: msgspec.json.Decoder[LineChange] = msgspec.json.Decoder(LineChange)

    def list_endpoints(self) -> list[Endpoint]:
        return [
            Endpoint("GET", "/v1/regions", self.list_regions, RegionList),
            Endpoint("GET", "/v1/lines", self.list_lines, lines.LineListing, query_type=LineQuery),
            Endpoint(
                "POST",
                "/v1/lines/{line}/changes",
                self.change_line,
                lines.LineChangeResult,
                LineChange,
                max_body_bytes=_MAX_CHANGE_BYTES,
            ),
            Endpoint(
                "GET",
                "/v1/lines/{line}/schedule",
                self.read_schedule,
                lines.LineSchedule,
                query_type=_ScheduleQuery,
            ),
            Endpoint(
                "GET", "/v1/events", self.read_events, events.EventBatch, query_type=_EventQuery
            ),
        ]

    def list_regions(self, _request: ApiRequest) -> Response:
        """List the regions and their gateways."""
        alliance = self._services.context.alliance
        regions = [
            RegionEntry(
                region.name, list(map(format_gateway_url, alliance.list_site_gateways(index)))
            )
            for index, region in enumerate(alliance.topology.regions)
        ]
        return Response(msgspec.json.encode(RegionList(self._services.region_name, regions)))

    async def list_lines(self, request: ApiRequest) -> Response:
        """Read the limit and load of the directions that leave this region, and its interfaces."""
        query = request.parse_query(LineQuery)
        start_interval = None
        if query.start is not None:
            start_interval = int(parse_time_seconds(query.start) // INTERVAL_SECONDS)
        call = control.ListLines(start_interval=start_interval, interval_count=query.interval_count)
        report = await execute_call(self._services, request, call, control.LineReport)
        statuses = lines.describe_lines(self._services.codec.topology, report)
        return Response(msgspec.json.encode(lines.create_listing(statuses, {})))

    async def change_line(self, request: ApiRequest) -> Response:
        """Change the direction that leaves this region, or its interface, or attest a stopped load.

        It needs the owner's control token. 200 carries status `applied`, `pending` or `refused`.
        """
        topology, direction = self._services.codec.topology, self._find_direction(request)
        call = encode_change(topology, direction, request.parse_body(self._change_decoder))
        result = await execute_call(self._services, request, call, control.ChangeResult)
        return Response(msgspec.json.encode(lines.describe_result(topology, call, result)))

    async def read_schedule(self, request: ApiRequest) -> Response:
        """Read the limits of the direction that leaves this region, by default from now on."""
        topology, direction = self._services.codec.topology, self._find_direction(request)
        query = request.parse_query(_ScheduleQuery)
        start, end = (
            None if text is None else parse_time_seconds(text) for text in (query.start, query.end)
        )
        call = control.ReadSchedule(
            direction=direction,
            start_interval=None if start is None else round_to_interval(start, round_up=False),
            end_interval=None if end is None else round_to_interval(end, round_up=True),
        )
        page = await execute_call(self._services, request, call, control.SchedulePage)
        return Response(msgspec.json.encode(lines.describe_schedule(topology, direction, page)))

    async def read_events(self, request: ApiRequest) -> Response:
        """Read the events after `cursor` or `since`, by default from the oldest retained.

        They concern the token's own shifts from this region or, with `line` and its owner's
        control token, every shift on that line's direction from this region. With `sink`, they
        concern the shifts into that sink in this region: all for its owner, and else the token's.
        """
        services = self._services
        topology = services.codec.topology
        query = request.parse_query(_EventQuery)
        positions = events.get_start_positions(len(topology.regions), query.cursor, query.since)
        direction, _ = events.select_counter(topology, services.region_name, query.line, query.sink)
        call = positions[services.region_index].create_call(
            control.ShiftFilter(direction=direction, include_refused=query.include_refused),
            query.limit,
        )
        pages = {
            services.region_index: await execute_call(
                self._services, request, call, control.EventPage
            )
        }
        await services.sink_names.learn_names(pages[services.region_index].rows, ROW_RECORD.size)
        batch = events.merge_pages(services.codec, positions, pages, query.limit)
        return Response(msgspec.json.encode(batch))

    def _find_direction(self, request: ApiRequest) -> int:
        services, line = self._services, request.path_parameters["line"]
        try:
            return lines.find_direction(services.codec.topology, line, services.region_name)
        except InputError as error:
            raise HttpError(404, str(error)) from None


async def execute_call(
    services: GatewayServices,
    request: ApiRequest,
    call: control.ControlCall,
    result_type: type[_Result],
) -> _Result:
    result = await services.execute_call(request.principal, call)
    return msgspec.msgpack.decode(result, type=result_type)
