"""The bytes of a *unit*: a message after its OPTIONS message, if any (`table/deferral.py`)."""

from cerise.protocol.codes import Kind
from cerise.reservations.records import MESSAGE_DTYPE

MESSAGE_SIZE = MESSAGE_DTYPE.itemsize
KIND_OFFSET = MESSAGE_DTYPE.fields["kind"][1]  # type: ignore[index]
_OPTIONS = Kind.OPTIONS.value


def get_last_kind(data: bytes | memoryview) -> int:
    return data[KIND_OFFSET - MESSAGE_SIZE]


def get_trailing_options(data: bytes | memoryview) -> bytes:
    """Return the last message of `data` if it belongs to the one that follows, or else nothing."""
    return bytes(data[-MESSAGE_SIZE:]) if get_last_kind(data) == _OPTIONS else b""


def get_unit(data: bytes, index: int) -> bytes:
    """Return the message at `index`, after its OPTIONS message if it has one."""
    has_options = index > 0 and data[(index - 1) * MESSAGE_SIZE + KIND_OFFSET] == _OPTIONS
    return data[(index - has_options) * MESSAGE_SIZE : (index + 1) * MESSAGE_SIZE]
