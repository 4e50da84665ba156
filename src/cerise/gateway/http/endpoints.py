"""The HTTP types of the gateway, whose callers are token holders."""

from cerise.identity.principal import Principal
from cerise.transport.http import openapi
from cerise.transport.http.messages import Request

ApiRequest = Request[Principal]
Endpoint = openapi.Endpoint[Principal]
