"""Sending a directory's manifest and revocations to the nodes."""

import asyncio
import time
from pathlib import Path

import msgspec

from cerise.config.alliance import Node, load_alliance, read_manifest
from cerise.config.layout import ClusterDirectory
from cerise.errors import CeriseError
from cerise.identity.tls import create_admin_context
from cerise.runtime.gossip import Update, install_update, publish_update


class Publication(msgspec.Struct, frozen=True):
    """Where a change is in force. The other nodes pull it when they can reach a peer."""

    revision: int
    updated_nodes: list[str]
    # Node name -> why it was not reached.
    unreachable_nodes: dict[str, str]

    def describe(self) -> str:
        """Return the result for the command line."""
        names = list(self.unreachable_nodes)
        text = f"In force on {len(self.updated_nodes)} running nodes."
        if names:
            listed = ", ".join(names[:5]) + (", ..." if len(names) > 5 else "")
            text += f" {len(names)} nodes ({listed}) get it once they run and reach a peer."
        return text


def publish_directory(path: Path) -> Publication:
    """Copy the state of `path` into the node directories inside it, and to every running node."""
    alliance = load_alliance(path)
    update = Update(read_manifest(path), alliance.revoked_tokens, time.time())
    nodes = [node for node in alliance.nodes if node.key_fingerprint]
    for node in nodes:
        node_directory = ClusterDirectory(path).get_node_directory(node.name)
        if node_directory.settings_path.exists():
            install_update(node_directory.path, update)
    tls_context = create_admin_context(alliance, path)
    errors: dict[str, str] = {}

    async def publish_to_node(node: Node) -> None:
        try:
            await publish_update(alliance, node, tls_context, update)
        except CeriseError as error:
            errors[node.name] = str(error)

    async def publish_to_nodes() -> None:
        await asyncio.gather(*map(publish_to_node, nodes))

    asyncio.run(publish_to_nodes())
    updated_names = [node.name for node in nodes if node.name not in errors]
    return Publication(alliance.revision, updated_names, dict(sorted(errors.items())))
