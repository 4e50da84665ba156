"""The requests and documents between a site and its operator's model server."""

from typing import Annotated

import msgspec

from cerise.rounds.certificates import Count
from cerise.rounds.signing import Certificate, Signed, Statement

FORMAT_VERSION = 1
ANNOUNCEMENT_PATH = "/v1/announcement"
MANIFEST_PATH = "/v1/alliance"
MODEL_PATH = "/v1/models/{digest}"
# Counts of sites by state, for any of the operator's own tokens that is not a site's.
SITES_PATH = "/v1/sites"
MAX_WAIT_SECONDS = 30.0
# A model is usable while the current round minus its round is at most this.
MAX_MODEL_AGE_ROUNDS = 3

Nonce = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$")]


class AnnouncementQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The query string of ANNOUNCEMENT_PATH, which doubles as the site's status report."""

    nonce: Nonce
    # The site's highest version. The answer waits up to `wait_seconds` for a higher one.
    version: Count | None = None
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)] = 0.0
    # Whether the site schedules with its local policy.
    fallback: bool = False


class Announcement(Statement, frozen=True, kw_only=True):
    """What the operator signs in answer to one nonce."""

    nonce: Nonce
    # The operator's Unix time when the request arrived, and how long the operator then held it.
    request_time_ms: Count
    held_ms: Count
    current_round: Count
    # None until the operator knows that it served no higher version before its start.
    latest_version: Count | None
    manifest_revision: Count


class AnnouncementDocument(msgspec.Struct, frozen=True):
    """The answer. `certificate` is the latest model's, unless the site has that version."""

    format_version: int
    announcement: Signed
    certificate: Certificate | None
    # The latest round that changed the model, as the aggregators report it. It is not signed.
    last_learned_round: Count | None = None
