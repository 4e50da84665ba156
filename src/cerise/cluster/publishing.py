"""Sending a directory's manifest and revocations to the nodes."""

import asyncio
import contextlib
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import msgspec

from cerise.cluster.membership import load_authority
from cerise.cluster.provisioning import write_admin_credential
from cerise.config.alliance import (
    MANIFEST_FILE_NAME,
    Alliance,
    Node,
    load_alliance,
    load_revocations,
    read_manifest,
)
from cerise.config.layout import ClusterDirectory
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.identity.authority import verify_manifest
from cerise.identity.keys import generate_tls_key
from cerise.identity.revocations import merge_revocations
from cerise.identity.tls import create_admin_context
from cerise.runtime.gossip import Update, install_update, publish_update, pull_update

# No revision lists this certificate's key, so only its expiry ends it.
_TEMPORARY_CERTIFICATE_LIFETIME = timedelta(hours=1)


class Publication(msgspec.Struct, frozen=True):
    """Where a change is in force. The other nodes pull it when they can reach a peer."""

    revision: int
    updated_nodes: list[str]
    # Node name -> why it was not reached.
    unreachable_nodes: dict[str, str]
    # Those of them that answered with an error.
    failed_nodes: list[str]
    # Whether any node has the change on its disk, and so passes it on.
    is_stored: bool

    def describe(self) -> str:
        """Return the result for the command line."""
        if not self.is_stored:
            return "No node has it yet."
        names = [name for name in self.unreachable_nodes if name not in self.failed_nodes]
        text = f"In force on {len(self.updated_nodes)} running nodes."
        if names:
            listed = ", ".join(names[:5]) + (", ..." if len(names) > 5 else "")
            text += f" {len(names)} nodes ({listed}) get it once they run and reach a peer."
        errors = (f"{name}: {self.unreachable_nodes[name]}" for name in self.failed_nodes)
        return "\n".join([text, *errors])

    def check_stored(self, remedy: str) -> None:
        """Raise UnavailableError with `remedy` if nodes have joined, and none has the change."""
        if self.unreachable_nodes and not self.is_stored:
            name = min(self.failed_nodes or self.unreachable_nodes)
            raise UnavailableError(
                f"the change is signed but NOT in force, because no node stored it ({name}: "
                f"{self.unreachable_nodes[name]}); {remedy}"
            )


def publish_directory(path: Path) -> Publication:
    """Copy the state of `path` into the node directories inside it, and to every running node."""
    alliance = load_alliance(path)
    update = Update(read_manifest(path), alliance.revoked_tokens, time.time())
    nodes = [node for node in alliance.nodes if node.key_fingerprint]
    node_paths = _list_node_paths(path, alliance)
    for node_path in node_paths:
        install_update(node_path, update)
    tls_context = create_admin_context(alliance, path)
    errors: dict[str, CeriseError] = {}

    async def publish_to_node(node: Node) -> None:
        try:
            await publish_update(alliance, node, tls_context, update)
        except CeriseError as error:
            errors[node.name] = error

    async def publish_to_nodes() -> None:
        await asyncio.gather(*map(publish_to_node, nodes))

    asyncio.run(publish_to_nodes())
    updated_names = [node.name for node in nodes if node.name not in errors]
    return Publication(
        alliance.revision,
        updated_names,
        {name: str(errors[name]) for name in sorted(errors)},
        [name for name in sorted(errors) if not isinstance(errors[name], UnavailableError)],
        bool(updated_names or node_paths),
    )


def collect_revocations(path: Path) -> Alliance:
    """Return the alliance in `path`, with the revocations of the node directories inside it."""
    alliance = load_alliance(path)
    for node_path in _list_node_paths(path, alliance):
        # The other nodes have the entries of a corrupt file.
        with contextlib.suppress(CeriseError):
            merge_revocations(path, alliance, load_revocations(node_path))
    return load_alliance(path)


def synchronize_authority(directory: ClusterDirectory) -> None:
    """Fetch the nodes' revocations. Raise InputError if one has a manifest that `directory` lacks.

    A revision that is signed on an outdated manifest would undo the changes since.
    """
    authority, alliance = load_authority(directory)
    # A restored directory has no admin.pem, or a revoked one.
    with tempfile.TemporaryDirectory(dir=directory.path) as name:
        write_admin_credential(
            ClusterDirectory(Path(name)),
            authority,
            alliance,
            generate_tls_key(),
            _TEMPORARY_CERTIFICATE_LIFETIME,
        )
        tls_context = create_admin_context(alliance, Path(name))
    # A node sends its manifest only to a caller that has a lower revision.
    previous = msgspec.structs.replace(
        collect_revocations(directory.path), revision=alliance.revision - 1
    )
    manifests = {
        path.name: read_manifest(path) for path in _list_node_paths(directory.path, alliance)
    }

    async def pull_from_node(node: Node) -> None:
        with contextlib.suppress(CeriseError):
            update = await pull_update(previous, node, tls_context)
            if update.manifest is not None:
                manifests[node.name] = update.manifest
            merge_revocations(directory.path, alliance, update.revocations)

    async def pull_from_nodes() -> None:
        await asyncio.gather(
            *(pull_from_node(node) for node in alliance.nodes if node.key_fingerprint)
        )

    asyncio.run(pull_from_nodes())
    # A concurrent command may have signed a revision meanwhile.
    _, alliance = load_authority(directory)
    for name, manifest in manifests.items():
        try:
            other = verify_manifest(manifest, name, alliance.ca_certificate_pem)
        except CeriseError:
            continue
        if other.revision >= alliance.revision and other != alliance:
            raise InputError(
                f"{directory.path / MANIFEST_FILE_NAME} (revision {alliance.revision}) is "
                f"outdated: {name} has another manifest, of revision {other.revision}; copy that "
                f"node's {MANIFEST_FILE_NAME} here, check that topology.toml is current, and "
                "repeat the command"
            )


def _list_node_paths(path: Path, alliance: Alliance) -> list[Path]:
    """Return the directories of joined nodes inside the cluster or machine directory `path`."""
    names = (node.name for node in alliance.nodes if node.key_fingerprint)
    paths = (ClusterDirectory(path).get_node_directory(name).path for name in names)
    return [each for each in paths if (each / MANIFEST_FILE_NAME).exists()]
