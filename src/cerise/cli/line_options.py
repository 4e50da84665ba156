"""The options and the output that the commands of `cerise line` share."""

import getpass
from collections.abc import Callable
from typing import get_args

import click

from cerise.cli.client_options import ClusterAccess, access_options, format_moment
from cerise.cli.common import format_table
from cerise.config.units import format_power
from cerise.errors import AuthorizationError
from cerise.identity.principal import TokenRole
from cerise.protocol.changes import OnExcess
from cerise.protocol.lines import InterfaceMember, LineChangeResult, LineStatus

READ_ROLES = (TokenRole.OPERATOR, TokenRole.SITE, TokenRole.VIEWER)
_MAX_PRINTED_EXCESS_COUNT = 12

source_option = click.option(
    "--from", "source", help="Only the direction that leaves this region. Default: both."
)


def excess_options(function: Callable[..., None]) -> Callable[..., None]:
    add_rule = click.option(
        "--on-excess",
        type=click.Choice(get_args(OnExcess)),
        help="Where more is reserved: keep those shifts, revoke the newest, or (default) refuse.",
    )
    add_flag = click.option("--curtail", is_flag=True, help="The same as --on-excess curtail.")
    return add_rule(add_flag(function))


def audit_options(function: Callable[..., None]) -> Callable[..., None]:
    for decorator in (
        click.option("--preview", is_flag=True, help="Show the result without changing anything."),
        click.option("--reason", default="", help="Why, for the audit trail."),
        click.option("--actor", default=_get_user_name, help="Who. Default: the login name."),
        access_options,
    ):
        function = decorator(function)
    return function


def _get_user_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):
        return ""


def format_direction(subject: LineStatus | LineChangeResult | InterfaceMember) -> str:
    if subject.source == subject.destination:
        return f"{subject.line} in {subject.source}"
    return f"{subject.line} from {subject.source} to {subject.destination}"


def format_result(result: LineChangeResult, status_command: str = "cerise line show") -> str:
    explanations = {
        "applied": "",
        "pending": ": the newest shifts are revoked, and the limit is in force once their sites "
        f"acknowledge or the line's owner attests; see `{status_command}`",
        "refused": ": more is already reserved; raise the limit, or pass --curtail or "
        "--on-excess cap",
    }
    if result.changes_price:
        explanations["refused"] = (
            ": these intervals keep their price, which cannot rise in their last 64 hours, nor "
            "fall once they are booked or have begun; omit --price, or choose other intervals"
        )
    if result.cap:
        explanations["pending"] = (
            ": more is already reserved, so those shifts stay and no new one fits; the limit is in "
            "force once enough of them are cancelled, or pass --on-excess curtail"
        )
    if not result.excess or result.stored is False:
        explanations["pending"] = (
            ": this region has the change, but too few other regions have confirmed it, so the "
            "loss of its disks could undo it; repeat the command until it is applied, and check "
            "the connections and clocks with `cerise node status NODE` on the replicas"
        )
    verb = "would be " if result.preview and result.status != "refused" else ""
    lines = [
        f"{format_direction(result)}: {verb}{result.status}{explanations[result.status]}",
        *(
            f"  {format_moment(each.start)}"
            + ("" if result.changes_price else f"  {format_power(each.reserved_kw)} reserved")
            for each in result.excess[:_MAX_PRINTED_EXCESS_COUNT]
        ),
    ]
    if (omitted_count := len(result.excess) - _MAX_PRINTED_EXCESS_COUNT) > 0:
        lines.append(f"  and {omitted_count} more intervals")
    count = f"at least {result.shift_count}" if result.has_more_shifts else result.shift_count
    if result.shift_count > 0 and not result.preview:
        lines.append(f"Shifts that are being revoked: {count}")
    if result.shifts or (result.preview and result.shift_count > 0):
        lines.append(f"Shifts that would be revoked: {count}")
    if result.shifts:
        lines.append(format_shifts(result))
    return "\n".join(lines)


def format_shifts(result: LineChangeResult) -> str:
    rows = [
        (
            each.id,
            f"{each.operator}/{each.site_index}",
            each.source,
            each.destination,
            format_power(each.power_kw),
            format_moment(each.start),
            format_moment(each.end),
        )
        for each in result.shifts
    ]
    return format_table(("ID", "SITE", "FROM", "TO", "POWER", "START", "END"), rows)


def find_reader_token(access: ClusterAccess, owner_index: int) -> str:
    """Return a token of the line's owner, who sees more, or else any that may read the line."""
    try:
        return access.find_token(TokenRole.CONTROL, *READ_ROLES, owner_index=owner_index)
    except AuthorizationError:
        return access.find_token(TokenRole.CONTROL, *READ_ROLES)
