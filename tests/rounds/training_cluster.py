"""14 operator and 5 aggregator processes that run one round at a time, as a test directs."""

import asyncio
import multiprocessing
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from unittest import mock

import msgspec

from cerise.bench.rounds.checker import compute_expected_state, create_grid
from cerise.cluster.local import LocalCluster
from cerise.cluster.provisioning import initialize_cluster
from cerise.cluster.roles import TRAINING_ROLES
from cerise.config.alliance import Role
from cerise.config.topology_file import load_topology
from cerise.config.training import TrainingSettings
from cerise.identity.tls import create_admin_context
from cerise.learning.model.layout import ModelLayout
from cerise.learning.training.optimizer import ModelState, create_initial_state, encode_state
from cerise.rounds.client import RoundClient
from cerise.rounds.records import RoundReport, RoundSummary
from cerise.rounds.schedule import create_schedule
from tests.rounds.scenario import Scenario, read_scenario, write_scenario
from tests.support.clusters import wait_until

# No deadline passes unless a test shortens it.
TEST_SETTINGS = TrainingSettings(
    period_seconds=0.1,
    collection_timeout_seconds=300,
    grace_seconds=300,
    completion_timeout_seconds=300,
    key_grace_seconds=120,
    key_rotation_round_count=1 << 19,
    parameter_set="insecure-test",
    # Four chunks with two copies each reach all five aggregators, whatever the round number.
    hidden_width=32,
    trainer="regression",
)

_fork_context = multiprocessing.get_context("forkserver")
_fork_context.set_forkserver_preload(["tests.rounds.instrumented_node"])


def _run_node(path: Path) -> None:
    from tests.rounds.instrumented_node import run_instrumented_node

    run_instrumented_node(path)


class TrainingCluster(LocalCluster):
    """Tracks the model that the published rounds must have produced, in `expected_state`."""

    def __init__(self, path: Path, settings: TrainingSettings) -> None:
        super().__init__(path, may_fork=False)
        initialize_cluster(path, msgspec.structs.replace(load_topology(), training=settings))
        write_scenario(path, Scenario())
        self.settings = settings
        self._runner = asyncio.Runner()
        self._client = self._runner.run(self._create_client())
        self.expected_state = create_initial_state(ModelLayout(settings.hidden_width))
        self._expected_round = -1
        self.aggregator_names = [node.name for node in self.list_nodes([Role.AGGREGATOR])]

    @property
    def operator_names(self) -> list[str]:
        return [node.name for node in self.list_nodes([Role.OPERATOR])]

    def __exit__(self, *exception: object) -> None:
        self._client.close()
        self._runner.close()
        super().__exit__(*exception)

    async def _create_client(self) -> RoundClient:
        alliance = self.alliance
        return RoundClient(alliance, create_admin_context(alliance, self.path), timeout_seconds=60)

    def _spawn_node(self, name: str) -> None:
        process = _fork_context.Process(
            target=_run_node, args=(self.get_node_directory(name).path,), daemon=True
        )
        # The fork server finds the `tests` package only through the environment.
        with mock.patch.dict(os.environ, PYTHONPATH=str(Path(__file__).parents[2])):
            process.start()
        wait_until(lambda: self.get_pid(name) == process.pid or process.exitcode is not None)

    def get_report(self, limit: int = 1) -> RoundReport:
        return self._runner.run(self._client.list_rounds(limit))

    def get_latest_round(self) -> RoundSummary:
        return self.get_report().rounds[0]

    def fetch_model(self, round_number: int | None = None) -> bytes:
        self._client.update_alliance(self.alliance)
        return self._runner.run(self._client.fetch_model(round_number))[2]

    def retry_round(self, round_number: int) -> RoundSummary:
        return self._runner.run(self._client.retry_round(round_number))

    def get_leader_name(self) -> str:
        return self.wait_for_leader(None, Role.AGGREGATOR)

    def update_scenario(self, **changes: Any) -> None:
        write_scenario(self.path, msgspec.structs.replace(read_scenario(self.path), **changes))

    def open_round(self, **scenario_fields: Any) -> int:
        """Let one round open under a new scenario, and return its number."""
        for marker_path in self.path.glob("nodes/*/signalled"):
            marker_path.unlink()
        last_round = max((item.round_number for item in self.get_report().rounds), default=-1)
        write_scenario(self.path, Scenario(open_after_round=last_round, **scenario_fields))
        return wait_until(
            lambda: [item for item in self.get_report().rounds if item.round_number > last_round]
        )[0].round_number

    def wait_for_signals(self) -> None:
        """Return once every node of the scenario has reached its step and signalled itself."""
        for name in read_scenario(self.path).signals:
            wait_until((self.get_node_directory(name).path / "signalled").exists)

    def finish_round(self, restored_state: ModelState | None = None) -> RoundSummary:
        """Wait for the open round's outcome. A published model must have the expected bytes."""
        wait_until(lambda: self.get_latest_round().finished_ms, 120)
        report = self.get_report()
        summary = report.rounds[0]
        if summary.phase == "published" and summary.round_number > self._expected_round:
            self._expected_round = summary.round_number
            assert len(set(summary.contributor_indexes)) >= 10
            epoch = next(item for item in report.epochs if item.epoch == summary.epoch)
            self.expected_state = restored_state or compute_expected_state(
                self.expected_state,
                summary.round_number,
                summary.contributor_indexes,
                create_grid(self.settings, len(epoch.holder_indexes)),
            )
        if report.latest_model_round is not None:
            assert self.fetch_model() == encode_state(self.expected_state)
        return summary

    def run_round(self, **scenario_fields: Any) -> RoundSummary:
        self.open_round(**scenario_fields)
        return self.finish_round()

    def restore_nodes(self) -> None:
        """Resume or start every node, and wait until all operators can join the next round."""
        self.update_scenario(signals={}, deviations={}, is_recording=False)
        for name in self.aggregator_names + self.operator_names:
            if self.get_pid(name) is None:
                self.start_node(name, wait=False)
            else:
                self.resume_node(name)
        self.wait_until_ready(self.aggregator_names + self.operator_names)
        epoch = wait_until(lambda: self.get_report().epochs)[-1]
        for name in self.operator_names:
            wait_until(lambda name=name: self._is_operator_settled(name, epoch.epoch))
        schedule = create_schedule(self.alliance)
        wait_until(lambda: schedule.get_round_number(time.time()) >= epoch.first_round)

    def _is_operator_settled(self, name: str, epoch: int) -> bool:
        status = self.get_node_status(name)
        return bool(status.get("restart_confirmed") and status["key_epoch"] == epoch)


@contextmanager
def run_training_cluster(path: Path, **setting_changes: Any) -> Iterator[TrainingCluster]:
    """Start a cluster, and return it once its 14 operators share a key."""
    settings = msgspec.structs.replace(TEST_SETTINGS, **setting_changes)
    with TrainingCluster(path, settings) as cluster:
        cluster.start(TRAINING_ROLES)
        cluster.restore_nodes()
        yield cluster
        # Faster than a graceful stop, which the cluster's own tests cover.
        cluster.kill_node(*cluster.aggregator_names, *cluster.operator_names)
