"""`cerise round`, `cerise model` and the authorization of the aggregators' calls."""

import asyncio
import json
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import safetensors.numpy
from click.testing import CliRunner
from msgspec.structs import replace

from cerise.cli.round import command as round_command
from cerise.config.alliance import Role
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.identity.tls import NodeTls
from cerise.rounds import protocol
from cerise.rounds.certificates import compute_digest
from cerise.rounds.client import RoundClient
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log import commands
from cerise.rounds.operator.checkpoints import CheckpointStore, Vote
from cerise.rounds.protocol import Bucket
from cerise.rounds.signing import Signed
from tests.rounds.training_cluster import TrainingCluster
from tests.support.clusters import create_cluster, run_cerise, run_cerise_json, wait_until
from tests.support.documentation import run_examples

DIGEST = bytes(32)
CIPHERTEXTS = Bucket(1, "ciphertext")


def test_round_list_and_retry_report_published_and_aborted_rounds(
    training_cluster: TrainingCluster,
) -> None:
    cluster = training_cluster
    published = cluster.run_round(deviations={cluster.operator_names[0]: "bad proof"})
    aborted = cluster.run_round(settings={"collection_timeout_seconds": 0})
    option = ("--cluster", cluster.path)

    text = run_cerise("round", "list", *option).stdout
    report = run_cerise_json("round", "list", *option, "--limit", 2)
    retried = run_cerise_json("round", "retry", *option, published.round_number)
    retried_abort = run_cerise_json("round", "retry", *option, aborted.round_number, exit_code=3)
    unknown = run_cerise("round", "retry", *option, 10**9, exit_code=2)

    operator_name = cluster.alliance.topology.operators[0].name
    assert f"Round {published.round_number} refused {operator_name}: " in text
    assert f"Round {aborted.round_number} aborted: " in text
    assert "parameter_set=insecure-test gives updates no privacy" in text
    assert report["rounds"] == [retried_abort, retried]
    assert retried["model_digest"] == compute_digest(cluster.fetch_model()).hex()
    assert retried["contributor_indexes"] == list(range(1, 14))
    assert "never opened" in unknown.stderr


@pytest.mark.parametrize("is_node_directory", [False, True])
def test_round_list_corrects_a_false_report_from_the_certificates(
    training_cluster: TrainingCluster, monkeypatch: pytest.MonkeyPatch, is_node_directory: bool
) -> None:
    cluster, list_rounds = training_cluster, RoundClient.list_rounds
    number, node = (
        cluster.run_round().round_number,
        cluster.get_node_directory(cluster.operator_names[1]),
    )
    wait_until((node.data_directory / "rounds" / "certificates" / f"{number}.json").exists)
    cluster.run_round()
    arguments = ("list", "--cluster", str(node.path if is_node_directory else cluster.path))
    honest = run_cerise("round", *arguments)

    async def report_abort(client, limit):
        report = await list_rounds(client, limit)
        changes = {"phase": "aborted", "abort_reason": "false", "model_digest": None}
        rounds = [replace(r, **changes) if r.round_number == number else r for r in report.rounds]
        return replace(report, rounds=rounds)

    monkeypatch.setattr(RoundClient, "list_rounds", report_abort)
    corrected = CliRunner().invoke(round_command, arguments)

    assert (corrected.stdout, honest.stderr) == (honest.stdout, "")
    assert f"contradicts the certificate of round {number}," in corrected.stderr


def test_ten_operators_restore_a_checkpoint_and_training_goes_on(
    training_cluster: TrainingCluster,
) -> None:
    cluster, option = training_cluster, ("--cluster", training_cluster.path)
    stores = [
        CheckpointStore(
            cluster.get_node_directory(name).data_directory, cluster.expected_state.layout
        )
        for name in cluster.operator_names
    ]
    checkpoint = wait_until(stores[0].list_checkpoints)[0]
    previous, operator = cluster.run_round(), cluster.alliance.topology.operators[0]
    own_options = (*option, "--operator", operator.name)

    listed = run_cerise_json("model", "checkpoints", *own_options)["checkpoints"][0]
    run_cerise("model", "restore", 10**9, *own_options, exit_code=2)
    vote = run_cerise_json("model", "restore", listed["round_number"], *own_options)
    for store in stores[1:10]:
        store.set_vote(Vote(checkpoint.digest, vote["last_round"]))
        # An earlier test may have stopped or wiped this operator when the checkpoint was due.
        shutil.copy(stores[0]._get_path(checkpoint), store._get_path(checkpoint))
    cluster.open_round()
    restored = cluster.finish_round(stores[0].load_state(checkpoint.digest))
    following = cluster.run_round()

    assert previous.model_digest != restored.model_digest == listed["digest"]
    assert (following.phase, following.restore_votes) == ("published", {})
    text = run_cerise("round", "list", *option).stdout
    assert f"Round {restored.round_number} has 10 votes to restore" in text
    assert f"last learned in round {following.round_number}" in text


def test_exported_model_is_safetensors_and_verifies_until_it_is_changed(
    training_cluster: TrainingCluster, tmp_path: Path
) -> None:
    option = ("--cluster", training_cluster.path)
    path = tmp_path / "model.safetensors"
    certificate_path = tmp_path / "model.safetensors.certificate.json"

    exported = run_cerise_json("model", "export", *option, path)

    arrays = safetensors.numpy.load_file(path)
    layout = training_cluster.expected_state.layout
    assert sum(array.size for array in arrays.values() if array.dtype == np.float32) == (
        4 * layout.parameter_count
    )
    assert run_cerise_json("model", "verify", *option, path) == exported
    assert run_cerise_json("model", "verify", *option)["digest"] == exported["digest"]
    assert "--force" in run_cerise("model", "export", *option, path, exit_code=2).stderr
    run_cerise("model", "export", *option, path, "--kind", "inference", "--force")
    assert run_cerise_json("model", "verify", *option, path)["kind"] == "inference"

    data = path.read_bytes()
    path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    assert (
        "its certificate states" in run_cerise("model", "verify", *option, path, exit_code=6).stderr
    )
    path.write_bytes(data)
    document = json.loads(certificate_path.read_text())
    signatures = document["certificate"]["signatures"]
    document["certificate"]["signatures"] = dict(list(signatures.items())[:9])
    certificate_path.write_text(json.dumps(document))
    assert "9 valid signatures" in run_cerise("model", "verify", *option, path, exit_code=6).stderr


def test_round_list_explains_that_training_is_off(tmp_path: Path) -> None:
    create_cluster(tmp_path)

    result = run_cerise("round", "list", "--cluster", tmp_path, exit_code=2)

    assert "runs no training rounds" in result.stderr


def call_as(cluster: TrainingCluster, role: Role, call: protocol.Call) -> Any:
    """Make `call` on the leader with the certificate of the first node of `role`."""
    alliance = cluster.alliance
    tls = NodeTls(alliance, cluster.get_node_directory(alliance.list_nodes(role)[0].name))
    leader_slot = cluster.aggregator_names.index(cluster.get_leader_name())

    async def make_call() -> Any:
        links = AggregatorLinks(alliance, tls.peer_client, lambda node: (node.host, node.port))
        try:
            async with asyncio.timeout(60):
                while leader_slot not in links.list_connected_slots():
                    await asyncio.sleep(0.01)
            return await links.call_slot(leader_slot, call, Any)
        finally:
            links.close()

    return asyncio.run(make_call())


@pytest.mark.parametrize(
    ("role", "call"),
    [
        (Role.REPLICA, protocol.ListRounds(1)),
        (Role.GATEWAY, protocol.Watch(0)),
        (Role.GATEWAY, protocol.GetChunk(CIPHERTEXTS, DIGEST)),
        (Role.GATEWAY, protocol.InspectChunks(CIPHERTEXTS, ())),
        (Role.GATEWAY, protocol.RotateKey(1)),
        (Role.GATEWAY, protocol.Submit(commands.RetryRound(1))),
        (Role.GATEWAY, protocol.Submit(commands.JoinRound(1, 0))),
        (Role.AGGREGATOR, protocol.ExchangeKeyMessage(b"")),
        (Role.AGGREGATOR, protocol.PutChunk(CIPHERTEXTS, DIGEST, memoryview(b""))),
        (Role.AGGREGATOR, protocol.ClaimChunks(CIPHERTEXTS, ())),
        (Role.AGGREGATOR, protocol.GetBodySum(1, DIGEST, 1)),
        (Role.OPERATOR, protocol.Submit(commands.JoinRound(1, 1))),
        (Role.OPERATOR, protocol.Submit(commands.AddChallenge(1, bytes(16)))),
        (Role.OPERATOR, protocol.Submit(commands.AddEndorsement(Signed(1, b"", b"")))),
    ],
)
def test_call_outside_the_role_is_denied(
    training_cluster: TrainingCluster, role: Role, call: protocol.Call
) -> None:
    with pytest.raises(AuthorizationError, match="may not"):
        call_as(training_cluster, role, call)


@pytest.mark.parametrize(
    ("call", "error_type", "message"),
    [
        (protocol.Submit(commands.PublishModel(1)), InputError, "invalid request"),
        (
            protocol.Submit(commands.AddAttestation(Signed(0, bytes(1 << 20), b""))),
            InputError,
            "a command has at most",
        ),
        (protocol.PutChunk(CIPHERTEXTS, DIGEST, memoryview(b"")), UnavailableError, "not open"),
        (protocol.GetBodySum(1, DIGEST, 1), UnavailableError, "not sealed"),
    ],
)
def test_invalid_call_by_an_operator_is_refused(
    training_cluster: TrainingCluster,
    call: protocol.Call,
    error_type: type[CeriseError],
    message: str,
) -> None:
    with pytest.raises(error_type, match=message):
        call_as(training_cluster, Role.OPERATOR, call)


def test_unsigned_statement_is_refused_and_a_gateway_may_list(
    training_cluster: TrainingCluster,
) -> None:
    call = protocol.Submit(commands.AddAttestation(Signed(0, b"", bytes(64))))

    assert "no valid signature" in call_as(training_cluster, Role.OPERATOR, call)
    assert call_as(training_cluster, Role.GATEWAY, protocol.ListRounds(1))["rounds"]


def test_operator_and_aggregator_files_are_private(training_cluster: TrainingCluster) -> None:
    paths = [path for path in training_cluster.path.glob("nodes/*/data/**/*") if path.is_file()]

    assert any(path.suffix == ".share" for path in paths)
    assert [path for path in paths if path.exists() and path.stat().st_mode & 0o077] == []


def test_documented_examples_run(training_cluster: TrainingCluster, tmp_path: Path) -> None:
    (tmp_path / "grid").symlink_to(training_cluster.path)
    # Other tests rotate the key of the shared cluster.
    next_epoch = training_cluster.get_report().epochs[-1].epoch + 1

    output = run_examples(["docs/rounds.md"], tmp_path)

    assert "is the certified training file" in output
    assert f"Key epoch {next_epoch}: 14 holders" in output
    assert "trunk.layer0.weight" in output
