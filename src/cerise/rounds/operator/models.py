"""The latest published model in an operator's memory, and how it gets there."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import structlog

from cerise.concurrency import ChangeSignal, map_concurrently
from cerise.crypto import OpenedSum
from cerise.errors import CeriseError
from cerise.files import overwrite_file_in_steps
from cerise.learning.model.compact import encode_compact_model
from cerise.learning.model.layout import FloatArray, ModelLayout
from cerise.learning.training.optimizer import (
    ModelState,
    apply_update_sum,
    create_initial_state,
    decode_state,
    encode_state,
)
from cerise.rounds.certificates import FileReference, ModelStatement, create_file_reference
from cerise.rounds.chunk_client import WINDOW_CHUNK_COUNT, fetch_chunk
from cerise.rounds.links import AggregatorLinks
from cerise.rounds.operator.mirror import LogMirror
from cerise.rounds.protocol import Bucket
from cerise.rounds.signing import Certificate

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


def encode_model(state: ModelState) -> Model:
    """Return the files of `state`. They are identical on every machine."""
    return _create_model(encode_state(state), encode_compact_model(state))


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
        self, links: AggregatorLinks, mirror: LogMirror, layout: ModelLayout, path: Path
    ) -> None:
        self._links = links
        self._mirror = mirror
        self._layout = layout
        self._path = path
        self._saved_file: FileReference | None = None
        self._model: Model | None = None
        # None stands for the initial model.
        self._statement: ModelStatement | None = None
        self._candidate: Awaitable[Model | None] | None = None
        self._changes = ChangeSignal()

    @property
    def model_round(self) -> int | None:
        """The round of the published model in memory."""
        return None if self._statement is None else self._statement.round_number

    def offer_candidate(self, candidate: Awaitable[Model | None]) -> None:
        """Keep a model that is being computed. If it is published, no download is needed."""
        self._candidate = candidate

    async def wait_for_latest(self) -> Model:
        """Return the latest published model, or the initial one if there is none."""
        while self._model is None or self._statement != self._get_latest_statement():
            await self._changes.wait_for_change()
        return self._model

    async def follow_models(
        self, serve_model: Callable[[Certificate, Model], Awaitable[None]]
    ) -> None:
        """For ever: keep the latest model, and pass it to `serve_model`."""
        await self._mirror.changes.wait_until(lambda: self._mirror.view.version >= 0)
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
                previous, served_statement = served_statement, statement
                if previous is not None and previous.training_file == statement.training_file:
                    await self._save_model(self._model)
            except (CeriseError, OSError) as error:
                _logger.warning("cannot update the model", reason=str(error))
                await asyncio.sleep(_RETRY_SECONDS)

    async def _save_model(self, model: Model) -> None:
        """Keep a local copy of a model that has stopped changing. It is verified when read."""
        if self._saved_file != model.training_file:
            await asyncio.to_thread(overwrite_file_in_steps, self._path, model.training_data)
            self._saved_file = model.training_file

    def _get_latest_statement(self) -> ModelStatement | None:
        return None if self._mirror.latest_model is None else self._mirror.latest_model[1]

    async def _obtain_model(self, statement: ModelStatement) -> Model:
        candidate, self._candidate = self._candidate, None
        model = await candidate if candidate is not None else None
        if model is None and self._statement is None:
            model = await asyncio.to_thread(self._read_model)
        expected_files = (statement.training_file, statement.inference_file)
        if model is not None and (model.training_file, model.inference_file) == expected_files:
            return model
        files = [await self._download_file(statement, file) for file in expected_files]
        return Model(files[0], files[1], *expected_files)

    def _read_model(self) -> Model | None:
        with contextlib.suppress(OSError, CeriseError):
            data = self._path.read_bytes()
            return _create_model(data, encode_compact_model(decode_state(data)))
        return None

    async def _download_file(self, statement: ModelStatement, file: FileReference) -> bytes:
        bucket = Bucket(statement.round_number, "model")
        chunks = await map_concurrently(
            lambda item: fetch_chunk(self._links, bucket, *item),
            enumerate(file.chunk_digests),
            WINDOW_CHUNK_COUNT,
        )
        return await asyncio.to_thread(b"".join, chunks)
