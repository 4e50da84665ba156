"""The authority's side of membership. Each change yields the next signed manifest revision."""

import secrets
import time
from collections.abc import Callable, Sequence
from datetime import timedelta

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from cerise.cluster.joining import JoinRequest
from cerise.cluster.placement import place_learner, place_nodes
from cerise.cluster.provisioning import (
    certify_node,
    create_private_directory,
    derive_signing_key,
    generate_missing_keys,
    store_manifest,
    write_admin_credential,
    write_default_tokens,
)
from cerise.cluster.versions import select_next_version
from cerise.config.alliance import (
    LOOPBACK_HOST,
    NEVER_TRAINED_ROUND,
    SUCCESSOR_SLOT,
    Alliance,
    Growth,
    GrowthPhase,
    Move,
    Node,
    Role,
    load_alliance,
    read_manifest,
)
from cerise.config.changes import check_topology_change
from cerise.config.cluster_version import check_known_version
from cerise.config.layout import ClusterDirectory
from cerise.config.topology import Topology
from cerise.config.training import MAX_HOLDER_COUNT
from cerise.config.version_rules import (
    has_further_counters,
    has_key_committees,
    has_learners,
    has_operators_without_training,
    has_round_offset,
)
from cerise.errors import AuthorizationError, InputError, StorageError
from cerise.identity.authority import (
    CERTIFICATE_LIFETIME,
    Authority,
    compute_cluster_id,
    verify_first_manifest,
)
from cerise.identity.keys import (
    compute_key_fingerprint,
    generate_tls_key,
    load_signing_key,
    load_tls_key,
    save_private_key,
)
from cerise.identity.manifests import lock_public_files
from cerise.paths import path_exists
from cerise.rounds.roster import record_earlier_roster
from cerise.rounds.schedule import create_schedule


def approve_requests(
    directory: ClusterDirectory, requests: Sequence[JoinRequest], *, allow_replacement: bool
) -> Alliance:
    """Certify the keys in `requests`, all or none. Other nodes keep their keys and certificates."""

    def approve_all(authority: Authority, alliance: Alliance) -> Alliance:
        if allow_replacement and all(is_key_listed(alliance, each) for each in requests):
            raise InputError(
                "--replace revokes no key, because each request has its node's current key; "
                "request from a new directory, or run `cerise member apply` to publish an "
                "earlier approval"
            )
        for request in requests:
            alliance = _approve_request(authority, alliance, request, allow_replacement)
        return alliance

    return revise_manifest(directory, approve_all)


def begin_moves(
    directory: ClusterDirectory, requests: Sequence[JoinRequest], topology: Topology
) -> Alliance:
    """List each request's key as the successor of its replica, at the address in `topology`."""

    def add_successors(authority: Authority, alliance: Alliance) -> Alliance:
        _check_learner_version(alliance, "a move")
        check_topology_change(alliance.topology, topology)
        for request in requests:
            alliance = _add_successor(authority, alliance, request, topology)
        return alliance

    return revise_manifest(directory, add_successors)


def remove_move(alliance: Alliance, move: Move) -> Alliance:
    """Return `alliance` without `move` and its successor."""
    return replace(
        alliance,
        learners=tuple(node for node in alliance.learners if node.name != move.successor_name),
        moves=tuple(other for other in alliance.moves if other != move),
    )


def hand_over_slot(authority: Authority, alliance: Alliance, move: Move) -> Alliance:
    """Give the replica its successor's key and address. Its process must have ended for good."""
    old, successor = alliance.get_node(move.replica_name), alliance.get_successor(move)
    node = replace(successor, name=old.name, index=old.index)
    node = certify_node(authority, alliance, node, _get_public_key(successor))
    regions = list(alliance.topology.regions)
    if move.address is not None:
        region = regions[old.region_index]
        hosts = list(region.replica_hosts or [LOOPBACK_HOST] * region.replica_count)
        hosts[old.index] = move.address
        regions[old.region_index] = replace(region, replica_hosts=tuple(hosts))
    return replace(
        remove_move(alliance, move),
        topology=replace(alliance.topology, regions=tuple(regions)),
        nodes=tuple(node if other == old else other for other in alliance.nodes),
    )


def apply_topology(directory: ClusterDirectory, topology: Topology) -> Alliance:
    """Adopt `topology`. New local nodes are provisioned, and others must then join."""

    def apply_change(authority: Authority, alliance: Alliance) -> Alliance:
        check_topology_change(alliance.topology, topology)
        if topology.interfaces and not has_further_counters(alliance.active_version):
            raise _create_version_error(alliance, "an interface")
        if topology.training.round_offset_days and not has_round_offset(alliance.active_version):
            raise _create_version_error(alliance, "round_offset_days")
        all_train = all(operator.trains for operator in topology.operators)
        if not (all_train or has_operators_without_training(alliance.active_version)):
            raise _create_version_error(alliance, "trains = false")
        training_count = len(topology.list_trainer_indexes())
        if training_count > MAX_HOLDER_COUNT and not has_key_committees(alliance.active_version):
            raise _create_version_error(alliance, f"training with {training_count} operators")
        if topology != alliance.topology and alliance.moves:
            raise _create_move_error(alliance.moves[0])
        if any(region.standby_region_index is not None for region in topology.regions):
            _check_learner_version(alliance, "standby_region")
        growths = (*alliance.growths, *_list_new_growths(alliance, topology))
        old_node_by_name = {node.name: node for node in alliance.nodes}
        nodes, relocated_names = [], set(alliance.relocated_names)
        for node in place_nodes(topology, alliance.nodes):
            old_node = old_node_by_name.get(node.name)
            if old_node is not None and old_node != node and old_node.key_fingerprint:
                # A moved node keeps its key, and its certificate must name the new host.
                moved = replace(node, is_founder=old_node.is_founder)
                nodes.append(certify_node(authority, alliance, moved, _get_public_key(old_node)))
                if node.role is Role.REPLICA and node.host != old_node.host:
                    relocated_names.add(node.name)
            else:
                nodes.append(node)
        new_operator_count = len(topology.operators) - len(alliance.topology.operators)
        revised = replace(
            alliance,
            topology=topology,
            growths=growths,
            nodes=tuple(nodes),
            relocated_names=tuple(sorted(relocated_names)),
            operator_public_keys=alliance.operator_public_keys + (b"",) * new_operator_count,
        )
        return generate_missing_keys(directory, authority, revised)

    return revise_manifest(directory, apply_change)


def renew_certificates(
    directory: ClusterDirectory, lifetime: timedelta = CERTIFICATE_LIFETIME
) -> Alliance:
    """Certify every node's current key again, and renew the credentials inside `directory`.

    The administrator gets a new key, which revokes the previous one.
    """

    def renew_all(authority: Authority, alliance: Alliance) -> Alliance:
        for index, operator in enumerate(alliance.topology.operators):
            key_path = directory.get_signing_key_path(operator.name)
            derived_key = derive_signing_key(authority, index)
            is_derived = (
                derived_key.public_key().public_bytes_raw() == alliance.operator_public_keys[index]
            )
            if operator.active and is_derived and not path_exists(key_path):
                create_private_directory(key_path.parent)
                save_private_key(key_path, derived_key)
            if operator.active and path_exists(key_path):
                write_default_tokens(
                    directory.path, load_alliance(directory.path), index, load_signing_key(key_path)
                )
        nodes, learners = (
            tuple(
                certify_node(authority, alliance, node, _get_public_key(node), lifetime)
                if node.key_fingerprint
                else node
                for node in group
            )
            for group in (alliance.nodes, alliance.learners)
        )
        return replace(alliance, nodes=nodes, learners=learners)

    return revise_manifest(directory, renew_all, admin_key=generate_tls_key())


def activate_version(directory: ClusterDirectory, *, is_offline: bool = False) -> Alliance:
    """Activate the next cluster version, unless a node may not speak it."""

    def raise_version(_authority: Authority, alliance: Alliance) -> Alliance:
        version = select_next_version(alliance, is_offline=is_offline)
        return replace(alliance, active_version=version)

    return revise_manifest(directory, raise_version)


def load_certificate(node: Node) -> x509.Certificate:
    """Return the certificate of a node that has joined."""
    return x509.load_pem_x509_certificate(node.certificate_pem.encode())


def load_authority(directory: ClusterDirectory) -> tuple[Authority, Alliance]:
    """Return the authority in `directory` and its verified manifest."""
    key = load_tls_key(directory.authority_key_path)
    current = verify_first_manifest(read_manifest(directory.path), directory.path)
    if compute_cluster_id(key.public_key()) != current.cluster_id:
        raise AuthorizationError(
            f"{directory.authority_key_path} is not the authority of cluster "
            f"{current.cluster_id}; restore the matching key or manifest"
        )
    # A release that is too old would drop the fields that it does not know.
    check_known_version(current.active_version)
    return Authority(key, current.ca_certificate_pem), current


def is_key_listed(alliance: Alliance, request: JoinRequest) -> bool:
    """Return whether the node of `request` already has the request's key."""
    fingerprint = compute_key_fingerprint(request.get_tls_public_key())
    return any(
        (node.name, node.key_fingerprint) == (request.node_name, fingerprint)
        for node in alliance.nodes
    )


def revise_manifest(
    directory: ClusterDirectory,
    revise: Callable[[Authority, Alliance], Alliance],
    admin_key: ec.EllipticCurvePrivateKey | None = None,
) -> Alliance:
    """Sign and store the result of `revise` as the next revision, unless it changes nothing."""
    with lock_public_files(directory.path):
        authority, current = load_authority(directory)
        revised = _record_additions(
            current, _record_departures(current, revise(authority, current))
        )
        revised = record_earlier_roster(current, revised)
        if admin_key is not None:
            fingerprint = compute_key_fingerprint(admin_key.public_key())
            revised = replace(revised, admin_key_fingerprint=fingerprint)
        if revised != current:
            removed = sorted(_collect_fingerprints(current) - _collect_fingerprints(revised))
            revised = replace(
                revised,
                revision=current.revision + 1,
                revision_ids=current.revision_ids | {current.revision + 1: secrets.token_hex(8)},
                revoked_key_fingerprints=(*current.revoked_key_fingerprints, *removed),
            )
            store_manifest(directory, revised, authority.sign_manifest(revised))
        else:
            # An interrupted command may have left node directories without it.
            store_manifest(directory, current, read_manifest(directory.path))
        if admin_key is not None:
            # After the manifest: a key that no revision lists could never be revoked.
            write_admin_credential(directory, authority, revised, admin_key)
        return revised


def _record_departures(current: Alliance, revised: Alliance) -> Alliance:
    """Keep the keys of operators that do not train from certifying rounds after the current one."""
    round_number = create_schedule(revised).get_round_number(time.time())
    trainer_indexes = current.topology.list_trainer_indexes()
    departure_rounds = {
        index: revised.departure_rounds.get(
            index,
            round_number if operator.trains or index in trainer_indexes else NEVER_TRAINED_ROUND,
        )
        for index, operator in enumerate(revised.topology.operators)
        if not operator.is_trainer
    }
    return replace(revised, departure_rounds=departure_rounds)


def _record_additions(current: Alliance, revised: Alliance) -> Alliance:
    """Note the new operators, whose meters may have trained under another operator's name."""
    if not current.topology.training.enabled:
        return revised
    old_indexes, new_indexes = (set(x.topology.list_trainer_indexes()) for x in (current, revised))
    added_indexes = {*current.added_operator_indexes, *(new_indexes - old_indexes)}
    return replace(revised, added_operator_indexes=tuple(sorted(added_indexes)))


def _collect_fingerprints(alliance: Alliance) -> set[str]:
    fingerprints = (node.key_fingerprint for node in alliance.list_processes())
    return {alliance.admin_key_fingerprint, *fingerprints} - {""}


def _create_version_error(alliance: Alliance, change: str) -> InputError:
    return InputError(
        f"{change} needs cluster version 6, and {alliance.active_version} is active; run "
        "`cerise member activate`"
    )


def _check_learner_version(alliance: Alliance, change: str) -> None:
    if not has_learners(alliance.active_version):
        raise _create_version_error(alliance, change)


def _list_new_growths(alliance: Alliance, topology: Topology) -> list[Growth]:
    growths = [
        Growth(index, region.replica_count)
        for index, region in enumerate(alliance.topology.regions)
        if topology.regions[index].replica_count > region.replica_count
    ]
    if growths:
        _check_learner_version(alliance, "a higher replica_count")
    return growths


def _create_move_error(move: Move) -> InputError:
    return InputError(
        f"{move.replica_name} is moving; first run `cerise member move {move.replica_name}`, "
        "with or without --cancel"
    )


def _check_request(alliance: Alliance, request: JoinRequest) -> tuple[Node, bool]:
    """Return the holder of the request's key, or else its node, and whether the key is new."""
    if request.cluster_id != alliance.cluster_id:
        raise AuthorizationError(
            f"the request of {request.node_name!r} is for cluster {request.cluster_id!r}, not "
            f"{alliance.cluster_id}; create it again from this alliance's manifest"
        )
    node = alliance.get_node(request.node_name)
    fingerprint = compute_key_fingerprint(request.get_tls_public_key())
    move = alliance.find_move(node.name)
    for holder in [node, *([alliance.get_successor(move)] if move else [])]:
        if holder.key_fingerprint == fingerprint:
            return holder, False
    if move is not None:
        raise _create_move_error(move)
    if fingerprint in alliance.revoked_key_fingerprints:
        raise InputError(
            f"the key in the request of {node.name} is revoked; request from a new directory"
        )
    if any(other.key_fingerprint == fingerprint for other in alliance.list_processes()):
        raise InputError(f"another node has the key of {node.name}; request from a new directory")
    return node, True


def _add_successor(
    authority: Authority, alliance: Alliance, request: JoinRequest, topology: Topology
) -> Alliance:
    node, is_new_key = _check_request(alliance, request)
    if not is_new_key:
        return alliance
    if node.role is not Role.REPLICA or not node.key_fingerprint:
        raise InputError(f"--move is for a replica that has joined, which {node.name} is not")
    if node.is_standby:
        raise InputError(f"no region waits for {node.name}; pass --replace instead of --move")
    for move in alliance.moves:
        if alliance.get_successor(move).region_index == node.region_index:
            raise _create_move_error(move)
    growth = alliance.find_growth(node.region_index)
    if growth is not None and growth.phase is not GrowthPhase.FINISHED:
        raise InputError(f"the region of {node.name} is growing; first run `cerise member apply`")
    hosts = topology.regions[node.region_index].replica_hosts
    move = Move(node.name, f"{node.name}-successor", hosts[node.index] if hosts else None)
    successor = place_learner(node, move.address, alliance.list_processes())
    successor = replace(successor, name=move.successor_name, index=SUCCESSOR_SLOT, is_founder=False)
    successor = certify_node(authority, alliance, successor, request.get_tls_public_key())
    return replace(
        alliance, learners=(*alliance.learners, successor), moves=(*alliance.moves, move)
    )


def _approve_request(
    authority: Authority, alliance: Alliance, request: JoinRequest, allow_replacement: bool
) -> Alliance:
    node, is_new_key = _check_request(alliance, request)
    if not is_new_key:
        move = alliance.find_move(node.name)
        if move is not None and node.name == move.successor_name and allow_replacement:
            return hand_over_slot(authority, alliance, move)
        return alliance
    if node.key_fingerprint and not allow_replacement:
        raise InputError(
            f"node {node.name} has already joined with another key; once its old machine is "
            "off for good, pass --replace"
            + ", or pass --move to move a running replica"
            * (node.role is Role.REPLICA and not node.is_standby)
        )
    public_key = request.get_tls_public_key()
    if node.role is Role.OPERATOR:
        alliance = _add_operator_key(alliance, node, request.operator_public_key)
    unsigned = replace(node, is_founder=not node.key_fingerprint)
    approved = certify_node(authority, alliance, unsigned, public_key)
    nodes = tuple(approved if other.name == node.name else other for other in alliance.nodes)
    return replace(alliance, nodes=nodes)


def _add_operator_key(alliance: Alliance, node: Node, public_key: bytes) -> Alliance:
    public_keys = list(alliance.operator_public_keys)
    if public_keys[node.index] and public_keys[node.index] != public_key:
        raise InputError(
            f"the request of {node.name} has a new signing key, which would invalidate published "
            "models; copy its signing.key from a backup into the node directory and request "
            "again, or set active = false and add the operator under a new name, with a copy "
            "of its data/privacy/ledger.json"
        )
    if not public_keys[node.index] and (not public_key or public_key in public_keys):
        raise InputError(
            f"{node.name} needs a signing key of its own; request from a new directory"
        )
    public_keys[node.index] = public_key
    return replace(alliance, operator_public_keys=tuple(public_keys))


def _get_public_key(node: Node) -> ec.EllipticCurvePublicKey:
    public_key = load_certificate(node).public_key()
    if not isinstance(public_key, ec.EllipticCurvePublicKey):
        raise StorageError(f"the certificate of {node.name} has no P-256 key; replace the node")
    return public_key
