"""Decides whether replacing a region's group could leave two replaced groups that keep deciding.

A group needs one peer for its leases and votes, and a peer grants none to a group that it knows to
be replaced. Two groups that know of neither replacement see only that the other regions are down,
and must keep serving. So the authority replaces the second one only if one of the two is *fenced*:
too few of its machines can be running without the revision. See journal/final-answers.md.
"""

from collections.abc import Callable, Sequence
from functools import cache

from cerise.cluster.recovery_plan import find_leader
from cerise.cluster.replica_access import NodeStatus, ReplicaAccess
from cerise.config.alliance import Alliance, Node, RegionRecovery, Role


def list_unfenced_regions(
    alliance: Alliance,
    region_index: int,
    is_rebuilt: Callable[[int], bool],
    is_up_to_date: Callable[[Node], bool],
) -> list[int]:
    """Return the regions whose replaced groups may keep deciding with that of `region_index`.

    `is_rebuilt(region)` is whether the latest recovery of `region` is known to have ended, and
    `is_up_to_date(node)` whether `node` is known to run only with the revision of `alliance`.
    """
    own_recoveries = alliance.list_recoveries(region_index)[-1:]
    # The group was founded with the revision of its recovery, and so knows the earlier ones.
    start = alliance.recoveries.index(own_recoveries[0]) + 1 if own_recoveries else 0
    later_recoveries, regions = alliance.recoveries[start:], []
    for region in sorted({each.region_index for each in later_recoveries}):
        # A rebuild ends only after the group of `region_index` has committed its epoch.
        if not is_rebuilt(region):
            later_count = sum(each.region_index == region for each in later_recoveries)
            founding_recoveries = alliance.list_recoveries(region)[-later_count - 1 : -1]
            if not _are_groups_fenced(alliance, region, founding_recoveries, is_up_to_date):
                regions.append(region)
    if regions and _are_groups_fenced(alliance, region_index, own_recoveries, is_up_to_date):
        return []
    return regions


def _are_groups_fenced(
    alliance: Alliance,
    region_index: int,
    founding_recoveries: Sequence[RegionRecovery],
    is_up_to_date: Callable[[Node], bool],
) -> bool:
    """Return whether no group that one of `founding_recoveries`, or none, began can be outdated."""
    voter_sets = [alliance.list_nodes(Role.REPLICA, region_index)]
    if growth := alliance.find_growth(region_index):
        voter_sets.append(voter_sets[0][: growth.old_replica_count])
    standby = alliance.find_standby(region_index)
    if standby is not None and any(each.is_promotion for each in founding_recoveries):
        voter_sets.append([standby])

    def has_previous_machine(node: Node) -> bool:
        return not node.is_founder or node.name in alliance.relocated_names

    return all(
        2 * sum(map(has_previous_machine, voters)) <= len(voters)
        and all(is_up_to_date(node) for node in voters if node.key_fingerprint)
        for voters in voter_sets
    )


def find_unfenced_regions(access: ReplicaAccess, region_index: int) -> list[str]:
    """Return the names for `list_unfenced_regions`. Only the regions that matter are contacted."""
    alliance = access.alliance

    @cache
    def fetch_statuses(region: int) -> dict[Node, NodeStatus]:
        nodes = alliance.list_nodes(Role.REPLICA, region, includes_standby=True)
        return access.fetch_statuses(nodes)

    def is_rebuilt(region: int) -> bool:
        statuses = fetch_statuses(region)
        if (leader := find_leader(alliance, region, statuses)) is None:
            return False
        status = statuses[leader]
        has_epoch = status["region_epochs"][region : region + 1] == [status["epoch"]]
        return bool(has_epoch and status["rejection_cause"] == "")

    def is_up_to_date(node: Node) -> bool:
        # Each revision is also written to the directories inside the authority's.
        if access.get_stopped_directory(node) is not None:
            return True
        status = fetch_statuses(node.region_index).get(node, {})
        return bool(status.get("manifest_revision", -1) >= alliance.revision)

    regions = list_unfenced_regions(alliance, region_index, is_rebuilt, is_up_to_date)
    return [alliance.topology.regions[region].name for region in regions]


def describe_unfenced_regions(region_name: str, other_names: Sequence[str]) -> str:
    return (
        f"the old replicas of {region_name} and of {', '.join(other_names)} may still run and hear "
        "each other, and would then keep accepting shifts and overload a line; make sure that "
        f"those of {region_name} are off for good, and pass --old-replicas-stopped"
    )
