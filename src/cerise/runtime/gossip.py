"""Distribution of manifest revisions and token revocations over each node's manifest port.

A command publishes a change to every node that it reaches. Each node also pulls from a random
peer, at its start and then periodically, so nodes that were down or cut off converge. Everything
is signed, so no sender needs to be trusted.
"""

import asyncio
import contextlib
import hashlib
import random
import ssl
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from cerise.config.alliance import (
    MAX_MANIFEST_BYTES,
    Alliance,
    Node,
    Revocation,
    Role,
    load_alliance,
    read_manifest,
)
from cerise.errors import CeriseError, UnavailableError
from cerise.identity.manifests import install_manifest
from cerise.identity.revocations import merge_revocations
from cerise.identity.tls import get_node_identity
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Limits, Listener, Router, open_connection

_PULL_METHOD = 1
_PUBLISH_METHOD = 2
_MEAN_PULL_INTERVAL_SECONDS = 15.0
_RETRY_INTERVAL_SECONDS = 1.0
_CALL_TIMEOUT_SECONDS = 10.0
_LIMITS = Limits(max_payload_bytes=MAX_MANIFEST_BYTES, idle_timeout_seconds=_CALL_TIMEOUT_SECONDS)


class Summary(msgspec.Struct, frozen=True):
    """What the caller of a pull already has."""

    revision: int
    revocation_digest: bytes


class Update(msgspec.Struct, frozen=True):
    """What the receiver lacks, and the sender's wall clock."""

    manifest: bytes | None
    revocations: tuple[Revocation, ...]
    time_seconds: float


def summarize_alliance(alliance: Alliance) -> Summary:
    digest = hashlib.sha256(msgspec.msgpack.encode(alliance.revoked_tokens)).digest()
    return Summary(alliance.revision, digest)


def install_update(path: Path, update: Update) -> None:
    """Verify `update` and write what is new into the directory `path`."""
    if update.manifest is not None:
        install_manifest(path, update.manifest, "the received manifest")
    if update.revocations:
        merge_revocations(path, load_alliance(path), update.revocations)


async def pull_update(alliance: Alliance, node: Node, tls_context: ssl.SSLContext) -> Update:
    """Return what `node` has and `alliance` lacks."""
    reply = await _call_node(
        alliance, node, tls_context, _PULL_METHOD, summarize_alliance(alliance)
    )
    try:
        return msgspec.msgpack.decode(reply, type=Update)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UnavailableError(f"node {node.name} sent an invalid update: {error}") from None


async def publish_update(
    alliance: Alliance, node: Node, tls_context: ssl.SSLContext, update: Update
) -> None:
    """Return once `update` is durable and in force on `node`."""
    await _call_node(alliance, node, tls_context, _PUBLISH_METHOD, update)


async def _call_node(
    alliance: Alliance, node: Node, tls_context: ssl.SSLContext, method: int, request: object
) -> bytes:
    identity = get_node_identity(alliance, node)
    connection = await open_connection(
        node.host, node.manifest_port, identity, tls_context, limits=_LIMITS
    )
    try:
        encoded = msgspec.msgpack.encode(request)
        return await connection.call(method, encoded, timeout_seconds=_CALL_TIMEOUT_SECONDS)
    finally:
        connection.close()


class GossipService:
    """Serves the manifest port. `reload_files` applies the node's changed files."""

    def __init__(self, context: NodeContext, reload_files: Callable[[], None]) -> None:
        self._context = context
        self._reload_files = reload_files
        # One installation at a time bounds the threads that peers can occupy.
        self._install_lock = asyncio.Lock()
        router = Router()
        router.add_call_handler(_PULL_METHOD, self._handle_pull)
        router.add_call_handler(_PUBLISH_METHOD, self._handle_publish)
        self._listener = Listener(
            context.listen_host,
            context.node.manifest_port,
            lambda: context.tls.peer_server,
            router,
            _LIMITS,
            # Revocations must reach the nodes of every release.
            unversioned_roles=tuple(Role),
        )

    async def run(self) -> None:
        """Pull until cancelled."""
        with contextlib.closing(self._listener):
            while True:
                has_pulled = await self._pull_from_random_peer()
                interval = _MEAN_PULL_INTERVAL_SECONDS if has_pulled else _RETRY_INTERVAL_SECONDS
                await asyncio.sleep(interval * random.uniform(0.5, 1.5))

    async def _pull_from_random_peer(self) -> bool:
        context = self._context
        peer = random.choice(
            [each for each in context.alliance.nodes if each.name != context.node.name]
        )
        try:
            await self._install(await pull_update(context.alliance, peer, context.tls.peer_client))
        except UnavailableError:
            return False
        except CeriseError as error:
            context.logger.warning("manifest_pull_failed", peer=peer.name, error=str(error))
            return False
        return True

    async def _handle_pull(self, _connection: Connection, request: bytes) -> bytes:
        theirs = msgspec.msgpack.decode(request, type=Summary)
        alliance = self._context.alliance
        is_behind = theirs.revision < alliance.revision
        differs = theirs.revocation_digest != summarize_alliance(alliance).revocation_digest
        update = Update(
            read_manifest(self._context.directory.path) if is_behind else None,
            alliance.revoked_tokens if differs else (),
            time.time(),
        )
        return msgspec.msgpack.encode(update)

    async def _handle_publish(self, _connection: Connection, request: bytes) -> bytes:
        await self._install(msgspec.msgpack.decode(request, type=Update))
        return b""

    async def _install(self, update: Update) -> None:
        if update.manifest is None and not update.revocations:
            return
        async with self._install_lock:
            try:
                await asyncio.to_thread(install_update, self._context.directory.path, update)
            except OSError as error:
                raise CeriseError(f"cannot store the update: {error.strerror}") from None
        self._reload_files()
