"""An aggregator's chunk calls: uploads, downloads, sums, and the upkeep of its store."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from cerise.concurrency import run_all
from cerise.errors import CeriseError, InputError, UnavailableError
from cerise.learning.model.layout import ModelLayout
from cerise.rounds import protocol
from cerise.rounds.aggregator.chunk_store import ChunkStore
from cerise.rounds.aggregator.disk_jobs import DiskJobs
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.chunk_client import WINDOW_CHUNK_COUNT, fetch_chunk
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.state import PublishedModel
from cerise.rounds.protocol import Bucket
from cerise.rounds.signing import Signed, decode_statement
from cerise.rounds.statements import Header

# How long a call waits for this replica to apply what the caller has already seen.
_CATCH_UP_SECONDS = 1.0
# An operator's claims lapse after this long without a chunk from it.
_CLAIM_SECONDS = 2.0
# These two bound the memory of sums: one chunk of every contributor each, and one chunk each.
_CONCURRENT_SUM_COUNT = 2
_CACHED_SUM_COUNT = 64
# One operator's uploads to one bucket. The direct layout needs 67 bytes per parameter.
_QUOTA_BYTES_PER_PARAMETER = 256
_QUOTA_BASE_BYTES = 16 << 20
_MIN_CHARGE_BYTES = 64 << 10
_REPAIR_INTERVAL_SECONDS = 5.0
_RESTORE_POLL_SECONDS = 0.1


@dataclass
class _Claim:
    digests: list[bytes]
    expiry_seconds: float


class ChunkService:
    """Serves the chunk calls on a leader or a follower."""

    def __init__(self, replica: LogReplica, links: AggregatorLinks, store: ChunkStore) -> None:
        self._replica = replica
        self._links = links
        self._store = store
        # Whether, since this start, the disk has had every chunk of the retained models.
        self.is_restored = False
        self._unverified_digests_by_round: dict[int, set[bytes]] = {}
        self._stored_rounds: set[int] = set()
        # Separate, because reads from the page cache still finish while writes are stalled.
        self._reads = DiskJobs(replica.context.node.name)
        self._writes = DiskJobs(replica.context.node.name)
        self._uploaded_bytes: Counter[tuple[Bucket, int]] = Counter()
        self._claim_by_operator: dict[int, _Claim] = {}
        self._sum_tasks: dict[tuple[bytes, int], asyncio.Task[bytes]] = {}
        self._sum_semaphore = asyncio.Semaphore(_CONCURRENT_SUM_COUNT)
        self._link_lock = asyncio.Lock()

    async def put_chunk(self, operator_index: int, call: protocol.PutChunk) -> None:
        """Store a chunk of the active round or of a retained model, within the operator's quota."""
        if (claim := self._claim_by_operator.get(operator_index)) is not None:
            claim.expiry_seconds = time.monotonic() + _CLAIM_SECONDS
        await self._wait_until_expected(call.bucket, call.digest)
        context = self._replica.context
        layout = ModelLayout(context.alliance.topology.training.hidden_width)
        quota_bytes = _QUOTA_BASE_BYTES + _QUOTA_BYTES_PER_PARAMETER * layout.parameter_count
        if self._uploaded_bytes[call.bucket, operator_index] >= quota_bytes:
            raise InputError(
                f"operator_index={operator_index} has reached its quota of {quota_bytes} bytes "
                f"for round {call.bucket.round_number}"
            )
        if not context.has_free_disk:
            raise UnavailableError(f"the disk of {context.node.name} is nearly full")
        self._uploaded_bytes[call.bucket, operator_index] += max(len(call.data), _MIN_CHARGE_BYTES)
        await self._writes.run_job(self._store.write_chunk, call.bucket, call.digest, call.data)

    async def get_chunk(self, call: protocol.GetChunk) -> bytes:
        """Return a stored chunk, or raise UnavailableError."""
        data = await self._reads.run_job(self._store.read_chunk, call.bucket, call.digest)
        if data is None:
            raise UnavailableError(f"chunk {call.digest.hex()} is not stored here")
        return data

    async def inspect_chunks(self, call: protocol.InspectChunks) -> list[protocol.ChunkInfo | None]:
        """Describe the stored chunks."""
        return await self._reads.run_job(self._store.inspect_chunks, call.bucket, call.digests)

    async def claim_chunks(self, operator_index: int, call: protocol.ClaimChunks) -> list[bytes]:
        """Assign a few missing chunks to the operator, in place of its previous claim."""
        if call.bucket.kind == "model" and self._replica.state.find_active(
            call.bucket.round_number
        ):
            await self._link_unchanged_chunks(call.bucket, call.digests)
        # Read before the listing: a claim that is replaced meanwhile has its chunks on disk.
        taken = self._list_claimed_digests(operator_index)
        taken |= await self._reads.run_job(self._store.list_digests, call.bucket)
        taken |= self._list_claimed_digests(operator_index)
        digests = [digest for digest in call.digests if digest not in taken][:WINDOW_CHUNK_COUNT]
        self._claim_by_operator[operator_index] = _Claim(digests, time.monotonic() + _CLAIM_SECONDS)
        return digests

    async def get_body_sum(self, call: protocol.GetBodySum) -> bytes:
        """Return one chunk's sum over the sealed manifest. No other set is ever added."""

        def find_manifest() -> Mapping[int, Signed] | None:
            active = self._replica.state.find_active(call.round_number)
            is_sealed = active is not None and active.manifest_digest == call.manifest_digest
            return active.headers if active is not None and is_sealed else None

        await self._replica.changes.wait_until(find_manifest, _CATCH_UP_SECONDS)
        if (manifest := find_manifest()) is None:
            raise UnavailableError(f"that manifest of round {call.round_number} is not sealed here")
        key = (call.manifest_digest, call.chunk_index)
        task = self._sum_tasks.get(key)
        if task is None or (task.done() and task.exception() is not None):
            task = asyncio.create_task(self._add_chunks(manifest, call.chunk_index))
            self._sum_tasks[key] = task
            while len(self._sum_tasks) > _CACHED_SUM_COUNT:
                del self._sum_tasks[next(iter(self._sum_tasks))]
        return await asyncio.shield(task)

    async def read_or_fetch_chunk(self, bucket: Bucket, chunk_index: int, digest: bytes) -> bytes:
        """Return a chunk from this disk or from another aggregator."""
        data = await self._reads.run_job(self._store.read_chunk, bucket, digest)
        return await fetch_chunk(self._links, bucket, chunk_index, digest) if data is None else data

    def get_stored_flags(self) -> dict[int, bool]:
        """Return, by round, whether the last check found all chunks of each retained model."""
        numbers = (model.round_number for model in self._replica.state.models)
        return {number: number in self._stored_rounds for number in numbers}

    async def maintain_store(self) -> None:
        """For ever: delete the chunks that are no longer needed, and replace lost ones."""
        await run_all(self._delete_finished_rounds(), self._maintain_models())

    async def _delete_finished_rounds(self) -> None:
        """Delete finished rounds' ciphertexts, and models that are not retained."""
        while True:
            state = self._replica.state
            last_round = self._get_last_finished_round()
            model_rounds = {model.round_number for model in state.models}
            for bucket in await asyncio.to_thread(self._store.list_buckets):
                is_retained = bucket.kind == "model" and bucket.round_number in model_rounds
                if bucket.round_number <= last_round and not is_retained:
                    await asyncio.to_thread(self._store.delete_bucket, bucket)
            await self._wait_for_finish_after(last_round)

    async def _maintain_models(self) -> None:
        """Fetch what this disk lacks after a loss or a publication."""
        retry_seconds = _RESTORE_POLL_SECONDS
        while not (self._replica.has_caught_up and await self._repair_models()):
            await asyncio.sleep(retry_seconds)
            if self._replica.has_caught_up:
                retry_seconds = min(2 * retry_seconds, _REPAIR_INTERVAL_SECONDS)
        self.is_restored = True
        while True:
            await run_all(self._wait_for_publication(), self._repair_models())

    async def _wait_for_publication(self) -> None:
        replica = self._replica
        model = replica.state.find_model()
        await replica.changes.wait_until(
            lambda: replica.state.find_model() is not model, _REPAIR_INTERVAL_SECONDS
        )

    async def _repair_models(self) -> bool:
        """Store the retained models whole, as a backup needs. Return False if work remains."""
        models = list(self._replica.state.models)
        model_rounds = {model.round_number for model in models}
        for round_number in self._unverified_digests_by_round.keys() - model_rounds:
            del self._unverified_digests_by_round[round_number]
        self._stored_rounds &= model_rounds
        is_complete = True
        for model in reversed(models):
            try:
                is_complete &= await self._repair_model(model)
            except UnavailableError:
                is_complete = False
        return is_complete

    async def _repair_model(self, model: PublishedModel) -> bool:
        bucket = Bucket(model.round_number, "model")
        statement = decode_statement(model.certificate.payload, ModelStatement)
        stored = await self._list_intact_digests(bucket)
        files = (statement.training_file, statement.inference_file)
        if missing := {digest for file in files for digest in file.chunk_digests} - stored:
            stored |= await self._link_unchanged_chunks(bucket, missing)
        if missing <= stored:
            self._stored_rounds.add(model.round_number)
            return True
        self._stored_rounds.discard(model.round_number)
        is_complete = True
        for file in files:
            for chunk_index, digest in enumerate(file.chunk_digests):
                if digest not in stored:
                    is_complete &= await self._repair_chunk(bucket, chunk_index, digest)
        return is_complete

    async def _link_unchanged_chunks(
        self, bucket: Bucket, digests: Collection[bytes]
    ) -> set[bytes]:
        """Take chunks from the newest other model, which most rounds publish again. Return them."""
        models = self._replica.state.models
        numbers = [each.round_number for each in models if each.round_number != bucket.round_number]
        if not numbers:
            return set()
        source = Bucket(numbers[-1], "model")
        # All operators claim at once, and each would verify every chunk.
        async with self._link_lock:
            return await self._writes.run_job(self._store.link_chunks, source, bucket, digests)

    async def _list_intact_digests(self, bucket: Bucket) -> set[bytes]:
        """A chunk in the first listing of `bucket` since the start counts once it has been read."""
        stored = await self._reads.run_job(self._store.list_digests, bucket)
        unverified = self._unverified_digests_by_round.setdefault(bucket.round_number, set(stored))
        for digest in sorted(unverified):
            with contextlib.suppress(UnavailableError):
                if await self._reads.run_job(self._store.read_chunk, bucket, digest) is None:
                    stored.discard(digest)
                unverified.remove(digest)
        return stored - unverified

    async def _repair_chunk(self, bucket: Bucket, chunk_index: int, digest: bytes) -> bool:
        if not self._replica.context.has_free_disk:
            return False
        try:
            data = await fetch_chunk(self._links, bucket, chunk_index, digest)
        except UnavailableError:
            # A chunk that no aggregator has, as after a forced recovery, must not block readiness.
            return await self._is_chunk_lost(bucket, digest)
        await self._writes.run_job(self._store.write_chunk, bucket, digest, data)
        return True

    async def _is_chunk_lost(self, bucket: Bucket, digest: bytes) -> bool:
        """Return whether every aggregator replies that it lacks the chunk."""
        call = protocol.InspectChunks(bucket, (digest,))
        slots = self._links.list_connected_slots()
        if len(slots) < self._links.slot_count:
            return False
        try:
            replies = await run_all(
                *(
                    self._links.call_slot(slot, call, list[protocol.ChunkInfo | None])
                    for slot in slots
                )
            )
        except CeriseError:
            return False
        return all(reply == [None] for reply in replies)

    def _list_claimed_digests(self, excluded_index: int) -> set[bytes]:
        return {
            digest
            for operator_index, claim in self._claim_by_operator.items()
            if operator_index != excluded_index and claim.expiry_seconds > time.monotonic()
            for digest in claim.digests
        }

    def _get_last_finished_round(self) -> int:
        finished = self._replica.state.finished
        return finished[-1].round_number if finished else -1

    async def _wait_for_finish_after(self, round_number: int) -> None:
        await self._replica.changes.wait_until(
            lambda: self._get_last_finished_round() != round_number
        )
        self._sum_tasks.clear()
        self._uploaded_bytes.clear()
        self._claim_by_operator.clear()

    async def _wait_until_expected(self, bucket: Bucket, digest: bytes) -> None:
        """Raise UnavailableError unless the chunk is of the active round or a retained model."""
        round_number = bucket.round_number
        await self._replica.changes.wait_until(
            lambda: self._replica.state.last_opened_round >= round_number, _CATCH_UP_SECONDS
        )
        state = self._replica.state
        if bucket.kind == "model" and (model := state.find_model(round_number)) is not None:
            statement = decode_statement(model.certificate.payload, ModelStatement)
            files = (statement.training_file, statement.inference_file)
            if any(digest in file.chunk_digests for file in files):
                return
        if state.find_active(round_number) is None:
            raise UnavailableError(f"round {round_number} is not open here")

    async def _add_chunks(self, manifest: Mapping[int, Signed], chunk_index: int) -> bytes:
        headers = [decode_statement(signed.payload, Header) for signed in manifest.values()]
        if self._replica.state.find_active(headers[0].round_number) is None:
            raise UnavailableError(f"round {headers[0].round_number} has finished")
        cipher = self._replica.create_cipher(headers[0])
        if not cipher.threshold_chunk_count <= chunk_index < cipher.chunk_count:
            raise InputError(f"chunk_index={chunk_index} is not that of a body chunk")
        bucket = Bucket(headers[0].round_number, "ciphertext")
        async with self._sum_semaphore:
            chunks = await run_all(
                *(
                    self.read_or_fetch_chunk(bucket, chunk_index, header.chunk_digests[chunk_index])
                    for header in headers
                )
            )
            # Stalled writes can occupy every worker thread.
            return await self._reads.run_job(cipher.add_chunks, chunk_index, chunks)
