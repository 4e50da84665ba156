import pytest

from cerise.cluster.local import LocalCluster
from tests.support.clusters import create_cluster


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    return create_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture(scope="module")
def foreign_cluster(tmp_path_factory: pytest.TempPathFactory) -> LocalCluster:
    """Another alliance with the same topology."""
    return create_cluster(tmp_path_factory.mktemp("foreign"))
