"""`cerise model`."""

from pathlib import Path

import click

from cerise.cli.common import LocalPath, cluster_option, format_option, print_result
from cerise.cli.model_recovery import list_checkpoints, vote_for_checkpoint
from cerise.config.alliance import load_alliance
from cerise.errors import InputError
from cerise.files import write_file_atomically
from cerise.paths import path_exists
from cerise.rounds.blocking import call_aggregators
from cerise.rounds.certificates import (
    FileKind,
    ModelStatement,
    decode_certificate,
    encode_certificate,
    get_certificate_path,
    verify_model_certificate,
)
from cerise.rounds.roster import create_roster
from cerise.rounds.signing import Certificate

_MAX_CERTIFICATE_BYTES = 4 << 20
_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)

round_option = click.option(
    "--round",
    "round_number",
    type=click.IntRange(0, 2**62 - 1),
    help="The model's round. Default: the latest model.",
)


@click.group("model")
def command() -> None:
    """Verify, export and restore published models."""


command.add_command(list_checkpoints)
command.add_command(vote_for_checkpoint)


@command.command("export")
@cluster_option
@click.argument("output_path", metavar="FILE", type=LocalPath(dir_okay=False))
@round_option
@click.option(
    "--kind",
    type=click.Choice(["training", "inference"]),
    default="training",
    show_default=True,
    help="training: float32 weights and optimizer state. inference: the 8-bit file of the sites.",
)
@click.option("--force", is_flag=True, help="Replace FILE if it exists.")
@format_option
def export_model(
    cluster_directory: Path,
    output_path: Path,
    round_number: int | None,
    kind: FileKind,
    force: bool,
) -> None:
    """Write a verified model to FILE (safetensors), and FILE.certificate.json beside it."""
    if path_exists(output_path) and not force:
        raise InputError(f"{output_path} exists; choose another file or pass --force")
    certificate, statement, data = call_aggregators(
        cluster_directory, lambda client: client.fetch_model(round_number, kind)
    )
    try:
        write_file_atomically(output_path, data, mode=0o644)
        write_file_atomically(
            get_certificate_path(output_path), encode_certificate(certificate), mode=0o644
        )
    except OSError as error:
        raise InputError(f"cannot write {output_path} ({error.strerror})") from None
    _print_model(statement, kind, output_path)


@command.command("verify")
@cluster_option
@click.argument("model_path", metavar="[FILE]", type=_FILE, required=False)
@click.option(
    "--certificate",
    "certificate_path",
    type=_FILE,
    help="The certificate of FILE. Default: FILE.certificate.json.",
)
@round_option
@format_option
def verify_model(
    cluster_directory: Path,
    model_path: Path | None,
    certificate_path: Path | None,
    round_number: int | None,
) -> None:
    """Check that 10 operators signed a model and that its bytes match (exit code 6 if not).

    With FILE, this needs no running cluster. Without, it downloads and checks a published model.
    """
    kind: FileKind = "training"
    if model_path is None:
        if certificate_path is not None:
            raise InputError("--certificate needs FILE, the model that it certifies")
        _, statement, _ = call_aggregators(
            cluster_directory, lambda client: client.fetch_model(round_number, kind)
        )
    else:
        if round_number is not None:
            raise InputError("pass either FILE or --round")
        certificate = _read_certificate(certificate_path or get_certificate_path(model_path))
        roster = create_roster(load_alliance(cluster_directory))
        statement = verify_model_certificate(certificate, roster)
        if model_path.stat().st_size == statement.inference_file.size:
            kind = "inference"
        with model_path.open("rb") as file:
            statement.get_file(kind).verify_content(file.read(statement.get_file(kind).size + 1))
    _print_model(statement, kind, model_path)


def _read_certificate(path: Path) -> Certificate:
    try:
        with path.open("rb") as file:
            return decode_certificate(file.read(_MAX_CERTIFICATE_BYTES))
    except OSError as error:
        raise InputError(
            f"cannot read the certificate {path} ({error.strerror}); pass --certificate"
        ) from None


def _print_model(statement: ModelStatement, kind: FileKind, path: Path | None) -> None:
    file = statement.get_file(kind)
    document = {
        "valid": True,
        "round_number": statement.round_number,
        "epoch": statement.epoch,
        "kind": kind,
        "path": path,
        "digest": file.digest.hex(),
        "size_bytes": file.size,
        "parent_digest": statement.parent_digest.hex(),
        "contributor_indexes": statement.contributor_indexes,
    }
    print_result(
        document,
        lambda: (
            f"{path or 'The download'} is the certified {kind} file of round "
            f"{statement.round_number}: {len(statement.contributor_indexes)} contributors, "
            f"{file.size:,} bytes, BLAKE3 {file.digest.hex()}."
        ),
    )
