"""Access tokens: JSON Web Tokens that an operator signs with its Ed25519 key."""

import hashlib
import secrets
import time
from collections.abc import Callable

import jwt
import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from cerise.config.alliance import Alliance
from cerise.config.units import format_time
from cerise.errors import AuthorizationError, InputError
from cerise.identity.principal import (
    MAX_FLEET_SITE_COUNT,
    MAX_SITE_INDEX,
    MAX_TOKEN_LENGTH,
    SITE_SEPARATOR,
    Principal,
    RenewalTerms,
    TokenRole,
    read_unverified_principal,
)
from cerise.identity.revocation_index import index_revocations

__all__ = [
    "DEFAULT_LIFETIME_SECONDS",
    "MAX_LIFETIME_SECONDS",
    "Principal",
    "TokenRole",
    "TokenVerifier",
    "issue_token",
]

DEFAULT_LIFETIME_SECONDS = 90 * 86_400
# Bounds how long a revocation must be kept.
MAX_LIFETIME_SECONDS = 730 * 86_400
_ALGORITHM = "EdDSA"
_MAX_CACHED_TOKEN_COUNT = 32_768


def issue_token(
    alliance: Alliance,
    signing_key: Ed25519PrivateKey,
    *,
    operator_index: int,
    role: TokenRole,
    site_index: int = 0,
    fleet_size: int = 0,
    region_index: int | None = None,
    subject: str | None = None,
    lifetime_seconds: float = DEFAULT_LIFETIME_SECONDS,
    renewal_secret: str | None = None,
    token_id: str | None = None,
) -> str:
    """Return a token of operator `operator_index`. The region defaults to the operator's own.

    Whoever has `renewal_secret`, which must be random, can get successors of the token.
    """
    if not 0 <= site_index <= MAX_SITE_INDEX:
        raise InputError(f"site_index={site_index} is out of range; use 0 to {MAX_SITE_INDEX}")
    if role is TokenRole.FLEET and not 0 < fleet_size <= MAX_FLEET_SITE_COUNT:
        raise InputError(f"a fleet cannot have {fleet_size} sites; use 1 to {MAX_FLEET_SITE_COUNT}")
    if subject is not None and not subject.isprintable():
        raise InputError(f"subject={subject[:128]!r} is not printable text; use a plain name")
    operator = alliance.topology.operators[operator_index]
    default_subject = f"site-{site_index}" if role is TokenRole.SITE else str(role)
    lifetime_seconds, renewal = min(lifetime_seconds, MAX_LIFETIME_SECONDS), None
    if renewal_secret is not None:
        renewal = RenewalTerms(compute_secret_digest(renewal_secret), int(lifetime_seconds))
    generations = index_revocations(alliance.revoked_tokens).get_site_generations(operator_index)
    principal = Principal(
        role=role,
        operator_index=operator_index,
        site_index=site_index,
        fleet_size=fleet_size,
        region_index=operator.region_index if region_index is None else region_index,
        subject=subject or default_subject,
        cluster_id=alliance.cluster_id,
        expiry_seconds=int(time.time() + lifetime_seconds),
        token_id=token_id or secrets.token_hex(8),
        site_generation=max(
            generations.get(site_index + offset, 0) for offset in range(fleet_size or 1)
        ),
        renewal=renewal,
    )
    return sign_token(signing_key, principal)


def compute_secret_digest(renewal_secret: str) -> bytes:
    return hashlib.sha256(renewal_secret.encode()).digest()


def sign_token(signing_key: Ed25519PrivateKey, principal: Principal) -> str:
    """Return the token with the claims `principal`."""
    claims = msgspec.to_builtins(principal)
    for name in ("fleet_size", "site_generation", "renewal", "nbf"):
        if not claims[name]:
            del claims[name]
    token = jwt.encode(claims, jwt.Key.load(signing_key, _ALGORITHM), _ALGORITHM)
    if len(principal.subject) > 128 or len(token) > MAX_TOKEN_LENGTH:
        raise InputError("subject is too long; use at most 128 ASCII characters")
    return token


class TokenTimeError(AuthorizationError):
    """By the verifier's clock, the token has expired or is not valid yet."""


class TokenVerifier:
    """Checks tokens against the manifest. Pass `update_alliance` to `on_token_change`."""

    def __init__(
        self, alliance: Alliance, get_time_seconds: Callable[[], float] | None = None
    ) -> None:
        self._get_time_seconds = get_time_seconds
        self._principal_by_token: dict[str, Principal] = {}
        self.update_alliance(alliance)

    def update_alliance(self, alliance: Alliance) -> None:
        """Adopt the keys and revocations of `alliance`."""
        self._alliance = alliance
        self._revocations = index_revocations(alliance.revoked_tokens)
        self._public_keys = [
            key if operator.active else b""
            for operator, key in zip(
                alliance.topology.operators, alliance.operator_public_keys, strict=True
            )
        ]

    def verify(self, token: str) -> Principal:
        """Return the principal of `token`, or raise AuthorizationError with the cause.

        A fleet's token must name a site, and has that site's principal.
        """
        token, separator, site_number = token.partition(SITE_SEPARATOR)
        principal = self.verify_claims(token)
        if separator:
            principal = principal.select_site(site_number)
            self.check_revocation(principal)
        elif principal.role is TokenRole.FLEET:
            raise AuthorizationError(
                f"a fleet's token must name a site; append {SITE_SEPARATOR} and the site's number"
            )
        return principal

    def verify_claims(self, token: str) -> Principal:
        """Return the signed claims of a valid `token`, also a fleet's, or raise AuthorizationError.

        The signature of a recently seen token is not checked again.
        """
        principal = self._principal_by_token.get(token)
        if principal is None:
            principal = self.verify_signature(token)
            if len(self._principal_by_token) >= _MAX_CACHED_TOKEN_COUNT:
                self._principal_by_token.clear()
            self._principal_by_token[token] = principal
        self.check_principal(principal)
        return principal

    def check_principal(self, principal: Principal) -> None:
        """Raise AuthorizationError if a principal that `verify` returned is no longer valid."""
        now = (self._get_time_seconds or time.time)()
        if now < principal.start_seconds:
            raise TokenTimeError(
                f"the token is not valid before {format_time(int(principal.start_seconds))}; "
                "wait, or get another with `cerise token issue`"
            )
        if now >= principal.expiry_seconds:
            raise TokenTimeError(
                f"the token expired at {format_time(principal.expiry_seconds)}; "
                "get a new one with `cerise token issue`"
            )
        self.check_revocation(principal)

    def is_revoked(self, principal: Principal) -> bool:
        """Return whether the token's ID or its site is revoked."""
        generations = self._revocations.get_site_generations(principal.operator_index)
        return self._revocations.has_token(principal.operator_index, principal.token_id) or (
            principal.site_generation < generations.get(principal.site_index, 0)
            and principal.role is TokenRole.SITE
        )

    def check_revocation(self, principal: Principal) -> None:
        """Raise AuthorizationError if the token is revoked or its operator has left."""
        if self.is_revoked(principal):
            raise AuthorizationError(
                "the token is revoked; get a new one with `cerise token issue`"
            )
        self._check_issuer(principal)

    def _check_issuer(self, principal: Principal) -> None:
        index = principal.operator_index
        if index >= len(self._public_keys) or not self._public_keys[index]:
            raise AuthorizationError(
                f"the token's operator {index} has left the alliance or has not joined yet; "
                "use a token of a current operator"
            )

    def verify_signature(self, token: str) -> Principal:
        """Return the signed claims of an authentic token, even if it is expired or revoked."""
        token = token.partition(SITE_SEPARATOR)[0]
        principal = read_unverified_principal(token)
        if principal.cluster_id != self._alliance.cluster_id:
            raise AuthorizationError(
                f"the token is for another cluster, not {self._alliance.cluster_id}; "
                "use a token of this alliance"
            )
        self._check_issuer(principal)
        public_key = Ed25519PublicKey.from_public_bytes(self._public_keys[principal.operator_index])
        try:
            jwt.api_jws.decode(token, jwt.Key.load(public_key, _ALGORITHM), algorithms=[_ALGORITHM])
        except (jwt.PyJWTError, UnicodeError):
            raise AuthorizationError(
                "the token's signature is invalid; use the whole output of `cerise token issue`"
            ) from None
        if principal.region_index >= len(self._alliance.topology.regions):
            raise AuthorizationError(
                f"the token's region_index={principal.region_index} is unknown; "
                "issue it for a region of this alliance"
            )
        return principal
