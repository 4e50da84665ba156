"""`cerise cluster`."""

import shlex
import signal
import sys
from pathlib import Path

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cluster.local import START_TIMEOUT_SECONDS, LocalCluster, ProcessStatus
from cerise.cluster.rolling_restart import restart_nodes
from cerise.config.alliance import Role
from cerise.config.cluster_version import check_active_version
from cerise.config.layout import NodeDirectory
from cerise.config.units import parse_duration_seconds
from cerise.errors import InputError
from cerise.paths import path_exists

directory_argument = click.argument(
    "directory", type=click.Path(exists=True, file_okay=False, path_type=Path)
)
role_option = click.option(
    "--role",
    "roles",
    multiple=True,
    type=click.Choice([str(role) for role in Role if role is not Role.ADMIN]),
    callback=lambda _context, _parameter, names: [Role(name) for name in names] or None,
    help="Only the nodes of this role. Can be repeated.",
)


def _parse_timeout_seconds(text: str) -> float:
    try:
        seconds = float(text)
    except ValueError:
        seconds = parse_duration_seconds(text)
    if not seconds > 0:
        raise InputError(f"--timeout {text} is not positive; pass a duration such as 90s")
    return seconds


def _format_remark(process: ProcessStatus) -> str:
    if action := process.details.get("action"):
        return str(action)
    if networks := process.details.get("networks_without_data"):
        return f"no {' or '.join(networks)} data to train on; see `cerise data import --register`"
    return "leader" if process.leader else ""


def print_status(cluster: LocalCluster) -> None:
    """Print every node of `cluster`."""
    processes = cluster.get_status()
    rows = [
        (
            process.name,
            process.role,
            process.region,
            process.pid,
            "stopped" if process.pid is None else "ready" if process.ready else "not ready",
            _format_remark(process),
        )
        for process in processes
    ]
    print_result(
        {
            "cluster_id": cluster.alliance.cluster_id,
            "ready": bool(processes) and all(process.ready for process in processes),
            "processes": processes,
        },
        lambda: format_table(("NAME", "ROLE", "REGION", "PID", "STATE", ""), rows),
    )


@click.group("cluster")
def command() -> None:
    """Start, inspect and stop the nodes in a cluster directory."""


@command.command("start")
@directory_argument
@role_option
@click.option(
    "--timeout",
    "timeout_seconds",
    callback=lambda _context, _parameter, text: _parse_timeout_seconds(text),
    default=f"{START_TIMEOUT_SECONDS:g}s",
    show_default=True,
    help="How long to wait until every node is ready. A plain number is in seconds.",
)
@format_option
def start_cluster(directory: Path, roles: list[Role] | None, timeout_seconds: float) -> None:
    """Start the stopped nodes in the background, and return when all are ready."""
    # Like Ctrl-C, these stop the nodes started so far.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    cluster = LocalCluster(directory, detached=True)
    check_active_version(cluster.alliance.active_version)
    if sys.stderr.isatty():
        click.echo("Starting. The first start after an installation compiles kernels.", err=True)
    cluster.start(roles, timeout_seconds)
    print_status(cluster)


@command.command("status")
@directory_argument
@format_option
def show_status(directory: Path) -> None:
    """Show the process, readiness and leadership of each node that has its directory here."""
    cluster = LocalCluster(directory)
    if not cluster.list_nodes():
        raise InputError(
            f"{directory} holds no node directory; run `cerise node status NODE` on a node's "
            f"machine, or `cerise dashboard --cluster {shlex.quote(str(directory))}` for all nodes"
        )
    print_status(cluster)


@command.command("restart")
@directory_argument
@role_option
@format_option
def restart_cluster(directory: Path, roles: list[Role] | None) -> None:
    """Restart the running nodes one at a time, without interrupting the shifts.

    Training rounds may abort meanwhile, since each operator skips the round in which it starts.
    """
    cluster = LocalCluster(directory, detached=True)
    restart_nodes(cluster, roles, lambda name: click.echo(f"restarting {name}", err=True))
    print_status(cluster)


@command.command("stop")
@directory_argument
@format_option
def stop_cluster(directory: Path) -> None:
    """Stop every node, and return when all have exited. The data is kept."""
    if path_exists(NodeDirectory(directory).settings_path):
        raise InputError(
            f"{directory} is the directory of one node; pass its cluster directory, or send "
            "SIGTERM to the node's process"
        )
    cluster = LocalCluster(directory)
    cluster.stop()
    print_status(cluster)
