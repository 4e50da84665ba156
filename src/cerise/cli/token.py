"""`cerise token`."""

import contextlib
import itertools
import re
import secrets
import time
from pathlib import Path
from typing import BinaryIO

import click
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.cli.common import LocalPath, cluster_option, format_option, format_table, print_result
from cerise.cluster.fetching import fetch_revocations, has_certificate
from cerise.cluster.publishing import publish_directory
from cerise.cluster.revoking import confirm_revocation
from cerise.config.alliance import Alliance, Revocation, Role, load_alliance
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.config.units import format_time, parse_duration_seconds
from cerise.errors import AuthorizationError, CeriseError, InputError, StorageError
from cerise.files import write_file_atomically
from cerise.identity.credentials import find_signing_key_path
from cerise.identity.inventory import load_tokens, record_tokens
from cerise.identity.keys import load_signing_key
from cerise.identity.principal import (
    MAX_SITE_INDEX,
    MAX_TOKEN_LENGTH,
    SITE_SEPARATOR,
    read_unverified_principal,
)
from cerise.identity.renewal import (
    RENEWAL_GRACE_SECONDS,
    compute_revocation_expiry,
    get_secret_path,
)
from cerise.identity.revocations import (
    MAX_REVOCATION_COUNT_PER_OPERATOR,
    create_site_revocation_id,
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
from cerise.paths import path_exists
from cerise.protocol.codes import SITE_INDEX_BITS

_MAX_TOKEN_COUNT = 100_000
_SITE_ROLES = (TokenRole.SITE, TokenRole.FLEET)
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
    elif path_exists(NodeDirectory(path).signing_key_path):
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


def _list_inventory_directories(path: Path, alliance: Alliance, operator_index: int) -> list[Path]:
    """Return the operator's directories in `path`. Its node's, which gets renewals, is first."""
    nodes = [node for node in alliance.list_nodes(Role.OPERATOR) if node.index == operator_index]
    candidates = [ClusterDirectory(path).get_node_directory(node.name) for node in nodes]
    key_directory = find_signing_key_path(path, alliance, operator_index).parent
    return [*(each.path for each in candidates if path_exists(each.settings_path)), key_directory]


def _load_current_alliance(path: Path) -> Alliance:
    alliance, has_source = fetch_revocations(path)
    if not has_source:
        cause, correction = "no node was reached", "once a node is reachable"
        if not has_certificate(path):
            cause = "this directory has no certificate with which to ask the nodes"
            correction = "in the operator's node directory"
        click.echo(
            f"Warning: {cause}, so only the revocations in {path} are known. A token may already "
            f"be revoked, even a new site token; repeat this {correction}.",
            err=True,
        )
    return alliance


def _load_issued_tokens(path: Path, alliance: Alliance, operator_index: int) -> list[Principal]:
    """Return the claims of the operator's recorded and default tokens in `path`."""
    directories = _list_inventory_directories(path, alliance, operator_index)
    stored = [principal for directory in directories for principal in load_tokens(directory)]
    name = alliance.topology.operators[operator_index].name
    for directory, role in itertools.product((path, *directories), TokenRole):
        with contextlib.suppress(FileNotFoundError, AuthorizationError):
            text = (
                ClusterDirectory(directory).get_token_path(name, role).read_text(errors="replace")
            )
            stored.append(read_unverified_principal(text.strip()))
    return [each for each in stored if each.operator_index == operator_index]


def _find_issuer_index(path: Path, alliance: Alliance, token_id: str) -> int | None:
    """Return the operator that `path` records as the issuer of `token_id`."""
    for index in range(len(alliance.topology.operators)):
        # A corrupt inventory must not prevent a revocation.
        with contextlib.suppress(CeriseError):
            if any(
                each.token_id == token_id for each in _load_issued_tokens(path, alliance, index)
            ):
                return index
    return None


def _may_have_successor(principal: Principal) -> bool:
    """Return whether a later token can have the same ID, as renewed and default tokens do."""
    return principal.renewal is not None or principal.subject in ("site-0", principal.role)


def _create_revocation(
    alliance: Alliance,
    key: Ed25519PrivateKey,
    operator_index: int,
    token_id: str,
    expiry_seconds: int,
) -> Revocation:
    """Return a new entry, or that of a recent command, so that a repetition uses up no room."""
    # `compute_revocation_expiry` includes this margin.
    min_expiry_seconds = min(expiry_seconds, compute_revocation_expiry() - RENEWAL_GRACE_SECONDS)
    for entry in alliance.revoked_tokens:
        if (entry.operator_index, entry.token_id) == (operator_index, token_id) and (
            entry.expiry_seconds >= min_expiry_seconds
        ):
            return entry
    return sign_revocation(alliance, key, operator_index, token_id, expiry_seconds)


def _read_token(file: BinaryIO) -> str:
    return file.read(2 * MAX_TOKEN_LENGTH).decode("utf-8-sig", errors="replace").strip()


def _format_sites(principal: Principal) -> str:
    return f"{principal.site_indexes.start}-{principal.site_indexes.stop - 1}"


def _describe_principal(alliance: Alliance, principal: Principal) -> dict[str, object]:
    return {
        "id": principal.token_id,
        "role": principal.role,
        "operator": alliance.topology.operators[principal.operator_index].name,
        "subject": principal.subject,
        "site_index": principal.site_index if principal.role is TokenRole.SITE else None,
        **({"sites": _format_sites(principal)} if principal.role is TokenRole.FLEET else {}),
        "region": alliance.topology.regions[principal.region_index].name,
        "expiry": format_time(principal.expiry_seconds),
        "is_renewable": principal.renewal is not None,
    }


@click.group("token")
def command() -> None:
    """Issue, list, inspect and revoke the access tokens of an operator."""


@command.command("issue")
@cluster_option
@_operator_option
@click.option(
    "--role", type=click.Choice(list(map(str, TokenRole))), default="site", show_default=True
)
@click.option("--site", "site_index", type=int, help="The site's number within the operator.")
@click.option(
    "--sites",
    "site_ranges",
    help="Many site numbers instead, such as 0-642 or 1,5-9. With --role fleet, one range, which "
    "gets one token.",
)
@click.option("--region", help="The site's home region. Default: the operator's.")
@click.option("--subject", help="Who holds the token, for audit trails.")
@click.option("--lifetime", default="90d", show_default=True, help="At most 730d.")
@click.option(
    "--output",
    "output_path",
    type=LocalPath(dir_okay=False),
    help="Write the token to this file with mode 0600, instead of printing it. A site's renewal "
    "secret goes to the same path plus .secret.",
)
@click.option(
    "--output-directory",
    type=LocalPath(file_okay=False),
    help="With --sites: write each token to site-NUMBER.token in this directory.",
)
@click.option(
    "--privacy-ids",
    "ids_path",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A CSV file of site numbers and privacy IDs. A site's readings train only with an ID.",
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
    ids_path: Path | None,
) -> None:
    """Sign a new token. It works at once, and no node needs to be told."""
    site_indexes = [site_index or 0] if site_ranges is None else parse_site_ranges(site_ranges)
    if role == TokenRole.FLEET:
        if site_ranges is None or (site_index, output_directory) != (None, None):
            raise InputError("pass --role fleet with --sites, without --site or --output-directory")
        if site_indexes[-1] - site_indexes[0] >= len(site_indexes):
            raise InputError(f"--sites {site_ranges} has a gap; issue one token for each range")
    elif site_ranges is not None or output_directory is not None:
        if None in (site_ranges, output_directory) or (site_index, output_path) != (None, None):
            raise InputError("pass --sites with --output-directory, and without --site or --output")
    elif role == TokenRole.SITE and site_index is None:
        raise InputError("--site is missing; pass the site's number, or another --role")
    has_sites = role in _SITE_ROLES
    if not has_sites and (site_index, site_ranges) != (None, None):
        raise InputError(f"--site has no meaning with --role {role}; remove one of them")
    if not has_sites and ids_path is not None:
        raise InputError(f"--privacy-ids has no meaning with --role {role}; remove one of them")
    # A site's token must outrank every revocation of that site.
    load = _load_current_alliance if has_sites else load_alliance
    alliance = load(cluster_directory)
    operator_index, key = _load_operator_key(
        cluster_directory, alliance, operator_name, may_be_any=role == TokenRole.VIEWER
    )

    paths_by_site = {site_indexes[0]: output_path}
    if output_directory is not None:
        paths_by_site = {index: output_directory / f"site-{index}.token" for index in site_indexes}
    is_renewable = has_sites and None not in paths_by_site.values()
    renewal_secrets = [secrets.token_urlsafe() if is_renewable else None for _ in paths_by_site]
    tokens = [
        issue_token(
            alliance,
            key,
            operator_index=operator_index,
            role=TokenRole(role),
            site_index=index,
            fleet_size=len(site_indexes) if role == TokenRole.FLEET else 0,
            region_index=None if region is None else alliance.topology.get_region_index(region),
            subject=subject,
            lifetime_seconds=_parse_lifetime_seconds(lifetime),
            renewal_secret=secret,
        )
        for index, secret in zip(paths_by_site, renewal_secrets, strict=True)
    ]
    principals = list(map(read_unverified_principal, tokens))
    directory = _list_inventory_directories(cluster_directory, alliance, operator_index)[0]
    notice = ""
    if has_sites:
        # Its import takes longer than the rest of most commands.
        from cerise.cli.site_registration import register_forwarding_sites

        notice = register_forwarding_sites(NodeDirectory(directory), site_indexes, ids_path)
    # Recorded first, so that a crash leaves no token that the list lacks.
    try:
        record_tokens(directory, principals)
    except StorageError:
        # A corrupt inventory must not keep a control room from its token.
        if has_sites:
            raise
    for path, token, secret in zip(paths_by_site.values(), tokens, renewal_secrets, strict=True):
        if path is None:
            continue
        try:
            if output_directory is not None:
                output_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            if secret is not None:
                write_file_atomically(get_secret_path(path), f"{secret}\n".encode())
            write_file_atomically(path, f"{token}\n".encode())
        except OSError as error:
            raise InputError(f"cannot write {path} ({error.strerror}); change --output") from None
    if is_renewable and all(
        node.index != operator_index for node in alliance.list_nodes(Role.OPERATOR)
    ):
        click.echo(
            "Warning: the operator has no node, so no site can renew its token. Give the operator "
            "a host in the topology.",
            err=True,
        )
    if notice and operator_index in alliance.topology.list_trainer_indexes():
        click.echo(notice, err=True)
    claims = [_describe_principal(alliance, principal) for principal in principals]
    if output_directory is not None:
        print_result(
            {"tokens": claims}, lambda: f"Wrote {len(tokens)} tokens to {output_directory}."
        )
    elif output_path is None:
        print_result({"token": tokens[0], **claims[0]}, lambda: tokens[0])
    else:
        print_result(
            claims[0], lambda: f"Wrote token {claims[0]['id']}, valid until {claims[0]['expiry']}."
        )


def parse_site_ranges(text: str) -> list[int]:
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


@command.command("list")
@cluster_option
@_operator_option
@click.option("--site", "site_index", type=int, help="Only the tokens of this site.")
@click.option(
    "--role",
    "roles",
    type=click.Choice(list(map(str, TokenRole))),
    multiple=True,
    help="The tokens of this role instead. Can be repeated.",
)
@format_option
def list_tokens(
    cluster_directory: Path, operator_name: str | None, site_index: int | None, roles: list[str]
) -> None:
    """List the operator's site and fleet tokens, or those of --role, the first to expire first.

    Run it on the operator's machine, where its node records each renewal. Tokens that expired
    over 90 days ago, or that release 0.2.0 or earlier issued, are not shown.
    """
    alliance = _load_current_alliance(cluster_directory)
    operator_index, _ = _load_operator_key(cluster_directory, alliance, operator_name)
    issued = _load_issued_tokens(cluster_directory, alliance, operator_index)
    stored = [each for each in issued if each.role in (roles or _SITE_ROLES)]
    latest = {each.token_id: each for each in sorted(stored, key=lambda each: each.expiry_seconds)}
    verifier, now = TokenVerifier(alliance), time.time()

    def get_state(principal: Principal) -> str:
        if verifier.is_revoked(principal):
            return "revoked"
        return "valid" if now < principal.expiry_seconds else "expired"

    tokens = [
        {**_describe_principal(alliance, each), "state": get_state(each)}
        for each in sorted(latest.values(), key=lambda each: (each.expiry_seconds, each.site_index))
        if (site_index is None or site_index in each.site_indexes)
        and now < each.expiry_seconds + RENEWAL_GRACE_SECONDS
    ]
    fields = ("region", "id", "expiry", "state", "is_renewable", "subject")
    header = ("SITE", "REGION", "ID", "EXPIRY", "STATE", "RENEWABLE", "SUBJECT")
    rows = [
        [token.get("sites", token["site_index"]), *(token[field] for field in fields)]
        for token in tokens
    ]
    print_result({"tokens": tokens}, lambda: format_table(header, rows))


@command.command("inspect")
@cluster_option
@click.argument("token_file", type=click.File("rb"))
@format_option
def inspect_token(cluster_directory: Path, token_file: BinaryIO) -> None:
    """Verify the token in TOKEN_FILE (- for standard input) and show its claims."""
    alliance = _load_current_alliance(cluster_directory)
    verifier, token = TokenVerifier(alliance), _read_token(token_file)
    principal = verifier.verify(token) if SITE_SEPARATOR in token else verifier.verify_claims(token)
    claims = _describe_principal(alliance, principal)
    lines = [f"{name}: {value}" for name, value in claims.items() if value is not None]
    print_result(claims, lambda: "\n".join(lines))


@command.command("revoke")
@cluster_option
@_operator_option
@click.argument("token_file", type=click.File("rb"), required=False)
@click.option("--id", "token_id", help="The token's ID, if the token itself is not at hand.")
@click.option(
    "--site",
    "site_index",
    type=click.IntRange(0, MAX_SITE_INDEX),
    help="Revoke every token that this site has. One that is issued afterwards is valid.",
)
@format_option
def revoke_token(
    cluster_directory: Path,
    operator_name: str | None,
    token_file: BinaryIO | None,
    token_id: str | None,
    site_index: int | None,
) -> None:
    """Revoke the token in TOKEN_FILE (- for standard input), also on open connections.

    Its successors are revoked too, and it can no longer be renewed. The command needs most
    replicas of every region, and waits 30 s for a gateway that it cannot reach.
    """
    if [token_file, token_id, site_index].count(None) != 2:
        raise InputError("pass either TOKEN_FILE or --id or --site")
    alliance, _ = fetch_revocations(cluster_directory)
    expiry_seconds, is_issuer_known = compute_revocation_expiry(), True
    if token_file is not None:
        principal = TokenVerifier(alliance).verify_signature(_read_token(token_file))
        operator_name = alliance.topology.operators[principal.operator_index].name
        token_id = principal.token_id
        if not _may_have_successor(principal):
            expiry_seconds = principal.expiry_seconds
    elif token_id is not None:
        token_id = token_id.strip().lower()
        if re.fullmatch(r"[0-9a-f]{16}", token_id) is None:
            raise InputError(
                "--id is not 16 hexadecimal digits; copy it from `cerise token list --role ROLE`"
            )
        issuer_index = _find_issuer_index(cluster_directory, alliance, token_id)
        is_issuer_known = issuer_index is not None
        if issuer_index is not None:
            issuer_name = alliance.topology.operators[issuer_index].name
            if (
                operator_name is not None
                and alliance.topology.get_operator_index(operator_name) != issuer_index
            ):
                raise InputError(
                    f"token {token_id} is of operator {issuer_name!r}, not {operator_name!r}; "
                    f"pass --operator {issuer_name}"
                )
            operator_name = issuer_name
    operator_index, key = _load_operator_key(cluster_directory, alliance, operator_name)
    description = f"token {token_id}" if token_id else f"every token of site {site_index}"
    token_id = token_id or create_site_revocation_id(alliance, operator_index, site_index or 0)
    revocation = _create_revocation(alliance, key, operator_index, token_id, expiry_seconds)
    if merge_revocations(cluster_directory, alliance, [revocation]):
        raise InputError(
            f"the operator already has {MAX_REVOCATION_COUNT_PER_OPERATOR} unexpired revocations; "
            "wait until one of those in revocations.json has expired"
        )
    publication = publish_directory(cluster_directory, revocation)
    publication.check_stored("repeat the command once a node is reachable")
    confirm_revocation(
        cluster_directory, revocation, publication, lambda text: click.echo(text, err=True)
    )
    if not is_issuer_known:
        raise InputError(
            f"{cluster_directory} has no record of token {token_id}, so it is revoked ONLY IF "
            f"operator {alliance.topology.operators[operator_index].name!r} issued it; check the "
            "ID, and run the command in its issuer's directory or with the token's file"
        )
    print_result(
        {"id": token_id, **msgspec.structs.asdict(publication)},
        lambda: f"Revoked {description}. {publication.describe()}",
    )
