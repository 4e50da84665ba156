"""The state of one connection to a gateway, and the interface to the code that performs the I/O."""

import math
from collections.abc import Callable
from enum import IntEnum
from typing import Protocol

import msgspec

from cerise.config.alliance import Node
from cerise.errors import UnavailableError
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.wire import REQUEST_SIZES, REQUEST_TAG_WORD


class Transport(Protocol):
    """A TLS connection."""

    def write(self, data: bytes, /) -> None: ...

    def abort(self) -> None: ...

    def read_unacknowledged_seconds(self) -> float:
        """Return the time since TCP's last acknowledgement, or 0 if no sent data awaits one."""


class Driver(Protocol):
    """The effects of a session. Transports and `open_connection` must not call it back."""

    def open_connection(self, link: "Link", /) -> Transport:
        """Connect to `link.gateway`, and later call `handle_connected` or `handle_close`."""

    def call_at(self, time: float, callback: Callable[[float], None], /) -> None:
        """Call `callback(now)` once, with `now >= time`."""

    def deliver_responses(self, records: bytes, /) -> None:
        """Take RESPONSE_RECORDs that are final, or the most informative ones at the timeout."""

    def abandon_request(self, tag: int, is_uncertain: bool, /) -> None:
        """Take a request that ends without an answer. If `is_uncertain`, it may be in the log."""

    def handle_frame(self, link: "Link", kind: int, payload: bytes, /) -> None:
        """Take WELCOME, or a frame that the session does not interpret."""


class LinkState(IntEnum):
    """In order of preference for new requests."""

    # The gateway has shown that it has a leader.
    RESPONSIVE = 0
    # WELCOME has arrived, and the first PING has not returned yet.
    UNVERIFIED = 1
    SILENT = 2
    CONNECTING = 3
    CLOSED = 4


class SentFrame(msgspec.Struct, gc=False):
    """A frame of requests, kept until each has an answer on its connection."""

    kind: int
    records: bytes
    send_time: float
    deadline: float
    # The requests wait for the end of a pause, instead of ending as `overloaded`.
    is_persistent: bool = False
    records_by_tag: dict[int, bytes] | None = None

    def list_tags(self) -> list[int]:
        words = memoryview(self.records).cast("I")
        return words[REQUEST_TAG_WORD :: REQUEST_SIZES[self.kind] // 4].tolist()

    def get_record(self, tag: int) -> bytes:
        if self.records_by_tag is None:
            size = REQUEST_SIZES[self.kind]
            self.records_by_tag = {
                each: self.records[index * size : (index + 1) * size]
                for index, each in enumerate(self.list_tags())
            }
        return self.records_by_tag[tag]


class Link:
    """One connection. Times are monotonic seconds."""

    __slots__ = (
        "acknowledgement_timeout_seconds",
        "call_count",
        "capacity_deadline",
        "check_time",
        "gateway",
        "has_silence_timer",
        "hold_down_end_time",
        "is_leaving",
        "is_watching",
        "overload_time",
        "parser",
        "pending",
        "ping_reply_count",
        "ping_time",
        "receipt_timeout_seconds",
        "receive_time",
        "replace_time",
        "round_trip_seconds",
        "spare_time",
        "state",
        "supports_capacity",
        "timeout_error",
        "transport",
        "wait_start_time",
    )
    transport: Transport

    def __init__(self, gateway: Node, connect_deadline: float) -> None:
        self.gateway = gateway
        # Whether the gateway reports changes of the site's shifts.
        self.is_watching = False
        self.parser = SiteFrameParser()
        self.state = LinkState.CONNECTING
        # The gateway sent GOAWAY, or the manifest no longer lists it.
        self.is_leaving = False
        # The unanswered requests by tag, and when there last were none.
        self.pending: dict[int, SentFrame] = {}
        self.wait_start_time = 0.0
        self.has_silence_timer = False
        # After a silence, other responsive links are preferred until this time. Otherwise 0.
        self.hold_down_end_time = 0.0
        # When it last rejected a request with a pause.
        self.overload_time = -math.inf
        # Whether the gateway knows CAPACITY, until when one is awaited, and when one last returned.
        self.supports_capacity = False
        self.capacity_deadline = self.spare_time = -math.inf
        # Until this time, its silence may be a stall of the whole region.
        self.replace_time = -math.inf
        # The driver's calls in progress, which keep a surplus connection open.
        self.call_count = 0
        # The connect deadline, and afterwards when the pool next considers a PING.
        self.check_time = connect_deadline
        self.receive_time = self.ping_time = -math.inf
        self.ping_reply_count = 0
        # The driver's explanation of why the link is not open yet.
        self.timeout_error: UnavailableError | None = None
        # The shortest one measured.
        self.round_trip_seconds = 0.0
        self.receipt_timeout_seconds = self.acknowledgement_timeout_seconds = math.inf

    @property
    def is_open(self) -> bool:
        return self.state < LinkState.CONNECTING

    @property
    def is_healthy(self) -> bool:
        return self.state is LinkState.RESPONSIVE and not self.is_leaving

    def create_timeout_error(self) -> UnavailableError:
        return self.timeout_error or UnavailableError(f"{self.gateway.name} did not respond")
