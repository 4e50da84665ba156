"""What a partial, flexible or replacing request asked for, as pages carry it."""

import struct
from datetime import datetime

import msgspec

from cerise.config.topology import Topology
from cerise.protocol.codes import MAX_DESTINATION_COUNT
from cerise.protocol.shifts import format_shift_id, get_interval_start

# The layout of `records.TERMS_DTYPE`.
_TERMS_RECORD = struct.Struct(f"<QQIIII{MAX_DESTINATION_COUNT}s")


class ShiftTerms(msgspec.Struct, frozen=True, gc=False):
    """The request behind a shift, whose own fields hold what was granted."""

    replaces: str | None
    requested_power_kw: int
    min_power_kw: int
    earliest_start: datetime
    latest_start: datetime
    destinations: tuple[str, ...]


def list_destinations(topology: Topology, indexes: bytes) -> tuple[str, ...]:
    return tuple(topology.regions[index].name for index in indexes if index < len(topology.regions))


def decode_terms(topology: Topology, terms: bytes, row_index: int) -> ShiftTerms | None:
    """Return the terms of a page's row, or None for a plain request."""
    if not terms:
        return None
    fields = _TERMS_RECORD.unpack_from(terms, row_index * _TERMS_RECORD.size)
    id_high, id_low, power_kw, min_power_kw, earliest, latest, destinations = fields
    if power_kw == 0:
        return None
    return ShiftTerms(
        format_shift_id(id_high, id_low) if id_high else None,
        power_kw,
        min_power_kw,
        get_interval_start(earliest),
        get_interval_start(latest),
        list_destinations(topology, destinations),
    )
