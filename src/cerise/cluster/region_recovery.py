"""Carries out the plan of a region's recovery, and waits until the region serves.

The signed revision is the only step that changes the region. The replicas do the rest once they
have it, so the command can be interrupted at any point.
"""

import contextlib
import time
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from cerise.cluster.fencing import describe_unfenced_regions, find_unfenced_regions
from cerise.cluster.local import LocalCluster
from cerise.cluster.membership import revise_manifest
from cerise.cluster.publishing import publish_directory, synchronize_authority
from cerise.cluster.recovery_plan import RecoveryPlan, create_plan, find_leader
from cerise.cluster.replica_access import NodeStatus, ReplicaAccess
from cerise.cluster.roles import RESERVATION_ROLES
from cerise.config.alliance import Alliance, Node, RegionRecovery, Role
from cerise.config.layout import ClusterDirectory
from cerise.errors import CeriseError, StorageError, UnavailableError
from cerise.identity.authority import Authority
from cerise.raft.storage.force_recovery import choose_next_epoch
from cerise.reservations.node.log_copies import FrozenCopy
from cerise.reservations.node.recovery_service import (
    AcceptedShift,
    FreezeCopy,
    InspectStandby,
    ListAcceptedShifts,
)

ProgressReporter = Callable[[str], None]

# A replica that has just been started answers within this time.
_REPLICA_TIMEOUT_SECONDS = 30.0
_POLL_SECONDS = 0.1
# Until the first election, a replica may briefly ask for the recovery that is under way.
_REPORT_DELAY_SECONDS = 1.0


def start_recovery(
    cluster: LocalCluster,
    region_index: int,
    source_name: str | None,
    discard_log: bool,
    report_progress: ProgressReporter,
    *,
    are_old_replicas_stopped: bool = False,
) -> RecoveryPlan:
    """Sign a recovery unless the region works or has one under way, and publish the manifest."""
    directory = ClusterDirectory(cluster.path)
    synchronize_authority(directory)
    access = ReplicaAccess(cluster)
    standby = access.alliance.find_standby(region_index)
    may_promote = standby is not None and source_name in (None, standby.name) and not discard_log
    if standby is not None and may_promote and access.get_stopped_directory(standby):
        cluster.start_node(standby.name, wait=False)
    deadline = time.monotonic() + _REPLICA_TIMEOUT_SECONDS
    while True:
        access = ReplicaAccess(cluster)
        plan = create_plan(access, region_index, source_name, discard_log)
        is_choice_made = source_name is not None or discard_log
        has_founder = plan.founder not in (None, *plan.unreachable_names)
        awaited_names = plan.unreachable_names
        if plan.step != "recover":
            break
        # Unless the source is given, any replica may have a better copy.
        if not awaited_names or (is_choice_made and has_founder):
            if not are_old_replicas_stopped and (
                other_names := find_unfenced_regions(access, region_index)
            ):
                region_name = access.alliance.topology.regions[region_index].name
                cause = describe_unfenced_regions(region_name, other_names)
                if time.monotonic() > deadline:
                    raise UnavailableError(f"nothing was changed, because {cause}")
                report_progress(f"Waiting, because {cause}.")
                # A replica may only lack the latest revision.
                publish_directory(cluster.path)
                time.sleep(10 * _POLL_SECONDS)
                continue
            if (frozen := plan.promotion or _freeze_source(access, plan)) is not None:
                if _sign_recovery(access, directory, region_index, plan, frozen):
                    break
                continue
            awaited_names = [str(plan.founder)]
        names = ", ".join(awaited_names)
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"nothing was changed, because {names} did not answer on the manifest port; the "
                "new group needs every replica, so start them, with empty disks if need be, or "
                "replace their machines with `cerise member approve --replace`"
                + "; --from or --discard-log decides whether the standby is used"
                * may_promote
            )
        report_progress(f"Waiting for {names} to answer.")
        time.sleep(10 * _POLL_SECONDS)
    publish_directory(cluster.path).check_stored("repeat the command once a node is reachable")
    return plan


def _freeze_source(access: ReplicaAccess, plan: RecoveryPlan) -> FrozenCopy | None:
    """Freeze the copy of `plan`. Return None if its founder does not answer, as while it starts."""
    assert plan.founder is not None
    founder = access.alliance.get_node(plan.founder)
    call = FreezeCopy(plan.source.name if plan.source else None)
    try:
        frozen = access.call_replica(founder, call, FrozenCopy)
    except UnavailableError:
        return None
    if frozen.copy.problem or (plan.source and frozen.copy.epoch != plan.source.epoch):
        raise StorageError(f"the log of {founder.name} has changed meanwhile; repeat the command")
    return frozen


def _sign_recovery(
    access: ReplicaAccess,
    directory: ClusterDirectory,
    region_index: int,
    plan: RecoveryPlan,
    frozen: FrozenCopy,
) -> bool:
    """Sign the revision that starts from `frozen`. Return False if the plan must be made again."""

    def add_recovery(_authority: Authority, alliance: Alliance) -> Alliance:
        if alliance.list_recoveries(region_index) != access.alliance.list_recoveries(region_index):
            raise UnavailableError("another command has recovered the region; repeat this one")
        if alliance.recoveries != access.alliance.recoveries:
            # `find_unfenced_regions` has not seen the recovery of another region.
            return alliance
        recorded = [
            RegionRecovery(index, epoch)
            for index, epoch in plan.unrecorded_epochs.items()
            if epoch > alliance.get_region_epoch(index)
        ]
        alliance = replace(alliance, recoveries=(*alliance.recoveries, *recorded))
        recovery = RegionRecovery(
            region_index,
            choose_next_epoch(alliance.get_region_epoch(region_index), time.time()),
            frozen.founder_id,
            frozen.copy.epoch,
            # A copy from before a rollback has other entries at the same indexes.
            0 if plan.is_rolled_back else frozen.copy.log_index,
            is_promotion=plan.promotion is not None,
        )
        return replace(alliance, recoveries=(*alliance.recoveries, recovery))

    revised = revise_manifest(directory, add_recovery)
    return revised.list_recoveries(region_index) != access.alliance.list_recoveries(region_index)


def wait_until_serving(
    cluster: LocalCluster,
    region_index: int,
    timeout_seconds: float,
    report_progress: ProgressReporter,
) -> tuple[NodeStatus, list[AcceptedShift]]:
    """Start the region's local replicas. Return its leader's status, and the accepted shifts."""
    deadline = time.monotonic() + timeout_seconds
    access = ReplicaAccess(cluster)
    replicas = access.alliance.list_voters(region_index)
    started_nodes = [node for node in replicas if access.get_stopped_directory(node)]
    for node in started_nodes:
        cluster.start_node(node.name, wait=False)
    previous_obstacle, report_time = None, 0.0
    while True:
        # A replaced machine may get its address while this waits.
        if cluster.alliance.revision != access.alliance.revision:
            access = ReplicaAccess(cluster)
        alliance = access.alliance
        statuses = access.fetch_statuses(
            node
            for node in alliance.nodes
            if node.region_index == region_index and node.role in RESERVATION_ROLES
        )
        leader = find_leader(alliance, region_index, statuses)
        # A leader can need the other regions to learn that.
        if leader is not None and statuses[leader]["rejection_cause"] == "rolled_back":
            raise UnavailableError(
                "the region has found that it was rolled back; repeat the command"
            )
        if leader is None and _has_standby_restarted(access, region_index, statuses):
            raise UnavailableError(
                "the standby has restarted since its promotion; repeat the command"
            )
        obstacle = _describe_obstacle(alliance, region_index, statuses, leader)
        if leader is not None and (names := statuses[leader]["awaited_regions"]):
            obstacle = "; ".join([str(obstacle), *_list_cold_start_actions(access, names)])
        if obstacle is None and leader is not None:
            try:
                shifts = access.call_replica(leader, ListAcceptedShifts(), list[AcceptedShift])
                return statuses[leader], shifts
            except UnavailableError:
                obstacle = "a leader"
        for node in filter(access.get_stopped_directory, started_nodes):
            raise CeriseError(f"node {node.name} exited{cluster.read_log_tail(node.name)}")
        if time.monotonic() > deadline:
            raise UnavailableError(
                f"the region still waits for {obstacle}; the recovery continues without this "
                "command, so repeat it to wait longer"
            )
        if obstacle != previous_obstacle:
            previous_obstacle, report_time = obstacle, time.monotonic() + _REPORT_DELAY_SECONDS
        elif time.monotonic() >= report_time:
            report_progress(f"Waiting for {obstacle}.")
        time.sleep(_POLL_SECONDS)


def _list_cold_start_actions(access: ReplicaAccess, region_names: Sequence[str]) -> list[str]:
    """Return the actions of those regions that resend nothing until an administrator acts."""
    alliance = access.alliance
    statuses = access.fetch_statuses(
        node
        for index, region in enumerate(alliance.topology.regions)
        if region.name in region_names
        for node in alliance.list_possible_leaders(index)
    )
    return [
        f"{node.name}: {status['action']}"
        for node, status in statuses.items()
        if status.get("rejection_cause") == "cold_start" and status["needs_recovery"]
    ]


def _has_standby_restarted(
    access: ReplicaAccess, region_index: int, statuses: Mapping[Node, NodeStatus]
) -> bool:
    """Whether the standby has no leader, and is not the process that the promotion names."""
    alliance = access.alliance
    standby = alliance.find_standby(region_index)
    if standby is None or not alliance.is_promoted(region_index):
        return False
    with contextlib.suppress(UnavailableError):
        if statuses.get(standby, {}).get("has_leader") is False:
            founder_id = access.call_replica(standby, InspectStandby(), FrozenCopy).founder_id
            return founder_id != alliance.list_recoveries(region_index)[-1].founder_id
    return False


def _describe_obstacle(
    alliance: Alliance, region_index: int, statuses: Mapping[Node, NodeStatus], leader: Node | None
) -> str | None:
    """Return what the region waits for, or None if it serves."""
    if leader is None:
        standby = alliance.find_standby(region_index)
        if standby is not None and alliance.is_promoted(region_index):
            return f"{standby.name} to run with manifest revision {alliance.revision}"
        absent_names = [
            node.name
            for node in alliance.list_voters(region_index)
            if statuses.get(node, {}).get("epoch", -1) < alliance.get_region_epoch(region_index)
        ]
        if absent_names:
            return f"{', '.join(absent_names)} to run with manifest revision {alliance.revision}"
        actions = {status["action"] for status in statuses.values() if status.get("action")}
        return "; ".join(["a leader", *sorted(actions)])
    status = statuses[leader]
    if status["awaited_regions"] and status["rejection_cause"] != "cold_start":
        names = status["awaited_regions"]
        return f"the records of {', '.join(names)}" + "".join(
            f"; {region.name} has not joined, so approve its replicas with `cerise member "
            "approve`, and start them"
            for index, region in enumerate(alliance.topology.regions)
            if region.name in names and not alliance.has_joined(index)
        )
    if not status["ready"] or status["rejection_cause"] not in ("", "overloaded"):
        return f"{leader.name}: {status.get('action') or status['rejection_cause'] or 'not ready'}"
    # A stopped gateway delays nothing.
    gateway_names = [
        node.name
        for node in alliance.list_nodes(Role.GATEWAY, region_index, includes_standby=True)
        if node in statuses
        and (not statuses[node]["ready"] or statuses[node].get("epoch", 0) < status["epoch"])
    ]
    return f"{', '.join(gateway_names)} to reach the leader" if gateway_names else None
