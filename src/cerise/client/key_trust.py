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
        # By region index and fingerprint, the same of each gateway that had no proof.
        self._gateway_revisions: dict[tuple[int, str], tuple[int, float]] = {}
        self._search_time = -math.inf

    def is_trusted(self, alliance: Alliance, fingerprint: str) -> bool:
        """Return whether the key, or else that `alliance` is the latest revision, was proven."""
        revision, revision_time = self._revision_proof
        min_time = get_boot_seconds() - TRUST_SECONDS
        return (
            not requires_gateway_lease(alliance.active_version)
            or self._times_by_fingerprint.get(fingerprint, -math.inf) > min_time
            or (alliance.revision >= revision and revision_time > min_time)
            or self._is_confirmed_by_gateways(alliance, min_time)
        )

    def record_proof(
        self,
        alliance: Alliance,
        gateway: Node,
        fingerprint: str,
        request: tuple[bytes, float],
        payload: bytes,
    ) -> bool:
        """Return whether `payload` is a valid reply to `request`: a nonce and its time."""
        # Imported on use: a command that connects to no gateway does not need `cryptography`.
        from cerise.identity.key_proofs import KeyProof, verify_proof

        nonce, request_time = request
        try:
            proof = msgspec.json.decode(payload, type=KeyProof)
        except msgspec.DecodeError:
            return False
        if proof.gateway_revision is not None:
            key = gateway.region_index, fingerprint
            self._gateway_revisions[key] = proof.gateway_revision, request_time
            return True
        if (revision := verify_proof(alliance, gateway, fingerprint, nonce, proof)) is None:
            return False
        self._times_by_fingerprint[fingerprint] = request_time
        self._revision_proof = max(self._revision_proof, (revision, request_time))
        return True

    def start_search(self) -> bool:
        """Return whether the caller may now ask all other gateways for a proof."""
        if get_boot_seconds() < self._search_time + _SEARCH_INTERVAL_SECONDS:
            return False
        self._search_time = get_boot_seconds()
        return True

    def _is_confirmed_by_gateways(self, alliance: Alliance, min_time: float) -> bool:
        """Return whether gateways of most regions have replied, and no node has a later revision.

        Like a proof, that takes the keys of several machines. It needs no running replica.
        """
        replies = self._gateway_revisions.items()
        revisions = {key: revision for key, (revision, time) in replies if time > min_time}
        region_count = len({region_index for region_index, _ in revisions})
        has_majority = region_count > max(len(alliance.topology.regions) // 2, 1)
        latest_revision = max([self._revision_proof[0], *revisions.values()])
        return has_majority and alliance.revision >= latest_revision
