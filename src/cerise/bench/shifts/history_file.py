"""Exports a history as CSV or Parquet, one row for each request in order of send time."""

from collections.abc import Iterable, Sequence
from enum import IntEnum
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from cerise.bench.shifts.history import (
    MICROSECONDS_PER_SECOND,
    NO_ANSWER,
    REQUEST_DTYPE,
    Action,
    RunStart,
    iterate_in_time_order,
    take_rows,
)
from cerise.client.export import format_shift_ids
from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology import Topology
from cerise.protocol.codes import (
    NO_DIRECTION,
    SITE_INDEX_BITS,
    Reason,
    Status,
)
from cerise.protocol.records import Records, join_records


def _name_codes(codes: NDArray[Any], name_by_code: dict[int, str]) -> Any:
    return pyarrow.array([name_by_code.get(code) for code in range(256)], "string").take(
        np.ascontiguousarray(codes)
    )


def _get_names(members: Iterable[IntEnum]) -> dict[int, str]:
    return {member.value: member.name.lower() for member in members}


def _format_routes(rows: Records, topology: Topology) -> Any:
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


def _create_table(rows: Records, topology: Topology, start: RunStart) -> Any:
    regions = dict(enumerate(region.name for region in topology.regions))
    lines = dict(enumerate(direction.line_name for direction in topology.list_directions()))
    has_no_limit = ~np.isin(rows["reason"], [Reason.CAPACITY, Reason.CONTENDED])
    return pyarrow.table(
        {
            "send_time_s": rows["send_us"] / MICROSECONDS_PER_SECOND,
            "answer_time_s": pyarrow.array(
                rows["answer_us"] / MICROSECONDS_PER_SECOND, mask=rows["status"] == NO_ANSWER
            ),
            "site_index": rows["site_key"] % (1 << SITE_INDEX_BITS),
            "operator_index": rows["site_key"] >> SITE_INDEX_BITS,
            "action": _name_codes(rows["action"], _get_names(Action)),
            "request_index": rows["request_index"].copy(),
            "id": format_shift_ids(rows["id_high"] + start.id_high_offset, rows["id_low"]),
            "source_region": _name_codes(rows["source"], regions),
            "destination_region": _name_codes(rows["destination"], regions),
            **{
                name: rows[name].copy() for name in ("power_kw", "start_interval", "interval_count")
            },
            "status": _name_codes(rows["status"], _get_names(Status)),
            "reason": _name_codes(rows["reason"], _get_names(set(Reason) - {Reason.NONE})),
            "route": _format_routes(rows, topology),
            "limiting_line": _name_codes(
                np.where(has_no_limit, NO_DIRECTION, rows["limiting_direction"]), lines
            ),
            **{
                name: pyarrow.array(rows[name].copy(), mask=has_no_limit)
                for name in ("limiting_interval", "free_kw")
            },
        }
    )


def write_history(
    path: Path, partitions: Sequence[Records], topology: Topology, start: RunStart
) -> None:
    """Write Parquet if `path` ends in `.parquet`, and CSV otherwise."""
    schema = _create_table(np.zeros(1, REQUEST_DTYPE), topology, start).schema
    is_parquet = path.suffix.lower() == ".parquet"
    writer_type = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    with writer_type(str(path), schema) as writer:
        for slices, order in iterate_in_time_order([each["send_us"] for each in partitions]):
            parts = [partition[part] for partition, part in zip(partitions, slices, strict=True)]
            rows = take_rows(join_records(parts, REQUEST_DTYPE), order)
            writer.write_table(_create_table(rows, topology, start))
