"""The leader's checks on a contribution before it enters the log."""

import asyncio
import contextlib
from functools import partial

from cerise.concurrency import map_concurrently, run_all
from cerise.crypto import CiphertextError, RoundCipher
from cerise.errors import UnavailableError
from cerise.rounds.aggregator.chunk_service import ChunkService
from cerise.rounds.aggregator.replica import LogReplica
from cerise.rounds.chunk_client import inspect_replicated_chunks
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.log.commands import AddContribution, RecordAdmission
from cerise.rounds.log.transitions import check_contribution
from cerise.rounds.protocol import Bucket
from cerise.rounds.refusals import MissingChunkError, RefusedError
from cerise.rounds.signing import decode_statement
from cerise.rounds.statements import Header

_CONCURRENT_PROOF_COUNT = 2


async def admit_contribution(
    replica: LogReplica, links: AggregatorLinks, chunks: ChunkService, command: AddContribution
) -> None:
    """Commit a contribution with a valid signature, or record its refusal and raise RefusedError.

    Raises MissingChunkError while its chunks lack copies.
    """
    header = decode_statement(command.signed.payload, Header)
    operator_index = command.signed.operator_index
    try:
        if check_contribution(replica.state, command.signed):
            return
        upload_bytes = await _verify_chunks(replica.create_cipher(header), links, chunks, header)
        await run_all(
            replica.commit_command(
                RecordAdmission(header.round_number, operator_index, upload_bytes)
            ),
            replica.commit_command(command),
        )
    except (RefusedError, CiphertextError) as error:
        if (active := replica.state.active) is not None:
            round_number = active.summary.round_number
            # A late upload to an earlier round says nothing about this one.
            if header.round_number >= round_number:
                await replica.commit_command(
                    RecordAdmission(round_number, operator_index, refusal=str(error))
                )
        raise RefusedError(str(error)) from None


async def _verify_chunks(
    cipher: RoundCipher, links: AggregatorLinks, chunks: ChunkService, header: Header
) -> int:
    """Check the copies, the formats and the proofs. Return the size of the contribution."""
    if header.public_key_digest != cipher.public_key.digest:
        raise RefusedError(f"the header names another public key for epoch={header.epoch}")
    if len(header.chunk_digests) != cipher.chunk_count:
        raise RefusedError(
            f"the contribution has {len(header.chunk_digests)} chunks; the configured model and "
            f"layout give {cipher.chunk_count}"
        )
    bucket = Bucket(header.round_number, "ciphertext")
    infos = await inspect_replicated_chunks(links, bucket, header.chunk_digests)
    if infos is None:
        raise MissingChunkError(f"not every chunk is stored on {bucket.copy_count} aggregators")

    async def verify_chunk(chunk_index: int) -> int:
        verify_data = partial(cipher.verify_chunk, header.operator_index, chunk_index)
        if chunk_index >= cipher.threshold_chunk_count:
            # Any coefficients form a valid body, so its size and prefix suffice to accept it. They
            # may describe a damaged copy, so only the bytes that the operator signed can refuse it.
            info = infos[chunk_index]
            with contextlib.suppress(CiphertextError):
                verify_data(info.prefix.ljust(info.size, b"\0"))
                return info.size
        digest = header.chunk_digests[chunk_index]
        try:
            data = await chunks.read_or_fetch_chunk(bucket, chunk_index, digest)
        except UnavailableError as error:
            raise MissingChunkError(str(error)) from None
        await asyncio.to_thread(verify_data, data)
        return len(data)

    chunk_indexes = range(cipher.chunk_count)
    return sum(await map_concurrently(verify_chunk, chunk_indexes, _CONCURRENT_PROOF_COUNT))
