"""Which models an operator keeps, and how a quorum continues from one."""

from dataclasses import replace
from pathlib import Path

import pytest

from cerise.errors import StorageError
from cerise.learning.training.optimizer import create_initial_state, encode_state
from cerise.rounds.certificates import compute_digest, verify_model_certificate
from cerise.rounds.operator.checkpoints import Checkpoint, CheckpointStore, Vote
from tests.learning.builders import LAYOUT
from tests.rounds.scripted_aggregator import ROSTER, ScriptedAggregator
from tests.rounds.scripts import ROUND, run_script


def save_model(store: CheckpointStore, round_number: int, step_count: int, layout=LAYOUT) -> bytes:
    data = encode_state(replace(create_initial_state(layout), step_count=step_count))
    store.save_model(Checkpoint(round_number, compute_digest(data)), data)
    return compute_digest(data)


def test_first_new_model_of_each_recent_day_and_month_is_kept(tmp_path: Path) -> None:
    store = CheckpointStore(tmp_path, LAYOUT)
    store.set_vote(Vote(save_model(store, 288, 1), 10**6))
    for day in range(2, 221):
        for offset in (0, 36):
            save_model(store, 288 * day + offset, 288 * min(day, 219) + offset * (day < 219))

    days = [each.round_number / 288 for each in store.list_checkpoints()]

    assert days == [1, 60, 90, 120, 150, 180, 210, *range(213, 220)]


def test_vote_ends_when_it_succeeds_or_expires_and_needs_an_intact_file(tmp_path: Path) -> None:
    store = CheckpointStore(tmp_path, LAYOUT)
    digest = save_model(store, 1, 1)
    for last_call in [(6, digest), (10, b"parent")]:
        store.set_vote(Vote(digest, 9))
        assert store.prepare_vote(5, b"parent") == digest
        assert store.prepare_vote(*last_call) == store.prepare_vote(7, b"parent") == b""

    store.set_vote(Vote(digest, 9))
    next(tmp_path.rglob("*.safetensors")).write_bytes(b"corrupt")
    with pytest.raises(StorageError, match="no intact checkpoint"):
        store.prepare_vote(5, b"parent")
    assert store.load_state(store.compute_initial_digest()).step_count == 0


@pytest.mark.parametrize(("vote_count", "is_restored"), [(9, False), (10, True)])
def test_ten_votes_restore_a_checkpoint(tmp_path: Path, vote_count: int, is_restored: bool) -> None:
    async def script(aggregator: ScriptedAggregator):
        # The last operators do not have the checkpoint.
        for index in range(12):
            store = aggregator.services[index].checkpoints
            digest = save_model(store, 1, 7, aggregator.parent.state.layout)
            store.set_vote(Vote(digest, ROUND) if index < vote_count else None)
        headers = await aggregator.collect_headers(ROUND)
        return digest, await aggregator.show_manifest(ROUND, headers)

    digest, active = run_script(tmp_path, script)

    statement = verify_model_certificate(active.find_certificate(), ROSTER)
    assert (statement.training_file.digest == digest) == is_restored
    assert (statement.round_number, len(statement.contributor_indexes)) == (ROUND, 14)
