"""What `cerise site` and `cerise fleet` share."""

import os
import shlex
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click

from cerise.config.units import format_time, parse_power_kw
from cerise.errors import InputError
from cerise.identity.principal import read_unverified_principal
from cerise.identity.renewal import get_secret_path
from cerise.identity.tokens import compute_secret_digest
from cerise.paths import path_exists
from cerise.site.directory import DaemonSettings
from cerise.site.setpoints import Decision

INTERVAL_MINUTES = click.Choice([5, 10, 15, 20, 30, 60])
token_option = click.option(
    "--token-file",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    required=True,
    help="The token from `cerise token issue`; - reads standard input. Its renewal secret "
    "is read from the same path plus .secret.",
)
api_port_option = click.option(
    "--api-port", type=click.IntRange(0, 65_535), default=0, help="Default: any free port."
)
_SETTINGS_OPTIONS = [
    click.option(
        "--kind",
        type=click.Choice(["data_center", "charging_depot", "battery_bank"]),
        required=True,
    ),
    click.option("--power-cap", required=True, help="Limit of the flexible load, such as 5MW."),
    click.option("--movable", default="0kW", help="A data center's load that may run elsewhere."),
    click.option(
        "--apply-command",
        default="",
        help="Makes the equipment follow the setpoints file that it is given. "
        "Required with --movable.",
    ),
    click.option("--capacity-kwh", type=float, default=0.0, help="A battery bank's capacity."),
    click.option("--interval-minutes", type=INTERVAL_MINUTES, default=5, show_default=True),
]


def settings_options(function: Callable[..., None]) -> Callable[..., None]:
    """Add the options that `parse_settings` takes."""
    for option in reversed(_SETTINGS_OPTIONS):
        function = option(function)
    return function


def parse_settings(
    power_cap: str, movable: str, apply_command: str, **fields: Any
) -> DaemonSettings:
    try:
        arguments = tuple(shlex.split(apply_command))
    except ValueError as error:
        raise InputError(
            f"--apply-command {apply_command!r}: {error}; quote it as for a shell"
        ) from None
    return DaemonSettings(
        apply_command=arguments,
        power_cap_kw=parse_power_kw(power_cap),
        movable_kw=parse_power_kw(movable, allow_zero=True),
        **fields,
    )


def format_decision(decision: Decision) -> str:
    setpoint = decision.setpoint
    parts = [f"{setpoint.start:%Y-%m-%dT%H:%MZ}  {setpoint.home_kw:.0f} kW at home"]
    parts += [f"{load.power_kw:.0f} kW in {load.region}" for load in setpoint.remote_loads]
    if decision.model_version is None:
        parts.append(f"local policy ({decision.fallback_reason})")
    else:
        learned_round = decision.model_learned_round
        suffix = "" if learned_round is None else f", last learned in round {learned_round}"
        parts.append(f"model {decision.model_version} (age {decision.model_age_rounds}{suffix})")
    parts += [f"job {name!r} misses {kwh:.1f} kWh" for name, kwh in decision.missed_kwh.items()]
    return ", ".join(parts)


def redirect_native_output() -> None:
    """Send to standard error what C libraries print, such as HiGHS. `sys.stdout` keeps its file."""
    stream = sys.__stdout__
    if stream is not None and stream is sys.stdout:
        stream.flush()
        sys.stdout = os.fdopen(os.dup(1), "w", encoding=stream.encoding, errors=stream.errors)
        os.dup2(2, 1)


def read_renewal_secret(token_path: Path, token: str) -> str | None:
    path, terms = get_secret_path(token_path), read_unverified_principal(token).renewal
    if terms is None or not path_exists(path):
        return None
    try:
        secret = path.read_text("utf-8-sig", errors="replace").strip()
    except OSError as error:
        raise InputError(f"cannot read {path} ({error.strerror})") from None
    if compute_secret_digest(secret) != terms.secret_digest:
        raise InputError(
            f"{path} is not the secret of {token_path}; copy both from one `cerise token issue`"
        )
    return secret


def warn_unless_renewable(token: str, secret: str | None) -> None:
    if secret is None:
        expiry = format_time(read_unverified_principal(token).expiry_seconds)
        click.echo(
            f"Warning: the token has no renewal secret beside it, so it stops working at {expiry}. "
            "`cerise token issue --output` writes both files.",
            err=True,
        )
