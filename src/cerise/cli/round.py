"""`cerise round`."""

import sys
from collections.abc import Sequence
from pathlib import Path

import click

from cerise.cli.common import cluster_option, format_option, format_table, print_result
from cerise.config.alliance import load_alliance
from cerise.config.units import format_time
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.certificate_history import (
    correct_report,
    list_operator_directories,
    read_statements,
)
from cerise.rounds.client import MAX_LIST_LIMIT
from cerise.rounds.records import KeySummary, RoundReport, RoundSummary
from cerise.rounds.refusals import RefusedError
from cerise.rounds.signing import THRESHOLD

_COLUMNS = (
    "ROUND",
    "PHASE",
    "OPENED",
    "EPOCH",
    "CONTRIBUTORS",
    "TO SEAL",
    "TO FINISH",
    "MARGIN",
    "SATURATED",
    "MODEL",
)


@click.group("round")
def command() -> None:
    """List and retry training rounds, and rotate the key."""


@command.command("list")
@cluster_option
@click.option(
    "--limit",
    type=click.IntRange(1, MAX_LIST_LIMIT),
    default=20,
    show_default=True,
    help="Number of rounds.",
)
@format_option
def list_rounds(cluster_directory: Path, limit: int) -> None:
    """Show the newest rounds: contributors, timings, precision and why a round aborted."""
    alliance = load_alliance(cluster_directory)
    # Read first: a certificate that arrives after the report would not contradict it.
    directories = list_operator_directories(alliance, cluster_directory)
    statements = read_statements(alliance, directories, limit)
    received = call_aggregators(cluster_directory, lambda client: client.list_rounds(limit))
    report = correct_report(received, statements, alliance, limit)
    if numbers := [str(each.round_number) for each in report.rounds if each not in received.rounds]:
        click.echo(
            f"Warning: the aggregators' report contradicts the certificate of round "
            f"{', '.join(numbers)}, and was corrected. They are faulty, or lost their log.",
            err=True,
        )
    print_result(report, lambda: _format_report(report, cluster_directory))


@command.command("retry")
@cluster_option
@click.argument("round_number", metavar="ROUND", type=click.IntRange(0, 2**62 - 1))
@format_option
def retry_round(cluster_directory: Path, round_number: int) -> None:
    """Resume ROUND with the same manifest and a new deadline, and wait for its outcome.

    A published round reports the same model again. An aborted round stays aborted (exit code 3).
    """
    summary = call_aggregators(cluster_directory, lambda client: client.retry_round(round_number))
    print_result(summary, lambda: _format_rounds([summary], cluster_directory))
    if summary.phase == "aborted":
        sys.exit(RefusedError.exit_code)


@command.command("rotate-key")
@cluster_option
@click.option(
    "--timeout",
    "timeout_seconds",
    type=click.FloatRange(0, min_open=True),
    default=900,
    show_default=True,
    help="Seconds to wait. A key that is not yet in force delays the next by up to one period.",
)
@format_option
def rotate_key(cluster_directory: Path, timeout_seconds: float) -> None:
    """Have the operators generate a new key, which applies from the next round."""
    epoch = call_aggregators(cluster_directory, lambda client: client.rotate_key(timeout_seconds))
    print_result(epoch, lambda: _format_epoch(epoch))


def _format_epoch(epoch: KeySummary) -> str:
    return (
        f"Key epoch {epoch.epoch}: {len(epoch.holder_indexes)} holders, "
        f"from round {epoch.first_round}."
    )


def _format_report(report: RoundReport, cluster_directory: Path) -> str:
    if not report.epochs:
        return "No round yet: key generation has not finished. It needs 10 running operators."
    lines = [_format_rounds(report.rounds, cluster_directory), *map(_format_epoch, report.epochs)]
    if report.last_learned_ms is None:
        lines.append(
            "No round is known to have changed the model. It learns once the sites of "
            f"{THRESHOLD} operators train."
        )
    else:
        learned_time = format_time(report.last_learned_ms // 1000)
        lines.append(
            f"The model last learned in round {report.last_learned_round}, {learned_time}."
        )
    settings = load_alliance(cluster_directory).topology.training
    if not settings.is_secure:
        lines.append(f"Warning: parameter_set={settings.parameter_set} gives updates no privacy.")
    return "\n".join(lines)


def _format_duration(start_ms: int | None, end_ms: int | None) -> str | None:
    return None if start_ms is None or end_ms is None else f"{(end_ms - start_ms) / 1000:.2f} s"


def _format_rounds(summaries: Sequence[RoundSummary], cluster_directory: Path) -> str:
    operators = load_alliance(cluster_directory).topology.operators
    name_by_index = {index: item.name for index, item in enumerate(operators) if item.is_trainer}
    rows, notes = [], []
    for summary in summaries:
        margin_bits = summary.precision_margin_bits
        rows.append(
            (
                summary.round_number,
                summary.phase,
                format_time(summary.opened_ms // 1000),
                summary.epoch,
                len(summary.contributor_indexes),
                _format_duration(summary.opened_ms, summary.sealed_ms),
                _format_duration(summary.sealed_ms, summary.finished_ms),
                None if margin_bits is None else f"{margin_bits:.1f} bits",
                summary.saturated_count,
                summary.model_digest and summary.model_digest[:12],
            )
        )
        prefix = f"Round {summary.round_number}"
        absent = [name for i, name in name_by_index.items() if i not in summary.contributor_indexes]
        if summary.abort_reason is not None:
            notes.append(f"{prefix} aborted: {summary.abort_reason}.")
        elif absent and summary.sealed_ms is not None:
            notes.append(f"{prefix} lacks {', '.join(absent)}.")
        if (index := summary.faulty_operator_index) is not None:
            name = name_by_index.get(index, index)
            notes.append(f"{prefix} identified {name} as the likely cause of the failed openings.")
        for digest in sorted(set(summary.restore_votes.values())):
            voters = [
                str(name_by_index.get(index, index))
                for index, voted_digest in summary.restore_votes.items()
                if voted_digest == digest
            ]
            notes.append(
                f"{prefix} has {len(voters)} votes to restore {digest[:12]} ({THRESHOLD} are "
                f"needed): {', '.join(voters)}."
            )
        notes += [
            f"{prefix} refused {name_by_index.get(index, index)}: {reason}."
            for index, reason in summary.refusals.items()
        ]
    return "\n".join([format_table(_COLUMNS, rows), *notes])
