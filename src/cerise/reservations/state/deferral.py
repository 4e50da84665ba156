"""The bytes of a *unit*: a message after its TERMS message, if it has one (`table/deferral.py`)."""

from cerise.protocol.codes import Kind
from cerise.reservations.records import MESSAGE_DTYPE

MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
KIND_OFFSET = MESSAGE_DTYPE.fields["kind"][1]  # type: ignore[index]
_TERMS = Kind.TERMS.value


def get_last_kind(data: bytes | memoryview) -> int:
    return data[KIND_OFFSET - MESSAGE_SIZE]


def get_trailing_terms(data: bytes | memoryview) -> bytes:
    """Return the last message of `data` if it belongs to the one that follows, or else nothing."""
    return bytes(data[-MESSAGE_SIZE:]) if get_last_kind(data) == _TERMS else b""


def get_unit(data: bytes, index: int) -> bytes:
    """Return the message at `index`, after its TERMS message if it has one."""
    has_terms = index > 0 and data[(index - 1) * MESSAGE_SIZE + KIND_OFFSET] == _TERMS
    return data[(index - has_terms) * MESSAGE_SIZE : (index + 1) * MESSAGE_SIZE]
