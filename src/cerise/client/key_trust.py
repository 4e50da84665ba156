"""Which gateways may get a token: those whose key was recently shown not to be revoked."""

import math

import msgspec

from cerise.config.alliance import Alliance, Node
from cerise.config.version_rules import requires_gateway_lease
from cerise.runtime.boot_clock import get_boot_seconds

TRUST_SECONDS = 300.0
_SEARCH_INTERVAL_SECONDS = 5.0


class KeyTrust:
    """The proofs that the clients of one process have seen. Times are those of their requests."""

    def __init__(self) -> None:
        self._times_by_fingerprint: dict[str, float] = {}
        # The latest proof's revision and time.
        self._revision_proof = (0, -math.inf)
        self._search_time = -math.inf

    def is_trusted(self, alliance: Alliance, fingerprint: str) -> bool:
        """Return whether the key, or else that `alliance` is the latest revision, was proven."""
        revision, revision_time = self._revision_proof
        min_time = get_boot_seconds() - TRUST_SECONDS
        return (
            not requires_gateway_lease(alliance.active_version)
            or self._times_by_fingerprint.get(fingerprint, -math.inf) > min_time
            or (alliance.revision >= revision and revision_time > min_time)
        )

    def record_proof(
        self,
        alliance: Alliance,
        gateway: Node,
        fingerprint: str,
        request: tuple[bytes, float],
        payload: bytes,
    ) -> None:
        """Store `payload` if it is a valid proof for `request`: a nonce and its time."""
        # Imported on use: a command that connects to no gateway does not need `cryptography`.
        from cerise.identity.key_proofs import KeyProof, verify_proof

        nonce, request_time = request
        try:
            proof = msgspec.json.decode(payload, type=KeyProof)
        except msgspec.DecodeError:
            return
        if (revision := verify_proof(alliance, gateway, fingerprint, nonce, proof)) is not None:
            self._times_by_fingerprint[fingerprint] = request_time
            self._revision_proof = max(self._revision_proof, (revision, request_time))

    def start_search(self) -> bool:
        """Return whether the caller may now ask all other gateways for a proof."""
        if get_boot_seconds() < self._search_time + _SEARCH_INTERVAL_SECONDS:
            return False
        self._search_time = get_boot_seconds()
        return True
