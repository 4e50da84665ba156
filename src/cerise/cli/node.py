"""`cerise node`."""

import sys
from pathlib import Path

import click

from cerise.cli.common import format_option, format_table, print_result
from cerise.cluster.preflight import run_preflight
from cerise.cluster.roles import load_role
from cerise.config.layout import NodeDirectory
from cerise.errors import CeriseError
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
