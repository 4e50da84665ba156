"""A site's requests to one region, repeated across gateways until each has a final answer.

It does no I/O and takes the time as an argument, so the client and the load generator run the same
code. docs/site-protocol.md states its rules, and journal/client-failover.md their reasons.
"""

import functools
import itertools
import struct
from collections.abc import Collection, Iterable, Sequence
from random import Random
from typing import Any

import msgspec

from cerise.client.link import Driver, Link, LinkState, SentFrame
from cerise.client.pool import GatewayPool, compute_backoff_seconds
from cerise.client.retry import Retry
from cerise.client.throttle import MAX_WAIT_SECONDS, Throttle
from cerise.config.alliance import Node
from cerise.errors import CeriseError, UnavailableError
from cerise.protocol import wire
from cerise.protocol.codes import Reason
from cerise.protocol.frames import FrameError
from cerise.protocol.outcomes import DECISIONS, TRANSIENT_REASONS, is_final
from cerise.protocol.overload import (
    KIND_OFFSET,
    URGENT_KINDS,
    count_urgent_records,
    split_urgent_records,
)
from cerise.protocol.wire import (
    REQUEST_TAG_WORD,
    RESPONSE_REASON_OFFSET,
    RESPONSE_STATUS_OFFSET,
    RESPONSE_TAG_WORD,
    SiteFrame,
    encode_frame,
)

# A copy is overdue if it has no answer this long after the gateway's deadline.
_NETWORK_MARGIN_SECONDS = 0.5
# A link with unanswered requests closes only after this many attempts' time without any frame,
# because the handshakes would keep an overloaded gateway overloaded.
_MAX_SILENT_ATTEMPT_COUNT = 4
# A token bucket limits how often silence makes the session send its open requests a second time.
_MAX_FAILOVER_BURST = 5.0
_FAILOVERS_PER_SECOND = 0.5
# A gateway with spare capacity returns CAPACITY within this time and a round trip.
_CAPACITY_TIMEOUT_SECONDS = 0.02
# Requests wait this much longer, so that they see the result.
_CAPACITY_MARGIN_SECONDS = 0.005
# For this long after it, rejections from the previous gateway are of earlier requests.
_SPARE_SECONDS = 0.5
# The kernel reports the age of an acknowledgement in ticks of up to this length.
_KERNEL_TICK_SECONDS = 0.01
# A gateway admits a frame as a whole, so a large one would rarely fit a full window.
_MAX_SHARED_RETRY_COUNT = 64
_RESPONSE_SIZE = wire.RESPONSE_RECORD.size
_REQUESTS = SiteFrame.REQUESTS.value
_RESPONSES = SiteFrame.ANSWERS.value
_OVERLOADED = Reason.OVERLOADED.value
_NO_LEADER = Reason.NO_LEADER.value
_RESPONSIVE = LinkState.RESPONSIVE
_HEADER_SIZE = wire.FRAME_HEADER.size
_LONE_REQUEST_SIZE = wire.REQUEST_RECORD.size
_LONE_RESPONSE_HEADER = encode_frame(SiteFrame.ANSWERS, bytes(_RESPONSE_SIZE))[:_HEADER_SIZE]
_unpack_tag = struct.Struct("<I").unpack_from


class SiteSession:
    """Sends on the pool's primary link, and also on another once that is silent.

    A request has at most one unanswered copy on each link. Each ends in exactly one
    `deliver_responses` or `abandon_request`. Without `retries_overload`, `overloaded` starts no
    pause and is delivered at once, unless another copy exists.
    """

    def __init__(
        self,
        driver: Driver,
        gateways: Sequence[Node],
        token: str,
        deadline_seconds: float,
        random: Random,
        retries_overload: bool = True,
    ) -> None:
        self.pool = GatewayPool(driver, gateways, random, self._handle_link_change)
        self.throttle = Throttle(random)
        self.attempt_seconds = deadline_seconds + _NETWORK_MARGIN_SECONDS
        # Requests repeated because of silence, and links that closed with unanswered requests.
        self.repeat_count = self.disconnect_count = 0
        self._driver = driver
        self._token = token
        self._random = random
        self._retries_overload = retries_overload
        self._retries: dict[int, Retry] = {}
        # The retries that wait for an open link.
        self._unsent: dict[int, Retry] = {}
        # A gateway's cost is mostly for each frame, so retries with one time share a frame. Those
        # beyond the retry budget get `_shared_retry_time`.
        self._retries_by_time: dict[float, dict[int, Retry]] = {}
        self._shared_retry_time = float("-inf")
        self._failover_budget = _MAX_FAILOVER_BURST
        self._failover_time = float("-inf")

    def start(self, now: float) -> None:
        """Connect without waiting for a request."""
        self.pool.start(now)

    def close(self) -> None:
        """Close the connections and forget every request."""
        self._retries.clear()
        self._unsent.clear()
        for link in self.pool.links:
            link.pending.clear()
        self.pool.close()

    def submit_requests(
        self,
        records: bytes,
        now: float,
        timeout_seconds: float,
        kind: int = _REQUESTS,
        is_persistent: bool = False,
    ) -> None:
        """Send one frame of records, whose tags the session has not seen.

        After `timeout_seconds` no further copy is sent, but those in flight are still awaited.
        Under overload, a reservation or lookup ends as `overloaded` long before that, possibly
        within this call, unless `is_persistent`.
        """
        frame = SentFrame(kind, records, now, now + timeout_seconds, is_persistent)
        record_size = wire.REQUEST_SIZES[kind]
        if now < self.throttle.get_pause_end_time(records[KIND_OFFSET::record_size]):
            frame.records, withheld = split_urgent_records(records, record_size)
            if withheld:
                self._withhold_requests(msgspec.structs.replace(frame, records=withheld), now)
            if not frame.records:
                return
        self.throttle.record_frames(1)
        link = self.pool.primary
        if link is None:
            self.pool.start(now)
            self._resend_requests([self._get_retry(tag, frame) for tag in frame.list_tags()], now)
        else:
            self._send_frame(link, frame)

    def get_direct_link(self, now: float) -> Link | None:
        """Return the link to which `submit_requests` would write a new frame at once, if healthy.

        Until the session next runs, a driver may apply the pause of `throttle` itself, write frames
        there, and take their decisions. It must pass every other such request to
        `handle_responses` with its answer, or to `adopt_frames`: once the link may be silent or the
        request overdue, and when this method returns another link. It must also report the number
        of frames to `throttle.record_frames`.
        """
        link, throttle = self.pool.primary, self.throttle
        is_waiting = now < throttle.lookup_pause_end_time and throttle.can_wait(1)
        return link if link is not None and link.is_healthy and not is_waiting else None

    def adopt_frames(self, link: Link, frames: Iterable[SentFrame], now: float) -> None:
        """Take over the unanswered requests that the driver has written to `link`."""
        for frame in frames:
            self._await_responses(link, frame)
        if link.state is not _RESPONSIVE:
            self._handle_link_change(link, now)

    def handle_responses(
        self, link: Link, frames: Iterable[SentFrame], responses: bytes, now: float
    ) -> None:
        """Process the payload of an ANSWERS frame. It answers all of the driver's `frames`."""
        link.receive_time = now
        for frame in frames:
            link.pending.update(dict.fromkeys(frame.list_tags(), frame))
        self._handle_responses(link, responses, now)

    def discard_requests(self, tags: Collection[int]) -> None:
        """Stop repeating these requests, and ignore their answers."""
        tables: list[dict[int, Any]] = [self._retries, self._unsent]
        for table in tables + [link.pending for link in self.pool.links]:
            for tag in table.keys() & tags:
                del table[tag]

    def handle_connected(self, link: Link, now: float) -> None:
        """Authenticate on a connection whose TLS handshake is complete."""
        link.ping_time = now
        link.transport.write(encode_frame(SiteFrame.HELLO, self._token.encode()))

    def handle_delay(self, link: Link, error: UnavailableError) -> None:
        """Record why a connection is not open yet."""
        self.pool.error = link.timeout_error = error

    def handle_close(self, link: Link, error: CeriseError, now: float) -> None:
        """Handle a failed or closed connection. A repetition has no effect."""
        self.pool.fail_link(link, error, now)

    def handle_data(self, link: Link, data: bytes, now: float) -> None:
        """Process plaintext from the gateway."""
        link.receive_time = now
        # The usual case is one decision that no other copy competes with.
        if (
            len(data) == _HEADER_SIZE + _RESPONSE_SIZE
            and data[:_HEADER_SIZE] == _LONE_RESPONSE_HEADER
            and data[_HEADER_SIZE + RESPONSE_STATUS_OFFSET] in DECISIONS
            and link.state is _RESPONSIVE
            and not (self._retries or link.parser.partial_frame)
        ):
            if link.pending.pop(_unpack_tag(data, _HEADER_SIZE + 4 * RESPONSE_TAG_WORD)[0], None):
                self._driver.deliver_responses(data[_HEADER_SIZE:])
            return
        try:
            for kind, payload in link.parser.parse_frames(data):
                if kind == _RESPONSES and not len(payload) % _RESPONSE_SIZE:
                    self._handle_responses(link, payload, now)
                elif link.state is not LinkState.CLOSED:
                    self._handle_frame(link, kind, payload, now)
        except (FrameError, msgspec.DecodeError) as error:
            message = f"{link.gateway.name} sent an invalid frame ({error}); upgrade cerise"
            self.pool.fail_link(link, UnavailableError(message), now)

    def _handle_frame(self, link: Link, kind: int, payload: bytes, now: float) -> None:
        if kind == SiteFrame.RECEIPT:
            self.pool.mark_responsive(link, now)
        elif kind == SiteFrame.PING:
            self.pool.handle_ping(link, now)
        elif kind == SiteFrame.CAPACITY:
            if link is self.pool.primary and now < link.capacity_deadline:
                link.spare_time = now
                self.throttle.cancel_pause()
        elif kind == SiteFrame.GOAWAY:
            self.pool.handle_goaway(link, now)
        elif kind == SiteFrame.ERROR:
            self.pool.fail_link(link, wire.decode_failure(payload), now)
        else:
            self._driver.handle_frame(link, kind, payload)
            if kind == SiteFrame.WELCOME:
                self.pool.handle_welcome(link, msgspec.json.decode(payload, type=wire.Welcome), now)

    def _withhold_requests(self, frame: SentFrame, now: float) -> None:
        """Reject the requests of `frame` without sending them, or send them after the pause."""
        responses = self.throttle.create_rejections(frame.records, wire.REQUEST_SIZES[frame.kind])
        kinds = responses[KIND_OFFSET::_RESPONSE_SIZE]
        frame.is_persistent |= self.throttle.can_wait(len(self._retries) + len(kinds))
        if not (frame.is_persistent or self.throttle.is_pause_short(kinds, now)):
            self._driver.deliver_responses(responses)
            return
        retries = [self._get_retry(tag, frame) for tag in frame.list_tags()]
        for index, retry in enumerate(retries):
            retry.response = responses[index * _RESPONSE_SIZE : (index + 1) * _RESPONSE_SIZE]
        self._resend_at(retries, now, now)

    def _send_frame(self, link: Link, frame: SentFrame) -> None:
        self._await_responses(link, frame)
        link.transport.write(encode_frame(frame.kind, frame.records))

    def _await_responses(self, link: Link, frame: SentFrame) -> None:
        if not link.pending:
            link.wait_start_time = frame.send_time
            if not link.has_silence_timer:
                self._set_silence_timer(link, frame.send_time, frame.send_time)
        if len(frame.records) == _LONE_REQUEST_SIZE:
            link.pending[_unpack_tag(frame.records, 4 * REQUEST_TAG_WORD)[0]] = frame
        else:
            link.pending.update(dict.fromkeys(frame.list_tags(), frame))

    def _handle_responses(self, link: Link, responses: bytes, now: float) -> None:
        pending = link.pending
        tags = memoryview(responses).cast("I")[RESPONSE_TAG_WORD :: _RESPONSE_SIZE // 4]
        frames = [pending.pop(tag, None) for tag in tags]
        are_decisions = not responses[RESPONSE_STATUS_OFFSET::_RESPONSE_SIZE].translate(
            None, DECISIONS
        )
        if are_decisions and all(frames):
            if self._retries:
                self.discard_requests(tags)
            self._driver.deliver_responses(responses)
        elif (
            self._handle_overload(link, responses, frames, now)
            and self._retries.keys().isdisjoint(tags)
            and all(frames)
        ):
            self._driver.deliver_responses(responses)
        else:
            self._resolve_responses(link, responses, frames, now)
        if are_decisions and link.state is not _RESPONSIVE:
            self.pool.mark_responsive(link, now)

    def _handle_overload(
        self, link: Link, responses: bytes, frames: list[SentFrame | None], now: float
    ) -> bool:
        """Pause, and perhaps change gateways, after `overloaded`. Return whether to deliver all."""
        reasons = responses[RESPONSE_REASON_OFFSET::_RESPONSE_SIZE]
        if (index := reasons.rfind(_OVERLOADED)) < 0:
            return False
        primary = self.pool.primary or link
        has_moved = primary is not link and now < primary.spare_time + _SPARE_SECONDS
        if self._retries_overload and not has_moved:
            rejection = responses[index * _RESPONSE_SIZE : (index + 1) * _RESPONSE_SIZE]
            is_rejected = map(_OVERLOADED.__eq__, reasons)
            kinds = bytes(itertools.compress(responses[KIND_OFFSET::_RESPONSE_SIZE], is_rejected))
            self.throttle.start_pause(rejection, kinds, now)
            if now < self.throttle.pause_end_time and not self.throttle.can_wait(1):
                self._leave_overloaded_link(link, now)
            if self.throttle.can_wait(len(self._retries) + len(kinds)):
                for frame in filter(None, frames):
                    frame.is_persistent = True
        return reasons.count(_OVERLOADED) == len(reasons) and not (
            self._retries_overload
            and (
                self.throttle.can_retry(responses[KIND_OFFSET::_RESPONSE_SIZE], now)
                or count_urgent_records(responses, _RESPONSE_SIZE)
                or any(frame.is_persistent for frame in frames if frame)
            )
        )

    def _leave_overloaded_link(self, link: Link, now: float) -> None:
        """Change gateways after the pause, or at once if the other has spare capacity."""
        other = self.pool.avoid_overloaded_link(link, now)
        if other is None or not other.supports_capacity:
            return
        other.capacity_deadline = now + other.round_trip_seconds + _CAPACITY_TIMEOUT_SECONDS
        end_time = other.capacity_deadline + _CAPACITY_MARGIN_SECONDS
        if end_time < self.throttle.pause_end_time:
            self.throttle.defer_pause(end_time)
            self._driver.call_at(other.capacity_deadline, lambda _now: self.throttle.resume_pause())
            other.transport.write(encode_frame(SiteFrame.CAPACITY))

    def _resolve_responses(
        self, link: Link, responses: bytes, frames: list[SentFrame | None], now: float
    ) -> None:
        """Deliver the final answers and repeat the other requests. A frame is None if settled."""
        final_responses, final_tags, failed = [], [], []
        has_leader, kinds = True, responses[KIND_OFFSET::_RESPONSE_SIZE]
        can_retry = self.throttle.can_retry(kinds, now)
        for index, frame in enumerate(frames):
            if frame is None:
                continue
            response = responses[index * _RESPONSE_SIZE : (index + 1) * _RESPONSE_SIZE]
            tag, reason, status, _, validation_error = wire.RESPONSE_STATUS_FIELDS.unpack(response)
            retry = self._retries.get(tag)
            if reason == _OVERLOADED:
                if retry is not None:
                    retry.is_persistent |= frame.is_persistent
                is_retried = self._retries_overload and (
                    can_retry or kinds[index] in URGENT_KINDS or (retry or frame).is_persistent
                )
            else:
                is_retried = reason in TRANSIENT_REASONS
            if is_retried or not is_final(
                status,
                reason,
                validation_error,
                has_other_copy=retry is not None
                and (retry.is_uncertain or self._is_in_flight(tag)),
            ):
                failed.append(retry or self._get_retry(tag, frame))
                failed[-1].record_failure(response)
                has_leader &= reason != _NO_LEADER
            else:
                final_responses.append(response)
                final_tags.append(tag)
        self.discard_requests(final_tags)
        if not has_leader:
            self.pool.mark_silent(link, now)
        if failed:
            # An election ends by itself, so only the retries of a slow region use the budget.
            self._schedule_retries(failed, now, self.throttle.charge_retry() if has_leader else 0)
        if final_responses:
            self._driver.deliver_responses(b"".join(final_responses))

    def _get_retry(self, tag: int, frame: SentFrame) -> Retry:
        if tag not in self._retries:
            self._retries[tag] = Retry(
                tag, frame.kind, frame.get_record(tag), frame.deadline, frame.is_persistent
            )
        return self._retries[tag]

    def _is_in_flight(self, tag: int) -> bool:
        return any(tag in link.pending for link in self.pool.links)

    def _schedule_retries(
        self, retries: list[Retry], now: float, min_delay_seconds: float = 0.0
    ) -> None:
        failure_count = min(retry.failure_count for retry in retries)
        delay_seconds = max(compute_backoff_seconds(failure_count, self._random), min_delay_seconds)
        if min_delay_seconds and self._shared_retry_time < now + MAX_WAIT_SECONDS:
            self._shared_retry_time = now + delay_seconds
        retry_time = self._shared_retry_time if min_delay_seconds else now + delay_seconds
        self._resend_at(retries, retry_time, now)

    def _resend_at(self, retries: list[Retry], retry_time: float, now: float) -> None:
        """Send the requests at `retry_time` or after the pause, or end them if that is too late."""
        retry_time = max(retry_time, self._get_pause_end_time(retries))
        is_long_wait = retry_time - now > MAX_WAIT_SECONDS
        timely: list[Retry] = []
        expired: list[Retry] = []
        for retry in retries:
            is_expired = retry.deadline <= retry_time or (is_long_wait and retry.is_sheddable())
            (expired if is_expired else timely).append(retry)
        if expired:
            self._expire_requests(expired, now)
        if not timely:
            return
        group = self._retries_by_time.get(retry_time)
        if group is None or len(group) + len(timely) > _MAX_SHARED_RETRY_COUNT:
            group = self._retries_by_time[retry_time] = {}
            resend = functools.partial(self._resend_group, retry_time, group)
            self._driver.call_at(retry_time, resend)
        group.update((retry.tag, retry) for retry in timely)

    def _resend_group(self, retry_time: float, group: dict[int, Retry], now: float) -> None:
        self._retries_by_time.pop(retry_time, None)
        self._resend_requests(list(group.values()), now)

    def _get_pause_end_time(self, retries: list[Retry]) -> float:
        return self.throttle.get_pause_end_time(bytes(each.record[KIND_OFFSET] for each in retries))

    def _resend_requests(self, retries: list[Retry], now: float) -> None:
        retries = [retry for retry in retries if retry.tag in self._retries]
        paused = [retry for retry in retries if not retry.is_urgent()]
        if paused and now < self._get_pause_end_time(paused):
            # An urgent repeat has waited for one pause. A busy site's next one follows at once.
            self._resend_at(paused, now, now)
            retries = [retry for retry in retries if retry.is_urgent()]
        if (link := self.pool.primary) is not None:
            self._send_copies(link, [each for each in retries if each.tag not in link.pending], now)
        elif not self.pool.is_running:
            self._expire_requests(retries, now)
        else:
            retries_by_deadline: dict[float, list[Retry]] = {}
            for retry in retries:
                self._unsent[retry.tag] = retry
                retries_by_deadline.setdefault(retry.deadline, []).append(retry)
            for deadline, group in retries_by_deadline.items():
                self._driver.call_at(deadline, functools.partial(self._expire_requests, group))

    def _send_copies(self, link: Link, retries: list[Retry], now: float) -> None:
        for kind in wire.REQUEST_SIZES:
            records = [retry.record for retry in retries if retry.kind == kind]
            for start in range(0, len(records), wire.MAX_RECORDS_PER_FRAME):
                payload = b"".join(records[start : start + wire.MAX_RECORDS_PER_FRAME])
                self._send_frame(link, SentFrame(kind, payload, now, deadline=now))

    def _expire_requests(self, retries: list[Retry], _now: float) -> None:
        """End these requests, except those of which a copy still awaits its answer."""
        tags = self._retries.keys() & {retry.tag for retry in retries}
        for link in self.pool.links:
            tags -= link.pending.keys() & tags
        expired = [retry for retry in retries if retry.tag in tags]
        self.discard_requests(tags)
        for retry in expired:
            if not retry.response:
                self._driver.abandon_request(retry.tag, retry.is_uncertain)
        if responses := b"".join(retry.response for retry in expired):
            self._driver.deliver_responses(responses)

    def _handle_link_change(self, link: Link, now: float) -> None:
        if link.state is LinkState.CLOSED and link.pending:
            self.disconnect_count += 1
            self._record_lost_copies(link, list(link.pending), now)
        if self._unsent and (self.pool.primary is not None or not self.pool.is_running):
            unsent, self._unsent = self._unsent, {}
            self._resend_requests(list(unsent.values()), now)
        for other in self.pool.links:
            if other.state is LinkState.SILENT:
                self._repeat_requests(other, now)

    def _get_silence_seconds(self, link: Link) -> float:
        return min(link.receipt_timeout_seconds + link.round_trip_seconds, self.attempt_seconds)

    def _is_machine_silent(self, link: Link, now: float) -> bool:
        """Return whether TCP has had no acknowledgement for too long since a request was sent."""
        timeout_seconds = link.acknowledgement_timeout_seconds + link.round_trip_seconds
        if now < max(link.receive_time, link.wait_start_time) + timeout_seconds or not link.pending:
            return False
        seconds = link.transport.read_unacknowledged_seconds()
        min_send_time = now - seconds + _KERNEL_TICK_SECONDS
        return seconds > 0 and any(
            min_send_time < frame.send_time and frame.send_time + timeout_seconds <= now
            for frame in link.pending.values()
        )

    def _set_silence_timer(self, link: Link, start_time: float, now: float) -> None:
        """Check `link` when an acknowledgement is next overdue, or else a receipt."""
        link.has_silence_timer = True
        due_time = start_time + self._get_silence_seconds(link)
        early_time = start_time + (link.acknowledgement_timeout_seconds + link.round_trip_seconds)
        self._driver.call_at(
            early_time if now < early_time < due_time else due_time,
            functools.partial(self._check_silence, link),
        )

    def _check_silence(self, link: Link, now: float) -> None:
        link.has_silence_timer = False
        if not link.pending:
            return
        start_time = max(link.receive_time, link.wait_start_time)
        is_overdue = now >= start_time + self._get_silence_seconds(link)
        if not (is_overdue or self._is_machine_silent(link, now)):
            self._set_silence_timer(link, start_time, now)
        elif now < start_time + _MAX_SILENT_ATTEMPT_COUNT * self.attempt_seconds:
            self._set_silence_timer(link, now, now)
            self.pool.mark_silent(link, now)
            self._repeat_requests(link, now)
        else:
            self.pool.fail_link(link, link.create_timeout_error(), now)
        expired_tags = []
        for tag, frame in link.pending.items():
            if now < frame.send_time + self.attempt_seconds:
                break
            if now >= self._retries.get(tag, frame).deadline:
                expired_tags.append(tag)
        if expired_tags:
            self.pool.error = link.create_timeout_error()
            self.pool.mark_silent(link, now)
            self._record_lost_copies(link, expired_tags, now)

    def _record_lost_copies(self, link: Link, tags: list[int], now: float) -> None:
        """Stop awaiting these answers on `link`."""
        lost = [self._get_retry(tag, link.pending.pop(tag)) for tag in tags]
        for retry in lost:
            retry.record_failure(b"")
        self._schedule_retries(lost, now)

    def _repeat_requests(self, silent_link: Link, now: float) -> None:
        """Send the silent link's requests on the best other link too, if the budget permits."""
        refill = (now - self._failover_time) * _FAILOVERS_PER_SECOND
        budget = min(self._failover_budget + refill, _MAX_FAILOVER_BURST)
        link = self.pool.select_link(excluded=silent_link)
        if link is None:
            return
        # A kernel acknowledges for an overloaded gateway too, so this silence needs no budget.
        is_charged = not self._is_machine_silent(silent_link, now)
        is_stalled = link.state is LinkState.SILENT and bool(link.pending)
        if is_charged and (budget < 1 or is_stalled or now < self.throttle.pause_end_time):
            return
        retries = [
            retry
            for tag, frame in silent_link.pending.items()
            if tag not in link.pending and (retry := self._get_retry(tag, frame)).deadline > now
        ]
        if retries:
            self._failover_budget, self._failover_time = budget - is_charged, now
            self.repeat_count += len(retries)
            self._send_copies(link, retries, now)
