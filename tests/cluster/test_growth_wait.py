"""`cerise member apply` right after the last new replica was started."""

from unittest import mock

import pytest

from cerise.cluster import growing
from cerise.cluster.membership import apply_topology
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from tests.support.clusters import create_cluster, format_topology


@pytest.mark.parametrize(
    ("is_repeated", "expected_text"), [(True, "has grown"), (False, "has not finished")]
)
def test_repeated_command_waits_for_replicas_that_are_starting(
    tmp_path, is_repeated, expected_text
):
    directory = ClusterDirectory(create_cluster(tmp_path).path)
    text = format_topology().replace('name = "north"\n', 'name = "north"\nreplica_count = 5\n')
    replicas = apply_topology(directory, parse_topology(text)).list_voters(0)
    access = growing.RegionAccess(directory, 0)
    statuses = [dict.fromkeys(replicas[:3]), dict.fromkeys(access.replicas)]

    with (
        mock.patch.object(growing.RegionAccess, "fetch_statuses", side_effect=statuses),
        mock.patch.object(growing, "repeat_step"),
    ):
        [result] = growing.finish_growths(directory, None, print, is_repeated)

    assert expected_text in result
