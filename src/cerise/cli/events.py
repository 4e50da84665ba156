"""`cerise events`."""

import asyncio
import sys
from typing import Any

import click
import msgspec

from cerise.cli.client_options import (
    ClusterAccess,
    access_options,
    format_moment,
    report_unavailable_regions,
)
from cerise.cli.common import format_table, is_json_selected, print_result
from cerise.client import AsyncClient
from cerise.config.units import format_power
from cerise.errors import UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.control import MAX_PAGE_ROW_COUNT
from cerise.protocol.events import EventBatch, ShiftEvent, format_cursor, get_start_positions
from cerise.protocol.lines import select_directions

_POLL_SECONDS = 0.25
_HEADER = ("TIME", "ID", "SITE", "STATUS", "REASON", "FROM", "TO", "POWER", "START", "END")


def _get_cells(event: ShiftEvent) -> tuple[object, ...]:
    shift = event.shift
    return (
        format_moment(event.time),
        shift.id,
        f"{event.operator}/{event.site_index}",
        shift.status if event.attested_line is None else f"attested:{event.attested_line}",
        shift.reason,
        shift.source,
        shift.destination,
        shift.power_kw and format_power(shift.power_kw),
        format_moment(shift.start),
        format_moment(shift.end),
    )


def _format_batch(batch: EventBatch) -> str:
    table = format_table(_HEADER, map(_get_cells, batch.events))
    notice = "more events follow; " if batch.has_more else ""
    return f"{table}\n{notice}continue with --cursor {batch.cursor}"


def _format_line(event: ShiftEvent) -> str:
    if is_json_selected():
        return msgspec.json.encode(event).decode()
    return "  ".join("-" if cell is None else str(cell) for cell in _get_cells(event))


async def _follow_events(client: AsyncClient, cursor: str, selection: dict[str, Any]) -> None:
    try:
        while True:
            try:
                batch = await client.read_events(cursor, limit=MAX_PAGE_ROW_COUNT, **selection)
            except UnavailableError as error:
                print(f"error: {error}; retrying", file=sys.stderr)
                continue
            report_unavailable_regions(batch.unavailable_regions)
            if batch.events:
                click.echo("\n".join(map(_format_line, batch.events)))
            cursor = batch.cursor
            if not batch.has_more:
                await asyncio.sleep(_POLL_SECONDS)
    finally:
        print(f"continue with --cursor {cursor}", file=sys.stderr)


@click.command("events")
@access_options
@click.option("--cursor", help="Continue after the event or listing that printed this cursor.")
@click.option("--since", help="Start at this time. Default: the oldest retained event.")
@click.option("--follow", is_flag=True, help="Keep printing, one event for each line.")
@click.option("--limit", default=1000, show_default=True, help="Most events, without --follow.")
@click.option(
    "--from",
    "--region",
    "source",
    help="Only this source region, this direction of --line, or the region of --sink.",
)
@click.option("--sink", help="The shifts into this sink. Its owner sees every operator's.")
@click.option("--line", help="Every operator's shifts on this line. Needs its owner's token.")
@click.option("--include-refused", is_flag=True, help="Also show refusals.")
def command(
    access: ClusterAccess,
    cursor: str | None,
    since: str | None,
    follow: bool,
    limit: int,
    **selection: Any,
) -> None:
    """Show the acceptances, cancellations, revocations and attestations of an operator's shifts."""
    start_cursor = format_cursor(get_start_positions(len(access.topology.regions), cursor, since))
    if selection["line"] is None:
        token = access.find_token(TokenRole.OPERATOR)
    else:
        direction = select_directions(access.topology, selection["line"], selection["source"])[0]
        owner_index = access.topology.get_direction(direction).owner_index
        token = access.find_token(TokenRole.CONTROL, TokenRole.OPERATOR, owner_index=owner_index)
    if follow:
        access.run_client(token, lambda client: _follow_events(client, start_cursor, selection))
        return
    batch = access.run_client(
        token, lambda client: client.read_events(cursor, since=since, limit=limit, **selection)
    )
    print_result(batch, lambda: _format_batch(batch))
    if batch.unavailable_regions:
        report_unavailable_regions(batch.unavailable_regions)
        sys.exit(UnavailableError.exit_code)
