"""Decides whether a region needs a recovery, and from which copy of its log. Nothing is changed."""

import time
from collections.abc import Mapping, Sequence
from typing import Literal

import msgspec
from msgspec.structs import replace

from cerise.cluster.replica_access import NodeStatus, ReplicaAccess
from cerise.config.alliance import Alliance, Node, RegionRecovery, Role
from cerise.config.cluster_version import check_active_version
from cerise.errors import InputError, UnavailableError
from cerise.reservations.node.log_copies import DiskReport, FrozenCopy, LogCopy
from cerise.reservations.node.recovery_service import InspectDisk, InspectStandby, VerifyCopy

# A standby serves soonest, unless a replica's log is this much newer.
_MAX_STANDBY_LAG_MS = 60_000
_ELECTION_TIMEOUT_SECONDS = 20.0
_POLL_SECONDS = 0.1
_FORK_PROBLEM = "it extends past the starting point of an earlier recovery"


class Candidate(msgspec.Struct, frozen=True):
    """A copy of the region's log on the replica `node`."""

    node: str
    copy: LogCopy


class RecoveryPlan(msgspec.Struct, frozen=True):
    """`none` if the region has a working leader, and `continue` if a recovery is under way."""

    step: Literal["none", "continue", "recover"]
    # Best first. Empty logs are omitted.
    candidates: Sequence[Candidate] = ()
    # The replicas whose disks are unknown.
    unreachable_names: Sequence[str] = ()
    # The replica that starts the new group, and its copy, which is None for an empty log.
    founder: str | None = None
    source: LogCopy | None = None
    # The leader has found that the disks are old copies, so their histories may have forked.
    is_rolled_back: bool = False
    # By region, the epochs of `cerise node force-recover` that the manifest lacks.
    unrecorded_epochs: Mapping[int, int] = {}
    # If the founder is the region's standby: its process's ID, and its log.
    promotion: FrozenCopy | None = None


def find_leader(
    alliance: Alliance, region_index: int, statuses: Mapping[Node, NodeStatus]
) -> Node | None:
    """Return the replica that leads the region's current group."""
    leaders = [
        node
        for node in alliance.list_possible_leaders(region_index)
        if statuses.get(node, {}).get("leader")
        and statuses[node]["epoch"] >= alliance.get_region_epoch(region_index)
    ]
    return max(
        leaders, key=lambda node: (statuses[node]["epoch"], statuses[node]["term"]), default=None
    )


def is_committed_prefix(copy: LogCopy, recoveries: Sequence[RegionRecovery]) -> bool:
    """Whether no recovery started before the end of `copy`, and may have decided otherwise."""
    return all(
        (copy.epoch, copy.log_index) <= (recovery.source_epoch, recovery.source_index)
        for recovery in recoveries
        if recovery.epoch > copy.epoch
    )


def create_plan(
    access: ReplicaAccess, region_index: int, source_name: str | None, discard_log: bool
) -> RecoveryPlan:
    """Choose the best copy, or that of the replica `source_name`, or none with `discard_log`."""
    plan = _choose_copy(access, region_index, source_name, discard_log)
    if plan.step == "recover":
        # An election may have ended since the first statuses, and a founder's disk is then no
        # longer marked as one.
        nodes = access.alliance.list_possible_leaders(region_index)
        is_choice_made = source_name is not None or discard_log
        statuses = _fetch_statuses_after_election(access, region_index, nodes, is_choice_made)
        if _has_working_leader(access.alliance, region_index, statuses):
            return RecoveryPlan("none")
    return plan


def _fetch_statuses_after_election(
    access: ReplicaAccess, region_index: int, nodes: Sequence[Node], is_choice_made: bool
) -> dict[Node, NodeStatus]:
    """Return the statuses of `nodes` once the region has a leader, or cannot elect one.

    Only a leader knows whether the group works. If the election does not end, raise
    UnavailableError, unless the administrator has chosen a copy.
    """
    alliance, deadline = access.alliance, time.monotonic() + _ELECTION_TIMEOUT_SECONDS
    while True:
        statuses = access.fetch_statuses(nodes)
        names = [
            node.name
            for node in alliance.list_voters(region_index)
            if (status := statuses.get(node, {})).get("disk_state") == "established"
            and status["epoch"] >= alliance.get_region_epoch(region_index)
            and not status["action"]
        ]
        has_leader = find_leader(alliance, region_index, statuses) is not None
        is_overdue = time.monotonic() > deadline
        if has_leader or not alliance.has_majority(region_index, names):
            return statuses
        if is_overdue and is_choice_made:
            return statuses
        if is_overdue:
            raise UnavailableError(
                f"nothing was changed, because {', '.join(names)} run with intact logs, although "
                "no leader answers; check the connections between the replicas and to their "
                "manifest ports, or pass --from or --discard-log to replace the group anyway"
            )
        time.sleep(_POLL_SECONDS)


def _has_working_leader(
    alliance: Alliance, region_index: int, statuses: Mapping[Node, NodeStatus]
) -> bool:
    leader = find_leader(alliance, region_index, statuses)
    return leader is not None and not statuses[leader]["needs_recovery"]


def _choose_copy(
    access: ReplicaAccess, region_index: int, source_name: str | None, discard_log: bool
) -> RecoveryPlan:
    alliance = access.alliance
    replicas = alliance.list_voters(region_index)
    standby = alliance.find_standby(region_index)
    _check_arguments(alliance, [*replicas, *filter(None, [standby])], source_name)
    nodes = alliance.list_nodes(Role.REPLICA, includes_standby=True)
    is_choice_made = source_name is not None or discard_log
    statuses = _fetch_statuses_after_election(access, region_index, nodes, is_choice_made)
    if _has_working_leader(alliance, region_index, statuses):
        return RecoveryPlan("none")
    leader = find_leader(alliance, region_index, statuses)
    # An administrator recovers a region in its cold start only if its disks are old copies.
    cause = "" if leader is None else statuses[leader]["rejection_cause"]
    is_rolled_back = cause in ("rolled_back", "cold_start")
    standby_plan = RecoveryPlan("recover")
    if standby is not None and standby.key_fingerprint and not discard_log:
        is_chosen = source_name == standby.name
        if is_chosen or (source_name is None and leader is None):
            standby_plan = _plan_promotion(access, standby, statuses, is_chosen)
        if standby_plan.founder is not None:
            return replace(standby_plan, is_rolled_back=is_rolled_back)
    disks = _inspect_disks(access, replicas, statuses)
    unreachable_names = [node.name for node in replicas if node.name not in disks]
    unreachable_names += standby_plan.unreachable_names
    recoveries = alliance.list_recoveries(region_index)
    founder = _find_founder(disks, recoveries[-1]) if recoveries else None
    if founder is not None and source_name in (None, founder) and not discard_log:
        return RecoveryPlan("continue", unreachable_names=unreachable_names, founder=founder)

    epochs = _find_unrecorded_epochs(alliance, region_index, statuses, disks)
    if region_index in epochs:
        recoveries.append(RegionRecovery(region_index, epochs[region_index]))
    candidates = [*_list_candidates(disks, recoveries), *standby_plan.candidates]
    plan = RecoveryPlan(
        "recover",
        candidates,
        unreachable_names,
        source_name or next(iter(disks), None),
        is_rolled_back=is_rolled_back,
        unrecorded_epochs=epochs,
    )
    if discard_log or source_name in unreachable_names:
        return plan
    for index, candidate in enumerate(candidates):
        if candidate.copy.problem is None and source_name in (None, candidate.node):
            node = alliance.get_node(candidate.node)
            try:
                copy = access.call_replica(node, VerifyCopy(candidate.copy.name), LogCopy)
            except UnavailableError:
                names = [*unreachable_names, node.name]
                return replace(plan, founder=node.name, unreachable_names=names)
            if copy.problem is None:
                return replace(plan, founder=node.name, source=copy)
            candidates[index] = Candidate(node.name, replace(candidate.copy, problem=copy.problem))
    if source_name is not None:
        problems = [str(each.copy.problem) for each in candidates if each.node == source_name]
        raise InputError(
            f"{source_name} has no usable copy of the log ({'; '.join(problems) or 'it is empty'})"
            "; choose another replica, or pass --discard-log to start from an empty log"
        )
    return plan


def _plan_promotion(
    access: ReplicaAccess, standby: Node, statuses: Mapping[Node, NodeStatus], is_chosen: bool
) -> RecoveryPlan:
    """Return a plan whose founder is `standby`, or else one that only says why it is not."""
    alliance, region_index = access.alliance, standby.region_index
    absence = RecoveryPlan("recover", (), [standby.name], standby.name if is_chosen else None)
    if "epoch" not in statuses.get(standby, {}):
        return absence
    try:
        frozen = access.call_replica(standby, InspectStandby(), FrozenCopy)
    except UnavailableError:
        return absence
    copy, recoveries = frozen.copy, alliance.list_recoveries(region_index)
    is_named = bool(recoveries) and recoveries[-1].founder_id == frozen.founder_id
    if is_named and (copy.is_founder or copy.epoch < recoveries[-1].epoch):
        return RecoveryPlan("continue", founder=standby.name, promotion=frozen)
    disks = {standby.name: DiskReport([copy], [])}
    epochs = _find_unrecorded_epochs(alliance, region_index, statuses, disks)
    if region_index in epochs:
        recoveries.append(RegionRecovery(region_index, epochs[region_index]))
    problem = copy.problem or (None if is_committed_prefix(copy, recoveries) else _FORK_PROBLEM)
    if not is_chosen:
        problem = problem or _find_objection(alliance, standby, copy, statuses)
    candidates = [Candidate(standby.name, replace(copy, problem=problem))]
    if problem is None:
        return RecoveryPlan(
            "recover", candidates, (), standby.name, copy, False, epochs, promotion=frozen
        )
    if is_chosen:
        raise InputError(f"{standby.name} has no usable copy of the log ({problem}); omit --from")
    return RecoveryPlan("recover", candidates)


def _find_objection(
    alliance: Alliance, standby: Node, copy: LogCopy, statuses: Mapping[Node, NodeStatus]
) -> str | None:
    """Return why only `--from` promotes `standby`, although its log is usable."""
    index = standby.region_index
    if statuses[standby]["has_leader"]:
        return "it still hears a leader"
    if copy.epoch < alliance.get_region_epoch(index) and not alliance.is_promoted(index):
        return "a later recovery has started from another copy"
    for node in alliance.list_voters(index):
        if statuses.get(node, {}).get("log_time_ms", 0) > copy.time_ms + _MAX_STANDBY_LAG_MS:
            return f"it is far behind {node.name}"
    return None


def _check_arguments(alliance: Alliance, replicas: list[Node], source_name: str | None) -> None:
    check_active_version(alliance.active_version)
    names = [node.name for node in replicas]
    if source_name not in (None, *names):
        raise InputError(f"--from {source_name} is in another group; use one of {', '.join(names)}")


def _inspect_disks(
    access: ReplicaAccess, replicas: list[Node], statuses: Mapping[Node, NodeStatus]
) -> dict[str, DiskReport]:
    disks = {}
    for node in replicas:
        # The status of a replica that is still loading has no epoch.
        if "epoch" in statuses.get(node, {}) or access.get_stopped_directory(node):
            try:
                disks[node.name] = access.call_replica(node, InspectDisk(), DiskReport)
            except UnavailableError:
                continue
    return disks


def _find_founder(disks: Mapping[str, DiskReport], recovery: RegionRecovery) -> str | None:
    """Return the replica that is about to start the group of `recovery`."""
    for name, disk in disks.items():
        if recovery.founder_id in disk.founder_ids or any(
            copy.is_founder and copy.epoch == recovery.epoch for copy in disk.copies
        ):
            return name
    return None


def _find_unrecorded_epochs(
    alliance: Alliance,
    region_index: int,
    statuses: Mapping[Node, NodeStatus],
    disks: Mapping[str, DiskReport],
) -> dict[int, int]:
    own_epochs = [copy.epoch for disk in disks.values() for copy in disk.copies]
    epochs = {}
    for index in range(len(alliance.topology.regions)):
        if index != region_index and (leader := find_leader(alliance, index, statuses)):
            # Only a region's own leader counts, since a higher epoch would stop its group.
            epochs[index] = statuses[leader]["epoch"]
            own_epochs += statuses[leader]["region_epochs"][region_index : region_index + 1]
    epochs[region_index] = max(own_epochs, default=0)
    return {
        index: epoch for index, epoch in epochs.items() if epoch > alliance.get_region_epoch(index)
    }


def _list_candidates(
    disks: Mapping[str, DiskReport], recoveries: Sequence[RegionRecovery]
) -> list[Candidate]:
    candidates = []
    for name, disk in disks.items():
        for copy in disk.copies:
            problem = copy.problem
            if problem is None and not is_committed_prefix(copy, recoveries):
                problem = _FORK_PROBLEM
            if copy.log_index > 0 or copy.problem:
                candidates.append(Candidate(name, replace(copy, problem=problem)))
    return sorted(candidates, key=lambda each: (-each.copy.epoch, -each.copy.log_index))
