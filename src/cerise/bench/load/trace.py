"""Converts a CSV trace to schedules. The text is streamed, and the rows stay on disk."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.compute
import pyarrow.csv
from numpy.typing import NDArray

from cerise.bench.load.record import (
    REQUEST_DTYPE,
    Action,
    Rows,
    compute_connection_keys,
    select_rows,
)
from cerise.bench.load.workload import Partition, assign_shift_ids
from cerise.config.topology import MAX_OPERATOR_COUNT, Topology
from cerise.errors import InputError
from cerise.protocol.codes import SITE_INDEX_BITS

_MAX_SEND_SECONDS = 7 * 86_400
_MAX_REFERENCE_DEPTH = 64
# The ranges are those of the wire format. The cluster itself rejects a zero power, for example.
_SHIFT_RANGES = {
    "site_index": (0, 2**SITE_INDEX_BITS - 1),
    "operator_index": (0, MAX_OPERATOR_COUNT - 1),
    "power_kw": (0, 2**32 - 1),
    "start_interval": (-(2**20), 2**20),
    "interval_count": (0, 2**16 - 1),
}
_COLUMN_TYPES = {
    "send_time_s": pyarrow.float64(),
    **dict.fromkeys(["request_index", "target_request_index", *_SHIFT_RANGES], pyarrow.int64()),
    **dict.fromkeys(
        ["action", "source_region", "destination_region"],
        pyarrow.dictionary(pyarrow.int32(), pyarrow.string()),
    ),
}
_ACTION_BY_NAME = {"reserve": Action.RESERVE, "cancel": Action.CANCEL, "retry": Action.RETRY}
_SHIFT_FIELDS = ("site_key", "power_kw", "start", "interval_count", "source", "destination")
_ROW_DTYPE = np.dtype(
    [
        ("target_request_index", "<i8"),
        *(
            (name, REQUEST_DTYPE[name])
            for name in ("time", "request_index", *_SHIFT_FIELDS, "action")
        ),
    ]
)


@dataclass(frozen=True)
class Trace:
    """A parsed trace with every `cancel` and `retry` resolved to its `reserve`."""

    rows: Rows
    actions: NDArray[np.uint8]
    shift_indexes: NDArray[np.int64]
    # Sorted keys of `compute_connection_keys`, and each row's position in them, or -1 to skip it.
    connection_keys: NDArray[np.int64]
    connection_indexes: NDArray[np.int32]
    # Rows whose target is not replayed.
    skipped_row_count: int
    duration_seconds: float
    # The highest number of requests within one second, by source region.
    peak_rates: NDArray[np.int64]

    def iterate_partitions(self, partition_count: int) -> Iterator[Rows]:
        """Yield partitions with similar numbers of connections and of requests."""
        row_counts = np.bincount(self.connection_indexes + 1)[1:]
        ranks = np.argsort(np.argsort(-row_counts))
        partition_indexes = np.append(ranks % partition_count, -1).astype(np.int16)
        partition_indexes = partition_indexes[self.connection_indexes]
        partition_rows = np.zeros(len(self.rows), np.uint32)
        for partition_index in range(partition_count):
            indexes = np.flatnonzero(partition_indexes == partition_index)
            indexes = indexes[np.argsort(self.rows["time"][indexes], kind="stable")]
            partition_rows[indexes] = np.arange(len(indexes))
            partition = np.zeros(len(indexes), REQUEST_DTYPE)
            for field in ("time", "request_index"):
                partition[field] = self.rows[field][indexes]
            partition["action"] = self.actions[indexes]
            shifts = select_rows(self.rows, self.shift_indexes[indexes])
            for field in _SHIFT_FIELDS:
                partition[field] = shifts[field]
            assign_shift_ids(partition, Partition(partition_index, partition_count))
            for field in ("id_high", "number"):
                partition[field] = partition[field][partition_rows[self.shift_indexes[indexes]]]
            yield partition


def load_trace(
    path: Path, topology: Topology, scratch_path: Path, duration_seconds: float | None
) -> Trace:
    """Parse the trace at `path`, up to `duration_seconds`. The rows are kept in `scratch_path`."""
    try:
        with scratch_path.open("wb") as file:
            options = pyarrow.csv.ConvertOptions(
                column_types=_COLUMN_TYPES, include_columns=list(_COLUMN_TYPES)
            )
            first_row_number = 1
            for batch in pyarrow.csv.open_csv(path, convert_options=options):
                _convert_batch(batch, topology, first_row_number).tofile(file)
                first_row_number += len(batch)
        is_empty = first_row_number == 1
        rows = np.zeros(0, _ROW_DTYPE) if is_empty else np.memmap(scratch_path, _ROW_DTYPE, "r")
        return _resolve_trace(np.asarray(rows), topology, duration_seconds)
    except pyarrow.ArrowException as error:
        raise InputError(
            f"{path}: {error}; expected comma-separated columns {', '.join(_COLUMN_TYPES)}"
        ) from None
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def _convert_batch(batch: Any, topology: Topology, first_row_number: int) -> Rows:
    def check_column(name: str, is_invalid: NDArray[np.bool_], expectation: str) -> None:
        if is_invalid.any():
            index = int(is_invalid.argmax())
            raise InputError(
                f"data row {first_row_number + index}: {name}={batch[name][index].as_py()!r} is "
                f"invalid; expected {expectation}"
            )

    def read_numbers(name: str, low: int, high: int, is_needed: Any = True) -> NDArray[Any]:
        values: NDArray[Any] = batch[name].fill_null(low - 1).to_numpy()
        is_invalid = ~((values >= low) & (values <= high))
        check_column(name, is_invalid & is_needed, f"a number from {low} to {high}")
        return values

    def read_names(name: str, codes: dict[str, Any], is_needed: Any = True) -> NDArray[np.int64]:
        column = batch[name]
        names = column.dictionary.to_pylist()
        values: NDArray[np.int64] = np.array(
            [codes.get(each.strip().lower(), -1) for each in names], np.int64
        )
        values = np.take(values, np.asarray(column.indices, np.intp))
        check_column(name, (values < 0) & is_needed, f"one of {', '.join(codes)}")
        return values

    rows = np.zeros(len(batch), _ROW_DTYPE)
    rows["time"] = read_numbers("send_time_s", 0, _MAX_SEND_SECONDS)
    rows["action"] = read_names("action", _ACTION_BY_NAME)
    is_reserve = rows["action"] == Action.RESERVE
    rows["request_index"] = read_numbers("request_index", 0, 2**62)
    rows["target_request_index"] = read_numbers("target_request_index", 0, 2**62, ~is_reserve)
    values = {name: read_numbers(name, *span, is_reserve) for name, span in _SHIFT_RANGES.items()}
    rows["site_key"] = values["operator_index"] << SITE_INDEX_BITS | values["site_index"]
    for field in ("power_kw", "start_interval", "interval_count"):
        rows[field.removesuffix("_interval")] = values[field]
    region_codes = {region.name: index for index, region in enumerate(topology.regions)}
    for index in range(len(topology.regions)):
        region_codes.setdefault(str(index), index)
    for field in ("source", "destination"):
        rows[field] = read_names(f"{field}_region", region_codes, is_reserve)
    return rows


def _find_targets(rows: Rows, indexes: NDArray[np.intp]) -> NDArray[np.intp]:
    """Return the row that each of `rows[indexes]` names, or the row itself if there is none."""
    order = np.argsort(rows["request_index"], kind="stable")
    request_indexes = rows["request_index"][order]
    repeats = np.flatnonzero(request_indexes[1:] == request_indexes[:-1])
    if len(repeats):
        raise InputError(
            f"request_index={request_indexes[repeats[0]]} occurs twice; number each row once"
        )
    targets = rows["target_request_index"][indexes]
    positions = np.minimum(np.searchsorted(request_indexes, targets), len(rows) - 1)
    return np.where(request_indexes[positions] == targets, order[positions], indexes)


def _resolve_trace(rows: Rows, topology: Topology, duration_seconds: float | None) -> Trace:
    actions = rows["action"].copy()
    shift_indexes = np.arange(len(rows))
    unresolved = np.flatnonzero(actions != Action.RESERVE)
    shift_indexes[unresolved] = _find_targets(rows, unresolved)
    # Pointer doubling follows chains, such as a retry of a cancellation of a retry.
    for _ in range(_MAX_REFERENCE_DEPTH.bit_length()):
        unresolved = unresolved[actions[shift_indexes[unresolved]] != Action.RESERVE]
        targets = shift_indexes[unresolved]
        actions[unresolved[actions[targets] == Action.CANCEL]] = Action.CANCEL
        shift_indexes[unresolved] = shift_indexes[targets]

    end_seconds = _MAX_SEND_SECONDS if duration_seconds is None else duration_seconds
    is_due = rows["time"] <= end_seconds
    is_replayed = is_due & (is_due & (actions == Action.RESERVE))[shift_indexes]
    if not is_replayed.any():
        raise InputError("no `reserve` row is due within the duration; check send_time_s")
    row_keys = compute_connection_keys(rows)[shift_indexes]
    connection_keys = np.sort(pyarrow.compute.unique(row_keys[is_replayed]).to_numpy())
    connection_indexes = np.searchsorted(connection_keys, row_keys).astype(np.int32)
    connection_indexes[~is_replayed] = -1
    send_times = rows["time"][is_replayed]
    region_count = len(topology.regions)
    cells = send_times.astype(np.int64) * region_count + (row_keys[is_replayed] & 255)
    counts = np.bincount(cells, minlength=(cells.max() // region_count + 1) * region_count)
    return Trace(
        rows=rows,
        actions=actions,
        shift_indexes=shift_indexes,
        connection_keys=connection_keys,
        connection_indexes=connection_indexes,
        skipped_row_count=int(is_due.sum() - is_replayed.sum()),
        duration_seconds=max(1e-6, float(send_times.max())),
        peak_rates=counts.reshape(-1, region_count).max(axis=0),
    )
