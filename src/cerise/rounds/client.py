"""A client for listing rounds and fetching models. It imports no numerical library."""

import asyncio
import ssl
from collections.abc import AsyncIterator

from cerise.concurrency import run_all
from cerise.config.alliance import Alliance
from cerise.errors import InputError, UnavailableError
from cerise.rounds import protocol
from cerise.rounds.certificates import FileKind, ModelStatement, verify_model_certificate
from cerise.rounds.chunk_client import WINDOW_CHUNK_COUNT, fetch_chunk
from cerise.rounds.links import AddressResolver, AggregatorLinks
from cerise.rounds.log.commands import RetryRound
from cerise.rounds.log.state import RETAINED_MODEL_COUNT, RETAINED_SUMMARY_COUNT
from cerise.rounds.records import KeySummary, RoundReport, RoundSummary
from cerise.rounds.roster import create_roster
from cerise.rounds.signing import Certificate, VerificationError

MAX_LIST_LIMIT = RETAINED_SUMMARY_COUNT + 1
_POLL_SECONDS = 0.2


class RoundClient:
    """Calls the aggregators with a node's or the administrator's certificate.

    Create it in a running event loop. A call raises UnavailableError after `timeout_seconds`.
    """

    def __init__(
        self,
        alliance: Alliance,
        tls_context: ssl.SSLContext,
        *,
        get_address: AddressResolver = lambda node: (node.host, node.port),
        timeout_seconds: float = 10.0,
    ) -> None:
        self.roster = create_roster(alliance)
        self._links = AggregatorLinks(alliance, tls_context, get_address)
        self._timeout_seconds = timeout_seconds

    def update_alliance(self, alliance: Alliance) -> None:
        """Adopt a new revision of the manifest."""
        self.roster = create_roster(alliance)
        self._links.update_alliance(alliance)

    async def list_rounds(self, limit: int = 20) -> RoundReport:
        """Return the `limit` newest rounds and the key epochs."""
        if limit < 0:
            raise InputError(f"limit={limit} must not be negative")
        call = protocol.ListRounds(min(limit, MAX_LIST_LIMIT))
        report: RoundReport = await self._links.call_leader(
            call, RoundReport, self._timeout_seconds
        )
        return report

    async def get_certificate(self, round_number: int | None = None) -> Certificate | None:
        """Return the verified certificate of a retained model, by default the latest, or None."""
        certificate: Certificate | None = await self._links.call_leader(
            protocol.GetCertificate(round_number), Certificate | None, self._timeout_seconds
        )
        if certificate is not None:
            certified_round = verify_model_certificate(certificate, self.roster).round_number
            if round_number not in (None, certified_round):
                raise VerificationError(
                    f"asked for the model of round {round_number} and got {certified_round}"
                )
        return certificate

    async def iterate_chunks(
        self, statement: ModelStatement, kind: FileKind
    ) -> AsyncIterator[bytes]:
        """Yield a file of a verified model in order. Each chunk is checked against its digest."""
        bucket = protocol.Bucket(statement.round_number, "model")
        digests = statement.get_file(kind).chunk_digests
        for start in range(0, len(digests), WINDOW_CHUNK_COUNT):
            window = enumerate(digests[start : start + WINDOW_CHUNK_COUNT], start)
            for chunk in await run_all(*(self._fetch_chunk(bucket, *item) for item in window)):
                yield chunk

    async def fetch_model(
        self, round_number: int | None = None, kind: FileKind = "training"
    ) -> tuple[Certificate, ModelStatement, bytes]:
        """Return one verified file of a retained model, by default the latest."""
        certificate = await self.get_certificate(round_number)
        if certificate is None and round_number is None:
            raise UnavailableError("no model is published yet; see `cerise round list`")
        if certificate is None:
            raise InputError(
                f"round={round_number} has no model; the aggregators keep the latest "
                f"{RETAINED_MODEL_COUNT} that `cerise round list` shows as published"
            )
        statement = verify_model_certificate(certificate, self.roster)
        data = b"".join([chunk async for chunk in self.iterate_chunks(statement, kind)])
        statement.get_file(kind).verify_content(data)
        return certificate, statement, data

    async def retry_round(self, round_number: int) -> RoundSummary:
        """Resume the round if it is unfinished, and return it once it is published or aborted."""
        await self._links.submit_command(RetryRound(round_number), self._timeout_seconds)
        while True:
            rounds = (await self.list_rounds(MAX_LIST_LIMIT)).rounds
            summary = next((item for item in rounds if item.round_number == round_number), None)
            if summary is None:
                raise InputError(
                    f"round={round_number} was never opened or is no longer retained; "
                    "see `cerise round list`"
                )
            if summary.finished_ms is not None:
                return summary
            await asyncio.sleep(_POLL_SECONDS)

    async def rotate_key(self, timeout_seconds: float = 120.0) -> KeySummary:
        """Have the operators generate a new key, and return its epoch once it is activated."""
        epochs = (await self.list_rounds(0)).epochs
        previous_epoch = epochs[-1].epoch if epochs else 0
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while not epochs or epochs[-1].epoch == previous_epoch:
            if asyncio.get_running_loop().time() > deadline:
                raise UnavailableError(
                    f"no new key within timeout_seconds={timeout_seconds:g}; key generation needs "
                    "10 running operators"
                )
            # The request lives in the leader's memory, so it is repeated for a new leader.
            call = protocol.RotateKey(previous_epoch)
            await self._links.call_leader(call, None, self._timeout_seconds)
            await asyncio.sleep(_POLL_SECONDS)
            epochs = (await self.list_rounds(0)).epochs
        return epochs[-1]

    def close(self) -> None:
        """Close the connections."""
        self._links.close()

    async def _fetch_chunk(self, bucket: protocol.Bucket, chunk_index: int, digest: bytes) -> bytes:
        deadline = asyncio.get_running_loop().time() + self._timeout_seconds
        while True:
            try:
                return await fetch_chunk(self._links, bucket, chunk_index, digest)
            except UnavailableError:
                if asyncio.get_running_loop().time() > deadline:
                    raise
            await asyncio.sleep(_POLL_SECONDS)
