"""Restarting a local cluster one node at a time."""

import contextlib
import time
from collections.abc import Callable, Collection

from cerise.cluster.local import LocalCluster
from cerise.cluster.precompile import precompile_kernels
from cerise.cluster.roles import RAFT_ROLES, get_group_key
from cerise.config.alliance import Node, Role
from cerise.errors import InputError, UnavailableError
from cerise.runtime.lock import read_listen_address

# Above the longest reconnection delay of a link, so that every peer has a connection to a
# restarted node before that node can be handed the leadership.
_RECONNECT_SECONDS = 0.5
_MOVED_NODE_TIMEOUT_SECONDS = 20.0


def restart_nodes(
    cluster: LocalCluster,
    roles: Collection[Role] | None = None,
    report_restart: Callable[[str], None] = lambda _name: None,
) -> None:
    """Restart each running node of `roles`, and wait until it is ready before the next.

    A group's leader goes last, so leadership moves once. If a member of an affected Raft group is
    not running, nothing is restarted, because the group could lose its majority.
    """
    nodes = [node for node in cluster.list_nodes(roles) if cluster.get_pid(node.name) is not None]
    if not nodes:
        raise InputError(f"no such node is running in {cluster.path}; use `cerise cluster start`")
    groups = {
        key: cluster.alliance.list_nodes(*key, includes_standby=True)
        for key in map(get_group_key, nodes)
    }
    for (role, _), members in groups.items():
        for member in members:
            if (
                role in RAFT_ROLES
                and not member.is_standby
                and cluster.get_pid(member.name) is None
            ):
                raise UnavailableError(
                    f"{member.name} is not running, so a restart could cost its group the "
                    "majority; run `cerise cluster start` first"
                )
    precompile_kernels({node.role for node in nodes})
    moved_names = {node.name for node in nodes if _has_moved(cluster, node)}
    # A gateway is ready only while it reaches replicas, which may have moved.
    for _, members in sorted(groups.items(), key=lambda item: item[0][0] not in RAFT_ROLES):
        names = [member.name for member in members if member in nodes]
        pending_names = [name for name in names if name not in moved_names]
        _restart_moved_nodes(
            cluster, [name for name in names if name in moved_names], report_restart
        )
        while pending_names:
            cluster.wait_until_ready(names)
            name = min(
                pending_names, key=lambda each: bool(cluster.get_node_status(each).get("leader"))
            )
            pending_names.remove(name)
            report_restart(name)
            cluster.restart_node(name)
            time.sleep(_RECONNECT_SECONDS)


def _has_moved(cluster: LocalCluster, node: Node) -> bool:
    address = read_listen_address(cluster.get_node_directory(node.name))
    return address is not None and (address.host, address.port) != (node.host, node.port)


def _restart_moved_nodes(
    cluster: LocalCluster, names: list[str], report_restart: Callable[[str], None]
) -> None:
    """Restart the members of one group that no peer can dial at their old address.

    One may not become ready until the others listen at their new addresses too.
    """
    for name in names:
        report_restart(name)
        cluster.stop_node(name)
        cluster.start_node(name, wait=False)
        with contextlib.suppress(UnavailableError):
            cluster.wait_until_ready([name], _MOVED_NODE_TIMEOUT_SECONDS)
        time.sleep(_RECONNECT_SECONDS)
    cluster.wait_until_ready(names)
