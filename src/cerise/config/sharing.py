"""The `[sharing]` table of the topology file."""

from typing import Annotated

import msgspec

UNLIMITED_PERCENT = 100
_Percent = Annotated[int, msgspec.Meta(ge=1, le=UNLIMITED_PERCENT)]


class SharingSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The share of a line direction's limit that one operator, and one site, may hold."""

    operator_percent: _Percent = UNLIMITED_PERCENT
    site_percent: _Percent = UNLIMITED_PERCENT
    # The shares apply to intervals that start more than this far ahead.
    beyond_hours: Annotated[float, msgspec.Meta(ge=0, le=48)] = 6.0
