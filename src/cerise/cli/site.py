"""`cerise site`."""

import asyncio
import contextlib
import shlex
import signal
from pathlib import Path
from typing import Any, TextIO

import click
import msgspec
import uvloop

from cerise.cli.common import (
    LocalPath,
    cluster_option,
    format_option,
    is_json_selected,
    print_result,
)
from cerise.concurrency import run_until_first
from cerise.config.alliance import load_alliance
from cerise.config.units import format_power, format_time, parse_duration_seconds, parse_power_kw
from cerise.errors import CeriseError, InputError
from cerise.identity.principal import MAX_TOKEN_LENGTH, read_unverified_principal
from cerise.identity.renewal import get_secret_path
from cerise.identity.tokens import compute_secret_digest
from cerise.runtime.lock import lock_node_directory
from cerise.runtime.logs import configure_logging
from cerise.runtime.process import raise_file_limit
from cerise.site.api import serve_api
from cerise.site.controller import get_home_region
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import DaemonSettings, SiteDirectory
from cerise.site.setpoints import Decision
from cerise.site.simulator import MAX_SITE_COUNT, SimulationReport, SiteSimulator

_INTERVAL_MINUTES = click.Choice([5, 10, 15, 20, 30, 60])


def _create_stop_event() -> asyncio.Event:
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    return stop_event


def _format_decision(decision: Decision) -> str:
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


def _format_report(report: SimulationReport) -> str:
    shifts = ", ".join(f"{count} {status}" for status, count in report.shift_counts.items())
    violations = ", ".join(f"{name} {count}" for name, count in report.violations.items() if count)
    return (
        f"{report.site_count} sites, {report.simulated_hours:g} simulated hours\n"
        f"decisions   {report.decision_count}, of which {report.fallback_decision_count} by the "
        f"local policy; highest model version {report.highest_model_version}\n"
        f"shifts      {shifts or 'none'}; {report.remote_kwh / 1000:.1f} MWh ran in other regions\n"
        f"saving      {report.saving:,.0f} EUR on a cost of {report.cost:,.0f} EUR\n"
        f"violations  {violations or 'none'}"
    )


def _read_renewal_secret(token_path: Path, token: str) -> str | None:
    path, terms = get_secret_path(token_path), read_unverified_principal(token).renewal
    if terms is None or not path.exists():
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


@click.group("site")
def command() -> None:
    """Run one site, or simulate many."""


@command.command("init")
@click.argument("directory", type=LocalPath(file_okay=False))
@cluster_option
@click.option(
    "--token-file",
    type=click.File(encoding="utf-8-sig", errors="replace"),
    required=True,
    help="The site's token from `cerise token issue`; - reads standard input. Its renewal secret "
    "is read from the same path plus .secret.",
)
@click.option(
    "--kind", type=click.Choice(["data_center", "charging_depot", "battery_bank"]), required=True
)
@click.option("--power-cap", required=True, help="Limit of the flexible load, such as 5MW.")
@click.option("--movable", default="0kW", help="A data center's load that may run elsewhere.")
@click.option(
    "--apply-command",
    default="",
    help="Makes the equipment follow the setpoints file that it is given. Required with --movable.",
)
@click.option("--capacity-kwh", type=float, default=0.0, help="A battery bank's capacity.")
@click.option("--interval-minutes", type=_INTERVAL_MINUTES, default=5, show_default=True)
@click.option(
    "--api-port", type=click.IntRange(0, 65_535), default=0, help="Default: any free port."
)
@format_option
def create_site(
    directory: Path,
    cluster_directory: Path,
    token_file: TextIO,
    power_cap: str,
    movable: str,
    apply_command: str,
    **fields: Any,
) -> None:
    """Create the site directory DIRECTORY. Edit its site.toml for the tariff."""
    try:
        arguments = tuple(shlex.split(apply_command))
    except ValueError as error:
        raise InputError(
            f"--apply-command {apply_command!r}: {error}; quote it as for a shell"
        ) from None
    settings = DaemonSettings(
        apply_command=arguments,
        power_cap_kw=parse_power_kw(power_cap),
        movable_kw=parse_power_kw(movable, allow_zero=True),
        **fields,
    )
    token = token_file.read(2 * MAX_TOKEN_LENGTH).strip()
    region = get_home_region(load_alliance(cluster_directory), token)
    secret = _read_renewal_secret(Path(token_file.name), token)
    SiteDirectory(directory).create_files(cluster_directory, token, settings, secret)
    if secret is None:
        expiry = format_time(read_unverified_principal(token).expiry_seconds)
        click.echo(
            f"Warning: the token has no renewal secret beside it, so it stops working at {expiry}. "
            "`cerise token issue --output` writes both files.",
            err=True,
        )
    print_result(
        {"directory": directory, "region": region, "is_renewable": secret is not None},
        lambda: (
            f"Created a {format_power(int(settings.power_cap_kw))} site in {region}. Import "
            f"history with `cerise data import --directory {directory}`, then `cerise site run`."
        ),
    )


@command.command("run")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option("--once", is_flag=True, help="Decide the next interval now, and exit.")
@format_option
def run_site(directory: Path, once: bool) -> None:
    """Run the site in DIRECTORY until SIGTERM or Ctrl-C, and print each decision.

    With --format json, the output is the last decision, printed on exit.
    """
    site_directory = SiteDirectory(directory)
    site_directory.load_site_settings()
    configure_logging(directory.resolve().name)
    last_decision = None

    def report_decision(decision: Decision) -> None:
        nonlocal last_decision
        last_decision = decision
        # The output may be a file on a full disk.
        with contextlib.nullcontext() if once else contextlib.suppress(OSError):
            click.echo(_format_decision(decision), err=is_json_selected())

    async def run_daemon() -> None:
        daemon = SiteDaemon(site_directory)
        stop_event = _create_stop_event()
        async with contextlib.nullcontext() if once else serve_api(daemon):
            await run_until_first(stop_event.wait(), daemon.run(report_decision, is_single=once))

    with lock_node_directory(site_directory):
        uvloop.run(run_daemon())
    if is_json_selected():
        click.echo(msgspec.json.encode(last_decision))


@command.command("simulate")
@cluster_option
@click.option(
    "--sites", "site_count", type=click.IntRange(1, MAX_SITE_COUNT), default=140, show_default=True
)
@click.option("--duration", default="50s", show_default=True, help="Real time to run.")
@click.option("--power-cap", default="2MW", show_default=True, help="Flexible load of each site.")
@click.option("--interval-minutes", type=_INTERVAL_MINUTES, default=60, show_default=True)
@click.option(
    "--step-seconds",
    type=click.FloatRange(0, 3600),
    default=2.0,
    show_default=True,
    help="Real time per simulated interval.",
)
@format_option
def simulate_sites(cluster_directory: Path, duration: str, power_cap: str, **options: Any) -> None:
    """Run generated sites against a running cluster, and check the site promises.

    Their shifts book real capacity until the simulation ends.
    """
    duration_seconds = parse_duration_seconds(
        f"{duration}s" if duration[-1:].isdigit() else duration
    )
    raise_file_limit()
    configure_logging("simulator")
    simulator = SiteSimulator(cluster_directory, power_cap_kw=parse_power_kw(power_cap), **options)

    async def run_simulator() -> None:
        stop_event = _create_stop_event()
        asyncio.get_running_loop().call_later(duration_seconds, stop_event.set)
        await simulator.run(stop_event)

    uvloop.run(run_simulator())
    report = simulator.get_report()
    print_result(report, lambda: _format_report(report))
    if report.violation_count:
        raise SystemExit(CeriseError.exit_code)
