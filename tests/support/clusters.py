"""Real clusters for tests."""

import itertools
import json
import subprocess
import sys
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar
from unittest import mock

from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.config.alliance import Role
from cerise.config.cluster_version import MAX_CLUSTER_VERSION
from cerise.config.topology_file import parse_topology
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.tokens import TokenRole, issue_token

Value = TypeVar("Value")
# Tests check results, so a stall of the machine must not turn a decision into `refused (timeout)`.
# The failover timers follow `deadline_ms`.
LONG_TIMEOUTS = "[reservations]\nprepare_timeout_ms = 9000\ndeadline_ms = 10_000\n"


def format_topology(
    region_names: Collection[str] = ("north", "central", "south"),
    *,
    operator_count: int = 2,
    gateway_count: int = 1,
    limit_mw: int = 400,
    settings: str = "[training]\nenabled = false",
    has_long_timeouts: bool = True,
    standby_region: str | None = None,
) -> str:
    """Return a topology file whose regions form a chain, with operators `op0`, `op1` and so on.

    Operator `i` is at home in region `i`, modulo the region count. `settings` is appended.
    The first region has its standby, if any, in `standby_region`.
    With `has_long_timeouts`, it is merged with LONG_TIMEOUTS unless it sets `deadline_ms`.
    """
    if has_long_timeouts and "deadline_ms" not in settings:
        before, _, after = settings.partition("[reservations]\n")
        settings = f"{before}\n{LONG_TIMEOUTS}{after}"
    names = list(region_names)
    tables = [f'[[region]]\nname = "{name}"\ngateway_count = {gateway_count}' for name in names]
    if standby_region is not None:
        tables[0] += f'\nstandby_region = "{standby_region}"'
    tables += [
        f'[[line]]\nname = "{first}-{second}"\nregions = ["{first}", "{second}"]\n'
        f"limit_mw = {limit_mw}"
        for first, second in itertools.pairwise(names)
    ]
    tables += [f'[[operator]]\nname = "op{index}"' for index in range(operator_count)]
    return "\n".join([*tables, settings, ""])


def create_cluster(
    path: Path, topology_text: str | None = None, active_version: int = MAX_CLUSTER_VERSION
) -> LocalCluster:
    """Initialize a cluster in `path` without starting it. The default is `format_topology()`."""
    with mock.patch("cerise.cluster.provisioning.MAX_CLUSTER_VERSION", active_version):
        initialize_cluster(path, parse_topology(topology_text or format_topology()))
    return LocalCluster(path)


@contextmanager
def run_cluster(
    path: Path,
    topology_text: str | None = None,
    roles: Collection[Role] | None = None,
    active_version: int = MAX_CLUSTER_VERSION,
) -> Iterator[LocalCluster]:
    """Initialize and start a cluster, and stop it when the block ends."""
    with create_cluster(path, topology_text, active_version) as cluster:
        cluster.start(roles)
        yield cluster


def issue_test_token(
    cluster: LocalCluster, role: TokenRole = TokenRole.SITE, operator_index: int = 0, **claims: Any
) -> str:
    """Return a new token. `claims` are the other arguments of `issue_token`."""
    alliance = cluster.alliance
    key = load_signing_key(find_signing_key_path(cluster.path, alliance, operator_index))
    return issue_token(alliance, key, operator_index=operator_index, role=role, **claims)


def run_cerise(*arguments: object, exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    """Run the command line in a new process, and assert its exit code."""
    command = [sys.executable, "-m", "cerise", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
    assert result.returncode == exit_code, f"{command}:\n{result.stdout}\n{result.stderr}"
    return result


def run_cerise_json(*arguments: object, exit_code: int = 0) -> Any:
    """Run the command line with `--format json`, and return the decoded document."""
    return json.loads(run_cerise(*arguments, "--format", "json", exit_code=exit_code).stdout)


def wait_until(get_value: Callable[[], Value], timeout_seconds: float = 60.0) -> Value:
    """Poll `get_value` and return its first true result."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} s"
        time.sleep(0.05)
    return value
