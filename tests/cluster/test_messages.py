"""Commands name the real cause and a correction that works. No node runs."""

import shutil
from datetime import UTC, datetime
from unittest import mock

import pytest
from click.testing import CliRunner

from cerise.cli import node
from cerise.cli.line_options import format_result
from cerise.config.alliance import MANIFEST_FILE_NAME
from cerise.config.layout import NodeDirectory
from cerise.config.recovery_command import complete_commands
from cerise.protocol.lines import ExcessInterval, LineChangeResult
from tests.support.clusters import create_cluster, format_topology, run_cerise, run_cerise_json

GRID_OPERATOR = '[[operator]]\nname = "tso"\ntrains = false\nhost = "127.0.0.1"'


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    settings = GRID_OPERATOR + '\n[[operator]]\nname = "dso"\ntrains = false'
    topology = format_topology(operator_count=10, settings=settings)
    return create_cluster(tmp_path_factory.mktemp("cluster"), topology).path


@pytest.fixture
def client_path(path, tmp_path):
    shutil.copy(path / MANIFEST_FILE_NAME, tmp_path)
    return tmp_path


def test_action_has_the_directories_of_its_commands(path, tmp_path):
    action = "run `cerise node resume NODE` or `cerise region recover north --discard-log`"
    local, remote = path / "nodes" / "north-replica-0", tmp_path / "my node"

    assert complete_commands(action, NodeDirectory(local)) == (
        f"run `cerise node resume {local}` or "
        f"`cerise region recover north --discard-log --cluster {path}`"
    )
    assert complete_commands(action, NodeDirectory(remote)) == (
        f"run `cerise node resume '{remote}'` or "
        "`cerise region recover north --discard-log --cluster .` in the authority's directory"
    )


def test_token_of_a_control_room_is_listed_with_its_id(path):
    options = "--cluster", path, "--operator", "op0", "--role", "control"
    issued = run_cerise_json("token", "issue", *options, "--subject", "night-desk")

    tokens = run_cerise_json("token", "list", *options)["tokens"]

    assert [each["id"] for each in tokens if each["subject"] == "night-desk"] == [issued["id"]]


def test_site_of_an_operator_that_does_not_train_needs_no_privacy_id(path):
    options = "token", "issue", "--cluster", path, "--site", 3, "--operator"

    assert "privacy ID" in run_cerise(*options, "op0").stderr
    assert "privacy ID" not in run_cerise(*options, "tso").stderr


def test_directory_without_a_certificate_does_not_blame_the_nodes(path, client_path):
    token_path = path / "operators" / "op0" / "viewer.token"

    warning = run_cerise("token", "inspect", "--cluster", client_path, token_path).stderr

    assert "has no certificate" in warning and "no node was reached" not in warning


def test_status_of_a_directory_without_nodes_is_an_error(client_path):
    assert "cerise node status" in run_cerise("cluster", "status", client_path, exit_code=2).stderr


@pytest.mark.parametrize("timeout", ["15s", "15"])
def test_start_takes_a_duration(client_path, timeout):
    result = run_cerise("cluster", "start", client_path, "--timeout", timeout, exit_code=2)

    assert "holds no such node directory" in result.stderr


def test_move_needs_an_approval(path):
    command = "member", "move", "north-replica-1", "--cluster", path, "--wait", "1s"

    assert "keep that machine running" in run_cerise(*command, exit_code=2).stderr


def test_operator_that_does_not_train_is_not_unknown(path):
    command = "policy", "budget", "--cluster", path, "--operator", "dso"

    assert "does not train" in run_cerise(*command, exit_code=2).stderr


def test_forced_recovery_of_an_aggregator_describes_rounds(path):
    report = mock.Mock(last_time_ms=0)
    with (
        mock.patch("cerise.cluster.recovery.recover_group", return_value=(report, [])),
        mock.patch("msgspec.structs.asdict", return_value={}),
    ):
        result = CliRunner().invoke(node.command, ["force-recover", f"{path}/nodes/aggregator-0"])

    assert "rounds" in result.output and "shifts" not in result.output
    assert "1970" not in result.output


@pytest.mark.parametrize(
    ("arguments", "option"),
    [
        (("sink", "export", "hall-1"), "--region"),
        (("events", "--sink", "hall-1"), "--region"),
        (("events", "--line", "north-central"), "--from"),
    ],
)
def test_missing_region_is_named_by_its_option(path, arguments, option):
    assert option in run_cerise(*arguments, "--cluster", path, exit_code=2).stderr


def test_refused_price_lists_no_reserved_power():
    excess = [ExcessInterval(datetime(2030, 1, 1, tzinfo=UTC), 0)]
    result = LineChangeResult("hall", "a", "a", "refused", False, excess, changes_price=True)

    assert "2030-01-01" in format_result(result) and "reserved" not in format_result(result)


def test_preview_without_listed_shifts_has_their_count():
    result = LineChangeResult("line", "a", "b", "pending", True, [], 7, has_more_shifts=True)

    assert "would be revoked: at least 7" in format_result(result)


def test_site_is_told_that_a_price_needs_its_region(client_path):
    (client_path / "site.toml").touch()
    rows = "start_utc,price_eur_per_mwh\n2025-01-01 00:00,5\n2025-01-01 01:00,7"
    (client_path / "south.csv").write_text(rows)
    command = "data", "import", client_path / "south.csv", "--directory", client_path, "--name"

    assert "lacks --region: a" in run_cerise(*command, "a").stdout
    assert "lacks --region" not in run_cerise(*command, "b", "--region", "south").stdout
