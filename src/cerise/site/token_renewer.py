"""Keeps `site.token` valid, with successors from the site's own operator."""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Callable

import msgspec
import structlog

from cerise.config.units import format_time
from cerise.errors import AuthorizationError, CeriseError, UnavailableError
from cerise.files import write_file_atomically
from cerise.identity import renewal
from cerise.identity.principal import Principal, read_unverified_principal
from cerise.identity.tokens import TokenVerifier
from cerise.paths import path_exists
from cerise.site.directory import SiteDirectory
from cerise.site.operator_link import connect_to_operator
from cerise.site.view import AllianceView

# A renewal is due once the remaining share of the lifetime is below a random value in this range.
# That spreads the sites that were set up together, and leaves half a lifetime for an outage.
_REMAINING_SHARE_RANGE = (1 / 2, 2 / 3)
# Attempts are at most this far apart, as a share of the lifetime and in seconds.
_MAX_PAUSE_SHARE = 0.05
_MAX_PAUSE_SECONDS = 300.0
_MIN_PAUSE_SECONDS = 1.0
_POLL_SECONDS = 0.5
_TIMEOUT_SECONDS = 10.0
_logger = structlog.get_logger(__name__)


def _get_site_identity(principal: Principal) -> tuple[object, ...]:
    return principal.role, principal.operator_index, principal.site_indexes, principal.region_index


class TokenRenewer:
    """Passes each new token to `on_token`: a stored successor, or a file that somebody replaced."""

    def __init__(
        self,
        view: AllianceView,
        directory: SiteDirectory,
        token: str,
        get_time_seconds: Callable[[], float],
        on_token: Callable[[str], Awaitable[None]],
    ) -> None:
        self._view = view
        self._directory = directory
        self._get_time_seconds = get_time_seconds
        self._on_token = on_token
        self._token = token
        self.principal = read_unverified_principal(token)
        self.renewal_count = self.failure_count = 0
        self._remaining_share = random.uniform(*_REMAINING_SHARE_RANGE)
        self._pause_seconds = _MIN_PAUSE_SECONDS
        self._next_attempt_time = 0.0
        self._last_file_error = ""

    async def run(self) -> None:
        """Follow the file and renew until cancelled. Failures are logged and retried."""
        if self.principal.renewal is None or not path_exists(self._directory.secret_path):
            _logger.warning(
                "token_not_renewable",
                expiry=format_time(self.principal.expiry_seconds),
                action=f"install {self._directory.token_path.name} and its secret from "
                "`cerise token issue`",
            )
        while True:
            await self.renew_if_due()
            await asyncio.sleep(_POLL_SECONDS)
            await self._adopt_stored_token()

    async def renew_if_due(self) -> None:
        """Make one attempt, unless the token is recent or the previous attempt is."""
        terms = self.principal.renewal
        remaining_seconds = self.principal.expiry_seconds - self._get_time_seconds()
        if (
            terms is None
            or remaining_seconds > self._remaining_share * terms.lifetime_seconds
            or time.monotonic() < self._next_attempt_time
        ):
            return
        max_pause_seconds = min(_MAX_PAUSE_SHARE * terms.lifetime_seconds, _MAX_PAUSE_SECONDS)
        try:
            successor = await self._fetch_successor()
            if self._verify_token(successor).expiry_seconds < self.principal.expiry_seconds:
                raise AuthorizationError(
                    "the new token expires before the current one; correct the operator's clock"
                )
            # A token that an administrator has installed meanwhile takes precedence.
            if self._directory.load_token() == self._token:
                write_file_atomically(self._directory.token_path, successor.encode())
        except (CeriseError, OSError, msgspec.DecodeError) as error:
            self.failure_count += 1
            _logger.warning("token_not_renewed", reason=str(error))
            pause_seconds = min(self._pause_seconds, max_pause_seconds)
            self._pause_seconds = 2 * pause_seconds
        else:
            self.renewal_count += 1
            # With a clock that is far ahead, every successor is due at once.
            pause_seconds, self._pause_seconds = max_pause_seconds, _MIN_PAUSE_SECONDS
        self._next_attempt_time = time.monotonic() + pause_seconds * random.uniform(0.5, 1)
        await self._adopt_stored_token()

    async def _fetch_successor(self) -> str:
        request = renewal.RenewalRequest(self._token, self._directory.load_renewal_secret())
        connection = await connect_to_operator(
            self._view, self.principal.operator_index, _TIMEOUT_SECONDS
        )
        with contextlib.closing(connection):
            response = await connection.fetch(
                renewal.RENEWAL_PATH,
                {},
                renewal.MAX_RENEWAL_BYTES,
                _TIMEOUT_SECONDS,
                msgspec.json.encode(request),
            )
        if response.error or response.status != 200:
            raise UnavailableError(response.error or response.body.decode(errors="replace"))
        return msgspec.json.decode(response.body, type=renewal.RenewalResponse).token

    def _verify_token(self, token: str) -> Principal:
        principal = TokenVerifier(self._view.alliance).verify_signature(token)
        if _get_site_identity(principal) != _get_site_identity(self.principal):
            raise AuthorizationError(
                "the new token is not for the same operator, site and region as the running "
                "daemon's; install the right one, or restart the daemon"
            )
        return principal

    async def _adopt_stored_token(self) -> None:
        try:
            if (token := self._directory.load_token()) == self._token:
                return
            principal = self._verify_token(token)
        except CeriseError as error:
            if str(error) != self._last_file_error:
                self._last_file_error = str(error)
                _logger.error("token_file_ignored", reason=str(error))
            return
        self._token, self.principal, self._last_file_error = token, principal, ""
        self._remaining_share = random.uniform(*_REMAINING_SHARE_RANGE)
        _logger.info("token_replaced", expiry=format_time(principal.expiry_seconds))
        await self._on_token(token)
