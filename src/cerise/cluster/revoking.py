"""Confirming that no gateway will accept a revoked token again."""

import contextlib
import time
from collections.abc import Callable, Collection
from pathlib import Path

from msgspec.structs import replace

from cerise.cluster.fetching import fetch_updates, list_node_paths
from cerise.cluster.publishing import Publication
from cerise.config.alliance import (
    LOCAL_HOSTS,
    MANIFEST_FILE_NAME,
    Alliance,
    Node,
    Revocation,
    Role,
    load_alliance,
    load_revocations,
)
from cerise.config.layout import NodeDirectory
from cerise.config.version_rules import requires_gateway_lease
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.identity.authority import verify_manifest
from cerise.identity.manifests import has_revoked_key
from cerise.identity.tls import create_admin_context
from cerise.runtime.gossip import omit_revocation
from cerise.runtime.lease import LEASE_SECONDS, list_lease_regions
from cerise.runtime.lock import get_lock_holder

# Covers a gateway's clock that runs slower than this machine's.
_MARGIN_SECONDS = 1.0
_POLL_SECONDS = 1.0
_FETCH_TIMEOUT_SECONDS = 5.0
# The `start_id` of a stopped node.
_STOPPED = -1


def _list_joined_nodes(alliance: Alliance, role: Role) -> list[Node]:
    return [
        node for node in alliance.list_nodes(role, includes_standby=True) if node.key_fingerprint
    ]


def _describe_leases(alliance: Alliance) -> object:
    """Return what a confirmation assumes of the manifest."""
    nodes = _list_joined_nodes(alliance, Role.REPLICA) + _list_joined_nodes(alliance, Role.GATEWAY)
    keys = {(node.name, node.key_fingerprint) for node in nodes}
    regions = [list_lease_regions(alliance, node.region_index) for node in nodes]
    indexes = filter(alliance.is_promoted, range(len(alliance.topology.regions)))
    epochs = {index: alliance.get_region_epoch(index) for index in indexes}
    return requires_gateway_lease(alliance.active_version), keys, alliance.growths, regions, epochs


def _is_standby_replica(node: Node) -> bool:
    return node.is_standby and node.role is Role.REPLICA


class _Holders:
    """Finds the nodes that have one revocation."""

    def __init__(self, path: Path, revocation: Revocation) -> None:
        self.alliance = load_alliance(path)
        self._caller = omit_revocation(self.alliance, revocation)
        self._path = path
        self._revocation = revocation
        self._paths = list_node_paths(path, self.alliance)
        self._tls_context = create_admin_context(self.alliance, path)

    def fetch_start_ids(
        self, nodes: Collection[Node], timeout_seconds: float | None = None
    ) -> dict[str, int]:
        """Return the `start_id` of each of `nodes` that has the revocation, by name.

        A standby replica counts only while it serves alone, because no member has a lease then.
        """
        standby_names = {node.name for node in nodes if _is_standby_replica(node)}
        start_ids = {node.name: _STOPPED for node in nodes if self._is_stopped_holder(node)}
        others = tuple(node for node in nodes if node.name not in start_ids)
        caller = replace(self._caller, nodes=others)
        for name, update in fetch_updates(caller, self._tls_context, timeout_seconds).items():
            if update.manifest is not None:
                self._check_newer_manifest(name, update.manifest)
            is_voter = name not in standby_names or update.is_sole_voter
            if is_voter and self._revocation in update.revocations:
                start_ids[name] = update.start_id
        return start_ids

    def _check_newer_manifest(self, name: str, manifest: bytes) -> None:
        newer = verify_manifest(manifest, name, self.alliance.ca_certificate_pem)
        if _describe_leases(newer) != _describe_leases(self.alliance):
            raise InputError(
                f"the revocation is NOT confirmed, because {self._path / MANIFEST_FILE_NAME} is "
                f"outdated: {name} has revision {newer.revision}, with other nodes, a promoted "
                "standby or another cluster version; install that manifest here, and repeat the "
                "command"
            )

    def _is_stopped_holder(self, node: Node) -> bool:
        # No process runs in the copy of a remote node's directory, or in a replaced node's.
        if node in self._paths and node.host in LOCAL_HOSTS and not _is_standby_replica(node):
            directory = NodeDirectory(self._paths[node])
            with contextlib.suppress(CeriseError, OSError):
                return (
                    self._revocation in load_revocations(directory.path)
                    and not has_revoked_key(directory, self.alliance)
                    and get_lock_holder(directory) is None
                )
        return False


def confirm_revocation(
    path: Path,
    revocation: Revocation,
    publication: Publication,
    report_progress: Callable[[str], None],
) -> None:
    """Return once every gateway has the published `revocation`, or needs it to get a lease.

    Raises UnavailableError if most replicas of a region lack it, and InputError if the manifest in
    `path` is too old to tell.
    """
    holders = _Holders(path, revocation)
    alliance = holders.alliance
    replicas = _list_joined_nodes(alliance, Role.REPLICA)
    gateways = _list_joined_nodes(alliance, Role.GATEWAY)
    start_ids = holders.fetch_start_ids([*replicas, *gateways], _FETCH_TIMEOUT_SECONDS)
    if not requires_gateway_lease(alliance.active_version):
        return

    def check_regions(region_indexes: Collection[int], names: Collection[str]) -> None:
        region_names = [
            alliance.topology.regions[index].name
            for index in sorted(region_indexes)
            if alliance.has_joined(index) and not alliance.has_quorum(index, names)
        ]
        if region_names:
            raise UnavailableError(
                f"the revocation is NOT confirmed in {', '.join(region_names)}, where most "
                "replicas have not stored it, so gateways there may still accept the token; "
                f"repeat the command once they are reachable. {publication.describe()}"
            )

    # A replica with a full disk has the entry only in memory.
    stored_names = {
        name
        for name, start_id in start_ids.items()
        if start_id == _STOPPED or name in publication.updated_nodes
    }
    check_regions({node.region_index for node in replicas}, stored_names)
    deadline = time.monotonic() + LEASE_SECONDS + _MARGIN_SECONDS
    awaited = [node for node in gateways if node.name not in start_ids]
    if awaited:
        names = ", ".join(node.name for node in awaited)
        report_progress(f"Waiting up to {LEASE_SECONDS:.0f} s for the lease of {names} to end.")
    while awaited and time.monotonic() < deadline:
        time.sleep(_POLL_SECONDS)
        reached = holders.fetch_start_ids(awaited, _POLL_SECONDS)
        awaited = [node for node in awaited if node.name not in reached]
    # A replica that restarted meanwhile may have lost the entry, and then renewed such a lease.
    region_indexes = {
        x for node in awaited for x in list_lease_regions(alliance, node.region_index)
    }
    rechecked = [
        node
        for node in replicas
        if node.region_index in region_indexes and node.name in stored_names
    ]
    unchanged = holders.fetch_start_ids(rechecked).items() & start_ids.items()
    check_regions(region_indexes, dict(unchanged))
