"""`cerise fleet`."""

import contextlib
from pathlib import Path
from typing import Any, TextIO

import click

from cerise.cli import site_options
from cerise.cli.common import (
    LocalPath,
    cluster_option,
    format_option,
    is_json_selected,
    print_result,
)
from cerise.cli.token import parse_site_ranges
from cerise.config.alliance import load_alliance
from cerise.errors import CeriseError
from cerise.fleet.directory import FleetDirectory, FleetSettings, get_fleet_region
from cerise.fleet.workers import run_workers
from cerise.identity.principal import MAX_TOKEN_LENGTH
from cerise.runtime.lock import lock_node_directory
from cerise.runtime.logs import configure_logging
from cerise.runtime.process import raise_file_limit
from cerise.site.setpoints import Decision

_directory_argument = click.argument(
    "directory", type=click.Path(exists=True, file_okay=False, path_type=Path)
)


@click.group("fleet")
def command() -> None:
    """Run many sites with one token."""


@command.command("init")
@click.argument("directory", type=LocalPath(file_okay=False))
@cluster_option
@site_options.token_option
@site_options.api_port_option
@format_option
def create_fleet(
    directory: Path, cluster_directory: Path, token_file: TextIO, api_port: int
) -> None:
    """Create the fleet directory DIRECTORY, with a token of role fleet."""
    token = token_file.read(2 * MAX_TOKEN_LENGTH).strip()
    region = get_fleet_region(load_alliance(cluster_directory), token)
    secret = site_options.read_renewal_secret(Path(token_file.name), token)
    FleetDirectory(directory).create_credentials(cluster_directory, token, secret)
    FleetDirectory(directory).save_fleet_settings(FleetSettings(api_port))
    site_options.warn_unless_renewable(token, secret)
    print_result(
        {"directory": directory, "region": region, "is_renewable": secret is not None},
        lambda: f"Created a fleet in {region}. Add its sites with `cerise fleet add {directory}`.",
    )


@command.command("add")
@_directory_argument
@click.option("--sites", "site_ranges", required=True, help="Site numbers, such as 0-642 or 1,5-9.")
@site_options.settings_options
@format_option
def add_sites(directory: Path, site_ranges: str, **options: Any) -> None:
    """Add sites to the fleet in DIRECTORY, also while it runs. Each gets sites/NUMBER/site.toml."""
    site_indexes = parse_site_ranges(site_ranges)
    FleetDirectory(directory).add_sites(site_indexes, site_options.parse_settings(**options))
    print_result(
        {"sites": site_indexes},
        lambda: f"Added {len(site_indexes)} sites to {directory / 'sites'}.",
    )


@command.command("run")
@_directory_argument
@click.option("--once", is_flag=True, help="Decide every site's next interval now, and exit.")
@format_option
def run_fleet(directory: Path, once: bool) -> None:
    """Run the sites in DIRECTORY until SIGTERM or Ctrl-C, and print each decision.

    With --format json, the output is each site's last decision, printed on exit.
    """
    fleet_directory = FleetDirectory(directory)
    fleet_directory.load_fleet_settings()
    raise_file_limit()
    site_options.redirect_native_output()
    configure_logging(directory.resolve().name)

    def report_decision(site_index: int, decision: Decision) -> None:
        # The output may be a file on a full disk.
        with contextlib.suppress(OSError):
            line = f"site {site_index}  {site_options.format_decision(decision)}"
            click.echo(line, err=is_json_selected())

    with lock_node_directory(fleet_directory):
        decisions, errors = run_workers(fleet_directory, report_decision, is_single=once)
    if once and errors:
        index = min(errors)
        raise CeriseError(f"{len(errors)} sites failed; site {index}: {errors[index]}")
    decisions = dict(sorted(decisions.items()))
    print_result({"decisions": decisions}, lambda: f"Decided for {len(decisions)} sites.")
