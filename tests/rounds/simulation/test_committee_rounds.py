"""Whole rounds of an alliance whose key is held by a committee."""

import shutil

from msgspec.structs import replace

from cerise.config.training import TrainingSettings
from cerise.learning.model.layout import ModelLayout
from cerise.rounds.operator.checkpoints import CheckpointStore, Vote
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.scenario import wait_for_model, wait_for_progress
from tests.rounds.simulation.test_model_recovery import disable_history_checks, wait_for_publication


def test_every_member_contributes_and_four_holders_may_stop():
    with simulate_alliance(0, 3, 20) as alliance:
        models = alliance.checker.model_by_round
        assert models[wait_for_model(alliance)].contributor_indexes == tuple(range(20))
        holders = alliance.get_leader_state().epochs[-1].summary.holder_indexes
        for index in holders[:4]:
            alliance.operators[index].crash()

        contributors = models[wait_for_model(alliance)].contributor_indexes

        assert set(contributors) == set(range(20)) - set(holders[:4])


def test_committee_of_17_members_publishes_in_the_direct_layout(monkeypatch):
    """The secure set has this limit with the default model."""
    monkeypatch.setattr(TrainingSettings, "get_max_holder_count", lambda _settings: 16)
    with simulate_alliance(0, 3, 17, replace(SETTINGS, layout="direct")) as alliance:
        wait_for_model(alliance)

        key = alliance.get_leader_state().epochs[-1].summary
        assert (len(key.holder_indexes), len(key.non_holder_indexes)) == (14, 3)


def test_key_rotates_when_five_holders_stop():
    with simulate_alliance(0, 3, 19) as alliance:
        wait_for_model(alliance)
        key = alliance.get_leader_state().epochs[-1].summary
        for index in key.holder_indexes[:5]:
            alliance.operators[index].crash()

        wait_for_model(alliance)

        assert alliance.get_leader_state().finished[-1].epoch == key.epoch + 1


def test_ten_voters_restore_a_checkpoint_that_the_others_lack():
    with simulate_alliance(0, 3, 19) as alliance:
        disable_history_checks(alliance)
        expected_digest = wait_for_publication(alliance).training_file.digest
        wait_for_publication(alliance)
        for index, operator in enumerate(alliance.operators):
            store = CheckpointStore(operator.directory, ModelLayout(SETTINGS.hidden_width))
            with operator.loop.enter_loop():
                if index < 10:
                    store.set_vote(Vote(expected_digest, 1000))
                else:
                    shutil.rmtree(operator.directory / "rounds" / "checkpoints")

        def find_problem():
            is_restored = alliance.get_leader_state().find_model().digest == expected_digest
            return None if is_restored else "the checkpoint is not published"

        wait_for_progress(alliance, find_problem, 30)
