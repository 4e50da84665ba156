"""A holder that changes its public-key share after the commitments, on real processes."""

from pathlib import Path

import msgspec

from tests.rounds.training_cluster import TEST_SETTINGS, TrainingCluster
from tests.support.clusters import wait_until

# Any 10 shares lie on a polynomial, so with 10 holders only the commitments expose a change.
HOLDER_COUNT = 10


def test_changed_share_gives_a_key_only_without_the_commitments(tmp_path: Path) -> None:
    settings = msgspec.structs.replace(TEST_SETTINGS, key_grace_seconds=0.01)
    with TrainingCluster(tmp_path, settings) as cluster:
        names = cluster.operator_names[:HOLDER_COUNT]
        started_names = [*cluster.aggregator_names, *names]
        cluster.update_scenario(deviations={names[-1]: "changed share"})
        for name in started_names:
            cluster.start_node(name, wait=False)
        message = "each of operators [9] revealed a share that does not match its commitment"
        for name in names[:-1]:
            log_path = cluster.get_node_directory(name).log_path
            wait_until(lambda log_path=log_path: message in log_path.read_text())

        assert cluster.get_report().epochs == []
        assert list(tmp_path.glob("nodes/*/data/keys/*.share")) == []

        cluster.update_scenario(checks_commitments=False)

        epoch = wait_until(lambda: cluster.get_report().epochs)[0]
        assert epoch.holder_indexes == tuple(range(HOLDER_COUNT))
        cluster.kill_node(*started_names)
