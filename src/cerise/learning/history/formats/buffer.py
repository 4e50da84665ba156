"""Groups readings by series in bounded memory, whatever their order in the file."""

import os
import tempfile
from array import array
from collections.abc import Iterator
from typing import NamedTuple, Self

import numpy as np

from cerise.errors import InputError
from cerise.learning.history.options import MAX_SERIES_COUNT
from cerise.learning.history.series import MAX_NAME_LENGTH, SeriesKind, Timestamps, Values

_WRITE_BUFFER_BYTES = 2**20


class SeriesKey(NamedTuple):
    """The fields of a series that a parser knows. `interval_seconds` is 0 if the file omits it."""

    name: str
    kind: SeriesKind
    unit: str
    interval_seconds: int = 0
    region: str = ""
    channel: str = ""
    is_public: bool = False
    required_channels: tuple[str, ...] = ()


class ReadingBuffer:
    """Readings by series, in an unlinked, owner-only temporary file.

    If `series_names` is not empty, other series are discarded.
    """

    def __init__(self, series_names: tuple[str, ...] = ()) -> None:
        self._series_names = frozenset(series_names)
        self._file = tempfile.TemporaryFile(buffering=_WRITE_BUFFER_BYTES)  # noqa: SIM115
        # Triples of timestamp offset, value offset and byte count.
        self._extents: dict[SeriesKey, array[int]] = {}
        self._last_timestamps: Timestamps | None = None
        self._last_timestamps_offset = 0
        self._size = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        self._file.close()

    def add_readings(self, key: SeriesKey, timestamps: Timestamps, values: Values) -> None:
        """Append readings. Consecutive calls with one `timestamps` object store it once."""
        if self._series_names and key.name not in self._series_names:
            return
        if key not in self._extents:
            self._add_series(key)
        if timestamps is not self._last_timestamps:
            self._last_timestamps, self._last_timestamps_offset = timestamps, self._size
            self._size += self._file.write(timestamps.tobytes())
        self._extents[key].extend((self._last_timestamps_offset, self._size, values.nbytes))
        self._size += self._file.write(values.tobytes())

    def get_keys(self) -> list[SeriesKey]:
        """Return the series in order of first appearance."""
        return list(self._extents)

    def read_readings(self, key: SeriesKey) -> tuple[Timestamps, Values]:
        """Return the timestamps and values of `key` in file order. No more may be added."""
        extents = self._extents[key]
        return (
            np.frombuffer(b"".join(self._read_extents(extents[0::3], extents[2::3])), np.int64),
            np.frombuffer(b"".join(self._read_extents(extents[1::3], extents[2::3])), np.float64),
        )

    def _read_extents(self, offsets: "array[int]", sizes: "array[int]") -> Iterator[bytes]:
        self._file.flush()
        descriptor = self._file.fileno()
        for offset, size in zip(offsets, sizes, strict=True):
            yield os.pread(descriptor, size, offset)

    def _add_series(self, key: SeriesKey) -> None:
        if len(self._extents) == MAX_SERIES_COUNT:
            raise InputError(f"the file has more than {MAX_SERIES_COUNT} series; split it")
        for text in (key.name, key.unit, key.region):
            validate_name(text)
        self._extents[key] = array("q")


def validate_name(name: str) -> None:
    """Raise InputError if `name` is too long or could control a terminal."""
    if len(name) > MAX_NAME_LENGTH or not name.isprintable():
        raise InputError(
            f"name {name[:MAX_NAME_LENGTH]!r} must be up to {MAX_NAME_LENGTH} printable characters"
        )
