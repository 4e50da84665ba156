"""The asyncio client."""

import asyncio
import contextlib
import functools
import itertools
import time
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Coroutine,
    Iterable,
    Iterator,
    Sequence,
)
from datetime import datetime
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

import msgspec

from cerise.client.channel import RegionChannel, refresh_manifest, refresh_manifest_blocking
from cerise.client.line_changes import load_limit_file, read_schedules
from cerise.client.manifest import ManifestTracker
from cerise.client.request_log import RequestLog
from cerise.client.revocations import (
    RevocationCallback,
    RevocationFilter,
    RevocationHandler,
    ShiftKey,
)
from cerise.client.unstarted_regions import have_never_started
from cerise.concurrency import cancel_tasks
from cerise.config.alliance import Alliance, Role
from cerise.config.topology import Topology
from cerise.errors import AuthorizationError, InputError, UnavailableError, UnknownNameError
from cerise.identity.principal import TokenRole, read_unverified_principal
from cerise.protocol import capacity, control, events, lines, sinks
from cerise.protocol.changes import LineChange, OnExcess, convert_to_interval, encode_change
from cerise.protocol.codes import SITE_INDEX_BITS, Kind
from cerise.protocol.health import RegionHealth
from cerise.protocol.shifts import (
    RequestFields,
    Shift,
    ShiftListing,
    ShiftRequest,
    encode_reference,
    format_shift_id,
    parse_shift_id,
)
from cerise.protocol.sink_names import SinkDirectory, normalize_name, parse_placeholder
from cerise.protocol.wire import ROW_RECORD, ShiftChange

DEFAULT_TIMEOUT_SECONDS = 5.0
_MAX_BLOCKING_SECONDS = 5.0
_BATCH_SIZE = 500
# As many requests as one of two idle gateways admits.
_CONCURRENT_BATCH_COUNT = 8
_RELEASE_KINDS = frozenset((Kind.CANCEL, Kind.ACKNOWLEDGE_REVOCATION))

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Method = Callable[Concatenate["AsyncClient", _Parameters], Coroutine[Any, Any, _Result]]


def _repeat_for_new_names(method: _Method[_Parameters, _Result]) -> _Method[_Parameters, _Result]:
    """Look for a newer manifest before a name is refused. `method` checks names before it sends."""

    @functools.wraps(method)
    async def call_method(
        client: "AsyncClient", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        try:
            return await method(client, *args, **kwargs)
        except UnknownNameError:
            await client.refresh_manifest()
        return await method(client, *args, **kwargs)

    return call_method


def _repeat_for_new_regions(method: _Method[_Parameters, _Result]) -> _Method[_Parameters, _Result]:
    """Repeat the idempotent `method` if the client learned of another topology or of a join."""

    @functools.wraps(method)
    async def call_method(
        client: "AsyncClient", /, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> _Result:
        while True:
            alliance = client.alliance
            try:
                result = await method(client, *args, **kwargs)
            except UnavailableError:
                if client.alliance.has_same_regions(alliance):
                    raise
            else:
                if client.alliance.has_same_regions(alliance):
                    return result

    return call_method


@contextlib.contextmanager
def _explain_unknown_outcome(is_preview: bool) -> Iterator[None]:
    try:
        yield
    except UnavailableError as error:
        if is_preview:
            raise
        raise UnavailableError(f"the change may or may not have been applied: {error}") from None


def _raise_for_caller_error(shift: Shift) -> Shift:
    if shift.reason == "invalid":
        raise InputError(f"shift {shift.id}: {shift.detail}")
    if shift.reason == "unauthorized":
        raise AuthorizationError(shift.detail)
    return shift


def _rank_lookup_result(shift: Shift) -> int:
    """Order the answers of regions that do not hold the shift, the most significant first."""
    if shift.status in ("unknown", "rejected") and shift.reason != "not_found":
        return 0 if shift.status == "unknown" else 1
    return 3 if shift.reason == "not_found" else 2


class AsyncClient:
    """Talks to the gateways of every region with one token. Connections open on first use.

    Shift methods report an outage as status `unknown` or `rejected` after `timeout_seconds`; the
    other methods raise UnavailableError. `on_revocation` gets each revoked shift at least once.
    The client acknowledges the revocation, which frees the capacity, when the callback returns.
    It leaves that to another program that requested the shift. `acknowledges_foreign_shifts` states
    that the callback stops every load of the site, except those of open clients with a callback.
    Runs with one `program_name` are one program. By default, so are those of one command line.
    A revocation for which `revocation_filter` returns False is left to the site's other clients.
    `on_token_refused` is called when revocations stop because the gateways refuse the token.
    Only the site daemon sets `is_site_daemon`, without which its shifts are not acknowledged,
    and `on_shift_change`, which is told when another program changes the site's shifts.
    `get_time_seconds` replaces the wall clock as the time that a cancellation states.

    The client adopts newer manifests from the gateways, and passes each file to `on_manifest`. If
    `alliance` is the directory of a manifest, it also stores them there.
    """

    def __init__(
        self,
        alliance: Alliance | Path,
        token: str,
        *,
        on_revocation: RevocationCallback | None = None,
        revocation_filter: RevocationFilter = lambda _: True,
        on_token_refused: Callable[[], object] = lambda: None,
        on_manifest: Callable[[bytes], object] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        acknowledges_foreign_shifts: bool = False,
        program_name: str | None = None,
        is_site_daemon: bool = False,
        on_shift_change: Callable[[ShiftChange], None] | None = None,
        get_time_seconds: Callable[[], float] | None = None,
    ) -> None:
        self._get_time_seconds = get_time_seconds or time.time
        self.timeout_seconds = timeout_seconds
        self._token = token.strip()
        self._principal = read_unverified_principal(self._token)
        self._tracker = ManifestTracker(alliance, self._handle_revision, on_manifest)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._channels: dict[int, RegionChannel] = {}
        self._on_revocation = on_revocation
        self._on_shift_change = on_shift_change
        # They outlive the connections, which end with `close` or with their event loop.
        self._subscribed_indexes: set[int] = set()
        self._revocations = RevocationHandler(
            on_revocation,
            self._acknowledge_shifts,
            revocation_filter,
            on_token_refused,
            is_site_daemon,
            acknowledges_foreign_shifts,
        )
        # A site daemon's shifts have its mark, so no client waits for its lock.
        has_callback = on_revocation is not None and not is_site_daemon
        log = RequestLog(self.alliance, has_callback, acknowledges_foreign_shifts, program_name)
        self.share_request_log(log)
        self._owns_request_log = True
        # For a caller in this package that returns shifts later than it gets them.
        self.endings = self._revocations.endings

    @property
    def alliance(self) -> Alliance:
        """The highest revision of the manifest that the client knows."""
        return self._tracker.alliance

    def share_request_log(self, log: RequestLog) -> None:
        """For a caller in this package, which releases the lock of `log` itself."""
        self._request_log, self._owns_request_log = log, False
        self._site_key = (
            self._principal.operator_index << SITE_INDEX_BITS | self._principal.site_index
        )
        self._revocations.requests = log, self._site_key

    def _list_subscriptions(self) -> list[str]:
        """Return the source regions whose revocations go to `on_revocation`."""
        regions = self.alliance.topology.regions
        return [regions[index].name for index in sorted(self._subscribed_indexes)]

    async def __aenter__(self) -> Self:
        home_index = self._principal.region_index
        if home_index >= len(self.alliance.topology.regions):
            await self.refresh_manifest()
        if home_index >= len(self.alliance.topology.regions):
            raise InputError(
                f"the manifest lacks the token's region_index={home_index}; get a new alliance.json"
            )
        self._request_log.acquire_lock(self._site_key)
        self._subscribe_region(home_index)
        return self

    async def __aexit__(self, *_exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections. Unacknowledged revocations go to the program's next client."""
        await self._revocations.close(self.timeout_seconds)
        if self._owns_request_log:
            self._request_log.release_lock()
        while self._channels:
            self._channels.popitem()[1].close()

    def adopt_alliance(self, alliance: Alliance) -> None:
        """Switch to `alliance`, which the caller has verified, if its revision is higher."""
        self._tracker.adopt_alliance(alliance)

    async def refresh_manifest(self) -> bool:
        """Adopt the first responding gateway's manifest if it is newer. Return if one responded."""
        return await refresh_manifest(self._tracker, self._token, self.timeout_seconds)

    def subscribe(self, regions: Iterable[str]) -> None:
        """With `on_revocation`, stay connected to the source `regions`.

        The home region and every source that this client uses are subscribed automatically.
        A name that the manifest lacks blocks the event loop for one fetch of the manifest.
        """
        for name in regions:
            try:
                region_index = self._tracker.codec.get_region_index(name)
            except UnknownNameError:
                timeout_seconds = min(self.timeout_seconds, _MAX_BLOCKING_SECONDS)
                refresh_manifest_blocking(self._tracker, self._token, timeout_seconds)
                region_index = self._tracker.codec.get_region_index(name)
            self._subscribe_region(region_index)

    def is_connected(self, region: str) -> bool:
        """Return whether a connection to `region` is open, to a gateway that has a leader."""
        channel = self._channels.get(self._tracker.codec.get_region_index(region))
        return channel is not None and channel.is_connected

    def is_watching(self, region: str) -> bool:
        """Return whether a gateway of `region` reports changes to `on_shift_change`."""
        channel = self._channels.get(self._tracker.codec.get_region_index(region))
        return channel is not None and channel.is_watching

    async def request_shift(self, request: ShiftRequest) -> Shift:
        """Return the decision on `request`, or raise InputError if it is invalid."""
        if request.replaces is None and request.sink is None:
            codec = self._tracker.codec
            try:
                encoded = codec.get_region_index(request.source), codec.encode_request(request)
            except UnknownNameError:
                pass
            else:
                return _raise_for_caller_error((await self._resolve_requests((encoded,)))[0])
        return _raise_for_caller_error((await self.request_shifts([request]))[0])

    @_repeat_for_new_names
    async def request_shifts(self, requests: Sequence[ShiftRequest]) -> list[Shift]:
        """Return each request's own decision, in order.

        A malformed value raises InputError before anything is sent. A request that its region
        finds invalid is returned as `rejected`. A replaced shift is acknowledged after the return.
        """
        codec = self._tracker.codec
        encoded = [
            (codec.get_region_index(each.source), codec.encode_request(each)) for each in requests
        ]
        for each, (_, fields) in zip(requests, encoded, strict=True):
            if each.sink is not None:
                codec.sinks.add_names({fields[6]: [normalize_name(each.sink)]})
        regions = self.alliance.topology.regions
        replaced_keys = {
            index: (
                regions[encoded[index][0]].name,
                format_shift_id(*parse_shift_id(each.replaces)),
            )
            for index, each in enumerate(requests)
            if each.replaces is not None
        }
        if not replaced_keys:
            return await self._resolve_requests(encoded)
        keys = set(replaced_keys.values())
        await self._revocations.wait_for_replacements(self.timeout_seconds, keys)
        with self._revocations.expect_replacements(keys):
            shifts = await self._resolve_requests(encoded)
            for index, key in replaced_keys.items():
                if shifts[index].status == "accepted":
                    self._revocations.confirm_replacement(key, shifts[index])
        return shifts

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def list_shifts(self, source: str | None = None) -> ShiftListing:
        """Return the token's unfinished shifts that hold capacity, from `source` or any region."""

        async def list_region(region_index: int) -> list[Shift]:
            shifts = []
            page = control.ShiftPage(b"", b"", has_more=True)
            while page.has_more:
                page = await self._get_channel(region_index).call(
                    control.ListShifts(cursor=page.next_cursor),
                    control.ShiftPage,
                    self.timeout_seconds,
                )
                await self._learn_sink_names(region_index, page.rows)
                shifts += self._tracker.codec.decode_responses(page.rows, ROW_RECORD)
            return shifts

        await self._revocations.wait_for_replacements(self.timeout_seconds)
        shifts: list[Shift] = []
        call_number = self._revocations.endings.start_call()
        try:
            results, errors = await self._gather_regions(self._select_regions(source), list_region)
            shifts += itertools.chain.from_iterable(results.values())
            shifts.sort(key=lambda shift: (shift.start, shift.id))
        finally:
            self._revocations.endings.finish_call(call_number, shifts)
        return ShiftListing(shifts, errors)

    async def get_shift(self, shift_id: str, source: str | None = None) -> Shift:
        """Return the shift's current state. Without `source`, every region is asked."""
        return await self._resolve_reference(Kind.LOOKUP, shift_id, source, omits_unstarted=True)

    async def cancel_shift(self, shift_id: str, source: str | None = None) -> Shift:
        """Cancel the shift, even if its request has not arrived yet, and return its state."""
        return await self._resolve_reference(Kind.CANCEL, shift_id, source)

    async def acknowledge_revocation(self, shift_id: str, source: str | None = None) -> Shift:
        """Confirm that a revoked shift's load has stopped, which frees its capacity."""
        shift = await self._resolve_reference(Kind.ACKNOWLEDGE_REVOCATION, shift_id, source)
        if shift.status == "revoked":
            # Other clients may be waiting for this one.
            self._request_log.resolve_claim(self._site_key, shift.id, True, shift.source)
        return shift

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def list_lines(
        self, start: datetime | None = None, interval_count: int = 12, source: str | None = None
    ) -> lines.LineListing:
        """Return every direction, or those that leave `source`, from `start` (default: now)."""
        start_interval = convert_to_interval("start", start, round_up=False)
        call = control.ListLines(start_interval=start_interval, interval_count=interval_count)
        calls = dict.fromkeys(self._select_regions(source), call)
        reports, errors = await self._call_regions(calls, control.LineReport)
        statuses = [
            status
            for report in reports.values()
            for status in lines.describe_lines(self.alliance.topology, report)
        ]
        return lines.create_listing(sorted(statuses, key=lambda status: status.line), errors)

    @_repeat_for_new_names
    async def read_capacity(
        self,
        source: str,
        destination: str,
        start: datetime | None = None,
        interval_count: int = 12,
        *,
        sink: str | None = None,
        changed_from: capacity.RouteCapacity | None = None,
    ) -> capacity.RouteCapacity:
        """Return what the token's site or operator can book, from `start` (default: now).

        `sink` is one in `destination`, whose leader is then asked too.
        With `changed_from`, an earlier result, check once a second until the result differs.
        """
        topology = self.alliance.topology
        source_index, destination_index = map(topology.get_region_index, (source, destination))
        if source_index == destination_index:
            raise InputError(f"destination={destination!r} is the source; choose another")
        if not 1 <= interval_count <= capacity.BOOKABLE_INTERVAL_COUNT:
            raise InputError(
                f"interval_count={interval_count} is out of range; use 1 to "
                f"{capacity.BOOKABLE_INTERVAL_COUNT} 5-minute intervals, which is 48 hours"
            )
        call = capacity.ReadCapacity(
            destination=destination_index,
            start_interval=convert_to_interval("start", start, round_up=False),
            interval_count=interval_count,
        )
        while True:
            if changed_from is not None:
                await asyncio.sleep(capacity.REFRESH_SECONDS)
            channel = self._request_manifest(source_index)
            report = await channel.call(call, capacity.CapacityReport, self.timeout_seconds)
            if sink is not None:
                execute = self._bind_region(destination_index)[0]
                window = report.start_interval, interval_count
                sink_report = await sinks.read_sink(execute, sink, *window)
                report = capacity.limit_to_sink(report, sink_report)
            topology = self.alliance.topology
            result = capacity.describe_capacity(topology, source_index, destination_index, report)
            if changed_from is None or result != msgspec.structs.replace(
                changed_from, time=result.time
            ):
                return result

    @_repeat_for_new_names
    async def change_line(
        self, line: str, source: str, change: LineChange
    ) -> lines.LineChangeResult:
        """Change the direction of `line` that leaves `source`, with its owner's control token.

        For an interface, `source` is the region that its directions leave or enter.
        """
        topology = self.alliance.topology
        call = encode_change(topology, lines.find_direction(topology, line, source), change)
        channel = self._request_manifest(self._tracker.codec.get_region_index(source))
        with _explain_unknown_outcome(call.preview):
            result = await channel.call(call, control.ChangeResult, self.timeout_seconds)
        return lines.describe_result(self.alliance.topology, call, result)

    async def load_limits(
        self,
        path: Path | str,
        *,
        on_excess: OnExcess = "cap",
        preview: bool = False,
        reason: str = "",
        actor: str = "",
        timezone: str | None = None,
        date_order: str | None = None,
        decimal: str | None = None,
        line: str | None = None,
    ) -> lines.LoadResult:
        """Set the limits in a CSV table or an A61 document, with their owner's control token.

        The parameters are the options of `cerise line load`.
        """
        fields: dict[str, Any] = {"preview": preview, "reason": reason, "actor": actor}
        fields |= {"timezone": timezone, "date_order": date_order, "decimal": decimal, "line": line}
        await self.refresh_manifest()
        read_file = functools.partial(read_schedules, Path(path), on_excess=on_excess, **fields)
        result, _ = await load_limit_file(read_file, lambda: self.alliance.topology, lambda _: self)
        return result

    @_repeat_for_new_names
    async def read_schedule(
        self, line: str, source: str, start: datetime | None = None, end: datetime | None = None
    ) -> lines.LineSchedule:
        """Return the limits of `line` from `source`, by default from now on."""
        topology = self.alliance.topology
        direction = lines.find_direction(topology, line, source)
        channel = self._get_channel(topology.get_direction(direction).source)
        call = control.ReadSchedule(
            direction=direction,
            start_interval=convert_to_interval("start", start, round_up=False),
            end_interval=convert_to_interval("end", end, round_up=True),
        )
        steps: list[control.ScheduleStep] = []
        while True:
            page = await channel.call(call, control.SchedulePage, self.timeout_seconds)
            steps += page.steps
            if page.next_interval is None:
                return lines.describe_schedule(
                    topology, direction, control.SchedulePage(steps, None)
                )
            call = msgspec.structs.replace(call, start_interval=page.next_interval)

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def list_sinks(
        self, start: datetime | None = None, interval_count: int = 12, region: str | None = None
    ) -> sinks.SinkListing:
        """Return the sinks that the token's operator owns or may book, in `region` or in all."""
        statuses, errors = await self._gather_regions(
            self._select_regions(region),
            lambda index: sinks.list_sinks(*self._bind_region(index), start, interval_count),
        )
        return sinks.SinkListing([*itertools.chain.from_iterable(statuses.values())], errors)

    @_repeat_for_new_names
    async def change_sink(
        self, sink: str, region: str, change: sinks.SinkChange
    ) -> lines.LineChangeResult:
        """Offer, lower or confirm a sink, with its owner's control token."""
        region_index = self._tracker.codec.get_region_index(region)
        with _explain_unknown_outcome(change.preview):
            return await sinks.change_sink(*self._bind_region(region_index), sink, change)

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def settle_sinks(
        self,
        start: datetime,
        end: datetime | None = None,
        region: str | None = None,
        sink: str | None = None,
    ) -> list[sinks.SinkSettlement]:
        """Return what the token's operator owes and is owed, or raise if a region is missing."""
        events.select_counter(self.alliance.topology, region, None, sink)
        shift_filter = sinks.create_settlement_filter(sink, start, end)
        rows, errors = await self._gather_regions(
            self._select_regions(region),
            lambda index: sinks.settle_sinks(*self._bind_region(index), shift_filter),
        )
        for name, error in errors.items():
            raise UnavailableError(f"region {name}: {error}")
        return [*itertools.chain.from_iterable(rows.values())]

    def _bind_region(self, region_index: int) -> tuple[sinks.RegionCaller, Topology, int]:
        async def execute_call(call: control.ControlCall, result_type: type[_Result]) -> _Result:
            channel = self._get_channel(region_index)
            return await channel.call(call, result_type, self.timeout_seconds)

        return execute_call, self.alliance.topology, region_index

    async def _learn_sink_names(self, region_index: int, rows: bytes) -> None:
        if self._tracker.codec.sinks.lacks_name(rows, ROW_RECORD.size):
            await self._fetch_sink_names(region_index)

    async def _fetch_sink_names(self, region_index: int) -> None:
        """Without an answer, an unknown sink keeps its placeholder."""
        execute_call = self._bind_region(region_index)[0]
        with contextlib.suppress(UnavailableError):
            names = await execute_call(control.ListSinkNames(), control.SinkNames)
            self._tracker.codec.sinks.add_names(names.names_by_region)

    async def _learn_sink_name(self, shift: Shift) -> None:
        """The client may not know the sink of another program's shift."""
        if parse_placeholder(shift.sink) is not None and shift.source is not None:
            await self._fetch_sink_names(self._tracker.codec.get_region_index(shift.source))

    def _apply_sink_name(self, shift: Shift) -> Shift:
        codec, number = self._tracker.codec, parse_placeholder(shift.sink)
        if number is None or shift.destination is None:
            return shift
        name = codec.sinks.get_name(codec.get_region_index(shift.destination), number)
        return msgspec.structs.replace(shift, sink=name)

    async def read_sink_names(self, region: str) -> SinkDirectory:
        """Return the names of all regions' sinks, as far as `region` has them."""
        await self._fetch_sink_names(await self._resolve_region_index(region))
        return self._tracker.codec.sinks

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def read_events(
        self,
        cursor: str | None = None,
        *,
        since: str | datetime | None = None,
        limit: int = 1000,
        source: str | None = None,
        line: str | None = None,
        sink: str | None = None,
        include_refused: bool = False,
    ) -> events.EventBatch:
        """Return the events after `cursor` (default: the oldest retained) that the token may read.

        `since`, a datetime or a text such as `-1h`, replaces the cursor. With `line`, the events
        are those of the shifts that use its direction from `source`. With `sink`, they are those
        into that sink in the region `source`: all for its owner, and otherwise the token's own.
        """
        if limit < 1:
            raise InputError(f"limit={limit} is too low; use at least 1")
        topology = self.alliance.topology
        positions = events.get_start_positions(len(topology.regions), cursor, since)
        direction, source = events.select_counter(topology, source, line, sink)
        shift_filter = control.ShiftFilter(direction=direction, include_refused=include_refused)
        calls = {
            index: positions[index].create_call(shift_filter, limit)
            for index in self._select_regions(source)
        }
        pages, errors = await self._call_regions(calls, control.EventPage)
        for region_index, page in pages.items():
            await self._learn_sink_names(region_index, page.rows)
        batch = events.merge_pages(self._tracker.codec, positions, pages, limit)
        return msgspec.structs.replace(batch, unavailable_regions=errors)

    async def read_log_time_seconds(self, region: str) -> float | None:
        """Return the region's present log time, or None if it reports no usable time."""
        report = await self._read_empty_report(await self._resolve_region_index(region))
        return None if report.current_time_ms is None else report.current_time_ms / 1000

    async def have_never_started(self, region_indexes: Collection[int]) -> bool:
        """For a caller in this package, whose calls to those regions have failed."""
        return await have_never_started(self.alliance, region_indexes, self._read_empty_report)

    async def _read_empty_report(self, region_index: int) -> control.LineReport:
        call = control.ListLines(interval_count=1, include_sites=False, include_directions=False)
        channel = self._get_channel(region_index)
        return await channel.call(call, control.LineReport, self.timeout_seconds)

    async def scan_shifts(
        self, region: str, shift_filter: control.ShiftFilter
    ) -> AsyncIterator[bytes]:
        """Yield pages of the region's stored `records.SHIFT_DTYPE` rows that the token may read."""
        async for page in self.scan_pages(region, shift_filter):
            yield page.rows

    async def scan_pages(
        self, region: str, shift_filter: control.ShiftFilter
    ) -> AsyncIterator[control.ShiftPage]:
        """Like `scan_shifts`, with the terms of each page's rows."""
        channel = self._get_channel(await self._resolve_region_index(region))
        page = control.ShiftPage(b"", b"", has_more=True)
        while page.has_more:
            call = control.ScanShifts(filter=shift_filter, cursor=page.next_cursor)
            page = await channel.call(call, control.ShiftPage, self.timeout_seconds)
            if page.rows:
                yield page

    @_repeat_for_new_names
    async def read_totals(
        self, region: str, shift_filter: control.ShiftFilter
    ) -> list[control.RouteTotal]:
        """Return the region's settlement totals that the token may read. Routes may repeat."""
        channel = self._get_channel(self._tracker.codec.get_region_index(region))
        totals, call = [], control.ReadTotals(filter=shift_filter)
        while True:
            page = await channel.call(call, control.TotalsPage, self.timeout_seconds)
            totals += page.totals
            if page.next_interval is None:
                return totals
            call = control.ReadTotals(filter=shift_filter, cursor=page.next_interval)

    @_repeat_for_new_names
    async def get_health(self, region: str) -> RegionHealth:
        """Return the state of the region's replicas, and the counters of one of its gateways."""
        channel = self._get_channel(self._tracker.codec.get_region_index(region))
        return await channel.call(control.GetStatus(), RegionHealth, self.timeout_seconds)

    @_repeat_for_new_names
    async def _resolve_region_index(self, region: str) -> int:
        return self._tracker.codec.get_region_index(region)

    def _select_regions(self, source: str | None) -> Sequence[int]:
        """Also ask their gateways for the manifest."""
        if source is None:
            indexes = self.alliance.list_joined_regions()
        else:
            indexes = [self._tracker.codec.get_region_index(source)]
        for index in indexes:
            self._request_manifest(index)
        return indexes

    def _request_manifest(self, region_index: int) -> RegionChannel:
        """Return the region's channel, on which a newer manifest precedes any later response."""
        channel = self._get_channel(region_index)
        channel.request_manifest()
        return channel

    def _handle_revision(self) -> None:
        for channel in self._channels.values():
            channel.handle_revision()

    def _get_channel(self, region_index: int) -> RegionChannel:
        loop = asyncio.get_running_loop()
        if loop is not self._loop:
            if self._channels and not (self._loop is None or self._loop.is_closed()):
                raise InputError(
                    "this AsyncClient has connections on another event loop, of another thread "
                    "or from before a fork; create a client for each event loop"
                )
            self._loop, self._channels = loop, {}
            self.subscribe(self._list_subscriptions())
        channel = self._channels.get(region_index)
        if channel is None:
            channel = self._channels[region_index] = RegionChannel(
                self.alliance.list_nodes(Role.GATEWAY, region_index, includes_standby=True),
                self._tracker,
                self._token,
                self._revocations.handle_revocation,
                self._on_shift_change,
            )
        return channel

    def _subscribe_region(self, region_index: int) -> None:
        if self._on_revocation is not None:
            if self._revocations.callback is None:
                # The client is used again after `close`.
                self._revocations.callback = self._on_revocation
                self.subscribe(self._list_subscriptions())
            self._subscribed_indexes.add(region_index)
            source = self.alliance.topology.regions[region_index].name
            self._request_log.record_subscription(self._site_key, source)
            self._start_subscription(self._get_channel(region_index))

    def _start_subscription(self, channel: RegionChannel) -> None:
        self._revocations.start_task(channel, lambda: self._run_subscription(channel))

    async def _run_subscription(self, channel: RegionChannel) -> None:
        async def resume_subscription() -> None:
            await channel.reconnect_after_refusal()
            self._start_subscription(channel)

        try:
            await channel.maintain_connection()
        except AuthorizationError:
            # A gateway with an old manifest or a wrong clock refuses a valid token temporarily.
            self._revocations.start_task(channel.reconnect_after_refusal, resume_subscription)
            raise

    async def _resolve_requests(self, requests: Sequence[tuple[int, RequestFields]]) -> list[Shift]:
        """Resolve (source region index, request) pairs."""
        if self._principal.role is not TokenRole.SITE:
            raise AuthorizationError(
                f"a token with role={self._principal.role} has no shifts; use the site's token"
            )
        log, unwritten_entries = self._request_log, {}
        if requests and requests[0][1][5] == Kind.RESERVE:
            unwritten_entries = log.record_requests(self._site_key, [each for _, each in requests])
        shifts: list[Shift] = []
        call_number = self._revocations.endings.start_call()
        try:
            if len(requests) == 1:
                # With thousands of calls in progress, the objects that batching needs would make
                # garbage collection their largest cost (journal/interfaces.md).
                region_index, fields = requests[0]
                shifts += await self._open_channel(region_index, fields).resolve_requests(
                    (fields,), self.timeout_seconds, is_persistent=False
                )
            else:
                shifts += await self._resolve_in_batches(requests)
        finally:
            # A pushed revocation does not show that a cancellation or acknowledgement arrived.
            is_release = bool(requests) and requests[0][1][5] in _RELEASE_KINDS
            self._revocations.endings.finish_call(call_number, shifts, keeps_responses=is_release)
        for index, entry in unwritten_entries.items():
            if shifts[index].status in ("refused", "rejected"):
                log.forget_entry(*entry)
        return shifts

    def _open_channel(self, region_index: int, fields: RequestFields) -> RegionChannel:
        """Return the channel for a request. A reservation also subscribes to its revocations."""
        if fields[5] == Kind.RESERVE:
            self._subscribe_region(region_index)
        return self._get_channel(region_index)

    async def _resolve_in_batches(
        self, requests: Sequence[tuple[int, RequestFields]]
    ) -> Iterable[Shift]:
        indexes_by_region: dict[int, list[int]] = {}
        for index, (region_index, _) in enumerate(requests):
            indexes_by_region.setdefault(region_index, []).append(index)
        shifts: dict[int, Shift] = {}

        async def resolve_batches(channel: RegionChannel, batches: Iterable[list[int]]) -> None:
            for batch in batches:
                fields = [requests[index][1] for index in batch]
                # A large call limits its own rate, so a pause must not reject all its batches.
                results = await channel.resolve_requests(
                    fields, self.timeout_seconds, is_persistent=len(requests) > _BATCH_SIZE
                )
                shifts.update(zip(batch, results, strict=True))

        workers = []
        for region_index, indexes in indexes_by_region.items():
            channel = self._open_channel(region_index, requests[indexes[0]][1])
            starts = range(0, len(indexes), _BATCH_SIZE)
            batches = iter([indexes[start : start + _BATCH_SIZE] for start in starts])
            worker_count = min(len(starts), _CONCURRENT_BATCH_COUNT)
            workers += [resolve_batches(channel, batches) for _ in range(worker_count)]
        await (workers[0] if len(workers) == 1 else asyncio.gather(*workers))
        return map(shifts.__getitem__, range(len(requests)))

    async def _acknowledge_shifts(self, keys: Sequence[ShiftKey]) -> list[Shift]:
        """Acknowledge each shift, or cancel it if its region has lost the revocation."""
        shifts = await self._release_shifts(Kind.ACKNOWLEDGE_REVOCATION, keys)
        if indexes := [index for index, shift in enumerate(shifts) if shift.status == "accepted"]:
            cancelled = await self._release_shifts(Kind.CANCEL, [keys[index] for index in indexes])
            for index, shift in zip(indexes, cancelled, strict=True):
                shifts[index] = shift
        return shifts

    async def _release_shifts(self, kind: Kind, keys: Sequence[ShiftKey]) -> list[Shift]:
        get_region_index = self._tracker.codec.get_region_index
        return await self._resolve_requests(
            [
                (
                    get_region_index(source or ""),
                    encode_reference(kind, shift_id, self._get_time_seconds()),
                )
                for source, shift_id in keys
            ]
        )

    @_repeat_for_new_names
    @_repeat_for_new_regions
    async def _resolve_reference(
        self, kind: Kind, shift_id: str, source: str | None, *, omits_unstarted: bool = False
    ) -> Shift:
        request = encode_reference(kind, shift_id, self._get_time_seconds())
        if source is None and kind is Kind.CANCEL:
            # A cancellation leaves a tombstone in every region that does not have the shift.
            # One that has yet to start would get none, and could still accept the request.
            shift = await self._resolve_reference(Kind.LOOKUP, shift_id, None)
            if shift.power_kw is not None:
                source = shift.source
            elif _rank_lookup_result(shift) <= 1 and shift.reason != "overloaded":
                # The others' tombstones would read as the cancellation of that region's shift.
                reason = shift.reason if shift.status == "rejected" else "no_gateway"
                return Shift(shift.id, "rejected", reason, detail=shift.detail)
        # The call includes the waits for other regions and for a sink's name.
        call_number = self._revocations.endings.start_call()
        shifts: list[Shift] = []
        try:
            shifts.append(await self._find_shift(request, source, omits_unstarted))
            await self._learn_sink_name(shifts[0])
        finally:
            keeps_response = kind in _RELEASE_KINDS
            self._revocations.endings.finish_call(call_number, shifts, keeps_response)
        return self._apply_sink_name(shifts[0])

    async def _find_shift(
        self, request: RequestFields, source: str | None, omits_unstarted: bool
    ) -> Shift:
        """Return the response of `source`, or else the most significant one of all regions."""
        if source is not None:
            (shift,) = await self._resolve_requests(
                [(self._tracker.codec.get_region_index(source), request)]
            )
            return _raise_for_caller_error(shift)
        tasks = [
            asyncio.create_task(self._resolve_requests([(region_index, request)]))
            for region_index in self._select_regions(None)
        ]
        results = []
        try:
            for next_result in asyncio.as_completed(tasks):
                (shift,) = await next_result
                if _raise_for_caller_error(shift).power_kw is not None:
                    return shift
                results.append(shift)
        finally:
            await cancel_tasks(tasks)
        if omits_unstarted:
            results = await self._omit_unstarted_regions(results)
        shift = min(results, key=_rank_lookup_result)
        if _rank_lookup_result(shift) == 2 and any(each.reason == "not_found" for each in results):
            # It holds only for this source.
            return shift
        if _rank_lookup_result(shift) > 1:
            return msgspec.structs.replace(shift, source=None)
        # The region that did not answer may hold the shift.
        detail = f"region {shift.source}: {shift.detail}"
        if (
            request[5] == Kind.CANCEL
            and shift.status == "rejected"
            and any(each.status != "rejected" for each in results)
        ):
            # The other regions have recorded the cancellation.
            return Shift(shift.id, "unknown", detail=detail)
        return msgspec.structs.replace(shift, source=None, detail=detail)

    async def _omit_unstarted_regions(self, results: list[Shift]) -> list[Shift]:
        """Return the `results` of a lookup, without the failures if no such region has started."""
        failed = [each for each in results if _rank_lookup_result(each) <= 1]
        if 0 < len(failed) < len(results) and all(each.reason != "overloaded" for each in failed):
            indexes = [self._tracker.codec.get_region_index(each.source or "") for each in failed]
            if await self.have_never_started(indexes):
                return [each for each in results if each not in failed]
        return results

    async def _call_regions(
        self,
        calls: dict[int, control.ListLines] | dict[int, control.ReadEvents],
        result_type: type[_Result],
    ) -> tuple[dict[int, _Result], dict[str, str]]:
        return await self._gather_regions(
            list(calls),
            lambda index: self._get_channel(index).call(
                calls[index], result_type, self.timeout_seconds
            ),
        )

    async def _gather_regions(
        self, region_indexes: Sequence[int], fetch: Callable[[int], Awaitable[_Result]]
    ) -> tuple[dict[int, _Result], dict[str, str]]:
        """Return the results by region index and the outages by name. Raise if none answers."""
        outcomes = await asyncio.gather(*map(fetch, region_indexes), return_exceptions=True)
        results, errors = {}, {}
        for index, outcome in zip(region_indexes, outcomes, strict=True):
            if isinstance(outcome, UnavailableError):
                errors[self.alliance.topology.regions[index].name] = str(outcome)
            elif isinstance(outcome, BaseException):
                raise outcome
            else:
                results[index] = outcome
        if not results:
            raise UnavailableError(next(iter(errors.values())))
        if errors and await self.have_never_started(set(region_indexes) - results.keys()):
            errors = {}
        return results, errors
