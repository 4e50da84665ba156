"""The latest published model in an operator's memory, and how it gets there."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import structlog

from cerise.concurrency import ChangeSignal, map_concurrently
from cerise.crypto import OpenedSum
from cerise.errors import CeriseError
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.training.optimizer import (
    ModelState,
    apply_update_sum,
    create_initial_state,
    decode_state,
    encode_state,
)
from cerise.rounds.certificates import (
    FileReference,
    ModelStatement,
    create_file_reference,
    split_chunks,
    verify_model_certificate,
)
from cerise.rounds.chunk_client import WINDOW_CHUNK_COUNT, fetch_chunk
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.operator.mirror import LogMirror
from cerise.rounds.operator.model_store import ModelStore
from cerise.rounds.protocol import Bucket
from cerise.rounds.signing import Certificate, decode_statement

_RETRY_SECONDS = 1.0
_logger = structlog.get_logger(__name__)


@dataclass(frozen=True, repr=False)
class Model:
    """Both files of a model, with their references."""

    training_data: bytes
    inference_data: bytes
    training_file: FileReference
    inference_file: FileReference

    @property
    def state(self) -> ModelState:
        """The arrays, as views of `training_data`."""
        return decode_state(self.training_data)

    def matches_statement(self, statement: ModelStatement) -> bool:
        """Return whether these are the files that `statement` describes."""
        expected_files = (statement.training_file, statement.inference_file)
        return (self.training_file, self.inference_file) == expected_files

    def index_chunks(self) -> dict[bytes, tuple[int, memoryview]]:
        """Return the chunks of both files by digest, each with its index in its file."""
        return {
            digest: (chunk_index, chunk)
            for file, data in (
                (self.training_file, self.training_data),
                (self.inference_file, self.inference_data),
            )
            for chunk_index, (digest, chunk) in enumerate(
                zip(file.chunk_digests, split_chunks(data), strict=True)
            )
        }


class CertifiedModel(NamedTuple):
    """A model whose publication this operator has seen."""

    certificate: Certificate
    round_number: int
    model: Model


def encode_model(state: ModelState) -> Model:
    """Return the files of `state`. They are identical on every machine."""
    return _create_model(encode_state(state), encode_compact_model(state))


def _decode_model(training_data: bytes | None, statement: ModelStatement) -> Model | None:
    """Return the model of `statement`, if `training_data` is its training file."""
    if training_data is None:
        return None
    model = _create_model(training_data, encode_compact_model(decode_state(training_data)))
    return model if model.matches_statement(statement) else None


def convert_sum(opened: OpenedSum) -> FloatArray:
    """Return the sum of the updates as real numbers."""
    # Sums are below 2**24, so the conversion is exact and the product is rounded once.
    update_sum = opened.values.astype(np.float32)
    update_sum *= np.float32(opened.step)
    return update_sum


def compute_next_model(parent: Model, opened: OpenedSum, activities: Sequence[float]) -> Model:
    """Return the model after the optimizer's step on an opened sum."""
    return encode_model(apply_update_sum(parent.state, convert_sum(opened), activities))


def _create_model(training_data: bytes, inference_data: bytes) -> Model:
    references = map(create_file_reference, (training_data, inference_data))
    return Model(training_data, inference_data, *references)


class ModelCache:
    """Obtains each published model: from this operator's own step, its disk or the aggregators."""

    def __init__(
        self, links: AggregatorLinks, mirror: LogMirror, layout: ModelLayout, store: ModelStore
    ) -> None:
        self._links = links
        self._mirror = mirror
        self._layout = layout
        self.store = store
        # The newest model of this or an earlier process. It can be ahead of a recovered log.
        self.newest: CertifiedModel | None = None
        self._failed_statement: ModelStatement | None = None
        self._model: Model | None = None
        # None stands for the initial model.
        self._statement: ModelStatement | None = None
        self._candidate: Awaitable[Model | None] | None = None
        self._changes = ChangeSignal()

    @property
    def model_round(self) -> int | None:
        """The round of the published model in memory."""
        return None if self._statement is None else self._statement.round_number

    @property
    def is_latest_unavailable(self) -> bool:
        """Whether the log's latest model is invalid, or every download of it has failed."""
        failed = self._failed_statement
        return self._mirror.has_invalid_certificate or (
            failed is not None and failed == self._get_latest_statement()
        )

    def offer_candidate(self, candidate: Awaitable[Model | None]) -> None:
        """Keep a model that is being computed. If it is published, no download is needed."""
        self._candidate = candidate

    def load_model(self, statement: ModelStatement) -> Model | None:
        """Return a retained model from memory or the disk, if this operator has it. Blocks."""
        if (newest := self.newest) is not None and newest.model.matches_statement(statement):
            return newest.model
        return _decode_model(
            self.store.read_earlier_file(statement.training_file.digest), statement
        )

    async def wait_for_latest(self) -> Model:
        """Return the latest published model, or the initial one if there is none."""
        while self._model is None or self._statement != self._get_latest_statement():
            await self._changes.wait_for_change()
        return self._model

    async def follow_models(
        self, serve_model: Callable[[Certificate, Model], Awaitable[None]]
    ) -> None:
        """For ever: keep the latest model, and pass it to `serve_model`."""
        self.newest = await asyncio.to_thread(self._read_newest)
        await self._mirror.changes.wait_until(lambda: self._mirror.view.version >= 0)
        if self.newest is not None:
            stored = self.newest.certificate
            self._mirror.adopt_model(stored, decode_statement(stored.payload, ModelStatement))
        if self._mirror.latest_model is None:
            self._model = await asyncio.to_thread(
                lambda: encode_model(create_initial_state(self._layout))
            )
            self._changes.notify_waiters()
        served_statement: ModelStatement | None = None
        while True:
            latest = self._mirror.latest_model
            if latest is None or latest[1] == served_statement:
                await self._mirror.changes.wait_for_change()
                continue
            certificate, statement = latest
            try:
                if self._model is None or statement != self._statement:
                    self._model, self._statement = await self._obtain_model(statement), statement
                    self._changes.notify_waiters()
                await serve_model(certificate, self._model)
                served_statement = statement
                if self.newest is None or statement.round_number > self.newest.round_number:
                    self.newest = CertifiedModel(certificate, statement.round_number, self._model)
                    await asyncio.to_thread(
                        self.store.save_model, certificate, self._model.training_data
                    )
            except (CeriseError, OSError) as error:
                _logger.warning("cannot update the model", reason=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    def _get_latest_statement(self) -> ModelStatement | None:
        return None if self._mirror.latest_model is None else self._mirror.latest_model[1]

    async def _obtain_model(self, statement: ModelStatement) -> Model:
        candidate, self._candidate = self._candidate, None
        model = await candidate if candidate is not None else None
        for known in (model, self.newest and self.newest.model):
            if known and known.matches_statement(statement):
                return known
        if statement != self._failed_statement and (
            model := await asyncio.to_thread(self._read_model, statement)
        ):
            return model
        expected_files = (statement.training_file, statement.inference_file)
        try:
            files = [await self._download_file(statement, file) for file in expected_files]
        except CeriseError:
            self._failed_statement = statement
            raise
        self._failed_statement = None
        return Model(files[0], files[1], *expected_files)

    def _read_newest(self) -> CertifiedModel | None:
        with contextlib.suppress(OSError, CeriseError):
            certificate = self.store.read_certificate()
            statement = verify_model_certificate(certificate, self._mirror.roster)
            if (model := self._read_model(statement)) is not None:
                return CertifiedModel(certificate, statement.round_number, model)
        return None

    def _read_model(self, statement: ModelStatement) -> Model | None:
        return _decode_model(
            self.store.read_training_file(statement.training_file.digest), statement
        )

    async def _download_file(self, statement: ModelStatement, file: FileReference) -> bytes:
        bucket = Bucket(statement.round_number, "model")
        chunks = await map_concurrently(
            lambda item: fetch_chunk(self._links, bucket, *item),
            enumerate(file.chunk_digests),
            WINDOW_CHUNK_COUNT,
        )
        return await asyncio.to_thread(b"".join, chunks)
