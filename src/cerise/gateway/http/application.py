"""Assembles the endpoints."""

import msgspec

from cerise.gateway.http.lines import LineEndpoints
from cerise.gateway.http.openapi import create_openapi_document
from cerise.gateway.http.revocations import RevocationEndpoints
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.http.shifts import ShiftEndpoints
from cerise.gateway.services import GatewayServices
from cerise.identity.principal import Principal
from cerise.transport.http.messages import Response, Route
from cerise.transport.http.server import HttpApplication


def create_application(
    services: GatewayServices, rounds: RoundEndpoints
) -> HttpApplication[Principal]:
    """Return the API. Only /openapi.json needs no token."""
    endpoints = [
        *ShiftEndpoints(services).list_endpoints(),
        *RevocationEndpoints(services).list_endpoints(),
        *LineEndpoints(services).list_endpoints(),
        *rounds.list_endpoints(),
    ]
    description = Response(msgspec.json.encode(create_openapi_document(endpoints)))
    routes = [endpoint.create_route() for endpoint in endpoints]
    routes.append(Route("GET", "/openapi.json", lambda _request: description, is_public=True))
    return HttpApplication(routes, services.authenticate_token)
