"""Pauses and kills at each step of a round. `finish_round` checks every model byte for byte."""

import shutil
import signal

import pytest

from cerise.rounds.records import RoundSummary
from tests.rounds.scenario import STEPS
from tests.rounds.traffic import find_partial_decryptions, take_traffic
from tests.rounds.training_cluster import TrainingCluster
from tests.support.clusters import wait_until

SHORT_GRACE = {"grace_seconds": 0.05}
LEADER_STEPS = ("train", "upload", "seal", "endorse", "decrypt", "certify", "publish")


def assert_retry_changes_nothing(cluster: TrainingCluster, summary: RoundSummary) -> None:
    model = cluster.fetch_model()
    assert cluster.retry_round(summary.round_number) == summary
    assert cluster.fetch_model() == model


def test_round_without_faults_counts_every_operator(training_cluster: TrainingCluster) -> None:
    summary = training_cluster.run_round()

    assert summary.phase == "published"
    assert summary.contributor_indexes == tuple(range(14))
    assert summary.precision_margin_bits is not None and summary.precision_margin_bits > 0
    assert summary.saturated_count == 0
    wait_until(lambda: not list(training_cluster.path.glob("nodes/*/data/chunks/ciphertext-*")))
    wait_until(lambda: not list(training_cluster.path.glob("nodes/*/data/rounds/upload")))


@pytest.mark.parametrize("paused_count", [2, 4])
@pytest.mark.parametrize("step", STEPS)
def test_round_publishes_with_paused_operators(
    training_cluster: TrainingCluster, step: str, paused_count: int
) -> None:
    # A different set each time, so that different quorums decrypt.
    first_index = STEPS.index(step) + paused_count
    paused_indexes = {(first_index + 3 * offset) % 14 for offset in range(paused_count)}
    names = [training_cluster.operator_names[index] for index in paused_indexes]
    is_before_seal = step in ("train", "upload")

    summary = training_cluster.run_round(
        signals=dict.fromkeys(names, (step, signal.SIGSTOP)),
        settings=SHORT_GRACE if is_before_seal else {},
    )

    assert summary.phase == "published"
    if is_before_seal:
        assert paused_indexes.isdisjoint(summary.contributor_indexes)
    else:
        assert len(summary.contributor_indexes) == 14


def test_nine_contributors_abort_without_a_partial_decryption(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    model = cluster.fetch_model()
    # The other five stay online as key holders, so only the count prevents a decryption.
    deviations = dict.fromkeys(cluster.operator_names[:5], "nan update")
    cluster.open_round(deviations=deviations, is_recording=True)
    wait_until(lambda: len(cluster.get_latest_round().contributor_indexes) == 9)
    cluster.update_scenario(settings={"collection_timeout_seconds": 0.01})

    summary = cluster.finish_round()

    assert summary.phase == "aborted"
    assert summary.abort_reason == "9 contributions at the deadline; 10 are required"
    assert cluster.fetch_model() == model
    traffic = take_traffic(cluster)
    assert len(traffic) > 1_000_000
    assert not find_partial_decryptions(traffic)
    assert_retry_changes_nothing(cluster, summary)


@pytest.mark.parametrize("step", LEADER_STEPS)
def test_round_publishes_after_the_leader_is_killed(
    training_cluster: TrainingCluster, step: str
) -> None:
    cluster = training_cluster
    round_number = cluster.open_round(signals={cluster.get_leader_name(): (step, signal.SIGKILL)})
    cluster.wait_for_signals()

    retried = cluster.retry_round(round_number)

    assert retried.phase == "published"
    assert cluster.finish_round() == retried
    assert_retry_changes_nothing(cluster, retried)


@pytest.mark.parametrize(
    ("step", "signal_number"),
    [("upload", signal.SIGKILL), ("store", signal.SIGKILL), ("upload", signal.SIGSTOP)],
)
def test_round_publishes_after_two_followers_fail(
    training_cluster: TrainingCluster, step: str, signal_number: int
) -> None:
    cluster = training_cluster
    leader_index = cluster.aggregator_names.index(cluster.get_leader_name())
    names = [cluster.aggregator_names[(leader_index + offset) % 5] for offset in (1, 3)]

    summary = cluster.run_round(signals=dict.fromkeys(names, (step, signal_number)))

    if step == "upload":
        cluster.wait_for_signals()
    assert summary.phase == "published"
    assert len(summary.contributor_indexes) == 14
    assert_retry_changes_nothing(cluster, summary)


def test_round_resumes_after_the_aggregators_that_add_are_killed(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    signals = dict.fromkeys(cluster.aggregator_names, ("sum", signal.SIGKILL))
    round_number = cluster.open_round(signals=signals)
    # Each aggregator that is asked for a sum dies, until the round log has no majority.
    wait_until(lambda: sum(cluster.get_pid(name) is None for name in signals) >= 3)
    cluster.update_scenario(signals={})
    cluster.kill_node(*signals)

    cluster.restore_nodes()

    assert cluster.retry_round(round_number).phase == "published"
    assert len(cluster.finish_round().contributor_indexes) == 14


@pytest.mark.parametrize("step", STEPS)
def test_round_publishes_after_an_operator_is_killed(
    training_cluster: TrainingCluster, step: str
) -> None:
    cluster = training_cluster
    name = cluster.operator_names[STEPS.index(step)]

    summary = cluster.run_round(
        signals={name: (step, signal.SIGKILL)},
        settings=SHORT_GRACE if step in ("train", "upload") else {},
    )

    assert summary.phase == "published"
    # The round may finish first, and the operator must not die after it was found alive.
    cluster.kill_node(name)
    cluster.restore_nodes()
    assert_retry_changes_nothing(cluster, summary)


@pytest.mark.parametrize("step", ["decrypt", "certify"])
def test_restarted_operators_finish_an_endorsed_round(
    training_cluster: TrainingCluster, step: str
) -> None:
    cluster = training_cluster
    names = cluster.operator_names[4:9]
    round_number = cluster.open_round(signals=dict.fromkeys(names, (step, signal.SIGKILL)))
    cluster.wait_for_signals()
    cluster.kill_node(*names)
    assert cluster.get_latest_round().finished_ms is None

    cluster.restore_nodes()

    assert cluster.retry_round(round_number).phase == "published"
    assert len(cluster.finish_round().contributor_indexes) == 14


def test_restarted_operator_resumes_its_stored_upload(training_cluster: TrainingCluster) -> None:
    cluster = training_cluster
    name = cluster.operator_names[6]
    cluster.open_round(signals={name: ("upload", signal.SIGKILL)})
    cluster.wait_for_signals()
    cluster.kill_node(name)

    cluster.restore_nodes()

    assert cluster.finish_round().contributor_indexes == tuple(range(14))


def test_restarted_operators_do_not_endorse_and_the_round_aborts(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    names = cluster.operator_names[:5]
    cluster.open_round(signals=dict.fromkeys(names, ("endorse", signal.SIGKILL)))
    cluster.wait_for_signals()
    cluster.kill_node(*names)
    cluster.restore_nodes()
    cluster.update_scenario(settings={"completion_timeout_seconds": 2})

    summary = cluster.finish_round()

    assert summary.phase == "aborted"
    assert summary.partial_decryption_count == 0
    assert_retry_changes_nothing(cluster, summary)
    assert len(cluster.run_round().contributor_indexes) == 14


def test_model_survives_replacing_each_disk_once_the_previous_aggregator_is_ready(
    training_cluster: TrainingCluster,
) -> None:
    expected_model = training_cluster.fetch_model()

    for name in training_cluster.aggregator_names:
        training_cluster.kill_node(name)
        shutil.rmtree(training_cluster.get_node_directory(name).data_directory)
        training_cluster.start_node(name)

    assert training_cluster.fetch_model() == expected_model
