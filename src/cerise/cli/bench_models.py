"""`cerise bench models`."""

import os

import click

from cerise.bench.models.run import TARGET_SECONDS, ModelsReport, measure_distribution
from cerise.cli.common import format_option, format_table, print_result
from cerise.config.training import TrainingSettings
from cerise.site.simulator import MAX_SITE_COUNT


def _format_report(report: ModelsReport) -> str:
    spreads = [
        ("sites started", report.cold_start),
        *(("published", each) for each in report.models),
    ]
    table = format_table(
        ("since", "version", "sites holding it", "p50 s", "p99 s", "max s"),
        (
            (
                label,
                each.version,
                each.holding_count,
                each.p50_seconds,
                each.p99_seconds,
                each.max_seconds,
            )
            for label, each in spreads
        ),
    )
    check_result = "met" if report.is_target_met else "missed"
    return (
        f"{table}\n{report.site_count} sites verified {report.verified_count} copies of "
        f"{report.model_bytes / 1e6:.2f} MB, {report.downloaded_bytes / 1e9:.2f} GB in all.\n"
        f"99% within {TARGET_SECONDS:g} s of publication: {check_result}"
    )


@click.command("models")
@click.option("--sites", type=click.IntRange(1, MAX_SITE_COUNT), default=9000, show_default=True)
@click.option(
    "--processes",
    type=click.IntRange(1, 256),
    help="Processes that host the sites. Default: half of the cores, at most one per 250 sites.",
)
@click.option(
    "--models",
    type=click.IntRange(1, 100),
    default=1,
    show_default=True,
    help="Publications to time.",
)
@click.option(
    "--period-seconds",
    type=click.FloatRange(1, 300),
    default=60.0,
    show_default=True,
    help="Length of a round. Below the time to reach every site, the models overlap.",
)
@click.option(
    "--hidden-width",
    type=click.IntRange(1, 8192),
    default=TrainingSettings().hidden_width,
    show_default=True,
    help="Sets the model's size. The default gives 3.0 million parameters.",
)
@format_option
def command(
    sites: int, processes: int | None, models: int, period_seconds: float, hidden_width: int
) -> None:
    """Time each published model until every site has downloaded and verified its own copy.

    Starts its own aggregators and 14 operators, which run real encrypted rounds.
    """
    default_count = max(min(len(os.sched_getaffinity(0)) // 2, sites // 250), 1)
    training = TrainingSettings(
        period_seconds=period_seconds, hidden_width=hidden_width, trainer="regression"
    )
    report = measure_distribution(
        sites,
        min(processes or default_count, sites),
        models,
        training,
        lambda text: click.echo(text, err=True),
    )
    print_result(report, lambda: _format_report(report))
