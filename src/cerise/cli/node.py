"""`cerise node`."""

import sys
from pathlib import Path

import click

from cerise.cli.common import format_option
from cerise.cluster.roles import load_role
from cerise.config.layout import NodeDirectory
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
