"""Rounds publish despite failed links, hung trainers and changed settings."""

import asyncio
from unittest import mock

from msgspec.structs import replace

from cerise.errors import UnavailableError
from cerise.rounds import protocol
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.aggregator.server import CallDispatcher
from cerise.rounds.log.commands import RetryRound
from cerise.rounds.operator import contributor
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates
from tests.rounds.simulation.scenario import wait_for_model, wait_for_progress

LONG_SETTINGS = replace(SETTINGS, collection_timeout_seconds=30, completion_timeout_seconds=40)


def wait_for_outcome(alliance, round_number):
    outcomes = alliance.checker.outcome_by_round
    wait_for_progress(alliance, lambda: None if round_number in outcomes else "no outcome", 90)
    return outcomes[round_number].phase


def list_followers(alliance):
    return [node for node in alliance.group.nodes if not node.raft.is_leader]


def test_outage_during_the_download_of_partial_decryptions_blames_no_operator():
    with simulate_alliance(0, 3, 10, replace(LONG_SETTINGS, layout="direct")) as alliance:
        simulation = alliance.simulation
        simulation.run_until(lambda: alliance.get_phase() == "certifying")

        with mock.patch.object(ChunkService, "get_chunk", side_effect=UnavailableError("outage")):
            simulation.run_for(5)

        assert wait_for_outcome(alliance, 1) == "published"
        assert not alliance.get_leader_state().fault_search.suspects


def test_retry_extends_the_collection():
    with simulate_alliance(0, 3, 10) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        alliance.operators[0].pause()
        alliance.simulation.run_for(SETTINGS.collection_timeout_seconds - 0.3)

        log = alliance.group.get_leader().application.replica.log
        log.submit_command(RetryRound(1), lambda _: None)
        alliance.simulation.run_for(1)
        alliance.operators[0].resume()

        assert wait_for_outcome(alliance, 1) == "published"


def test_operators_adopt_a_shorter_collection_timeout(monkeypatch):
    updates = ManifestUpdates(monkeypatch)
    settings = replace(LONG_SETTINGS, trainer="policy", period_seconds=40)
    with simulate_alliance(0, 3, 10, settings) as alliance:
        alliance.checker.check_state = alliance.checker.check_served_model = lambda *_: None
        alliance.checker.check_call = alliance.checker.check_body_sum = lambda *_: None
        alliance.simulation.run_for(1)
        settings = replace(settings, collection_timeout_seconds=3)

        topology = replace(alliance.manifest.topology, training=settings)
        updates.apply_changes(alliance, topology=topology)
        alliance.simulation.run_for(45)

        assert [each.phase for each in alliance.get_leader_state().finished] == ["published"]


def test_failed_link_between_two_aggregators_does_not_abort_the_round():
    with simulate_alliance(0, 5, 10, LONG_SETTINGS) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        # Slots 1 to 3 store the chunks of round 1.
        follower = next(node for node in list_followers(alliance) if node.slot in (1, 2))
        alliance.simulation.run_until(lambda: follower.application.replica.state.active)

        alliance.simulation.network.partition([alliance.group.get_leader().name], [follower.name])

        assert wait_for_outcome(alliance, 1) == "published"


def test_operators_replace_the_copies_of_two_stopped_aggregators():
    with simulate_alliance(0, 5, 11, replace(LONG_SETTINGS, grace_seconds=5)) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        alliance.operators[10].crash()
        alliance.simulation.run_until(lambda: len(alliance.get_leader_state().active.headers) == 10)

        # Slots 2 and 3 store the bodies of round 1.
        for node in alliance.group.nodes[2:4]:
            node.crash()

        assert wait_for_outcome(alliance, 1) == "published"


def test_no_call_is_queued_behind_a_hung_trainer():
    with simulate_alliance(0, 3, 11) as alliance:
        alliance.simulation.run_for(1)
        loop, calls = alliance.operators[0].loop, []
        run_in_executor = loop.run_in_executor

        def block_training(executor, function, *arguments):
            if function is not contributor.create_upload:
                return run_in_executor(executor, function, *arguments)
            calls.append(loop.create_future())
            return calls[-1]

        loop.run_in_executor = block_training
        for _ in range(3):
            wait_for_model(alliance)

        assert len(calls) == 1


def test_uploads_avoid_an_aggregator_with_a_slow_link(monkeypatch):
    with simulate_alliance(0, 3, 10) as alliance:
        alliance.simulation.run_until(alliance.get_phase)
        follower, dispatch_call = list_followers(alliance)[0], CallDispatcher._dispatch_call

        async def delay_upload(dispatcher, index, call):
            if dispatcher is follower.application.dispatcher and type(call) is protocol.PutChunk:
                await asyncio.sleep(50)
            return await dispatch_call(dispatcher, index, call)

        monkeypatch.setattr(CallDispatcher, "_dispatch_call", delay_upload)
        alliance.simulation.run_for(30)

        assert alliance.checker.model_by_round
