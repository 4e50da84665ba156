"""Filling Numba's on-disk cache before nodes start, instead of in every node at once."""

import fcntl
import subprocess
import sys
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cerise.config.alliance import Role
from cerise.errors import CeriseError

_PACKAGES_BY_ROLE = {
    Role.REPLICA: ["reservations", "reservations.store", "raft", "transport.engine"],
    Role.GATEWAY: ["gateway", "transport.engine"],
    Role.AGGREGATOR: ["crypto", "raft", "transport.engine"],
    Role.OPERATOR: ["crypto"],
}
_compiled_packages: set[str] = set()


def precompile_kernels(roles: Iterable[Role]) -> None:
    """Compile the kernels of `roles` in child processes. A warm cache takes about a second."""
    packages = {package for role in roles for package in _PACKAGES_BY_ROLE.get(role, ())}
    with ThreadPoolExecutor() as executor:
        list(executor.map(_precompile_package, packages - _compiled_packages))


def _precompile_package(package: str) -> None:
    module = f"cerise.{package}.precompile"
    # Clusters that start together wait for one compilation instead of repeating it.
    with (
        Path(__file__).parents[1].joinpath(*package.split("."), "precompile.py").open("rb") as file
    ):
        fcntl.flock(file, fcntl.LOCK_EX)
        result = subprocess.run(
            [sys.executable, "-P", "-m", module], capture_output=True, text=True
        )
    if result.returncode != 0:
        raise CeriseError(f"`python -m {module}` failed:\n{result.stderr[-3000:]}")
    _compiled_packages.add(package)
