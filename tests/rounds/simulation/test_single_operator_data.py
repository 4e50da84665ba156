"""A decrypted sum must not have the gradients of only a few operators."""

import contextlib
import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from cerise.config.privacy import PrivacySettings
from cerise.config.topology_file import load_topology
from cerise.learning.history.store import HistoryStore
from cerise.learning.synthetic import generate_history
from cerise.learning.training import bounds, gradient
from cerise.learning.training.gradient_quorum import GradientQuorum
from cerise.learning.training.sample_counts import SampleCount
from cerise.rounds.operator import certifier, process
from cerise.rounds.operator.trainers import create_privacy_schedule
from tests.learning.builders import store_registered
from tests.rounds.simulation import alliance as alliance_module
from tests.rounds.simulation.alliance import SETTINGS, simulate_alliance
from tests.rounds.simulation.checker import ExpectedModel, PromiseChecker
from tests.rounds.simulation.event_loop import SimulatedLoop
from tests.rounds.simulation.test_site_ledger import run_rounds

# Every site is sampled in every round, and one site makes its operator active.
PRIVACY = PrivacySettings(budget_period="lifetime", noise_multiplier=100, backlog_round_count=20)


@pytest.fixture
def gradient_count_by_round(monkeypatch):
    """The number of operators' gradients in each decrypted sum."""
    counts, open_sum = {}, certifier.open_sum

    def compute_gradient(layout, _parameters, units, *_):
        values = np.zeros(layout.parameter_count, np.float32)
        # 16 coordinates of 5 standard deviations, so that the sum's noise is 0.16 gradients.
        values[:16] = 5 * PRIVACY.noise_multiplier * bool(units)
        return values

    async def record_sum(session, *arguments):
        opened = await open_sum(session, *arguments)
        scale = 5 * bounds.get_noise_scale(session.parent.state.layout)
        counts[session.round_number] = certifier.convert_sum(opened)[:16].mean() / scale
        return opened

    def record_model(checker, model):
        checker.model_by_round[model.round_number] = ExpectedModel(model.certificate, (), b"", b"")

    monkeypatch.setattr(gradient, "compute_gradient", compute_gradient)
    monkeypatch.setattr(gradient, "COUNT_WEIGHT", 20 * PRIVACY.noise_multiplier)
    monkeypatch.setattr(certifier, "open_sum", record_sum)
    monkeypatch.setattr(PromiseChecker, "_check_new_model", record_model)
    monkeypatch.setattr(PromiseChecker, "check_served_model", lambda *_: None)
    topology = replace(load_topology(), privacy=PRIVACY)
    monkeypatch.setattr(alliance_module, "load_topology", lambda: topology)
    return counts


@pytest.fixture
def constant_job_delay(monkeypatch):
    """A random stall of the executor would make an operator miss a seal, and lower a count."""

    def run_in_executor(loop, _executor, function, *arguments):
        future = loop.create_future()
        loop.call_later(0.01, loop._run_job, future, function, arguments)
        return future

    monkeypatch.setattr(SimulatedLoop, "run_in_executor", run_in_executor)


@contextlib.contextmanager
def start_alliance(data_operator_count, active_version=6, operator_count=10):
    with simulate_alliance(0, 3, operator_count, replace(SETTINGS, trainer="policy")) as alliance:
        alliance.manifest = replace(alliance.manifest, active_version=active_version)
        history = generate_history("a", "north", alliance.manifest.start_time_seconds, 1, 30)
        for operator in alliance.operators[:data_operator_count]:
            store_registered(HistoryStore(operator.directory / "history"), history[1:])
        yield alliance


@pytest.mark.parametrize(
    ("data_operator_count", "active_version"), [(1, 6), (5, 6), (1, 7), (5, 7)]
)
def test_sums_have_no_gradient_while_few_operators_train(
    gradient_count_by_round, data_operator_count, active_version
):
    with start_alliance(data_operator_count, active_version) as alliance:
        run_rounds(alliance, 6)

        assert len(alliance.checker.model_by_round) >= 4
        assert alliance.get_leader_state().last_learned_round is None
        assert max(gradient_count_by_round.values()) < 0.8


def test_ten_operators_learn_and_four_of_them_can_stop(gradient_count_by_round):
    with start_alliance(10, operator_count=14) as alliance:
        run_rounds(alliance, 5)
        # A random stall of the simulated executor can make an operator miss a seal, after which
        # the next sum rightly has no gradient.
        for _ in range(4):
            finished = alliance.get_leader_state().finished[-2:]
            if any(len(summary.contributor_indexes) < 14 for summary in finished):
                run_rounds(alliance, 1)
        for operator in alliance.operators[:4]:
            operator.crash()
        run_rounds(alliance, 2)

        counts = list(gradient_count_by_round.values())[-3:]
        assert counts == pytest.approx([10, 6, 0], abs=0.7)
        state = alliance.get_leader_state()
        assert state.last_learned_round is not None
        assert [summary.phase for summary in state.finished[-3:]] == ["published"] * 3


def test_holders_do_not_decrypt_a_sum_with_one_gradient(gradient_count_by_round, monkeypatch):
    # Aggregators that hide manifests can make the operators disagree about the quorum.
    monkeypatch.setattr(GradientQuorum, "is_gradient_permitted", lambda *_: True)
    with start_alliance(1) as alliance:
        monkeypatch.setattr(gradient, "update_activity", lambda _, count: 0.01 + (count > 10))
        run_rounds(alliance, 6)

        assert alliance.get_leader_state().finished[-1].sealed_ms is not None
        # The first round after a start has no sample, so its sum is declared as noise.
        assert list(gradient_count_by_round.items()) == [(1, pytest.approx(0, abs=0.5))]


@pytest.mark.parametrize("is_downgraded", [False, True])
def test_sum_with_one_gradient_aborts_its_round(
    gradient_count_by_round, monkeypatch, is_downgraded
):
    """In the worst history, all operators look active and expect no count."""
    monkeypatch.setattr(GradientQuorum, "is_gradient_permitted", lambda *_: True)
    monkeypatch.setattr(gradient, "update_activity", lambda *_: 1.0)
    monkeypatch.setattr(
        gradient, "create_sample_count", lambda count, *_: SampleCount(min(count, 5.0), 0.0)
    )
    if is_downgraded:
        run_round = process.Operator._run_round

        def run_downgraded_round(operator, active):
            return run_round(operator, replace(active, opened_version=6))

        monkeypatch.setattr(process.Operator, "_run_round", run_downgraded_round)
    with start_alliance(1, active_version=7) as alliance:
        run_rounds(alliance, 9)

        state = alliance.get_leader_state()
        actual = [(each.phase, each.partial_decryption_count) for each in state.finished[-3:]]
        assert actual == [("aborted", 0)] * 3 and state.models[-1].round_number == 1
        assert list(gradient_count_by_round.items()) == [(1, pytest.approx(0, abs=0.5))]


@pytest.mark.usefixtures("constant_job_delay")
def test_one_round_aborts_when_the_sites_of_all_operators_but_one_stop(gradient_count_by_round):
    with start_alliance(10, active_version=7) as alliance:
        run_rounds(alliance, 5)
        assert max(gradient_count_by_round.values()) == pytest.approx(10, abs=1)
        for operator in alliance.operators[1:]:
            HistoryStore(operator.directory / "history").remove_series(["a site 0"])
        run_rounds(alliance, 6)

        finished = alliance.get_leader_state().finished[-7:]
        actual = sorted((each.phase, each.decrypted_ms is not None) for each in finished)
        assert actual == [("aborted", False)] + [("published", True)] * 6
        assert all(not 0.6 < count < 9 for count in gradient_count_by_round.values())


@pytest.mark.usefixtures("constant_job_delay")
def test_operator_that_missed_a_refused_manifest_withholds(gradient_count_by_round, monkeypatch):
    participate_in_round = process.participation.participate_in_round

    async def miss_round(session):
        if session.services.signer.operator_index > 0 or session.round_number != refused_round:
            await participate_in_round(session)

    def create_low_count(count, *_):
        is_low = alliance.get_clock_round() == refused_round
        return SampleCount(0.0 if is_low else min(count, 5.0), 0.0)

    refused_round = 6
    monkeypatch.setattr(process.participation, "participate_in_round", miss_round)
    monkeypatch.setattr(gradient, "create_sample_count", create_low_count)
    with start_alliance(11, active_version=7, operator_count=11) as alliance:
        run_rounds(alliance, 9)

        finished = alliance.get_leader_state().finished
        aborted = [each.round_number for each in finished if each.phase == "aborted"]
        assert [number for number in aborted if number > 0] == [refused_round]
        assert finished[-1].round_number > refused_round + 1


@pytest.mark.usefixtures("constant_job_delay")
def test_operators_store_the_quorum(gradient_count_by_round):
    with start_alliance(10, active_version=7) as alliance:
        run_rounds(alliance, 5)

        for operator in alliance.operators:
            quorum = GradientQuorum(
                create_privacy_schedule(alliance.manifest),
                operator.directory / "privacy" / "quorum.json",
            )
            assert quorum.is_gradient_permitted(6)


def test_gradient_on_a_checkpoint_stays_out_of_an_ordinary_sum(
    gradient_count_by_round, monkeypatch
):
    wait_for_parent = process.wait_for_parent

    async def substitute_parent(services, round_number):
        parent, digest = await wait_for_parent(services, round_number)
        if services.signer.operator_index < 3:
            file = replace(parent.training_file, digest=bytes(32))
            parent = dataclasses.replace(parent, training_file=file)
        return parent, digest

    monkeypatch.setattr(process, "wait_for_parent", substitute_parent)
    with start_alliance(13, operator_count=13) as alliance:
        run_rounds(alliance, 5)

        assert max(gradient_count_by_round.values()) == pytest.approx(10, abs=1)


def test_trainers_that_time_out_do_not_form_the_quorum(gradient_count_by_round, monkeypatch):
    compute_gradient = gradient.compute_gradient

    def time_out_at_slow_operators(layout, parameters, units, *arguments):
        if any(unit.name == "slow" for unit in units):
            raise TimeoutError
        return compute_gradient(layout, parameters, units, *arguments)

    monkeypatch.setattr(gradient, "compute_gradient", time_out_at_slow_operators)
    with start_alliance(1) as alliance:
        _, load = generate_history("a", "north", alliance.manifest.start_time_seconds, 1, 30)
        for operator in alliance.operators[1:]:
            store = HistoryStore(operator.directory / "history")
            store_registered(store, [dataclasses.replace(load, name="slow")])
        # The first timeouts abort a round, which then lasts almost two periods.
        run_rounds(alliance, 7)

        assert len(gradient_count_by_round) >= 4
        assert max(gradient_count_by_round.values()) < 0.8


@pytest.mark.parametrize("active_version", [6, 7])
def test_trainers_that_start_to_fail_leave_no_single_gradient(
    gradient_count_by_round, monkeypatch, active_version
):
    sum_gradients, mechanisms = gradient.UpdateMechanism._sum_gradients, []

    def time_out_except_at_one_operator(mechanism, *arguments):
        mechanisms.append(mechanism)
        if mechanism is not mechanisms[0]:
            raise TimeoutError
        return sum_gradients(mechanism, *arguments)

    with start_alliance(10, active_version) as alliance:
        run_rounds(alliance, 5)
        gradient_count_by_round.clear()
        monkeypatch.setattr(
            gradient.UpdateMechanism, "_sum_gradients", time_out_except_at_one_operator
        )
        # Without noise, the sum shows its exact number of gradients.
        monkeypatch.setattr(gradient.SecureRandom, "add_gaussian_noise", lambda *_: None)
        # The declarations must suffice, because the counts of small operators show nothing.
        monkeypatch.setattr(gradient, "create_sample_count", lambda *_: SampleCount(0.0, 0.0))
        run_rounds(alliance, 3)

        assert max(gradient_count_by_round.values()) < 0.5


def test_headers_have_sample_counts(gradient_count_by_round, monkeypatch):
    counts = []

    def record_counts(_quorum, _round_number, reports, *_):
        counts.extend(report.sample_count for report in reports.values())

    monkeypatch.setattr(GradientQuorum, "record_manifest", record_counts)
    with start_alliance(1, active_version=6) as alliance:
        run_rounds(alliance, 2)

    assert counts and None not in counts


@pytest.mark.parametrize("has_stalls", [False, True])
def test_operators_that_missed_a_round_do_not_abort_the_next(
    gradient_count_by_round, monkeypatch, request, has_stalls
):
    if not has_stalls:
        request.getfixturevalue("constant_job_delay")
    participate_in_round = process.participation.participate_in_round

    async def participate_unless_paused(session):
        if session.services.signer.operator_index >= 2:
            await participate_in_round(session)

    with start_alliance(11, operator_count=14) as alliance:
        run_rounds(alliance, 5)
        with monkeypatch.context() as patch:
            patch.setattr(process.participation, "participate_in_round", participate_unless_paused)
            # Noise must not make an operator without sites active.
            patch.setattr(gradient, "update_activity", lambda _, count: 2.0 if count > 10 else 0.01)
            run_rounds(alliance, 1)
        run_rounds(alliance, 2)

        finished = alliance.get_leader_state().finished[-3:]
        assert [summary.phase for summary in finished] == ["published"] * 3
        # A stalled operator may miss a manifest, and then withholds its gradient.
        counts = list(gradient_count_by_round.values())[-3:]
        assert counts == pytest.approx([9, 0, 11], abs=2.7 if has_stalls else 0.7)
        assert counts[1] == pytest.approx(0, abs=0.7)


@pytest.mark.usefixtures("constant_job_delay")
def test_rounds_learn_while_different_operators_miss_each_round(
    gradient_count_by_round, monkeypatch
):
    participate_in_round = process.participation.participate_in_round

    async def participate_unless_paused(session):
        if session.services.signer.operator_index // 4 != session.round_number % 2:
            await participate_in_round(session)

    with start_alliance(14, active_version=7, operator_count=14) as alliance:
        run_rounds(alliance, 5)
        monkeypatch.setattr(
            process.participation, "participate_in_round", participate_unless_paused
        )
        run_rounds(alliance, 5)

        finished = alliance.get_leader_state().finished[-4:]
        assert [summary.phase for summary in finished] == ["published"] * 4
        assert list(gradient_count_by_round.values())[-4:] == pytest.approx([10] * 4, abs=0.7)
