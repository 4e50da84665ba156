"""Restarting a local cluster one node at a time."""

import time
from collections.abc import Callable, Collection

from cerise.cluster.local import LocalCluster
from cerise.cluster.precompile import precompile_kernels
from cerise.cluster.roles import RAFT_ROLES, get_group_key
from cerise.config.alliance import Role
from cerise.errors import InputError, UnavailableError

# Above the longest reconnection delay of a link, so that every peer has a connection to a
# restarted node before that node can be handed the leadership.
_RECONNECT_SECONDS = 0.5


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
    groups = {key: cluster.alliance.list_nodes(*key) for key in map(get_group_key, nodes)}
    for (role, _), members in groups.items():
        for member in members:
            if role in RAFT_ROLES and cluster.get_pid(member.name) is None:
                raise UnavailableError(
                    f"{member.name} is not running, so a restart could cost its group the "
                    "majority; run `cerise cluster start` first"
                )
    precompile_kernels({node.role for node in nodes})
    for members in groups.values():
        names = [member.name for member in members if member in nodes]
        pending_names = names.copy()
        while pending_names:
            cluster.wait_until_ready(names)
            name = min(
                pending_names, key=lambda each: bool(cluster.get_node_status(each).get("leader"))
            )
            pending_names.remove(name)
            report_restart(name)
            cluster.restart_node(name)
            time.sleep(_RECONNECT_SECONDS)
