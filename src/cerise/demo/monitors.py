"""Collects evidence while the demonstration runs: published models, ciphertexts and line totals."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

import numpy as np

from cerise.client import AsyncClient
from cerise.config.training import THRESHOLD
from cerise.crypto.chunks import HEADER, ChunkKind
from cerise.errors import UnavailableError
from cerise.protocol.codes import HORIZON_INTERVAL_COUNT
from cerise.rounds.client import RoundClient
from cerise.rounds.records import RoundSummary
from cerise.rounds.signing import VerificationError

_POLL_SECONDS = 0.25
_LINE_POLL_SECONDS = 5.0
# The load generator's first booking falls within these.
_NEAR_INTERVAL_COUNT = 24
# Of the chi-squared statistic over 256 byte values. Uniform bytes exceed it with a probability
# below 1e-25, and a plaintext update exceeds it many times over.
_MAX_CHI_SQUARED = 600
_SAMPLE_BYTES = 65_536


class ModelMonitor:
    """Fetches every published model as a client does, and retries its round."""

    def __init__(self, client: RoundClient, narrate: Callable[[str], None]) -> None:
        self.contributor_counts: dict[int, int] = {}
        self.aborted_rounds: set[int] = set()
        self.violation_count = 0
        self.has_model = asyncio.Event()
        self._client = client
        self._narrate = narrate

    async def run(self) -> None:
        """Poll until cancelled."""
        while True:
            with contextlib.suppress(UnavailableError):
                for summary in reversed((await self._client.list_rounds(3)).rounds):
                    number = summary.round_number
                    if summary.phase == "published" and number not in self.contributor_counts:
                        await self._check_model(summary)
                    elif summary.phase == "aborted" and number not in self.aborted_rounds:
                        self.aborted_rounds.add(number)
                        self._narrate(f"round {number} aborted: {summary.abort_reason}")
            await asyncio.sleep(_POLL_SECONDS)

    async def _check_model(self, summary: RoundSummary) -> None:
        number, indexes = summary.round_number, summary.contributor_indexes
        try:
            _, statement, _ = await self._client.fetch_model(number, "inference")
            retried = await self._client.retry_round(number)
            indexes = statement.contributor_indexes
            self.violation_count += not (
                len(set(indexes)) == len(indexes) >= THRESHOLD
                and retried.model_digest == statement.training_file.digest.hex()
            )
        except VerificationError:
            self.violation_count += 1
        self.contributor_counts[number] = len(indexes)
        self.has_model.set()
        self._narrate(
            f"model {number} published from {len(indexes)} operators' encrypted updates of "
            f"{summary.upload_bytes / 1e6:.1f} MB each"
        )


def is_chunk_confidential(chunk: bytes) -> bool:
    """Return False for a sum of too few updates, or an update that does not look random."""
    _, _, kind, index, holder_mask, *_ = HEADER.unpack_from(chunk)
    if kind == ChunkKind.SUM:
        return bool(holder_mask.bit_count() >= THRESHOLD)
    # Chunk 0 holds the encrypted one-time key and its proof, whose encoding is not uniform.
    if kind != ChunkKind.CONTRIBUTION or index == 0:
        return True
    counts = np.bincount(np.frombuffer(chunk, np.uint8, offset=HEADER.size), minlength=256)
    return bool(((counts - counts.mean()) ** 2).sum() / counts.mean() < _MAX_CHI_SQUARED)


class CiphertextMonitor:
    """Reads the start of each chunk that an aggregator has received, before it is deleted."""

    def __init__(self, aggregator_data_directories: Sequence[Path]) -> None:
        self.violation_count = 0
        self._directories = aggregator_data_directories
        self._digests: set[str] = set()

    @property
    def chunk_count(self) -> int:
        return len(self._digests)

    async def run(self) -> None:
        """Poll until cancelled."""
        while True:
            await asyncio.to_thread(self._inspect_chunks)
            await asyncio.sleep(_POLL_SECONDS)

    def _inspect_chunks(self) -> None:
        for directory in self._directories:
            with contextlib.suppress(FileNotFoundError):
                for path in directory.glob("chunks/ciphertext-*/[!.]*"):
                    if path.name not in self._digests:
                        with path.open("rb") as file:
                            chunk = file.read(_SAMPLE_BYTES)
                        self._digests.add(path.name)
                        self.violation_count += not is_chunk_confidential(chunk)


class LineMonitor:
    """Compares what each region has booked and held with its limits, over the whole horizon."""

    def __init__(self, client: AsyncClient) -> None:
        self.violation_count = 0
        self.has_booking = asyncio.Event()
        self._client = client

    async def run(self) -> None:
        """Poll until cancelled."""
        while True:
            with contextlib.suppress(UnavailableError):
                count = (
                    HORIZON_INTERVAL_COUNT if self.has_booking.is_set() else _NEAR_INTERVAL_COUNT
                )
                listing = await self._client.list_lines(interval_count=count)
                intervals = [interval for line in listing.lines for interval in line.intervals]
                self.violation_count += sum(
                    each.booked_kw + each.held_kw > each.limit_kw for each in intervals
                )
                if any(each.booked_kw for each in intervals):
                    self.has_booking.set()
            await asyncio.sleep(_LINE_POLL_SECONDS if self.has_booking.is_set() else _POLL_SECONDS)
