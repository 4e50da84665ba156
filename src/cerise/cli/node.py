"""`cerise node`."""

import sys
import time
from pathlib import Path

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cluster.admin_client import fetch_node_status
from cerise.cluster.preflight import run_preflight
from cerise.cluster.roles import load_role
from cerise.config.layout import NodeDirectory
from cerise.config.units import parse_duration_seconds
from cerise.errors import CeriseError, UnavailableError
from cerise.runtime.process import run_node

node_argument = click.argument(
    "directory",
    type=click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path),
    callback=lambda _context, _parameter, path: NodeDirectory(path),
)


@click.group("node")
def command() -> None:
    """Run, check, back up and recover the node in a node directory."""


@command.command("run")
@node_argument
@click.option("--stop-on-eof", is_flag=True, help="Also stop when standard input, a pipe, closes.")
@format_option
def run_in_foreground(directory: NodeDirectory, stop_on_eof: bool) -> None:
    """Run the node in DIRECTORY until SIGTERM or Ctrl-C. Logs go to standard error."""
    run_node(directory, load_role, sys.stdin.fileno() if stop_on_eof else None)


@command.command("status")
@node_argument
@click.option("--wait", default="0s", show_default=True, help="How long to wait for readiness.")
@format_option
def show_status(directory: NodeDirectory, wait: str) -> None:
    """Show the state of the node in DIRECTORY. Exits 4 unless it is ready."""
    name = directory.load_settings().name
    deadline = time.monotonic() + parse_duration_seconds(wait)
    while not (status := fetch_node_status(directory)).get("ready") and time.monotonic() < deadline:
        time.sleep(0.1)
    if not status:
        raise UnavailableError(f"node {name} does not answer; start it, or read its log")
    print_result(status, lambda: "\n".join(f"{key}: {value}" for key, value in status.items()))
    sys.exit(0 if status["ready"] else UnavailableError.exit_code)


@command.command("preflight")
@node_argument
@format_option
def check_machine(directory: NodeDirectory) -> None:
    """Check keys, certificate, ports, disk, file limit, peers and clock. Exits 1 on an error."""
    checks = run_preflight(directory)
    has_passed = all(check.result != "error" for check in checks)
    rows = [(check.name, check.result, check.detail) for check in checks]
    print_result(
        {"passed": has_passed, "checks": checks},
        lambda: format_table(("CHECK", "RESULT", "DETAIL"), rows),
    )
    sys.exit(0 if has_passed else CeriseError.exit_code)
