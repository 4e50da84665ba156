"""The authority's access to nodes: over their manifest ports, or in a stopped node's directory."""

import asyncio
from collections.abc import Iterable
from typing import Any, TypeVar

import msgspec

from cerise.cluster.local import LocalCluster
from cerise.config.alliance import LOCAL_HOSTS, Node
from cerise.config.layout import NodeDirectory
from cerise.errors import AuthorizationError, UnavailableError
from cerise.identity.tls import create_admin_context
from cerise.reservations.node.recovery_service import (
    RECOVERY_CALL_METHOD,
    DiskCall,
    FreezeCopy,
    RecoveryCall,
    serve_disk_call,
)
from cerise.runtime.gossip import STATUS_METHOD, call_node
from cerise.runtime.lock import check_data_owner, claim_data_directory

Result = TypeVar("Result")
NodeStatus = dict[str, Any]

_STATUS_TIMEOUT_SECONDS = 2.0
# A call may read a whole disk. Keepalives detect a dead node much sooner.
_DISK_TIMEOUT_SECONDS = 24 * 3600.0


class ReplicaAccess:
    """Uses the manifest that `cluster` had at construction."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.alliance = cluster.alliance
        self._cluster = cluster
        self._tls_context = create_admin_context(self.alliance, cluster.path)
        # No process runs in the copy of a remote node's directory.
        self._local_names = {node.name for node in cluster.list_nodes() if node.host in LOCAL_HOSTS}

    def get_stopped_directory(self, node: Node) -> NodeDirectory | None:
        """Return the directory of `node` if it is in the cluster directory, and not in use."""
        is_stopped = node.name in self._local_names and self._cluster.get_pid(node.name) is None
        return self._cluster.get_node_directory(node.name) if is_stopped else None

    def fetch_statuses(self, nodes: Iterable[Node]) -> dict[Node, NodeStatus]:
        """Return the /status of each of `nodes` that answers."""
        statuses = {}

        async def fetch_status(node: Node) -> None:
            try:
                async with asyncio.timeout(_STATUS_TIMEOUT_SECONDS):
                    reply = await call_node(self.alliance, node, self._tls_context, STATUS_METHOD)
            # A replaced machine, whose key is revoked, may still have the address.
            except (UnavailableError, AuthorizationError, TimeoutError):
                return
            statuses[node] = msgspec.json.decode(reply, type=NodeStatus)

        async def fetch_all() -> None:
            await asyncio.gather(*(fetch_status(node) for node in nodes if node.key_fingerprint))

        asyncio.run(fetch_all())
        return statuses

    def call_replica(self, node: Node, call: RecoveryCall, result_type: type[Result]) -> Result:
        """Return the result of `call`, or raise UnavailableError."""
        directory = self.get_stopped_directory(node)
        if directory is None or not isinstance(call, DiskCall):
            reply = asyncio.run(
                call_node(
                    self.alliance,
                    node,
                    self._tls_context,
                    RECOVERY_CALL_METHOD,
                    call,
                    _DISK_TIMEOUT_SECONDS,
                )
            )
        else:
            (claim_data_directory if isinstance(call, FreezeCopy) else check_data_owner)(directory)
            reply = serve_disk_call(directory, call)
        return msgspec.msgpack.decode(reply, type=result_type)
