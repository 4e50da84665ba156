"""Fixtures that every package's tests share."""

import os
import signal
from collections.abc import Iterator
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from cerise.cluster.local import LocalCluster

# Set before NumPy is imported: each test process would otherwise start one BLAS thread per core.
for variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS"):
    os.environ.setdefault(variable, "1")
# A shell's background job ignores SIGINT, and the commands that tests interrupt would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["LocalCluster"]:
    """A running cluster for one test module: north, central and south in a chain of 400 MW lines.

    Each region has three replicas and one gateway. Operators op0 and op1 issue tokens only.
    """
    from tests.support.clusters import run_cluster

    with run_cluster(tmp_path_factory.mktemp("cluster")) as running_cluster:
        yield running_cluster
