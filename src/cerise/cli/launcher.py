"""Forks the nodes of one role from a process that has imported the role and loaded its kernels.

`LocalCluster.start` runs it as `python -m cerise.cli.launcher`. Standard output closes once every
node holds its lock or has exited. No key or node data is read before the fork.
"""

import ctypes
import os
import select
import signal
import sys
import time
from pathlib import Path

import click

from cerise.cli.main import main
from cerise.cluster.local import get_node_arguments, open_node_log
from cerise.cluster.roles import preload_role
from cerise.config.alliance import Role
from cerise.config.layout import NodeDirectory
from cerise.imports import import_entry_point
from cerise.runtime.lock import get_lock_holder


@click.command()
@click.option("--stop-on-eof", is_flag=True)
@click.argument("role", type=Role)
@click.argument("paths", nargs=-1, type=Path)
def fork_nodes(stop_on_eof: bool, role: Role, paths: tuple[Path, ...]) -> None:
    """Run `cerise node run` in a child process for each node directory of PATHS."""
    import_entry_point("cerise.cli.node:command")
    preload_role(role)
    directory_by_pid = {}
    for directory in map(NodeDirectory, paths):
        if (pid := os.fork()) == 0:
            _run_node(directory, stop_on_eof)
            return
        directory_by_pid[pid] = directory
    for pid, directory in directory_by_pid.items():
        while get_lock_holder(directory) != pid and os.waitpid(pid, os.WNOHANG)[0] == 0:
            time.sleep(0.01)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    os.close(sys.stdout.fileno())
    if stop_on_eof:
        # The kernel resumes a paused node when its parent exits, and the node then sees the EOF.
        # The nodes make the shared pipe non-blocking, so a read would return at once.
        select.select([sys.stdin], [], [])
    os._exit(0)


def _run_node(directory: NodeDirectory, stop_on_eof: bool) -> None:
    os.setpgid(0, 0)
    with open_node_log(directory) as log:
        os.dup2(log.fileno(), sys.stdout.fileno())
        os.dup2(log.fileno(), sys.stderr.fileno())
    sys.argv = ["cerise", *get_node_arguments(directory, stop_on_eof=stop_on_eof)]
    # A node that restarts itself executes this command.
    sys.orig_argv = [sys.executable, "-P", "-m", *sys.argv]
    _set_command_line(sys.argv)
    main()


def _set_command_line(arguments: list[str]) -> None:
    """Overwrite the launcher's longer command line, so that `ps` shows which node this is."""
    # arg_start and arg_end are fields 48 and 49, and the command name is field 2.
    start, end = map(int, Path("/proc/self/stat").read_text().rpartition(")")[2].split()[45:47])
    content = b"\0".join(map(os.fsencode, arguments))
    if len(content) < end - start:
        ctypes.memmove(start, content.ljust(end - start, b"\0"), end - start)


if __name__ == "__main__":
    fork_nodes()
