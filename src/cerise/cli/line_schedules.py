"""`cerise line load` and `cerise line schedule`."""

import asyncio
import contextlib
import sys
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, get_args

import click

from cerise.cli.client_options import (
    REFUSED_EXIT_CODE,
    ClusterAccess,
    access_options,
    format_moment,
    parse_window,
    report_unavailable_regions,
    window_options,
)
from cerise.cli.common import format_table, print_result
from cerise.cli.line_options import audit_options, find_reader_token, format_result, source_option
from cerise.client import AsyncClient
from cerise.client.line_changes import load_limit_file, read_schedules
from cerise.config.topology import Topology
from cerise.config.units import format_power
from cerise.errors import UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import OnExcess, ScheduleChange
from cerise.protocol.lines import LineSchedule, LoadResult, get_direction_names, select_directions


async def _load_as_owners(
    access: ClusterAccess, read_file: Callable[[Topology], dict[int, ScheduleChange]]
) -> tuple[LoadResult, dict[int, ScheduleChange]]:
    clients: dict[str, AsyncClient] = {}

    def get_client(direction: int) -> AsyncClient:
        owner_index = access.topology.get_direction(direction).owner_index
        token = access.find_token(TokenRole.CONTROL, owner_index=owner_index)
        if token not in clients:
            clients[token] = access.create_client(token)
            stack.push_async_callback(clients[token].close)
        return clients[token]

    def get_topology() -> Topology:
        for client in clients.values():
            access.adopt_alliance(client.alliance)
        return access.topology

    async with contextlib.AsyncExitStack() as stack:
        return await load_limit_file(read_file, get_topology, get_client)


def _format_load(result: LoadResult, changes: dict[tuple[str, ...], ScheduleChange]) -> str:
    rows = []
    for each in result.directions:
        steps = changes[each.line, each.source].steps
        limits_kw = [step.limit_kw for step in steps]
        rows.append(
            (
                each.line,
                each.source,
                format_moment(steps[0].start),
                format_moment(steps[-1].end),
                len(steps),
                format_power(min(limits_kw)),
                format_power(max(limits_kw)),
                f"would be {each.status}" if each.preview else each.status,
            )
        )
    header = ("LINE", "FROM", "START", "END", "STEPS", "MIN LIMIT", "MAX LIMIT", "STATUS")
    details = [format_result(each) for each in result.directions if each.status != "applied"]
    return "\n".join([format_table(header, rows), *details])


@click.command("load")
@audit_options
@click.argument("path", metavar="FILE", type=click.Path(path_type=Path))
@click.option(
    "--on-excess",
    type=click.Choice(get_args(OnExcess)),
    default="cap",
    show_default=True,
    help="Where more is reserved: keep those shifts, revoke the newest, or change nothing.",
)
@click.option("--timezone", help="Of times without a UTC offset, such as Europe/Berlin.")
@click.option("--date-order", type=click.Choice(["dmy", "mdy"]), help="Of dates like 01/02/2030.")
@click.option("--decimal", type=click.Choice(["point", "comma"]), help="Of numbers like 1.234.")
@click.option("--line", help="For an A61 document, if several lines join its areas.")
def load_limits(access: ClusterAccess, path: Path, **options: Any) -> None:
    """Set the limits in FILE, each direction as one change.

    FILE is a CSV table with the columns line, from, start, end and limit_mw, or an ENTSO-E
    document of type A61.
    """
    read_file = partial(read_schedules, path, **options)
    result, schedules = asyncio.run(_load_as_owners(access, read_file))
    changes: dict[tuple[str, ...], ScheduleChange] = {
        get_direction_names(access.topology, direction)[:2]: change
        for direction, change in schedules.items()
    }
    print_result(result, lambda: _format_load(result, changes))
    report_unavailable_regions(result.unavailable_regions)
    if result.status == "refused":
        sys.exit(REFUSED_EXIT_CODE)
    if result.unavailable_regions:
        sys.exit(UnavailableError.exit_code)


def _format_schedules(schedules: Sequence[LineSchedule]) -> str:
    rows = [
        (
            schedule.line,
            schedule.source,
            format_moment(step.start),
            format_moment(step.end),
            format_power(step.limit_kw),
            ("pending" + " cap" * step.cap) if step.pending else "applied",
            format_moment(step.changed_at),
        )
        for schedule in schedules
        for step in schedule.steps
    ]
    return format_table(("LINE", "FROM", "START", "END", "LIMIT", "STATUS", "CHANGED"), rows)


@click.command("schedule")
@access_options
@click.argument("line")
@source_option
@window_options
def show_schedule(
    access: ClusterAccess,
    line: str,
    source: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
) -> None:
    """Show the steps of LINE's limit in any retained or future period, by default from now on."""
    window = parse_window(start, end, duration)
    schedules, errors = [], {}

    async def read_direction(names: Sequence[str], client: AsyncClient) -> LineSchedule:
        return await client.read_schedule(names[0], names[1], *window)

    for direction in select_directions(access.topology, line, source):
        names = get_direction_names(access.topology, direction)
        owner_index = access.topology.get_direction(direction).owner_index
        token = find_reader_token(access, owner_index)
        try:
            schedules.append(access.run_client(token, partial(read_direction, names)))
        except UnavailableError as error:
            errors[names[1]] = str(error)
    if not schedules:
        raise UnavailableError(next(iter(errors.values())))
    document = {"schedules": schedules, "unavailable_regions": errors}
    print_result(document, lambda: _format_schedules(schedules))
    if errors:
        report_unavailable_regions(errors)
        sys.exit(UnavailableError.exit_code)
