"""`cerise sink`."""

import contextlib
import itertools
import sys
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import Any

import click
import msgspec

from cerise.cli.client_options import (
    REFUSED_EXIT_CODE,
    ClusterAccess,
    access_options,
    format_moment,
    parse_change_window,
    parse_interval_range,
    parse_window,
    report_unavailable_regions,
    window_options,
)
from cerise.cli.common import LocalPath, format_table, print_result
from cerise.cli.line_options import (
    READ_ROLES,
    audit_options,
    excess_options,
    format_result,
)
from cerise.client import AsyncClient, LimitConfirmation, SinkOffer
from cerise.client.line_changes import repeat_call
from cerise.config.units import format_power, parse_power_kw
from cerise.errors import InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.lines import LineChangeResult
from cerise.protocol.sink_names import normalize_name
from cerise.protocol.sinks import SinkChange, SinkListing, SinkPeriod, SinkStatus

_HEADER = ("SINK", "REGION", "OWNER", "FOR", "START", "END", "POWER", "MIN FREE", "PRICE")
_region_option = partial(click.option, "--region", help="The region that hosts the load.")


@click.group("sink")
def command() -> None:
    """Offer to host shifted load, list offers and settle them.

    Exit codes: 0 applied or pending, 2 invalid, 3 refused, 4 unavailable, 5 unauthorized.
    """


def _list_notes(status: SinkStatus) -> list[str]:
    notes = []
    if status.unconfirmed:
        notes.append(
            f"A recovery of {status.region} may have lost offers or shifts of {status.sink}. It "
            f"takes no shifts until {status.owner} has checked both, and runs `cerise sink confirm "
            f"{status.sink} --region {status.region}`."
        )
    if status.unacknowledged_sites:
        notes.append(f"not acknowledged in {status.sink}: {', '.join(status.unacknowledged_sites)}")
    return notes


def _merge_periods(periods: list[SinkPeriod]) -> list[SinkPeriod]:
    """Join adjacent periods that have the same power and price."""
    merged: list[SinkPeriod] = []
    for period in periods:
        last = merged[-1] if merged else None
        if last and (last.end, last.power_kw, last.price) == (
            period.start,
            period.power_kw,
            period.price,
        ):
            free_kw = min(last.free_kw, period.free_kw)
            merged[-1] = msgspec.structs.replace(last, end=period.end, free_kw=free_kw)
        else:
            merged.append(period)
    return merged


def _format_listing(listing: SinkListing) -> str:
    rows = []
    for status in listing.sinks:
        terms = status.sink, status.region, status.owner, ",".join(status.operators) or "all"
        periods: list[tuple[str | None, ...]] = [
            (
                *map(format_moment, (each.start, each.end)),
                *map(format_power, (each.power_kw, each.free_kw)),
                f"{each.price:.10g}",
            )
            for each in _merge_periods(status.periods)
        ]
        rows += [(*terms, *cells) for cells in periods or [(None,) * 5]]
    notes = itertools.chain.from_iterable(map(_list_notes, listing.sinks))
    return "\n".join([format_table(_HEADER, rows), *notes])


@command.command("list")
@access_options
@_region_option()
@window_options
def list_sinks(
    access: ClusterAccess,
    region: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
) -> None:
    """Show the offers that the operator owns or may book, by default for 48 hours from now."""
    window = parse_interval_range(start, end, duration or (None if end else "48h"))
    token = access.find_token(*READ_ROLES, TokenRole.CONTROL)
    listing = access.run_client(token, lambda client: client.list_sinks(*window, region))
    print_result(listing, lambda: _format_listing(listing))
    if listing.unavailable_regions:
        report_unavailable_regions(listing.unavailable_regions)
        sys.exit(UnavailableError.exit_code)


async def _find_status(client: AsyncClient, name: str, region: str) -> SinkStatus | None:
    statuses = (await client.list_sinks(None, 1, region)).sinks
    return next((each for each in statuses if each.sink == normalize_name(name)), None)


async def _send_change(
    client: AsyncClient, name: str, region: str, change: SinkChange
) -> LineChangeResult:
    send_change = partial(client.change_sink, name, region, change)
    result = await send_change()
    if not change.preview:
        result = await repeat_call(send_change, result, client.timeout_seconds)
    print_result(result, lambda: format_result(result, "cerise sink list"))
    return result


@command.command("offer")
@audit_options
@click.argument("name")
@_region_option(required=True)
@click.option("--power", required=True, help="Power with a unit, such as 20MW. 0MW ends the offer.")
@window_options
@click.option(
    "--for", "operators", multiple=True, help="Only this operator may book it. Repeat it for more."
)
@click.option(
    "--price",
    type=float,
    help="For each MWh. It cannot rise within 64 hours. Default: unchanged, and at first 0.",
)
@click.option("--contract", help="A reference that both parties' exports show.")
@excess_options
def offer_sink(
    access: ClusterAccess,
    name: str,
    region: str,
    power: str,
    start: str | None,
    end: str | None,
    duration: str | None,
    operators: tuple[str, ...],
    **fields: Any,
) -> None:
    """Set how much load the sink NAME hosts, by default from now on and for ever.

    The first offer creates the sink, and fixes --for and --contract. A later one extends, raises
    or lowers it.
    """
    fields["start"], fields["end"] = parse_change_window(start, end, duration)
    power_kw = parse_power_kw(power, allow_zero=True)
    offer = SinkOffer(power_kw=power_kw, operators=list(operators) or None, **fields)

    async def send_offer(client: AsyncClient) -> LineChangeResult:
        result = await _send_change(client, name, region, offer)
        with contextlib.suppress(UnavailableError):
            status = await _find_status(client, name, region)
            if status is not None and status.unconfirmed:
                print(_list_notes(status)[0], file=sys.stderr)
        return result

    if access.run_client(access.find_token(TokenRole.CONTROL), send_offer).status == "refused":
        sys.exit(REFUSED_EXIT_CODE)


@command.command("confirm")
@audit_options
@click.argument("name")
@_region_option(required=True)
def confirm_sink(access: ClusterAccess, name: str, region: str, **fields: Any) -> None:
    """Accept shifts into the sink NAME again after a recovery that left it unconfirmed."""

    async def send_confirmation(client: AsyncClient) -> None:
        if (status := await _find_status(client, name, region)) is None:
            raise InputError(f"sink={name!r} is unknown in {region}; see `cerise sink list`")
        confirmation = LimitConfirmation(recovery_epoch=status.recovery_epoch, **fields)
        await _send_change(client, name, region, confirmation)

    access.run_client(access.find_token(TokenRole.CONTROL), send_confirmation)


@command.command("export")
@access_options
@click.argument("name", required=False)
@_region_option()
@window_options
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    help="A .csv or .parquet file. Default: CSV on standard output.",
)
def export_settlement(
    access: ClusterAccess,
    name: str | None,
    region: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
    output_path: Path | None,
) -> None:
    """Export the energy and amount by sink, site and UTC day, by default from today on.

    It has every shift into the operator's own sinks, and its own shifts into others' sinks.
    """
    # NumPy and Arrow would triple the start-up time of the other subcommands.
    import pyarrow as pa

    from cerise.cli.shift_export import open_writer
    from cerise.client.settlement import SINK_SCHEMA

    start_time, end_time = parse_window(start, end, duration)
    today = datetime.now(UTC).replace(hour=0, minute=0, second=0, microsecond=0)
    token = access.find_token(TokenRole.OPERATOR, TokenRole.CONTROL)
    with open_writer(output_path, SINK_SCHEMA) as write_table:
        rows = access.run_client(
            token, lambda client: client.settle_sinks(start_time or today, end_time, region, name)
        )
        write_table(pa.Table.from_pylist(list(map(msgspec.structs.asdict, rows)), SINK_SCHEMA))
