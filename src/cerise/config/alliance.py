"""The alliance manifest: everything public that a node or client needs to find and trust others."""

import contextlib
import functools
import itertools
from collections.abc import Collection, Iterable
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import msgspec

from cerise.config.added_settings import merge_added_settings, separate_added_settings
from cerise.config.cluster_version import FIRST_CLUSTER_VERSION
from cerise.config.raft import STANDBY_SLOT
from cerise.config.topology import MAX_OPERATOR_COUNT, Topology, find_name_index
from cerise.errors import InputError, StorageError
from cerise.paths import path_exists
from cerise.versioning import decode_versioned_json

FORMAT_VERSION = 1
MANIFEST_FILE_NAME = "alliance.json"
REVOCATION_FILE_NAME = "revocations.json"
# The lines around those of the operators' entries.
_FIRST_REVOCATION_LINE = b'{"format_version":%d,"revocations":[\n' % FORMAT_VERSION
_LAST_REVOCATION_LINE = b"]}\n"
MAX_MANIFEST_BYTES = 16 << 20
LOOPBACK_HOST = "127.0.0.1"
# Nodes on these hosts live in the cluster directory. Even 127.0.0.2 counts as another machine.
LOCAL_HOSTS = (LOOPBACK_HOST, "localhost")
# The Raft slot of the learner to which a replica of the region is moving.
SUCCESSOR_SLOT = 5
# The departure round of an operator that has never trained. Clients of release 0.4.0 do not know
# `Operator.trains`, and would otherwise count its signatures toward a model's certificate.
NEVER_TRAINED_ROUND = -1


class Role(StrEnum):
    """The kinds of certificate holder. All but ADMIN are server processes."""

    REPLICA = "replica"
    GATEWAY = "gateway"
    AGGREGATOR = "aggregator"
    OPERATOR = "operator"
    # The command line of whoever holds the authority's directory.
    ADMIN = "admin"


class Node(msgspec.Struct, frozen=True):
    """One server process."""

    name: str
    role: Role
    region_index: int
    # Replicas and gateways: the index within the role and region, which is a replica's Raft slot.
    # Aggregators: the slot in the round log. Operators: the operator index.
    index: int
    host: str
    # Mutual TLS between nodes; on a gateway, the binary site protocol.
    port: int
    # HTTPS for sites. Only gateways and operators listen on it.
    http_port: int
    # TLS, for the distribution of manifest revisions.
    manifest_port: int
    # Plain HTTP on loopback: /metrics, /livez, /readyz and /status.
    admin_port: int
    # SHA-256 of the node's TLS public key, in hexadecimal. Empty until the node has joined.
    key_fingerprint: str = ""
    certificate_pem: str = ""
    # False for a replacement, which must rejoin its Raft group instead of founding it.
    is_founder: bool = True
    # True for a region's replica and gateway in another region, which serve once it is lost.
    is_standby: bool = False


class Revocation(msgspec.Struct, frozen=True, order=True):
    """A token that its operator revoked. The entry is dropped a day after `expiry_seconds`."""

    operator_index: int
    token_id: Annotated[str, msgspec.Meta(max_length=64)]
    expiry_seconds: int
    signature: bytes


class RevocationFile(msgspec.Struct, frozen=True):
    """The stored revocations, sorted."""

    format_version: int
    revocations: tuple[Revocation, ...]


class RegionRecovery(msgspec.Struct, frozen=True):
    """A replacement of a region's Raft group by one with a new `epoch`."""

    region_index: int
    epoch: int
    # Only the replica whose disk holds this random ID founds the group, and only once.
    founder_id: str = ""
    # The new log continues the log of `source_epoch` after `source_index`, or is empty with 0.
    source_epoch: int = 0
    source_index: int = 0
    # The founder is the process of the region's standby, which keeps that ID only in memory.
    is_promotion: bool = False


class Move(msgspec.Struct, frozen=True):
    """A replica's move to the machine of the learner `successor_name`."""

    replica_name: str
    successor_name: str
    # The replica's next entry in `Region.replica_hosts`, if the region has those.
    address: str | None
    # A retired replica takes no part in its group, so that its successor may get the slot.
    is_retired: bool = False


class GrowthPhase(StrEnum):
    # The new replicas are learners, and count toward no majority.
    LEARNING = "learning"
    # The log admits them, and a majority needs most of the old replicas too.
    JOINT = "joint"
    FINISHED = "finished"


class Growth(msgspec.Struct, frozen=True):
    """A region's growth. It stays in the manifest, because the log starts with the old count."""

    region_index: int
    old_replica_count: int
    phase: GrowthPhase = GrowthPhase.LEARNING


class Alliance(msgspec.Struct, frozen=True):
    """One revision of the manifest."""

    # The start of the fingerprint of the authority's key, so it authenticates a manifest.
    cluster_id: str
    revision: int
    # Unix time at which round 0 starts.
    start_time_seconds: int
    topology: Topology
    # The standbys come last.
    nodes: tuple[Node, ...]
    ca_certificate_pem: str
    # Raw Ed25519 keys by operator index. Empty until the operator has joined.
    operator_public_keys: tuple[bytes, ...]
    # Stored beside the manifest. They change without a new revision.
    revoked_tokens: tuple[Revocation, ...] = ()
    admin_key_fingerprint: str = ""
    # Every TLS key that an earlier revision listed and this one does not.
    revoked_key_fingerprints: tuple[str, ...] = ()
    # The round in which each operator that does not train left the rounds, by operator index.
    departure_rounds: dict[int, int] = {}
    # The operators that began to train after training was enabled.
    added_operator_indexes: tuple[int, ...] = ()
    # The operators that trained before each change of the members, oldest first.
    earlier_rosters: tuple[tuple[int, ...], ...] = ()
    # The cluster version whose formats and decision rules the nodes use. It never decreases.
    active_version: int = FIRST_CLUSTER_VERSION
    # A random ID for this revision and for each ancestor. Release 0.3.0 wrote none.
    revision_ids: dict[int, str] = {}
    # Every `cerise region recover`, oldest first.
    recoveries: tuple[RegionRecovery, ...] = ()
    # Processes that follow a region's log without a vote. Clients and other regions ignore them.
    learners: tuple[Node, ...] = ()
    moves: tuple[Move, ...] = ()
    growths: tuple[Growth, ...] = ()
    # The replicas that have ever got another host. The previous machine may still have the key.
    relocated_names: tuple[str, ...] = ()

    def list_nodes(
        self, role: Role, region_index: int | None = None, *, includes_standby: bool = False
    ) -> list[Node]:
        """Return the nodes of `role` by region and index, optionally those of one region."""
        return [
            node
            for node in self.nodes
            if node.role is role
            and region_index in (None, node.region_index)
            and (includes_standby or not node.is_standby)
        ]

    def find_standby(self, region_index: int) -> Node | None:
        """Return the replica that follows a region's log from another region."""
        replicas = self.list_nodes(Role.REPLICA, region_index, includes_standby=True)
        return next((node for node in replicas if node.is_standby), None)

    def is_promoted(self, region_index: int) -> bool:
        """Whether the standby founds the region's epoch. It may have handed the log back since."""
        recoveries = self.list_recoveries(region_index)
        return bool(recoveries) and recoveries[-1].is_promotion

    def list_possible_leaders(self, region_index: int) -> list[Node]:
        """Return a region's replicas, and its standby if that is promoted."""
        is_promoted = self.is_promoted(region_index)
        return self.list_nodes(Role.REPLICA, region_index, includes_standby=is_promoted)

    def list_leader_slots(self, region_index: int) -> list[int]:
        """Return the Raft slots of `list_possible_leaders`."""
        slots = list(range(self.topology.regions[region_index].replica_count))
        return [*slots, STANDBY_SLOT] if self.is_promoted(region_index) else slots

    def list_site_gateways(self, region_index: int) -> list[Node]:
        """Return a region's gateways, and last its standby's if the standby is promoted."""
        is_promoted = self.is_promoted(region_index)
        return self.list_nodes(Role.GATEWAY, region_index, includes_standby=is_promoted)

    def has_joined(self, region_index: int) -> bool:
        """Return False while most of a region's replicas lack a key, so that it has never led."""
        replicas = self.list_voter_sets(region_index)[0]
        return 2 * sum(not node.key_fingerprint for node in replicas) <= len(replicas)

    def list_joined_regions(self, region_indexes: Collection[int] | None = None) -> list[int]:
        """Return those of `region_indexes`, by default of all regions, that can have shifts.

        If none has joined, return them all: only a reply shows that this manifest is not outdated.
        """
        indexes = range(len(self.topology.regions)) if region_indexes is None else region_indexes
        return list(filter(self.has_joined, indexes)) or list(indexes)

    def has_same_regions(self, other: "Alliance") -> bool:
        """Return whether a call to every region of `other` needs no repetition for this one."""
        return other is self or (
            other.topology == self.topology
            and other.list_joined_regions() == self.list_joined_regions()
        )

    def get_location(self, node: Node) -> int:
        """Return the index of the region in which the machine of `node` stands."""
        index = self.topology.regions[node.region_index].standby_region_index
        return index if node.is_standby and index is not None else node.region_index

    def get_node(self, name: str) -> Node:
        """Return the node called `name`, or raise InputError."""
        return self.nodes[find_name_index("node", name, [node.name for node in self.nodes])]

    def list_processes(self) -> tuple[Node, ...]:
        """Return the nodes and the learners."""
        return self.nodes + self.learners

    def list_learners(self, region_index: int) -> list[Node]:
        return [node for node in self.learners if node.region_index == region_index]

    def find_move(self, name: str) -> Move | None:
        """Return the move of which `name` is the replica or the successor."""
        moves = (move for move in self.moves if name in (move.replica_name, move.successor_name))
        return next(moves, None)

    def is_retired(self, name: str) -> bool:
        return any(move.replica_name == name and move.is_retired for move in self.moves)

    def find_growth(self, region_index: int) -> Growth | None:
        return next((each for each in self.growths if each.region_index == region_index), None)

    def list_voter_sets(self, region_index: int) -> list[list[Node]]:
        """Return the sets of a region's replicas in each of which a quorum has a majority."""
        voters = self.list_nodes(Role.REPLICA, region_index)[: self.count_voters(region_index)]
        growth = self.find_growth(region_index)
        if growth is not None and growth.phase is GrowthPhase.JOINT:
            return [voters[: growth.old_replica_count], voters]
        return [voters]

    def list_voters(self, region_index: int) -> list[Node]:
        """Return a region's replicas, without those that a growth has yet to admit."""
        return self.list_voter_sets(region_index)[-1]

    def count_voters(self, region_index: int) -> int:
        """Return how many of a region's replicas vote, which a growth's learners do not."""
        growth = self.find_growth(region_index)
        if growth is not None and growth.phase is GrowthPhase.LEARNING:
            return growth.old_replica_count
        return self.topology.regions[region_index].replica_count

    def has_majority(self, region_index: int, names: Collection[str]) -> bool:
        """Return whether `names` include most of each of `list_voter_sets`."""
        return all(
            2 * sum(node.name in names for node in replicas) > len(replicas)
            for replicas in self.list_voter_sets(region_index)
        )

    def has_quorum(self, region_index: int, names: Collection[str]) -> bool:
        """Like `has_majority`, but a promoted standby suffices.

        The manifest does not show a handback, so `names` must omit a standby that is no sole voter.
        """
        leaders = self.list_possible_leaders(region_index)
        has_standby = any(node.is_standby and node.name in names for node in leaders)
        return has_standby or self.has_majority(region_index, names)

    def get_successor(self, move: Move) -> Node:
        return next(node for node in self.learners if node.name == move.successor_name)

    def get_key_holder(self, name: str, key_fingerprint: str) -> Node:
        """Return the learner with that key, or else the node `name`, whatever its key."""
        learners = (node for node in self.learners if node.key_fingerprint == key_fingerprint)
        return next(learners, None) or self.get_node(name)

    def list_recoveries(self, region_index: int) -> list[RegionRecovery]:
        """Return the recoveries of a region, oldest first."""
        return [each for each in self.recoveries if each.region_index == region_index]

    def get_region_epoch(self, region_index: int) -> int:
        """Return the epoch below which a group of the region has been replaced.

        It is 0 without a recovery. The epoch of a `cerise node force-recover` is only in the logs.
        """
        return max((each.epoch for each in self.list_recoveries(region_index)), default=0)


class ManifestFile(msgspec.Struct, frozen=True):
    """The stored form. `signature` is the authority's, over the exact bytes of `alliance`."""

    format_version: int
    signature: bytes
    alliance: msgspec.Raw


def decode_manifest_file(content: bytes, source: object) -> ManifestFile:
    """Decode the envelope of a manifest without verifying its signature."""
    return decode_versioned_json(content, source, ManifestFile, FORMAT_VERSION)


def encode_alliance(alliance: Alliance) -> bytes:
    """Return the part of a manifest that the authority signs."""
    document = msgspec.to_builtins(msgspec.structs.replace(alliance, revoked_tokens=()))
    separate_added_settings(document["topology"])
    # The clients of release 0.4.0 and earlier would take these for ordinary nodes.
    document["standbys"] = [node for node in document["nodes"] if node["is_standby"]]
    document["nodes"] = [node for node in document["nodes"] if not node["is_standby"]]
    return msgspec.json.format(msgspec.json.encode(document))


def decode_alliance(manifest_file: ManifestFile, source: object) -> Alliance:
    """Decode the contents of `manifest_file` without verifying its signature."""
    try:
        document = msgspec.json.decode(manifest_file.alliance, type=dict[str, Any])
        document["topology"] = msgspec.convert(document.get("topology"), dict[str, Any])
        merge_added_settings(document["topology"])
        node_lists = document.get("nodes"), document.get("standbys", [])
        nodes, standbys = msgspec.convert(node_lists, tuple[list[Any], list[Any]])
        return msgspec.convert(document | {"nodes": nodes + standbys}, Alliance, str_keys=True)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise StorageError(f"{source}: {error}; replace it with an intact copy") from None


def read_manifest(directory: Path) -> bytes:
    """Return the bytes of the manifest in a cluster, node or client directory."""
    try:
        return (directory / MANIFEST_FILE_NAME).read_bytes()
    except OSError as error:
        raise InputError(
            f"{directory}: cannot read {MANIFEST_FILE_NAME} ({error.strerror}); "
            "pass a directory created by `cerise init`"
        ) from None


def load_revocations(directory: Path) -> tuple[Revocation, ...]:
    """Return the token revocations in `directory`."""
    path = directory / REVOCATION_FILE_NAME
    if not path_exists(path):
        return ()
    with path.open("rb") as file:
        lines = list(file)
    if lines[:1] == [_FIRST_REVOCATION_LINE] and lines[-1] == _LAST_REVOCATION_LINE:
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            groups = [_decode_revocation_line(line) for line in lines[1:-1]]
            return tuple(itertools.chain.from_iterable(groups))
    return decode_versioned_json(b"".join(lines), path, RevocationFile, FORMAT_VERSION).revocations


@functools.lru_cache(MAX_OPERATOR_COUNT + 8)
def _decode_revocation_line(line: bytes) -> tuple[Revocation, ...]:
    return msgspec.json.decode(b"[%b]" % line.removeprefix(b","), type=tuple[Revocation, ...])


def encode_revocations(groups: Iterable[tuple[Revocation, ...]]) -> bytes:
    """Return a RevocationFile with a line for each group, so that a reader can cache each."""
    lines = [_FIRST_REVOCATION_LINE]
    for group in groups:
        lines.append(b"%b%b\n" % (b"," * (len(lines) > 1), msgspec.json.encode(group)[1:-1]))
    return b"".join([*lines, _LAST_REVOCATION_LINE])


def load_alliance(directory: Path) -> Alliance:
    """Return the manifest in `directory`. A local file is trusted, like the keys beside it."""
    source = directory / MANIFEST_FILE_NAME
    alliance = decode_alliance(decode_manifest_file(read_manifest(directory), source), source)
    return msgspec.structs.replace(alliance, revoked_tokens=load_revocations(directory))
