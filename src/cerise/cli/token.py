"""`cerise token`."""

import re
import time
from pathlib import Path
from typing import BinaryIO

import click
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.cli.common import cluster_option, format_option, print_result
from cerise.cluster.publishing import publish_directory
from cerise.config.alliance import Alliance, load_alliance
from cerise.config.layout import NodeDirectory
from cerise.config.units import format_time, parse_duration_seconds
from cerise.errors import AuthorizationError, InputError
from cerise.files import write_file_atomically
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import MAX_TOKEN_LENGTH, read_unverified_principal
from cerise.identity.revocations import (
    MAX_REVOCATION_COUNT_PER_OPERATOR,
    merge_revocations,
    sign_revocation,
)
from cerise.identity.tokens import (
    MAX_LIFETIME_SECONDS,
    Principal,
    TokenRole,
    TokenVerifier,
    issue_token,
)
from cerise.protocol.codes import SITE_INDEX_BITS

_MAX_TOKEN_COUNT = 100_000
_operator_option = click.option(
    "--operator",
    "operator_name",
    help="The issuing operator. Default: the only one whose signing key is in the directory.",
)


def _load_operator_key(
    path: Path, alliance: Alliance, operator_name: str | None, may_be_any: bool = False
) -> tuple[int, Ed25519PrivateKey]:
    operators = alliance.topology.operators
    if operator_name is not None:
        index = alliance.topology.get_operator_index(operator_name)
    elif NodeDirectory(path).signing_key_path.exists():
        index = alliance.get_node(NodeDirectory(path).load_settings().name).index
    elif len(operators) == 1 or may_be_any:
        index = next(index for index, operator in enumerate(operators) if operator.active)
    else:
        names = ", ".join(operator.name for operator in operators if operator.active)
        raise InputError(f"--operator is missing; pass one of {names}")
    key = load_signing_key(find_signing_key_path(path, alliance, index))
    if not operators[index].active:
        raise AuthorizationError(f"operator {operators[index].name!r} has left; choose another")
    if key.public_key().public_bytes_raw() != alliance.operator_public_keys[index]:
        raise AuthorizationError(
            f"the signing key in {path} is not the manifest's key of operator "
            f"{operators[index].name!r}; run the command in that operator's installed directory"
        )
    return index, key


def _read_token(file: BinaryIO) -> str:
    return file.read(2 * MAX_TOKEN_LENGTH).decode("utf-8-sig", errors="replace").strip()


def _describe_principal(alliance: Alliance, principal: Principal) -> dict[str, object]:
    return {
        "id": principal.token_id,
        "role": principal.role,
        "operator": alliance.topology.operators[principal.operator_index].name,
        "subject": principal.subject,
        "site_index": principal.site_index if principal.role is TokenRole.SITE else None,
        "region": alliance.topology.regions[principal.region_index].name,
        "expiry": format_time(principal.expiry_seconds),
    }


@click.group("token")
def command() -> None:
    """Issue, inspect and revoke the access tokens of an operator."""


@command.command("issue")
@cluster_option
@_operator_option
@click.option(
    "--role", type=click.Choice(list(map(str, TokenRole))), default="site", show_default=True
)
@click.option("--site", "site_index", type=int, help="The site's number within the operator.")
@click.option("--sites", "site_ranges", help="Many site numbers instead, such as 0-642 or 1,5-9.")
@click.option("--region", help="The site's home region. Default: the operator's.")
@click.option("--subject", help="Who holds the token, for audit trails.")
@click.option("--lifetime", default="90d", show_default=True, help="At most 730d.")
@click.option(
    "--output",
    "output_path",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Write the token to this file with mode 0600, instead of printing it.",
)
@click.option(
    "--output-directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="With --sites: write each token to site-NUMBER.token in this directory.",
)
@format_option
def issue_access_token(
    cluster_directory: Path,
    operator_name: str | None,
    role: str,
    site_index: int | None,
    site_ranges: str | None,
    region: str | None,
    subject: str | None,
    lifetime: str,
    output_path: Path | None,
    output_directory: Path | None,
) -> None:
    """Sign a new token. It works at once, and no node needs to be told."""
    if site_ranges is not None or output_directory is not None:
        if None in (site_ranges, output_directory) or (site_index, output_path) != (None, None):
            raise InputError("pass --sites with --output-directory, and without --site or --output")
    elif role == TokenRole.SITE and site_index is None:
        raise InputError("--site is missing; pass the site's number, or another --role")
    if role != TokenRole.SITE and (site_index, site_ranges) != (None, None):
        raise InputError(f"--site has no meaning with --role {role}; remove one of them")
    alliance = load_alliance(cluster_directory)
    operator_index, key = _load_operator_key(
        cluster_directory, alliance, operator_name, may_be_any=role == TokenRole.VIEWER
    )

    def create_token(index: int, path: Path | None) -> dict[str, object]:
        """Return the claims of a new token, which is written to `path` or else returned too."""
        token = issue_token(
            alliance,
            key,
            operator_index=operator_index,
            role=TokenRole(role),
            site_index=index,
            region_index=None if region is None else alliance.topology.get_region_index(region),
            subject=subject,
            lifetime_seconds=_parse_lifetime_seconds(lifetime),
        )
        claims = _describe_principal(alliance, read_unverified_principal(token))
        if path is None:
            return {"token": token, **claims}
        try:
            if output_directory is not None:
                output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_file_atomically(path, f"{token}\n".encode())
        except OSError as error:
            raise InputError(f"cannot write {path} ({error.strerror}); change --output") from None
        return claims

    if site_ranges is not None and output_directory is not None:
        tokens = [
            create_token(index, output_directory / f"site-{index}.token")
            for index in _parse_site_ranges(site_ranges)
        ]
        print_result(
            {"tokens": tokens}, lambda: f"Wrote {len(tokens)} tokens to {output_directory}."
        )
        return
    claims = create_token(site_index or 0, output_path)
    summary = f"Wrote token {claims['id']}, valid until {claims['expiry']}."
    print_result(claims, lambda: str(claims.get("token", summary)))


def _parse_site_ranges(text: str) -> list[int]:
    indexes: set[int] = set()
    for part in text.split(","):
        match = re.fullmatch(r"\s*(\d{1,8})\s*(?:-\s*(\d{1,8})\s*)?", part)
        numbers = range(int(match[1]), int(match[2] or match[1]) + 1) if match else range(0)
        if (
            not 0 < len(numbers) <= _MAX_TOKEN_COUNT - len(indexes)
            or numbers[-1] >> SITE_INDEX_BITS
        ):
            raise InputError(
                f"--sites has the invalid part {part!r}; use ranges such as 0-642, with at most "
                f"{_MAX_TOKEN_COUNT} numbers below {1 << SITE_INDEX_BITS}"
            )
        indexes.update(numbers)
    return sorted(indexes)


def _parse_lifetime_seconds(text: str) -> float:
    seconds = parse_duration_seconds(text)
    if not 1 <= seconds <= MAX_LIFETIME_SECONDS:
        raise InputError(f"lifetime={text!r} is out of range; use from 1s to 730d")
    return seconds


@command.command("inspect")
@cluster_option
@click.argument("token_file", type=click.File("rb"))
@format_option
def inspect_token(cluster_directory: Path, token_file: BinaryIO) -> None:
    """Verify the token in TOKEN_FILE (- for standard input) and show its claims."""
    alliance = load_alliance(cluster_directory)
    claims = _describe_principal(alliance, TokenVerifier(alliance).verify(_read_token(token_file)))
    lines = [f"{name}: {value}" for name, value in claims.items() if value is not None]
    print_result(claims, lambda: "\n".join(lines))


@command.command("revoke")
@cluster_option
@_operator_option
@click.argument("token_file", type=click.File("rb"), required=False)
@click.option("--id", "token_id", help="The token's ID, if the token itself is not at hand.")
@format_option
def revoke_token(
    cluster_directory: Path,
    operator_name: str | None,
    token_file: BinaryIO | None,
    token_id: str | None,
) -> None:
    """Revoke the token in TOKEN_FILE (- for standard input), also on open connections."""
    alliance = load_alliance(cluster_directory)
    if token_file is not None and token_id is None:
        principal = TokenVerifier(alliance).verify_signature(_read_token(token_file))
        operator_name = alliance.topology.operators[principal.operator_index].name
        token_id, expiry_seconds = principal.token_id, principal.expiry_seconds
    elif token_file is None and token_id is not None:
        token_id, expiry_seconds = token_id.strip().lower(), int(time.time()) + MAX_LIFETIME_SECONDS
        if re.fullmatch(r"[0-9a-f]{16}", token_id) is None:
            raise InputError("--id is not 16 hexadecimal digits; copy it from `cerise token issue`")
    else:
        raise InputError("pass either TOKEN_FILE or --id")
    operator_index, key = _load_operator_key(cluster_directory, alliance, operator_name)
    revocation = sign_revocation(alliance, key, operator_index, token_id, expiry_seconds)
    if merge_revocations(cluster_directory, alliance, [revocation]):
        raise InputError(
            f"the operator already has {MAX_REVOCATION_COUNT_PER_OPERATOR} unexpired revocations; "
            "issue tokens with a shorter --lifetime"
        )
    publication = publish_directory(cluster_directory)
    print_result(
        {"id": token_id, **msgspec.structs.asdict(publication)},
        lambda: f"Revoked token {token_id}. {publication.describe()}",
    )
