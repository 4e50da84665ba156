"""Training resumes after the aggregators' clocks were wrong."""

import pytest
from msgspec.structs import replace

from cerise.config.training import TrainingSettings
from cerise.raft.core.clock import PERSISTENCE_SECONDS
from cerise.raft.driver.administrator_calls import describe_member
from cerise.rounds.aggregator import leader
from cerise.rounds.log import commands
from cerise.rounds.log.deadlines import describe_future_round, find_next_deadline
from cerise.rounds.log.state import LogState
from cerise.rounds.log.transitions import apply_command
from cerise.rounds.schedule import RoundSchedule, create_schedule
from tests.rounds.log_commands import activate_epoch, contribute
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.test_model_recovery import disable_history_checks, wait_for_publication

DAY_MS = 86_400_000


@pytest.fixture
def alliance():
    with simulate_alliance(0, 3, 10) as alliance:
        alliance.group.checker.max_time_error_ms = 2 * DAY_MS
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        yield alliance


def restart_aggregators(alliance, offset_ms, downtime_seconds=0.1):
    for node in alliance.group.nodes:
        node.clock_offset_ms = offset_ms
        node.crash()
    # A frame in flight would pass the old leader's clock to a new process, as without a restart.
    alliance.simulation.run_for(downtime_seconds)
    for node in alliance.group.nodes:
        node.start()
    alliance.simulation.run_for(8 - downtime_seconds)


def assert_training_continues(alliance):
    models = alliance.get_leader_state().models
    alliance.simulation.run_for(20)

    state = alliance.get_leader_state()
    assert state.models != models
    round_numbers = [each.round_number for each in state.list_summaries()]
    assert round_numbers == sorted(set(round_numbers))
    assert round_numbers[-1] <= alliance.get_clock_round()


@pytest.mark.parametrize("offset_ms", [DAY_MS, 25_000, -DAY_MS])
def test_training_resumes_after_the_aggregators_clocks_are_corrected(alliance, offset_ms):
    for _ in range(2):
        restart_aggregators(alliance, offset_ms)
        restart_aggregators(alliance, 0)

        assert_training_continues(alliance)


@pytest.fixture
def updates(monkeypatch):
    return ManifestUpdates(monkeypatch)


def test_training_resumes_after_a_correction_without_a_restart(alliance):
    restart_aggregators(alliance, DAY_MS)
    for node in alliance.group.nodes:
        node.clock_offset_ms = 0
    alliance.simulation.run_for(PERSISTENCE_SECONDS)

    assert_training_continues(alliance)


def test_deadlines_pass_while_log_time_is_ahead(alliance):
    restart_aggregators(alliance, DAY_MS)
    restart_aggregators(alliance, 0)
    alliance.operators[0].crash()
    alliance.simulation.run_for(12)
    assert alliance.get_leader_state().finished[-1].phase == "aborted"

    alliance.group.get_leader().restart()
    alliance.operators[0].start()

    assert_training_continues(alliance)


def test_round_that_was_sealed_by_a_fast_clock_keeps_its_manifest_and_gets_a_new_deadline():
    state = LogState(entry_version=5)
    for command in (activate_epoch(), commands.OpenRound(1, "hybrid")):
        apply_command(state, command, 300_000)
    for command in (*(contribute(index, 1) for index in range(10)), commands.SealRound(1)):
        apply_command(state, command, DAY_MS)

    def find_deadline():
        return find_next_deadline(state, RoundSchedule(0, 300), TrainingSettings(), 400)

    apply_command(state, commands.DiscardRounds(0), 400_000)
    apply_command(state, find_deadline().command, 400_000)

    assert find_deadline() == (520, commands.ExpireRound(1))


def test_status_advises_no_recovery_after_a_correction(alliance):
    restart_aggregators(alliance, DAY_MS)
    restart_aggregators(alliance, 0)

    for node in alliance.group.nodes:
        status = describe_member(node.raft)
        assert (status["has_leader"], status["clock"], status["action"]) == (True, "ahead", None)


@pytest.mark.parametrize("downtime_seconds", [0, 0.1])
def test_training_resumes_after_the_operators_clocks_were_ahead_too(
    updates, alliance, downtime_seconds
):
    def get_action():
        sealed_round = alliance.get_leader_state().get_last_sealed_round()
        now_seconds = alliance.simulation.get_true_time_ms() / 1000
        return describe_future_round(alliance.manifest, sealed_round, now_seconds)

    assert get_action() is None
    for offset_ms in (DAY_MS // 2, 0):
        for operator in alliance.operators:
            operator.clock_offset_ms = offset_ms
        restart_aggregators(alliance, offset_ms, downtime_seconds)
        alliance.simulation.run_for(12)
    assert "round_offset_days = 1 " in get_action()

    topology = alliance.manifest.topology
    training = replace(topology.training, round_offset_days=1)
    updates.apply_changes(alliance, topology=replace(topology, training=training))
    # Without downtime, the old clock can persist as after a correction without a restart.
    alliance.simulation.run_for(0 if downtime_seconds else PERSISTENCE_SECONDS)

    assert_training_continues(alliance)
    assert get_action() is None


@pytest.mark.parametrize(("error_ms", "offset_days"), [(DAY_MS // 2, 1), (DAY_MS, 1)])
def test_operators_that_contributed_to_an_unsealed_future_round_name_the_offset(
    updates, error_ms, offset_days
):
    """Case `partial_clock_error_stops_training`."""

    def get_action(operator):
        with operator.loop.enter_loop():
            return alliance.status_callback_by_name[operator.name]()["action"]

    with simulate_alliance(0, 3, 14) as alliance:
        alliance.group.checker.max_time_error_ms = 2 * DAY_MS
        disable_history_checks(alliance)
        wait_for_publication(alliance)
        for offset_ms in (error_ms, 0):
            for operator in alliance.operators[:5]:
                operator.clock_offset_ms = offset_ms
            restart_aggregators(alliance, offset_ms)
            alliance.simulation.run_for(8)
        assert alliance.get_leader_state().finished[-1].phase == "aborted"
        assert all(
            f"round_offset_days = {offset_days} " in get_action(each)
            for each in alliance.operators[:5]
        )
        assert not any(map(get_action, alliance.operators[5:]))

        topology = alliance.manifest.topology
        training = replace(topology.training, round_offset_days=offset_days)
        updates.apply_changes(alliance, topology=replace(topology, training=training))

        assert set(range(5)) <= set(wait_for_publication(alliance).contributor_indexes)
        assert not any(map(get_action, alliance.operators))


def test_operators_refuse_the_rounds_that_an_offset_skips(updates, alliance, monkeypatch):
    # The aggregators open a skipped round, whose time has passed for every operator.
    first_round = alliance.get_clock_round() + 2
    schedule = create_schedule(alliance.manifest)
    monkeypatch.setattr(leader, "create_schedule", lambda _: schedule)
    topology = alliance.manifest.topology
    training = replace(topology.training, round_offset_days=1)
    updates.apply_changes(alliance, topology=replace(topology, training=training))

    alliance.simulation.run_for(5 * training.period_seconds)

    summaries = alliance.get_leader_state().list_summaries()
    skipped = [each for each in summaries if each.round_number >= first_round]
    assert skipped
    assert not any(each.contributor_indexes for each in skipped)
