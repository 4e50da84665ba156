"""Runs the servers of another checkout, so that two versions get the same load generator."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from cerise.cluster.precompile import precompile_kernels
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.topology import Topology
from cerise.errors import CeriseError

_INITIALIZATION_SCRIPT = """
import pathlib, sys, msgspec
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.topology import Topology
initialize_cluster(pathlib.Path(sys.argv[1]), msgspec.json.decode(sys.stdin.read(), type=Topology))
"""
_PRECOMPILATION_SCRIPT = """
from cerise.cluster.precompile import precompile_kernels
from cerise.config.alliance import Role
precompile_kernels(Role)
"""


@contextmanager
def use_checkout(checkout: Path | None) -> Iterator[None]:
    """Make the processes that start in the block import `cerise` from `checkout`, if given."""
    if checkout is None:
        yield
        return
    previous_path = os.environ.get("PYTHONPATH", "")
    paths = (str(checkout.resolve() / "src"), previous_path)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    try:
        yield
    finally:
        os.environ["PYTHONPATH"] = previous_path


def encode_without_defaults(topology: Topology) -> bytes:
    """Omit each setting that has its default. Another version may lack it, or have its own."""
    document = msgspec.to_builtins(topology)
    for name, table in msgspec.structs.asdict(topology).items():
        if isinstance(table, msgspec.Struct):
            defaults = msgspec.to_builtins(type(table)())
            document[name] = {
                key: value for key, value in document[name].items() if value != defaults.get(key)
            }
    return msgspec.json.encode(document)


def create_cluster(path: Path, topology: Topology, checkout: Path | None) -> None:
    """Create the cluster directory `path` in the formats of `checkout`, or of this version."""
    if checkout is None:
        initialize_cluster(path, topology)
        return
    with use_checkout(checkout):
        run_python(
            ["-c", _INITIALIZATION_SCRIPT, path],
            f"--servers {checkout} cannot create the cluster",
            encode_without_defaults(topology),
        )


def precompile_checkout(checkout: Path) -> None:
    """Compile the kernels of `checkout`, which its nodes would otherwise compile under load."""
    # Otherwise `LocalCluster` would run this version's modules in `checkout`, which may lack them.
    precompile_kernels(Role)
    with use_checkout(checkout):
        run_python(["-c", _PRECOMPILATION_SCRIPT], f"{checkout} cannot compile its kernels")


def run_python(arguments: list[str | Path], failure: str, standard_input: bytes = b"") -> None:
    """Run an interpreter with `arguments`, or raise CeriseError with `failure` and its output."""
    result = subprocess.run(
        [sys.executable, "-P", *arguments], input=standard_input, capture_output=True
    )
    if result.returncode != 0:
        raise CeriseError(f"{failure}:\n{result.stderr.decode(errors='replace')[-3000:]}")
