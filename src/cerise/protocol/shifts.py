"""Shifts as users see them, and their conversion from and to wire records."""

import functools
import os
import struct
import time
import uuid
from collections.abc import Sequence
from datetime import UTC, datetime
from numbers import Integral
from typing import Literal, cast

import msgspec

from cerise.config.topology import LAST_INTERFACE_COUNTER, Topology
from cerise.config.units import format_power, format_time, parse_time_seconds
from cerise.errors import InputError
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_SECONDS,
    MAX_DESTINATION_COUNT,
    MAX_POWER_KW,
    NO_DIRECTION,
    SINK_COUNTER,
    InvalidField,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.sink_names import SinkDirectory, encode_name
from cerise.protocol.times import AwareTime
from cerise.protocol.wire import (
    FLEXIBLE_REQUEST_RECORD,
    REQUEST_RECORD,
    RESPONSE_RECORD,
    ShiftResponse,
    SiteFrame,
)

ShiftStatus = Literal[
    "accepted", "refused", "cancelling", "cancelled", "revoked", "rejected", "unknown", "forgotten"
]
# max_delay_intervals, min_power_kw, alternative_count, alternative_destinations, replaced_id_high,
# replaced_id_low
_OptionFields = tuple[int, int, int, bytes, int, int]
# id_high, id_low, power_kw, start_interval, interval_count, kind, destination, options
RequestFields = tuple[int, int, int, int, int, int, int, _OptionFields | None]
_NO_OPTIONS: _OptionFields = (0, 0, 0, b"", 0, 0)
_ID_HALVES = struct.Struct(">QQ")
_RESERVE = Kind.RESERVE.value
# Replaces 32 of an ID's 74 random bits, so that a site recognizes its shifts without its disk.
DAEMON_ID_MARK = "ce415e5d"
_ID_MARK_OFFSET = 24

# The last interval that `datetime` can represent, less the longest window.
MAX_INTERVAL = 253_402_300_800 // INTERVAL_SECONDS - 2**16 - 1
_HORIZON_HOURS = HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS // 3600
_STATUS_NAMES = {status.value: cast(ShiftStatus, status.name.lower()) for status in Status}
# Only a listing has undecided shifts.
_STATUS_NAMES[Status.PENDING] = "unknown"
_REASON_NAMES = {reason.value: reason.name.lower() for reason in Reason if reason}
_LINE_REASONS = frozenset(
    (
        Reason.CAPACITY,
        Reason.CONTENDED,
        Reason.QUOTA,
        Reason.LINE_CLOSED,
        Reason.LINE_UNCONFIRMED,
        Reason.SINK_CAPACITY,
    )
)
_DETAIL_BY_FIELD = {
    InvalidField.KIND: "the request kind is unknown",
    InvalidField.ID_VERSION: "id is not a version 7 UUID; omit it, or use `cerise shift new-id`",
    InvalidField.ID_CONFLICT: (
        "id already names a shift with other fields; repeat them or use a new id"
    ),
    InvalidField.POWER: f"power_kw is out of range; use 1 to {MAX_POWER_KW}",
    InvalidField.UNKNOWN_REGION: "the destination is not a region of this alliance",
    InvalidField.SAME_REGION: (
        "source and destination are the same region; choose another destination"
    ),
    InvalidField.NO_ROUTE: "no chain of tie-lines connects source and destination",
    InvalidField.EMPTY_WINDOW: "the window is empty; end it after its start",
    InvalidField.PAST_WINDOW: (
        "the window starts in the past; start in the current interval or later"
    ),
    InvalidField.DISTANT_WINDOW: (
        f"the window ends too far ahead; end within {_HORIZON_HOURS} hours"
    ),
    InvalidField.MIN_POWER: "the minimum power exceeds the power; lower the minimum",
    InvalidField.LATEST_START: "the latest start is before the start; use a later time",
    InvalidField.DESTINATIONS: (
        f"name 1 to {MAX_DESTINATION_COUNT} destinations, and each only once"
    ),
    InvalidField.REPLACED_UNKNOWN: "the shift to replace is unknown for this site and source",
    InvalidField.REPLACED_FINISHED: "the shift to replace has finished; request a new shift",
    InvalidField.REPLACED_NOT_ACCEPTED: "the shift to replace is not accepted; request a new shift",
    InvalidField.SINK: (
        "sink is unknown in the destination, or over 7 lines away; see `cerise sink list`"
    ),
}
_REASON_DETAILS = {
    Reason.REGION_UNREACHABLE: "a region on every route is unreachable; try later with a new id",
    Reason.TIMEOUT: "a region on the route did not vote in time; try again with a new id",
    Reason.EXPIRED: (
        "the id's timestamp is too old or precedes a recovery of the region, or the start has "
        "passed in a transit region; check the clock and use a new id"
    ),
    Reason.REPLACEMENT_PENDING: (
        "the shift to replace is undecided, or part of another replacement; acknowledge the shift "
        "that was replaced, and try again with a new id"
    ),
    Reason.REPLACED_SHIFT_REVOKED: (
        "the shift to replace was revoked or cancelled; stop it, acknowledge a revocation, and "
        "request a new shift"
    ),
    Reason.REPLACED: "another shift has replaced this one; stop this one and acknowledge",
    Reason.CURTAILED: "the owner of a line lowered its limit; stop the shift and acknowledge",
    Reason.REGION_RECOVERED: "a region on the route lost its data; stop the shift and acknowledge",
    Reason.OVERLOADED: "the region is overloaded and did nothing; retry later",
    Reason.NO_LEADER: "the region has no leader and did nothing; retry later",
    Reason.REBUILDING: "the region is rebuilding its bookings and did nothing; retry later",
    Reason.CLOCK_AHEAD: "the caller's time is ahead of the region's; correct the wrong clock",
    Reason.NOT_FOUND: "this site has no shift with this id",
}
_STATUS_DETAILS = {
    Status.UNKNOWN: "no decision arrived in time; repeat the request with the same id",
    Status.CANCELLING: "the cancellation is final, but not every region has released the capacity",
    Status.FORGOTTEN: "the id is older than the retention period",
}


def create_shift_id() -> str:
    """Return a new version 7 UUID. A region executes it only within a minute of its creation."""
    random_bits = int.from_bytes(os.urandom(10))
    id_high = time.time_ns() // 1_000_000 << 16 | 0x7000 | random_bits >> 68
    shift_id = format_shift_id(id_high, 1 << 63 | random_bits & (1 << 62) - 1)
    return create_shift_id() if has_daemon_mark(shift_id) else shift_id


def add_daemon_mark(shift_id: str) -> str:
    return (
        shift_id[:_ID_MARK_OFFSET]
        + DAEMON_ID_MARK
        + shift_id[_ID_MARK_OFFSET + len(DAEMON_ID_MARK) :]
    )


def has_daemon_mark(shift_id: str) -> bool:
    """Return whether a site daemon created `shift_id`."""
    return shift_id.startswith(DAEMON_ID_MARK, _ID_MARK_OFFSET)


def format_shift_id(id_high: int, id_low: int) -> str:
    text = _ID_HALVES.pack(id_high, id_low).hex()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"


def parse_shift_id(shift_id: str) -> tuple[int, int]:
    """Return the two halves of a UUID, or raise InputError."""
    try:
        # The usual form is parsed four times faster without the uuid module.
        if len(shift_id) == 36 and len(digits := shift_id.replace("-", "")) == 32:
            return _ID_HALVES.unpack(bytes.fromhex(digits))
        return divmod(uuid.UUID(shift_id.strip()).int, 1 << 64)
    except (ValueError, struct.error):
        raise InputError(
            f"id={shift_id[:64]!r} is not a UUID; use the id that the request returned"
        ) from None


def parse_id_time_seconds(shift_id: str) -> float:
    """Return the Unix time in `shift_id`. A window relative to it is the same in every retry."""
    id_high, _ = parse_shift_id(shift_id)
    if id_high >> 12 & 0xF != 7:
        raise InputError(f"id={shift_id[:64]!r} is not a version 7 UUID; use `cerise shift new-id`")
    return (id_high >> 16) / 1000


@functools.lru_cache(maxsize=2048)
def get_interval_start(interval: int) -> datetime:
    """Return the UTC time at which `interval` begins."""
    return datetime.fromtimestamp(min(interval, MAX_INTERVAL) * INTERVAL_SECONDS, UTC)


def get_unix_seconds(name: str, moment: datetime) -> float:
    """Return the Unix time of the parameter `name`, or raise InputError if it has no time zone."""
    if moment.utcoffset() is None:
        raise InputError(f"{name}={moment.isoformat()} has no time zone; pass an aware datetime")
    return moment.timestamp()


def parse_start_seconds(text: str, now_seconds: float | None = None) -> float:
    """Return the Unix time of `text`. A relative time means the start of its interval."""
    seconds = parse_time_seconds(text, now_seconds)
    return seconds if text.lstrip()[0].isdigit() else seconds - seconds % INTERVAL_SECONDS


def compute_intervals(start_seconds: float, end_seconds: float) -> tuple[int, int]:
    """Return the first interval and the interval count that cover a window entirely."""
    if end_seconds <= start_seconds:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.EMPTY_WINDOW])
    if start_seconds < 0:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.PAST_WINDOW])
    start_interval = int(start_seconds // INTERVAL_SECONDS)
    end_interval = -int(-end_seconds // INTERVAL_SECONDS)
    if end_interval > MAX_INTERVAL:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.DISTANT_WINDOW])
    return start_interval, end_interval - start_interval


def _check_power(name: str, power_kw: int) -> None:
    is_integer = type(power_kw) is int or (
        isinstance(power_kw, Integral) and not isinstance(power_kw, bool)
    )
    if not is_integer or not 0 < power_kw <= MAX_POWER_KW:
        raise InputError(f"{name}={power_kw!r} is invalid; use an int from 1 to {MAX_POWER_KW}")


def _encode_min_power(min_power_kw: int | None, power_kw: int) -> int:
    if min_power_kw is None:
        return 0
    _check_power("min_power_kw", min_power_kw)
    if min_power_kw > power_kw:
        raise InputError(
            f"min_power_kw={min_power_kw}, power_kw={power_kw}: "
            + _DETAIL_BY_FIELD[InvalidField.MIN_POWER]
        )
    return min_power_kw


def _encode_delay(start_seconds: float, latest_start_seconds: float | None) -> int:
    """Return the whole intervals by which the load can be delayed without starting too late."""
    if latest_start_seconds is None:
        return 0
    if latest_start_seconds < start_seconds:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.LATEST_START])
    interval_count = int((latest_start_seconds - start_seconds) // INTERVAL_SECONDS)
    if interval_count > HORIZON_INTERVAL_COUNT:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.DISTANT_WINDOW])
    return interval_count


def _encode_replaced_id(replaces: str | None) -> tuple[int, int]:
    if replaces is None:
        return 0, 0
    halves = parse_shift_id(replaces)
    # A zero would mean that the request replaces nothing.
    if not halves[0]:
        raise InputError(_DETAIL_BY_FIELD[InvalidField.REPLACED_UNKNOWN])
    return halves


def encode_reference(kind: Kind, shift_id: str, time_seconds: float = 0) -> RequestFields:
    """Return the request of `kind`, other than RESERVE, for an existing shift.

    Only a cancellation carries `time_seconds`, the caller's Unix time. 0 is unknown.
    """
    caller_seconds = min(int(time_seconds), 2**32 - 1) if kind is Kind.CANCEL else 0
    return (*parse_shift_id(shift_id), 0, caller_seconds, 0, kind, 0, None)


def pack_requests(requests: Sequence[RequestFields], first_tag: int) -> tuple[int, bytes]:
    """Return the kind and payload of a frame of `requests`, which get consecutive tags."""
    if any(fields[7] for fields in requests):
        records = [
            FLEXIBLE_REQUEST_RECORD.pack(*fields[:2], tag, *fields[2:7], *fields[7] or _NO_OPTIONS)
            for tag, fields in enumerate(requests, first_tag)
        ]
        return SiteFrame.FLEXIBLE_REQUESTS, b"".join(records)
    pack = REQUEST_RECORD.pack
    records = [
        pack(high, low, tag, power_kw, start, count, kind, destination)
        for tag, (high, low, power_kw, start, count, kind, destination, _) in enumerate(
            requests, first_tag
        )
    ]
    return SiteFrame.REQUESTS, b"".join(records)


class ShiftRequest(msgspec.Struct, frozen=True, kw_only=True):
    """A request to move load. It books every 5-minute interval that the window touches.

    Sending the same request again returns the shift's recorded state.
    """

    source: str
    # One region, or up to four in order of preference.
    destination: str | Sequence[str]
    power_kw: int
    start: datetime
    end: datetime
    id: str = msgspec.field(default_factory=create_shift_id)
    # Grant the most that fits from this to `power_kw`.
    min_power_kw: int | None = None
    # Take the earliest start from `start` to this time at which the whole duration fits.
    latest_start: datetime | None = None
    # The ID of the site's accepted shift from the same source that this one changes.
    replaces: str | None = None
    # The sink in the only destination that is to host the load.
    sink: str | None = None


class Shift(msgspec.Struct, frozen=True, gc=False):
    """The state of a shift, or the result of an attempt. Only `accepted` permits moving load."""

    id: str
    status: ShiftStatus
    reason: str | None = None
    # The names of the lines from source to destination.
    route: tuple[str, ...] = ()
    source: str | None = None
    destination: str | None = None
    power_kw: int | None = None
    start: AwareTime | None = None
    end: AwareTime | None = None
    # The line, interval and free capacity that a refusal or revocation names.
    line: str | None = None
    interval: AwareTime | None = None
    free_kw: int | None = None
    # The cause and the correction, for people.
    detail: str | None = None
    # The interface that was the limit. The shift uses it by `line`.
    interface: str | None = None
    sink: str | None = None


class ShiftListing(msgspec.Struct, frozen=True):
    """Shifts by start time, and the error of each region whose shifts are missing."""

    shifts: list[Shift]
    unavailable_regions: dict[str, str] = {}


class ShiftCodec:
    """Translates between names and the indexes of one topology."""

    def __init__(self, topology: Topology, sinks: SinkDirectory | None = None) -> None:
        self.topology = topology
        self.sinks = sinks or SinkDirectory()
        self._region_names = {index: region.name for index, region in enumerate(topology.regions)}
        self._region_indexes = {name: index for index, name in self._region_names.items()}
        self._routes: dict[bytes, tuple[str, ...]] = {}
        # How often a line or interface that `topology` lacks has been given a placeholder.
        self.placeholder_count = 0

    def get_region_index(self, name: str) -> int:
        """Return the index of region `name`, or raise InputError."""
        index = self._region_indexes.get(name)
        return self.topology.get_region_index(name) if index is None else index

    def get_line_name(self, direction: int) -> str:
        """Return the name of a direction's line, which may be newer than this manifest."""
        lines = self.topology.lines
        if direction // 2 < len(lines):
            return lines[direction // 2].name
        self.placeholder_count += 1
        return f"line{direction // 2}"

    def get_route(self, directions: bytes) -> tuple[str, ...]:
        """Return the line names of a record's route."""
        route = self._routes.get(directions)
        if route is None:
            placeholder_count = self.placeholder_count
            route = tuple(self.get_line_name(each) for each in directions if each != NO_DIRECTION)
            if self.placeholder_count == placeholder_count:
                self._routes[directions] = route
        return route

    def encode_request(self, request: ShiftRequest) -> RequestFields:
        """Return the fields of `request`, or raise InputError."""
        latest_start = request.latest_start
        return self.encode_reservation(
            request.id,
            request.destination,
            request.power_kw,
            (get_unix_seconds("start", request.start), get_unix_seconds("end", request.end)),
            request.min_power_kw,
            None if latest_start is None else get_unix_seconds("latest_start", latest_start),
            request.replaces,
            request.sink,
        )

    def encode_reservation(
        self,
        shift_id: str,
        destination: str | Sequence[str],
        power_kw: int,
        window: tuple[float, float],
        min_power_kw: int | None = None,
        latest_start_seconds: float | None = None,
        replaces: str | None = None,
        sink: str | None = None,
    ) -> RequestFields:
        """Return a RESERVE request, or raise InputError for a value that the record cannot hold."""
        _check_power("power_kw", power_kw)
        start, count = compute_intervals(*window)
        if count > HORIZON_INTERVAL_COUNT + 1:
            raise InputError(_DETAIL_BY_FIELD[InvalidField.DISTANT_WINDOW])
        id_high, id_low = parse_shift_id(shift_id)
        if isinstance(destination, str):
            region_index, alternatives = self.get_region_index(destination), b""
        else:
            region_index, alternatives = self._encode_destinations(destination)
        options, alternative_count = None, len(alternatives)
        if sink is not None:
            if alternatives:
                raise InputError(f"sink={sink[:64]!r} is in one region; name only that destination")
            alternative_count, alternatives = encode_name(sink)[0], encode_name(sink)[1:]
        if alternatives or (min_power_kw, latest_start_seconds, replaces) != (None, None, None):
            options = (
                _encode_delay(window[0], latest_start_seconds),
                _encode_min_power(min_power_kw, power_kw),
                alternative_count,
                alternatives,
                *_encode_replaced_id(replaces),
            )
        return id_high, id_low, power_kw, start, count, _RESERVE, region_index, options

    def decode_responses(
        self, records: bytes, layout: struct.Struct = RESPONSE_RECORD
    ) -> list[Shift]:
        """Return the shifts in `records`, each of which `layout` unpacks to an Answer."""
        return [
            self.decode_response(ShiftResponse(*fields)) for fields in layout.iter_unpack(records)
        ]

    def decode_response(self, response: ShiftResponse) -> Shift:
        """Return the shift that `response` describes."""
        shift_id = format_shift_id(response.id_high, response.id_low)
        status = _STATUS_NAMES[response.status]
        reason = _REASON_NAMES.get(response.reason)
        source = self._region_names.get(response.source)
        detail = (
            None if status == "accepted" and reason is None else self._describe_response(response)
        )
        if not response.power_kw:
            return Shift(shift_id, status, reason, source=source, detail=detail)
        line = interval = free_kw = None
        # A region that votes no for its own state names no interval.
        has_limit = response.limiting_direction != NO_DIRECTION and response.limiting_interval != 0
        if has_limit and status in ("refused", "revoked"):
            line = self.get_line_name(response.limiting_direction)
            interval = get_interval_start(response.limiting_interval)
            free_kw = response.free_kw if status == "refused" else None
        return Shift(
            shift_id,
            status,
            reason,
            () if status == "rejected" else self.get_route(response.route),
            source,
            self._region_names.get(response.destination),
            response.power_kw,
            get_interval_start(response.start_interval),
            get_interval_start(response.start_interval + response.interval_count),
            line,
            interval,
            free_kw,
            detail,
            None if line is None else self._get_interface_name(response.validation_error),
            self._get_sink_name(response) if response.sink_number else None,
        )

    def _get_sink_name(self, response: ShiftResponse) -> str | None:
        if response.status == Status.REJECTED:
            return None
        return self.sinks.get_name(response.destination, response.sink_number)

    def _get_interface_name(self, counter: int) -> str | None:
        """Return the name of a limiting interface, which may be newer than this manifest."""
        if not 0 < counter <= LAST_INTERFACE_COUNTER:
            return None
        interface = self.topology.find_interface(counter)
        if interface:
            return interface.name
        self.placeholder_count += 1
        return f"interface{LAST_INTERFACE_COUNTER - counter}"

    def _encode_destinations(self, names: Sequence[str]) -> tuple[int, bytes]:
        if not 0 < len(set(names)) == len(names) <= MAX_DESTINATION_COUNT:
            raise InputError(_DETAIL_BY_FIELD[InvalidField.DESTINATIONS])
        indexes = bytes(map(self.get_region_index, names))
        return indexes[0], indexes[1:]

    def _describe_response(self, response: ShiftResponse) -> str | None:
        if response.status == Status.ACCEPTED:
            return "the window has passed, so the shift can no longer be cancelled"
        if response.reason == Reason.INVALID:
            return _DETAIL_BY_FIELD.get(cast(InvalidField, response.validation_error))
        if response.status == Status.REJECTED and response.reason == Reason.REGION_UNREACHABLE:
            # Another group or an earlier copy may have booked the ID, so a new one is not safe.
            return "the region reaches no other and did nothing; retry later with the same id"
        interface = self._get_interface_name(response.validation_error)
        # A recovery loses the limit of a shift that ended before cluster version 7.
        is_limit_known = response.limiting_direction != NO_DIRECTION
        if response.reason in _LINE_REASONS and not is_limit_known:
            return "a line, interface or sink of the route did not admit the shift"
        if response.reason == Reason.CURTAILED and response.sink_number and not is_limit_known:
            return "a line's limit or the sink's offer was lowered; stop the shift and acknowledge"
        if response.reason in _LINE_REASONS:
            subject = f"line {self.get_line_name(response.limiting_direction)}"
            if interface is not None:
                subject = f"interface {interface}"
            elif response.validation_error == SINK_COUNTER:
                subject = "the sink"
            return _describe_limit(
                response.reason, subject, response.limiting_interval, response.free_kw
            )
        if response.reason == Reason.CURTAILED and response.validation_error == SINK_COUNTER:
            return "the owner of the sink lowered its offer; stop the shift and acknowledge"
        if response.reason == Reason.CURTAILED and interface:
            return f"the limit of interface {interface} was lowered; stop the shift and acknowledge"
        return _STATUS_DETAILS.get(cast(Status, response.status)) or _REASON_DETAILS.get(
            cast(Reason, response.reason)
        )


@functools.lru_cache(maxsize=4096)
def _describe_limit(reason: int, subject: str, interval: int, free_kw: int) -> str:
    moment = format_time(interval * INTERVAL_SECONDS)
    if reason == Reason.LINE_CLOSED:
        return f"{subject} is closed at {moment}"
    if reason == Reason.LINE_UNCONFIRMED:
        return (
            f"{subject} takes no new shifts until its owner confirms its limits after a forced "
            "recovery; try later with a new id"
        )
    if reason == Reason.SINK_CAPACITY:
        return f"the sink has {format_power(free_kw)} free for this operator at {moment}"
    if reason == Reason.QUOTA:
        return f"the quota or default share on {subject} leaves {format_power(free_kw)} at {moment}"
    description = f"{subject} has {format_power(free_kw)} free at {moment}"
    if reason == Reason.CONTENDED:
        cause = "undecided requests were in the way, or not every option was tried"
        return f"{description}; {cause}, so a new request may fit"
    return description
