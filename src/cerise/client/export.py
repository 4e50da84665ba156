"""Converts stored shifts to Arrow tables, without Python per row."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import datetime
from enum import IntEnum
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from cerise.config.topology import MAX_OPERATOR_COUNT, MAX_REGION_COUNT, Topology
from cerise.protocol.changes import convert_to_interval
from cerise.protocol.codes import (
    INTERVAL_SECONDS,
    SITE_INDEX_BITS,
    Reason,
    Status,
)
from cerise.protocol.control import KW_MS_PER_MWH, NOT_RELEASED_MS, ShiftFilter, ShiftPage
from cerise.protocol.events import get_start_positions
from cerise.protocol.lines import get_operator_name
from cerise.protocol.records import OVERLAP_DTYPE, SHIFT_DTYPE, TERMS_DTYPE, Records
from cerise.protocol.shifts import ShiftCodec, get_unix_seconds
from cerise.protocol.spans import NEVER_MS, compute_spans_ms, compute_windows_ms, get_times_ms
from cerise.protocol.terms import list_destinations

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
        "replaces": pa.string(),
        "requested_power_kw": pa.int64(),
        "min_power_kw": pa.int64(),
        "earliest_start": pa.timestamp("s", "UTC"),
        "latest_start": pa.timestamp("s", "UTC"),
        "destinations": _NAME,
        "released_at": pa.timestamp("ms", "UTC"),
        "held_mwh": pa.float64(),
        "overlap_mwh": pa.float64(),
        "sink": _NAME,
    },
    metadata={"cerise_export_version": "1"},
)


@dataclass(frozen=True, kw_only=True)
class ExportQuery:
    """Selects the shifts whose window meets `start` to `end`, or that were reserved at `moment`.

    A shift is reserved within its window, from its acceptance until it is cancelled or revoked.
    Its energy counts for that time, clipped to `start` and `end`. `moment` also selects a revoked
    shift that still held a line.
    """

    start: datetime | None = None
    end: datetime | None = None
    moment: datetime | None = None
    include_refused: bool = False
    # Only the shifts that were decided or ended at or after this time.
    since: datetime | None = None
    # Only the shifts of this operator, and of this source region.
    operator_index: int | None = None
    source_index: int | None = None

    def create_filter(self, direction: int | None) -> ShiftFilter:
        """Return the conditions that a replica can apply."""
        start_interval = convert_to_interval("start", self.moment or self.start, round_up=False)
        end_interval = convert_to_interval("end", self.end, round_up=True)
        if self.moment is not None and start_interval is not None:
            end_interval = start_interval + 1
        return ShiftFilter(
            operator_index=self.operator_index,
            direction=direction,
            start_interval=start_interval,
            end_interval=end_interval,
            include_refused=self.include_refused,
            after_timestamp=get_start_positions(1, None, self.since)[0].timestamp or None,
        )

    def create_summary_filter(self, direction: int | None) -> ShiftFilter:
        """Like `create_filter`, for a caller that uses only counts and energies before `end`."""
        end_time_ms = _convert_to_ms(self.end, 0) or None
        return replace(self.create_filter(direction), end_time_ms=end_time_ms)

    def select_rows(self, page: bytes) -> tuple[Records, NDArray[np.float64]]:
        """Return the selected rows of a page from `scan_shifts`, and the MWh of each."""
        rows = np.frombuffer(page, SHIFT_DTYPE)
        is_selected, energy_mwh = self._measure_rows(rows)
        return rows.compress(is_selected), energy_mwh[is_selected]

    def create_table(self, codec: ShiftCodec, page: ShiftPage) -> pa.Table:
        """Return the selected rows of a page from `scan_pages`, with SHIFT_SCHEMA."""
        rows = np.frombuffer(page.rows, SHIFT_DTYPE)
        is_selected, energy_mwh = self._measure_rows(rows, _read_line_release_times(page))
        terms = np.frombuffer(page.terms, TERMS_DTYPE).compress(is_selected) if page.terms else None
        rows, released_ms = rows.compress(is_selected), _read_release_times(page)[is_selected]
        releases = released_ms, *self._measure_held(rows, released_ms, page, is_selected)
        return create_shift_table(codec, rows, energy_mwh[is_selected], terms, releases)

    def measure_page(self, page: ShiftPage) -> tuple[Records, list[NDArray[np.float64]]]:
        """Return the selected rows, and their MWh in the order of a summary's columns."""
        rows = np.frombuffer(page.rows, SHIFT_DTYPE)
        is_selected, energy_mwh = self._measure_rows(rows, _read_line_release_times(page))
        rows, released_ms = rows.compress(is_selected), _read_release_times(page)[is_selected]
        start_ms, end_ms, window_end_ms = compute_spans_ms(rows)
        unused_mwh = self._measure_energy(rows, np.maximum(start_ms, end_ms), window_end_ms)
        is_cancelled = np.isin(rows["status"], (Status.CANCELLING, Status.CANCELLED))
        is_replaced = (rows["reason"] == Reason.REPLACED) & (released_ms != 0)
        return rows, [
            energy_mwh[is_selected],
            unused_mwh * is_cancelled,
            unused_mwh * is_replaced,
            *self._measure_held(rows, released_ms, page, is_selected),
        ]

    def _measure_held(
        self,
        rows: Records,
        released_ms: NDArray[np.int64],
        page: ShiftPage,
        is_selected: NDArray[np.bool_],
    ) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the held MWh of `rows`, the selected ones of `page`, and the overlap in them."""
        start_ms, end_ms, window_end_ms = compute_spans_ms(rows)
        start_ms, end_ms = np.maximum(start_ms, end_ms), np.minimum(released_ms, window_end_ms)
        overlap_mwh = np.zeros(len(rows))
        if page.overlaps:
            overlaps = np.frombuffer(page.overlaps, OVERLAP_DTYPE).compress(is_selected)
            first_ms, last_ms = compute_windows_ms(overlaps)
            overlap_mwh = self._measure_energy(
                overlaps, np.maximum(start_ms, first_ms), np.minimum(end_ms, last_ms)
            )
        return self._measure_energy(rows, start_ms, end_ms), overlap_mwh

    def _measure_rows(
        self, rows: Records, released_ms: NDArray[np.int64] | int = 0
    ) -> tuple[NDArray[np.bool_], NDArray[np.float64]]:
        start_ms, end_ms, window_end_ms = compute_spans_ms(rows)
        is_refused = rows["status"] == Status.REFUSED
        was_accepted = (rows["decided_timestamp"] > 0) & ~is_refused
        is_selected = was_accepted | (is_refused & self.include_refused)
        if self.moment is not None:
            moment_ms = _convert_to_ms(self.moment, 0)
            held_end_ms = np.maximum(end_ms, np.minimum(released_ms, window_end_ms))
            is_selected = was_accepted & (start_ms <= moment_ms) & (moment_ms < held_end_ms)
        if self.source_index is not None:
            is_selected &= rows["source"] == self.source_index
        return is_selected, self._measure_energy(rows, start_ms, end_ms) * was_accepted

    def _measure_energy(
        self, rows: Records, start_ms: NDArray[np.int64], end_ms: NDArray[np.int64]
    ) -> NDArray[np.float64]:
        start_ms = start_ms.clip(min=_convert_to_ms(self.start, 0))
        end_ms = end_ms.clip(max=_convert_to_ms(self.end, NEVER_MS))
        energy_kw_ms: NDArray[np.int64] = (end_ms - start_ms).clip(min=0) * rows["power_kw"]
        return energy_kw_ms / KW_MS_PER_MWH


def _read_release_times(page: ShiftPage) -> NDArray[np.int64]:
    if page.released_ms:
        return np.frombuffer(page.released_ms, "<i8")
    return np.zeros(len(page.rows) // SHIFT_DTYPE.itemsize, np.int64)


def _read_line_release_times(page: ShiftPage) -> NDArray[np.int64]:
    """Return when each revoked shift left the exported line, or else its last line."""
    released_ms = _read_release_times(page)
    if not page.attested_ms:
        return released_ms
    attested_ms = np.frombuffer(page.attested_ms, "<i8")
    return np.where(attested_ms > 0, attested_ms, released_ms)


def _convert_to_ms(moment: datetime | None, default_ms: int) -> int:
    return default_ms if moment is None else round(get_unix_seconds("time", moment) * 1000)


def list_region_names(topology: Topology) -> list[str]:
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


def _create_name_lists(
    indexes: NDArray[np.uint8], list_names: Callable[[bytes], Iterable[str]]
) -> pa.Array:
    """Return the names of each row of `indexes`, separated by spaces."""
    buffers = [None, pa.py_buffer(np.ascontiguousarray(indexes))]
    lists = pc.dictionary_encode(
        pa.Array.from_buffers(pa.binary(indexes.shape[1]), len(indexes), buffers)
    )
    names = [" ".join(list_names(each)) for each in lists.dictionary.to_pylist()]
    return _create_names(lists.indices.to_numpy(), names)


def _create_sink_names(codec: ShiftCodec, rows: Records) -> pa.Array:
    has_sink = rows["reserved"] != 0
    keys = rows["destination"][has_sink].astype(np.int32) << 16 | rows["reserved"][has_sink]
    indexes = np.zeros(len(rows), np.int32)
    keys, indexes[has_sink] = np.unique(keys, return_inverse=True)
    names = [codec.sinks.get_name(*divmod(key, 1 << 16)) for key in keys.tolist()]
    return pa.DictionaryArray.from_arrays(
        pa.array(indexes, mask=~has_sink), pa.array(names, pa.string())
    )


def _create_terms_columns(topology: Topology, terms: Records) -> list[pa.Array]:
    def hide_values(column: pa.Array, is_null: NDArray[np.bool_]) -> pa.Array:
        return column.take(pa.array(np.arange(len(terms)), mask=is_null))

    replaced_ids = format_shift_ids(terms["replaced_id_high"], terms["replaced_id_low"])
    starts = (terms[f"{name}_start_interval"].astype(np.int64) for name in ("earliest", "latest"))
    columns = [
        hide_values(replaced_ids, terms["replaced_id_high"] == 0),
        *(
            pa.array(terms[name].astype(np.int64))
            for name in ("requested_power_kw", "min_power_kw")
        ),
        *(pa.array(each * INTERVAL_SECONDS, pa.timestamp("s", "UTC")) for each in starts),
        _create_name_lists(terms["destinations"], partial(list_destinations, topology)),
    ]
    return [hide_values(column, terms["requested_power_kw"] == 0) for column in columns]


def create_shift_table(
    codec: ShiftCodec,
    rows: Records,
    energy_mwh: NDArray[np.float64],
    terms: Records | None = None,
    releases: tuple[NDArray[np.int64], NDArray[np.float64], NDArray[np.float64]] | None = None,
) -> pa.Table:
    """Return `rows` with SHIFT_SCHEMA. `releases` has the release times, held and overlap MWh."""
    region_names = list_region_names(codec.topology)
    start_seconds = rows["start_interval"].astype(np.int64) * INTERVAL_SECONDS
    times_ms = [get_times_ms(rows[name]) for name in ("decided_timestamp", "ended_timestamp")]
    columns = [
        format_shift_ids(rows["id_high"], rows["id_low"]),
        _create_names(rows["site_key"] >> SITE_INDEX_BITS, _list_operator_names(codec.topology)),
        (rows["site_key"] & (1 << SITE_INDEX_BITS) - 1).astype(np.int32),
        _create_names(rows["source"], region_names),
        _create_names(rows["destination"], region_names),
        _create_name_lists(rows["route"], codec.get_route),
        rows["power_kw"].astype(np.int64),
        start_seconds,
        start_seconds + rows["interval_count"].astype(np.int64) * INTERVAL_SECONDS,
        _create_code_names(rows["status"], Status),
        _create_code_names(rows["reason"], Reason),
        *(pa.array(each, pa.timestamp("ms", "UTC"), mask=each == 0) for each in times_ms),
        energy_mwh,
    ]
    if terms is not None:
        columns += _create_terms_columns(codec.topology, terms)
    zeros = np.zeros(len(rows))
    released_ms, *energies_mwh = releases or (zeros.astype(np.int64), zeros, zeros)
    is_null = (released_ms == 0) | (released_ms == NOT_RELEASED_MS)
    last_columns = [pa.array(released_ms, pa.timestamp("ms", "UTC"), mask=is_null), *energies_mwh]
    last_columns.append(_create_sink_names(codec, rows))
    null_types = SHIFT_SCHEMA.types[len(columns) : -len(last_columns)]
    columns += [*(pa.nulls(len(rows), each) for each in null_types), *last_columns]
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
