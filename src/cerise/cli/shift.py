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
    window_options,
)
from cerise.cli.common import format_option, print_result
from cerise.client import Shift, ShiftRequest, create_shift_id
from cerise.config.units import format_power, parse_power_kw
from cerise.errors import InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.shifts import parse_id_time_seconds

_source_option = click.option(
    "--from", "source", help="The shift's source region. Default: ask every region."
)


@click.group("shift")
def command() -> None:
    """Request, look up, cancel and export load shifts.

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
        "detail": shift.detail,
    }
    return "\n".join(f"{name:<7} {text}" for name, text in fields.items() if text)


def _print_and_exit(shift: Shift, successful_statuses: Collection[str]) -> None:
    print_result(shift, lambda: format_shift(shift))
    if shift.status in successful_statuses:
        return
    if shift.status == "forgotten" or shift.reason == "not_found":
        sys.exit(InputError.exit_code)
    is_undecided = shift.status in ("unknown", "rejected", "cancelling")
    sys.exit(UnavailableError.exit_code if is_undecided else REFUSED_EXIT_CODE)


@command.command("request")
@access_options
@click.option("--from", "source", required=True, help="The region that the load leaves.")
@click.option("--to", "destination", required=True, help="The region that takes the load.")
@click.option("--power", required=True, help="Power with a unit, such as 300MW.")
@window_options
@click.option("--id", "shift_id", help="Version 7 UUID. Repeating it returns the recorded state.")
def request_shift(
    access: ClusterAccess,
    source: str,
    destination: str,
    power: str,
    start: str | None,
    end: str | None,
    duration: str | None,
    shift_id: str | None,
) -> None:
    """Reserve tie-line capacity for a shift.

    --start defaults to the current interval. With --id, that default and relative times count from
    the ID's creation, so a repeated command names the same window.
    """
    if shift_id is None:
        shift_id = create_shift_id()
    id_time_seconds = parse_id_time_seconds(shift_id)
    start_time, end_time = parse_window(start or "now", end, duration, id_time_seconds)
    if start_time is None or end_time is None:
        raise InputError("the window has no end; pass --duration or --end")
    request = ShiftRequest(
        source=source,
        destination=destination,
        power_kw=parse_power_kw(power),
        start=start_time,
        end=end_time,
        id=shift_id,
    )
    token = access.find_token(TokenRole.SITE)
    try:
        shift = access.run_client(token, lambda client: client.request_shift(request))
    except KeyboardInterrupt:
        print(f"shift {request.id} may have been accepted; see `cerise shift get`", file=sys.stderr)
        raise
    _print_and_exit(shift, ["accepted"])


@command.command("get")
@access_options
@_source_option
@click.argument("shift_id", metavar="ID")
def get_shift(access: ClusterAccess, source: str | None, shift_id: str) -> None:
    """Show the current state of one of the site's shifts."""
    token = access.find_token(TokenRole.SITE)
    shift = access.run_client(token, lambda client: client.get_shift(shift_id, source))
    _print_and_exit(shift, ["accepted", "refused", "cancelling", "cancelled", "revoked"])


@command.command("cancel")
@access_options
@_source_option
@click.argument("shift_id", metavar="ID")
def cancel_shift(access: ClusterAccess, source: str | None, shift_id: str) -> None:
    """Cancel one of the site's shifts, or acknowledge its revocation, and free its capacity."""
    token = access.find_token(TokenRole.SITE)
    shift = access.run_client(token, lambda client: client.cancel_shift(shift_id, source))
    _print_and_exit(shift, ["refused", "cancelled", "revoked"])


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
    type=click.Path(dir_okay=False, path_type=Path),
    help="A .csv or .parquet file. Default: CSV on standard output.",
)
@click.option("--line", help="Every operator's shifts on this line. Needs its owner's token.")
@click.option("--from", "source", help="Only this source region, or this direction of --line.")
@click.option("--at", "moment", help="Only what was reserved at this time.")
@window_options
@click.option("--summary", is_flag=True, help="MWh by operator and region pair.")
@click.option("--include-refused", is_flag=True, help="Also export retained refusals.")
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
    )
    run_export(access, query, line, source, output_path, summary)
