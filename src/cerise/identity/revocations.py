"""Token revocations: a grow-only set of entries, each signed by the token's operator.

An operator revokes without the authority, and any node can pass the entries on.
"""

import contextlib
import functools
import itertools
import time
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cerise.config.alliance import (
    REVOCATION_FILE_NAME,
    Alliance,
    Revocation,
    encode_revocations,
    load_revocations,
)
from cerise.config.topology import MAX_OPERATOR_COUNT
from cerise.errors import AuthorizationError, CeriseError
from cerise.files import write_file_atomically
from cerise.identity.manifests import lock_public_files
from cerise.identity.revocation_index import (
    group_revocations,
    index_revocations,
    parse_site_revocation,
)

MAX_REVOCATION_COUNT_PER_OPERATOR = 2000
_SIGNATURE_BYTES = 64
# Outlasts the token, so that a node whose clock is behind does not accept it again.
_GRACE_SECONDS = 86_400


def create_site_revocation_id(alliance: Alliance, operator_index: int, site_index: int) -> str:
    """Return the ID that revokes every token that the site has now.

    The generation is at least the Unix time, in case `alliance` lacks an earlier revocation. It
    exceeds those of the operator's other sites, because a fleet's token has the highest of its own.
    """
    generations = index_revocations(alliance.revoked_tokens).get_site_generations(operator_index)
    previous = max(generations.values(), default=0)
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
        groups, own_groups = map(group_revocations, (stored or (), alliance.revoked_tokens))
        differing_groups = {
            index: own_groups.get(index, ())
            for index in groups | own_groups
            if groups.get(index) != own_groups.get(index)
        }
        merged, _ = _combine_groups(alliance, groups, differing_groups)
        if merged != stored:
            _write_revocations(path, merged)


def list_missing_revocations(
    revocations: Iterable[Revocation], stored: Iterable[Revocation]
) -> list[Revocation]:
    """Return those of `revocations` that `stored` lacks."""
    stored_groups = group_revocations(stored)
    return [
        entry
        for index, group in group_revocations(revocations).items()
        if group != stored_groups.get(index)
        for entry in sorted(set(group).difference(stored_groups.get(index, ())))
    ]


def _write_revocations(path: Path, revocations: tuple[Revocation, ...]) -> None:
    content = encode_revocations(group_revocations(revocations).values())
    write_file_atomically(path / REVOCATION_FILE_NAME, content, mode=0o644)


def combine_revocations(
    alliance: Alliance, stored: Iterable[Revocation], revocations: Iterable[Revocation]
) -> tuple[tuple[Revocation, ...], int]:
    """Return the sorted union, and how many of `revocations` exceeded an operator's limit.

    Of the operators that `revocations` has, entries with an invalid signature are dropped, and new
    ones if `alliance` lacks the key. The other operators' entries stay as they are.
    """
    return _combine_groups(alliance, group_revocations(stored), group_revocations(revocations))


def _combine_groups(
    alliance: Alliance,
    stored_groups: Mapping[int, tuple[Revocation, ...]],
    new_groups: Mapping[int, tuple[Revocation, ...]],
) -> tuple[tuple[Revocation, ...], int]:
    groups, surplus_count = dict(stored_groups), 0
    for index, new_group in new_groups.items():
        groups[index], count = _combine_group(alliance, groups.get(index, ()), new_group)
        surplus_count += count
    return tuple(
        itertools.chain.from_iterable(map(groups.__getitem__, sorted(groups)))
    ), surplus_count


class _ImpliedEntries:
    """The sites' entries for which another has a generation and an expiry that are no lower."""

    def __init__(self, entries: Iterable[Revocation]) -> None:
        self.entries: list[Revocation] = []
        self._latest_by_site: dict[int, tuple[int, Revocation]] = {}
        for entry in sorted(entries):
            self.add_entry(entry)

    def add_entry(self, entry: Revocation) -> None:
        if site := parse_site_revocation(entry):
            site_index, latest = site[0], (site[1], entry)
            if site_index in self._latest_by_site:
                earlier, latest = sorted((self._latest_by_site[site_index], latest))
                if earlier[1].expiry_seconds <= latest[1].expiry_seconds:
                    self.entries.append(earlier[1])
            self._latest_by_site[site_index] = latest


def _combine_group(
    alliance: Alliance, stored: Iterable[Revocation], revocations: Iterable[Revocation]
) -> tuple[tuple[Revocation, ...], int]:
    """Combine one operator's entries. The clock may be wrong, so expired ones only make room.

    So does a site's entry that a later one of the site implies.
    """
    min_expiry_seconds = time.time() - _GRACE_SECONDS
    merged = {entry for entry in stored if not _has_invalid_signature(alliance, entry)}
    expired = sorted(
        (entry for entry in merged if entry.expiry_seconds <= min_expiry_seconds),
        key=lambda each: (each.expiry_seconds, each),
        reverse=True,
    )
    surplus_count, implied = 0, _ImpliedEntries(merged)
    for entry in revocations:
        if (
            entry in merged
            or not _get_public_key(alliance, entry)
            or _has_invalid_signature(alliance, entry)
        ):
            continue
        max_count = max(len(merged), MAX_REVOCATION_COUNT_PER_OPERATOR)
        if len(merged) == max_count and entry.expiry_seconds <= min_expiry_seconds:
            continue
        merged.add(entry)
        implied.add_entry(entry)
        while len(merged) > max_count:
            if implied.entries or expired:
                merged.discard((implied.entries or expired).pop())
            else:
                merged.remove(entry)
                surplus_count += 1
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
