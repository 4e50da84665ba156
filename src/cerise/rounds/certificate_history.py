"""An operator's recent model certificates, which correct the aggregators' unsigned report.

A certificate defines publication. Aggregators can give operators a model and tell others that its
round has aborted.
"""

import contextlib
from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec.structs import replace

from cerise.config.alliance import Alliance, Role
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import CeriseError
from cerise.paths import list_paths
from cerise.rounds.certificates import (
    ModelStatement,
    decode_certificate,
    encode_certificate,
    verify_model_certificate,
)
from cerise.rounds.log.state import RETAINED_SUMMARY_COUNT
from cerise.rounds.records import RoundReport, RoundSummary
from cerise.rounds.roster import create_roster
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import Certificate, decode_statement

_DIRECTORY_NAME = "certificates"


def save_certificate(rounds_directory: Path, certificate: Certificate) -> None:
    """Keep the certificate of a served model, and as many earlier ones as the log has rounds."""
    (directory := rounds_directory / _DIRECTORY_NAME).mkdir(mode=0o700, exist_ok=True)
    round_number = decode_statement(certificate.payload, ModelStatement).round_number
    # Readers verify the file, so the write need not be atomic or durable.
    (directory / f"{round_number}.json").write_bytes(encode_certificate(certificate))
    for _, path in _list_paths(rounds_directory)[:-RETAINED_SUMMARY_COUNT]:
        path.unlink()


def read_certificates(rounds_directory: Path, max_count: int) -> dict[int, Certificate]:
    """Return the readable ones of the `max_count` newest certificates by round, unverified."""
    certificates = {}
    for round_number, path in _list_paths(rounds_directory)[-max_count:]:
        with contextlib.suppress(CeriseError, OSError):
            certificates[round_number] = decode_certificate(path.read_bytes())
    return certificates


def _list_paths(rounds_directory: Path) -> list[tuple[int, Path]]:
    paths = list_paths(rounds_directory / _DIRECTORY_NAME, "*.json")
    return sorted((int(path.stem), path) for path in paths if path.stem.isdecimal())


def list_operator_directories(alliance: Alliance, cluster_directory: Path) -> list[Path]:
    """Return where the data of an operator in or below `cluster_directory` can be."""
    cluster = ClusterDirectory(cluster_directory)
    nodes = [cluster.get_node_directory(node.name) for node in alliance.list_nodes(Role.OPERATOR)]
    return [node.data_directory for node in (NodeDirectory(cluster_directory), *nodes)]


def read_statements(
    alliance: Alliance, data_directories: Iterable[Path], max_count: int
) -> dict[int, ModelStatement]:
    """Return the verified statements of the `max_count` newest stored certificates, by round."""
    roster = create_roster(alliance)
    statements: dict[int, ModelStatement] = {}
    paths = [item for directory in data_directories for item in _list_paths(directory / "rounds")]
    for round_number, path in sorted(paths, reverse=True):
        if round_number not in statements and len(statements) < max_count:
            # A damaged or unreadable file proves nothing.
            with contextlib.suppress(CeriseError, OSError):
                statement = verify_model_certificate(decode_certificate(path.read_bytes()), roster)
                statements[statement.round_number] = statement
    return statements


def correct_report(
    report: RoundReport, statements: Mapping[int, ModelStatement], alliance: Alliance, limit: int
) -> RoundReport:
    """Return the `limit` newest rounds, with each round of `statements` as it is certified."""
    summaries = {summary.round_number: summary for summary in report.rounds}
    for round_number, statement in statements.items():
        summary = summaries.get(round_number) or RoundSummary(
            round_number=round_number,
            phase="published",
            epoch=statement.epoch,
            layout=alliance.topology.training.layout,
            opened_ms=round(1000 * create_schedule(alliance).get_start_seconds(round_number)),
        )
        summaries[round_number] = replace(
            summary,
            phase="published",
            abort_reason=None,
            contributor_indexes=statement.contributor_indexes,
            model_digest=statement.training_file.digest.hex(),
        )
    # A full log has rightly forgotten the earlier rounds.
    limit = min(limit, max(len(report.rounds), RETAINED_SUMMARY_COUNT))
    model_rounds = [each for each in (report.latest_model_round, *statements) if each is not None]
    return replace(
        report,
        rounds=[summaries[number] for number in sorted(summaries, reverse=True)[:limit]],
        latest_model_round=max(model_rounds, default=None),
    )
