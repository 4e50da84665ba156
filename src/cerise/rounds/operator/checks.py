"""What an operator verifies for itself, because aggregators are untrusted."""

from collections.abc import Iterable, Mapping

from cerise.crypto import RoundCipher
from cerise.rounds.signing import THRESHOLD, Roster, Signed, StatementType, VerificationError
from cerise.rounds.statements import Header


def verify_header(
    signed: Signed, roster: Roster, cipher: RoundCipher, round_number: int, parent_digest: bytes
) -> Header:
    """Return the header if a member signed it for this key, round and parent."""
    # A sealed manifest cannot drop the header of an operator that leaves during the round.
    header = roster.verify_signed(signed, Header, round_number)
    public_key = cipher.public_key
    for name, is_valid in (
        ("operator_index", header.operator_index == signed.operator_index),
        ("key holder", header.operator_index in public_key.members),
        ("epoch", header.epoch == public_key.epoch),
        ("public_key_digest", header.public_key_digest == public_key.digest),
        ("round_number", header.round_number == round_number),
        ("parent_digest", header.parent_digest == parent_digest),
        ("chunk count", len(header.chunk_digests) == cipher.chunk_count),
    ):
        if not is_valid:
            raise VerificationError(
                f"the header of operator_index={signed.operator_index} in round {round_number} "
                f"has the wrong {name}"
            )
    return header


def verify_manifest(
    manifest: Mapping[int, Signed],
    roster: Roster,
    cipher: RoundCipher,
    round_number: int,
    parent_digest: bytes,
) -> list[Header]:
    """Return the headers in operator order if at least 10 distinct members signed one each."""
    if any(operator_index != signed.operator_index for operator_index, signed in manifest.items()):
        raise VerificationError(
            f"the manifest of round {round_number} repeats or mislabels a header"
        )
    if len(manifest) < THRESHOLD:
        raise VerificationError(
            f"the manifest of round {round_number} has {len(manifest)} contributions; "
            f"{THRESHOLD} are required"
        )
    return [
        verify_header(manifest[operator_index], roster, cipher, round_number, parent_digest)
        for operator_index in sorted(manifest)
    ]


def select_statements(
    signed_statements: Iterable[Signed],
    statement_type: type[StatementType],
    roster: Roster,
    signer_indexes: tuple[int, ...],
) -> dict[int, StatementType]:
    """Return the validly signed statements of `signer_indexes`, and drop the rest."""
    statements = {}
    for signed in signed_statements:
        if signed.operator_index in signer_indexes:
            try:
                statements[signed.operator_index] = roster.verify_signed(signed, statement_type)
            except VerificationError:
                continue
    return statements
