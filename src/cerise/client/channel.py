"""A client's access to one region: the asyncio driver of a SiteSession, and calls."""

import asyncio
import contextlib
import math
import random
import threading
import time
from collections.abc import Callable, Sequence
from typing import TypeVar, cast

import msgspec

from cerise.client.connection import GatewayConnection
from cerise.client.fleet_connection import SiteStream, open_stream
from cerise.client.fleet_timers import queue_timer
from cerise.client.link import Link, LinkState
from cerise.client.manifest import ManifestTracker
from cerise.client.pool import CONNECT_TIMEOUT_SECONDS, compute_backoff_seconds
from cerise.client.session import SiteSession
from cerise.concurrency import ChangeSignal, cancel_tasks
from cerise.config.alliance import Node, Role
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.identity.principal import SITE_SEPARATOR
from cerise.protocol import wire
from cerise.protocol.control import Call
from cerise.protocol.shifts import RequestFields, Shift, format_shift_id, pack_requests
from cerise.protocol.wire import ShiftChange, ShiftResponse, SiteFrame, encode_frame

MANIFEST_CHECK_SECONDS = 300.0
_REFUSAL_RETRY_SECONDS = 5.0
_SEARCH_ATTEMPT_SECONDS = 1.0
_STAGGER_SECONDS = 0.25
# If no gateway of the region has answered for this long, they may have been replaced.
_OUTAGE_SECONDS = 2.0
_MAX_CONCURRENT_CALL_COUNT = 4
_TAG_MASK = (1 << 32) - 1

_Result = TypeVar("_Result")


class _Exchange:
    """The results of one frame of requests."""

    __slots__ = ("finished", "first_tag", "outdated_responses", "requests", "shifts")

    def __init__(self, first_tag: int, requests: Sequence[RequestFields]) -> None:
        self.first_tag = first_tag
        self.requests = requests
        self.shifts: dict[int, Shift] = {}
        # Those that were decoded with a manifest that lacks a line or an interface.
        self.outdated_responses: tuple[ShiftResponse, ...] = ()
        self.finished: asyncio.Future[None] = asyncio.Future()

    def set_shift(self, tag: int, shift: Shift) -> None:
        self.shifts[tag] = shift
        if len(self.shifts) == len(self.requests) and not self.finished.done():
            self.finished.set_result(None)


class RegionChannel:
    """Belongs to the event loop that creates it. `gateways` are those of one region."""

    def __init__(
        self,
        gateways: Sequence[Node],
        tracker: ManifestTracker,
        token: str,
        handle_revocation: Callable[[Shift], None],
        handle_change: Callable[[ShiftChange], None] | None = None,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._region_index = gateways[0].region_index
        self._tracker = tracker
        self._token = token
        self._handle_revocation = handle_revocation
        self._handle_change = handle_change
        deadline_seconds = tracker.alliance.topology.reservations.deadline_ms / 1000
        self._random = random.Random()
        self._session = SiteSession(self, gateways, token, deadline_seconds, self._random)
        self._pool = self._session.pool
        # Notified when a link opens or closes, and when a call has its result.
        self._signal = ChangeSignal()
        self._is_closed = self._is_manifest_check = False
        self._search_task: asyncio.Task[None] | None = None
        # Why the latest search got no manifest, if the gateways that it reached refused the token.
        self._search_refusal: AuthorizationError | None = None
        # The first attempt to connect, without a working link, since the last WELCOME.
        self._outage_time = math.inf
        self._next_tag = self._call_number = 0
        self._exchanges_by_tag: dict[int, _Exchange] = {}
        self._call_results: dict[int, bytes | CeriseError | None] = {}
        self._call_slots = asyncio.Semaphore(_MAX_CONCURRENT_CALL_COUNT)
        # The links on which a request for the manifest has no reply yet.
        self._manifest_links: set[Link] = set()
        self._manifest_task = asyncio.create_task(self._poll_manifest())

    @property
    def is_connected(self) -> bool:
        """Whether a gateway accepts the token and has a leader."""
        return any(link.state is LinkState.RESPONSIVE for link in self._pool.links)

    @property
    def is_watching(self) -> bool:
        """Whether such a gateway reports changes of the site's shifts."""
        links = self._pool.links
        return any(link.is_watching and link.state is LinkState.RESPONSIVE for link in links)

    def connect(self) -> None:
        """Connect now and stay connected, so that revocations arrive."""
        if not self._is_closed:
            self._session.start(time.monotonic())

    def close(self) -> None:
        """Close the connections. Requests in progress end as `unknown`."""
        self._is_closed = True
        self._manifest_task.cancel()
        if self._search_task is not None:
            self._search_task.cancel()
        self._session.close()
        self._pool.error = UnavailableError("the client was closed")
        for tag in list(self._exchanges_by_tag):
            self.abandon_request(tag, is_uncertain=True)

    def handle_revision(self) -> None:
        """Follow the tracker's manifest."""
        gateways = self._tracker.alliance.list_nodes(
            Role.GATEWAY, self._region_index, includes_standby=True
        )
        self._pool.set_gateways(gateways, time.monotonic())
        for link in list(self._pool.links):
            cast(GatewayConnection | SiteStream, link.transport).close_if_revoked()

    def request_manifest(self) -> None:
        """Ask on each open connection. A new connection asks by itself, before any request."""
        for link in list(self._pool.links):
            if link.is_open:
                self._request_manifest(link)

    async def maintain_connection(self) -> None:
        """Stay connected until cancelled. Raise AuthorizationError if the token is refused."""
        self.connect()
        await self._signal.wait_until(lambda: not self._pool.is_running)
        if isinstance(self._pool.error, AuthorizationError):
            raise self._pool.error

    async def reconnect_after_refusal(self) -> None:
        """Keep connecting until a gateway accepts the token."""
        while not await self._signal.wait_until(
            lambda: self._pool.primary, _REFUSAL_RETRY_SECONDS * self._random.uniform(0.5, 1.0)
        ):
            self.connect()

    async def resolve_requests(
        self, requests: Sequence[RequestFields], timeout_seconds: float, is_persistent: bool
    ) -> list[Shift]:
        """Send one frame, and return each request's final answer or its state at the timeout.

        With `is_persistent`, requests wait for the end of an overload, up to the timeout.
        """
        if self._next_tag + len(requests) > _TAG_MASK:
            self._next_tag = 0
        tags = range(self._next_tag, self._next_tag + len(requests))
        self._next_tag = tags.stop
        kind, records = pack_requests(requests, tags.start)
        exchange = _Exchange(tags.start, requests)
        self._exchanges_by_tag.update(dict.fromkeys(tags, exchange))
        if self._is_closed:
            for tag in tags:
                self.abandon_request(tag, is_uncertain=False)
        else:
            now = time.monotonic()
            self._session.submit_requests(records, now, timeout_seconds, kind, is_persistent)
        if exchange.finished.done():
            # A caller that repeats locally rejected requests must not block the event loop.
            await asyncio.sleep(0)
        try:
            await exchange.finished
        except asyncio.CancelledError:
            self._session.discard_requests(tags)
            for tag in tags:
                self._exchanges_by_tag.pop(tag, None)
            raise
        if exchange.outdated_responses:
            await self._wait_for_names()
            for response in exchange.outdated_responses:
                exchange.shifts[response.tag] = self._tracker.codec.decode_response(response)
        return [exchange.shifts[tag] for tag in tags]

    async def call(self, call: Call, result_type: type[_Result], timeout_seconds: float) -> _Result:
        """Repeat the idempotent `call` until it has a result, or raise UnavailableError."""
        request = msgspec.msgpack.encode(call)
        deadline = time.monotonic() + timeout_seconds
        failure_count = 0
        # The gateways' errors, which a timeout or a closed connection must not replace.
        causes: list[str] = []
        self.connect()
        while True:
            try:
                async with self._call_slots:
                    result = await self._call_once(request, deadline)
                if isinstance(result, CeriseError):
                    causes.append(str(result))
                    raise result
                return msgspec.msgpack.decode(result, type=result_type)
            except UnavailableError as error:
                failure_count += 1
                delay_seconds = compute_backoff_seconds(failure_count, self._random)
                if time.monotonic() + delay_seconds >= deadline or not self._pool.is_running:
                    if earlier := [cause for cause in causes if cause != str(error)]:
                        raise UnavailableError(f"{error} (earlier: {earlier[-1]})") from None
                    raise
                await asyncio.sleep(delay_seconds)

    def open_connection(self, link: Link) -> GatewayConnection | SiteStream:
        ask = None if self._is_manifest_check else self._ask_other_gateways
        now = time.monotonic()
        self._outage_time = math.inf if self.is_connected else min(self._outage_time, now)
        if ask is not None and now - self._outage_time > _OUTAGE_SECONDS:
            ask(link.gateway.name)
        fleet_token, separator, _ = self._token.partition(SITE_SEPARATOR)
        if separator and ask is not None:
            return open_stream(fleet_token, self._session, link, self._tracker, self._signal, ask)
        return GatewayConnection(self._session, link, self._tracker, self._signal, ask)

    def call_at(self, due_time: float, callback: Callable[[float], None]) -> None:
        # A loop with a resolution of 1 ms may run the timer early.
        def run_timer() -> None:
            callback(max(due_time, time.monotonic()))

        if SITE_SEPARATOR in self._token:
            # The silence timer of an answered request also serves the site's next request.
            had_requests = bool(self._exchanges_by_tag)
            self._loop.call_later(
                due_time - time.monotonic(),
                lambda: queue_timer(run_timer, had_requests or bool(self._exchanges_by_tag)),
            )
        else:
            self._loop.call_later(due_time - time.monotonic(), run_timer)

    def deliver_responses(self, records: bytes) -> None:
        codec = self._tracker.codec
        for fields in wire.RESPONSE_RECORD.iter_unpack(records):
            response = ShiftResponse(*fields)
            exchange = self._exchanges_by_tag.pop(response.tag)
            placeholder_count = codec.placeholder_count
            exchange.set_shift(response.tag, codec.decode_response(response))
            if codec.placeholder_count != placeholder_count:
                exchange.outdated_responses += (response,)

    def abandon_request(self, tag: int, is_uncertain: bool) -> None:
        exchange, error = self._exchanges_by_tag.pop(tag), self._pool.error
        shift_id = format_shift_id(*exchange.requests[tag - exchange.first_tag][:2])
        source = self._tracker.alliance.topology.regions[self._region_index].name
        if is_uncertain:
            detail = f"{error}; repeat the request with the same id"
            shift = Shift(shift_id, "unknown", source=source, detail=detail)
        else:
            reason = "unauthorized" if isinstance(error, AuthorizationError) else "no_gateway"
            shift = Shift(shift_id, "rejected", reason, source=source, detail=str(error))
        exchange.set_shift(tag, shift)

    def handle_frame(self, link: Link, kind: int, payload: bytes) -> None:
        if kind == SiteFrame.REVOCATIONS:
            for shift in self._tracker.codec.decode_responses(payload):
                self._handle_revocation(shift)
        elif kind == SiteFrame.WELCOME:
            self._outage_time, self._search_refusal = math.inf, None
            welcome = msgspec.json.decode(payload, type=wire.Welcome)
            if welcome.manifest_revision > self._tracker.alliance.revision:
                self._request_manifest(link)
            if welcome.supports_watch and self._handle_change is not None:
                link.transport.write(encode_frame(SiteFrame.WATCH))
        elif kind == SiteFrame.WATCH and self._handle_change is not None:
            change = ShiftChange(int.from_bytes(payload[:1]))
            link.is_watching = ShiftChange.IS_WATCHING in change
            self._handle_change(change)
        elif kind == SiteFrame.MANIFEST:
            link.call_count -= link in self._manifest_links
            self._manifest_links.discard(link)
            self._adopt_manifest(link, payload)
        elif kind in (SiteFrame.RESULT, SiteFrame.CALL_ERROR):
            (number,) = wire.CALL_HEADER.unpack_from(payload)
            if number in self._call_results:
                body = payload[wire.CALL_HEADER.size :]
                is_result = kind == SiteFrame.RESULT
                self._call_results[number] = body if is_result else wire.decode_failure(body)
        self._signal.notify_waiters()

    async def _wait_for_link(self, deadline: float) -> Link:
        pool = self._pool
        await self._signal.wait_until(
            lambda: pool.primary or not pool.is_running, deadline - time.monotonic()
        )
        if pool.primary is None:
            raise pool.error.with_traceback(None)
        return pool.primary

    async def _call_once(self, request: bytes, deadline: float) -> bytes | CeriseError:
        link = await self._wait_for_link(deadline)
        # Half of the time stays for another gateway, in case this one is paused.
        region = self._tracker.alliance.topology.regions[self._region_index]
        share = 0.5 if region.gateway_count > 1 else 1.0
        seconds = max((deadline - time.monotonic()) * share, self._session.attempt_seconds)
        self._call_number = number = (self._call_number + 1) & _TAG_MASK
        self._call_results[number] = None
        frame = encode_frame(SiteFrame.CALL, wire.CALL_HEADER.pack(number) + request)
        link.transport.write(frame)
        try:
            await self._wait_for_result(link, number, seconds)
            remaining_seconds = deadline - time.monotonic()
            if self._call_results[number] is None and remaining_seconds > 0:
                # The gateway may not know yet that it has lost its leader. The first reply counts.
                if (other := self._pool.select_link(excluded=link)) is not None:
                    other.transport.write(frame)
                seconds = max(remaining_seconds, self._session.attempt_seconds)
                await self._wait_for_result(link := other or link, number, seconds)
        finally:
            result = self._call_results.pop(number)
        if result is None:
            raise UnavailableError(
                f"the leader of region {region.name} did not complete the call in time; it may be "
                "overloaded"
            )
        return result

    async def _wait_for_result(self, link: Link, number: int, timeout_seconds: float) -> None:
        """Close `link` and raise if neither the result of the call `number` nor a PING returns.

        A slow call alone closes nothing, since a new connection makes a site daemon list again.
        """

        def is_finished() -> bool:
            return self._call_results[number] is not None or not link.is_open

        ping_reply_count = link.ping_reply_count
        link.call_count += 1
        try:
            if not await self._signal.wait_until(is_finished, timeout_seconds / 2):
                ping_reply_count = link.ping_reply_count
                self._pool.probe_link(link, time.monotonic())
            while not await self._signal.wait_until(is_finished, timeout_seconds / 2):
                # On a slow link, a page takes longer than the timeout to arrive.
                idle_seconds = time.monotonic() - link.receive_time
                if not link.parser.partial_frame or idle_seconds >= timeout_seconds:
                    break
        finally:
            link.call_count -= 1
        is_responsive = link.is_open and link.ping_reply_count > ping_reply_count
        if self._call_results[number] is None and not is_responsive:
            error = _create_silence_error(link)
            self._session.handle_close(link, error, time.monotonic())
            raise self._pool.error.with_traceback(None)

    def _request_manifest(self, link: Link) -> None:
        if link in self._manifest_links:
            return
        self._manifest_links = {link, *(each for each in self._manifest_links if each.is_open)}
        link.call_count += 1
        request = wire.MANIFEST_REQUEST.pack(self._tracker.alliance.revision)
        link.transport.write(encode_frame(SiteFrame.MANIFEST, request))

    async def _wait_for_names(self) -> None:
        """Wait for a newer manifest or for every gateway's reply, as long as for one attempt."""

        def is_finished() -> bool:
            is_asking = any(link.is_open for link in self._manifest_links)
            return not is_asking or self._tracker.codec is not codec

        codec = self._tracker.codec
        self.request_manifest()
        await self._signal.wait_until(is_finished, self._session.attempt_seconds)

    def _adopt_manifest(self, link: Link, content: bytes) -> None:
        try:
            if content:
                self._tracker.adopt_manifest(content, link.gateway.name)
        except CeriseError as error:
            # Not an AuthorizationError, which would end the caller's attempts.
            self._session.handle_close(link, UnavailableError(str(error)), time.monotonic())

    async def _poll_manifest(self) -> None:
        """Ask two gateways for a newer manifest, because one with a revoked key would hide it."""
        while True:
            await asyncio.sleep(MANIFEST_CHECK_SECONDS * self._random.uniform(0.5, 1.0))
            links = [link for link in self._pool.links if link.is_open]
            self.request_manifest()
            if len(links) == 1:
                # It goes first, because it may know that the other must not get the token.
                await self._wait_for_replies(links[0])
                await fetch_manifest(
                    self._tracker, self._token, CONNECT_TIMEOUT_SECONDS, links[0].gateway.name
                )

    def _ask_other_gateways(self, excluded_name: str) -> None:
        """Get a proof and the latest manifest elsewhere."""
        if self._search_task is not None and not self._search_task.done():
            return
        if self._tracker.key_trust.start_search():
            self._search_task = asyncio.create_task(self._search_manifest(excluded_name))
        else:
            self._loop.call_soon(self._report_search_refusal)

    async def _search_manifest(self, excluded_name: str) -> None:
        self._search_refusal = await fetch_manifest(
            self._tracker, self._token, _SEARCH_ATTEMPT_SECONDS, excluded_name
        )
        self._report_search_refusal()

    def _report_search_refusal(self) -> None:
        """Without the manifest, this region's gateways may never get the token to refuse it."""
        if self._search_refusal is not None:
            # The next attempt again begins with them.
            self._outage_time = math.inf
            self._pool.handle_refusal(self._search_refusal, time.monotonic())
            self._signal.notify_waiters()

    async def _wait_for_replies(self, link: Link) -> None:
        await self._signal.wait_until(
            lambda: not (link.call_count and link.is_open), CONNECT_TIMEOUT_SECONDS
        )

    async def _check_manifest(self, timeout_seconds: float) -> bool:
        """Connect once, and return whether the gateway welcomed and sent any newer manifest."""
        self._manifest_task.cancel()
        self._is_manifest_check = True
        self.connect()
        (link,) = self._pool.links
        await self._signal.wait_until(
            lambda: (
                link.state is not LinkState.CONNECTING and not (link.is_open and link.call_count)
            ),
            timeout_seconds,
        )
        return link.is_open and not link.call_count


def _create_silence_error(link: Link) -> UnavailableError:
    """A gateway returns a PING only while it has a leader."""
    name = link.gateway.name
    return UnavailableError(f"{name} did not respond; its region has no leader, or it is cut off")


def _order_gateways(tracker: ManifestTracker, excluded_name: str | None) -> list[Node]:
    gateways = tracker.alliance.list_nodes(Role.GATEWAY, includes_standby=True)
    random.shuffle(gateways)
    # If the excluded gateway's region is down, its other gateways cannot prove their keys either.
    regions = {gateway.region_index for gateway in gateways if gateway.name == excluded_name}
    gateways.sort(key=lambda gateway: (gateway.region_index in regions, gateway.is_standby))
    return [gateway for gateway in gateways if gateway.name != excluded_name]


async def _ask_gateway(
    gateway: Node,
    tracker: ManifestTracker,
    token: str,
    timeout_seconds: float,
    handle_error: Callable[[CeriseError], None] = lambda _error: None,
) -> bool:
    channel = RegionChannel([gateway], tracker, token, lambda _shift: None)
    with contextlib.closing(channel):
        if not (has_replied := await channel._check_manifest(timeout_seconds)):
            handle_error(channel._pool.error)
        return has_replied


async def fetch_manifest(
    tracker: ManifestTracker, token: str, attempt_seconds: float, excluded_name: str | None = None
) -> AuthorizationError | None:
    """Ask the gateways of all regions for a newer manifest, in random order, until one replies.

    If none does, return a gateway's refusal of `token`, if there was one.
    """
    errors: list[CeriseError] = []
    for gateway in _order_gateways(tracker, excluded_name):
        if await _ask_gateway(gateway, tracker, token, attempt_seconds, errors.append):
            return None
    return next((error for error in errors if isinstance(error, AuthorizationError)), None)


async def refresh_manifest(tracker: ManifestTracker, token: str, timeout_seconds: float) -> bool:
    """Like `fetch_manifest`, for a caller that waits. Return whether a gateway replied in time.

    The attempts overlap, so that a silent gateway costs only _STAGGER_SECONDS.
    """
    gateways = _order_gateways(tracker, None)
    tasks: set[asyncio.Task[bool]] = set()
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while gateways or tasks:
                    if gateways:
                        attempt = _ask_gateway(gateways.pop(0), tracker, token, timeout_seconds)
                        tasks.add(asyncio.create_task(attempt))
                    finished, tasks = await asyncio.wait(
                        tasks, timeout=_STAGGER_SECONDS, return_when=asyncio.FIRST_COMPLETED
                    )
                    if any(task.result() for task in finished):
                        return True
    finally:
        await cancel_tasks(tasks)
    return False


def refresh_manifest_blocking(tracker: ManifestTracker, token: str, timeout_seconds: float) -> None:
    """Run `refresh_manifest` on another thread, and block the caller's event loop until it ends."""
    # The callbacks of `tracker` must run on the caller's thread.
    contents: list[bytes] = []
    thread_tracker = ManifestTracker(tracker.alliance, lambda: None, contents.append)
    thread = threading.Thread(
        target=lambda: asyncio.run(refresh_manifest(thread_tracker, token, timeout_seconds)),
        name="cerise-manifest",
        daemon=True,
    )
    thread.start()
    thread.join()
    for content in contents:
        tracker.adopt_manifest(content, "a gateway")
