"""Converts stored shifts to Arrow tables and settlement totals, without Python per row."""

from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import MAX_OPERATOR_COUNT, MAX_REGION_COUNT, Topology
from cerise.protocol.changes import convert_to_interval
from cerise.protocol.codes import (
    INTERVAL_MS,
    INTERVAL_SECONDS,
    SITE_INDEX_BITS,
    STAMP_COUNTER_BITS,
    Reason,
    Status,
)
from cerise.protocol.control import ShiftFilter
from cerise.protocol.lines import get_operator_name
from cerise.protocol.records import SHIFT_DTYPE, Records
from cerise.protocol.shifts import ShiftCodec, get_unix_seconds

_KW_MS_PER_MWH = 1000 * 3_600_000
_NEVER_MS = 2**62
_HEX_PAIRS = np.frombuffer(bytes(range(256)).hex().encode(), np.uint16)
_UUID_GROUPS = ((0, 8), (8, 12), (12, 16), (16, 20), (20, 32))
_NAME = pa.dictionary(pa.int32(), pa.string())

SHIFT_SCHEMA = pa.schema(
    {
        "id": pa.string(),
        "operator": _NAME,
        "site_index": pa.int32(),
        "source": _NAME,
        "destination": _NAME,
        "route": _NAME,
        "power_kw": pa.int64(),
        "start": pa.timestamp("s", "UTC"),
        "end": pa.timestamp("s", "UTC"),
        "status": _NAME,
        "reason": _NAME,
        "decided_at": pa.timestamp("ms", "UTC"),
        "ended_at": pa.timestamp("ms", "UTC"),
        "energy_mwh": pa.float64(),
    },
    metadata={"cerise_export_version": "1"},
)
SUMMARY_SCHEMA = pa.schema(
    {
        "operator": pa.string(),
        "source": pa.string(),
        "destination": pa.string(),
        "shift_count": pa.int64(),
        "energy_mwh": pa.float64(),
    },
    metadata=SHIFT_SCHEMA.metadata,
)


@dataclass(frozen=True, kw_only=True)
class ExportQuery:
    """Selects the shifts whose window meets `start` to `end`, or that were reserved at `moment`.

    A shift is reserved within its window, from its acceptance until it is cancelled or revoked.
    Its energy counts for that time, clipped to `start` and `end`.
    """

    start: datetime | None = None
    end: datetime | None = None
    moment: datetime | None = None
    include_refused: bool = False

    def create_filter(self, direction: int | None) -> ShiftFilter:
        """Return the conditions that a replica can apply."""
        start_interval = convert_to_interval("start", self.moment or self.start, round_up=False)
        end_interval = convert_to_interval("end", self.end, round_up=True)
        if self.moment is not None and start_interval is not None:
            end_interval = start_interval + 1
        return ShiftFilter(
            direction=direction,
            start_interval=start_interval,
            end_interval=end_interval,
            include_refused=self.include_refused,
        )

    def select_rows(self, page: bytes) -> tuple[Records, NDArray[np.float64]]:
        """Return the selected rows of a page from `scan_shifts`, and the MWh of each."""
        rows = np.frombuffer(page, SHIFT_DTYPE)
        decided_ms, ended_ms = (
            _get_times_ms(rows["decided_stamp"]),
            _get_times_ms(rows["ended_stamp"]),
        )
        window_start_ms = rows["start_interval"].astype(np.int64) * INTERVAL_MS
        window_end_ms = window_start_ms + rows["interval_count"].astype(np.int64) * INTERVAL_MS
        start_ms = np.maximum(window_start_ms, decided_ms)
        end_ms = np.minimum(window_end_ms, np.where(ended_ms > 0, ended_ms, _NEVER_MS))
        is_refused = rows["status"] == Status.REFUSED
        was_accepted = (decided_ms > 0) & ~is_refused
        is_selected = was_accepted | (is_refused & self.include_refused)
        if self.moment is not None:
            moment_ms = _convert_to_ms(self.moment, 0)
            is_selected = was_accepted & (start_ms <= moment_ms) & (moment_ms < end_ms)
        duration_ms = end_ms.clip(max=_convert_to_ms(self.end, _NEVER_MS)) - start_ms.clip(
            min=_convert_to_ms(self.start, 0)
        )
        energy_mwh = duration_ms.clip(min=0) * was_accepted * rows["power_kw"] / _KW_MS_PER_MWH
        return rows.compress(is_selected), energy_mwh[is_selected]


def _convert_to_ms(moment: datetime | None, default_ms: int) -> int:
    return default_ms if moment is None else round(get_unix_seconds("time", moment) * 1000)


def _get_times_ms(stamps: NDArray[np.uint64]) -> NDArray[np.int64]:
    return (stamps >> STAMP_COUNTER_BITS).astype(np.int64)


def _list_region_names(topology: Topology) -> list[str]:
    names = [region.name for region in topology.regions]
    return names + [f"region{index}" for index in range(len(names), MAX_REGION_COUNT)]


def _list_operator_names(topology: Topology) -> list[str]:
    return [get_operator_name(topology, index) for index in range(MAX_OPERATOR_COUNT)]


def _create_names(indexes: NDArray[np.integer], names: list[str]) -> pa.Array:
    return pa.DictionaryArray.from_arrays(indexes.astype(np.int32), pa.array(names, pa.string()))


def _create_code_names(codes: NDArray[np.uint8], code_type: type[IntEnum]) -> pa.Array:
    """Return the lower-case names of `codes`. Code 0 is null."""
    names = [str(value) for value in range(max(int(codes.max(initial=0)), *code_type) + 1)]
    for code in code_type:
        names[code] = code.name.lower()
    return pa.DictionaryArray.from_arrays(pa.array(codes.astype(np.int32), mask=codes == 0), names)


def format_shift_ids(id_high: NDArray[np.uint64], id_low: NDArray[np.uint64]) -> pa.Array:
    """Return the text of the UUIDs with these halves."""
    halves = np.empty((len(id_high), 2), ">u8")
    halves[:, 0], halves[:, 1] = id_high, id_low
    digits = _HEX_PAIRS.take(halves.view(np.uint8)).view(np.uint8)
    text = np.full((len(halves), 36), ord("-"), np.uint8)
    for hyphen_count, (start, end) in enumerate(_UUID_GROUPS):
        text[:, start + hyphen_count : end + hyphen_count] = digits[:, start:end]
    offsets = np.arange(0, text.size + 1, 36, dtype=np.int32)
    return pa.StringArray.from_buffers(len(halves), pa.py_buffer(offsets), pa.py_buffer(text))


def _create_routes(codec: ShiftCodec, rows: Records) -> pa.Array:
    buffers = [None, pa.py_buffer(np.ascontiguousarray(rows["route"]))]
    routes = pc.dictionary_encode(
        pa.Array.from_buffers(pa.binary(MAX_ROUTE_LENGTH), len(rows), buffers)
    )
    names = [" ".join(codec.get_route(route)) for route in routes.dictionary.to_pylist()]
    return _create_names(routes.indices.to_numpy(), names)


def create_shift_table(
    codec: ShiftCodec, rows: Records, energy_mwh: NDArray[np.float64]
) -> pa.Table:
    """Return `rows` with SHIFT_SCHEMA."""
    region_names = _list_region_names(codec.topology)
    start_seconds = rows["start_interval"].astype(np.int64) * INTERVAL_SECONDS
    times_ms = [_get_times_ms(rows[name]) for name in ("decided_stamp", "ended_stamp")]
    columns = [
        format_shift_ids(rows["id_high"], rows["id_low"]),
        _create_names(rows["site_key"] >> SITE_INDEX_BITS, _list_operator_names(codec.topology)),
        (rows["site_key"] & (1 << SITE_INDEX_BITS) - 1).astype(np.int32),
        _create_names(rows["source"], region_names),
        _create_names(rows["destination"], region_names),
        _create_routes(codec, rows),
        rows["power_kw"].astype(np.int64),
        start_seconds,
        start_seconds + rows["interval_count"].astype(np.int64) * INTERVAL_SECONDS,
        _create_code_names(rows["status"], Status),
        _create_code_names(rows["reason"], Reason),
        *(pa.array(each, pa.timestamp("ms", "UTC"), mask=each == 0) for each in times_ms),
        energy_mwh,
    ]
    return pa.Table.from_arrays(columns, schema=SHIFT_SCHEMA)


def format_timestamps(table: pa.Table) -> pa.Table:
    """Replace each timestamp column by RFC 3339 text.

    Arrow's CSV writer resolves the time zone for every value, which takes ten times as long as
    the rest of a row.
    """
    for index, field in enumerate(table.schema):
        if pa.types.is_timestamp(field.type):
            values = pc.dictionary_encode(table[index].combine_chunks())
            text = values.dictionary.cast(pa.timestamp(field.type.unit)).cast(pa.string())
            text = pc.binary_join_element_wise(pc.replace_substring(text, " ", "T"), "Z", "")
            column = pa.DictionaryArray.from_arrays(values.indices, text)
            table = table.set_column(index, field.name, column)
    return table


class EnergySummary:
    """Shift counts and MWh by operator, source and destination."""

    _SHAPE = (MAX_OPERATOR_COUNT, MAX_REGION_COUNT, MAX_REGION_COUNT)

    def __init__(self) -> None:
        self._counts = np.zeros(np.prod(self._SHAPE), np.int64)
        self._energy_mwh = np.zeros(len(self._counts))

    def add_rows(self, rows: Records, energy_mwh: NDArray[np.float64]) -> None:
        indexes = (rows["site_key"] >> SITE_INDEX_BITS, rows["source"], rows["destination"])
        keys = np.ravel_multi_index(indexes, self._SHAPE)
        self._counts += np.bincount(keys, minlength=len(self._counts))
        self._energy_mwh += np.bincount(keys, energy_mwh, len(self._counts))

    def create_table(self, topology: Topology) -> pa.Table:
        """Return the groups that have a shift, with SUMMARY_SCHEMA. Energy is rounded to 1 Wh."""
        keys = np.flatnonzero(self._counts)
        operators, sources, destinations = np.unravel_index(keys, self._SHAPE)
        region_names = pa.array(_list_region_names(topology))
        columns = [
            pa.array(_list_operator_names(topology)).take(operators),
            region_names.take(sources),
            region_names.take(destinations),
            self._counts[keys],
            self._energy_mwh[keys].round(6),
        ]
        return pa.Table.from_arrays(columns, schema=SUMMARY_SCHEMA)
