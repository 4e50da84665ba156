"""Creates, checks, loads and stores the hints that `kernels/hints.py` describes."""

from collections.abc import Iterable, Mapping

import numpy as np

from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.protocol.codes import MAX_POWER_KW
from cerise.protocol.records import view_bytes, view_records
from cerise.reservations.kernels.hints import (
    MAX_RUN_COUNT,
    RUN_DTYPE,
    TABLE_SIZE,
    encode_runs,
    load_runs,
)
from cerise.reservations.kernels.layout import RING_LENGTH, Hints, State

_FIRST_RUN_LENGTH_FORMAT = 4


def create_hints(direction_count: int) -> Hints:
    """Return hints that limit nothing."""
    return Hints(
        np.full((direction_count, RING_LENGTH), MAX_POWER_KW, np.int32),
        np.zeros((direction_count, MAX_OPERATOR_COUNT), np.bool_),
        np.empty((direction_count, MAX_OPERATOR_COUNT, RING_LENGTH), np.int32),
    )


def encode_hints(state: State, directions: Iterable[int], operator_count: int) -> dict[int, bytes]:
    """Return the hint of each of the owned `directions`."""
    runs = np.empty(MAX_RUN_COUNT, RUN_DTYPE)
    return {
        direction: runs[: encode_runs(state, direction, operator_count, runs)].tobytes()
        for direction in directions
    }


def is_valid_hint(hint: bytes) -> bool:
    if len(hint) % RUN_DTYPE.itemsize or len(hint) > MAX_RUN_COUNT * RUN_DTYPE.itemsize:
        return False
    indexes = np.frombuffer(hint, RUN_DTYPE)["index"]
    return not hint or bool(indexes[-1] < TABLE_SIZE and (indexes[:-1] < indexes[1:]).all())


def load_hints(hints: Hints, encoded: Mapping[int, bytes], format_version: int) -> None:
    for direction, hint in encoded.items():
        if direction >= len(hints.free_kw):
            continue
        if format_version >= _FIRST_RUN_LENGTH_FORMAT:
            free_kw, has_allowance, allowed_kw = (array[direction] for array in hints)
            load_runs(free_kw, has_allowance, allowed_kw, view_records(hint, RUN_DTYPE))
        else:
            hints.free_kw[direction] = np.frombuffer(hint, "<i4")


def dump_allowances(hints: Hints) -> bytes:
    """Return `has_allowance`, followed by the rows of `allowed_kw` that it selects."""
    return hints.has_allowance.tobytes() + hints.allowed_kw[hints.has_allowance].tobytes()


def load_allowances(hints: Hints, dump: bytes) -> None:
    """Reverse `dump_allowances`. A snapshot before version 4 has an empty `dump`."""
    if dump:
        flag_count = hints.has_allowance.size
        view_bytes(hints.has_allowance.reshape(-1))[:] = dump[:flag_count]
        rows = np.frombuffer(dump[flag_count:], "<i4").reshape(-1, RING_LENGTH)
        hints.allowed_kw[hints.has_allowance] = rows
