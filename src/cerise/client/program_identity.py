"""Decides which processes are runs of one program, and so may acknowledge each other's shifts.

Two unnamed processes are one program if they have the same command line, working directory and
Python environment, or if `multiprocessing` has started one from the other. Environment variables
are ignored, since launchers set new ones for each start. journal/request-log.md has the rules that
failed.

A run is a process that has imported this module, with its later forks and workers.
"""

import contextlib
import hashlib
import multiprocessing
import os
import secrets
import sys
from pathlib import Path

_WORKER_COMMAND = "from multiprocessing."
_IS_SPAWNED_WORKER = any(each.startswith(_WORKER_COMMAND) for each in sys.orig_argv[1:])


def _compute_invocation_digest() -> str:
    """Return a random value if the invocation does not identify the program's code."""
    arguments, ambiguous_scripts = sys.orig_argv[1:], ["", "-"]
    if _IS_SPAWNED_WORKER:
        # The spawned workers of all programs have this command, but their parent's `sys.argv`.
        arguments, ambiguous_scripts = sys.argv, ["", "-", "-c", "-m"]
    if "".join(sys.argv[:1]) in ambiguous_scripts:
        return secrets.token_hex()
    try:
        directory = str(Path.cwd())
    except OSError:
        return secrets.token_hex()
    return hashlib.blake2s(repr((sys.prefix, directory, arguments)).encode()).hexdigest()


def _is_inherited_through_subprocess(variable: str) -> bool:
    """Return whether an ancestor that is not a worker was started with `variable`, a NAME=VALUE."""
    process = Path("/proc", str(os.getppid()))
    with contextlib.suppress(OSError):
        # That file has the variables at the start, and so not those that the process has set.
        while variable.encode() in (process / "environ").read_bytes():
            if _WORKER_COMMAND.encode() not in (process / "cmdline").read_bytes():
                return True
            parent_id = (process / "stat").read_bytes().rpartition(b")")[2].split()[1]
            process = Path("/proc", parent_id.decode())
    return False


def _share_identity() -> list[str]:
    """Return the invocation's digest and the run's ID, which workers inherit in a variable.

    Its name depends on the `authkey`, which other subprocesses have only if they set the same one.
    """
    suffix = hashlib.blake2s(multiprocessing.current_process().authkey, digest_size=8).hexdigest()
    name = f"CERISE_PROGRAM_{suffix}"
    value = os.environ.get(name) if _IS_SPAWNED_WORKER else None
    if value is None or _is_inherited_through_subprocess(f"{name}={value}"):
        value = os.environ[name] = _IDENTITY
    return value.split("-")


# At import, before the program changes its directory or starts a worker.
_IDENTITY = f"{_compute_invocation_digest()}-{secrets.token_hex(8)}"
_share_identity()


def get_run_id() -> int:
    """Return a random number that all processes of this run have."""
    return int(_share_identity()[-1], 16)


def get_default_program_name() -> str:
    """Return the invocation and the top-level module that has called this package.

    That module distinguishes the programs that one launcher runs in its own processes.
    """
    frame = sys._getframe()
    while (creator := frame.f_globals.get("__name__", "").partition(".")[0]) == "cerise":
        if frame.f_back is None:
            break
        frame = frame.f_back
    # That is the main module's name in a process that `multiprocessing` has spawned.
    return f"{_share_identity()[0]} {creator.replace('__mp_main__', '__main__')}"
