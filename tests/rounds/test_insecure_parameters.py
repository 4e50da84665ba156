"""The test parameter set is never the default, never silent, and not for private data."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from cerise.config.alliance import Alliance, Role
from cerise.config.topology_file import load_topology
from cerise.errors import InputError
from cerise.learning.privacy.ledger import LedgerConfirmation
from cerise.rounds.operator.trainers import create_trainer
from tests.support.clusters import create_cluster, format_topology


def create_alliance(path: Path, training_table: str, remote_role: Role | None) -> Alliance:
    text = format_topology(operator_count=10, settings=f"[training]\n{training_table}")
    alliance = create_cluster(path, text).alliance
    nodes = tuple(
        replace(node, host="node.example") if node.role is remote_role else node
        for node in alliance.nodes
    )
    return replace(alliance, nodes=nodes)


def test_default_topology_has_secure_parameters() -> None:
    assert load_topology().training.parameter_set == "secure"


@pytest.mark.parametrize("remote_role", [Role.AGGREGATOR, Role.OPERATOR])
def test_private_data_is_not_sent_to_another_machine_under_test_parameters(
    tmp_path: Path, remote_role: Role
) -> None:
    alliance = create_alliance(tmp_path, 'parameter_set = "insecure-test"', remote_role)

    with pytest.raises(InputError, match="gives no privacy"):
        create_trainer(alliance, 0, tmp_path, LedgerConfirmation())


@pytest.mark.parametrize(
    ("training_table", "remote_role", "expected_type_name"),
    [
        ("", Role.AGGREGATOR, "UpdateProducer"),
        ('parameter_set = "insecure-test"', None, "UpdateProducer"),
        (
            'parameter_set = "insecure-test"\ntrainer = "regression"',
            Role.AGGREGATOR,
            "RegressionTrainer",
        ),
    ],
)
def test_other_combinations_are_permitted(
    tmp_path: Path, training_table: str, remote_role: Role | None, expected_type_name: str
) -> None:
    alliance = create_alliance(tmp_path, training_table, remote_role)

    assert (
        type(create_trainer(alliance, 0, tmp_path, LedgerConfirmation())).__name__
        == expected_type_name
    )
