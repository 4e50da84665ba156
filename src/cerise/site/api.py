"""The site daemon's HTTP API, for the site's own systems on the same machine."""

import asyncio
import contextlib
import dataclasses
import hmac
import types
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator
from datetime import datetime
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from cerise.config.alliance import LOOPBACK_HOST
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.files import write_file_atomically
from cerise.learning.history.formats.buffer import validate_name
from cerise.learning.history.options import MAX_YEAR, MIN_YEAR
from cerise.learning.history.series import Series, SeriesKind
from cerise.learning.history.store import AppendResult
from cerise.learning.history.units import classify_unit, convert_to_rate, parse_unit
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import SiteDirectory
from cerise.site.job_list import MAX_JOB_COUNT
from cerise.site.limits import MAX_LIMIT_COUNT
from cerise.site.metrics import collect_site_metrics, collect_token_metrics
from cerise.site.readings import Reading, store_readings
from cerise.site.setpoints import Setpoint, SitePlan
from cerise.site.settings import Job, Limit
from cerise.site.state import Progress
from cerise.transport.http.messages import (
    KEEPALIVE_EVENT,
    HttpError,
    Request,
    Response,
    Route,
    StreamingResponse,
    create_event_stream,
)
from cerise.transport.http.openapi import Endpoint, create_routes
from cerise.transport.http.plain import DEFAULT_MAX_CONNECTION_COUNT, start_plain_server
from cerise.transport.http.server import HttpApplication

API_VERSION = 1
_MAX_VALUE_COUNT = 50_000
_MAX_BODY_BYTES = 8 << 20
_KEEP_ALIVE_SECONDS = 15.0
_Price = Annotated[float, msgspec.Meta(ge=-1e6, le=1e6)]


class Readings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Readings in any order. `meter` defaults to the site's only meter."""

    readings: Annotated[list[Reading], msgspec.Meta(min_length=1, max_length=_MAX_VALUE_COUNT)]
    meter: str | None = None
    replace: bool = False


class Prices(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A region's prices for consecutive intervals from `start`."""

    region: str
    unit: Annotated[str, msgspec.Meta(examples=["EUR/MWh"], max_length=40)]
    start: Annotated[datetime, msgspec.Meta(tz=True)]
    interval_minutes: Literal[5, 10, 15, 20, 30, 60]
    prices: Annotated[list[_Price], msgspec.Meta(min_length=1, max_length=_MAX_VALUE_COUNT)]


class NewJobs(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each job replaces the posted job of the same name."""

    jobs: Annotated[list[Job], msgspec.Meta(max_length=MAX_JOB_COUNT)]


class JobList(msgspec.Struct, frozen=True):
    jobs: list[Progress]


class Limits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Each replaces the earlier limits of its time. One without a power lifts them."""

    limits: Annotated[list[Limit], msgspec.Meta(max_length=MAX_LIMIT_COUNT)]


class MeasuredProgress(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    delivered_kwh: Annotated[float, msgspec.Meta(ge=0)]


class StoredEnergy(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    stored_kwh: float


class SetpointList(msgspec.Struct, frozen=True):
    """`time` is the present by the clock that the setpoints go by."""

    time: datetime
    setpoints: list[Setpoint]


class _FixedCollector(Collector):
    def __init__(self, metrics: Iterable[Metric]) -> None:
        self._metrics = metrics

    def collect(self) -> Iterable[Metric]:
        return self._metrics


def _create_response(document: object) -> Response:
    return Response(msgspec.json.encode(document))


class SiteEndpoints:
    """The handlers for one daemon."""

    def __init__(self, daemon: SiteDaemon) -> None:
        self._daemon = daemon
        self._store = daemon.directory.history
        self._store_lock = daemon.history_lock

    @classmethod
    def list_endpoints(cls) -> list[Endpoint[None]]:
        """Return the endpoints, whose handlers still need an instance as their first argument."""
        methods: Any = cls
        posts = [
            ("/v1/readings", methods.add_readings, AppendResult, Readings),
            ("/v1/prices", methods.add_prices, AppendResult, Prices),
            ("/v1/jobs", methods.add_jobs, JobList, NewJobs),
            ("/v1/jobs/{name}/progress", methods.set_progress, JobList, MeasuredProgress),
            ("/v1/limits", methods.set_limits, SitePlan, Limits),
            ("/v1/stored-energy", methods.set_stored_energy, SitePlan, StoredEnergy),
        ]
        return [
            *(Endpoint("POST", *post, max_body_bytes=_MAX_BODY_BYTES) for post in posts),
            Endpoint("GET", "/v1/jobs", methods.list_jobs, JobList),
            Endpoint("DELETE", "/v1/jobs/{name}", methods.remove_job, JobList),
            Endpoint("GET", "/v1/limits", methods.list_limits, Limits),
            Endpoint("GET", "/v1/plan", methods.get_plan, SitePlan),
            Endpoint("GET", "/v1/setpoints", methods.get_setpoints, SetpointList),
            Endpoint("GET", "/v1/events", methods.follow_changes, StreamingResponse),
        ]

    async def add_readings(self, request: Request[None]) -> Response:
        """Store readings of the load that the site cannot move. A repeated one is stored once."""
        body = request.parse_body(msgspec.json.Decoder(Readings))
        now = self._daemon.site.clock.get_time_seconds()

        def write_readings() -> AppendResult:
            names = [summary.name for summary in self._store.list_series(SeriesKind.LOAD)]
            if not body.meter and len(names) > 1:
                raise InputError(f"meter is missing; the site has {', '.join(names)}")
            meter = body.meter or (names[0] if names else "main")
            validate_name(meter)
            return store_readings(self._store, meter, body.readings, body.replace, now)

        async with self._store_lock:
            result = await asyncio.to_thread(write_readings)
        self._daemon.forwarder.has_new_readings.set()
        self._daemon.check_history()
        return _create_response(result)

    async def add_prices(self, request: Request[None]) -> Response:
        """Store a region's prices, which replace earlier ones for the same times."""
        body = request.parse_body(msgspec.json.Decoder(Prices))
        topology = self._daemon.view.alliance.topology
        region = topology.regions[topology.get_region_index(body.region)].name
        unit, start = parse_unit(body.unit) or "", body.start.timestamp()
        if classify_unit(unit) is not SeriesKind.PRICE:
            raise InputError(f"unit={body.unit!r} is not a price unit such as EUR/MWh")
        if start % 300 or not MIN_YEAR <= body.start.year <= MAX_YEAR:
            raise InputError(f"start={body.start} is not a multiple of 5 minutes in this century")

        def write_prices() -> AppendResult:
            stored = list(self._daemon.directory.list_prices(self._daemon.site.region).values())
            name = next((each.name for each in stored if each.region == region), f"{region} price")
            grid = int(start), 60 * body.interval_minutes
            series = convert_to_rate(
                Series(name, SeriesKind.PRICE, unit, *grid, np.array(body.prices), region)
            )
            if stored and stored[0].unit != series.unit:
                raise InputError(f"unit={unit} differs from the site's prices in {stored[0].unit}")
            return self._store.append_series([series], replace_values=True)[0]

        async with self._store_lock:
            result = await asyncio.to_thread(write_prices)
        self._daemon.check_history()
        self._daemon.request_plan()
        return _create_response(result)

    async def add_jobs(self, request: Request[None]) -> Response:
        """Add or change jobs, and return all jobs."""
        jobs = request.parse_body(msgspec.json.Decoder(NewJobs)).jobs
        self._daemon.replace_posted_jobs({job.name for job in jobs}, jobs)
        return await self.list_jobs(request)

    async def remove_job(self, request: Request[None]) -> Response:
        """Withdraw a posted job."""
        name = request.path_parameters["name"]
        if not self._daemon.replace_posted_jobs({name}, []):
            raise HttpError(404, f"no posted job is named {name!r}; is it in jobs.toml?")
        return await self.list_jobs(request)

    async def list_jobs(self, _request: Request[None]) -> Response:
        """List the jobs, with their applied energy and whether each is admitted."""
        return _create_response(JobList(await self._daemon.wait_for_admissions()))

    async def set_progress(self, request: Request[None]) -> Response:
        """State the energy that a job has really received until now."""
        body = request.parse_body(msgspec.json.Decoder(MeasuredProgress))
        await self._daemon.wait_for_plan()
        self._daemon.site.record_progress(request.path_parameters["name"], body.delivered_kwh)
        self._daemon.request_plan()
        return await self.list_jobs(request)

    async def set_stored_energy(self, request: Request[None]) -> Response:
        """State the energy that a battery bank holds now, and return the new plan."""
        body = request.parse_body(msgspec.json.Decoder(StoredEnergy))
        await self._daemon.wait_for_plan()
        self._daemon.site.record_stored_energy(body.stored_kwh)
        self._daemon.request_plan()
        return await self.get_plan(request)

    async def set_limits(self, request: Request[None]) -> Response:
        """Cap the flexible load's import and export for a time, and return the new plan."""
        body = request.parse_body(msgspec.json.Decoder(Limits))
        await self._daemon.wait_for_first_plan()
        await self._daemon.site.set_limits(body.limits)
        self._daemon.request_plan()
        return await self.get_plan(request)

    def list_limits(self, _request: Request[None]) -> Response:
        """List the limits that have not ended."""
        return _create_response(Limits(self._daemon.site.list_limits()))

    async def get_plan(self, _request: Request[None]) -> Response:
        """Return the 24 hours after the decided intervals. Only setpoints are binding."""
        return _create_response(await self._daemon.wait_for_plan())

    def get_setpoints(self, _request: Request[None]) -> Response:
        """Return the last two decided intervals."""
        return _create_response(self._list_setpoints())

    async def follow_changes(self, _request: Request[None]) -> StreamingResponse:
        """Send the server-sent events `setpoints` and `plan`, at once and after each change."""
        return create_event_stream(self._generate_events())

    async def _generate_events(self) -> AsyncGenerator[bytes, None]:
        site = self._daemon.site
        sent: dict[bytes, object] = {}

        def list_changes() -> list[tuple[bytes, object]]:
            current = {b"setpoints": site.get_setpoints(), b"plan": site.get_plan()}
            return [(name, value) for name, value in current.items() if value != sent.get(name)]

        while not self._daemon.stopped.is_set():
            if not await site.changes.wait_until(list_changes, _KEEP_ALIVE_SECONDS):
                yield KEEPALIVE_EVENT
            for name, value in list_changes()[:1]:
                sent[name] = value
                document = self._list_setpoints() if name == b"setpoints" else value
                yield b"event: %b\ndata: %b\n\n" % (name, msgspec.json.encode(document))

    def _list_setpoints(self) -> SetpointList:
        return SetpointList(self._daemon.get_datetime(), self._daemon.site.get_setpoints())


@contextlib.asynccontextmanager
async def serve_endpoints(
    directory: SiteDirectory,
    port: int,
    endpoints: list[Endpoint[None]],
    collect_metrics: Callable[[], Awaitable[Iterable[Metric]]],
    max_site_count: int = 1,
) -> AsyncGenerator[str, None]:
    """Listen on loopback, and yield the URL."""
    expected_token = directory.load_api_token().encode()

    def check_token(token: bytes) -> None:
        if not hmac.compare_digest(token, expected_token):
            raise AuthorizationError("the token is not the one in api.token")

    async def get_metrics(_request: Request[None]) -> Response:
        collector = _FixedCollector(await collect_metrics())
        return Response(generate_latest(collector), 200, CONTENT_TYPE_LATEST)

    info = {"title": "Cerise Grid site", "version": str(API_VERSION)}
    routes = create_routes(endpoints, info)
    routes.append(Route("GET", "/metrics", get_metrics, is_public=True))
    # Each site's controller may follow its events, and make requests on a second connection.
    max_count = DEFAULT_MAX_CONNECTION_COUNT + 2 * max_site_count
    try:
        application = HttpApplication(routes, check_token)
        server = await start_plain_server(application, LOOPBACK_HOST, port, max_count)
    except OSError as error:
        raise UnavailableError(
            f"cannot listen on api_port={port} ({error.strerror}); change it in "
            f"{directory.settings_path.name}"
        ) from None
    with contextlib.closing(server):
        yield f"http://{LOOPBACK_HOST}:{server.sockets[0].getsockname()[1]}"


@contextlib.contextmanager
def publish_url(directory: SiteDirectory, url: str) -> Iterator[None]:
    """Keep `url` in the directory's `api.url`."""
    write_file_atomically(directory.api_url_path, f"{url}\n".encode())
    try:
        yield
    finally:
        directory.api_url_path.unlink(missing_ok=True)


def bind_endpoints(endpoints: list[Endpoint[None]], handlers: object) -> list[Endpoint[None]]:
    """Give each handler of `endpoints` its first argument."""
    return [
        dataclasses.replace(each, handle=types.MethodType(each.handle, handlers))
        for each in endpoints
    ]


@contextlib.asynccontextmanager
async def serve_api(daemon: SiteDaemon) -> AsyncGenerator[None, None]:
    """Serve the API of one site."""

    async def collect_metrics() -> list[Metric]:
        return [*collect_token_metrics(daemon.renewer), *collect_site_metrics(daemon.site)]

    endpoints = bind_endpoints(SiteEndpoints.list_endpoints(), SiteEndpoints(daemon))
    directory, port = daemon.directory, daemon.settings.api_port
    async with serve_endpoints(directory, port, endpoints, collect_metrics) as url:
        with publish_url(directory, url):
            yield
