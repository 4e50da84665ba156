"""One cluster for all of this package's tests, which use disjoint time windows."""

from collections.abc import Iterator

import pytest

from cerise.cluster.local import LocalCluster
from tests.support.clusters import format_topology, run_cluster


@pytest.fixture(scope="package")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    topology = format_topology(gateway_count=2)
    with run_cluster(tmp_path_factory.mktemp("gateway"), topology) as running_cluster:
        yield running_cluster
