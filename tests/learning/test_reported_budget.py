"""`cerise data remove` lowers neither the metric nor the report of the spent budget."""

import json
from unittest import mock

import pytest
from click.testing import CliRunner
from msgspec.structs import replace
from prometheus_client import CollectorRegistry

from cerise.cli import data, policy
from cerise.cluster import provisioning
from cerise.config.alliance import load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import parse_topology
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.synthetic import generate_history
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.operator.privacy_monitor import MonitoredTrainer
from cerise.rounds.operator.trainers import create_privacy_schedule
from tests.learning.builders import store_registered
from tests.learning.test_privacy import STATE
from tests.support.clusters import format_topology


@pytest.mark.parametrize(
    "settings",
    [{}, {"budget_start": "backlog", "budget_period": "lifetime"}, {"unit": "block"}],
    ids=["site", "backlog", "block"],
)
def test_removal_lowers_no_reported_epsilon(tmp_path, settings):
    topology = parse_topology(format_topology(operator_count=10, settings=""))
    # Only an alliance from before cluster version 6 can have the last two settings.
    with mock.patch.object(provisioning, "MAX_CLUSTER_VERSION", 5):
        privacy = PrivacySettings(**settings)
        provisioning.initialize_cluster(tmp_path, replace(topology, privacy=privacy))
    schedule = create_privacy_schedule(load_alliance(tmp_path))
    node = ClusterDirectory(tmp_path).get_node_directory("operator-op0")
    _, load = generate_history("depot", "north", schedule.start_seconds, 1, 35)
    store_registered(HistoryStore(node.data_directory / DIRECTORY_NAME), [load])
    registry = CollectorRegistry()
    producer = UpdateProducer(node.data_directory, schedule, LedgerConfirmation(True, 10**9))
    trainer = MonitoredTrainer(producer, schedule.settings, registry)

    def run_command(group, *arguments):
        options = ("--cluster", str(node.path), "--format", "json")
        result = CliRunner().invoke(group.command, [*arguments, *options], catch_exceptions=False)
        assert result.exit_code == 0, result.output
        return json.loads(result.stdout)

    def report_epsilons(round_number):
        """Return the command's figure before that round is charged, and the metric after it."""
        budget = run_command(policy, "budget")
        trainer.compute_update(STATE, round_number)
        return budget["epsilon_spent"], registry.get_sample_value("cerise_privacy_epsilon_spent")

    for round_number in (0, 100):
        trainer.compute_update(STATE, round_number)
    expected = report_epsilons(101)
    assert min(expected) > 0.3

    run_command(data, "remove", load.name)

    reported, metric = report_epsilons(102)
    assert reported >= expected[0] and metric >= expected[1]
    assert not producer.charged.has_history
