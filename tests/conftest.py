"""Fixtures that every package's tests share."""

import gc
import os
import signal
import sys
from collections.abc import Iterator
from typing import TYPE_CHECKING
from unittest import mock

import pytest
from xdist.remote import Producer
from xdist.scheduler import LoadFileScheduling

if TYPE_CHECKING:
    from cerise.cluster.local import LocalCluster

# Set before NumPy is imported: each test process would otherwise start one BLAS thread per core.
for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(variable, "1")
# A shell's background job ignores SIGINT, and the commands that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Prefixes of the test files that start node processes. Add each new one.
_CLUSTER_TEST_PREFIXES = (
    "tests/bench/test_bench_",
    "tests/cluster/",
    "tests/compatibility/test_upgrade",
    "tests/dashboard/",
    "tests/demo/",
    "tests/docs/test_examples",
    "tests/faults/",
    "tests/gateway/",
    "tests/identity/test_key_revocation",
    "tests/reservations/test_server_",
    "tests/rounds/test_commands",
    "tests/rounds/test_process_",
    "tests/site/test_api",
    "tests/site/test_bookings",
    "tests/site/test_fleet",
    "tests/site/test_past_setpoints",
    "tests/site/test_proxy",
    "tests/site/test_rounds",
    "tests/site/test_shift",
)
# On a small machine, cluster tests that mostly wait run while the other worker has work. Gateway
# tests with their own cluster run before that package's shared cluster, which would idle beside it.
_EARLY_TEST_PREFIXES = (
    "tests/faults/test_concurrent_runs",
    "tests/faults/test_planted_bugs",
    "tests/gateway/test_benchmark",
    "tests/gateway/test_crashes",
    "tests/gateway/test_goaway.py::test_restarting",
    "tests/gateway/test_http_rounds",
    "tests/site/test_rounds",
    "tests/site/test_shifts",
)
# The largest clusters run when the other worker has finished.
_LATE_TEST_PREFIXES = ("tests/demo/", "tests/docs/test_examples", "tests/faults/test_short_run")
_MIN_CORE_COUNT_FOR_TWO_CLUSTERS = 8


class _SerialClusterScheduling(LoadFileScheduling):
    """Gives one worker every test that starts a cluster. The others get the remaining files."""

    def _split_scope(self, nodeid: str) -> str:
        if nodeid.startswith(_CLUSTER_TEST_PREFIXES):
            return "clusters"
        return super()._split_scope(nodeid)


def pytest_xdist_make_scheduler(config: pytest.Config, log: Producer) -> LoadFileScheduling | None:
    """Run one cluster at a time on a small machine, because even idle nodes use CPU time."""
    if len(os.sched_getaffinity(0)) < _MIN_CORE_COUNT_FOR_TWO_CLUSTERS:
        return _SerialClusterScheduling(config, log)
    return None


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(
        key=lambda item: (
            item.nodeid.startswith(_LATE_TEST_PREFIXES),
            not item.nodeid.startswith(_EARLY_TEST_PREFIXES),
        )
    )


def pytest_collection_finish() -> None:
    """Exclude the imported modules and collected tests from every later garbage collection."""
    gc.freeze()


@pytest.fixture(scope="session", autouse=True)
def extend_status_timeout() -> Iterator[None]:
    """A node that is stalled for a second must not have the empty status of a stopped one."""
    with mock.patch("cerise.cluster.admin_client._TIMEOUT_SECONDS", 8.0):
        yield


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keep the clients' request logs out of the user's home directory."""
    with mock.patch.dict(os.environ, XDG_STATE_HOME=str(tmp_path_factory.mktemp("state"))):
        yield


@pytest.fixture(autouse=True)
def release_run_locks() -> Iterator[None]:
    """A process keeps two descriptors for each cluster in which it has requested shifts."""
    yield
    if module := sys.modules.get("cerise.client.request_log"):
        module._run_locks.clear()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["LocalCluster"]:
    """A running cluster for one test module: north, central and south in a chain of 400 MW lines.

    Each region has three replicas and one gateway. Operators op0 and op1 issue tokens only.
    """
    from tests.support.clusters import run_cluster

    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster
