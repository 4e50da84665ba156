"""One cluster of real processes, shared by the tests of the training rounds."""

from collections.abc import Iterator

import pytest

from tests.rounds.training_cluster import TrainingCluster, run_training_cluster


@pytest.fixture(scope="package")
def _shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[TrainingCluster]:
    with run_training_cluster(tmp_path_factory.mktemp("training")) as cluster:
        assert cluster.run_round().phase == "published"
        yield cluster


@pytest.fixture
def training_cluster(_shared_cluster: TrainingCluster) -> Iterator[TrainingCluster]:
    """A cluster with a published model, no open round and every node running."""
    yield _shared_cluster
    _shared_cluster.restore_nodes()
    if _shared_cluster.get_latest_round().finished_ms is None:
        # A failed test must not fail the next one with a round that is open or not accounted for.
        timeouts = {"collection_timeout_seconds": 0.01, "completion_timeout_seconds": 0.01}
        _shared_cluster.update_scenario(settings=timeouts)
    _shared_cluster.finish_round()
