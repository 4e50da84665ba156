"""What an operator reports and remembers after a restart or a restore."""

import math
import shutil

import pytest
from prometheus_client import CollectorRegistry

from cerise.cluster.backup import create_backup, restore_backup
from cerise.config.alliance import Role, load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.learning.training.update import UpdateProducer
from cerise.rounds.operator.privacy_monitor import MonitoredTrainer
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.statements import LedgerReceipt
from tests.learning.test_privacy import STATE, create_schedule, import_history
from tests.support.clusters import create_cluster, format_topology, run_cerise_json


def test_metric_has_no_figure_until_a_current_ledger_is_read(tmp_path):
    import_history(tmp_path)
    schedule, confirmation = create_schedule(unit="site"), LedgerConfirmation()
    registry, producer = CollectorRegistry(), UpdateProducer(tmp_path, schedule, confirmation)
    trainer = MonitoredTrainer(producer, schedule.settings, registry)
    assert math.isnan(registry.get_sample_value("cerise_privacy_epsilon_spent"))

    trainer.compute_update(STATE, 0)
    assert math.isnan(registry.get_sample_value("cerise_privacy_epsilon_spent"))

    confirmation.is_current = True
    for round_number in (1, 9):
        trainer.compute_update(STATE, round_number)
    assert registry.get_sample_value("cerise_privacy_epsilon_spent") > 0


@pytest.mark.parametrize("deleted_name", ["", "data"])
def test_restored_operator_keeps_its_receipts_and_reports_no_figure(tmp_path, deleted_name):
    path, backup_path = tmp_path / "grid", tmp_path / "backup"
    create_cluster(path, format_topology(operator_count=10, settings=""))
    node = load_alliance(path).list_nodes(Role.OPERATOR)[0]
    directory = ClusterDirectory(path).get_node_directory(node.name)
    record_path = directory.data_directory / "rounds" / "signed.json"
    record_path.parent.mkdir(parents=True)
    receipts = {3: LedgerReceipt(7, bytes(64))}
    SigningRecord(record_path).record_choice("endorsement", 7, b"", receipts)
    create_backup(directory, backup_path)

    shutil.rmtree(directory.path / deleted_name)
    restore_backup(backup_path, directory)

    assert SigningRecord(record_path).ledger_receipts == receipts
    budget = run_cerise_json("policy", "budget", "--cluster", directory.path)
    assert (budget["epsilon_spent"], budget["is_ledger_outdated"]) == (None, True)
