"""Checks and summarizes the directories that one or more shards of a run have written."""

import os
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from cerise.bench.resources import RoleUsage
from cerise.bench.shifts.checker import PartitionCheck, check_partition
from cerise.bench.shifts.generator import GeneratorResult
from cerise.bench.shifts.histogram import compute_quantile_ms
from cerise.bench.shifts.history import REQUEST_DTYPE, RunStart, map_rows
from cerise.bench.shifts.history_file import write_history
from cerise.bench.shifts.line_loads import (
    FIRST_INTERVAL,
    LoadTable,
    compute_loads,
    compute_serial_energy,
    count_overloads,
    create_limit_table,
)
from cerise.bench.shifts.line_state import LineState
from cerise.bench.shifts.statistics import Statistics
from cerise.config.alliance import Role
from cerise.config.topology import Topology
from cerise.errors import InputError
from cerise.versioning import decode_versioned_json

RUN_FORMAT_VERSION = 1
RUN_FILE_NAME = "run.json"
PARTITION_SUFFIX = ".history"
_CHUNK_ROW_COUNT = 1 << 18
_MAX_THREAD_COUNT = 8


class RunRecord(msgspec.Struct, frozen=True, kw_only=True):
    """What one shard knows besides its partitions."""

    format_version: int = RUN_FORMAT_VERSION
    topology: Topology
    start_unix_us: int
    duration_seconds: float
    shard_index: int
    shard_count: int
    # A cluster that the benchmark created starts from the topology's limits, and has no other
    # client. Only then do the final totals have to match the history.
    initial_lines: LineState | None
    final_lines: LineState | None
    generators: list[GeneratorResult]
    usage_by_role: dict[str, RoleUsage]
    details: dict[str, Any]


def _load_records(directories: Sequence[Path]) -> list[RunRecord]:
    records = []
    for path in (directory / RUN_FILE_NAME for directory in directories):
        if not path.is_file():
            raise InputError(f"{path} does not exist; pass directories written by --keep")
        records.append(
            decode_versioned_json(path.read_bytes(), path, RunRecord, RUN_FORMAT_VERSION)
        )
    if len({record.start_unix_us for record in records}) > 1:
        raise InputError("the directories have different start times; pass the shards of one run")
    if len({record.shard_index for record in records}) < len(records):
        raise InputError("two directories hold the same shard; pass each shard once")
    return records


def _align_table(
    values: list[list[int]], state: LineState, start: RunStart, width: int
) -> LoadTable:
    """Return `values` in the columns of a load table. The edge columns are repeated as needed."""
    columns = np.arange(width) + start.first_interval + FIRST_INTERVAL - state.first_interval
    result: LoadTable = np.take(np.array(values, np.int64), columns, axis=1, mode="clip")
    return result


def count_wrong_totals(
    checks: Sequence[PartitionCheck], state: LineState, start: RunStart, shape: tuple[int, ...]
) -> int:
    """Return in how many future intervals the cluster's bookings differ from the clients' view."""
    expected_kw = compute_loads([check.standing_shifts for check in checks], shape)
    booked_kw = _align_table(state.booked_kw, state, start, shape[1])
    held_kw = _align_table(state.held_kw, state, start, shape[1])
    # An interval that has begun stays on record even if its shift is cancelled.
    first_column = state.first_interval - start.first_interval - FIRST_INTERVAL
    columns = slice(max(0, first_column + 1), first_column + len(state.booked_kw[0]))
    is_wrong = (expected_kw < booked_kw) | (expected_kw > booked_kw + held_kw)
    return int(np.count_nonzero(is_wrong[:, columns]))


def build_report(directories: Sequence[Path], history_path: Path | None) -> dict[str, Any]:
    """Return the result document, and write the history file if `history_path` is given."""
    records = _load_records(directories)
    record = records[0]
    topology, start = record.topology, RunStart(record.start_unix_us)
    partitions = [
        map_rows(path, REQUEST_DTYPE)
        for directory in directories
        for path in sorted(directory.glob(f"*{PARTITION_SUFFIX}"))
    ]
    limits_kw = free_kw = create_limit_table(topology, record.duration_seconds)
    if (state := record.initial_lines) is not None:
        limits_kw, booked_kw, held_kw = (
            _align_table(values, state, start, limits_kw.shape[1])
            for values in (state.limits_kw, state.booked_kw, state.held_kw)
        )
        free_kw = limits_kw - booked_kw - held_kw

    with ThreadPoolExecutor(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))) as executor:
        serial_energy = executor.submit(compute_serial_energy, partitions, topology, free_kw, start)
        pending_checks = executor.map(check_partition, partitions, [topology] * len(partitions))
        statistics = Statistics(topology, record.duration_seconds)
        for partition in partitions:
            for offset in range(0, len(partition), _CHUNK_ROW_COUNT):
                statistics.add_rows(partition[offset : offset + _CHUNK_ROW_COUNT])
        checks = list(pending_checks)
        violations = sum((check.violations for check in checks), Counter[str]())
        overload_count = count_overloads([check.load_events for check in checks], limits_kw)
    violations["line_overload"] = overload_count
    unresolved_count = sum(check.unresolved_count for check in checks)
    final_lines = None if unresolved_count else record.final_lines
    if final_lines is not None:
        shape = limits_kw.shape
        violations["wrong_line_total"] = count_wrong_totals(checks, final_lines, start, shape)
    if history_path is not None:
        write_history(history_path, partitions, topology, start)

    summary = statistics.summarize()
    accepted_energy = sum(check.accepted_energy for check in checks)
    # The arbiter would give one shard the capacity that the others took.
    has_ratio = len(records) == record.shard_count and serial_energy.result() > 0
    return {
        **summary,
        "accepted_energy_ratio": (
            round(accepted_energy / serial_energy.result(), 4) if has_ratio else None
        ),
        "violation_count": violations.total(),
        "violations": dict(+violations),
        "unresolved_count": unresolved_count,
        "line_totals_checked": final_lines is not None,
        "duration_seconds": record.duration_seconds,
        **_summarize_generators([each for shard in records for each in shard.generators]),
        **_summarize_usage(record.usage_by_role, summary["decided_count"]),
        **record.details,
    }


def _summarize_generators(results: Sequence[GeneratorResult]) -> dict[str, Any]:
    lag_histogram = np.sum([result.lag_histogram for result in results], axis=0)
    storm_seconds = [each.reconnect_seconds for each in results if each.reconnect_seconds]
    return {
        "connection_count": sum(result.connection_count for result in results),
        "disconnect_count": sum(result.disconnect_count for result in results),
        "reconnect_seconds": round(max(storm_seconds), 2) if storm_seconds else None,
        "generator_lag_p99_ms": compute_quantile_ms(lag_histogram, 0.99),
        "generator_lag_max_ms": compute_quantile_ms(lag_histogram, 1),
    }


def _summarize_usage(usage_by_role: dict[str, RoleUsage], decided_count: int) -> dict[str, Any]:
    servers = [each for role, each in usage_by_role.items() if role in (Role.REPLICA, Role.GATEWAY)]
    server_cpu_seconds = sum(usage.cpu_seconds for usage in servers)
    return {
        "server_cores": round(sum(usage.cpu_cores for usage in servers), 2) or None,
        "decided_per_core_second": (
            round(decided_count / server_cpu_seconds) if server_cpu_seconds else None
        ),
        "usage_by_role": usage_by_role,
    }
