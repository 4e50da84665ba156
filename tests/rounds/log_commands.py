"""Round log commands with blank signatures. The leader checks signatures, and the log does not."""

from cerise.rounds.certificates import ModelStatement, compute_digest, create_file_reference
from cerise.rounds.log import commands
from cerise.rounds.records import KeySummary
from cerise.rounds.signing import Signed, Statement, encode_statement
from cerise.rounds.statements import Endorsement, Header, PartialDecryption

INITIAL_DIGEST = compute_digest(b"initial model")


def wrap_statement(operator_index: int, statement: Statement) -> Signed:
    return Signed(operator_index, encode_statement(statement), b"")


def activate_epoch(epoch: int = 1, first_round: int = 0) -> commands.ActivateEpoch:
    return commands.ActivateEpoch(KeySummary(epoch, first_round, tuple(range(14))), 10, b"")


def contribute(
    operator_index: int,
    round_number: int,
    parent_digest: bytes = INITIAL_DIGEST,
    epoch: int = 1,
    ciphertext: bytes = b"",
) -> commands.AddContribution:
    header = Header(
        operator_index=operator_index,
        epoch=epoch,
        public_key_digest=bytes(32),
        round_number=round_number,
        parent_digest=parent_digest,
        chunk_digests=(compute_digest(ciphertext),),
    )
    return commands.AddContribution(wrap_statement(operator_index, header))


def endorse(
    operator_index: int, round_number: int, manifest_digest: bytes, epoch: int = 1
) -> commands.AddEndorsement:
    statement = Endorsement(epoch=epoch, round_number=round_number, manifest_digest=manifest_digest)
    return commands.AddEndorsement(wrap_statement(operator_index, statement))


def decrypt(
    operator_index: int, round_number: int, manifest_digest: bytes
) -> commands.AddPartialDecryption:
    statement = PartialDecryption(
        round_number=round_number, manifest_digest=manifest_digest, chunk_digests=()
    )
    return commands.AddPartialDecryption(wrap_statement(operator_index, statement))


def certify(
    operator_index: int,
    round_number: int,
    manifest_digest: bytes,
    parent_digest: bytes = INITIAL_DIGEST,
    model: bytes = b"model",
) -> commands.AddCertification:
    statement = ModelStatement(
        epoch=1,
        round_number=round_number,
        parent_digest=parent_digest,
        manifest_digest=manifest_digest,
        contributor_indexes=(),
        training_file=create_file_reference(model),
        inference_file=create_file_reference(b""),
    )
    return commands.AddCertification(wrap_statement(operator_index, statement), 2.0, 0)
