"""Runs a node on the checkout that its link `release` names, if any, with the fault hooks."""

import enum
import os
import sys
from pathlib import Path

if "node" in sys.orig_argv and sys.orig_argv[(index := sys.orig_argv.index("node")) + 1] == "run":
    link = Path(sys.orig_argv[index + 2], "release")
    if link.exists():
        sys.path.insert(0, str(link.resolve() / "src"))

    from cerise.bench.faults import hooks

    # Another release may order the switches differently from the runner.
    hooks.Switch = enum.IntEnum("Switch", os.environ["CERISE_FAULT_SWITCHES"], start=0)
    hooks.install_hooks()
    with link.with_name("releases.log").open("a") as file:
        print(Path(hooks.__file__).parents[4], file=file)
