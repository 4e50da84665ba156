"""Shifts as users see them, and their conversion from and to wire records."""

import functools
import os
import time
import uuid
from collections.abc import Sequence
from datetime import UTC, datetime
from numbers import Integral
from typing import Literal, cast

import msgspec

from cerise.config.topology import Topology
from cerise.config.units import format_power, format_time, parse_time_seconds
from cerise.errors import InputError
from cerise.protocol.codes import (
    HORIZON_INTERVAL_COUNT,
    INTERVAL_SECONDS,
    MAX_POWER_KW,
    NO_DIRECTION,
    Defect,
    Kind,
    Reason,
    Status,
)
from cerise.protocol.wire import REQUEST_RECORD, Answer, SiteFrame

ShiftStatus = Literal[
    "accepted", "refused", "cancelling", "cancelled", "revoked", "rejected", "unknown", "forgotten"
]
# id_high, id_low, power_kw, start_interval, interval_count, kind, destination
RequestFields = tuple[int, int, int, int, int, int, int]

# The last interval that `datetime` can represent, less the longest window.
MAX_INTERVAL = 253_402_300_800 // INTERVAL_SECONDS - 2**16 - 1
_HORIZON_HOURS = HORIZON_INTERVAL_COUNT * INTERVAL_SECONDS // 3600
_STATUS_NAMES = {status.value: cast(ShiftStatus, status.name.lower()) for status in Status}
_REASON_NAMES = {reason.value: reason.name.lower() for reason in Reason if reason}
_LINE_REASONS = frozenset(
    (Reason.CAPACITY, Reason.CONTENDED, Reason.QUOTA, Reason.LINE_CLOSED, Reason.LINE_UNCONFIRMED)
)
_DEFECT_DETAILS = {
    Defect.KIND: "the request kind is unknown",
    Defect.ID_VERSION: "id is not a version 7 UUID; omit it, or use `cerise shift new-id`",
    Defect.ID_CONFLICT: "id already names a shift with other fields; repeat them or use a new id",
    Defect.POWER: f"power_kw is out of range; use 1 to {MAX_POWER_KW}",
    Defect.UNKNOWN_REGION: "the destination is not a region of this alliance",
    Defect.SAME_REGION: "source and destination are the same region; choose another destination",
    Defect.NO_ROUTE: "no chain of tie-lines connects source and destination",
    Defect.EMPTY_WINDOW: "the window is empty; end it after its start",
    Defect.PAST_WINDOW: "the window starts in the past; start in the current interval or later",
    Defect.DISTANT_WINDOW: f"the window ends too far ahead; end within {_HORIZON_HOURS} hours",
}
_REASON_DETAILS = {
    Reason.REGION_UNREACHABLE: "a region on every route is unreachable; try later with a new id",
    Reason.TIMEOUT: "a region on the route did not vote in time; try again with a new id",
    Reason.EXPIRED: "the id's timestamp is too old; check the clock and use a new id",
    Reason.CURTAILED: "the owner of a line lowered its limit; stop the shift and acknowledge",
    Reason.REGION_RECOVERED: "a region on the route lost its data; stop the shift and acknowledge",
    Reason.OVERLOADED: "the region is overloaded and did nothing; retry later",
    Reason.NO_LEADER: "the region has no leader and did nothing; retry later",
    Reason.REBUILDING: "the region is rebuilding its bookings and did nothing; retry later",
    Reason.CLOCK_AHEAD: "the id's timestamp is in the future; correct the clock",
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
    return format_shift_id(id_high, 1 << 63 | random_bits & (1 << 62) - 1)


def format_shift_id(id_high: int, id_low: int) -> str:
    text = (id_high << 64 | id_low).to_bytes(16).hex()
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"


def parse_shift_id(shift_id: str) -> tuple[int, int]:
    """Return the two halves of a UUID, or raise InputError."""
    try:
        return divmod(uuid.UUID(shift_id.strip()).int, 1 << 64)
    except ValueError:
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
        raise InputError(_DEFECT_DETAILS[Defect.EMPTY_WINDOW])
    if start_seconds < 0:
        raise InputError(_DEFECT_DETAILS[Defect.PAST_WINDOW])
    start_interval = int(start_seconds // INTERVAL_SECONDS)
    end_interval = -int(-end_seconds // INTERVAL_SECONDS)
    if end_interval > MAX_INTERVAL:
        raise InputError(_DEFECT_DETAILS[Defect.DISTANT_WINDOW])
    return start_interval, end_interval - start_interval


def _check_power(name: str, power_kw: int) -> None:
    is_integer = type(power_kw) is int or (
        isinstance(power_kw, Integral) and not isinstance(power_kw, bool)
    )
    if not is_integer or not 0 < power_kw <= MAX_POWER_KW:
        raise InputError(f"{name}={power_kw!r} is invalid; use an int from 1 to {MAX_POWER_KW}")


def encode_reference(kind: Kind, shift_id: str) -> RequestFields:
    """Return the request of `kind`, other than RESERVE, for an existing shift."""
    return (*parse_shift_id(shift_id), 0, 0, 0, kind, 0)


def pack_requests(requests: Sequence[RequestFields], first_tag: int) -> tuple[int, bytes]:
    """Return the kind and payload of a frame of `requests`, which get consecutive tags."""
    pack = REQUEST_RECORD.pack
    records = [
        pack(fields[0], fields[1], tag, *fields[2:])
        for tag, fields in enumerate(requests, first_tag)
    ]
    return SiteFrame.REQUESTS, b"".join(records)


class ShiftRequest(msgspec.Struct, frozen=True, kw_only=True):
    """A request to move load. It books every 5-minute interval that the window touches.

    Sending the same request again returns the shift's recorded state.
    """

    source: str
    destination: str
    power_kw: int
    start: datetime
    end: datetime
    id: str = msgspec.field(default_factory=create_shift_id)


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
    start: datetime | None = None
    end: datetime | None = None
    # The line, interval and free capacity that a refusal or revocation names.
    line: str | None = None
    interval: datetime | None = None
    free_kw: int | None = None
    # The cause and the correction, for people.
    detail: str | None = None


class ShiftCodec:
    """Translates between names and the indexes of one topology."""

    def __init__(self, topology: Topology) -> None:
        self.topology = topology
        self._region_names = {index: region.name for index, region in enumerate(topology.regions)}
        self._region_indexes = {name: index for index, name in self._region_names.items()}
        self._routes: dict[bytes, tuple[str, ...]] = {}

    def get_region_index(self, name: str) -> int:
        """Return the index of region `name`, or raise InputError."""
        index = self._region_indexes.get(name)
        return self.topology.get_region_index(name) if index is None else index

    def get_line_name(self, direction: int) -> str:
        """Return the name of a direction's line, which may be newer than this manifest."""
        lines = self.topology.lines
        return (
            lines[direction // 2].name if direction // 2 < len(lines) else f"line{direction // 2}"
        )

    def get_route(self, directions: bytes) -> tuple[str, ...]:
        """Return the line names of a record's route."""
        route = self._routes.get(directions)
        if route is None:
            route = self._routes[directions] = tuple(
                self.get_line_name(each) for each in directions if each != NO_DIRECTION
            )
        return route

    def encode_reservation(
        self, shift_id: str, destination: str, power_kw: int, window: tuple[float, float]
    ) -> RequestFields:
        """Return a RESERVE request, or raise InputError for a value that the record cannot hold."""
        _check_power("power_kw", power_kw)
        start_interval, interval_count = compute_intervals(*window)
        if interval_count > HORIZON_INTERVAL_COUNT + 1:
            raise InputError(_DEFECT_DETAILS[Defect.DISTANT_WINDOW])
        id_high, id_low = parse_shift_id(shift_id)
        region_index = self.get_region_index(destination)
        return id_high, id_low, power_kw, start_interval, interval_count, Kind.RESERVE, region_index

    def decode_answer(self, answer: Answer) -> Shift:
        """Return the shift that `answer` describes."""
        shift_id = format_shift_id(answer.id_high, answer.id_low)
        status = _STATUS_NAMES[answer.status]
        reason = _REASON_NAMES.get(answer.reason)
        source = self._region_names.get(answer.source)
        detail = None if status == "accepted" and reason is None else self._describe_answer(answer)
        if not answer.power_kw:
            return Shift(shift_id, status, reason, source=source, detail=detail)
        line = interval = free_kw = None
        if answer.limiting_direction != NO_DIRECTION and status in ("refused", "revoked"):
            line = self.get_line_name(answer.limiting_direction)
            interval = get_interval_start(answer.limiting_interval)
            free_kw = answer.free_kw if status == "refused" else None
        return Shift(
            shift_id,
            status,
            reason,
            () if status == "rejected" else self.get_route(answer.route),
            source,
            self._region_names.get(answer.destination),
            answer.power_kw,
            get_interval_start(answer.start_interval),
            get_interval_start(answer.start_interval + answer.interval_count),
            line,
            interval,
            free_kw,
            detail,
        )

    def _describe_answer(self, answer: Answer) -> str | None:
        if answer.status == Status.ACCEPTED:
            return "the window has passed, so the shift can no longer be cancelled"
        if answer.reason == Reason.INVALID:
            return _DEFECT_DETAILS.get(cast(Defect, answer.defect))
        if answer.reason in _LINE_REASONS:
            return _describe_limit(
                answer.reason,
                self.get_line_name(answer.limiting_direction),
                answer.limiting_interval,
                answer.free_kw,
            )
        return _STATUS_DETAILS.get(cast(Status, answer.status)) or _REASON_DETAILS.get(
            cast(Reason, answer.reason)
        )


@functools.lru_cache(maxsize=4096)
def _describe_limit(reason: int, line: str, interval: int, free_kw: int) -> str:
    moment = format_time(interval * INTERVAL_SECONDS)
    if reason == Reason.LINE_CLOSED:
        return f"line {line} is closed at {moment}"
    if reason == Reason.LINE_UNCONFIRMED:
        return (
            f"line {line} takes no new shifts until its owner confirms its limits after a forced "
            "recovery; try later with a new id"
        )
    if reason == Reason.QUOTA:
        return f"the operator's quota on line {line} leaves {format_power(free_kw)} at {moment}"
    description = f"line {line} has {format_power(free_kw)} free at {moment}"
    if reason == Reason.CONTENDED:
        return f"{description} because of undecided requests; a new request may fit"
    return description
