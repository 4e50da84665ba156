"""`cerise line`."""

import asyncio
import sys
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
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
    report_unavailable_regions,
    window_options,
)
from cerise.cli.common import format_table, print_result
from cerise.cli.line_options import (
    READ_ROLES,
    audit_options,
    excess_options,
    find_reader_token,
    format_direction,
    format_result,
    format_shifts,
    source_option,
)
from cerise.cli.line_schedules import load_limits, show_schedule
from cerise.client import (
    AsyncClient,
    ClosureChange,
    LimitChange,
    LimitConfirmation,
    QuotaChange,
    SiteAcknowledgement,
    SiteAttestation,
)
from cerise.client.line_changes import POLL_SECONDS, repeat_change
from cerise.config.units import format_power, parse_power_kw
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import LineChange
from cerise.protocol.lines import (
    LineChangeEntry,
    LineChangeResult,
    LineListing,
    LineStatus,
    create_listing,
    get_direction_names,
    select_directions,
)


@click.group("line")
def command() -> None:
    """List tie-lines and change their limits. LINE may also be an interface.

    Exit codes: 0 applied or pending, 2 invalid, 3 refused, 4 unavailable, 5 unauthorized.
    """


command.add_command(load_limits)
command.add_command(show_schedule)


def _format_state(**conditions: bool) -> str:
    return ", ".join(name for name, is_true in conditions.items() if is_true) or "open"


def _format_confirmation_hint(status: LineStatus) -> str:
    return (
        f"A recovery of {status.source} may have lost changes to {status.line}. It takes no "
        f"new shifts until {status.owner} repeats them and runs "
        f"`cerise line confirm {status.line} --from {status.source}`."
    )


def _format_listing(listing: LineListing) -> str:
    rows = []
    statuses = listing.lines + listing.interfaces
    for status in statuses:
        is_closed = any(interval.closed for interval in status.intervals)
        ends = [(x.source, x.destination) for x in status.members]
        sources, destinations = zip(*ends or [(status.source, status.destination)], strict=True)
        rows.append(
            (
                status.line,
                ",".join(dict.fromkeys(sources)),
                ",".join(dict.fromkeys(destinations)),
                status.owner,
                format_power(min(each.limit_kw for each in status.intervals)),
                format_power(max(each.booked_kw + each.held_kw for each in status.intervals)),
                format_power(min(each.free_kw for each in status.intervals)),
                _format_state(
                    unconfirmed=status.unconfirmed,
                    closed=is_closed,
                    pending=status.pending,
                    capped=any(each.capped for each in status.intervals),
                ),
            )
        )
    header = ("LINE", "FROM", "TO", "OWNER", "MIN LIMIT", "MAX RESERVED", "MIN FREE", "STATE")
    hints = [_format_confirmation_hint(status) for status in statuses if status.unconfirmed]
    return "\n".join([format_table(header, rows), *hints])


def _format_action(entry: LineChangeEntry) -> str:
    if entry.step_count is not None:
        return f"load {entry.step_count} steps"
    return "cap" if entry.cap else entry.action


def _format_subject(entry: LineChangeEntry) -> str | None:
    return entry.operator if entry.site_index is None else f"{entry.operator}/{entry.site_index}"


def _format_status(status: LineStatus) -> str:
    intervals = [
        (
            format_moment(each.start),
            *map(format_power, (each.limit_kw, each.booked_kw, each.held_kw, each.free_kw)),
            _format_state(
                unconfirmed=status.unconfirmed,
                closed=each.closed,
                pending=each.pending,
                capped=each.capped,
            ),
        )
        for each in status.intervals
    ]
    parts = [
        f"{format_direction(status)}, owned by {status.owner}",
        *(f"  {each.weight:g} x {format_direction(each)}" for each in status.members),
        format_table(("INTERVAL", "LIMIT", "BOOKED", "HELD", "FREE", "STATE"), intervals),
        *(
            f"quota of {operator}: {format_power(quota_kw)}"
            for operator, quota_kw in status.quota_kw_by_operator.items()
        ),
    ]
    if status.unacknowledged_sites:
        parts.append("not acknowledged: " + ", ".join(status.unacknowledged_sites))
    if status.changes:
        changes = [
            (
                format_moment(each.time),
                " ".join(
                    filter(
                        None,
                        [_format_action(each), _format_subject(each), "(pending)" * each.pending],
                    )
                ),
                None if each.power_kw is None else format_power(each.power_kw),
                format_moment(each.start),
                format_moment(each.end),
                each.actor,
                each.reason,
            )
            for each in status.changes
        ]
        header = ("CHANGED", "ACTION", "POWER", "START", "END", "ACTOR", "REASON")
        parts.append(format_table(header, changes))
    if status.unconfirmed:
        parts.append(_format_confirmation_hint(status))
    return "\n".join(parts)


def _fetch_statuses(
    access: ClusterAccess, direction: int, start: datetime | None, interval_count: int
) -> list[LineStatus]:
    """Return the status of `direction`, or nothing if its region does not know it yet."""
    owned = access.topology.get_direction(direction)
    region = access.topology.regions[owned.source].name
    token = find_reader_token(access, owned.owner_index)
    listing = access.run_client(
        token, lambda client: client.list_lines(start, interval_count, region)
    )
    return [
        status for status in listing.lines + listing.interfaces if status.line == owned.line_name
    ]


@command.command("list")
@access_options
@click.option("--from", "source", help="Only the directions that leave this region.")
@window_options
def list_lines(
    access: ClusterAccess,
    source: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
) -> None:
    """Show the limit and load of every line direction and interface, by default for an hour."""
    line_range = parse_interval_range(start, end, duration)
    token = access.find_token(*READ_ROLES)
    listing = access.run_client(token, lambda client: client.list_lines(*line_range, source))
    _print_listing(listing, lambda: _format_listing(listing))


def _print_listing(listing: LineListing, format_text: Callable[[], str]) -> None:
    print_result(listing, format_text)
    if listing.unavailable_regions:
        report_unavailable_regions(listing.unavailable_regions)
        sys.exit(UnavailableError.exit_code)


@command.command("show")
@access_options
@click.argument("line")
@source_option
@window_options
def show_line(
    access: ClusterAccess,
    line: str,
    source: str | None,
    start: str | None,
    end: str | None,
    duration: str | None,
) -> None:
    """Show each interval of LINE. Its owner also sees changes and unacknowledged sites."""
    line_range = parse_interval_range(start, end, duration)
    statuses, errors = [], {}
    for direction in select_directions(access.topology, line, source):
        try:
            statuses += _fetch_statuses(access, direction, *line_range)
        except UnavailableError as error:
            region = access.topology.regions[access.topology.get_direction(direction).source]
            errors[region.name] = str(error)
    if errors and not statuses:
        raise UnavailableError(next(iter(errors.values())))
    _print_listing(
        create_listing(statuses, errors), lambda: "\n\n".join(map(_format_status, statuses))
    )


def _change_options(function: Callable[..., None]) -> Callable[..., None]:
    return audit_options(click.argument("line")(function))


def _apply_change(access: ClusterAccess, line: str, source: str | None, change: LineChange) -> None:
    directions = select_directions(access.topology, line, source)

    # Both directions of a line can have different owners.
    def find_token(direction: int) -> str:
        owner_index = access.topology.get_direction(direction).owner_index
        return access.find_token(TokenRole.CONTROL, owner_index=owner_index)

    def change_direction(direction: int, **fields: Any) -> LineChangeResult:
        line_name, region, _ = get_direction_names(access.topology, direction)
        variant = msgspec.structs.replace(change, **fields)
        return access.run_client(
            find_token(direction), lambda client: client.change_line(line_name, region, variant)
        )

    # Two directions are two logs. Previewing both first makes a half-applied change rare.
    results = []
    curtails = isinstance(change, LimitChange) and (change.curtail or change.on_excess == "curtail")
    if change.preview or (len(directions) > 1 and not curtails):
        results = [change_direction(direction, preview=True) for direction in directions]
    elif len(directions) > 1:
        for direction in directions:
            # This only checks for errors, so the owner need not look for the shifts to revoke.
            change_direction(direction, preview=True, curtail=False, on_excess=None)
    if not change.preview and all(result.status != "refused" for result in results):
        results = []
        try:
            for direction in directions:
                results.append(change_direction(direction, preview=False))
            for index, direction in enumerate(directions):
                repeat = partial(repeat_change, first_result=results[index], change=change)
                results[index] = access.run_client(find_token(direction), repeat)
        except CeriseError:
            for result in results:
                print(format_result(result), file=sys.stderr)
            raise
    statuses = {result.status for result in results}
    status = next(each for each in ("refused", "pending", "applied") if each in statuses)
    document = {"status": status, "directions": results}
    print_result(document, lambda: "\n".join(map(format_result, results)))
    if status == "refused":
        sys.exit(REFUSED_EXIT_CODE)


@command.command("set-limit")
@_change_options
@source_option
@click.option("--limit", required=True, help="Power with a unit, such as 250MW.")
@window_options
@excess_options
def set_limit(
    access: ClusterAccess,
    line: str,
    source: str | None,
    limit: str,
    start: str | None,
    end: str | None,
    duration: str | None,
    **fields: Any,
) -> None:
    """Set the limit of LINE, by default from now on and for ever."""
    fields["start"], fields["end"] = parse_change_window(start, end, duration)
    change = LimitChange(limit_kw=parse_power_kw(limit, allow_zero=True), **fields)
    _apply_change(access, line, source, change)


def _add_closure_command(name: str, description: str, *, closed: bool) -> None:
    @command.command(name, help=description)
    @_change_options
    @source_option
    @window_options
    def change_closure(
        access: ClusterAccess,
        line: str,
        source: str | None,
        start: str | None,
        end: str | None,
        duration: str | None,
        **fields: Any,
    ) -> None:
        fields["start"], fields["end"] = parse_change_window(start, end, duration)
        _apply_change(access, line, source, ClosureChange(closed=closed, **fields))


_add_closure_command("close", "Refuse new shifts on LINE. Accepted shifts stay.", closed=True)
_add_closure_command("open", "Accept new shifts on a closed LINE again.", closed=False)


@command.command("set-quota")
@_change_options
@source_option
@click.option("--for", "subject", required=True, help="The operator that the quota applies to.")
@click.option("--quota", required=True, help="Power with a unit, or none to remove the quota.")
def set_quota(
    access: ClusterAccess, line: str, source: str | None, subject: str, quota: str, **fields: Any
) -> None:
    """Cap what one operator may reserve on LINE in each interval. Accepted shifts stay."""
    quota_kw = None if quota.strip().lower() == "none" else parse_power_kw(quota, allow_zero=True)
    _apply_change(access, line, source, QuotaChange(operator=subject, quota_kw=quota_kw, **fields))


@command.command("confirm")
@_change_options
@click.option("--from", "source", required=True, help="The region that was recovered.")
def confirm_limits(access: ClusterAccess, line: str, source: str, **fields: Any) -> None:
    """Accept new shifts on LINE again after a recovery that left it unconfirmed.

    First repeat every limit, closure and quota that `cerise line show` no longer lists.
    """
    (direction,) = select_directions(access.topology, line, source)
    statuses = _fetch_statuses(access, direction, None, 1)
    if not statuses:
        raise UnavailableError(f"region {source} does not have line {line} yet; repeat the command")
    confirmation = LimitConfirmation(recovery_epoch=statuses[0].recovery_epoch, **fields)
    _apply_change(access, line, source, confirmation)


async def _preview_acknowledgement(
    client: AsyncClient, region_index: int, change: SiteAcknowledgement
) -> list[LineChangeResult]:
    """Preview `change` on the region's directions. Return the results with work left."""
    topology, preview = client.alliance.topology, msgspec.structs.replace(change, preview=True)
    results = [
        await client.change_line(each.line_name, topology.regions[region_index].name, preview)
        for each in topology.list_directions()
        if each.source == region_index
    ]
    return [result for result in results if result.shift_count or result.status == "pending"]


async def _preview_regions(
    client: AsyncClient, change: SiteAcknowledgement
) -> dict[str, list[LineChangeResult] | BaseException]:
    """Return each region's previews, on a topology that none of their gateways has superseded."""
    while True:
        alliance = client.alliance
        indexes = alliance.list_joined_regions()
        previews = (_preview_acknowledgement(client, index, change) for index in indexes)
        results = await asyncio.gather(*previews, return_exceptions=True)
        outcomes = dict(zip(indexes, results, strict=True))
        silent_indexes = [x for x in indexes if isinstance(outcomes[x], UnavailableError)]
        if silent_indexes and await client.have_never_started(silent_indexes):
            outcomes = {x: outcomes[x] for x in indexes if x not in silent_indexes}
        if client.alliance.has_same_regions(alliance):
            return {alliance.topology.regions[x].name: each for x, each in outcomes.items()}


async def _acknowledge_routes(
    client: AsyncClient, change: SiteAcknowledgement
) -> tuple[list[LineChangeResult], dict[str, str]]:
    """Apply `change` wherever the site has a revoked shift. Also return the regions' outages."""
    results, errors = [], {}
    for name, outcome in (await _preview_regions(client, change)).items():
        if isinstance(outcome, UnavailableError):
            errors[name] = str(outcome)
        elif isinstance(outcome, BaseException):
            raise outcome
        else:
            results += [msgspec.structs.replace(each, preview=change.preview) for each in outcome]
    for result in results:
        if result.status == "pending":
            errors[result.source] = (
                f"a shift that {result.line} has curtailed is not yet revoked by its source "
                "region, or no other region has its release; repeat the command once the regions "
                "are connected"
            )
    partial_results = {}
    for index, result in enumerate(() if change.preview else results):
        part = msgspec.structs.replace(change, change_id=f"{change.change_id}-{index}")
        first = last = await client.change_line(result.line, result.source, part)
        while last.status == "pending" and last.shift_count > 0:
            last = await client.change_line(result.line, result.source, part)
        if last.status == "pending":
            results[index] = msgspec.structs.replace(first, status="pending")
            errors[result.source] = (
                f"no other region has the releases on {result.line} yet; repeat the command once "
                "the regions are connected"
            )
        elif first.shift_count < result.shift_count:
            partial_results[index] = msgspec.structs.replace(first, status="pending")
    # Only its source frees a shift, and the release must then reach each transit region.
    deadline_seconds = time.monotonic() + (0 if errors else client.timeout_seconds)
    preview = msgspec.structs.replace(change, preview=True)
    for index, result in partial_results.items():
        while (await client.change_line(result.line, result.source, preview)).shift_count:
            if time.monotonic() >= deadline_seconds:
                results[index] = result
                errors.setdefault(
                    result.source,
                    f"{result.line} still holds a shift that its source region must release; "
                    "repeat the command once the regions are connected",
                )
                break
            await asyncio.sleep(POLL_SECONDS)
    return results, errors


@command.command("acknowledge")
@audit_options
@click.option("--site", "site_index", type=int, required=True, help="The index of the site.")
def acknowledge_for_site(access: ClusterAccess, **fields: Any) -> None:
    """Acknowledge every revocation of a site that cannot do so itself, as its operator.

    This frees all their lines, interfaces and sinks, so first make sure that they no longer run.
    """
    change = SiteAcknowledgement(**fields)
    token = access.find_token(TokenRole.OPERATOR)
    results, errors = access.run_client(token, lambda client: _acknowledge_routes(client, change))
    verb = "would be acknowledged" if change.preview else "acknowledged"
    lines = [
        f"{each.line} from {each.source} to {each.destination}: {each.shift_count} "
        + verb
        + ("; others are pending" if each.status == "pending" else "")
        for each in results
    ]
    print_result(
        {
            "status": "pending" if errors else "applied",
            "directions": results,
            "unavailable_regions": errors,
        },
        lambda: "\n".join(lines) or f"No revocation of site {change.site_index} was found.",
    )
    if errors:
        report_unavailable_regions(errors)
        sys.exit(UnavailableError.exit_code)


def _format_attestation(result: LineChangeResult) -> str:
    outcome = "would be attested" if result.preview else "attested"
    if result.status == "pending":
        outcome = "pending until the other regions have the attestation; repeat the command"
    if result.shifts:
        return (
            f"{format_direction(result)}: pending, because these shifts may have been revoked "
            "after the attestation; once they have stopped, repeat the command\n"
            + format_shifts(result)
        )
    return f"{format_direction(result)}: {result.shift_count} {outcome}"


@command.command("attest")
@_change_options
@click.option("--from", "source", help="The region that the direction leaves. A line needs it.")
@click.option("--for", "subject", required=True, help="The operator of the site.")
@click.option("--site", "site_index", type=int, help="The index of the site.")
@click.option("--all-sites", is_flag=True, help="Every site of the operator, instead of --site.")
def attest_for_site(
    access: ClusterAccess,
    line: str,
    source: str | None,
    subject: str,
    all_sites: bool,
    **fields: Any,
) -> None:
    """Free LINE of a site's unacknowledged revocations and replacements, as the line's owner.

    First make sure that their load has stopped, or the line can be overloaded. For an interface it
    attests each of its lines, and needs their owners' tokens.
    """
    if all_sites == (fields["site_index"] is not None):
        raise InputError("pass exactly one of --site and --all-sites")
    topology, directions = access.topology, select_directions(access.topology, line, source)
    if len(directions) > 1:
        raise InputError(f"--from is missing; name the region that line {line} leaves")
    if (interface := topology.find_interface(directions[0])) is not None:
        directions = list(interface.directions)
    changes = {each: SiteAttestation(operator=subject, **fields) for each in directions}

    def find_token(direction: int) -> str:
        owner_index = topology.get_direction(direction).owner_index
        return access.find_token(TokenRole.CONTROL, owner_index=owner_index)

    def send_change(direction: int, change: SiteAttestation) -> LineChangeResult:
        name, region, _ = get_direction_names(topology, direction)
        return access.run_client(
            find_token(direction), lambda x: x.change_line(name, region, change)
        )

    for direction, change in changes.items() if len(changes) > 1 else ():
        # A token that one line refuses then changes no other.
        send_change(direction, msgspec.structs.replace(change, preview=True))
    # Each covers the shifts that were revoked before its first call, so those calls come first.
    results = [send_change(*each) for each in changes.items()]
    for index, (direction, change) in enumerate(changes.items()):
        repeat = partial(repeat_change, first_result=results[index], change=change)
        results[index] = access.run_client(find_token(direction), repeat)
    status = "applied" if all(each.status == "applied" for each in results) else "pending"
    document = {"status": status, "directions": results}
    print_result(document, lambda: "\n".join(map(_format_attestation, results)))
