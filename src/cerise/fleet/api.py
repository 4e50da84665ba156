"""A fleet's HTTP API: each site's endpoints under /v1/sites/{site}, and the list of sites."""

import asyncio
import contextlib
import dataclasses
import functools
import inspect
from collections.abc import Iterator
from typing import Any

import msgspec
from prometheus_client.core import GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from cerise.concurrency import cancel_tasks
from cerise.errors import UnavailableError
from cerise.fleet.host import FleetHost
from cerise.site.api import SiteEndpoints, serve_endpoints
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


class _FleetCollector(Collector):
    def __init__(self, host: FleetHost) -> None:
        self._host = host

    def collect(self) -> Iterator[Metric]:
        yield from collect_token_metrics(self._host.renewer)
        yield GaugeMetricFamily(
            "cerise_fleet_stopped_sites", "The sites that do not run.", len(self._host.errors)
        )
        families: dict[str, GaugeMetricFamily] = {}
        for site_index, daemon in self._host.daemons.items():
            for metric in collect_site_metrics(daemon.site):
                family = GaugeMetricFamily(metric.name, metric.documentation, labels=["site"])
                family = families.setdefault(metric.name, family)
                family.add_metric([str(site_index)], metric.samples[0].value)
        yield from families.values()


def _find_daemon(host: FleetHost, site_number: str) -> SiteDaemon:
    is_number = site_number.isascii() and site_number.isdecimal() and len(site_number) <= 8
    site_index = int(site_number) if is_number else -1
    if site_index in host.daemons:
        return host.daemons[site_index]
    if site_index in host.errors:
        raise UnavailableError(f"site {site_index} does not run: {host.errors[site_index]}")
    raise HttpError(404, f"site={site_number[:16]!r} is not in the fleet; see /v1/sites")


def serve_api(host: FleetHost) -> contextlib.AbstractAsyncContextManager[None]:
    """Serve the API of all sites."""

    def route_by_site(endpoint: Endpoint[None]) -> Endpoint[None]:
        method: Any = endpoint.handle

        @functools.wraps(method)
        async def handle_request(request: Request[None]) -> Any:
            daemon = _find_daemon(host, request.path_parameters["site"])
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

        path = endpoint.path.replace("/v1/", "/v1/sites/{site}/", 1)
        return dataclasses.replace(
            endpoint, path=path, handle=handle_request, path_types={"site": int}
        )

    def list_sites(_request: Request[None]) -> Response:
        """List the sites, and why any does not run."""
        sites = [SiteStatus(index, error, False) for index, error in host.errors.items()]
        sites += [
            SiteStatus(index, None, daemon.site.is_equipment_failing)
            for index, daemon in host.daemons.items()
        ]
        return Response(msgspec.json.encode(SiteList(sorted(sites, key=lambda each: each.site))))

    endpoints = [
        Endpoint("GET", "/v1/sites", list_sites, SiteList),
        *map(route_by_site, SiteEndpoints.list_endpoints()),
    ]
    return serve_endpoints(host.directory, host.settings.api_port, endpoints, _FleetCollector(host))
