"""`cerise bench round`."""

import sys

import click

from cerise.bench.rounds.run import RoundBenchmarkResult, run_round_benchmark
from cerise.cli.common import format_option, format_table, print_result
from cerise.config.training import MAX_TRAINING_OPERATOR_COUNT, THRESHOLD
from cerise.crypto import Layout


@click.command("round")
@click.option(
    "--parameters",
    "parameter_count",
    type=click.IntRange(1, 100_000_000),
    default=3_000_000,
    show_default=True,
    help="Model size. The policy's hidden width is set to the closest match.",
)
@click.option(
    "--layout", type=click.Choice(["hybrid", "direct"]), default="hybrid", show_default=True
)
@click.option(
    "--operators",
    "operator_count",
    type=click.IntRange(THRESHOLD, MAX_TRAINING_OPERATOR_COUNT),
    default=14,
    show_default=True,
    help="Training operators. Above 18, a committee holds the key.",
)
@click.option(
    "--paused",
    "paused_count",
    type=click.IntRange(0, 14),
    default=0,
    help="Operators that are paused for the whole of each measured round.",
)
@click.option(
    "--rounds",
    "round_count",
    type=click.IntRange(1, 8),
    default=1,
    show_default=True,
    help="Rounds to measure, after one that warms up.",
)
@click.option(
    "--round-trip-ms", type=click.FloatRange(0, 500), default=0.0, help="Delay between regions."
)
@format_option
def command(
    parameter_count: int,
    layout: Layout,
    operator_count: int,
    paused_count: int,
    round_count: int,
    round_trip_ms: float,
) -> None:
    """Time rounds of operator and aggregator processes, and check the published bytes.

    Exits with 1 if a published model is not exactly the expected one.
    """
    result = run_round_benchmark(
        parameter_count, layout, paused_count, round_count, round_trip_ms, operator_count
    )
    print_result(result, lambda: _format_result(result))
    if not result.exact and any(summary.phase == "published" for summary in result.rounds):
        sys.exit(1)


def _format_result(result: RoundBenchmarkResult) -> str:
    rows: list[tuple[str, object]] = [
        (name, getattr(result, name))
        for name in result.__struct_fields__
        if name not in ("usage_by_role", "rounds")
    ]
    rows += [
        (f"{role}_peak_memory_mib", usage.peak_memory_mib)
        for role, usage in result.usage_by_role.items()
    ]
    rows += [("abort_reason", item.abort_reason) for item in result.rounds if item.abort_reason]
    return format_table(("MEASURE", "VALUE"), rows)
