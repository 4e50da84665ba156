"""A site's connection to its own operator."""

import contextlib

import msgspec

from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.identity import renewal
from cerise.identity.tls import get_server_name
from cerise.site.view import AllianceView
from cerise.transport.http.client import HttpsConnection


async def connect_to_operator(
    view: AllianceView, operator_index: int, timeout_seconds: float
) -> HttpsConnection:
    """Return a connection that only the certificate of that operator's node can accept."""
    for node in view.alliance.list_nodes(Role.OPERATOR):
        if node.index == operator_index:
            return await HttpsConnection.open(
                node.host, node.http_port, view.tls_context, get_server_name(node), timeout_seconds
            )
    raise UnavailableError(
        f"operator {operator_index} has no node in the manifest; give it a host in the topology"
    )


async def fetch_operator_time(
    view: AllianceView, operator_index: int, timeout_seconds: float
) -> float:
    """Return the Unix time of that operator's node, or raise UnavailableError."""
    connection = await connect_to_operator(view, operator_index, timeout_seconds)
    with contextlib.closing(connection):
        response = await connection.fetch(
            renewal.TIME_PATH, {}, renewal.MAX_RENEWAL_BYTES, timeout_seconds
        )
    if response.error or response.status != 200:
        raise UnavailableError(
            response.error or f"{renewal.TIME_PATH} has status {response.status}"
        )
    try:
        return msgspec.json.decode(response.body, type=renewal.TimeResponse).time_ms / 1000
    except msgspec.DecodeError as error:
        raise UnavailableError(f"{renewal.TIME_PATH}: {error}") from None
