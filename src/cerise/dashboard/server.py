"""Serves the dashboard to a browser on the same machine.

It listens on loopback only and holds no credential. Everything beyond the machine goes over the
alliance's TLS with the viewer's own token, so a browser needs no extra certificate authority.
"""

import hashlib
from collections.abc import Callable
from importlib import resources
from pathlib import Path

import msgspec

from cerise.config.alliance import LOOPBACK_HOST, load_alliance
from cerise.dashboard.nodes import NodeProber
from cerise.dashboard.state import StateReader
from cerise.errors import AuthorizationError, UnavailableError
from cerise.identity.principal import TokenRole
from cerise.identity.tokens import TokenVerifier
from cerise.transport.http.messages import Request, Response, Route
from cerise.transport.http.plain import start_plain_server
from cerise.transport.http.server import HttpApplication

_MAX_READER_COUNT = 16
_HEADERS = (
    ("content-security-policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
)
_STATIC_DIRECTORY = resources.files("cerise.dashboard") / "static"
_FILES = {
    "/": ("index.html", "text/html"),
    "/icon.svg": ("icon.svg", "image/svg+xml"),
    "/style.css": ("style.css", "text/css"),
    **{
        f"/{file.name}": (file.name, "text/javascript")
        for file in _STATIC_DIRECTORY.iterdir()
        if file.name.endswith(".js")
    },
}


def _create_file_handler(name: str, content_type: str) -> Callable[[Request[str]], Response]:
    content = (_STATIC_DIRECTORY / name).read_bytes()
    response = Response(content, content_type=f"{content_type}; charset=utf-8", headers=_HEADERS)
    return lambda _request: response


class Dashboard:
    """Use it as an asynchronous context manager. With `port=0` the system chooses one."""

    def __init__(self, directory: Path, port: int = 0) -> None:
        self._directory = directory
        self._port = port
        self._alliance = load_alliance(directory)
        self._verifier = TokenVerifier(self._alliance)
        self._prober = NodeProber(self._alliance)
        self._readers: dict[str, StateReader] = {}
        self._reader_revision = self._alliance.revision
        # The cluster's last refusal of each token, by SHA-256 digest. The directory may lack the
        # revocation, and an outage must not undo it.
        self._refusals: dict[bytes, str] = {}
        # The tokens that a gateway has accepted, which stay usable during an outage.
        self._accepted_digests: set[bytes] = set()

    @property
    def url(self) -> str:
        return f"http://{LOOPBACK_HOST}:{self._port}/"

    async def __aenter__(self) -> "Dashboard":
        routes = [
            Route("GET", path, _create_file_handler(*file), is_public=True)
            for path, file in _FILES.items()
        ]
        routes.append(Route("GET", "/state", self._handle_state))
        try:
            self._server = await start_plain_server(
                HttpApplication(routes, self._authenticate), LOOPBACK_HOST, self._port
            )
        except OSError as error:
            raise UnavailableError(
                f"cannot listen on port {self._port}: {error.strerror}; choose another --port"
            ) from None
        self._port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *_exception: object) -> None:
        self._server.close()
        await self._close_readers(0)

    def _authenticate(self, token_bytes: bytes) -> str:
        # The manifest file also carries the revoked tokens.
        self._alliance = load_alliance(self._directory)
        self._verifier.update_alliance(self._alliance)
        token = token_bytes.decode("latin-1").strip()
        if self._verifier.verify(token).role is TokenRole.SITE:
            raise AuthorizationError("a site token cannot read this; use a token with role=viewer")
        return token

    async def _handle_state(self, request: Request[str]) -> Response:
        alliance = self._alliance
        if alliance.revision != self._reader_revision:
            self._reader_revision = alliance.revision
            await self._close_readers(0)
        token = request.principal
        reader = self._readers.pop(token, None) or StateReader(self._directory, token, self._prober)
        self._readers[token] = reader
        await self._close_readers(_MAX_READER_COUNT)
        digest = hashlib.sha256(token.encode()).digest()
        try:
            state = await reader.read_state()
        except AuthorizationError as error:
            self._refusals[digest] = str(error)
            raise
        # Any region that is silent may be the one that refused.
        if digest in self._refusals and not all(state.health):
            raise AuthorizationError(self._refusals[digest])
        if digest not in self._accepted_digests and not any(state.health):
            raise UnavailableError("no gateway is reachable")
        self._refusals.pop(digest, None)
        self._accepted_digests.add(digest)
        return Response(msgspec.json.encode(state), headers=_HEADERS)

    async def _close_readers(self, kept_count: int) -> None:
        """Close the least recently used readers."""
        while len(self._readers) > kept_count:
            await self._readers.pop(next(iter(self._readers))).close()
