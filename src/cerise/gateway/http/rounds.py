"""The endpoints for training rounds and models, which are read from the aggregators."""

import asyncio
import re
from collections import defaultdict
from collections.abc import AsyncGenerator
from typing import Annotated

import msgspec

from cerise.config.alliance import Alliance
from cerise.errors import AuthorizationError, InputError
from cerise.gateway.authorization import require_staff_role
from cerise.gateway.http.endpoints import ApiRequest, Endpoint
from cerise.identity.principal import TokenRole
from cerise.rounds.certificates import (
    FileKind,
    ModelStatement,
    encode_certificate,
    verify_model_certificate,
)
from cerise.rounds.client import MAX_LIST_LIMIT, RoundClient
from cerise.rounds.records import RoundReport
from cerise.rounds.signing import Certificate
from cerise.runtime.context import NodeContext
from cerise.transport.http.messages import HttpError, Response, StreamingResponse
from cerise.transport.http.openapi import BINARY_CONTENT_TYPE

_TIMEOUT_SECONDS = 4.0
# Downloads share the event loop with shift requests.
_MAX_CONCURRENT_DOWNLOAD_COUNT = 2
_VERSION_PATTERN = "^(latest|[0-9]{1,18})$"
_PATH_TYPES = {"version": Annotated[str, msgspec.Meta(pattern=_VERSION_PATTERN)]}


class ModelFile(msgspec.Struct, frozen=True):
    """A safetensors file and its hexadecimal BLAKE3 digest."""

    size_bytes: int
    digest: str


class ModelSummary(msgspec.Struct, frozen=True):
    """A published model whose certificate the gateway has verified."""

    version: int
    epoch: int
    contributor_indexes: tuple[int, ...]
    inference_file: ModelFile
    training_file: ModelFile


class _RoundQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIST_LIMIT)] = 20


class _FileQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    kind: FileKind = "inference"


class RoundEndpoints:
    """Connects to the aggregators on first use."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._client: RoundClient | None = None
        self._fetch_slots = asyncio.Semaphore(_MAX_CONCURRENT_DOWNLOAD_COUNT)
        # A download buffers chunks for as long as its client takes to read them.
        self._download_slots_by_operator: defaultdict[int, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_MAX_CONCURRENT_DOWNLOAD_COUNT)
        )
        context.on_alliance_change(self._update_alliance)

    def list_endpoints(self) -> list[Endpoint]:
        path = "/v1/models/{version}"
        return [
            Endpoint("GET", "/v1/rounds", self.list_rounds, RoundReport, query_type=_RoundQuery),
            Endpoint("GET", path, self.get_model, ModelSummary, path_types=_PATH_TYPES),
            Endpoint(
                "GET", f"{path}/certificate", self.get_certificate, dict, path_types=_PATH_TYPES
            ),
            Endpoint(
                "GET",
                f"{path}/file",
                self.download_model,
                bytes,
                query_type=_FileQuery,
                path_types=_PATH_TYPES,
            ),
        ]

    def close(self) -> None:
        if self._client is not None:
            self._client.close()

    async def list_rounds(self, request: ApiRequest) -> Response:
        """List the newest training rounds and the key epochs."""
        limit = request.parse_query(_RoundQuery).limit
        return Response(msgspec.json.encode(await self._get_client(request).list_rounds(limit)))

    async def get_model(self, request: ApiRequest) -> Response:
        """Describe a retained model."""
        _, statement = await self._fetch_model(request)
        files = (
            ModelFile(file.size, file.digest.hex())
            for file in (statement.inference_file, statement.training_file)
        )
        summary = ModelSummary(
            statement.round_number, statement.epoch, statement.contributor_indexes, *files
        )
        return Response(msgspec.json.encode(summary))

    async def get_certificate(self, request: ApiRequest) -> Response:
        """Download a model's certificate, for `cerise model verify`."""
        certificate, _ = await self._fetch_model(request)
        return Response(encode_certificate(certificate))

    async def download_model(self, request: ApiRequest) -> StreamingResponse:
        """Download a model file. It needs an operator token."""
        if request.principal.role is not TokenRole.OPERATOR:
            raise AuthorizationError(
                f"a token with role={request.principal.role} cannot download a model here; use "
                "an operator token, or get the model from the site's operator"
            )
        kind = request.parse_query(_FileQuery).kind
        _, statement = await self._fetch_model(request)
        client = self._get_client(request)

        async def iterate_chunks() -> AsyncGenerator[bytes, None]:
            chunks = client.iterate_chunks(statement, kind)
            async with self._download_slots_by_operator[request.principal.operator_index]:
                while True:
                    async with self._fetch_slots:
                        chunk = await anext(chunks, None)
                    if chunk is None:
                        return
                    yield chunk

        return StreamingResponse(
            iterate_chunks(), BINARY_CONTENT_TYPE, statement.get_file(kind).size
        )

    def _update_alliance(self, alliance: Alliance) -> None:
        if self._client is not None:
            self._client.update_alliance(alliance)

    def _get_client(self, request: ApiRequest) -> RoundClient:
        require_staff_role(request.principal)
        context = self._context
        if not context.alliance.topology.aggregators:
            raise HttpError(404, "this alliance does not train; enable [training] in its topology")
        if self._client is None:
            self._client = RoundClient(
                context.alliance,
                context.tls.peer_client,
                get_address=context.get_address,
                timeout_seconds=_TIMEOUT_SECONDS,
            )
        return self._client

    async def _fetch_model(self, request: ApiRequest) -> tuple[Certificate, ModelStatement]:
        version = request.path_parameters["version"]
        if re.fullmatch(_VERSION_PATTERN, version) is None:
            raise InputError(f"version={version[:64]!r} is invalid; use a round number or latest")
        client = self._get_client(request)
        certificate = await client.get_certificate(None if version == "latest" else int(version))
        if certificate is None:
            raise HttpError(404, f"no model with version={version} is retained; see /v1/rounds")
        return certificate, verify_model_certificate(certificate, client.roster)
