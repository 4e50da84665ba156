"""Any operator reads a line's totals with the tokens on its own machine."""

import shutil

import pytest

from cerise.config.layout import ClusterDirectory
from cerise.identity.principal import TokenRole
from tests.support.clusters import run_cerise


@pytest.mark.parametrize("command", ["show", "schedule"])
def test_line_is_read_without_its_owners_token(cluster, tmp_path, command):
    topology = cluster.alliance.topology
    direction = topology.get_direction(0)
    name = topology.operators[1 - direction.owner_index].name
    shutil.copy(cluster.path / "alliance.json", tmp_path)
    token_path = ClusterDirectory(tmp_path).get_token_path(name, TokenRole.OPERATOR)
    token_path.parent.mkdir(parents=True)
    shutil.copy(ClusterDirectory(cluster.path).get_token_path(name, TokenRole.OPERATOR), token_path)

    assert "400" in run_cerise("line", command, direction.line_name, "--cluster", tmp_path).stdout
