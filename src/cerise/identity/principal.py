"""The claims of an access token, and what they permit."""

import base64
import re
from enum import StrEnum
from typing import Annotated

import msgspec

from cerise.config.topology import MAX_OPERATOR_COUNT, MAX_REGION_COUNT, Topology
from cerise.errors import AuthorizationError

TOKEN_FORMAT_VERSION = 1
MAX_TOKEN_LENGTH = 1024
MAX_SITE_INDEX = 2**24 - 1
MAX_FLEET_SITE_COUNT = 10_000
# Between a fleet's token and the number of the site that it acts as. No JSON Web Token has it.
SITE_SEPARATOR = "~"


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
    # Acts as any one site of a range. A server's handlers only see that site's principal.
    FLEET = "fleet"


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
    # Unique within the operator. A fleet's first site, and 0 for the roles without a site.
    site_index: Annotated[int, msgspec.Meta(ge=0, le=MAX_SITE_INDEX)]
    # The site's home region, or otherwise the operator's.
    region_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_REGION_COUNT)]
    # Who holds the token, for audit trails.
    subject: Annotated[str, msgspec.Meta(max_length=128)] = msgspec.field(name="sub")
    cluster_id: str = msgspec.field(name="aud")
    expiry_seconds: Annotated[int, msgspec.Meta(ge=0, lt=2**37)] = msgspec.field(name="exp")
    token_id: Annotated[str, msgspec.Meta(min_length=1, max_length=64)] = msgspec.field(name="jti")
    format_version: int = msgspec.field(name="ver", default=TOKEN_FORMAT_VERSION)
    # The number of a fleet's sites, and otherwise 0.
    fleet_size: Annotated[int, msgspec.Meta(ge=0, le=MAX_FLEET_SITE_COUNT)] = 0
    # That of the latest revocation of its sites when the token was issued. A higher one revokes it.
    site_generation: int = 0
    renewal: RenewalTerms | None = None
    # Only tokens that an operator signs with other software have it.
    start_seconds: Annotated[float, msgspec.Meta(ge=0, lt=2**37)] = msgspec.field(
        name="nbf", default=0.0
    )

    @property
    def site_indexes(self) -> range:
        """The sites that the bearer may act as."""
        count = self.fleet_size if self.role is TokenRole.FLEET else self.role is TokenRole.SITE
        return range(self.site_index, min(self.site_index + count, MAX_SITE_INDEX + 1))

    def select_site(self, site_number: str) -> "Principal":
        """Return the principal of one of a fleet's sites, or raise AuthorizationError."""
        if self.role is not TokenRole.FLEET:
            raise AuthorizationError(
                f"a token with role={self.role} cannot name a site; use a fleet's token"
            )
        indexes = self.site_indexes
        if not re.fullmatch(r"[0-9]{1,8}", site_number) or int(site_number) not in indexes:
            raise AuthorizationError(
                f"site={site_number[:16]!r} is not among the token's sites, {indexes.start} to "
                f"{indexes.stop - 1}"
            )
        return msgspec.structs.replace(
            self, role=TokenRole.SITE, site_index=int(site_number), fleet_size=0
        )

    def controls_direction(self, topology: Topology, direction: int) -> bool:
        """Return whether the bearer may change the line direction or interface `direction`."""
        return (
            self.role is TokenRole.CONTROL
            and topology.has_counter(direction)
            and topology.get_direction(direction).owner_index == self.operator_index
        )


def format_site_token(fleet_token: str, site_index: int) -> str:
    """Return the token with which a fleet acts as one site. It discloses `fleet_token`."""
    return f"{fleet_token}{SITE_SEPARATOR}{site_index}"


def read_unverified_principal(token: str) -> Principal:
    """Return what `token` claims, without checking it. Servers use `TokenVerifier` instead."""
    token, separator, site_number = token.partition(SITE_SEPARATOR)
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
    return principal.select_site(site_number) if separator else principal
