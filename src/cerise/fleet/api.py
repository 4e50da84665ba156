"""A worker's HTTP API: each site's endpoints under /v1/sites/{site}, and the list of sites."""

import asyncio
import contextlib
import dataclasses
import functools
import inspect
from typing import Any, cast

import msgspec
from prometheus_client.core import GaugeMetricFamily, Metric

from cerise.concurrency import cancel_tasks
from cerise.errors import UnavailableError
from cerise.fleet.host import FleetHost
from cerise.identity.principal import MAX_FLEET_SITE_COUNT
from cerise.site.api import SiteEndpoints, bind_endpoints, serve_endpoints
from cerise.site.daemon import SiteDaemon
from cerise.site.metrics import collect_site_metrics, collect_token_metrics
from cerise.transport.http.messages import HttpError, Request, Response
from cerise.transport.http.openapi import Endpoint


class SiteStatus(msgspec.Struct, frozen=True):
    site: int
    # Why the site does not run, or None.
    error: str | None
    is_equipment_failing: bool


class SiteList(msgspec.Struct, frozen=True):
    sites: list[SiteStatus]


def parse_site_index(site_number: str) -> int:
    """Return the number in a path, or -1 if it is none."""
    is_number = site_number.isascii() and site_number.isdecimal() and len(site_number) <= 8
    return int(site_number) if is_number else -1


class FleetEndpoints:
    """The handlers for the sites of one host."""

    def __init__(self, host: FleetHost) -> None:
        self._host = host

    @classmethod
    def list_endpoints(cls) -> list[Endpoint[None]]:
        """Return the endpoints, whose handlers still need an instance as their first argument."""
        methods: Any = cls
        return [
            Endpoint("GET", "/v1/sites", methods.list_sites, SiteList),
            *map(_route_by_site, SiteEndpoints.list_endpoints()),
        ]

    def list_sites(self, _request: Request[None]) -> Response:
        """List the sites, and why any does not run."""
        sites = [SiteStatus(index, error, False) for index, error in self._host.errors.items()]
        sites += [
            SiteStatus(index, None, daemon.site.is_equipment_failing)
            for index, daemon in self._host.daemons.items()
        ]
        return Response(msgspec.json.encode(SiteList(sites)))

    async def collect_metrics(self) -> list[Metric]:
        host = self._host
        stopped = GaugeMetricFamily(
            "cerise_fleet_stopped_sites", "The sites that do not run.", len(host.errors)
        )
        families: dict[str, GaugeMetricFamily] = {}
        for site_index, daemon in host.daemons.items():
            for metric in collect_site_metrics(daemon.site):
                family = GaugeMetricFamily(metric.name, metric.documentation, labels=["site"])
                family = families.setdefault(metric.name, family)
                family.add_metric([str(site_index)], metric.samples[0].value)
        return [*collect_token_metrics(host.renewer), stopped, *families.values()]

    def find_daemon(self, site_number: str) -> SiteDaemon:
        host, site_index = self._host, parse_site_index(site_number)
        if site_index in host.daemons:
            return host.daemons[site_index]
        if site_index in host.errors:
            raise UnavailableError(f"site {site_index} does not run: {host.errors[site_index]}")
        raise HttpError(404, f"site={site_number[:16]!r} is not in the fleet; see /v1/sites")


def _route_by_site(endpoint: Endpoint[None]) -> Endpoint[None]:
    method: Any = endpoint.handle

    @functools.wraps(method)
    async def handle_request(handlers: FleetEndpoints, request: Request[None]) -> Any:
        daemon = handlers.find_daemon(request.path_parameters["site"])
        response = method(SiteEndpoints(daemon), request)
        if not inspect.iscoroutine(response):
            return response
        task = asyncio.create_task(response)
        tasks = [task, asyncio.create_task(daemon.stopped.wait())]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if not task.done():
                raise UnavailableError("the site has stopped; repeat the request")
            return task.result()
        finally:
            await cancel_tasks(tasks)

    path, handle = endpoint.path.replace("/v1/", "/v1/sites/{site}/", 1), cast(Any, handle_request)
    return dataclasses.replace(endpoint, path=path, handle=handle, path_types={"site": int})


def serve_api(host: FleetHost) -> contextlib.AbstractAsyncContextManager[str]:
    """Serve the host's sites on a free port, and yield the URL."""
    handlers = FleetEndpoints(host)
    endpoints = bind_endpoints(handlers.list_endpoints(), handlers)
    return serve_endpoints(
        host.directory, 0, endpoints, handlers.collect_metrics, MAX_FLEET_SITE_COUNT
    )
