"""Scripted histories on a chain of 400 MW lines: north (0), central (1), south (2)."""

from typing import Any

import numpy as np

from cerise.bench.shifts.history import REQUEST_DTYPE, Action
from cerise.config.routes import MAX_ROUTE_LENGTH
from cerise.config.topology_file import parse_topology
from cerise.protocol.codes import NO_DIRECTION, Status
from cerise.protocol.records import Records
from tests.support.clusters import format_topology

TOPOLOGY = parse_topology(format_topology())
TRACE_HEADER = (
    "send_time_s,site_index,operator_index,action,request_index,target_request_index,"
    "source_region,destination_region,power_kw,start_interval,interval_count"
)
NORTH_TO_CENTRAL = 0
CENTRAL_TO_SOUTH = 2


def create_request(
    send_ms: float,
    status: int = Status.ACCEPTED,
    *,
    action: Action = Action.RESERVE,
    target: int | None = None,
    latency_ms: float = 30,
    route: tuple[int, ...] = (NORTH_TO_CENTRAL, CENTRAL_TO_SOUTH),
    **fields: int,
) -> dict[str, Any]:
    """Describe a request for 300 MW from north to south. `target` is the row of its RESERVE."""
    return {
        "send_us": 1000 * send_ms,
        "answer_us": 1000 * (send_ms + latency_ms),
        "action": action,
        "status": status,
        "route": route + (NO_DIRECTION,) * (MAX_ROUTE_LENGTH - len(route)),
        "destination": 2,
        "power_kw": 300_000,
        "interval_count": 3,
        **({} if target is None else {"shift_row": target}),
        **fields,
    }


def create_partition(*requests: dict[str, Any]) -> Records:
    partition = np.zeros(len(requests), REQUEST_DTYPE)
    partition["shift_row"] = np.arange(len(requests))
    for row, request in zip(partition, requests, strict=True):
        for name, value in request.items():
            row[name] = value
    return partition
