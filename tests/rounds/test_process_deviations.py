"""Bad input, dishonest participants, recorded traffic and key epochs, on real processes."""

import shutil

import pytest

from cerise.bench.rounds.checker import create_grid
from cerise.crypto import KeyShare
from cerise.identity.keys import load_signing_key
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.operator.trainers import RegressionTrainer
from tests.rounds.traffic import find_leaks, find_partial_decryptions, take_traffic
from tests.rounds.training_cluster import TrainingCluster
from tests.support.clusters import wait_until
from tests.support.secrets import count_exposed_secrets, read_diagnostics


def read_node_file(cluster: TrainingCluster, name: str, file_name: str) -> str:
    return (cluster.get_node_directory(name).path / file_name).read_text()


@pytest.mark.parametrize(
    "reason_by_deviation",
    [
        {"bad proof": "proof", "short body": "has size=", "wrong parent": "names parent="},
        {"wrong epoch": "names epoch=999", "wrong round": "is not open"},
    ],
    ids=["chunks", "header"],
)
def test_invalid_contribution_is_refused_by_name_and_the_round_continues(
    training_cluster: TrainingCluster, reason_by_deviation: dict[str, str]
) -> None:
    cluster = training_cluster

    summary = cluster.run_round(
        deviations=dict(zip(cluster.operator_names, reason_by_deviation, strict=False))
    )

    assert summary.phase == "published"
    assert summary.contributor_indexes == tuple(range(len(reason_by_deviation), 14))
    for operator_index, reason in enumerate(reason_by_deviation.values()):
        assert reason in summary.refusals[operator_index]


def test_nan_and_wrong_shape_are_refused_before_encryption(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    first_name, second_name = cluster.operator_names[:2]

    summary = cluster.run_round(
        deviations={first_name: "nan update", second_name: "short update"},
        settings={"grace_seconds": 0.05},
    )

    assert summary.phase == "published"
    assert {0, 1}.isdisjoint(summary.contributor_indexes)
    wait_until(lambda: "1 NaN or infinite" in read_node_file(cluster, first_name, "node.log"))
    wait_until(lambda: "update has shape" in read_node_file(cluster, second_name, "node.log"))


def test_repeated_and_corrupt_uploads_count_once(training_cluster: TrainingCluster) -> None:
    cluster = training_cluster
    names = cluster.operator_names
    deviations = ("duplicate upload", "second encryption", "corrupt chunk")
    # The last operator holds the seal back until the second encryption has been refused.
    cluster.pause_node(names[-1])
    cluster.open_round(deviations=dict(zip(names, deviations, strict=False)))
    wait_until(lambda: cluster.get_latest_round().refusals)
    cluster.resume_node(names[-1])

    summary = cluster.finish_round()

    assert summary.phase == "published"
    assert summary.contributor_indexes == tuple(range(14))
    assert list(summary.refusals) == [1]
    assert "already contributed another ciphertext" in summary.refusals[1]
    assert "the chunk is corrupt" in read_node_file(cluster, names[2], "error")


def test_round_publishes_despite_four_wrong_partial_decryptions(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster

    summary = cluster.run_round(
        deviations=dict.fromkeys(cluster.operator_names[:4], "wrong partial")
    )

    assert summary.phase == "published"
    assert summary.partial_decryption_count == 14


def test_round_publishes_despite_four_aggregators_that_alter_sums(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster

    summary = cluster.run_round(
        deviations=dict.fromkeys(cluster.aggregator_names[1:], "offset sum")
    )

    assert summary.phase == "published"


def record_round(cluster: TrainingCluster, deviations: dict[str, str]) -> tuple[bytes, set[str]]:
    """Run a round, and return its traffic and the leaks in it."""
    parent = cluster.expected_state
    summary = cluster.run_round(deviations=deviations, is_recording=True)
    traffic = take_traffic(cluster)
    assert summary.phase == "published"
    updates = [
        RegressionTrainer(operator_index).compute_update(parent, summary.round_number).values
        for operator_index in summary.contributor_indexes
    ]
    grid = create_grid(cluster.settings, 14)
    quantized = [grid.quantize_values(update).values for update in updates]
    return traffic, find_leaks(traffic, updates, quantized)


def test_traffic_holds_no_update_and_no_small_sum(training_cluster: TrainingCluster) -> None:
    traffic, leaks = record_round(training_cluster, {})

    assert leaks == set()
    assert len(find_partial_decryptions(traffic)) >= 10


def test_planted_leaks_are_found_in_the_traffic(training_cluster: TrainingCluster) -> None:
    deviations = ("leak update", "leak plaintext sum", "leak encrypted sum")

    _, leaks = record_round(
        training_cluster, dict(zip(training_cluster.operator_names, deviations, strict=False))
    )

    assert leaks == {"plaintext update", "plaintext partial sum", "encrypted partial sum"}


def test_rotation_on_command_erases_the_old_shares(training_cluster: TrainingCluster) -> None:
    cluster = training_cluster
    old_paths = list(cluster.path.glob("nodes/*/data/keys/*.share"))
    old_epoch = cluster.get_latest_round().epoch

    epoch = call_aggregators(cluster.path, lambda client: client.rotate_key())
    cluster.restore_nodes()
    summary = cluster.run_round()

    assert (summary.phase, summary.epoch) == ("published", epoch.epoch)
    assert epoch.epoch == old_epoch + 1
    assert len(old_paths) == 14
    assert not any(path.exists() for path in old_paths)


def test_wiped_operator_and_aggregator_rejoin(training_cluster: TrainingCluster) -> None:
    cluster = training_cluster
    old_epoch = cluster.get_latest_round().epoch
    for name in (cluster.operator_names[3], cluster.get_leader_name()):
        cluster.kill_node(name)
        shutil.rmtree(cluster.get_node_directory(name).data_directory)
        cluster.start_node(name, wait=False)
    wait_until(lambda: cluster.get_report().epochs[-1].epoch > old_epoch)
    cluster.restore_nodes()

    summary = cluster.run_round()

    assert summary.phase == "published"
    assert summary.contributor_indexes == tuple(range(14))


def test_damaged_model_chunks_are_fetched_from_another_copy(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    round_number = cluster.run_round().round_number
    expected = cluster.fetch_model()
    pattern = f"nodes/*/data/chunks/model-{round_number}/[0-9a-f]*"
    paths = list(cluster.path.glob(pattern))
    for digest in {path.name for path in paths}:
        copies = [path for path in paths if path.name == digest]
        assert len(copies) >= 3
        for path in copies[1:]:
            path.write_bytes(b"damaged")

    assert cluster.fetch_model() == expected


def test_logs_and_metrics_hold_no_key_and_no_update(training_cluster: TrainingCluster) -> None:
    cluster = training_cluster
    parent = cluster.expected_state
    deviations = ("bad proof", "wrong partial", "second encryption")
    summary = cluster.run_round(
        deviations=dict(zip(cluster.operator_names, deviations, strict=False))
    )
    secrets = []
    for index, name in enumerate(cluster.operator_names):
        directory = cluster.get_node_directory(name)
        secrets.append(load_signing_key(directory.signing_key_path).private_bytes_raw())
        for path in directory.data_directory.glob("keys/*.share"):
            share = KeyShare.from_bytes(path.read_bytes())
            secrets += [share.seeds, share.tag_seed]
        update = RegressionTrainer(index).compute_update(parent, summary.round_number).values
        secrets += [update.tobytes(), str(update[:3]).encode(), str(update[:3].tolist()).encode()]

    text = read_diagnostics(cluster, cluster.aggregator_names + cluster.operator_names)

    assert len(secrets) >= 6 * 14
    assert count_exposed_secrets(text, secrets) == 0
    assert count_exposed_secrets(text + secrets[1].hex().encode(), secrets) >= 1
    assert b"updates are not private" in text
