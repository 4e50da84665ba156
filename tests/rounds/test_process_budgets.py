"""A meter keeps one privacy budget on real processes, through corruption and restores."""

import asyncio
import math
import re
import shutil
import time
from dataclasses import replace

import pytest
from msgspec import structs

from cerise.cluster import provisioning
from cerise.cluster.local import LocalCluster
from cerise.config.alliance import Role
from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import parse_topology
from cerise.learning.privacy.eligibility import compute_site_id
from cerise.learning.privacy.ledger import get_ledger_path, is_ledger_outdated, load_ledger
from cerise.rounds.distribution.readings import split_periods
from cerise.site.forwarding import ReadingForwarder
from cerise.site.view import AllianceView
from tests.learning.operators import MALO, create_month
from tests.support.clusters import (
    format_topology,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

NAME = "operator-op0"
SETTINGS = """
[training]
period_seconds = 2
grace_seconds = 0.5
key_grace_seconds = 1
parameter_set = "insecure-test"
hidden_width = 4
[privacy]
backlog_round_count = 3
"""
ROLES = (Role.AGGREGATOR, Role.OPERATOR)
TIMEOUT_SECONDS = 300


class Operator:
    def __init__(self, cluster, directory):
        self.cluster, self.directory = cluster, directory
        self.node = cluster.get_node_directory(NAME)

    def run(self, *arguments):
        return run_cerise_json(*arguments, "--cluster", self.node.path)

    def get_metric(self, name):
        page = self.cluster.fetch_admin_page(NAME, "/metrics").decode()
        match = re.search(rf"^cerise_privacy_{re.escape(name)} (.*)", page, re.MULTILINE)
        return float(match[1]) if match else math.nan

    def wait_for_rounds(self):
        """Return the entries once two more rounds are charged in a current ledger.

        A round's metrics follow its charge, and a slow round makes the log skip the next number.
        So this counts charges, of which the second shows that the first one's metrics are set.
        """
        directory = self.node.data_directory
        alliance = self.cluster.alliance
        period_seconds = alliance.topology.training.period_seconds
        current_round = (time.time() - alliance.start_time_seconds) // period_seconds

        def wait_for_charge(previous_round):
            return wait_until(
                lambda: (
                    not is_ledger_outdated(directory)
                    and (ledger := load_ledger(directory))
                    and ledger.last_round > previous_round
                    and ledger
                ),
                TIMEOUT_SECONDS,
            )

        ledger = wait_for_charge(wait_for_charge(current_round).last_round)
        return ledger.schedule.first_round_by_site

    def forward_month(self, site_number, month, *options):
        token_path = self.directory / f"{site_number}.token"
        self.run("token", "issue", "--site", site_number, "--output", token_path, *options)
        alliance = self.cluster.alliance
        first_start = (int(alliance.start_time_seconds) // 86_400 + 30 * month) * 86_400
        periods = split_periods(replace(create_month("", month + 12), first_start=first_start))
        forwarder = ReadingForwarder(AllianceView(alliance), token_path.read_text().strip(), None)
        asyncio.run(forwarder.send_periods(periods))


@pytest.fixture
def operator(tmp_path):
    topology = format_topology(("north", "south"), operator_count=10, settings=SETTINGS)
    with run_cluster(tmp_path / "grid", topology, ROLES) as cluster:
        yield Operator(cluster, tmp_path)


def test_meter_keeps_its_entry(operator, tmp_path):
    cluster = operator.cluster
    operator.wait_for_rounds()
    old_names = [NAME, "aggregator-0"]
    for name in old_names:
        run_cerise("node", "backup", cluster.get_node_directory(name).path, tmp_path / name)
    (ids_path := tmp_path / "ids.csv").write_text(f"1,{MALO}\n2,{MALO}\n")
    operator.forward_month(1, -3, "--privacy-ids", ids_path)
    entries = operator.wait_for_rounds()
    assert entries.keys() == {compute_site_id(MALO)}
    epsilon = wait_until(lambda: max(0, operator.get_metric("epsilon_spent")), TIMEOUT_SECONDS)

    # The meter gets a new site number, which is registered only later.
    operator.forward_month(2, -2)
    assert operator.wait_for_rounds() == entries
    assert operator.get_metric('units{state="unconfirmed"}') == 1
    operator.run("data", "confirm", "--privacy-ids", ids_path)
    assert operator.wait_for_rounds() == entries
    assert operator.get_metric('units{state="unconfirmed"}') == 0

    cluster.stop_node(NAME)
    path = get_ledger_path(operator.node.data_directory)
    content = bytearray(path.read_bytes())
    key = compute_site_id(MALO).encode()
    content[content.index(key) + re.search(rb"\d", key).start()] ^= 1
    path.write_bytes(content)
    cluster.start_node(NAME)
    assert not operator.get_metric("epsilon_spent") < epsilon
    wait_until(lambda: operator.get_metric("epsilon_spent") >= epsilon, TIMEOUT_SECONDS)
    assert operator.wait_for_rounds() == entries

    # This operator and the round log return to before the entry, and the others to after it.
    cluster.stop()
    nodes = {node.name: cluster.get_node_directory(node.name) for node in cluster.list_nodes(ROLES)}
    for name, directory in nodes.items():
        if name.startswith("operator") and name != NAME:
            run_cerise("node", "backup", directory.path, tmp_path / name)
        shutil.rmtree(directory.data_directory)
        if (tmp_path / name).exists():
            run_cerise("node", "restore", tmp_path / name, directory.path)
    run_cerise("node", "force-recover", nodes["aggregator-0"].path, "--confirm")
    assert operator.run("policy", "budget")["epsilon_spent"] is None
    cluster.start(ROLES)
    operator.forward_month(1, -3, "--privacy-ids", ids_path)
    wait_until(lambda: operator.get_metric("ledger_missing") == 1, TIMEOUT_SECONDS)
    assert operator.run("policy", "budget")["epsilon_spent"] is None
    assert load_ledger(operator.node.data_directory).schedule.first_round_by_site == {}


def test_block_alliance_converts_in_its_first_rounds(tmp_path):
    topology = parse_topology(format_topology(("a", "b"), operator_count=10, settings=SETTINGS))
    privacy = PrivacySettings(unit="block")
    provisioning.initialize_cluster(tmp_path, structs.replace(topology, privacy=privacy))
    with LocalCluster(tmp_path) as cluster:
        cluster.start()
        operator = Operator(cluster, tmp_path)
        wait_until(lambda: operator.run("round", "list")["latest_model_round"], TIMEOUT_SECONDS)
        operator.wait_for_rounds()
        assert load_ledger(operator.node.data_directory).schedule.conversion_round is not None
