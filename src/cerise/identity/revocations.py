"""Token revocations: a grow-only set of entries, each signed by the token's operator.

An operator revokes without the authority, and any node can pass the entries on.
"""

import contextlib
import functools
import re
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cerise.config.alliance import (
    FORMAT_VERSION,
    REVOCATION_FILE_NAME,
    Alliance,
    Revocation,
    RevocationFile,
    load_revocations,
)
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.errors import AuthorizationError, CeriseError
from cerise.files import write_file_atomically
from cerise.identity.manifests import lock_public_files

MAX_REVOCATION_COUNT_PER_OPERATOR = 2000
_SIGNATURE_BYTES = 64
# Outlasts the token, so that a node whose clock is behind does not accept it again.
_GRACE_SECONDS = 86_400
# An entry with such an ID revokes the tokens of one site whose `site_generation` is lower.
_SITE_REVOCATION_ID = re.compile(r"site-(\d+)-(\d+)", re.ASCII)


def compute_site_generations(alliance: Alliance) -> dict[tuple[int, int], int]:
    """Return the lowest valid generation by (operator index, site index) of each revoked site."""
    generations: dict[tuple[int, int], int] = {}
    for entry in alliance.revoked_tokens:
        if match := _SITE_REVOCATION_ID.fullmatch(entry.token_id):
            key = (entry.operator_index, int(match[1]))
            generations[key] = max(int(match[2]), generations.get(key, 0))
    return generations


def create_site_revocation_id(alliance: Alliance, operator_index: int, site_index: int) -> str:
    """Return the ID that revokes every token that the site has now.

    The generation is at least the Unix time, in case `alliance` lacks an earlier revocation. It
    exceeds those of the operator's other sites, because a fleet's token has the highest of its own.
    """
    generations = compute_site_generations(alliance)
    previous = max(
        (value for key, value in generations.items() if key[0] == operator_index), default=0
    )
    return f"site-{site_index}-{max(previous + 1, int(time.time()))}"


def sign_revocation(
    alliance: Alliance,
    signing_key: Ed25519PrivateKey,
    operator_index: int,
    token_id: str,
    expiry_seconds: int,
) -> Revocation:
    """Return the entry that revokes the operator's token `token_id` until `expiry_seconds`."""
    unsigned = Revocation(operator_index, token_id, expiry_seconds, b"")
    signature = signing_key.sign(_encode_statement(alliance, unsigned))
    return msgspec.structs.replace(unsigned, signature=signature)


def merge_revocations(path: Path, alliance: Alliance, revocations: Collection[Revocation]) -> int:
    """Add `revocations` to the directory `path`. Returns how many exceeded an operator's limit.

    An invalid signature raises AuthorizationError, after the valid entries are stored.
    """
    with lock_public_files(path):
        stored = load_revocations(path)
        merged, surplus_count = combine_revocations(alliance, stored, revocations)
        if merged != stored:
            _write_revocations(path, merged)
    for entry in revocations:
        if _has_invalid_signature(alliance, entry):
            raise AuthorizationError(
                f"the revocation of token {entry.token_id!r} is not signed by operator "
                f"{entry.operator_index}; only a token's own operator can revoke it"
            )
    return surplus_count


def restore_revocations(path: Path, alliance: Alliance) -> None:
    """Store the revocations of `alliance` in `path`, also if the file there is corrupt."""
    with lock_public_files(path):
        stored = None
        with contextlib.suppress(CeriseError, OSError):
            stored = load_revocations(path)
        if stored != alliance.revoked_tokens:
            merged, _ = combine_revocations(alliance, stored or (), alliance.revoked_tokens)
            if merged != stored:
                _write_revocations(path, merged)


def _write_revocations(path: Path, revocations: tuple[Revocation, ...]) -> None:
    content = msgspec.json.encode(RevocationFile(FORMAT_VERSION, revocations))
    write_file_atomically(path / REVOCATION_FILE_NAME, content, mode=0o644)


def combine_revocations(
    alliance: Alliance, stored: Iterable[Revocation], revocations: Iterable[Revocation]
) -> tuple[tuple[Revocation, ...], int]:
    """Return the sorted union, and how many of `revocations` exceeded an operator's limit.

    Entries with an invalid signature are dropped, and new ones of operators whose keys `alliance`
    lacks. The clock may be wrong, so an expired entry is dropped only to make room.
    """
    min_expiry_seconds = time.time() - _GRACE_SECONDS
    merged = {entry for entry in stored if not _has_invalid_signature(alliance, entry)}
    expired_by_operator = defaultdict(list)
    for entry in sorted(merged, key=lambda each: (each.expiry_seconds, each), reverse=True):
        if entry.expiry_seconds <= min_expiry_seconds:
            expired_by_operator[entry.operator_index].append(entry)
    counts = Counter(entry.operator_index for entry in merged)
    surplus_count = 0
    for entry in revocations:
        if (
            entry in merged
            or not _get_public_key(alliance, entry)
            or _has_invalid_signature(alliance, entry)
        ):
            continue
        if counts[entry.operator_index] >= MAX_REVOCATION_COUNT_PER_OPERATOR:
            if entry.expiry_seconds <= min_expiry_seconds:
                continue
            if not expired_by_operator[entry.operator_index]:
                surplus_count += 1
                continue
            merged.remove(expired_by_operator[entry.operator_index].pop())
            counts[entry.operator_index] -= 1
        merged.add(entry)
        counts[entry.operator_index] += 1
    return tuple(sorted(merged)), surplus_count


def _get_public_key(alliance: Alliance, entry: Revocation) -> bytes:
    keys = alliance.operator_public_keys
    return keys[entry.operator_index] if 0 <= entry.operator_index < len(keys) else b""


def _has_invalid_signature(alliance: Alliance, entry: Revocation) -> bool:
    """Return False also if `alliance` lacks the operator's key."""
    public_key = _get_public_key(alliance, entry)
    statement = _encode_statement(alliance, entry)
    return bool(public_key) and not (
        len(entry.signature) == _SIGNATURE_BYTES
        and _is_signature_valid(public_key, entry.signature, statement)
    )


@functools.lru_cache(MAX_OPERATOR_COUNT * MAX_REVOCATION_COUNT_PER_OPERATOR)
def _is_signature_valid(public_key: bytes, signature: bytes, statement: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, statement)
    except InvalidSignature:
        return False
    return True


def _encode_statement(alliance: Alliance, entry: Revocation) -> bytes:
    fields = (alliance.cluster_id, entry.operator_index, entry.expiry_seconds, entry.token_id)
    return "\0".join(map(str, ("cerise revocation 1", *fields))).encode()
