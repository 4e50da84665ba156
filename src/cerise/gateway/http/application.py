"""Assembles the endpoints."""

from cerise.gateway.http.capacity import CapacityEndpoints
from cerise.gateway.http.disks import DISKS_PATH, DiskEndpoints
from cerise.gateway.http.lines import LineEndpoints
from cerise.gateway.http.revocations import RevocationEndpoints
from cerise.gateway.http.rounds import RoundEndpoints
from cerise.gateway.http.shifts import ShiftEndpoints
from cerise.gateway.http.sinks import SinkEndpoints
from cerise.gateway.services import GatewayServices, identify_caller
from cerise.identity.principal import Principal
from cerise.transport.http.messages import Route
from cerise.transport.http.openapi import create_routes
from cerise.transport.http.server import HttpApplication

API_VERSION = 2


def create_application(
    services: GatewayServices, rounds: RoundEndpoints
) -> HttpApplication[Principal]:
    """Return the API. Only /openapi.json needs no token, and only disk health no lease."""
    endpoints = [
        *ShiftEndpoints(services).list_endpoints(),
        *RevocationEndpoints(services).list_endpoints(),
        *LineEndpoints(services).list_endpoints(),
        *CapacityEndpoints(services).list_endpoints(),
        *SinkEndpoints(services).list_endpoints(),
        *rounds.list_endpoints(),
        *DiskEndpoints(services.context).list_endpoints(),
    ]
    info = {
        "title": "Cerise Grid",
        "version": str(API_VERSION),
        "description": "A gateway serves its region's sinks, and the shifts and lines leaving it.",
    }

    def check_route(route: Route[Principal]) -> None:
        if route.path != DISKS_PATH:
            services.require_lease()

    return HttpApplication(
        create_routes(endpoints, info),
        services.authenticate_token,
        identify_caller=identify_caller,
        check_route=check_route,
    )
