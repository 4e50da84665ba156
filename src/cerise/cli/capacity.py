"""`cerise capacity`."""

import sys
from functools import partial
from typing import Any

import click

from cerise.cli.client_options import (
    ClusterAccess,
    access_options,
    format_moment,
    parse_interval_range,
    window_options,
)
from cerise.cli.common import format_table, print_result
from cerise.client import AsyncClient
from cerise.config.units import format_power
from cerise.errors import UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.capacity import RouteCapacity


def _format_capacity(capacity: RouteCapacity) -> str:
    rows = [
        (
            format_moment(each.start),
            format_moment(each.end),
            format_power(each.power_kw),
            " ".join(each.route) or None,
        )
        for each in capacity.periods
    ]
    return (
        f"{format_table(('START', 'END', 'BOOKABLE', 'ROUTE'), rows)}\n"
        f"One shift from {capacity.source} to {capacity.destination} for the whole window: "
        f"{format_power(capacity.power_kw)}, as of {format_moment(capacity.time)}"
    )


async def _print_capacity(client: AsyncClient, follow: bool, **query: Any) -> None:
    capacity = None
    while capacity is None or follow:
        try:
            capacity = await client.read_capacity(**query, changed_from=capacity)
        except UnavailableError as error:
            if capacity is None:
                raise
            print(f"error: {error}; retrying", file=sys.stderr)
        else:
            print_result(capacity, partial(_format_capacity, capacity))


@click.command("capacity")
@access_options
@click.option("--from", "source", required=True, help="The region that the load leaves.")
@click.option("--to", "destination", required=True, help="The region that takes it.")
@click.option("--sink", help="Also count the free power of this sink in the destination.")
@window_options
@click.option("--follow", is_flag=True, help="Print it again after each change.")
def command(
    access: ClusterAccess, start: str | None, end: str | None, duration: str | None, **options: Any
) -> None:
    """Show the power that you can book between two regions, by default for one hour from now.

    It is rounded down to two digits, and reserves nothing.
    """
    first_time, interval_count = parse_interval_range(start, end, duration)
    # Without a bound, the window moves with the region's time.
    start_time = first_time if start or end else None
    token = access.find_token(TokenRole.SITE, TokenRole.OPERATOR, TokenRole.VIEWER)
    access.run_client(
        token,
        partial(_print_capacity, start=start_time, interval_count=interval_count, **options),
    )
