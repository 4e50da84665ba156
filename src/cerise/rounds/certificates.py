"""Model certificates: what 10 operators sign about a model, and how anybody checks a file."""

import contextlib
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from blake3 import blake3

from cerise.errors import StorageError
from cerise.rounds.signing import (
    MAX_DISHONEST_COUNT,
    Certificate,
    Roster,
    Signed,
    Statement,
    VerificationError,
    decode_statement,
)
from cerise.versioning import decode_versioned_json

CERTIFICATE_FORMAT_VERSION = 1
CHUNK_SIZE = 1 << 20
MAX_CHUNK_COUNT = 8192

Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
Count = Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
ChunkDigests = Annotated[tuple[Digest, ...], msgspec.Meta(max_length=MAX_CHUNK_COUNT)]
FileKind = Literal["training", "inference"]


def compute_digest(data: bytes | memoryview) -> bytes:
    """Return the BLAKE3 digest that addresses every chunk and file."""
    return blake3(data).digest()


def split_chunks(data: bytes | memoryview) -> Iterator[memoryview]:
    """Yield the CHUNK_SIZE pieces of a file. The last may be shorter."""
    view = memoryview(data)
    return (view[offset : offset + CHUNK_SIZE] for offset in range(0, len(view), CHUNK_SIZE))


class FileReference(msgspec.Struct, frozen=True):
    """A model file: its BLAKE3 digest, and the digest of each chunk."""

    digest: Digest
    size: Count
    chunk_digests: ChunkDigests

    def verify_content(self, data: bytes | memoryview) -> None:
        """Raise VerificationError unless `data` is this file."""
        actual_digest = compute_digest(data)
        if actual_digest != self.digest:
            raise VerificationError(
                f"the file has digest {actual_digest.hex()} and {len(data)} bytes; its certificate "
                f"states {self.digest.hex()} and {self.size} bytes"
            )


def create_file_reference(data: bytes | memoryview) -> FileReference:
    """Return the reference to the file with content `data`."""
    chunk_digests = tuple(map(compute_digest, split_chunks(data)))
    return FileReference(compute_digest(data), len(data), chunk_digests)


class ModelStatement(Statement, frozen=True, kw_only=True):
    """A model as its certificate describes it. `round_number` is the model's version.

    `training_file` holds the weights and the optimizer state; `inference_file` is what sites load.
    """

    epoch: Count
    round_number: Count
    parent_digest: Digest
    manifest_digest: Digest
    contributor_indexes: tuple[Count, ...]
    training_file: FileReference
    inference_file: FileReference

    def get_file(self, kind: FileKind) -> FileReference:
        """Return the reference to the file of that kind."""
        return self.training_file if kind == "training" else self.inference_file


class MemberList(Statement, frozen=True, kw_only=True):
    """The members in a holder's alliance manifest when it signed the model of `round_number`.

    It is separate from ModelStatement, because sites of release 0.3.0 refuse a new field there.
    """

    round_number: Count
    member_indexes: Annotated[tuple[Count, ...], msgspec.Meta(max_length=64)]


def select_member_lists(
    certificate: Certificate, roster: Roster, round_number: int
) -> tuple[Signed, ...]:
    """Return the valid MemberLists of `round_number`, at most one for each member of that round."""
    signed_by_operator = {}
    for signed in certificate.member_lists:
        with contextlib.suppress(VerificationError):
            if roster.verify_signed(signed, MemberList, round_number).round_number == round_number:
                signed_by_operator[signed.operator_index] = signed
    return tuple(signed_by_operator.values())


def count_memberships(member_lists: Iterable[Signed]) -> Counter[int]:
    """Return how many of `member_lists` contain each operator index."""
    statements = (decode_statement(signed.payload, MemberList) for signed in member_lists)
    return Counter(index for each in statements for index in set(each.member_indexes))


def verify_model_certificate(certificate: Certificate, roster: Roster) -> ModelStatement:
    """Return the certified statement, or raise VerificationError."""
    statement = decode_statement(certificate.payload, ModelStatement)
    counts = count_memberships(select_member_lists(certificate, roster, statement.round_number))
    participant_indexes = {index for index, count in counts.items() if count > MAX_DISHONEST_COUNT}
    participant_indexes.update(statement.contributor_indexes)
    roster.verify_certificate(
        certificate, ModelStatement, statement.round_number, participant_indexes
    )
    return statement


class _CertificateDocument(msgspec.Struct):
    format_version: int
    certificate: Certificate


def encode_certificate(certificate: Certificate) -> bytes:
    """Return the JSON document that is stored beside an exported model and served to sites."""
    return msgspec.json.encode(_CertificateDocument(CERTIFICATE_FORMAT_VERSION, certificate))


def decode_certificate(document: bytes) -> Certificate:
    """Parse the output of `encode_certificate` without checking signatures."""
    try:
        return decode_versioned_json(
            document, "the model certificate", _CertificateDocument, CERTIFICATE_FORMAT_VERSION
        ).certificate
    except StorageError as error:
        raise VerificationError(str(error)) from None


def get_certificate_path(model_path: Path) -> Path:
    """Return where the certificate of an exported model file is stored."""
    return model_path.with_name(f"{model_path.name}.certificate.json")
