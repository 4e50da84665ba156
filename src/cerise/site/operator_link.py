"""A site's connection to its own operator."""

from cerise.config.alliance import Role
from cerise.errors import UnavailableError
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
