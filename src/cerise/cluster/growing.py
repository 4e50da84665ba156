"""The steps of a region's growth, after the revision that lists its new replicas.

Raft changes its own majorities (`raft/core/growth.py`). These revisions change those of leases and
key proofs, and each must be on all five replicas before the next (journal/learners.md).
"""

import math
import time
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from cerise.cluster.fetching import collect_revocations, fetch_updates
from cerise.cluster.publishing import publish_directory
from cerise.cluster.region_access import RegionAccess, describe_unready_nodes, repeat_step
from cerise.config.alliance import GrowthPhase, load_alliance
from cerise.config.layout import ClusterDirectory

_START_TIMEOUT_SECONDS = 30.0
_START_POLL_SECONDS = 0.5


def finish_growths(
    directory: ClusterDirectory,
    timeout_seconds: float | None,
    report_progress: Callable[[str], None],
    is_repeated: bool = False,
) -> list[str]:
    """Finish each growth, and return what happened.

    Without `timeout_seconds`, skip a region of which some replica does not answer. If the growth
    `is_repeated` after all replicas have joined, first give them time to start.
    """
    alliance, results = load_alliance(directory.path), []
    for growth in alliance.growths:
        if growth.phase is GrowthPhase.FINISHED:
            continue
        access = RegionAccess(directory, growth.region_index)
        name = alliance.topology.regions[growth.region_index].name
        has_joined = is_repeated and all(node.key_fingerprint for node in access.replicas)
        wait_seconds = _START_TIMEOUT_SECONDS if has_joined and timeout_seconds is None else 0
        absent_names = _list_absent_names(access, wait_seconds)
        if absent_names and timeout_seconds is None:
            results.append(
                f"{name} has not finished growing; once {', '.join(absent_names)} have joined and "
                "run, repeat `cerise member apply`"
            )
            continue
        repeat_step(
            partial(_advance_growth, directory, growth.region_index),
            f"the growth of {name}",
            math.inf if timeout_seconds is None else timeout_seconds,
            report_progress,
        )
        results.append(f"{name} has grown to {len(access.replicas)} replicas")
    return results


def _list_absent_names(access: RegionAccess, timeout_seconds: float) -> list[str]:
    """Return the replicas that do not answer within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        statuses = access.fetch_statuses(access.replicas)
        names = [node.name for node in access.replicas if node not in statuses]
        if not names or time.monotonic() >= deadline:
            return names
        time.sleep(_START_POLL_SECONDS)


def _advance_growth(directory: ClusterDirectory, region_index: int) -> str | None:
    """Take the next step. Return what the growth waits for, or None once it is finished."""
    access = RegionAccess(directory, region_index)
    growth = access.alliance.find_growth(region_index)
    if growth is None or growth.phase is GrowthPhase.FINISHED:
        return None
    statuses = access.update_processes()
    if cause := describe_unready_nodes(access.replicas, statuses):
        return cause
    if growth.phase is GrowthPhase.LEARNING:
        if cause := access.describe_lag(access.replicas[growth.old_replica_count :], statuses):
            return cause
        phase = GrowthPhase.JOINT
    elif any(status.grown_member_count < len(access.replicas) for status in statuses.values()):
        return "the log to admit the new replicas"
    elif not _copy_revocations(access):
        return "every replica to store the manifest and the token revocations"
    else:
        phase = GrowthPhase.FINISHED
    growths = tuple(
        replace(growth, phase=phase) if other == growth else other
        for other in access.alliance.growths
    )
    access.revise_manifest(lambda _authority, alliance: replace(alliance, growths=growths))
    publish_directory(directory.path)
    return "the replicas to adopt the next revision"


def _copy_revocations(access: RegionAccess) -> bool:
    """Store on every replica each revocation that was confirmed on two of the old three.

    No more are confirmed like that once all have the current revision, so it goes first.
    """
    path, names = access.directory.path, {node.name for node in access.replicas}
    if not names <= set(publish_directory(path).updated_nodes):
        return False
    caller = replace(load_alliance(path), nodes=tuple(access.replicas))
    updates = fetch_updates(caller, access.tls_context)
    collect_revocations(path, updates)
    return names <= updates.keys() & set(publish_directory(path).updated_nodes)
