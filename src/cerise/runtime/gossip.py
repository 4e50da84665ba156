"""Distribution of manifest revisions and token revocations over each node's manifest port.

A command publishes a change to every node that it reaches. Each node also pulls from a random
peer, at its start and then periodically, and sends its manifest to a peer that is behind, so nodes
that were down or cut off converge. Everything is signed, so no sender needs to be trusted.
"""

import asyncio
import contextlib
import random
import secrets
import ssl
import time
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec

from cerise.config.alliance import (
    MAX_MANIFEST_BYTES,
    Alliance,
    Node,
    Revocation,
    Role,
    load_alliance,
)
from cerise.config.cluster_version import check_active_version
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.identity.authority import verify_manifest
from cerise.identity.manifests import check_successor, install_manifest, restore_manifest
from cerise.identity.revocation_index import index_revocations
from cerise.identity.revocations import combine_revocations, merge_revocations, restore_revocations
from cerise.identity.tls import get_node_identity
from cerise.runtime.admin import describe_action, encode_status
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Limits, Listener, open_connection

_PULL_METHOD = 1
_PUBLISH_METHOD = 2
# Returns /status to the administrator. Roles add the methods after it.
STATUS_METHOD = 3
_MEAN_PULL_INTERVAL_SECONDS = 15.0
_RETRY_INTERVAL_SECONDS = 1.0
_CALL_TIMEOUT_SECONDS = 10.0
_FIRST_PULL_TIMEOUT_SECONDS = 2.0
# How long after its start a node retries quickly the peers that it has not reached yet.
_STARTUP_RETRY_SECONDS = 60.0
_MANIFEST_SOURCE = "the received manifest"
_LIMITS = Limits(max_payload_bytes=MAX_MANIFEST_BYTES, idle_timeout_seconds=_CALL_TIMEOUT_SECONDS)


class Summary(msgspec.Struct, frozen=True):
    """What the caller of a pull already has."""

    revision: int
    revocation_digest: bytes
    # Those of `RevocationIndex`. Release 0.5.0 neither sends nor reads them.
    bucket_digests: dict[int, bytes] = {}


class Update(msgspec.Struct, frozen=True):
    """What the receiver lacks, and the sender's wall clock."""

    manifest: bytes | None
    revocations: tuple[Revocation, ...]
    time_seconds: float
    # In the reply to a pull, the sender's revision.
    revision: int | None = None
    # Likewise, whether the sender has `min_free_disk_mib` free.
    has_free_disk: bool = True
    # Likewise, whether the sender holds a lease, which none does before leases are required.
    has_lease: bool = False
    # Likewise, a random number that changes when the sender restarts.
    start_id: int = 0
    # Likewise, whether the sender is a promoted standby that serves alone.
    is_sole_voter: bool = False
    # Likewise, the buckets that differ. `revocations` has the sender's entries of those.
    differing_buckets: list[int] | None = None
    # In an aggregator's reply to a gateway, the `action` of its status.
    action: str = ""


def summarize_alliance(alliance: Alliance) -> Summary:
    index = index_revocations(alliance.revoked_tokens)
    return Summary(alliance.revision, index.digest, index.bucket_digests)


def omit_revocation(alliance: Alliance, revocation: Revocation) -> Alliance:
    """Return the `alliance` for a pull whose reply has `revocation` if the node has it."""
    entries = tuple(entry for entry in alliance.revoked_tokens if entry != revocation)
    return msgspec.structs.replace(alliance, revoked_tokens=entries)


def install_update(path: Path, update: Update) -> None:
    """Verify `update` and write what is new into the directory `path`."""
    try:
        if update.manifest is not None:
            install_manifest(path, update.manifest, _MANIFEST_SOURCE)
    finally:
        if update.revocations:
            merge_revocations(path, load_alliance(path), update.revocations)


def _apply_update(alliance: Alliance, update: Update) -> Alliance:
    """Return `alliance` with what is new and valid in `update`."""
    known_revocations = alliance.revoked_tokens
    if update.manifest is not None:
        with contextlib.suppress(CeriseError):
            revised = verify_manifest(
                update.manifest, _MANIFEST_SOURCE, alliance.ca_certificate_pem
            )
            if revised.revision > alliance.revision:
                check_successor(alliance, revised, _MANIFEST_SOURCE)
                check_active_version(revised.active_version)
                alliance = revised
    revocations, _ = combine_revocations(alliance, known_revocations, update.revocations)
    index_revocations(revocations)
    return msgspec.structs.replace(alliance, revoked_tokens=revocations)


async def pull_update(alliance: Alliance, node: Node, tls_context: ssl.SSLContext) -> Update:
    """Return what `node` has and `alliance` lacks."""
    reply = await call_node(alliance, node, tls_context, _PULL_METHOD, summarize_alliance(alliance))
    try:
        return msgspec.msgpack.decode(reply, type=Update)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise UnavailableError(f"node {node.name} sent an invalid update: {error}") from None


async def publish_update(
    alliance: Alliance, node: Node, tls_context: ssl.SSLContext, update: Update
) -> None:
    """Return once `update` is durable and in force on `node`."""
    await call_node(alliance, node, tls_context, _PUBLISH_METHOD, update)


async def publish_difference(
    alliance: Alliance, node: Node, tls_context: ssl.SSLContext, update: Update
) -> None:
    """Publish `update`, which has all revocations of `alliance`, without most that `node` has.

    `update` needs a manifest, so that the node also stores the entries that it has only in memory.
    """
    buckets = (await pull_update(alliance, node, tls_context)).differing_buckets
    if buckets is not None:
        entries = index_revocations(alliance.revoked_tokens).list_entries(buckets)
        update = msgspec.structs.replace(update, revocations=entries)
    await publish_update(alliance, node, tls_context, update)


async def install_latest_manifest(context: NodeContext) -> None:
    """Write what any reachable node has, and `context` lacks, into the node's directory."""

    async def pull_from_node(node: Node) -> None:
        # A node that was replaced meanwhile has a key that this manifest does not list.
        with contextlib.suppress(UnavailableError, AuthorizationError):
            update = await pull_update(context.alliance, node, context.tls.peer_client)
            install_update(context.directory.path, update)

    nodes = [node for node in context.alliance.nodes if node.key_fingerprint]
    await asyncio.gather(*map(pull_from_node, nodes))


async def call_node(
    alliance: Alliance,
    node: Node,
    tls_context: ssl.SSLContext,
    method: int,
    request: object = None,
    timeout_seconds: float = _CALL_TIMEOUT_SECONDS,
) -> bytes:
    """Make one call on the manifest port of `node`."""
    identity = get_node_identity(alliance, node)
    connection = await open_connection(
        node.host, node.manifest_port, identity, tls_context, limits=_LIMITS
    )
    try:
        encoded = msgspec.msgpack.encode(request)
        return await connection.call(method, encoded, timeout_seconds=timeout_seconds)
    finally:
        connection.close()


class GossipService:
    """Serves the manifest port. `reload_files` applies the node's changed files."""

    def __init__(self, context: NodeContext, reload_files: Callable[[], Awaitable[None]]) -> None:
        self._context = context
        self._reload_files = reload_files
        self._start_id = secrets.randbits(63)
        # One installation at a time bounds the threads that peers can occupy.
        self._install_lock = asyncio.Lock()
        # The peers that this node must still ask, because any one may be the only one that has a
        # revocation, or may refuse a replacement's key until it gets the revision.
        self._accepts_tokens = context.node.role in (Role.GATEWAY, Role.OPERATOR)
        self._unreached_names: set[str] = set()
        if self._accepts_tokens or not context.node.is_founder:
            self._unreached_names = {peer.name for peer in self._list_peers()}
        router = context.manifest_router
        context.add_administrator_handler(STATUS_METHOD, self._handle_status)
        router.add_call_handler(_PULL_METHOD, self._handle_pull)
        router.add_call_handler(_PUBLISH_METHOD, self._handle_publish)
        self._listener = Listener(
            context.listen_host,
            context.node.manifest_port,
            lambda: context.tls.manifest_server,
            router,
            _LIMITS,
            # Revocations must reach the nodes of every release.
            unversioned_roles=tuple(Role),
        )

    async def run(self) -> None:
        """Pull until cancelled."""
        retry_deadline = time.monotonic() + _STARTUP_RETRY_SECONDS
        with contextlib.closing(self._listener):
            while True:
                await self._store_adopted_update()
                has_pulled, _ = await asyncio.gather(
                    self._pull_from_random_peer(), self._pull_from_unreached_peers()
                )
                is_starting = self._list_unreached_peers() and time.monotonic() < retry_deadline
                # Once the manifest has given a learner a slot, no node accepts its old certificate.
                must_retry = is_starting or not has_pulled or self._context.is_learner
                interval = _RETRY_INTERVAL_SECONDS if must_retry else _MEAN_PULL_INTERVAL_SECONDS
                await asyncio.sleep(interval * random.uniform(0.5, 1.5))

    async def pull_before_serving(self) -> None:
        """If the node accepts tokens, get what its peers have learned while it was stopped."""
        if self._accepts_tokens:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FIRST_PULL_TIMEOUT_SECONDS):
                    await self._pull_from_unreached_peers()

    async def pull_revocations(self, peer: Node) -> Update:
        """Return the reply of `peer` once its valid entries are in force, if only in memory."""
        update = await pull_update(self._context.alliance, peer, self._context.tls.peer_client)
        with contextlib.suppress(CeriseError):
            await self._install(update)
        return update

    async def _pull_from_unreached_peers(self) -> None:
        await asyncio.gather(*map(self._pull_from_peer, self._list_unreached_peers()))

    def _list_unreached_peers(self) -> list[Node]:
        peers = self._list_peers()
        return [
            each for each in peers if each.key_fingerprint and each.name in self._unreached_names
        ]

    def _list_peers(self) -> list[Node]:
        context = self._context
        return [each for each in context.alliance.nodes if each.name != context.node.name]

    async def _pull_from_random_peer(self) -> bool:
        return await self._pull_from_peer(random.choice(self._list_peers()))

    async def _pull_from_peer(self, peer: Node) -> bool:
        context = self._context
        try:
            update = await pull_update(context.alliance, peer, context.tls.peer_client)
            await self._install(update)
            if update.revision is not None and update.revision < context.alliance.revision:
                # The peer cannot pull from a node whose key or address its revision lacks.
                newer = Update(context.manifest, (), time.time())
                await publish_update(context.alliance, peer, context.tls.peer_client, newer)
        except UnavailableError:
            return False
        except CeriseError as error:
            context.logger.warning("manifest_pull_failed", peer=peer.name, error=str(error))
            self._unreached_names.discard(peer.name)
            return False
        self._unreached_names.discard(peer.name)
        return True

    async def _handle_pull(self, connection: Connection, request: bytes) -> bytes:
        theirs = msgspec.msgpack.decode(request, type=Summary)
        alliance = self._context.alliance
        is_behind = theirs.revision < alliance.revision
        index, buckets = index_revocations(alliance.revoked_tokens), []
        if theirs.revocation_digest != index.digest:
            buckets = index.list_differing_buckets(theirs.bucket_digests)
        # The dashboard reads an aggregator's `action` through a gateway.
        is_aggregator = self._context.node.role is Role.AGGREGATOR
        has_action = is_aggregator and connection.peer.role is Role.GATEWAY
        update = Update(
            self._context.manifest if is_behind else None,
            index.list_entries(buckets),
            time.time(),
            alliance.revision,
            self._context.has_free_disk,
            self._context.has_lease,
            self._start_id,
            self._context.is_sole_voter(),
            buckets,
            describe_action(self._context) if has_action else "",
        )
        return msgspec.msgpack.encode(update)

    async def _handle_status(self, _request: bytes) -> bytes:
        return encode_status(self._context)

    async def _handle_publish(self, _connection: Connection, request: bytes) -> bytes:
        await self._install(msgspec.msgpack.decode(request, type=Update))
        return b""

    async def _install(self, update: Update) -> None:
        if update.manifest is None and not update.revocations:
            return
        async with self._install_lock:
            try:
                await self._restore_files()
                await asyncio.to_thread(install_update, self._context.directory.path, update)
            except OSError as error:
                await self._adopt_in_memory(update)
                raise CeriseError(
                    f"cannot store the update: {error.strerror}; it is in force only in memory"
                ) from None
            except CeriseError:
                await self._adopt_in_memory(update)
                raise
            finally:
                await self._reload_files()

    async def _adopt_in_memory(self, update: Update) -> None:
        context = self._context
        previous = None
        while previous is not context.alliance:
            previous = context.alliance
            alliance = await asyncio.to_thread(_apply_update, previous, update)
        if alliance != context.alliance:
            is_revised = alliance.revision > context.alliance.revision
            context.adopt_alliance(alliance, update.manifest if is_revised else None)

    async def _store_adopted_update(self) -> None:
        async with self._install_lock:
            with contextlib.suppress(OSError, CeriseError):
                await self._restore_files()

    async def _restore_files(self) -> None:
        """Write the state in memory over files that are corrupt, missing or behind it."""
        context = self._context
        path = context.directory.path
        await asyncio.to_thread(restore_manifest, path, context.alliance, context.manifest)
        await asyncio.to_thread(restore_revocations, path, context.alliance)
