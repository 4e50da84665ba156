"""Joining and starting all nodes of one machine. A machine directory holds each as `NAME/`."""

import subprocess
from collections.abc import Collection
from pathlib import Path

from cerise.cluster.joining import JoinRequest, create_request, install_approval
from cerise.cluster.local import LocalCluster
from cerise.cluster.preflight import run_preflight
from cerise.config.alliance import Alliance, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.errors import CeriseError, InputError
from cerise.identity.authority import verify_first_manifest
from cerise.identity.manifests import has_revoked_key, write_manifest
from cerise.paths import path_exists
from cerise.runtime.copying import list_contents

# Where deploy/cerise@.service looks for node directories.
SYSTEMD_DIRECTORY = Path("/var/lib/cerise")


def list_node_directories(path: Path, alliance: Alliance) -> list[NodeDirectory]:
    """Return the node directory `path`, or those in the machine directory `path`.

    The directories of nodes that have left `alliance` or were replaced are omitted.
    """
    if path_exists(NodeDirectory(path).settings_path):
        return [NodeDirectory(path)]
    children = map(NodeDirectory, list_contents(path))
    directories = [each for each in children if path_exists(each.settings_path)]
    names = {node.name for node in alliance.nodes}
    members = [
        each
        for each in directories
        if not has_revoked_key(each, alliance) and each.load_settings().name in names
    ]
    return members or directories or [NodeDirectory(path)]


def create_machine_requests(
    path: Path, manifest: bytes, hosts: Collection[str], expected_cluster_id: str | None
) -> list[JoinRequest]:
    """Prepare a directory in `path` for each node whose host is one of `hosts`."""
    if path_exists(NodeDirectory(path).settings_path):
        raise InputError(f"{path} is the directory of one node; pass its parent with --host")
    nodes = verify_first_manifest(manifest, "the manifest").nodes
    hosts = {host.lower().strip("[]") for host in hosts}
    if unknown_hosts := hosts - {node.host.lower() for node in nodes}:
        raise InputError(f"no node has host={min(unknown_hosts)!r}; see `cerise member list`")
    return [
        create_request(NodeDirectory(path / node.name), manifest, node.name, expected_cluster_id)
        for node in nodes
        if node.host.lower() in hosts
    ]


def install_approvals(path: Path, manifest: bytes, source: object) -> Alliance:
    """Install `manifest` for each node of the node or machine directory `path`."""
    directories = list_node_directories(path, verify_first_manifest(manifest, source))
    *_, alliance = (install_approval(each, manifest, source) for each in directories)
    if directories[0].path != path:
        write_manifest(path, alliance, manifest)
    return alliance


def start_machine(path: Path, uses_systemd: bool) -> list[str]:
    """Start the nodes in `path` unless a preflight check fails. Return the checks' warnings.

    It does not wait for readiness, which needs the other machines.
    """
    directories = list_node_directories(path, load_alliance(path))
    if uses_systemd and directories[0].path.resolve().parent != SYSTEMD_DIRECTORY.resolve():
        raise InputError(f"the systemd unit runs nodes in {SYSTEMD_DIRECTORY}; move them there")
    problems: dict[str, list[str]] = {"ok": [], "warning": [], "error": []}
    names = [
        each.path.resolve().name if uses_systemd else each.load_settings().name
        for each in directories
    ]
    for name, directory in zip(names, directories, strict=True):
        for check in run_preflight(directory):
            problems[check.result].append(f"{name}: {check.name}: {check.detail}")
    if problems["error"]:
        raise CeriseError("\n".join(["no node was started", *problems["error"]]))
    if uses_systemd:
        command = ["systemctl", "enable", "--now", *(f"cerise@{name}" for name in names)]
        try:
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        except (OSError, subprocess.CalledProcessError):
            raise CeriseError(f"`{' '.join(command)}` failed; run it as root") from None
    else:
        cluster = LocalCluster(path, detached=True)
        for name in names:
            cluster.start_node(name, wait=False)
    return problems["warning"]
