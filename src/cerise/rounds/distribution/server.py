"""The routes on which an operator serves models to its sites, and takes their readings."""

import asyncio
import contextlib
import math
import re
import time
from collections import deque
from collections.abc import AsyncGenerator
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from prometheus_client import Counter, Gauge

from cerise.concurrency import run_until_first
from cerise.config.alliance import read_manifest
from cerise.errors import AuthorizationError
from cerise.identity.tokens import Principal, TokenRole
from cerise.learning.history.store import DIRECTORY_NAME, HistoryStore
from cerise.rounds.certificates import ModelStatement
from cerise.rounds.distribution import protocol
from cerise.rounds.distribution.readings import MAX_UPLOAD_BYTES, READINGS_PATH, ReadingReceiver
from cerise.rounds.roster import create_signer
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import Certificate, decode_statement
from cerise.runtime.context import NodeContext
from cerise.runtime.token_service import serve_sites
from cerise.transport.http.messages import (
    Headers,
    HttpError,
    Request,
    Response,
    Route,
    StreamingResponse,
)

# A site that has not polled for this long is counted as silent, and later forgotten.
SILENCE_SECONDS = 2 * protocol.MAX_WAIT_SECONDS
REPORT_RETENTION_SECONDS = 86_400.0
_CONTENT_TYPE = "application/octet-stream"
_RANGE = re.compile(rb"bytes=(\d{0,18})-(\d{0,18})")


@dataclass(frozen=True)
class _Model:
    version: int
    digest_hex: str
    certificate: Certificate
    data: bytes


class _SiteReport(NamedTuple):
    monotonic_seconds: float
    version: int | None
    is_fallback: bool


class ModelServer:
    """Serves signed announcements, and the models that a site could still use, from memory."""

    def __init__(self, context: NodeContext) -> None:
        self._context = context
        self._signer = create_signer(context)
        self._models: deque[_Model] = deque(maxlen=protocol.MAX_MODEL_AGE_ROUNDS + 1)
        self._published = asyncio.Event()
        self._max_earlier_version: float = math.inf
        self.last_learned_round: int | None = None
        self._reports: dict[int, _SiteReport] = {}
        self._sent_bytes = Counter(
            "cerise_model_sent_bytes", "Model bytes sent to sites.", registry=context.registry
        )
        site_gauge = Gauge(
            "cerise_sites",
            "Sites by what they last reported.",
            ["state"],
            registry=context.registry,
        )
        for state in ("current", "behind", "fallback", "silent"):
            site_gauge.labels(state).set_function(lambda key=state: self._count_sites()[key])  # type: ignore[misc]

    async def run(self) -> None:
        """Listen on the node's `http_port` until cancelled."""
        receiver = ReadingReceiver(HistoryStore(self._context.data_directory / DIRECTORY_NAME))
        routes = [
            Route("GET", READINGS_PATH, receiver.handle_digests, accepts_query=False),
            Route(
                "POST", READINGS_PATH, receiver.handle_upload, MAX_UPLOAD_BYTES, accepts_query=False
            ),
            Route("GET", protocol.ANNOUNCEMENT_PATH, self._handle_announcement),
            Route("GET", protocol.MANIFEST_PATH, self._handle_manifest, accepts_query=False),
            Route("GET", protocol.MODEL_PATH, self._handle_model, accepts_query=False),
            Route("GET", protocol.SITES_PATH, self._handle_sites, accepts_query=False),
        ]
        await run_until_first(serve_sites(self._context, routes), receiver.run())

    async def publish_model(self, certificate: Certificate, inference_data: bytes) -> None:
        """Offer a model whose certificate the caller has verified. An older one is ignored.

        A site with an old disk relies on the announced version to never go back to a lower one.
        Aggregators can hide a model, and the clock can be behind, so none is announced until
        `limit_earlier_versions` permits it.
        """
        statement = decode_statement(certificate.payload, ModelStatement)
        if self._models and statement.round_number <= self._models[-1].version:
            return
        statement.inference_file.verify_content(inference_data)
        digest_hex = statement.inference_file.digest.hex()
        self._models.append(_Model(statement.round_number, digest_hex, certificate, inference_data))
        self._wake_requests()

    def limit_earlier_versions(self, max_version: int) -> None:
        """Announce models from `max_version` on, since none above it existed at the start."""
        was_confirmed, self._max_earlier_version = self._is_latest_confirmed(), max_version
        if self._is_latest_confirmed() and not was_confirmed:
            self._wake_requests()

    def get_status(self) -> dict[str, int | None]:
        """Return the served version and the site counts, for the operator's status."""
        counts = self._count_sites()
        return {
            "served_version": self._get_latest_version(),
            "site_count": sum(counts.values()),
            **{f"{state}_site_count": count for state, count in counts.items()},
        }

    def _wake_requests(self) -> None:
        self._published.set()
        self._published = asyncio.Event()

    def _get_clock_round(self) -> int:
        return create_schedule(self._context.alliance).get_round_number(time.time())

    def _get_latest_version(self) -> int | None:
        return self._models[-1].version if self._models else None

    def _is_latest_confirmed(self) -> bool:
        """Return whether the latest model is at least any that an earlier process served."""
        return bool(self._models) and self._models[-1].version >= self._max_earlier_version

    def _count_sites(self) -> dict[str, int]:
        counts = dict.fromkeys(("current", "behind", "fallback", "silent"), 0)
        now = time.monotonic()
        latest_version = self._get_latest_version()
        oldest_version = self._get_clock_round() - protocol.MAX_MODEL_AGE_ROUNDS
        for site_index, report in list(self._reports.items()):
            if now - report.monotonic_seconds > REPORT_RETENTION_SECONDS:
                del self._reports[site_index]
            elif now - report.monotonic_seconds > SILENCE_SECONDS:
                counts["silent"] += 1
            elif report.is_fallback or report.version is None or report.version < oldest_version:
                counts["fallback"] += 1
            else:
                counts["current" if report.version == latest_version else "behind"] += 1
        return counts

    def _handle_sites(self, request: Request[Principal]) -> Response:
        if request.principal.role is TokenRole.SITE:
            raise AuthorizationError("a site token cannot read the site counts; use a viewer token")
        if request.principal.operator_index != self._context.node.index:
            raise AuthorizationError("only this operator's own tokens can read its site counts")
        return Response(msgspec.json.encode(self.get_status()))

    async def _handle_announcement(self, request: Request[Principal]) -> Response:
        _require_site(request.principal)
        query = request.parse_query(protocol.AnnouncementQuery)
        request_time_ms, request_seconds = math.ceil(time.time() * 1000), time.monotonic()
        self._reports[request.principal.site_index] = _SiteReport(
            request_seconds, query.version, query.fallback
        )
        if self._find_newer_model(query.version) is None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(query.wait_seconds):
                    await self._published.wait()
        model = self._find_newer_model(query.version)
        latest_version = self._get_latest_version()
        announcement = protocol.Announcement(
            nonce=query.nonce,
            request_time_ms=request_time_ms,
            held_ms=int((time.monotonic() - request_seconds) * 1000),
            current_round=max(self._get_clock_round(), latest_version or 0),
            latest_version=latest_version if self._is_latest_confirmed() else None,
            manifest_revision=self._context.alliance.revision,
        )
        document = protocol.AnnouncementDocument(
            protocol.FORMAT_VERSION,
            self._signer.sign_statement(announcement),
            None if model is None else model.certificate,
            self.last_learned_round,
        )
        return Response(msgspec.json.encode(document), headers=(("cache-control", "no-store"),))

    def _find_newer_model(self, version: int | None) -> _Model | None:
        if self._models and (version is None or self._models[-1].version > version):
            return self._models[-1]
        return None

    def _handle_manifest(self, _request: Request[Principal]) -> Response:
        return Response(read_manifest(self._context.directory.path))

    async def _handle_model(self, request: Request[Principal]) -> Response | StreamingResponse:
        _require_site(request.principal)
        digest_hex = request.path_parameters["digest"]
        model = next((each for each in self._models if each.digest_hex == digest_hex), None)
        if model is None:
            raise HttpError(
                404, f"no recent model has this digest; see {protocol.ANNOUNCEMENT_PATH}"
            )
        entity_tag = f'"{model.digest_hex}"'
        # "private" keeps a shared cache from answering requests that carry no token.
        headers: Headers = (
            ("etag", entity_tag),
            ("cache-control", "private, max-age=31536000, immutable"),
            ("accept-ranges", "bytes"),
        )
        if entity_tag.encode() in request.headers.get(b"if-none-match", b""):
            # RFC 9110 allows a 304 only the content length of the full response.
            return StreamingResponse(
                self._stream_part(b""), _CONTENT_TYPE, len(model.data), 304, headers
            )
        part, status = memoryview(model.data), 200
        if request.headers.get(b"if-range", entity_tag.encode()) == entity_tag.encode() and (
            byte_range := _parse_range(request.headers.get(b"range", b""), len(part))
        ):
            content_range = f"bytes {byte_range.start}-{byte_range.stop - 1}/{len(part)}"
            headers += (("content-range", content_range),)
            part, status = part[byte_range.start : byte_range.stop], 206
        return StreamingResponse(self._stream_part(part), _CONTENT_TYPE, len(part), status, headers)

    async def _stream_part(
        self, part: bytes | memoryview
    ) -> AsyncGenerator[bytes | memoryview, None]:
        yield part
        self._sent_bytes.inc(len(part))


def _require_site(principal: Principal) -> None:
    if principal.role is not TokenRole.SITE:
        raise AuthorizationError(f"this path needs a site token, not a {principal.role} token")


def _parse_range(header: bytes, size: int) -> range | None:
    """Return the requested bytes, or None for a header that RFC 9110 lets a server ignore."""
    match = _RANGE.fullmatch(header)
    if match is None or not (match[1] or match[2]):
        return None
    if not match[1]:
        byte_range = range(max(size - int(match[2]), 0), size)
    else:
        byte_range = range(int(match[1]), min(int(match[2] or size) + 1, size))
    if not byte_range:
        raise HttpError(416, f"the model has {size} bytes", (("content-range", f"bytes */{size}"),))
    return byte_range
