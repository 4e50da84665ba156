"""Decides which processes are runs of one program, and so may acknowledge each other's shifts.

Two unnamed processes are one program if they have the same command line, working directory and
Python environment, or if `multiprocessing` has started one from the other. Environment variables
are ignored, since launchers set new ones for each start. journal/request-log.md has the rules that
failed.
"""

import hashlib
import multiprocessing
import os
import secrets
import sys
from pathlib import Path


def _compute_invocation_digest() -> str:
    """Return a random value if the invocation does not identify the program's code."""
    arguments, ambiguous_scripts = sys.orig_argv[1:], ["", "-"]
    if any(each.startswith("from multiprocessing.") for each in arguments):
        # The spawned workers of all programs have this command, but their parent's `sys.argv`.
        arguments, ambiguous_scripts = sys.argv, ["", "-", "-c", "-m"]
    if "".join(sys.argv[:1]) in ambiguous_scripts:
        return secrets.token_hex()
    try:
        directory = str(Path.cwd())
    except OSError:
        return secrets.token_hex()
    return hashlib.blake2s(repr((sys.prefix, directory, arguments)).encode()).hexdigest()


def _share_invocation() -> str:
    """Return the invocation's digest, which `multiprocessing` workers inherit in a variable.

    Only they have their parent's `authkey`, so any other subprocess reads another variable.
    """
    suffix = hashlib.blake2s(multiprocessing.current_process().authkey, digest_size=8).hexdigest()
    return os.environ.setdefault(f"CERISE_PROGRAM_{suffix}", _INVOCATION_DIGEST)


# At import, before the program changes its directory or starts a worker.
_INVOCATION_DIGEST = _compute_invocation_digest()
_share_invocation()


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
    return f"{_share_invocation()} {creator.replace('__mp_main__', '__main__')}"
