"""The nodes that `standby_region` and `standby_host` imply."""

import pytest

from cerise.cluster.membership import apply_topology, load_certificate
from cerise.cluster.placement import place_nodes
from cerise.config.alliance import Role
from cerise.config.layout import ClusterDirectory
from cerise.config.topology_file import parse_topology
from cerise.errors import InputError
from tests.config.test_topology import SMALLEST
from tests.support.clusters import create_cluster

HOSTS = 'replica_hosts = ["a", "b", "c"]\ngateway_hosts = ["a"]\n'


def parse_north(settings, common_settings=""):
    text = SMALLEST.replace('name = "north"\n', f'name = "north"\n{settings}\n')
    return parse_topology(text.replace("[[region]]\n", f"[[region]]\n{common_settings}"))


@pytest.mark.parametrize(
    ("address", "expected_addresses"),
    [("far", [("far", 7400), ("far", 7404)]), ("[::5]:8000", [("::5", 8000), ("::5", 8004)])],
)
def test_standby_has_a_replica_and_a_gateway_on_its_host(address, expected_addresses):
    topology = parse_north(f'standby_region = "South"\nstandby_host = "{address}"', HOSTS)

    standbys = [node for node in place_nodes(topology) if node.is_standby]

    assert [(node.role, node.region_index) for node in standbys] == [("replica", 0), ("gateway", 0)]
    assert [(node.host, node.port) for node in standbys] == expected_addresses


@pytest.mark.parametrize(
    ("settings", "expected_text"),
    [
        ('standby_region = "north"', "names the region itself"),
        ('standby_region = "west"', "standby_region='west' is unknown"),
        ('standby_host = "far"', "needs standby_region"),
        ('standby_region = "south"\nstandby_host = "a b"', "standby_host: host='a b' is invalid"),
        ('standby_region = "south"\ngateway_count = 64', "leaves no room"),
    ],
)
def test_invalid_standby_is_refused(settings, expected_text):
    with pytest.raises(InputError, match=expected_text):
        parse_north(settings)


def test_standby_of_remote_replicas_needs_a_host():
    with pytest.raises(InputError, match="standby_host beside standby_region"):
        place_nodes(parse_north('standby_region = "south"', HOSTS))


def test_standby_needs_cluster_version_6(tmp_path):
    create_cluster(tmp_path, SMALLEST, active_version=5)
    with pytest.raises(InputError, match="standby_region needs cluster version 6"):
        apply_topology(ClusterDirectory(tmp_path), parse_north('standby_region = "south"'))


def test_standby_is_added_follows_the_gateway_count_and_is_removed(tmp_path):
    create_cluster(tmp_path, SMALLEST)
    directory = ClusterDirectory(tmp_path)

    added = apply_topology(directory, parse_north('standby_region = "south"'))
    grown = apply_topology(directory, parse_north('standby_region = "south"\ngateway_count = 3'))
    removed = apply_topology(directory, parse_north(""))

    old, new = (each.get_node("north-gateway-standby") for each in (added, grown))
    assert [x.index for x in grown.list_nodes(Role.GATEWAY, 0, includes_standby=True)] == [
        0,
        1,
        2,
        3,
    ]
    assert (old.index, old.key_fingerprint) == (2, new.key_fingerprint)
    assert load_certificate(old) != load_certificate(new)
    assert removed.find_standby(0) is None
    assert new.key_fingerprint in removed.revoked_key_fingerprints
