"""Fetches, verifies and stores the models of a site's operator."""

import asyncio
import contextlib
import random
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode

import structlog

from cerise.config.alliance import MAX_MANIFEST_BYTES
from cerise.errors import CeriseError, StorageError, UnavailableError
from cerise.files import write_file_atomically
from cerise.identity.principal import read_unverified_principal
from cerise.paths import path_exists
from cerise.rounds import certificates
from cerise.rounds.distribution import protocol
from cerise.rounds.schedule import create_schedule
from cerise.rounds.signing import Certificate, VerificationError
from cerise.site.clock import Clocks
from cerise.site.freshness import FreshnessGuard, Model
from cerise.site.operator_link import connect_to_operator
from cerise.site.view import AllianceView
from cerise.transport.http.client import ClientResponse, HttpsConnection
from cerise.versioning import decode_versioned_json

MODEL_FILE_VERSION = 1
IDLE_TIMEOUT_SECONDS = 20.0
_MODEL_FILE_PREFIX = b"cerise-site-model "
_MAX_DOCUMENT_BYTES = 1 << 20
_MIN_RETRY_SECONDS = 0.1
_MAX_RETRY_SECONDS = 10.0
_logger = structlog.get_logger(__name__)


class ModelFollower:
    """Keeps `guard` supplied. With `model_path`, the highest model survives a restart."""

    def __init__(
        self,
        view: AllianceView,
        token: str,
        *,
        model_path: Path | None = None,
        clocks: Clocks | None = None,
        on_model: Callable[[Model], None] = lambda _: None,
    ) -> None:
        self._view = view
        self.replace_token(token)
        self._operator_index = read_unverified_principal(token).operator_index
        schedule = create_schedule(view.alliance)
        self.guard = FreshnessGuard(schedule, self._operator_index, clocks or Clocks())
        self.downloaded_bytes = 0
        # The latest round that changed the model, as the operator last reported it.
        self.last_learned_round: int | None = None
        self._model_path = model_path
        self._on_model = on_model
        self._polled = asyncio.Event()
        self._connection: HttpsConnection | None = None
        # The digest and first bytes of an interrupted download.
        self._partial_download = (b"", b"")
        if model_path is not None and path_exists(model_path):
            self._load_model(model_path)

    def replace_token(self, token: str) -> None:
        """Use `token`, which must be of the same site, from the next request."""
        self._headers = {"authorization": f"Bearer {token}"}

    def has_model_source(self) -> bool:
        """Return whether the site's operator trains. Only then does it serve models."""
        topology = self._view.alliance.topology
        operators = topology.operators[self._operator_index : self._operator_index + 1]
        # An operator that this manifest lacks has joined since.
        return topology.training.enabled and all(operator.trains for operator in operators)

    async def run(self) -> None:
        """Follow the operator until cancelled. Failures are logged and retried."""
        retry_seconds = _MIN_RETRY_SECONDS
        wait_seconds = 0.0
        last_reason = None
        try:
            while True:
                try:
                    await self.poll_operator(wait_seconds)
                except CeriseError as error:
                    if str(error) != last_reason:
                        last_reason = str(error)
                        _logger.warning("model_poll_failed", reason=last_reason)
                    await asyncio.sleep(retry_seconds * random.uniform(0.5, 1))
                    retry_seconds = min(
                        2 * retry_seconds, _MAX_RETRY_SECONDS, self.guard.schedule.period_seconds
                    )
                    wait_seconds = 0.0
                else:
                    self._polled.set()
                    retry_seconds, last_reason = _MIN_RETRY_SECONDS, None
                    wait_seconds = min(
                        protocol.MAX_WAIT_SECONDS, self.guard.schedule.period_seconds
                    )
        finally:
            self.close()

    async def wait_for_first_poll(self, timeout_seconds: float) -> None:
        """Return once `run` has completed a poll and its download, or after the timeout."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await self._polled.wait()

    def close(self) -> None:
        """Close the connection. The next poll opens another."""
        if self._connection is not None:
            self._connection.close()

    async def poll_operator(self, wait_seconds: float = 0.0) -> None:
        """Confirm the round, and install a newer model if one appears within `wait_seconds`."""
        connection = await self._get_connection()
        challenge = self.guard.create_challenge()
        is_fallback = self.guard.select_model().model is None
        query = {
            "nonce": challenge.nonce,
            "wait_seconds": wait_seconds,
            "fallback": int(is_fallback),
        }
        if self.guard.highest_version is not None:
            query["version"] = self.guard.highest_version
        response = await connection.fetch(
            f"{protocol.ANNOUNCEMENT_PATH}?{urlencode(query)}",
            self._headers,
            _MAX_DOCUMENT_BYTES,
            wait_seconds + IDLE_TIMEOUT_SECONDS,
        )
        document = decode_versioned_json(
            _get_body(response),
            "the announcement",
            protocol.AnnouncementDocument,
            protocol.FORMAT_VERSION,
        )
        announcement = self.guard.accept_announcement(
            challenge, document.announcement, self._view.roster
        )
        if announcement.manifest_revision > self._view.alliance.revision:
            response = await connection.fetch(
                protocol.MANIFEST_PATH, self._headers, MAX_MANIFEST_BYTES, IDLE_TIMEOUT_SECONDS
            )
            self._view.adopt_manifest(_get_body(response))
        self.guard.schedule = create_schedule(self._view.alliance)
        if document.certificate is not None:
            async with self._view.download_locks[self._operator_index]:
                await self._install_model(document.certificate)
        self.last_learned_round = document.last_learned_round

    async def _get_connection(self) -> HttpsConnection:
        if self._connection is None or self._connection.is_closed:
            self._connection = await connect_to_operator(
                self._view, self._operator_index, IDLE_TIMEOUT_SECONDS
            )
        return self._connection

    async def _install_model(self, certificate: Certificate) -> None:
        statement = certificates.verify_model_certificate(certificate, self._view.roster)
        self.guard.check_version(statement.round_number)
        file = statement.inference_file
        data = self._view.model_files.get(file.digest) or await self._download_file(file)
        model = self._view.verify_model(statement, data)
        if self._model_path is not None:
            header = b"%b%d\n" % (_MODEL_FILE_PREFIX, MODEL_FILE_VERSION)
            parts = (header, certificates.encode_certificate(certificate), b"\n", data)
            try:
                await asyncio.to_thread(write_file_atomically, self._model_path, *parts)
            except OSError as error:
                # The next start then sees an old disk, which the nonce rule makes safe.
                _logger.error("model_not_stored", reason=str(error))
        self.guard.install_model(model)
        self._on_model(model)

    async def _download_file(self, file: certificates.FileReference) -> bytes:
        connection = await self._get_connection()
        digest, data = self._partial_download
        self._partial_download = (b"", b"")
        headers = self._headers
        if digest == file.digest and 0 < len(data) < file.size:
            headers = headers | {"range": f"bytes={len(data)}-"}
        response = await connection.fetch(
            protocol.MODEL_PATH.format(digest=file.digest.hex()),
            headers,
            file.size,
            IDLE_TIMEOUT_SECONDS,
        )
        if response.status in (200, 206):
            self.downloaded_bytes += len(response.body)
            digest = file.digest
            data = data + response.body if response.status == 206 else response.body
        if response.error is not None:
            self._partial_download = (digest, data)
        _check_response(response)
        return data

    def _load_model(self, path: Path) -> None:
        header, _, content = path.read_bytes().partition(b"\n")
        version = header.removeprefix(_MODEL_FILE_PREFIX)
        if version != header and version.isdigit() and int(version[:9]) > MODEL_FILE_VERSION:
            raise StorageError(
                f"{path}: format version {version[:9].decode()} is not supported; upgrade cerise"
            )
        document, _, data = content.partition(b"\n")
        try:
            certificate = certificates.decode_certificate(document)
            statement = certificates.verify_model_certificate(certificate, self._view.roster)
            self.guard.install_model(self._view.verify_model(statement, data))
        except VerificationError as error:
            _logger.warning("stored_model_ignored", path=str(path), reason=str(error))


def _check_response(response: ClientResponse) -> None:
    if response.error is not None:
        raise UnavailableError(f"the operator's model server failed: {response.error}")
    if response.status not in (200, 206):
        detail = response.body[:400].decode(errors="replace")
        raise UnavailableError(f"the operator's model server answered {response.status}: {detail}")


def _get_body(response: ClientResponse) -> bytes:
    _check_response(response)
    return response.body
