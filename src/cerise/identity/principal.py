"""The claims of an access token, and what they permit."""

import base64
from enum import StrEnum
from typing import Annotated

import msgspec

from cerise.config.topology import MAX_OPERATOR_COUNT, MAX_REGION_COUNT, Topology
from cerise.errors import AuthorizationError

TOKEN_FORMAT_VERSION = 1
MAX_TOKEN_LENGTH = 1024
MAX_SITE_INDEX = 2**24 - 1


class TokenRole(StrEnum):
    """What the bearer may do. Every token is scoped to the operator that signed it."""

    # Requests, reads and cancels the shifts of one site.
    SITE = "site"
    # Reads the shifts of the operator's sites.
    OPERATOR = "operator"
    # Changes the line directions that the operator owns.
    CONTROL = "control"
    # Reads line totals, rounds and health.
    VIEWER = "viewer"


class RenewalTerms(msgspec.Struct, frozen=True):
    """The claims that make a site token renewable."""

    # SHA-256 of the renewal secret.
    secret_digest: bytes
    # The lifetime of each successor.
    lifetime_seconds: Annotated[int, msgspec.Meta(ge=0)]


class Principal(msgspec.Struct, frozen=True, kw_only=True):
    """The claims of a token."""

    role: TokenRole
    operator_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_OPERATOR_COUNT)]
    # Unique within the operator. 0 unless the role is SITE.
    site_index: Annotated[int, msgspec.Meta(ge=0, le=MAX_SITE_INDEX)]
    # The site's home region, or otherwise the operator's.
    region_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_REGION_COUNT)]
    # Who holds the token, for audit trails.
    subject: Annotated[str, msgspec.Meta(max_length=128)] = msgspec.field(name="sub")
    cluster_id: str = msgspec.field(name="aud")
    expiry_seconds: Annotated[int, msgspec.Meta(ge=0, lt=2**37)] = msgspec.field(name="exp")
    token_id: Annotated[str, msgspec.Meta(min_length=1, max_length=64)] = msgspec.field(name="jti")
    format_version: int = msgspec.field(name="ver", default=TOKEN_FORMAT_VERSION)
    # That of the site's latest revocation when the token was issued. A higher one revokes it.
    site_generation: int = 0
    renewal: RenewalTerms | None = None
    # Only tokens that an operator signs with other software have it.
    start_seconds: Annotated[float, msgspec.Meta(ge=0, lt=2**37)] = msgspec.field(
        name="nbf", default=0.0
    )

    def controls_direction(self, topology: Topology, direction: int) -> bool:
        """Return whether the bearer may change the line direction or interface `direction`."""
        return (
            self.role is TokenRole.CONTROL
            and topology.has_counter(direction)
            and topology.get_direction(direction).owner_index == self.operator_index
        )


def read_unverified_principal(token: str) -> Principal:
    """Return what `token` claims, without checking it. Servers use `TokenVerifier` instead."""
    try:
        if len(token) > MAX_TOKEN_LENGTH:
            raise ValueError
        _, claims, _ = token.split(".")
        principal = msgspec.json.decode(base64.urlsafe_b64decode(claims + "=="), type=Principal)
    except (ValueError, msgspec.DecodeError):
        raise AuthorizationError(
            "the token is malformed; use the whole output of `cerise token issue`"
        ) from None
    if principal.format_version != TOKEN_FORMAT_VERSION:
        raise AuthorizationError(
            f"the token has format version {principal.format_version}, not "
            f"{TOKEN_FORMAT_VERSION}; upgrade cerise"
        )
    return principal
