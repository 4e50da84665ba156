"""The work of `cerise shift export`: concurrent scans into one CSV or Parquet stream."""

import asyncio
import contextlib
import functools
import os
import shutil
import sys
import tempfile
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from cerise.cli.client_options import ClusterAccess
from cerise.cli.common import is_json_selected, print_result
from cerise.client import AsyncClient, export
from cerise.client.export import ExportQuery
from cerise.client.settlement import SUMMARY_SCHEMA, EnergySummary
from cerise.errors import AuthorizationError, InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.control import ShiftPage
from cerise.protocol.lines import select_directions
from cerise.protocol.records import SHIFT_DTYPE
from cerise.protocol.shifts import ShiftCodec

MAX_JSON_ROW_COUNT = 100_000
_SCANS_PER_REGION = 3
_KEY_COLUMNS = ["id", "operator", "site_index", "source"]
_SUFFIXES = (".csv", ".parquet")


@dataclass(frozen=True)
class _Scan:
    # A renewed token, or that of a line's new owner, reads the same shifts.
    token: str = field(compare=False)
    region_index: int
    direction: int | None
    query: ExportQuery
    operator_index: int | None = None


def _plan_line_scan(access: ClusterAccess, direction: int, query: ExportQuery) -> _Scan:
    owned = access.topology.get_direction(direction)
    token = access.find_token(TokenRole.CONTROL, owner_index=owned.owner_index)
    return _Scan(token, owned.source, direction, query)


def _plan_departed_scans(
    access: ClusterAccess, operator_index: int, region_index: int, query: ExportQuery
) -> list[_Scan]:
    """A departed operator has no valid token, so the owner of each shift's first line reads it.

    At `query.moment`, a revoked shift may hold only a later line, so every line is read.
    """
    message = (
        f"operator {access.topology.operators[operator_index].name!r} has left, so only line "
        "owners can read its shifts (--operator exports one active operator instead)"
    )
    if query.include_refused:
        raise AuthorizationError(f"{message}: they cannot read all of its refusals")
    query = replace(query, operator_index=operator_index, source_index=region_index)
    try:
        return [
            _plan_line_scan(access, index, query)
            for index, direction in enumerate(access.topology.list_directions())
            if direction.source == region_index or query.moment is not None
        ]
    except AuthorizationError as error:
        raise AuthorizationError(f"{message}: {error}") from None


def _plan_scans(
    access: ClusterAccess,
    query: ExportQuery,
    line: str | None,
    source: str | None,
    departed_indexes: list[int],
) -> list[_Scan]:
    topology = access.topology
    if line is None:
        regions = (
            range(len(topology.regions)) if source is None else [topology.get_region_index(source)]
        )
        tokens = access.list_tokens(TokenRole.OPERATOR)
        scans = []
        for region_index in regions:
            scans += [_Scan(token, region_index, None, query, index) for index, token in tokens]
            for operator_index in departed_indexes:
                scans += _plan_departed_scans(access, operator_index, region_index, query)
        return scans
    directions = select_directions(topology, line, source)
    return [_plan_line_scan(access, direction, query) for direction in directions]


async def _run_scans(
    access: ClusterAccess,
    plan_scans: Callable[[], list[_Scan]],
    run_scan: Callable[[AsyncClient, str, int | None, ExportQuery], Awaitable[None]],
) -> None:
    """Call `run_scan(client, region, direction)` for each scan, a few at a time in each region.

    A gateway may send a manifest in which further regions have joined, so the plan is repeated.
    """
    semaphores: dict[int, asyncio.Semaphore] = defaultdict(
        lambda: asyncio.Semaphore(_SCANS_PER_REGION)
    )

    unstarted_indexes: set[int] = set()

    async def start_scan(scan: _Scan) -> None:
        async with semaphores[scan.region_index], access.create_client(scan.token) as client:
            region = access.topology.regions[scan.region_index].name
            try:
                if scan.region_index not in unstarted_indexes:
                    await run_scan(client, region, scan.direction, scan.query)
            except UnavailableError:
                if not await client.have_never_started([scan.region_index]):
                    raise
                unstarted_indexes.add(scan.region_index)
            access.adopt_alliance(client.alliance)

    def list_remaining_scans() -> list[_Scan]:
        scans = plan_scans()
        indexes = access.alliance.list_joined_regions({scan.region_index for scan in scans})
        return [x for x in scans if x.region_index in indexes and x not in finished_scans]

    finished_scans: set[_Scan] = set()
    while scans := list_remaining_scans():
        await asyncio.gather(*map(start_scan, scans))
        finished_scans.update(scans)


async def _scan_pages(
    access: ClusterAccess,
    plan_scans: Callable[[], list[_Scan]],
    consume: Callable[[ExportQuery, ShiftCodec, ShiftPage], None],
) -> None:
    """Pass each page to `consume` on one thread, while the next ones arrive."""
    loop = asyncio.get_running_loop()

    async def run_scan(
        client: AsyncClient, region: str, direction: int | None, query: ExportQuery
    ) -> None:
        previous: asyncio.Future[None] | None = None
        sinks = None
        async for page in client.scan_pages(region, query.create_filter(direction)):
            if previous is not None:
                await previous
            if sinks is None and np.frombuffer(page.rows, SHIFT_DTYPE)["reserved"].any():
                sinks = await client.read_sink_names(region)
            codec = ShiftCodec(client.alliance.topology, sinks)
            previous = loop.run_in_executor(executor, consume, query, codec, page)
        if previous is not None:
            await previous

    with ThreadPoolExecutor(1) as executor:
        await _run_scans(access, plan_scans, run_scan)


@contextlib.contextmanager
def _buffer_standard_output() -> Iterator[BinaryIO]:
    """Yield a temporary file, and print it only if the export completes."""
    with tempfile.TemporaryFile(buffering=0) as raw_file:
        try:
            with open(raw_file.fileno(), "wb", closefd=False) as file:
                yield file
        except OSError as error:
            raise InputError(
                f"cannot write a temporary file in {tempfile.gettempdir()}: "
                f"{error.strerror or error}; pass --output FILE or set TMPDIR"
            ) from None
        raw_file.seek(0)
        try:
            shutil.copyfileobj(raw_file, sys.stdout.buffer)
            sys.stdout.buffer.flush()
        except BrokenPipeError:
            raise
        except OSError as error:
            raise InputError(
                f"cannot write to standard output: {error.strerror}; the export is incomplete"
            ) from None


@contextlib.contextmanager
def _replace_file(path: Path) -> Iterator[BinaryIO]:
    """Yield a file that replaces `path` only if the export completes."""
    temporary_path = path.with_name(f".{path.name}.{os.getpid()}.tmp")
    try:
        with temporary_path.open("wb") as file:
            yield file
        temporary_path.replace(path)
    except OSError as error:
        raise InputError(f"cannot write {path}: {error.strerror or error}") from None
    finally:
        temporary_path.unlink(missing_ok=True)


@contextlib.contextmanager
def open_writer(path: Path | None, schema: pa.Schema) -> Iterator[Callable[[pa.Table], None]]:
    """Yield a function that writes a table, and print the command's result afterwards."""
    if path is not None and path.suffix.lower() not in _SUFFIXES:
        raise InputError(f"--output={path} has an unknown suffix; use .csv or .parquet")
    if path is None and is_json_selected():
        rows: list[dict[str, Any]] = []

        def collect_rows(table: pa.Table) -> None:
            if len(rows) + len(table) > MAX_JSON_ROW_COUNT:
                raise InputError(f"more than {MAX_JSON_ROW_COUNT} rows match; pass --output FILE")
            rows.extend(table.to_pylist())

        yield collect_rows
        print_result({"row_count": len(rows), "rows": rows}, str)
        return
    row_count = 0

    def write_table(table: pa.Table) -> None:
        nonlocal row_count
        row_count += len(table)
        writer.write_table(table if is_parquet else export.format_timestamps(table))

    is_parquet = path is not None and path.suffix.lower() == ".parquet"
    writer_type = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    if not is_parquet:
        schema = export.format_timestamps(schema.empty_table()).schema
    output = _buffer_standard_output() if path is None else _replace_file(path)
    with output as file, writer_type(file, schema) as writer:
        yield write_table
    if path is not None:
        document = {"row_count": row_count, "output": str(path)}
        print_result(document, lambda: f"wrote {row_count} rows to {path}")


def run_export(
    access: ClusterAccess,
    query: ExportQuery,
    line: str | None,
    source: str | None,
    output_path: Path | None,
    is_summary: bool,
) -> None:
    """Write the shifts that match `query`, or their summary. Memory use is a few pages."""
    if is_summary and (query.moment is not None or query.include_refused or query.since):
        raise InputError(
            "--summary excludes --at, --since and --include-refused; pass --start and --end"
        )
    # Listed once, so that an operator that leaves during the export is not scanned twice.
    departed_indexes = access.list_departed_operators(TokenRole.OPERATOR)
    plan_scans = functools.partial(_plan_scans, access, query, line, source, departed_indexes)
    with open_writer(
        output_path, SUMMARY_SCHEMA if is_summary else export.SHIFT_SCHEMA
    ) as write_table:
        written_keys: set[tuple[Any, ...]] = set()

        def consume_page(scan_query: ExportQuery, codec: ShiftCodec, page: ShiftPage) -> None:
            table = scan_query.create_table(codec, page)
            if query.moment is not None and scan_query.operator_index in departed_indexes:
                keys = list(zip(*table.select(_KEY_COLUMNS).to_pydict().values(), strict=True))
                table = table.filter(pa.array([x not in written_keys for x in keys], pa.bool_()))
                written_keys.update(keys)
            if len(table) > 0:
                write_table(table)

        if is_summary:
            summary = EnergySummary()
            asyncio.run(_run_scans(access, plan_scans, summary.add_region))
            write_table(summary.create_table(access.topology))
        else:
            asyncio.run(_scan_pages(access, plan_scans, consume_page))
