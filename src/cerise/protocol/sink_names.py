"""A sink's name determines its number, so no request waits for a lookup.

The number has 16 bits, and is unique in the sink's region. A request has 15 further bits of the
name's CRC-32, by which its source tells a misspelled name from the sink with the same number.
"""

import functools
import re
import struct
import zlib

from cerise.errors import InputError
from cerise.protocol.codes import SINK_COUNTER_BASE, SINK_REQUEST_MARK, Status

NAME_PATTERN = "[a-z][a-z0-9_-]{0,63}"
# No name has this character.
_PLACEHOLDER_PREFIX = "#"
# A response's destination, status and sink number. A rejection has its pause instead.
_SINK_FIELDS = struct.Struct("<31xB16xB11xH")


def normalize_name(name: str) -> str:
    """Return `name` in lower case, or raise InputError."""
    normalized = name.strip().lower()
    if re.fullmatch(NAME_PATTERN, normalized) is None:
        raise InputError(
            f"sink={name[:80]!r} is invalid; use up to 64 ASCII letters, digits, hyphens and "
            "underscores, starting with a letter"
        )
    return normalized


@functools.lru_cache(maxsize=4096)
def encode_name(name: str) -> bytes:
    """Return bytes 44 to 47 of a request into the sink. The middle two are its number."""
    code = zlib.crc32(normalize_name(name).encode()) | SINK_REQUEST_MARK
    return code.to_bytes(4, "little")


def compute_number(name: str) -> int:
    """Return the sink's number. No sink can have a name for which it is 0."""
    return int.from_bytes(encode_name(name)[1:3], "little")


def compute_counter(name: str) -> int:
    return SINK_COUNTER_BASE + compute_number(name)


def compute_check(name: str) -> int:
    """Return the other two bytes of `encode_name`, which are never 0."""
    return int.from_bytes(encode_name(name)[::3], "little")


class SinkDirectory:
    """The names that a client or gateway has learned. Responses have only numbers."""

    def __init__(self) -> None:
        self._names: dict[tuple[int, int], str] = {}

    def add_names(self, names_by_region: dict[int, list[str]]) -> None:
        for region_index, names in names_by_region.items():
            for name in names:
                self._names[region_index, compute_number(name)] = name

    def lacks_name(self, records: bytes, record_size: int) -> bool:
        """Return whether one of the responses or rows in `records` has an unknown sink."""
        for offset in range(0, len(records), record_size):
            destination, status, number = _SINK_FIELDS.unpack_from(records, offset)
            if number and status != Status.REJECTED and (destination, number) not in self._names:
                return True
        return False

    def get_name(self, region_index: int, number: int) -> str:
        """Return the sink's name, or else a placeholder for `parse_placeholder`."""
        return self._names.get((region_index, number)) or f"{_PLACEHOLDER_PREFIX}{number}"


def parse_placeholder(name: str | None) -> int | None:
    """Return the number of a sink whose name was unknown, and None for any other `name`."""
    return int(name[1:]) if name and name.startswith(_PLACEHOLDER_PREFIX) else None
