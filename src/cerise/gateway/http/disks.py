"""The endpoint for the disks of aggregators and operators, which a token holder cannot ask."""

import asyncio
import math
import time

import msgspec

from cerise.config.alliance import Node, Role
from cerise.errors import CeriseError
from cerise.gateway.authorization import require_staff_role
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.protocol.health import DiskReport
from cerise.runtime.context import NodeContext
from cerise.runtime.gossip import pull_update
from cerise.transport.http.messages import Response

DISKS_PATH = "/v1/disks"
# Bounds the handshakes that share the event loop with shift requests.
_REFRESH_SECONDS = 5.0
_NODE_TIMEOUT_SECONDS = 3.0
# A node that takes longer is in the response to a later request.
_RESPONSE_TIMEOUT_SECONDS = 0.5


class DiskEndpoints:
    """Asks the nodes on their manifest ports, and only while somebody reads."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._low_disk_names: set[str] = set()
        self._action_by_name: dict[str, str] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._next_refresh_time = -math.inf

    def list_endpoints(self) -> list[Endpoint]:
        return [Endpoint("GET", DISKS_PATH, self.list_low_disks, DiskReport)]

    async def list_low_disks(self, request: ApiRequest) -> Response:
        """Name the aggregators and operators that are low on disk, and aggregators' actions."""
        require_staff_role(request.principal)
        roles = (Role.AGGREGATOR, Role.OPERATOR)
        nodes = [node for node in self._context.alliance.nodes if node.role in roles]
        if time.monotonic() >= self._next_refresh_time:
            self._next_refresh_time = time.monotonic() + _REFRESH_SECONDS
            self._tasks = [asyncio.create_task(self._check_disk(node)) for node in nodes]
            if self._tasks:
                await asyncio.wait(self._tasks, timeout=_RESPONSE_TIMEOUT_SECONDS)
        names = [node.name for node in nodes if node.name in self._low_disk_names]
        actions = {x.name: text for x in nodes if (text := self._action_by_name.get(x.name))}
        return Response(msgspec.json.encode(DiskReport(names, actions)))

    async def _check_disk(self, node: Node) -> None:
        context = self._context
        try:
            async with asyncio.timeout(_NODE_TIMEOUT_SECONDS):
                update = await pull_update(context.alliance, node, context.tls.peer_client)
        except (CeriseError, TimeoutError):
            update = None
        self._action_by_name[node.name] = update.action if update else ""
        if update is None or update.has_free_disk:
            self._low_disk_names.discard(node.name)
        else:
            self._low_disk_names.add(node.name)
