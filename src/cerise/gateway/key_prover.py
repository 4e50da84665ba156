"""Gets the replicas' endorsements of this gateway's key, for the nonces of waiting clients."""

import asyncio
import contextlib
import itertools
from collections.abc import Callable, Sequence

import msgspec

from cerise.errors import CeriseError
from cerise.identity.key_proofs import Endorsement, KeyProof, hash_nonces
from cerise.protocol.replica_wire import ENDORSE_KEY_METHOD
from cerise.transport import Link

SendProof = Callable[[bytes], None]

_MAX_NONCE_COUNT = 128
# Clients need no token for this, so it bounds what they can make the replicas sign.
_MIN_INTERVAL_SECONDS = 0.02
_CALL_TIMEOUT_SECONDS = 0.5
# Tells a client to ask another gateway without waiting for a timeout.
_EMPTY_PROOF = msgspec.json.encode(KeyProof([], []))


class KeyProver:
    """A client gets its proof once most replicas at `links` respond. Until then it is empty."""

    def __init__(self, links: Sequence[Link]) -> None:
        self._links = links
        # A client counts that many first replicas. One with an old manifest may miss a growth.
        self.voter_counts = {len(links)}
        self._nonces: dict[SendProof, bytes] = {}
        # The waiting clients that have not been sent an empty proof.
        self._new_clients: set[SendProof] = set()
        self._task: asyncio.Task[None] | None = None

    def request_proof(self, nonce: bytes, send_proof: SendProof) -> None:
        self._nonces[send_proof] = nonce
        self._new_clients.add(send_proof)
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._serve_requests())

    def discard_request(self, send_proof: SendProof) -> None:
        self._nonces.pop(send_proof, None)
        self._new_clients.discard(send_proof)

    async def _serve_requests(self) -> None:
        while requests := dict(itertools.islice(self._nonces.items(), _MAX_NONCE_COUNT)):
            nonces = list(requests.values())
            if endorsements := await self._collect_endorsements(hash_nonces(nonces)):
                proof = msgspec.json.encode(KeyProof(nonces, endorsements))
                for send_proof in requests:
                    if send_proof in self._nonces:
                        self.discard_request(send_proof)
                        send_proof(proof)
            else:
                while self._new_clients:
                    self._new_clients.pop()(_EMPTY_PROOF)
            await asyncio.sleep(_MIN_INTERVAL_SECONDS)

    async def _collect_endorsements(self, nonce_hash: bytes) -> list[Endorsement]:
        """Return the first that have a majority for each of `voter_counts`, or else for any."""
        slots = [slot for slot, link in enumerate(self._links) if link.is_connected]
        counts = [count for count in self.voter_counts if _is_majority(slots, count)]
        links = [self._links[slot] for slot in slots if slot < max(counts, default=0)]
        tasks = [asyncio.create_task(_fetch_endorsement(link, nonce_hash)) for link in links]
        endorsements: list[Endorsement] = []
        results = []
        try:
            for result in asyncio.as_completed(tasks):
                endorsements += await result
                slots = [each.replica_index for each in endorsements]
                if all(results := [_is_majority(slots, count) for count in counts]):
                    break
            return endorsements if any(results) else []
        finally:
            for task in tasks:
                task.cancel()


def _is_majority(slots: Sequence[int], voter_count: int) -> bool:
    return 2 * sum(slot < voter_count for slot in slots) > voter_count


async def _fetch_endorsement(link: Link, nonce_hash: bytes) -> list[Endorsement]:
    with contextlib.suppress(CeriseError, msgspec.DecodeError):
        reply = await link.call(
            ENDORSE_KEY_METHOD, nonce_hash, timeout_seconds=_CALL_TIMEOUT_SECONDS
        )
        return [msgspec.msgpack.decode(reply, type=Endorsement)]
    return []
