"""An operator's score of the published model, as a command and as a metric."""

import asyncio
from dataclasses import replace
from pathlib import Path
from unittest import mock

from prometheus_client import CollectorRegistry

from cerise.config.alliance import Role
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.learning.synthetic import generate_history
from cerise.learning.training.optimizer import create_initial_state
from cerise.rounds.operator import quality_monitor
from cerise.rounds.operator.checkpoints import Checkpoint, CheckpointStore
from cerise.rounds.operator.models import encode_model
from tests.learning.builders import LAYOUT, START_SECONDS, create_random_state
from tests.support.clusters import create_cluster, format_topology, run_cerise, run_cerise_json
from tests.support.event_loop import run_in_loop, wait_until_true


def import_history(data_directory: Path) -> None:
    history = generate_history("op0", "north", START_SECONDS, 3, 60)
    HistoryStore(data_directory / DIRECTORY_NAME).append_series(history)


def test_command_shows_that_a_ruined_model_loses_at_every_site(tmp_path: Path) -> None:
    cluster = create_cluster(tmp_path / "grid", format_topology(operator_count=10, settings=""))
    node_name = cluster.list_nodes([Role.OPERATOR])[0].name
    import_history(cluster.get_node_directory(node_name).data_directory)
    (model_path := tmp_path / "model").write_bytes(
        encode_model(create_random_state()).inference_data
    )
    arguments = ("policy", "score", "--model", model_path, "--cluster", cluster.path, "--operator")

    quality = run_cerise_json(*arguments, "op0")

    assert (quality["site_count"], quality["improved_site_count"]) == (3, 0)
    assert quality["regression_loss_ratio"] < 1 < quality["model_loss_ratio"]
    assert "cerise data import" in run_cerise(*arguments, "op1", exit_code=2).stderr


@run_in_loop
async def test_metric_rises_when_a_ruined_model_is_published(tmp_path: Path, monkeypatch) -> None:
    monkeypatch.setattr(quality_monitor, "POLL_SECONDS", 0.01)
    import_history(tmp_path)
    models, registry = mock.AsyncMock(model_round=1), CollectorRegistry()
    models.wait_for_latest.return_value = encode_model(create_initial_state(LAYOUT))
    good = encode_model(replace(create_initial_state(LAYOUT), step_count=1))
    CheckpointStore(tmp_path, LAYOUT).save_model(
        Checkpoint(0, good.training_file.digest), good.training_data
    )
    task = asyncio.create_task(
        quality_monitor.monitor_model_quality(models, tmp_path, registry, "site")
    )

    def get_ratio() -> float:
        return registry.get_sample_value("cerise_model_loss_ratio") or 0

    await wait_until_true(lambda: 0.5 < get_ratio() < 1.1)
    assert registry.get_sample_value("cerise_model_loss_over_checkpoint") == 1
    models.wait_for_latest.return_value, models.model_round = encode_model(create_random_state()), 2
    await wait_until_true(lambda: get_ratio() > 1.1)
    assert registry.get_sample_value("cerise_model_loss_over_checkpoint") > 1.05
    task.cancel()
