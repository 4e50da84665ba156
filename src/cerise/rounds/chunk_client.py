"""Replicated storage of chunks on the aggregators.

A chunk's `rotation` is the first slot that should store it. Its copies go to the next connected
slots in cyclic order. Body chunk `i` has the same rotation for every operator, so that one
aggregator can add it without a transfer.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

from cerise.concurrency import map_concurrently, run_all
from cerise.errors import CeriseError, UnavailableError
from cerise.rounds import protocol
from cerise.rounds.certificates import compute_digest
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.protocol import Bucket, ChunkInfo

# Chunks that one transfer keeps in flight.
WINDOW_CHUNK_COUNT = 4

Chunk = bytes | memoryview


def get_rotation(bucket: Bucket, chunk_index: int) -> int:
    """Return the first slot for the chunk at that position of a contribution or file."""
    return bucket.round_number + chunk_index


async def fetch_chunk(
    links: AggregatorLinks, bucket: Bucket, chunk_index: int, digest: bytes, reader_index: int = 0
) -> bytes:
    """Return the chunk from any aggregator that has it intact, or raise UnavailableError.

    Readers with different values of `reader_index` start with different copies.
    """
    slots = links.list_connected_slots(get_rotation(bucket, chunk_index))
    if len(slots) >= bucket.copy_count:
        slots.insert(0, slots.pop(reader_index % bucket.copy_count))
    for slot in slots:
        try:
            data: bytes = await links.call_slot(slot, protocol.GetChunk(bucket, digest), bytes)
        except CeriseError:
            continue
        if compute_digest(data) == digest:
            return data
    raise UnavailableError(
        f"no connected aggregator has {bucket.kind} chunk {digest.hex()} "
        f"of round {bucket.round_number}"
    )


async def upload_chunks(
    links: AggregatorLinks, bucket: Bucket, chunks: Sequence[Chunk], extra_copy_count: int = 0
) -> None:
    """Store the chunks with enough copies, skipping existing ones, or raise UnavailableError."""
    copy_count = bucket.copy_count + extra_copy_count
    digests = tuple(await asyncio.to_thread(lambda: [compute_digest(chunk) for chunk in chunks]))
    copies = await _locate_chunks(links, bucket, digests, copy_count)

    async def upload_chunk(chunk_index: int) -> None:
        stored = copies[chunk_index]
        slots = links.list_connected_slots(get_rotation(bucket, chunk_index))
        candidates = (slot for slot in slots if slot not in stored)
        call = protocol.PutChunk(bucket, digests[chunk_index], memoryview(chunks[chunk_index]))

        async def store_copy() -> None:
            reasons = []
            for slot in candidates:
                try:
                    await links.call_slot(slot, call, None)
                except CeriseError as error:
                    reasons.append(str(error))
                else:
                    return
            reason = "; ".join(dict.fromkeys(reasons)) or "too few are connected"
            raise UnavailableError(f"cannot store a chunk on {copy_count} aggregators: {reason}")

        await run_all(*(store_copy() for _ in range(copy_count - len(stored))))

    await map_concurrently(upload_chunk, range(len(chunks)), WINDOW_CHUNK_COUNT)


async def upload_shared_chunks(
    links: AggregatorLinks,
    bucket: Bucket,
    chunks: Mapping[bytes, tuple[int, Chunk]],
    extra_copy_count: int = 0,
) -> None:
    """Upload those chunks, by digest and with their index, that no other operator is uploading.

    Every holder has the same model, so they share the work. Call it until the model is published:
    the claims of a holder that has failed expire.
    """
    copy_count = bucket.copy_count + extra_copy_count
    failed_slots: set[int] = set()

    async def fill_slot(slot: int, digests: tuple[bytes, ...]) -> None:
        try:
            while claimed := await links.call_slot(
                slot, protocol.ClaimChunks(bucket, digests), list[bytes]
            ):
                calls = [
                    protocol.PutChunk(bucket, digest, memoryview(chunks[digest][1]))
                    for digest in claimed
                    if digest in chunks
                ]
                await run_all(*(links.call_slot(slot, call, None) for call in calls))
        except CeriseError:
            failed_slots.add(slot)

    # Each pass moves the chunks of the slots that failed, as with a full disk, to the next ones.
    while True:
        digests_by_slot: dict[int, list[bytes]] = {}
        for digest, (chunk_index, _) in chunks.items():
            slots = links.list_connected_slots(get_rotation(bucket, chunk_index))
            for slot in [slot for slot in slots if slot not in failed_slots][:copy_count]:
                digests_by_slot.setdefault(slot, []).append(digest)
        failed_count = len(failed_slots)
        await run_all(*(fill_slot(slot, tuple(items)) for slot, items in digests_by_slot.items()))
        if len(failed_slots) == failed_count:
            return


async def inspect_replicated_chunks(
    links: AggregatorLinks, bucket: Bucket, digests: tuple[bytes, ...]
) -> list[ChunkInfo] | None:
    """Describe each chunk if all have enough copies, and otherwise return None.

    A majority is always enough. Otherwise one failed aggregator of three would stop every round.
    """
    copy_count = min(bucket.copy_count, links.slot_count // 2 + 1)
    copies = await _locate_chunks(links, bucket, digests, copy_count)
    if any(len(info_by_slot) < copy_count for info_by_slot in copies):
        return None
    return [next(iter(info_by_slot.values())) for info_by_slot in copies]


async def list_missing_digests(
    links: AggregatorLinks, bucket: Bucket, digests: tuple[bytes, ...]
) -> list[bytes]:
    """Return those of `digests` that no connected aggregator stores."""
    copies = await _locate_chunks(links, bucket, digests, 1)
    return [digest for digest, stored in zip(digests, copies, strict=True) if not stored]


async def _locate_chunks(
    links: AggregatorLinks, bucket: Bucket, digests: tuple[bytes, ...], copy_count: int
) -> list[dict[int, ChunkInfo]]:
    """Return each chunk's copies by slot. Stop early once all chunks have `copy_count`."""
    copies: list[dict[int, ChunkInfo]] = [{} for _ in digests]

    async def query_slot(slot: int) -> None:
        call = protocol.InspectChunks(bucket, digests)
        with contextlib.suppress(CeriseError):
            infos = await links.call_slot(slot, call, list[ChunkInfo | None])
            for info_by_slot, info in zip(copies, infos, strict=False):
                if info is not None:
                    info_by_slot[slot] = info

    tasks = [asyncio.create_task(query_slot(slot)) for slot in links.list_connected_slots()]
    try:
        for finished in asyncio.as_completed(tasks):
            await finished
            if all(len(info_by_slot) >= copy_count for info_by_slot in copies):
                break
    finally:
        for task in tasks:
            task.cancel()
    return copies
