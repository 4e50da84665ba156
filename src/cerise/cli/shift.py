"""`cerise shift`."""

import sys
from collections.abc import Collection
from pathlib import Path

import click

from cerise.cli.client_options import (
    REFUSED_EXIT_CODE,
    ClusterAccess,
    access_options,
    format_moment,
    parse_moment,
    parse_window,
    report_unavailable_regions,
    window_options,
)
from cerise.cli.common import LocalPath, format_option, format_table, print_result
from cerise.client import AsyncClient, Shift, ShiftRequest, create_shift_id
from cerise.config.units import format_power, parse_power_kw
from cerise.errors import InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.shifts import parse_id_time_seconds

_source_option = click.option(
    "--from", "source", help="The shift's source region. Default: ask every region."
)


@click.group("shift")
def command() -> None:
    """Request, list, look up, cancel and export load shifts.

    Exit codes: 0 done, 2 invalid or not found, 3 refused, 4 no final answer, 5 unauthorized.
    """


def format_shift(shift: Shift) -> str:
    """Return `shift` as lines of text."""
    fields = {
        "id": shift.id,
        "status": shift.status + (f" ({shift.reason})" if shift.reason else ""),
        "shift": shift.power_kw
        and f"{format_power(shift.power_kw)} from {shift.source} to {shift.destination}",
        "window": shift.start and f"{format_moment(shift.start)} to {format_moment(shift.end)}",
        "route": ", ".join(shift.route),
        "sink": shift.sink,
        "detail": shift.detail,
    }
    return "\n".join(f"{name:<7} {text}" for name, text in fields.items() if text)


def _print_shift(shift: Shift) -> Shift:
    print_result(shift, lambda: format_shift(shift))
    return shift


def _exit_for_status(shift: Shift, successful_statuses: Collection[str]) -> None:
    if shift.status in successful_statuses:
        return
    if shift.status == "forgotten" or shift.reason == "not_found":
        sys.exit(InputError.exit_code)
    is_undecided = shift.status in ("unknown", "rejected", "cancelling")
    sys.exit(UnavailableError.exit_code if is_undecided else REFUSED_EXIT_CODE)


@command.command("request")
@access_options
@click.option("--from", "source", required=True, help="The region that the load leaves.")
@click.option(
    "--to",
    "destinations",
    required=True,
    multiple=True,
    help="The region that takes the load. Repeat it for up to four, in order of preference.",
)
@click.option("--sink", help="The sink in that region that is to host the load.")
@click.option("--power", required=True, help="Power with a unit, such as 300MW.")
@click.option("--min-power", help="Grant the most that fits between this and --power.")
@window_options
@click.option(
    "--latest-start", help="Take the earliest start that fits, from --start to this time."
)
@click.option("--replaces", metavar="ID", help="Change this shift, which stands on a refusal.")
@click.option(
    "--load-stopped",
    is_flag=True,
    help="With --replaces, free a site daemon's shift too. The line can be overloaded unless the "
    "daemon and that shift's load have stopped.",
)
@click.option("--id", "shift_id", help="Version 7 UUID. Repeating it returns the recorded state.")
def request_shift(
    access: ClusterAccess,
    source: str,
    destinations: tuple[str, ...],
    sink: str | None,
    power: str,
    min_power: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
    latest_start: str | None,
    replaces: str | None,
    load_stopped: bool,
    shift_id: str | None,
) -> None:
    """Reserve tie-line capacity for a shift.

    --start defaults to the current interval. With --id, that default and relative times count from
    the ID's creation, so a repeated command names the same window.
    """
    if load_stopped and replaces is None:
        raise InputError("--load-stopped concerns the replaced shift; also pass --replaces ID")
    if shift_id is None:
        shift_id = create_shift_id()
    id_time_seconds = parse_id_time_seconds(shift_id)
    start_time, end_time = parse_window(start or "now", end, duration, id_time_seconds)
    if start_time is None or end_time is None:
        raise InputError("the window has no end; pass --duration or --end")
    request = ShiftRequest(
        source=source,
        destination=destinations,
        power_kw=parse_power_kw(power),
        start=start_time,
        end=end_time,
        id=shift_id,
        min_power_kw=None if min_power is None else parse_power_kw(min_power),
        latest_start=parse_window(latest_start, None, None, id_time_seconds)[0],
        replaces=replaces,
        sink=sink,
    )

    async def request_and_print(client: AsyncClient) -> Shift:
        # The client acknowledges a replaced shift after this, so the user learns the answer first.
        shift = _print_shift(await client.request_shift(request))
        sys.stdout.flush()
        return shift

    token = access.find_token(TokenRole.SITE)
    try:
        # Without `on_revocation`, the client acknowledges only the shift that it replaces.
        shift = access.run_client(token, request_and_print, is_site_daemon=load_stopped)
    except KeyboardInterrupt:
        print(f"shift {request.id} may have been accepted; see `cerise shift get`", file=sys.stderr)
        raise
    _exit_for_status(shift, ["accepted"])


@command.command("list")
@access_options
@click.option("--from", "source", help="Only this source region.")
def list_shifts(access: ClusterAccess, source: str | None) -> None:
    """List the site's unfinished shifts: accepted, undecided, or revoked and unacknowledged."""
    token = access.find_token(TokenRole.SITE)
    listing = access.run_client(token, lambda client: client.list_shifts(source))
    header = ["ID", "STATUS", "FROM", "TO", "POWER", "START", "END"]
    rows = (
        [
            *(shift.id, shift.status, shift.source, shift.destination),
            *(
                format_power(shift.power_kw or 0),
                format_moment(shift.start),
                format_moment(shift.end),
            ),
        ]
        for shift in listing.shifts
    )
    print_result(listing, lambda: format_table(header, list(rows)))
    if listing.unavailable_regions:
        report_unavailable_regions(listing.unavailable_regions)
        sys.exit(UnavailableError.exit_code)


@command.command("get")
@access_options
@_source_option
@click.argument("shift_id", metavar="ID")
def get_shift(access: ClusterAccess, source: str | None, shift_id: str) -> None:
    """Show the current state of one of the site's shifts."""
    token = access.find_token(TokenRole.SITE)
    shift = access.run_client(token, lambda client: client.get_shift(shift_id, source))
    _exit_for_status(
        _print_shift(shift), ["accepted", "refused", "cancelling", "cancelled", "revoked"]
    )


@command.command("cancel")
@access_options
@_source_option
@click.argument("shift_id", metavar="ID")
def cancel_shift(access: ClusterAccess, source: str | None, shift_id: str) -> None:
    """Cancel one of the site's shifts, or acknowledge its revocation, and free its capacity."""
    token = access.find_token(TokenRole.SITE)
    shift = access.run_client(token, lambda client: client.cancel_shift(shift_id, source))
    _exit_for_status(_print_shift(shift), ["refused", "cancelled", "revoked"])


@command.command("new-id")
@format_option
def print_new_id() -> None:
    """Print a shift ID, which must be used within a minute."""
    shift_id = create_shift_id()
    print_result({"id": shift_id}, lambda: shift_id)


@command.command("export")
@access_options
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    help="A .csv or .parquet file. Default: CSV on standard output.",
)
@click.option("--line", help="Every operator's shifts on this line. Needs its owner's token.")
@click.option("--from", "source", help="Only this source region, or this direction of --line.")
@click.option("--at", "moment", help="Only what was reserved at this time.")
@window_options
@click.option("--summary", is_flag=True, help="MWh by operator and region pair.")
@click.option("--include-refused", is_flag=True, help="Also export retained refusals.")
@click.option("--since", help="Only what was decided or ended from this time on.")
def export_shifts(
    access: ClusterAccess,
    output_path: Path | None,
    line: str | None,
    source: str | None,
    moment: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
    summary: bool,
    include_refused: bool,
    since: str | None,
) -> None:
    """Export shifts, or their energy for settlement.

    Without --line, it covers the shifts of every operator whose token the directory holds.
    """
    # NumPy and Arrow would triple the start-up time of the other subcommands.
    from cerise.cli.shift_export import run_export
    from cerise.client.export import ExportQuery

    if moment is not None and (start or end or duration or include_refused):
        raise InputError("--at excludes --start, --end, --duration and --include-refused")
    start_time, end_time = parse_window(start, end, duration)
    query = ExportQuery(
        start=start_time,
        end=end_time,
        moment=None if moment is None else parse_moment(moment),
        include_refused=include_refused,
        since=None if since is None else parse_moment(since),
    )
    run_export(access, query, line, source, output_path, summary)
