"""Decides which processes are runs of one program, and so may acknowledge each other's shifts.

Two unnamed processes are one program only if they were started identically. No difference is
interpreted, because a wrong match frees the lines of a running load, and a missed one only holds
them. journal/request-log.md has the rules that failed.
"""

import os
import re
import secrets
import sys
from pathlib import Path

# systemd, shells and terminals set these anew for each start or session.
_SESSION_VARIABLE = re.compile(
    r"INVOCATION_ID|JOURNAL_STREAM|NOTIFY_SOCKET|SYSTEMD_EXEC_PID|WATCHDOG_PID|LISTEN_PID\w*"
    r"|_|PWD|OLDPWD|SHLVL|TERM|TERM_SESSION_ID|TMUX|TMUX_PANE|WINDOWID|XDG_SESSION_ID"
    r"|SSH_(AGENT_PID|AUTH_SOCK|CLIENT|CONNECTION|TTY)"
)


def _describe_invocation() -> str:
    """`multiprocessing` gives a spawned child the `sys.argv` of its parent, but not `orig_argv`."""
    script = "".join(sys.argv[:1])
    try:
        directory = str(Path.cwd())
    except OSError:
        script = directory = ""
    if script in ("", "-"):
        # The code comes from standard input, or the working directory was deleted.
        return secrets.token_hex()
    arguments = sys.orig_argv[1:] if script == "-c" else sys.argv
    variables = [each for each in os.environ.items() if not _SESSION_VARIABLE.fullmatch(each[0])]
    return repr((sys.prefix, directory, arguments, sorted(variables)))


# Read at import, before the program can change any of it.
_INVOCATION = _describe_invocation()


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
    return f"{_INVOCATION} {creator.replace('__mp_main__', '__main__')}"
