"""`cerise demo`."""

import logging
import math
import signal
import sys
import textwrap
import time

import click
import structlog

from cerise.cli.common import format_option, is_json_selected, print_result
from cerise.demo.provisioning import choose_scale
from cerise.demo.report import DemoReport
from cerise.demo.scenario import run_demo
from cerise.errors import CeriseError, InputError
from cerise.runtime.logs import configure_logging
from cerise.runtime.process import raise_file_limit


def _format_report(report: DemoReport) -> str:
    requests, sites = report.requests, report.sites
    lines = [
        "",
        f"Shifts   {requests['accepted_count']} accepted (p99 {requests['accepted_p99_ms']} ms), "
        f"{requests['refused_count']} refused (p99 {requests['refused_p99_ms']} ms)",
        f"Models   {len(report.contributor_count_by_model)} published, "
        f"{report.aborted_round_count} rounds aborted",
        f"Saving   {sites.saving:,.0f} EUR at {sites.site_count} sites in "
        f"{sites.simulated_hours:g} simulated hours of generated prices",
    ]
    for check in report.promises:
        lines += ["", f"{check.status.upper().replace('_', ' ')}  {check.number}. {check.promise}"]
        lines += textwrap.wrap(
            check.evidence, 96, initial_indent=" " * 6, subsequent_indent=" " * 6
        )
    return "\n".join(lines)


@click.command("demo")
@click.option(
    "--duration",
    "duration_seconds",
    type=click.FloatRange(5, 3600),
    default=36.0,
    show_default=True,
    metavar="SECONDS",
    help="How long the sites run, once the first model is published.",
)
@format_option
def command(duration_seconds: float) -> None:
    """Run the whole system on this machine, inject faults, and check the five promises.

    Exits with 1 if a promise is violated. Nothing is left behind.
    """
    if math.isnan(duration_seconds):
        raise InputError("--duration must be a number of seconds")
    start_seconds = time.monotonic()

    def narrate(text: str) -> None:
        click.echo(f"[{time.monotonic() - start_seconds:5.1f} s] {text}", err=is_json_selected())

    # The sites of a paused operator log every failed poll, which the narration already explains.
    configure_logging("demo")
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    raise_file_limit()
    # A shell's background job starts with SIGINT ignored. asyncio cancels its tasks only on SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
    report = run_demo(duration_seconds, choose_scale(), narrate)
    print_result(report, lambda: _format_report(report))
    if report.violation_count:
        sys.exit(CeriseError.exit_code)
