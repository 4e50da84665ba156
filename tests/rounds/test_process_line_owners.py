"""Operators with `trains = false` own lines and issue tokens, and count in no round."""

import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from cerise.client import Client, LimitChange
from cerise.cluster.membership import apply_topology
from cerise.config.layout import ClusterDirectory
from cerise.config.topology import Operator
from cerise.errors import InputError
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import TokenRole
from cerise.rounds.certificates import encode_certificate, verify_model_certificate
from cerise.rounds.roster import create_roster
from cerise.rounds.signing import Certificate, Signer, VerificationError
from tests.compatibility.support import extract_release
from tests.rounds.test_signing import CERTIFICATE, STATEMENT
from tests.support.clusters import (
    LONG_TIMEOUTS,
    create_cluster,
    issue_test_token,
    run_cerise,
    run_cerise_json,
    run_cluster,
    wait_until,
)

# Either group alone is large enough to certify a model.
OWNER_COUNT, TRAINER_INDEXES = 10, list(range(10, 20))
OPERATORS = [f'{{name = "grid{index}", trains = false}}' for index in range(OWNER_COUNT)]
OPERATORS += [f'{{name = "op{index}"}}' for index in TRAINER_INDEXES]
TOPOLOGY = f"""
region = [{{name = "north", gateway_count = 1}}, {{name = "south", gateway_count = 1}}]
line = [{{name = "line", regions = ["north", "south"], limit_mw = 400, owner = "grid1"}}]
operator = [{", ".join(OPERATORS)}]
aggregator = [{{region = "north"}}, {{region = "north"}}, {{region = "south"}}]
{LONG_TIMEOUTS}
[training]
period_seconds = 2
parameter_set = "insecure-test"
hidden_width = 4
trainer = "regression"
"""
RELEASE_SCRIPT = """
import sys
from pathlib import Path
from cerise.config.alliance import load_alliance
from cerise.rounds.certificates import decode_certificate, verify_model_certificate
from cerise.rounds.roster import create_roster
roster = create_roster(load_alliance(Path(sys.argv[1])))
verify_model_certificate(decode_certificate(sys.stdin.buffer.read()), roster)
"""


def change_operators(cluster, **fields_by_name):
    topology = cluster.alliance.topology
    operators = [replace(x, **fields_by_name.pop(x.name, {})) for x in topology.operators]
    operators += [Operator(name, **fields) for name, fields in fields_by_name.items()]
    return apply_topology(
        ClusterDirectory(cluster.path), replace(topology, operators=tuple(operators))
    )


def sign_model(cluster, operator_indexes):
    alliance, signatures = cluster.alliance, {}
    for index in operator_indexes:
        key = load_signing_key(find_signing_key_path(cluster.path, alliance, index))
        signed = Signer(alliance.cluster_id, index, key).sign_statement(STATEMENT)
        signatures[index] = signed.signature
    return Certificate(CERTIFICATE.payload, signatures)


def test_rounds_publish_without_line_owners_and_follow_a_change_of_role(tmp_path):
    text = TOPOLOGY.replace('"grid0",', '"grid0", host = "127.0.0.1",')
    text = text.replace('"op10"', '"op10", host = "127.0.0.1"')
    with run_cluster(tmp_path, text) as cluster:

        def has_model_of(indexes):
            rounds = run_cerise_json("round", "list", "--cluster", tmp_path)["rounds"]
            return any(
                (x["phase"], x["contributor_indexes"]) == ("published", indexes) for x in rounds
            )

        assert wait_until(lambda: has_model_of(TRAINER_INDEXES), 120)
        assert "grid" not in run_cerise("round", "list", "--cluster", tmp_path).stdout
        assert "key_epoch" not in cluster.get_node_status("operator-grid0")
        token = issue_test_token(cluster, TokenRole.CONTROL, 1)
        with Client(tmp_path, token, timeout_seconds=30) as owner:
            assert owner.change_line("line", "north", LimitChange(limit_kw=1)).status != "refused"

        change_operators(cluster, grid0={"trains": True}, op10={"trains": False})
        wait_until(lambda: cluster.get_pid("operator-op10") is None)
        cluster.start_node("operator-op10")

        assert wait_until(lambda: has_model_of([0, *TRAINER_INDEXES[1:]]), 120)
        assert "key_epoch" not in cluster.get_node_status("operator-op10")
        cluster.kill_node(*(node.name for node in cluster.list_nodes()))


def test_line_owners_cannot_certify_a_model_for_any_release(tmp_path, pytestconfig):
    cluster = create_cluster(tmp_path, TOPOLOGY)
    genuine, forged = sign_model(cluster, TRAINER_INDEXES), sign_model(cluster, range(OWNER_COUNT))

    assert verify_model_certificate(genuine, create_roster(cluster.alliance))
    with pytest.raises(VerificationError):
        verify_model_certificate(forged, create_roster(cluster.alliance))
    environment = os.environ | {"PYTHONPATH": str(extract_release(pytestconfig, "415c508") / "src")}
    command = [sys.executable, "-c", RELEASE_SCRIPT, tmp_path]
    results = [
        subprocess.run(command, input=encode_certificate(x), env=environment, capture_output=True)
        for x in (genuine, forged)
    ]
    assert (results[0].stderr, b"VerificationError" in results[1].stderr) == (b"", True)


def test_added_line_owner_is_no_new_or_former_member_of_rounds(tmp_path):
    cluster = create_cluster(tmp_path, TOPOLOGY)
    before = cluster.alliance

    after = change_operators(cluster, late={"trains": False}, grid2={"active": False})

    assert (after.nodes, after.added_operator_indexes) == (before.nodes, ())
    assert create_roster(after).public_keys.keys() == set(TRAINER_INDEXES)
    assert after.departure_rounds == dict.fromkeys([*range(OWNER_COUNT), 20], -1)


def test_line_owner_needs_cluster_version_6(tmp_path):
    text = TOPOLOGY.replace(", trains = false", "").replace(
        "[training]", "[training]\nenabled=false"
    )
    cluster = create_cluster(tmp_path, text, active_version=5)

    with pytest.raises(InputError, match="trains = false needs cluster version 6"):
        change_operators(cluster, grid0={"trains": False})
