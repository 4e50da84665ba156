"""Signs that this replica accepts the key of one of its gateways, which shows that to clients."""

import hashlib

import msgspec

from cerise.config.alliance import Role
from cerise.errors import AuthorizationError, InputError
from cerise.identity.key_proofs import endorse_key
from cerise.identity.keys import load_tls_key
from cerise.identity.tls import get_peer_fingerprint
from cerise.protocol.replica_wire import ENDORSE_KEY_METHOD
from cerise.runtime.context import NodeContext
from cerise.transport import Connection, Router


def serve_endorsements(context: NodeContext, router: Router) -> None:
    key = load_tls_key(context.directory.key_path)

    async def handle_call(connection: Connection, nonce_hash: bytes) -> bytes:
        alliance, fingerprint = context.alliance, get_peer_fingerprint(connection.stream.tls)
        gateways = alliance.list_nodes(
            Role.GATEWAY, context.node.region_index, includes_standby=True
        )
        if all(gateway.key_fingerprint != fingerprint for gateway in gateways):
            raise AuthorizationError("only the current keys of the region's gateways are endorsed")
        if len(nonce_hash) != hashlib.sha256().digest_size:
            raise InputError(f"nonce_hash of {len(nonce_hash)} bytes is not a SHA-256 hash")
        replica = alliance.get_node(context.node.name)
        return msgspec.msgpack.encode(endorse_key(alliance, replica, key, fingerprint, nonce_hash))

    router.add_call_handler(ENDORSE_KEY_METHOD, handle_call)
