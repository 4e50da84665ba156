"""A fleet's HTTP API. It forwards each request to the worker process that runs the site."""

import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import AsyncGenerator, Iterable
from typing import Any
from urllib.parse import quote, urlsplit

import msgspec
from prometheus_client.core import Metric
from prometheus_client.parser import text_string_to_metric_families

from cerise.concurrency import run_all
from cerise.errors import UnavailableError
from cerise.fleet.api import FleetEndpoints, SiteList, parse_site_index
from cerise.fleet.directory import FleetDirectory
from cerise.fleet.host import get_shard_index
from cerise.identity.principal import MAX_FLEET_SITE_COUNT
from cerise.site.api import publish_url, serve_endpoints
from cerise.transport.http.messages import (
    EVENT_STREAM_CONTENT_TYPE,
    Request,
    Response,
    StreamingResponse,
    create_event_stream,
)
from cerise.transport.http.openapi import Endpoint

_CHUNK_BYTES = 65_536
_STOPPED_MESSAGE = "the fleet is stopping; repeat the request once it runs again"


async def _read_response(url: str, request: bytes) -> AsyncGenerator[bytes, None]:
    """Yield the head of the response, and then the parts of its body."""
    address = urlsplit(url)
    try:
        reader, writer = await asyncio.open_connection(address.hostname, address.port)
        with contextlib.closing(writer):
            writer.write(request)
            yield await reader.readuntil(b"\r\n\r\n")
            while chunk := await reader.read(_CHUNK_BYTES):
                yield chunk
    except (OSError, asyncio.IncompleteReadError):
        raise UnavailableError(_STOPPED_MESSAGE) from None


async def _call_worker(url: str, token: str, method: str, path: str, body: bytes = b"") -> Any:
    """Return a StreamingResponse for server-sent events, and otherwise a Response."""
    # With HTTP/1.0, the body is not chunked and the connection ends with it.
    head = (
        f"{method} {path} HTTP/1.0\r\nauthorization: Bearer {token}\r\n"
        f"content-length: {len(body)}\r\n\r\n"
    )
    chunks = _read_response(url, head.encode() + body)
    status_line, *lines = (await anext(chunks)).decode().strip().split("\r\n")
    headers = dict(line.split(": ", 1) for line in lines)
    if headers["content-type"] == EVENT_STREAM_CONTENT_TYPE:
        return create_event_stream(chunks)
    content = b"".join([chunk async for chunk in chunks])
    if len(content) != int(headers["content-length"]):
        raise UnavailableError(_STOPPED_MESSAGE)
    retry_headers = tuple(each for each in headers.items() if each[0] == "retry-after")
    return Response(content, int(status_line.split()[1]), headers["content-type"], retry_headers)


def merge_metrics(texts: Iterable[str]) -> list[Metric]:
    """Add up the workers' samples of the same labels. Of a token's gauge, keep the lowest."""
    families: dict[str, Metric] = {}
    samples: dict[str, dict[object, Any]] = {}
    for family in (each for text in texts for each in text_string_to_metric_families(text)):
        families.setdefault(family.name, family)
        by_labels = samples.setdefault(family.name, {})
        is_token_gauge = family.type == "gauge" and family.name.startswith("cerise_site_token")
        for sample in family.samples:
            labels = tuple(sample.labels.items())
            values = [each.value for each in (sample, by_labels.get(labels)) if each]
            by_labels[labels] = sample._replace(value=(min if is_token_gauge else sum)(values))
    for name, family in families.items():
        family.samples = list(samples[name].values())
    return list(families.values())


@contextlib.asynccontextmanager
async def serve_proxy(directory: FleetDirectory, urls: list[str]) -> AsyncGenerator[None, None]:
    """Serve the APIs at `urls`, which are in the order of their shards, as one."""
    token = directory.load_api_token()

    async def fetch_bodies(path: str) -> list[bytes]:
        responses = await run_all(*(_call_worker(url, token, "GET", path) for url in urls))
        return [response.body for response in responses]

    async def collect_metrics() -> list[Metric]:
        return merge_metrics(body.decode() for body in await fetch_bodies("/metrics"))

    def forward_endpoint(endpoint: Endpoint[None]) -> Endpoint[None]:
        @functools.wraps(endpoint.handle)
        async def forward_request(request: Request[None]) -> Response | StreamingResponse:
            parameters = request.path_parameters
            if "site" not in parameters:
                bodies = await fetch_bodies(endpoint.path)
                lists = (msgspec.json.decode(body, type=SiteList).sites for body in bodies)
                sites = sorted((each for part in lists for each in part), key=lambda x: x.site)
                return Response(msgspec.json.encode(SiteList(sites)))
            url = urls[get_shard_index(parse_site_index(parameters["site"]), len(urls))]
            path = endpoint.path.format_map({x: quote(y, safe="") for x, y in parameters.items()})
            response: Response | StreamingResponse = await _call_worker(
                url, token, endpoint.method, path, request.body
            )
            return response

        return dataclasses.replace(endpoint, handle=forward_request)

    endpoints = list(map(forward_endpoint, FleetEndpoints.list_endpoints()))
    port = directory.load_fleet_settings().api_port
    async with serve_endpoints(
        directory, port, endpoints, collect_metrics, MAX_FLEET_SITE_COUNT
    ) as url:
        with publish_url(directory, url):
            yield
