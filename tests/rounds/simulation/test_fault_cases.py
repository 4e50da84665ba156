"""Scripted faults of real operators and aggregators, in simulated time."""

import errno
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from cerise.errors import InputError, UnavailableError
from cerise.learning.history.store import HistoryStore
from cerise.learning.synthetic import generate_history
from cerise.rounds.aggregator import admission
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.operator import process
from cerise.rounds.operator.trainers import RegressionTrainer
from tests.learning.builders import store_registered
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.faults import (
    MODEL_COPY_COUNT,
    count_model_copies,
    disable_aggregator,
    truncate_ciphertexts,
)
from tests.rounds.simulation.scenario import REPAIR_SECONDS, wait_for_model, wait_for_progress


@pytest.mark.parametrize(("aggregator_count", "kind"), [(3, "crash"), (5, "stalled_disk")])
def test_failed_minority_of_aggregators_neither_stops_nor_slows_rounds(
    aggregator_count: int, kind: str
) -> None:
    with simulate_alliance(0, aggregator_count, 10) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        followers = [node for node in alliance.group.nodes if not node.raft.is_leader]
        for node in followers[: aggregator_count // 2]:
            disable_aggregator(alliance, node, kind)

        summary = alliance.checker.outcome_by_round[wait_for_model(alliance)]

        assert summary.finished_ms - summary.opened_ms < 1000 * SETTINGS.period_seconds


@pytest.mark.parametrize("aggregator_count", [3, 5])
def test_model_is_on_a_majority_when_it_is_published(aggregator_count: int) -> None:
    with simulate_alliance(0, aggregator_count, 10) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        follower = next(node for node in alliance.group.nodes if not node.raft.is_leader)
        disable_aggregator(alliance, follower, "crash")

        alliance.simulation.run_until(lambda: alliance.checker.model_by_round)

        assert count_model_copies(alliance) > aggregator_count // 2


def test_model_survives_the_loss_of_every_disk_in_turn() -> None:
    with simulate_alliance(0, 5, 10) as alliance:
        round_number = wait_for_model(alliance)
        for operator in alliance.operators:
            operator.crash()

        def find_problem() -> str | None:
            is_repaired = count_model_copies(alliance) >= MODEL_COPY_COUNT
            return None if is_repaired and alliance.group.is_healthy() else "a copy is missing"

        for node in alliance.group.nodes:
            node.wipe_disk()
            directory = alliance.directory / node.name
            if node.slot % 2:
                shutil.rmtree(directory)
            for path in directory.glob("chunks/*/*"):
                path.write_bytes(b"damaged")
            node.start()
            wait_for_progress(alliance, find_problem, REPAIR_SECONDS)

        assert alliance.get_leader_state().find_model().round_number == round_number
        assert count_model_copies(alliance) >= MODEL_COPY_COUNT
        alliance.simulation.run_for(REPAIR_SECONDS)
        assert count_model_copies(alliance) == 5


def test_damaged_copy_is_not_blamed_on_its_operator(monkeypatch: pytest.MonkeyPatch) -> None:
    with simulate_alliance(0, 3, 10) as alliance:
        inspect_chunks = admission.inspect_replicated_chunks

        async def damage_and_inspect_chunks(*arguments: object) -> object:
            # Slots 2 and 0 store the bodies of round 1.
            truncate_ciphertexts(alliance, alliance.group.nodes[0])
            return await inspect_chunks(*arguments)

        monkeypatch.setattr(admission, "inspect_replicated_chunks", damage_and_inspect_chunks)

        alliance.simulation.run_until(lambda: alliance.get_phase() == "endorsing")

        summary = alliance.get_leader_state().active.summary
        assert (summary.round_number, summary.refusals) == (1, {})


def test_restart_deletes_the_file_of_an_interrupted_write() -> None:
    with simulate_alliance(0, 3, 10) as alliance:
        operator = alliance.operators[0]
        alliance.simulation.run_for(SETTINGS.period_seconds - 0.1)
        # The signing record takes two calls of fsync, and the upload follows.
        operator.remaining_sync_count = 2
        alliance.simulation.run_until(lambda: not operator.is_running)
        (path,) = operator.directory.glob("rounds/.upload.*.tmp")

        operator.start()
        alliance.simulation.run_for(0.1)

        assert not path.exists()


@pytest.mark.parametrize("error_type", [InputError, KeyError])
def test_error_outside_the_steps_costs_only_its_round(monkeypatch, error_type) -> None:
    create_cipher = process.RoundCipher

    def fail_in_round_1(public_key, update_format, round_number, parent_digest):
        if round_number == 1:
            raise error_type("no cipher")
        return create_cipher(public_key, update_format, round_number, parent_digest)

    monkeypatch.setattr(process, "RoundCipher", fail_in_round_1)
    with simulate_alliance(0, 3, 10) as alliance:
        alliance.raises_round_errors = False

        wait_for_model(alliance)

        assert alliance.checker.outcome_by_round[1].phase == "aborted"


def test_exception_in_one_trainer_costs_only_its_update(monkeypatch: pytest.MonkeyPatch) -> None:
    def fail_training(*_arguments: object) -> None:
        raise KeyError("private reading")

    trainers = [
        SimpleNamespace(compute_update=fail_training),
        *map(RegressionTrainer, range(1, 11)),
    ]
    monkeypatch.setattr(process, "create_trainer", lambda _alliance, index, *_: trainers[index])
    with simulate_alliance(0, 3, 11) as alliance:
        alliance.simulation.run_until(lambda: alliance.get_phase() == "endorsing")
        # The round now needs operator 0 as its tenth holder.
        alliance.operators[1].crash()

        alliance.simulation.run_until(lambda: alliance.checker.model_by_round)

        assert alliance.checker.model_by_round[1].contributor_indexes == tuple(range(1, 11))
        log_text = "\n".join(alliance.log_lines)
        assert "KeyError" in log_text and "private reading" not in log_text


def test_only_the_operator_without_history_reports_it() -> None:
    settings = msgspec.structs.replace(SETTINGS, trainer="policy")
    with simulate_alliance(0, 3, 10, settings) as alliance:
        newcomer, *others = alliance.operators
        history = generate_history("op", "north", alliance.manifest.start_time_seconds, 1, 30)
        for operator in others:
            store_registered(HistoryStore(operator.directory / "history"), history)

        alliance.simulation.run_until(lambda: alliance.get_phase() == "endorsing")

        for operator in alliance.operators:
            with operator.loop.enter_loop():
                status = alliance.status_callback_by_name[operator.name]()
            expected = ["meter"] if operator is newcomer else []
            assert status["networks_without_data"] == expected
        (warning,) = [line for line in alliance.log_lines if "no training data" in line]
        assert newcomer.name in warning and "cerise data import" in warning
        # To the aggregators it is a contributor like the others.
        summary = alliance.get_leader_state().active.summary
        assert (summary.contributor_indexes, summary.refusals) == (tuple(range(10)), {})


def test_each_aggregator_stores_whole_models_for_its_backup() -> None:
    with simulate_alliance(0, 5, 10) as alliance:
        wait_for_model(alliance)
        for operator in alliance.operators:
            operator.crash()

        alliance.simulation.run_for(REPAIR_SECONDS)

        assert alliance.get_leader_state().models and count_model_copies(alliance) == 5


def record_new_services(monkeypatch: pytest.MonkeyPatch) -> list[ChunkService]:
    services, initialize_service = [], ChunkService.__init__

    def record_service(service, *arguments):
        initialize_service(service, *arguments)
        services.append(service)

    monkeypatch.setattr(ChunkService, "__init__", record_service)
    return services


@pytest.mark.parametrize("is_lost", [False, True])
def test_wiped_aggregator_waits_for_unreadable_chunks_but_not_for_lost_ones(
    monkeypatch: pytest.MonkeyPatch, is_lost: bool
) -> None:
    async def fail_read(*_arguments):
        raise UnavailableError("the disk is stalled")

    with simulate_alliance(0, 3, 10) as alliance:
        wait_for_model(alliance)
        for operator in alliance.operators:
            operator.crash()
        node = next(node for node in alliance.group.nodes if not node.raft.is_leader)
        node.wipe_disk()
        shutil.rmtree(alliance.directory / node.name)
        for path in list(alliance.directory.glob("*/chunks/model-*/*")) if is_lost else ():
            path.unlink()
        monkeypatch.setattr(ChunkService, "get_chunk", fail_read)
        services = record_new_services(monkeypatch)

        node.start()
        alliance.simulation.run_for(20)

        assert not node.raft.is_recovering
        assert services[-1].is_restored == is_lost


def test_restarted_aggregator_replaces_a_chunk_that_it_cannot_read(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    read_bytes = Path.read_bytes

    def fail_on_bad_sector(path: Path) -> bytes:
        if (content := read_bytes(path)) == b"bad sector":
            raise OSError(errno.EIO, "Input/output error")
        return content

    with simulate_alliance(0, 3, 10) as alliance:
        wait_for_model(alliance)
        for operator in alliance.operators:
            operator.crash()
        node = next(node for node in alliance.group.nodes if not node.raft.is_leader)
        node.crash()
        path = min((alliance.directory / node.name).glob("chunks/model-*/[!.]*"))
        expected_content = path.read_bytes()
        path.write_bytes(b"bad sector")
        monkeypatch.setattr(Path, "read_bytes", fail_on_bad_sector)
        services = record_new_services(monkeypatch)

        node.start()
        alliance.simulation.run_for(20)

        assert services[-1].is_restored
        assert path.read_bytes() == expected_content
