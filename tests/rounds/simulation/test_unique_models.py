"""Dishonest aggregators run two round logs, each with another group of honest operators.

Each log is one simulation with the same signature keys. The four deviating operators take part in
both. An operator outside a log's group only attests restarts there, so it signs for one log only.
"""

import msgspec
import pytest
from msgspec.structs import replace

from cerise.config.alliance import Role
from cerise.errors import UnavailableError
from cerise.rounds import protocol
from cerise.rounds.certificates import verify_model_certificate
from cerise.rounds.operator import certifier
from cerise.rounds.roster import create_roster, record_earlier_roster
from tests.rounds.simulation.alliance import simulate_alliance
from tests.rounds.simulation.manifests import ManifestUpdates, revise_members
from tests.rounds.simulation.test_model_recovery import (
    disable_history_checks,
    set_members,
    wait_for_publication,
)

DEVIATING_INDEXES = range(4)
# Round 1, the first with contributions, ends by then.
RUN_SECONDS = 8


def restrict_key_generation(alliance, group):
    answer_call = alliance.adversary.answer_call

    async def answer_group_call(server, connection, request):
        call, peer = msgspec.msgpack.decode(request, type=protocol.Call), connection.peer
        is_outside = peer.role is Role.OPERATOR and peer.index not in group
        if is_outside and isinstance(call, protocol.ExchangeKeyMessage):
            raise UnavailableError("the relay ignores this operator")
        return await answer_call(server, connection, request)

    alliance.adversary.answer_call = answer_group_call


def start_with_rosters(alliance, rosters):
    """Give every node the manifest that has had `rosters`, and start only the last."""
    alliance.manifest = revise_members(alliance.manifest, rosters[0])
    for indexes in rosters[1:]:
        revised = revise_members(alliance.manifest, indexes)
        alliance.manifest = record_earlier_roster(alliance.manifest, revised)
    for index, operator in enumerate(alliance.operators):
        if index not in rosters[-1]:
            alliance.simulation.call_later(0, operator.crash)


def certify_models(operator_count, rosters, honest_indexes, version):
    """Return the statements that one log certifies, by round."""
    with simulate_alliance(0, 3, operator_count) as alliance:
        disable_history_checks(alliance)
        alliance.manifest = replace(alliance.manifest, active_version=version)
        start_with_rosters(alliance, rosters)
        restrict_key_generation(alliance, {*DEVIATING_INDEXES, *honest_indexes})
        alliance.simulation.run_for(RUN_SECONDS)
        state, roster = alliance.get_leader_state(), create_roster(alliance.manifest)
        assert state.epochs
        return {
            model.round_number: verify_model_certificate(model.certificate, roster)
            for model in state.models
        }


# The rosters in order, and the honest operators of each log. The first log's operators have not
# received the last manifest.
CASES = {
    "16": ([range(16)], range(4, 10), range(10, 16)),
    "18": ([range(18)], range(4, 12), range(12, 18)),
    "14 to 16": ([range(14), range(16)], range(4, 10), range(10, 16)),
    "14 to 19": ([range(14), range(19)], range(4, 10), range(10, 19)),
    "14 to 32": ([range(14), range(32)], range(4, 10), range(10, 32)),
    "14, one replaced": ([range(14), [*range(13), 14, 15, 16]], [*range(4, 9), 13], range(9, 17)),
    "32 to 28": ([range(32), range(28)], [*range(4, 15), *range(28, 32)], range(15, 28)),
}


def find_rounds_with_two_models(name, version):
    rosters, first_indexes, second_indexes = CASES[name]
    operator_count = max(map(max, rosters)) + 1
    first = certify_models(operator_count, rosters[:1], first_indexes, version)
    second = certify_models(operator_count, rosters, second_indexes, version)
    shared_rounds = first.keys() & second.keys()
    return [key for key in shared_rounds if first[key].training_file != second[key].training_file]


@pytest.mark.parametrize("name", CASES)
def test_two_logs_certify_no_two_models_for_a_round(name):
    assert not find_rounds_with_two_models(name, 7)


@pytest.mark.parametrize("name", ["16", "14 to 19"])
def test_two_logs_certify_two_models_before_version_7(name):
    assert find_rounds_with_two_models(name, 6)


def test_model_of_a_small_key_needs_ten_that_computed_it(monkeypatch):
    compute_candidate = certifier.compute_candidate

    async def compute_other_candidate(session, *arguments):
        candidate = await compute_candidate(session, *arguments)
        is_misled = session.services.signer.operator_index < 7
        return certifier.Candidate(session.parent, 1.0, 0) if is_misled else candidate

    monkeypatch.setattr(certifier, "compute_candidate", compute_other_candidate)
    with simulate_alliance(0, 3, 14) as alliance:
        disable_history_checks(alliance)

        alliance.simulation.run_for(RUN_SECONDS)

        # Three operators that a later manifest adds would complete either group's certificate.
        active = alliance.get_leader_state().active
        assert len(active.model_endorsements) == 14 and not active.certifications


def test_removal_of_dead_founders_resumes_training(monkeypatch):
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 18) as alliance:
        disable_history_checks(alliance)
        start_with_rosters(alliance, [range(14), range(18)])
        restrict_key_generation(alliance, range(6, 18))
        alliance.simulation.run_for(3)
        for operator in alliance.operators[:6]:
            operator.crash()
        alliance.simulation.run_until(lambda: alliance.get_leader_state().finished)
        alliance.simulation.run_for(0.5)
        assert not alliance.get_leader_state().models
        assert any("'missing_indexes': [0, 1, 2, 3, 4, 5]" in line for line in alliance.log_lines)

        clock_round = alliance.get_clock_round()
        set_members(alliance, updates, range(6, 18), dict.fromkeys(range(6), clock_round))

        assert wait_for_publication(alliance).contributor_indexes == tuple(range(6, 18))


def test_founders_train_while_added_operators_do_not_run(monkeypatch):
    updates = ManifestUpdates(monkeypatch)
    with simulate_alliance(0, 3, 18) as alliance:
        start_with_rosters(alliance, [range(11)])
        wait_for_publication(alliance)

        revised = revise_members(alliance.manifest, range(18))
        updates.apply_changes(
            alliance, topology=revised.topology, earlier_rosters=(tuple(range(11)),)
        )
        alliance.simulation.run_for(12)

        assert wait_for_publication(alliance).epoch == 2
