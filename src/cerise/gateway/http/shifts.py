"""The shift endpoints. Requests run without a task, on the dispatcher's callbacks."""

import functools
import itertools
import operator
import time
from collections import Counter
from collections.abc import Callable
from typing import Annotated

import msgspec

from cerise.errors import InputError
from cerise.gateway.authorization import get_site_key
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.gateway.senders import Sender
from cerise.gateway.services import GatewayServices, format_gateway_url
from cerise.identity.principal import TokenRole
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_SECONDS,
    MAX_DESTINATION_COUNT,
    MAX_POWER_KW,
    InvalidField,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.control import SCAN_CURSOR, ListShifts, ShiftPage
from cerise.protocol.shifts import (
    RequestFields,
    Shift,
    encode_reference,
    pack_requests,
    parse_id_time_seconds,
    parse_start_seconds,
)
from cerise.protocol.wire import REQUEST_SIZES, RESPONSE_RECORD, ROW_RECORD, ShiftResponse
from cerise.transport.http.messages import (
    HttpError,
    LazyResponse,
    Response,
    create_problem_response,
)

MAX_BATCH_SIZE = 1000
_MAX_SHIFT_BYTES = 1024
_get_tag = operator.itemgetter(ShiftResponse.__struct_fields__.index("tag"))
_ShiftId = Annotated[
    str,
    msgspec.Meta(
        description="A version 7 UUID from the last minute. Repeating it returns the same shift.",
        extra_json_schema={"format": "uuid"},
    ),
]
_RETRY_HEADERS = (("retry-after", "1"),)
_STATUS_CODES_BY_REASON: dict[int, int] = {
    Reason.INVALID: 400,
    Reason.CLOCK_AHEAD: 400,
    Reason.UNAUTHORIZED: 403,
    Reason.NOT_FOUND: 404,
    Reason.OVERLOADED: 429,
}
# The shifts of one second mostly have the same few starts.
_parse_start_seconds = functools.lru_cache(maxsize=4096)(parse_start_seconds)
_encode_json = msgspec.json.Encoder().encode


class NewShift(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """A request to move load out of this gateway's region."""

    # The gateway never chooses it: the client could not repeat a request whose response is lost.
    id: _ShiftId
    destination: (
        Annotated[str, msgspec.Meta(examples=["south"])]
        | Annotated[
            list[str],
            msgspec.Meta(
                min_length=1,
                max_length=MAX_DESTINATION_COUNT,
                description="In order of preference.",
            ),
        ]
    )
    power_kw: Annotated[int, msgspec.Meta(ge=1, le=MAX_POWER_KW, examples=[300_000])]
    duration_seconds: Annotated[
        int, msgspec.Meta(ge=1, le=HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS, examples=[900])
    ]
    start: Annotated[
        str,
        msgspec.Meta(
            description="RFC 3339, or relative to the time in id.", examples=["+10m"], max_length=64
        ),
    ] = "now"
    source: Annotated[str, msgspec.Meta(description="Must be the gateway's region.")] | None = None
    min_power_kw: (
        Annotated[
            int, msgspec.Meta(ge=1, le=MAX_POWER_KW, description="The smallest acceptable grant.")
        ]
        | None
    ) = None
    latest_start: (
        Annotated[str, msgspec.Meta(description="The start may be delayed to this.", max_length=64)]
        | None
    ) = None
    replaces: (
        Annotated[
            str, msgspec.Meta(description="The id of an accepted shift that this one changes.")
        ]
        | None
    ) = None
    sink: (
        Annotated[str, msgspec.Meta(description="The sink in the only destination.", max_length=64)]
        | None
    ) = None

    def parse_time(self, text: str) -> float:
        """Return the Unix time of `text`. It uses no clock, so every retry has the same window."""
        return _parse_start_seconds(text, parse_id_time_seconds(self.id) // 1)


class NewShiftBatch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Requests that are decided independently, in order."""

    shifts: Annotated[list[NewShift], msgspec.Meta(min_length=1, max_length=MAX_BATCH_SIZE)]


class ShiftList(msgspec.Struct, frozen=True, omit_defaults=True):
    """Shifts. For a batch, they are in the order of the requests."""

    shifts: list[Shift]
    next_cursor: Annotated[str, msgspec.Meta(description="Pass it as cursor for more.")] | None = (
        None
    )


class PageQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The position in a list of shifts."""

    cursor: Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{2}){0,64}$")] = ""


class _EmptyBody(msgspec.Struct, forbid_unknown_fields=True):
    """Many HTTP libraries send `{}` or `null` if there is nothing to send."""


class ShiftEndpoints:
    """Requests, lookups, cancellations and acknowledgements of the token's site."""

    def __init__(self, services: GatewayServices) -> None:
        self._services = services
        self._shift_decoder = msgspec.json.Decoder(NewShift)
        self._empty_decoder: msgspec.json.Decoder[_EmptyBody | None] = msgspec.json.Decoder(
            _EmptyBody | None
        )
        self._batch_decoder = msgspec.json.Decoder(NewShiftBatch)
        # The unanswered records of requests with a replacement, whose old shift may be on disk.
        self._replacing_counts_by_site: Counter[int] = Counter()

    def list_endpoints(self) -> list[Endpoint]:
        statuses = (202, 409, 410, 421, 429)
        references = [
            ("GET", "/v1/shifts/{id}", self.get_shift),
            ("POST", "/v1/shifts/{id}/cancellation", self.cancel_shift),
            ("POST", "/v1/shifts/{id}/acknowledgement", self.acknowledge_revocation),
        ]
        return [
            Endpoint(
                "POST",
                "/v1/shifts",
                self.request_shift,
                Shift,
                NewShift,
                max_body_bytes=4 * _MAX_SHIFT_BYTES,
                is_concurrent=True,
                extra_statuses=statuses,
            ),
            Endpoint(
                "POST",
                "/v1/shift-batches",
                self.request_shifts,
                ShiftList,
                NewShiftBatch,
                max_body_bytes=MAX_BATCH_SIZE * _MAX_SHIFT_BYTES,
                extra_statuses=(421,),
                is_concurrent=True,
            ),
            *(
                Endpoint(
                    *reference,
                    Shift,
                    max_body_bytes=_MAX_SHIFT_BYTES,
                    path_types={"id": _ShiftId},
                    is_concurrent=True,
                    extra_statuses=statuses,
                )
                for reference in references
            ),
            Endpoint("GET", "/v1/shifts", self.list_shifts, ShiftList, query_type=PageQuery),
        ]

    def request_shift(self, request: ApiRequest) -> None:
        """Request a shift.

        200 carries the decision, which may be a refusal. 202 carries status `unknown` or
        `cancelling`: repeat the request with the same id.
        """
        site_key = get_site_key(request.principal)
        shift = request.parse_body(self._shift_decoder)
        fields = self._encode_shift(shift)
        self._submit_request(site_key, fields, request.respond, shift.replaces is not None)

    def request_shifts(self, request: ApiRequest) -> None:
        """Request several shifts.

        A malformed item fails the whole batch, which books nothing. Otherwise each item has its
        own status.
        """
        site_key = get_site_key(request.principal)
        requests, batch = [], request.parse_body(self._batch_decoder)
        for index, shift in enumerate(batch.shifts):
            try:
                requests.append(self._encode_shift(shift))
            except InputError as error:
                raise InputError(f"shifts[{index}]: {error}") from None
        records, size = bytearray(), len(requests) * RESPONSE_RECORD.size
        revocations = self._services.revocations.late_revocations.get_cursor(site_key)

        def create_response() -> Response:
            responses = sorted(RESPONSE_RECORD.iter_unpack(records), key=_get_tag)
            ordered = b"".join(itertools.starmap(RESPONSE_RECORD.pack, responses))
            shifts = self._services.codec.decode_responses(revocations.replace_acceptances(ordered))
            return Response(_encode_json(ShiftList(shifts)))

        def receive_responses(payload: bytes) -> None:
            records.extend(payload)
            if len(records) == size:
                respond = functools.partial(request.respond, create_response)
                self._services.sink_names.call_with_names(bytes(records), respond)

        has_replacement = any(shift.replaces is not None for shift in batch.shifts)
        self._submit_requests(Sender(site_key, receive_responses), requests, has_replacement)

    def get_shift(self, request: ApiRequest) -> None:
        """Read the current state of a shift."""
        self._submit_reference(request, Kind.LOOKUP)

    def cancel_shift(self, request: ApiRequest) -> None:
        """Cancel a shift, even if its request has not arrived yet."""
        self._submit_reference(request, Kind.CANCEL)

    def acknowledge_revocation(self, request: ApiRequest) -> None:
        """Confirm that the load of a revoked shift has stopped, which frees its capacity."""
        self._submit_reference(request, Kind.ACKNOWLEDGE_REVOCATION)

    async def list_shifts(self, request: ApiRequest) -> LazyResponse:
        """List the token's unfinished shifts from this region that hold capacity."""
        cursor = bytes.fromhex(request.parse_query(PageQuery).cursor)
        page, rows = ShiftPage(b"", cursor, has_more=True), b""
        revocations = None
        if request.principal.role is TokenRole.SITE:
            site_key = get_site_key(request.principal)
            revocations = self._services.revocations.late_revocations.get_cursor(site_key)
        max_size = MAX_BATCH_SIZE * ROW_RECORD.size
        while page.has_more and len(rows) < max_size:
            call = ListShifts(cursor=page.next_cursor, limit=MAX_BATCH_SIZE)
            result = await self._services.execute_call(request.principal, call)
            page = msgspec.msgpack.decode(result, type=ShiftPage)
            rows += page.rows[: max_size + ROW_RECORD.size - len(rows)]
        next_cursor = page.next_cursor.hex() if page.has_more else None
        if len(rows) > max_size:
            row = ShiftResponse(*ROW_RECORD.unpack_from(rows, max_size))
            next_cursor = SCAN_CURSOR.pack(row.id_high, row.id_low, row.site_key, 0).hex()
        await self._services.sink_names.learn_names(rows, ROW_RECORD.size)

        def create_response() -> Response:
            listed = rows[:max_size]
            if revocations is not None:
                listed = revocations.replace_acceptances(listed, ROW_RECORD.size)
            shifts = self._services.codec.decode_responses(listed, ROW_RECORD)
            return Response(_encode_json(ShiftList(shifts, next_cursor)))

        return create_response

    def _encode_shift(self, shift: NewShift) -> RequestFields:
        codec = self._services.codec
        if shift.source is not None:
            self._check_source(codec.get_region_index(shift.source))
        start_seconds = shift.parse_time(shift.start)
        return codec.encode_reservation(
            shift.id,
            shift.destination,
            shift.power_kw,
            (start_seconds, start_seconds + shift.duration_seconds),
            shift.min_power_kw,
            None if shift.latest_start is None else shift.parse_time(shift.latest_start),
            shift.replaces,
            shift.sink,
        )

    def _check_source(self, region_index: int) -> None:
        if region_index != self._services.region_index:
            first, *others = self._services.context.alliance.list_site_gateways(region_index)
            gateways = [first, *(gateway for gateway in others if gateway.is_standby)]
            raise HttpError(
                421,
                f"this gateway serves source={self._services.region_name}; send the request to "
                f"{' or '.join(map(format_gateway_url, gateways))}",
            )

    def _submit_reference(self, request: ApiRequest, kind: Kind) -> None:
        site_key = get_site_key(request.principal)
        if request.body.strip():
            request.parse_body(self._empty_decoder)
        fields = encode_reference(kind, request.path_parameters["id"])
        self._submit_request(site_key, fields, request.respond)

    def _submit_request(
        self,
        site_key: int,
        fields: RequestFields,
        respond: Callable[[LazyResponse], None],
        is_replacement: bool = False,
    ) -> None:
        revocations = self._services.revocations.late_revocations.get_cursor(site_key)

        def create_response(record: bytes) -> Response:
            # A revocation does not show that a cancellation or acknowledgement has arrived.
            if fields[5] in (Kind.RESERVE, Kind.LOOKUP):
                record = revocations.replace_acceptances(record)
            return self._create_response(ShiftResponse(*RESPONSE_RECORD.unpack(record)))

        def receive_response(record: bytes) -> None:
            response = functools.partial(create_response, bytes(record))
            if ShiftResponse(*RESPONSE_RECORD.unpack(record)).sink_number:
                self._services.sink_names.call_with_names(record, lambda: respond(response))
            else:
                respond(response)

        self._submit_requests(Sender(site_key, receive_response), [fields], is_replacement)

    def _submit_requests(
        self, sender: Sender, requests: list[RequestFields], has_replacement: bool
    ) -> None:
        kind, records = pack_requests(requests, first_tag=0)
        follows_replacement = sender.site_key in self._replacing_counts_by_site
        if has_replacement:
            self._count_unanswered(sender, len(requests))
        self._services.dispatcher.submit_requests(
            sender,
            records,
            time.monotonic(),
            REQUEST_SIZES[kind],
            is_ordered=True,
            follows_earlier=follows_replacement,
        )
        self._services.request_step()

    def _count_unanswered(self, sender: Sender, request_count: int) -> None:
        counts, site_key = self._replacing_counts_by_site, sender.site_key
        receive_responses = sender.receive_responses

        def count_responses(payload: bytes) -> None:
            counts[site_key] -= len(payload) // RESPONSE_RECORD.size
            if not counts[site_key]:
                del counts[site_key]
            receive_responses(payload)

        counts[site_key] += request_count
        sender.receive_responses = count_responses

    def _create_response(self, response: ShiftResponse) -> Response:
        shift = self._services.codec.decode_response(response)
        if shift.status not in ("rejected", "forgotten"):
            # `unknown` is no 5xx, which means that the request did nothing.
            is_final = shift.status not in ("unknown", "cancelling")
            return Response(_encode_json(shift), 200 if is_final else 202)
        if response.status == Status.FORGOTTEN:
            status = 410
        elif response.validation_error == InvalidField.ID_CONFLICT:
            status = 409
        else:
            status = _STATUS_CODES_BY_REASON.get(response.reason, 503)
        headers = _RETRY_HEADERS if status in (429, 503) else ()
        return create_problem_response(
            HttpError(status, f"shift {shift.id}: {shift.detail}", headers)
        )
