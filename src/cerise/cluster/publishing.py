"""Sending a directory's manifest and revocations to the nodes."""

import asyncio
import contextlib
import tempfile
import time
from datetime import timedelta
from pathlib import Path

import msgspec

from cerise.cluster.fetching import collect_revocations, fetch_updates, list_node_paths
from cerise.cluster.membership import load_authority
from cerise.cluster.provisioning import write_admin_credential
from cerise.config.alliance import (
    LOCAL_HOSTS,
    MANIFEST_FILE_NAME,
    Alliance,
    Node,
    Revocation,
    load_alliance,
    load_revocations,
    read_manifest,
)
from cerise.config.layout import ClusterDirectory, NodeDirectory
from cerise.errors import AuthorizationError, CeriseError, InputError, UnavailableError
from cerise.identity.authority import verify_manifest
from cerise.identity.keys import generate_tls_key
from cerise.identity.manifests import check_successor, has_revoked_key
from cerise.identity.revocations import MAX_REVOCATION_COUNT_PER_OPERATOR
from cerise.identity.tls import create_admin_context
from cerise.runtime.gossip import (
    Update,
    install_update,
    omit_revocation,
    publish_difference,
    pull_update,
)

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
        errors = (
            f"NOT stored on {name}: {self.unreachable_nodes[name]}" for name in self.failed_nodes
        )
        return "\n".join([text, *errors])

    def check_stored(self, remedy: str) -> None:
        """Raise UnavailableError with `remedy` if nodes have joined, and none has the change."""
        if self.unreachable_nodes and not self.is_stored:
            name = min(self.failed_nodes or self.unreachable_nodes)
            raise UnavailableError(
                f"the change is signed but NOT in force, because no node stored it ({name}: "
                f"{self.unreachable_nodes[name]}); {remedy}"
            )


def publish_directory(path: Path, revocation: Revocation | None = None) -> Publication:
    """Copy the state of `path` into the node directories inside it, and to every running node.

    Raises InputError if a node has no room for `revocation`.
    """
    alliance = load_alliance(path)
    update = Update(read_manifest(path), alliance.revoked_tokens, time.time())
    nodes = [node for node in alliance.list_processes() if node.key_fingerprint]
    is_stored_locally = False
    revocations_by_name: dict[str, tuple[Revocation, ...]] = {}
    directory_errors: dict[str, CeriseError] = {}
    for node, node_path in list_node_paths(path, alliance).items():
        try:
            install_update(node_path, update)
            # No process runs in the copy of a remote node's directory, or in a replaced node's.
            if node.host in LOCAL_HOSTS and not has_revoked_key(NodeDirectory(node_path), alliance):
                revocations_by_name[node.name] = load_revocations(node_path)
                is_stored_locally = True
        except (CeriseError, OSError) as error:
            directory_errors[node.name] = CeriseError(str(error))
    tls_context = create_admin_context(alliance, path)
    errors: dict[str, CeriseError] = {}
    caller = omit_revocation(alliance, revocation) if revocation else alliance

    async def publish_to_node(node: Node) -> None:
        try:
            await publish_difference(alliance, node, tls_context, update)
            if revocation:
                reply = await pull_update(caller, node, tls_context)
                revocations_by_name[node.name] = reply.revocations
        except CeriseError as error:
            errors[node.name] = directory_errors.get(node.name, error)

    async def publish_to_nodes() -> None:
        await asyncio.gather(*map(publish_to_node, nodes))

    asyncio.run(publish_to_nodes())
    for name, entries in sorted(revocations_by_name.items()):
        if revocation and revocation not in entries:
            raise InputError(
                f"the token is NOT revoked on {name}, which has "
                f"{MAX_REVOCATION_COUNT_PER_OPERATOR} unexpired revocations of the operator; "
                "repeat the command once one of those in its revocations.json has expired"
            )
    updated_names = [node.name for node in nodes if node.name not in errors]
    return Publication(
        alliance.revision,
        updated_names,
        {name: str(errors[name]) for name in sorted(errors)},
        [name for name in sorted(errors) if not isinstance(errors[name], UnavailableError)],
        bool(updated_names) or is_stored_locally,
    )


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
    updates = fetch_updates(msgspec.structs.replace(alliance, revision=0), tls_context)
    collect_revocations(directory.path, updates)
    manifests = {
        node.name: read_manifest(path)
        for node, path in list_node_paths(directory.path, alliance).items()
    } | {name: update.manifest for name, update in updates.items() if update.manifest}
    # A concurrent command may have signed a revision meanwhile.
    _, alliance = load_authority(directory)
    for name, manifest in manifests.items():
        try:
            other = verify_manifest(manifest, name, alliance.ca_certificate_pem)
        except CeriseError:
            continue
        if not _is_ancestor(other, alliance):
            raise InputError(
                f"{directory.path / MANIFEST_FILE_NAME} (revision {alliance.revision}) is "
                f"outdated: {name} has another manifest, of revision {other.revision}; copy that "
                f"node's {MANIFEST_FILE_NAME} here, check that topology.toml is current, and "
                "repeat the command"
            )


def _is_ancestor(other: Alliance, alliance: Alliance) -> bool:
    """Return whether `alliance` equals `other` or descends from it."""
    with contextlib.suppress(AuthorizationError):
        check_successor(other, alliance, MANIFEST_FILE_NAME)
        return other.revision <= alliance.revision
    return False
