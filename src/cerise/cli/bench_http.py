"""`cerise bench http`."""

import sys
from typing import Any

import click
import msgspec

from cerise.bench.http.run import HttpReport, run_http_benchmark
from cerise.cli.common import format_option, format_table, print_result
from cerise.gateway.http.shifts import MAX_BATCH_SIZE


def _format_report(report: HttpReport) -> str:
    figures = msgspec.structs.asdict(report)
    cores = [(f"{role}_cpu_cores", usage.cpu_cores) for role, usage in figures.pop("usage").items()]
    return format_table(("FIGURE", "VALUE"), [*figures.items(), *cores])


@click.command("http", context_settings={"show_default": True})
@click.option("--mix", type=click.Choice(["accepted", "refused"]), default="accepted")
@click.option("--connections", "connection_count", type=click.IntRange(1, 2000), default=400)
@click.option("--processes", "process_count", type=click.IntRange(1, 64), default=2)
@click.option("--batch-size", type=click.IntRange(1, MAX_BATCH_SIZE), default=1)
@click.option("--duration", "duration_seconds", type=click.FloatRange(0.1, 3600), default=10.0)
@format_option
def command(**options: Any) -> None:
    """Measure the HTTPS API of one gateway in a new two-region cluster, and check every answer.

    Each connection is one site with one request in flight. Exits with 1 after a violation.
    """
    report = run_http_benchmark(**options)
    print_result(report, lambda: _format_report(report))
    sys.exit(1 if report.violation_count else 0)
