"""Scripted histories on a chain of 400 MW lines: north (0), central (1), south (2)."""

from typing import Any

import numpy as np

from cerise.bench.load.record import (
    REQUEST_DTYPE,
    RESPONSE_DTYPE,
    ROUTE_PADDING,
    Action,
    LineState,
    Observations,
    Origin,
    Record,
)
from cerise.config.topology_file import parse_topology
from cerise.protocol.codes import Kind, Status
from tests.support.clusters import format_topology

TOPOLOGY = parse_topology(format_topology(has_long_timeouts=False))
TRACE_HEADER = (
    "send_time_s,site_index,operator_index,action,request_index,target_request_index,"
    "source_region,destination_region,power_kw,start_interval,interval_count"
)
NORTH_TO_CENTRAL = 0
CENTRAL_TO_SOUTH = 2
MARKER = 7
SINK_LIMIT_KW = 200_000
KIND_BY_ACTION = {
    Action.CANCEL: Kind.CANCEL,
    Action.LOOKUP: Kind.LOOKUP,
    Action.ACKNOWLEDGE: Kind.ACKNOWLEDGE_REVOCATION,
}


def create_observations(topology=TOPOLOGY, **fields: Any) -> Observations:
    """Describe a run that starts at Unix time 0, with empty lines."""
    limits_kw = [each.limit_kw for each in (*topology.list_directions(), *topology.interfaces)]
    limits_kw += [SINK_LIMIT_KW] * len(topology.regions) * ("sink_name" in fields)
    limits_kw = np.repeat(np.transpose([limits_kw]), 577, axis=1)
    lines = LineState(0, *(table.tolist() for table in (limits_kw, 0 * limits_kw, 0 * limits_kw)))
    return Observations(
        topology=topology,
        marker=MARKER,
        first_interval=0,
        unix_offset_seconds=0,
        initial_lines=lines,
        **{"end": 1.0} | fields,
    )


def create_request(
    send_ms: float,
    status: int = Status.ACCEPTED,
    *,
    action: Action = Action.RESERVE,
    replaces: int | None = None,
    latency_ms: float = 30,
    route: tuple[int, ...] = (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH),
    response: dict[str, int] | None = None,
    **fields: Any,
) -> tuple[dict[str, Any], dict[str, Any]]:
    """Describe a request for 300 MW from north to south, and its answer.

    `number` and `replaces` are indexes of requests. `response` has the fields that differ.
    """
    request = {
        "time": send_ms / 1000,
        "action": action,
        "kind": KIND_BY_ACTION.get(action, Kind.RESERVE),
        "marker": MARKER,
        "copy_count": 1,
        "destination": 2,
        "power_kw": 300_000,
        "interval_count": 3,
        **({} if replaces is None else {"replaced_number": replaces, "replaced_marker": MARKER}),
        **fields,
    }
    is_result = status not in (Status.UNKNOWN, Status.CANCELLING)
    return request, request | {
        "time": (send_ms + latency_ms) / 1000,
        "status": status,
        "route": route + (ROUTE_PADDING,) * (10 - len(route)),
        "origin": Origin.GATEWAY | Origin.RESULT * is_result,
        **(response or {}),
    }


def create_record(*exchanges: tuple[dict[str, Any], dict[str, Any]], **fields: Any) -> Record:
    tables = np.zeros(len(exchanges), REQUEST_DTYPE), np.zeros(len(exchanges), RESPONSE_DTYPE)
    for index, exchange in enumerate(exchanges):
        for table, values in zip(tables, exchange, strict=True):
            for name, value in ({"number": index, "request": index} | values).items():
                if name in table.dtype.names:
                    table[name][index] = value
    return Record(create_observations(**fields), *tables)
