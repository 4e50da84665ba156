"""`cerise member`."""

import asyncio
import base64
import math
from pathlib import Path

import click
import msgspec

from cerise.cli.common import LocalPath, cluster_option, format_option, format_table, print_result
from cerise.cluster.growing import finish_growths
from cerise.cluster.joining import compute_fingerprint, create_request, decode_requests
from cerise.cluster.machine import (
    create_machine_requests,
    install_approvals,
    list_node_directories,
    start_machine,
)
from cerise.cluster.membership import (
    activate_version,
    apply_topology,
    approve_requests,
    begin_moves,
    is_key_listed,
    load_certificate,
    renew_certificates,
)
from cerise.cluster.moving import cancel_move, finish_move
from cerise.cluster.placement import place_nodes
from cerise.cluster.publishing import publish_directory, synchronize_authority
from cerise.cluster.versions import NodeVersion, fetch_node_versions
from cerise.config.alliance import (
    LOCAL_HOSTS,
    MANIFEST_FILE_NAME,
    MAX_MANIFEST_BYTES,
    Alliance,
    Role,
    load_alliance,
)
from cerise.config.changes import check_topology_change
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.topology_file import parse_topology_file, read_topology_file
from cerise.config.units import format_time, parse_duration_seconds
from cerise.errors import InputError
from cerise.files import write_file_atomically
from cerise.paths import path_exists

_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_DIRECTORY = LocalPath(file_okay=False)


def _read_input_file(path: Path) -> bytes:
    with path.open("rb") as file:
        content = file.read(MAX_MANIFEST_BYTES + 1)
    if len(content) > MAX_MANIFEST_BYTES:
        raise InputError(f"{path} exceeds {MAX_MANIFEST_BYTES} bytes; pass the right file")
    return content


def _report_progress(text: str) -> None:
    click.echo(text, err=True)


def _publish_and_print(
    path: Path, alliance: Alliance, changes: list[str], must_reach_node: bool = True
) -> None:
    publication = publish_directory(path)
    if must_reach_node:
        publication.check_stored(
            "run `cerise member apply` once a node is reachable, or `cerise member install` on a "
            f"node with {path / MANIFEST_FILE_NAME}"
        )
    pending_names = [node.name for node in alliance.nodes if not node.key_fingerprint]
    lines = [
        *changes,
        f"{path / MANIFEST_FILE_NAME} is revision {alliance.revision}. {publication.describe()}",
    ]
    if pending_names:
        lines.append(f"Not joined yet: {', '.join(pending_names)}")
    print_result(
        {"changes": changes, "pending_nodes": pending_names, **msgspec.structs.asdict(publication)},
        lambda: "\n".join(lines),
    )


@click.group("member")
def command() -> None:
    """Join an alliance, and change its members, topology, certificates and version."""


@command.command("request")
@click.argument("directory", type=_DIRECTORY)
@click.option(
    "--manifest",
    "manifest_path",
    type=_EXISTING_FILE,
    required=True,
    help="The alliance.json from the authority.",
)
@click.option(
    "--host",
    "hosts",
    multiple=True,
    help="This machine in the topology: all of its nodes join. Can be repeated.",
)
@click.option("--node", "node_name", help="Only this node, such as north-replica-0.")
@click.option("--cluster-id", help="Refuse the manifest unless it belongs to this cluster.")
@format_option
def request_membership(
    directory: Path,
    manifest_path: Path,
    hosts: tuple[str, ...],
    node_name: str | None,
    cluster_id: str | None,
) -> None:
    """Generate keys in DIRECTORY, and the request to send to the authority.

    With --host, each node of this machine gets the directory DIRECTORY/NAME.
    """
    if bool(hosts) == (node_name is not None):
        raise InputError("pass either --host or --node")
    manifest = _read_input_file(manifest_path)
    if node_name is None:
        requests = create_machine_requests(directory, manifest, hosts, cluster_id)
    else:
        requests = [create_request(NodeDirectory(directory), manifest, node_name, cluster_id)]
    names = [request.node_name for request in requests]
    path = directory / f"{(hosts or names)[0]}.request.json"
    content = msgspec.json.encode(requests if hosts else requests[0])
    write_file_atomically(path, content, b"\n", mode=0o644)
    cluster_id, fingerprint = requests[0].cluster_id, compute_fingerprint(requests)
    print_result(
        {
            "request": str(path),
            "node": names[0],
            "nodes": names,
            "cluster_id": cluster_id,
            "fingerprint": fingerprint,
        },
        lambda: (
            f"Send {path} to the authority of cluster {cluster_id}. It holds no secret.\n"
            f"Nodes: {', '.join(names)}\nFingerprint: {fingerprint}"
        ),
    )


@command.command("approve")
@cluster_option
@click.argument("request_paths", metavar="REQUEST...", type=_EXISTING_FILE, nargs=-1, required=True)
@click.option(
    "--fingerprint",
    "fingerprints",
    multiple=True,
    help="Refuse a request unless it has one of these fingerprints. Can be repeated.",
)
@click.option("--replace", is_flag=True, help="Let a request replace the key of a dead node.")
@click.option(
    "--move",
    is_flag=True,
    help="Start moving a running replica to its address in topology.toml.",
)
@format_option
def approve_membership(
    cluster_directory: Path,
    request_paths: tuple[Path, ...],
    fingerprints: tuple[str, ...],
    replace: bool,
    move: bool,
) -> None:
    """Certify the keys in each REQUEST. Run it in the authority's directory."""
    if replace and move:
        raise InputError("pass either --replace or --move")
    requests, fingerprint_by_name = [], dict[str, str]()
    for path in request_paths:
        file_requests = decode_requests(_read_input_file(path), path)
        requests += file_requests
        fingerprint = compute_fingerprint(file_requests)
        fingerprint_by_name |= {each.node_name: fingerprint for each in file_requests}
        if fingerprints and fingerprint not in fingerprints:
            raise InputError(
                f"{path} has fingerprint {fingerprint}, which no --fingerprint names; "
                "get the request from the member again"
            )
    directory = ClusterDirectory(cluster_directory)
    synchronize_authority(directory)
    previous = load_alliance(cluster_directory)
    if move:
        path = directory.topology_path
        topology = parse_topology_file(read_topology_file(path), path, previous.topology)
        alliance = begin_moves(directory, requests, topology)
    else:
        alliance = approve_requests(directory, requests, allow_replacement=replace)
    changes = [
        f"{'keep the key of' if is_key_listed(previous, each) else 'approve'} {each.node_name} "
        f"(fingerprint {fingerprint_by_name[each.node_name]})"
        for each in requests
    ]
    changes += [
        f"start the successor of {each.replica_name} on {alliance.get_successor(each).host}, and "
        f"then run `cerise member move {each.replica_name}`"
        for each in alliance.moves
        if each.replica_name in fingerprint_by_name
    ]
    # A first approval revokes nothing, and its nodes get it through `member install`.
    _publish_and_print(cluster_directory, alliance, changes, must_reach_node=replace)


@command.command("install")
@click.argument("directory", type=_DIRECTORY)
@click.option(
    "--manifest",
    "manifest_path",
    type=_EXISTING_FILE,
    required=True,
    help="The alliance.json after the approval.",
)
@click.option(
    "--start",
    type=click.Choice(["systemd", "background"]),
    help="Then run the preflight checks, and start the nodes in this way.",
)
@format_option
def install_membership(directory: Path, manifest_path: Path, start: str | None) -> None:
    """Install the certificates of the node or machine in DIRECTORY. Running nodes pick them up."""
    alliance = install_approvals(directory, _read_input_file(manifest_path), manifest_path)
    directories = list_node_directories(directory, alliance)
    names = [each.load_settings().name for each in directories]
    warnings = start_machine(directory, start == "systemd") if start else []
    next_step = f"Check the machine with: cerise node preflight {directories[0].path}"
    lines = [f"Installed revision {alliance.revision} for {', '.join(names)}.", *warnings]
    print_result(
        {"node": names[0], "nodes": names, "revision": alliance.revision, "warnings": warnings},
        lambda: "\n".join([*lines, "Started." if start else next_step]),
    )


@command.command("apply")
@cluster_option
@click.option(
    "--topology",
    "topology_path",
    type=_EXISTING_FILE,
    help="Default: topology.toml in the cluster directory.",
)
@click.option("--preview", is_flag=True, help="Only list the changes.")
@click.option(
    "--wait", help="Wait this long for a growing region's replicas to run, and then exit with 4."
)
@format_option
def apply_topology_file(
    cluster_directory: Path, topology_path: Path | None, preview: bool, wait: str | None
) -> None:
    """Add regions, lines, operators, gateways or replicas, or change addresses, from a file.

    Repeat it once the new replicas of a region run, to give them their votes.
    """
    timeout_seconds = None if wait is None else parse_duration_seconds(wait)
    directory = ClusterDirectory(cluster_directory)
    source_path = topology_path or directory.topology_path
    content = read_topology_file(source_path)
    current = load_alliance(cluster_directory)
    topology = parse_topology_file(content, source_path, current.topology)
    changes = check_topology_change(current.topology, topology)
    if max(topology.list_trainer_indexes(), default=0) >= len(current.topology.operators):
        click.echo(
            "If an added operator has trained under another name, set active = false for that name "
            "now, and copy its data/privacy/ledger.json to the new node before the first start.",
            err=True,
        )
    if preview:
        place_nodes(topology, current.nodes)
        print_result({"changes": changes}, lambda: "\n".join(changes) or "No changes.")
        return
    synchronize_authority(directory)
    apply_topology(directory, topology)
    if not path_exists(directory.topology_path) or not source_path.samefile(
        directory.topology_path
    ):
        write_file_atomically(directory.topology_path, content, mode=0o644)
    results = finish_growths(directory, timeout_seconds, _report_progress, is_repeated=not changes)
    _publish_and_print(cluster_directory, load_alliance(cluster_directory), changes + results)


@command.command("move")
@cluster_option
@click.argument("name", metavar="REPLICA")
@click.option("--cancel", is_flag=True, help="Keep the old machine, and revoke the new one's key.")
@click.option("--wait", help="Exit with 4 if the move has not finished after this long.")
@format_option
def move_replica(cluster_directory: Path, name: str, cancel: bool, wait: str | None) -> None:
    """Hand REPLICA over to its new machine, once that has caught up. `approve --move` comes first.

    Repeat it if it was interrupted.
    """
    timeout_seconds = math.inf if wait is None else parse_duration_seconds(wait)
    directory = ClusterDirectory(cluster_directory)
    synchronize_authority(directory)
    current = load_alliance(cluster_directory)
    node = current.get_node(name)
    name, has_move = node.name, current.find_move(node.name) is not None
    # A replica that has moved is no founder, so the command can be repeated after its handover.
    if node.role is Role.REPLICA and node.is_founder and not (has_move or cancel):
        raise InputError(
            f"no move of {name} is approved, so it stays on {node.host}; keep that machine "
            "running, and first run `cerise member approve --move` with the new machine's request"
        )
    if cancel:
        alliance = cancel_move(directory, name)
    else:
        alliance = finish_move(directory, name, timeout_seconds, _report_progress)
    change = f"{name} is on {alliance.get_node(name).host}; stop its process on any other machine"
    if not (has_move or cancel):
        change = f"No move of {name} was under way. It is on {node.host}; keep that machine running"
    _publish_and_print(cluster_directory, alliance, [change])


@command.command("renew")
@cluster_option
@format_option
def renew_membership(cluster_directory: Path) -> None:
    """Renew every certificate for a year. Running nodes switch without a restart."""
    directory = ClusterDirectory(cluster_directory)
    synchronize_authority(directory)
    alliance = renew_certificates(directory)
    node_indexes = {node.index for node in alliance.list_nodes(Role.OPERATOR)}
    for index, operator in enumerate(alliance.topology.operators):
        key_path = directory.get_signing_key_path(operator.name)
        if operator.active and index not in node_indexes and not path_exists(key_path):
            click.echo(f"Warning: {key_path} is missing; restore it to renew its tokens.", err=True)
    _publish_and_print(cluster_directory, alliance, ["renew all certificates"])


@command.command("activate")
@cluster_option
@click.option(
    "--offline",
    is_flag=True,
    help="Every node is stopped, and the active version is too old for this release. "
    "Activate the oldest one that it runs.",
)
@format_option
def activate_release(cluster_directory: Path, offline: bool) -> None:
    """Switch the alliance to this release's formats and rules. No node can go back afterwards.

    It is refused unless every node answers and is upgraded. Repeat it if it was interrupted.
    """
    directory = ClusterDirectory(cluster_directory)
    synchronize_authority(directory)
    alliance = activate_version(directory, is_offline=offline)
    changes = [f"cluster version {alliance.active_version} is active"]
    if offline and any(node.host not in LOCAL_HOSTS for node in alliance.nodes):
        changes.append(
            f"on each machine, run `cerise member install DIRECTORY --manifest "
            f"{MANIFEST_FILE_NAME}` with a copy of {cluster_directory / MANIFEST_FILE_NAME}"
        )
    if alliance.active_version < MAX_CLUSTER_VERSION:
        changes.append(
            "once every node runs this release, activate cluster version "
            f"{MAX_CLUSTER_VERSION} with `cerise member activate`"
        )
    _publish_and_print(cluster_directory, alliance, changes, must_reach_node=not offline)


@command.command("list")
@cluster_option
@format_option
def list_members(cluster_directory: Path) -> None:
    """List every node with its address, its certificate's expiry and its newest cluster version."""
    alliance = load_alliance(cluster_directory)
    unknown = NodeVersion(None, "unknown")
    versions = asyncio.run(fetch_node_versions(alliance))
    rows = [
        {
            "name": node.name,
            "host": node.host,
            "port": node.port,
            "http_port": node.http_port,
            "manifest_port": node.manifest_port,
            "admin_port": node.admin_port,
            "certificate_expiry": (
                format_time(load_certificate(node).not_valid_after_utc.timestamp())
                if node.key_fingerprint
                else None
            ),
            "max_version": versions.get(node.name, unknown).max_version,
            "version_state": versions.get(node.name, unknown).state,
        }
        for node in alliance.list_processes()
    ]
    # The form of curl's --pinnedpubkey. It is too wide for the table.
    pins = (
        base64.b64encode(bytes.fromhex(node.key_fingerprint)) for node in alliance.list_processes()
    )
    nodes = [
        row | {"key_pin": f"sha256//{pin.decode()}" if pin else None}
        for row, pin in zip(rows, pins, strict=True)
    ]
    print_result(
        {
            "cluster_id": alliance.cluster_id,
            "revision": alliance.revision,
            "active_version": alliance.active_version,
            "nodes": nodes,
        },
        lambda: (
            f"Cluster {alliance.cluster_id}, revision {alliance.revision}, "
            f"active version {alliance.active_version}\n"
            + format_table([key.upper() for key in rows[0]], [list(row.values()) for row in rows])
        ),
    )
