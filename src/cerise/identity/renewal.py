"""Renewal of site tokens. journal/token-renewal.md gives the reasons for its rules.

A renewable token carries the digest of a secret that only its site holds. A successor differs from
it only in its expiry, so every revocation of a token also matches its predecessors and successors.
"""

import hmac
import time
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cerise.config.units import format_time
from cerise.errors import AuthorizationError
from cerise.identity.principal import Principal
from cerise.identity.tokens import (
    MAX_LIFETIME_SECONDS,
    TokenVerifier,
    compute_secret_digest,
    sign_token,
)

RENEWAL_PATH = "/v1/token"
# The same server states its time, by which it issues tokens.
TIME_PATH = "/v1/time"
MAX_RENEWAL_BYTES = 4096
# An expired token can be renewed for this long, so that an outage of either side needs no visit.
RENEWAL_GRACE_SECONDS = 90 * 86_400


class RenewalRequest(msgspec.Struct, frozen=True):
    """The body of a POST to RENEWAL_PATH."""

    token: str
    secret: str


class RenewalResponse(msgspec.Struct, frozen=True):
    token: str


class TimeResponse(msgspec.Struct, frozen=True):
    """The operator node's Unix time."""

    time_ms: int


def get_secret_path(token_path: Path) -> Path:
    """Return the file that holds the renewal secret of the token in `token_path`."""
    return token_path.with_name(f"{token_path.name}.secret")


def compute_revocation_expiry() -> int:
    """Return a time after which no token that exists now can be used or renewed.

    The second grace period covers an operator node that learns of the revocation late.
    """
    return int(time.time()) + MAX_LIFETIME_SECONDS + 2 * RENEWAL_GRACE_SECONDS


def renew_token(
    verifier: TokenVerifier,
    signing_key: Ed25519PrivateKey,
    operator_index: int,
    request: RenewalRequest,
) -> tuple[str, Principal]:
    """Return the successor of `request.token` and its claims, or raise AuthorizationError."""
    principal, now = verifier.verify_signature(request.token), int(time.time())
    remedy = "get a new token and secret with `cerise token issue --output`"
    if principal.operator_index != operator_index:
        raise AuthorizationError(
            f"operator {operator_index} cannot renew a token of operator {principal.operator_index}"
        )
    if principal.renewal is None:
        raise AuthorizationError(f"the token was issued without a renewal secret; {remedy}")
    if not hmac.compare_digest(
        compute_secret_digest(request.secret), principal.renewal.secret_digest
    ):
        raise AuthorizationError(f"the renewal secret does not belong to the token; {remedy}")
    verifier.check_revocation(principal)
    if now >= principal.expiry_seconds + RENEWAL_GRACE_SECONDS:
        raise AuthorizationError(
            f"the token expired at {format_time(principal.expiry_seconds)}, more than "
            f"{RENEWAL_GRACE_SECONDS // 86_400} days ago; {remedy}"
        )
    successor = msgspec.structs.replace(
        principal, expiry_seconds=now + principal.renewal.lifetime_seconds
    )
    return sign_token(signing_key, successor), successor
