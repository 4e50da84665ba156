"""Connects the client's session of a generated site to the socket loop and the exchange log."""

import math
import random
import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

from cerise.bench.load.direct_requests import DirectRequests
from cerise.bench.load.exchange_log import RESPONSE_SIZE, create_response
from cerise.bench.load.generator import Generator, GeneratorPlan
from cerise.bench.load.record import NO_GATEWAY, Origin
from cerise.bench.load.revoked_shifts import RevokedShifts
from cerise.bench.load.sockets import SocketLoop, TlsSocket
from cerise.client.async_client import DEFAULT_TIMEOUT_SECONDS
from cerise.client.link import Link, SentFrame
from cerise.client.session import SiteSession
from cerise.config.alliance import Role
from cerise.errors import CeriseError, UnavailableError
from cerise.protocol.codes import SITE_INDEX_BITS, InvalidField, Status
from cerise.protocol.frames import SiteFrameParser
from cerise.protocol.outcomes import DECISIONS, is_final
from cerise.protocol.wire import (
    FRAME_HEADER,
    RESPONSE_STATUS_FIELDS,
    RESPONSE_STATUS_OFFSET,
    RESPONSE_TAG_WORD,
    SiteFrame,
    encode_frame,
)
from cerise.transport.batch.openssl import create_client_context
from cerise.transport.batch.segments import NO_DESCRIPTOR, NO_OWNER

_RESUBMIT_SECONDS = 0.2
_RESPONSES = SiteFrame.ANSWERS.value
_RECEIPT, _REVOCATIONS = SiteFrame.RECEIPT.value, SiteFrame.REVOCATIONS.value
_GATEWAY, _RESULT = Origin.GATEWAY.value, Origin.RESULT.value
_HEADER_SIZE = FRAME_HEADER.size


class SiteGroup(Generator):
    """What the sites of one process share. Sequences are by site index."""

    def __init__(self, plan: GeneratorPlan) -> None:
        super().__init__(plan)
        self.tls_context = create_client_context(self.alliance.ca_certificate_pem)
        self.random = random.Random()
        regions = range(len(self.alliance.topology.regions))
        self.gateways = [
            self.alliance.list_nodes(Role.GATEWAY, x, includes_standby=True) for x in regions
        ]
        self.uncertain_tags: set[int] = set()
        self.careless_flags = [
            key >> 8 + SITE_INDEX_BITS < plan.careless_operator_count for key in self.tokens
        ]
        self.direct_requests = DirectRequests(
            self.log,
            self.careless_flags,
            self._read_unacknowledged_seconds,
            self._receive_revocations,
        )
        self.loop = SocketLoop(self.direct_requests.take_responses)
        self.revoked_shifts = RevokedShifts(self, self.loop, self.direct_requests)
        # The connection of `SiteSession.get_direct_link`.
        self.direct_sockets: list[TlsSocket | None] = [None] * len(self.tokens)
        self.receive_times = self.direct_requests.receive_times

    def handle_welcome(self, site: "SiteDriver", now: float) -> None:
        raise NotImplementedError

    def _read_unacknowledged_seconds(self, site_index: int) -> float:
        socket = self.direct_sockets[site_index]
        return 0.0 if socket is None else socket.read_unacknowledged_seconds()

    def _receive_revocations(self, descriptor: int, payload: bytes, now: float) -> None:
        cast(_RecordedSocket, self.loop.sockets[descriptor]).receive_revocations(payload, now)


class _RecordedSocket(TlsSocket):
    """Logs the requests and answers of one connection, and takes the direct requests' decisions."""

    __slots__ = ("_group", "_link", "_parser", "_site", "_site_index")

    def __init__(self, group: SiteGroup, site: "SiteDriver", link: Link) -> None:
        super().__init__(group.loop, group.tls_context, link.gateway)
        self._group, self._site, self._site_index, self._link = group, site, site.index, link
        self._parser = SiteFrameParser()

    def write(self, data: bytes | memoryview) -> None:
        if (written := self._group.log.written.get(data[4])) is not None:
            written += data[_HEADER_SIZE:]
        TlsSocket.write(self, data)

    def on_open(self) -> None:
        self._site.session.handle_connected(self._link, time.monotonic())

    def on_data(self, data: bytes) -> None:
        now, group = time.monotonic(), self._group
        for kind, payload in self._parser.parse_frames(data):
            if kind == _RESPONSES and not len(payload) % RESPONSE_SIZE:
                self._handle_responses(payload, now)
            elif kind == _REVOCATIONS:
                self.receive_revocations(payload, now)
            elif kind == _RECEIPT and group.direct_sockets[self._site_index] is self:
                group.receive_times[self._site_index] = now
            else:
                self._site.receive_frame(self._link, kind, payload, now)
        self.set_owner(NO_OWNER if self._parser.partial_frame else self._site_index)

    def receive_revocations(self, payload: bytes, now: float) -> None:
        """Take a REVOCATIONS frame, of which a session would use only the arrival time."""
        group, self._link.receive_time = self._group, now
        if group.direct_sockets[self._site_index] is self:
            group.receive_times[self._site_index] = now
        group.revoked_shifts.receive_revocations(self._site_index, payload, now)

    def on_error(self, error: Exception) -> None:
        failure = UnavailableError(f"{self._link.gateway.name}: {error}")
        self._site.handle_close(self._link, failure, time.monotonic())

    def _handle_responses(self, responses: bytes, now: float) -> None:
        group, site = self._group, self._site
        tags = memoryview(responses).cast("I")[RESPONSE_TAG_WORD :: RESPONSE_SIZE // 4]
        frames = group.direct_requests.take_frames(tags)
        site.last_responses, site.last_log_index = responses, len(group.log.origins)
        group.log.append_responses(responses, now, _GATEWAY)
        site.receive_responses(self._link, frames, responses, now)
        site.last_responses = b""


class SiteDriver:
    """The driver of one session. It submits a request again until the outcome is certain."""

    def __init__(self, group: SiteGroup, index: int, connection_key: int) -> None:
        self.index = index
        # The ANSWERS frame that the session is processing, which it usually delivers unchanged.
        self.last_responses, self.last_log_index = b"", 0
        self._group = group
        self._direct_link: Link | None = None
        self.session = SiteSession(
            self,
            group.gateways[connection_key & 255],
            group.tokens[connection_key],
            group.alliance.topology.reservations.deadline_ms / 1000,
            group.random,
            group.plan.retries_overload and not group.careless_flags[index],
        )

    def submit_requests(self, tags: Sequence[int], now: float, is_persistent: bool = False) -> None:
        frame = self._group.direct_requests.create_frame(tags, now)
        timeout_seconds = math.inf if is_persistent else frame.deadline - now
        submit = partial(self.session.submit_requests, frame.records)
        self._run_session(lambda now: submit(now, timeout_seconds, frame.kind, is_persistent), now)

    def receive_frame(self, link: Link, kind: int, payload: bytes, now: float) -> None:
        self._run_session(partial(self.session.handle_data, link, encode_frame(kind, payload)), now)

    def receive_responses(
        self, link: Link, frames: list[SentFrame], responses: bytes, now: float
    ) -> None:
        """Pass on `responses`. `frames` are the direct requests that they answer."""
        self._run_session(partial(self.session.handle_responses, link, frames, responses), now)

    def handle_close(self, link: Link, error: CeriseError, now: float) -> None:
        self._run_session(partial(self.session.handle_close, link, error), now)

    def hand_over_frames(self, frames: list[SentFrame], now: float) -> None:
        """Make the session responsible for these direct requests."""
        if self._direct_link is not None:
            self._run_session(partial(self.session.adopt_frames, self._direct_link, frames), now)

    def call_at(self, due_time: float, callback: Callable[[float], None]) -> None:
        self._group.loop.call_at(due_time, partial(self._run_session, callback))

    def _run_session(self, step: Callable[[float], None], now: float) -> None:
        """Tell the session what it has missed, call `step(now)`, and follow the direct link."""
        group, old_link = self._group, self._direct_link
        if old_link is not None:
            old_link.receive_time = max(old_link.receive_time, group.receive_times[self.index])
            message_counts = group.direct_requests.message_counts
            self.session.throttle.record_frames(message_counts[self.index])
            message_counts[self.index] = 0
        step(now)
        group.direct_requests.copy_pause(self.index, self.session.throttle)
        if (link := self.session.get_direct_link(now)) is (old_link := self._direct_link):
            return
        if old_link is not None:
            old_link.call_count -= 1
            self.session.adopt_frames(
                old_link, group.direct_requests.take_site_frames(self.index), now
            )
            link = self.session.get_direct_link(now)
        self._direct_link, group.receive_times[self.index] = link, 0.0
        socket = None if link is None else cast(TlsSocket, link.transport)
        group.direct_sockets[self.index] = socket
        descriptor = NO_DESCRIPTOR if socket is None else socket.descriptor
        group.direct_requests.descriptors[self.index] = descriptor
        if link is not None:
            # This keeps the pool from closing a connection that only direct requests still use.
            link.call_count += 1
            direct = group.direct_requests
            direct.acknowledgement_seconds = min(
                direct.acknowledgement_seconds, link.acknowledgement_timeout_seconds
            )
            direct.silence_seconds = min(
                direct.silence_seconds, link.receipt_timeout_seconds, self.session.attempt_seconds
            )

    def open_connection(self, link: Link) -> TlsSocket:
        return _RecordedSocket(self._group, self, link)

    def deliver_responses(self, records: bytes) -> None:
        group = self._group
        undecided = records[RESPONSE_STATUS_OFFSET::RESPONSE_SIZE].translate(None, DECISIONS)
        if undecided and (
            undecided.count(Status.REJECTED) < len(undecided)
            or not group.uncertain_tags.isdisjoint(
                memoryview(records).cast("I")[RESPONSE_TAG_WORD :: RESPONSE_SIZE // 4]
            )
        ):
            records = b"".join(
                each for each in _split_responses(records) if self._resubmit_unless_final(each)
            )
        if undecided and group.careless_flags[self.index]:
            records = group.direct_requests.repeat_rejected(self.index, records, time.monotonic())
        group.status.unresolved_count -= len(records) // RESPONSE_SIZE
        if records and records == self.last_responses:
            group.log.origins[self.last_log_index] |= _RESULT
        else:
            group.log.append_responses(records, time.monotonic(), _RESULT)

    def abandon_request(self, tag: int, is_uncertain: bool) -> None:
        request = self._group.log.requests[tag : tag + 1]
        status = Status.UNKNOWN if is_uncertain else Status.REJECTED
        self.deliver_responses(create_response(request, status=status, reason=NO_GATEWAY))

    def handle_frame(self, _link: Link, kind: int, _payload: bytes) -> None:
        if kind == SiteFrame.WELCOME:
            self.call_at(time.monotonic(), partial(self._group.handle_welcome, self))

    def _resubmit_unless_final(self, response: bytes) -> bool:
        """Return whether `response` is final."""
        tag, reason, status, _, validation_error = RESPONSE_STATUS_FIELDS.unpack(response)
        if is_final(status, reason, validation_error, tag in self._group.uncertain_tags):
            return True
        if validation_error == InvalidField.REPLACED_UNKNOWN and self._is_replacement_void(tag):
            return True
        self._group.uncertain_tags.add(tag)
        due_time = time.monotonic() + _RESUBMIT_SECONDS
        self.call_at(due_time, lambda now: self.submit_requests([tag], now, is_persistent=True))
        return False

    def _is_replacement_void(self, tag: int) -> bool:
        """Return whether the shift that a request replaces can no longer be recorded.

        A schedule also replaces shifts that were rejected, which a real site does not.
        """
        group, requests = self._group, self._group.log.requests
        end_time = (
            requests["time"][tag] + requests["lag_seconds"][tag] + 2 * DEFAULT_TIMEOUT_SECONDS
        )
        return (
            group.phase == "drain"
            and time.monotonic() > end_time
            and requests["replaced_number"][tag]
            not in requests["number"][list(group.uncertain_tags)]
        )


def _split_responses(records: bytes) -> list[bytes]:
    return [
        records[start : start + RESPONSE_SIZE] for start in range(0, len(records), RESPONSE_SIZE)
    ]
