"""Exports a history as CSV or Parquet, one row for each request in order of send time."""

from collections.abc import Iterable
from enum import IntEnum
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from cerise.bench.checker.history import ShiftHistory
from cerise.bench.load.record import RESPONSE_DTYPE, Action, Rows, get_row_bytes, select_rows
from cerise.client.export import format_shift_ids
from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import Topology
from cerise.protocol.codes import (
    NO_DIRECTION,
    SITE_INDEX_BITS,
    Reason,
    Status,
)

_CHUNK_ROW_COUNT = 1 << 20


def _name_codes(codes: NDArray[Any], name_by_code: dict[int, str]) -> Any:
    return pyarrow.array([name_by_code.get(code) for code in range(256)], "string").take(
        np.ascontiguousarray(codes)
    )


def _get_names(members: Iterable[IntEnum]) -> dict[int, str]:
    return {member.value: member.name.lower() for member in members}


def _format_routes(rows: Rows, topology: Topology) -> Any:
    """Return the regions of each accepted route, joined by `>`."""
    steps = {
        number: f">{topology.regions[direction.destination].name}"
        for number, direction in enumerate(topology.list_directions())
    }
    steps[NO_DIRECTION] = ""
    sources = _name_codes(rows["source"], dict(enumerate(each.name for each in topology.regions)))
    columns = [_name_codes(rows["route"][:, index], steps) for index in range(MAX_ROUTE_LENGTH)]
    routes = pyarrow.compute.binary_join_element_wise(sources, *columns, "")
    return pyarrow.compute.if_else(rows["status"] == Status.ACCEPTED, routes, None)


def _create_table(history: ShiftHistory, indexes: Rows) -> Any:
    observations = history.observations
    topology, first_interval = observations.topology, observations.first_interval
    rows, results = select_rows(history.record.requests, indexes), history.result_indexes[indexes]
    responses = np.zeros(len(rows), RESPONSE_DTYPE)
    get_row_bytes(responses)[results >= 0] = get_row_bytes(history.record.responses)[
        results[results >= 0]
    ]
    regions = dict(enumerate(region.name for region in topology.regions))
    lines = dict(enumerate(direction.line_name for direction in topology.list_directions()))
    has_no_limit = ~np.isin(responses["reason"], [Reason.CAPACITY, Reason.CONTENDED])
    return pyarrow.table(
        {
            "send_time_s": (rows["time"] - observations.start).round(6),
            "answer_time_s": pyarrow.array(
                (responses["time"] - observations.start).round(6), mask=results < 0
            ),
            "site_index": rows["site_key"] % (1 << SITE_INDEX_BITS),
            "operator_index": rows["site_key"] >> SITE_INDEX_BITS,
            "action": _name_codes(rows["action"], _get_names(Action)),
            "request_index": rows["request_index"].copy(),
            "id": format_shift_ids(
                rows["id_high"], rows["marker"].astype(np.uint64) << 32 | rows["number"]
            ),
            "source_region": _name_codes(rows["source"], regions),
            "destination_region": _name_codes(rows["destination"], regions),
            "power_kw": rows["power_kw"].copy(),
            "start_interval": rows["start"] - first_interval,
            "interval_count": rows["interval_count"].copy(),
            "status": _name_codes(responses["status"], _get_names(Status)),
            "reason": _name_codes(responses["reason"], _get_names(set(Reason) - {Reason.NONE})),
            "route": _format_routes(responses, topology),
            "limiting_line": _name_codes(
                np.where(has_no_limit, NO_DIRECTION, responses["limiting_direction"]), lines
            ),
            "limiting_interval": pyarrow.array(
                responses["limiting_interval"].astype(np.int32) - first_interval, mask=has_no_limit
            ),
            "free_kw": pyarrow.array(responses["free_kw"].copy(), mask=has_no_limit),
        }
    )


def write_history(path: Path, history: ShiftHistory) -> None:
    """Write Parquet if `path` ends in `.parquet`, and CSV otherwise."""
    order = np.argsort(history.record.requests["time"], kind="stable")
    is_parquet = path.suffix.lower() == ".parquet"
    writer_type = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    with writer_type(str(path), _create_table(history, order[:1]).schema) as writer:
        for offset in range(0, len(order), _CHUNK_ROW_COUNT):
            writer.write_table(_create_table(history, order[offset : offset + _CHUNK_ROW_COUNT]))
