"""Operator signatures over statements, and certificates of a quorum of them.

A signature covers the format version, the alliance ID and the statement's type tag, so it is
valid for one kind of statement in one alliance.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cerise.config.training import MAX_HOLDER_COUNT
from cerise.config.training import THRESHOLD as THRESHOLD
from cerise.errors import CeriseError

# Most operators that may deviate from the protocol without breaking a guarantee.
MAX_DISHONEST_COUNT = 4
_SIGNATURE_DOMAIN = b"cerise-rounds-statement-1\0"


class VerificationError(CeriseError):
    """A signature, digest, proof or certificate from another party is invalid."""

    exit_code = 6


class Statement(msgspec.Struct, frozen=True, tag=True, kw_only=True, forbid_unknown_fields=True):
    """Base of everything that an operator signs. The class name is the type tag."""


StatementType = TypeVar("StatementType", bound=Statement)


class Signed(msgspec.Struct, frozen=True):
    """A MessagePack-encoded statement with one operator's signature."""

    operator_index: int
    payload: bytes
    signature: bytes


class Certificate(msgspec.Struct, frozen=True, omit_defaults=True):
    """A MessagePack-encoded statement with signatures by operator index."""

    payload: bytes
    signatures: dict[int, bytes]
    # From cluster version 5: the signers' MemberLists, if a model's signer did not contribute.
    member_lists: tuple[Signed, ...] = ()


def encode_statement(statement: Statement) -> bytes:
    """Return the bytes that are signed. Equal statements give equal bytes."""
    return msgspec.msgpack.encode(statement, order="deterministic")


def decode_statement(payload: bytes, statement_type: type[StatementType]) -> StatementType:
    """Decode `payload` without checking any signature. Only the canonical encoding is accepted."""
    try:
        statement = msgspec.msgpack.decode(payload, type=statement_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise VerificationError(f"malformed {statement_type.__name__}: {error}") from None
    # msgspec accepts a missing tag, which would let one statement type pass for another.
    if encode_statement(statement) != payload:
        raise VerificationError(f"{statement_type.__name__} is not in its canonical encoding")
    return statement


@dataclass(frozen=True)
class Roster:
    """The operators' signature keys.

    `public_keys` includes former members, whose signatures keep older certificates valid.
    `active_indexes` holds the current members in increasing order.
    """

    alliance_id: str
    public_keys: Mapping[int, Ed25519PublicKey]
    active_indexes: tuple[int, ...]
    # The round in which the authority signed a former member's departure, by operator index.
    departure_rounds: Mapping[int, int] = field(default_factory=dict)
    # The `active_indexes` of earlier manifests, oldest first. An operator may still have any one.
    earlier_rosters: tuple[tuple[int, ...], ...] = ()
    # With more current members than this, a committee holds the key.
    max_holder_count: int = MAX_HOLDER_COUNT

    def is_signature_valid(self, operator_index: int, payload: bytes, signature: bytes) -> bool:
        """Return whether the operator, current or former, signed `payload`."""
        public_key = self.public_keys.get(operator_index)
        if public_key is None:
            return False
        try:
            public_key.verify(signature, _bind_payload(self.alliance_id, payload))
        except InvalidSignature:
            return False
        return True

    def verify_signed(
        self, signed: Signed, statement_type: type[StatementType], round_number: int | None = None
    ) -> StatementType:
        """Return the statement if a member signed it, or raise VerificationError.

        That is a current member, or with `round_number` also one that left in that round or later.
        """
        is_member = signed.operator_index in self.active_indexes or (
            round_number is not None
            and round_number <= self.departure_rounds.get(signed.operator_index, -1)
        )
        if not is_member or not self.is_signature_valid(
            signed.operator_index, signed.payload, signed.signature
        ):
            raise VerificationError(
                f"{statement_type.__name__} has no valid signature "
                f"by operator_index={signed.operator_index}"
            )
        return decode_statement(signed.payload, statement_type)

    def verify_certificate(
        self,
        certificate: Certificate,
        statement_type: type[Statement],
        round_number: int,
        participant_indexes: Collection[int],
    ) -> None:
        """Raise VerificationError unless THRESHOLD operators of `round_number` signed it.

        An operator takes part until its departure reaches the nodes, which can be any time after
        its departure round. Its signature then counts only if it is in `participant_indexes`, for
        which an honest operator must have signed before it knew of the departure. More
        than MAX_DISHONEST_COUNT signers must not have left, so that one of those is honest.
        """
        valid_count = member_count = 0
        for index, signature in certificate.signatures.items():
            is_member = round_number <= self.departure_rounds.get(index, round_number)
            if (is_member or index in participant_indexes) and self.is_signature_valid(
                index, certificate.payload, signature
            ):
                valid_count += 1
                member_count += is_member
            if valid_count >= THRESHOLD and member_count > MAX_DISHONEST_COUNT:
                return
        if valid_count >= THRESHOLD:
            raise VerificationError(
                f"the {statement_type.__name__} certificate has {member_count} valid signatures by "
                f"members as of round {round_number} and needs {MAX_DISHONEST_COUNT + 1}"
            )
        raise VerificationError(
            f"the {statement_type.__name__} certificate has {valid_count} valid signatures by "
            f"operators of alliance {self.alliance_id} and needs {THRESHOLD}"
        )


@dataclass(frozen=True)
class Signer:
    """One operator's private signature key."""

    alliance_id: str
    operator_index: int
    private_key: Ed25519PrivateKey

    def sign_statement(self, statement: Statement) -> Signed:
        """Sign `statement`. Ed25519 is deterministic, so signing again gives the same bytes."""
        payload = encode_statement(statement)
        signature = self.private_key.sign(_bind_payload(self.alliance_id, payload))
        return Signed(self.operator_index, payload, signature)


def _bind_payload(alliance_id: str, payload: bytes) -> bytes:
    return b"".join((_SIGNATURE_DOMAIN, alliance_id.encode(), b"\0", payload))
