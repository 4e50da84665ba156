"""What a corrupted disk excuses, and which faults of the sites may overlap."""

import random
from contextlib import ExitStack
from unittest import mock

import numpy as np
import pytest

from cerise.bench.faults import actions
from cerise.bench.faults.catalog import FaultCatalog
from cerise.bench.faults.injector import FaultInjector
from cerise.bench.faults.session import ClientSession
from cerise.bench.load import pool
from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from tests.bench.histories import create_observations
from tests.support.clusters import create_cluster

FILE_NAME = "accepted-0000000000000001.shifts"
CORRUPTION_ERROR = f"sealed file {FILE_NAME} is damaged; the replica restores it from a peer"


@pytest.fixture
def stopped_cluster(tmp_path):
    """A cluster whose nodes are never started."""
    cluster = create_cluster(tmp_path / "grid")
    with mock.patch.object(cluster, "start_node"), mock.patch.object(cluster, "kill_node"):
        yield cluster


@pytest.fixture
def fault_actions(stopped_cluster):
    session = mock.MagicMock(observations=create_observations())
    return actions.FaultActions(stopped_cluster, mock.Mock(), session)


def corrupt_first_disk(cluster, fault_actions, contents):
    """Give north's replicas one sealed file each, and corrupt that of the first."""
    nodes = cluster.alliance.list_nodes(Role.REPLICA, 0)
    for node, content in zip(nodes, contents, strict=True):
        directory = cluster.get_node_directory(node.name).raft_directory / "files"
        directory.mkdir(parents=True)
        (directory / FILE_NAME).write_bytes(content)
    with fault_actions.corrupt_disk(nodes[0], random.Random(0)):
        return nodes


def test_corrupted_disk_counts_only_for_the_shifts_that_it_had(
    stopped_cluster, fault_actions, monkeypatch
):
    contents = [bytes([1, 2]), bytes([1, 2, 3]), bytes([1])]
    corrupt_first_disk(stopped_cluster, fault_actions, contents)

    def read_shift_numbers(directory, _marker):
        path = directory / "files" / FILE_NAME
        if not path.exists() or path.read_bytes() not in contents:
            raise UnavailableError(f"{path} is corrupt")
        return np.frombuffer(path.read_bytes(), np.uint8)

    monkeypatch.setattr(actions, "read_shift_numbers", read_shift_numbers)
    path = stopped_cluster.get_node_directory("north-replica-0").raft_directory / "files"
    (path / FILE_NAME).write_bytes(b"\xff")

    assert fault_actions._read_majority(0).tolist() == [1, 2]
    assert (path / FILE_NAME).read_bytes() == b"\xff"


@pytest.mark.parametrize(
    ("node_index", "errors", "failure_count"),
    [
        (0, [CORRUPTION_ERROR], 0),
        (0, ["KeyError: 7"], 1),
        (0, [f"repairing {FILE_NAME}\nKeyError: 7"], 1),
        (0, [CORRUPTION_ERROR] * 2, 1),
        (1, [CORRUPTION_ERROR], 1),
    ],
)
def test_corrupted_file_excuses_one_exit_of_its_node_that_names_it(
    stopped_cluster, fault_actions, node_index, errors, failure_count
):
    name = corrupt_first_disk(stopped_cluster, fault_actions, [b"rows"] * 3)[node_index].name
    observations = create_observations()
    injector = FaultInjector(stopped_cluster, fault_actions, observations)

    for error in errors:
        stopped_cluster.get_node_directory(name).log_path.write_text(error)
        injector._restart_if_exited(name)

    assert len(observations.recovery_failures) == failure_count


def test_retry_storm_and_mass_curtailment_overlap(stopped_cluster, tmp_path, monkeypatch):
    monkeypatch.setattr(pool, "WorkerProcess", mock.MagicMock())
    load = pool.LoadPool(ExitStack(), [mock.Mock(directory=tmp_path)])
    session = mock.Mock(load=load)
    session.curtail_all_lines = lambda each: ClientSession.curtail_all_lines(session, each)
    catalog = FaultCatalog(
        stopped_cluster, actions.FaultActions(stopped_cluster, mock.Mock(), session)
    )
    storm, curtailment = (
        catalog.plan_fault(kind, random.Random(0)) for kind in ("retry-storm", "mass-curtailment")
    )

    with storm.action, curtailment.action:
        pass

    assert not storm.claims & curtailment.claims
    commands = [call.args[0] for call in load._workers[0].send_message.call_args_list[1:]]
    assert [(each.phase, each.has_slow_stops) for each in commands] == [
        ("storm", False),
        ("storm", True),
        ("storm", False),
        ("load", False),
    ]
