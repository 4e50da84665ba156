"""The `[privacy]` table of the topology file."""

import msgspec


class PrivacySettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """The differential privacy guarantee of every operator."""
