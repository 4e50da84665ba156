"""Fetching the manifests and revocations that a directory may lack."""

import asyncio
import contextlib
import ssl
from pathlib import Path

from msgspec.structs import replace

from cerise.config.alliance import (
    MANIFEST_FILE_NAME,
    Alliance,
    Node,
    load_alliance,
    load_revocations,
)
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import CeriseError
from cerise.identity.revocations import combine_revocations, restore_revocations
from cerise.identity.tls import create_admin_context
from cerise.paths import path_exists
from cerise.runtime.gossip import Update, pull_update

_FETCH_TIMEOUT_SECONDS = 3.0


def list_node_paths(path: Path, alliance: Alliance) -> dict[Node, Path]:
    """Return the directories of joined nodes inside the cluster or machine directory `path`."""
    nodes = (node for node in alliance.nodes if node.key_fingerprint)
    paths = {node: ClusterDirectory(path).get_node_directory(node.name).path for node in nodes}
    return {node: each for node, each in paths.items() if path_exists(each / MANIFEST_FILE_NAME)}


def fetch_updates(
    alliance: Alliance, tls_context: ssl.SSLContext, timeout_seconds: float | None = None
) -> dict[str, Update]:
    """Return what each reachable node has and `alliance` lacks, by node name."""
    updates = {}

    async def pull_from_node(node: Node) -> None:
        with contextlib.suppress(CeriseError, TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                updates[node.name] = await pull_update(alliance, node, tls_context)

    async def pull_from_nodes() -> None:
        await asyncio.gather(
            *(pull_from_node(node) for node in alliance.nodes if node.key_fingerprint)
        )

    asyncio.run(pull_from_nodes())
    return updates


def has_certificate(path: Path) -> bool:
    """Return whether commands in the directory `path` can call nodes. A client's cannot."""
    paths = ClusterDirectory(path).admin_credential_path, NodeDirectory(path).certificate_path
    return any(map(path_exists, paths))


def fetch_revocations(path: Path) -> tuple[Alliance, bool]:
    """Return the alliance in `path` with the nodes' revocations, and whether a node was read."""
    alliance, updates = load_alliance(path), {}
    # A client's directory has no certificate.
    with contextlib.suppress(CeriseError):
        tls_context = create_admin_context(alliance, path)
        updates = fetch_updates(alliance, tls_context, _FETCH_TIMEOUT_SECONDS)
    has_source = bool(updates or list_node_paths(path, alliance))
    return collect_revocations(path, updates), has_source


def collect_revocations(path: Path, updates: dict[str, Update]) -> Alliance:
    """Return the alliance in `path`, with the revocations of `updates` and its node directories."""
    alliance = load_alliance(path)
    entries = {entry for update in updates.values() for entry in update.revocations}
    # The directory's own entries are verified too.
    entries.update(alliance.revoked_tokens)
    for node_path in list_node_paths(path, alliance).values():
        # The other nodes have the entries of a corrupt file.
        with contextlib.suppress(CeriseError):
            entries.update(load_revocations(node_path))
    revocations, _ = combine_revocations(alliance, alliance.revoked_tokens, sorted(entries))
    alliance = replace(alliance, revoked_tokens=revocations)
    # A command that only reads also works in a read-only directory.
    with contextlib.suppress(OSError):
        restore_revocations(path, alliance)
    return alliance
