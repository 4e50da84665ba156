"""`cerise site`."""

import asyncio
import contextlib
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
from cerise.cli.site_options import (
    INTERVAL_MINUTES,
    api_port_option,
    format_decision,
    parse_settings,
    read_renewal_secret,
    redirect_native_output,
    settings_options,
    token_option,
    warn_unless_renewable,
)
from cerise.concurrency import run_until_first
from cerise.config.alliance import load_alliance
from cerise.config.units import format_power, parse_duration_seconds, parse_power_kw
from cerise.errors import CeriseError, InputError
from cerise.identity.principal import MAX_TOKEN_LENGTH, SITE_SEPARATOR
from cerise.runtime.lock import lock_node_directory
from cerise.runtime.logs import configure_logging
from cerise.runtime.process import create_stop_event, raise_file_limit
from cerise.site.api import serve_api
from cerise.site.controller import get_home_region
from cerise.site.daemon import SiteDaemon
from cerise.site.directory import SiteDirectory
from cerise.site.setpoints import Decision
from cerise.site.simulator import MAX_SITE_COUNT, SimulationReport, SiteSimulator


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


@click.group("site")
def command() -> None:
    """Run one site, or simulate many."""


@command.command("init")
@click.argument("directory", type=LocalPath(file_okay=False))
@cluster_option
@token_option
@settings_options
@api_port_option
@format_option
def create_site(
    directory: Path, cluster_directory: Path, token_file: TextIO, **options: Any
) -> None:
    """Create the site directory DIRECTORY. Edit its site.toml for the tariff."""
    settings = parse_settings(**options)
    token = token_file.read(2 * MAX_TOKEN_LENGTH).strip()
    if SITE_SEPARATOR in token:
        raise InputError("the token is a fleet's; use `cerise fleet init`, or the site's own token")
    region = get_home_region(load_alliance(cluster_directory), token)
    secret = read_renewal_secret(Path(token_file.name), token)
    SiteDirectory(directory).create_files(cluster_directory, token, settings, secret)
    warn_unless_renewable(token, secret)
    print_result(
        {"directory": directory, "region": region, "is_renewable": secret is not None},
        lambda: (
            f"Created a {format_power(int(settings.power_cap_kw))} site in {region}. Import "
            f"history with `cerise data import --directory {directory}`, then `cerise site run`."
        ),
    )


@command.command("run")
@click.argument("directory", type=click.Path(exists=True, file_okay=False, path_type=Path))
@click.option(
    "--once",
    is_flag=True,
    help="Decide the next interval now, and exit. Its shifts stay booked for up to an hour.",
)
@format_option
def run_site(directory: Path, once: bool) -> None:
    """Run the site in DIRECTORY until SIGTERM or Ctrl-C, and print each decision.

    With --format json, the output is the last decision, printed on exit.
    """
    site_directory = SiteDirectory(directory)
    site_directory.load_site_settings()
    configure_logging(directory.resolve().name)
    redirect_native_output()
    last_decision = None

    def report_decision(decision: Decision) -> None:
        nonlocal last_decision
        last_decision = decision
        # The output may be a file on a full disk.
        with contextlib.nullcontext() if once else contextlib.suppress(OSError):
            click.echo(format_decision(decision), err=is_json_selected())

    async def run_daemon() -> None:
        daemon = SiteDaemon(site_directory)
        stop_event = create_stop_event()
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
@click.option("--interval-minutes", type=INTERVAL_MINUTES, default=60, show_default=True)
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
        stop_event = create_stop_event()
        asyncio.get_running_loop().call_later(duration_seconds, stop_event.set)
        await simulator.run(stop_event)

    uvloop.run(run_simulator())
    report = simulator.get_report()
    print_result(report, lambda: _format_report(report))
    if report.violation_count:
        raise SystemExit(CeriseError.exit_code)
