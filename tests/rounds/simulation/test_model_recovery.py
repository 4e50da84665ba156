"""Training resumes after departures and after a forced recovery of the round log."""

import contextlib
import shutil

import pytest
from msgspec.structs import replace

from cerise.config.topology_file import load_topology
from cerise.learning.model.layout import ModelLayout
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.operator import certifier, contributor
from cerise.rounds.operator.checkpoints import CheckpointStore, Vote
from cerise.rounds.roster import create_roster, record_earlier_roster
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.faults import count_model_copies
from tests.rounds.simulation.manifests import ManifestUpdates, revise_members
from tests.rounds.simulation.scenario import wait_for_model, wait_for_progress


def disable_history_checks(alliance):
    """These checks assume that the log never goes back, and that no checkpoint is elected."""
    alliance.checker.check_state = alliance.checker.check_served_model = lambda *_: None
    alliance.checker.check_call = alliance.checker.check_body_sum = lambda *_: None


def wait_for_publication(alliance):
    """Return the statement of a model whose round has not begun yet."""
    clock_round = alliance.get_clock_round()

    def find_problem():
        model = alliance.get_leader_state().find_model()
        return None if model and model.round_number > clock_round else "no new model"

    wait_for_progress(alliance, find_problem, 60)
    certificate = alliance.get_leader_state().find_model().certificate
    return verify_model_certificate(certificate, create_roster(alliance.manifest))


def force_recovery(alliance, last_index=None):
    """Continue from the log of aggregator 0, without any chunk."""
    survivor, *others = alliance.group.nodes
    for node in others:
        node.wipe_disk()
    survivor.force_recover()
    if last_index is None:
        last_index = survivor.application.replica.log.applied_index
    alliance.group.checker.discard_entries_after(last_index)
    for node in alliance.group.nodes:
        shutil.rmtree(alliance.directory / node.name)
        node.start()


def vote_for_initial_model(alliance):
    for operator in alliance.operators:
        store = CheckpointStore(operator.directory, ModelLayout(SETTINGS.hidden_width))
        with operator.loop.enter_loop():
            store.set_vote(Vote(store.compute_initial_digest(), 1000))
    return store.compute_initial_digest()


def set_members(alliance, updates, indexes, departure_rounds):
    revised = record_earlier_roster(alliance.manifest, revise_members(alliance.manifest, indexes))
    updates.apply_changes(
        alliance,
        topology=revised.topology,
        earlier_rosters=revised.earlier_rosters,
        departure_rounds=departure_rounds,
    )
    for index, operator in enumerate(alliance.operators):
        alliance.simulation.call_later(0, operator.start if index in indexes else operator.crash)


@pytest.mark.parametrize(
    ("is_log_stale", "restarts_operators"), [(False, True), (True, False), (True, True)]
)
def test_operators_supply_the_model_that_a_forced_recovery_lost(is_log_stale, restarts_operators):
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        lost = wait_for_publication(alliance)
        if is_log_stale:
            alliance.group.nodes[0].crash()
            lost = wait_for_publication(alliance)
        alliance.simulation.run_for(1)

        force_recovery(alliance)
        if restarts_operators:
            # Every round needs this operator, which must download the model.
            alliance.operators[0].restore_disk({})
            for operator in alliance.operators:
                operator.crash()
                operator.start()

        assert wait_for_publication(alliance).parent_digest == lost.training_file.digest
        phases = {each.round_number: each.phase for each in alliance.get_leader_state().finished}
        assert phases[lost.round_number] == "published"


@pytest.mark.parametrize("is_log_empty", [False, True])
def test_forced_recovery_restores_every_retained_model(is_log_empty):
    """Case `known_recovery_drops_published_rounds`."""
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        alliance.group.nodes[0].crash()
        for _ in range(3):
            wait_for_publication(alliance)
        alliance.simulation.run_for(1)
        expected_models = alliance.get_leader_state().models
        if is_log_empty:
            alliance.group.nodes[0].wipe_disk()

        force_recovery(alliance, 0 if is_log_empty else None)
        wait_for_publication(alliance)
        state = alliance.get_leader_state()
        listed_numbers = {each.round_number for each in state.finished if each.phase == "published"}
        # An empty log can publish before the operators' next report.
        alliance.simulation.run_for(12)

        assert count_model_copies(alliance) == 3
        state = alliance.get_leader_state()
        assert state.models[: len(expected_models)] == expected_models
        assert state.last_learned_round == state.models[-1].round_number
        assert is_log_empty or {each.round_number for each in expected_models} <= listed_numbers


@pytest.mark.parametrize("phase", ["collecting", "decrypting", "certifying"])
def test_empty_log_continues_the_latest_model_without_a_second_signature(phase):
    with simulate_alliance(0, 3, 10) as alliance:
        check_call = alliance.checker.check_call
        disable_history_checks(alliance)
        alliance.checker.check_call = check_call
        lost = wait_for_publication(alliance)
        alliance.simulation.run_until(lambda: alliance.get_phase() == phase)
        alliance.group.nodes[0].wipe_disk()

        force_recovery(alliance, last_index=0)
        wait_for_publication(alliance)

        models = alliance.get_leader_state().models
        first = next(each for each in models if each.round_number > lost.round_number)
        statement = verify_model_certificate(first.certificate, create_roster(alliance.manifest))
        assert statement.parent_digest == lost.training_file.digest


def test_votes_restore_a_checkpoint_after_the_loss_of_every_copy():
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        alliance.simulation.run_for(1)
        force_recovery(alliance)
        for operator in alliance.operators:
            operator.restore_disk({})
            operator.start()

        expected_digest = vote_for_initial_model(alliance)

        assert wait_for_publication(alliance).training_file.digest == expected_digest


def test_late_departure_keeps_the_key_and_the_models_valid(monkeypatch):
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 11) as alliance:
        set_members(alliance, updates, range(10), {})
        model = alliance.checker.model_by_round[wait_for_model(alliance)]

        set_members(alliance, updates, range(1, 11), {0: -2})

        assert verify_model_certificate(model.certificate, create_roster(alliance.manifest))
        assert wait_for_publication(alliance).contributor_indexes == tuple(range(1, 11))


def test_training_resumes_after_the_late_departure_of_most_signers(monkeypatch):
    updates = ManifestUpdates(monkeypatch)
    topology = load_topology()
    topology = replace(
        topology,
        operators=tuple(replace(topology.operators[0], name=f"op{index}") for index in range(16)),
    )
    monkeypatch.setattr("tests.rounds.simulation.alliance.load_topology", lambda: topology)
    with simulate_alliance(0, 3, 16) as alliance:
        disable_history_checks(alliance)
        set_members(alliance, updates, range(10), {})
        wait_for_publication(alliance)

        set_members(alliance, updates, range(6, 16), dict.fromkeys(range(6), -2))
        vote_for_initial_model(alliance)

        assert wait_for_publication(alliance).contributor_indexes == tuple(range(6, 16))


def test_restarted_operators_refuse_an_older_model(monkeypatch):
    with simulate_alliance(0, 3, 10) as alliance:
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        older = alliance.get_leader_state().find_model().certificate
        newest = wait_for_publication(alliance)
        alliance.simulation.run_for(1)
        watch_log = CallDispatcher._watch_log

        async def show_older_model(dispatcher, version):
            return replace(await watch_log(dispatcher, version), latest_certificate=older)

        monkeypatch.setattr(CallDispatcher, "_watch_log", show_older_model)
        for operator in alliance.operators:
            operator.crash()
            operator.start()
        alliance.simulation.run_for(2)

        for operator in alliance.operators:
            with operator.loop.enter_loop():
                status = alliance.status_callback_by_name[operator.name]()
            assert status["model_round"] == newest.round_number


@contextlib.contextmanager
def remove_signer_without_an_update(monkeypatch):
    """Yield the alliance and a model that needs the signature of operator 0, which has left."""
    create_upload, certify_model = contributor.create_upload, certifier.certify_model

    def upload_unless_first(session):
        return create_upload(session) if session.services.signer.operator_index else None

    async def certify_unless_last(session, *arguments):
        if session.services.signer.operator_index != 10:
            await certify_model(session, *arguments)

    monkeypatch.setattr(contributor, "create_upload", upload_unless_first)
    monkeypatch.setattr(certifier, "certify_model", certify_unless_last)
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 11) as alliance:
        model = alliance.checker.model_by_round[wait_for_model(alliance)]
        set_members(alliance, updates, range(1, 11), {0: -2})
        monkeypatch.setattr(certifier, "certify_model", certify_model)
        yield alliance, model


def test_late_departure_of_a_signer_without_an_update_keeps_the_model_valid(monkeypatch):
    with remove_signer_without_an_update(monkeypatch) as (alliance, model):
        assert verify_model_certificate(model.certificate, create_roster(alliance.manifest))
        alliance.operators[1].restore_disk({})
        alliance.operators[1].start()
        assert wait_for_publication(alliance).contributor_indexes == tuple(range(1, 11))
