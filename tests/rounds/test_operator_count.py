"""How many operators can train."""

import pytest

from cerise.cluster.membership import apply_topology
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError
from tests.support.clusters import create_cluster, format_topology


def format_training_topology(operator_count):
    return format_topology(operator_count=operator_count, settings="[training]")


def test_more_than_32_operators_cannot_train():
    assert len(parse_topology(format_training_topology(32)).operators) == 32
    with pytest.raises(InputError, match="32"):
        parse_topology(format_training_topology(33))


def test_nineteenth_operator_needs_cluster_version_6(tmp_path):
    create_cluster(tmp_path, format_training_topology(18), active_version=5)

    with pytest.raises(InputError, match="19 operators needs cluster version 6"):
        apply_topology(ClusterDirectory(tmp_path), parse_topology(format_training_topology(19)))
