"""Clusters with other settings: secure parameters, the direct layout and changing members."""

from pathlib import Path

from msgspec.structs import replace

from cerise.cluster.membership import apply_topology
from cerise.config.layout import ClusterDirectory
from cerise.config.topology import Operator
from tests.rounds.training_cluster import run_training_cluster
from tests.support.clusters import wait_until


def test_secure_parameters_publish_an_exact_model_of_several_chunks(tmp_path: Path) -> None:
    with run_training_cluster(tmp_path, parameter_set="secure", hidden_width=300) as cluster:
        summary = cluster.run_round()

    assert (summary.phase, summary.layout) == ("published", "hybrid")
    assert len(summary.contributor_indexes) == 14
    assert summary.upload_bytes > 2 << 20


def test_direct_layout_publishes_before_and_after_an_operator_is_replaced(tmp_path: Path) -> None:
    with run_training_cluster(tmp_path, layout="direct", hidden_width=4) as cluster:
        before = cluster.run_round()
        topology, leaving_name = cluster.alliance.topology, cluster.operator_names[0]
        operators = (
            replace(topology.operators[0], active=False),
            *topology.operators[1:],
            Operator("newcomer"),
        )
        cluster.kill_node(leaving_name)
        apply_topology(ClusterDirectory(cluster.path), replace(topology, operators=operators))
        cluster.start_node("operator-newcomer")
        wait_until(lambda: cluster.get_report().epochs[-1].holder_indexes == tuple(range(1, 15)))
        cluster.restore_nodes()

        after = cluster.run_round()

    assert (before.phase, before.layout, after.phase) == ("published", "direct", "published")
    assert before.contributor_indexes == tuple(range(14))
    assert after.contributor_indexes == tuple(range(1, 15))
