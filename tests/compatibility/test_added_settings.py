"""A manifest stays readable by clients that do not know some of its settings."""

import json

import msgspec
from click.testing import CliRunner

from cerise.cli import init, member
from cerise.config.alliance import ManifestFile, decode_alliance, encode_alliance, load_alliance
from cerise.config.sharing import SharingSettings
from tests.support.clusters import create_cluster, format_topology


def test_revision_has_only_settings_of_the_first_release_in_its_tables(stored, tmp_path):
    path = tmp_path / "grid"
    assert CliRunner().invoke(init.command, [str(path)]).exit_code == 0
    assert load_alliance(path).topology.sharing == SharingSettings(operator_percent=50)
    topology_path = path / "topology.toml"
    topology_path.write_text(topology_path.read_text().replace("operator_percent", "site_percent"))

    result = CliRunner().invoke(member.command, ["apply", "--cluster", str(path)])

    assert "change [sharing] site_percent to 50" in result.output
    assert load_alliance(path).topology.sharing == SharingSettings(site_percent=50)
    original, revised = (
        json.loads((directory / "alliance.json").read_bytes())["alliance"]["topology"]
        for directory in (stored.path, path)
    )
    for table in ("reservations", "raft", "training", "privacy"):
        assert revised[table].keys() <= original[table].keys()


def test_standby_is_no_node_to_the_clients_of_earlier_releases(tmp_path):
    topology = format_topology(standby_region="south")
    names = [node.name for node in create_cluster(tmp_path, topology).alliance.nodes]

    document = json.loads((tmp_path / "alliance.json").read_bytes())["alliance"]

    assert names[-2:] == ["north-replica-standby", "north-gateway-standby"]
    assert [node["name"] for node in document["nodes"]] == names[:-2]


def test_alliance_of_the_first_release_has_no_share(stored):
    sharing = stored.alliance.topology.sharing

    assert (sharing.operator_percent, sharing.site_percent) == (100, 100)


def test_settings_of_a_later_release_are_ignored(stored):
    document = json.loads(encode_alliance(stored.alliance))
    document["topology"]["added_settings"] |= {"later": {"size": 1}}
    document["topology"]["added_settings"]["sharing"]["later"] = 1
    manifest_file = ManifestFile(1, b"", msgspec.Raw(json.dumps(document)))

    assert decode_alliance(manifest_file, "test").topology == stored.alliance.topology
