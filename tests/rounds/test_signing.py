"""Signatures, certificates, the signing record and the parsers of untrusted bytes."""

import contextlib
from pathlib import Path

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec import structs

from cerise.cluster.membership import apply_topology
from cerise.config.alliance import load_alliance
from cerise.config.layout import ClusterDirectory
from cerise.errors import StorageError
from cerise.rounds.certificates import (
    ModelStatement,
    decode_certificate,
    encode_certificate,
    verify_model_certificate,
)
from cerise.rounds.operator.signing_record import SigningRecord
from cerise.rounds.refusals import RefusedError
from cerise.rounds.roster import create_roster
from cerise.rounds.signing import Certificate, Roster, VerificationError, decode_statement
from cerise.rounds.statements import Endorsement, Header
from tests.rounds.log_commands import certify, contribute
from tests.rounds.scripted_aggregator import ROSTER, SIGNERS
from tests.support.clusters import create_cluster, format_topology

STATEMENT = decode_statement(certify(0, 1, bytes(32)).signed.payload, ModelStatement)
CERTIFICATE = Certificate(
    SIGNERS[0].sign_statement(STATEMENT).payload,
    {signer.operator_index: signer.sign_statement(STATEMENT).signature for signer in SIGNERS[:10]},
)
mutations = st.lists(
    st.tuples(st.integers(0, 4000), st.integers(0, 3), st.binary(max_size=4)),
    min_size=1,
    max_size=4,
)
seeded = settings(derandomize=True, deadline=None, max_examples=300)


def mutate_bytes(data: bytes, changes: list[tuple[int, int, bytes]]) -> bytes:
    for position, deleted_count, inserted in changes:
        position %= len(data)
        data = data[:position] + inserted + data[position + deleted_count :]
    return data


def test_certificate_is_bound_to_its_alliance_and_to_distinct_signers() -> None:
    assert verify_model_certificate(CERTIFICATE, ROSTER) == STATEMENT
    other_alliance = Roster("other", ROSTER.public_keys, ROSTER.active_indexes)
    one_signer = Certificate(
        CERTIFICATE.payload, dict.fromkeys(range(14), CERTIFICATE.signatures[0])
    )

    with pytest.raises(VerificationError, match="0 valid signatures"):
        verify_model_certificate(CERTIFICATE, other_alliance)
    with pytest.raises(VerificationError, match="1 valid signatures"):
        verify_model_certificate(one_signer, ROSTER)


def test_former_member_signs_nothing_new_and_its_old_certificates_stay_valid() -> None:
    roster = Roster(ROSTER.alliance_id, ROSTER.public_keys, ROSTER.active_indexes[1:])

    assert verify_model_certificate(CERTIFICATE, roster) == STATEMENT
    with pytest.raises(VerificationError, match="no valid signature"):
        roster.verify_signed(SIGNERS[0].sign_statement(STATEMENT), ModelStatement)


def test_statement_without_its_type_tag_is_refused() -> None:
    fields = {"epoch": 1, "manifest_digest": bytes(32), "round_number": 1}

    with pytest.raises(VerificationError):
        decode_statement(msgspec.msgpack.encode(fields), Endorsement)


def test_newer_certificate_format_is_refused() -> None:
    with pytest.raises(VerificationError, match="format_version=2"):
        decode_certificate(b'{"format_version": 2, "certificate": []}')


@seeded
@given(mutations)
def test_changed_certificate_never_certifies_another_statement(changes: list) -> None:
    document = mutate_bytes(encode_certificate(CERTIFICATE), changes)

    with contextlib.suppress(VerificationError):
        assert verify_model_certificate(decode_certificate(document), ROSTER) == STATEMENT


@seeded
@given(mutations)
def test_header_has_one_encoding(changes: list) -> None:
    original = contribute(3, 7).signed.payload
    payload = mutate_bytes(original, changes)

    with contextlib.suppress(VerificationError):
        is_same = decode_statement(payload, Header) == decode_statement(original, Header)
        assert is_same == (payload == original)


def test_deeply_nested_input_is_refused() -> None:
    with pytest.raises(VerificationError):
        decode_certificate(b'{"format_version": 1, "x": ' + b"[" * 100_000)


def test_signing_record_survives_a_restart_and_refuses_a_damaged_file(tmp_path: Path) -> None:
    path = tmp_path / "signed.json"
    SigningRecord(path).record_choice("endorsement", 5, b"first")
    record = SigningRecord(path)

    record.record_choice("endorsement", 5, b"first")
    for round_number, digest in ((5, b"second"), (4, b"first")):
        with pytest.raises(RefusedError):
            record.record_choice("endorsement", round_number, digest)
    path.write_bytes(path.read_bytes()[:-3])
    with pytest.raises(StorageError):
        SigningRecord(path)


def remove_members(count: int, departure_round: int) -> Roster:
    departures = dict.fromkeys(range(count), departure_round)
    return Roster(ROSTER.alliance_id, ROSTER.public_keys, ROSTER.active_indexes[count:], departures)


def create_certificate(contributor_indexes: range, signer_count: int = 10) -> Certificate:
    statement = structs.replace(STATEMENT, contributor_indexes=tuple(contributor_indexes))
    signed = [signer.sign_statement(statement) for signer in SIGNERS[:signer_count]]
    return Certificate(signed[0].payload, {each.operator_index: each.signature for each in signed})


def test_former_member_does_not_count_for_a_round_after_it_left() -> None:
    # Holders that know of the departure refuse a manifest with that operator's contribution.
    certificate = create_certificate(range(1, 11))

    assert verify_model_certificate(certificate, remove_members(1, STATEMENT.round_number))
    with pytest.raises(VerificationError, match="9 valid signatures"):
        verify_model_certificate(certificate, remove_members(1, STATEMENT.round_number - 1))


def test_late_departure_of_a_contributor_needs_five_members_to_attest_it() -> None:
    certificate, round_number = create_certificate(range(10)), STATEMENT.round_number

    assert verify_model_certificate(certificate, remove_members(10, round_number))
    assert verify_model_certificate(certificate, remove_members(5, round_number - 1))
    with pytest.raises(VerificationError, match="4 valid signatures by members"):
        verify_model_certificate(certificate, remove_members(6, round_number - 1))
    with pytest.raises(VerificationError, match="9 valid signatures"):
        verify_model_certificate(create_certificate(range(10), 9), remove_members(1, -1))


def test_manifest_records_the_round_in_which_an_operator_leaves(tmp_path: Path) -> None:
    topology = create_cluster(
        tmp_path, format_topology(operator_count=11, settings="")
    ).alliance.topology
    operators = (*topology.operators[:10], structs.replace(topology.operators[10], active=False))

    apply_topology(ClusterDirectory(tmp_path), structs.replace(topology, operators=operators))

    assert create_roster(load_alliance(tmp_path)).departure_rounds == {10: 0}
    assert create_roster(load_alliance(tmp_path)).earlier_rosters == (tuple(range(11)),)
